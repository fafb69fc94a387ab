//! Rebuilds and scrubs go on while nodes stall in turn, and so while intervals keep ending.

use std::time::Duration;

use ballast_map::NodeId;
use ballast_monitor::admin::{Order, Setting};
use ballast_sim::load::{Load, Profile};
use ballast_sim::world::{Cluster, Dice, DiskFault, DiskModel, Spec, millis, seconds};
use rayon::prelude::*;

const DEAD: NodeId = NodeId(0);

#[derive(Clone, Copy, Debug)]
enum Job {
    Rebuild,
    Scrub,
}

#[derive(Clone, Copy, PartialEq)]
enum Conditions {
    Calm,
    /// Once a second, some disk or process stands still for 10 to 300 ms.
    Stalls,
}

/// The seeds of one run.
#[derive(Clone, Copy)]
struct Draw {
    cluster: u64,
    stalls: u64,
}

impl Job {
    fn begin(self, cluster: &mut Cluster) {
        match self {
            Self::Rebuild => {
                cluster.order(Order::Set(Setting::RebuildAfter(seconds(1))));
                cluster.kill(DEAD);
            }
            Self::Scrub => _ = cluster.order(Order::Scrub),
        }
    }

    fn is_done(self, cluster: &mut Cluster) -> bool {
        let status = cluster.status().expect("there is a quorum");
        match self {
            Self::Rebuild => status.nodes[0].homes == 0 && status.groups.moving == 0,
            Self::Scrub => status.scrub.nodes_left + status.scrub.nodes_skipped == 0,
        }
    }

    fn time(self, conditions: Conditions, draw: Draw) -> Duration {
        let disk = DiskModel { bytes_per_second: Some(10 << 20), ..DiskModel::default() };
        let mut cluster =
            Cluster::serving(Spec { seed: draw.cluster, nodes: 9, disk, ..Spec::default() });
        let shape = Profile { chunks_per_volume: 16, blocks_per_chunk: 512, ..Profile::default() };
        let mut load = Load::attach(&mut cluster, Profile { requests_per_second: 400.0, ..shape });
        load.prefill(&mut cluster);
        load.run(&mut cluster, seconds(10));
        cluster.settle();

        let (began, mut dice) = (cluster.now(), Dice::new(draw.stalls));
        self.begin(&mut cluster);
        for step in 0.. {
            if conditions == Conditions::Stalls && step % 10 == 0 {
                stall_one(&mut cluster, &mut load, &mut dice);
            } else {
                load.run(&mut cluster, millis(95));
            }
            if self.is_done(&mut cluster) {
                break;
            }
            assert!(cluster.now() - began < seconds(300), "the {self:?} never ends");
        }
        cluster.history.check();
        cluster.now() - began
    }

    /// When calm, and among stalls.
    fn times(self, draw: Draw) -> (Duration, Duration) {
        (self.time(Conditions::Calm, draw), self.time(Conditions::Stalls, draw))
    }

    fn is_hardly_slowed(self) {
        let (calm, stalled) = self.times(Draw { cluster: 0, stalls: 1 });
        println!("the {self:?} takes {calm:?} when calm, and {stalled:?} among stalls");
        assert!(calm > seconds(4), "it is too short to span many stalls");
        assert!(stalled <= calm.mul_f64(1.5));
    }
}

fn stall_one(cluster: &mut Cluster, load: &mut Load, dice: &mut Dice) {
    let node = dice.pick_from(cluster.nodes().skip(1)).expect("there are nodes");
    if dice.chance(0.5) {
        cluster.pause(node);
    } else {
        cluster.afflict(node, Some(DiskFault::Hang));
    }
    load.run(cluster, millis(10) + dice.up_to(millis(290)));
    cluster.resume(node);
    cluster.afflict(node, None);
}

#[test]
fn a_rebuild_takes_little_longer_among_stalls() {
    Job::Rebuild.is_hardly_slowed();
}

/// About one draw in twelve shows it, so it tries them until one does. Each is long, so few run at once.
#[test]
#[should_panic = "known issue twins-3"]
fn a_rebuild_does_so_on_every_draw() {
    let miss = |&seed: &u64| {
        let (calm, stalled) = Job::Rebuild.times(Draw { cluster: seed, stalls: seed });
        (stalled > calm.mul_f64(1.5)).then_some((seed, calm, stalled))
    };
    for seeds in Vec::from_iter(0..96).chunks(4) {
        assert_eq!(seeds.par_iter().find_map_any(miss), None, "known issue twins-3");
    }
}

#[test]
fn a_scrub_takes_little_longer_among_stalls() {
    Job::Scrub.is_hardly_slowed();
}
