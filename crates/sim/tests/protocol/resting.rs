//! An idle group peers for a leave only when it is next used.

use ballast_map::{NodeId, Peer};
use ballast_sim::load::{Load, Profile};
use ballast_sim::world::{Cluster, Spec, Traffic, millis, seconds};

const NODE: NodeId = NodeId(0);

/// Its volumes have been written, but not lately.
fn idle() -> (Cluster, Load) {
    let mut cluster = Cluster::serving(Spec { nodes: 9, ..Spec::default() });
    let mut load = Load::attach(&mut cluster, Profile::default());
    load.prefill(&mut cluster);
    cluster.run_for(seconds(1));
    cluster.traffic = Traffic::default();
    (cluster, load)
}

fn go_and_return(cluster: &mut Cluster) {
    for is_lagging in [true, false] {
        cluster.order_lag(NODE, is_lagging);
        cluster.run_for(millis(100));
        assert_eq!(cluster.map().is_lagging(NODE), is_lagging);
    }
}

fn sent(cluster: &Cluster, kind: &str) -> u64 {
    cluster.traffic.by_kind.get(kind).map_or(0, |it| it.messages)
}

/// How many groups have not committed an entry of their present interval.
fn unpeered(cluster: &Cluster) -> usize {
    let groups = cluster.map().all_groups().filter(|(id, group)| {
        let log = cluster.node(group.primary()).and_then(|it| it.store().log(*id));
        log.is_some_and(|log| log.commit.interval < group.interval)
    });
    groups.count()
}

#[test]
fn a_leave_and_its_return_make_no_idle_group_peer_until_it_is_written() {
    let (mut cluster, mut load) = idle();
    go_and_return(&mut cluster);
    cluster.run_for(seconds(5));
    assert_eq!(["Report", "Wake", "Append"].map(|kind| sent(&cluster, kind)), [0; 3]);
    assert_eq!(unpeered(&cluster), cluster.map().groups_of(NODE).len());
    assert!(load.run(&mut cluster, seconds(2)).quantile(1.0) < millis(3));
    assert!(sent(&cluster, "Wake") > 0);
    load.drain(&mut cluster);
    cluster.history.check();
}

#[test]
fn reads_do_not_wake_it() {
    let (mut cluster, mut load) = idle();
    go_and_return(&mut cluster);
    load.profile.write_share = 0.0;
    assert!(load.run(&mut cluster, seconds(1)).quantile(1.0) < millis(3));
    assert_eq!(sent(&cluster, "Report"), 0);
    load.drain(&mut cluster);
    cluster.history.check();
}

#[test]
fn nor_does_a_new_leader_which_still_finds_it_clean() {
    let (mut cluster, _) = idle();
    go_and_return(&mut cluster);
    cluster.kill(Peer::Monitor(cluster.leader().expect("there is a quorum")));
    cluster.run_for(seconds(5));
    let groups = cluster.status().expect("there is a quorum").groups;
    assert_eq!((groups.clean, sent(&cluster, "Report")), (groups.total, 0));
}

#[test]
fn it_peers_within_a_minute_in_any_case() {
    let (mut cluster, _) = idle();
    go_and_return(&mut cluster);
    cluster.run_for(seconds(61));
    assert_eq!(unpeered(&cluster), 0);
}
