//! A real cluster, seen as a VM sees it: through clients that we did not write, and hostile ones.

mod attachments;
mod backups;
mod bad_input;
mod bad_setup;
mod bars;
mod blkio;
mod cinder;
mod clients;
#[path = "../common/mod.rs"]
mod common;
mod containers;
mod encrypted;
mod forgotten;
mod full;
mod hypervisor;
mod initiator;
mod isolation;
mod keeper;
mod lanes;
mod large;
mod late;
mod libvirt;
mod libvirt_migration;
mod machine;
mod migration;
#[path = "../common/needs.rs"]
#[expect(dead_code, reason = "other test programs use the rest")]
mod needs;
mod nvme;
mod nvme_holder;
mod nvme_limits;
mod nvme_linux;
mod nvme_tokens;
mod nvme_waits;
mod qemu;
mod raw;
mod reconnect;
mod reload;
mod reload_phases;
mod reload_storm;
mod restart;
mod rings;
mod self_copies;
mod serials;
mod shortages;
mod signal_storm;
mod snapshots;
mod sources;
mod space;
mod takeover;
mod tls;
mod together;
mod vhost;

use ballast_cast::Cast;
use ballast_verify::cluster::Cluster;
use common::*;
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};

fn noise(seed: u64, len: u64) -> Vec<u8> {
    let mut bytes = vec![0; len.exact::<usize>()];
    StdRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

#[track_caller]
fn assert_replicas_agree(cluster: &Cluster) {
    cluster.wait_healthy(LIMIT).unwrap();
    let scrub = cluster.scrub().unwrap();
    assert!(scrub.checked > 0 && scrub.corrupt == 0, "{scrub:?}");
}
