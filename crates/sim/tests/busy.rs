//! On disks that tenants keep full, a verdict falls on the slow disk, and not on the busiest.

use std::time::Duration;

use ballast_map::NodeId;
use ballast_sim::check::Intent;
use ballast_sim::gray::{Hardware, Rig};
use ballast_sim::load::{Flood, Load, Profile};
use ballast_sim::world::{Cluster, DiskFault, DiskModel, Spec, gateway, micros, millis, seconds};
use rayon::prelude::*;

/// Nine disks that do so many `operations` in a second, under skewed traffic of so many `requests`.
fn rig(seed: u64, operations: u64, requests: f64) -> Rig {
    let disk = DiskModel {
        operations_per_second: Some(operations),
        bytes_per_second: Some(100 << 20),
        ..DiskModel::around(micros(500))
    };
    let mut cluster = Cluster::serving(Spec { seed, disk, ..Spec::as_shipped(9, 2 << 30) });
    let size = Profile { volumes: 24, chunks_per_volume: 4, ..Profile::default() };
    let profile =
        Profile { blocks_per_chunk: 64, write_share: 0.5, requests_per_second: requests, ..size };
    let mut load = Load::attach(&mut cluster, profile);
    load.prefill(&mut cluster);
    cluster.run_for(seconds(3));
    let patient = NodeId(u32::try_from(seed % 9).unwrap());
    Rig { cluster, hardware: Hardware::Fast, load, patient, sick: Vec::new() }
}

fn flood(rig: &mut Rig, intents: &[Intent], depth: usize, chunks: u64) {
    for &intent in intents {
        let flood =
            Flood { intent, blocks: 1, depth, sequential: false, chunks, blocks_per_chunk: 256 };
        rig.load.add_flood(&mut rig.cluster, gateway(0), flood);
    }
    rig.load.start_floods(&mut rig.cluster);
}

/// How long it takes to sideline the patient, if that is under half a minute.
fn time_to_verdict(rig: &mut Rig) -> Option<Duration> {
    (1..30).map(seconds).find(|_| {
        rig.run(seconds(1), |_, _| {});
        rig.is_sidelined(rig.patient)
    })
}

const MIXED: [Intent; 4] = [Intent::Write, Intent::Read, Intent::Write, Intent::Read];

/// The others' queues are as long as its delay, so it need never lag.
#[test]
fn a_slow_disk_does_not_hide_behind_floods() {
    (0..12).into_par_iter().for_each(|seed| {
        let mut rig = rig(seed, 500, 1250.0);
        flood(&mut rig, &MIXED, 128, 16);
        rig.run(seconds(5), |_, _| {});
        let fault = if seed % 2 == 0 { DiskFault::SlowReads } else { DiskFault::Slow };
        rig.sicken(fault(millis(50)));
        let took = time_to_verdict(&mut rig);
        println!("seed {seed}: {took:?}");
        assert!(took.is_some() && rig.verdicts().len() == 1, "seed {seed}");
    });
}
