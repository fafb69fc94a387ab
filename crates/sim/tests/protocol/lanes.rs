//! A volume changes lanes, and its guest sees only a pause.

use ballast_map::{GatewayId, Peer};
use ballast_monitor::admin::{Order, Request, SnapshotOrder};
use ballast_sim::world::{ConnectionState, Dice, LaneChange, Route, gateway, millis, seconds};
use ballast_wire::control::AttachError;

use crate::script::{Script, VOLUME, block};

const SECOND: GatewayId = GatewayId { number: 0, lane: 1 };

fn with_two_lanes(mut s: Script) -> Script {
    s.add_second_lanes();
    s.run_for(millis(300));
    s.write(block(0, 0));
    s
}

fn begin(s: &mut Script) -> LaneChange {
    let from = s.gateway_of(s.guest);
    s.begin_lane_change(VOLUME, from).expect("it is at rest")
}

/// Gives the change back if it is not over in so many milliseconds.
fn pursue(
    s: &mut Script,
    mut change: LaneChange,
    limit: u64,
) -> Result<GatewayId, Box<LaneChange>> {
    for _ in 0..limit {
        s.run_for(millis(1));
        match s.end_lane_change(change) {
            Ok(lane) => return Ok(lane),
            Err(same) => change = *same,
        }
    }
    Err(change.into())
}

fn finish(s: &mut Script, change: LaneChange) -> GatewayId {
    let lane = pursue(s, change, 30_000).ok().expect("the monitors answer in the end");
    s.run_for(millis(5));
    lane
}

fn change_lanes(s: &mut Script) -> GatewayId {
    let change = begin(s);
    finish(s, change)
}

#[test]
fn a_move_takes_no_step_of_the_map_and_no_fence() {
    for mut s in [Script::exclusive(), Script::shared()].map(with_two_lanes) {
        let epoch = s.map().epoch;
        for lane in [SECOND, gateway(0), SECOND] {
            assert_eq!(change_lanes(&mut s), lane);
            s.read(block(0, 0));
            s.write(block(0, 0));
            assert_eq!(s.gateway(lane).unwrap().counters().fences, 0);
        }
        assert_eq!(s.map().epoch, epoch);
        s.end();
    }
}

#[test]
fn a_volume_with_a_write_under_way_stays() {
    let mut s = with_two_lanes(Script::exclusive());
    s.hold(Route::out_of(gateway(0)).only("Blocks"));
    s.begin_write(block(0, 0));
    assert!(s.begin_lane_change(VOLUME, gateway(0)).is_none());
}

#[test]
fn the_second_lane_reads_only_with_a_map_as_new_as_the_first_ones_writes() {
    let mut s = with_two_lanes(Script::exclusive());
    let [a, b, c, ..] = s.cast;
    s.keep_in_the_dark(SECOND);
    s.kill(c);
    s.until_active(&[a, b]);
    s.write(block(0, 0));
    let change = begin(&mut s);
    let change = pursue(&mut s, change, 500).expect_err("it would ask a member that is behind");
    s.mend_all();
    assert_eq!(finish(&mut s, *change), SECOND);
    s.read(block(0, 0));
    s.end();
}

#[test]
fn a_guest_that_is_lost_after_a_move_is_barred_as_any_other() {
    let mut s = with_two_lanes(Script::exclusive());
    change_lanes(&mut s);
    [gateway(0), SECOND].into_iter().for_each(|lane| s.kill(lane));
    s.guest = s.open(gateway(1), VOLUME);
    s.write(block(0, 0));
    s.start(SECOND);
    let stale = s.reconnect(SECOND, VOLUME);
    s.run_for(seconds(1));
    assert!(matches!(s.state_of(stale), ConnectionState::Refused(AttachError::Barred(_))));
    s.end();
}

#[test]
fn a_move_leaves_nobody_on_record_as_lost() {
    let mut s = with_two_lanes(Script::exclusive());
    change_lanes(&mut s);
    for lane in [gateway(1), gateway(0)] {
        let last = s.guest;
        s.hang_up(last);
        s.guest = s.open(lane, VOLUME);
        s.write(block(0, 0));
    }
    s.end();
}

#[test]
fn no_other_gateway_gets_the_volume_while_it_is_between_lanes() {
    let mut s = with_two_lanes(Script::exclusive());
    s.hold(Route::default().only("Transferred"));
    let change = begin(&mut s);
    let rival = s.connect(gateway(1), VOLUME);
    s.run_for(seconds(10));
    assert!(matches!(s.state_of(rival), ConnectionState::Refused(AttachError::InUse(_))));
    s.mend_all();
    assert_eq!(finish(&mut s, change), SECOND);
    s.write(block(0, 0));
    s.end();
}

#[test]
fn a_volume_stays_if_the_other_lane_has_been_ended_meanwhile() {
    let mut s = with_two_lanes(Script::exclusive());
    let requests = s.hold(Route::default().only("Transfer"));
    let change = begin(&mut s);
    s.restart(SECOND);
    s.run_for(millis(500));
    s.mend(requests);
    assert_eq!(finish(&mut s, change), gateway(0));
    s.write(block(0, 0));
    assert_eq!(change_lanes(&mut s), SECOND);
    s.read(block(0, 0));
    s.end();
}

#[test]
#[should_panic = "known issue lanes-1"]
fn a_volume_that_is_between_lanes_goes_on_without_the_monitors() {
    let mut s = with_two_lanes(Script::exclusive());
    let change = begin(&mut s);
    Vec::from_iter(s.monitors()).into_iter().for_each(|monitor| s.kill(monitor));
    assert!(pursue(&mut s, change, 5000).is_ok(), "known issue lanes-1: no lane serves it");
}

#[test]
fn a_lane_that_ends_is_awaited_no_longer() {
    let mut s = with_two_lanes(Script::exclusive());
    assert_eq!([change_lanes(&mut s), change_lanes(&mut s)], [SECOND, gateway(0)]);
    s.run_for(seconds(1));
    assert!(s.end_second_lane(SECOND));
    assert!(s.run_until(seconds(2), |it| !it.map().gateways.contains_key(&SECOND)));
    s.write(block(0, 0));
    s.end();
}

#[test]
fn moves_race_with_snapshots_elections_lost_answers_and_dying_nodes() {
    let (mut moves, mut refusals) = (0, 0);
    for seed in 0..24 {
        let (mut s, mut dice) = (with_two_lanes(Script::fully_retaining()), Dice::new(seed));
        for round in 0..12 {
            s.write(block(dice.among(0..=1), 0));
            let from = s.gateway_of(s.guest);
            let Some(change) = s.begin_lane_change(VOLUME, from) else {
                s.run_for(millis(500));
                continue;
            };
            let kind = dice.pick(&["Transfer", "Transferred", "Changed", "Steps"]);
            if dice.chance(0.5) {
                s.hold(Route::default().only(kind))
            } else {
                s.lose(Route::default().only(kind))
            };
            s.run_for(dice.up_to(millis(2)));
            let leader = s.leader();
            let victim: Option<Peer> = match dice.below(4) {
                0 => leader.map(Peer::from),
                1 => Some(dice.pick(&s.cast).into()),
                _ => None,
            };
            victim.into_iter().for_each(|it| s.kill(it));
            if let (None, Some(leader)) = (victim, leader) {
                let (volume, name) = (VOLUME.into(), format!("s{round}"));
                let order = Order::Snapshot { volume, name, order: SnapshotOrder::Create };
                s.send_admin(leader, Request::Order(order));
            }
            s.run_for(dice.up_to(millis(400)));
            victim.into_iter().for_each(|it| s.start(it));
            s.mend_all();
            *(if finish(&mut s, change) == from { &mut refusals } else { &mut moves }) += 1;
            assert_eq!(*s.state_of(s.guest), ConnectionState::Open, "seed {seed}");
            (0..2).for_each(|chunk| s.read(block(chunk, 0)));
        }
        s.end();
    }
    assert!(moves > 100 && refusals > 5, "{moves} moves and {refusals} refusals");
}
