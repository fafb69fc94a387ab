//! docs/operating/deploy.md, followed on five machines that are network namespaces; and the runbook's restore.

use std::collections::BTreeSet;
use std::process::Command;
use std::time::UNIX_EPOCH;

use ballast_verify::cluster::{Cluster, Error, Options, Status, output_of};

use crate::needs::skip;
use crate::{
    Background, LIMIT, MIB, PROGRAM, REPOSITORY, command, curl, eventually, io, is_root, options,
    refused, sh,
};

#[test]
fn a_cluster_is_deployed_loses_a_monitor_then_all_and_keeps_its_data() {
    if !is_root() {
        return skip("making network namespaces needs root");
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
        cluster.run("volume forget-guests later").unwrap();
        io(&later, "read -P 0 0 8M");
        io(&later, "write -P 9 0 8M");
        cluster.wait_healthy(LIMIT).unwrap();
        assert_eq!(cluster.scrub().unwrap().corrupt, 0);
    }
}

/// Stops a cluster of three nodes, and returns the command that restores its monitors.
fn restore(cluster: &Cluster, backup: &str) -> Command {
    cluster.down().unwrap();
    let script = format!(
        "rm -r cluster/monitor-?; for n in 0 1 2; do \
         {PROGRAM} node inventory cluster/config/node-$n.toml > node-$n; done; \
         {PROGRAM} monitor restore cluster/config/monitor-1.toml {backup} node-?"
    );
    command(cluster, &script)
}

#[test]
fn a_restore_revives_no_token_and_forgets_none() {
    let cluster = Options { nodes: 3, ..options() }.start().unwrap();
    cluster.create_volume("disk", 8 * MIB).unwrap();
    let attach = |holder: &str| {
        let export = cluster.run(&format!("volume attach disk --holder {holder} --force"));
        cluster.uri(0, export.unwrap().trim())
    };
    let old = attach("old");
    io(&old, "write -P 1 0 1M");
    cluster.run(&format!("monitor backup {}", cluster.scratch("backup").display())).unwrap();
    let new = attach("new");
    io(&new, "write -P 2 0 1M");
    assert!(restore(&cluster, "backup").status().unwrap().success());
    cluster.up().unwrap();
    refused(&mut command(&cluster, &format!("qemu-io -f raw -c 'write 0 1M' {old}")), "has ended");
    io(&new, "read -P 2 0 1M");
    io(&new, "write -P 3 0 1M");
    assert_eq!(attach("new"), new);
}

#[test]
fn a_restore_repeats_the_rollbacks_flattenings_and_deletions_that_its_backup_missed() {
    let cluster = Options { nodes: 3, ..options() }.start().unwrap();
    let run = |line: &str| eventually(line, || cluster.run(line).ok());
    let on = |export: &str, line: &str| io(&cluster.uri(0, export), line);
    let back_up = |file| run(&format!("monitor backup {}", cluster.scratch(file).display()));
    for volume in ["known", "plain", "parent", "merged", "gone"] {
        io(&cluster.create_volume(volume, 8 * MIB).unwrap(), "write -P 1 0 8M");
    }
    for snapshot in ["known@old", "parent@base", "merged@old"] {
        run(&format!("snapshot create {snapshot}"));
    }
    run("volume clone parent@base flat");
    back_up("backup");

    // One goes back to a snapshot that the backup knows, and one to a later one on a branch that it left.
    on("known", "write -P 2 0 8M");
    run("snapshot create known@later");
    run("snapshot rollback known@old --yes");
    on("known", "write -P 3 0 1M");
    for (fill, name) in [(2, "first"), (3, "second"), (4, "third")] {
        on("plain", &format!("write -P {fill} {fill}M 1M"));
        run(&format!("snapshot create plain@{name}"));
    }
    for (fill, name) in [(5, "first"), (6, "second")] {
        run(&format!("snapshot rollback plain@{name} --yes"));
        on("plain", &format!("write -P {fill} {fill}M 1M"));
    }
    run("volume flatten flat --wait");
    on("merged", "write -P 2 0 8M");
    for line in ["snapshot delete merged@old", "volume delete parent", "volume delete gone"] {
        run(&format!("{line} --yes"));
    }
    on("flat", "discard 0 4M");
    back_up("later");

    for _ in 0..2 {
        assert!(restore(&cluster, "backup").status().unwrap().success());
        cluster.up().unwrap();
        let contents = [
            ("known", [3, 1, 1, 1, 1, 1, 1, 1]),
            ("plain", [1, 1, 2, 3, 1, 1, 6, 1]),
            ("flat", [0, 0, 0, 0, 1, 1, 1, 1]),
            ("merged", [2; 8]),
        ];
        for (volume, fills) in contents {
            for (at, fill) in fills.into_iter().enumerate() {
                on(volume, &format!("read -P {fill} {at}M 1M"));
            }
        }
        sh(
            &cluster,
            &format!("qemu-io -rf raw -c 'read -P 1 0 8M' {}", cluster.uri(0, "known@old")),
        );
        assert!(!run("snapshot list merged").contains("old"));
        assert!(["gone", "parent"].iter().all(|name| !run("volume list").contains(name)));
    }
    refused(&mut restore(&cluster, "later"), "has run from an earlier backup");
}

#[test]
fn a_rollback_that_is_retried_across_a_restore_undoes_no_later_write() {
    let cluster = Options { nodes: 3, ..options() }.start().unwrap();
    let uri = cluster.create_volume("disk", MIB).unwrap();
    cluster.run("snapshot create disk@old").unwrap();
    cluster.run(&format!("monitor backup {}", cluster.scratch("backup").display())).unwrap();
    let first_try = UNIX_EPOCH.elapsed().unwrap().as_millis();
    let order = format!(r#"-H 'Idempotency-Key: 7@{first_try}' --json '"rollback"'"#);
    let roll_back = || {
        let send = || curl(&cluster, Some("admin"), &order, "/v1/snapshots/disk/old").0;
        eventually("an answer", || Some(send()).filter(|status| *status != 503))
    };
    assert_eq!(roll_back(), 200);
    io(&uri, "write -P 1 0 1M");
    assert!(restore(&cluster, "backup").status().unwrap().success());
    cluster.up().unwrap();
    assert_eq!(roll_back(), 400);
    io(&uri, "read -P 1 0 1M");
}

#[test]
fn nor_does_one_from_a_fast_clock() {
    let cluster = Options { nodes: 3, ..options() }.start().unwrap();
    let uri = cluster.create_volume("disk", MIB).unwrap();
    cluster.run("snapshot create disk@old").unwrap();
    cluster.run(&format!("monitor backup {}", cluster.scratch("backup").display())).unwrap();
    let in_an_hour = UNIX_EPOCH.elapsed().unwrap().as_millis() + 3_600_000;
    let roll_back = |number: u64, header: &str| {
        let order =
            format!(r#"-H 'Idempotency-Key: {number}@{in_an_hour}' {header} --json '"rollback"'"#);
        let send = || curl(&cluster, Some("admin"), &order, "/v1/snapshots/disk/old");
        eventually("an answer", || Some(send()).filter(|(status, _)| *status != 503))
    };
    // The second time, the order is a new one that names the first restore.
    let mut header = String::new();
    for number in [1, 2] {
        assert_eq!(roll_back(number, &header).0, 200);
        // Restored monitors cannot know that it had no guest.
        cluster.run("volume forget-guests disk").unwrap();
        io(&uri, "read -P 0 0 1M");
        io(&uri, "write -P 1 0 1M");
        assert!(restore(&cluster, "backup").status().unwrap().success());
        cluster.up().unwrap();
        let (status, answer) = roll_back(number, &header);
        io(&uri, "read -P 1 0 1M");
        assert_eq!(status, 400);
        header = format!("-H '{}'", answer.split('`').nth(1).unwrap());
    }
}

#[test]
fn monitors_that_have_all_lost_their_state_found_nothing_and_spoil_no_backup() {
    let cluster = Options { nodes: 3, ..options() }.start().unwrap();
    let file = cluster.scratch("backup");
    let back_up = format!("monitor backup {}", file.display());
    cluster.run(&back_up).unwrap();
    let (good, monitors) = (std::fs::read(&file).unwrap(), cluster.names("monitor"));
    cluster.everyone().iter().for_each(|name| cluster.kill(name).unwrap());
    monitors.iter().for_each(|name| cluster.wipe(name).unwrap());
    monitors.iter().for_each(|name| cluster.restart(name).unwrap());
    let refusal = |line: &str| cluster.run(line).unwrap_err().to_string();
    assert!(refusal("volume list").contains("no quorum"));

    // An operator can still insist on a new cluster.
    assert!(refusal("monitor found").contains("Pass --yes"));
    eventually("the founding", || cluster.run("monitor found --yes").ok());
    assert!(refusal("volume list").contains("no node has joined"));
    assert!(refusal(&back_up).contains("another founding"));
    assert_eq!(std::fs::read(&file).unwrap(), good);
}

#[test]
fn a_backup_or_a_credential_replaces_no_file_of_another_kind() {
    let cluster = Options { nodes: 3, ..options() }.start().unwrap();
    let path = |name: &str| cluster.scratch(name).display().to_string();
    let back_up = |name: &str| cluster.command(&format!("monitor backup {}", path(name)));
    sh(&cluster, "echo precious > notes; mkfifo pipe; ln -s unmounted/backup dangling");
    refused(&mut back_up("notes"), "it is no backup");
    refused(&mut back_up("pipe"), "regular file");
    refused(&mut back_up("dangling"), "is left as it is");
    sh(&cluster, "grep -qx precious notes && test -p pipe && test -L dangling");

    output_of(&mut back_up("remote")).unwrap();
    sh(&cluster, "cp remote first; ln -s remote link");
    cluster.create_volume("later", MIB).unwrap();
    output_of(&mut back_up("link")).unwrap();
    sh(&cluster, "test -L link && ! cmp -s first remote");

    let issue = |role| cluster.command(&format!("credential issue {role} x -o {}", path("x.pem")));
    output_of(&mut issue("admin")).unwrap();
    refused(&mut issue("read-only"), "is not a credential of x as read-only");
}

#[test]
fn a_backup_of_another_cluster_is_not_restored() {
    let cluster = Options { nodes: 3, ..options() }.start().unwrap();
    let uri = cluster.create_volume("disk", MIB).unwrap();
    io(&uri, "write -P 1 0 1M");
    cluster.run(&format!("monitor backup {}", cluster.scratch("own").display())).unwrap();
    cluster.down().unwrap();
    let other = Options { nodes: 3, ..options() }.start().unwrap();
    other.run(&format!("monitor backup {}", cluster.scratch("other").display())).unwrap();
    drop(other);
    cluster.up().unwrap();
    refused(&mut restore(&cluster, "other"), "the backup is of another cluster");
    sh(&cluster, &format!("{PROGRAM} monitor restore cluster/config/monitor-1.toml own node-?"));
    cluster.up().unwrap();
    io(&uri, "read -P 1 0 1M");
}

#[test]
fn monitors_that_are_restored_from_outdated_inventories_stop_and_nothing_is_lost() {
    let cluster = Options { nodes: 3, ..options() }.start().unwrap();
    let uri = cluster.create_volume("disk", MIB).unwrap();
    io(&uri, "write -P 1 0 1M");
    cluster.run("snapshot create disk@old").unwrap();
    cluster.run(&format!("monitor backup {}", cluster.scratch("backup").display())).unwrap();
    cluster.down().unwrap();
    let inventory = format!("{PROGRAM} node inventory cluster/config/node-$n.toml > old-$n");
    sh(&cluster, &format!("for n in 0 1 2; do {inventory}; done"));
    cluster.up().unwrap();
    io(&uri, "write -P 2 0 1M");
    cluster.run("snapshot delete disk@old --yes").unwrap();
    cluster.wait_healthy(LIMIT).unwrap();

    let everyone = cluster.everyone();
    everyone.iter().for_each(|name| cluster.terminate(name).unwrap());
    let line = format!("{PROGRAM} monitor restore cluster/config/monitor-1.toml backup old-?");
    sh(&cluster, &format!("rm -r cluster/monitor-?; {line}"));
    everyone.iter().for_each(|name| cluster.restart(name).unwrap());
    eventually("a stop", || {
        cluster.run("volume list").err().filter(|it| it.to_string().contains("new inventories"))
    });

    assert!(restore(&cluster, "backup").status().unwrap().success());
    cluster.up().unwrap();
    io(&uri, "read -P 2 0 1M");
}

#[test]
fn a_node_leaves_its_disk_closed_under_monitors_of_another_founding() {
    let cluster = Options { nodes: 3, ..options() }.start().unwrap();
    cluster.wait_healthy(LIMIT).unwrap();
    cluster.everyone().iter().for_each(|name| cluster.kill(name).unwrap());
    for name in &cluster.names("monitor") {
        cluster.wipe(name).unwrap();
        cluster.restart(name).unwrap();
    }
    eventually("the founding", || cluster.run("monitor found --yes").ok());
    let count = |words| cluster.log("node-0").matches(words).count();
    let opened = count("store opened");
    cluster.restart("node-0").unwrap();
    eventually("an end", || {
        (count("earlier founding") + count("store opened") > opened).then_some(())
    });
    assert_eq!(count("store opened"), opened);
}

#[test]
fn an_inventory_knows_the_layer_of_a_write_that_was_acknowledged_just_before_a_crash() {
    let cluster = Options { nodes: 3, ..options() }.start().unwrap();
    let uri = cluster.create_volume("disk", MIB).unwrap();
    io(&uri, "write 0 4k");
    cluster.run("snapshot create disk@old").unwrap();
    let nodes = cluster.names("node");
    io(&uri, "write 0 4k");
    cluster.strike(&nodes).unwrap();
    nodes.iter().for_each(|name| cluster.kill(name).unwrap());
    let top = |name| {
        let line = format!("{PROGRAM} node inventory cluster/config/{name}.toml");
        let inventory = output_of(&mut command(&cluster, &line)).unwrap();
        serde_json::from_str::<serde_json::Value>(&inventory).unwrap()["top_layers"]["1"].as_u64()
    };
    assert!(nodes.iter().map(top).max() > Some(Some(0)));
}

#[test]
fn a_group_that_has_lost_every_copy_costs_a_restore_only_that_group() {
    let cluster = Options { nodes: 6, ..options() }.start().unwrap();
    let uri = cluster.create_volume("disk", 256 * MIB).unwrap();
    cluster.wait_healthy(LIMIT).unwrap();
    let home = |chunk: u64| {
        let found = cluster.run(&format!("volume locate disk {} --json", chunk * 4 * MIB)).unwrap();
        let found: serde_json::Value = serde_json::from_str(&found).unwrap();
        serde_json::from_value::<BTreeSet<String>>(found["home"].clone()).unwrap()
    };
    let gone = home(0);
    let kept = 4 * (1..64).find(|chunk| home(*chunk) != gone).unwrap();
    io(&uri, "write -P 1 0 4k");
    io(&uri, &format!("write -P 2 {kept}M 4k"));
    cluster.wait_healthy(LIMIT).unwrap();
    cluster.run(&format!("monitor backup {}", cluster.scratch("backup").display())).unwrap();
    let mut others = cluster.everyone();
    others.iter().for_each(|name| cluster.kill(name).unwrap());
    others.retain(|name| !gone.contains(name));
    for name in others.iter().filter(|name| name.starts_with("node")) {
        sh(&cluster, &format!("{PROGRAM} node inventory cluster/config/{name}.toml > {name}"));
    }
    sh(&cluster, "rm -r cluster/monitor-?");
    let line = "monitor restore cluster/config/monitor-1.toml backup node-? --forget-missing";
    refused(&mut command(&cluster, &format!("{PROGRAM} {line}")), "--give-up-lost-groups");
    sh(&cluster, &format!("{PROGRAM} {line} --give-up-lost-groups"));
    others.iter().for_each(|name| cluster.restart(name).unwrap());
    cluster.wait_healthy(LIMIT).unwrap();
    io(&uri, &format!("read -P 2 {kept}M 4k"));
    io(&uri, "read -P 0 0 4k");
}

#[test]
fn groups_that_were_waiting_for_a_salvage_still_do_after_a_restore() {
    let cluster = Options { nodes: 3, ..options() }.start().unwrap();
    let uri = cluster.create_volume("disk", MIB).unwrap();
    io(&uri, "write -P 1 0 1M");
    cluster.run(&format!("monitor backup {}", cluster.scratch("backup").display())).unwrap();
    let (nodes, disk) = (cluster.names("node"), cluster.process("node-2").unwrap().disk.unwrap());
    let disk = disk.display();
    cluster.down().unwrap();
    sh(&cluster, &format!("cp --sparse=always {disk} old"));
    cluster.up().unwrap();
    cluster.wait_healthy(LIMIT).unwrap();
    io(&uri, "write -P 2 0 4k");
    cluster.strike(&nodes).unwrap();
    nodes.iter().for_each(|name| cluster.kill(name).unwrap());
    cluster.wait_until("deaths", LIMIT, |it| nodes.iter().all(|name| it.is(name, "down"))).unwrap();
    sh(&cluster, &format!("cp --sparse=always old {disk}"));
    nodes[..2].iter().for_each(|name| cluster.wipe(name).unwrap());
    let served =
        || nodes.iter().map(|it| cluster.log(it).matches("serving").count()).sum::<usize>();
    let before = served();
    nodes.iter().for_each(|name| cluster.restart(name).unwrap());
    eventually("three boots", || (served() >= before + 3).then_some(()));

    assert!(restore(&cluster, "backup").status().unwrap().success());
    let everyone = cluster.everyone();
    everyone.iter().for_each(|name| cluster.restart(name).unwrap());
    eventually("three more", || (served() >= before + 6).then_some(()));
    let status = cluster.wait_until("advice", LIMIT, |it| it.salvageable.len() > 1).unwrap();
    assert_eq!(status.salvageable[0], "node-2");
    cluster.run("node salvage node-2 --yes").unwrap();
    io(&uri, "read -P 1 0 1M");
}

#[test]
fn a_restore_does_not_go_on_from_a_copy_that_an_old_disk_shows_to_be_behind() {
    let cluster = Options { nodes: 3, ..options() }.start().unwrap();
    let uri = cluster.create_volume("disk", MIB).unwrap();
    io(&uri, "write -P 1 0 4k");
    cluster.run(&format!("monitor backup {}", cluster.scratch("backup").display())).unwrap();
    cluster.terminate("node-0").unwrap();
    io(&uri, "write -P 2 0 4k");
    let disk = cluster.process("node-2").unwrap().disk.unwrap();
    cluster.terminate("node-2").unwrap();
    sh(&cluster, &format!("cp --sparse=always {} old", disk.display()));
    let serve = |name| {
        let served = || cluster.log(name).matches("serving").count();
        let before = served();
        cluster.restart(name).unwrap();
        eventually("a boot", || (served() > before).then_some(()));
    };
    serve("node-2");
    io(&uri, "write 4k 4k");
    cluster.terminate("node-2").unwrap();
    cluster.kill("node-1").unwrap();
    cluster.wipe("node-1").unwrap();
    sh(&cluster, &format!("cp --sparse=always old {}", disk.display()));
    ["node-1", "node-2"].into_iter().for_each(serve);

    assert!(restore(&cluster, "backup").status().unwrap().success());
    cluster.everyone().iter().for_each(|name| cluster.restart(name).unwrap());
    let is_back = |it: &Status| cluster.names("node").iter().all(|name| it.is(name, "up"));
    let status = cluster.wait_until("advice", LIMIT, |it| is_back(it) && it.salvageable.len() > 1);
    assert_eq!(status.unwrap().salvageable[..2], ["node-2", "node-0"]);
    cluster.run("node salvage node-2 --yes").unwrap();
    io(&uri, "read -P 2 0 4k");
}

/// Some `early` nodes are down while three others run on. They then reach monitors that have been restored
/// from the inventories of before, and after that the true state is put back. Says whether that state stops.
fn true_state_stops_after_an_outdated_restore(early: usize, is_let_in_and_wiped: bool) -> bool {
    let cluster = Options { nodes: 3 + early, ..options() }.start().unwrap();
    cluster.wait_healthy(LIMIT).unwrap();
    cluster.run(&format!("monitor backup {}", cluster.scratch("backup").display())).unwrap();
    let (nodes, monitors) = (cluster.names("node"), cluster.names("monitor"));
    let stop = || cluster.everyone().iter().for_each(|name| cluster.kill(name).unwrap());
    let served = |name: &String| cluster.log(name).matches("serving").count();
    let start = |nodes: &[String]| {
        let before: Vec<_> = nodes.iter().map(served).collect();
        monitors.iter().chain(nodes).for_each(|name| cluster.restart(name).unwrap());
        eventually("boots, or a stop", || {
            let is_stop = |error: Error| error.to_string().contains("older than what");
            let is_stopped = cluster.run("volume list").is_err_and(is_stop);
            let have_served =
                nodes.iter().zip(&before).all(|(name, before)| served(name) > *before);
            (is_stopped || have_served).then_some(is_stopped)
        })
    };
    stop();
    let inventory = format!("{PROGRAM} node inventory cluster/config/node-$n.toml > old-$n");
    sh(&cluster, &format!("for n in $(seq 0 {}); do {inventory}; done", 2 + early));
    assert!(!start(&nodes[..3]));
    stop();
    let line = format!("{PROGRAM} monitor restore cluster/config/monitor-1.toml backup old-?");
    sh(&cluster, &format!("mkdir true; mv cluster/monitor-? true; {line}"));
    let early_boots = || nodes[3..].iter().map(served).sum::<usize>();
    let before = early_boots();
    monitors.iter().chain(&nodes[3..]).for_each(|name| cluster.restart(name).unwrap());
    eventually("a quorum", || cluster.status().ok());
    // Far longer than a node takes to boot, if it is let.
    std::thread::sleep(std::time::Duration::from_secs(5));
    assert_eq!(early_boots(), before, "a node has served under the outdated restore");
    if is_let_in_and_wiped {
        eventually("a loss", || cluster.run("node declare-lost node-0 node-1 --yes").ok());
        eventually("their boots", || (early_boots() == before + nodes[3..].len()).then_some(()));
    }
    stop();
    sh(&cluster, "rm -r cluster/monitor-?; mv true/* cluster");
    if is_let_in_and_wiped {
        nodes[3..].iter().for_each(|name| cluster.wipe(name).unwrap());
    }
    start(&nodes)
}

#[test]
fn the_true_state_can_be_put_back_though_a_node_has_reached_an_outdated_restore() {
    assert!(!true_state_stops_after_an_outdated_restore(1, false));
}

#[test]
fn or_though_nodes_of_two_failure_domains_have() {
    assert!(!true_state_stops_after_an_outdated_restore(2, false));
}

#[test]
fn if_an_operator_has_let_those_serve_it_can_once_they_have_blank_disks() {
    assert!(!true_state_stops_after_an_outdated_restore(2, true));
}

/// What `init` has made in `c`, for one monitor, and a `copy` that was taken at once.
struct Deployment(tempfile::TempDir);

impl Deployment {
    fn new(monitor: &str) -> Self {
        let this = Self(tempfile::tempdir().unwrap());
        this.run(PROGRAM, &format!("init --dir c --state-dir state --monitor {monitor}"));
        // Its port is the same for every address.
        this.run("sed", "-i /^dashboard/d c/monitors/monitor-0/monitor-0.toml");
        this.run("cp", "-a c copy");
        this
    }

    fn command(&self, program: &str, line: &str) -> Command {
        let mut command = Command::new(program);
        command.args(line.split(' ')).current_dir(&self.0);
        command
    }

    fn run(&self, program: &str, line: &str) {
        output_of(&mut self.command(program, line)).unwrap();
    }

    fn start(&self, dir: &str) -> Background {
        let line = format!("daemon monitor {dir}/monitors/monitor-0/monitor-0.toml");
        Background::start(&mut self.command(PROGRAM, &line))
    }

    fn list_from(&self, dir: &str) -> Result<String, String> {
        let mut list = self.command(PROGRAM, &format!("--cluster {dir} volume list"));
        output_of(&mut list).map_err(|error| error.to_string())
    }

    /// Waits until the monitor answers, if only to say that it has no quorum.
    fn answer_to(&self, dir: &str) -> Result<String, String> {
        eventually("the monitor", || match self.list_from(dir) {
            Err(error) if !error.contains("without a quorum") => None,
            answer => Some(answer),
        })
    }

    /// Founds the cluster from `dir`, and stops its monitor.
    fn found_from(&self, dir: &str) {
        let _monitor = self.start("c");
        let line = format!("--cluster {dir} status");
        eventually("the founding", || output_of(&mut self.command(PROGRAM, &line)).ok());
    }
}

#[test]
fn nor_does_a_copy_of_the_directory_that_has_never_been_used() {
    let deployment = Deployment::new("127.9.1.1");
    deployment.found_from("c");
    deployment.run("rm", "-r c/monitors/monitor-0/state");

    let _monitor = deployment.start("c");
    assert!(deployment.answer_to("copy").unwrap_err().contains("monitor found"));
    // Nor does it once it has been put back in the place of its original.
    deployment.run("cp", "-aT copy c");
    assert!(deployment.answer_to("c").unwrap_err().contains("monitor found"));
}

/// No bit of this differs from a first deployment, so it does found a cluster.
#[test]
fn monitors_that_were_installed_afresh_say_nothing_about_volumes() {
    let deployment = Deployment::new("127.9.1.2");
    deployment.found_from("c");
    let _monitor = deployment.start("copy");
    let said = eventually("the founding", || match deployment.list_from("copy") {
        Err(error) if !error.contains("no node has joined") => None,
        answer => Some(answer),
    });
    assert!(said.unwrap_err().contains("monitor restore"));
    for line in ["volume create a --size 1M", "volume info a", "snapshot list a"] {
        let line = format!("--cluster copy {line}");
        refused(&mut deployment.command(PROGRAM, &line), "no node has joined");
    }
}

#[test]
fn the_first_command_founds_the_cluster_though_the_directory_is_old_and_made_private() {
    let deployment = Deployment::new("127.9.1.3");
    deployment.run("chmod", "-R go-rwx c");
    deployment.run("find", "c -exec touch -d yesterday {} +");
    deployment.found_from("c");
}

#[test]
fn or_is_a_copy() {
    Deployment::new("127.9.1.4").found_from("copy");
}
