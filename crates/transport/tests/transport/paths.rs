//! Paths that lose some flows, some kinds of packet, or only their order.

use ballast_map::Peer;
use ballast_wire::{Message, PathFault};
use rand::Rng;

use crate::delivery::bulk;
use crate::rig::{Rig, lane, millis, node};

const LANE: Peer = lane(1, 0);
const A: Peer = node(1);
const B: Peer = node(2);

fn acquainted(seed: u64) -> Rig {
    let mut rig = Rig::new(seed, &[LANE, A, B]);
    for _ in 0..30 {
        [(LANE, A), (B, A), (A, B)].into_iter().for_each(|(from, to)| _ = rig.ping(from, to));
    }
    [LANE, A, B].into_iter().for_each(|peer| _ = rig.received(peer));
    rig
}

/// Pings every 20 ms, and says how many of them met a loss.
fn late_pings(rig: &mut Rig, from: Peer, seconds: u32) -> usize {
    let is_late = |_: &u32| {
        rig.run_for(millis(20));
        rig.received(from);
        rig.ping(from, A) > millis(1) / 2
    };
    (0..50 * seconds).filter(is_late).count()
}

#[test]
fn a_flow_that_is_dead_in_either_direction_is_left_within_milliseconds() {
    for (asker, mute) in [(LANE, LANE), (LANE, A), (B, B), (B, A)] {
        let mut rig = acquainted(1);
        rig.flow_loss =
            Box::new(move |from, ports| f64::from(from == mute && ports[0].max(ports[1]) < 3));
        let took = rig.ping(asker, A);
        assert!(took < millis(4), "{asker} waited {took:?} for {mute}");
        assert_eq!(late_pings(&mut rig, asker, 1), 0);
    }
}

#[test]
fn a_bad_flow_is_reported_and_tried_ever_less_often_and_is_used_again_once_it_is_sound() {
    for (asker, loss) in [(LANE, 1.0), (LANE, 0.3), (B, 1.0), (B, 0.3)] {
        let mut rig = acquainted(1);
        rig.flow_loss = Box::new(move |_, ports| if ports == [0; 2] { loss } else { 0.0 });
        let late = late_pings(&mut rig, asker, 60);
        assert!(late <= 20, "{late} pings of {asker} were late at a loss of {loss}");
        let reports = [asker, A].map(|it| rig.host(it).notes.bad_paths.clone()).concat();
        assert!(matches!(reports[..], [(_, PathFault::Flow), ..]), "{asker}, {loss}: {reports:?}");
        assert!(rig.counters(asker).paths.rerouted + rig.counters(A).paths.rerouted > 0);
        rig.flow_loss = Box::new(|_, _| 0.0);
        assert_eq!(late_pings(&mut rig, asker, 61), 0);
        assert_eq!((rig.ports, rig.counters(asker).paths.rerouted), ([0; 2], 0));
    }
}

#[test]
fn a_pause_moves_no_flow() {
    for asker in [LANE, B] {
        let mut rig = acquainted(1);
        rig.host(A).is_paused = true;
        rig.send(asker, A, Message::Ping { token: 1 });
        rig.run_for(millis(100));
        assert_ne!(rig.ports, [0; 2], "no other flow was tried");
        rig.host(A).is_paused = false;
        rig.run_for(millis(1));
        rig.ping(asker, A);
        assert_eq!(rig.ports, [0; 2]);
    }
}

#[test]
fn two_nodes_that_both_look_for_a_flow_find_one() {
    for seed in 0..300 {
        let mut rig = acquainted(seed);
        let dead: [[u32; 2]; 2] = [(); 2]
            .map(|()| [(); 2].map(|()| rig.random.random::<u32>() & rig.random.random::<u32>()));
        rig.flow_loss = Box::new(move |from, [own, theirs]| {
            let set = dead[usize::from(from == A)][usize::from(own > 0)];
            f64::from(set >> own.max(theirs) & 1 | u32::from(own.max(theirs) == 0))
        });
        for fill in 0..40 {
            rig.send(A, B, bulk(fill, 4200));
            rig.send(B, A, bulk(fill, 4200));
            let pause = millis([0, 1, 4, 1200][rig.random.random_range(0..4)]);
            rig.run_for(pause);
        }
        rig.run_for(millis(100));
        assert_eq!([A, B].map(|it| rig.received(it).len()), [40; 2], "seed {seed}");
    }
}

#[test]
fn what_a_path_loses_is_given_up_on_it_alone_and_named_and_taken_up_again() {
    use PathFault::{LongPackets, Runs};
    for (longest, loses_runs, fault) in
        [(None, true, Runs), (Some(1472), false, LongPackets), (Some(1472), true, Runs)]
    {
        let mut rig = acquainted(1);
        (rig.mtu, rig.conditions.longest) = (8972, longest);
        rig.loses_runs_to = loses_runs.then_some(A);
        let write = |rig: &mut Rig, seconds: u32| {
            for _ in 0..20 * seconds {
                rig.send(LANE, A, bulk(1, 30_000));
                rig.send(LANE, B, bulk(1, longest.map_or(30_000, |_| 1000)));
                rig.run_for(millis(50));
                assert_eq!([A, B].map(|it| rig.received(it).len()), [1; 2], "{fault:?}");
            }
            let paths = rig.counters(LANE).paths;
            [paths.short, paths.unsegmented]
        };
        assert_eq!(write(&mut rig, 20), [longest.is_some(), loses_runs].map(u64::from));
        assert_eq!(rig.host(LANE).notes.bad_paths, [(A, fault)]);
        (rig.conditions.longest, rig.loses_runs_to) = (None, None);
        assert_eq!(write(&mut rig, 60), [0, 0]);
    }
}

#[test]
fn reordering_is_not_taken_for_loss() {
    for jitter in [millis(1) / 20, millis(1) / 2, millis(3)] {
        let mut rig = acquainted(1);
        rig.jitter = jitter;
        let before = rig.counters(LANE);
        for fill in 0..100 {
            rig.send(LANE, A, bulk(fill, 256 << 10));
            while rig.received(A).is_empty() {
                rig.run_for(millis(1));
            }
        }
        let after = rig.counters(LANE);
        let (sent, resent) = (after.sent - before.sent, after.resent - before.resent);
        println!("{jitter:?}: {resent} of {sent}");
        assert!(resent * 50 < sent, "{resent} of {sent} were repeated at {jitter:?}");
        assert_eq!(rig.host(LANE).notes.bad_paths, []);
    }
}

#[test]
fn questions_that_get_no_answer_delay_neither_other_messages_nor_probes() {
    let mut rig = acquainted(1);
    rig.host(A).notes.is_mute = true;
    for token in 0..100 {
        rig.send(LANE, A, Message::Ping { token });
        rig.run_for(millis(1));
        assert_eq!(rig.received(A).len(), 1, "question {token} was held");
        rig.run_for(millis(100));
    }
    rig.host(A).notes.is_mute = false;
    rig.doomed.insert(rig.log.len());
    assert!(rig.ping(LANE, A) < millis(2));
}

#[test]
fn answers_that_are_always_slow_soon_draw_no_probes_and_hold_nothing_back() {
    let mut rig = acquainted(1);
    rig.host(A).notes.is_mute = true;
    let ask = |rig: &mut Rig, then_wait| {
        rig.send(LANE, A, Message::Ping { token: 0 });
        rig.run_for(millis(1));
        assert_eq!(rig.received(A).len(), 1, "a question was held");
        rig.run_for(millis(then_wait));
    };
    let mut probes = 0;
    for _ in 0..50 {
        probes = rig.counters(LANE).probes;
        ask(&mut rig, 80);
        rig.send(A, LANE, bulk(0, 1));
        rig.run_for(millis(10));
    }
    [60, 0].into_iter().for_each(|then_wait| ask(&mut rig, then_wait));
    assert_eq!(rig.counters(LANE).probes, probes);
}
