//! A day of each volume's latency: the last few minutes by the second, and the rest by the minute.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ballast_cast::Cast;
use ballast_gateway::Spell;
use ballast_map::VolumeId;
use ballast_wire::delay::Sample;
use serde::{Deserialize, Serialize};

const MINUTE: u32 = 60;
const KEPT_FOR: u32 = 24 * 60 * MINUTE;
const SECONDS_KEPT_FOR: u32 = 5 * MINUTE;
/// Over all volumes: 20 MiB, or a whole day of 300 that are never idle. With more, all are kept less long.
const MAX_SAMPLES: usize = 1 << 19;

/// Times are in seconds since 1970.
#[derive(Default, Serialize, Deserialize)]
pub struct Histories(BTreeMap<VolumeId, History>);

/// Every request is in one of the minutes, and a recent one in one of the seconds too.
#[derive(Default, Serialize, Deserialize)]
struct History {
    minutes: VecDeque<Sample>,
    seconds: VecDeque<Sample>,
    /// What the last of the minutes is made from, unless an earlier process made it.
    #[serde(skip)]
    minute: Option<Box<Spell>>,
}

fn minute_of(time: u32) -> u32 {
    time - time % MINUTE
}

fn sample(unix_seconds: u32, seconds: u32, spell: &Spell) -> Sample {
    // A quantile is the upper bound of its bucket.
    let micros = |time: Duration| time.min(spell.longest).as_micros().clamped();
    let (blame, percent) = spell.lost.verdict().unzip();
    Sample {
        unix_seconds,
        seconds: seconds.exact(),
        requests: spell.latency.count().clamped(),
        p50_us: micros(spell.latency.quantile(0.5)),
        p99_us: micros(spell.latency.quantile(0.99)),
        max_us: micros(spell.longest),
        blame,
        percent: percent.unwrap_or(0),
    }
}

impl Histories {
    /// Adds the second that began at `time`.
    pub fn add(&mut self, time: u32, volume: VolumeId, second: &Spell) {
        let History { minutes, seconds, minute } = self.0.entry(volume).or_default();
        seconds.push_back(sample(time, 1, second));
        let is_open = |last: &mut Sample| minute.is_some() && last.unix_seconds == minute_of(time);
        if minutes.pop_back_if(is_open).is_none() {
            *minute = None;
        }
        let minute = minute.get_or_insert_default();
        minute.latency.add(&second.latency);
        minute.longest = minute.longest.max(second.longest);
        minute.lost.add(&second.lost);
        minutes.push_back(sample(minute_of(time), MINUTE, minute));
    }

    /// Oldest first, with each request in just one sample.
    pub fn of(&self, volume: VolumeId) -> Vec<Sample> {
        let Some(History { minutes, seconds, .. }) = self.0.get(&volume) else { return Vec::new() };
        let detailed = seconds.front().map_or(u32::MAX, |first| minute_of(first.unix_seconds));
        minutes.iter().filter(|it| it.unix_seconds < detailed).chain(seconds).copied().collect()
    }

    /// Forgets what is too old, and more if there is too much.
    pub fn trim(&mut self, now: u32) {
        let mut kept_for = KEPT_FOR;
        while self.forget_all_but(now, kept_for) > MAX_SAMPLES && kept_for > 0 {
            kept_for = kept_for * 7 / 8;
        }
    }

    /// Returns how many samples are left. What lies in the future is from a clock that has been put back.
    fn forget_all_but(&mut self, now: u32, kept_for: u32) -> usize {
        let keep = |samples: &mut VecDeque<Sample>, age: u32| {
            let times = minute_of(now.saturating_sub(age))..=now + MINUTE;
            samples.retain(|sample| times.contains(&sample.unix_seconds));
            samples.shrink_to(samples.len() + MINUTE as usize);
        };
        self.0.retain(|_, history| {
            keep(&mut history.minutes, kept_for);
            keep(&mut history.seconds, kept_for.min(SECONDS_KEPT_FOR));
            history.minute.take_if(|_| history.seconds.is_empty());
            !history.minutes.is_empty()
        });
        self.0.values().map(|history| history.minutes.len() + history.seconds.len()).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VOLUME: VolumeId = VolumeId(1);

    fn one_request(millis: u64) -> Spell {
        let mut spell = Spell { longest: Duration::from_millis(millis), ..Spell::default() };
        spell.latency.record(spell.longest);
        spell
    }

    #[test]
    fn a_day_is_kept_with_every_request_counted_once_and_the_longest_not_averaged_away() {
        let (mut histories, end) = (Histories::default(), 2 * KEPT_FOR + 30);
        for time in 0..end {
            histories.add(
                time,
                VOLUME,
                &one_request(if time == KEPT_FOR + 100 { 3000 } else { 3 }),
            );
            if time % MINUTE == 7 {
                histories.trim(time);
            }
        }
        let samples = histories.of(VOLUME);
        assert!(samples.len() < Sample::MAX_KEPT && samples.is_sorted_by_key(|it| it.unix_seconds));
        assert_eq!(samples.iter().map(|it| it.requests).sum::<u32>(), KEPT_FOR + 30);
        assert_eq!((samples[0].max_us, samples[1].max_us), (3000, 3_000_000));
        histories.trim(end + KEPT_FOR + MINUTE);
        assert!(histories.0.is_empty());
    }

    #[test]
    fn a_thousand_busy_volumes_fit_in_the_same_memory_for_less_than_a_day() {
        let (mut histories, spell) = (Histories::default(), one_request(3));
        for time in (0..KEPT_FOR / 2).step_by(MINUTE as usize) {
            (0..1000).for_each(|volume| histories.add(time, VolumeId(volume), &spell));
        }
        histories.trim(KEPT_FOR / 2);
        assert!((400..=MAX_SAMPLES / 1000).contains(&histories.of(VOLUME).len()));
        assert_eq!(MAX_SAMPLES * size_of::<Sample>(), 20 << 20);
    }
}
