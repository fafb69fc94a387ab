//! Once an attachment has ended, no write through it lands, and only one side of a migration writes.

use std::time::Duration;

use ballast_map::{GatewayId, Peer};
use ballast_monitor::admin::{AttachMode, Order, Query, Reply, Request, VolumeOrder};
use ballast_sim::check::{Intent, RequestNumber};
use ballast_sim::world::{
    Conditions, Connection, ConnectionState, Dice, Route, gateway, millis, seconds,
};
use ballast_wire::control::AttachError;

use crate::script::{Script, VOLUME, block};

fn request(order: VolumeOrder) -> Request {
    Request::Order(Order::Volume { name: VOLUME.into(), order })
}

fn attach(s: &mut Script, holder: &str, mode: AttachMode) -> Option<String> {
    match s.ask(request(VolumeOrder::Attach { holder: holder.into(), mode })) {
        Ok(Reply::Attached { export }) => Some(export),
        _ => None,
    }
}

/// The script's guest is the holder `old`, on gateway 0.
fn attached(mut s: Script) -> (Script, String) {
    let plain = s.guest;
    s.hang_up(plain);
    let export = attach(&mut s, "old", AttachMode::Plain).unwrap();
    s.guest = s.open(gateway(0), &export);
    s.write(block(0, 0));
    (s, export)
}

fn begin_to_detach_source(s: &mut Script) {
    let leader = s.leader().unwrap();
    s.send_admin(leader, request(VolumeOrder::Detach(Some("old".into()))));
}

#[test]
fn a_detach_is_answered_only_once_the_holders_writes_have_ended() {
    for has_hung_up in [false, true] {
        let (mut s, export) = attached(Script::exclusive());
        let writes = s.hold(Route::out_of(gateway(0)).only("Blocks"));
        s.begin_write(block(0, 0));
        if has_hung_up {
            let old = s.guest;
            s.hang_up(old);
        }
        let leader = s.leader().unwrap();
        let key = s.send_admin(leader, request(VolumeOrder::Detach(Some("old".into()))));
        s.run_for(seconds(1));
        assert_eq!(*s.state_of(s.guest), ConnectionState::Closed);
        assert_eq!(s.answer(key), None);
        s.mend(writes);
        s.run_for(seconds(1));
        assert_eq!(s.answer(key), Some(Ok(Reply::Done)));
        let again = s.connect(gateway(0), &export);
        s.run_for(millis(100));
        assert_eq!(*s.state_of(again), ConnectionState::Refused(AttachError::Ended));
        s.end();
    }
}

#[test]
fn a_silent_holder_is_detached_only_once_every_member_would_refuse_its_writes() {
    let (mut s, export) = attached(Script::exclusive());
    let writes = s.hold(Route::out_of(gateway(0)));
    s.begin_write(block(0, 0));
    let primary = s.cast[0];
    s.keep_in_the_dark(primary);
    assert!(s.ask(request(VolumeOrder::Detach(None))).is_err());
    s.mend(writes);
    s.mend_all();
    assert_eq!(s.ask(request(VolumeOrder::Detach(None))), Ok(Reply::Done));
    s.note_ended(&export);
    s.guest = s.open(gateway(1), VOLUME);
    s.read(block(0, 0));
    s.end();
}

#[test]
fn a_forced_attach_cuts_off_a_client_of_the_bare_name_though_the_volume_has_an_attachment() {
    for holder in ["new", "old"] {
        let mut s = Script::exclusive();
        let plain = s.guest;
        s.hang_up(plain);
        attach(&mut s, "old", AttachMode::Plain).unwrap();
        let reader = s.open(gateway(0), VOLUME);
        let export = attach(&mut s, holder, AttachMode::Force).unwrap();
        assert_eq!(*s.state_of(reader), ConnectionState::Closed);
        s.reconnect(gateway(0), VOLUME);
        s.run_for(millis(100));
        s.guest = s.open(gateway(1), &export);
        s.write(block(0, 0));
        s.end();
    }
}

#[test]
fn a_target_may_not_write_while_its_source_has_a_write_under_way() {
    let (mut s, _) = attached(Script::exclusive());
    let export = attach(&mut s, "new", AttachMode::Migrating).unwrap();
    let target = s.open(gateway(1), &export);
    let writes = s.hold(Route::out_of(gateway(0)).only("Blocks"));
    let guests = s.begin_write(block(0, 0));
    assert!(s.perform(target, Intent::Write, block(0, 0)).done().is_none());
    s.mend(writes);
    s.await_answer(guests);
    assert!(s.perform(target, Intent::Write, block(0, 0)).done().is_none());
    s.write(block(0, 1));
    s.read(block(0, 0));
    s.end();
}

#[test]
fn a_target_may_not_write_while_its_source_writes_now_and_then() {
    let (mut s, _) = attached(Script::exclusive());
    let export = attach(&mut s, "new", AttachMode::Migrating).unwrap();
    let target = s.open(gateway(1), &export);
    let copy = s.attempt(target, Intent::Write, block(0, 0));
    s.run_for(millis(100));
    s.write(block(0, 0));
    s.await_answer(copy);
    assert!(s.history.request(copy).done().is_none());
    s.read(block(0, 0));
    s.end();
}

#[test]
fn a_takeover_says_if_a_whole_group_has_restarted_since_the_old_gateway_was_heard() {
    for restarted in [2, 3] {
        let (mut s, _) = attached(Script::exclusive());
        s.pause(gateway(0));
        let members = s.cast;
        members[..restarted].iter().for_each(|node| s.restart(*node));
        s.run_for(seconds(3));
        attach(&mut s, "new", AttachMode::Force).unwrap();
        let answer = s.ask(Request::Query(Query::Events { after: 0 }));
        let Ok(Reply::Events(events)) = answer else { panic!("{answer:?}") };
        let says = events.iter().any(|it| it.detail.contains("proofs of writes are unheard"));
        assert_eq!(says, restarted == 3);
    }
}

#[test]
fn a_target_writes_only_once_its_source_has_let_go() {
    let (mut s, _) = attached(Script::exclusive());
    let export = attach(&mut s, "new", AttachMode::Migrating).unwrap();
    let target = s.open(gateway(1), &export);
    let news = s.hold(Route::towards(gateway(0)).only("Changed"));
    let first = s.attempt(target, Intent::Write, block(0, 0));
    begin_to_detach_source(&mut s);
    s.run_for(seconds(1));
    assert!(!s.is_answered(first));
    s.read(block(0, 0));
    s.mend(news);
    s.await_answer(first);
    assert!(s.history.request(first).done().is_some());
    assert_eq!(*s.state_of(s.guest), ConnectionState::Closed);
    s.end();
}

/// A restore of the monitors would otherwise bring the source's attachment back.
#[test]
fn a_target_writes_only_once_some_node_knows_that_its_source_has_ended() {
    let (mut s, _) = attached(Script::exclusive());
    let export = attach(&mut s, "new", AttachMode::Migrating).unwrap();
    let target = s.open(gateway(1), &export);
    s.run_for(seconds(1));
    s.nodes().collect::<Vec<_>>().into_iter().for_each(|node| s.keep_in_the_dark(node));
    let first = s.attempt(target, Intent::Write, block(0, 0));
    begin_to_detach_source(&mut s);
    s.run_for(seconds(1));
    assert_eq!(*s.state_of(s.guest), ConnectionState::Closed);
    assert!(!s.is_answered(first));
    s.mend_all();
    s.await_answer(first);
    assert!(s.history.request(first).done().is_some());
    s.end();
}

#[test]
fn an_attached_volume_is_written_with_every_monitor_down() {
    let (mut s, export) = attached(Script::exclusive());
    s.monitors().collect::<Vec<_>>().into_iter().for_each(|monitor| s.kill(monitor));
    s.guest = s.open(gateway(0), &export);
    s.write(block(0, 1));
    s.end();
}

/// It goes on reconnecting and writing for ever, whatever becomes of its attachment.
struct Vm {
    export: String,
    gateway: GatewayId,
    connection: Option<Connection>,
    /// A migration's target only reads until it is handed the guest.
    may_write: bool,
    is_ended: bool,
}

struct Play {
    s: Script,
    dice: Dice,
    vms: Vec<Vm>,
    /// Those that were sent through an attachment that had ended.
    stale_writes: Vec<RequestNumber>,
    stale_tries: usize,
}

impl Play {
    fn run_vms(&mut self, duration: Duration) {
        let (until, s) = (self.s.now() + duration, &mut self.s);
        while s.now() < until {
            let vm = self.dice.below(self.vms.len());
            let vm = &mut self.vms[vm];
            match vm.connection.map(|it| (it, s.state_of(it).clone())) {
                _ if !s.is_running(vm.gateway) => {}
                Some((_, ConnectionState::Opening)) => {}
                Some((it, ConnectionState::Open)) if self.dice.chance(0.03) => s.hang_up(it),
                Some((it, ConnectionState::Open)) => {
                    let is_write = vm.may_write && self.dice.chance(0.5);
                    let intent = if is_write { Intent::Write } else { Intent::Read };
                    if s.waiting().filter(|request| request.connection == it).count() < 3 {
                        let number = s.submit(it, intent, block(0, self.dice.among(0..=1)));
                        self.stale_writes.extend((is_write && vm.is_ended).then_some(number));
                    }
                }
                _ => {
                    vm.connection = Some(s.connect(vm.gateway, &vm.export));
                    self.stale_tries += usize::from(vm.is_ended);
                }
            }
            s.run_for(self.dice.up_to(millis(20)));
        }
    }

    fn start_vm(&mut self, holder: &str, mode: AttachMode) {
        let Some(export) = attach(&mut self.s, holder, mode) else { return };
        if mode == AttachMode::Force {
            for vm in &mut self.vms {
                self.s.note_ended(&vm.export);
                (vm.is_ended, vm.may_write) = (true, true);
            }
        }
        let (gateway, may_write) = (gateway(self.dice.pick(&[0, 1])), mode == AttachMode::Force);
        self.vms.push(Vm { export, gateway, connection: None, may_write, is_ended: false });
    }

    fn strike(&mut self) {
        let leader = self.s.leader().map(Peer::from);
        let victim = self.dice.pick(&[leader, Some(gateway(0).into()), Some(gateway(1).into())]);
        match victim.filter(|it| self.s.is_running(*it)) {
            Some(victim) if self.dice.chance(0.5) => self.s.restart(victim),
            Some(victim @ Peer::Gateway(_)) if self.dice.chance(0.5) => self.s.pause(victim),
            Some(victim @ Peer::Gateway(_)) => _ = self.s.hold(Route::out_of(victim)),
            _ => {}
        }
    }

    fn heal(&mut self) {
        self.s.mend_all();
        for id in [gateway(0), gateway(1)] {
            if !self.s.is_running(id) {
                self.s.resume(id);
            }
        }
    }
}

/// A target is told to write whether or not its source has stopped, so the hand-over races with it.
#[test]
fn replaced_vms_that_keep_trying_never_write_whatever_fails() {
    let mut stale_tries = 0;
    for seed in 0..40 {
        let (mut s, export) = attached(Script::exclusive());
        let (connection, gateway) = (Some(s.guest), gateway(0));
        let vms = vec![Vm { export, gateway, connection, may_write: true, is_ended: false }];
        s.network.conditions = Conditions {
            lost: 0.02,
            duplicated: 0.05,
            straggling: 0.05,
            longest_delay: seconds(1),
        };
        let dice = Dice::new(seed);
        let mut play = Play { s, dice, vms, stale_writes: Vec::new(), stale_tries: 0 };
        for round in 0..8 {
            play.strike();
            play.run_vms(millis(200));
            let mode = play.dice.pick(&[AttachMode::Force, AttachMode::Migrating]);
            play.start_vm(&format!("vm{round}"), mode);
            play.run_vms(millis(500));
            play.vms.iter_mut().for_each(|vm| vm.may_write = true);
            play.run_vms(millis(300));
            play.heal();
            play.run_vms(seconds(1));
        }
        let Play { mut s, stale_writes, .. } = play;
        s.network.conditions = Conditions::default();
        let last = attach(&mut s, "last", AttachMode::Force).unwrap();
        s.run_for(seconds(2));
        s.guest = s.open(gateway, &last);
        [0, 1].into_iter().for_each(|at| s.read(block(0, at)));
        s.write(block(0, 0));
        let landed = stale_writes.iter().find(|it| s.history.request(**it).done().is_some());
        assert_eq!(landed, None, "seed {seed}");
        stale_tries += play.stale_tries;
        s.end();
    }
    assert!(stale_tries > 1000, "replaced VMs came back only {stale_tries} times");
}
