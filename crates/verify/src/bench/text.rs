//! A report, for people.

use std::fmt::{Display, Formatter, Result};

use super::record::{Figures, Holdings};
use super::report::{Incident, Latencies, Period, Report, Worst};
use super::{Observed, Outcome};

impl Display for Outcome {
    fn fmt(&self, f: &mut Formatter) -> Result {
        writeln!(f, "{}", self.report)?;
        for stage in &self.stages {
            let Figures { p99_ms, max_ms, .. } = stage.all;
            let (time, action) = (stage.start_s, &stage.action);
            writeln!(
                f,
                "At {time:.1} s, {action}: then p99 {p99_ms:.3} ms, longest {max_ms:.1} ms"
            )?;
        }
        self.cluster.iter().try_for_each(|observed| write!(f, "{observed}"))
    }
}

impl Display for Observed {
    fn fmt(&self, f: &mut Formatter) -> Result {
        if self.cores > 0.0 {
            let (cores, each, mib) =
                (self.cores, self.requests_per_core, self.resident_bytes >> 20);
            writeln!(
                f,
                "The daemons used {cores:.2} cores ({each:.0} requests a second each), {mib} MiB"
            )?;
        }
        if let Some(before) = self.neighbours_before {
            let now = self.neighbours;
            writeln!(
                f,
                "Other programs used {:.2} cores, then {:.2}",
                before.programs, now.programs
            )?;
            writeln!(f, "The host withheld {:.2} cores, then {:.2}", before.stolen, now.stolen)?;
        }
        for (node, times) in &self.times_sidelined {
            writeln!(f, "Times {node} was sidelined: {times}")?;
        }
        if self.degraded_s > 0.0 || self.bytes_copied > 0 {
            let (seconds, mib) = (self.degraded_s, self.bytes_copied as f64 / f64::from(1 << 20));
            writeln!(
                f,
                "Some group had under three copies for {seconds:.1} s; {mib:.1} MiB copied"
            )?;
        }
        self.clean_after_s
            .iter()
            .try_for_each(|it| writeln!(f, "Clean again {it:.1} s after the onset"))
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter) -> Result {
        if let Some(incident) = &self.incident {
            writeln!(
                f,
                "Healthy: {}\nFrom the onset: {}\n{incident}",
                incident.healthy, self.measured
            )?;
        } else {
            writeln!(f, "{}", self.measured)?;
        }
        let tally = &self.tally;
        let (wrong, errors, unanswered) = (tally.wrong, tally.errors, tally.unanswered);
        write!(f, "{wrong} wrong reads, {errors} errors, {unanswered} requests unanswered")?;
        if wrong > 0 {
            write!(f, "; {}", tally.held)?;
        }
        if tally.unchecked > 0 {
            write!(f, "; {} reads of another program's data went unchecked", tally.unchecked)?;
        }
        self.complaints.iter().try_for_each(|complaint| write!(f, "\n  {complaint}"))
    }
}

impl Display for Holdings {
    fn fmt(&self, f: &mut Formatter) -> Result {
        let Self { older_write, earlier_run, later_run, zeroes, garbage } = self;
        write!(
            f,
            "of the wrong, {older_write} held an older write of this run, {earlier_run} an earlier \
             run's, {later_run} a later run's, {zeroes} zeroes and {garbage} garbage"
        )
    }
}

impl Display for Period {
    fn fmt(&self, f: &mut Formatter) -> Result {
        let Self { achieved, offered, seconds, .. } = self;
        writeln!(
            f,
            "{achieved:.0} requests a second, of {offered:.0} offered, for {seconds:.1} s"
        )?;
        write!(f, "{:<28}", "milliseconds")?;
        let headings = ["requests", "p50", "p99", "p99.9", "longest", "over 2 ms"];
        headings.iter().try_for_each(|heading| write!(f, "{heading:>11}"))?;
        writeln!(f)?;
        rows(f, "fleet", &self.fleet)?;
        if let Some(worst) = self.worst_volume.as_ref().filter(|_| self.volumes.len() > 1) {
            rows(f, &format!("worst ({})", worst.name), &worst.latencies)?;
        }
        row(f, "generator's lateness", &self.lateness)
    }
}

impl Display for Incident {
    fn fmt(&self, f: &mut Formatter) -> Result {
        let Self { p99_ratio, p999_ratio, volumes_compared, .. } = self;
        writeln!(f, "Against healthy: fleet p99 {p99_ratio:.2}x, p99.9 {p999_ratio:.2}x")?;
        if let Some(worst) = &self.worst_volume {
            writeln!(f, "  worst of {volumes_compared} volumes with 2,000 requests: {worst}")?;
        }
        if let Some(worst) = self.worst_window() {
            writeln!(f, "  worst in any 10 s (from {:.0} s): {worst}", worst.start_s)?;
        }
        Ok(())
    }
}

impl Display for Worst {
    fn fmt(&self, f: &mut Formatter) -> Result {
        let Self { volume, p99_ratio, healthy_p99_ms, p99_ms, .. } = self;
        write!(f, "{volume}, p99 {p99_ratio:.2}x ({healthy_p99_ms:.3} to {p99_ms:.3} ms)")
    }
}

fn rows(f: &mut Formatter, whose: &str, latencies: &Latencies) -> Result {
    row(f, &format!("{whose} reads"), &latencies.reads)?;
    row(f, &format!("{whose} writes"), &latencies.writes)?;
    row(f, &format!("{whose} batches"), &latencies.batches)
}

fn row(f: &mut Formatter, label: &str, figures: &Figures) -> Result {
    if figures.count == 0 {
        return Ok(());
    }
    write!(f, "{label:<28}{:>11}", figures.count)?;
    for ms in [figures.p50_ms, figures.p99_ms, figures.p999_ms, figures.max_ms] {
        write!(f, "{ms:>11.3}")?;
    }
    writeln!(f, "{:>10.3}%", 100.0 * figures.late_share)
}
