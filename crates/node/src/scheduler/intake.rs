//! Where floods' excess waits, before a write is numbered and can no longer be passed.
//!
//! Reads and writes each have a window. Whenever it has room, the volume that has been served least
//! for its weight goes next. This is SFQ(D) (Jin, Chase and Kaur, SIGMETRICS 2004), with the depth set
//! by latency as the gateway sees it: so the limit may be a disk, a processor or a link.
//!
//! No other request waits here, except that a flood's usual writes do once they have crowded out the excess.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{ChunkKey, GatewayId, Map, NodeId, Time};
use ballast_wire::client::{Action, Request};
use ballast_wire::share::{self, Arrears, Claim, Class, Credit, Demand, SMALL_COST};

use super::LATE;
use super::baseline::Baseline;
use super::hearsay::Visit;
use super::throttle::Throttle;
use super::window::{Slot, Window};

/// What floods may have under way while they are in nobody's way: 1.5 MiB.
const AMPLE_WINDOW: f64 = 384.0;
/// It is this many times as much in small requests, which need deep queues to be batched well.
const AMPLE_WHEN_SMALL: f64 = 4.0;
const FIRST_WINDOW: f64 = 12.0;
/// The least window while they are: less than one request, which then goes only now and then.
const RESERVE: f64 = 2.0;
/// A flood that is owed a larger part can fill a window of up to this size alone.
const SMALL_WINDOW: f64 = 48.0;
/// A request waits this much longer for each time that its volume's use of the cluster has doubled. So
/// equal floods get equal totals however their chunks are placed, as in dmClock, and none waits for long.
const HANDICAP: Duration = Duration::from_millis(200);
/// How many requests may be passed over because a member of their group is in arrears.
const MAX_PASSED: usize = 32;
/// Gateways keep within their credit, so this is reached only under thousands of floods.
const MAX_WAITING_BYTES: usize = 32 << 20;
/// The arrears, in generations, at which floods are slowed: early if that spares others.
const ARREARS_CONTESTED: f64 = 0.125;
const ARREARS_ALONE: f64 = 0.75;
/// Excess that waits longer than this is being crowded out, and the rest of its wait belongs at its gateway.
const LONG_WAIT: Duration = Duration::from_millis(250);

/// A request that the scheduler has let start. It is handed back with the answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Turn {
    pub(super) arrived: Time,
    pub(super) started: Time,
    transit: Duration,
    pub(super) direction: Direction,
    pub(super) cost: u32,
    pub(super) class: Class,
    pub(super) claim: Claim,
    slot: Option<Slot>,
    /// How much of its window it takes.
    room: u32,
    pub(super) visit: Option<Visit>,
    /// Whether it started while the disk had no background work.
    pub(super) was_calm: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Direction {
    Read,
    Write,
}

/// What has become of a request.
#[expect(
    clippy::large_enum_variant,
    reason = "nearly every request starts, and is not to be boxed"
)]
pub(crate) enum Admission {
    Start(Turn, Request),
    Held,
    /// There is no room to hold it.
    Refuse,
}

pub(super) struct Intake {
    lanes: [Lane; 2],
    throttle: Throttle,
    /// The queueing that floods may cause. Nothing while no quiet tenant would feel it.
    allowance: Option<Duration>,
    waiting_bytes: usize,
    arrivals: u64,
    /// When something that waits may start, if nothing finishes.
    pub due: Time,
}

struct Lane {
    window: Window,
    baseline: Baseline,
    /// The chunk of the last request that started.
    last_chunk: ChunkKey,
    /// By arrival plus handicap, and then in order of arrival.
    waiting: BTreeMap<(Time, u64), Waiting>,
}

struct Waiting {
    gateway: GatewayId,
    turn: Turn,
    request: Request,
}

impl Turn {
    /// For a request that has just come.
    pub fn new(now: Time, request: &Request) -> Self {
        let is_read = matches!(request.action, Action::Read(_));
        Self {
            arrived: now,
            started: now,
            transit: Duration::from_micros(request.demand.transit_us.into()),
            direction: if is_read { Direction::Read } else { Direction::Write },
            cost: request.action.cost(),
            class: request.demand.class,
            claim: request.demand.claim(),
            slot: None,
            room: request.action.cost(),
            visit: None,
            was_calm: false,
        }
    }

    /// As the gateway will see it, but for any wait here.
    pub(super) fn latency(&self, now: Time) -> Duration {
        now - self.started + self.transit
    }

    /// How much longer than a [`LONG_WAIT`] it was held.
    pub(super) fn overstay(&self) -> Duration {
        (self.started - self.arrived).saturating_sub(LONG_WAIT)
    }

    /// A write that is answered on the spot is a retry of one that is done.
    pub(super) fn took_work(&self, now: Time) -> bool {
        self.direction == Direction::Read || now > self.started
    }

    /// A write costs the disk as much again at its checkpoint.
    pub(super) fn charge(&self) -> u32 {
        if self.direction == Direction::Write { 2 * self.cost } else { self.cost }
    }

    fn ample_window(&self) -> f64 {
        AMPLE_WINDOW * if self.cost <= SMALL_COST { AMPLE_WHEN_SMALL } else { 1.0 }
    }

    /// The nodes that it must be sent on to, and this one. A read has none.
    pub(super) fn members<'a>(&self, map: &'a Map, key: ChunkKey) -> &'a [NodeId] {
        let group = map.group(map.group_of(key));
        group.filter(|_| self.direction == Direction::Write).map_or(&[], |group| &group.acting)
    }
}

impl Default for Intake {
    fn default() -> Self {
        let lane = || Lane {
            window: Window::new(FIRST_WINDOW, RESERVE..=AMPLE_WINDOW),
            baseline: Baseline::default(),
            last_chunk: ChunkKey::default(),
            waiting: BTreeMap::new(),
        };
        let (throttle, allowance, waiting_bytes, arrivals) = Default::default();
        let lanes = [lane(), lane()];
        Self { lanes, throttle, allowance, waiting_bytes, arrivals, due: Time::NEVER }
    }
}

impl Intake {
    /// Sets the queueing that floods may cause, or lets them have all that they can use.
    pub fn allow(&mut self, allowance: Option<Duration>) {
        self.allowance = allowance;
    }

    pub fn allowance(&self) -> Option<Duration> {
        self.allowance
    }

    pub fn admit(
        &mut self,
        now: Time,
        map: &Map,
        gateway: GatewayId,
        request: Request,
    ) -> Admission {
        let turn = Turn::new(now, &request);
        let lane = &mut self.lanes[turn.direction as usize];
        let is_throttled = || self.throttle.next_write(turn.members(map, request.key)) > now;
        let may_wait = match turn.class {
            Class::Quiet => false,
            // Usual writes alone can keep a member in arrears, and the excess would pay for all of that.
            Class::Usual => lane.is_crowded_out(now) && is_throttled(),
            Class::Excess => true,
        };
        if !may_wait {
            return Admission::Start(turn, request);
        }
        if lane.waiting.is_empty() && !is_throttled() && lane.has_room(now, self.allowance, &turn) {
            return Admission::Start(self.start(now, map, turn, &request), request);
        }
        if self.waiting_bytes >= MAX_WAITING_BYTES {
            return Admission::Refuse;
        }
        self.waiting_bytes += bytes_of(&request);
        self.arrivals += 1;
        let place = (now + handicap(request.demand), self.arrivals);
        lane.waiting.insert(place, Waiting { gateway, turn, request });
        self.due = now;
        Admission::Held
    }

    /// The next request whose turn has come.
    pub fn poll(&mut self, now: Time, map: &Map) -> Option<(GatewayId, Turn, Request)> {
        if now < self.due {
            return None;
        }
        let mut due = Time::NEVER;
        for lane in &mut self.lanes {
            match lane.pop(now, self.allowance, map, &self.throttle) {
                Ok(Waiting { gateway, turn, request }) => {
                    self.waiting_bytes -= bytes_of(&request);
                    return Some((gateway, self.start(now, map, turn, &request), request));
                }
                Err(later) => due = due.min(later),
            }
        }
        self.due = due;
        None
    }

    /// Frees the request's room. One that was not served was refused.
    pub fn finish(&mut self, now: Time, turn: Turn, was_served: bool) {
        let is_queueing = |lane: &Lane| lane.window.was_used(now) && !lane.window.is_exhausted(now);
        let may_be_queueing = self.lanes.iter().any(is_queueing);
        let (lane, latency) = (&mut self.lanes[turn.direction as usize], turn.latency(now));
        let is_work = was_served && turn.took_work(now);
        if is_work && turn.cost <= SMALL_COST {
            lane.baseline.observe(now, latency, may_be_queueing);
        }
        let Some(slot) = turn.slot else { return };
        let mut rest = Duration::ZERO;
        if let Some(allowance) = self.allowance.filter(|_| is_work) {
            let target = lane.baseline.get() + allowance;
            lane.window.adjust(slot, turn.room, latency, target);
            // The way back counts too, and a window of less than one request is kept by resting.
            let excess = (f64::from(turn.room) / lane.window.size() - 1.0).max(0.0);
            rest = (turn.transit + latency.mul_f64(excess)).min(target * LATE);
        }
        lane.window.finish(now, slot, now + rest);
        if !lane.waiting.is_empty() {
            self.due = now;
        }
    }

    /// What a flood with this `part` of the window may have outstanding here: that, and as much
    /// again, so that its next request is here when its turn comes.
    pub fn credit(&self, turn: Turn, part: f64) -> Credit {
        let lane = &self.lanes[turn.direction as usize];
        let window =
            if self.allowance.is_some() { lane.window.size() } else { turn.ample_window() };
        let room = (2.0 * window * part).max(window.min(SMALL_WINDOW));
        let cost = room * f64::from(turn.cost) / f64::from(turn.room);
        Credit::new(cost, share::blocks_for(window / 2.0))
    }

    /// How long the slower kind of request takes when it meets no queue.
    pub fn unloaded_latency(&self) -> Duration {
        self.lanes.iter().filter_map(|lane| lane.baseline.known()).max().unwrap_or_default()
    }

    pub fn hear_arrears(&mut self, node: NodeId, arrears: Arrears) {
        self.throttle.hear(node, arrears);
    }

    pub fn is_backlogged(&self) -> bool {
        self.waiting_bytes > 0
    }

    /// Whether a window has lately held something back.
    pub fn is_binding(&self, now: Time) -> bool {
        self.lanes.iter().any(|lane| lane.window.is_binding(now))
    }

    fn start(&mut self, now: Time, map: &Map, turn: Turn, request: &Request) -> Turn {
        let lane = &mut self.lanes[turn.direction as usize];
        let unloaded = lane.baseline.get();
        // A wide window keeps a longer queue, in which nothing is late so soon.
        let (tolerated, patience) = match self.allowance {
            Some(allowance) => (ARREARS_CONTESTED, (unloaded + allowance) * LATE),
            None => (ARREARS_ALONE, unloaded * LATE * LATE),
        };
        self.throttle.charge(now, turn.members(map, request.key), turn.cost, tolerated);
        // A run of writes to one chunk shares its appends, and its checkpoint's operations. So only its blocks count.
        let is_same_chunk = std::mem::replace(&mut lane.last_chunk, request.key) == request.key;
        let rides = is_same_chunk && turn.direction == Direction::Write && self.allowance.is_some();
        let room = if rides { (turn.cost - share::cost(0)).max(1) } else { turn.cost };
        Turn { started: now, slot: Some(lane.window.start(now, room, patience)), room, ..turn }
    }
}

impl Lane {
    fn is_crowded_out(&self, now: Time) -> bool {
        self.waiting.values().next().is_some_and(|it| now - it.turn.arrived >= LONG_WAIT)
    }

    fn has_room(&mut self, now: Time, allowance: Option<Duration>, next: &Turn) -> bool {
        match allowance {
            Some(_) => self.window.has_room(now),
            None => self.window.in_flight(now) < next.ample_window(),
        }
    }

    /// The next request, or when there may be one.
    fn pop(
        &mut self,
        now: Time,
        allowance: Option<Duration>,
        map: &Map,
        throttle: &Throttle,
    ) -> Result<Waiting, Time> {
        let first = self.waiting.values().next().ok_or(Time::NEVER)?.turn;
        if !self.has_room(now, allowance, &first) {
            return Err(self.window.next_room());
        }
        let mut due = Time::NEVER;
        let next = self.waiting.iter().take(MAX_PASSED).find(|(_, it)| {
            due = due.min(throttle.next_write(it.turn.members(map, it.request.key)));
            due <= now
        });
        let place = *next.ok_or(due)?.0;
        Ok(self.waiting.remove(&place).expect("it was just found"))
    }
}

/// How much later a request counts as having come.
fn handicap(demand: Demand) -> Duration {
    let rank = f64::from(demand.long_used) / f64::from(demand.weight.get());
    HANDICAP.mul_f64(libm::log2(1.0 + rank * f64::from(share::MAX_WEIGHT)))
}

fn bytes_of(request: &Request) -> usize {
    size_of::<Waiting>() + request.action.payload_len() + request.list_bytes()
}
