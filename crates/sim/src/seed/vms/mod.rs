//! One volume whose VMs are replaced again and again while the faults strike, and never give up.
//!
//! An operator does one [`Deed`] after another. Meanwhile VMs lose their connections, and gateways
//! stay silent for long enough to lose their volumes. [`Writers`] sees that no replaced VM writes.
//! When the faults are over, the VM that has the right to the volume must be served.

mod deeds;
mod steps;
mod varied;
mod vm;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use ballast_gateway::Event;
use ballast_map::{GatewayId, Peer, Time};
use ballast_monitor::admin::{SnapshotOrder, VolumeOrder};
use ballast_wire::control::{AttachError, DomainStep};
use ballast_wire::origin::{Origin, Origins};

use self::deeds::{Deed, Ends, Sign, Step, delete};
use self::steps::Progress;
use self::vm::{Activity, Kind, Vm};
use super::heal::{PATIENCE, revive};
use super::mix::some_of;
use super::outage::{Outage, Remedy};
use super::workload::snapshots;
use crate::check::{VmNumber, Writers};
use crate::world::{Agenda, Call, Cluster, Dice, Route, millis, seconds};

/// Every domain is an instance of this one.
const DOMAIN: &str = "domain";
/// What a volume is renamed to.
const OLD: &str = "vm-old";
const MAX_LIVING: usize = 5;
/// The messages of an attachment's delicate moments.
const DELICATE: [&str; 7] =
    ["Doors", "Stepped", "HandOver", "Clients", "Changed", "Heeded", "Detach"];
const SILENCES: [Outage; 5] =
    [Outage::Kill, Outage::PowerOff, Outage::Pause, Outage::Isolate, Outage::CutFromMonitors];

pub(super) struct Vms {
    /// What has come about, for the report.
    pub reached: BTreeSet<String>,
    dice: Dice,
    name: String,
    gateways: usize,
    deeds: Vec<(Deed, u64)>,
    /// Some VMs are no process that their gateway can name.
    has_strangers: bool,
    is_varied: bool,
    reloads: Vec<varied::Reload>,
    /// The lane that has the volume, on each gateway that has been reloaded.
    lanes: BTreeMap<u32, GatewayId>,
    all: Vec<Vm>,
    writers: Writers,
    /// The VM that nothing may keep from the volume, if one is known.
    entitled: Option<VmNumber>,
    /// The domain that was saved last.
    image: Option<VmNumber>,
    /// The ends of domains that the monitors may not have heard of.
    notes: BTreeMap<GatewayId, Note>,
    steps: VecDeque<Step>,
    otherwise: Vec<Step>,
    progress: Progress,
    /// Events that wait for a paused gateway.
    put_off: Vec<(Call, Event)>,
    remedies: Agenda<Remedy>,
    due: Time,
    next_deed: Time,
}

struct Note {
    step: DomainStep,
    call: Option<Call>,
}

impl Vms {
    /// Makes its volume, which [`Vms::finish`] deletes.
    pub fn new(cluster: &mut Cluster, mut dice: Dice, round: u32) -> Self {
        let mut deeds = some_of(&mut dice, &Deed::ALL);
        deeds.push((dice.pick(&[Deed::BootBare, Deed::Force, Deed::StartDomain]), 4));
        let mut vms = Self {
            reached: BTreeSet::new(),
            name: format!("vm-{round}"),
            gateways: cluster.spec.gateways as usize,
            deeds,
            has_strangers: dice.chance(0.5),
            dice,
            is_varied: false,
            reloads: Vec::new(),
            lanes: BTreeMap::new(),
            all: Vec::new(),
            writers: Writers::default(),
            entitled: None,
            image: None,
            notes: BTreeMap::new(),
            steps: VecDeque::new(),
            otherwise: Vec::new(),
            progress: Progress::default(),
            put_off: Vec::new(),
            remedies: Agenda::default(),
            due: cluster.now(),
            next_deed: cluster.now(),
        };
        vms.insist(cluster, vms.create());
        vms
    }

    pub fn next_due(&self) -> Time {
        self.due
    }

    pub fn act(&mut self, cluster: &mut Cluster) {
        let now = cluster.now();
        if now < self.due {
            return;
        }
        self.due = now + self.dice.up_to(millis(8));
        self.work(cluster);
        while let Some((_, remedy)) = self.remedies.pop(now) {
            remedy.apply(cluster);
        }
        if !self.steps.is_empty() {
            self.next_deed = now + self.dice.any_scale(millis(2), seconds(2));
        } else if now >= self.next_deed {
            self.begin_deed(cluster);
        }
        if self.dice.chance(0.002) {
            self.trouble(cluster);
        }
        if self.dice.chance(0.002) {
            let order = self.dice.pick(&[SnapshotOrder::Create, SnapshotOrder::Delete]);
            let monitor = self.dice.pick_from(cluster.monitors()).expect("there are monitors");
            cluster.send_admin(monitor, snapshots::order(&format!("{}@backup", self.name), order));
        }
    }

    /// A volume that was made after the backup would be lost.
    pub fn keep_volume(&mut self) {
        self.deeds.retain(|(deed, _)| *deed != Deed::Recreate);
    }

    /// Finishes the deed under way. A bare name may be barred afterwards, and an attachment suspended.
    pub fn await_restore(&mut self, cluster: &mut Cluster) {
        self.carry_on(cluster, |it| it.steps.is_empty());
        self.entitled = None;
        self.has_strangers = true;
        self.reached.insert("RestoreMonitors".into());
    }

    pub fn end_faults(&mut self, cluster: &mut Cluster) {
        while let Some((_, remedy)) = self.remedies.pop(Time::NEVER) {
            remedy.apply(cluster);
        }
    }

    /// The VM that has the right is served, and so is one that is forced in, though all the others
    /// keep trying. Once they have ended, so is a bare name.
    pub fn finish(&mut self, cluster: &mut Cluster) {
        self.carry_on(cluster, |it| it.steps.is_empty());
        self.serve_entitled(cluster);
        let (force, _) = self.plan(Deed::Force).expect("it needs no VM");
        self.insist(cluster, force);
        self.serve_entitled(cluster);
        self.entitled = None;
        self.insist(cluster, vec![self.detach_all(), Step::Pause(seconds(1))]);

        self.end_all(cluster);
        let forget = Step::Order(self.about(VolumeOrder::ForgetGuests), Ends::Nobody);
        let anywhere = self.anywhere();
        let (vm, _) = self.add(Kind::Bare, anywhere);
        let boot = [Step::Set(vm, Activity::Running), Step::Entitle(vm)];
        self.insist(
            cluster,
            self.has_strangers.then_some(forget).into_iter().chain(boot).collect(),
        );
        self.serve_entitled(cluster);
        self.end_all(cluster);
        self.insist(cluster, vec![delete(&self.name), delete(OLD)]);
    }

    fn living(&self) -> impl DoubleEndedIterator<Item = &Vm> {
        self.all.iter().filter(|it| it.is_alive())
    }

    fn begin_deed(&mut self, cluster: &mut Cluster) {
        if self.living().count() >= MAX_LIVING {
            let oldest = self.living().next().expect("there are many").number;
            self.end(oldest, DomainStep::Release);
        }
        let mut deed = self.dice.weighted(&self.deeds).expect("some deed has weight");
        if self.image.is_some_and(|it| it + 2 >= self.all.len()) && self.dice.chance(0.5) {
            deed = Deed::Restore;
        }
        let Some((steps, otherwise)) = self.plan(deed) else { return };
        cluster.note(format_args!("VMs: {deed:?} begins"));
        (self.steps, self.otherwise) = (steps.into(), otherwise);
        if self.dice.chance(0.3) {
            cluster.watch(Route::default().only(self.dice.pick(&DELICATE)));
        }
        if self.dice.chance(0.3) {
            self.trouble(cluster);
        }
        // Or they would seldom be let through, since a VM with a bare name has the volume open.
        if matches!(deed, Deed::RollBack | Deed::Recreate) && self.dice.chance(0.7) {
            let until = cluster.now() + self.dice.up_to(seconds(2));
            self.all.iter_mut().for_each(|vm| vm.cut_off_until = until);
        }
    }

    /// Strikes one of the newest VMs, or its gateway.
    fn trouble(&mut self, cluster: &mut Cluster) {
        let newest = Vec::from_iter(self.living().rev().take(2).map(|it| it.number));
        let Some(vm) = self.dice.pick_from(newest) else { return };
        let length = self.dice.pick(&[millis(20), millis(500), seconds(3), seconds(12)]);
        let until = cluster.now() + length / 2 + self.dice.up_to(length / 2);
        let id = Peer::from(self.all[vm].gateway);
        if self.is_varied && self.dice.chance(0.4) {
            self.reload(cluster, self.all[vm].gateway);
        } else if self.dice.chance(0.5) {
            cluster.note(format_args!("VM {vm} is cut off for up to {length:?}"));
            self.all[vm].cut_off_until = until;
        } else if let Some(remedy) =
            self.dice.pick(&SILENCES).inflict(cluster, id, id, &mut self.dice)
        {
            self.remedies.add(until, remedy);
        }
    }

    fn work(&mut self, cluster: &mut Cluster) {
        for (call, event) in [std::mem::take(&mut self.put_off), cluster.take_heard()].concat() {
            self.hear(cluster, call, event);
        }
        self.finish_reloads(cluster);
        for number in 0..self.all.len() {
            self.all[number].act(cluster, &mut self.writers, &mut self.dice);
            if let Some(lost) = self.all[number].met_bar.take() {
                self.prove_ends(cluster, self.all[number].gateway, lost);
            }
        }
        for (&id, Note { step, call }) in &mut self.notes {
            if call.is_none() && cluster.is_running(id) {
                let (name, holder) = (self.name.clone(), DOMAIN.to_owned());
                *call =
                    Some(cluster.inquire(id, |it, now| it.domain_step(now, name, holder, *step)));
            }
        }
        self.take_steps(cluster);
    }

    fn hear(&mut self, cluster: &mut Cluster, call: Call, event: Event) {
        if let Event::Described { result, .. } = event {
            if let Some((_, outcome)) = self.progress.hook.as_mut().filter(|it| it.0 == call) {
                cluster.note(format_args!("VMs: the hook is told {result:?}"));
                *outcome = Some(result.is_ok());
            }
            let is_final = result != Err(AttachError::NoQuorum);
            self.notes.retain(|_, note| note.call.take_if(|it| *it == call).is_none() || !is_final);
            return;
        }
        let is_for = |it: &&mut Vm| it.link.is_some_and(|it| it.call == call);
        let Some(vm) = self.all.iter_mut().find(is_for) else { return };
        let (number, denied, refused) = (vm.number, vm.denied, vm.refused);
        let event = vm.hear(cluster, &mut self.writers, &mut self.dice, event);
        self.put_off.extend(event.map(|event| (call, event)));
        let is_entitled = self.entitled == Some(number);
        assert!(
            !is_entitled || vm.denied == denied,
            "a rightful VM is denied a write: VM {number}"
        );
        if vm.refused > refused && self.writers.is_replaced(number) {
            self.reached.insert(format!("Stale{:?}", vm.kind));
        }
    }

    /// As a daemon does for the processes that it can see to have ended.
    fn prove_ends(&mut self, cluster: &mut Cluster, id: GatewayId, mut lost: Origins) {
        let is_alive = |origin: &Origin| self.living().any(|it| it.origin == *origin);
        lost.retain(|origin| origin.identity.is_some() && !is_alive(origin));
        if !lost.is_empty() && cluster.is_running(id) {
            let name = self.name.clone();
            cluster.inquire(id, |machine, now| machine.report_ended(now, name, lost));
        }
    }

    fn serve_entitled(&mut self, cluster: &mut Cluster) {
        let Some(vm) = self.entitled else { return };
        self.all[vm].cut_off_until = Time(0);
        self.otherwise = vec![Step::Pause(Duration::MAX)];
        self.steps = [Step::Await(vm, Sign::Written, Duration::MAX)].into();
        let is_served = self.runs_until(cluster, |it| it.steps.is_empty());
        assert!(is_served, "a rightful VM is shut out: VM {vm}\n{}", cluster.describe());
        self.reached.insert(format!("Served{:?}", self.all[vm].kind));
    }

    fn end_all(&mut self, cluster: &mut Cluster) {
        for vm in Vec::from_iter(self.living().map(|it| it.number)) {
            self.end(vm, DomainStep::Release);
        }
        self.carry_on(cluster, |it| {
            it.notes.is_empty() && it.all.iter().all(|it| it.link.is_none())
        });
    }

    /// Takes the steps again until they succeed.
    fn insist(&mut self, cluster: &mut Cluster, steps: Vec<Step>) {
        self.steps = steps.clone().into();
        self.carry_on(cluster, |it| {
            it.otherwise = [&[Step::Pause(millis(100))], &steps[..]].concat();
            it.steps.is_empty()
        });
    }

    fn carry_on(&mut self, cluster: &mut Cluster, is_done: impl FnMut(&mut Self) -> bool) {
        let is_done = self.runs_until(cluster, is_done);
        assert!(is_done, "no convergence: VMs wait for {:?}", self.steps.front());
    }

    fn runs_until(
        &mut self,
        cluster: &mut Cluster,
        mut done: impl FnMut(&mut Self) -> bool,
    ) -> bool {
        let limit = cluster.now().max(cluster.ledger.links_clear_at(|_| true)) + PATIENCE;
        while !done(self) && cluster.now() < limit {
            self.work(cluster);
            cluster.run_for(millis(5));
            revive(cluster);
        }
        done(self)
    }
}
