//! Every order in which one group's three nodes can crash, go on leave, be dropped, and return on old disks.
//!
//! The monitors' [`State`], their roll call and the rules in [`ballast_wire::old_disks`] are the real
//! ones. A node is reduced to whether its disk has one write, which may be made at any moment. Any
//! verdict may be wrong, and anything may happen between a roll call and its verdict. What is checked
//! is that no primary settles on a log without the write, while a disk that took it has not gone back.
//! With [`absences`], so are the flaws that would lead there, or leave the group waiting for ever.
//!
//! Left out: no message is late but a verdict or a return, the monitors forget nothing, and peering here does without the
//! commit points and the gateways' positions, by which a real one convicts more disks.

mod absences;

use std::collections::VecDeque;

use ballast_map::{Format, Group, Lineage, Members, NodeState};
use ballast_wire::control::{DiskAge, Promotion};
use ballast_wire::leave::{Back, Leave};
use ballast_wire::old_disks::{self, Marker};
use ballast_wire::replica::Report;
use ballast_wire::{CopyState, Mark, Position};
use rustc_hash::FxHashSet;

use crate::leader::absentees;
use crate::state::tests::boot_of;
use crate::state::*;

const GROUP: GroupId = GroupId(0);
const NODES: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];

/// A rule to leave out, which shows that the model can tell.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Without {
    /// Every marker vouches for whatever disk it finds.
    CheckingMarkers,
    /// The monitors forget the marks that they have saved.
    Marks,
    /// Two unproved members go on without the third.
    WaitingForEveryone,
    TheFormerMember,
    /// A node comes back from its leave without asking its primary.
    Consents,
    /// The monitors take every return to be made on the latest map.
    ComparingIntervals,
    /// A primary that has consented goes on without the node.
    WaitingAfterConsent,
    /// A boot on a disk that passes for current changes no group, if its node is on leave.
    PlanningAtBoot,
    /// A boot on a disk that is not proved keeps the leave too.
    ProofAtBoot,
    /// A boot that keeps the leave does not renew it.
    VoidingConsents,
    /// Both of the last two.
    ProofOrVoiding,
    /// A death is left unplanned whoever is out.
    PlanningSecondTroubles,
}

/// How many faults and promotions may still come.
#[derive(Clone, Copy)]
struct Faults {
    crashes: u8,
    verdicts: u8,
    promotions: u8,
    /// Whether nodes may also stop before the write, and in good order. That multiplies the states.
    stop_at_any_time: bool,
    /// Whether a death comes with a leave, and a boot may keep one.
    has_absences: bool,
}

#[derive(Clone, Copy, PartialEq)]
struct Disk {
    mark: Mark,
    state: CopyState,
    /// Of the last entry in its log.
    interval: Epoch,
    has_write: bool,
    was_stopped_cleanly: bool,
}

#[derive(Clone)]
struct Host {
    disk: Disk,
    /// What the disk can go back to: the last of its earlier states that lacks the write.
    image: Option<Disk>,
    marker: Marker,
    is_up: bool,
    is_witness: bool,
    /// It acknowledged the write, and has not gone back since.
    is_keeper: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Verdict {
    Down,
    Lagging,
    /// Both, in one entry.
    Absent,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Write,
    /// After the write, the last moment at which its mark was saved is all that counts.
    Crash {
        node: NodeId,
        is_mark_saved: bool,
    },
    StopCleanly(NodeId),
    Boot {
        node: NodeId,
        goes_back: bool,
        has_marker: bool,
    },
    SaveMark(NodeId),
    CallRoll(NodeId, Verdict),
    PassVerdict,
    /// A node that was down is up, and one that is on leave asks to come back.
    LiftVerdict(NodeId),
    /// One that is on leave asks to come back, though the monitors have it down.
    AskWhileDown(NodeId),
    /// One that is down has been out for so long that its group is planned.
    Outstay(NodeId),
    /// The member that is out on leave is fed, and gets the primary's consent.
    Consent(NodeId),
    ComeBack,
    /// The primary decides on its log, having heard from the nodes that have a bit here.
    Settle(u8),
    Activate,
    /// The primary tells the monitors how the group stands.
    TellMonitors,
    /// A learner or a stale member is caught up, and promoted.
    Promote(NodeId),
}

#[derive(Clone)]
struct World {
    state: State,
    hosts: [Host; 3],
    without: Option<Without>,
    left: Faults,
    /// One that has passed its roll call, with the incarnation that it is about.
    verdict: Option<(NodeId, Incarnation, Verdict)>,
    /// The last intervals in which the primary settled its log, and in which the group was active.
    settled_in: Epoch,
    active_in: Epoch,
    consented_in: Epoch,
    /// The life of the node that got the consent.
    consented_to: Incarnation,
    /// One that is on its way to the monitors.
    back: Option<(NodeId, Back)>,
    is_written: bool,
    has_lost_write: bool,
}

impl Host {
    /// The marker follows each durable change.
    fn record(&mut self, change: impl FnOnce(&mut Disk)) {
        if !self.disk.has_write {
            self.image = Some(self.disk);
        }
        change(&mut self.disk);
        self.disk.mark.records += 1;
        self.marker.mark = self.disk.mark;
    }

    fn is_complete(&self) -> bool {
        self.disk.state == CopyState::Complete
    }

    fn last(&self) -> Position {
        Position { interval: self.disk.interval, sequence: self.disk.has_write.into() }
    }

    fn report(&self, is_member: bool) -> Report {
        let (witness, tail, rotten) = (self.is_witness && is_member, Vec::new(), Vec::new());
        Report { state: self.disk.state, witness, commit: self.last(), tail, rotten }
    }
}

impl World {
    /// A new cluster, whose one group is active.
    fn new(left: Faults, without: Option<Without>) -> Self {
        let mut state = State::default();
        if left.has_absences {
            Arc::make_mut(&mut state.map).settings.format = Format::TEN;
        }
        state.policy.max_copies_per_node = 1;
        state.policy.trust_disks = without == Some(Without::WaitingForEveryone);
        let boot = |node| Command::Boot(node, Box::new(boot_of(node, Mark::default(), 0)));
        state.apply(Proposal { unix_ms: 0, commands: NODES.map(boot).into() });
        state.apply(Proposal { unix_ms: 0, commands: vec![Command::Found] });
        let interval = state.map.groups[0].interval;
        let host = |node| {
            let mark = Mark { incarnation: state.incarnation_of(node).unwrap(), records: 0 };
            let (state, has_write, was_stopped_cleanly) = (CopyState::Complete, false, false);
            Host {
                disk: Disk { mark, state, interval, has_write, was_stopped_cleanly },
                image: None,
                marker: Marker { lineage: Lineage(0), mark },
                is_up: true,
                is_witness: true,
                is_keeper: false,
            }
        };
        let mut world = Self {
            hosts: NODES.map(host),
            state,
            without,
            left,
            verdict: None,
            settled_in: interval,
            active_in: interval,
            consented_in: Epoch(0),
            consented_to: Incarnation(0),
            back: None,
            is_written: false,
            has_lost_write: false,
        };
        NODES.into_iter().for_each(|node| world.take(Step::SaveMark(node)));
        world
    }

    fn group(&self) -> &Group {
        &self.state.map.groups[0]
    }

    fn host(&self, node: NodeId) -> &Host {
        &self.hosts[node.0 as usize]
    }

    fn host_mut(&mut self, node: NodeId) -> &mut Host {
        &mut self.hosts[node.0 as usize]
    }

    fn incarnation(&self, node: NodeId) -> Incarnation {
        self.state.incarnation_of(node).unwrap()
    }

    /// The members, and the node that has the primary's consent.
    fn awaited(&self) -> Members {
        let is_awaited = self.consented_in == self.group().interval
            && self.without != Some(Without::WaitingAfterConsent);
        self.group()
            .acting
            .iter()
            .copied()
            .chain(self.group().out().filter(|_| is_awaited))
            .collect()
    }

    fn steps(&self) -> Vec<Step> {
        let mut steps = Vec::from_iter(NODES.into_iter().flat_map(|node| self.steps_of(node)));
        steps.extend(self.verdict.map(|_| Step::PassVerdict));
        steps.extend(self.back.as_ref().map(|_| Step::ComeBack));
        let (group, primary) = (self.group(), self.host(self.group().primary()));
        if !primary.is_up {
            return steps;
        }
        steps.push(Step::TellMonitors);
        if self.settled_in != group.interval {
            steps.extend((0..8).filter(|heard| self.may_settle(*heard)).map(Step::Settle));
            return steps;
        }
        let is_active = self.active_in == group.interval;
        if self.awaited().iter().all(|it| self.host(*it).is_up && self.host(*it).is_complete()) {
            steps.extend((!is_active).then_some(Step::Activate));
            steps.extend((is_active && !self.is_written).then_some(Step::Write));
        }
        let is_fed = |node: &NodeId| match group.learner(*node) {
            Some(learner) => learner.wanted,
            None => group.acting.contains(node) && !self.host(*node).is_complete(),
        };
        let fed = NODES.into_iter().filter(|node| is_fed(node) && self.host(*node).is_up);
        steps.extend(fed.filter(|_| self.left.promotions > 0).map(Step::Promote));
        let may_consent = |node: &NodeId| {
            // A primary feeds nobody that its map has down.
            self.host(*node).is_up
                && self.state.map.is_alive(*node)
                && self.consented_in != group.interval
        };
        steps.extend(group.out().filter(may_consent).map(Step::Consent));
        steps
    }

    fn steps_of(&self, node: NodeId) -> Vec<Step> {
        let (host, mut steps) = (self.host(node), Vec::new());
        let is_down = !self.state.map.is_alive(node);
        let may_ask = self.state.map.is_lagging(node) && self.back.is_none();
        if host.is_up {
            steps.extend((!self.is_written).then_some(Step::SaveMark(node)));
            steps.extend((is_down || may_ask).then_some(Step::LiftVerdict(node)));
            if self.left.crashes > 0 && (self.is_written || self.left.stop_at_any_time) {
                steps
                    .extend([true, false].map(|is_mark_saved| Step::Crash { node, is_mark_saved }));
                steps.extend(self.left.stop_at_any_time.then_some(Step::StopCleanly(node)));
            }
        } else {
            for goes_back in [true, false] {
                steps.extend([true, false].map(|has_marker| Step::Boot {
                    node,
                    goes_back,
                    has_marker,
                }));
            }
        }
        let has_passed =
            || absentees(&self.state, [node].into_iter(), |it| self.host(it).is_up).is_empty();
        if self.left.verdicts > 0 && self.verdict.is_none() && !is_down && has_passed() {
            let death = if self.left.has_absences { Verdict::Absent } else { Verdict::Down };
            steps.extend([death, Verdict::Lagging].map(|it| Step::CallRoll(node, it)));
        }
        if is_down && self.state.is_out_of_any(node) {
            steps.push(Step::Outstay(node));
            steps.extend((host.is_up && may_ask).then_some(Step::AskWhileDown(node)));
        }
        steps
    }

    fn reports(&self, heard: u8) -> Vec<(NodeId, Report)> {
        let report = |node| (node, self.host(node).report(self.group().acting.contains(&node)));
        NODES.into_iter().filter(|node| heard >> node.0 & 1 == 1).map(report).collect()
    }

    fn may_settle(&self, heard: u8) -> bool {
        let (group, reports) = (self.group(), self.reports(heard));
        let has_reported = |node| reports.iter().any(|(from, _)| *from == node);
        let absent = NODES.into_iter().filter(|node| group.involves(*node) && !has_reported(*node));
        let absent = Vec::from_iter(absent.map(|node| self.state.map.state_of(node)));
        let primary = self.host(group.primary());
        has_reported(group.primary())
            && primary.is_complete()
            && (!primary.is_witness || reports.len() == 1)
            && reports.iter().all(|(node, _)| group.involves(*node) && self.host(*node).is_up)
            && old_disks::suffices(&reports, &absent)
    }

    fn take(&mut self, step: Step) {
        let Group { interval, acting, .. } = self.group().clone();
        let has_write = self.host(acting[0]).disk.has_write;
        match step {
            Step::Write => {
                self.is_written = true;
                for node in self.awaited() {
                    self.host_mut(node).record(|disk| disk.has_write = true);
                    self.host_mut(node).is_keeper = true;
                }
            }
            Step::Crash { node, is_mark_saved } => {
                if is_mark_saved {
                    self.take(Step::SaveMark(node));
                }
                self.left.crashes -= 1;
                (self.host_mut(node).is_up, self.host_mut(node).is_witness) = (false, false);
            }
            Step::StopCleanly(node) => {
                self.host_mut(node).record(|disk| disk.was_stopped_cleanly = true);
                self.take(Step::Crash { node, is_mark_saved: false });
            }
            Step::Boot { node, goes_back, has_marker } => self.boot(node, goes_back, has_marker),
            Step::SaveMark(node) => {
                let (saved, mark) = (self.state.nodes[&node].progress, self.host(node).disk.mark);
                if mark > saved.mark {
                    let progress = Progress { mark, marked_in: self.state.map.epoch, ..saved };
                    self.command(node, NodeCommand::Progress(progress));
                }
            }
            Step::CallRoll(node, verdict) => {
                self.left.verdicts -= 1;
                self.verdict = Some((node, self.incarnation(node), verdict));
            }
            Step::PassVerdict => match self.verdict.take().unwrap() {
                (node, life, Verdict::Down) => {
                    self.apply(Command::Node(node, life, NodeCommand::Down { reason: "".into() }));
                }
                (node, life, Verdict::Absent) => self.find_absent(node, life),
                (node, incarnation, Verdict::Lagging) => {
                    let seen = self.state.map.epoch;
                    self.apply(Command::Leave(node, Leave { incarnation, seen }));
                }
            },
            Step::LiftVerdict(node) if self.state.map.state_of(node) == NodeState::Down => {
                self.command(node, NodeCommand::Up);
            }
            Step::Outstay(node) => self.apply(Command::LongLag(vec![node])),
            Step::LiftVerdict(node) | Step::AskWhileDown(node) => {
                let mut back = Back::without_consents(&self.state.map, node).unwrap();
                let has_consent =
                    self.consented_in == interval || self.without == Some(Without::Consents);
                back.except.retain(|_| self.group().out() == Some(node) && !has_consent);
                self.back = Some((node, back));
            }
            Step::Consent(node) => {
                self.give_log(node, self.host(acting[0]).disk.interval, has_write);
                (self.consented_in, self.consented_to) = (interval, self.incarnation(node));
            }
            Step::ComeBack => {
                let (node, mut back) = self.back.take().unwrap();
                if self.without == Some(Without::ComparingIntervals) {
                    back.seen = self.state.map.epoch;
                }
                self.apply(Command::Back(node, back));
            }
            Step::Settle(heard) => self.settle(heard),
            Step::Activate => {
                self.active_in = interval;
                self.awaited()
                    .into_iter()
                    .for_each(|node| self.give_log(node, interval, has_write));
            }
            Step::TellMonitors => self.tell_monitors(),
            Step::Promote(learner) => {
                self.left.promotions -= 1;
                self.give_log(learner, self.host(acting[0]).disk.interval, has_write);
                let (group, incarnation) = (GROUP, self.incarnation(learner));
                let asked = Promotion { group, interval, learner, incarnation, bytes_copied: 0 };
                self.apply(Command::Group(GROUP, interval, GroupCommand::Promote(asked)));
            }
        }
    }

    fn boot(&mut self, node: NodeId, goes_back: bool, has_marker: bool) {
        let (nonce, without) = (self.state.map.epoch.0, self.without);
        let host = self.host_mut(node);
        if let Some(image) = host.image.filter(|_| goes_back) {
            (host.disk, host.is_keeper) = (image, false);
        }
        let marker = Some(host.marker).filter(|_| has_marker);
        let lineage = marker.and_then(|marker| match without {
            Some(Without::CheckingMarkers) => Some(marker.lineage),
            _ => marker.vouches_for(host.disk.mark),
        });
        let mut boot = boot_of(node, host.disk.mark, nonce);
        boot.lineage = lineage.unwrap_or(Lineage(nonce));
        (boot.behind_marker, boot.was_clean) =
            (has_marker && lineage.is_none(), host.disk.was_stopped_cleanly);
        (host.is_up, host.marker.lineage) = (true, boot.lineage);
        if without == Some(Without::Marks) {
            self.state.node_mut(node).progress.mark = Mark::default();
        }
        self.apply_boot(node, boot);

        let (incarnation, record) = (self.incarnation(node), &self.state.nodes[&node]);
        let (age, unbroken_since) = (record.age, record.unbroken_since);
        let host = self.host_mut(node);
        host.record(|disk| {
            (disk.mark.incarnation, disk.was_stopped_cleanly) = (incarnation, false);
            if age != DiskAge::Current {
                disk.state = CopyState::Incomplete;
            }
        });
        host.is_witness = old_disks::is_witness(host.disk.state, host.last(), unbroken_since);
    }

    fn settle(&mut self, heard: u8) {
        let sound = self.reports(heard).into_iter().filter(|it| it.1.state == CopyState::Complete);
        let best = sound.map(|(_, report)| report.commit).max().expect("the primary is sound");
        let primary = self.group().primary();
        if self.host(primary).last() != best {
            let log = (best.interval, best.sequence == 1);
            self.host_mut(primary).record(|disk| (disk.interval, disk.has_write) = log);
        }
        self.settled_in = self.group().interval;
        self.has_lost_write = best.sequence == 0 && self.hosts.iter().any(|host| host.is_keeper);
    }

    /// The node follows a primary that has settled, and so is a witness from now on.
    fn give_log(&mut self, node: NodeId, interval: Epoch, has_write: bool) {
        let (host, log) = (self.host_mut(node), (CopyState::Complete, interval, has_write));
        if (host.disk.state, host.disk.interval, host.disk.has_write) != log {
            host.record(|disk| (disk.state, disk.interval, disk.has_write) = log);
        }
        host.is_witness = true;
    }

    fn tell_monitors(&mut self) {
        let Group { interval, acting, .. } = self.group().clone();
        let heard = acting.into_iter().filter(|node| self.host(*node).is_up);
        let (sound, stale): (Members, Members) = heard.partition(|it| self.host(*it).is_complete());
        let news = if stale.iter().any(|node| !self.state.doubts[0].stale.contains(node)) {
            GroupCommand::Stale(stale)
        } else if self.active_in == interval {
            GroupCommand::Active
        } else if self.settled_in == interval && sound.len() >= 2 {
            GroupCommand::HeldUp
        } else {
            return;
        };
        self.apply(Command::Group(GROUP, interval, news));
    }

    fn command(&mut self, node: NodeId, command: NodeCommand) {
        self.apply(Command::Node(node, self.incarnation(node), command));
    }

    fn apply(&mut self, command: Command) {
        self.state.apply(Proposal { unix_ms: 0, commands: vec![command] });
        self.state.events.clear();
        if self.without == Some(Without::TheFormerMember) {
            self.state.doubts[0].former = None;
        }
    }

    /// All that can affect what happens next. Epochs and marks are only ever compared, so each
    /// stands as its rank.
    fn key(&self) -> Vec<u8> {
        let (group, doubts, map) = (self.group(), &self.state.doubts[0], &self.state.map);
        let may_boot = |host: &Host| !host.is_up || self.left.crashes > 0;
        let disks = |host: &Host| {
            Vec::from_iter(host.image.filter(|_| may_boot(host)).into_iter().chain([host.disk]))
        };
        let former = doubts.former.map(|it| (it.node, it.may_be_needed));
        let verdict =
            self.verdict.map(|(node, life, it)| (node, life == self.incarnation(node), it as u8));
        let stage =
            [self.settled_in, self.active_in, self.consented_in].map(|it| it == group.interval);
        let facts = (
            self.left.crashes,
            self.left.verdicts,
            self.left.promotions,
            self.is_written,
            stage,
            former,
            verdict,
        );
        let layout = (&group.acting, &group.learners, &doubts.stale, &doubts.unproved);
        let back = self.back.as_ref().map(|(node, it)| {
            let is_same_life = it.incarnation == self.incarnation(*node);
            is_same_life
                .then(|| (node, it.stands(map, *node), it.seen >= group.interval, &it.except))
        });
        let is_long = NODES.map(|node| self.state.nodes[&node].lagged_long);
        let leaves = (back, group.is_plain(), group.out(), map.leaves.unsteady(), is_long);
        let mut key = postcard::to_stdvec(&(facts, layout, leaves)).unwrap();
        key.extend(ranks(&NODES.map(|node| map.leaves.left(node))));
        let mut epochs = vec![group.interval];
        for (node, host) in NODES.iter().zip(&self.hosts) {
            let (record, disks) = (&self.state.nodes[node], disks(host));
            let is_marked = may_boot(host)
                && doubts.former.is_some_and(|it| record.progress.marked_in >= it.dropped_in);
            let standing = (map.is_alive(*node), map.is_lagging(*node));
            let own =
                (host.is_up, host.is_witness, host.is_keeper, is_marked, standing, disks.len());
            key = postcard::to_extend(&own, key).unwrap();
            for disk in &disks {
                let is_clean =
                    disk.was_stopped_cleanly && disk.mark.incarnation == self.incarnation(*node);
                key.extend([disk.state as u8, disk.has_write.into(), is_clean.into()]);
            }
            let marks = disks.iter().map(|disk| disk.mark);
            let saved = may_boot(host).then_some(record.progress.mark);
            key.extend(ranks(&Vec::from_iter(marks.chain(saved))));
            epochs.extend(
                disks
                    .iter()
                    .map(|disk| disk.interval)
                    .chain(may_boot(host).then_some(record.unbroken_since)),
            );
        }
        key.extend(ranks(&epochs));
        key
    }
}

/// For each value, how many of the others are below it.
fn ranks<T: Ord>(values: &[T]) -> impl Iterator<Item = u8> {
    values.iter().map(|value| values.iter().map(|other| u8::from(other < value)).sum())
}

/// Returns how many states there are, or else the shortest way to lose the write.
fn search(faults: Faults, without: Option<Without>) -> Result<usize, Vec<Step>> {
    search_for(faults, without, |world| world.has_lost_write)
}

fn search_for(
    faults: Faults,
    without: Option<Without>,
    is_wrong: impl Fn(&World) -> bool,
) -> Result<usize, Vec<Step>> {
    let start = World::new(faults, without);
    let mut seen = FxHashSet::from_iter([start.key()]);
    let mut queue = VecDeque::from([(start, Vec::new())]);
    while let Some((world, path)) = queue.pop_front() {
        for step in world.steps() {
            let mut next = world.clone();
            next.take(step);
            let path = || [&path[..], &[step]].concat();
            if is_wrong(&next) {
                return Err(path());
            }
            let is_moot = next.is_written && !next.hosts.iter().any(|host| host.is_keeper);
            if !is_moot && seen.insert(next.key()) {
                queue.push_back((next, path()));
            }
        }
    }
    println!("{} states", seen.len());
    Ok(seen.len())
}

#[test]
fn a_write_outlives_two_old_disks_and_a_wrong_verdict() {
    let faults = Faults {
        crashes: 2,
        verdicts: 1,
        promotions: 1,
        stop_at_any_time: true,
        has_absences: false,
    };
    let states = search(faults, None).unwrap();
    assert!(states > 100_000, "only {states} states were reached");
}

#[test]
fn a_write_outlives_an_old_disk_and_leaves_that_overlap() {
    let faults = Faults {
        crashes: 1,
        verdicts: 2,
        promotions: 1,
        stop_at_any_time: false,
        has_absences: false,
    };
    let states = search(faults, None).unwrap();
    assert!(states > 100_000, "only {states} states were reached");
}

#[test]
fn each_rule_of_the_return_is_needed() {
    let faults = Faults {
        crashes: 0,
        verdicts: 3,
        promotions: 0,
        stop_at_any_time: false,
        has_absences: false,
    };
    search(faults, None).unwrap();
    for rule in [Without::Consents, Without::ComparingIntervals, Without::WaitingAfterConsent] {
        let path = search(faults, Some(rule)).expect_err("the write is lost without it");
        println!("without {rule:?}: {path:?}");
    }
}

#[test]
fn each_rule_is_needed() {
    use Without::{CheckingMarkers, Marks, TheFormerMember, WaitingForEveryone};
    let faults = Faults {
        crashes: 2,
        verdicts: 1,
        promotions: 1,
        stop_at_any_time: false,
        has_absences: false,
    };
    for rule in [CheckingMarkers, Marks, WaitingForEveryone, TheFormerMember] {
        let path = search(faults, Some(rule)).expect_err("the write is lost without it");
        println!("without {rule:?}: {path:?}");
    }
}
