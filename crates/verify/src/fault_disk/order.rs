//! What a disk can be told to do.

use std::str::FromStr;
use std::time::Duration;

use super::timing::{Change, Limit, Slowness, Spells};

const MIB: f64 = 1_048_576.0;

/// The orders that a disk takes, for a command's help.
pub const ORDERS: &str = "\
Orders that describe the model of disk:
  latency MS                    every read and write takes this long
  limit MIB_PER_S OPS_PER_S     reads and writes pass through one queue at these rates; 0 is no limit
  thin MIB MS                   the queue stands still for MS after each MIB written to new places
  volatile on                   writes stay in a cache until a flush, unless they ask to be durable

Faults:
  slow READ_MS WRITE_MS SHARE   this share of reads and writes takes so much longer
  stall                         nothing is answered
  eio SHARE                     this share of operations fails
  heal                          ends slow, stall and eio, and releases what they hold
  powerloss SEED                fails what is held, and keeps or undoes each sector in the cache";

/// One line of [`ORDERS`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Order {
    Timing(Change),
    Volatile,
    PowerLoss { seed: u64 },
}

impl FromStr for Order {
    type Err = ();

    fn from_str(line: &str) -> Result<Self, ()> {
        match line.split_whitespace().collect::<Vec<_>>()[..] {
            ["volatile", "on"] => Ok(Self::Volatile),
            ["powerloss", seed] => Ok(Self::PowerLoss { seed: seed.parse().map_err(drop)? }),
            [verb, ref words @ ..] => parse_change(verb, words).map(Self::Timing).ok_or(()),
            [] => Err(()),
        }
    }
}

fn parse_change(verb: &str, words: &[&str]) -> Option<Change> {
    let number = |word: &&str| word.parse().ok().filter(|it| (0.0..=1e9).contains(it));
    let numbers: Vec<f64> = words.iter().map(number).collect::<Option<_>>()?;
    let millis = |ms: f64| Duration::from_secs_f64(ms / 1000.0);
    Some(match (verb, &numbers[..]) {
        ("latency", &[ms]) => Change::Latency(millis(ms)),
        ("limit", &[mib, operations_per_second]) => {
            Change::Limit(Limit { bytes_per_second: mib * MIB, operations_per_second })
        }
        ("thin", &[mib, ms]) if mib > 0.0 => {
            Change::Thin(Spells { every_bytes: mib * MIB, length: millis(ms) })
        }
        ("slow", &[read, write, share]) if share <= 1.0 => {
            Change::Slow(Slowness { read: millis(read), write: millis(write), share })
        }
        ("stall", []) => Change::Stall,
        ("eio", &[share]) if share <= 1.0 => Change::Fail(share),
        ("heal", []) => Change::Heal,
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nonsense_is_refused() {
        for line in ["", "slow 1 1", "eio 2", "limit -1 0", "latency NaN", "stall now", "thin 0 5"]
        {
            assert_eq!(line.parse::<Order>(), Err(()), "{line}");
        }
    }
}
