//! Pools, through the command line.

use ballast_verify::cluster::{Cluster, Options};
use serde_json::Value;

use crate::{LIMIT, MIB, PROGRAM, io, options, refused, sh};

/// Nodes 0 to 2 are in `fast`, and 3 to 5 in `cheap`. There is no default pool.
fn two_pools() -> Cluster {
    let up_args = ["--pools", "fast=3,cheap=3"].map(String::from).into();
    Options { nodes: 6, disk_size: 256 * MIB, up_args, ..options() }.start().unwrap()
}

#[track_caller]
fn assert_lies_in(cluster: &Cluster, volume: &str, pool: &str) {
    let mut acting = cluster.locate(volume, 0).unwrap().home;
    acting.sort();
    let first = if pool == "fast" { 0 } else { 3 };
    assert_eq!(acting, [0, 1, 2].map(|it| format!("node-{}", first + it)));
    assert_eq!(cluster.json::<Value>(&format!("volume info {volume}")).unwrap()["pool"], pool);
}

#[test]
fn volumes_keep_their_pools_through_clones_backups_and_a_restore_of_the_monitors() {
    let cluster = two_pools();
    refused(&mut cluster.command("volume create a --size 8M"), "which pool?");
    refused(&mut cluster.command("volume create a --size 8M --pool fats"), "no such pool: fats");
    cluster.run("volume create image --size 8M --pool cheap").unwrap();
    io(&cluster.uri(0, "image"), "write -P 1 0 8M");
    cluster.run("snapshot create image@gold").unwrap();
    cluster.run("volume clone image@gold vm --pool fast").unwrap();
    io(&cluster.uri(0, "vm"), "write -P 2 1000 1M");
    let check = |name: &str| {
        for line in ["read -P 1 0 1000", "read -P 2 1000 1M", "read -P 1 2M 6M"] {
            io(&cluster.uri(0, name), line);
        }
        assert_lies_in(&cluster, name, "fast");
    };
    check("vm");
    assert_lies_in(&cluster, "image", "cheap");

    let pools: Vec<Value> = cluster.json("pool list").unwrap();
    let brief =
        pools.iter().map(|it| (it["name"].as_str().unwrap(), it["nodes"].as_u64().unwrap()));
    assert!(brief.eq([("cheap", 3), ("fast", 3)]));
    for line in ["df", "status", "tree"] {
        assert!(cluster.run(line).unwrap().contains("cheap"), "{line}");
    }
    assert_eq!(cluster.json::<Value>("volume list --pool fast").unwrap()[0]["name"], "vm");

    let ballast = format!("{PROGRAM} --cluster cluster");
    let store = "--key-file key";
    sh(&cluster, "head -c 32 /dev/urandom > key; chmod 600 key; mkdir store");
    let made = sh(&cluster, &format!("{ballast} --json backup create vm vm --to store {store}"));
    let made: Value = serde_json::from_str(&made).unwrap();
    let name = made["backup"].as_str().unwrap();
    sh(&cluster, &format!("{ballast} backup restore {name} --from store {store} --prefix old-"));
    check("old-vm");

    sh(&cluster, &format!("{ballast} monitor backup saved"));
    cluster.run("volume flatten vm --wait").unwrap();
    cluster.down().unwrap();
    sh(
        &cluster,
        &format!(
            "rm -r cluster/monitor-?; for n in 0 1 2 3 4 5; do \
             {PROGRAM} node inventory cluster/config/node-$n.toml > node-$n; done; \
             {PROGRAM} monitor restore cluster/config/monitor-1.toml saved node-?"
        ),
    );
    cluster.up().unwrap();
    cluster.wait_healthy(LIMIT).unwrap();
    // Having been flattened, it needs nothing of the other pool.
    ["node-3", "node-4", "node-5"].iter().for_each(|node| cluster.kill(node).unwrap());
    check("vm");
}

#[test]
fn a_full_pool_is_named_and_its_neighbour_takes_writes() {
    let cluster = two_pools();
    cluster.run("volume create filler --size 1G --pool cheap").unwrap();
    cluster.run("volume create db --size 64M --pool fast").unwrap();
    let flood = crate::qemu_io(&cluster.uri(0, "filler"), "write 0 300M").output().unwrap();
    assert!(String::from_utf8_lossy(&flood.stdout).contains("No space left"), "{flood:?}");
    crate::eventually("a finding", || cluster.run("status").ok()?.find("Pool cheap is full"));
    io(&cluster.uri(0, "db"), "write 0 64M");
}

#[test]
fn a_node_cannot_change_its_pool() {
    let cluster = two_pools();
    cluster.terminate("node-0").unwrap();
    sh(&cluster, "sed -i 's/\"fast\"/\"cheap\"/' cluster/config/node-0.toml");
    _ = cluster.restart("node-0");
    crate::eventually("a refusal", || cluster.log("node-0").find("joined another pool"));
    assert_eq!(cluster.json::<Value>("pool list").unwrap()[0]["nodes"], 3);
}

#[test]
fn a_closed_volume_moves_with_its_limits_and_frees_its_room() {
    let cluster = two_pools();
    let uri = cluster.uri(0, "db");
    cluster.run("volume create db --size 1G --pool fast").unwrap();
    cluster.run("volume limit db --iops 90000").unwrap();
    io(&uri, "write -P 1 0 32M");
    cluster.run("volume attach db --holder vm").unwrap();
    refused(&mut cluster.command("volume move db --pool cheap"), "attached");
    cluster.run("volume detach db --holder vm").unwrap();
    refused(&mut cluster.command("volume move db --pool cheep"), "no such pool");

    cluster.run("volume move db --pool cheap --wait").unwrap();
    assert_lies_in(&cluster, "db", "cheap");
    io(&uri, "read -P 1 0 32M");
    let info: Value = cluster.json("volume info db").unwrap();
    assert_eq!(info["limits"]["operations_per_second"], 90000);
    let used = |at: usize| cluster.json::<Value>("pool list").unwrap()[at]["used_bytes"].as_u64();
    crate::eventually("the room", || used(1).filter(|bytes| *bytes == 0));

    cluster.run("snapshot create db@old").unwrap();
    io(&uri, "write -P 2 0 1M");
    let said = cluster.run("volume move db --pool fast --wait").unwrap();
    let remains = said.trim().trim_end_matches('.').rsplit(' ').next().unwrap();
    io(&uri, "read -P 2 0 1M");
    sh(&cluster, &format!("qemu-io -r -f raw -c 'read -P 1 0 1M' {}@old", cluster.uri(0, remains)));

    cluster.run("volume create big --size 1G --pool cheap").unwrap();
    cluster.run("volume create other --size 1G --pool fast").unwrap();
    ["big", "other"].iter().for_each(|name| io(&cluster.uri(0, name), "write 0 128M"));
    crate::eventually("the figures", || used(1).filter(|bytes| *bytes >= 3 * 160 * MIB));
    refused(&mut cluster.command("volume move big --pool fast"), "has room for only");
}
