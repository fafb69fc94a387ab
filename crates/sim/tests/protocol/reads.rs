//! A member that was dropped unawares must never answer a read.

use ballast_map::{NodeId, Peer};
use ballast_monitor::admin::{Order, VolumeOrder};
use ballast_sim::check::Intent;
use ballast_sim::world::{ConnectionState, Cut, Route, gateway, millis, seconds};

use crate::script::{Script, VOLUME, block, the_end};

impl Script {
    /// The node goes on hearing from gateways, and from nobody else.
    fn drop_unawares(&mut self, node: NodeId) {
        let others = self.peers().filter(|peer| !matches!(peer, Peer::Gateway(_)));
        let others: Vec<_> = others.filter(|peer| *peer != node.into()).collect();
        self.partition(&[node.into()], &others);
        self.write(block(0, 0));
        assert!(!self.group().acting.contains(&node));
    }

    /// Gateway 1 and two members are left by themselves, and the rest replace both and write.
    fn strand(&mut self, one: NodeId, other: NodeId) {
        let near = [gateway(1).into(), one.into(), other.into()];
        let far: Vec<_> = self.peers().filter(|peer| !near.contains(peer)).collect();
        self.partition(&near, &far);
        self.write(block(0, 0));
    }
}

#[test]
fn a_read_without_a_lease_is_confirmed_by_the_other_members() {
    let mut s = Script::shared();
    s.write(block(0, 0));
    s.run_for(millis(100));
    s.show(&["ConfirmedRead", "Confirm", "Confirmed", "Data"]);
    s.read(block(0, 0));
    the_end!(s);
}

#[test]
fn one_confirmation_is_not_enough() {
    let mut s = Script::shared();
    let [_, b, c, ..] = s.cast;
    let reader = s.open(gateway(1), VOLUME);
    s.strand(b, c);
    let read = s.attempt(reader, Intent::Read, block(0, 0));
    s.run_for(seconds(1));
    s.mend_all();
    s.await_answer(read);
    the_end!(s);
}

#[test]
fn a_primary_that_has_asked_for_a_promotion_confirms_nothing() {
    let mut s = Script::shared();
    let reader = s.open(gateway(1), VOLUME);
    let ([a, b, c], request) = s.about_to_promote();
    [a.into(), b.into(), Peer::from(gateway(1))].into_iter().for_each(|it| s.keep_in_the_dark(it));
    s.mend(request);
    s.until("the learner is promoted", |it| it.map().groups[0].acting.contains(&c));
    s.strand(a, b);
    let read = s.attempt(reader, Intent::Read, block(0, 0));
    s.run_for(seconds(1));
    s.mend_all();
    s.await_answer(read);
    the_end!(s);
}

#[test]
fn a_primary_that_has_consented_to_a_return_confirms_nothing() {
    let mut s = Script::shared();
    let reader = s.open(gateway(1), VOLUME);
    let ([a, b, c, ..], back) = (s.cast, s.about_to_come_back(Cut::Holds));
    s.perform(reader, Intent::Read, block(0, 0));
    [a.into(), b.into(), Peer::from(gateway(1))].into_iter().for_each(|it| s.keep_in_the_dark(it));
    s.mend(back);
    s.until("it is back", |it| it.map().groups[0].acting.contains(&c));
    s.strand(a, b);
    let read = s.attempt(reader, Intent::Read, block(0, 0));
    s.run_for(seconds(1));
    s.mend_all();
    s.await_answer(read);
    s.end();
}

#[test]
fn a_grant_waits_for_its_map() {
    let mut s = Script::exclusive();
    let [.., c, _, _] = s.cast;
    s.keep_in_the_dark(gateway(1));
    s.drop_unawares(c);
    let first = s.guest;
    s.hang_up(first);
    s.guest = s.connect(gateway(1), VOLUME);
    s.run_for(millis(300));
    s.try_to(Intent::Read, block(0, 0));
    s.mend_all();
    s.until_open();
    s.read(block(0, 0));
    the_end!(s);
}

#[test]
fn a_volume_is_shared_only_once_its_holder_has_heard() {
    let mut s = Script::exclusive();
    let [.., c, _, _] = s.cast;
    let holder = s.guest;
    s.keep_in_the_dark(gateway(0));
    s.lose(Route::towards(gateway(0)).only("Changed"));
    s.order(Order::Volume { name: VOLUME.into(), order: VolumeOrder::Share(true) });
    s.guest = s.connect(gateway(1), VOLUME);
    s.run_for(millis(300));
    if *s.state_of(s.guest) == ConnectionState::Open {
        s.drop_unawares(c);
        s.attempt(holder, Intent::Read, block(0, 0));
        s.run_for(seconds(1));
    }
    s.mend_all();
    s.until_open();
    s.write(block(0, 0));
    s.perform(holder, Intent::Read, block(0, 0));
    the_end!(s);
}

#[test]
#[should_panic = "known issue X8"]
fn a_gateway_that_has_lost_its_volume_reads_nothing_however_slow_its_clock() {
    let mut s = Script::exclusive();
    let (old, cut_off) = (s.guest, [Peer::from(gateway(0)), s.cast[2].into()]);
    s.write(block(0, 0));
    s.run_for(seconds(1));
    s.drift(gateway(0), -900_000);
    let others: Vec<_> = s.peers().filter(|peer| !cut_off.contains(peer)).collect();
    s.partition(&cut_off, &others);
    s.guest = s.open(gateway(1), VOLUME);
    s.write(block(0, 0));
    let read = s.attempt(old, Intent::Read, block(0, 0));
    s.run_for(seconds(15));
    assert!(s.history.request(read).done().is_none(), "known issue X8: it has read the old block");
}

/// Its clocks all but stop. When it wakes, its network is still away.
#[test]
fn a_frozen_machine_reads_nothing_from_its_own_node() {
    for member in &Script::exclusive().cast[..3] {
        let mut s = Script::beside(*member);
        let (old, machine) = (s.guest, [Peer::from(gateway(0)), (*member).into()]);
        s.write(block(0, 0));
        s.run_for(seconds(1));
        machine.into_iter().for_each(|it| s.drift(it, -900_000));
        let others: Vec<_> = s.peers().filter(|peer| !machine.contains(peer)).collect();
        s.partition(&machine, &others);
        s.guest = s.open(gateway(1), VOLUME);
        s.write(block(0, 0));
        let read = s.attempt(old, Intent::Read, block(0, 0));
        s.run_for(seconds(15));
        assert!(s.history.request(read).done().is_none(), "it has read the old block");
    }
}

#[test]
fn a_read_goes_to_another_machine_rather_than_wait_for_a_confirmation() {
    let cast = Script::exclusive().cast;
    let members = &cast[..3];
    for (at, near) in members.iter().enumerate() {
        let mut s = Script::beside(*near);
        s.write(block(0, 0));
        s.run_for(seconds(1));
        // No member can confirm another's answer.
        for other in members.iter().filter(|it| *it != near) {
            s.partition(&[Peer::from(*near)], &[Peer::from(*other)]);
        }
        let guest = s.guest;
        let read = s.attempt(guest, Intent::Read, block(0, 0));
        assert!(s.is_answered(read), "beside member {at}");
    }
}
