//! The right node is sidelined, no other is, and it comes back.
//!
//! `examples/gray.rs` runs the same shapes for longer, on more seeds, and reports latency too.

use std::time::Duration;

use ballast_map::{NodeId, NodeState, Peer};
use ballast_monitor::admin::{EventKind, NodeOrder, Order, Setting};
use ballast_sim::gray::{Hardware, Outcome, Rig, SHAPES};
use ballast_sim::load::{Profile, Samples};
use ballast_sim::world::{Cut, DiskFault, Latency, Port, Route, gateway, millis, seconds};
use rayon::prelude::*;

const SLOW: DiskFault = DiskFault::Slow(millis(50));

fn rig(hardware: Hardware, requests_per_second: f64) -> Rig {
    Rig::new(hardware, 1, 9, Profile { requests_per_second, ..Profile::default() })
}

/// Runs the load until the patient is sidelined, or is not, and says how long that took.
fn time_until(rig: &mut Rig, sidelined: bool, patience: Duration) -> Duration {
    let start = rig.cluster.now();
    while rig.is_sidelined(rig.patient) != sidelined {
        assert!(rig.cluster.now() - start < patience, "sidelined is not {sidelined} in time");
        rig.run(millis(10), |_, _| {});
    }
    rig.cluster.now() - start
}

/// Runs the load until no write waits for the patient. It must then be sidelined too, and only it.
/// Returns what tenants saw between the two, and afterwards.
fn drop_and_sideline(rig: &mut Rig, patience: Duration) -> [Samples; 2] {
    let start = rig.cluster.now();
    while !rig.is_dropped(rig.patient) {
        assert!(rig.cluster.now() - start < patience, "not dropped from {:?}", rig.hardware);
        rig.run(millis(5), |_, _| {});
    }
    rig.run(patience.saturating_sub(rig.cluster.now() - start).max(millis(130)), |_, _| {});
    let mut meanwhile = Samples::default();
    while !rig.is_sidelined(rig.patient) {
        assert!(rig.cluster.now() - start < seconds(20), "not sidelined on {:?}", rig.hardware);
        meanwhile.0.extend(rig.run(millis(10), |_, _| {}).0);
    }
    let afterwards = rig.run(seconds(3), |_, _| {});
    assert_eq!(rig.verdicts().len(), 1);
    [meanwhile, afterwards]
}

/// Until it is sidelined a node may return, but tenants must be as well off as if it could not.
fn assert_shielded(windows: [Samples; 2], hardware: Hardware) {
    let [meanwhile, afterwards] = windows.map(|it| it.quantile(0.99));
    assert!(meanwhile < afterwards.mul_f64(1.5), "p99 was {meanwhile:?} on {hardware:?}");
}

fn is_dropped_within(rig: &mut Rig, patience: Duration) {
    assert_shielded(drop_and_sideline(rig, patience), rig.hardware);
}

#[test]
fn every_shape_is_blamed_on_the_right_node_or_on_none() {
    SHAPES.par_iter().for_each(|shape| {
        let mut outcome = rig(Hardware::Fast, 4000.0).suffer(shape, seconds(10));
        if outcome.caught < outcome.sick {
            // The judgement may take its time only while tenants are shielded.
            assert!(outcome.p99_ratio < 1.25, "{}: {outcome:?}", shape.name);
            assert!(outcome.longest_stall < millis(20), "{}: {outcome:?}", shape.name);
            outcome = rig(Hardware::Fast, 4000.0).suffer(shape, seconds(40));
        }
        let is_right = outcome.caught == outcome.sick && outcome.false_verdicts.is_empty();
        assert!(is_right && outcome.flaps == 0, "{}: {outcome:?}", shape.name);
        assert!(outcome.hedged_share <= 0.05, "{}: {outcome:?}", shape.name);
    });
}

#[test]
fn a_slow_disk_is_out_of_every_acting_set_within_50_ms_on_any_hardware() {
    for hardware in Hardware::ALL {
        // On noisy hardware about 1% of requests meet a hiccup, so one run's p99 is a toss of a coin.
        let runs = if hardware == Hardware::Noisy { 12 } else { 1 };
        let run = |seed| {
            let profile = Profile { requests_per_second: 4000.0, ..Profile::default() };
            let mut rig = Rig::new(hardware, seed, 9, profile);
            rig.sicken(SLOW);
            drop_and_sideline(&mut rig, millis(50))
        };
        let mut pooled = [Samples::default(), Samples::default()];
        for windows in (1..=runs).into_par_iter().map(run).collect::<Vec<_>>() {
            pooled.iter_mut().zip(windows).for_each(|(all, window)| all.0.extend(window.0));
        }
        assert_shielded(pooled, hardware);
    }
}

#[test]
fn where_disks_are_known_to_hiccup_a_slow_one_is_dropped_as_soon() {
    let mut rig = rig(Hardware::Fast, 2000.0);
    let nodes: Vec<_> = rig.cluster.nodes().filter(|node| *node != rig.patient).collect();
    let stall = DiskFault::StopAndGo { stop: millis(90), go: seconds(3600) };
    for (node, disk_fault) in nodes.into_iter().zip([stall, stall, DiskFault::Slow(millis(30))]) {
        rig.cluster.afflict(node, Some(disk_fault));
        rig.run(millis(120), |_, _| {});
        rig.cluster.afflict(node, None);
        rig.run(seconds(10), |_, _| {});
    }
    assert!(rig.verdicts().is_empty());
    rig.sicken(SLOW);
    is_dropped_within(&mut rig, millis(20));
}

#[test]
fn a_stall_of_every_disk_at_once_does_not_slow_the_next_verdict() {
    let mut rig = rig(Hardware::Fast, 2000.0);
    for node in rig.cluster.nodes().collect::<Vec<_>>() {
        rig.cluster
            .afflict(node, Some(DiskFault::StopAndGo { stop: millis(150), go: seconds(3600) }));
    }
    rig.run(seconds(30), |_, _| {});
    rig.sicken(SLOW);
    is_dropped_within(&mut rig, millis(20));
}

#[test]
fn a_slow_disk_that_turns_three_times_slower_does_not_pass_for_busy() {
    (0..9).into_par_iter().for_each(|seed| {
        let mut rig = Rig::new(Hardware::SlowDisks, seed, 9, Profile::default());
        rig.run(seconds(5), |_, _| {});
        rig.sicken(DiskFault::Slow(millis(10)));
        time_until(&mut rig, true, seconds(10));
    });
}

#[test]
fn a_link_that_was_lossy_before_the_load_came_is_not_excused_by_it() {
    (0..4).into_par_iter().for_each(|seed| {
        let idle = Profile { requests_per_second: 50.0, ..Profile::default() };
        let mut rig = Rig::new(Hardware::Fast, seed, 9, idle);
        rig.run(seconds(10), |_, _| {});
        rig.load.profile.requests_per_second = 4000.0;
        *rig.cluster.network.port(rig.patient) =
            Port { packet_loss: 0.05, quick_recovery: Some(millis(4)), ..Port::default() };
        is_dropped_within(&mut rig, seconds(2));
    });
}

#[test]
fn a_hung_disk_takes_the_place_of_one_that_is_merely_slow_at_every_operation() {
    let shape = SHAPES.iter().find(|shape| shape.name == "a hang after two mild").unwrap();
    let outcome = rig(Hardware::SlowDisks, 4000.0).suffer(shape, seconds(8));
    assert!(outcome.caught == 3 && outcome.longest_stall < seconds(1), "{outcome:?}");
}

#[test]
fn the_nodes_that_work_are_not_held_to_the_pace_of_drained_ones() {
    let profile = Profile { requests_per_second: 1000.0, ..Profile::default() };
    let mut rig = Rig::new(Hardware::Fast, 1, 6, profile);
    let nodes: Vec<_> = rig.cluster.nodes().collect();
    nodes[..3].iter().for_each(|node| rig.cluster.order_node(*node, NodeOrder::Drain));
    nodes[3..].iter().for_each(|node| rig.cluster.network.port(*node).delay = millis(5));
    rig.run(seconds(10), |_, _| {});
    assert_eq!(rig.verdicts(), []);
}

#[test]
fn nor_are_their_disks_but_one_that_is_slow_among_them_is_found() {
    let profile = Profile { requests_per_second: 1000.0, ..Profile::default() };
    let mut rig = Rig::new(Hardware::Fast, 1, 6, profile);
    let nodes: Vec<_> = rig.cluster.nodes().collect();
    nodes[..3].iter().for_each(|node| rig.cluster.order_node(*node, NodeOrder::Drain));
    nodes[3..].iter().for_each(|node| rig.cluster.afflict(*node, Some(DiskFault::Slow(millis(3)))));
    rig.run(seconds(10), |_, _| {});
    assert_eq!(rig.verdicts(), []);
    rig.patient = nodes[4];
    rig.sicken(SLOW);
    is_dropped_within(&mut rig, seconds(1));
}

#[test]
fn two_sick_nodes_of_five_are_both_sidelined() {
    let shape = SHAPES.iter().find(|shape| shape.name == "two at once").unwrap();
    let outcome = Rig::new(Hardware::Fast, 1, 5, Profile::default()).suffer(shape, seconds(5));
    assert!(outcome.caught == 2 && outcome.false_verdicts.is_empty(), "{outcome:?}");
}

#[test]
fn an_idle_disk_is_caught_by_probes() {
    let mut rig = rig(Hardware::Fast, 0.001);
    rig.sicken(SLOW);
    time_until(&mut rig, true, seconds(3));
}

#[test]
fn a_disk_stays_out_while_it_is_sick_and_returns_unaided_when_it_is_not() {
    let mut rig = rig(Hardware::Noisy, 500.0);
    rig.sicken(DiskFault::SlowReads(millis(50)));
    rig.run(seconds(60), |_, _| {});
    assert!(rig.is_sidelined(rig.patient));
    rig.cluster.afflict(rig.patient, None);
    time_until(&mut rig, false, seconds(50));
    assert!(rig.cluster.becomes_clean(seconds(10)));
    assert_eq!(rig.verdicts().len(), 1);
}

#[test]
fn a_healed_disk_returns_though_every_disk_has_become_slower() {
    for (nodes, delay) in [(5, millis(15)), (9, millis(50))] {
        let profile = Profile { requests_per_second: 100.0, ..Profile::default() };
        let mut rig = Rig::new(Hardware::Fast, 1, nodes, profile);
        rig.sicken(SLOW);
        time_until(&mut rig, true, seconds(5));
        (0..nodes).for_each(|node| rig.cluster.afflict(NodeId(node), Some(DiskFault::Slow(delay))));
        time_until(&mut rig, false, seconds(50));
        rig.run(seconds(10), |_, _| {});
        assert_eq!(rig.verdicts().len(), 1);
    }
}

/// With no copies it has no work, and passes nearly every probe.
#[test]
fn a_sick_disk_whose_copies_were_rebuilt_stays_out_until_it_is_readmitted() {
    let mut rig = rig(Hardware::Fast, 1000.0);
    rig.cluster.order(Order::Set(Setting::RebuildAfter(seconds(10))));
    rig.sicken(DiskFault::Sometimes { share: 0.02, delay: millis(50) });
    rig.run(seconds(100), |_, _| {});
    assert_eq!((rig.verdicts().len(), rig.events(EventKind::Readmitted).len()), (1, 0));
    let nodes = rig.cluster.status().expect("there is a quorum").nodes;
    assert!(nodes.iter().all(|node| node.replaced == (node.id == rig.patient.0)));

    rig.cluster.afflict(rig.patient, None);
    rig.cluster.order_node(rig.patient, NodeOrder::Readmit);
    assert!(rig.cluster.becomes_clean(seconds(30)));
    assert!(!rig.is_dropped(rig.patient));
}

/// A learner serves no reads, so nothing shows the fault while it is out.
#[test]
fn a_disk_that_is_sick_only_as_a_member_is_not_sidelined_three_times_in_100_s() {
    let mut rig = rig(Hardware::Fast, 500.0);
    rig.run(seconds(100), |rig, _| {
        let is_member = !rig.is_sidelined(rig.patient);
        if is_member != rig.cluster.disk(rig.patient).is_ill() {
            rig.cluster.afflict(rig.patient, is_member.then_some(SLOW));
        }
    });
    assert_eq!(rig.verdicts().len(), 2);
}

#[test]
fn a_node_that_an_operator_readmits_starts_with_a_clean_slate() {
    let mut rig = rig(Hardware::Fast, 500.0);
    rig.sicken(DiskFault::Errors { reads: 0.5, writes: 0.0 });
    time_until(&mut rig, true, seconds(20));
    rig.cluster.afflict(rig.patient, None);
    rig.run(millis(100), |_, _| {});
    rig.cluster.order_node(rig.patient, NodeOrder::Readmit);
    rig.run(seconds(3), |_, _| {});
    assert_eq!(rig.verdicts().len(), 1);
}

#[test]
fn nor_is_it_sidelined_again_on_the_timings_that_its_disk_had_before() {
    let mut rig = rig(Hardware::Fast, 500.0);
    rig.sicken(SLOW);
    rig.run(seconds(15), |_, _| {});
    rig.cluster.afflict(rig.patient, None);
    rig.cluster.order_node(rig.patient, NodeOrder::Readmit);
    rig.run(seconds(3), |_, _| {});
    assert_eq!(rig.verdicts().len(), 1);
}

#[test]
fn any_number_of_nodes_are_sidelined_and_every_group_keeps_two_members() {
    let mut rig = rig(Hardware::Fast, 500.0);
    for node in rig.cluster.nodes().take(3).collect::<Vec<_>>() {
        rig.cluster.afflict(node, Some(SLOW));
        rig.run(seconds(4), |_, _| {});
    }
    assert_eq!(rig.verdicts().len(), 3);
    assert!(rig.cluster.map().groups.iter().all(|group| group.acting.len() >= 2));
    rig.run(seconds(10), |_, _| {});
    assert!(rig.run(seconds(5), |_, _| {}).quantile(1.0) < millis(20));
}

#[test]
fn a_node_to_which_everyone_seems_slow_is_the_suspect() {
    let mut rig = rig(Hardware::Fast, 4000.0);
    rig.cluster.network.port(Peer::Node(rig.patient)).delay = millis(30);
    rig.run(seconds(5), |_, _| {});
    assert!(rig.is_sidelined(rig.patient));
    assert_eq!(rig.verdicts().len(), 1);
}

#[test]
fn a_link_whose_losses_cost_only_milliseconds_is_convicted_within_a_second_or_two() {
    for hardware in [Hardware::Fast, Hardware::Crowded] {
        let mut rig = rig(hardware, 4000.0);
        *rig.cluster.network.port(rig.patient) =
            Port { packet_loss: 0.05, quick_recovery: Some(millis(4)), ..Port::default() };
        is_dropped_within(&mut rig, seconds(2));
    }
}

#[test]
fn a_link_that_loses_one_packet_in_a_hundred_is_hidden_while_it_is_judged() {
    let shape = SHAPES.iter().find(|shape| shape.name == "slightly lossy link").unwrap();
    (2..6).into_par_iter().for_each(|seed| {
        let profile = Profile { requests_per_second: 4000.0, ..Profile::default() };
        let outcome = Rig::new(Hardware::Fast, seed, 9, profile).suffer(shape, seconds(10));
        assert!(outcome.caught == 1, "seed {seed}: {outcome:?}");
        assert!(outcome.p99_ratio < 2.0, "seed {seed}: {outcome:?}");
    });
}

/// As few as four late requests decide a quiet volume's p99, so a run may miss by chance.
#[test]
fn such_a_link_is_hidden_in_most_runs() {
    let shape = SHAPES.iter().find(|shape| shape.name == "slightly lossy link").unwrap();
    let is_felt = |&seed: &u64| {
        let profile = Profile { requests_per_second: 4000.0, ..Profile::default() };
        let outcome = Rig::new(Hardware::Fast, seed, 9, profile).suffer(shape, seconds(10));
        assert!(outcome.caught == 1 && outcome.fleet_p99_ratio < 1.25, "seed {seed}: {outcome:?}");
        outcome.p99_ratio >= 2.0
    };
    let felt: Vec<_> = (2..18).into_par_iter().filter(is_felt).collect();
    assert!(felt.len() <= 2, "some volume's p99 doubled in seeds {felt:?}");
}

/// About two seeds in five once had a verdict, so it takes many to be sure.
#[test]
fn nodes_that_suddenly_get_all_the_load_are_not_sidelined() {
    let shape = SHAPES.iter().find(|shape| shape.name == "hot node").unwrap();
    for seed in 0..32 {
        let profile = Profile { requests_per_second: 6000.0, ..Profile::default() };
        let mut rig = Rig::new(Hardware::Fast, seed, 9, profile);
        rig.run(seconds(2), |_, _| {});
        rig.run(millis(1500), shape.inject);
        assert_eq!(rig.verdicts(), [], "seed {seed}");
    }
}

/// The delay is that of a full link: the round trip is longer than an inquiry is usually given.
#[test]
fn a_node_whose_answers_are_only_late_is_not_declared_down() {
    let mut rig = rig(Hardware::Fast, 1000.0);
    rig.cluster.network.port(rig.patient).delay = millis(120);
    rig.run(seconds(2), |_, _| {});
    assert_eq!(rig.events(EventKind::Down), []);
}

#[test]
fn a_node_that_sends_and_hears_nothing_is_declared_down_and_not_sidelined() {
    let mut rig = rig(Hardware::Fast, 1000.0);
    rig.cluster.cut(Route::towards(rig.patient), Cut::Drops);
    let samples = rig.run(seconds(5), |_, _| {});
    assert!(samples.quantile(1.0) < millis(20));
    assert_eq!((rig.events(EventKind::Down).len(), rig.verdicts().len()), (1, 0));
}

/// Whether any group that holds all of `members` is led by one of them.
fn leads(rig: &Rig, members: &[NodeId]) -> bool {
    let groups = rig.cluster.map().groups.iter();
    let mut groups = groups.filter(|group| members.iter().all(|node| group.acting.contains(node)));
    groups.any(|group| members.contains(&group.primary()))
}

#[test]
fn writes_go_round_a_slow_path_for_as_long_as_it_is_slow_and_keep_three_copies() {
    [true, false].par_iter().for_each(|&is_gateway| {
        let mut rig = rig(Hardware::Fast, 1000.0);
        let (near, members) = match is_gateway {
            true => (gateway(0).into(), vec![rig.patient]),
            false => (Peer::Node(rig.another()), vec![rig.patient, rig.another()]),
        };
        rig.cluster.network.path(near, rig.patient).delay = millis(10);
        rig.run(seconds(2), |_, _| {});
        // The path is tried again when its probation is over.
        let mut in_use = Duration::ZERO;
        let samples = rig.run(seconds(30), |rig, _| {
            in_use += if leads(rig, &members) { millis(5) } else { Duration::ZERO };
        });
        assert!(in_use < seconds(1), "{in_use:?}");
        assert!(samples.quantile(0.99) < millis(2));
        assert!(rig.cluster.map().groups.iter().all(|group| group.acting.is_full()));
        rig.cluster.network.path(near, rig.patient).delay = Duration::ZERO;
        rig.run(seconds(32), |_, _| {});
        assert!(leads(&rig, &members));
        assert_eq!((rig.events(EventKind::Detour).len(), rig.verdicts().len()), (2, 0));
        rig.cluster.history.check();
    });
}

#[test]
fn one_gateway_cannot_reshuffle_the_cluster() {
    [(4, 2), (9, 0)].par_iter().for_each(|&(slow_paths, max_detours)| {
        let mut rig = rig(Hardware::Fast, 2000.0);
        for node in rig.cluster.nodes().take(slow_paths).collect::<Vec<_>>() {
            rig.cluster.network.path(gateway(0), node).delay = millis(10);
            rig.run(seconds(2) * u32::from(max_detours > 0), |_, _| {});
        }
        rig.run(seconds(5), |_, _| {});
        assert_eq!(rig.events(EventKind::Detour).len(), max_detours);
        assert!(rig.verdicts().is_empty());
    });
}

#[test]
fn a_group_that_loses_another_node_takes_the_sidelined_one_back() {
    let mut rig = rig(Hardware::Fast, 2000.0);
    rig.sicken(SLOW);
    rig.run(seconds(3), |_, _| {});
    rig.cluster.kill(rig.another());
    let samples = rig.run(seconds(5), |_, _| {});
    let rest = rig.load.drain(&mut rig.cluster);
    assert!(samples.quantile(1.0).max(rest.quantile(1.0)) < seconds(2));
    rig.cluster.history.check();
}

/// One run of a shape that makes nobody sick.
fn endure(hardware: Hardware, nodes: u32, name: &str) -> Outcome {
    let shape = SHAPES.iter().find(|shape| shape.name == name).unwrap();
    let outcome = Rig::new(hardware, 1, nodes, Profile::default()).suffer(shape, seconds(30));
    assert!(outcome.false_verdicts.is_empty(), "{name} on {hardware:?}: {outcome:?}");
    outcome
}

#[test]
fn disks_that_take_turns_to_stall_are_not_felt_and_not_sidelined() {
    let clusters = Hardware::ALL.into_iter().map(|it| (it, 9)).chain([(Hardware::Fast, 3)]);
    clusters.par_bridge().for_each(|(hardware, nodes)| {
        let outcome = endure(hardware, nodes, "stalls each second");
        assert!(outcome.fleet_p99_ratio < 1.5, "{nodes} on {hardware:?}: {outcome:?}");
    });
}

#[test]
fn a_node_that_is_paused_cut_off_or_killed_holds_nobody_for_20_ms() {
    ["pause", "cut off", "killed", "one long stall"].par_iter().for_each(|name| {
        let outcome = endure(Hardware::Fast, 9, name);
        assert!(outcome.longest_stall < millis(20), "{name}: {outcome:?}");
    });
}

#[test]
fn a_slower_model_of_disk_is_not_sick_until_it_turns_slower_still() {
    assert!(endure(Hardware::Mixed, 9, "no fault").two_copies < 0.001);
    (0..2).into_par_iter().for_each(|seed| {
        let mut rig = Rig::new(Hardware::Mixed, seed, 9, Profile::default());
        rig.sicken(DiskFault::Slow(millis(5)));
        is_dropped_within(&mut rig, seconds(1));
    });
}

#[test]
#[should_panic = "known issue k-83"]
fn a_mildly_slow_disk_does_not_pass_for_an_older_model_after_a_restart() {
    let mut rig = rig(Hardware::Fast, 500.0);
    rig.sicken(DiskFault::Slow(millis(1)));
    time_until(&mut rig, true, seconds(10));
    rig.cluster.kill(rig.patient);
    rig.cluster.start(rig.patient);
    rig.run(seconds(40), |rig, _| {
        let is_back = rig.cluster.map().state_of(rig.patient) == NodeState::Up;
        assert!(!is_back, "known issue k-83: it has passed its probation");
    });
}

#[test]
fn a_disk_that_is_sick_from_its_first_day_is_no_slower_model() {
    let mut rig = rig(Hardware::Mixed, 1000.0);
    rig.patient = rig.cluster.add_node();
    rig.sicken(DiskFault::Slow(millis(20)));
    time_until(&mut rig, true, seconds(10));
}

/// The steps are an overdue answer, a probe, the monitors' commit and a write in the new interval.
/// A network that has only lately become slow must cost no more than one that always was.
#[test]
fn a_stall_on_a_slow_network_costs_under_twelve_round_trips() {
    let round_trip = millis(3);
    for hardware in [Hardware::SlowNetwork, Hardware::Fast] {
        let mut rig = rig(hardware, 4000.0);
        rig.cluster.network.latency = Latency { floor: round_trip / 2, ..Latency::default() };
        rig.run(seconds(3), |_, _| {});
        let stall = |node| {
            rig.cluster.pause(node);
            let longest = rig.run(millis(100), |_, _| {}).quantile(1.0);
            rig.cluster.resume(node);
            rig.run(seconds(1), |_, _| {});
            longest
        };
        let mut waits: Vec<_> = (0..9).map(NodeId).map(stall).collect();
        waits.sort();

        assert!(waits[4] < round_trip * 12, "{hardware:?}: {waits:?}");
    }
}

/// The roll is called before the probe has run out, and must not count answers from before the stall.
#[test]
fn members_that_stop_together_are_not_dropped_in_favour_of_each_other() {
    for hardware in [Hardware::Fast, Hardware::SlowNetwork] {
        let mut rig = rig(hardware, 4000.0);
        let members = rig.cluster.map().groups[0].acting.clone();
        rig.cluster.pause(members[0]);
        rig.run(millis(50), |_, _| {});
        rig.cluster.resume(members[0]);
        rig.run(millis(200), |_, _| {});
        members.iter().for_each(|node| rig.cluster.pause(*node));
        rig.run(millis(100), |rig, _| assert!(rig.cluster.map().groups[0].acting.is_full()));
    }
}
