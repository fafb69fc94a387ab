//! A host that gets hardly any processor time, under deep queues.
//!
//! Requests are then tried many times, datagrams come late or twice, queues overflow and verdicts are
//! wrong. All that may cost any amount of time, but no answer.

use std::thread::sleep;
use std::time::{Duration, Instant};

use ballast_verify::bench::{Fleet, Layout, Pace, Workload};
use ballast_verify::cluster::{Cluster, Options};
use ballast_verify::scenario::{Clients, Tolerance};
use rustix::process::{Pid, Signal, kill_process};

use crate::{LIMIT, options};

/// What shares the starved host.
const HOST: [&str; 4] = ["node-0", "node-3", "node-6", "gateway-0"];
/// In milliseconds: some too short for any verdict, and some too long for a lease.
const STOPS: [u64; 11] = [30, 150, 700, 60, 250, 90, 1900, 400, 20, 4000, 120];
const RUNS: [u64; 3] = [3, 40, 12];

fn signal_host(cluster: &Cluster, signal: Signal) {
    let daemons = HOST.map(|name| cluster.process(name).unwrap().pid);
    for pid in daemons {
        kill_process(Pid::from_raw(pid).unwrap(), signal).unwrap();
    }
}

fn starve(cluster: &Cluster, seconds: u64) {
    let end = Instant::now() + Duration::from_secs(seconds);
    let turns = STOPS.iter().cycle().zip(RUNS.iter().cycle());
    for (stop, run) in turns.take_while(|_| Instant::now() < end) {
        signal_host(cluster, Signal::STOP);
        sleep(Duration::from_millis(*stop));
        signal_host(cluster, Signal::CONT);
        sleep(Duration::from_millis(*run));
    }
}

#[test]
fn a_starved_host_and_then_a_crash_cost_no_answer() {
    let cluster = Options { nodes: 9, gateways: 2, ..options() }.start().unwrap();
    let clients = Clients::start(&cluster, &cluster.gateways(), "", false, 1).unwrap();
    let uris = [0, 1, 2, 3, 4, 5, 6, 7].map(|number| {
        cluster.create_volume(&format!("deep-{number}"), 16 << 20).unwrap();
        cluster.uri(number % 2, &format!("deep-{number}"))
    });
    let mut fleet = Fleet::open(&uris, Layout { threads: 1, ..Layout::default() }).unwrap();
    fleet.fill(|_| ()).unwrap();

    let sizes = vec![(512, 10), (4096, 85), (64 << 10, 4), (1 << 20, 1)];
    let workload = Workload { pace: Pace::Depth(128), sizes, ..Workload::default() };
    let faults = || {
        starve(&cluster, 25);
        let crashed = ["node-1", "node-4", "node-7"];
        cluster.strike(&crashed).unwrap();
        starve(&cluster, 5);
        crashed.iter().for_each(|name| cluster.restart(name).unwrap());
        starve(&cluster, 5);
        starve(&cluster, 5);
        HOST[..3].iter().for_each(|name| cluster.restart(name).unwrap());
        sleep(Duration::from_secs(3));
    };
    let (record, ()) = fleet.run(&workload, |_| faults()).unwrap();
    let complaints = [record.complaints(), fleet.read_back(|_| ()).unwrap().complaints()].concat();
    assert!(complaints.is_empty(), "{complaints:?}");

    clients.audit("at the end").unwrap();
    let strict = Tolerance { disconnects: false, error: None };
    strict.judge(&clients.load.finish()).unwrap();
    cluster.wait_until("clean groups", LIMIT, |status| status.is_clean()).unwrap();
    assert_eq!(cluster.scrub().unwrap().corrupt, 0);
}
