//! `status` and `health`: the cluster as a whole.

use std::process::ExitCode;

use ballast_daemon::api::{Health, Report};
use ballast_daemon::units::{count, show_seconds, show_size};
use ballast_monitor::admin::{NodeCondition, NodeStatus, RepairProgress, ScrubProgress, Status};

use super::Options;
use super::output::{fields, word};
use super::wait;
use crate::output::note;

/// The exit status of `health` for a degraded cluster. Any failure has 1, and wrong usage 2.
const DEGRADED: u8 = 3;

pub fn status(options: &Options, wait: bool) -> anyhow::Result<()> {
    let client = options.client()?;
    if wait {
        wait::until_clean(&client)?;
    }
    let report: Report = client.get(&["status"])?;
    options.show(&report, |report| {
        let pools =
            if report.pools.is_empty() { String::new() } else { super::pool::list(&report.pools) };
        format!("{}\n{}\n{pools}", verdict(report), summary(&report.status))
    })
}

pub fn health(options: &Options) -> anyhow::Result<ExitCode> {
    let report: Report = options.client()?.get(&["status"])?;
    options.show(&report.findings, |_| verdict(&report))?;
    match report.health {
        Health::Healthy => Ok(ExitCode::SUCCESS),
        Health::Degraded => {
            note("warning: the cluster is degraded");
            Ok(DEGRADED.into())
        }
        Health::Failing => anyhow::bail!("the cluster needs attention now"),
    }
}

fn verdict(Report { findings, status, health, .. }: &Report) -> String {
    let headline = match health {
        Health::Healthy if status.groups.degraded == 0 => {
            "Healthy: all data is served, and has three copies."
        }
        Health::Healthy => {
            "Healthy: all data is served. Some has two copies while a node lags for a moment."
        }
        Health::Degraded => "Degraded: the cluster is serving, but needs attention soon.",
        Health::Failing => "Failing: the cluster needs attention now.",
    };
    findings.iter().fold(format!("{headline}\n"), |mut text, finding| {
        text += &format!("\n{} {}\n", if finding.urgent { "!" } else { "-" }, finding.what);
        for line in [&finding.effect, &finding.advice].into_iter().filter(|line| !line.is_empty()) {
            text += &format!("  {line}\n");
        }
        text
    })
}

fn summary(status: &Status) -> String {
    let nodes = |state| status.nodes.iter().filter(|node| node.state == state).count();
    let monitors = status.monitors.iter().map(|it| format!("{} ({})", it.name, word(it.state)));
    let open: u32 = status.gateways.iter().map(|gateway| gateway.open_volumes).sum();
    let gateways = count(status.gateways.iter().filter(|gateway| gateway.up).count(), "gateway");
    let groups = status.groups;
    let having = |test: fn(&NodeStatus) -> bool| status.nodes.iter().filter(|it| test(it)).count();
    let mut lines = vec![
        ("monitors", monitors.collect::<Vec<_>>().join(", ")),
        (
            "nodes",
            tally(&[
                (nodes(NodeCondition::Up), "up"),
                (nodes(NodeCondition::Lagging), "lagging"),
                (nodes(NodeCondition::Sidelined), "sidelined"),
                (nodes(NodeCondition::Down), "down"),
                (status.unstarted.len(), "never started"),
                (having(|node| node.in_maintenance), "in maintenance"),
                (having(|node| node.draining && !node.is_empty), "draining"),
                (having(|node| node.draining && node.is_empty), "drained and safe to remove"),
            ]),
        ),
        (
            "groups",
            format!("{}: ", groups.total)
                + &tally(&[
                    (groups.clean as usize, "clean"),
                    (groups.degraded as usize, "degraded"),
                    (groups.one_copy as usize, "with one copy"),
                    (groups.no_copy as usize, "with no live copy"),
                    (groups.stalled as usize, "stalled"),
                    (groups.moving as usize, "moving"),
                ]),
        ),
        ("volumes", format!("{}, {open} open on {gateways}", status.volumes)),
        (
            "provisioned",
            format!(
                "{}, with {}",
                show_size(status.provisioned_bytes),
                count(status.snapshots.try_into().unwrap_or(usize::MAX), "snapshot")
            ),
        ),
        ("space", super::df::summary(&status.space)),
        ("versions", super::upgrade::summary(status)),
    ];
    lines.extend((groups.moving > 0).then(|| ("repair", describe_repair(&status.repair))));
    lines.extend(
        (status.scrub.nodes_left + status.scrub.nodes_skipped > 0)
            .then(|| ("scrub", describe_scrub(&status.scrub))),
    );
    fields(&lines)
}

/// The first count, and those of the others that are not zero.
fn tally(counts: &[(usize, &str)]) -> String {
    let shown = counts.iter().enumerate().filter(|(index, (number, _))| *index == 0 || *number > 0);
    shown.map(|(_, (number, what))| format!("{number} {what}")).collect::<Vec<_>>().join(", ")
}

pub fn describe_repair(repair: &RepairProgress) -> String {
    let (done, all) = (repair.bytes_done, repair.bytes_done + repair.bytes_left);
    let left = repair.seconds_left.map(|left| format!(", {} left", show_seconds(left)));
    let rate = show_size(repair.bytes_per_second);
    format!("{} of {} at {rate}/s{}", show_size(done), show_size(all), left.unwrap_or_default())
}

pub fn describe_scrub(scrub: &ScrubProgress) -> String {
    let ScrubProgress { checked, corrupt, repaired, nodes_skipped, .. } = scrub;
    let counts =
        format!("{checked} copies of blocks checked, {corrupt} corrupt, {repaired} repaired");
    match nodes_skipped {
        0 => counts,
        _ => format!("{counts}; unfinished on {nodes_skipped} of the nodes, until they are back"),
    }
}
