//! `ballast top`: the slowest disks and the busiest volumes, every second.

use std::cmp::Reverse;
use std::io::{self, IsTerminal};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use ballast_daemon::api::Report;
use ballast_daemon::units::{show_micros, show_size};
use ballast_monitor::admin::{Activity, NodeCondition, NodeStatus, Status, VolumeActivity};

use super::Options;
use super::output::{table, word};
use super::status::describe_repair;
use crate::output::{Reader, print};

const REFRESH: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Top {
    /// Which volumes come first
    #[arg(long, default_value = "busiest")]
    sort: Sort,
    /// Print once, as when the output is not a terminal
    #[arg(long)]
    once: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Sort {
    Busiest,
    Slowest,
}

impl Top {
    pub fn run(self, options: &Options) -> anyhow::Result<()> {
        let client = options.client()?;
        let look = || anyhow::Ok((client.get::<Report>(&["status"])?, client.get(&["activity"])?));
        if self.once || options.json || !io::stdout().is_terminal() {
            let (report, activity): (_, Activity) = look()?;
            let volumes = self.volumes(&activity);
            let all = serde_json::json!({ "now": activity.now, "nodes": report.status.nodes, "volumes": volumes });
            return options.show(&all, |_| self.screen(&report, &activity, 50));
        }
        let quit = watch_for_q();
        loop {
            let (rows, columns) = console::Term::stdout().size();
            let screen = match look() {
                Ok((report, activity)) => self.screen(&report, &activity, rows.into()),
                Err(error) => format!("{error:#}"),
            };
            // Each line overwrites the last frame's, as clearing the screen first would flicker.
            let lines = screen.lines().take(usize::from(rows) - 1);
            let lines =
                lines.map(|line| console::truncate_str(line, columns.into(), "") + "\x1b[K\n");
            if print(format!("\x1b[H{}\x1b[J\x1b[A\n", lines.collect::<String>()))? == Reader::Gone
            {
                return Ok(());
            }
            match quit.recv_timeout(REFRESH) {
                Ok(()) => return Ok(()),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => thread::sleep(REFRESH),
            }
        }
    }

    fn volumes<'a>(&self, activity: &'a Activity) -> &'a [VolumeActivity] {
        match self.sort {
            Sort::Busiest => &activity.busiest,
            Sort::Slowest => &activity.slowest,
        }
    }

    fn screen(&self, report: &Report, activity: &Activity, rows: usize) -> String {
        let room = rows.saturating_sub(8).max(2);
        let volumes = self.volumes(activity);
        let nodes = report.status.nodes.len().min(room - volumes.len().min(room / 2));
        let worst = report.findings.first().map_or("Healthy.", |finding| &finding.what);
        format!(
            "{worst}\n{}\n\n{}\n\n{}",
            headline(&report.status, activity),
            node_table(&report.status.nodes, nodes),
            volume_table(&volumes[..volumes.len().min(room - nodes)])
        )
    }
}

/// The terminal is back in its usual mode by the time that the key is reported.
fn watch_for_q() -> Receiver<()> {
    let (pressed, quit) = mpsc::channel();
    thread::spawn(move || {
        while let Ok(key) = console::Term::stdout().read_key() {
            if matches!(key, console::Key::Char('q' | 'Q')) {
                _ = pressed.send(());
                return;
            }
        }
    });
    quit
}

fn headline(status: &Status, activity: &Activity) -> String {
    let tenants = activity.now.map_or("no requests".into(), |now| {
        let [p50, p99, p999] = [now.p50_us, now.p99_us, now.p999_us].map(show_micros);
        format!("{} requests/s, p50 {p50}, p99 {p99}, p99.9 {p999}", now.operations_per_second)
    });
    match status.groups.moving {
        0 => tenants,
        _ => format!("{tenants}; repair: {}", describe_repair(&status.repair)),
    }
}

fn node_table(nodes: &[NodeStatus], most: usize) -> String {
    let mut nodes: Vec<_> = nodes.iter().collect();
    nodes.sort_by_key(|it| {
        (it.state == NodeCondition::Up, Reverse(it.disk.read_p99_us.max(it.disk.write_p99_us)))
    });
    let row = |node: &NodeStatus| {
        let disk = if node.state == NodeCondition::Down { Default::default() } else { node.disk };
        let [a, b, c, d] =
            [disk.read_p50_us, disk.read_p99_us, disk.write_p50_us, disk.write_p99_us]
                .map(show_micros);
        [
            node.name.clone(),
            word(node.state),
            node.times_lagging.to_string(),
            node.rack.clone(),
            disk.operations_per_second.to_string(),
            a,
            b,
            c,
            d,
            show_size(node.used_bytes),
            users(node),
        ]
    };
    let header = [
        "NODE",
        "STATE",
        "LAGS",
        "RACK",
        "DISK OPS/s",
        "READ p50",
        "p99",
        "WRITE p50",
        "p99",
        "USED",
        "BUSIEST USERS",
    ];
    table(header, nodes.into_iter().take(most).map(row))
}

fn users(node: &NodeStatus) -> String {
    let users = node.users.iter();
    let parts =
        users.map(|it| format!("{} {}%", it.volume.as_deref().unwrap_or("(repair)"), it.percent));
    parts.collect::<Vec<_>>().join(", ")
}

fn volume_table(volumes: &[VolumeActivity]) -> String {
    let row = |it: &VolumeActivity| {
        let [p50, p99, limited] = [it.p50_us, it.p99_us, it.limited_us].map(show_micros);
        [
            it.name.clone(),
            it.reads.to_string(),
            it.writes.to_string(),
            show_size(it.bytes),
            p50,
            p99,
            limited,
        ]
    };
    table(
        ["VOLUME", "READS/s", "WRITES/s", "BYTES/s", "p50", "p99", "AT ITS LIMIT"],
        volumes.iter().map(row),
    )
}
