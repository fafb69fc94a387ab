//! What an operator, an orchestrator and libvirt do to the VMs of one volume, as lists of steps.

use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{CHUNK_SIZE, GatewayId};
use ballast_monitor::admin::{AttachMode, NewVolume, Order, SnapshotOrder, VolumeOrder};
use ballast_wire::control::{DomainStep, Save};
use ballast_wire::origin::{Identity, Origin};

use super::vm::{Activity, BLOCKS, Kind, Vm};
use super::{DOMAIN, OLD, Vms};
use crate::check::VmNumber;
use crate::world::{gateway, micros, millis, seconds};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Deed {
    BootBare,
    /// A tool opens the bare name, and goes on reading.
    Read,
    Attach,
    Force,
    StartDomain,
    /// Of the newest VM, which is not told.
    Detach,
    ShutDown,
    Migrate,
    FailToMigrate,
    /// A migration that copies the disk onto itself.
    Mirror,
    Save,
    Restore,
    RollBack,
    /// Deletes or renames the volume, and makes another with its name.
    Recreate,
    /// A bare VM takes the place of one that is cut off from the same gateway.
    Succeed,
    ShareAndMigrate,
    /// A migration fails with both sides running, and its source is then shut down.
    StrandAndShutDown,
}

#[derive(Clone, Debug)]
pub enum Step {
    /// It is repeated under one key until it is answered.
    Order(Order, Ends),
    /// The same, for an order whose answer has this VM's export.
    Attach(VmNumber, AttachMode),
    Hook(VmNumber, DomainStep),
    Set(VmNumber, Activity),
    /// A domain's hook then takes this step, however long it has to try.
    End(VmNumber, DomainStep),
    /// Fails if it has not come about in this time.
    Await(VmNumber, Sign, Duration),
    Pause(Duration),
    CopyMemory {
        from: VmNumber,
        to: VmNumber,
    },
    /// `--force` is the operator's word that the source had the volume. In doubt, both are shut down.
    Vouch {
        source: VmNumber,
        target: VmNumber,
    },
    /// Its migration has failed though it runs, so it may never write.
    Strand(VmNumber),
    /// Whether it cannot reach its gateway from now on.
    KeepAway(VmNumber, bool),
    /// Nothing may now keep this VM from its volume.
    Entitle(VmNumber),
    /// The deed has come off, and there is nothing to undo if a later step fails.
    Done(Deed),
}

#[derive(Clone, Copy, Debug)]
pub enum Sign {
    /// Its gateway has handed in the end of the last domain there.
    Room,
    Open,
    /// It has no connection.
    Away,
    /// All its requests are answered.
    Idle,
    /// The same, and nobody knows it to have been replaced, if it has a bare name and no hook.
    ReadyToLeave,
    Mapped,
    /// One more of its writes has been acknowledged.
    Written,
    /// As a mirror, it has been refused a write.
    Stopped,
    Replaced,
}

/// Which VMs may never write once an order has returned.
#[derive(Clone, Copy, Debug)]
pub enum Ends {
    Nobody,
    Holder(VmNumber),
    Attached,
    AllBut(VmNumber),
    /// Saved memory too.
    Everyone,
}

/// The steps, and those that take their place if one fails.
pub type Plan = (Vec<Step>, Vec<Step>);

impl Deed {
    pub const ALL: [(Self, u64); 14] = [
        (Self::Read, 1),
        (Self::BootBare, 4),
        (Self::Attach, 1),
        (Self::Force, 3),
        (Self::StartDomain, 4),
        (Self::Detach, 2),
        (Self::ShutDown, 2),
        (Self::Migrate, 4),
        (Self::FailToMigrate, 1),
        (Self::Mirror, 2),
        (Self::Save, 1),
        (Self::Restore, 2),
        (Self::RollBack, 2),
        (Self::Recreate, 2),
    ];
}

impl Vms {
    /// Nothing if there is no VM that it could be done to.
    pub(super) fn plan(&mut self, deed: Deed) -> Option<Plan> {
        let anywhere = self.anywhere();
        let newest = self.living().next_back().map(|it| it.number);
        let (mut steps, otherwise) = match deed {
            Deed::Migrate | Deed::FailToMigrate | Deed::Mirror => return self.plan_migration(deed),
            Deed::ShareAndMigrate | Deed::StrandAndShutDown => {
                return self.plan_odd_migration(deed);
            }
            Deed::Succeed => return self.plan_succession(),
            Deed::BootBare => {
                let (vm, mut steps) = self.add(Kind::Bare, anywhere);
                steps.extend([
                    Step::Set(vm, Activity::Running),
                    Step::Await(vm, Sign::Written, seconds(8)),
                    Step::Entitle(vm),
                ]);
                (steps, vec![Step::End(vm, DomainStep::Release)])
            }
            Deed::Read => {
                let (vm, mut steps) = self.add(Kind::Bare, anywhere);
                steps.extend([
                    Step::Set(vm, Activity::Reading),
                    Step::Await(vm, Sign::Open, seconds(1)),
                ]);
                (steps, vec![Step::End(vm, DomainStep::Release)])
            }
            Deed::Attach | Deed::Force => {
                let mode = if deed == Deed::Force { AttachMode::Force } else { AttachMode::Plain };
                let (vm, _) = self.add(Kind::Token, anywhere);
                ([vec![Step::Attach(vm, mode)], self.boot(vm)].concat(), Vec::new())
            }
            Deed::StartDomain | Deed::Restore => {
                let image = if deed == Deed::Restore { Some(self.image?) } else { None };
                let (vm, mut steps) = self.add(Kind::Domain, anywhere);
                steps.push(Step::Hook(
                    vm,
                    image.map_or(DomainStep::Start, |it| DomainStep::Restore {
                        written_ms: Some(it as u64),
                    }),
                ));
                steps.extend(image.map(|from| Step::CopyMemory { from, to: vm }));
                ([steps, self.boot(vm)].concat(), vec![Step::End(vm, DomainStep::Release)])
            }
            Deed::Detach => (vec![self.detach(newest?)?], Vec::new()),
            Deed::ShutDown => (self.shut_down(newest?), Vec::new()),
            Deed::Save => {
                let vm = self.pick(|it| it.kind == Kind::Domain)?;
                // Its number stands for the time of its image.
                let (began_ms, ended_ms) = (vm as u64, vm as u64);
                let save = Save { began_ms, ended_ms, was_attached: true, ..Save::default() };
                let save = Step::End(vm, DomainStep::SaveImage(save));
                let [halt, wait] = halt(vm);
                (vec![halt, wait, save], vec![Step::Set(vm, Activity::Running)])
            }
            Deed::RollBack => {
                let rollback = Step::Order(self.base(SnapshotOrder::Rollback), Ends::Everyone);
                (vec![self.detach_all(), rollback], Vec::new())
            }
            Deed::Recreate => {
                let away = VolumeOrder::Rename(OLD.into());
                let order = self.dice.pick(&[VolumeOrder::Delete, away]);
                let steps = vec![self.detach_all(), Step::Order(self.about(order), Ends::Everyone)];
                ([steps, self.create(), vec![delete(OLD)]].concat(), Vec::new())
            }
        };
        self.entitled = None;
        steps.push(Step::Done(deed));
        Some((steps, otherwise))
    }

    pub(super) fn create(&self) -> Vec<Step> {
        let new = NewVolume { name: self.name.clone(), size: BLOCKS * CHUNK_SIZE, shared: false };
        let orders = [Order::CreateVolumes(vec![new]), self.base(SnapshotOrder::Create)];
        orders.map(|order| Step::Order(order, Ends::Nobody)).into()
    }

    pub(super) fn detach_all(&self) -> Step {
        Step::Order(self.about(VolumeOrder::Detach(None)), Ends::Attached)
    }

    pub(super) fn about(&self, order: VolumeOrder) -> Order {
        Order::Volume { name: self.name.clone(), order }
    }

    pub(super) fn holder(&self, vm: VmNumber) -> String {
        if self.all[vm].kind == Kind::Domain { DOMAIN.into() } else { format!("vm{vm}") }
    }

    pub(super) fn anywhere(&mut self) -> GatewayId {
        gateway(self.dice.below(self.gateways).exact())
    }

    /// Returns the steps that make room for it. Nothing can tell two VMs apart that use one name on
    /// one gateway, so the others end, and the monitors hear of that first.
    pub(super) fn add(&mut self, kind: Kind, gateway: GatewayId) -> (VmNumber, Vec<Step>) {
        let (number, gateway) =
            (self.all.len(), *self.lanes.get(&gateway.number).unwrap_or(&gateway));
        let identity = Some(Identity::Process { namespace: 1, pid: number.exact() });
        let local = Origin { boot: Some(0), identity };
        let origin = match kind {
            _ if !self.has_strangers => local,
            _ if self.is_varied && self.dice.chance(0.5) => Origin {
                identity: Some(Identity::Peer { service: number.exact(), pid: 0 }),
                ..local
            },
            Kind::Domain => self.dice.pick(&[local, local.anonymous()]),
            _ => self.dice.pick(&[local, local.anonymous(), Origin::default()]),
        };
        let by_name = |it: &&Vm| kind != Kind::Token && it.kind != Kind::Token;
        let rivals = self.living().filter(by_name).filter(|it| it.gateway == gateway);
        let mut steps = Vec::from_iter(rivals.map(|it| Step::End(it.number, DomainStep::Release)));
        steps.extend((kind != Kind::Token).then_some(Step::Await(number, Sign::Room, seconds(8))));
        self.all.push(Vm::new(number, kind, gateway, origin));
        self.all[number].export.clone_from(&self.name);
        (number, steps)
    }

    /// QEMU may be slow to open its disk.
    fn boot(&mut self, vm: VmNumber) -> Vec<Step> {
        let longest = self.dice.pick(&[millis(1), millis(300), seconds(8)]);
        self.all[vm].start_up = self.dice.up_to(longest);
        vec![Step::Set(vm, Activity::Running), Step::Entitle(vm)]
    }

    fn plan_migration(&mut self, deed: Deed) -> Option<Plan> {
        let source = self.pick(|it| it.has_been_served && it.activity == Activity::Running)?;
        let Vm { kind, gateway: from, .. } = self.all[source];
        let to = from.number.exact::<usize>() + 1 + self.dice.below(self.gateways - 1);
        let target_kind =
            if kind == Kind::Bare { self.dice.pick(&[Kind::Token, Kind::Domain]) } else { kind };
        // Nothing names a bare VM, so nobody can be expected to migrate one that is known to have been replaced.
        if kind == Kind::Bare && self.writers.is_replaced(source) {
            return None;
        }
        let (target, mut steps) = self.add(target_kind, gateway((to % self.gateways).exact()));
        let is_entitled = self.entitled == Some(source);
        let pause = Step::Pause(self.dice.any_scale(micros(500), seconds(1)));
        steps.extend([
            match target_kind {
                Kind::Domain => Step::Hook(target, DomainStep::Arrive),
                _ => Step::Attach(target, AttachMode::Migrating),
            },
            Step::Set(target, Activity::Halted),
            Step::Await(target, Sign::Open, seconds(3)),
            pause.clone(),
        ]);
        let mut give_up = self.shut_down(target);
        give_up.push(Step::Set(source, Activity::Running));
        match deed {
            Deed::FailToMigrate => {
                steps.extend([Step::Done(deed)].into_iter().chain(give_up.clone()))
            }
            Deed::Mirror => {
                steps.extend([
                    Step::Await(source, Sign::Mapped, seconds(3)),
                    Step::Set(target, Activity::Mirroring),
                    Step::Await(target, Sign::Stopped, seconds(6)),
                    Step::Done(deed),
                ]);
                steps.extend(is_entitled.then_some(Step::Entitle(source)));
                steps.extend(give_up.clone());
            }
            _ => {
                steps.extend([Step::Set(target, Activity::Reading), pause.clone()]);
                steps.extend([
                    Step::Set(target, Activity::Halted),
                    Step::Await(target, Sign::Idle, seconds(3)),
                ]);
                steps.extend(halt(source));
                steps.extend([
                    Step::CopyMemory { from: source, to: target },
                    Step::Set(target, Activity::Running),
                ]);
                // `--force` would end a successor, where a confirmation is refused.
                if (kind, target_kind) == (Kind::Bare, Kind::Token)
                    && self.entitled.is_some_and(|it| it != source)
                {
                    let confirm = self.about(VolumeOrder::Confirm(Some(self.holder(target))));
                    let end = Step::End(source, DomainStep::Release);
                    steps.extend([
                        pause,
                        end,
                        Step::Order(confirm, Ends::Nobody),
                        Step::Done(deed),
                    ]);
                    return Some((steps, self.shut_down(target)));
                }
                steps.extend([Step::Done(deed), pause]);
                steps.extend(self.leave_source(source, target));
            }
        }
        Some((steps, give_up))
    }

    /// Its QEMU may outlive the migration, and be told by mistake to go on.
    fn leave_source(&mut self, source: VmNumber, target: VmNumber) -> Vec<Step> {
        let (kind, lingers) = (self.all[source].kind, self.dice.chance(0.4));
        if lingers && self.all[target].kind == Kind::Domain {
            return self.strand_target(source, target);
        }
        let depart = DomainStep::Depart { was_attached: kind == Kind::Domain };
        let end = if self.all[target].kind == Kind::Domain { depart } else { DomainStep::Release };
        let mut steps = Vec::from_iter((!lingers).then_some(Step::End(source, end)));
        match (kind, self.all[target].kind) {
            (Kind::Token, _) => steps.extend(self.detach(source)),
            (_, Kind::Token) => steps
                .extend([Step::Vouch { source, target }, Step::Attach(target, AttachMode::Force)]),
            _ => {}
        }
        if lingers {
            steps.push(Step::Await(source, Sign::Replaced, seconds(8)));
            steps.push(Step::Set(source, Activity::Running));
        }
        steps.extend((self.entitled == Some(source)).then_some(Step::Entitle(target)));
        steps
    }

    /// libvirt loses touch with the target after it has let the guest run, and resumes the source too.
    fn strand_target(&mut self, source: VmNumber, target: VmNumber) -> Vec<Step> {
        let pause = Step::Pause(self.dice.any_scale(millis(1), seconds(8)));
        let mut steps =
            vec![Step::Strand(target), Step::Set(source, Activity::Running), pause.clone()];
        if self.dice.chance(0.5) {
            steps.extend([Step::End(source, DomainStep::Release), pause]);
        } else if self.entitled == Some(source) {
            steps.push(Step::Entitle(source));
        }
        [steps, self.shut_down(target)].concat()
    }

    pub(super) fn shut_down(&self, vm: VmNumber) -> Vec<Step> {
        let detach = self.detach(vm).filter(|_| self.all[vm].kind == Kind::Token);
        [Step::End(vm, DomainStep::Release)].into_iter().chain(detach).collect()
    }

    fn detach(&self, vm: VmNumber) -> Option<Step> {
        let order = self.about(VolumeOrder::Detach(Some(self.holder(vm))));
        (self.all[vm].kind != Kind::Bare).then_some(Step::Order(order, Ends::Holder(vm)))
    }

    fn base(&self, order: SnapshotOrder) -> Order {
        Order::Snapshot { volume: self.name.clone(), name: "base".into(), order }
    }

    /// Mostly the newest.
    pub(super) fn pick(&mut self, fits: impl Fn(&Vm) -> bool) -> Option<VmNumber> {
        let all = Vec::from_iter(self.living().filter(|it| fits(it)).map(|it| it.number));
        if self.dice.chance(0.7) { all.last().copied() } else { self.dice.pick_from(all) }
    }
}

pub fn delete(name: &str) -> Step {
    Step::Order(Order::Volume { name: name.into(), order: VolumeOrder::Delete }, Ends::Nobody)
}

pub fn halt(vm: VmNumber) -> [Step; 2] {
    [Step::Set(vm, Activity::Halted), Step::Await(vm, Sign::ReadyToLeave, seconds(3))]
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::world::{Cluster, Dice, Spec};

    /// Migrates a bare VM by hand, and says whether its target may then write.
    fn is_target_forced(has_rival: bool) -> bool {
        let cluster = &mut Cluster::serving(Spec { gateways: 2, ..Spec::default() });
        let mut vms = Vms::new(cluster, Dice::new(0), 0);
        let (source, _) = vms.add(Kind::Bare, gateway(0));
        let (rival, _) = vms.add(Kind::Bare, gateway(1));
        let (target, _) = vms.add(Kind::Token, gateway(1));
        let mut steps = vec![
            Step::Set(source, Activity::Running),
            Step::Await(source, Sign::Written, seconds(8)),
            Step::Attach(target, AttachMode::Migrating),
        ];
        steps.extend(halt(source));
        steps.push(Step::CopyMemory { from: source, to: target });
        vms.insist(cluster, steps);
        if has_rival {
            vms.writers.begin_write(rival, 0);
        }

        vms.otherwise.clear();
        vms.steps = vms.leave_source(source, target).into();
        vms.steps.push_front(Step::Set(target, Activity::Running));
        vms.steps.push_back(Step::Await(target, Sign::Written, seconds(8)));
        vms.carry_on(cluster, |it| it.steps.is_empty());
        vms.all[target].written > 0
    }

    #[test]
    fn no_target_is_forced_whose_source_an_unanswered_write_may_have_replaced() {
        assert!(is_target_forced(false));
        assert!(!is_target_forced(true));
    }
}
