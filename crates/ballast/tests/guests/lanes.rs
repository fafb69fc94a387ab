//! Volumes change lanes all the time, beneath guests of every front. None may notice.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use ballast_verify::cluster::{Cluster, Options};

use crate::blkio::Disk;
use crate::raw::Raw;
use crate::reload::reload;
use crate::reload_storm::{leave, write_and_check, write_and_check_ring};
use crate::{MIB, eventually, noise, nvme, options};

const GATEWAY: &str = "gateway-0";

fn start() -> Cluster {
    Options { gateways: 2, up_args: vec!["--lanes".into(), "3".into()], ..options() }
        .start()
        .unwrap()
}

fn moves_of(cluster: &Cluster, volume: &str) -> usize {
    cluster.log(GATEWAY).matches(&format!("a volume has changed lanes volume=\"{volume}\"")).count()
}

#[test]
fn calm_volumes_share_one_lane() {
    let cluster = start();
    let open = |name| Raw::open(&cluster.create_volume(name, MIB).unwrap()).unwrap();
    let mut clients = ["a", "b", "c", "d"].map(open);
    clients.iter_mut().for_each(|client| write_and_check(client, 0));
    let threads = fs::read_dir(format!("/proc/{}/task", cluster.process(GATEWAY).unwrap().pid));
    let names = threads.unwrap().flat_map(|it| fs::read_to_string(it.unwrap().path().join("comm")));
    assert_eq!(Vec::from_iter(names.filter(|it| it.starts_with("lane-"))), ["lane-0\n"]);
}

#[test]
fn guests_work_through_moves_and_then_through_reloads() {
    let cluster = start();
    cluster.trust_bare_names().unwrap();
    let wrapper = cluster.scratch("restless");
    let program = cluster.program().display();
    fs::write(&wrapper, format!("#!/bin/sh\nBALLAST_RESTLESS_LANES=1 exec {program} \"$@\"\n"))
        .unwrap();
    fs::set_permissions(&wrapper, fs::Permissions::from_mode(0o755)).unwrap();
    cluster.set_program(GATEWAY, &wrapper).unwrap();
    cluster.restart(GATEWAY).unwrap();

    let host = nvme::export(&cluster, MIB);
    cluster.run("volume create bare ring --size 1M").unwrap();
    cluster.run("volume create shared --size 1M --shared").unwrap();
    // A client from afar cannot be recognised, so if it is ever counted as lost, the next is barred.
    let open = |gateway, name| Raw::open_from_afar(&cluster.uri(gateway, name)).unwrap();
    let (mut bare, mut sharer) = (
        eventually("the gateway", || Raw::open_from_afar(&cluster.uri(0, "bare")).ok()),
        open(0, "shared"),
    );
    let mut ring = Disk::open(cluster.run("vhost add ring").unwrap().trim(), 1, 8192).unwrap();
    let (_admin, mut queue) = host.open().unwrap();
    let mut round = 0;
    for spell in 1..=4 {
        eventually("more moves", || {
            round += 1;
            write_and_check(&mut bare, round);
            write_and_check(&mut sharer, round);
            write_and_check_ring(&mut ring, round);
            nvme::write(&mut queue, 0, &noise(round, 4096)).unwrap();
            nvme::assert_holds(&mut queue, 0, &noise(round, 4096));
            leave(open(1, "shared"));
            let moves = ["bare", "shared", "ring", "disk"].map(|it| moves_of(&cluster, it));
            moves.iter().all(|it| *it >= 4 * spell).then_some(())
        });
        cluster.run(&format!("snapshot create bare@s{spell}")).unwrap();
        reload(&cluster);
    }
    write_and_check_ring(&mut ring, 0);
    nvme::assert_holds(&mut queue, 0, &noise(round, 4096));
    leave(bare);
    for gateway in [1, 0] {
        let mut next = open(gateway, "bare");
        next.assert_holds(0, &noise(round, 4096));
        write_and_check(&mut next, round);
        leave(next);
    }
}
