//! Where heavy volumes' requests wait, before a write is numbered and can no longer be passed.
//!
//! Reads and writes each have a window. Whenever it has room, the volume that has been served least
//! for its weight goes next. This is SFQ(D) (Jin, Chase and Kaur, SIGMETRICS 2004), with the depth set
//! by latency as the gateway sees it: so the limit may be a disk, a processor or a link.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ballast_map::{GatewayId, Map, NodeId, Time, VolumeId};
use ballast_wire::client::{Action, Request};
use ballast_wire::share::{self, Arrears, Credit, SMALL_COST};

use super::LATE;
use super::baseline::Baseline;
use super::shares::{Flooding, Shares};
use super::throttle::Throttle;
use super::window::{Slot, Window};

/// What heavy volumes may have under way while they are in nobody's way: 1.5 MiB.
const AMPLE_WINDOW: u32 = 384;
/// The least window while they are: less than one request, which then goes only now and then.
const RESERVE: f64 = 2.0;
/// The queueing that they may cause meanwhile, against the latency of the slower kind of request.
const QUEUE_SHARE: f64 = 0.2;
/// On a noisy machine the tail is long anyway, and they may cause this part of it, up to so many latencies.
const TAIL_SHARE: f64 = 0.15;
const MAX_QUEUE: u32 = 8;
/// What a volume that is not heavy may send ahead of them in one round trip.
const BURST: u32 = 8 * SMALL_COST;
/// Gateways keep within their credit, so this is reached only under thousands of floods.
const MAX_WAITING_BYTES: usize = 32 << 20;
/// The arrears, in generations, at which heavy writers are slowed: early if that spares others.
const ARREARS_CONTESTED: f64 = 0.125;
const ARREARS_ALONE: f64 = 0.75;

/// A request that the scheduler has let start. It is handed back with the answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Turn {
    pub(super) arrived: Time,
    started: Time,
    transit: Duration,
    direction: Direction,
    pub(super) cost: u32,
    weight: u16,
    is_heavy: bool,
    slot: Option<Slot>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Direction {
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
    waiting_bytes: usize,
    /// When something that waits may start, if nothing finishes.
    pub due: Time,
}

struct Lane {
    window: Window,
    baseline: Baseline,
    /// The queueing that heavy volumes may cause.
    allowance: Duration,
    waiting: BTreeMap<VolumeId, VecDeque<Waiting>>,
}

struct Waiting {
    gateway: GatewayId,
    turn: Turn,
    request: Request,
}

impl Turn {
    /// For a request that is refused before it is scheduled.
    pub fn new(now: Time, request: &Request) -> Self {
        let is_read = matches!(request.action, Action::Read(_));
        Self {
            arrived: now,
            started: now,
            transit: Duration::from_micros(request.demand.transit_us.into()),
            direction: if is_read { Direction::Read } else { Direction::Write },
            cost: request.action.cost(),
            weight: request.demand.weight.get(),
            is_heavy: false,
            slot: None,
        }
    }

    /// As the gateway will see it, but for any wait here.
    pub(super) fn latency(&self, now: Time) -> Duration {
        now - self.started + self.transit
    }

    /// A write costs the disk as much again at its checkpoint.
    fn charge(&self) -> u32 {
        if self.direction == Direction::Write { 2 * self.cost } else { self.cost }
    }

    fn members<'a>(&self, map: &'a Map, request: &Request) -> &'a [NodeId] {
        let group = map.group(map.group_of(request.key));
        group.filter(|_| self.direction == Direction::Write).map_or(&[], |group| &group.acting)
    }
}

impl Default for Intake {
    fn default() -> Self {
        let lane = || Lane {
            window: Window::new(RESERVE),
            baseline: Baseline::default(),
            allowance: Duration::ZERO,
            waiting: BTreeMap::new(),
        };
        let throttle = Throttle::default();
        Self { lanes: [lane(), lane()], throttle, waiting_bytes: 0, due: Time::NEVER }
    }
}

impl Intake {
    pub fn admit(
        &mut self,
        now: Time,
        shares: &mut Shares,
        map: &Map,
        gateway: GatewayId,
        request: Request,
    ) -> Admission {
        let (volume, mut turn) = (request.key.volume, Turn::new(now, &request));
        turn.is_heavy = shares.arrive(now, volume, request.demand);
        let is_contested = shares.is_contested(now);
        let lane = &mut self.lanes[turn.direction as usize];
        let burst = if is_contested { BURST } else { AMPLE_WINDOW };
        let members = turn.members(map, &request);
        // Only small writes may ignore a member's arrears, or enough light volumes could fill its journal.
        let may_pass =
            !turn.is_heavy && (turn.cost <= SMALL_COST || self.throttle.next_write(members) <= now);
        if may_pass && shares.try_burst(now, volume, turn.cost, burst, lane.target()) {
            shares.charge(volume, turn.charge());
            if turn.cost > SMALL_COST {
                self.throttle.charge(now, members, turn.cost, ARREARS_ALONE);
            }
            return Admission::Start(turn, request);
        }
        if lane.waiting.is_empty()
            && self.throttle.next_write(members) <= now
            && lane.has_room(now, is_contested)
        {
            return Admission::Start(self.start(now, shares, map, turn, &request), request);
        }
        if self.waiting_bytes >= MAX_WAITING_BYTES {
            return Admission::Refuse;
        }
        self.waiting_bytes += bytes_of(&request);
        lane.waiting.entry(volume).or_default().push_back(Waiting { gateway, turn, request });
        self.due = now;
        Admission::Held
    }

    /// The next request whose turn has come.
    pub fn poll(
        &mut self,
        now: Time,
        shares: &mut Shares,
        map: &Map,
    ) -> Option<(GatewayId, Turn, Request)> {
        if now < self.due {
            return None;
        }
        let mut due = Time::NEVER;
        for lane in &mut self.lanes {
            match lane.pop(now, shares, map, &self.throttle) {
                Ok(Waiting { gateway, turn, request }) => {
                    self.waiting_bytes -= bytes_of(&request);
                    return Some((gateway, self.start(now, shares, map, turn, &request), request));
                }
                Err(later) => due = due.min(later),
            }
        }
        self.due = due;
        None
    }

    /// Frees the request's room. `was_served` says that its latency is that of real work, and
    /// `tail` is how long the slowest requests usually take.
    pub fn finish(
        &mut self,
        now: Time,
        turn: Turn,
        was_served: bool,
        shares: &Shares,
        tail: Duration,
    ) {
        let slower = self.lanes.iter().filter_map(|lane| lane.baseline.known()).max();
        let lane = &mut self.lanes[turn.direction as usize];
        let slower = slower.unwrap_or_default();
        lane.allowance =
            tail.mul_f64(TAIL_SHARE).clamp(slower.mul_f64(QUEUE_SHARE), slower * MAX_QUEUE);
        let (latency, target) = (turn.latency(now), lane.target());
        if was_served && turn.cost <= SMALL_COST {
            let may_be_queueing =
                shares.flooding(now) != Flooding::None && !lane.window.is_exhausted(now);
            lane.baseline.observe(latency, may_be_queueing);
        }
        let Some(slot) = turn.slot else { return };
        let mut rest = Duration::ZERO;
        if was_served && shares.is_contested(now) {
            lane.window.adjust(now, turn.cost, latency, target);
            // The way back counts too, and a window of less than one request is kept by resting.
            let excess = (f64::from(turn.cost) / lane.window.size() - 1.0).max(0.0);
            rest = (turn.transit + latency.mul_f64(excess)).min(target * LATE);
        }
        lane.window.finish(now, slot, now + rest);
        if !lane.waiting.is_empty() {
            self.due = now;
        }
    }

    /// What the request's volume may have outstanding here: its part of the window, and as much
    /// again, so that its next request is here when its turn comes. One that is owed a larger
    /// part can always fill a small window alone.
    pub fn credit(&self, now: Time, shares: &Shares, turn: Turn) -> Credit {
        let window = match shares.is_contested(now) {
            true => self.lanes[turn.direction as usize].window.size(),
            false => AMPLE_WINDOW.into(),
        };
        let part = match turn.is_heavy {
            true => {
                (2.0 * window * shares.part_for(turn.weight.into())).max(window.min(BURST.into()))
            }
            false => (2.0 * window).max(BURST.into()),
        };
        Credit::new(part, share::blocks_for(window / 2.0))
    }

    pub fn hear_arrears(&mut self, node: NodeId, arrears: Arrears) {
        self.throttle.hear(node, arrears);
    }

    pub fn is_backlogged(&self) -> bool {
        self.waiting_bytes > 0
    }

    fn start(
        &mut self,
        now: Time,
        shares: &mut Shares,
        map: &Map,
        turn: Turn,
        request: &Request,
    ) -> Turn {
        let is_contested = shares.is_contested(now);
        let tolerated = if is_contested { ARREARS_CONTESTED } else { ARREARS_ALONE };
        self.throttle.charge(now, turn.members(map, request), turn.cost, tolerated);
        shares.charge(request.key.volume, turn.charge());
        let lane = &mut self.lanes[turn.direction as usize];
        // A wide window keeps a longer queue, in which nothing is late so soon.
        let patience = lane.target() * if is_contested { LATE } else { LATE * LATE };
        Turn { started: now, slot: Some(lane.window.start(turn.cost, now + patience)), ..turn }
    }
}

impl Lane {
    fn target(&self) -> Duration {
        self.baseline.get() + self.allowance
    }

    fn has_room(&mut self, now: Time, is_contested: bool) -> bool {
        match is_contested {
            true => self.window.has_room(now),
            false => self.window.in_flight(now) < AMPLE_WINDOW.into(),
        }
    }

    /// The next request, or when there may be one.
    fn pop(
        &mut self,
        now: Time,
        shares: &Shares,
        map: &Map,
        throttle: &Throttle,
    ) -> Result<Waiting, Time> {
        if self.waiting.is_empty() {
            return Err(Time::NEVER);
        }
        if !self.has_room(now, shares.is_contested(now)) {
            return Err(self.window.next_room());
        }
        let turns = self.waiting.iter().map(|(volume, queue)| {
            let Waiting { turn, request, .. } = &queue[0];
            (
                throttle.next_write(turn.members(map, request)).max(now),
                shares.rank(*volume),
                *volume,
            )
        });
        let (at, _, volume) = turns.min().expect("some volume waits");
        if at > now {
            return Err(at);
        }
        let queue = self.waiting.get_mut(&volume).expect("it waits");
        let next = queue.pop_front().expect("no queue is empty");
        if queue.is_empty() {
            self.waiting.remove(&volume);
        }
        Ok(next)
    }
}

fn bytes_of(request: &Request) -> usize {
    size_of::<Waiting>() + request.action.payload_len()
}
