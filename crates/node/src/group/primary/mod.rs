//! Leading a group. An interval goes through these files in order:
//!
//! - `peer` settles which log the interval starts from;
//! - `admit` turns requests into entries, with `merge` for parts of blocks, `room` for new chunks
//!   and `ids` for what must be remembered of them;
//! - `replicate` sends entries to the members and commits them;
//! - `feed` sends the log to a learner, and `promote` asks to make it a member, which ends the interval;
//! - `stall` says what any of them has long been waiting for.
//!
//! For volumes with snapshots, `layers` chooses where a write goes, `stack_merge` completes its
//! partial blocks, `reclaim` merges the layers of
//! deleted ones, and `census` tells the monitor what they hold.
//!
//! On an operator's order, `accept` writes an old copy over a lost block. `originals` mends a flattened clone's from its parent.

mod accept;
mod admit;
mod census;
mod feed;
mod ids;
mod layers;
mod merge;
mod originals;
mod peer;
mod promote;
mod reclaim;
mod replay;
mod replicate;
mod room;
mod stack_merge;
mod stall;
mod straggler;

use std::collections::VecDeque;
use std::time::Duration;

use ballast_map::{Members, NodeId};
use ballast_wire::control::GroupStatus;
use ballast_wire::replica::{FeedId, Follow};

use self::accept::Acceptances;
use self::admit::Admission;
use self::census::Counts;
pub(super) use self::originals::send_original;
use self::peer::Peering;
use self::promote::Learners;
use self::reclaim::Reclaimer;
use self::replicate::{Backup, InFlight};
use self::stall::Standstill;
use super::Replica;
use crate::context::Context;

/// How long a group may take no writes, in an interval that a leave began, before the monitor is told.
const UNREPORTED_FOR: Duration = Duration::from_secs(1);

pub(super) struct Primary {
    peering: Peering,
    /// Members whose copies are old or incomplete. Nothing commits while there is one.
    stale: Members,
    backups: Vec<Backup>,
    learners: Learners,
    admission: Admission,
    pub reclaimer: Reclaimer,
    pub counts: Counts,
    pub acceptances: Acceptances,
    /// One for each entry of this interval in the tail.
    in_flight: VecDeque<InFlight>,
    status: Option<GroupStatus>,
    /// Whether the monitor has been told any status in this interval.
    has_told: bool,
    /// How many members were down when the status was last told, if that held the group up.
    told_down: usize,
    stall: Option<Standstill>,
}

impl Primary {
    pub fn new(cx: &mut Context, replica: &Replica) -> Self {
        let mut primary = Self {
            peering: Peering::new(cx.now),
            stale: Members::new(),
            backups: Vec::new(),
            learners: Learners::default(),
            admission: Admission::default(),
            reclaimer: Reclaimer::default(),
            counts: Counts::default(),
            acceptances: Acceptances::default(),
            in_flight: VecDeque::new(),
            status: None,
            has_told: false,
            told_down: 0,
            stall: None,
        };
        if !replica.is_resting() {
            primary.call_members(cx, replica);
        }
        primary
    }

    pub fn handle(
        &mut self,
        cx: &mut Context,
        replica: &mut Replica,
        from: NodeId,
        follow: Follow,
    ) {
        match follow {
            Follow::Report(report) => self.handle_report(cx, replica, from, report),
            Follow::Pulled(entry) => self.handle_pulled(cx, replica, from, entry),
            Follow::Ack(ack) => {
                cx.space.heard(from, ack.allowance);
                cx.scheduler.hear_pressure(cx.now, from, ack.pressure);
                if ack.feed == FeedId(0) {
                    self.handle_backup_ack(cx, replica, from, ack);
                } else {
                    self.learners.handle_ack(cx, replica, from, ack);
                }
            }
            Follow::WantCommit => self.handle_want_commit(cx, replica, from),
            Follow::Reserved { key, segment, granted } => {
                self.admission.rooms.handle(key, segment, from, granted)
            }
            // An active group's backup is a witness, and a group of three can do without it.
            Follow::Full if replica.acting[1..] == [from] && !replica.is_active(cx) => {
                replica.first_writes.note_refused();
            }
            Follow::Full => {}
            Follow::Quit { feed } => self.learners.handle_quit(cx.now, from, feed),
            Follow::Prompt => self.learners.handle_prompt(cx, replica, from),
            Follow::Stray => self.handle_stray(cx, replica, from),
        }
    }

    pub fn advance(&mut self, cx: &mut Context, replica: &mut Replica) {
        self.advance_peering(cx, replica);
        self.advance_learners(cx, replica);
        let was_active = replica.is_active(cx);
        self.advance_commit(cx, replica);
        if !was_active && replica.is_active(cx) {
            self.advance_learners(cx, replica);
        }
        self.compare_streams();
        // Entries may follow the no-op before it has committed, and share its flush.
        if self.peering.is_done()
            && self.stale.is_empty()
            && replica.is_complete(cx)
            && !cx.map().cautions.of(replica.id).is_on_one_machine
        {
            self.admit_waiting(cx, replica);
        }
        if self.is_active(cx, replica) {
            self.reclaim(cx, replica);
            self.counts.advance(cx, replica);
        }
        self.announce(cx, replica);
    }

    /// Returns whether anything is unfinished.
    pub fn tick(&mut self, cx: &mut Context, replica: &mut Replica) -> bool {
        if replica.is_resting() {
            return self.learners.tick(cx, replica);
        }
        self.report_stall(cx, replica);
        self.complain_of_laggards(cx, replica);
        self.tick_peering(cx, replica)
            | self.tick_backups(cx, replica)
            | self.learners.tick(cx, replica)
            | self.admission.tick(cx)
            | !self.reclaimer.is_finished(cx)
    }

    pub fn refuse_all(&mut self, cx: &mut Context) {
        self.admission.refuse_all(cx);
        for receipt in self.in_flight.drain(..).filter_map(|entry| entry.receipt) {
            cx.refuse_as_stale(receipt);
        }
    }

    pub fn status(&self) -> Option<&GroupStatus> {
        self.status.as_ref()
    }

    fn is_active(&self, cx: &Context, replica: &Replica) -> bool {
        self.stale.is_empty() && replica.is_active(cx)
    }

    /// Once the group is active, every backup has said whether it does.
    fn needs_mending(&self, replica: &Replica) -> bool {
        replica.work.needs_mending() || self.backups.iter().any(|it| it.needs_mending)
    }

    fn has_damage(&self, replica: &Replica) -> bool {
        replica.work.has_damage() || self.backups.iter().any(|it| it.has_damage.is_some())
    }

    fn mark_stale(&mut self, node: NodeId) {
        if !self.stale.contains(&node) {
            self.stale.push(node);
        }
        self.backups.retain(|backup| backup.stream.node != node);
    }

    /// Tells the monitor of any change. An interval that is just peering is not worth a message.
    fn announce(&mut self, cx: &mut Context, replica: &Replica) {
        let active = self.is_active(cx, replica);
        let is_ready = !active
            && self.peering.is_settled()
            && self.peering.has_any_report()
            && self.stale.is_empty();
        let down = replica.acting.iter().filter(|it| is_ready && !cx.map().is_alive(**it)).count();
        let held_up = down > 0 || is_ready && self.peering.is_overdue(cx.now);
        let needs_mending = active && self.needs_mending(replica);
        let is_sound = active && replica.acting.is_full() && !needs_mending;
        let status = GroupStatus {
            group: replica.id,
            interval: replica.interval,
            active,
            held_up,
            wants_interval: replica.first_writes.is_refused(),
            sound: if held_up { self.peering.reporters() } else { Members::new() },
            stale: self.stale.clone(),
            copying: self.learners.copying(replica),
            needs_mending,
            has_damage: active && self.has_damage(replica),
            spare: if is_sound { cx.layout(replica.id).former_holders.clone() } else { Vec::new() },
        };
        let has_trouble =
            status.wants_interval || !status.stale.is_empty() || !status.copying.is_empty();
        let is_news = if self.has_told {
            self.status.as_ref() != Some(&status) || self.told_down != down
        } else if replica.interval == cx.layout(replica.id).planned_interval() {
            has_trouble || active || held_up
        } else {
            // A leave began it, and the monitor takes the group to be as it was.
            let is_stuck = !active
                && !replica.rest.is_waking()
                && cx.now - self.peering.began >= UNREPORTED_FOR;
            has_trouble
                || is_stuck
                || needs_mending
                || status.has_damage
                || !status.spare.is_empty()
        };
        if replica.is_resting() {
            // A new leader must hear of every group, so it is told when this one was last active.
            let interval = replica.last_active(cx);
            self.status = Some(GroupStatus { interval, active: true, ..status });
            return;
        }
        if is_news {
            cx.news.statuses.push(status.clone());
            (self.has_told, self.told_down) = (true, down);
        }
        if is_news || active && !self.has_told {
            self.status = Some(status);
        }
    }
}
