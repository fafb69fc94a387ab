//! On full disks, overwrites and trims go on, and a node that was away can come back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ballast_map::{CHUNK_SIZE, ChunkKey, GroupId, NodeId, Peer, VolumeId};
use ballast_monitor::admin::{NewVolume, Order, Request, Setting, SnapshotOrder, VolumeOrder};
use ballast_sim::check::{CHUNK_SECTORS, Intent};
use ballast_sim::world::{
    Cluster, Connection, ConnectionState, Cut, Dice, DiskFault, Route, Spec, gateway, millis,
    seconds,
};
use ballast_wire::Message;
use ballast_wire::control::AttachError;
use ballast_wire::replica::{Body, Envelope, Follow, Lead};

use crate::script::{Script, VOLUME, block};

const CHUNKS: u64 = 256;
const SMALL: NodeId = NodeId(0);

/// Three nodes, of which one has room for about half of the volume's chunks.
fn with_a_small_node(groups: u32) -> (Cluster, Connection) {
    let mut cluster =
        Cluster::serving(Spec { nodes: 3, max_copies_per_node: groups, ..Spec::default() });
    cluster.refit(SMALL, 64 << 20);
    cluster.run_for(seconds(5));
    cluster.create_volume("disk", CHUNKS * CHUNK_SIZE, false);
    let guest = cluster.open(gateway(0), "disk");
    (cluster, guest)
}

/// Returns the chunks that were written.
fn fill(cluster: &mut Cluster, guest: Connection, chunks: impl Iterator<Item = u64>) -> Vec<u64> {
    chunks
        .filter(|at| cluster.perform(guest, Intent::Write, block(*at, 0)).done().is_some())
        .collect()
}

fn is_idle(cluster: &Cluster) -> bool {
    cluster.waiting().next().is_none()
}

#[test]
fn a_node_can_catch_up_however_much_was_written_in_its_absence() {
    for groups in [1, 16] {
        let (mut cluster, guest) = with_a_small_node(groups);
        let capacity = cluster.node(SMALL).unwrap().store().capacity_segments() as usize;
        cluster.kill(SMALL);
        let written = fill(&mut cluster, guest, 0..CHUNKS).len();
        assert!(
            written >= capacity * 31 / 32,
            "{written} fitted, and there is room for {capacity}"
        );
        let warnings = cluster.status().unwrap().warnings;
        cluster.start(SMALL);
        cluster.run_for(seconds(5));
        cluster.kill(NodeId(1));
        let trim = cluster.submit(guest, Intent::Zero, 0..CHUNKS * CHUNK_SECTORS);
        assert!(
            cluster.run_until(seconds(60), is_idle),
            "the trim waits for the room that it would free"
        );
        assert!(cluster.history.request(trim).done().is_some());
        assert!(warnings.iter().any(|it| it.contains("will be full")), "{warnings:?}");
    }
}

#[test]
fn first_writes_beside_an_absent_node_do_not_depend_on_the_monitors() {
    let (mut cluster, guest) = with_a_small_node(1);
    cluster.kill(SMALL);
    assert_eq!(fill(&mut cluster, guest, 0..8).len(), 8);
    cluster.monitors().collect::<Vec<_>>().into_iter().for_each(|it| cluster.kill(it));
    assert_eq!(fill(&mut cluster, guest, 8..100).len(), 92);
}

/// Groups of two have entries on the way to their backup, which has been filled meanwhile. Returns the
/// route on which those are held, and some chunks that were written before.
fn with_entries_for_a_full_backup() -> (Cluster, Connection, Route, Vec<u64>) {
    let (mut cluster, guest) = with_a_small_node(16);
    let other = NodeId(1);
    cluster.order(Order::Set(Setting::RebuildAfter(seconds(3600))));
    cluster.kill(NodeId(2));
    cluster.run_for(seconds(6));
    let group_of = |at: u64| cluster.map().group_of(ChunkKey::at(VolumeId(1), at * CHUNK_SIZE));
    let is_held = |at: &u64| cluster.map().group(group_of(*at)).unwrap().primary() == other;
    let (held, rest): (Vec<_>, Vec<_>) = (0..CHUNKS).partition(is_held);
    let one_in_each: BTreeMap<_, _> = held[60..].iter().map(|at| (group_of(*at), *at)).collect();
    let old = fill(&mut cluster, guest, held[..60].iter().copied());

    // Entries that were made within the allowance come only when the disk has been filled.
    let late = Route::between(other, SMALL).only("Append");
    cluster.cut(late, Cut::Holds);
    one_in_each.values().for_each(|at| _ = cluster.submit(guest, Intent::Write, block(*at, 0)));
    cluster.run_for(millis(10));
    rest.iter().for_each(|at| _ = cluster.submit(guest, Intent::Write, block(*at, 0)));
    cluster.run_for(millis(500));
    let free = cluster.node(SMALL).unwrap().store().free_segments() as usize;
    assert!(free < one_in_each.len(), "{free} segments are room for all that is late");
    (cluster, guest, late, old)
}

#[test]
fn a_group_of_two_withdraws_a_write_for_which_its_backup_has_no_room() {
    let (mut cluster, guest, late, old) = with_entries_for_a_full_backup();
    cluster.mend(late);
    let began = cluster.now();
    assert!(cluster.run_until(seconds(60), is_idle), "{}", cluster.describe());
    assert!(cluster.now() - began < seconds(1), "it took {:?}", cluster.now() - began);
    assert_eq!(fill(&mut cluster, guest, old.iter().copied()), old);
    assert!(cluster.perform(guest, Intent::Zero, 0..CHUNKS * CHUNK_SECTORS).done().is_some());
    cluster.history.check();
}

#[test]
fn it_does_so_though_either_member_or_the_leader_is_killed() {
    for victim in 0..3 {
        let (mut cluster, _, late, _) = with_entries_for_a_full_backup();
        cluster.mend(late);
        cluster.run_for(millis(1));
        let leader = cluster.leader().expect("there is a leader");
        let victim: Peer = [SMALL.into(), NodeId(1).into(), leader.into()][victim];
        cluster.kill(victim);
        cluster.start(victim);
        assert!(cluster.run_until(seconds(1), is_idle), "{}", cluster.describe());
    }
}

#[test]
fn it_does_so_though_the_backup_has_lost_power() {
    let (mut cluster, guest, late, old) = with_entries_for_a_full_backup();
    cluster.power_off(SMALL);
    cluster.start(SMALL);
    cluster.mend(late);
    assert!(cluster.run_until(seconds(60), is_idle), "the writes wait for room");
    assert_eq!(fill(&mut cluster, guest, old.iter().copied()), old);
    (0..CHUNKS).for_each(|at| _ = cluster.perform(guest, Intent::Read, block(at, 0)));
    cluster.history.check();
}

/// The write's author never hears of the commit, and the one who made it forgets it.
#[test]
fn but_it_keeps_a_write_that_another_primary_has_committed() {
    [false, true].into_iter().for_each(keeps_a_write_that_another_primary_has_committed);
}

fn keeps_a_write_that_another_primary_has_committed(may_substitute: bool) {
    let mut s = Script::exclusive();
    let [author, other, third, ..] = s.cast;
    s.write(block(0, 0));
    s.kill(third);
    s.until_active(&[author, other]);

    let acks = s.lose(Route::between(other, author).only("Ack"));
    s.lose(Route::between(other, author).only("Commit"));
    let write = s.begin_write(block(1, 0));
    let requests = s.lose(Route::between(gateway(0), author));
    let last_word = s.hold(Route::between(author, other).only("Ack"));
    s.until_sent(last_word);
    s.run_for(millis(10));
    let before = s.image(other);
    s.mend(last_word);
    s.await_answer(write);
    assert_eq!(s.group().primary(), other);
    let log = s.node(author).unwrap().store().log(GroupId(0)).unwrap();
    assert!(log.tail.iter().any(|entry| entry.data_len() > 0), "its author knows of the commit");

    // Or a substitute might take the other's place before the two have been active.
    if !may_substitute {
        s.lose(Route::default().only("Promote"));
    }
    // Or its proof would show the old disk up.
    s.power_off(gateway(0));
    s.power_off(other);
    s.roll_back(other, before);
    [acks, requests].into_iter().for_each(|route| s.mend(route));
    let entries = s.lose(Route::default().only("Append"));
    s.until("its author leads again", |it| it.map().groups[0].primary() == author);
    s.start(other);
    s.until_sent(Route::between(author, other).only("Adopt"));
    let (interval, body) = (s.group().interval, Body::Follow(Follow::Full));
    s.inject(other, author, Message::Replica(Envelope { group: GroupId(0), interval, body }));
    s.run_for(millis(100));
    s.mend(entries);
    if may_substitute {
        s.run_for(seconds(10));
    } else {
        s.until_active(&[author, other]);
    }
    s.start(gateway(0));
    s.guest = s.open(gateway(0), VOLUME);
    s.read(block(1, 0));
    s.end();
}

/// Nobody is left who can tell the entries from ones that were acknowledged.
#[test]
#[should_panic = "known issue own-6"]
fn and_though_the_primary_has_restarted_too() {
    let (mut cluster, _, late, _) = with_entries_for_a_full_backup();
    cluster.power_off(SMALL);
    cluster.kill(NodeId(1));
    [SMALL, NodeId(1)].into_iter().for_each(|node| cluster.start(node));
    cluster.mend(late);
    assert!(cluster.run_until(seconds(60), is_idle), "known issue own-6: the writes wait for room");
}

#[test]
fn a_node_can_catch_up_however_much_was_written_while_the_monitors_were_down_too() {
    for groups in [1, 16] {
        let (mut cluster, guest) = with_a_small_node(groups);
        let capacity = cluster.node(SMALL).unwrap().store().capacity_segments() as usize;
        let monitors: Vec<_> = cluster.monitors().collect();
        cluster.kill(SMALL);
        cluster.run_for(seconds(1));
        monitors.iter().for_each(|it| cluster.kill(*it));
        let mut writes = Vec::new();
        for at in 0..CHUNKS {
            writes.push(cluster.submit(guest, Intent::Write, block(at, 0)));
            cluster.run_for(millis(100));
        }
        let written = |cluster: &Cluster| {
            writes.iter().filter(|it| cluster.history.request(**it).done().is_some()).count()
        };
        assert!(written(&cluster) >= capacity * 4 / 5, "{} of {capacity}", written(&cluster));
        monitors.iter().for_each(|it| cluster.start(*it));
        assert!(cluster.run_until(seconds(30), is_idle));
        assert!(written(&cluster) >= capacity * 31 / 32, "{} of {capacity}", written(&cluster));
        cluster.start(SMALL);
        cluster.run_for(seconds(5));
        cluster.kill(NodeId(1));
        let trim = cluster.submit(guest, Intent::Zero, 0..CHUNKS * CHUNK_SECTORS);
        let is_answered = cluster.run_until(seconds(60), is_idle);
        assert!(is_answered, "the trim waits for the room that it would free");
        assert!(cluster.history.request(trim).done().is_some());
    }
}

/// The chunks in the groups that node 1 leads while the small node is away, and the others.
fn chunks_by_primary() -> (Vec<u64>, Vec<u64>) {
    let (mut cluster, _) = with_a_small_node(16);
    cluster.kill(SMALL);
    cluster.run_for(seconds(6));
    let group_of = |at: u64| cluster.map().group_of(ChunkKey::at(VolumeId(1), at * CHUNK_SIZE));
    (0..CHUNKS).partition(|at| cluster.map().group(group_of(*at)).unwrap().primary() == NodeId(1))
}

/// Writes the `chunks` while the monitors are down, and starts them again. Some writes then still wait.
fn write_without_monitors(cluster: &mut Cluster, guest: Connection, chunks: &[u64]) {
    let monitors: Vec<_> = cluster.monitors().collect();
    monitors.iter().for_each(|it| cluster.kill(*it));
    for at in chunks {
        cluster.submit(guest, Intent::Write, block(*at, 0));
        cluster.run_for(millis(50));
    }
    monitors.iter().for_each(|it| cluster.start(*it));
}

/// One primary's groups have four fifths of the disk, so the other cannot count on half of it.
#[test]
fn and_however_unequal_its_groups_are() {
    let (mut cluster, guest) = with_a_small_node(16);
    cluster.kill(SMALL);
    cluster.run_for(seconds(6));
    let (first, second) = chunks_by_primary();
    assert_eq!(fill(&mut cluster, guest, first[..100].iter().copied()).len(), 100);
    write_without_monitors(&mut cluster, guest, &second);
    cluster.start(SMALL);
    assert!(cluster.becomes_clean(seconds(60)), "it cannot catch up");
}

/// The writes that wait meet a new leader, which hears one primary's sizes before the other's.
#[test]
fn or_were_before_it_left() {
    let (first, second) = chunks_by_primary();
    for far in [1, 2].map(NodeId) {
        let (mut cluster, guest) = with_a_small_node(16);
        assert_eq!(fill(&mut cluster, guest, first[..100].iter().copied()).len(), 100);
        cluster.kill(SMALL);
        cluster.run_for(seconds(6));
        write_without_monitors(&mut cluster, guest, &second);
        for monitor in cluster.monitors().collect::<Vec<_>>() {
            cluster.network.path(monitor, far).delay = millis(30);
        }
        assert!(cluster.run_until(seconds(30), is_idle));
        cluster.start(SMALL);
        let is_back = |it: &Cluster| it.map().groups.iter().all(|it| it.acting.contains(&SMALL));
        assert!(cluster.run_until(seconds(60), is_back), "it cannot catch up; {far:?} is far away");
    }
}

#[test]
fn shares_are_whole_again_once_the_large_groups_have_been_trimmed() {
    let (first, second) = chunks_by_primary();
    let (mut cluster, guest) = with_a_small_node(16);
    cluster.kill(SMALL);
    fill(&mut cluster, guest, first[..100].iter().copied());
    cluster.perform(guest, Intent::Zero, 0..CHUNKS * CHUNK_SECTORS);
    cluster.run_for(seconds(2));
    cluster.monitors().collect::<Vec<_>>().into_iter().for_each(|it| cluster.kill(it));
    flood(&mut cluster, guest, &second[..45]);
}

/// The leader takes a primary that reports such a group for a liar, and counts only a part of it.
#[test]
#[should_panic = "known issue space-4"]
fn a_node_can_catch_up_though_one_group_has_nearly_all_of_the_data() {
    let (mut cluster, _) = with_a_small_node(16);
    cluster.create_volume("wide", 4096 * CHUNK_SIZE, false);
    let guest = cluster.open(gateway(0), "wide");
    cluster.kill(SMALL);
    cluster.run_for(seconds(6));
    let group_of = |at: u64| cluster.map().group_of(ChunkKey::at(VolumeId(2), at * CHUNK_SIZE));
    let chunks: Vec<_> = (0..4096).filter(|at| group_of(*at) == GroupId(0)).take(150).collect();
    fill(&mut cluster, guest, chunks.into_iter());
    cluster.start(SMALL);
    assert!(cluster.becomes_clean(seconds(60)), "known issue space-4: it cannot catch up");
}

/// The disks fail every write, as sparse ones do whose file system is full.
fn with_writes_whose_guest_has_gone(has_clone: bool) -> Cluster {
    let (mut cluster, guest) = with_a_small_node(1);
    let orders = [SnapshotOrder::Create, SnapshotOrder::Clone(vec!["clone".into()])];
    for order in orders.into_iter().filter(|_| has_clone) {
        cluster.order(Order::Snapshot { volume: "disk".into(), name: "s".into(), order });
    }
    afflict_all(&mut cluster, Some(DiskFault::Errors { reads: 0.0, writes: 1.0 }));
    cluster.submit(guest, Intent::Write, block(0, 0));
    cluster.run_for(seconds(1));
    cluster.hang_up(guest);
    cluster.run_for(seconds(60));
    cluster
}

fn afflict_all(cluster: &mut Cluster, fault: Option<DiskFault>) {
    cluster.nodes().collect::<Vec<_>>().into_iter().for_each(|node| cluster.afflict(node, fault));
}

fn deletion() -> Request {
    Request::Order(Order::Volume { name: "disk".into(), order: VolumeOrder::Delete })
}

#[test]
fn a_volume_whose_guest_has_gone_can_be_deleted_while_its_writes_wait() {
    for has_clone in [false, true] {
        let mut cluster = with_writes_whose_guest_has_gone(has_clone);
        let answer = cluster.ask(deletion());
        assert!(answer.is_ok(), "{answer:?}");
        let late = cluster.connect(gateway(0), "disk");
        cluster.run_for(seconds(1));
        assert_eq!(*cluster.state_of(late), ConnectionState::Refused(AttachError::Unknown));
    }
}

#[test]
fn its_gateway_then_lets_go_of_those_writes() {
    for has_clone in [false, true] {
        let mut cluster = with_writes_whose_guest_has_gone(has_clone);
        assert!(cluster.ask(deletion()).is_ok());
        afflict_all(&mut cluster, None);
        let has_let_go = |it: &Cluster| !it.gateway(gateway(0)).unwrap().holds("disk");
        assert!(cluster.run_until(seconds(60), has_let_go), "with a clone: {has_clone}");
    }
}

#[test]
fn but_not_if_a_guest_comes_back_at_any_moment_of_that() {
    let mut outcomes = BTreeSet::new();
    for delay in (0..40).map(|step| millis(10 * step)) {
        let mut cluster = with_writes_whose_guest_has_gone(false);
        let leader = cluster.leader().expect("there is a leader");
        cluster.network.path(leader, gateway(0)).delay = millis(30);
        let key = cluster.send_admin(leader, deletion());
        cluster.run_for(delay);
        let guest = cluster.connect(gateway(0), "disk");
        let has_opened = |it: &Cluster| *it.state_of(guest) == ConnectionState::Open;
        let has_opened = cluster.run_until(seconds(5), has_opened);
        cluster.run_for(seconds(5));
        let is_deleted = cluster.answer(key).expect("it is answered").is_ok();
        assert_ne!(has_opened, is_deleted, "with a guest that came after {delay:?}");
        outcomes.insert(is_deleted);
    }
    assert_eq!(outcomes.len(), 2, "the guest came both in time and too late");
}

/// Guests come, write and go on two gateways, which restart, as the leader does.
#[test]
fn nor_while_any_guest_of_a_shared_volume_has_it_open() {
    let mut deletions = 0;
    for seed in 0..300 {
        let mut dice = Dice::new(seed);
        let spec = Spec { seed, nodes: 3, gateways: 2, max_copies_per_node: 1, ..Spec::default() };
        let mut cluster = Cluster::serving(spec);
        cluster.create_volume("disk", CHUNK_SIZE, true);
        let mut guests = [0, 1].map(|at| cluster.open(gateway(at), "disk"));
        afflict_all(&mut cluster, Some(DiskFault::Errors { reads: 0.0, writes: 1.0 }));
        let is_open = |it: &Cluster, guest| *it.state_of(guest) == ConnectionState::Open;
        let mut orders = Vec::new();
        for _ in 0..60 {
            let at = dice.below(2);
            let (guest, host) = (guests[at], [0, 1].map(gateway)[at]);
            let Some(leader) = cluster.leader() else {
                cluster.run_for(seconds(1));
                continue;
            };
            cluster.network.path(leader, host).delay = dice.up_to(millis(60));
            match dice.below(20) {
                0..8 if is_open(&cluster, guest) => {
                    cluster.submit(guest, Intent::Write, block(0, 0));
                    cluster.run_for(millis(1));
                    cluster.hang_up(guest);
                }
                0..12 if cluster.live_connections().all(|it| it != guest) => {
                    guests[at] = cluster.connect(host, "disk");
                }
                12..18 => orders.push(cluster.send_admin(leader, deletion())),
                18 => {
                    let victim: Peer = dice.pick(&[host.into(), leader.into()]);
                    cluster.kill(victim);
                    cluster.start(victim);
                }
                _ => {}
            }
            let live: Vec<_> = cluster.live_connections().collect();
            cluster.run_for(dice.any_scale(millis(1), millis(300)));
            let is_dropped = |it: &Connection| *cluster.state_of(*it) == ConnectionState::Closed;
            assert!(!live.iter().any(is_dropped), "seed {seed}");
            if orders.iter().any(|key| cluster.answer(*key).is_some_and(|it| it.is_ok())) {
                assert!(!guests.iter().any(|it| is_open(&cluster, *it)), "seed {seed}");
                deletions += 1;
                break;
            }
        }
    }
    assert!(deletions >= 10, "only {deletions} were deleted");
}

#[test]
fn a_volume_whose_deletion_was_refused_opens_again_and_then_cannot_be_deleted() {
    let mut cluster = with_writes_whose_guest_has_gone(true);
    let reader = cluster.open(gateway(0), "disk@s");
    assert!(cluster.ask(deletion()).is_err());
    cluster.hang_up(reader);
    cluster.open(gateway(0), "disk");
    assert!(cluster.ask(deletion()).is_err());
}

fn roomy(nodes: u32) -> (Cluster, Connection) {
    let mut cluster = Cluster::serving(Spec::as_shipped(nodes, 1 << 30));
    cluster.create_volume("disk", 4096 * CHUNK_SIZE, false);
    let guest = cluster.open(gateway(0), "disk");
    (cluster, guest)
}

/// Writes to new chunks, many at once. All must succeed. Returns the longest wait.
fn flood(cluster: &mut Cluster, guest: Connection, chunks: &[u64]) -> Duration {
    let mut longest = Duration::ZERO;
    for batch in chunks.chunks(32) {
        let submit = |at: &u64| cluster.submit(guest, Intent::Write, block(*at, 0));
        let writes: Vec<_> = batch.iter().map(submit).collect();
        assert!(cluster.run_until(seconds(30), is_idle));
        for write in writes.into_iter().map(|it| cluster.history.request(it)) {
            let Some((end, Ok(()))) = write.answer else { panic!("there is room for {write}") };
            longest = longest.max(end - write.start);
        }
    }
    longest
}

#[test]
fn first_writes_beside_an_absent_node_hardly_wait_while_there_is_plenty_of_room() {
    for (nodes, monitors_killed) in [(3, 0), (3, 3), (6, 0), (6, 3)] {
        let (mut cluster, guest) = roomy(nodes);
        cluster.kill(NodeId(0));
        cluster.run_for(seconds(2));
        flood(&mut cluster, guest, &Vec::from_iter(0..100));
        let monitors: Vec<_> = cluster.monitors().take(monitors_killed).collect();
        monitors.into_iter().for_each(|it| cluster.kill(it));
        let longest = flood(&mut cluster, guest, &Vec::from_iter(100..2600));
        assert!(longest < millis(70), "{longest:?} with {monitors_killed} monitors killed");
    }
}

/// Whether a node of so many `megabytes` that missed a flood gets clean. The monitors are `distance` away.
fn catches_up_after_a_flood(megabytes: u64, distance: Duration) -> bool {
    let (mut cluster, guest) = roomy(3);
    cluster.refit(SMALL, megabytes << 20);
    cluster.run_for(seconds(5));
    misses_a_flood_and_catches_up(cluster, guest, distance)
}

fn misses_a_flood_and_catches_up(
    mut cluster: Cluster,
    guest: Connection,
    distance: Duration,
) -> bool {
    cluster.kill(SMALL);
    cluster.run_for(seconds(2));
    for monitor in cluster.monitors().collect::<Vec<_>>() {
        [1, 2]
            .into_iter()
            .for_each(|it| cluster.network.path(monitor, NodeId(it)).delay = distance);
    }
    for first in (0..4096).step_by(128) {
        (first..first + 128).for_each(|at| _ = cluster.submit(guest, Intent::Write, block(at, 0)));
        assert!(cluster.run_until(seconds(30), is_idle));
    }
    cluster.start(SMALL);
    cluster.becomes_clean(seconds(120))
}

#[test]
fn a_flood_does_not_outrun_the_quotas() {
    for megabytes in [128, 512] {
        for distance in [0, 1, 5, 20].map(millis) {
            let is_clean = catches_up_after_a_flood(megabytes, distance);
            assert!(is_clean, "a node of {megabytes} MiB cannot catch up, {distance:?} away");
        }
    }
}

#[test]
fn nor_one_that_is_left_from_an_earlier_absence_whether_or_not_the_monitors_answered_then() {
    for monitors_killed in [0, 3] {
        let (mut cluster, guest) = roomy(3);
        cluster.refit(SMALL, 512 << 20);
        cluster.run_for(seconds(5));
        cluster.kill(SMALL);
        cluster.run_for(seconds(2));
        let killed: Vec<_> = cluster.monitors().take(monitors_killed).collect();
        killed.iter().for_each(|it| cluster.kill(*it));
        fill(&mut cluster, guest, 0..150);
        killed.iter().for_each(|it| cluster.start(*it));
        cluster.start(SMALL);
        cluster.run_for(seconds(10));
        assert!(cluster.becomes_clean(seconds(120)));
        let capacity = u64::from(cluster.node(SMALL).unwrap().store().capacity_segments());
        flood(&mut cluster, guest, &Vec::from_iter(0..capacity * 85 / 100));
        let is_clean = misses_a_flood_and_catches_up(cluster, guest, millis(5));
        assert!(is_clean, "it cannot catch up, with {monitors_killed} monitors killed");
    }
}

#[test]
fn a_refusal_from_an_earlier_absence_holds_no_write_up_while_the_monitors_are_down() {
    let (mut cluster, guest) = with_a_small_node(16);
    cluster.kill(SMALL);
    assert!(fill(&mut cluster, guest, 0..CHUNKS).len() < 256);
    cluster.start(SMALL);
    cluster.perform(guest, Intent::Zero, 0..CHUNKS * CHUNK_SECTORS);
    assert!(cluster.becomes_clean(seconds(120)));
    cluster.run_for(seconds(10));

    cluster.kill(SMALL);
    cluster.run_for(seconds(2));
    cluster.monitors().collect::<Vec<_>>().into_iter().for_each(|it| cluster.kill(it));
    flood(&mut cluster, guest, &Vec::from_iter(0..8));
}

#[test]
fn nor_if_the_leader_is_so_far_away_that_it_passes_for_dead() {
    for megabytes in [128, 400] {
        for distance in [10, 37, 60, 200].map(millis) {
            let is_clean = catches_up_after_a_flood(megabytes, distance);
            assert!(is_clean, "a node of {megabytes} MiB cannot catch up, {distance:?} away");
        }
    }
}

#[test]
fn a_primary_that_asks_for_all_of_a_learners_room_denies_none_to_other_groups() {
    let (mut cluster, guest) = roomy(6);
    let liar = NodeId(2);
    flood(&mut cluster, guest, &Vec::from_iter(0..500));
    cluster.cut(Route::out_of(liar).only("Answer"), Cut::Drops);
    [0, 1].into_iter().for_each(|node| cluster.kill(NodeId(node)));
    cluster.run_for(seconds(1));

    let map = cluster.map().clone();
    let stalled = map.all_groups().filter(|(_, it)| it.primary() == liar && it.emergency);
    let mut lies = 0;
    for (group, layout) in stalled {
        let body = Body::Lead(Lead::KeepRoom { segments: u32::MAX });
        let lie = Message::Replica(Envelope { group, interval: layout.interval, body });
        layout.learners.iter().for_each(|it| cluster.inject(liar, it.node, lie.clone()));
        lies += 1;
    }
    assert!(lies > 0);
    cluster.run_for(millis(1));
    let group_of = |at| map.group(map.group_of(ChunkKey::at(VolumeId(1), at * CHUNK_SIZE)));
    let is_others = |at: &u64| group_of(*at).is_some_and(|it| !it.involves(liar) && !it.emergency);
    flood(&mut cluster, guest, &Vec::from_iter((500..1000).filter(is_others)));
}

fn free_segments(cluster: &mut Cluster) -> u32 {
    cluster.run_for(seconds(3));
    cluster.node(SMALL).unwrap().store().free_segments()
}

#[test]
fn trimming_a_clone_takes_room_only_where_its_parent_has_data() {
    let (mut cluster, parent) = with_a_small_node(16);
    fill(&mut cluster, parent, [7].into_iter());
    for order in [SnapshotOrder::Create, SnapshotOrder::Clone(vec!["clone".into()])] {
        cluster.order(Order::Snapshot { volume: "disk".into(), name: "s".into(), order });
    }
    let (guest, before) = (cluster.open(gateway(0), "clone"), free_segments(&mut cluster));
    fill(&mut cluster, guest, [9].into_iter());
    assert!(cluster.perform(guest, Intent::Zero, 0..CHUNKS * CHUNK_SECTORS).done().is_some());
    assert_eq!(
        free_segments(&mut cluster),
        before - 2,
        "one chunk hides the parent's, and one was written"
    );
    [7, 9].into_iter().for_each(|at| _ = cluster.perform(guest, Intent::Read, block(at, 0)));
    cluster.history.check();
}

#[test]
fn a_chunk_that_is_trimmed_in_parts_is_freed() {
    let (mut cluster, guest) = with_a_small_node(16);
    let before = free_segments(&mut cluster);
    for chunk in fill(&mut cluster, guest, 0..32) {
        assert!(cluster.perform(guest, Intent::Zero, block(chunk, 0)).done().is_some());
    }
    assert_eq!(free_segments(&mut cluster), before);
    assert!(cluster.is_clean());
}

/// A write has found the file system beneath every disk full. Returns a guest of another volume.
fn on_a_full_file_system() -> (Cluster, Connection) {
    let (mut cluster, writer) = with_a_small_node(1);
    cluster.create_volume("quiet", CHUNK_SIZE, false);
    let reader = cluster.open(gateway(0), "quiet");
    assert!(cluster.perform(reader, Intent::Write, block(0, 0)).done().is_some());
    cluster.run_for(seconds(2));
    afflict_all(&mut cluster, Some(DiskFault::Full));
    cluster.submit(writer, Intent::Write, block(0, 0));
    cluster.run_for(seconds(10));
    assert!(cluster.perform(reader, Intent::Read, block(0, 0)).done().is_some());
    (cluster, reader)
}

#[test]
fn an_order_that_is_refused_on_a_full_file_system_says_to_make_room() {
    let (mut cluster, _) = on_a_full_file_system();
    let new = NewVolume { name: "new".into(), size: CHUNK_SIZE, shared: false };
    let refusal = cluster.ask(Request::Order(Order::CreateVolumes(vec![new]))).unwrap_err();
    assert!(refusal.to_string().contains("make room"), "{refusal}");
}

#[test]
#[should_panic = "known issue disks-6"]
fn nodes_that_restart_on_a_full_file_system_answer_reads() {
    let (mut cluster, reader) = on_a_full_file_system();
    for node in Vec::from_iter(cluster.nodes()) {
        cluster.kill(node);
        cluster.start(node);
    }
    let read = cluster.submit(reader, Intent::Read, block(0, 0));
    cluster.run_for(seconds(30));
    assert!(cluster.history.request(read).done().is_some(), "known issue disks-6: the read waits");
}
