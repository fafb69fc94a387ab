//! A gateway's lanes move between threads as their load changes, and their guests notice nothing.

use std::time::Duration;
use std::{fs, thread};

use ballast_verify::cluster::{Cluster, Options};

use crate::raw::Raw;
use crate::{MIB, eventually, noise, options};

/// How often the lanes' own threads have gone to sleep.
fn own_sleeps(cluster: &Cluster) -> u64 {
    let threads = format!("/proc/{}/task", cluster.process("gateway-0").unwrap().pid);
    let threads = fs::read_dir(threads).unwrap().flatten();
    let statuses = threads.flat_map(|it| fs::read_to_string(it.path().join("status")));
    let sleeps = |status: String| {
        let count = status.lines().find_map(|it| it.strip_prefix("voluntary_ctxt_switches:"));
        count.unwrap().trim().parse::<u64>().unwrap()
    };
    statuses.filter(|it| it.starts_with("Name:\tlane-")).map(sleeps).sum()
}

#[test]
fn calm_lanes_share_a_thread_and_a_busy_one_returns_to_its_own() {
    let cluster = Options { up_args: vec!["--lanes=4".into()], ..options() }.start().unwrap();
    let mut guests = ["one", "two"].map(|name| {
        cluster.create_volume(name, 16 * MIB).unwrap();
        Raw::open(&cluster.uri(0, name)).unwrap()
    });
    for round in 0..4 {
        // An idle lane takes several turns in a second.
        let calm = eventually("the lanes to leave their own threads", || {
            let before = own_sleeps(&cluster);
            thread::sleep(Duration::from_secs(1));
            (own_sleeps(&cluster) == before).then_some(before)
        });
        let (guest, data) = (&mut guests[usize::from(round % 2 == 1)], noise(round, 16 << 20));
        assert_eq!(guest.write(0, &data), 0);
        guest.assert_holds(0, &data);
        eventually("a lane's own thread", || (own_sleeps(&cluster) > calm).then_some(()));
    }
}
