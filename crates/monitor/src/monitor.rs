//! One monitor: feeds the log to the state, and while it leads, the world to the log.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use ballast_map::{Delta, Epoch, Format, Map, MonitorId, NodeId, Peer, Time};
use ballast_wire::control::FromNode;
use ballast_wire::{Machine, MapMessage, Marker, Message, Outbox, Ring, Signer};

use crate::admin::{Answer, Error, Key, MonitorInfo, MonitorState, Order, Reply, Request};
use crate::announcement::{Announcement, fresh_start};
use crate::applier::{Applied, Applier, decode_backup, encode_state};
use crate::consensus::{self, Committed, Consensus, TICK};
use crate::durable::encode_record;
use crate::forward::{AdminMessage, Forwarder};
use crate::front::{Dispatch, Front, Intake, Standing};
use crate::fronts::Fronts;
use crate::leader::{Leader, World};
use crate::long_entry::{LongEntry, is_long};
use crate::outflow::Outflow;
use crate::referred::Referred;
use crate::seekers::Seekers;
use crate::shadow::{Finished, Job, Shadow};
use crate::share::Shares;
use crate::state::{Proposal, State};
use crate::{Config, Save, Stored, StoredError};

/// How often a monitor asks for its name or its address, for as long as the state has another.
const CLAIM_INTERVAL: Duration = Duration::from_secs(5);
/// So many bytes of entries take about a tick to apply. A monitor that has just started has seconds' worth.
const APPLIED_IN_A_TURN: usize = 128 << 10;

/// The thread that orders a monitor's work: its part in the consensus, the state that is agreed, and
/// while it leads, the decisions. Its own links are those to the other monitors.
pub struct Sequencer {
    id: MonitorId,
    /// The name in its certificate and the address that it listens at, if the configuration gives them.
    own: Option<MonitorInfo>,
    unix_ms_at_zero: u64,
    awaits_node: bool,
    consensus: Consensus,
    state: State,
    applier: Applier,
    shadow: Shadow,
    /// Nothing later is applied before it.
    long_entry: Option<LongEntry>,
    signer: Signer,
    history: Ring,
    /// Those who keep a quiet link to this monitor, to hear if it is elected.
    standbys: BTreeSet<Peer>,
    leader: Option<Leader>,
    forwarder: Forwarder,
    seekers: Seekers,
    /// For what other monitors pass on. The fronts charge for the rest.
    shares: Shares,
    fronts: Fronts,
    /// When the leader's timers fell due, while they wait for the fronts.
    timers_due: Option<Time>,
    next_tick: Time,
    next_claim: Time,
    /// A node or gateway has had a map, so an order to found the cluster is a mistake.
    has_heard_of_cluster: bool,
    /// An input has come since the last [`Machine::advance`].
    has_news: bool,
    /// The last turn only sent Raft's messages.
    has_yielded: bool,
    referred: Referred,
    outflow: Outflow,
    outbox: Outbox,
}

/// What a restore has made of a backup.
pub struct Restored {
    /// For one monitor. The others start empty.
    pub disk: Stored,
    /// The names that stand in for those that volumes were given after the backup.
    pub renamed: Vec<String>,
    /// Some lost volumes' names are unknown, so any new volume may have one.
    pub doubts_new_names: bool,
    /// The serial numbers of the certificates that it refuses.
    pub revoked: std::collections::BTreeSet<u64>,
}

impl Stored {
    /// Starts a cluster again from a backup. The restore is dated [`Config::unix_ms_at_zero`].
    pub fn restore(
        backup: &[u8],
        config: &Config,
        inventories: &[crate::Inventory],
        options: crate::RestoreOptions,
    ) -> Result<Restored, crate::RestoreError> {
        let (state, renamed) = decode_backup(backup)?.restored(config, inventories, options)?;
        let disk = consensus::restored_disk(config, state.map.epoch, encode_state(&state));
        let revoked = state.map.settings.revoked.clone();
        Ok(Restored { disk, renamed, revoked, doubts_new_names: state.doubts_new_names() })
    }
}

impl Sequencer {
    /// A monitor whose disk is [damaged](StoredError::Damaged) can start again with an empty one.
    pub fn new(
        config: Config,
        stored: Stored,
        fronts: usize,
        now: Time,
    ) -> Result<Self, StoredError> {
        let mut monitor = Self {
            id: config.id,
            own: config.monitors.get(&config.id).cloned(),
            unix_ms_at_zero: config.unix_ms_at_zero,
            awaits_node: config.founding.awaits_order,
            consensus: Consensus::new(
                &config,
                stored,
                encode_state(&State::genesis(&config)),
                now,
            )?,
            state: State::default(),
            applier: Applier::default(),
            shadow: Shadow::default(),
            long_entry: None,
            signer: Signer::new(Default::default()),
            history: Ring::default(),
            standbys: BTreeSet::new(),
            leader: None,
            forwarder: Forwarder::default(),
            seekers: Seekers::default(),
            shares: Shares::default(),
            fronts: Fronts::new(fronts),
            timers_due: None,
            next_tick: now,
            next_claim: now,
            has_heard_of_cluster: false,
            has_news: false,
            has_yielded: false,
            referred: Referred::default(),
            outflow: Outflow::default(),
            outbox: Outbox::new(),
        };
        monitor.apply_committed(now);
        monitor.consensus.learn_moves_from_log();
        Ok(monitor)
    }

    /// One of its fronts, as that begins.
    pub fn new_front(&self) -> Front {
        Front::new(self.standing())
    }

    /// Takes what the front of this number has heard.
    pub fn handle_intake(&mut self, now: Time, front: usize, intake: Intake) {
        let Intake { read_at, inputs, flow, .. } = intake;
        inputs.into_iter().for_each(|(from, input)| input.give_to(self, now, from));
        flow.into_iter().for_each(|flow| self.outflow.hear(now, front, flow));
        self.fronts.hear(front, read_at);
    }

    /// What is next to go to a front, with its number.
    pub fn poll_dispatch(&mut self) -> Option<(usize, Dispatch)> {
        self.fronts.poll_dispatch(self.standing(), &mut self.outbox, &mut self.outflow)
    }

    /// The next write. No other is offered until [`Sequencer::handle_saved`].
    pub fn poll_save(&mut self, now: Time) -> Option<Save> {
        self.consensus.poll_save(now)
    }

    /// The last write is durable. After a write that fails, the monitor must not go on.
    pub fn handle_saved(&mut self, now: Time) {
        self.consensus.handle_saved(now);
        self.has_news = true;
    }

    /// The next long job, to be run in another thread. No other is offered until
    /// [`Sequencer::handle_finished`].
    pub fn poll_job(&mut self, now: Time) -> Option<Job> {
        self.shadow.retain_backups(|key| self.forwarder.awaits(key));
        if !self.may_fold() || !self.shadow.is_free() {
            return None;
        }
        if let Some(entry) = &mut self.long_entry {
            entry.is_away = self.shadow.can_apply(&self.consensus, entry);
            return entry.is_away.then(|| self.shadow.begin_entry(&self.consensus, entry));
        }
        // The copy must not pass an entry that may turn out to be long.
        if self.consensus.has_more_committed() {
            return None;
        }
        self.shadow.poll_fold(&self.consensus).or_else(|| {
            let mut errand = None;
            self.lead(now, |leader, world| errand = leader.poll_errand(world));
            self.shadow.poll_job(&self.consensus, errand)
        })
    }

    /// The last job has been run.
    pub fn handle_finished(&mut self, now: Time, mut finished: Finished) {
        if let Some(applied) = finished.take_applied(&mut self.state) {
            (self.long_entry, self.has_news) = (None, true);
            self.handle_applied(applied);
        }
        if let Some((planner, found)) = finished.found.take() {
            self.lead(now, |leader, world| leader.handle_findings(world, planner, found));
        }
        for (key, backup) in self.shadow.finish(finished, &mut self.consensus) {
            self.forwarder.answer(key, Ok(Reply::Backup(backup)));
        }
    }

    /// The processor time that its thread has used so far, which tells being busy from being starved.
    pub fn handle_cpu_time(&mut self, used: Duration) {
        self.consensus.handle_cpu_time(used);
    }

    /// The wall clock may be stepped while the monitor runs. See [`Config::unix_ms_at_zero`].
    pub fn handle_wall_clock(&mut self, unix_ms_at_zero: u64) {
        self.unix_ms_at_zero = unix_ms_at_zero;
    }

    /// To be kept at the start, and after [`Sequencer::handle_saved`] before anything more is sent.
    pub fn marker(&self) -> Marker {
        self.consensus.marker()
    }

    /// The configuration now names these monitors, as the next start will find in [`Config`].
    pub fn handle_configuration(&mut self, monitors: BTreeMap<MonitorId, SocketAddr>) {
        self.consensus.set_configured(monitors);
    }

    /// Always leads to an answer from [`Sequencer::poll_admin`].
    pub fn handle_admin(&mut self, now: Time, key: Key, request: Request) {
        let lost = match &request {
            Request::DeclareMonitorLost(name) if self.consensus.leader().is_none() => {
                // An old state has no name for a monitor that was added since.
                let number = name.parse().ok().map(MonitorId);
                let number = number.filter(|id| self.consensus.knows_of(*id));
                Some(self.state.find_monitor(name).ok().or(number).ok_or_else(|| {
                    Error::NotFound(format!(
                        "monitor: {name}. Without a quorum the latest names may be unknown, so \
                         give its number, which is under [monitors] in client.toml"
                    ))
                }))
            }
            _ => None,
        };
        if request == Request::Found && !self.has_heard_of_cluster {
            self.consensus.allow_founding();
        }
        self.forwarder.accept(now, key, request);
        // One with an empty disk knows no names, and leaves the answer to another.
        if let Some(lost) = lost.filter(|_| !self.state.monitors.is_empty()) {
            let outcome = lost.and_then(|id| self.consensus.declare_lost(now, id));
            self.forwarder.answer(key, outcome.map(|()| Reply::Done));
        }
        self.has_news = true;
    }

    /// Takes the next answer to an admin request, with the key that it was asked under.
    pub fn poll_admin(&mut self) -> Option<(Key, Answer)> {
        self.forwarder.poll_answer()
    }

    /// For tests: if this monitor leads, it has `node` lag until told otherwise, whatever it hears.
    pub fn order_lag(&mut self, node: NodeId, is_lagging: bool) {
        self.leader.iter_mut().for_each(|leader| leader.order_lag(node, is_lagging));
        self.has_news = true;
    }

    /// Asks another monitor to lead, if this one does, so that it can stop unnoticed.
    pub fn hand_over(&mut self, now: Time) {
        if self.leader.is_some() {
            self.consensus.hand_over(now);
        }
    }

    /// As far as this monitor has applied the log, which may be out of date.
    pub fn map(&self) -> &Map {
        &self.state.map
    }

    /// The nodes that an operator has removed, as far as this monitor has applied the log.
    pub fn removed_nodes(&self) -> &BTreeSet<NodeId> {
        self.state.removed_nodes()
    }

    /// Whether some monitor is known to have been elected.
    pub fn knows_a_leader(&self) -> bool {
        self.consensus.leader().is_some()
    }

    /// By this monitor's own account.
    pub fn state(&self) -> MonitorState {
        match self.leader {
            Some(_) => MonitorState::Leader,
            None if self.consensus.is_caught_up() => MonitorState::Follower,
            None => MonitorState::CatchingUp,
        }
    }

    fn standing(&self) -> Standing {
        Standing { format: self.format(), volumes: self.state.catalogue.count() }
    }

    /// No timer may blame a peer whose answer a front has yet to read.
    fn run_timers(&mut self, now: Time) {
        if self.leader.as_ref().is_some_and(|leader| leader.poll_timeout() <= now) {
            self.timers_due.get_or_insert(now);
        }
        if self.timers_due.is_none_or(|due| self.fronts.await_reading(now, due)) {
            self.timers_due = None;
            self.lead(now, Leader::advance);
        }
    }

    pub(crate) fn are_timers_ready(&self) -> bool {
        self.timers_due.is_some() && !self.fronts.is_one_awaited()
    }

    fn apply_committed(&mut self, now: Time) {
        let is_stuck = |it: &mut LongEntry| {
            it.is_overdue(now) || !it.is_away && !self.shadow.can_apply(&self.consensus, it)
        };
        if let Some(entry) = self.long_entry.take_if(is_stuck) {
            let applied = self.applier.apply(&mut self.state, &entry.bytes);
            self.handle_applied(applied);
        }
        let mut applied_bytes = 0;
        while self.long_entry.is_none()
            && (applied_bytes < APPLIED_IN_A_TURN || self.is_up_to_date())
            && let Some(committed) = self.consensus.poll_committed(now)
        {
            match committed {
                Committed::Snapshot(bytes) => {
                    self.applier.load(&mut self.state, &bytes);
                    self.shadow.start_over();
                    self.restart_history();
                    self.follow_members();
                }
                Committed::Entry(index, bytes) => {
                    applied_bytes += bytes.len();
                    match self.applier.apply_unless(&mut self.state, &bytes, is_long) {
                        Some(applied) => self.handle_applied(applied),
                        None => {
                            self.long_entry =
                                Some(LongEntry { index, bytes, since: now, is_away: false });
                        }
                    }
                }
                Committed::Confirmed(round) => {
                    self.lead(now, |leader, world| leader.handle_confirmed(world, round));
                }
            }
        }
        if !self.is_up_to_date() {
            self.has_news |= self.long_entry.is_none();
            self.consensus.collect();
            return self.follow_role(now);
        }
        self.consensus.review_soundness(self.state.policy.trust_disks);
        self.consensus.note_outdated(self.state.outdated_by.is_some(), &self.state.stops);
        self.consensus.use_format(self.format());
        if self.may_fold() {
            self.consensus.compact_if_small(|| self.applier.encode(&self.state));
        }
        self.follow_role(now);
    }

    fn handle_applied(&mut self, applied: Applied) {
        match applied {
            Applied::Step(None) => {}
            Applied::Step(Some(delta)) => self.handle_delta(&delta),
            Applied::Conversion => {
                tracing::info!("the state has been converted to format 9");
                self.restart_history();
            }
        }
        self.leader.iter_mut().for_each(Leader::handle_applied);
        self.follow_members();
    }

    fn follow_members(&mut self) {
        if !self.consensus.has_more_committed() {
            self.applier.update_view(&mut self.state);
        }
        self.consensus.learn_addresses(&self.state.map.monitors);
        self.consensus.learn_removed(self.state.retired_monitors());
    }

    /// Not once the log has raised the format beyond this program, whose rules may then have given
    /// another state. The daemon stops, and the next release applies those entries again.
    fn may_fold(&self) -> bool {
        self.format().is_known()
    }

    fn follow_role(&mut self, now: Time) {
        let term = self.consensus.leading_term().filter(|_| self.applier.is_converted());
        if term == self.leader.as_ref().map(Leader::term) {
            return;
        }
        // A leader begins with all that its forerunners committed.
        let term = term.filter(|_| self.is_up_to_date());
        if let Some(leader) = self.leader.take() {
            tracing::info!("no longer leading");
            let redirect = self.redirect();
            self.outbox.extend(leader.subscribers().map(|peer| (peer, redirect.clone())));
        }
        if let Some(term) = term {
            tracing::info!(term, epoch = %self.state.map.epoch, "leading");
            self.leader = Some(Leader::new(now, term, &self.state));
            let redirect = self.redirect();
            self.outbox.extend(self.standbys.iter().map(|peer| (*peer, redirect.clone())));
        }
    }

    /// Does nothing unless this monitor leads.
    fn lead(&mut self, now: Time, act: impl FnOnce(&mut Leader, &mut World)) {
        let unix_ms = self.unix_ms(now);
        let Some(leader) = &mut self.leader else { return };
        if self.fronts.is_one_behind(now) {
            leader.stop_clock(now);
        }
        let mut world = World {
            real_now: now,
            now: leader.clock(now),
            unix_ms,
            state: &self.state,
            history: &self.history,
            awaits_node: self.awaits_node,
            consensus: &self.consensus,
            outflow: &mut self.outflow,
            outbox: &mut self.outbox,
            admin_messages: Vec::new(),
        };
        act(leader, &mut world);
        for (to, admin_message) in world.admin_messages {
            self.send_admin_message(now, to, admin_message);
        }
    }

    /// Whether the state has every entry that the consensus has given out.
    fn is_up_to_date(&self) -> bool {
        self.long_entry.is_none() && !self.consensus.has_more_committed()
    }

    /// Whether it has everything that was proposed.
    fn is_idle(&self) -> bool {
        self.consensus.is_idle() && self.is_up_to_date()
    }

    fn propose(&mut self, now: Time) {
        let is_idle = self.is_idle();
        let (mut proposal, mut round) = (Proposal::default(), None);
        self.lead(now, |leader, world| {
            if is_idle {
                proposal = Proposal { unix_ms: world.unix_ms, commands: leader.decide(world) };
            }
            round = leader.begin_confirming();
        });
        let is_elected = is_idle && self.consensus.leading_term().is_some();
        if is_elected && let Some(entry) = self.applier.next_conversion(self.unix_ms(now)) {
            self.consensus.propose(entry);
        } else if !proposal.commands.is_empty() {
            self.consensus.propose(encode_record(self.format(), &proposal));
        }
        if let Some(round) = round {
            self.consensus.confirm(round);
        }
    }

    /// The state has been replaced.
    fn restart_history(&mut self) {
        (self.signer, self.history) = (Signer::new(self.state.map_key), Ring::default());
        self.history.push(&fresh_start(&self.signer, &self.state), 0);
    }

    fn handle_delta(&mut self, delta: &Delta) {
        let Announcement { steps, audience } = Announcement::of(&self.signer, delta, &self.state);
        self.history.push(&steps, Ring::capacity_for(&self.state.map));
        self.leader.iter_mut().for_each(|it| it.handle_delta(&self.state, delta, &audience));
    }

    fn redirect(&self) -> Message {
        let leader =
            self.consensus.leader().and_then(|id| Some((id, self.consensus.address_of(id)?)));
        Message::Map(MapMessage::Redirect { leader })
    }

    /// Until a node knows of a new leader, its answers to that one's probes go to the old one.
    fn announce(&mut self, leader: MonitorId) {
        for seeker in self.seekers.follow(leader) {
            self.outbox.push_back((seeker, self.redirect()));
        }
    }

    fn tick(&mut self, now: Time) {
        self.consensus.tick(self.next_tick, now);
        self.next_tick = now + TICK;
        self.lead(now, Leader::tick);
        if self.leader.is_some() && self.fronts.tick(now) {
            tracing::warn!("a thread that has links has stopped, so this monitor hands over");
            self.consensus.hand_over(now);
        }
        self.claim_name_and_address(now);
        if self.leader.is_some() && self.is_idle() {
            self.consensus.reconcile(now, &self.state.monitors.keys().copied().collect::<Vec<_>>());
        }
        self.consensus.tell_seekers(self.seekers.reach(now, self.consensus.leader(), &self.state));
        if let Some(leader) = self.leader.as_ref().filter(|it| !it.is_stopped()) {
            self.consensus.yield_to_wider_reach(now, || leader.reach(&self.state));
        }
    }

    /// A restore has no name for a monitor that was added after the backup, and makes one up.
    /// And only a monitor itself knows that it has been given a new address.
    fn claim_name_and_address(&mut self, now: Time) {
        let (id, listed) = (self.id, self.state.monitors.get(&self.id));
        let order = match self.own.as_ref().zip(listed).filter(|_| now >= self.next_claim) {
            Some((own, _)) if self.state.find_monitor(&own.name).is_err() => {
                Order::NameMonitor { id, name: own.name.clone() }
            }
            Some((own, listed)) if own.address != listed.address => {
                Order::MoveMonitor { id, address: own.address }
            }
            _ => return,
        };
        self.next_claim = now + CLAIM_INTERVAL;
        self.forwarder.accept(now, Key::dated(self.unix_ms(now), id.0), Request::Order(order));
    }

    fn unix_ms(&self, now: Time) -> u64 {
        self.unix_ms_at_zero + now.0 / 1_000_000
    }

    fn send_admin_message(&mut self, now: Time, to: MonitorId, admin_message: AdminMessage) {
        if to == self.id {
            self.handle_admin_message(now, to, admin_message);
        } else {
            self.consensus.send_admin_message(to, admin_message);
        }
    }

    fn handle_admin_message(&mut self, now: Time, from: MonitorId, admin_message: AdminMessage) {
        match admin_message {
            AdminMessage::Request(key, request) => {
                self.lead(now, |leader, _| leader.handle_admin(from, key, request));
            }
            AdminMessage::Working(key) => self.forwarder.extend(now, key),
            AdminMessage::Answer(key, Ok(Reply::BackupDue { index })) => {
                // One that is behind the leader gives up in the usual time, so that another is asked.
                if self.shadow.want_backup(key, index) <= self.consensus.applied() {
                    self.forwarder.extend(now, key);
                }
            }
            AdminMessage::Answer(key, answer) => self.forwarder.answer(key, answer),
            AdminMessage::Relayed(gateway, message) if self.leader.is_some() => {
                let (from, message) = (gateway.into(), Message::FromGateway(message));
                if self.shares.admit(now, from, &message, self.state.catalogue.count()) {
                    self.handle_message(now, from, message);
                }
            }
            AdminMessage::Relayed(..) => {}
        }
    }
}

impl Machine for Sequencer {
    fn handle_message(&mut self, now: Time, from: Peer, message: Message) {
        self.has_news = true;
        if let Message::Map(MapMessage::Subscribe { have, seen, .. }) = &message {
            self.has_heard_of_cluster |= seen.reach().epoch.max(*have) > Epoch(0);
        }
        if let Message::FromNode(
            FromNode::AskToOpen { seen, .. } | FromNode::AskToOpenDamaged { seen, .. },
        ) = &message
        {
            self.has_heard_of_cluster |= *seen > Epoch(0);
        }
        let leader = self.consensus.leader();
        match (from, message) {
            (Peer::Monitor(_), Message::Consensus(bytes)) if self.applier.shuns(&bytes) => {}
            (Peer::Monitor(from), Message::Consensus(bytes)) => {
                if let Some(admin_message) = self.consensus.handle_message(now, from, &bytes) {
                    self.handle_admin_message(now, from, admin_message);
                }
            }
            (Peer::Monitor(_), _) => {}
            (_, Message::Map(MapMessage::Standby)) => _ = self.standbys.insert(from),
            (_, Message::Map(MapMessage::Referred { reach })) => {
                self.referred.hear(now, from, reach)
            }
            (_, message) if leader == Some(self.id) => {
                self.lead(now, |leader, world| leader.handle_message(world, from, message));
            }
            (Peer::Gateway(gateway), Message::FromGateway(message))
                if let Some(leader) = leader.filter(|_| message.is_relayed()) =>
            {
                self.send_admin_message(now, leader, AdminMessage::Relayed(gateway, message));
                self.outbox.push_back((from, self.redirect()));
            }
            _ => {
                self.seekers.hear(now, from);
                self.outbox.push_back((from, self.redirect()));
            }
        }
    }

    fn handle_disconnect(&mut self, now: Time, peer: Peer) {
        self.standbys.remove(&peer);
        match peer {
            Peer::Monitor(id) => self.consensus.handle_disconnect(now, id),
            _ => self.lead(now, |leader, world| leader.handle_disconnect(world, peer)),
        }
    }

    fn advance(&mut self, now: Time) {
        // An entry may take long to apply. If the others hear of it first, all are busy at once, and
        // none takes another for dead.
        self.has_yielded = !self.has_yielded && self.consensus.has_commit_to_announce();
        self.has_news = self.has_yielded;
        if self.has_yielded {
            return;
        }
        self.apply_committed(now);
        if now >= self.next_tick {
            self.tick(now);
        }
        let leader = self.consensus.leader().filter(|id| *id != self.id || self.leader.is_some());
        leader.into_iter().for_each(|id| self.announce(id));
        for admin_message in self.forwarder.advance(now, leader) {
            self.send_admin_message(
                now,
                leader.expect("admin_messages have somewhere to go"),
                admin_message,
            );
        }
        self.run_timers(now);
        self.propose(now);
        self.apply_committed(now);
        self.outflow.advance(now);
        self.lead(now, Leader::publish);
        self.referred.serve(now, (&self.state, &self.history), &mut self.outflow, &mut self.outbox);
    }

    fn poll_timeout(&self) -> Time {
        let is_idle = self.is_idle();
        let has_work = self.leader.as_ref().is_some_and(|leader| {
            leader.has_work(is_idle) || leader.has_bulk() && self.outflow.has_room()
        });
        // A front that owes its report will wake this thread.
        let timers = self.leader.as_ref().filter(|_| !self.fronts.is_one_awaited());
        let timers = timers.map_or(Time::NEVER, Leader::poll_timeout);
        if self.has_news || has_work { Time(0) } else { self.next_tick.min(timers) }
    }

    fn poll_transmit(&mut self) -> Option<(Peer, Message)> {
        let (to, bytes) = self.consensus.poll_transmit()?;
        Some((Peer::Monitor(to), Message::Consensus(bytes)))
    }

    fn format(&self) -> Format {
        self.map().settings.format
    }

    fn address_of(&self, peer: Peer) -> Option<SocketAddr> {
        let Peer::Monitor(id) = peer else { return None };
        self.consensus.address_of(id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::Command;

    /// The format in the last snapshot that a lone monitor saves, when each of many entries raises that.
    fn format_folded_after_raising_to(format: Format) -> Format {
        let info = MonitorInfo { name: "m".into(), address: ([127, 0, 0, 1], 1).into() };
        let config = Config {
            id: MonitorId(1),
            monitors: [(MonitorId(1), info)].into(),
            seed: [1; 32],
            marker: None,
            unix_ms_at_zero: 0,
            founding: Default::default(),
        };
        let mut disk = Stored::default();
        let mut monitor = Sequencer::new(config.clone(), disk.clone(), 1, Time(0)).unwrap();
        for turn in 0..1000 {
            let now = Time(0) + TICK * turn;
            if monitor.leader.is_some() {
                let order = Order::RaiseFormat { format, without: Vec::new() };
                let commands = vec![Command::Order(Key(turn.into()), order, None)];
                let entry = encode_record(monitor.format(), &Proposal { unix_ms: 0, commands });
                monitor.consensus.propose(entry);
            }
            monitor.advance(now);
            if let Some(save) = monitor.poll_save(now) {
                disk.apply(save);
                monitor.handle_saved(now);
            }
        }
        assert_eq!(monitor.format(), format);
        assert!(disk.log.len() < 500 || !format.is_known(), "the log was long enough to fold");
        disk.log.clear();
        Sequencer::new(config, disk, 1, Time(0)).unwrap().format()
    }

    #[test]
    fn a_monitor_saves_no_state_that_it_has_reached_in_a_format_that_it_does_not_know() {
        let (newest, next) = (Format::NEWEST, Format(Format::NEWEST.0 + 1));
        assert_eq!([newest, next].map(format_folded_after_raising_to), [newest; 2]);
    }
}
