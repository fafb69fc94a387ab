//! Carries out the steps of a deed, one at a time, and tells the checker what each has meant.

use std::collections::VecDeque;

use ballast_map::Time;
use ballast_monitor::admin::{AttachMode, Error, Key, Order, Reply, Request, VolumeOrder};
use ballast_wire::control::DomainStep;

use super::deeds::{Ends, Sign, Step};
use super::vm::{Activity, Kind, Vm};
use super::{DOMAIN, Note, Vms};
use crate::check::VmNumber;
use crate::world::{Call, Cluster, millis};

/// What is known of the step that is under way.
#[derive(Default)]
pub struct Progress {
    began: Option<Time>,
    order: Option<Given>,
    pub hook: Option<(Call, Option<bool>)>,
    /// How many writes the awaited VM had had acknowledged.
    written: u64,
}

struct Given {
    key: Key,
    last_sent: Time,
    ends: Vec<VmNumber>,
}

impl Vms {
    pub(super) fn take_steps(&mut self, cluster: &mut Cluster) {
        while let Some(step) = self.steps.front().cloned() {
            let Some(has_succeeded) = self.take(cluster, &step) else { return };
            cluster.note(format_args!("VMs: {step:?}: {has_succeeded}"));
            self.progress = Progress::default();
            self.steps.pop_front();
            if !has_succeeded {
                self.steps = std::mem::take(&mut self.otherwise).into();
            }
        }
    }

    /// Whether it has succeeded, once it is over.
    fn take(&mut self, cluster: &mut Cluster, step: &Step) -> Option<bool> {
        let (now, is_new) = (cluster.now(), self.progress.began.is_none());
        let elapsed = now - *self.progress.began.get_or_insert(now);
        match *step {
            Step::Order(ref order, ends) => {
                return Some(self.order(cluster, order, ends)?.is_some());
            }
            Step::Attach(vm, mode) => {
                let order = self.about(VolumeOrder::Attach { holder: self.holder(vm), mode });
                let ends = if mode == AttachMode::Force { Ends::AllBut(vm) } else { Ends::Nobody };
                let Some(Reply::Attached { export }) = self.order(cluster, &order, ends)? else {
                    return Some(false);
                };
                self.all[vm].export = export;
            }
            Step::Hook(vm, step) => return self.run_hook(cluster, vm, step),
            Step::Set(vm, activity) => self.set_activity(now, vm, activity),
            Step::End(vm, step) => self.end(vm, step),
            Step::Await(vm, sign, patience) => {
                if is_new {
                    self.progress.written = self.all[vm].written;
                    if matches!(sign, Sign::Mapped) {
                        self.all[vm].ask_for_map(cluster);
                    }
                }
                let outcome = self.look_for(vm, sign);
                return outcome.or((elapsed >= patience).then_some(false));
            }
            Step::Pause(length) => return (elapsed >= length).then_some(true),
            Step::CopyMemory { from, to } => {
                self.writers.copy_memory(from, to);
                self.all[to].has_been_served = true;
                self.entitled = None;
            }
            Step::Vouch { source, target } if self.writers.has_rival(source, target) => {
                self.otherwise = [self.shut_down(source), self.shut_down(target)].concat();
                return Some(false);
            }
            Step::Vouch { .. } => {}
            Step::Strand(vm) => self.writers.replace(vm, "its migration has failed"),
            Step::KeepAway(vm, is_kept_away) => self.all[vm].is_kept_away = is_kept_away,
            Step::Entitle(vm) => self.entitled = Some(vm),
            Step::Done(deed) => {
                self.otherwise.clear();
                self.reached.insert(format!("{deed:?}"));
            }
        }
        Some(true)
    }

    fn set_activity(&mut self, now: Time, number: VmNumber, activity: Activity) {
        let vm = &mut self.all[number];
        if !vm.is_alive() {
            vm.cut_off_until = now + vm.start_up;
        }
        vm.activity = activity;
        if activity == Activity::Mirroring {
            self.writers.replace(number, "it is a mirror");
        }
    }

    pub(super) fn end(&mut self, number: VmNumber, step: DomainStep) {
        let vm = &mut self.all[number];
        vm.activity = Activity::Ended;
        // A bare name that departs is that of a disk which was plugged into a running domain.
        if vm.kind == Kind::Domain || matches!(step, DomainStep::Depart { .. }) {
            self.notes.entry(vm.gateway).or_insert(Note { step, call: None });
        }
        if matches!(step, DomainStep::SaveImage(_)) {
            self.image = Some(number);
        }
        self.entitled.take_if(|it| *it == number);
    }

    fn look_for(&self, number: VmNumber, sign: Sign) -> Option<bool> {
        let (vm, is_replaced) = (&self.all[number], self.writers.is_replaced(number));
        let is_there = match sign {
            Sign::Room => !self.notes.contains_key(&vm.gateway),
            Sign::Away => vm.link.is_none(),
            Sign::Open => vm.is_open(),
            Sign::ReadyToLeave if is_replaced && vm.kind == Kind::Bare => return Some(false),
            Sign::Idle | Sign::ReadyToLeave => vm.is_idle(),
            Sign::Replaced => is_replaced,
            Sign::Mapped => vm.link.is_some_and(|it| it.has_mapped),
            // QEMU gives up if it cannot open its disk at all.
            Sign::Written if self.entitled != Some(number) && vm.refused > 1 => return Some(false),
            Sign::Written if vm.denied > 0 && vm.written == 0 => return Some(false),
            Sign::Written => vm.written > self.progress.written,
            Sign::Stopped => vm.denied > 0,
        };
        is_there.then_some(true)
    }

    /// Nothing until it is answered, and then the reply unless it is refused.
    fn order(&mut self, cluster: &mut Cluster, order: &Order, ends: Ends) -> Option<Option<Reply>> {
        let (now, request) = (cluster.now(), Request::Order(order.clone()));
        let monitor = self.dice.pick_from(cluster.monitors()).expect("there are monitors");
        let Some(given) = &mut self.progress.order else {
            let (key, ends) = (cluster.send_admin(monitor, request), self.ended_by(ends));
            self.progress.order = Some(Given { key, last_sent: now, ends });
            return None;
        };
        let is_deletion = matches!(order, Order::Volume { order: VolumeOrder::Delete, .. });
        match cluster.answer(given.key) {
            Some(Ok(reply)) => {
                let why = format!("{order:?} has returned");
                given.ends.iter().for_each(|vm| self.writers.replace(*vm, &why));
                return Some(Some(reply));
            }
            Some(Err(Error::NotFound(_))) if is_deletion => return Some(Some(Reply::Done)),
            None | Some(Err(Error::NoQuorum)) => {}
            Some(Err(Error::Refused(why))) if why.contains("same order again") => {}
            // A refusal is final for its key, so the order is given anew.
            Some(Err(Error::Refused(why)))
                if why.contains("has yet to hear") && !why.starts_with("no snapshot") =>
            {
                self.progress.order = None;
                return None;
            }
            // Every other deed expects the volume to exist.
            Some(Err(Error::Refused(why)))
                if matches!(order, Order::CreateVolumes(_))
                    && why.starts_with("fewer than two failure domains") =>
            {
                self.progress.order = None;
                return None;
            }
            // Every other deed expects a private volume.
            Some(Err(_)) if leads_to_unsharing(order, &self.steps) => {
                self.progress.order = None;
                return None;
            }
            Some(Err(error)) => {
                cluster.note(format_args!("VMs: {error}"));
                return Some(None);
            }
        }
        if now - given.last_sent >= millis(700) {
            given.last_sent = now;
            cluster.repeat_admin(monitor, given.key, request);
        }
        None
    }

    /// A VM that has a bare name and has never been served is as good as a new one.
    fn ended_by(&self, ends: Ends) -> Vec<VmNumber> {
        let is_ended = |it: &&Vm| match ends {
            Ends::Nobody => false,
            Ends::Holder(vm) => self.holder(it.number) == self.holder(vm),
            Ends::Attached => it.kind != Kind::Bare,
            Ends::AllBut(vm) if it.number == vm => false,
            Ends::AllBut(_) | Ends::Everyone => it.kind != Kind::Bare || it.has_been_served,
        };
        let image = self.image.filter(|_| matches!(ends, Ends::Everyone));
        self.living().filter(is_ended).map(|it| it.number).chain(image).collect()
    }

    fn run_hook(&mut self, cluster: &mut Cluster, vm: VmNumber, step: DomainStep) -> Option<bool> {
        let id = self.all[vm].gateway;
        match self.progress.hook {
            Some((_, outcome)) => return outcome,
            None if !cluster.is_running(id) => return Some(false),
            None => {}
        }
        let (name, holder) = (self.name.clone(), DOMAIN.to_owned());
        let call = cluster.inquire(id, |machine, now| machine.domain_step(now, name, holder, step));
        self.progress.hook = Some((call, None));
        None
    }
}

/// Whether it makes the volume private again, or is a detach whose failure would drop the step that does.
fn leads_to_unsharing(order: &Order, steps: &VecDeque<Step>) -> bool {
    let unshares =
        |it: &Order| matches!(it, Order::Volume { order: VolumeOrder::Share(false), .. });
    unshares(order)
        || matches!(order, Order::Volume { order: VolumeOrder::Detach(_), .. })
            && steps.iter().any(|it| matches!(it, Step::Order(later, _) if unshares(later)))
}
