//! The order of repair, across a whole cluster.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{ChunkKey, GroupId, NodeId, Time, VolumeId};
use ballast_monitor::admin::{Order, Setting};
use ballast_sim::check::{CHUNK_SECTORS, Intent};
use ballast_sim::load::{Load, Profile};
use ballast_sim::world::{Cluster, DiskModel, Line, Spec, Trace, kind_of, millis, seconds};
use ballast_wire::Message;

fn one_copy_groups(cluster: &Cluster) -> BTreeSet<GroupId> {
    let live = |acting: &[NodeId]| acting.iter().filter(|node| cluster.is_up(**node)).count();
    cluster.map().all_groups().filter(|(_, it)| live(&it.acting) < 2).map(|(id, _)| id).collect()
}

#[test]
fn one_copy_groups_get_a_second_as_soon_as_if_there_were_no_other_repair() {
    let (alone, among_others) = (time_on_one_copy(empty_other_groups), time_on_one_copy(|_| ()));
    assert!(among_others <= alone.mul_f64(1.1), "{among_others:?}, and {alone:?} alone");
}

/// Trims all that is not on both of the nodes that will die. The same copies are then made in the
/// same places, but the other repairs have next to nothing to move.
fn empty_other_groups(cluster: &mut Cluster) {
    let guests: Vec<_> = cluster.live_connections().collect();
    let latest = cluster.node(NodeId(0)).unwrap().store().latest_volume();
    for (older, guest) in (0..).zip(guests.into_iter().rev()) {
        for index in 0..32 {
            let id = cluster.map().group_of(ChunkKey::new(VolumeId(latest.0 - older), index));
            // Not the acting members, since either node may lag just now.
            let home = &cluster.map().group(id).unwrap().home;
            if !(home.contains(&NodeId(0)) && home.contains(&NodeId(1))) {
                let first = u64::from(index) * CHUNK_SECTORS;
                cluster.perform(guest, Intent::Zero, first..first + CHUNK_SECTORS);
            }
        }
    }
}

/// From a second death until every group has two copies again.
fn time_on_one_copy(prepare: fn(&mut Cluster)) -> Duration {
    let disk = DiskModel { bytes_per_second: Some(20 << 20), ..DiskModel::default() };
    let mut cluster = Cluster::serving(Spec { nodes: 8, disk, ..Spec::default() });
    let profile = Profile { volumes: 4, blocks_per_chunk: 128, ..Profile::default() };
    let mut load = Load::attach(&mut cluster, Profile { requests_per_second: 200.0, ..profile });
    load.prefill(&mut cluster);
    // Otherwise the trims would also spare one run the checkpoint of what has just been written.
    cluster.run_for(seconds(5));
    prepare(&mut cluster);
    cluster.order(Order::Set(Setting::RebuildAfter(millis(100))));

    let fetches = Rc::new(RefCell::new(Vec::new()));
    let record = fetches.clone();
    cluster.trace = Trace::to(move |time, line| {
        if let Line::Message { message: message @ Message::Replica(envelope), .. } = line
            && kind_of(message) == "AskData"
        {
            record.borrow_mut().push((time, envelope.group));
        }
    });
    let mut run_until = |cluster: &mut Cluster, done: &dyn Fn(&Cluster) -> bool| {
        while !done(cluster) {
            assert!(
                cluster.now().0 < seconds(120).as_nanos().clamped::<u64>(),
                "{}",
                cluster.describe()
            );
            load.run(cluster, millis(1));
        }
        cluster.now()
    };

    cluster.kill(NodeId(0));
    run_until(&mut cluster, &|_| fetches.borrow().len() > 10);
    cluster.kill(NodeId(1));
    let endangered = one_copy_groups(&cluster);
    let known = run_until(&mut cluster, &|it| !it.map().is_alive(NodeId(1)));
    // The last moment at which some group was still seen to have one copy.
    let safe = Time(run_until(&mut cluster, &|it| one_copy_groups(it).is_empty()).0 - 1_000_000);
    run_until(&mut cluster, &Cluster::is_clean);

    let fetches = fetches.borrow();
    let (during, after): (Vec<_>, Vec<_>) = fetches.iter().partition(|(time, _)| *time < safe);
    assert!(during.iter().filter(|(_, group)| endangered.contains(group)).count() > 20);
    assert!(after.iter().any(|(_, group)| !endangered.contains(group)));
    cluster.history.check();
    safe - known
}

/// Seeds have too few chunks in a group to need a second page of them.
#[test]
fn a_catch_up_walks_several_pages_of_chunks_under_load() {
    let spec = Spec { nodes: 3, max_copies_per_node: 1, disk_bytes: 16 << 30, ..Spec::default() };
    let mut cluster = Cluster::serving(Spec { max_retained_bytes: 1 << 20, ..spec });
    let shape =
        Profile { volumes: 1, chunks_per_volume: 3500, blocks_per_chunk: 1, ..Profile::default() };
    let mut load = Load::attach(&mut cluster, shape);
    load.run(&mut cluster, seconds(2));
    cluster.kill(NodeId(2));
    load.run(&mut cluster, millis(500));
    load.drain(&mut cluster);
    let guest = cluster.live_connections().next().expect("the load has one");
    for first in [0, 900, 2000, 2400] {
        cluster.perform(guest, Intent::Zero, first * CHUNK_SECTORS..(first + 100) * CHUNK_SECTORS);
    }
    cluster.start(NodeId(2));
    load.run(&mut cluster, millis(300));
    load.drain(&mut cluster);
    assert!(cluster.run_until(seconds(60), |it| it.unrest().is_none()), "{:?}", cluster.unrest());
    assert!(cluster.traffic.by_kind["AskChunks"].messages >= 3);
    cluster.check_replicas();
    cluster.history.check();
}

#[test]
fn the_wait_for_a_rebuild_goes_on_through_elections_and_begins_again_after_a_return() {
    let (mut cluster, node) = (Cluster::serving(Spec::default()), NodeId(0));
    let is_rebuilt =
        |cluster: &Cluster| cluster.map().groups.iter().all(|it| !it.home.contains(&node));
    let replace_leaders = |cluster: &mut Cluster, times| {
        for _ in 0..times {
            cluster.run_for(seconds(6));
            let leader = cluster.leader().expect("there is a leader");
            cluster.kill(leader);
            cluster.start(leader);
        }
        cluster.run_for(seconds(2));
    };
    cluster.order(Order::Set(Setting::RebuildAfter(seconds(20))));
    for _ in 0..2 {
        cluster.start(node);
        assert!(cluster.becomes_clean(seconds(10)));
        cluster.kill(node);
        replace_leaders(&mut cluster, 3);
        assert!(!is_rebuilt(&cluster));
    }
    replace_leaders(&mut cluster, 4);
    assert!(is_rebuilt(&cluster));
}
