//! One scheduler for everything that shares the node. `docs/concepts/scheduler.md` has the whole picture.
//!
//! Latency depends on whether something is in the way, far more than on how often. So queues are
//! kept short wherever their order is fixed, and work waits where it can still be passed:
//!
//! - [`intake`] holds floods' excess, and [`throttle`] their writes to members in arrears;
//! - [`device`] holds repair back from the disk, and [`pacer`] spaces out its pieces;
//! - [`shares`] says how far floods may be held back;
//! - [`congestion`] keeps whatever the node cannot soon work off at its gateway, flood or not;
//! - [`hearsay`] keeps one gateway's word from doing that to the others.
//!
//! Each queue may be a part of the [`tail`] that quiet tenants usually have. If they are late all the
//! same, a [`brake`] slows the floods. A node with neither floods nor repair holds nothing back.

mod baseline;
mod brake;
mod calm;
mod congestion;
mod depth;
mod device;
mod hearsay;
mod intake;
mod pacer;
mod pauses;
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
use ballast_store::device::{Io, IoId, IoResult};
use ballast_wire::Entry;
use ballast_wire::client::Request;
use ballast_wire::delay::Crowd;
use ballast_wire::replica::Urgency;
use ballast_wire::share::{self, Arrears, Beat, Class, Credit, DiskUser, Pressure, SMALL_COST};

use self::brake::Brake;
use self::device::{AMPLE_QUEUE, Device, Terms};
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

/// How long tenants are expected after the last sign of them.
const TENANTS_ARE_EXPECTED: Duration = Duration::from_secs(1);

/// The queueing that floods may cause, against quiet tenants' usual p99.
const FLOOD_QUEUE: f64 = 0.25;
/// Repair keeps a queue at the disk of one part in so many of that p99.
const REPAIR_QUEUES_IN_P99: u32 = 3;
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

/// Repair keeps so many times the disk's depth on its way there, since a write is first journalled.
const DEPTHS_UNDER_WAY: f64 = 6.0;
/// That is 4 MiB at most. A learner whose disk is far behind takes no entries.
const MAX_BLOCKS_UNDER_WAY: usize = 1024;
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
    /// Requests that began before this may be late because a member lagged.
    unsettled_until: Time,
    /// When the process last went on after standing still.
    last_standstill: Time,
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
            unsettled_until: Time(0),
            last_standstill: Time(0),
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
            self.observe(now, turn.latency(now));
        }
        if let Some(visit) = turn.visit {
            let took = (was_served && turn.took_work(now)).then(|| now - turn.started);
            self.congestion.finish(now, visit, turn.direction, took);
        }
        let mut credit =
            self.intake.credit(turn, self.shares.part_for(turn.claim.weight.get().into()));
        credit.window = self.congestion.window(now, gateway, turn.claim, || turn.members(map, key));
        credit.is_rescuing = now < self.emergency_until;
        (credit, now - turn.arrived)
    }

    /// Puts a quiet tenant's latency down to its likeliest cause: a member's lag, floods or repair, in
    /// that order. With none of them it is the usual.
    fn observe(&mut self, now: Time, latency: Duration) {
        let is_flooded = self.shares.is_flooded(now) || self.held_flood_queue(now).is_some();
        let is_unsettled = now - latency < self.unsettled_until;
        if !is_flooded && !is_unsettled && !self.pacer.is_under_way(now) {
            self.tail.add(now, latency);
        }
        if is_unsettled {
            return;
        }
        if !is_flooded {
            self.pacer.observe(now, latency);
        } else if let Some(usual) = self.tail.usual() {
            if now - std::mem::replace(&mut self.last_flooded, now) > FLOOD_IS_OVER {
                self.flood_brake = Brake::new(1.0, FLOOD_PACES);
            }
            let is_in_use = self.intake.is_binding(now) || !self.shares.is_flooded(now);
            self.flood_brake.observe(now, latency, usual.mul_f64(FLOOD_LIMIT), is_in_use);
        }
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
        self.last_standstill = now;
    }

    /// A member of some group that this node leads has told it this.
    pub fn hear_pressure(&mut self, now: Time, node: NodeId, pressure: Pressure) {
        self.congestion.hear(now, node, pressure.allotment);
        self.intake.hear_arrears(node, pressure.arrears);
        if let Some(pace) = pressure.pace {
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
        if urgency <= Urgency::OneCopy {
            // Tenants are waiting for this very work, so to spare them it would gain them nothing.
            now
        } else if now < self.emergency_until {
            self.emergency_until
        } else if self.expects_tenants(now) {
            self.shares.review(now);
            let whole = share::cost(self.piece_blocks(now, urgency).into());
            self.pacer.next_piece(now, self.pace(now, urgency), whole)
        } else {
            now
        }
    }

    fn pace(&self, now: Time, urgency: Urgency) -> f64 {
        let share = self.pacer.pace_for(share_among_floods(urgency));
        let harmless = self.pacer.harmless_pace(self.device.depth.latency());
        match urgency {
            // Floods take up whatever repair leaves, so a pause would show nothing.
            _ if self.shares.is_flooded(now) => share,
            Urgency::SickMember => share.max(harmless),
            _ => harmless,
        }
    }

    fn is_braked(&self, now: Time, urgency: Urgency) -> bool {
        urgency > Urgency::OneCopy && self.expects_tenants(now)
    }

    /// The most blocks in one piece. A tenant may have to wait behind all of it on a link, so it is what
    /// the pace allows in the time of a request.
    pub fn piece_blocks(&self, now: Time, urgency: Urgency) -> u16 {
        // Pieces that the disk would take long over would keep more urgent ones waiting.
        let mut cost = DEPTHS_UNDER_WAY * self.device.depth.size();
        if self.is_braked(now, urgency) {
            let p99 = self.pacer.p99();
            cost = cost.min(self.pace(now, urgency) * p99.as_secs_f64());
        }
        Credit::new(0.0, share::blocks_for(cost)).piece_blocks()
    }

    /// How many blocks repair should have on their way to the disk, or from it, to fill its depth.
    pub fn blocks_under_way(&self) -> usize {
        (DEPTHS_UNDER_WAY * self.device.depth.size()).clamped::<usize>().min(MAX_BLOCKS_UNDER_WAY)
    }

    /// The most blocks that a tenant should find ahead of it at the disk. Nothing if there are no tenants.
    pub fn slice_blocks(&self, now: Time) -> Option<u16> {
        let blocks = self.device.depth.slice().clamped();
        self.expects_tenants(now).then(|| self.piece_blocks(now, Urgency::Rebalance).min(blocks))
    }

    /// A piece has started, here or at its source.
    pub fn charge_piece(&mut self, now: Time, blocks: u16, urgency: Urgency) {
        let cost = share::cost(blocks.into());
        self.users.charge(now, None, cost);
        if urgency == Urgency::OneCopy {
            self.expect_emergency(now);
        }
        if self.is_braked(now, urgency) {
            self.pacer.charge(now, cost);
        } else if urgency != Urgency::Now {
            self.pacer.excuse(now);
        }
    }

    /// A source has `spent` so long on a question that was `sent` then. The rest is put down to the links,
    /// unless a member has lagged since: the question may have waited for the source's process to go on.
    pub fn note_answer(&mut self, now: Time, sent: Time, spent: Duration) {
        if sent >= self.unsettled_until.max(self.last_standstill) {
            self.pacer.note_transit(now, (now - sent).saturating_sub(spent));
        }
    }

    /// One of this node's groups has just been left with one copy, and its repair is about to begin.
    pub fn expect_emergency(&mut self, now: Time) {
        self.emergency_until = now + EMERGENCY_LASTS;
    }

    /// Whether a piece has started in the last second.
    pub fn is_repairing(&self, now: Time) -> bool {
        self.pacer.is_under_way(now)
    }

    /// What goes with each of repair's questions and answers.
    pub fn beat(&self, now: Time) -> Beat {
        self.pacer.tell(now)
    }

    /// A node that joins gets its first tenants during its repair, so it goes by what its sources see.
    pub fn hear_beat(&mut self, now: Time, beat: Beat) {
        self.pacer.hear(now, beat);
        if beat.p99_us.is_some() {
            self.tenants_expected_until = now + TENANTS_ARE_EXPECTED;
        }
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
}

/// The disk.
impl Scheduler {
    /// The store's next operation that the device has room for.
    pub fn poll_io(&mut self, now: Time, store: &mut Store) -> Option<Io> {
        let io = self.device.poll(now, store, self.terms(now));
        if io.is_none() && self.device.is_backlogged() {
            self.saturated_until = now + SATURATION_LASTS;
        }
        io
    }

    /// Returns the result that the store is waiting for, unless there are slices to go.
    pub fn handle_io(&mut self, now: Time, id: IoId, result: IoResult) -> Option<IoResult> {
        if self.pacer.is_under_way(now)
            && let Some(started) = self.device.start_of_repair(id)
            && started >= self.last_standstill
        {
            self.pacer.note_operation(now, now - started, self.unsettled_until);
        }
        self.device.finish(now, id, result, self.terms(now))
    }

    /// A volume's read of so many blocks has started.
    pub fn note_read(&mut self, now: Time, volume: VolumeId, blocks: u16) {
        self.users.charge(now, Some(volume), share::cost(blocks.into()));
        self.pacer.note_tenants_work(now, share::cost(blocks.into()));
    }

    /// A volume's entry has been journalled. It will cost as much again at its checkpoint.
    pub fn note_entry(&mut self, now: Time, entry: &Entry) {
        let cost = share::cost(entry.data_len().div_ceil(BLOCK_SIZE));
        if let Some(request) = &entry.request {
            self.congestion.note_work(now, request.gateway);
            self.users.charge(now, Some(entry.key.volume), 2 * cost);
            self.pacer.note_tenants_work(now, 2 * cost);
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
        let pace = is_tried.then(|| self.flood_brake.tell());
        Pressure { arrears: self.arrears, pace, allotment: self.congestion.tell(now) }
    }

    fn terms(&self, now: Time) -> Terms {
        let (is_flooded, arrears) = (self.shares.is_flooded(now), self.arrears.generations());
        let floods = self.held_flood_queue(now);
        // Deferred work gets a share only if it may keep as long a queue as the rest does.
        let queue = match floods {
            Some(queue) => queue.mul_f64(CHECKPOINT_QUEUE + arrears * ARREARS_QUEUE),
            None => AMPLE_QUEUE * 3 / 2,
        };
        let defers_checkpoints = floods.is_some() && arrears < MAX_DEFERRED_ARREARS;
        let spares_tenants = now >= self.emergency_until && self.expects_quiet_tenants(now);
        Terms {
            queue,
            defers_checkpoints,
            repair_queue: spares_tenants.then(|| self.pacer.p99() / REPAIR_QUEUES_IN_P99),
            is_flooded: is_flooded || floods.is_some(),
        }
    }
}

/// What repair may use among floods, against all tenants together.
fn share_among_floods(urgency: Urgency) -> f64 {
    match urgency {
        Urgency::Now | Urgency::OneCopy | Urgency::SickMember => 1.0,
        Urgency::TwoCopies => 0.5,
        Urgency::Rebalance => 0.25,
        Urgency::Scrub => 0.0625,
    }
}
