//! Every monitor says whether it can reach a quorum. Only the leader describes the cluster, so that
//! each figure appears once.

use std::time::Duration;

use ballast_map::Format;
use ballast_monitor::admin::{
    BackupAges, LossOutcome, MonitorState, MonitorStatus, NodeCondition, Pool, Query, Reply, Status,
};
use tokio::time::timeout;

use super::Page;
use super::usage::Counts;
use crate::api::{Ask, Health, Line, Report};
use crate::diagnosis::{self, outages::Outages};

const PATIENCE: Duration = Duration::from_secs(2);

async fn status(line: &Line, ask: &Ask) -> Option<Box<Status>> {
    match timeout(PATIENCE, line.ask(ask, Query::Status)).await {
        Ok(Ok(Reply::Status(status))) => Some(status),
        _ => None,
    }
}

fn leads(status: &Status, id: u64) -> bool {
    status.monitors.iter().any(|it| it.id == id && it.state == MonitorState::Leader)
}

/// The page of usage, which is empty unless monitor `id` leads.
pub async fn scrape_usage(line: &Line, ask: &Ask, id: u64, counts: &Counts) -> Page {
    match status(line, ask).await {
        Some(status) if leads(&status, id) => counts.scrape(line, ask).await,
        _ => Page::default(),
    }
}

pub async fn scrape(line: &Line, ask: &Ask, id: u64) -> Page {
    let status = status(line, ask).await;
    let mut page = Page::default();
    page.single(
        "monitor_quorum",
        "Whether this monitor reaches a quorum.",
        u8::from(status.is_some()),
    );
    let status = status.filter(|status| leads(status, id));
    page.single("monitor_leader", "Whether this monitor leads.", u8::from(status.is_some()));
    if let Some(status) = status {
        describe_data(&mut page, &status);
        describe_members(&mut page, &status);
        describe_space(&mut page, &status);
        describe_outages(&mut page, &status);
        // A leader of release 0.4 could not read the question.
        if status.format >= Format::TEN.0
            && let Ok(Ok(Reply::BackupAges(ages))) =
                timeout(PATIENCE, line.ask(ask, Query::BackupAges)).await
        {
            describe_backups(&mut page, &ages);
        }
        let mut pools = Vec::new();
        if status.format >= Format::TEN.0
            && let Ok(Ok(Reply::Pools(all))) = timeout(PATIENCE, line.ask(ask, Query::Pools)).await
        {
            pools = all;
        }
        describe_pools(&mut page, &pools);
        describe_health(&mut page, &Report::of(*status, pools));
    }
    page
}

fn describe_pools(page: &mut Page, pools: &[Pool]) {
    let mut each = |name, help, figure: fn(&Pool) -> u64| {
        if !pools.is_empty() {
            page.family(name, help);
        }
        pools.iter().for_each(|pool| _ = page.sample(&[("pool", &pool.name)], figure(pool)));
    };
    each("pool_nodes", "The nodes of each pool.", |it| it.nodes);
    each("pool_stored_bytes", "What tenants have stored in each pool.", |it| it.space.stored_bytes);
    each("pool_writable_bytes", "What they can still write there.", |it| it.usable_bytes);
    each("pool_provisioned_bytes", "The sum of its volumes' sizes.", |it| it.provisioned_bytes);
    each("pool_degraded_groups", "Its groups that lack a copy.", |it| it.groups.degraded.into());
    each("pool_stalled_groups", "Its groups that take no writes.", |it| it.groups.stalled.into());
}

fn describe_backups(page: &mut Page, ages: &BackupAges) {
    page.single("backed_up_volumes", "Volumes that `ballast backup` has saved.", ages.volumes);
    let oldest = ages.oldest.iter().map(|(_, seconds)| *seconds).max().unwrap_or(0);
    page.single(
        "oldest_backup_age_seconds",
        "The greatest of those volumes' backups' ages.",
        oldest,
    );
    page.family("backup_age_seconds", "The age of a volume's last backup, for the hundred oldest.");
    for (volume, seconds) in &ages.oldest {
        page.sample(&[("volume", volume)], seconds);
    }
}

fn describe_data(page: &mut Page, status: &Status) {
    let groups = status.groups;
    page.single("epoch", "The version of the map.", status.epoch);
    page.family("groups", "Groups by state. One group can be in several.")
        .sample(&[("state", "all")], groups.total)
        .sample(&[("state", "clean")], groups.clean)
        .sample(&[("state", "degraded")], groups.degraded)
        .sample(&[("state", "one_copy")], groups.one_copy)
        .sample(&[("state", "no_copy")], groups.no_copy)
        .sample(&[("state", "stalled")], groups.stalled)
        .sample(&[("state", "moving")], groups.moving);
    page.single("volumes", "Volumes in the catalogue.", status.volumes);
    page.single("snapshots", "Snapshots of all volumes.", status.snapshots);
    page.single("provisioned_bytes", "The sum of the volumes' sizes.", status.provisioned_bytes);
    page.single("capacity_bytes", "The room on all disks.", status.capacity_bytes);
    page.single("used_bytes", "The room taken, counting every copy.", status.used_bytes);
    page.single(
        "copied_bytes_total",
        "Moved by catch-up, repair and rebalance.",
        status.bytes_copied,
    );
    page.single("repair_left_bytes", "What repair has yet to copy.", status.repair.bytes_left);
    page.single("lost_blocks", "Blocks known to have no good copy.", status.lost_blocks.len());
}

fn describe_members(page: &mut Page, status: &Status) {
    use NodeCondition::{Down, Lagging, Sidelined, Up};
    let states = [(Up, "up"), (Lagging, "lagging"), (Sidelined, "sidelined"), (Down, "down")];
    let nodes = |state| status.nodes.iter().filter(move |node| node.state == state);
    page.family("nodes", "Nodes by state.");
    for (state, word) in states {
        page.sample(&[("state", word)], nodes(state).count());
    }
    page.family("node_out_seconds", "How long each node has been sidelined or down.");
    for (state, word) in &states[2..] {
        for node in nodes(*state) {
            let ordered = (node.in_maintenance || node.sidelined_by_operator).to_string();
            let labels = [
                ("node", &*node.name),
                ("rack", &node.rack),
                ("state", word),
                ("ordered", &ordered),
            ];
            page.sample(&labels, node.seconds_in_state);
        }
    }
    let verdicts: u64 = status.nodes.iter().map(|node| u64::from(node.times_sidelined)).sum();
    page.single("sidelinings_total", "Verdicts against the present nodes.", verdicts);
    let lags: u64 = status.nodes.iter().map(|node| u64::from(node.times_lagging)).sum();
    page.single("lags_total", "How often the present nodes have begun to lag.", lags);
    let missed = status.gateways.iter().filter(|gateway| gateway.is_missed());
    page.single("gateways_silent", "Gateways that went silent with volumes open.", missed.count());
    let is_in_maintenance = |monitor: &&MonitorStatus| {
        let beside = || status.nodes.iter().filter(|it| it.address.ip() == monitor.address.ip());
        beside().next().is_some() && beside().all(|node| node.in_maintenance)
    };
    let absent = status.monitors.iter().filter(|monitor| !monitor.votes());
    let (ordered, others): (Vec<_>, Vec<_>) = absent.partition(is_in_maintenance);
    page.family("monitors_absent", "Monitors that are down or catching up.")
        .sample(&[("ordered", "false")], others.len())
        .sample(&[("ordered", "true")], ordered.len());
}

fn describe_space(page: &mut Page, Status { space, .. }: &Status) {
    page.single("stored_bytes", "What tenants have stored, counting one copy.", space.stored_bytes);
    page.single("writable_bytes", "What they can still write before ENOSPC.", space.writable_bytes);
    page.family(
        "loss_fits",
        "Whether the copies on any one host, or rack, could be rebuilt elsewhere.",
    );
    for loss in &space.losses {
        page.sample(&[("of", loss.scope())], u8::from(loss.outcome == LossOutcome::Fits));
    }
}

fn describe_outages(page: &mut Page, status: &Status) {
    let Outages { racks, hosts, nodes } = Outages::of(status);
    page.family("down_seconds", "How long each rack, other host and other node has been down.");
    for rack in racks {
        page.sample(&[("scope", "rack"), ("rack", rack.name)], rack.seconds());
    }
    for host in hosts {
        let labels = [("scope", "host"), ("rack", &host.nodes[0].rack), ("host", host.name)];
        page.sample(&labels, host.seconds());
    }
    for it in nodes {
        let labels =
            [("scope", "node"), ("rack", &it.rack), ("host", &it.host), ("node", &it.name)];
        page.sample(&labels, it.seconds_in_state);
    }
}

fn describe_health(page: &mut Page, report: &Report) {
    use Health::{Degraded, Failing, Healthy};
    page.family("health", "The verdict of `ballast health`.");
    for (state, word) in [(Healthy, "healthy"), (Degraded, "degraded"), (Failing, "failing")] {
        page.sample(&[("state", word)], u8::from(report.health == state));
    }
    page.family("findings", "What `ballast health` finds, by kind.");
    for kind in diagnosis::kinds() {
        page.sample(&[("kind", kind)], report.findings.iter().filter(|it| it.kind == kind).count());
    }
}
