//! Requests that cannot be served must not pile up, and crowd out those that can.

use ballast_map::{CHUNK_SIZE, ChunkKey, Group, GroupId, VolumeId};
use ballast_sim::check::{CHUNK_SECTORS, Intent};
use ballast_sim::world::{Cluster, DiskFault, Notice, Route, Spec, gateway, millis, seconds};

use crate::script::{Script, block};

const CHUNKS: u64 = 256;

/// The first chunk of the volume whose group is as wanted.
fn chunk_where(cluster: &Cluster, volume: u64, wanted: impl Fn(&Group) -> bool) -> u64 {
    let map = cluster.map();
    let group = |chunk| map.group(map.group_of(ChunkKey::at(VolumeId(volume), chunk * CHUNK_SIZE)));
    (0..CHUNKS).find(|chunk| group(*chunk).is_some_and(&wanted)).expect("there is such a group")
}

/// With no monitor to drop a dead backup, `stuck` volumes each try to write a chunk beside it.
fn another_group_takes_writes(stuck: u32) {
    let store = ballast_store::Config::tiny();
    let mut cluster = Cluster::serving(Spec { nodes: 5, store, ..Spec::default() });
    let guests: Vec<_> = (0..=stuck)
        .map(|number| {
            cluster.create_volume(&format!("disk-{number}"), CHUNKS * CHUNK_SIZE, false);
            cluster.open(gateway(0), &format!("disk-{number}"))
        })
        .collect();
    let (primary, dead) = (cluster.map().groups[0].acting[0], cluster.map().groups[0].acting[1]);
    cluster.monitors().collect::<Vec<_>>().into_iter().for_each(|monitor| cluster.kill(monitor));
    cluster.kill(dead);

    let shares = |group: &Group| group.primary() == primary;
    for (volume, guest) in (2..).zip(&guests[1..]) {
        let chunk = chunk_where(&cluster, volume, |it| shares(it) && it.acting.contains(&dead));
        cluster.submit(*guest, Intent::Write, chunk * CHUNK_SECTORS..(chunk + 1) * CHUNK_SECTORS);
    }
    cluster.run_for(seconds(40));
    let chunk = chunk_where(&cluster, 1, |it| shares(it) && !it.acting.contains(&dead));
    let sectors = block(chunk, 0).start..block(chunk, 63).end;
    assert!(cluster.perform(guests[0], Intent::Write, sectors).done().is_some());
}

#[test]
fn the_retries_of_a_stalled_write_do_not_crowd_out_other_groups() {
    another_group_takes_writes(1);
}

#[test]
fn nor_do_more_stalled_writes_than_a_node_has_room_for() {
    another_group_takes_writes(18);
}

#[test]
fn a_read_that_cannot_be_confirmed_is_not_kept_for_ever() {
    let mut s = Script::shared();
    let [a, b, c, ..] = s.cast;
    s.partition(&[b.into()], &[c.into()]);
    let reads = s.lose(Route::towards(a).only("ConfirmedRead"));
    let read = s.attempt(s.guest, Intent::Read, block(0, 0));
    s.run_for(millis(200));
    s.mend(reads);
    s.await_answer(read);
    s.run_for(seconds(5));

    s.watch(Route::default().only("Confirm"));
    let limit = s.now() + seconds(1);
    while let Some(notice) = s.step(limit) {
        assert!(!matches!(notice, Notice::Sent { .. }), "a member still holds the read");
    }
}

#[test]
fn writes_that_pass_one_that_waits_are_not_each_remembered() {
    let mut s = Script::exclusive();
    let ([primary, ..], guest) = (s.cast, s.guest);
    s.write(block(0, 0));
    s.run_for(seconds(2));
    s.afflict(primary, Some(DiskFault::SlowReads(seconds(2))));
    let partial = s.begin_write(0..1);
    for round in 0..50 {
        s.write(block(1, round));
        // The lane numbers its reads too, so the writes' numbers have gaps.
        s.attempt(guest, Intent::Read, block(2, 0));
    }
    assert!(!s.is_answered(partial));
    let log = s.node(primary).unwrap().store().log(GroupId(0)).unwrap();
    assert_eq!(log.requests.items(), 2, "one for the lane, and one for all that has passed");
    s.await_answer(partial);
    s.history.check();
}

#[test]
#[should_panic = "known issue trust-2"]
fn a_hundred_lanes_can_write_to_one_of_many_groups_on_the_smallest_disks() {
    let spec = Spec { gateways: 100, max_copies_per_node: 512, ..Spec::as_shipped(3, 64 << 20) };
    let mut cluster = Cluster::serving(spec);
    cluster.create_volume("disk", 1 << 20, true);
    for lane in 0..100 {
        let guest = cluster.open(gateway(lane), "disk");
        cluster.submit(guest, Intent::Write, block(0, 0));
        let is_served = cluster.run_until(seconds(5), |it| it.waiting().next().is_none());
        assert!(is_served || lane >= 50, "lane {lane} waits, though there is room for its ids");
        assert!(is_served, "known issue trust-2: lane {lane} waits for another to end");
    }
}
