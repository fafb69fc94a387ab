//! A group that makes no progress is changed, though nobody is blamed.

use std::collections::BTreeSet;
use std::time::Duration;

use ballast_map::{CHUNK_SIZE, ChunkKey, FailureDomain, NodeId, Peer, VolumeId};
use ballast_monitor::admin::{NodeOrder, Order, Setting};
use ballast_sim::check::{CHUNK_SECTORS, Intent};
use ballast_sim::world::{
    Cluster, Connection, Cut, DiskFault, Route, Spec, gateway, millis, seconds,
};
use ballast_wire::Message;
use ballast_wire::control::{FromGateway, FromNode, Stall, Wait};

use crate::script::block;

const CHUNKS: u64 = 48;

/// With a written volume open on each gateway.
fn serving(spec: Spec) -> (Cluster, Vec<Connection>) {
    let (gateways, mut cluster) = (spec.gateways, Cluster::serving(spec));
    let open = |number| {
        let name = format!("disk-{number}");
        cluster.create_volume(&name, CHUNKS * CHUNK_SIZE, false);
        cluster.open(gateway(number), &name)
    };
    let guests: Vec<_> = (0..gateways).map(open).collect();
    assert_served(&mut cluster, &guests, seconds(1));
    (cluster, guests)
}

#[track_caller]
fn assert_served(cluster: &mut Cluster, guests: &[Connection], within: Duration) {
    for (guest, chunk) in guests.iter().flat_map(|it| (0..CHUNKS).map(move |chunk| (it, chunk))) {
        cluster.submit(*guest, Intent::Write, block(chunk, 0));
    }
    let is_served = cluster.run_until(within, |it| it.waiting().next().is_none());
    assert!(is_served, "{} wait: {:?}", cluster.waiting().count(), warnings(cluster));
    cluster.history.check();
}

fn warnings(cluster: &mut Cluster) -> Vec<String> {
    cluster.status().expect("there is a quorum").warnings
}

fn sever(cluster: &mut Cluster, one: impl Into<Peer> + Copy, other: impl Into<Peer> + Copy) {
    cluster.cut(Route::between(one, other), Cut::Drops);
    cluster.cut(Route::between(other, one), Cut::Drops);
}

/// There are three racks.
fn sever_from_rack(cluster: &mut Cluster, number: u32, far: u32) {
    let rack: Vec<_> = cluster.nodes().filter(|node| node.0 % 3 == far).collect();
    rack.into_iter().for_each(|node| sever(cluster, gateway(number), node));
}

/// The node answers every ping and probe, and no entry reaches it.
fn starve(cluster: &mut Cluster, node: NodeId) {
    cluster.cut(Route::towards(node).only("Append"), Cut::Drops);
}

/// As overload does, this leaves the leader with nothing to hold against any node.
fn excuse_everyone(cluster: &mut Cluster) {
    for kind in ["Delays", "ProbeDisk", "Stragglers"] {
        cluster.cut(Route::default().only(kind), Cut::Drops);
    }
}

#[test]
fn a_gateway_that_is_cut_off_from_the_largest_rack_is_served() {
    let (mut cluster, guests) = serving(Spec { nodes: 10, racks: 3, ..Spec::default() });
    sever_from_rack(&mut cluster, 0, 0);
    assert_served(&mut cluster, &guests, seconds(5));
}

#[test]
fn so_is_one_that_reaches_a_single_rack() {
    let (mut cluster, guests) = serving(Spec { racks: 3, ..Spec::default() });
    [0, 1].into_iter().for_each(|far| sever_from_rack(&mut cluster, 0, far));
    assert_served(&mut cluster, &guests, seconds(5));
}

#[test]
fn so_is_one_that_is_cut_off_from_the_leader_and_a_node() {
    let (mut cluster, guests) = serving(Spec::default());
    let leader = cluster.leader().expect("there is one");
    cluster.order_lag(NodeId(5), true);
    cluster.run_for(millis(100));
    cluster.order_lag(NodeId(5), false);
    sever(&mut cluster, gateway(0), leader);
    sever(&mut cluster, gateway(0), NodeId(0));
    assert_served(&mut cluster, &guests, seconds(5));
}

#[test]
fn gateways_that_each_miss_another_rack_take_turns() {
    let (mut cluster, guests) = serving(Spec { racks: 3, gateways: 3, ..Spec::default() });
    (0..3).for_each(|number| sever_from_rack(&mut cluster, number, number));
    (0..4).for_each(|_| assert_served(&mut cluster, &guests, seconds(8)));
}

#[test]
fn a_gateway_that_reaches_no_node_moves_no_data_and_shows_in_status() {
    let (mut cluster, guests) = serving(Spec { racks: 3, ..Spec::default() });
    (0..3).for_each(|far| sever_from_rack(&mut cluster, 0, far));
    (0..CHUNKS).for_each(|chunk| _ = cluster.submit(guests[0], Intent::Write, block(chunk, 0)));
    let is_short = |it: &Cluster| it.map().groups.iter().any(|group| !group.acting.is_full());
    assert!(!cluster.run_until(seconds(30), is_short));
    let said = warnings(&mut cluster).remove(0);
    assert!(said.starts_with("a write on gateway-0 has waited"), "{said}");
    assert!(said.contains("the gateway cannot reach node-"), "{said}");

    cluster.mend_all();
    assert_served(&mut cluster, &guests, seconds(5));
    cluster.run_for(millis(50));
    assert!(!warnings(&mut cluster).iter().any(|it| it.contains("has waited")));
}

/// How many writes wait 20 s for a starved rack, where every node has such a `stop` in every 4 s.
fn left_waiting(stop: Duration) -> usize {
    let (mut cluster, guests) = serving(Spec { nodes: 12, racks: 6, ..Spec::default() });
    excuse_everyone(&mut cluster);
    let stutter = |cluster: &mut Cluster| {
        (0..12).for_each(|node| cluster.pause(NodeId(node)));
        cluster.run_for(stop);
        (0..12).for_each(|node| cluster.resume(NodeId(node)));
        cluster.run_for(seconds(4) - stop);
    };
    stutter(&mut cluster);
    [5, 11].into_iter().for_each(|node| starve(&mut cluster, NodeId(node)));
    (0..CHUNKS).for_each(|chunk| _ = cluster.submit(guests[0], Intent::Write, block(chunk, 0)));
    (0..5).for_each(|_| stutter(&mut cluster));
    cluster.history.check();
    cluster.waiting().count()
}

#[test]
fn a_fleet_that_only_stutters_does_not_wait_half_a_minute_for_a_starved_rack() {
    assert_eq!(left_waiting(millis(500)), 0);
}

#[test]
#[should_panic = "known issue promises-6"]
fn nor_does_one_that_stops_for_seconds() {
    assert_eq!(left_waiting(millis(2500)), 0, "known issue promises-6");
}

#[test]
fn a_starved_rack_beside_a_lost_one_is_done_without() {
    let (mut cluster, guests) = serving(Spec { nodes: 12, racks: 6, ..Spec::default() });
    excuse_everyone(&mut cluster);
    let [starved, lost] = [[5, 11], [3, 9]].map(|rack| rack.map(NodeId));
    starved.into_iter().for_each(|node| starve(&mut cluster, node));
    lost.into_iter().for_each(|node| cluster.pause(node));
    (0..3).for_each(|_| assert_served(&mut cluster, &guests, seconds(15)));

    cluster.mend_all();
    lost.into_iter().for_each(|node| cluster.resume(node));
    assert!(cluster.becomes_clean(seconds(45)), "{}", cluster.describe());
}

#[test]
fn so_is_a_primary_that_hears_no_acknowledgement_or_whose_disk_hangs() {
    let faults: [fn(&mut Cluster); 2] = [
        |it| it.cut(Route::towards(NodeId(0)).only("Ack"), Cut::Drops),
        |it| it.afflict(NodeId(0), Some(DiskFault::Hang)),
    ];
    for fault in faults {
        let (mut cluster, guests) = serving(Spec::default());
        excuse_everyone(&mut cluster);
        fault(&mut cluster);
        cluster.kill(NodeId(1));
        assert_served(&mut cluster, &guests, seconds(20));
    }
}

#[test]
fn status_names_the_node_that_a_write_waits_for() {
    let (mut cluster, guests) = serving(Spec { nodes: 3, ..Spec::default() });
    excuse_everyone(&mut cluster);
    cluster.kill(NodeId(0));
    [1, 2].into_iter().for_each(|node| starve(&mut cluster, NodeId(node)));
    cluster.submit(guests[0], Intent::Write, block(0, 0));
    cluster.run_for(seconds(6));
    let said = warnings(&mut cluster).remove(0);
    assert!(said.starts_with("a write on gateway-0 has waited 5 s"), "{said}");
    assert!(said.ends_with("for node-1") || said.ends_with("for node-2"), "{said}");
}

#[test]
fn a_copy_that_takes_long_is_not_given_up() {
    let (mut cluster, guests) = serving(Spec { max_copies_per_node: 1, ..Spec::default() });
    for chunk in 0..CHUNKS {
        cluster.perform(guests[0], Intent::Write, chunk * CHUNK_SECTORS..block(chunk, 511).end);
    }
    excuse_everyone(&mut cluster);
    cluster.run_for(seconds(3));
    let acting = cluster.map().groups[0].acting.clone();
    cluster.afflict(acting[0], Some(DiskFault::SlowReads(millis(200))));
    acting[1..].iter().for_each(|node| cluster.kill(*node));
    assert!(cluster.run_until(seconds(5), |it| !it.map().groups[0].learners.is_empty()));
    let (began, learners) = (cluster.now(), cluster.map().groups[0].learners.clone());
    assert!(cluster.run_until(seconds(120), |it| it.map().groups[0].learners != learners));
    assert!(cluster.map().groups[0].acting.contains(&learners[0].node));
    assert!(cluster.now() - began > seconds(6), "the copy was too quick to show anything");
}

/// Nodes 0 and 1 die once only one other has used under `segments` of its 1,024. Returns the first chunk
/// that is unwritten, too.
fn filled_and_two_dead(nodes: u32, segments: u32, reserve: Setting) -> (Cluster, Connection, u64) {
    let (mut cluster, guest, written) = filled(nodes, segments, reserve);
    [0, 1].into_iter().for_each(|node| cluster.kill(NodeId(node)));
    (cluster, guest, written)
}

fn filled(nodes: u32, segments: u32, reserve: Setting) -> (Cluster, Connection, u64) {
    let store = ballast_store::Config::tiny();
    let disk_bytes = store.disk_bytes_for(1024);
    let spec = Spec { nodes, max_copies_per_node: 128, disk_bytes, store, ..Spec::default() };
    let mut cluster = Cluster::serving(spec);
    cluster.order(Order::Set(reserve));
    cluster.create_volume("disk", 4096 * CHUNK_SIZE, false);
    let guest = cluster.open(gateway(0), "disk");
    let used = |cluster: &Cluster, node| cluster.node(node).unwrap().store().used_segments();
    let mut written = 0;
    while cluster.nodes().skip(2).filter(|node| used(&cluster, *node) < segments).count() != 1 {
        cluster.perform(guest, Intent::Write, block(written, 0));
        written += 1;
    }
    cluster.run_for(seconds(3));
    (cluster, guest, written)
}

/// One node is under 90% full. The groups that are left with one copy fit on the cluster, but not on it.
#[test]
fn a_substitute_that_has_no_room_makes_way_for_another() {
    let (mut cluster, ..) = filled_and_two_dead(9, 922, Setting::KeepRoom(false));
    cluster.run_for(seconds(40));
    let status = cluster.status().expect("there is a quorum");
    assert_eq!(status.groups.stalled, 0, "{:?}", status.warnings);
}

/// How many groups take no writes in the end, if the others are sent `new_chunks` so long `after` two nodes die.
fn stalled_beside(new_chunks: u64, after: Duration, reserve: Setting) -> u32 {
    after_writes(filled_and_two_dead(7, 820, reserve), new_chunks, after).groups.stalled
}

fn after_writes(
    (mut cluster, guest, written): (Cluster, Connection, u64),
    new_chunks: u64,
    after: Duration,
) -> ballast_monitor::admin::Status {
    // Copying takes seconds, as it does with groups of a real size.
    for node in cluster.nodes().skip(2).collect::<Vec<_>>() {
        cluster.afflict(node, Some(DiskFault::SlowReads(millis(100))));
    }
    cluster.run_for(after);
    for chunk in written..written + new_chunks {
        let (map, key) = (cluster.map(), ChunkKey::at(VolumeId(1), chunk * CHUNK_SIZE));
        if map.group(map.group_of(key)).unwrap().home.iter().all(|node| node.0 >= 2) {
            cluster.submit(guest, Intent::Write, block(chunk, 0));
        }
    }
    cluster.run_for(seconds(60));
    cluster.status().expect("there is a quorum")
}

/// Which substitutes fill up depends on how many writes come before the verdict.
#[test]
fn a_group_that_nobody_writes_to_leaves_a_full_substitute_for_one_with_room() {
    for later in [0, 26, 78, 117, 130] {
        let mut scene = filled(7, 820, Setting::KeepRoom(true));
        scene.0.run_for(millis(later));
        [0, 1].into_iter().for_each(|node| scene.0.kill(NodeId(node)));
        let status = after_writes(scene, 1800, Duration::ZERO);
        let roomy =
            status.nodes[2..].iter().filter(|it| it.used_bytes < it.capacity_bytes / 100 * 96);
        // One of them may be the group's survivor.
        assert!(status.groups.stalled == 0 || roomy.count() < 2, "if they die {later} ms later");
    }
}

#[test]
fn new_writes_to_other_groups_do_not_take_the_room_that_a_second_copy_needs() {
    assert_eq!(stalled_beside(1800, millis(100), Setting::KeepRoom(false)), 0);
}

/// The writes fill the disks before the monitors know of any death.
#[test]
fn disks_that_were_full_before_two_nodes_died_have_room_for_second_copies() {
    let stalled = |new_chunks| stalled_beside(new_chunks, Duration::ZERO, Setting::KeepRoom(true));
    assert_eq!(stalled(0), 0, "there is room for every second copy");
    assert_eq!(stalled(1800), 0);
}

/// For so many seconds, a gateway says that no primary answers it, except the one that it `spares`.
fn slander(cluster: &mut Cluster, spares: Option<NodeId>, lasts: u32) {
    for _ in 0..2 * lasts {
        let stalls = cluster.map().all_groups().map(|(id, group)| Stall {
            group: id,
            interval: group.interval,
            node: group.primary(),
        });
        let waits = stalls.filter(|stall| Some(stall.node) != spares);
        let waits =
            waits.map(|stall| Wait { stall, lasted: seconds(3), is_write: true, is_silent: true });
        let waits = Message::FromGateway(FromGateway::Waits(waits.collect()));
        cluster.inject(gateway(0), cluster.leader().expect("there is one"), waits);
        cluster.run_for(millis(500));
    }
}

#[test]
fn a_gateways_claims_do_not_put_off_the_cure_of_a_real_stall() {
    let (mut cluster, guests) = serving(Spec::default());
    slander(&mut cluster, None, 20);
    assert!(cluster.map().groups.iter().all(|group| group.acting.is_full()));
    excuse_everyone(&mut cluster);
    starve(&mut cluster, NodeId(0));
    assert_served(&mut cluster, &guests, seconds(15));
}

#[test]
fn a_gateway_cannot_keep_the_lead_on_a_sick_node() {
    let (mut cluster, _) = serving(Spec::default());
    let sick = NodeId(0);
    slander(&mut cluster, Some(sick), 4);
    cluster.order_node(sick, NodeOrder::Sideline);
    cluster.run_for(millis(500));
    let led = cluster.map().groups.iter().filter(|group| group.primary() == sick);
    assert_eq!(led.count(), 0);
}

#[test]
fn nor_can_it_end_each_interval_before_the_primary_reports_a_stall() {
    let (mut cluster, guests) = serving(Spec { gateways: 2, ..Spec::default() });
    excuse_everyone(&mut cluster);
    slander(&mut cluster, None, 1);
    cluster.afflict(NodeId(0), Some(DiskFault::Hang));
    (0..CHUNKS).for_each(|chunk| _ = cluster.submit(guests[1], Intent::Write, block(chunk, 0)));
    slander(&mut cluster, None, 15);
    assert_eq!(cluster.waiting().count(), 0);
}

#[test]
#[should_panic = "known issue stalls-1"]
fn a_gateway_that_lies_about_its_waits_moves_only_a_few_primaries() {
    let (mut cluster, _) = serving(Spec { nodes: 9, ..Spec::default() });
    let (before, mut moved) = (cluster.map().groups.clone(), BTreeSet::new());
    for _ in 0..10 {
        slander(&mut cluster, None, 1);
        let groups = cluster.map().all_groups().zip(&before);
        let changed = groups.filter(|((_, now), old)| now.primary() != old.primary());
        moved.extend(changed.map(|((id, _), _)| id));
    }
    let (moved, all) = (moved.len(), before.len());
    assert!(moved <= all / 3, "known issue stalls-1: it moved {moved} of {all} primaries");
}

#[test]
fn but_it_moves_them_ever_more_seldom() {
    let (mut cluster, _) = serving(Spec::default());
    slander(&mut cluster, None, 120);
    let mut moves = 0;
    for _ in 0..180 {
        let before = cluster.map().groups[0].primary();
        slander(&mut cluster, None, 1);
        moves += u32::from(cluster.map().groups[0].primary() != before);
    }
    assert!(moves <= 13, "it moved one lead {moves} times in three minutes");
}

#[test]
fn and_none_if_it_has_no_volume() {
    let (mut cluster, guests) = serving(Spec::default());
    cluster.hang_up(guests[0]);
    cluster.run_for(seconds(1));
    let epoch = cluster.map().epoch;
    slander(&mut cluster, None, 10);
    assert_eq!(cluster.map().epoch, epoch);
}

#[test]
fn a_gateway_that_has_long_reached_no_node_is_served_once_it_reaches_one_rack() {
    let (mut cluster, guests) = serving(Spec { racks: 3, ..Spec::default() });
    let sever_from = |cluster: &mut Cluster, racks| {
        // Only its waits speak for it.
        cluster.cut(Route::out_of(gateway(0)).only("Complaints"), Cut::Drops);
        (0..racks).for_each(|far| sever_from_rack(cluster, 0, far));
    };
    sever_from(&mut cluster, 3);
    (0..CHUNKS).for_each(|chunk| _ = cluster.submit(guests[0], Intent::Write, block(chunk, 1)));
    cluster.run_for(seconds(200));
    cluster.mend_all();
    sever_from(&mut cluster, 2);
    assert_served(&mut cluster, &guests, seconds(40));
}

#[test]
fn a_primary_that_lies_about_its_waits_costs_no_group_a_member() {
    let ((mut cluster, _), liar) = (serving(Spec::default()), NodeId(0));
    let is_short = |it: &Cluster| it.map().groups.iter().any(|group| !group.acting.is_full());
    for _ in 0..20 {
        let led = cluster.map().all_groups().filter(|(_, group)| group.primary() == liar);
        let stalls =
            led.map(|(id, it)| Stall { group: id, interval: it.interval, node: it.acting[1] });
        let stalls = Message::FromNode(FromNode::Stalls(stalls.collect()));
        cluster.inject(liar, cluster.leader().expect("there is one"), stalls);
        let has_lost = cluster.run_until(Stall::REPEAT, is_short);
        assert!(!has_lost, "a healthy member was left out");
    }
}

#[test]
fn a_gateway_that_misses_a_well_node_is_served_beside_a_sidelined_one() {
    let (mut cluster, guests) = serving(Spec { nodes: 3, ..Spec::default() });
    cluster.order_node(NodeId(2), NodeOrder::Sideline);
    sever(&mut cluster, gateway(0), NodeId(0));
    assert_served(&mut cluster, &guests, seconds(8));
}

#[test]
fn even_if_the_sidelined_one_cannot_be_dropped_as_it_has_the_only_other_rack() {
    let (mut cluster, guests) = serving(Spec { nodes: 3, racks: 3, ..Spec::default() });
    cluster.ignore_racks();
    assert_eq!(cluster.add_node(), NodeId(3));
    cluster.run_for(seconds(10));
    assert!(cluster.becomes_clean(seconds(60)));
    // As if the copies took long to move.
    cluster.cut(Route::default().only("Promote"), Cut::Drops);
    cluster.order(Order::Set(Setting::FailureDomain(FailureDomain::Rack)));
    cluster.order_node(NodeId(1), NodeOrder::Sideline);
    cluster.run_for(seconds(1));
    sever(&mut cluster, gateway(0), NodeId(3));
    assert_served(&mut cluster, &guests, seconds(30));
}

#[test]
fn a_lagging_node_that_goes_deaf_but_still_beats_is_found_down() {
    let ((mut cluster, guests), deaf) = (serving(Spec::default()), NodeId(0));
    cluster.order_lag(deaf, true);
    cluster.cut(Route::towards(deaf), Cut::Drops);
    assert_served(&mut cluster, &guests, seconds(1));
    assert!(cluster.run_until(seconds(10), |it| !it.map().is_alive(deaf)));
}

/// No other primary can confirm this stall, and it returns whenever the first has the lead back.
#[test]
fn a_primary_that_alone_cannot_feed_a_member_has_the_lead_back_ever_more_seldom() {
    let (mut cluster, guests) =
        serving(Spec { nodes: 5, max_copies_per_node: 1, ..Spec::default() });
    excuse_everyone(&mut cluster);
    let acting = cluster.map().groups[0].acting.clone();
    cluster.cut(Route::between(acting[0], acting[2]).only("Append"), Cut::Drops);
    let mut stalls = 0;
    for _ in 0..300 {
        let began = cluster.now();
        assert_served(&mut cluster, &guests, seconds(5));
        stalls += u32::from(cluster.now() - began > seconds(1));
        cluster.run_for(seconds(1));
    }
    assert!((1..=3).contains(&stalls), "{stalls} stalls");
}
