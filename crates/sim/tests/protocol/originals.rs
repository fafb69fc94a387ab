//! A flattened clone's deleted parent gives way to a rebuild, unless the clone may need it.

use ballast_history::Stamp;
use ballast_map::{CHUNK_SIZE, NodeId};
use ballast_monitor::admin::{Order, Setting, SnapshotOrder, VolumeOrder};
use ballast_sim::check::{Intent, fill};
use ballast_sim::world::{Cluster, Spec, gateway, seconds};

use crate::script::block;

const ABSENT: NodeId = NodeId(3);

/// One node of four is down, and the others have room for the clone or its parent, but not for both.
/// Unless the monitors have recorded what that node holds, they begin a rebuild that cannot end.
fn with_a_kept_parent(is_rebuild_refused: bool) -> Cluster {
    let mut cluster =
        Cluster::serving(Spec { max_copies_per_node: 32, ..Spec::as_shipped(4, 128 << 20) });
    cluster.order(Order::Set(Setting::RebuildAfter(seconds(3600))));
    cluster.order(Order::Set(Setting::KeepRoom(false)));
    let chunks = u64::from(cluster.node(NodeId(0)).unwrap().store().capacity_segments()) * 53 / 100;
    cluster.create_volume("image", chunks * CHUNK_SIZE, false);
    let guest = cluster.open(gateway(0), "image");
    for chunk in 0..chunks {
        assert!(cluster.perform(guest, Intent::Write, block(chunk, 0)).done().is_some());
    }
    cluster.hang_up(guest);
    for order in [SnapshotOrder::Create, SnapshotOrder::Clone(vec!["vm".into()])] {
        cluster.order(Order::Snapshot { volume: "image".into(), name: "base".into(), order });
    }
    if is_rebuild_refused {
        cluster.run_for(seconds(70));
    }
    cluster.kill(ABSENT);
    for (name, order) in [("vm", VolumeOrder::Flatten), ("image", VolumeOrder::Delete)] {
        cluster.order(Order::Volume { name: name.into(), order });
        cluster.run_for(seconds(30));
    }
    assert_eq!(cluster.status().unwrap().rebuild_obstacle.is_some(), is_rebuild_refused);
    cluster
}

#[test]
fn a_kept_parent_makes_room_for_the_rebuild_that_it_waits_for() {
    for mut cluster in [true, false].map(with_a_kept_parent) {
        cluster.order(Order::Set(Setting::RebuildAfter(seconds(1))));
        cluster.run_for(seconds(60));
        let status = cluster.status().unwrap();
        assert_eq!(status.groups.degraded, 0, "{:?}", status.warnings);
    }
}

#[test]
fn but_not_if_the_clone_has_rot_that_nobody_has_met_yet() {
    for mut cluster in [true, false].map(with_a_kept_parent) {
        // The absent node has the parent's copy of some of these.
        let rotten = 0..8;
        let guest = cluster.open(gateway(0), "vm");
        for (chunk, node) in
            rotten.clone().flat_map(|chunk| (0..3).map(move |it| (chunk, NodeId(it))))
        {
            let bytes = fill(Stamp(chunk + 1), block(chunk, 0));
            if !cluster.disk(ABSENT).contents.find(&bytes).is_empty() {
                let disk = cluster.tamper(node);
                disk.find(&bytes).into_iter().for_each(|at| disk.flip_bit(at, 0));
            }
        }
        cluster.order(Order::Set(Setting::RebuildAfter(seconds(1))));
        cluster.run_for(seconds(60));
        let warnings = cluster.status().unwrap().warnings;
        assert!(warnings.iter().any(|it| it.contains("the deleted parent of vm")), "{warnings:?}");
        cluster.start(ABSENT);
        cluster.run_for(seconds(120));
        for chunk in rotten {
            assert!(cluster.perform(guest, Intent::Read, block(chunk, 0)).done().is_some());
        }
    }
}
