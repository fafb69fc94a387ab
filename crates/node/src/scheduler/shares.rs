//! Who has been using this node, and so who gives way to whom.
//!
//! A volume is *heavy* if, for its weight, it has lately used this node at least half as much as any
//! other, or has half as much outstanding in the whole cluster. Max-min fairness lets the rest go first.
//!
//! An *ordinary* volume is never heavy. That is one that asks little more of the whole cluster than the
//! busiest did in calm times. However long its backlog after a stall, it cannot be held below its load.

use std::time::Duration;

use ballast_map::{Time, VolumeId};
use ballast_wire::share::{self, Demand, SMALL_COST};
use rustc_hash::FxHashMap;

const REVIEW_EVERY: Duration = Duration::from_millis(25);
/// Use is forgotten with this time constant.
const MEMORY: Duration = Duration::from_millis(250);
/// How long one request shows that its tenant is there.
const PRESENCE: Duration = Duration::from_secs(1);
/// Heavy volumes are the cause of the queues only if they use this many times as much as all others.
/// So the hottest volumes of a load that is merely skewed are never held below it.
const DOMINANCE: f64 = 1.5;
/// A volume with no more than this outstanding waits for each answer, and so feels every delay.
const SHALLOW: u32 = 2 * SMALL_COST;
/// What they come with counts as use, up to this much, so that a stream is known as it reaches a node.
const MAX_ANNOUNCED: f64 = 1536.0;
/// A volume with this much outstanding, 4 MiB, is heavy whatever others have.
const VAST_BACKLOG: f64 = 1024.0;
/// One with less than this is not heavy by its backlog. Ordinary tenants reach that in any hiccup.
const DEEP_BACKLOG: f64 = 48.0;
/// A volume that has been away for this long comes back as a stream that has moved here.
const PAUSE: Duration = Duration::from_millis(100);
/// Heavy volumes are held back only while they get this many times what the busiest volume has in
/// calm times, whatever delays the node.
const MIN_OVER_CALM: f64 = 1.5;
/// They are held back no further from here, so that they do not keep crossing that line.
const EASY_OVER_CALM: f64 = 2.0;
/// A volume is ordinary up to this many times what the busiest uses of the cluster in calm times.
const ORDINARY_OVER_CALM: f64 = 1.5;
/// Calm times are remembered with this time constant.
const CALM_MEMORY: Duration = Duration::from_secs(4);
/// A volume that uses less than this part of what the busiest does goes before all that use more.
const MINOR: f64 = 0.125;

#[derive(Default)]
pub(super) struct Shares {
    accounts: FxHashMap<VolumeId, Account>,
    /// What repair has lately used.
    background: f64,
    reviewed: Time,
    greatest: Greatest,
    /// What all volumes have lately used.
    total: f64,
    heavy: Heavy,
    /// What the busiest volume has used while nobody was held, here and in the whole cluster, and
    /// how long that was watched for.
    calm: f64,
    calm_everywhere: f64,
    calm_time: Duration,
    has_held: bool,
    last_request: Option<Time>,
    last_shallow: Option<Time>,
    last_deep: Option<Time>,
    /// When a volume last came that heavy ones should give way to.
    last_entitled: Option<Time>,
    /// The least that such a volume asks of the whole cluster, for its weight.
    min_asked: f64,
}

#[derive(Clone, Copy, Default)]
struct Account {
    used: f64,
    /// What it has lately used in the whole cluster.
    used_everywhere: f64,
    backlog: f64,
    /// A vast backlog that it has come with after a pause, fading as `used` does.
    announced: f64,
    last_request: Time,
    weight: f64,
    /// Whether it is counted among the heavy volumes, as it then is until the next review.
    is_heavy: bool,
    is_ordinary: bool,
    /// What has gone ahead of the heavy volumes since `burst_began`.
    burst: u32,
    burst_began: Time,
    /// When it last came as one to give way to, unless it has since turned out to be a flood.
    last_entitled: Option<Time>,
}

/// Whether a flood is what makes requests slow, so that their latency must not become the norm.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Flooding {
    None,
    /// Some volume has a deep backlog. It may be beginning a flood, or the disks may be slow.
    Possible,
    Sure,
}

/// The most that any volume has, for its weight.
#[derive(Clone, Copy, Default)]
struct Greatest {
    used: f64,
    backlog: f64,
}

/// The heavy volumes together.
#[derive(Clone, Copy, Default)]
struct Heavy {
    used: f64,
    announced: f64,
    /// The most that one of them has used or announced.
    busiest: f64,
    /// The most that one of them asks of the whole cluster, for its weight.
    max_asked: f64,
    weight: f64,
}

impl Account {
    fn asked(&self) -> f64 {
        (self.used_everywhere + self.announced) / self.weight
    }
}

impl Greatest {
    fn with(self, account: &Account) -> Self {
        if account.is_ordinary {
            return self;
        }
        Self {
            used: self.used.max(account.used / account.weight),
            backlog: self.backlog.max(account.backlog / account.weight),
        }
    }

    fn is_matched_by(self, account: &Account) -> bool {
        if account.is_ordinary {
            return false;
        }
        let is_deep = account.backlog >= DEEP_BACKLOG;
        2.0 * account.used / account.weight >= self.used
            || is_deep && 2.0 * account.backlog / account.weight >= self.backlog
            || account.backlog >= VAST_BACKLOG
    }
}

impl Heavy {
    fn with(self, account: &Account) -> Self {
        Self {
            used: self.used + account.used,
            announced: self.announced + account.announced,
            busiest: self.busiest.max(account.used + account.announced),
            max_asked: self.max_asked.max(account.asked()),
            weight: self.weight + account.weight,
        }
    }
}

impl Shares {
    /// Notes a request, and says whether its volume is heavy.
    pub fn arrive(&mut self, now: Time, volume: VolumeId, demand: Demand) -> bool {
        self.review(now);
        let account = self.accounts.entry(volume).or_default();
        if now - account.last_request > PAUSE && f64::from(demand.backlog) >= VAST_BACKLOG {
            account.announced = demand.backlog.into();
            self.heavy.announced += account.announced;
            self.heavy.busiest = self.heavy.busiest.max(account.announced);
        }
        (account.backlog, account.last_request) = (demand.backlog.into(), now);
        account.used_everywhere = demand.used.into();
        account.weight = demand.weight.get().into();
        account.is_ordinary = account.used_everywhere <= ORDINARY_OVER_CALM * self.calm_everywhere;
        self.greatest = self.greatest.with(account);
        if !account.is_heavy && self.greatest.is_matched_by(account) {
            (account.is_heavy, self.heavy) = (true, self.heavy.with(account));
        }
        let is_heavy = account.is_heavy;
        if is_heavy {
            self.heavy.max_asked = self.heavy.max_asked.max(account.asked());
        }
        self.last_request = Some(now);
        if account.backlog >= DEEP_BACKLOG {
            self.last_deep = Some(now);
        }
        if u32::from(demand.backlog) <= SHALLOW {
            self.last_shallow = Some(now);
            if !is_heavy {
                (account.last_entitled, self.last_entitled) = (Some(now), Some(now));
                self.min_asked = self.min_asked.min(account.asked());
            }
        } else if is_heavy {
            // Every flood begins with one lone request.
            account.last_entitled = None;
        }
        is_heavy
    }

    /// Counts `cost` against the volume's burst, unless that would exceed `limit` within `period`.
    pub fn try_burst(
        &mut self,
        now: Time,
        volume: VolumeId,
        cost: u32,
        limit: u32,
        period: Duration,
    ) -> bool {
        let account = self.accounts.entry(volume).or_default();
        if now - account.burst_began >= period {
            (account.burst, account.burst_began) = (0, now);
        }
        let fits = account.burst + cost <= limit;
        account.burst += if fits { cost } else { 0 };
        fits
    }

    pub fn charge(&mut self, volume: VolumeId, cost: u32) {
        if let Some(account) = self.accounts.get_mut(&volume) {
            account.used += f64::from(cost);
            account.used_everywhere += f64::from(cost);
            self.total += f64::from(cost);
            self.heavy.used += if account.is_heavy { cost.into() } else { 0.0 };
        }
    }

    pub fn charge_background(&mut self, now: Time, cost: u32) {
        self.review(now);
        self.background += f64::from(cost);
    }

    /// Of two volumes that wait, the one with less goes first.
    ///
    /// Those that use much of this node are ranked by their use of the whole cluster, as in dmClock. So
    /// equal floods get equal totals, however their chunks are placed.
    pub fn rank(&self, volume: VolumeId) -> (bool, u64) {
        self.accounts.get(&volume).map_or((false, 0), |account| {
            let is_major = account.used / account.weight >= self.greatest.used * MINOR;
            // Numbers that are not negative are in the same order as their bits.
            (is_major, (account.used_everywhere / account.weight).to_bits())
        })
    }

    /// Whether repair has had less than a volume of this weight is entitled to.
    pub fn background_is_owed(&mut self, now: Time, weight: f64) -> bool {
        self.review(now);
        self.background < SMALL_COST.into() || self.background / weight <= self.greatest.used
    }

    pub fn next_review(&self) -> Time {
        self.reviewed + REVIEW_EVERY
    }

    /// The part of the heavy volumes' room that belongs to one of this weight.
    pub fn part_for(&self, weight: f64) -> f64 {
        (weight / self.heavy.weight).min(1.0)
    }

    /// Notes that some request has had to wait for its turn.
    pub fn note_held(&mut self) {
        self.has_held = true;
    }

    /// Whether holding the heavy volumes back further could shorten the queues.
    ///
    /// Not once they are down to the level of ordinary tenants. What delay remains then has some
    /// other cause.
    fn can_yield(&self) -> bool {
        self.is_dominated(EASY_OVER_CALM) && 2.0 * self.heavy.busiest > self.total - self.heavy.used
    }

    pub fn flooding(&self, now: Time) -> Flooding {
        if self.can_yield() {
            Flooding::Sure
        } else if is_present(now, self.last_deep) && !self.is_contested(now) {
            Flooding::Possible
        } else {
            Flooding::None
        }
    }

    /// Whether heavy volumes are in the way of others that ask clearly less of the cluster. Among
    /// equals, it is only the luck of placement that makes some heavy here.
    pub fn is_contested(&self, now: Time) -> bool {
        self.is_dominated(MIN_OVER_CALM)
            && is_present(now, self.last_entitled)
            && self.heavy.max_asked > DOMINANCE * self.min_asked
    }

    /// Whether any queue here is mostly of the heavy volumes' making.
    fn is_dominated(&self, over_calm: f64) -> bool {
        let Heavy { used, announced, busiest, .. } = self.heavy;
        used + announced.min(MAX_ANNOUNCED) > DOMINANCE * (self.total - used)
            && busiest > over_calm * self.calm
    }

    pub fn has_tenants(&self, now: Time) -> bool {
        is_present(now, self.last_request)
    }

    pub fn has_shallow_tenants(&self, now: Time) -> bool {
        is_present(now, self.last_shallow)
    }

    fn review(&mut self, now: Time) {
        if now < self.next_review() {
            return;
        }
        let elapsed = now - std::mem::replace(&mut self.reviewed, now);
        let kept = MEMORY.div_duration_f64(MEMORY + elapsed);
        self.background *= kept;
        self.accounts.retain(|_, account| {
            account.used *= kept;
            account.announced *= kept;
            account.used_everywhere *= share::remembered(elapsed);
            now - account.last_request < PRESENCE
        });
        self.last_entitled = self.accounts.values().filter_map(|it| it.last_entitled).max();
        let entitled = self.accounts.values().filter(|it| is_present(now, it.last_entitled));
        self.min_asked = entitled.map(Account::asked).fold(f64::MAX, f64::min);
        self.greatest = self.accounts.values().fold(Greatest::default(), Greatest::with);
        (self.total, self.heavy) = Default::default();
        for account in self.accounts.values_mut() {
            account.is_heavy = self.greatest.is_matched_by(account);
            self.total += account.used;
            self.heavy = if account.is_heavy { self.heavy.with(account) } else { self.heavy };
        }
        let has_held = std::mem::take(&mut self.has_held);
        if !has_held && is_present(now, self.last_entitled) {
            self.learn_calm(elapsed.min(MEMORY));
        }
    }

    fn learn_calm(&mut self, elapsed: Duration) {
        // A flood may be held at other nodes and not here, and must not become the norm meanwhile.
        let is_known = self.calm_time >= PRESENCE;
        let flood_backlog = if is_known { DEEP_BACKLOG } else { VAST_BACKLOG };
        let (mut here, mut everywhere) = (0.0_f64, 0.0_f64);
        for account in self.accounts.values() {
            if account.backlog < flood_backlog {
                here = here.max(account.used);
                everywhere = everywhere.max(account.used_everywhere);
            } else if account.is_ordinary {
                // It may be a flood that is just beginning, so it keeps the norm up and no more.
                here = here.max(account.used.min(self.calm));
                everywhere = everywhere.max(account.used_everywhere.min(self.calm_everywhere));
            }
        }
        self.calm_time = (self.calm_time + elapsed).min(CALM_MEMORY);
        let gain = elapsed.div_duration_f64(self.calm_time);
        self.calm += (here - self.calm) * gain;
        self.calm_everywhere += (everywhere - self.calm_everywhere) * gain;
    }
}

fn is_present(now: Time, last: Option<Time>) -> bool {
    last.is_some_and(|then| now - then < PRESENCE)
}
