//! The right node is sidelined, no other is, and it comes back.
//!
//! `examples/gray.rs` runs the same shapes for longer, on more seeds, and reports latency too.

use std::time::Duration;

use ballast_map::{NodeId, Peer};
use ballast_monitor::admin::{EventKind, NodeOrder};
use ballast_sim::gray::{Hardware, Outcome, SHAPES, Ward};
use ballast_sim::load::{Profile, Samples};
use ballast_sim::world::{Ailment, Port, gateway, millis, seconds};
use rayon::prelude::*;

const SLOW: Ailment = Ailment::Slow(millis(50));

fn ward(hardware: Hardware, requests_per_second: f64) -> Ward {
    Ward::new(hardware, 1, 9, Profile { requests_per_second, ..Profile::default() })
}

/// Runs the load until the patient is sidelined, or is not, and says how long that took.
fn time_until(ward: &mut Ward, sidelined: bool, patience: Duration) -> Duration {
    let start = ward.cluster.now();
    while ward.is_sidelined(ward.patient) != sidelined {
        assert!(ward.cluster.now() - start < patience, "sidelined is not {sidelined} in time");
        ward.run(millis(10), |_, _| {});
    }
    ward.cluster.now() - start
}

/// Runs the load until no write waits for the patient. It must then be sidelined too, and only it.
/// Meanwhile it may return, but tenants must be as well off as if it could not.
fn is_dropped_within(ward: &mut Ward, patience: Duration) {
    let start = ward.cluster.now();
    while !ward.is_dropped(ward.patient) {
        assert!(ward.cluster.now() - start < patience, "not dropped from {:?}", ward.hardware);
        ward.run(millis(5), |_, _| {});
    }
    ward.run(patience.saturating_sub(ward.cluster.now() - start).max(millis(130)), |_, _| {});
    let mut meanwhile = Samples::default();
    while !ward.is_sidelined(ward.patient) {
        assert!(ward.cluster.now() - start < seconds(20), "not sidelined on {:?}", ward.hardware);
        meanwhile.0.extend(ward.run(millis(10), |_, _| {}).0);
    }
    let afterwards = ward.run(seconds(3), |_, _| {});
    let [meanwhile, afterwards] = [meanwhile, afterwards].map(|it| it.quantile(0.99));
    assert!(meanwhile < afterwards.mul_f64(1.5), "p99 was {meanwhile:?} on {:?}", ward.hardware);
    assert_eq!(ward.verdicts().len(), 1);
}

#[test]
fn every_shape_is_blamed_on_the_right_node_or_on_none() {
    SHAPES.par_iter().for_each(|shape| {
        let mut outcome = ward(Hardware::Fast, 4000.0).suffer(shape, seconds(10));
        if outcome.caught < outcome.sick {
            // The judgement may take its time only while tenants are shielded.
            assert!(outcome.p99_ratio < 1.25, "{}: {outcome:?}", shape.name);
            assert!(outcome.longest_stall < millis(20), "{}: {outcome:?}", shape.name);
            outcome = ward(Hardware::Fast, 4000.0).suffer(shape, seconds(40));
        }
        let is_right = outcome.caught == outcome.sick && outcome.false_verdicts.is_empty();
        assert!(is_right && outcome.flaps == 0, "{}: {outcome:?}", shape.name);
        assert!(outcome.hedged_share <= 0.05, "{}: {outcome:?}", shape.name);
    });
}

#[test]
fn a_slow_disk_is_out_of_every_acting_set_within_50_ms_on_any_hardware() {
    for hardware in Hardware::ALL {
        let mut ward = ward(hardware, 4000.0);
        ward.sicken(SLOW);
        is_dropped_within(&mut ward, millis(50));
    }
}

#[test]
fn where_disks_are_known_to_hiccup_a_slow_one_is_dropped_as_soon() {
    let mut ward = ward(Hardware::Fast, 2000.0);
    let nodes: Vec<_> = ward.cluster.nodes().filter(|node| *node != ward.patient).collect();
    let stall = Ailment::StopAndGo { stop: millis(90), go: seconds(3600) };
    for (node, ailment) in nodes.into_iter().zip([stall, stall, Ailment::Slow(millis(30))]) {
        ward.cluster.afflict(node, Some(ailment));
        ward.run(millis(120), |_, _| {});
        ward.cluster.afflict(node, None);
        ward.run(seconds(10), |_, _| {});
    }
    assert!(ward.verdicts().is_empty());
    ward.sicken(SLOW);
    is_dropped_within(&mut ward, millis(20));
}

#[test]
fn a_stall_of_every_disk_at_once_does_not_slow_the_next_verdict() {
    let mut ward = ward(Hardware::Fast, 2000.0);
    for node in ward.cluster.nodes().collect::<Vec<_>>() {
        ward.cluster
            .afflict(node, Some(Ailment::StopAndGo { stop: millis(150), go: seconds(3600) }));
    }
    ward.run(seconds(30), |_, _| {});
    ward.sicken(SLOW);
    is_dropped_within(&mut ward, millis(20));
}

#[test]
fn a_slow_disk_that_turns_three_times_slower_does_not_pass_for_busy() {
    (0..9).into_par_iter().for_each(|seed| {
        let mut ward = Ward::new(Hardware::SlowDisks, seed, 9, Profile::default());
        ward.run(seconds(5), |_, _| {});
        ward.sicken(Ailment::Slow(millis(10)));
        time_until(&mut ward, true, seconds(10));
    });
}

#[test]
fn a_link_that_was_lossy_before_the_load_came_is_not_excused_by_it() {
    (0..4).into_par_iter().for_each(|seed| {
        let idle = Profile { requests_per_second: 50.0, ..Profile::default() };
        let mut ward = Ward::new(Hardware::Fast, seed, 9, idle);
        ward.run(seconds(10), |_, _| {});
        ward.load.profile.requests_per_second = 4000.0;
        *ward.cluster.network.port(ward.patient) =
            Port { packet_loss: 0.05, quick_recovery: Some(millis(4)), ..Port::default() };
        is_dropped_within(&mut ward, seconds(2));
    });
}

#[test]
fn a_hung_disk_takes_the_place_of_one_that_is_merely_slow_at_every_operation() {
    let shape = SHAPES.iter().find(|shape| shape.name == "a hang after two mild").unwrap();
    let outcome = ward(Hardware::SlowDisks, 4000.0).suffer(shape, seconds(8));
    assert!(outcome.caught == 3 && outcome.longest_stall < seconds(1), "{outcome:?}");
}

#[test]
fn the_nodes_that_work_are_not_held_to_the_pace_of_drained_ones() {
    let profile = Profile { requests_per_second: 1000.0, ..Profile::default() };
    let mut ward = Ward::new(Hardware::Fast, 1, 6, profile);
    let nodes: Vec<_> = ward.cluster.nodes().collect();
    nodes[..3].iter().for_each(|node| ward.cluster.order_node(*node, NodeOrder::Drain));
    nodes[3..].iter().for_each(|node| ward.cluster.network.port(*node).delay = millis(5));
    ward.run(seconds(10), |_, _| {});
    assert_eq!(ward.verdicts(), []);
}

#[test]
fn nor_are_their_disks_but_one_that_is_slow_among_them_is_found() {
    let profile = Profile { requests_per_second: 1000.0, ..Profile::default() };
    let mut ward = Ward::new(Hardware::Fast, 1, 6, profile);
    let nodes: Vec<_> = ward.cluster.nodes().collect();
    nodes[..3].iter().for_each(|node| ward.cluster.order_node(*node, NodeOrder::Drain));
    nodes[3..].iter().for_each(|node| ward.cluster.afflict(*node, Some(Ailment::Slow(millis(3)))));
    ward.run(seconds(10), |_, _| {});
    assert_eq!(ward.verdicts(), []);
    ward.patient = nodes[4];
    ward.sicken(SLOW);
    is_dropped_within(&mut ward, seconds(1));
}

#[test]
fn two_sick_nodes_of_five_are_both_sidelined() {
    let shape = SHAPES.iter().find(|shape| shape.name == "two at once").unwrap();
    let outcome = Ward::new(Hardware::Fast, 1, 5, Profile::default()).suffer(shape, seconds(5));
    assert!(outcome.caught == 2 && outcome.false_verdicts.is_empty(), "{outcome:?}");
}

#[test]
fn an_idle_disk_is_caught_by_probes() {
    let mut ward = ward(Hardware::Fast, 0.001);
    ward.sicken(SLOW);
    time_until(&mut ward, true, seconds(3));
}

#[test]
fn a_disk_stays_out_while_it_is_sick_and_returns_unaided_when_it_is_not() {
    let mut ward = ward(Hardware::Noisy, 500.0);
    ward.sicken(Ailment::SlowReads(millis(50)));
    ward.run(seconds(60), |_, _| {});
    assert!(ward.is_sidelined(ward.patient));
    ward.cluster.afflict(ward.patient, None);
    time_until(&mut ward, false, seconds(50));
    assert!(ward.cluster.becomes_clean(seconds(10)));
    assert_eq!(ward.verdicts().len(), 1);
}

#[test]
fn a_node_that_an_operator_readmits_starts_with_a_clean_slate() {
    let mut ward = ward(Hardware::Fast, 500.0);
    ward.sicken(Ailment::Errors { reads: 0.5, writes: 0.0 });
    time_until(&mut ward, true, seconds(20));
    ward.cluster.afflict(ward.patient, None);
    ward.run(millis(100), |_, _| {});
    ward.cluster.order_node(ward.patient, NodeOrder::Readmit);
    ward.run(seconds(3), |_, _| {});
    assert_eq!(ward.verdicts().len(), 1);
}

#[test]
fn any_number_of_nodes_are_sidelined_and_every_group_keeps_two_members() {
    let mut ward = ward(Hardware::Fast, 500.0);
    for node in ward.cluster.nodes().take(3).collect::<Vec<_>>() {
        ward.cluster.afflict(node, Some(SLOW));
        ward.run(seconds(4), |_, _| {});
    }
    assert_eq!(ward.verdicts().len(), 3);
    assert!(ward.cluster.map().groups.iter().all(|group| group.acting.len() >= 2));
    ward.run(seconds(10), |_, _| {});
    assert!(ward.run(seconds(5), |_, _| {}).quantile(1.0) < millis(20));
}

#[test]
fn a_node_to_which_everyone_seems_slow_is_the_suspect() {
    let mut ward = ward(Hardware::Fast, 4000.0);
    ward.cluster.network.port(Peer::Node(ward.patient)).delay = millis(30);
    ward.run(seconds(5), |_, _| {});
    assert!(ward.is_sidelined(ward.patient));
    assert_eq!(ward.verdicts().len(), 1);
}

#[test]
fn a_link_whose_losses_cost_only_milliseconds_is_convicted_within_a_second_or_two() {
    for hardware in [Hardware::Fast, Hardware::Crowded] {
        let mut ward = ward(hardware, 4000.0);
        *ward.cluster.network.port(ward.patient) =
            Port { packet_loss: 0.05, quick_recovery: Some(millis(4)), ..Port::default() };
        is_dropped_within(&mut ward, seconds(2));
    }
}

/// Whether any group that holds all of `members` is led by one of them.
fn leads(ward: &Ward, members: &[NodeId]) -> bool {
    let groups = ward.cluster.map().groups.iter();
    let mut groups = groups.filter(|group| members.iter().all(|node| group.acting.contains(node)));
    groups.any(|group| members.contains(&group.primary()))
}

#[test]
fn writes_go_round_a_slow_path_for_as_long_as_it_is_slow_and_keep_three_copies() {
    [true, false].par_iter().for_each(|&is_gateway| {
        let mut ward = ward(Hardware::Fast, 1000.0);
        let (near, members) = match is_gateway {
            true => (gateway(0).into(), vec![ward.patient]),
            false => (Peer::Node(ward.another()), vec![ward.patient, ward.another()]),
        };
        ward.cluster.network.path(near, ward.patient).delay = millis(10);
        ward.run(seconds(2), |_, _| {});
        // The path is tried again when its probation is over.
        let mut in_use = Duration::ZERO;
        let samples = ward.run(seconds(30), |ward, _| {
            in_use += if leads(ward, &members) { millis(5) } else { Duration::ZERO };
        });
        assert!(in_use < seconds(1), "{in_use:?}");
        assert!(samples.quantile(0.99) < millis(2));
        assert!(ward.cluster.map().groups.iter().all(|group| group.acting.is_full()));
        ward.cluster.network.path(near, ward.patient).delay = Duration::ZERO;
        ward.run(seconds(32), |_, _| {});
        assert!(leads(&ward, &members));
        assert_eq!((ward.events(EventKind::Detour).len(), ward.verdicts().len()), (2, 0));
        ward.cluster.history.check();
    });
}

#[test]
fn one_gateway_cannot_reshuffle_the_cluster() {
    [(4, 2), (9, 0)].par_iter().for_each(|&(slow_paths, most_detours)| {
        let mut ward = ward(Hardware::Fast, 2000.0);
        for node in ward.cluster.nodes().take(slow_paths).collect::<Vec<_>>() {
            ward.cluster.network.path(gateway(0), node).delay = millis(10);
            ward.run(seconds(2) * u32::from(most_detours > 0), |_, _| {});
        }
        ward.run(seconds(5), |_, _| {});
        assert_eq!(ward.events(EventKind::Detour).len(), most_detours);
        assert!(ward.verdicts().is_empty());
    });
}

#[test]
fn a_group_that_loses_another_node_takes_the_sidelined_one_back() {
    let mut ward = ward(Hardware::Fast, 2000.0);
    ward.sicken(SLOW);
    ward.run(seconds(3), |_, _| {});
    ward.cluster.kill(ward.another());
    let samples = ward.run(seconds(5), |_, _| {});
    let rest = ward.load.drain(&mut ward.cluster);
    assert!(samples.quantile(1.0).max(rest.quantile(1.0)) < seconds(2));
    ward.cluster.history.check();
}

/// One run of a shape that makes nobody sick.
fn endure(hardware: Hardware, nodes: u32, name: &str) -> Outcome {
    let shape = SHAPES.iter().find(|shape| shape.name == name).unwrap();
    let outcome = Ward::new(hardware, 1, nodes, Profile::default()).suffer(shape, seconds(30));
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
        let mut ward = Ward::new(Hardware::Mixed, seed, 9, Profile::default());
        ward.sicken(Ailment::Slow(millis(5)));
        is_dropped_within(&mut ward, seconds(1));
    });
}

#[test]
fn a_disk_that_is_sick_from_its_first_day_is_no_slower_model() {
    let mut ward = ward(Hardware::Mixed, 1000.0);
    ward.patient = ward.cluster.add_node();
    ward.sicken(Ailment::Slow(millis(20)));
    time_until(&mut ward, true, seconds(10));
}
