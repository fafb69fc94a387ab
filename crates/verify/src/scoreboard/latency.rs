//! The tenants' latency from the onset on, against the same cluster while it was healthy.
//!
//! A p99 of few requests is mostly noise. So within each window of time, the volumes that had
//! under [`MIN_REQUESTS`] are pooled, and each of them is given the pool's p99.

use std::ops::Range;
use std::time::Duration;

use super::figures::Sheet;
use crate::bench::{Figures, Kind, REQUESTS, Record, Sample};

const MIN_REQUESTS: usize = 10_000;
const WINDOW: Duration = Duration::from_secs(10);

/// The requests of a run that are counted.
pub struct Latencies<'a> {
    pub record: &'a Record,
    pub counts: &'a dyn Fn(Sample) -> bool,
}

impl Latencies<'_> {
    /// Enters every figure that depends on which requests are counted.
    pub fn enter(&self, sheet: &mut Sheet, healthy: &Range<Duration>, sick: &Range<Duration>) {
        let (before, during) = (self.fleet(REQUESTS, healthy), self.fleet(REQUESTS, sick));
        if before.count == 0 || during.count == 0 {
            return;
        }
        sheet.enter("healthy_p99_ms", before.p99_ms);
        sheet.enter("p99_ms", during.p99_ms);
        sheet.enter("p999_ms", during.p999_ms);
        sheet.enter("p99_x", during.p99_ms / before.p99_ms);
        sheet.enter("p999_x", during.p999_ms / before.p999_ms);
        sheet.enter("longest_ms", during.max_ms);
        sheet.enter("extra_wait_ms", (during.max_ms - before.max_ms).max(0.0));

        let baselines = self.volumes(healthy);
        let worst_by = |window: &Range<Duration>, figure: fn(&Figures) -> f64| {
            let pairs = self.volumes(window).into_iter().zip(&baselines);
            pairs.map(|(during, before)| figure(&during) / figure(before)).fold(0.0, f64::max)
        };
        let worst_volume = |window: &Range<Duration>| worst_by(window, |it| it.p99_ms);
        sheet.enter("volume_p999_x", worst_by(sick, |it| it.p999_ms));
        sheet.enter("volume_p99_x", worst_volume(sick));
        sheet.enter("window_p99_x", windows(sick).map(|it| worst_volume(&it)).fold(0.0, f64::max));

        let is_late = |it: &Sample| is_late(it, &before);
        let late = self.samples(REQUESTS, sick).filter(is_late).count();
        sheet.enter("late_pct", 100.0 * late as f64 / during.count as f64);
        let apart: Vec<_> = self.samples(&[Kind::Apart], sick).collect();
        if !apart.is_empty() {
            sheet.enter("two_sick_slow_s", slow_seconds(&apart, &before).len() as f64);
            sheet.enter("two_sick_longest_ms", Figures::of(apart.into_iter()).max_ms);
            let others_p99 = |window| {
                let traces = self.record.volumes.iter().map(|(_, trace)| trace);
                let others = traces.filter(|it| it.due_in(&[Kind::Apart], sick).next().is_none());
                let samples = others.flat_map(|trace| trace.due_in(REQUESTS, window));
                Figures::of(samples.filter(|it| (self.counts)(*it))).p99_ms
            };
            sheet.enter("others_p99_x", others_p99(sick) / others_p99(healthy));
        }
    }

    /// The time from the start of `window` to the end of its last slow second.
    pub fn recovery(&self, healthy: &Range<Duration>, window: &Range<Duration>) -> Duration {
        let samples: Vec<_> = self.samples(REQUESTS, window).collect();
        let last = slow_seconds(&samples, &self.fleet(REQUESTS, healthy)).pop();
        last.map_or(Duration::ZERO, |it| Duration::from_secs(it + 1).saturating_sub(window.start))
    }

    fn samples(&self, kinds: &[Kind], window: &Range<Duration>) -> impl Iterator<Item = Sample> {
        let volumes = self.record.volumes.iter();
        volumes.flat_map(|(_, trace)| trace.due_in(kinds, window)).filter(|it| (self.counts)(*it))
    }

    fn fleet(&self, kinds: &[Kind], window: &Range<Duration>) -> Figures {
        Figures::of(self.samples(kinds, window))
    }

    fn volumes(&self, window: &Range<Duration>) -> Vec<Figures> {
        let counted = |it: &Sample| (self.counts)(*it);
        let traces = self.record.volumes.iter().map(|(_, trace)| trace);
        let volumes: Vec<Vec<_>> =
            traces.map(|it| it.due_in(REQUESTS, window).filter(counted).collect()).collect();
        let is_small = |samples: &&Vec<Sample>| samples.len() < MIN_REQUESTS;
        let pool = Figures::of(volumes.iter().filter(is_small).flatten().copied());
        let figures = |it| if is_small(&it) { pool } else { Figures::of(it.iter().copied()) };
        volumes.iter().map(figures).collect()
    }
}

/// Windows of 10 s that cover `whole`. The last one ends with it, and so may overlap another.
fn windows(whole: &Range<Duration>) -> impl Iterator<Item = Range<Duration>> {
    let last = whole.end.saturating_sub(WINDOW).max(whole.start);
    let starts = (0..).map(|index| whole.start + WINDOW * index).take_while(move |it| *it < last);
    starts.chain([last]).map(|start| start..whole.end.min(start + WINDOW))
}

fn is_late(sample: &Sample, healthy: &Figures) -> bool {
    sample.latency().as_secs_f64() * 1000.0 > 2.0 * healthy.p99_ms
}

/// The seconds of the run in which more than a tenth of the requests were late.
fn slow_seconds(samples: &[Sample], healthy: &Figures) -> Vec<u64> {
    let mut samples = samples.to_vec();
    samples.sort_by_key(|sample| sample.due());
    let late = |second: &[Sample]| second.iter().filter(|it| is_late(it, healthy)).count();
    let seconds = samples.chunk_by(|a, b| a.due().as_secs() == b.due().as_secs());
    seconds.filter(|it| 10 * late(it) > it.len()).map(|it| it[0].due().as_secs()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::Trace;

    const HEALTHY: Range<Duration> = Duration::ZERO..Duration::from_secs(20);
    const SICK: Range<Duration> = HEALTHY.end..Duration::from_secs(40);

    /// Every request takes 1 ms, but for the last `slow`, which take 50.
    fn volume(per_second: u32, slow: u32) -> (String, Trace) {
        let (mut trace, count) = (Trace::default(), 40 * per_second);
        for number in 0..count {
            let due = Duration::from_secs(1) * number / per_second;
            let latency = Duration::from_millis(if number + slow < count { 1 } else { 50 });
            trace.push(Kind::Write, Sample::new(due, due + latency));
        }
        (String::new(), trace)
    }

    fn figures(volumes: Vec<(String, Trace)>, counts: &dyn Fn(Sample) -> bool) -> [f64; 2] {
        let (record, mut sheet) = (Record { duration: SICK.end, volumes }, Sheet::default());
        Latencies { record: &record, counts }.enter(&mut sheet, &HEALTHY, &SICK);
        ["volume_p99_x", "extra_wait_ms"].map(|name| sheet.get(name).unwrap())
    }

    #[test]
    fn a_small_volume_is_judged_with_its_pool_and_a_large_one_alone() {
        assert_eq!(figures(vec![volume(400, 0), volume(10, 10)], &|_| true), [1.0, 49.0]);
        assert_eq!(figures(vec![volume(5000, 0), volume(500, 101)], &|_| true), [50.0, 49.0]);
        assert_eq!(figures(vec![volume(5000, 0), volume(10, 10)], &|_| true), [50.0, 49.0]);
    }

    #[test]
    fn requests_that_are_left_out_affect_no_figure() {
        let counts = |sample: Sample| sample.due() < Duration::from_secs(39);
        assert_eq!(figures(vec![volume(500, 500)], &counts), [1.0, 0.0]);
    }
}
