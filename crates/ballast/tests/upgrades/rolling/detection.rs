//! Until the upgrade is finished, a failed node is dropped as quickly as in the last release, whichever
//! releases it, its peers and the leader run.
//!
//! Each mixture is compared with the same cluster while that ran only the last release. So the machine's
//! speed counts on both sides, and the test finds a detector that is missing, not one that is a little slow.

use std::path::Path;
use std::time::{Duration, Instant};

use ballast_verify::cluster::{Cluster, Injector, Options, Status};
use ballast_verify::scenario::{Clients, Tolerance};

use super::{Host, hosts_of, options};
use crate::common::{LIMIT, PROGRAM, eventually};
use crate::earlier;

/// The median of so many counts.
const TRIALS: usize = 3;
/// Beyond twice the last release's time. A command and a busy machine may each take a part of it.
const SLACK: Duration = Duration::from_millis(750);

#[derive(Clone, Copy, Debug)]
enum Fault {
    HungDisk,
    Pause,
    Death,
}

/// From the fault until a group of the busy volume has gone on without the node.
fn time_to_drop(cluster: &Cluster, node: &str, fault: Fault) -> Duration {
    let acts_at = |offset| Some(cluster.acting("busy", offset).ok()?.iter().any(|it| it == node));
    let mut offsets = (0..48).map(|chunk| chunk * ballast_map::CHUNK_SIZE);
    let offset =
        offsets.find(|it| acts_at(*it) == Some(true)).expect("it holds some of the volume");
    let began = Instant::now();
    match fault {
        Fault::HungDisk => cluster.disk_fault(node, "stall"),
        Fault::Pause => cluster.pause(node),
        Fault::Death => cluster.kill(node),
    }
    .unwrap();
    eventually(&format!("{node} to be dropped"), || acts_at(offset).filter(|acts| !acts));
    let taken = began.elapsed();
    match fault {
        Fault::HungDisk => cluster.disk_fault(node, "heal"),
        Fault::Pause => cluster.resume(node),
        Fault::Death => cluster.restart(node),
    }
    .unwrap();
    let is_well = |status: &Status| {
        // It need not sit out a probation.
        _ = status.is(node, "up") || cluster.run(&format!("node readmit {node}")).is_ok();
        status.is_healthy()
    };
    cluster.tend_until("health", LIMIT, is_well).unwrap();
    taken
}

/// Over the nodes of these hosts in turn.
fn median(hosts: &[Host], fault: Fault) -> Duration {
    let nodes = Vec::from_iter(hosts.iter().flat_map(|host| host.daemons("node")));
    let time = |node: &String| time_to_drop(hosts[0].cluster, node, fault);
    let mut times = Vec::from_iter(nodes.iter().cycle().take(TRIALS).map(time));
    times.sort();
    times[TRIALS / 2]
}

fn change(hosts: &[Host], roles: &[&str], program: &Path) {
    for host in hosts {
        let cluster = host.cluster;
        host.install(program);
        for role in roles {
            for name in host.daemons(role) {
                match *role {
                    "gateway" => cluster.reload(&name),
                    _ => cluster.terminate(&name).and_then(|()| cluster.restart(&name)),
                }
                .unwrap();
            }
        }
        host.await_release(roles, program);
        cluster.tend_until("health", LIMIT, Status::is_healthy).unwrap();
    }
}

fn is_dropped_as_quickly_in_every_mixture(fault: Fault) {
    let (old, new) = (&*earlier::release("0.4"), Path::new(PROGRAM));
    let cluster = Options { injector: Injector::BuiltIn, ..options(old) }.start().unwrap();
    let hosts = hosts_of(&cluster);
    let clients = Clients::start(&cluster, &cluster.gateways(), "", false, 1).unwrap();
    clients.serves("at first").unwrap();
    let before = median(&hosts, fault);
    let check = |mixture: &str, victims: &[Host]| {
        let taken = median(victims, fault);
        println!("{fault:?} of {mixture}: {taken:.0?}, and {before:.0?} in release 0.4 alone");
        assert!(taken <= 2 * before + SLACK, "{mixture} took {taken:?}, where 0.4 took {before:?}");
    };
    // The first host has one of the two gateways.
    let (first, rest) = hosts.split_at(1);
    let members = ["node", "gateway"];

    change(&hosts, &["monitor"], new);
    check("an old node among old ones, under a new leader", &hosts);
    change(first, &members, new);
    check("a new node among old ones, under a new leader", first);
    change(&hosts, &["monitor"], old);
    check("a new node among old ones, under an old leader", first);
    change(rest, &members, new);
    check("a new node among new ones, under an old leader", &hosts);
    change(first, &members, old);
    check("an old node among new ones, under an old leader", first);
    change(&hosts, &["monitor"], new);
    check("an old node among new ones, under a new leader", first);
    change(first, &members, new);
    check("a new node among new ones, under a new leader", &hosts);
    Tolerance { disconnects: false, error: None }.judge(&clients.load.finish()).unwrap();
}

#[test]
fn a_node_whose_disk_hangs_is_dropped_as_quickly_in_every_mixture() {
    is_dropped_as_quickly_in_every_mixture(Fault::HungDisk);
}

#[test]
fn so_is_a_paused_node() {
    is_dropped_as_quickly_in_every_mixture(Fault::Pause);
}

#[test]
fn so_is_a_dead_node() {
    is_dropped_as_quickly_in_every_mixture(Fault::Death);
}
