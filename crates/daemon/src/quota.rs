//! Follows the processor quota of the process's control group, and of those above it.
//!
//! Polling spends a quota, and a group that has spent it stands still for the rest of the period. So
//! nothing polls under a quota that is small, or that has lately run out.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

/// In processors. One thread that polls takes a whole one, and the others must still run.
const LEAST_FOR_POLLING: f64 = 2.0;
const CALM_BEFORE_POLLING: Duration = Duration::from_secs(600);
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A quota can be set while a process runs.
const LOOK_FOR_QUOTA_EVERY: Duration = Duration::from_secs(10);

static IS_THROTTLED: AtomicBool = AtomicBool::new(false);
static THROTTLED_PERIODS: AtomicU64 = AtomicU64::new(0);

/// Whether the quota ran out between the last two looks.
pub fn is_throttled() -> bool {
    IS_THROTTLED.load(Ordering::Relaxed)
}

/// How often it has since the process started.
pub fn throttled_periods() -> u64 {
    THROTTLED_PERIODS.load(Ordering::Relaxed)
}

pub fn follow() -> io::Result<()> {
    crate::spawn_without_signals("quota", || {
        let mut watch = Watch::default();
        loop {
            let membership = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
            let quota = Quota::read(Path::new("/sys/fs/cgroup"), &membership);
            let periods = watch.look(Instant::now(), quota);
            IS_THROTTLED.store(periods > 0, Ordering::Relaxed);
            THROTTLED_PERIODS.fetch_add(periods, Ordering::Relaxed);
            ballast_runtime::allow_polling(!watch.forbids_polling);
            thread::sleep(if quota.is_some() { LOOK_EVERY } else { LOOK_FOR_QUOTA_EVERY });
        }
    })
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Quota {
    processors: f64,
    throttled_periods: u64,
}

impl Quota {
    /// The tightest of all that apply. Either version of control groups may have the processor's.
    fn read(root: &Path, membership: &str) -> Option<Self> {
        let place = |line: &str| -> Option<(PathBuf, PathBuf)> {
            let (controllers, path) = line.split_once(':')?.1.split_once(':')?;
            let top = match controllers {
                "" => root.to_owned(),
                _ => controllers.split(',').any(|it| it == "cpu").then(|| root.join("cpu"))?,
            };
            Some((top, path.trim_start_matches('/').into()))
        };
        let places = Vec::from_iter(membership.lines().filter_map(place));
        let groups = places.iter().flat_map(|(top, path)| path.ancestors().map(|it| top.join(it)));
        groups.filter_map(|group| Self::of(&group)).reduce(|one, other| Self {
            processors: one.processors.min(other.processors),
            throttled_periods: one.throttled_periods + other.throttled_periods,
        })
    }

    fn of(group: &Path) -> Option<Self> {
        let read = |name| fs::read_to_string(group.join(name)).ok();
        let limit = read("cpu.max")
            .or_else(|| Some(read("cpu.cfs_quota_us")? + &read("cpu.cfs_period_us")?))?;
        let mut numbers = limit.split_whitespace().map(|it| it.parse::<u32>().ok());
        let processors = f64::from(numbers.next()??) / f64::from(numbers.next()??);
        let counts = read("cpu.stat")?;
        let count = counts.lines().find_map(|line| line.strip_prefix("nr_throttled "))?;
        Some(Self { processors, throttled_periods: count.parse().ok()? })
    }
}

#[derive(Default)]
struct Watch {
    last: Option<Quota>,
    last_throttled: Option<Instant>,
    forbids_polling: bool,
}

impl Watch {
    /// Returns how often the quota has run out since the last look.
    fn look(&mut self, now: Instant, quota: Option<Quota>) -> u64 {
        let both = std::mem::replace(&mut self.last, quota).zip(quota);
        let periods = both
            .map_or(0, |(old, new)| new.throttled_periods.saturating_sub(old.throttled_periods));
        let is_recent = |at: &Instant| now - *at < CALM_BEFORE_POLLING;
        self.last_throttled =
            (periods > 0).then_some(now).or(self.last_throttled.filter(is_recent));
        let is_tight =
            |it: &Quota| it.processors < LEAST_FOR_POLLING || self.last_throttled.is_some();
        let tight = quota.filter(is_tight);
        if let Some(Quota { processors, .. }) = tight.filter(|_| !self.forbids_polling) {
            tracing::info!(
                processors,
                "polling stops, since the processor quota cannot pay for it"
            );
        }
        self.forbids_polling = tight.is_some();
        periods
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tightest_quota_is_found_in_either_version_and_above_the_process_s_own_group() {
        let root = tempfile::tempdir().unwrap();
        for (file, text) in [
            ("pod/cpu.max", "50000 100000\n"),
            ("pod/cpu.stat", "nr_periods 9\nnr_throttled 3\n"),
            ("pod/own/cpu.max", "max 100000\n"),
            ("cpu/own/cpu.cfs_quota_us", "400000\n"),
            ("cpu/own/cpu.cfs_period_us", "100000\n"),
            ("cpu/own/cpu.stat", "nr_throttled 0\n"),
        ] {
            let file = root.path().join(file);
            fs::create_dir_all(file.parent().unwrap())
                .and_then(|()| fs::write(file, text))
                .unwrap();
        }
        let read = |membership| {
            Quota::read(root.path(), membership).map(|it| (it.processors, it.throttled_periods))
        };
        assert_eq!(read("0::/pod/own\n"), Some((0.5, 3)));
        assert_eq!(read("3:cpuset:/pod\n2:cpu,cpuacct:/own\n0::/\n"), Some((4.0, 0)));
        assert_eq!(read("0::/other\n"), None);
    }

    #[test]
    fn polling_stops_under_a_small_quota_and_for_a_while_under_one_that_has_run_out() {
        let (mut watch, start) = (Watch::default(), Instant::now());
        let mut forbids = |second, processors, throttled_periods| {
            watch.look(
                start + Duration::from_secs(second),
                Some(Quota { processors, throttled_periods }),
            );
            watch.forbids_polling
        };
        assert!(forbids(0, 0.5, 7) && !forbids(1, 4.0, 7));
        assert!(forbids(2, 4.0, 8) && forbids(500, 4.0, 8) && !forbids(700, 4.0, 8));
    }
}
