//! A cluster under checked load goes to the next release, back, and forward again, a host at a time.
//!
//! The next release is this tree with `next-release.patch`, which changes a message, the monitors' state
//! and rules, and the disks once its format is in use. The simulator does the same among faults.
//! A cluster of the last release, which is built from the history, takes the same steps to this one.

mod detection;
mod faults;
mod unfinished;

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use ballast_map::Format;
use ballast_verify::check::History;
use ballast_verify::cluster::{Cluster, Options, output_of};
use ballast_verify::scenario::{Clients, Tolerance};
use serde_json::Value;

use crate::common::{LIMIT, PROGRAM, eventually, refused};
use crate::{REPOSITORY, earlier};

const HOSTS: usize = 4;

/// Two nodes, and on the first few a monitor and a gateway. They all run the program behind one link.
struct Host<'a> {
    cluster: &'a Cluster,
    index: usize,
}

impl Host<'_> {
    fn daemons(&self, role: &str) -> Vec<String> {
        let each = if role == "node" { 2 } else { 1 };
        self.cluster.names(role).into_iter().skip(each * self.index).take(each).collect()
    }

    fn link(&self) -> PathBuf {
        self.cluster.scratch(&format!("ballast-{}", self.index))
    }

    fn install(&self, program: &Path) {
        _ = fs::remove_file(self.link());
        symlink(program, self.link()).unwrap();
        for name in ["node", "monitor", "gateway"].into_iter().flat_map(|role| self.daemons(role)) {
            self.cluster.set_program(&name, &self.link()).unwrap();
        }
    }

    /// What docs/operating/upgrades.md says to do.
    fn change_to(&self, program: &Path) {
        let (cluster, host) = (self.cluster, format!("host-{}", self.index));
        let soon = |line: String| eventually(&line, || cluster.run(&line).ok());
        let restart =
            |name: &String| cluster.terminate(name).and_then(|()| cluster.restart(name)).unwrap();
        self.install(program);
        for monitor in self.daemons("monitor") {
            soon(format!("monitor ok-to-stop {monitor}"));
            restart(&monitor);
            cluster.wait_healthy(LIMIT).unwrap();
        }
        soon(format!("maintenance begin {host}"));
        self.daemons("node").iter().for_each(restart);
        self.daemons("gateway").iter().for_each(|name| cluster.reload(name).unwrap());
        self.await_release(&["monitor", "node", "gateway"], program);
        soon(format!("maintenance end {host} --wait"));
    }

    fn await_release(&self, roles: &[&str], program: &Path) {
        let (cluster, release) = (self.cluster, release_of(program));
        eventually("the new release to show", || {
            let status: Value = cluster.json("status").ok()?;
            let runs_it = |role: &str| {
                let (own, all) =
                    (self.daemons(role), status[format!("{role}s")].as_array().unwrap());
                let mut own = all.iter().filter(|it| own.iter().any(|name| it["name"] == **name));
                own.all(|it| it["version"]["release"] == release && it["state"] != "down")
            };
            roles.iter().copied().all(runs_it).then_some(())
        });
    }
}

fn options(program: &Path) -> Options {
    let up_args = ["--nodes-per-host", "2"].map(String::from).into();
    Options { nodes: 2 * HOSTS, gateways: 2, up_args, ..Options::new(program) }
}

fn start(program: &Path) -> Cluster {
    options(program).start().unwrap()
}

fn hosts_of(cluster: &Cluster) -> Vec<Host<'_>> {
    let hosts: Vec<_> = (0..HOSTS).map(|index| Host { cluster, index }).collect();
    hosts.iter().for_each(|host| host.install(cluster.program()));
    cluster.names("gateway").iter().for_each(|name| cluster.restart(name).unwrap());
    hosts
}

fn release_of(program: &Path) -> Value {
    let printed = output_of(Command::new(program).args(["version", "--json"])).unwrap();
    printed.parse::<Value>().unwrap()["release"].take()
}

/// `BALLAST_NEXT` names one that has been built already.
fn next_release() -> PathBuf {
    std::env::var_os("BALLAST_NEXT").map_or_else(|| build_next("ballast"), PathBuf::from)
}

fn build_next(program: &str) -> PathBuf {
    let mut script = Command::new(format!("{REPOSITORY}/scripts/build-next-release"));
    output_of(script.arg(program)).unwrap().trim().into()
}

/// What the simulator prints after so many upgrades, from the plain seed `first` on.
fn simulate(simulator: &Path, sabotage: &str, first: u64, count: u64) -> String {
    const FIRST_UPGRADE_SEED: u64 = 1_000_000_000_000_000;
    let line = format!("search --reached --from {} --count {count}", FIRST_UPGRADE_SEED + first);
    let outcome = Command::new(simulator).args(line.split(' ')).env("SABOTAGE", sabotage).output();
    String::from_utf8(outcome.unwrap().stdout).unwrap()
}

#[test]
fn simulated_upgrades_pass_among_faults_and_fail_if_the_new_format_is_misused() {
    let simulator = build_next("ballast-sim");
    // Plain, with snapshots, over the real transport, and with both.
    for first in [0, 500_000_000_000, 1_000_000_000_000, 1_500_000_000_000] {
        let summary = simulate(&simulator, "", first, 50);
        for wanted in ["50 seeds passed and 0 failed", "RefusedToFinish", "FinishedAmongFaults"] {
            assert!(summary.contains(wanted), "{summary}");
        }
    }
    for (sabotage, complaint) in [
        ("early message", "the previous release cannot read a frame"),
        ("early entry", "an entry is checked as it arrives"),
        ("early state", "a snapshot is checked as it arrives"),
        ("early rule", "has a map of its own"),
        // It shows that the field does travel from a node to the state, and changes the map.
        ("never state", "has a map of its own"),
    ] {
        let summary = simulate(&simulator, sabotage, 0, 40);
        assert!(summary.contains(complaint), "{sabotage}: {summary}");
    }
}

/// The format in the first root of a node's disk.
fn format_on_disk(cluster: &Cluster, node: &str) -> u8 {
    let mut start = [0; 9];
    let mut disk = fs::File::open(cluster.process(node).unwrap().disk.unwrap()).unwrap();
    std::io::Read::read_exact(&mut disk, &mut start).unwrap();
    start[8]
}

#[test]
fn the_patch_still_applies() {
    let line = "--dry-run --fuzz=0 -p1 -i crates/ballast/tests/upgrades/next-release.patch";
    let outcome =
        Command::new("patch").args(line.split(' ')).current_dir(REPOSITORY).output().unwrap();
    assert!(outcome.status.success(), "{}", String::from_utf8_lossy(&outcome.stdout));
}

#[test]
fn a_cluster_is_upgraded_downgraded_and_upgraded_for_good_under_load() {
    roll_forward_back_and_forward(PROGRAM.into(), next_release(), Format::NEWEST);
}

#[test]
fn so_is_a_cluster_of_the_last_release() {
    roll_forward_back_and_forward(earlier::release("0.4"), PROGRAM.into(), Format::NINE);
}

fn roll_forward_back_and_forward(this: PathBuf, next: PathBuf, Format(old): Format) {
    let new = old + 1;
    let cluster = start(&this);
    let hosts = hosts_of(&cluster);
    let clients = Clients::start(&cluster, &cluster.gateways(), "", false, 1).unwrap();
    clients.serves("at first").unwrap();

    let mut windows = Vec::new();
    let mut change = |host: &Host, program: &Path| {
        let began = clients.load.now();
        host.change_to(program);
        // Monitors of both releases must agree on what these do.
        let name = format!("v{}", windows.len());
        cluster.run(&format!("volume create {name} --size 1M")).unwrap();
        cluster.run(&format!("snapshot create busy@{name}")).unwrap();
        clients.serves("between two hosts").unwrap();
        windows.push((
            format!("host-{} to {}", host.index, release_of(program)),
            began..clients.load.now(),
        ));
    };
    for host in &hosts[..HOSTS - 1] {
        change(host, &next);
    }
    refused(&mut cluster.command("upgrade finish --yes"), "node-6, node-7");
    refused(&mut cluster.command("upgrade finish --yes --without node-6 node-7"), "node-6, node-7");
    change(&hosts[HOSTS - 1], &next);
    assert!(cluster.run("upgrade status").unwrap().contains("Until then you can go back"));
    assert!(cluster.names("node").iter().all(|node| format_on_disk(&cluster, node) == old));
    hosts.iter().for_each(|host| change(host, &this));
    hosts.iter().for_each(|host| change(host, &next));

    refused(&mut cluster.command("upgrade finish"), "--yes");
    let began = clients.load.now();
    eventually("the new format", || cluster.run("upgrade finish --yes").ok());
    for node in cluster.names("node") {
        eventually("each disk's", || (format_on_disk(&cluster, &node) == new).then_some(()));
    }
    let finishing = began..clients.load.now();
    change(&hosts[0], &next);
    windows.push(("finishing".into(), finishing));
    clients.audit("in the new format").unwrap();
    let history = clients.load.finish();
    windows.into_iter().for_each(|(what, window)| print_longest_wait(&history, &what, window));
    let summary = Tolerance { disconnects: false, error: None }.judge(&history).unwrap();
    println!("{} reads and {} writes were checked", summary.reads, summary.writes);

    the_old_release_is_turned_away(&hosts[1], &this, &next, new);
    assert_eq!(cluster.scrub().unwrap().corrupt, 0);
}

/// It is a figure and not a check, since tests share their machine.
fn print_longest_wait(history: &History, what: &str, window: std::ops::Range<u64>) {
    let events = history.events.iter().filter(|event| window.contains(&event.sent));
    let waits = events.filter_map(|event| Some((event.answered()? - event.sent, event.sent)));
    let (wait, sent) = waits.max().unwrap_or((0, window.start));
    let [wait, at] = [wait, sent - window.start].map(Duration::from_nanos);
    println!("{what}: the longest wait was {wait:.1?}, {at:.2?} in");
}

/// Each daemon says why, and leaves its state fit for the new release.
fn the_old_release_is_turned_away(host: &Host, old: &Path, new: &Path, format: u8) {
    let cluster = host.cluster;
    let daemons = ["node", "monitor", "gateway"].map(|role| host.daemons(role).remove(0));
    host.install(old);
    for name in &daemons {
        cluster.restart(name).unwrap();
        let complaint = format!("format {format}");
        let before = |log: &str| log.rfind("starting").filter(|at| log[*at..].contains(&complaint));
        eventually(&format!("{name} to say why"), || before(&cluster.log(name)));
    }
    host.install(new);
    daemons.iter().for_each(|name| cluster.restart(name).unwrap());
    cluster.wait_healthy(LIMIT).unwrap();
}
