//! docs/operating/deploy.md, followed on five machines that are network namespaces; and the runbook's restore.

use std::process::Command;

use ballast_verify::cluster::Options;

use crate::{LIMIT, MIB, PROGRAM, REPOSITORY, command, io, is_root, options, refused, sh};

#[test]
fn a_cluster_is_deployed_loses_a_monitor_then_all_and_keeps_its_data() {
    if !is_root() {
        return eprintln!("skipped: making network namespaces needs root");
    }
    let dir = tempfile::tempdir().unwrap();
    let mut script = Command::new("unshare");
    script.args("--net --pid --mount-proc --fork --kill-child bash -exc".split(' '));
    script.arg(include_str!("deploy.sh")).env("PROGRAM", PROGRAM).current_dir(&dir);
    script.env("PACKAGING", format!("{REPOSITORY}/packaging"));
    assert!(script.status().unwrap().success());
}

#[test]
fn an_old_backup_finds_data_that_has_since_been_split_and_moved_to_other_nodes() {
    let cluster = Options { nodes: 3, ..options() }.start().unwrap();
    let uri = cluster.create_volume("disk", 128 * MIB).unwrap();
    io(&uri, "write -P 1 0 128M");
    cluster.run(&format!("monitor backup {}", cluster.scratch("backup").display())).unwrap();
    let groups = cluster.status().unwrap().groups.total;
    for _ in 0..5 {
        cluster.run("node add --disk-size 1G").unwrap();
    }
    cluster.wait_until("a split", LIMIT, |it| it.groups.total > groups).unwrap();
    for node in 0..3 {
        cluster.run(&format!("node drain node-{node} --wait")).unwrap();
    }

    // The second time, one node is left out.
    for (round, nodes) in [(2, "node-?"), (3, "node-[0-6] --forget-missing")] {
        io(&uri, &format!("write -P {round} 0 128M"));
        cluster.down().unwrap();
        sh(
            &cluster,
            &format!(
                "rm -r cluster/monitor-?; for n in $(seq 0 7); do \
             {PROGRAM} node inventory cluster/config/node-$n.toml > node-$n; done"
            ),
        );
        let restore = format!("{PROGRAM} monitor restore cluster/config/monitor-1.toml backup");
        refused(&mut command(&cluster, &format!("{restore} node-[1-7]")), "no inventory of node-0");
        sh(&cluster, &format!("{restore} {nodes}"));
        cluster.up().unwrap();
        io(&uri, &format!("read -P {round} 0 128M"));
        // The volume that the first round makes is lost in the second, and its bytes must not show.
        let later = cluster.create_volume("later", 8 * MIB).unwrap();
        io(&later, "read -P 0 0 8M");
        io(&later, "write -P 9 0 8M");
        cluster.wait_healthy(LIMIT).unwrap();
        assert_eq!(cluster.scrub().unwrap().corrupt, 0);
    }
}
