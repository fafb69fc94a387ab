//! What `df` promises is what tenants get, and `health` says when they get no more.

use std::fs::File;

use ballast_verify::cluster::{Cluster, Options};
use ballast_verify::nbd::{Command, Connection};
use serde_json::Value;

use crate::health::{DEGRADED, FAILING, HEALTHY, await_health};
use crate::{LIMIT, MIB, eventually, options};

const ENOSPC: u32 = 28;
/// Of each chunk. Many chunks fall on the groups as evenly as a real cluster's do.
const PIECE: usize = 256 << 10;

pub fn small(nodes: usize) -> Cluster {
    Options { nodes, disk_size: 256 * MIB, ..options() }.start().unwrap()
}

fn writable(cluster: &Cluster) -> u64 {
    cluster.json::<Value>("df").unwrap()["free_for_data_bytes"].as_u64().unwrap()
}

/// Writes new data to a cluster that was empty.
pub struct Filler {
    client: Connection<()>,
    promised: u64,
    written: u64,
}

impl Filler {
    pub fn of(cluster: &Cluster) -> Self {
        let client = Connection::open(&cluster.create_volume("filler", 1 << 40).unwrap()).unwrap();
        Self { client, promised: writable(cluster), written: 0 }
    }

    fn write(&mut self) -> Result<(), u32> {
        let offset = self.written / PIECE as u64 * 4 * MIB;
        self.client.exchange(Command::Write, offset, &mut vec![7; PIECE]).unwrap()?;
        self.written += PIECE as u64;
        Ok(())
    }

    /// To this percentage of what `df` promised at first.
    pub fn fill_to(&mut self, percent: u64) {
        while self.written < self.promised * percent / 100 {
            self.write().unwrap();
        }
    }

    /// Until the first refusal.
    pub fn fill(&mut self) {
        assert_eq!(std::iter::repeat_with(|| self.write()).find_map(Result::err), Some(ENOSPC));
    }
}

#[test]
fn a_cluster_that_keeps_room_warns_and_then_fails_as_its_tenants_run_out() {
    let cluster = small(4);
    let mut filler = Filler::of(&cluster);
    assert!(cluster.run("df").unwrap().contains("any one host's copies would fit elsewhere"));
    filler.fill_to(70);
    await_health(&cluster, HEALTHY, &[]);
    filler.fill_to(87);
    await_health(&cluster, DEGRADED, &["nearly_full", "note"]);
    filler.fill();
    let Filler { written, promised, .. } = filler;
    println!("promised {promised} bytes, and took {written}");
    assert!((promised * 9 / 10..=promised).contains(&written), "{written} of {promised}");
    assert!(
        await_health(&cluster, FAILING, &["full", "note", "no_room_for_loss"]).contains("ENOSPC")
    );
    assert_eq!(writable(&cluster), 0);
    eventually("an event", || {
        cluster.run("events").unwrap().contains("full for tenants").then_some(())
    });
}

#[test]
fn unequal_hosts_are_promised_only_what_the_smallest_holds() {
    let cluster = small(3);
    for node in ["node-0", "node-2"] {
        cluster.terminate(node).unwrap();
        let disk =
            File::options().write(true).open(cluster.process(node).unwrap().disk.unwrap()).unwrap();
        disk.set_len(0).and_then(|()| disk.set_len(1024 * MIB)).unwrap();
        cluster.restart(node).unwrap();
        cluster.wait_healthy(LIMIT).unwrap();
    }
    let df = cluster.run("df").unwrap();
    assert!(df.contains("node-1 fills before") && df.contains("no third failure domain"), "{df}");
    let created = cluster.command("volume create large --size 400M").output().unwrap();
    assert!(String::from_utf8_lossy(&created.stderr).contains("has room for"));
    let mut filler = Filler::of(&cluster);
    filler.fill();
    let Filler { written, promised, .. } = filler;
    println!("{df}promised {promised} bytes, and took {written}");
    assert!(written.abs_diff(promised) <= PIECE as u64, "{written} of {promised}");
    assert!(await_health(&cluster, FAILING, &["full"]).contains("node-1 has no room left"));
}
