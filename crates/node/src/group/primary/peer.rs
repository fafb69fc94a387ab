//! Peering: settling which log an interval starts from.
//!
//! Every member holds every acknowledged write, unless its disk is old. A witness's disk is not, so
//! a primary that is one keeps its own log and need wait for nobody. Any other primary gathers
//! reports until it has a witness's or everyone's, and takes the best log. Each member then truncates its
//! tail back to where it agrees and follows. A no-op goes last: when it commits, all hold the same
//! log, the group is active, and no entry that was discarded can ever win again.
//!
//! "Everyone" includes the learners. One of them may have been a member a moment ago, or have followed
//! the log, and so know of writes that every member's disk has forgotten. A learner is never a witness.
//!
//! A large entry's bytes may have rotted while its node was down. If that has befallen only one copy,
//! the other members decide, if all have been heard or one is a witness: the entry is fetched from one
//! that has it, and if none does, it was never acknowledged. Otherwise it is passed on, as a write of
//! damaged blocks.
//!
//! Without a witness, a stale copy counts too. Its tail can win, since an entry is as good there as anywhere.

use std::time::Duration;

use ballast_map::{Members, NodeId, Time};
use ballast_store::tail_weight;
use ballast_wire::control::Trouble;
use ballast_wire::old_disks::suffices;
use ballast_wire::replica::{Lead, Report};
use ballast_wire::{CopyState, Entry, Op, Position};

use super::Primary;
use super::replicate::Backup;
use crate::context::Context;
use crate::group::{Replica, rest};
use crate::tails;

const ASK_AGAIN: Duration = Duration::from_millis(50);
const ASK_AT_LEAST_EVERY: Duration = Duration::from_secs(1);

pub(super) struct Peering {
    stage: Stage,
    /// From the other members, until the log is settled and each has been told what to keep.
    reports: Vec<(NodeId, Report)>,
    /// From the learners, which are asked only while there is no witness.
    testimony: Vec<(NodeId, Report)>,
    pub began: Time,
    asked: Time,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    Gathering,
    /// Fetching the winner's tail.
    Pulling {
        from: NodeId,
        through: Position,
        /// The winner has the bytes that our own entries have lost.
        restores: bool,
    },
    /// Our log holds every acknowledged write, and from now on only grows.
    Settled,
    /// Every member is following, and the no-op is on its way.
    Done,
}

impl Peering {
    pub fn new(now: Time) -> Self {
        let (reports, testimony) = Default::default();
        Self { stage: Stage::Gathering, reports, testimony, began: now, asked: now }
    }

    pub fn is_settled(&self) -> bool {
        matches!(self.stage, Stage::Settled | Stage::Done)
    }

    pub fn is_done(&self) -> bool {
        self.stage == Stage::Done
    }

    pub fn is_overdue(&self, now: Time) -> bool {
        now - self.began >= ASK_AGAIN
    }

    pub fn has_any_report(&self) -> bool {
        !self.reports.is_empty()
    }

    /// The members that have reported. Once the log is settled, each is sound or else marked stale.
    pub fn reporters(&self) -> Members {
        self.reports.iter().map(|(node, _)| *node).collect()
    }

    pub fn describe(&self) -> String {
        format!("{:?}, with reports from {:?}", self.stage, self.reporters())
    }

    /// The members from whom it must hear before it can go on.
    pub fn awaited(&self, cx: &Context, replica: &Replica) -> Vec<NodeId> {
        let mut nodes = match self.stage {
            Stage::Gathering | Stage::Settled => self.absentees(cx, replica),
            Stage::Pulling { from, .. } => vec![from],
            Stage::Done => Vec::new(),
        };
        nodes.retain(|node| replica.acting.contains(node));
        nodes
    }

    /// Ever less often. In a cold start most groups have a member that is waiting for the map, and
    /// their questions would crowd it out.
    fn is_time_to_ask(&self, now: Time) -> bool {
        now - self.asked >= ((self.asked - self.began) / 4).clamp(ASK_AGAIN, ASK_AT_LEAST_EVERY)
    }

    /// The sequence up to which nothing more is wanted from the winner.
    fn pulled(&self, cx: &Context, replica: &Replica) -> u64 {
        let restores = matches!(self.stage, Stage::Pulling { restores: true, .. });
        let first_rotten = replica.rotten(cx).next().filter(|_| restores);
        first_rotten.map_or(replica.last(cx).sequence, |sequence| sequence - 1)
    }

    fn has_report(&self, node: NodeId) -> bool {
        self.reports.iter().chain(&self.testimony).any(|(from, _)| *from == node)
    }

    /// Those whose reports are wanted, and have not come.
    fn absentees(&self, cx: &Context, replica: &Replica) -> Vec<NodeId> {
        let learners = cx.layout(replica.id).learners.iter().map(|learner| learner.node);
        let learners = learners.filter(|_| self.stage == Stage::Gathering);
        let wanted = replica.other_members(cx).into_iter().chain(learners);
        wanted.filter(|node| !self.has_report(*node)).collect()
    }
}

impl Primary {
    /// From now on the other members' reports are awaited. Any that may be resting is asked for its own.
    pub fn call_members(&mut self, cx: &mut Context, replica: &Replica) {
        (self.peering.began, self.peering.asked) = (cx.now, cx.now);
        let members = replica.other_members(cx).into_iter();
        for node in members.filter(|node| !self.peering.has_report(*node)) {
            cx.peers.expect(cx.now, node);
            if rest::is_allowed(cx, replica.id) {
                cx.feed.tell(node.into(), replica.interval, &mut cx.out);
                replica.lead(cx, node, Lead::Wake);
            }
        }
    }

    pub(super) fn handle_report(
        &mut self,
        cx: &mut Context,
        replica: &mut Replica,
        from: NodeId,
        report: Report,
    ) {
        if from == cx.id || !report.commit.is_plausible() {
            return;
        }
        if !replica.acting.contains(&from) {
            if self.peering.absentees(cx, replica).contains(&from) {
                self.peering.testimony.push((from, Report { witness: false, ..report }));
            }
        } else if !self.peering.has_report(from) {
            self.peering.reports.push((from, report));
        } else if let Some(backup) =
            self.backups.iter_mut().find(|backup| backup.stream.node == from)
        {
            backup.open(cx, replica);
        }
    }

    pub(super) fn handle_pulled(
        &mut self,
        cx: &mut Context,
        replica: &mut Replica,
        from: NodeId,
        entry: Entry,
    ) {
        let Stage::Pulling { from: winner, through, .. } = self.peering.stage else { return };
        if winner != from || entry.position.sequence > through.sequence {
            return;
        }
        if replica.accepts(cx, &entry) {
            // Another member may lack it too. Without room, it is asked for again.
            let fits =
                tails::fits_whole(&cx.store, replica.tail_weight(cx), tail_weight(&entry), 1);
            if fits && replica.follow(cx, entry).is_err() {
                cx.complain(cx.id, Trouble::Full(replica.id));
            }
        } else if matches!(&entry.op, Op::Write(blocks) if blocks.is_writable(cx.store.checksum_key(), entry.key))
        {
            cx.store.restore(replica.id, entry);
        } else if replica.rotten(cx).any(|sequence| sequence == entry.position.sequence) {
            // The winner was itself given this entry as damaged blocks.
            self.peering.stage = Stage::Pulling { from, through, restores: false };
        }
    }

    pub(super) fn advance_peering(&mut self, cx: &mut Context, replica: &mut Replica) {
        if self.peering.stage == Stage::Gathering {
            self.gather(cx, replica);
        }
        if let Stage::Pulling { through, .. } = self.peering.stage
            && self.peering.pulled(cx, replica) == through.sequence
            && replica.last(cx) == through
        {
            self.peering.stage = Stage::Settled;
        }
        if self.peering.stage == Stage::Settled {
            self.check_members(cx, replica);
            // Beside a stale member no no-op is made, and yet the primary would feed others.
            replica.judge_by_proof(cx);
        }
        if !replica.is_complete(cx) {
            self.mark_stale(cx.id);
        }
    }

    fn gather(&mut self, cx: &mut Context, replica: &mut Replica) {
        let log = replica.log(cx);
        if let Some(keep) = replica.first_writes.withdraw(log) {
            cx.store.truncate(replica.id, keep);
        }
        if replica.witness && replica.rotten(cx).next().is_none() {
            self.peering.stage = Stage::Settled;
            return;
        }
        // Of equal logs the last wins, and ours is the cheapest to have.
        let Peering { testimony, reports, .. } = &self.peering;
        let reports = [testimony, reports, &[(cx.id, replica.report(cx))][..]].concat();
        let absent = self.peering.absentees(cx, replica).into_iter();
        let absent: Vec<_> = absent.map(|node| cx.map().state_of(node)).collect();
        if !suffices(&reports, &absent) {
            return;
        }
        let commit = reports.iter().map(|(_, report)| report.commit).max().unwrap_or_default();
        let stale = reports.iter().filter(|(_, report)| !is_sound(report, commit));
        let stale = stale.map(|(node, _)| *node).filter(|it| replica.acting.contains(it));
        stale.for_each(|node| self.mark_stale(node));
        if self.stale.contains(&cx.id) {
            return replica.distrust(cx);
        }
        let (from, winner) = choose(candidates(&reports, commit), &replica.acting, commit);
        replica.learn_commit(cx, commit);
        let keep = agreed(&replica.report(cx), &winner);
        if keep < replica.last(cx).sequence {
            cx.store.truncate(replica.id, keep);
            // What was pulled from an earlier winner no longer counts.
            replica.forget_durable();
        }
        let (through, restores) = (winner.last(), winner.rotten.is_empty());
        self.peering.stage = Stage::Pulling { from, through, restores };
        let after = self.peering.pulled(cx, replica);
        if after < through.sequence {
            replica.lead(cx, from, Lead::Pull { after });
        }
    }

    /// Holds each report against our log, and opens the interval once all have passed.
    fn check_members(&mut self, cx: &mut Context, replica: &mut Replica) {
        for (_, report) in &self.peering.reports {
            replica.learn_commit(cx, report.commit);
        }
        let ours = replica.report(cx);
        if self.peering.reports.iter().any(|(_, report)| report.commit > ours.commit) {
            return replica.distrust(cx);
        }
        let stale =
            self.peering.reports.iter().filter(|(_, report)| !is_sound(report, ours.commit));
        for node in stale.map(|(node, _)| *node).collect::<Vec<_>>() {
            self.mark_stale(node);
        }
        if self.stale.is_empty() && self.peering.reports.len() + 1 == replica.acting.len() {
            for (node, report) in &self.peering.reports {
                self.backups.push(Backup::new(cx, replica, *node, agreed(&ours, report)));
            }
            assert!(self.peering.is_settled(), "members follow only a log that is settled");
            self.peering.stage = Stage::Done;
            self.propose(cx, replica, None, Default::default(), Op::Noop)
                .expect("a no-op needs no space");
        }
    }

    /// Returns whether anything is unfinished.
    pub(super) fn tick_peering(&mut self, cx: &mut Context, replica: &Replica) -> bool {
        if self.peering.stage == Stage::Done || !self.peering.is_time_to_ask(cx.now) {
            return self.peering.stage != Stage::Done;
        }
        self.peering.asked = cx.now;
        match self.peering.stage {
            // A learner can restart or go without ending the interval.
            Stage::Pulling { from, .. } if !replica.acting.contains(&from) => {
                self.peering.testimony.retain(|(node, _)| *node != from);
                self.peering.stage = Stage::Gathering;
            }
            Stage::Pulling { from, .. } => {
                cx.peers.expect(cx.now, from);
                replica.lead(cx, from, Lead::Pull { after: self.peering.pulled(cx, replica) });
            }
            _ => {}
        }
        for node in self.peering.absentees(cx, replica) {
            if cx.may_answer(node) {
                cx.peers.expect(cx.now, node);
                replica.lead(cx, node, Lead::Probe { last: 0 });
            }
        }
        true
    }
}

/// The logs that may win. Of an incomplete copy's tail, only what it can send intact counts.
fn candidates(reports: &[(NodeId, Report)], commit: Position) -> Vec<(NodeId, Report)> {
    let has_witness = reports.iter().any(|(_, report)| report.witness);
    let mut all = reports.to_vec();
    all.retain_mut(|(_, report)| {
        if report.state == CopyState::Complete || has_witness {
            return is_sound(report, commit);
        }
        report.cut_at_rot();
        cut_empty_intervals(report);
        holds(report, commit)
    });
    // Of equal logs the last wins.
    all.sort_by_key(|(_, report)| report.state == CopyState::Complete);
    all
}

/// An old copy that has led for a moment has only begun an interval, which must not outrank a write.
fn cut_empty_intervals(report: &mut Report) {
    while let Some(last) = report.tail.pop() {
        if last.interval == report.last().interval {
            return report.tail.push(last);
        }
    }
}

/// The log that the interval starts from, of some `sound` ones that all hold `commit`.
fn choose(
    mut sound: Vec<(NodeId, Report)>,
    acting: &Members,
    commit: Position,
) -> (NodeId, Report) {
    sound.iter_mut().for_each(|(_, report)| report.rotten.retain(|it| *it > commit.sequence));
    // No commit waited for a learner, so that it lacks an entry shows nothing.
    let members = || sound.iter().filter(|(node, _)| acting.contains(node));
    let others_would_know = members().count() == acting.len()
        || members().any(|(_, report)| report.witness && report.rotten.is_empty());
    let mut rotten = sound.iter_mut().filter(|(_, report)| !report.rotten.is_empty());
    if let (Some((_, only)), None, true) = (rotten.next(), rotten.next(), others_would_know) {
        only.cut_at_rot();
    }
    let best =
        sound.into_iter().max_by_key(|(_, report)| (report.last(), report.rotten.is_empty()));
    best.expect("we are sound")
}

/// A complete copy that holds the entry at the highest commit point that anybody knows.
fn is_sound(report: &Report, commit: Position) -> bool {
    report.state == CopyState::Complete && holds(report, commit)
}

fn holds(report: &Report, commit: Position) -> bool {
    report.commit == commit || report.tail.contains(&commit)
}

/// The last sequence at which `other` agrees with `ours`, whose commit point it holds.
fn agreed(ours: &Report, other: &Report) -> u64 {
    let theirs = other.tail.iter().skip_while(|position| position.sequence <= ours.commit.sequence);
    ours.commit.sequence + ours.tail.iter().zip(theirs).take_while(|(a, b)| a == b).count() as u64
}

#[cfg(test)]
mod tests {
    use ballast_map::{Epoch, NodeState};

    use super::*;

    fn at(interval: u64, sequence: u64) -> Position {
        Position { interval: Epoch(interval), sequence }
    }

    fn report(state: CopyState, commit: Position, tail: &[Position]) -> Report {
        Report { state, witness: false, commit, tail: tail.to_vec(), rotten: Vec::new() }
    }

    #[test]
    fn logs_agree_up_to_their_first_difference() {
        let ours = report(CopyState::Complete, at(1, 2), &[at(1, 3), at(2, 4)]);
        let other =
            report(CopyState::Complete, at(1, 1), &[at(1, 2), at(1, 3), at(1, 4), at(1, 5)]);
        assert!(is_sound(&other, ours.commit));
        assert_eq!(agreed(&ours, &other), 3);
    }

    #[test]
    fn a_log_without_the_commit_point_is_old() {
        assert!(!is_sound(&report(CopyState::Complete, at(1, 1), &[at(1, 2)]), at(2, 2)));
    }

    #[test]
    fn without_a_witness_every_member_is_awaited() {
        let unproved = (NodeId(0), report(CopyState::Complete, Position::ZERO, &[]));
        let witness = (NodeId(1), Report { witness: true, ..unproved.1.clone() });
        let two = [unproved.clone(), unproved.clone()];
        assert!(!suffices(&two, &[NodeState::Down]));
        assert!(suffices(&two, &[NodeState::Lost]));
        assert!(suffices(&two, &[]));
        assert!(suffices(&[unproved, witness], &[NodeState::Down]));
    }
}
