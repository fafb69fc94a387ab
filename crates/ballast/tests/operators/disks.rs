//! Which disks are formatted, written to, or given to a daemon, and which never are.

use std::fs;

use ballast_verify::cluster::{Cluster, Options};

use crate::needs::skip;
use crate::{LIMIT, MIB, PROGRAM, command, config_of, eventually, io, options, refused, sh, start};

/// Runs a script in which `ballast` is for this cluster, and `join` for a machine named `h`.
#[track_caller]
fn script(cluster: &Cluster, lines: &str) {
    let (dir, limit) = (cluster.dir().display(), LIMIT.as_secs());
    let prelude = format!(
        r#"ballast() {{ timeout {limit} {PROGRAM} --cluster {dir} "$@"; }}
        join() {{ ballast join $(ballast token node) --config-dir etc --host h --address 127.77.1.1 --sparse "$@"; }}
        refused() {{ local words=$1; shift; if "$@" 2>said; then return 1; fi; cat said; grep -q -e "$words" said; }}
        soon() {{ for _ in $(seq {limit}0); do "$@" && return; sleep 0.1; done; false; }}"#
    );
    sh(cluster, &format!("{prelude}\n{lines}"));
}

fn disk_of(cluster: &Cluster, node: &str) -> String {
    cluster.process(node).unwrap().disk.unwrap().display().to_string()
}

#[test]
fn force_erases_no_disk_of_a_member_and_up_abandons_none() {
    let cluster = start();
    let uri = cluster.create_volume("disk", 16 * MIB).unwrap();
    io(&uri, "write -P 3 0 16M");
    let (zero, one) = (disk_of(&cluster, "node-0"), disk_of(&cluster, "node-1"));
    cluster.kill("node-0").unwrap();
    cluster.kill("node-1").unwrap();
    let (config, dir) = (config_of(&cluster, "node-0"), cluster.dir().display());
    script(
        &cluster,
        &format!(
            r#"cp --sparse=always {one} before
            refused "another node's data" join --disk {one} --force
            refused "another node's data" ballast node add --disk {one} --force
            mv {zero} aside; mv {one} {zero}
            refused "another node's data" ballast daemon node {} --force
            mv {zero} {one}; mv aside {zero}
            cmp before {one}"#,
            config.display()
        ),
    );
    cluster.down().unwrap();
    script(
        &cluster,
        &format!(
            r#"truncate -s 256M new
            refused 'node-0 has its data on' ballast up --dir {dir} --disk new --force
            # Its name now leads to somebody else's drive.
            mv {zero} aside; echo precious >{zero}; truncate -s 256M {zero}
            timeout {} {PROGRAM} up --dir {dir} --force 2>said & up=$!
            soon test -e {dir}/cluster.json
            soon grep -q 'node-0: .*foreign data' said && left=alone
            kill $up; wait $up
            [ "$left" ] && mv aside {zero}"#,
            2 * LIMIT.as_secs()
        ),
    );
    cluster.up().unwrap();
    io(&uri, "read -P 3 0 16M");
}

#[test]
fn a_node_writes_nothing_to_a_disk_that_has_been_put_to_another_use() {
    let cluster = Options { disk_size: 256 * MIB, ..options() }.start().unwrap();
    cluster.run("node drain node-3 --wait").unwrap();
    cluster.run("node remove node-3").unwrap();
    eventually("its end", || (!cluster.is_alive("node-3").unwrap()).then_some(()));
    cluster.kill("node-0").unwrap();
    let daemon = |node| {
        let (limit, config) = (LIMIT.as_secs(), config_of(&cluster, node));
        command(&cluster, &format!("timeout {limit} {PROGRAM} daemon node {}", config.display()))
    };

    // The removed node's disk is used raw, and nothing on it says so.
    let disk = disk_of(&cluster, "node-3");
    sh(&cluster, &format!("yes | dd of={disk} bs=1M seek=1 count=64 iflag=fullblock conv=notrunc"));
    let before = fs::read(&disk).unwrap();
    assert!(daemon("node-3").status().unwrap().success());
    assert!(fs::read(&disk).unwrap() == before);

    // The stopped node's gets marks that leave a root in place.
    let disk = disk_of(&cluster, "node-0");
    sh(&cluster, &format!("cp --sparse=always {disk} store"));
    for (reuse, words) in [
        (r"printf '\125\252' | dd bs=1 seek=510 conv=notrunc 1<>", "a partition table"),
        ("mkswap", "swap space"),
        ("mkswap --pagesize 65536", "swap space"),
        ("printf LABELONE | dd bs=512 seek=1 conv=notrunc,sync 1<>", "LVM"),
    ] {
        sh(&cluster, &format!("cp --sparse=always store {disk}; {reuse} {disk}"));
        let before = fs::read(&disk).unwrap();
        refused(&mut daemon("node-0"), words);
        assert!(fs::read(&disk).unwrap() == before);
    }
}

#[test]
fn a_disk_that_is_blank_only_at_its_ends_is_taken_only_by_order() {
    script(
        &start(),
        r#"truncate -s 256M a b c
        printf precious | dd of=a bs=1 seek=104857605 conv=notrunc; cp a before
        dd if=/dev/zero of=b bs=1M count=20 seek=100 conv=notrunc
        refused 'holds data at byte 104857605' join --disk a --dry-run
        refused 'holds data' ballast node add --disk a
        refused 'holds data' join --disk a --disk b --disk c
        cmp a before; test -e etc/h-b.toml -a -e etc/h-c.toml -a ! -e etc/h-a.pem
        join --disk a --trust-ends --dry-run | grep 'would join'
        join --disk a --force | grep 'has joined'
        join --disk a | grep 'had already joined'"#,
    );
}

#[test]
fn a_dry_run_is_refused_as_its_join_would_be_and_uses_nothing_up() {
    script(
        &start(),
        r#"truncate -s 256M a b
        refused 'already exists' join --disk a --name node-0 --dry-run
        mkdir other; truncate -s 256M other/a
        refused 'two disks would be named h-a' join --disk a --disk other/a --dry-run
        token=$(ballast token node --uses 1)
        once() { ballast join $token --config-dir etc --host h --address 127.77.1.1 --sparse "$@"; }
        refused 'used up' once --disk a --disk b --dry-run; grep 'h-a would join' said
        test ! -e etc
        once --disk a | grep 'has joined'
        once --disk a --dry-run | grep 'had already joined'
        refused 'used up' once --disk b --dry-run"#,
    );
}

#[test]
fn a_removed_nodes_disk_joins_again_only_by_force() {
    script(
        &start(),
        &format!(
            r#"truncate -s 256M a
            run() {{ timeout {} {PROGRAM} daemon node etc/h-a.toml 2>>log & node=$!; }}
            trap 'kill $node' EXIT
            is_up() {{ ballast node list | grep h-a | grep -q ' up '; }}
            join --disk a; run; soon is_up
            ballast node drain h --wait; ballast node remove h; wait $node
            refused 'h-a has been removed' join --disk a
            join --disk a --force --dry-run | grep 'would join'
            join --disk a --force | grep 'has joined'
            run; soon is_up
            ballast node drain h --wait; ballast node remove h; wait $node
            trap - EXIT
            ballast node add --disk a --force"#,
            LIMIT.as_secs()
        ),
    );
}

#[test]
fn a_join_that_never_saved_its_certificate_is_finished_with_any_token() {
    script(
        &start(),
        r#"truncate -s 256M a
        mkdir -p etc/h-a.pem
        refused 'cannot write' join --disk a
        rmdir etc/h-a.pem
        ballast credential withdraw-tokens
        join --disk a | grep 'has joined'
        [ "$(ls etc | xargs)" = 'h-a.disk h-a.pem h-a.toml' ]"#,
    );
}

/// Two loop devices, in a `/dev` of their own. Only the machine's root can make them.
#[test]
fn a_node_keeps_to_its_drive_when_the_kernels_names_change_places() {
    let cluster = start();
    if !command(&cluster, "test -w /dev/loop-control").status().unwrap().success() {
        return skip("it needs loop devices");
    }
    let lines = r#"truncate -s 256M ours theirs
        echo precious | dd of=theirs bs=1M seek=1 conv=notrunc; cp theirs before
        # Each lasts for as long as this shell has it open.
        ours=$(losetup -f --show ours); exec 8<$ours; losetup -d $ours
        theirs=$(losetup -f --show theirs); exec 9<$theirs; losetup -d $theirs
        ours=$(stat -c '0x%t 0x%T' $ours) theirs=$(stat -c '0x%t 0x%T' $theirs)
        mkdir dev; mount -t tmpfs tmpfs dev; cp -a /dev/{null,zero,urandom} dev
        mkdir -p dev/shm dev/disk/by-id; mount --bind /dev/shm dev/shm; mount --rbind dev /dev
        boot() { rm -f /dev/sd?; mknod /dev/$1 b $ours; mknod /dev/$2 b $theirs; ln -sf ../../$1 /dev/disk/by-id/OURS; }

        boot sdb sdc
        join --name n --disk /dev/sdb
        [ $(readlink etc/n.disk) = /dev/disk/by-id/OURS ]
        # Not every drive has such a name.
        ln -sf /dev/sdb etc/n.disk
        boot sdc sdb
        refused 'not the drive that this node was given' ballast daemon node etc/n.toml
        refused 'not the drive that this node was given' ballast daemon node etc/n.toml --give-disk-to 7
        [ $(stat -c %u /dev/sdb) = 0 ]; cmp theirs before

        # Its own drive is its own even when it has been zeroed.
        boot sdb sdc
        dd if=/dev/zero of=/dev/sdb bs=1M count=1 conv=fsync
        ballast daemon node etc/n.toml --give-disk-to 7
        [ $(stat -c %u /dev/sdb) = 7 ]
        $RUN daemon node etc/n.toml 2>log & node=$!
        trap 'kill $node; wait $node' EXIT
        soon grep -q 'store opened' log"#;
    fs::write(cluster.scratch("lines"), lines.replace("$RUN", PROGRAM)).unwrap();
    script(&cluster, "export -f ballast join refused soon; unshare --mount bash -e lines");
}

#[test]
fn a_node_of_up_rejoins_unbidden_on_a_new_device_of_zeroes_and_on_no_other() {
    let cluster = start();
    if !command(&cluster, "test -w /dev/loop-control").status().unwrap().success() {
        return skip("it needs loop devices");
    }
    let uri = cluster.create_volume("disk", 16 * MIB).unwrap();
    io(&uri, "write -P 3 0 16M");
    cluster.kill("node-0").unwrap();
    let (disk, config) = (disk_of(&cluster, "node-0"), config_of(&cluster, "node-0"));
    let (config, limit) = (config.display(), LIMIT.as_secs());
    script(
        &cluster,
        &format!(
            r#"truncate -s 256M new
            echo precious | dd of=new bs=1M seek=200 conv=notrunc; cp new before
            device=$(losetup -f --show new); exec 8<$device; losetup -d $device
            ln -sf $device {disk}
            refused 'not the drive that this node was given' ballast daemon node {config}
            cmp new before

            dd if=/dev/zero of=$device bs=1M seek=200 count=1 conv=fsync
            timeout {limit} {PROGRAM} daemon node {config} & node=$!
            trap 'kill $node; wait $node' EXIT
            is_back() {{ ballast node explain node-0 | grep -q $device; }}
            soon is_back
            ballast status --wait"#
        ),
    );
    io(&uri, "read -P 3 0 16M");
}

/// The machine's only drive is a loop device, in a `/sys/block` of the test's own.
#[test]
fn all_disks_leaves_a_drive_that_is_open_without_a_lock() {
    let cluster = start();
    if !command(&cluster, "test -w /dev/loop-control").status().unwrap().success() {
        return skip("it needs loop devices");
    }
    let lines = r#"truncate -s 256M blank
        device=$(losetup -f --show blank); trap 'losetup -d $device' EXIT
        mount -t tmpfs tmpfs /sys/block
        drive=/sys/block/$(basename $device); mkdir -p $drive/device; echo 524288 >$drive/size
        exec 8<$device
        refused 'is in use' join --all-disks --dry-run 8<&-
        exec 8<&-
        join --all-disks --dry-run | grep 'would join'
        printf precious | dd of=$device bs=1M seek=100 conv=fsync
        refused 'left alone: .*holds data' join --all-disks"#;
    fs::write(cluster.scratch("lines"), lines).unwrap();
    script(&cluster, "export -f ballast join refused; unshare --mount bash -e lines");
}

/// Nothing on the disk says that it is no longer the node's.
#[test]
fn a_node_that_was_down_at_its_removal_writes_nothing_to_a_disk_that_is_used_raw() {
    let cluster = Options { disk_size: 256 * MIB, ..options() }.start().unwrap();
    cluster.run("node drain node-3 --wait").unwrap();
    cluster.kill("node-3").unwrap();
    cluster.run("node remove node-3").unwrap();
    let (disk, config) = (disk_of(&cluster, "node-3"), config_of(&cluster, "node-3"));
    sh(&cluster, &format!("yes | dd of={disk} bs=1M seek=1 count=64 iflag=fullblock conv=notrunc"));
    let before = fs::read(&disk).unwrap();
    let is_unchanged = || fs::read(&disk).unwrap() == before;

    let monitors = ["monitor-0", "monitor-1", "monitor-2"];
    monitors.iter().for_each(|name| cluster.kill(name).unwrap());
    let start = format!("ballast daemon node {}", config.display());
    script(
        &cluster,
        &format!("timeout 2 {PROGRAM} daemon node {} || [ $? = 124 ]", config.display()),
    );
    assert!(is_unchanged(), "it wrote to the disk while it could ask nobody");
    monitors.iter().for_each(|name| cluster.restart(name).unwrap());
    script(&cluster, &start);
    assert!(is_unchanged(), "it wrote to the disk");
}
