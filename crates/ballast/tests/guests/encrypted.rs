//! A node on an encrypted drive. It runs in a guest, which has a device mapper and can lose power.

use std::fs;
use std::path::Path;
use std::thread;
use std::time::Duration;

use ballast_verify::cluster::{Cluster, Options, has_namespaces};
use serde_json::Value;

use crate::machine::Machine;
use crate::raw::Raw;
use crate::{MIB, PROGRAM, assert_replicas_agree, eventually, needs, options, sh};

const DRIVE: &str = "/dev/vdb";
const JOIN: &str = "ballast join --config-dir /mnt --name vault --host vault --rack vault --address 10.0.2.15 --disk /dev/vdb";
const ENCRYPT: &str = "--encrypt --key-file /mnt/key";
const NODE: &str = "ballast daemon node /mnt/vault.toml";

/// The guest's disk of programs and files, its drive, and a network that reaches the cluster's loopback.
fn prepare(cluster: &Cluster) {
    let token = cluster.run("token node --uses 5").unwrap();
    let script = format!(
        "mkdir -p tools/bin tools/lib; cp {PROGRAM} tools/bin; cp $(ldd {PROGRAM} | grep -o '/lib/[^ ]*') tools/lib
        head -c 32 /dev/urandom >tools/key; head -c 32 /dev/urandom >tools/wrong; chmod 600 tools/key tools/wrong
        echo {} >tools/token; /sbin/mke2fs -q -t ext4 -d tools tools.img 1G; rm -r tools
        truncate -s 256M drive.img; yes confidential | head -c 1M | dd of=drive.img bs=1M seek=240 conv=notrunc
        ip tuntap add tap0 mode tap; ip address add 10.0.2.2/24 dev tap0; ip link set tap0 up
        echo 1 >/proc/sys/net/ipv4/conf/tap0/route_localnet",
        token.trim()
    );
    sh(cluster, &script);
}

fn boot(cluster: &Cluster) -> Machine {
    let devices = "-netdev tap,id=net,ifname=tap0,script=no,downscript=no -device virtio-net-pci,netdev=net,romfile= \
        -drive file=tools.img,format=raw,if=none,id=tools -device virtio-blk-pci,drive=tools \
        -drive file=drive.img,format=raw,if=none,id=drive,discard=unmap -device virtio-blk-pci,drive=drive,serial=D1";
    let mut machine = Machine::boot(cluster, devices);
    set_up(&mut machine);
    machine
}

fn set_up(machine: &mut Machine) {
    machine.run(
        "mount /dev/vda /mnt && mkdir -p /dev/shm && export PATH=/bin:/sbin:/mnt/bin \
        LD_LIBRARY_PATH=/mnt/lib DM_DISABLE_UDEV=1 BALLAST_TOKEN=$(cat /mnt/token)",
    );
}

#[track_caller]
fn refuses(machine: &mut Machine, line: &str, words: &str) {
    machine.run(&format!("! {line} 2>/said && cat /said && grep -q '{words}' /said"));
}

fn vault(cluster: &Cluster) -> Option<Value> {
    let nodes: Vec<Value> = cluster.json("node list").ok()?;
    nodes.into_iter().find(|it| it["name"] == "vault")
}

/// Until it has a copy of every group, and those agree with the others.
fn start_node(cluster: &Cluster, machine: &mut Machine) {
    machine.run(&format!("{NODE} >/log 2>&1 &"));
    eventually("the node to have every group", || {
        cluster.run("node drain node-0").ok()?;
        let groups = cluster.json::<Value>("status").ok()?["groups"].take();
        let acts = vault(cluster)?["acting"] == groups["total"];
        (acts && groups["clean"] == groups["total"]).then_some(())
    });
    machine.run("! grep formatting /log");
}

fn await_absence(cluster: &Cluster) {
    eventually("the node to be down", || vault(cluster).filter(|it| it["state"] == "down"));
}

fn has_plain_text(cluster: &Cluster, image: &Path) -> bool {
    let script = format!("grep -q -a confidential {} && echo found || [ $? = 1 ]", image.display());
    sh(cluster, &script).contains("found")
}

#[test]
fn an_encrypted_drive_outlasts_a_reboot_and_a_power_cut_and_is_left_alone_while_locked() {
    if !has_namespaces() || fs::File::options().write(true).open("/dev/net/tun").is_err() {
        return needs::skip("it needs a network of its own, with a tap device");
    }
    let cluster = &Options { nodes: 3, ..options() }.start().unwrap();
    // An emulated node is slow.
    cluster.run("config set isolation off").unwrap();
    let mut disk = Raw::open(&cluster.create_volume("disk", 4 * MIB).unwrap()).unwrap();
    let text = |round: u64| format!("confidential{round:4}").repeat(256).into_bytes();
    prepare(cluster);
    let mut machine = boot(cluster);

    refuses(&mut machine, &format!("{JOIN} {ENCRYPT}"), "holds data");
    refuses(
        &mut machine,
        &format!("{JOIN} --force --encrypt --key-file /mnt/none"),
        "cannot get a key",
    );
    machine.run("printf '#!/bin/sh\\nhead -c 32 /dev/urandom' >/fickle; chmod +x /fickle");
    refuses(&mut machine, &format!("{JOIN} --force --encrypt --key-command /fickle"), "differs");
    // A plain member that has lost its file.
    machine.run(&format!("{JOIN} --force && rm /mnt/vault.toml"));
    for force in ["", "--force"] {
        refuses(&mut machine, &format!("{JOIN} {ENCRYPT} {force}"), "joined without encryption");
    }
    let fill = |source: &str, mib: u32| {
        format!("{source} | head -c {MIB} | dd of={DRIVE} bs=1M seek={mib} conv=fsync")
    };
    let zero = |mib| fill("cat /dev/zero", mib);
    machine.run(&[zero(0), zero(255), fill("yes confidential", 240)].join(" && "));
    machine.run(&format!("{JOIN} {ENCRYPT} --force"));
    // An encrypted one that has lost its roots too. The header takes 16 MiB.
    machine.run(&format!("rm /mnt/vault.toml && {} && {}", zero(16), zero(255)));
    refuses(&mut machine, &format!("{JOIN} {ENCRYPT}"), "no store that can be read");
    machine.run(&format!("{JOIN} {ENCRYPT} --force"));
    // As if that had been cut short before its last step.
    machine.run(&format!("rm /mnt/vault.toml && {JOIN} {ENCRYPT}"));
    machine.run(&format!("{JOIN} {ENCRYPT} | grep 'had already joined'"));
    start_node(cluster, &mut machine);
    assert!(cluster.run("tree").unwrap().contains("encrypted"));
    (0..64).for_each(|at| assert_eq!(disk.write(at * 4096, &text(at)), 0));

    machine.run("kill $!; wait; sync; reboot -f");
    set_up(&mut machine);
    await_absence(cluster);
    let before = sh(cluster, "cksum drive.img");
    machine.run("mv /mnt/key /mnt/right");
    refuses(&mut machine, NODE, "stays locked.*cannot get a key");
    machine.run("cp /mnt/wrong /mnt/key");
    refuses(&mut machine, &format!("{NODE} --force"), "stays locked.*key is not this");
    refuses(&mut machine, "ballast node inventory /mnt/vault.toml", "stays locked");
    let anew = JOIN.replace("/mnt --name vault", "/elsewhere --name other");
    for options in ["--force", &format!("--force {ENCRYPT}"), "--trust-ends"] {
        refuses(&mut machine, &format!("{anew} {options}"), "encrypted drive of node number");
    }
    refuses(&mut machine, &format!("ballast node erase {DRIVE} --yes"), "still a member");
    assert_eq!(sh(cluster, "cksum drive.img"), before);
    machine.run(
        "printf '#!/bin/sh\\n[ $1 = vault ] && cat /mnt/right' >/mnt/get; chmod +x /mnt/get; \
        sed -i 's|^file = .*|command = \"/mnt/get\"|' /mnt/vault.toml; sync",
    );
    start_node(cluster, &mut machine);

    let mut last = 64;
    thread::scope(|scope| {
        let cut = scope.spawn(|| {
            thread::sleep(Duration::from_millis(300));
            drop(machine);
        });
        while !cut.is_finished() {
            last += 1;
            assert_eq!(disk.write(64 * 4096, &text(last)), 0);
        }
    });
    await_absence(cluster);
    let mut machine = boot(cluster);
    // The unit's first step unlocks the drive, so the node itself needs no key.
    machine.run(&format!("{NODE} --give-disk-to 0 && chmod -x /mnt/get"));
    start_node(cluster, &mut machine);
    assert_replicas_agree(cluster);
    (0..64).for_each(|at| disk.assert_holds(at * 4096, &text(at)));
    disk.assert_holds(64 * 4096, &text(last));
    machine.run("kill $!; wait; grep -q confidential /mnt/vault.disk");
    assert!(has_plain_text(cluster, &cluster.storage("node-1").unwrap()));
    assert!(!has_plain_text(cluster, &cluster.scratch("drive.img")));

    // The drive is pulled, and comes back under another name beneath its old mapping.
    machine.run(
        "chmod +x /mnt/get; drive=$(basename $(readlink /sys/block/vdb/device)); cd /sys/bus/virtio/drivers/virtio_blk; \
        echo $drive >unbind; echo $drive >bind; cd /; ln -sf /dev/vdc /mnt/vault.luks; [ -e /mnt/vault.disk ]",
    );
    start_node(cluster, &mut machine);

    for order in ["undrain node-0", "drain vault --wait", "remove vault"] {
        cluster.run(&format!("node {order}")).unwrap();
    }
    let try_key = "cryptsetup open --test-passphrase --key-file /mnt/right /dev/vdc";
    machine.run(&format!("wait; {try_key} && ballast node erase /dev/vdc --yes"));
    machine.run(&format!("! {try_key} && [ ! -e /mnt/vault.disk ]"));

    machine.run(&format!("{} {ENCRYPT} --force --crew 2", JOIN.replace(DRIVE, "/dev/vdc")));
    machine.run("cryptsetup close $(readlink /mnt/vault.disk); ballast daemon node /mnt/crew-*.toml >/crew 2>&1 &");
    machine.run("until grep -q starting /crew; do sleep 0.1; done");
    start_node(cluster, &mut machine);
    machine.run("grep 'runs in its crew' /log");
}
