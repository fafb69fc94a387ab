//! Seeds with a real cluster's limits and number of groups, on the smallest disks, under large writes.
//!
//! Other seeds have a few groups and small writes, so they never run short of room for tails.

use ballast_cast::Cast;
use ballast_map::NodeId;
use ballast_monitor::admin::NodeOrder;

use super::heal;
use crate::load::{Load, Profile};
use crate::world::{Cluster, Dice, DiskFault, Spec, Trace, millis, seconds};

const MIB: u64 = 1 << 20;

/// Returns the cluster once it has answered every request.
pub(super) fn run(mut dice: Dice, trace: Trace) -> Cluster {
    let (nodes, drained) = dice.pick(&[(3, 0), (3, 3), (4, 0), (6, 0), (9, 0)]);
    let sizes = Spec::as_shipped(nodes + drained, dice.pick(&[64, 64, 128, 256]) * MIB);
    let spec = Spec { seed: dice.any(), gateways: 2, racks: dice.pick(&[0, 3]), ..sizes };
    let mut cluster = Cluster::new(spec, trace);
    cluster.settle();
    // Groups never merge, so those that stay hold more than a node usually does.
    (nodes..nodes + drained).for_each(|it| cluster.order_node(NodeId(it), NodeOrder::Drain));
    cluster.settle();
    if dice.chance(0.3) {
        cluster.refit(NodeId(0), 1024 * MIB);
        cluster.run_for(seconds(5));
    }
    let profile = Profile {
        volumes: 2 * nodes as usize,
        chunks_per_volume: 8,
        blocks_per_chunk: 64,
        blocks_per_request: dice.pick(&[16, 63, 64]),
        requests_per_second: 300.0,
        burst: dice.pick(&[1, 16]),
        write_share: 1.0,
        skewed: false,
    };
    let mut load = Load::attach(&mut cluster, profile);
    for _ in 0..3 {
        let victims = [(); 3].map(|()| NodeId(dice.below(nodes as usize).exact()));
        for victim in victims {
            strike(&mut cluster, &mut dice, victim);
            load.run(&mut cluster, dice.up_to(millis(400)));
        }
        for victim in victims {
            cluster.afflict(victim, None);
            cluster.resume(victim);
            cluster.start(victim);
            load.run(&mut cluster, dice.up_to(millis(100)));
        }
    }
    heal::wait(&mut cluster, "a request is left waiting", |it| it.waiting().next().is_none());
    cluster.history.check();
    cluster
}

fn strike(cluster: &mut Cluster, dice: &mut Dice, node: NodeId) {
    match dice.below(4) {
        0 => cluster.pause(node),
        1 => cluster.afflict(node, Some(DiskFault::Hang)),
        2 => cluster.kill(node),
        _ => cluster.power_off(node),
    }
}
