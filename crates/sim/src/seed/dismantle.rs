//! The end of a round with snapshots: they are all read, and often all taken apart.
//!
//! Once every snapshot is deleted and every clone flattened, each chunk must be down to one layer,
//! and nothing may be left of a parent that was deleted. The volumes must still read as before.

use std::collections::BTreeSet;

use ballast_map::VolumeId;
use ballast_monitor::admin::{Error, Order, Query, Reply, Request, SnapshotOrder, VolumeOrder};

use super::heal::{PATIENCE, insist, read_all_of, rests_unless_outgrown, revive, wait};
use super::workload::{Workload, snapshots};
use crate::world::{Cluster, millis};

pub(super) fn await_orders(cluster: &mut Cluster, workload: &mut Workload) {
    let limit = cluster.now() + PATIENCE;
    while workload.archive.is_waiting() {
        assert!(cluster.now() < limit, "no convergence: an order about a snapshot has no answer");
        cluster.run_for(millis(50));
        revive(cluster);
        workload.hear_archive(cluster);
    }
}

pub(super) fn finish_with_snapshots(cluster: &mut Cluster, workload: &mut Workload) {
    await_orders(cluster, workload);
    cluster.live_connections().collect::<Vec<_>>().into_iter().for_each(|it| cluster.hang_up(it));
    for snapshot in workload.archive.snapshots.clone() {
        read_all_of(cluster, &snapshot, workload);
    }
    if cluster.ledger.may_have_lost_blocks {
        start_afresh(cluster, workload);
    } else if workload.chance(0.6) && !workload.has_been_restored {
        take_apart(cluster, workload);
    }
}

pub(super) fn volumes(cluster: &mut Cluster) -> Vec<String> {
    let Reply::Volumes(all) = insist(cluster, Request::Query(Query::Volumes)) else {
        panic!("not a list")
    };
    all.into_iter().map(|volume| volume.name).collect()
}

/// Reads and replaces every volume. Nothing less gets rid of a block that is lost from a snapshot.
pub(super) fn start_afresh(cluster: &mut Cluster, workload: &mut Workload) {
    volumes(cluster).iter().for_each(|name| read_all_of(cluster, name, workload));
    for order in workload.replace_volumes(cluster) {
        if let Order::CreateVolumes(_) = order {
            insist_on_creating(cluster, order);
        }
    }
    workload.archive.snapshots.clear();
}

pub(super) fn insist_on_creating(cluster: &mut Cluster, order: Order) {
    let limit = cluster.now() + PATIENCE;
    while cluster.ask(Request::Order(order.clone())) == Err(Error::NoQuorum) {
        assert!(cluster.now() < limit, "no convergence: no volume can be made");
        cluster.run_for(millis(100));
    }
}

fn take_apart(cluster: &mut Cluster, workload: &mut Workload) {
    for snapshot in std::mem::take(&mut workload.archive.snapshots) {
        insist(cluster, snapshots::order(&snapshot, SnapshotOrder::Delete));
    }
    let mut live = BTreeSet::new();
    for name in volumes(cluster) {
        let flatten = Order::Volume { name: name.clone(), order: VolumeOrder::Flatten };
        insist(cluster, Request::Order(flatten));
        let limit = cluster.now() + PATIENCE;
        let query = Request::Query(Query::Volume { name: name.clone() });
        while let Reply::Volume(volume) = insist(cluster, query.clone()) {
            live.insert(VolumeId(volume.id));
            if volume.parent.is_none() {
                break;
            }
            if cluster.now() >= limit {
                let obstacle = volume.flattening.as_ref().and_then(|it| it.obstacle.as_deref());
                let is_full =
                    obstacle == Some("the cluster is full") && workload.is_out_of_room(cluster);
                assert!(is_full, "no convergence: a flattening never ends: {volume:?}");
                give_up(cluster, workload, &name);
                live.remove(&VolumeId(volume.id));
                break;
            }
            cluster.run_for(millis(100));
            revive(cluster);
        }
    }
    rests_unless_outgrown(cluster, workload);
    wait(cluster, "space is not won back", |cluster| is_all_flat(cluster, &live));
}

/// A clone for whose blocks there is no room is read, and then deleted.
fn give_up(cluster: &mut Cluster, workload: &mut Workload, name: &str) {
    read_all_of(cluster, name, workload);
    for order in workload.replace(cluster, name) {
        if let Order::CreateVolumes(_) = order {
            insist_on_creating(cluster, order);
        }
    }
    insist(
        cluster,
        Request::Order(Order::Volume { name: name.into(), order: VolumeOrder::Delete }),
    );
}

fn is_all_flat(cluster: &Cluster, live: &BTreeSet<VolumeId>) -> bool {
    cluster.map().all_groups().all(|(id, group)| {
        cluster.node(group.primary()).map(|node| node.store()).is_some_and(|store| {
            let mut keys = store.chunks(id, None).map(|(key, _)| key);
            keys.all(|key| live.contains(&key.volume) && store.layers(key).count() == 1)
        })
    })
}
