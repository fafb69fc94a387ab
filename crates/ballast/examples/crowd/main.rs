//! Plays the control traffic of thousands of nodes and gateways against three real monitors.
//!
//! Each member has a credential and a TLS link of its own, but no disk, and no data moves. The members
//! of one thread share a map, so the sending of whole maps in a cold start is not measured here.
//!
//! `unshare -n sh -c 'ip link set lo up; target/release/examples/crowd --ballast target/release/ballast'`

mod gateway;
mod monitors;
mod node;
mod troupe;

use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use ballast_map::{GatewayId, NodeId, Peer};
use ballast_monitor::admin::{NewVolume, NodeCondition};
use clap::Parser;

use monitors::Monitors;
use troupe::{Stage, Troupe};

const VOLUMES_IN_ORDER: usize = 5000;
const PATIENCE: Duration = Duration::from_secs(120);

#[derive(Parser)]
struct Options {
    /// The program to run as the monitors
    #[arg(long)]
    ballast: PathBuf,
    #[arg(long, default_value_t = 10_000)]
    nodes: u32,
    /// With the nodes, they must stay a little under the limit on open files
    #[arg(long, default_value_t = 10_000)]
    gateways: u32,
    /// How many volumes each gateway opens
    #[arg(long, default_value_t = 100)]
    volumes_each: u32,
    /// Lags a second in each scene. A node is added under the first
    #[arg(long, value_delimiter = ',', default_value = "2000,6000")]
    lags: Vec<u32>,
    /// How long each scene lasts
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    #[arg(long, default_value_t = 14)]
    threads: usize,
}

fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    ballast_runtime::raise_descriptor_limit();
    let monitors = Monitors::start(&options.ballast, options.nodes)?;
    let stage = Stage::new(&monitors, options.nodes, options.volumes_each)?;
    let nodes = (0..options.nodes).map(|number| Peer::Node(NodeId(number)));
    let gateways = (0..options.gateways).map(|number| GatewayId { number, lane: 0 }.into());
    let everyone: Vec<Peer> = nodes.chain(gateways).collect();
    for first in 0..options.threads {
        let cast = everyone[first..].iter().copied().step_by(options.threads).collect();
        Troupe::spawn(stage.clone(), cast);
    }
    wait_for("everyone is welcomed", || stage.welcomed.load(Relaxed) == everyone.len())?;
    wait_for("every group is clean", || {
        let groups = monitors.client.status().map(|status| status.groups);
        groups.is_ok_and(|groups| groups.total > 0 && groups.clean == groups.total)
    })?;
    let count = create_volumes(&monitors, &options)?;
    stage.may_attach.store(true, Relaxed);
    wait_for("every volume is open", || stage.attached.load(Relaxed) == count)?;

    let length = Duration::from_secs(options.seconds);
    play("calm", &monitors, &stage, length)?;
    for (turn, &lags) in options.lags.iter().enumerate() {
        stage.lags_per_second.store(lags, Relaxed);
        play(&format!("{lags} lags a second"), &monitors, &stage, length)?;
        if turn == 0 {
            Troupe::spawn(stage.clone(), vec![NodeId(options.nodes).into()]);
            play("the same, and a node is added", &monitors, &stage, length)?;
            let nodes = monitors.client.status()?.nodes;
            let homes = nodes.iter().find(|it| it.id == options.nodes).map_or(0, |it| it.homes);
            println!("  the new node is home to {homes} groups");
        }
    }
    Ok(())
}

fn create_volumes(monitors: &Monitors, options: &Options) -> anyhow::Result<usize> {
    let of = |gateway| (0..options.volumes_each).map(move |it| gateway::volume_name(gateway, it));
    let volume = |name| NewVolume { name, size: 10 << 30, shared: false };
    let volumes: Vec<_> = (0..options.gateways).flat_map(of).map(volume).collect();
    for some in volumes.chunks(VOLUMES_IN_ORDER) {
        monitors.client.order(&["volumes"], &some)?;
    }
    Ok(volumes.len())
}

fn wait_for(what: &str, is_done: impl Fn() -> bool) -> anyhow::Result<()> {
    let began = Instant::now();
    while !is_done() {
        ensure!(began.elapsed() < PATIENCE, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(200));
    }
    println!("{what} after {:.1?}", began.elapsed());
    Ok(())
}

/// An operator asks for the status once a second meanwhile.
fn play(name: &str, monitors: &Monitors, stage: &Stage, length: Duration) -> anyhow::Result<()> {
    stage.take_tally();
    let (began, before) = (Instant::now(), monitors.thread_times()?);
    let (mut slowest_status, mut blamed) = (Duration::ZERO, 0);
    while began.elapsed() < length {
        let asked = Instant::now();
        let nodes = monitors.client.status()?.nodes.into_iter();
        let out = nodes.filter(|it| it.state == NodeCondition::Down || it.times_sidelined > 0);
        (slowest_status, blamed) = (slowest_status.max(asked.elapsed()), blamed.max(out.count()));
        thread::sleep(Duration::from_secs(1).saturating_sub(asked.elapsed()));
    }
    let (lasted, tally) = (began.elapsed(), stage.take_tally());
    let share = |(thread, time): ((String, u32), Duration)| {
        let used = time - before.get(&thread).copied().unwrap_or_default();
        (used.div_duration_f64(lasted), thread.0)
    };
    let mut shares: Vec<_> = monitors.thread_times()?.into_iter().map(share).collect();
    shares.sort_by(|one, other| other.0.total_cmp(&one.0));
    let mut kinds = std::collections::BTreeSet::new();
    shares.retain(|(share, kind)| *share >= 0.005 && kinds.insert(kind.clone()));
    let shares = Vec::from_iter(shares.iter().map(|(share, kind)| format!("{kind} {share:.2}")));
    println!("{name}: {tally}");
    println!("  cores: {}; status {slowest_status:.0?}; {blamed} blamed", shares.join(", "));
    Ok(())
}
