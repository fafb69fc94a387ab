//! What the seeds from [`FIRST_VARIED_VM_SEED`](crate::seed::FIRST_VARIED_VM_SEED) add.

use ballast_cast::Cast;
use ballast_map::{GatewayId, Incarnation};
use ballast_monitor::admin::{AttachMode, VolumeOrder};
use ballast_wire::control::DomainStep;

use super::Vms;
use super::deeds::{Deed, Ends, Plan, Sign, Step, halt};
use super::vm::{Activity, Kind};
use crate::world::{Call, Cluster, millis, seconds};

/// One whose clients are being opened again.
pub struct Reload {
    lane: GatewayId,
    from: Incarnation,
    calls: Vec<Call>,
}

impl Vms {
    /// Every name of a shared volume writes, so a round that shares it has only tokens.
    pub fn vary(&mut self) {
        (self.is_varied, self.has_strangers) = (true, true);
        if self.dice.chance(0.3) {
            self.deeds = vec![(Deed::Force, 2), (Deed::Migrate, 1), (Deed::ShareAndMigrate, 4)];
        } else {
            self.deeds.extend([(Deed::BootBare, 2), (Deed::Succeed, 4)]);
        }
        self.deeds.push((Deed::StrandAndShutDown, 2));
    }

    /// Both lanes restart, and the idle VMs keep their connections, on either lane.
    pub(super) fn reload(&mut self, cluster: &mut Cluster, old: GatewayId) {
        let lanes = [0, 1].map(|lane| GatewayId { lane, ..old });
        if !lanes.iter().all(|it| cluster.is_running(*it)) {
            return;
        }
        for (call, event) in cluster.take_heard() {
            self.hear(cluster, call, event);
        }
        let count = cluster.call(old, |machine, _| machine.count_clients()).remove(&self.name);
        lanes.into_iter().for_each(|it| cluster.kill(it));
        lanes.into_iter().for_each(|it| cluster.start(it));
        let new = self.dice.pick(&lanes);
        self.lanes.insert(old.number, new);
        self.notes.remove(&old).into_iter().for_each(|note| _ = self.notes.insert(new, note));
        let own = self.all.iter_mut().filter(|it| it.gateway == old);
        let kept = own.filter_map(|vm| Some((vm.resume_on(cluster, new)?, vm.link?.call)));
        let (tenures, calls): (Vec<_>, Vec<_>) = kept.unzip();
        if let Some(tenure) = tenures.first().filter(|_| count == Some(calls.len())) {
            self.reloads.push(Reload { lane: new, from: tenure.incarnation, calls });
            self.reached.insert(if new == old { "Reload" } else { "ChangeLanes" }.into());
        }
    }

    /// As a daemon does once every client has its volume again.
    pub(super) fn finish_reloads(&mut self, cluster: &mut Cluster) {
        for reload in std::mem::take(&mut self.reloads) {
            let links = self.all.iter().filter_map(|it| it.link);
            let kept = Vec::from_iter(links.filter(|it| reload.calls.contains(&it.call)));
            if kept.len() < reload.calls.len() {
                continue;
            }
            match kept.iter().all(|it| it.is_open) && cluster.is_running(reload.lane) {
                true => cluster
                    .call(reload.lane, |it, now| it.note_all_kept(now, &self.name, reload.from)),
                false => self.reloads.push(reload),
            }
        }
    }

    /// A bare VM is cut off, and another takes its name on the same gateway.
    pub(super) fn plan_succession(&mut self) -> Option<Plan> {
        let old =
            self.pick(|it| it.kind == Kind::Bare && it.is_open() && it.origin.identity.is_some())?;
        let (new, mut steps) = self.add(Kind::Bare, self.all[old].gateway);
        steps.retain(|it| !matches!(it, Step::End(vm, _) if *vm == old));
        self.entitled = None;
        steps.extend([
            Step::KeepAway(old, true),
            Step::Await(old, Sign::Away, seconds(3)),
            Step::Set(new, Activity::Running),
            Step::Await(new, Sign::Written, seconds(8)),
            Step::Entitle(new),
            Step::KeepAway(old, false),
            Step::Done(Deed::Succeed),
        ]);
        let away = Step::Await(new, Sign::Away, std::time::Duration::MAX);
        Some((steps, vec![Step::End(new, DomainStep::Release), away, Step::KeepAway(old, false)]))
    }

    pub(super) fn plan_odd_migration(&mut self, deed: Deed) -> Option<Plan> {
        let source = self.entitled.filter(|it| self.all[*it].kind == Kind::Token)?;
        let to = GatewayId { number: self.dice.below(self.gateways).exact(), lane: 0 };
        let (target, _) = self.add(Kind::Token, to);
        let pause = Step::Pause(self.dice.any_scale(millis(1), seconds(3)));
        let share = |it| Step::Order(self.about(VolumeOrder::Share(it)), Ends::Nobody);
        let mut steps = vec![
            Step::Attach(target, AttachMode::Migrating),
            Step::Set(target, Activity::Halted),
            Step::Await(target, Sign::Open, seconds(3)),
        ];
        steps.extend(halt(source));
        steps.push(Step::CopyMemory { from: source, to: target });
        if deed == Deed::ShareAndMigrate {
            steps.extend([share(true), Step::Set(target, Activity::Running)]);
            steps.extend([Step::Await(target, Sign::Written, seconds(8)), Step::Done(deed)]);
            steps.extend(self.shut_down(source));
            steps.extend([Step::Entitle(target), pause, share(false)]);
        } else {
            steps.extend([
                Step::Set(source, Activity::Running),
                Step::Await(source, Sign::Written, seconds(3)),
                Step::Strand(target),
                Step::End(source, DomainStep::Release),
                Step::Set(target, Activity::Running),
                pause,
                Step::Done(deed),
            ]);
            steps.extend(self.shut_down(target));
        }
        Some((steps, [self.shut_down(target), self.shut_down(source), vec![share(false)]].concat()))
    }
}
