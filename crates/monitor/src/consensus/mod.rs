//! A log that the monitors agree on: TiKV's Raft, made safe against disks that go back in time.
//!
//! Raft assumes that a member never forgets. [`rejoin`] makes up for that, by deciding which of
//! Raft's messages get through; nothing inside the library is changed. Nothing here knows what the
//! entries mean.

mod addresses;
mod compaction;
mod delay;
mod disk;
mod election;
mod handover;
mod log;
mod membership;
mod origin;
mod pieces;
mod rejoin;
mod rejoining;
mod soundness;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use ballast_map::{Epoch, Format, Lineage, MonitorId, Time, Version, mix};
use ballast_wire::frame::Encoded;
use ballast_wire::{Mark, Marker};
use bytes::Bytes;
use protobuf::Message as _;
use raft::eraftpb::{ConfChange, Entry, EntryType, Message, MessageType};
use raft::{INVALID_ID, RawNode, StateRole};
use serde::{Deserialize, Serialize};

use crate::durable::{decode_message, encode_record};
use crate::forward::AdminMessage;
use crate::{Config, Save, Stored, StoredError};
use log::Log;
pub use log::{Fold, Folded};
use origin::Origin;

pub const TICK: Duration = Duration::from_millis(25);
const HEARTBEAT_TICKS: usize = 3;
/// A follower stands for election after between one and two times this much silence.
const ELECTION_TICKS: usize = 16;
const IN_FLIGHT: usize = 64;

#[derive(Serialize, Deserialize)]
struct Envelope {
    origin: Option<Origin>,
    lives: BTreeMap<MonitorId, u64>,
    /// Where the sender listens, for a monitor that has forgotten it.
    address: Option<SocketAddr>,
    fitness: handover::Fitness,
    version: Version,
    body: Body,
}

impl Encoded for Envelope {}

#[derive(Serialize, Deserialize)]
enum Body {
    Raft(Bytes),
    Ask {
        nonce: u64,
    },
    Report {
        nonce: u64,
        report: rejoin::Report,
        addresses: BTreeMap<MonitorId, SocketAddr>,
    },
    /// Tells a monitor that is behind on lives, or of another origin, of the latest.
    Hello,
    AdminMessage(AdminMessage),
    /// Of another envelope, which is too long to go whole.
    Piece(pieces::Piece),
}

pub enum Committed {
    /// Replaces the state.
    Snapshot(Bytes),
    /// With its index.
    Entry(u64, Bytes),
    /// This monitor still led after [`Consensus::confirm`] was called with this number, and every
    /// entry committed before then has been given out.
    Confirmed(u64),
}

pub struct Consensus {
    id: MonitorId,
    raft: RawNode<Log>,
    /// Of the messages that it sends.
    format: Format,
    /// The last entry that has been given out. A leader may be ahead of Raft's own count.
    applied: u64,
    disk: disk::Disk,
    meter: delay::Meter,
    handover: handover::Handover,
    /// With the mark of the last write that is durable.
    marker: Marker,
    was_behind_marker: bool,
    /// The mark of the write in flight.
    writing: Mark,
    /// The term, if any, in which this monitor was elected before it was sound.
    elected_unproved: u64,
    /// Those that an operator has given up on. Forgotten once there is a leader.
    lost: BTreeSet<MonitorId>,
    /// The monitors that the configuration names. It outlives the disk.
    configured: BTreeMap<MonitorId, SocketAddr>,
    /// Those that have been removed, though a configuration may still name them.
    retired: BTreeSet<MonitorId>,
    /// Those of another origin, which the log has warned of.
    strangers: BTreeSet<MonitorId>,
    /// When a monitor last showed the origin that this one has or follows.
    origin_heard: Time,
    /// It has heard of a restore that replaced its history.
    is_superseded: bool,
    may_found: bool,
    genesis: Bytes,
    addresses: BTreeMap<MonitorId, SocketAddr>,
    /// Those that are next dialled where the configuration says, rather than where the state does.
    dialled_as_configured: BTreeSet<MonitorId>,
    contacts: BTreeMap<MonitorId, membership::Contact>,
    /// Until this is over, Raft hears nothing and its clock stands still.
    rejoining: Option<rejoining::Rejoining>,
    /// The asking that goes on afterwards, while the floor is out of reach.
    reviewing: Option<rejoining::Rejoining>,
    has_life: bool,
    /// No log behind this one gets a vote.
    floor: (u64, u64),
    campaign_at: Time,
    seed: u64,
    ticks: u64,
    /// The entry that last changed them.
    members_changed_at: u64,
    /// An entry has been applied since the last change of members. Until then, the other monitors
    /// may not know that the change is committed.
    is_change_known: bool,
    confirmations: VecDeque<raft::ReadState>,
    committed: VecDeque<Committed>,
    outbox: VecDeque<(MonitorId, Bytes)>,
    pieces: pieces::Pieces,
}

fn start_raft(id: MonitorId, log: Log) -> RawNode<Log> {
    let config = raft::Config {
        election_tick: ELECTION_TICKS,
        heartbeat_tick: HEARTBEAT_TICKS,
        applied: log.base(),
        max_size_per_msg: pieces::MAX_WHOLE as u64 / 2,
        max_inflight_msgs: IN_FLIGHT,
        check_quorum: true,
        pre_vote: true,
        ..raft::Config::new(id.0)
    };
    let quiet = slog::Logger::root(slog::Discard, slog::o!());
    RawNode::new(&config, log, &quiet).expect("a monitor's id is not zero")
}

/// The disk of the first monitor of a cluster that is restored to `state`, in `epoch`.
pub fn restored_disk(config: &Config, epoch: Epoch, state: Bytes) -> Stored {
    let (mut log, mut stored) = (Log::default(), Stored::default());
    log.promises.origin = Some(Origin { restored_at: epoch, nonce: seed_of(config) });
    log.install(log::first_snapshot(config.monitors.keys().copied(), state));
    stored.apply(log.take_save());
    stored
}

fn seed_of(config: &Config) -> u64 {
    u64::from_le_bytes(*config.seed.last_chunk().expect("the seed is long"))
}

impl Consensus {
    /// `genesis` is the state to start from, should this monitor come to found a cluster.
    pub fn new(
        config: &Config,
        stored: Stored,
        genesis: Bytes,
        now: Time,
    ) -> Result<Self, StoredError> {
        let log = Log::load(stored)?;
        let snapshot = (log.base() > 0).then(|| Committed::Snapshot(log.state().clone()));
        let configured: BTreeMap<_, _> =
            config.monitors.iter().map(|(id, it)| (*id, it.address)).collect();
        let seed = seed_of(config);
        let mark = log.promises.mark(config.id);
        let lineage = config.marker.and_then(|marker| marker.vouches_for(mark));
        let mut consensus = Self {
            id: config.id,
            applied: log.base(),
            raft: start_raft(config.id, log),
            format: Format::default(),
            disk: disk::Disk::default(),
            meter: delay::Meter::default(),
            handover: handover::Handover::default(),
            marker: Marker { lineage: lineage.unwrap_or(Lineage(seed)), mark },
            was_behind_marker: config.marker.is_some() && lineage.is_none(),
            writing: mark,
            elected_unproved: 0,
            lost: BTreeSet::new(),
            addresses: configured.clone(),
            dialled_as_configured: configured.keys().copied().collect(),
            configured,
            retired: BTreeSet::new(),
            strangers: BTreeSet::new(),
            origin_heard: now,
            is_superseded: false,
            may_found: !config.founding.awaits_order,
            genesis,
            contacts: BTreeMap::new(),
            rejoining: None,
            reviewing: None,
            has_life: false,
            floor: (0, 0),
            campaign_at: Time::NEVER,
            seed: seed ^ mix(config.id.0),
            ticks: 0,
            members_changed_at: 0,
            is_change_known: false,
            confirmations: VecDeque::new(),
            committed: snapshot.into_iter().collect(),
            outbox: VecDeque::new(),
            pieces: pieces::Pieces::default(),
        };
        consensus.begin_rejoining(now);
        Ok(consensus)
    }

    pub fn leader(&self) -> Option<MonitorId> {
        Some(MonitorId(self.raft.raft.leader_id)).filter(|id| id.0 != INVALID_ID)
    }

    /// The term in which this monitor leads, once it has applied all that its forerunners committed.
    pub fn leading_term(&self) -> Option<u64> {
        let raft = &self.raft.raft;
        (raft.state == StateRole::Leader && raft.apply_to_current_term()).then_some(raft.term)
    }

    pub fn is_caught_up(&self) -> bool {
        self.rejoining.is_none()
            && self.last_entry() >= self.floor.max((1, 1))
            && self.raft.raft.raft_log.applied >= self.raft.store().base()
    }

    /// Whether everything that was proposed has been applied.
    pub fn is_idle(&self) -> bool {
        let raft = &self.raft.raft;
        self.applied == raft.raft_log.last_index() && raft.lead_transferee.is_none()
    }

    pub fn log_bytes(&self) -> usize {
        self.raft.store().bytes()
    }

    /// The state names this format.
    pub fn use_format(&mut self, format: Format) {
        self.format = format;
    }

    pub fn learn_addresses(&mut self, addresses: &BTreeMap<MonitorId, SocketAddr>) {
        self.addresses.extend(addresses);
    }

    /// What others say of an address counts only if there is nothing better.
    fn hear_addresses(&mut self, addresses: impl IntoIterator<Item = (MonitorId, SocketAddr)>) {
        for (id, address) in addresses {
            self.addresses.entry(id).or_insert(address);
        }
    }

    pub fn set_configured(&mut self, monitors: BTreeMap<MonitorId, SocketAddr>) {
        self.hear_addresses(monitors.clone());
        self.configured = monitors;
    }

    /// Monitors that were removed are not waited for, though the configuration may still name them.
    pub fn learn_removed(&mut self, removed: &BTreeSet<MonitorId>) {
        self.retired.extend(removed);
    }

    /// A proposal may be lost without a word.
    pub fn propose(&mut self, entry: Bytes) {
        self.raft.propose(Vec::new(), entry.into()).ok();
    }

    pub fn confirm(&mut self, number: u64) {
        self.raft.read_index(number.to_le_bytes().to_vec());
    }

    pub fn send_admin_message(&mut self, to: MonitorId, admin_message: AdminMessage) {
        self.send(to, Body::AdminMessage(admin_message));
    }

    pub fn handle_message(
        &mut self,
        now: Time,
        from: MonitorId,
        bytes: &[u8],
    ) -> Option<AdminMessage> {
        self.handle_envelope(now, from, bytes, Bytes::new())
    }

    fn handle_envelope(
        &mut self,
        now: Time,
        from: MonitorId,
        bytes: &[u8],
        attachment: Bytes,
    ) -> Option<AdminMessage> {
        let Envelope { origin, lives, address, fitness, version, body } = decode_message(bytes)
            .inspect_err(
                |error| tracing::warn!(%from, %error, "cannot read another monitor's message"),
            )
            .ok()?;
        self.hear_addresses(address.map(|address| (from, address)));
        if !self.admit(now, from, origin) {
            if !matches!(body, Body::Hello) {
                self.send(from, Body::Hello);
            }
            return None;
        }
        self.lost.remove(&from);
        self.handover.hear(now, from, fitness);
        self.learn_lives(now, &lives);
        let is_current = |id| lives.get(&id).copied().unwrap_or(0) == self.life_of(id);
        let (knows_itself, knows_me) = (is_current(from), is_current(self.id));
        let contact = |rejoining| membership::Contact { heard: now, rejoining, fitness, version };
        match body {
            Body::Raft(_) if self.rejoining.is_some() => {}
            Body::Raft(_) if !(knows_itself && knows_me) => self.send(from, Body::Hello),
            Body::Raft(bytes) => {
                self.contacts.insert(from, contact(false));
                let mut message = Message::parse_from_carllerche_bytes(&bytes).ok()?;
                if !attachment.is_empty() {
                    message.mut_snapshot().data = attachment;
                }
                if message.msg_type == MessageType::MsgRequestPreVote {
                    let its_last = (message.log_term, message.index);
                    self.handle_candidate(now, its_last);
                    if self.stands_instead(now, from, its_last) {
                        return None;
                    }
                }
                self.step(from, message);
            }
            Body::Ask { nonce } => {
                self.contacts.insert(from, contact(true));
                self.collect();
                let report = self.report();
                let addresses = self.addresses_for(&report);
                self.send_when_saved(from, Body::Report { nonce, report, addresses });
            }
            Body::Report { nonce, report, addresses } if knows_itself => {
                self.hear_addresses(addresses);
                self.handle_report(from, nonce, report)
            }
            Body::Report { .. } | Body::Hello => {}
            Body::AdminMessage(admin_message) => return Some(admin_message),
            Body::Piece(piece) => {
                let (envelope, attachment) = self.pieces.handle(now, from, piece)?;
                return self.handle_envelope(now, from, &envelope, attachment);
            }
        }
        None
    }

    fn step(&mut self, from: MonitorId, message: Message) {
        let is_allowed = match message.msg_type {
            MessageType::MsgRequestVote | MessageType::MsgRequestPreVote => {
                (message.log_term, message.index) >= self.floor
            }
            MessageType::MsgTimeoutNow => self.is_caught_up(),
            _ => true,
        };
        if is_allowed && message.from == from.0 {
            self.raft.step(message).ok();
        }
    }

    /// Takes in whatever Raft has to save, send or apply.
    pub fn collect(&mut self) {
        while self.raft.has_ready() {
            let mut ready = self.raft.ready();
            if !ready.snapshot().is_empty() {
                self.committed.push_back(Committed::Snapshot(ready.snapshot().data.clone()));
                self.is_change_known = false;
                self.applied = ready.snapshot().get_metadata().index;
                self.raft.mut_store().install(ready.snapshot().clone());
            }
            let log = self.raft.mut_store();
            log.append(ready.take_entries());
            if let Some(hard) = ready.hs() {
                log.promise(|promises| (promises.term, promises.vote) = (hard.term, hard.vote));
            }
            self.confirmations.extend(ready.take_read_states());
            ready.take_messages().into_iter().for_each(|message| self.send_raft(message, false));
            for message in ready.take_persisted_messages() {
                // It promises nothing, and must not look like silence when the disk is slow.
                let is_promise = message.msg_type != MessageType::MsgHeartbeatResponse;
                self.send_raft(message, is_promise);
            }
            let (number, entries) = (ready.number(), ready.take_committed_entries());
            self.raft.advance_append_async(ready);
            entries.into_iter().for_each(|entry| self.commit(entry));
            match self.disk.waiting(self.raft.store().is_saved()) {
                Some(waiting) => waiting.ready = number,
                None => self.raft.on_persist_ready(number),
            }
        }
        self.apply_ahead();
    }

    /// Raft gives out an entry only once this monitor's own disk has it. But a committed entry is
    /// on a majority of disks already, so the leader does not wait, except for a change of members.
    fn apply_ahead(&mut self) {
        let (raft, log) = (&self.raft.raft, self.raft.store());
        // A snapshot is made only while the two counts agree.
        if raft.state != StateRole::Leader || self.have_members_changed() || log.is_overlong() {
            return;
        }
        while self.applied < raft.raft_log.committed {
            let entry = log.entry(self.applied + 1);
            if entry.entry_type != EntryType::EntryNormal {
                return;
            }
            self.applied = entry.index;
            if !entry.data.is_empty() {
                self.is_change_known = true;
                self.committed.push_back(Committed::Entry(entry.index, entry.data.clone()));
            }
        }
    }

    fn commit(&mut self, entry: Entry) {
        if entry.entry_type == EntryType::EntryConfChange {
            let change = ConfChange::parse_from_bytes(&entry.data).expect("a monitor proposed it");
            self.is_change_known = false;
            if self.raft.apply_conf_change(&change).is_ok() {
                self.members_changed_at = entry.index;
            }
            // It was elected before it had applied its own removal. The library would lead on.
            let raft = &mut self.raft.raft;
            if raft.state == StateRole::Leader && !raft.promotable() {
                raft.become_follower(raft.term, INVALID_ID);
            }
        } else if !entry.data.is_empty() && entry.index > self.applied {
            self.is_change_known = true;
            self.committed.push_back(Committed::Entry(entry.index, entry.data));
        }
        self.applied = self.applied.max(entry.index);
        self.raft.advance_apply_to(entry.index);
    }

    pub fn has_commit_to_announce(&mut self) -> bool {
        self.collect();
        !self.committed.is_empty() && !self.outbox.is_empty()
    }

    /// Whether more is waiting that Raft has already given out.
    pub fn has_more_committed(&self) -> bool {
        !self.committed.is_empty()
    }

    pub fn poll_committed(&mut self, now: Time) -> Option<Committed> {
        if self.committed.is_empty() {
            self.try_to_rejoin(now);
            self.collect();
        }
        self.committed.pop_front().or_else(|| {
            let read = self.confirmations.pop_front_if(|read| read.index <= self.applied)?;
            Some(Committed::Confirmed(u64::from_le_bytes(read.request_ctx.try_into().ok()?)))
        })
    }

    /// The monitor's thread has used this much processor time.
    pub fn handle_cpu_time(&mut self, used: Duration) {
        self.meter.set_work(used);
    }

    pub fn poll_save(&mut self, now: Time) -> Option<Save> {
        if self.disk.is_busy() || self.raft.store().is_saved() {
            return None;
        }
        self.disk.begin_write();
        self.meter.begin_write(now);
        let save = self.raft.mut_store().take_save();
        self.writing = self.raft.store().promises.mark(self.id);
        Some(save)
    }

    pub fn handle_saved(&mut self, now: Time) {
        self.meter.end_write(now);
        let waiting = self.disk.end_write();
        self.marker.mark = self.writing;
        self.outbox.extend(waiting.messages);
        self.raft.on_persist_ready(waiting.ready);
        // Raft counts a snapshot as applied only when told, and cannot stand for election before.
        let (base, log) = (self.raft.store().base(), &self.raft.raft.raft_log);
        if log.applied < base && base <= log.persisted {
            self.raft.advance_apply_to(base);
        }
    }

    pub fn poll_transmit(&mut self) -> Option<(MonitorId, Bytes)> {
        while let Some((to, message)) = self.outbox.pop_front() {
            if message.len() <= pieces::MAX_WHOLE {
                return Some((to, message));
            }
            let transfer = self.random();
            self.pieces.send(to, transfer, message, Bytes::new());
        }
        let (to, piece) = self.pieces.poll_transmit()?;
        Some((to, self.envelop(Body::Piece(piece))))
    }

    fn send_raft(&mut self, mut message: Message, is_promise: bool) {
        let to = MonitorId(message.to);
        // Even copying a large state into an envelope would hold up the heartbeats.
        let is_long = !is_promise && message.get_snapshot().data.len() > pieces::MAX_WHOLE;
        let state = is_long.then(|| std::mem::take(&mut message.mut_snapshot().data));
        let body = Body::Raft(message.write_to_bytes().expect("Raft's types serialize").into());
        match state {
            Some(state) => {
                let (transfer, envelope) = (self.random(), self.envelop(body));
                self.pieces.send(to, transfer, envelope, state);
            }
            None if is_promise => self.send_when_saved(to, body),
            None => self.send(to, body),
        }
    }

    /// Every message names this monitor's life. If others heard of one that the disk then lacked, they
    /// would tell the next process that it had gone back.
    fn send(&mut self, to: MonitorId, body: Body) {
        if self.life_of(self.id) > self.marker.mark.incarnation.0 {
            return self.send_when_saved(to, body);
        }
        self.outbox.push_back((to, self.envelop(body)));
    }

    fn send_when_saved(&mut self, to: MonitorId, body: Body) {
        let message = (to, self.envelop(body));
        match self.disk.waiting(self.raft.store().is_saved()) {
            Some(waiting) => waiting.hold(message),
            None => self.outbox.push_back(message),
        }
    }

    fn envelop(&self, body: Body) -> Bytes {
        let (lives, address) = (self.lives().clone(), self.address_of(self.id));
        encode_record(
            self.format,
            &Envelope {
                origin: self.origin(),
                lives,
                address,
                fitness: self.handover.fitness,
                version: Version::THIS,
                body,
            },
        )
    }

    fn last_entry(&self) -> (u64, u64) {
        let log = &self.raft.raft.raft_log;
        (log.last_term(), log.last_index())
    }

    fn random(&mut self) -> u64 {
        self.seed = mix(self.seed.wrapping_add(1));
        self.seed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It also carries the admin API's requests and replies.
    #[test]
    fn what_monitors_tell_each_other_is_pinned() {
        crate::pinned::pin_record::<Envelope>("envelope");
    }
}
