//! Nodes that die and return, in a cluster of many groups and under load.

use ballast_map::{Epoch, NodeId};
use ballast_sim::load::{Load, Profile};
use ballast_sim::world::{Cluster, Cut, Route, Spec, millis, seconds};

const RACK: [NodeId; 3] = [NodeId(0), NodeId(4), NodeId(8)];

fn under_load() -> (Cluster, Load) {
    let mut cluster = Cluster::serving(Spec { nodes: 12, racks: 4, ..Spec::default() });
    let mut load =
        Load::attach(&mut cluster, Profile { requests_per_second: 500.0, ..Profile::default() });
    load.run(&mut cluster, seconds(1));
    (cluster, load)
}

fn last_plan(cluster: &Cluster) -> Option<Epoch> {
    cluster.map().groups.iter().map(|group| group.planned_interval()).max()
}

/// The rack `leaves` for three seconds and `returns`, and no group is planned for either.
fn away_and_back(leaves: fn(&mut Cluster, NodeId), returns: fn(&mut Cluster, NodeId)) {
    let (mut cluster, mut load) = under_load();
    let planned = last_plan(&cluster);
    RACK.into_iter().for_each(|node| leaves(&mut cluster, node));
    let away = load.run(&mut cluster, seconds(3));
    assert!(RACK.iter().all(|node| !cluster.map().is_alive(*node)));
    RACK.into_iter().for_each(|node| returns(&mut cluster, node));
    let back = load.run(&mut cluster, seconds(3));
    assert!(cluster.is_clean());
    assert_eq!(last_plan(&cluster), planned);
    assert!(away.quantile(1.0).max(back.quantile(1.0)) < millis(20));
    load.drain(&mut cluster);
    cluster.history.check();
}

#[test]
fn a_rack_is_killed_and_starts_again_without_a_plan() {
    away_and_back(|cluster, node| cluster.kill(node), |cluster, node| cluster.start(node));
}

#[test]
fn a_rack_is_wrongly_found_down_without_a_plan() {
    away_and_back(|cluster, node| cluster.pause(node), |cluster, node| cluster.resume(node));
}

#[test]
fn a_rack_that_stays_away_is_planned_for_and_still_returns() {
    let (mut cluster, mut load) = under_load();
    RACK.into_iter().for_each(|node| cluster.kill(node));
    load.run(&mut cluster, seconds(11));
    assert!(cluster.map().groups.iter().all(|it| RACK.iter().all(|node| !it.involves(*node))));
    RACK.into_iter().for_each(|node| cluster.start(node));
    load.run(&mut cluster, seconds(3));
    assert!(cluster.is_clean());
    load.drain(&mut cluster);
    cluster.history.check();
}

#[test]
fn a_second_death_is_planned_for_at_once() {
    let (mut cluster, mut load) = under_load();
    RACK.into_iter().for_each(|node| cluster.kill(node));
    load.run(&mut cluster, seconds(1));
    cluster.kill(NodeId(1));
    load.run(&mut cluster, seconds(2));
    assert!(
        cluster.map().groups.iter().all(|it| it.acting.iter().all(|node| cluster.is_up(*node)))
    );
    load.drain(&mut cluster);
    cluster.history.check();
}

#[test]
fn a_death_frees_the_primaries_that_had_consented() {
    let (mut cluster, mut load) = under_load();
    // With no probes and no reports, only the verdict can give the node a second leave.
    for kind in ["Back", "DiskProbed", "Stragglers"] {
        cluster.cut(Route::default().only(kind), Cut::Drops);
    }
    for is_lagging in [true, false] {
        cluster.order_lag(NodeId(0), is_lagging);
        load.run(&mut cluster, millis(50));
    }
    assert!(cluster.traffic.by_kind["Consent"].messages > 0);
    cluster.kill(NodeId(0));
    let mut samples = load.run(&mut cluster, seconds(1));
    samples.0.extend(load.drain(&mut cluster).0);
    assert!(samples.quantile(1.0) < millis(200));
    cluster.history.check();
}
