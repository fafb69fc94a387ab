//! The faults in force, and the commands that change them.

use std::time::Duration;

#[derive(Debug, thiserror::Error)]
#[error(
    "expected slow READ_MS WRITE_MS FRACTION, limit MIB_PER_S IOPS, stall, eio FRACTION, \
     flip FRACTION, crash or heal"
)]
pub struct BadCommand;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Faults {
    pub read_delay: Duration,
    pub write_delay: Duration,
    pub slow_fraction: f64,
    pub error_fraction: f64,
    pub flip_fraction: f64,
    pub is_stalled: bool,
    /// The next operation fails an assertion.
    pub is_fatal: bool,
    /// Zero is no limit.
    pub bytes_per_second: f64,
    pub operations_per_second: f64,
}

impl Faults {
    pub fn obey(&mut self, command: &str) -> Result<(), BadCommand> {
        let mut words = command.split_whitespace();
        let verb = words.next().ok_or(BadCommand)?;
        let number = |word: &str| word.parse().ok().filter(|n| (0.0..1e9).contains(n));
        let numbers: Vec<f64> = words.map(number).collect::<Option<_>>().ok_or(BadCommand)?;
        match (verb, &numbers[..]) {
            ("slow", &[read_ms, write_ms, fraction @ ..=1.0]) => {
                self.read_delay = Duration::from_secs_f64(read_ms / 1e3);
                self.write_delay = Duration::from_secs_f64(write_ms / 1e3);
                self.slow_fraction = fraction;
            }
            ("limit", &[mib, operations]) => {
                self.bytes_per_second = mib * f64::from(1 << 20);
                self.operations_per_second = operations;
            }
            ("stall", []) => self.is_stalled = true,
            ("crash", []) => self.is_fatal = true,
            ("eio", &[fraction @ ..=1.0]) => self.error_fraction = fraction,
            ("flip", &[fraction @ ..=1.0]) => self.flip_fraction = fraction,
            ("heal", []) => {
                let Self { bytes_per_second, operations_per_second, .. } = *self;
                *self = Self { bytes_per_second, operations_per_second, ..Self::default() };
            }
            _ => return Err(BadCommand),
        }
        Ok(())
    }

    /// How long a limited disk is busy with an operation.
    pub fn service_time(&self, bytes: usize) -> Duration {
        let at = |amount: f64, rate: f64| if rate > 0.0 { amount / rate } else { 0.0 };
        let seconds =
            at(bytes as f64, self.bytes_per_second).max(at(1.0, self.operations_per_second));
        Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nonsense_changes_nothing() {
        for command in ["", "slow 1 1", "eio 2", "eio -1", "limit NaN 0", "stall now", "melt"] {
            let mut faults = Faults::default();
            assert!(faults.obey(command).is_err(), "{command}");
            assert_eq!(faults, Faults::default());
        }
    }

    #[test]
    fn a_limit_outlasts_healing() {
        let mut faults = Faults::default();
        ["limit 1 100", "stall", "heal"].iter().for_each(|command| faults.obey(command).unwrap());
        assert!(!faults.is_stalled);
        assert_eq!(faults.service_time(4096), Duration::from_millis(10));
        assert_eq!(faults.service_time(1 << 20), Duration::from_secs(1));
    }
}
