//! Many groups stalled at once with large writes, which fills every node's budget for tails. Seeds
//! have too few groups for that.

use ballast_cast::Cast;
use ballast_map::NodeId;
use ballast_monitor::admin::{Order, Setting};
use ballast_sim::load::{Load, Profile};
use ballast_sim::world::{Cluster, Dice, DiskFault, Spec, millis, seconds};

#[test]
fn groups_whose_tails_fill_the_disks_do_not_wait_for_each_other() {
    [6, 7, 10, 11].into_iter().for_each(stall_over_and_over);
}

fn stall_over_and_over(seed: u64) {
    let mut dice = Dice::new(seed);
    let spec = Spec { seed, max_copies_per_node: 128, gateways: 2, ..Spec::default() };
    let mut cluster = Cluster::serving(spec);
    cluster.order(Order::Set(Setting::RebuildAfter(seconds(3))));
    let profile = Profile {
        volumes: 4,
        blocks_per_chunk: 64,
        blocks_per_request: dice.pick(&[8, 32, 64]),
        requests_per_second: 400.0,
        skewed: false,
        ..Profile::default()
    };
    let mut load = Load::attach(&mut cluster, profile);
    load.run(&mut cluster, millis(300));
    for _ in 0..8 {
        let [one, other] = [(); 2].map(|()| NodeId(dice.below(6).exact::<u32>()));
        match dice.below(3) {
            0 => cluster.pause(one),
            1 => cluster.afflict(one, Some(DiskFault::Hang)),
            _ => cluster.kill(one),
        }
        load.run(&mut cluster, dice.up_to(millis(600)));
        let stop = if dice.chance(0.5) { Cluster::kill } else { Cluster::pause };
        stop(&mut cluster, other);
        load.run(&mut cluster, dice.up_to(millis(600)));
        if dice.chance(0.5) {
            cluster.kill(one);
        }
        for node in [one, other] {
            cluster.afflict(node, None);
            cluster.resume(node);
            cluster.start(node);
        }
        load.run(&mut cluster, dice.up_to(millis(200)));
    }
    let is_served = cluster.run_until(seconds(30), |it| it.waiting().next().is_none());
    assert!(is_served, "seed {seed}: requests are left waiting\n{}", cluster.describe());
    cluster.history.check();
}
