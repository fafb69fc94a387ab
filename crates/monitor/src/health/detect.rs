//! Whether one series is slow against its peers over the same time: a pure function.
//!
//! There are five ways to be slow, and each rule sees one that the others miss. Every threshold
//! is either a share of time, or a multiple of what the peers show, so none depends on the hardware.

use std::fmt;
use std::time::Duration;

use ballast_map::Time;
use ballast_wire::vitals::{self, MOST_HARM};

use super::bands::{self, FLOORS, band_of};
use super::series::{SPANS, STEADY, Series};

/// The harm, in seconds, that convicts within each span where the peers show none.
const ENOUGH_HARM: [f64; 3] = [0.08, 0.2, 0.35];
/// Likewise, in waits of a length that the peers do not show. That is four of them at least, or three
/// of the very longest.
const ENOUGH_APART: [f64; FLOORS.len() - 1] = [0.18, 0.18, 0.18, 0.18, 0.18, 0.13];
/// The pings that lost packets must have made late, where the controls show none.
const ENOUGH_LOSSES: f64 = 4.5;
/// A node may do this many times the harm of its peers, wait for wait.
const MARGIN: f64 = 4.0;
/// For a link, that again for each such share of their time that the controls lose, up to so many times.
const TURMOIL: (f64, f64) = (0.004, 6.0);
/// Hiccups of a kind that peers have had over a longer span are no evidence. This share of
/// them is allowed for.
const HICCUPS: f64 = 0.25;
/// An idle peer's few waits are not multiplied by more than this.
const MOST_SCALING: f64 = 16.0;
/// Where no hiccup has been longer than this, one that would convict is unlikely.
const HARMLESS: Duration = Duration::from_millis(40);
/// With no more than this allowed for hiccups, a slow disk is still out within a quarter of a second.
const MOST_PATIENCE: Duration = Duration::from_millis(70);
/// One wait convicts by itself if it lasts twice as long as a hiccup, within these bounds.
const STALL: (Duration, Duration) = (Duration::from_millis(250), Duration::from_millis(400));

/// What a series times, and why it is being judged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Case {
    /// From outside a short pause looks like a slow link, so a link must be slow for longer.
    pub is_link: bool,
    /// The longest span still holds the offence itself.
    pub is_probation: bool,
    /// For how long healthy disks have been known to be slow. See [`super::hiccups`].
    pub hiccup: Duration,
}

impl Case {
    pub const LINK: Self = Self { is_link: true, is_probation: false, hiccup: Duration::ZERO };

    /// What is added to the harm that convicts.
    fn patience(self) -> f64 {
        self.hiccup.saturating_sub(HARMLESS).min(MOST_PATIENCE).as_secs_f64()
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Finding {
    /// One or more convicts.
    pub strength: f64,
    pub symptom: Symptom,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Symptom {
    /// Some waits are long.
    Late { span: Duration, harm: Duration, peers: Duration },
    /// Some waits are far longer than any that the peers have.
    Apart { floor: Duration, waits: f64, peers: f64 },
    /// Most waits are somewhat long.
    Steady { median: Duration, peers: Duration },
    /// Some waits are long because packets are lost.
    Lossy { waits: f64, peers: f64 },
    /// One wait does not end.
    Stalled(Duration),
}

/// The strongest finding against `own`.
pub fn judge(now: Time, own: &Series, peers: &[&Series], case: Case) -> Finding {
    let spans = 1..SPANS.len() - usize::from(case.is_probation);
    let findings = spans.map(|span| late(now, own, peers, span, case));
    // A link has only two controls, which are too few to say what is rare.
    let bands = (1..FLOORS.len()).filter(|_| !case.is_link);
    let findings = findings.chain(bands.map(|band| apart(own, peers, band, case)));
    let quickest =
        if case.is_link { lossy(now, own, peers) } else { in_a_row(now, own, peers, case) };
    findings
        .chain([quickest, steady(now, own, peers, case)])
        .fold(stalled(now, own, peers, case), Finding::stronger)
}

/// The quickest verdict has the least to go on, so two peers that share the trouble stop it. But
/// waits that are far shorter are another trouble, and every millisecond here is felt by tenants.
fn in_a_row(now: Time, own: &Series, peers: &[&Series], case: Case) -> Finding {
    let (totals, wait) = (own.totals(now, 0), own.present_wait());
    let expected = at_rank(third(peers).min(1), peers, |peer| {
        peer.quick_harm(now, band_of(wait / 4)) * scale(totals.waits, peer.totals(now, 0).waits)
    });
    let alike = on_average(peers, |peer| peer.bands.totals[band_of(wait * 3 / 4)].blame);
    late_by(
        0,
        totals.blame,
        expected,
        (alike * HICCUPS).min(MOST_HARM.as_secs_f64()).max(case.patience()),
    )
}

fn late(now: Time, own: &Series, peers: &[&Series], span: usize, case: Case) -> Finding {
    let totals = own.totals(now, span);
    let expected = among(peers, |peer| {
        let theirs = peer.totals(now, span);
        theirs.harm * scale(totals.waits, theirs.waits)
    });
    let hiccups = among(peers, |peer| peer.totals(now, SPANS.len() - 1).blame) * HICCUPS;
    let allowed = expected * turmoil(now, peers, case);
    let strength =
        strength(totals.blame, allowed, ENOUGH_HARM[span] + hiccups.max(case.patience() * 2.0));
    Finding { strength, ..late_by(span, totals.blame, expected, 0.0) }
}

/// What a link's margin is multiplied by. If even the controls' answers are late, processors are short,
/// and then a healthy node with a little more to do may wait twenty times as long for one.
fn turmoil(now: Time, peers: &[&Series], case: Case) -> f64 {
    let lost =
        |span: usize| among(peers, |it| it.totals(now, span).harm) / SPANS[span].as_secs_f64();
    if case.is_link { (1.0 + lost(1).max(lost(2)) / TURMOIL.0).min(TURMOIL.1) } else { 1.0 }
}

fn late_by(span: usize, blame: f64, expected: f64, hiccups: f64) -> Finding {
    let strength = strength(blame, expected, ENOUGH_HARM[span] + hiccups);
    let [harm, peers] = [blame, expected].map(Duration::from_secs_f64);
    Finding { strength, symptom: Symptom::Late { span: SPANS[span], harm, peers } }
}

/// Against the peers' waits that are at least half as long.
fn apart(own: &Series, peers: &[&Series], band: usize, case: Case) -> Finding {
    let totals = own.bands.totals[band];
    let expected = on_average(peers, |peer| {
        peer.bands.totals[band - 1].harm * scale(own.bands.waits, peer.bands.waits)
    });
    let strength = strength(totals.blame, expected, ENOUGH_APART[band - 1] + case.patience() * 2.0);
    let (floor, waits) = (FLOORS[band], totals.waits);
    let peers = on_average(peers, |peer| peer.bands.totals[band].waits);
    Finding { strength, symptom: Symptom::Apart { floor, waits, peers } }
}

/// No busy processor loses packets, so a few such waits say more than many of unknown cause.
fn lossy(now: Time, own: &Series, peers: &[&Series]) -> Finding {
    let waits = own.blamed_losses.get(now, bands::SPAN);
    let peers = among(peers, |peer| {
        peer.losses.get(now, bands::SPAN) * scale(own.bands.waits, peer.bands.waits)
    });
    let strength = strength(waits, peers, ENOUGH_LOSSES);
    Finding { strength, symptom: Symptom::Lossy { waits, peers } }
}

/// Half of the margin comes off the evidence, so that a node like its peers is not even suspect.
fn strength(blame: f64, expected: f64, enough: f64) -> f64 {
    let allowance = expected * MARGIN / 2.0;
    (blame - allowance) / (enough + allowance)
}

/// A node that waits more often than a peer has more chances to be late.
fn scale(own_waits: f64, their_waits: f64) -> f64 {
    (own_waits / their_waits.max(1.0)).clamp(1.0, MOST_SCALING)
}

fn steady(now: Time, own: &Series, peers: &[&Series], case: Case) -> Finding {
    let usual = among(peers, |peer| peer.median);
    let lead = own.slow_for.saturating_sub(among(peers, |peer| peer.slow_for));
    let bar = vitals::bar(usual).mul_f64(turmoil(now, peers, case));
    let strength = if own.median > bar { lead.div_duration_f64(STEADY) } else { 0.0 };
    Finding { strength, symptom: Symptom::Steady { median: own.median, peers: usual } }
}

fn stalled(now: Time, own: &Series, peers: &[&Series], case: Case) -> Finding {
    let limit = (case.hiccup * 2)
        .clamp(STALL.0, STALL.1)
        .max(vitals::bar(among(peers, |peer| peer.median)) * 8);
    let is_alone = among(peers, |peer| peer.totals(now, 0).harm) < MOST_HARM.as_secs_f64() / 2.0;
    let strength = if is_alone { own.stalled.div_duration_f64(limit) } else { 0.0 };
    Finding { strength, symptom: Symptom::Stalled(own.stalled) }
}

/// What the worst third of the peers reach. So a few sick peers hide nobody, and when many are
/// slow together nobody stands out.
fn among<T: PartialOrd + Default + Copy>(peers: &[&Series], value: impl Fn(&Series) -> T) -> T {
    at_rank(third(peers), peers, value)
}

/// For what is so rare that most peers may show none of it by chance. The worst peer is left out,
/// where there are enough, as it may be sick too.
fn on_average(peers: &[&Series], value: impl Fn(&Series) -> f64) -> f64 {
    let left_out = third(peers).min(1);
    let worst = at_rank(0, peers, &value) * left_out as f64;
    let sum: f64 = peers.iter().map(|peer| value(peer)).sum();
    (sum - worst).max(0.0) / (peers.len() - left_out).max(1) as f64
}

fn third(peers: &[&Series]) -> usize {
    peers.len().saturating_sub(1) / 3
}

/// Rank zero is the highest.
fn at_rank<T: PartialOrd + Default + Copy>(
    rank: usize,
    peers: &[&Series],
    value: impl Fn(&Series) -> T,
) -> T {
    let mut values: Vec<T> = peers.iter().map(|peer| value(peer)).collect();
    values.sort_by(|a, b| b.partial_cmp(a).expect("evidence is never NaN"));
    values.get(rank).copied().unwrap_or_default()
}

impl Finding {
    /// Whether every operation is being held up for long, as against some of them, or a little.
    pub fn is_grave(self) -> bool {
        match self.symptom {
            Symptom::Stalled(_) => true,
            Symptom::Late { span, .. } => span == SPANS[0],
            Symptom::Apart { .. } | Symptom::Steady { .. } | Symptom::Lossy { .. } => false,
        }
    }

    fn stronger(self, other: Self) -> Self {
        if other.strength > self.strength { other } else { self }
    }
}

impl fmt::Display for Symptom {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Late { span, harm, peers } => write!(
                f,
                "lost {} ms to delays within about {span:?}, against its peers' {} ms",
                harm.as_millis(),
                peers.as_millis()
            ),
            Self::Apart { floor, waits, peers } => write!(
                f,
                "took over {floor:?} {waits:.0} times in about {:?}, and its peers' {peers:.1} times",
                bands::SPAN
            ),
            Self::Steady { median, peers } => {
                write!(f, "took {median:.1?} at the median, against its peers' {peers:.1?}")
            }
            Self::Lossy { waits, peers } => {
                write!(
                    f,
                    "were late for lost packets {waits:.0} times, and its peers' {peers:.1} times"
                )
            }
            Self::Stalled(wait) => write!(f, "went unanswered for {wait:.0?}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use ballast_wire::vitals::Timing;

    use super::super::series::Reading;
    use super::*;

    const FAST: u64 = 100;
    const DISK: Case = Case { is_link: false, ..Case::LINK };

    /// Reports every 20 ms on waits that take `micros(n)` and start at least 1 ms apart.
    fn series(until: Time, micros: impl Fn(u64) -> u64) -> Series {
        let (window, bar) = (Duration::from_millis(20), vitals::bar(Duration::from_micros(FAST)));
        let (mut series, mut now, mut began, mut n) = (Series::default(), Time(0), Time(0), 0);
        while now < until {
            now = now + window;
            let mut timing = Timing::default();
            while began + Duration::from_micros(micros(n)) <= now {
                timing.waits.record(Duration::from_micros(micros(n)));
                (began, n) = (began + Duration::from_micros(micros(n).max(1000)), n + 1);
            }
            timing.pending = now - began;
            let [excused, excused_median] = [Duration::ZERO; 2];
            series.record(now, &timing, Reading { window, bar, excused, excused_median });
        }
        series
    }

    fn convicts(
        millis: u64,
        own: impl Fn(u64) -> u64,
        peers: impl Fn(u64) -> u64,
        case: Case,
    ) -> bool {
        let now = Time(millis * 1_000_000);
        judge(now, &series(now, own), &[&series(now, peers); 8], case).strength >= 1.0
    }

    #[test]
    fn the_worse_the_fault_the_sooner_the_verdict() {
        assert!(convicts(100, |_| 50_000, |_| FAST, DISK));
        assert!(!convicts(400, |_| 1000, |_| FAST, DISK));
        assert!(convicts(620, |_| 1000, |_| FAST, DISK));
        let rarely = |n| if n % 1000 == 0 { 50_000 } else { FAST };
        assert!(!convicts(4000, rarely, |_| FAST, DISK));
        assert!(convicts(5000, rarely, |_| FAST, DISK));
    }

    #[test]
    fn short_hiccups_everywhere_do_not_hide_long_stalls() {
        let noisy = |n| if n % 50 == 0 { 6000 } else { FAST };
        let stalling = |n| if n % 1000 == 1 { 100_000 } else { noisy(n) };
        assert!(convicts(4000, stalling, noisy, DISK));
        assert!(!convicts(60_000, stalling, stalling, DISK));
    }

    #[test]
    fn a_stall_every_few_seconds_is_borne() {
        let seldom = |n| if n % 4000 == 0 { 50_000 } else { FAST };
        assert!((0..15).all(|nth| !convicts(nth * 4050 + 100, seldom, |_| FAST, DISK)));
    }

    #[test]
    fn disks_that_stall_alike_by_chance_convict_nobody() {
        for now in (1..=30).map(|second| Time(second * 1_000_000_000)) {
            let stalls = |disk: u64, n| ballast_map::mix(disk << 32 | n).is_multiple_of(3000);
            let disk = |disk| series(now, |n| if stalls(disk, n) { 50_000 } else { FAST });
            let disks: Vec<_> = (0..9).map(disk).collect();
            for at in 0..disks.len() {
                let peers: Vec<_> = disks[..at].iter().chain(&disks[at + 1..]).collect();
                assert!(judge(now, &disks[at], &peers, DISK).strength < 1.0, "{at} at {now:?}");
            }
        }
    }

    #[test]
    fn one_hiccup_is_forgiven_and_a_hang_is_not() {
        let once = |micros| move |n| if n == 0 { micros } else { FAST };
        assert!(!convicts(200, once(200_000), |_| FAST, DISK));
        assert!(convicts(260, once(9_000_000), |_| FAST, DISK));
    }

    #[test]
    fn nobody_stands_out_when_all_are_slow() {
        for micros in [1000, 50_000, 9_000_000] {
            assert!(!convicts(2000, |_| micros, |_| micros, DISK));
        }
    }

    #[test]
    fn a_link_must_stand_out_further_where_processors_are_short() {
        let late = |every| move |n| if n % every == 0 { 10_000 } else { FAST };
        assert!(convicts(4000, late(20), |_| FAST, Case::LINK));
        assert!(!convicts(4000, late(20), late(300), Case::LINK));
        assert!(convicts(4000, |_| 20_000, late(300), Case::LINK));
    }

    #[test]
    fn a_link_gets_longer() {
        assert!(!convicts(140, |_| 50_000, |_| FAST, Case::LINK));
        assert!(convicts(300, |_| 50_000, |_| FAST, Case::LINK));
    }
}
