//! One scheduler for everything that shares the node. `docs/concepts/scheduler.md` has the whole picture.
//!
//! Latency depends on whether something is in the way, far more than on how often. So queues are
//! kept short wherever their order is fixed, and work waits where it can still be passed:
//!
//! - [`intake`] holds floods' excess, and [`throttle`] their writes to members in arrears;
//! - [`device`] holds background work back from the disk, and [`pacer`] slows it if that is later than in [`calm`];
//! - [`shares`] says how far floods may be held back;
//! - [`congestion`] keeps whatever the node cannot soon work off at its gateway, flood or not;
//! - [`hearsay`] keeps one gateway's word from doing that to the others.
//!
//! Each queue may be a part of the [`tail`] that quiet tenants usually have. If they are late all the
//! same among floods, a [`brake`] slows those. A node with neither floods nor repair holds nothing back.

mod baseline;
mod brake;
mod calm;
mod channels;
mod congestion;
mod device;
mod hearsay;
mod intake;
mod pacer;
mod shares;
mod surge;
mod tail;
mod throttle;
mod users;
mod window;

use std::ops::RangeInclusive;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{BLOCK_SIZE, ChunkKey, GatewayId, Map, NodeId, Time, VolumeId};
use ballast_store::Store;
use ballast_store::device::{Io, IoClass, IoId, IoResult};
use ballast_wire::Entry;
use ballast_wire::client::Request;
use ballast_wire::delay::Crowd;
use ballast_wire::replica::Urgency;
use ballast_wire::share::{self, Arrears, Class, Credit, DiskUser, Pace, Pressure, SMALL_COST};

use self::brake::Brake;
use self::device::{AMPLE_QUEUE, Device, Operation, Terms};
use self::hearsay::Hearsay;
use self::intake::Intake;
pub(crate) use self::intake::{Admission, Turn};
use self::pacer::Pacer;
use self::shares::Shares;
use self::tail::Tail;
use self::users::Users;

/// Work that has taken this many times its target is late, and leaves its window.
const LATE: u32 = 6;
/// How long the node counts as saturated after it last had to keep tenants waiting.
const SATURATION_LASTS: Duration = Duration::from_millis(250);
/// How long other repair yields after a piece for a group with one copy.
const EMERGENCY_LASTS: Duration = Duration::from_millis(250);
/// How long repair counts as urgent after such a piece. Under overload each is long under way.
const URGENCY_LASTS: Duration = Duration::from_secs(1);

/// How long tenants are expected after the last sign of them.
const TENANTS_ARE_EXPECTED: Duration = Duration::from_secs(1);

/// The queueing that floods, and repair, may cause, against quiet tenants' usual p99.
const FLOOD_QUEUE: f64 = 0.25;
const REPAIR_QUEUE: f64 = 0.2;
/// The same for urgent repair, while it does no harm.
const PRESSING_QUEUE: f64 = 1.0;
/// With no tenants, repair may also keep so many blocks in the queue.
const IDLE_BLOCKS: u32 = 128;
/// How many times as long its brake may make the first.
const FLOOD_PACES: RangeInclusive<f64> = 0.25..=8.0;
/// How long a backup expects more of a flood that a primary has told it of.
const FLOOD_IS_EXPECTED: Duration = Duration::from_millis(100);
/// How long after it was last felt a flood is over.
const FLOOD_IS_OVER: Duration = Duration::from_secs(5);
/// How long a lag may be a passing stall, which tenants feel whole in a group that cannot drop its member.
const STALL_IS_FELT: Duration = Duration::from_millis(500);
/// How long they feel its catch-up and return.
const LAG_IS_FELT: Duration = Duration::from_millis(150);
/// A p99 is taken to be at most this many times the unloaded latency. A longer one is of another cause.
const MAX_TAIL: u32 = 32;
/// How many times their usual p99 quiet tenants may take among floods. The promise is 2.
const FLOOD_LIMIT: f64 = 1.8;

/// A slice of repair may have a block for each time that this goes into tenants' usual p99.
const TAIL_FOR_A_BLOCK: Duration = Duration::from_micros(200);
/// On a narrow disk it has fewer, so that it takes no more than this part of that p99.
const SLICE_OF_TAIL: f64 = 0.4;
/// With a p99 as long as this, an operation's time is mostly queueing, and does not show how narrow the disk is.
const QUEUED_TAIL: Duration = Duration::from_millis(6);
/// The cost of a piece at a pace of one. So pieces grow with the pace, and come about as often.
const PIECE_AT_FULL_PACE: f64 = 77.0;
/// Small pieces may go together, as far as their gaps add up to so many latencies of the device.
const TOGETHER: u32 = 12;
/// At so many times tenants' usual p99 a request is late, and the disk, a piece on its way, and a merge's write.
const REQUEST_LIMIT: f64 = 1.9;
const DISK_LIMIT: f64 = 1.85;
const TRANSIT_LIMIT: f64 = 0.6;
const MOVE_LIMIT: f64 = 1.0;
/// None is late within this many times what the idle disk takes.
const LEAST_LIMIT: u32 = 3;
/// A piece is no more than this many of the device's windows.
const PIECE_WINDOWS: f64 = 8.0;
/// Repair for a group that is slow or stalled without it starts, and at the worst goes on, this
/// many times as fast.
const URGENT_HASTE: f64 = 16.0;
/// Among floods, deferred work may keep this part of their queue, and so much more for each generation
/// that checkpoints are behind.
const CHECKPOINT_QUEUE: f64 = 0.5;
const ARREARS_QUEUE: f64 = 2.0;
/// Checkpoints that are this many generations behind wait for nothing.
const MAX_DEFERRED_ARREARS: f64 = 2.0;

/// Decides when each request, piece of repair and disk operation starts.
pub(crate) struct Scheduler {
    shares: Shares,
    intake: Intake,
    congestion: Hearsay,
    device: Device,
    pacer: Pacer,
    tail: Tail,
    flood_brake: Brake,
    last_flooded: Time,
    /// The queueing that a primary lets floods cause, and until when its word counts.
    primarys_flood_queue: (Duration, Time),
    users: Users,
    arrears: Arrears,
    saturated_until: Time,
    tenants_expected_until: Time,
    emergency_until: Time,
    /// Until when repair is for a group that is slow or stalled without it.
    urgent_until: Time,
    /// Requests that began before this may be late because a member lagged.
    unsettled_until: Time,
}

impl Default for Scheduler {
    fn default() -> Self {
        Self {
            shares: Shares::default(),
            intake: Intake::default(),
            congestion: Hearsay::default(),
            device: Device::default(),
            pacer: Pacer::default(),
            tail: Tail::default(),
            flood_brake: Brake::new(1.0, FLOOD_PACES),
            last_flooded: Time(0),
            primarys_flood_queue: Default::default(),
            users: Users::default(),
            arrears: Arrears::default(),
            saturated_until: Time(0),
            tenants_expected_until: Time(0),
            emergency_until: Time(0),
            urgent_until: Time(0),
            unsettled_until: Time(0),
        }
    }
}

/// Tenants' requests.
impl Scheduler {
    pub fn admit(
        &mut self,
        now: Time,
        map: &Map,
        gateway: GatewayId,
        request: Request,
    ) -> Admission {
        self.shares.arrive(now, request.key.volume, request.demand, request.action.cost());
        if request.demand.class == Class::Excess {
            self.intake.allow(self.flood_queue(now));
        }
        let mut admission = self.intake.admit(now, map, gateway, request);
        if let Admission::Start(turn, request) = &mut admission {
            self.start(now, gateway, turn, request);
        }
        admission
    }

    /// The next request that was held, and whose turn has come.
    pub fn poll_request(&mut self, now: Time, map: &Map) -> Option<(GatewayId, Turn, Request)> {
        let mut next = self.intake.poll(now, map);
        match &mut next {
            Some((gateway, turn, request)) => self.start(now, *gateway, turn, request),
            None if self.intake.is_backlogged() => {
                self.shares.note_held();
                self.saturated_until = now + SATURATION_LASTS;
            }
            None => {}
        }
        next
    }

    fn start(&mut self, now: Time, gateway: GatewayId, turn: &mut Turn, request: &Request) {
        self.shares.charge(turn.class, turn.charge());
        turn.was_calm = self.pacer.calm.is_calm(now);
        turn.visit = Some(self.congestion.start(now, gateway, request.demand, turn.overstay()));
    }

    /// A request is being answered. Returns its volume's credit, and how long it has been here.
    pub fn finish(
        &mut self,
        now: Time,
        map: &Map,
        (gateway, key, turn): (GatewayId, ChunkKey, Turn),
        was_served: bool,
    ) -> (Credit, Duration) {
        self.intake.finish(now, turn, was_served);
        if was_served && turn.class == Class::Quiet && turn.cost <= SMALL_COST {
            self.observe(now, turn);
        } else if turn.class == Class::Usual && self.congestion.names_windows() {
            // It has waited at its gateway, for a time that no node sees.
            self.pacer.note_transit(now, now - turn.latency(now), Duration::ZERO);
        }
        if let Some(visit) = turn.visit {
            let took = (was_served && turn.took_work(now)).then(|| now - turn.started);
            self.congestion.finish(now, visit, turn.direction, took);
        }
        let mut credit =
            self.intake.credit(turn, self.shares.part_for(turn.claim.weight.get().into()));
        credit.window = self.congestion.window(now, gateway, turn.claim, || turn.members(map, key));
        (credit, now - turn.arrived)
    }

    /// A quiet tenant's latency is the usual, unless it may be due to a member's lag, floods or background work.
    fn observe(&mut self, now: Time, turn: Turn) {
        let (latency, is_flooded) = (turn.latency(now), self.feels_floods(now));
        let is_unsettled = now - latency < self.unsettled_until;
        if !is_flooded && !is_unsettled {
            self.pacer.note_request(now, now - latency, turn.was_calm, self.limit(REQUEST_LIMIT));
        }
        if !is_flooded && !is_unsettled && !self.pacer.is_under_way(now) {
            return self.tail.add(now, latency);
        }
        self.tail.skip(now);
        let Some(usual) = self.tail.usual().filter(|_| is_flooded && !is_unsettled) else { return };
        if now - std::mem::replace(&mut self.last_flooded, now) > FLOOD_IS_OVER {
            self.flood_brake = Brake::new(1.0, FLOOD_PACES);
        }
        let is_in_use = self.intake.is_binding(now) || !self.shares.is_flooded(now);
        self.flood_brake.observe(now, latency, usual.mul_f64(FLOOD_LIMIT), is_in_use);
    }

    fn feels_floods(&self, now: Time) -> bool {
        self.shares.is_flooded(now) || self.held_flood_queue(now).is_some()
    }

    /// The queueing that floods may cause. Nothing if there is no limit.
    fn flood_queue(&self, now: Time) -> Option<Duration> {
        let part = FLOOD_QUEUE * self.flood_brake.pace() * self.shares.leeway(now)?;
        Some(self.usual_p99().mul_f64(part))
    }

    /// What this node tells its backups, which would not otherwise know of a flood.
    pub fn flood_queue_us(&self, now: Time) -> u16 {
        self.own_flood_queue(now).unwrap_or_default().as_micros().clamped()
    }

    pub fn hear_flood_queue(&mut self, now: Time, micros: u16) {
        if micros > 0 {
            self.primarys_flood_queue =
                (Duration::from_micros(micros.into()), now + FLOOD_IS_EXPECTED);
        }
    }

    fn own_flood_queue(&self, now: Time) -> Option<Duration> {
        self.intake.allowance().filter(|_| self.shares.is_flooded(now))
    }

    /// The queueing that is allowed to a flood which reaches this disk, if one is being held back.
    fn held_flood_queue(&self, now: Time) -> Option<Duration> {
        let (queue, until) = self.primarys_flood_queue;
        self.own_flood_queue(now).or((now < until).then_some(queue))
    }

    /// Quiet tenants', or a guess at it.
    fn usual_p99(&self) -> Duration {
        let unloaded = self.intake.unloaded_latency();
        self.tail.usual().map_or(unloaded * 2, |usual| usual.min(unloaded * MAX_TAIL))
    }

    /// A member of one of this node's groups has begun or ceased to lag.
    pub fn note_lag(&mut self, now: Time, has_begun: bool) {
        self.unsettled_until = now + if has_begun { STALL_IS_FELT } else { LAG_IS_FELT };
    }

    /// This node's own process has stood still until now.
    pub fn note_standstill(&mut self, now: Time) {
        self.pacer.note_standstill(now);
    }

    /// A member of some group that this node leads has told it this.
    pub fn hear_pressure(&mut self, now: Time, node: NodeId, pressure: Pressure) {
        self.congestion.hear(now, node, pressure.allotment);
        self.intake.hear_arrears(node, pressure.arrears);
        if let Some(Pace::Floods(pace)) = pressure.pace {
            self.flood_brake.hear(pace);
        }
    }

    /// Whether requests stand in a queue, or are mostly from tenants that send as fast as they are answered
    /// and are not being held back for the sake of others.
    pub fn is_pressed(&self, now: Time) -> bool {
        let are_floods_free =
            self.shares.is_mostly_floods(now) && self.own_flood_queue(now).is_none();
        are_floods_free || self.congestion.has_queue(now)
    }

    /// Whether tenants have lately asked for more than the node could start at once.
    pub fn is_saturated(&self, now: Time) -> bool {
        now < self.saturated_until || self.congestion.has_queue(now)
    }

    pub fn poll_timeout(&self) -> Time {
        self.intake.due.min(self.device.poll_timeout())
    }
}

/// Repair and scrub.
impl Scheduler {
    /// When a piece of this urgency may start, as far as is known now.
    pub fn next_piece(&mut self, now: Time, urgency: Urgency) -> Time {
        if urgency == Urgency::Now {
            now
        } else if urgency == Urgency::OneCopy {
            // Tenants are waiting for this very work, so it gives way only to quiet ones who would be prompt without it.
            let is_crowded = self.is_flooded(now) || self.congestion.has_queue(now);
            if is_crowded || !self.expects_quiet_tenants(now) {
                now
            } else {
                self.pacer.next_piece(now)
            }
        } else if now < self.emergency_until {
            self.emergency_until
        } else if self.is_flooded(now) {
            // Floods make tenants' latency useless as a guide, so repair takes a share beside them.
            let is_owed = self.shares.repair_is_owed(now, part_of_floods(urgency));
            if is_owed { now } else { self.shares.next_review() }
        } else if self.expects_tenants(now) {
            self.pacer.next_piece(now)
        } else {
            now
        }
    }

    /// The most blocks in one piece. A tenant may have to wait behind all of it on a link.
    pub fn piece_blocks(&self, now: Time) -> u16 {
        let pace = self.pacer.pace() * self.haste(now);
        let is_braked = self.expects_tenants(now) && now >= self.emergency_until;
        let paced = if is_braked { pace * PIECE_AT_FULL_PACE } else { f64::MAX };
        // Pieces that the device would take long over would keep more urgent ones waiting.
        let prompt = share::blocks_for(PIECE_WINDOWS * self.device.deferred_window());
        let blocks = share::blocks_for(paced).min(prompt.max(self.fitting_slice(now)));
        Credit::new(0.0, blocks.max(self.least_slice(now))).piece_blocks()
    }

    /// The blocks that the disk moves in a part of tenants' usual p99.
    fn fitting_slice(&self, now: Time) -> usize {
        let part = SLICE_OF_TAIL * if self.may_press(now) { 2.0 } else { 1.0 };
        let blocks = part * self.promised_p99().div_duration_f64(self.device.block_time());
        Credit::new(0.0, blocks.clamped()).piece_blocks().into()
    }

    /// Unlike [`Self::usual_p99`], this takes other nodes' word where this one has had no requests.
    fn promised_p99(&self) -> Duration {
        self.tail.usual().unwrap_or_else(|| self.usual_p99())
    }

    /// That p99, so many `times`.
    fn limit(&self, times: f64) -> Duration {
        self.promised_p99().mul_f64(times).max(self.device.latency() * LEAST_LIMIT)
    }

    /// The blocks that repair may always move at once. Tenants that are used to a queue hardly feel a larger slice,
    /// and many small ones would use up a disk that is short of operations.
    fn least_slice(&self, now: Time) -> usize {
        let felt = self.device.block_time().div_f64(SLICE_OF_TAIL * self.haste(now));
        let felt = if self.usual_p99() < QUEUED_TAIL { felt } else { Duration::ZERO };
        let blocks = self.usual_p99().div_duration_f64(felt.max(TAIL_FOR_A_BLOCK)).clamped();
        Credit::new(0.0, blocks).piece_blocks().into()
    }

    /// The most blocks in one entry of a merge. Nothing if there are no tenants.
    pub fn slice_blocks(&self, now: Time) -> Option<u16> {
        // They go through three journals, and are written again by three checkpoints.
        let blocks = Credit::new(0.0, self.fitting_slice(now) / 2).piece_blocks();
        self.expects_tenants(now).then(|| self.piece_blocks(now).min(blocks))
    }

    /// A piece has started, here or at its source.
    pub fn charge_piece(&mut self, now: Time, blocks: u16, urgency: Urgency) {
        // A mend waits for no turn, so it takes nobody's. It may be waiting for a catch-up.
        if urgency == Urgency::Now {
            return self.users.charge(now, None, share::cost(blocks.into()));
        }
        if urgency == Urgency::OneCopy {
            self.expect_emergency(now);
        }
        if matches!(urgency, Urgency::OneCopy | Urgency::SickMember) {
            self.urgent_until = now + URGENCY_LASTS;
        }
        let cost = share::cost(blocks.into());
        self.shares.charge_repair(now, cost);
        self.users.charge(now, None, cost);
        let is_braked = self.expects_tenants(now) && !self.is_flooded(now);
        let time = self.device.time_for(cost, self.least_slice(now)).div_f64(self.haste(now));
        let whole = self.device.latency() * TOGETHER;
        self.pacer.charge(now, if is_braked { time } else { Duration::ZERO }, whole);
        self.note_work(now);
    }

    fn note_work(&mut self, now: Time) {
        self.pacer.calm.note_work(now, self.device.background(), self.limit(1.0));
    }

    /// A piece has spent so long between its source and this node.
    pub fn note_transit(&mut self, now: Time, transit: Duration) {
        self.note_away(now, transit, TRANSIT_LIMIT);
    }

    /// A slice of a merge has taken so long to reach every member's disk.
    pub fn note_move(&mut self, now: Time, took: Duration) {
        self.note_away(now, took, MOVE_LIMIT);
    }

    fn note_away(&mut self, now: Time, time: Duration, limit: f64) {
        if self.expects_tenants(now) && !self.feels_floods(now) && now >= self.emergency_until {
            self.pacer.note_transit(now, now - time, self.limit(limit));
        }
    }

    /// One of this node's groups has just been left with one copy, and its repair is about to begin.
    pub fn expect_emergency(&mut self, now: Time) {
        if !self.has_emergency(now) {
            self.pacer.forgive_rest(now);
        }
        self.emergency_until = now + EMERGENCY_LASTS;
    }

    /// Whether other repair yields to that of a group with one copy.
    pub fn has_emergency(&self, now: Time) -> bool {
        now < self.emergency_until
    }

    /// Whether discards must wait, since the last one was in tenants' way.
    pub fn holds_discards(&self, now: Time) -> bool {
        self.expects_tenants(now) && now < self.pacer.next_discard()
    }

    /// Whether a piece has started in the last second.
    pub fn is_repairing(&self, now: Time) -> bool {
        self.pacer.has_worked_within(now, Duration::from_secs(1))
    }

    /// What a source tells an asker. Nothing unless it has tenants, and has seen them without repair.
    pub fn usual_tail_us(&self, now: Time) -> Option<u32> {
        let usual = self.tail.own().filter(|_| self.shares.has_tenants(now))?;
        usual.as_micros().try_into().ok()
    }

    /// A node that joins gets its first tenants during its repair, so it goes by what its sources saw.
    pub fn hear_usual_tail(&mut self, now: Time, micros: Option<u32>) {
        if let Some(micros) = micros {
            self.tail.hear(now, Duration::from_micros(micros.into()));
            self.tenants_expected_until = now + TENANTS_ARE_EXPECTED;
        }
    }

    fn is_flooded(&mut self, now: Time) -> bool {
        self.shares.review(now);
        self.shares.is_flooded(now)
    }

    /// Whether the node has tenants, or will have once its repair is done or its lag is over.
    pub fn expects_tenants(&self, now: Time) -> bool {
        self.shares.has_tenants(now) || now < self.tenants_expected_until
    }

    /// A node that is sent no requests cannot tell, and takes its tenants to be quiet.
    fn expects_quiet_tenants(&self, now: Time) -> bool {
        self.shares.has_quiet_tenants(now)
            || !self.shares.has_tenants(now) && now < self.tenants_expected_until
    }

    /// Whether repair is urgent, and has lately done the disk's other tenants no harm.
    fn may_press(&self, now: Time) -> bool {
        now < self.urgent_until && self.pacer.is_slack()
    }

    fn haste(&self, now: Time) -> f64 {
        if now < self.urgent_until { URGENT_HASTE } else { 1.0 }
    }
}

/// The disk.
impl Scheduler {
    /// The store's next operation that the device has room for.
    pub fn poll_io(&mut self, now: Time, store: &mut Store) -> Option<Io> {
        let io = self.device.poll(now, store, self.terms(now));
        if io.as_ref().is_some_and(|it| it.class == IoClass::Background) {
            self.note_work(now);
        }
        if io.is_none() && self.device.is_backlogged() {
            self.saturated_until = now + SATURATION_LASTS;
        }
        io
    }

    /// Returns the result that the store is waiting for, unless there are slices to go.
    pub fn handle_io(&mut self, now: Time, id: IoId, result: IoResult) -> Option<IoResult> {
        let operation = self.device.operation(id);
        let Operation { class, awaited_from, was_calm, .. } = operation;
        let result = self.device.finish(now, id, result, self.terms(now));
        if class == IoClass::Background {
            self.note_work(now);
        }
        // Nobody waits for a checkpoint, and its flush may be long without being in anybody's way.
        if class != IoClass::Apply && !self.feels_floods(now) {
            self.pacer.note_operation(now, operation, self.limit(DISK_LIMIT));
            if was_calm {
                self.tail.note_calm_operation(
                    now,
                    now - awaited_from,
                    self.pacer.is_under_way(now),
                );
            }
        }
        result
    }

    /// A volume's read of so many blocks has started.
    pub fn note_read(&mut self, now: Time, volume: VolumeId, blocks: u16) {
        self.users.charge(now, Some(volume), share::cost(blocks.into()));
    }

    /// A volume's entry has been journalled. It will cost as much again at its checkpoint.
    pub fn note_entry(&mut self, now: Time, entry: &Entry) {
        let cost = share::cost(entry.data_len().div_ceil(BLOCK_SIZE));
        if let Some(request) = &entry.request {
            self.congestion.note_work(now, request.gateway);
            self.users.charge(now, Some(entry.key.volume), 2 * cost);
            // A node that lags is sent no requests. If it then repaired flat out, it would lag on.
            self.tenants_expected_until = now + TENANTS_ARE_EXPECTED;
        }
    }

    /// Who has most of the disk, if that is repair, or if work is queueing for it.
    pub fn crowd(&self, now: Time) -> Option<Crowd> {
        // A flood may queue at its gateway or in the device, and so not saturate the node.
        self.users.crowd(now, || self.shares.has_floods(now) || self.is_saturated(now))
    }

    /// Those who have used the disk most in the last second.
    pub fn users(&self, now: Time) -> Vec<DiskUser> {
        self.users.busiest(now)
    }

    /// Takes note of how far this node's own checkpoints are behind.
    pub fn follow_store(&mut self, id: NodeId, store: &Store) {
        let arrears = Arrears::new(store.arrears());
        if std::mem::replace(&mut self.arrears, arrears) != arrears {
            self.intake.hear_arrears(id, arrears);
        }
    }

    /// What this node tells its primaries. A pace that is not being tried would mislead them.
    pub fn pressure(&self, now: Time) -> Pressure {
        let is_tried = self.shares.is_flooded(now) && self.intake.is_binding(now);
        let pace = is_tried.then(|| Pace::Floods(self.flood_brake.tell()));
        Pressure { arrears: self.arrears, pace, allotment: self.congestion.tell(now) }
    }

    fn terms(&self, now: Time) -> Terms {
        let (is_flooded, arrears) = (self.shares.is_flooded(now), self.arrears.generations());
        let floods = self.held_flood_queue(now);
        let part = if self.may_press(now) { PRESSING_QUEUE } else { REPAIR_QUEUE };
        // Deferred work gets a share only if it may keep as long a queue as the rest does.
        let queue = match floods {
            Some(queue) => queue.mul_f64(CHECKPOINT_QUEUE + arrears * ARREARS_QUEUE),
            None if self.expects_quiet_tenants(now) => self.usual_p99().mul_f64(part),
            None if is_flooded || self.shares.has_floods(now) => AMPLE_QUEUE * 3 / 2,
            None => {
                AMPLE_QUEUE * 3 / 2 + self.device.block_time().min(AMPLE_QUEUE / 4) * IDLE_BLOCKS
            }
        };
        let defers_checkpoints = floods.is_some() && arrears < MAX_DEFERRED_ARREARS;
        let fitting = if is_flooded || floods.is_some() { 0 } else { self.fitting_slice(now) };
        Terms {
            queue,
            defers_checkpoints,
            least_slice: self.least_slice(now).max(fitting),
            is_calm: self.pacer.calm.is_calm(now),
            is_urgent: now < self.urgent_until,
            is_flooded: is_flooded || floods.is_some(),
        }
    }
}

/// What repair may use among floods, against all of them together.
fn part_of_floods(urgency: Urgency) -> f64 {
    match urgency {
        Urgency::Now | Urgency::OneCopy | Urgency::SickMember => 1.0,
        Urgency::TwoCopies => 0.5,
        Urgency::Rebalance => 0.25,
        Urgency::Scrub => 0.0625,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mends_take_no_turn_from_a_catch_up() {
        let (mut scheduler, now) = (Scheduler::default(), Time(1_000_000_000));
        scheduler.hear_usual_tail(now, Some(1000));
        (0..1000).for_each(|_| scheduler.charge_piece(now, 1, Urgency::Now));
        assert!(scheduler.next_piece(now, Urgency::TwoCopies) <= now);
        (0..1000).for_each(|_| scheduler.charge_piece(now, 1, Urgency::Scrub));
        assert!(scheduler.next_piece(now, Urgency::TwoCopies) > now);
    }
}
