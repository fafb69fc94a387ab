//! One scheduler for everything that shares the node. `docs/concepts/scheduler.md` has the whole picture.
//!
//! Latency depends on whether something is in the way, far more than on how often. So queues are
//! kept short wherever their order is fixed, and work waits where it can still be passed:
//!
//! - [`shares`] knows who has been using the node;
//! - [`intake`] holds heavy volumes' requests, and [`throttle`] their writes to members in arrears;
//! - [`device`] holds checkpoints and repair back from the disk;
//! - [`brake`] slows repair if tenants are late all the same.

mod baseline;
mod brake;
mod device;
mod intake;
mod shares;
mod throttle;
mod users;
mod window;

use std::time::Duration;

use ballast_map::{BLOCK_SIZE, GatewayId, Map, NodeId, Time, VolumeId};
use ballast_store::Store;
use ballast_store::device::{Io, IoId, IoResult};
use ballast_wire::Entry;
use ballast_wire::client::Request;
use ballast_wire::replica::Urgency;
use ballast_wire::share::{self, Arrears, Credit, DEFAULT_WEIGHT, DiskUser, SMALL_COST};

use self::brake::Brake;
use self::device::{AMPLE_QUEUE, Device};
use self::intake::Intake;
pub(crate) use self::intake::{Admission, Turn};
use self::shares::Shares;
use self::users::Users;

/// Work that has taken this many times its target is late, and leaves its window.
const LATE: u32 = 6;
/// How long the node counts as saturated after it last had to keep tenants waiting.
const SATURATION_LASTS: Duration = Duration::from_millis(250);
/// How long other repair yields after a piece for a group with one copy.
const EMERGENCY_LASTS: Duration = Duration::from_millis(250);
/// How long tenants feel a member's drop, or its catch-up and return.
const LAG_IS_FELT: Duration = Duration::from_millis(150);
/// A piece of repair is what the brake allows in this many latencies of the device.
const PIECE_LATENCIES: f64 = 8.0;
/// It is no more than this many of the device's windows.
const PIECE_WINDOWS: f64 = 4.0;
/// Repair for a group that is slow or stalled without it may make tenants this many times later,
const URGENT_LEEWAY: f64 = 1.25;
/// and starts, and at the worst goes on, this many times as fast.
const URGENT_HASTE: f64 = 16.0;
/// The queue that deferred work may keep in the device, in [`AMPLE_QUEUE`]s: for urgent repair, and
/// when no tenant would feel it.
const URGENT_QUEUE: f64 = 0.25;
const UNFELT_QUEUE: f64 = 1.5;

/// Decides when each request, piece of repair and disk operation starts.
#[derive(Default)]
pub(crate) struct Scheduler {
    shares: Shares,
    intake: Intake,
    device: Device,
    brake: Brake,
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

/// Tenants' requests.
impl Scheduler {
    pub fn admit(
        &mut self,
        now: Time,
        map: &Map,
        gateway: GatewayId,
        request: Request,
    ) -> Admission {
        self.intake.admit(now, &mut self.shares, map, gateway, request)
    }

    /// The next request that was held, and whose turn has come.
    pub fn poll_request(&mut self, now: Time, map: &Map) -> Option<(GatewayId, Turn, Request)> {
        let next = self.intake.poll(now, &mut self.shares, map);
        if next.is_none() && self.intake.is_backlogged() {
            self.shares.note_held();
            self.saturated_until = now + SATURATION_LASTS;
        }
        next
    }

    /// A request is being answered. Returns its volume's credit, and how long it has been here.
    pub fn finish(&mut self, now: Time, turn: Turn, was_served: bool) -> (Credit, Duration) {
        let tail = self.brake.usual_tail().unwrap_or_default();
        self.intake.finish(now, turn, was_served, &self.shares, tail);
        let is_telling = !self.is_saturated(now) && now - turn.latency(now) >= self.unsettled_until;
        if was_served && turn.cost <= SMALL_COST && is_telling {
            let leeway = if now < self.urgent_until { URGENT_LEEWAY } else { 1.0 };
            self.brake.observe(now, turn.latency(now), leeway);
        }
        (self.intake.credit(now, &self.shares, turn), now - turn.arrived)
    }

    /// A member of some group that this node leads, perhaps itself, has this arrears.
    pub fn hear_arrears(&mut self, node: NodeId, arrears: Arrears) {
        self.intake.hear_arrears(node, arrears);
    }

    /// Whether tenants have lately asked for more than the node could start at once.
    pub fn is_saturated(&self, now: Time) -> bool {
        now < self.saturated_until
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
        } else if urgency > Urgency::OneCopy && now < self.emergency_until {
            self.emergency_until
        } else if self.is_saturated(now) {
            // Floods make tenants' latency useless as a guide, so repair takes its share as they do.
            let is_owed = self.shares.background_is_owed(now, weight_of(urgency));
            if is_owed { now } else { self.shares.next_review() }
        } else if self.expects_tenants(now) {
            self.brake.next_piece()
        } else {
            now
        }
    }

    /// The most blocks in one piece. A tenant may have to wait behind all of it on a link.
    pub fn piece_blocks(&self, now: Time) -> u16 {
        let rate = self.brake.rate() * self.haste(now);
        let cost = if self.expects_tenants(now) { rate * PIECE_LATENCIES } else { f64::MAX };
        // Pieces that the device would take long over would keep more urgent ones waiting.
        let cost = cost.min(PIECE_WINDOWS * self.device.deferred_window());
        Credit::new(0.0, share::blocks_for(cost)).piece_blocks()
    }

    /// A piece has started, here or at its source.
    pub fn charge_piece(&mut self, now: Time, blocks: u16, urgency: Urgency) {
        if urgency == Urgency::OneCopy {
            self.emergency_until = now + EMERGENCY_LASTS;
        }
        if matches!(urgency, Urgency::OneCopy | Urgency::SickMember) {
            self.urgent_until = now + EMERGENCY_LASTS;
        }
        let cost = share::cost(blocks.into());
        self.shares.charge_background(now, cost);
        self.users.charge(now, None, cost);
        let is_braked = self.expects_tenants(now) && !self.is_saturated(now);
        let time = (self.device.latency() * cost).div_f64(self.haste(now));
        self.brake.charge(now, if is_braked { time } else { Duration::ZERO });
    }

    /// A member of one of this node's groups has begun or ceased to lag. Slowing repair would not
    /// help the tenants who feel that, so the brake does not hear of them.
    pub fn note_lag(&mut self, now: Time) {
        self.unsettled_until = now + LAG_IS_FELT;
    }

    /// One of this node's groups has just been left with one copy, and its repair is about to begin.
    pub fn expect_emergency(&mut self, now: Time) {
        self.emergency_until = now + EMERGENCY_LASTS;
    }

    /// Whether a piece has started in the last second.
    pub fn is_repairing(&self, now: Time) -> bool {
        self.brake.is_working(now, Duration::from_secs(1))
    }

    /// What a source tells an asker. Nothing unless it has tenants, and has seen them without repair.
    pub fn usual_tail_us(&self, now: Time) -> Option<u32> {
        let usual = self.brake.usual_tail().filter(|_| self.shares.has_tenants(now))?;
        usual.as_micros().try_into().ok()
    }

    /// A node that joins gets its first tenants during its repair, so it goes by what its sources saw.
    pub fn hear_usual_tail(&mut self, now: Time, micros: Option<u32>) {
        if let Some(micros) = micros {
            self.brake.borrow_usual_tail(Duration::from_micros(micros.into()));
            self.tenants_expected_until = now + Duration::from_secs(1);
        }
    }

    fn expects_tenants(&self, now: Time) -> bool {
        self.shares.has_tenants(now) || now < self.tenants_expected_until
    }

    fn haste(&self, now: Time) -> f64 {
        if now < self.urgent_until { URGENT_HASTE } else { 1.0 }
    }
}

/// The disk.
impl Scheduler {
    /// The store's next operation that the device has room for.
    pub fn poll_io(&mut self, now: Time, store: &mut Store) -> Option<Io> {
        let io = self.device.poll(now, store, self.deferred_queue(now));
        if io.is_none() && self.device.is_backlogged() {
            self.saturated_until = now + SATURATION_LASTS;
        }
        io
    }

    /// Returns the result that the store is waiting for, unless there are slices to go.
    pub fn handle_io(&mut self, now: Time, id: IoId, result: IoResult) -> Option<IoResult> {
        self.device.finish(now, id, result, self.deferred_queue(now), self.shares.flooding(now))
    }

    /// A volume's read of so many blocks has started.
    pub fn note_read(&mut self, now: Time, volume: VolumeId, blocks: u16) {
        self.users.charge(now, Some(volume), share::cost(blocks.into()));
    }

    /// A volume's entry has been journalled. It will cost as much again at its checkpoint.
    pub fn note_entry(&mut self, now: Time, entry: &Entry) {
        let cost = share::cost(entry.data_len().div_ceil(BLOCK_SIZE));
        if entry.request.is_some() {
            self.users.charge(now, Some(entry.key.volume), 2 * cost);
        }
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

    /// This node's own, for its primaries.
    pub fn arrears(&self) -> Arrears {
        self.arrears
    }

    /// How long a queue checkpoints and repair may keep in the device: none while a tenant would
    /// feel it, unless checkpoints are falling behind and no flood can be slowed instead.
    fn deferred_queue(&self, now: Time) -> Duration {
        let is_felt = self.shares.has_shallow_tenants(now)
            || self.shares.has_tenants(now) && !self.is_saturated(now);
        let tolerated = if self.shares.is_contested(now) { 1.0 } else { 0.0 };
        let urgency = if now < self.urgent_until { URGENT_QUEUE } else { 0.0 };
        let need = if is_felt {
            (self.arrears.generations() - tolerated).max(urgency)
        } else {
            UNFELT_QUEUE
        };
        // A queue that is short beside the tail that tenants have anyway is lost in it.
        let unnoticed = self.brake.usual_tail().unwrap_or_default().saturating_sub(AMPLE_QUEUE) / 8;
        AMPLE_QUEUE.mul_f64(need).max(unnoticed.min(2 * AMPLE_QUEUE))
    }
}

/// Against [`DEFAULT_WEIGHT`] for a volume.
fn weight_of(urgency: Urgency) -> f64 {
    f64::from(DEFAULT_WEIGHT)
        * match urgency {
            Urgency::Now | Urgency::OneCopy => 16.0,
            Urgency::SickMember => 4.0,
            Urgency::TwoCopies => 1.0,
            Urgency::Rebalance => 0.5,
            Urgency::Scrub => 0.125,
        }
}
