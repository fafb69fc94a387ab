//! One of the leader's threads falls behind the others.

use std::time::Duration;

use ballast_map::Peer;
use ballast_monitor::admin::{Key, Query, Reply, Request};
use ballast_monitor::{Monitor, Thread};
use ballast_wire::control::{AttachError, FromGateway, ToGateway};

use crate::harness::Quorum;
use crate::leases::{Gateway, cluster};
use crate::{create, seconds};

fn hold(quorum: &mut Quorum, monitor: u64, thread: Thread, time: Duration) {
    let until = quorum.now + time;
    quorum.seat(monitor).monitor.as_mut().unwrap().hold(thread, until);
}

fn front_of(gateway: Gateway) -> Thread {
    Thread::Front(Peer::Gateway(gateway.0).front(Monitor::FRONTS).unwrap())
}

/// They are on different fronts. The first has the volume, and the second waits for it.
fn rivals(quorum: &mut Quorum) -> (Gateway, Gateway) {
    let (holder, rival) = (Gateway::boot(quorum, 1), Gateway::boot(quorum, 2));
    assert_ne!(front_of(holder), front_of(rival));
    holder.attach(quorum, 1).unwrap().unwrap();
    assert_eq!(rival.attach(quorum, 1), None);
    (holder, rival)
}

fn renew_at(quorum: &mut Quorum, monitor: u64, gateway: Gateway) {
    let renewal = FromGateway::Renew { incarnation: gateway.1, sent: quorum.now.0 };
    quorum.deliver(monitor, gateway.0.into(), ballast_wire::Message::FromGateway(renewal));
}

fn was_renewed(quorum: &Quorum, gateway: Gateway) -> bool {
    gateway.heard(quorum).any(|it| matches!(it, ToGateway::Renewed { .. }))
}

#[test]
fn a_holder_whose_renewal_waits_in_a_front_keeps_its_volume() {
    let quorum = &mut cluster();
    let ((holder, rival), leader) = (rivals(quorum), quorum.leader().unwrap());
    quorum.run(seconds(4));
    hold(quorum, leader, front_of(holder), Duration::from_millis(1500));
    renew_at(quorum, leader, holder);
    quorum.run(seconds(2));
    assert_eq!(rival.outcome(quorum, 1), Some(Err(AttachError::InUse("g1".into()))));
    assert!(was_renewed(quorum, holder));
}

#[test]
fn a_renewal_at_the_last_moment_either_keeps_the_volume_or_is_refused() {
    let outcomes = (0..40).map(|step| {
        let quorum = &mut cluster();
        let ((holder, rival), leader) = (rivals(quorum), quorum.leader().unwrap());
        quorum.run(Duration::from_millis(4400 + 5 * step));
        renew_at(quorum, leader, holder);
        quorum.run(seconds(1));
        let is_taken = rival.outcome(quorum, 1).unwrap().is_ok();
        assert_ne!(is_taken, was_renewed(quorum, holder), "at step {step}");
        is_taken
    });
    assert!((1..40).contains(&outcomes.filter(|is_taken| *is_taken).count()));
}

#[test]
fn a_front_that_has_missed_a_gateways_end_does_not_renew_its_lease_under_a_new_leader() {
    let quorum = &mut cluster();
    let ((holder, rival), leader) = (rivals(quorum), quorum.leader().unwrap());
    for follower in (1..=3).filter(|id| *id != leader) {
        hold(quorum, follower, front_of(holder), Duration::from_millis(7500));
    }
    quorum.run(seconds(6));
    assert!(rival.outcome(quorum, 1).unwrap().is_ok());
    quorum.kill(leader);
    quorum.run(seconds(1));
    renew_at(quorum, quorum.leader().unwrap(), holder);
    quorum.run(seconds(1));
    assert!(holder.heard(quorum).any(|it| it == ToGateway::Ended { incarnation: holder.1 }));
    assert!(!was_renewed(quorum, holder));
}

#[test]
fn the_fronts_of_a_leader_whose_sequencer_hangs_renew_no_lease() {
    let quorum = &mut cluster();
    let ((holder, _), leader) = (rivals(quorum), quorum.leader().unwrap());
    hold(quorum, leader, Thread::Sequencer, seconds(2));
    renew_at(quorum, leader, holder);
    quorum.run(seconds(3));
    assert!(quorum.leader().is_some_and(|new| new != leader) && !was_renewed(quorum, holder));
}

#[test]
fn a_leader_whose_front_hangs_hands_over() {
    let quorum = &mut cluster();
    let leader = quorum.leader().unwrap();
    hold(quorum, leader, Thread::Front(0), seconds(60));
    quorum.run(seconds(3));
    assert!(quorum.leader().is_some_and(|new| new != leader));
}

#[test]
fn volumes_are_made_and_opened_while_the_planner_is_busy_and_its_late_list_lacks_none_from_before()
{
    let quorum = &mut cluster();
    let leader = quorum.leader().unwrap();
    quorum.seat(leader).is_worker_busy = true;
    quorum.run(seconds(1));
    quorum.ask(1, create("meanwhile")).unwrap();
    quorum.submit(1, Key(1), Request::Query(Query::Volumes));
    assert!(Gateway::boot(quorum, 1).attach(quorum, 1).unwrap().is_ok());
    quorum.run(seconds(6));
    assert_eq!(quorum.answer(Key(1)), None);

    quorum.seat(leader).is_worker_busy = false;
    quorum.run(seconds(1));
    let Some(Ok(Reply::Volumes(volumes))) = quorum.answer(Key(1)) else { panic!() };
    assert!(volumes.iter().any(|volume| volume.name == "meanwhile"));
}
