//! Overload is only a queue: at twice the capacity, nearly all of the peak is still served, little
//! is sent twice, nobody is blamed, and no request waits much longer than the backlog explains.

use std::time::Duration;

use ballast_map::{CHUNK_SIZE, NodeId, Peer};
use ballast_monitor::admin::{EventKind, Query, Reply, Request};
use ballast_sim::check::{BLOCK_SECTORS, Intent};
use ballast_sim::load::{Load, Profile};
use ballast_sim::world::{Cluster, Spec, gateway, micros, millis, seconds};

const GATEWAYS: u32 = 4;
const OVERLOAD: Duration = seconds(10);

/// How many requests and how many datagrams have been sent again, of how many datagrams.
fn repeats(cluster: &Cluster) -> [u64; 3] {
    let lanes = (0..GATEWAYS).map(|number| cluster.gateway(gateway(number)).unwrap().counters());
    let transports = || cluster.peers().map(|peer| cluster.transport_counters(peer));
    [
        lanes.map(|it| it.retries + it.hedges).sum(),
        transports().map(|it| it.resent + it.probes).sum(),
        transports().map(|it| it.sent).sum(),
    ]
}

/// Twelve nodes with this `limit`, and a load of so many requests a second.
fn rig(rate: f64, limit: impl Fn(&mut Cluster, Peer)) -> (Cluster, Load) {
    let spec = Spec { nodes: 12, gateways: GATEWAYS, datagrams: Some(8972), ..Spec::default() };
    let mut cluster = Cluster::serving(spec);
    let profile = Profile { requests_per_second: rate, skewed: false, ..Profile::default() };
    let mut load = Load::attach(&mut cluster, profile);
    load.prefill(&mut cluster);
    cluster
        .nodes()
        .collect::<Vec<_>>()
        .into_iter()
        .for_each(|node| limit(&mut cluster, node.into()));
    (cluster, load)
}

/// `limit` must leave the cluster able to serve somewhat less than `rate` requests a second.
/// `due` says how many it must still serve, given its peak.
fn overload(rate: f64, limit: impl Fn(&mut Cluster, Peer), due: impl Fn(f64) -> f64) {
    let (mut cluster, mut load) = rig(rate / 20.0, limit);
    let calm = load.run(&mut cluster, seconds(3)).quantile(0.99);
    load.profile.requests_per_second = rate;
    let peak = load.run(&mut cluster, seconds(2)).0.len() as f64 / 2.0;
    load.drain(&mut cluster);
    assert!(peak < 0.95 * rate, "{peak} a second is not the peak");

    let before = repeats(&cluster);
    load.profile.requests_per_second = 2.0 * peak;
    let mut samples = load.run(&mut cluster, OVERLOAD).0;
    let served = samples.len() as f64 / OVERLOAD.as_secs_f64();
    samples.extend(load.drain(&mut cluster).0);
    let after = repeats(&cluster);
    let [retried, spare, datagrams] = [0, 1, 2].map(|at| (after[at] - before[at]) as f64);
    let longest = samples.iter().map(|it| it.latency).max().unwrap();
    let retried = retried / samples.len() as f64;
    println!(
        "peak {peak}, served {served}, retried {retried:.3}, probes and repeats {:.3}, longest {longest:?}",
        spare / datagrams
    );
    assert!(served >= due(peak) && retried <= 0.1 && spare <= 0.1 * datagrams);
    assert!(longest <= 3 * OVERLOAD);

    load.profile.requests_per_second = rate / 20.0;
    load.run(&mut cluster, seconds(5));
    assert!(load.run(&mut cluster, seconds(3)).quantile(0.99) <= 2 * calm);
    let answer = cluster.ask(Request::Query(Query::Events { after: 0 }));
    let Ok(Reply::Events(mut events)) = answer else { panic!("the monitors answered {answer:?}") };
    events.retain(|event| [EventKind::Down, EventKind::Sidelined].contains(&event.kind));
    assert!(events.is_empty(), "{events:?}");
    cluster.history.check();
}

/// Their peak is a burst, in which journals take writes whose checkpoints are yet to be paid for. So they
/// are held to what they keep up for as long when they are offered only a little more than that.
#[test]
fn when_disks_are_the_limit() {
    let limit = |cluster: &mut Cluster, peer| {
        let Peer::Node(node) = peer else { unreachable!("only nodes are limited") };
        let model = &mut cluster.disk_mut(node).model;
        (model.operations_per_second, model.bytes_per_second) = (Some(500), Some(4 << 20));
    };
    let (mut cluster, mut load) = rig(3000.0, limit);
    load.run(&mut cluster, seconds(4));
    let sustained = load.run(&mut cluster, OVERLOAD).0.len() as f64 / OVERLOAD.as_secs_f64();
    assert!((2400.0..2900.0).contains(&sustained), "{sustained} a second is not what they can do");
    // That is an overload too, so a fault of overloads would lower both figures. The floor is 80% of a usual peak.
    overload(6000.0, limit, |_| (0.95 * sustained).max(2530.0));
}

#[test]
fn when_processors_are_the_limit() {
    overload(
        12_000.0,
        |cluster, node| cluster.cpu(node).each_input = micros(1500),
        |peak| 0.8 * peak,
    );
}

#[test]
fn when_the_network_is_the_limit() {
    overload(
        6000.0,
        |cluster, node| cluster.network.port(node).bytes_per_second = Some(2 << 20),
        |peak| 0.8 * peak,
    );
}

/// Each of its groups has kept what it missed, which is far more than its link can take at once.
#[test]
fn a_node_that_returns_behind_a_narrow_link_is_not_felt() {
    for seed in 0..8 {
        let spec = Spec { seed, nodes: 12, datagrams: Some(8972), ..Spec::default() };
        let mut cluster = Cluster::serving(spec);
        let profile = Profile { requests_per_second: 300.0, skewed: false, ..Profile::default() };
        let mut load = Load::attach(&mut cluster, profile);
        load.prefill(&mut cluster);
        for node in cluster.nodes().collect::<Vec<_>>() {
            cluster.network.port(node).bytes_per_second = Some(2 << 20);
        }
        load.run(&mut cluster, seconds(3));
        let calm = load.run(&mut cluster, seconds(3)).quantile(0.99);
        cluster.pause(NodeId(5));
        load.run(&mut cluster, seconds(20));
        cluster.resume(NodeId(5));
        let after = load.run(&mut cluster, seconds(5)).quantile(0.99);
        assert!(after <= 2 * calm, "p99 went from {calm:?} to {after:?}");
        load.run(&mut cluster, seconds(5));
        assert!(cluster.map().groups.iter().all(|it| it.is_whole()), "it has not caught up");
    }
}

#[test]
fn a_node_that_is_further_away_than_the_others_catches_up_as_soon() {
    let spec =
        Spec { nodes: 3, max_copies_per_node: 1, max_retained_bytes: 64 << 20, ..Spec::default() };
    let mut cluster = Cluster::serving(spec);
    cluster.create_volume("disk", CHUNK_SIZE, false);
    let guest = cluster.open(gateway(0), "disk");
    cluster.perform(guest, Intent::Write, 0..BLOCK_SECTORS);
    let far = cluster.map().groups[0].acting[2];
    cluster.network.port(far).delay = micros(800);
    cluster.pause(far);
    (0..3000).for_each(|_| _ = cluster.perform(guest, Intent::Write, 0..BLOCK_SECTORS));
    cluster.resume(far);
    // Nothing is paced unless there is a tenant.
    for _ in 0..50 {
        cluster.perform(guest, Intent::Write, 0..BLOCK_SECTORS);
        cluster.run_for(millis(100));
    }
    assert!(cluster.map().groups[0].is_whole());
}
