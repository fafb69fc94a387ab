//! The node's life as the monitor sees it: booting, heartbeats and leaving.
//!
//! A node answers nothing until it holds a map that names its new incarnation. Every group that it
//! acts in has begun an interval by then, so nothing that it said or forgot in an earlier life counts.

use std::mem::take;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{ChunkKey, Epoch, GroupId, Lineage, NodeState, PoolId, Time, Version};
use ballast_store::{OtherKey, Ticket};
use ballast_wire::control::{
    Boot, DiskAge, FromNode, Heartbeat, Rejection, RoomReport, Stall, ToNode,
};
use ballast_wire::layers::CensusAnswer;
use ballast_wire::old_disks::Reach;
use ballast_wire::{ChecksumKey, CopyState, Mark, Marker, Position, Requests};

use crate::config::Config;
use crate::context::Context;
use crate::group::{Groups, remnant_of};
use crate::news::News;
use crate::notary::Notary;

const HEARTBEAT: Duration = Duration::from_millis(250);
/// Statuses are sent as they change. This mends the loss of one.
const FULL_REPORT: Duration = Duration::from_secs(3);
/// A heartbeat goes early to ask for quotas, or to say that a block is lost or regained, but no sooner
/// than this after the last that went early.
const EARLY_HEARTBEAT: Duration = Duration::from_millis(20);

pub(crate) struct Session {
    config: Config,
    lineage: Lineage,
    stage: Stage,
    leaving: bool,
    rejection: Option<Rejection>,
    inquiry: u64,
    /// The number of the pool that it names, once the leader has given it that.
    pool: Option<PoolId>,
    notary: Notary,
    /// The leader's term, and whether the disk was faulty, at the last heartbeat.
    last_told: (Option<u64>, bool),
    next_heartbeat: Time,
    next_report: Time,
    next_stalls: Time,
    next_early: Time,
    /// The blocks that the last heartbeat called lost.
    told_lost: Vec<(ChunkKey, u16)>,
    /// The last [`RoomReport::sizes`] that was not empty.
    told_sizes: Vec<(GroupId, u32)>,
}

#[derive(Clone, Copy)]
enum Stage {
    Booting,
    /// Waiting for the map that names the incarnation.
    Welcomed(ChecksumKey, DiskAge, Epoch),
    /// Waiting for the incarnation, and what we now know about the disk, to be durable.
    Recording(Ticket),
    Serving,
    /// It has stopped for good, and the disk says so once the ticket is durable.
    Stopping(Ticket),
    Ended,
}

impl Session {
    pub fn new(config: Config, lineage: Lineage) -> Self {
        Self {
            config,
            lineage,
            stage: Stage::Booting,
            leaving: false,
            rejection: None,
            inquiry: 0,
            pool: None,
            notary: Notary::default(),
            last_told: (None, false),
            next_heartbeat: Time(0),
            next_report: Time(0),
            next_stalls: Time(0),
            next_early: Time(0),
            told_lost: Vec::new(),
            told_sizes: Vec::new(),
        }
    }

    /// For a disk that has come as far as `mark`. One that has convicted it stays until the disk has the verdict.
    pub fn marker(&self, mark: Mark) -> Marker {
        let standing = self
            .conviction()
            .filter(|it| mark.incarnation <= it.mark.incarnation && !self.has_recorded_boot());
        let standing = standing.and_then(|it| it.if_ahead_of(Mark::default()));
        standing.unwrap_or(Marker { lineage: self.lineage, mark })
    }

    /// The marker that the disk was found to be behind.
    fn conviction(&self) -> Option<Marker> {
        self.config.marker.filter(|it| it.lineage != self.lineage)
    }

    fn has_recorded_boot(&self) -> bool {
        matches!(self.stage, Stage::Serving | Stage::Stopping(_))
    }

    pub fn is_serving(&self) -> bool {
        matches!(self.stage, Stage::Serving)
    }

    pub fn rejection(&self) -> Option<Rejection> {
        self.rejection
    }

    pub fn next_heartbeat(&self) -> Time {
        self.next_heartbeat
    }

    pub fn leave(&mut self) {
        self.leaving = true;
    }

    pub fn stop_cleanly(&mut self, cx: &mut Context, groups: &mut Groups) {
        if self.is_serving() {
            groups.clear(cx);
            self.stage = Stage::Stopping(cx.store.record_clean_stop());
        }
    }

    pub fn is_stopping(&self, cx: &Context) -> bool {
        matches!(self.stage, Stage::Stopping(ticket) if cx.store.durable() < ticket)
    }

    /// Ends the session if the map names a later incarnation of this node, or no longer names it.
    pub fn is_ended(&mut self, cx: &Context) -> bool {
        let reason = match (self.stage, cx.map().nodes.get(&cx.id)) {
            (Stage::Ended, _) => return true,
            (Stage::Booting, _) => return false,
            (Stage::Welcomed(.., epoch), None) if cx.map().epoch < epoch => return false,
            (_, Some(info)) if info.incarnation <= cx.incarnation => return false,
            (_, Some(_)) => Rejection::Superseded,
            (_, None) => Rejection::Removed,
        };
        (self.stage, self.rejection) = (Stage::Ended, Some(reason));
        true
    }

    pub fn handle(&mut self, cx: &mut Context, groups: &mut Groups, message: ToNode) {
        match message {
            ToNode::Welcome {
                nonce,
                incarnation,
                epoch,
                disk,
                unbroken_since,
                key,
                checksum_key,
                scrubbed,
                writers,
                proofs,
            } if self.awaits(nonce) => {
                cx.writers.expect(&writers, proofs);
                cx.repairs.scrub.resume(scrubbed);
                (cx.incarnation, cx.unbroken_since) = (incarnation, unbroken_since);
                cx.pass_key = key;
                self.stage = Stage::Welcomed(checksum_key, disk, epoch);
            }
            ToNode::Rejected { nonce, reason } if self.awaits(nonce) => {
                self.rejection = Some(reason)
            }
            ToNode::InPool { nonce, pool } if self.awaits(nonce) && self.pool != Some(pool) => {
                (self.pool, self.rejection, self.next_heartbeat) = (Some(pool), None, cx.now)
            }
            ToNode::InPool { .. } => {}
            ToNode::Welcome { .. } | ToNode::Rejected { .. } | ToNode::MayOpen { .. } => {}
            ToNode::Inquire { inquiry } => (self.inquiry, self.next_heartbeat) = (inquiry, cx.now),
            ToNode::Quotas(quotas) => {
                quotas
                    .into_iter()
                    .for_each(|(wanted, segments)| cx.quotas.hear(cx.now, wanted, segments));
            }
            ToNode::AskRemnants(groups) if self.is_serving() => {
                let all = groups.into_iter().map(|id| (id, remnant_of(cx, id)));
                let (incarnation, remnants) = (cx.incarnation, all.collect());
                cx.tell_monitor(FromNode::Remnants { incarnation, remnants });
            }
            ToNode::AskRemnants(_) => {}
            ToNode::SendOriginal(original) => {
                let key = ballast_map::ChunkKey::new(original.ancestor, original.lost.index);
                if let Some(group) = groups.stir(key.group(cx.store.group_bits())) {
                    group.read_original(cx, original);
                }
            }
            ToNode::AskReceipt(epoch) => self.notary.handle_question(epoch),
            ToNode::ReportGroups => self.next_report = cx.now,
            ToNode::Census(census) if census.epoch > cx.map().epoch => {
                cx.feed.want(cx.now, census.epoch, cx.feed.monitor());
            }
            ToNode::Census(census) => {
                for &id in &census.groups {
                    groups.stir(id).into_iter().for_each(|group| group.handle_census(cx, &census));
                }
            }
            ToNode::Accept(order) if self.is_serving() => {
                let group = groups.stir(cx.map().group_of(order.key));
                group.into_iter().for_each(|group| group.accept(cx, order, None));
            }
            ToNode::AcceptForClone(order, sight) if self.is_serving() => {
                if let Some(group) = groups.stir(cx.map().group_of(order.key)) {
                    group.accept(cx, order, Some(sight));
                }
            }
            ToNode::Accept(_) | ToNode::AcceptForClone(..) => {}
            ToNode::Salvage { group, interval } => {
                groups.stir(group).into_iter().for_each(|group| group.salvage(cx, interval))
            }
            ToNode::ProbeDisk { number } if self.is_serving() => {
                cx.health.begin_probe(cx.now, &mut cx.store, number);
                let (map, id) = (cx.feed.map(), cx.id);
                if map.is_lagging(id) && map.state_of(id) == NodeState::Up {
                    cx.health.examine(
                        cx.now,
                        |turn| groups.peers_in_turn(map, id, turn),
                        &mut cx.out,
                    );
                }
            }
            ToNode::ProbeDisk { .. } => {}
            ToNode::MayReturn { touched } => cx.health.release(touched),
        }
    }

    /// Returns true as the node begins to serve.
    pub fn advance(&mut self, cx: &mut Context) -> bool {
        let named = |cx: &Context| cx.map().nodes.get(&cx.id).map(|info| info.incarnation);
        match self.stage {
            Stage::Welcomed(checksum_key, age, _) if named(cx) == Some(cx.incarnation) => {
                let pool = cx.map().pool_of(cx.id);
                if cx.store.groups().map(GroupId::pool).chain(self.pool).any(|it| it != pool) {
                    (self.stage, self.rejection) = (Stage::Ended, Some(Rejection::OtherPool));
                    return false;
                }
                // A store only ever splits, so it would put chunks in other groups than the map does.
                if pool != PoolId::DEFAULT && cx.store.group_bits() > cx.map().group_bits(pool) {
                    (self.stage, self.rejection) = (Stage::Ended, Some(Rejection::ForgottenPool));
                    return false;
                }
                // An older program must refuse the disk before it holds anything of the new format.
                let format = cx.map().settings.format;
                cx.store.use_format(format);
                if cx.store.format_in_use() < format {
                    return false;
                }
                match cx.store.adopt_checksum_key(checksum_key) {
                    Ok(()) => {
                        self.stage = Stage::Recording(record_boot(cx, age, &self.config.reaches))
                    }
                    Err(OtherKey) => {
                        (self.stage, self.rejection) =
                            (Stage::Ended, Some(Rejection::OtherFounding))
                    }
                }
            }
            Stage::Welcomed(..) => _ = self.is_ended(cx),
            Stage::Recording(ticket) if cx.store.durable() >= ticket => {
                let recorded = cx.store.mark().incarnation;
                assert_eq!(recorded, cx.incarnation, "a life is on the disk before it serves");
                tracing::info!(incarnation = %cx.incarnation, "serving");
                (self.stage, self.next_heartbeat) = (Stage::Serving, cx.now);
                return true;
            }
            Stage::Serving => self.notary.advance(cx),
            _ => {}
        }
        false
    }

    /// Returns whether anything is unfinished.
    pub fn tick(&mut self, cx: &mut Context, groups: &Groups) -> bool {
        if self.leaving && self.is_serving() {
            cx.tell_monitor(FromNode::Leaving { incarnation: cx.incarnation });
        }
        self.flush(cx, groups);
        self.leaving
    }

    /// Sends what is due.
    pub fn flush(&mut self, cx: &mut Context, groups: &Groups) {
        let told = (cx.feed.term(), cx.store.is_faulty());
        if told != self.last_told {
            (self.last_told, self.next_heartbeat, self.next_report) = (told, cx.now, cx.now);
        }
        let is_regained = |&(key, block): &(ChunkKey, u16)| !groups.is_lost(cx, key, block);
        if cx.now >= self.next_early
            && (cx.news.has_lost_block
                || cx.quotas.has_questions()
                || self.told_lost.iter().any(is_regained))
        {
            self.told_lost.clear();
            cx.news.has_lost_block = false;
            (self.next_heartbeat, self.next_early) = (cx.now, cx.now + EARLY_HEARTBEAT);
        }
        if cx.now >= self.next_report {
            self.told_sizes.clear();
        }
        if cx.now >= self.next_heartbeat {
            cx.feed.ride_along(cx.now, &mut cx.out);
            self.next_heartbeat = cx.now + HEARTBEAT;
            match self.stage {
                Stage::Booting => self.ask_to_boot(cx),
                Stage::Stopping(_) | Stage::Ended => {}
                _ => {
                    let heartbeat = self.heartbeat(cx, groups);
                    cx.tell_monitor(FromNode::Heartbeat(heartbeat));
                    report_reclaimed(cx, groups);
                    self.report_stalls(cx, groups);
                }
            }
        }
        while let Some(((token, group_bits), groups)) = cx.news.censuses.pop_first() {
            cx.tell_monitor(FromNode::Census(CensusAnswer { token, group_bits, groups }));
        }
        if cx.now >= self.next_report {
            self.next_report = cx.now + FULL_REPORT;
            cx.news.statuses = groups.iter().filter_map(|group| group.status()).collect();
        }
        if cx.now >= cx.news.due() {
            tell_news(cx);
        }
    }

    fn report_stalls(&mut self, cx: &mut Context, groups: &Groups) {
        if cx.now >= self.next_stalls {
            self.next_stalls = cx.now + Stall::REPEAT;
            let stalls = groups.iter().flat_map(|group| group.stalls(cx));
            let stalls = stalls.take(Stall::MAX_IN_REPORT).collect();
            tell_any(cx, FromNode::Stalls, stalls);
        }
    }

    fn awaits(&self, nonce: u64) -> bool {
        matches!(self.stage, Stage::Booting) && nonce == self.config.nonce
    }

    fn ask_to_boot(&self, cx: &mut Context) {
        if let Some(name) = self.config.pool.clone() {
            cx.tell_monitor(FromNode::AskForPool { nonce: self.config.nonce, name });
        }
        if self.config.pool.is_none() || self.pool.is_some() {
            cx.tell_monitor(FromNode::Boot(self.boot(cx)));
        }
    }

    fn boot(&self, cx: &Context) -> Boot {
        let Config { name, host, rack, address, nonce, drive, .. } = self.config.clone();
        Boot {
            nonce,
            inquiry: self.inquiry,
            name,
            host,
            rack,
            address,
            disk: cx.store.label().disk,
            capacity_segments: cx.store.capacity_segments(),
            mark: cx.store.mark(),
            lineage: self.lineage,
            behind_marker: self.conviction().is_some(),
            was_clean: cx.store.was_stopped_cleanly(),
            latest_interval: cx.store.latest_interval(),
            damaged: cx.store.was_damaged(),
            version: Version::THIS,
            drive: drive.into(),
            machine_addresses: self.config.machine_addresses.clone(),
        }
    }

    fn room_report(&mut self, cx: &mut Context, groups: &Groups) -> RoomReport {
        let mut sizes: Vec<_> =
            groups.iter().filter_map(|it| Some((it.replica.id, it.size_if_led(cx)?))).collect();
        let quotas_wanted = cx.quotas.take_questions(cx.now, cx.feed.map(), &sizes);
        if sizes == self.told_sizes {
            sizes.clear();
        } else {
            self.told_sizes.clone_from(&sizes);
        }
        RoomReport { sizes, quotas_wanted }
    }

    fn heartbeat(&mut self, cx: &mut Context, groups: &Groups) -> Heartbeat {
        let room = self.room_report(cx, groups);
        self.told_lost = groups.some_lost_blocks(cx, Heartbeat::MAX_LOST_BLOCKS);
        Heartbeat {
            incarnation: cx.incarnation,
            inquiry: self.inquiry,
            mark: cx.store.mark(),
            epoch: cx.map().epoch,
            used_segments: cx.store.taken_segments(),
            latest_volume: cx.store.latest_volume(),
            faulty: cx.store.is_faulty(),
            lacks_space: cx.store.lacks_space(),
            bytes_copied: cx.repairs.bytes_copied,
            bytes_to_copy: cx
                .repairs
                .bytes_to_copy(groups.iter().map(|it| it.replica.work.chunks_to_catch_up()).sum()),
            vitals: cx.health.poll_vitals(cx.now),
            scrub: cx.repairs.scrub.status(groups.scrub_part(cx)),
            lost_blocks: self.told_lost.clone(),
            users: cx.scheduler.users(cx.now),
            room: (room != RoomReport::default()).then(|| Box::new(room)),
            roomless_groups: groups
                .iter()
                .filter(|it| it.replica.work.lacks_room())
                .count()
                .clamped(),
            stuck: groups
                .iter()
                .filter(|it| it.replica.work.is_stuck() || it.replica.awaits_holder(cx))
                .map(|it| it.replica.id)
                .collect(),
        }
    }
}

/// The incarnation goes last. A crash before it leaves the disk's mark low, and so the monitor
/// gives the same judgement again.
fn record_boot(cx: &mut Context, age: DiskAge, reaches: &[Reach]) -> Ticket {
    cx.store.keep_signature(cx.feed.signature());
    let bits = cx.map().group_bits_on(cx.id);
    if bits > cx.store.group_bits() {
        // The split may be among the records that were lost, and later positions are then one child's alone.
        for group in Vec::from_iter(cx.store.groups().filter(|_| cx.store.was_damaged())) {
            if cx.store.log(group).is_some_and(|log| log.state == CopyState::Unfinished) {
                cx.store.reset(group, CopyState::Unfinished, Position::ZERO, Requests::default());
            }
        }
        cx.store.split(bits);
    }
    if age != DiskAge::Current {
        tracing::warn!(?age, "this disk's copies must be caught up before they are used");
        for group in cx.groups_of_pool() {
            match cx.store.log(group).map(|log| log.state) {
                Some(CopyState::Complete) => drop(cx.store.set_state(group, CopyState::Incomplete)),
                None if cx.layout(group).acting.contains(&cx.id) => {
                    cx.store.reset(group, CopyState::Blank, Position::ZERO, Requests::default());
                }
                _ => {}
            }
        }
        reaches.iter().for_each(|reach| note_reach(cx, *reach));
    }
    cx.store.set_incarnation(cx.incarnation)
}

/// A stale copy can show up any other that lacks what it once had, in each group that its own has split into.
fn note_reach(cx: &mut Context, Reach { group, group_bits, position }: Reach) {
    let (pool, bits) = (cx.map().pool_of(cx.id), cx.map().group_bits_on(cx.id));
    // It is of a history that was given up when the whole cluster was put back to a copy.
    if position.interval >= cx.map().epoch || group_bits > bits || group.pool() != pool {
        return;
    }
    for child in group.children(group_bits, bits) {
        if cx.store.log(child).is_none() && cx.layout(child).involves(cx.id) {
            cx.store.reset(child, CopyState::Blank, Position::ZERO, Requests::default());
        }
        cx.store.note_reach(child, position);
    }
}

fn report_reclaimed(cx: &mut Context, groups: &Groups) {
    if !cx.map().reclaim.plans.is_empty() {
        let groups = groups.iter().filter_map(|it| Some((it.replica.id, it.left_to_reclaim(cx)?)));
        let groups = groups.collect();
        cx.tell_monitor(FromNode::Reclaimed { round: cx.map().reclaim.round, groups });
    }
}

fn tell_news(cx: &mut Context) {
    let News { statuses, promotions, complaints, allowance, .. } = &mut cx.news;
    allowance.spend(cx.now, cx.feed.map());
    let (complaints, statuses, promotions) =
        (complaints.take_digest(), take(statuses), take(promotions));
    if !complaints.is_empty() {
        cx.feed.check_leader(cx.now, &mut cx.out);
    }
    tell_any(cx, FromNode::Complaints, complaints);
    tell_any(cx, FromNode::Groups, statuses);
    tell_any(cx, FromNode::Promote, promotions);
}

fn tell_any<T>(cx: &mut Context, kind: fn(Vec<T>) -> FromNode, items: Vec<T>) {
    if !items.is_empty() {
        cx.tell_monitor(kind(items));
    }
}
