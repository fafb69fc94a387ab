//! Live migrations under libvirt, with only the hook to help.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Command, Stdio};

use ballast_verify::cluster::{Cluster, Options, output_of};

use crate::hypervisor::*;
use crate::machine::{AWAIT_PROGRESS, GUEST, Machine};
use crate::raw::{Raw, WRITE_ZEROES, header};
use crate::{MIB, PROGRAM, eventually, noise, options, path_of, refused, sh};

const EPERM: u32 = 1;
/// Each pass writes its number to every block of 4 MiB, one at a time, and then reads them back.
const WRITE_PASSES: &str = "(n=0; until [ -e /enough ]; do n=$((n + 1)); \
    yes $(printf %07d $n) | head -c 4194304 >/data; dd if=/data of=/dev/vda bs=4k oflag=direct status=none \
    && dd if=/dev/vda bs=1M count=4 iflag=direct status=none | cmp - /data || touch /failed; \
    echo >>/passes; done) &";
const AWAIT_PASSES: &str =
    ": >/passes; until [ $(wc -l </passes) -ge 2 ]; do sleep 0.1; done; [ ! -e /failed ]";

/// The source's gateway lets go a moment after libvirt has returned.
#[track_caller]
fn arrive(cluster: &Cluster, target: &Hypervisor, gateway: &str, progress: &str) -> Machine {
    let mut machine = target.console();
    machine.run(progress);
    assert_only_on(cluster, gateway);
    machine
}

#[test]
fn a_writing_guest_migrates_there_and_back_with_only_the_hook_to_help() {
    let (cluster, [here, there]) = two_hypervisors();
    let disk = example("vhostuser");
    let mut machine = here.boot(&cluster, disk);
    machine.begin_writing();
    machine.begin_reading();

    // The target gives up as it prepares the domain.
    let fragile = disk.replace("enabled='yes' timeout='1'", "enabled='no'");
    refused(&mut here.migrate(&cluster, &there, &fragile), "would hang if the gateway restarted");
    assert_only_on(&cluster, "gateway-0");

    for (source, target, gateway) in [(&here, &there, "gateway-1"), (&there, &here, "gateway-0")] {
        output_of(&mut source.migrate(&cluster, target, disk)).unwrap();
        machine = arrive(&cluster, target, gateway, AWAIT_PROGRESS);
    }
    cluster.restart("gateway-0").unwrap();
    machine.run(AWAIT_PROGRESS);
    machine.stop_and_reboot_and_check();
}

#[test]
fn a_guest_migrates_away_from_a_dead_gateway_and_back_once_that_has_returned() {
    let (cluster, [here, there]) = two_hypervisors();
    let disk = example("vhostuser");
    let mut machine = here.boot(&cluster, disk);
    machine.run(WRITE_PASSES);
    machine.run(AWAIT_PASSES);
    cluster.kill("gateway-0").unwrap();
    output_of(&mut here.migrate(&cluster, &there, disk)).unwrap();
    // The source's word that it has departed waits for its gateway.
    assert_eq!(attachments(&cluster), ["gateway-0 writer", "gateway-1 migrating"]);
    cluster.run("volume confirm vm1").unwrap();
    arrive(&cluster, &there, "gateway-1", AWAIT_PASSES);
    cluster.restart("gateway-0").unwrap();
    eventually("the gateway", || cluster.run("vhost list").ok());
    output_of(&mut there.migrate(&cluster, &here, disk)).unwrap();
    arrive(&cluster, &here, "gateway-0", AWAIT_PASSES);
}

#[test]
fn a_guest_that_has_migrated_needs_no_monitors_for_its_first_write() {
    let (cluster, [here, there]) = two_hypervisors();
    let disk = example("protocol='nbd'");
    let _machine = here.boot(&cluster, disk);
    output_of(&mut here.migrate(&cluster, &there, disk)).unwrap();
    let mut machine = arrive(&cluster, &there, "gateway-1", "dd if=/dev/vda of=/block count=1");
    cluster.names("monitor").iter().for_each(|name| cluster.kill(name).unwrap());
    machine.run("(dd if=/block of=/dev/vda oflag=direct && touch /written) &");
    machine.run("for i in $(seq 30); do [ -e /written ] || sleep 1; done; [ -e /written ]");
}

/// It starts as one did before the hook made attachments. Any I/O error would pause it for good.
#[test]
fn a_domain_on_nbd_migrates_with_the_hook_too() {
    let (cluster, [here, there]) = two_hypervisors();
    let disk = example("protocol='nbd'");
    let mut machine = here.without_hook(|| here.boot(&cluster, disk));
    machine.run(WRITE_PASSES);
    machine.run(AWAIT_PASSES);
    assert_eq!(attachments(&cluster), [""; 0]);
    let there_and_back = [(&here, &there, "gateway-1"), (&there, &here, "gateway-0")];
    for (source, target, gateway) in there_and_back.repeat(2) {
        output_of(&mut source.migrate(&cluster, target, disk)).unwrap();
        arrive(&cluster, target, gateway, AWAIT_PASSES);
    }
}

#[test]
fn a_migration_that_would_copy_the_volume_onto_itself_fails_and_the_guest_goes_on() {
    let (cluster, [here, there]) = two_hypervisors();
    sh(&cluster, "truncate -s 1M gateway-0/local gateway-1/local");
    let local = "<disk type='file'><driver name='qemu' type='raw'/>
        <source file='/run/ballast/local'/><target dev='vdb' bus='virtio'/></disk>";
    let disks = &format!("{}{local}", example("protocol='nbd'"));
    let mut machine = here.boot(&cluster, disks);
    machine.run(WRITE_PASSES);
    machine.run(AWAIT_PASSES);
    for order in ["domstate vm1", "suspend vm1"] {
        here.run(order);
        let mut mirror = here.migrate_with(&cluster, &there, disks, "--copy-storage-all");
        refused(&mut mirror, "migration of disk vda failed");
        _ = output_of(&mut here.virsh("resume vm1"));
        machine.run(AWAIT_PASSES);
        assert_only_on(&cluster, "gateway-0");
    }
    assert!(cluster.run("events").unwrap().contains("--copy-storage-all"));

    let only_local = "--copy-storage-all --migrate-disks vdb";
    output_of(&mut here.migrate_with(&cluster, &there, disks, only_local)).unwrap();
    arrive(&cluster, &there, "gateway-1", AWAIT_PASSES);
}

#[test]
fn a_migration_copies_no_shared_volume_and_moves_a_domain_whose_disk_is_marked_shareable() {
    let (cluster, [here, there]) = two_hypervisors();
    cluster.run("volume share vm1").unwrap();
    let disk = example("protocol='nbd'");
    let mut machine = here.boot(&cluster, disk);
    machine.run(WRITE_PASSES);
    refused(&mut here.migrate_with(&cluster, &there, disk, "--copy-storage-all"), "<shareable/>");
    machine.run(AWAIT_PASSES);
    output_of(&mut here.migrate(&cluster, &there, disk)).unwrap();
    there.console().run(AWAIT_PASSES);
    there.run("destroy vm1");

    let disk = &disk.replace("</disk>", "<shareable/></disk>");
    here.boot(&cluster, disk).run(WRITE_PASSES);
    let named = "--copy-storage-all --migrate-disks vda";
    refused(&mut here.migrate_with(&cluster, &there, disk, named), "migration of disk vda failed");
    output_of(&mut here.migrate_with(&cluster, &there, disk, "--copy-storage-all")).unwrap();
    there.console().run(AWAIT_PASSES);
}

/// The test plays libvirt, since this one's QEMU neither begins a copy with zeroes nor has post-copy.
/// In both cases the source stays connected and says nothing. Only libvirt's record tells which to refuse.
#[test]
fn a_targets_write_fails_before_its_guest_has_come_and_then_waits_for_its_source_to_depart() {
    let cluster = Options { gateways: 2, ..options() }.start().unwrap();
    cluster.create_volume("vm1", MIB).unwrap();
    let disk = example("protocol='nbd'");
    let [start, stop, depart] =
        ["prepare", "stopped", "release"].map(hook_without_libvirt(&cluster, "gateway-0", disk));
    sh(&cluster, &format!("mv xml source; {start} <source"));
    let mut source = Raw::open(&cluster.uri(0, "vm1")).unwrap();
    assert_eq!(source.write(0, &noise(1, 8192)), 0);

    let hook = hook_without_libvirt(&cluster, "gateway-1", disk);
    let [migrate, prepare, started, release] =
        ["migrate", "prepare", "started", "release"].map(hook);
    let directory = cluster.scratch("libvirt/qemu/run");
    fs::create_dir_all(&directory).unwrap();
    let record = |state, phase| {
        let job = format!("<job async='migration in' phase='{phase}'/>");
        let status = format!("<domstatus pid='1' {state}>{job}</domstatus>");
        fs::write(directory.join("draft"), status).unwrap();
        fs::rename(directory.join("draft"), directory.join("vm1.xml")).unwrap();
    };
    let begin = || {
        record("state='paused' reason='migration'", "prepare");
        let steps =
            format!("{migrate} <xml >arrived; {prepare} <arrived; {started} <arrived; true");
        sh(&cluster, &format!("XDG_RUNTIME_DIR=$PWD sh -ec '{steps}'"));
        Raw::open(&cluster.uri(1, "vm1")).unwrap()
    };
    assert_eq!(begin().ask(WRITE_ZEROES, 0, 0, 8192), EPERM);
    sh(&cluster, &format!("{release} <arrived"));
    assert_eq!(begin().write(0, b"stale"), EPERM);
    sh(&cluster, &format!("{release} <arrived"));
    source.assert_holds(0, &noise(1, 8192));
    assert_eq!(source.write(4096, b"source"), 0);

    let mut target = begin();
    record("state='running' reason='post-copy'", "finish3");
    target.send(&header(WRITE_ZEROES, 0, 0, 4096));
    eventually("the report", || {
        let status = cluster.command("status").output().unwrap().stdout;
        String::from_utf8(status).unwrap().contains("volume confirm vm1").then_some(())
    });
    source.assert_holds(0, &noise(1, 8192)[..4096]);
    let departing = "<domstatus pid='2'><job async='migration out' phase='confirm3'/></domstatus>";
    fs::write(directory.join("vm1.xml"), departing).unwrap();
    sh(&cluster, &format!("XDG_RUNTIME_DIR=$PWD sh -ec '{stop} <source; {depart} <source; true'"));
    assert_eq!(target.reply(), 0);
    target.assert_holds(4096, b"source");
    source.assert_closed();
    assert_only_on(&cluster, "gateway-1");
}

/// A domain's QEMU that has opened `vm1` on the first gateway with no word from the hook.
struct Plugged(Child);

impl Plugged {
    fn into_domain(cluster: &Cluster, uuid: &str) -> Self {
        let socket = path_of(cluster, "gateway-0", "nbd_socket");
        let mut qemu = Command::new(format!("{GUEST}/qemu/qemu-system-x86_64"));
        qemu.env("QEMU_MODULE_DIR", format!("{GUEST}/qemu"));
        qemu.args("-M none -nodefaults -display none -monitor stdio -uuid".split(' ')).arg(uuid);
        qemu.args(["-drive", &format!("if=none,driver=nbd,path={socket},export=vm1")]);
        let mut qemu = Self(qemu.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap());
        // It answers only once it has its disk.
        writeln!(qemu.0.stdin.as_mut().unwrap(), "info status").unwrap();
        let mut lines = BufReader::new(qemu.0.stdout.as_mut().unwrap()).lines();
        assert!(lines.any(|it| it.unwrap().contains("VM status")));
        qemu
    }
}

impl Drop for Plugged {
    fn drop(&mut self) {
        _ = writeln!(self.0.stdin.as_mut().unwrap(), "quit");
        _ = self.0.wait();
    }
}

/// The test plays libvirt.
#[test]
fn of_two_domains_with_one_plugged_volume_only_the_first_takes_it_along() {
    let cluster = Options { gateways: 2, ..options() }.start().unwrap();
    cluster.create_volume("vm1", MIB).unwrap();
    let disk = example("protocol='nbd'");
    let depart = hook_without_libvirt(&cluster, "gateway-0", disk)("release");
    sh(&cluster, "mv xml source");
    let [announce, prepare, release] =
        ["migrate", "prepare", "release"].map(hook_without_libvirt(&cluster, "gateway-1", disk));
    let stopped = format!("{}/{UUID}.stopped", path_of(&cluster, "gateway-0", "vhost"));
    let migrate = |source: Plugged| {
        sh(&cluster, &format!("{announce} <xml >arrived && {prepare} <arrived"));
        drop(source);
        sh(&cluster, &format!("ln -s '\"Migrated\"' {stopped} && {depart} <source"));
        let outcome = attachments(&cluster);
        sh(&cluster, &format!("{release} <arrived"));
        outcome
    };
    let plug = |uuid| Plugged::into_domain(&cluster, uuid);
    let other = "00000000-0000-4000-8000-00000000beef";

    let first = plug(other);
    assert_eq!(migrate(plug(UUID)), ["gateway-1 migrating"]);

    // Nor does it help to have a note of an attachment that an operator has ended.
    let held = format!("{}/vm1~{UUID}.held", path_of(&cluster, "gateway-0", "vhost"));
    sh(&cluster, &format!("ln -s yes '{held}'"));
    assert_eq!(migrate(plug(UUID)), ["gateway-1 migrating"]);

    // That it has once been the second does not count against it.
    drop(plug(UUID));
    drop(first);
    let (first, _second) = (plug(UUID), plug(other));
    assert_eq!(migrate(first), ["gateway-1 writer"]);
}

#[test]
fn a_migration_that_is_offline_or_fails_early_lets_no_second_vm_start() {
    let (cluster, [here, there]) = two_hypervisors();
    let disk = example("vhostuser");
    here.run(&format!("define {}; start --paused vm1", here.domain(&cluster, disk)));

    let (uri, xml) = (there.uri(), there.domain(&cluster, disk));
    here.run(&format!("migrate --offline --persistent vm1 {uri} --xml {xml}"));
    assert_only_on(&cluster, "gateway-0");
    refused(&mut there.virsh("start --paused vm1"), "is attached to domain");
    assert_only_on(&cluster, "gateway-0");

    // This is all that the target hears of a migration that fails early.
    let vhost = there.dir.join("vhost");
    let hook = format!("{PROGRAM} vhost hook --dir {} -- vm1 migrate <{xml}", vhost.display());
    sh(&cluster, &hook);
    assert_only_on(&cluster, "gateway-0");
    refused(&mut there.virsh("start --paused vm1"), "is attached to domain");
    assert_only_on(&cluster, "gateway-0");
}

#[test]
fn a_start_just_after_a_migration_that_failed_early_is_never_taken_for_its_target() {
    let cluster = crate::start();
    cluster.create_volume("vm1", 64 * MIB).unwrap();
    let hook = hook_without_libvirt(&cluster, "gateway-0", example("vhostuser"));
    let (migrate, prepare) = (hook("migrate"), hook("prepare"));
    sh(&cluster, &format!("{migrate} <xml >earlier; {prepare} <xml"));
    assert_eq!(attachments(&cluster), ["gateway-0 writer"]);
    // Nor if the host's own definition came by an earlier migration.
    sh(&cluster, &format!("{migrate} <earlier; {prepare} <earlier"));
    assert_eq!(attachments(&cluster), ["gateway-0 writer"]);
    sh(&cluster, &format!("{migrate} <earlier >arrived; {prepare} <arrived"));
    assert_eq!(attachments(&cluster), ["gateway-0 migrating"]);
    let said = sh(&cluster, &format!("! {} <arrived 2>&1", hook("started")));
    assert!(said.contains("cannot read libvirt's record"), "{said}");
}

#[test]
fn a_migration_that_is_cancelled_leaves_the_volume_with_its_source() {
    let (cluster, [here, there]) = two_hypervisors();
    let disk = example("protocol='nbd'");
    let mut machine = here.boot(&cluster, disk);
    machine.run(WRITE_PASSES);
    let mut slow = here.migrate_with(&cluster, &there, disk, "--bandwidth 1").spawn().unwrap();
    let is_copying = || here.run("domjobinfo vm1").contains("Memory processed");
    eventually("the migration", || is_copying().then_some(()));
    assert_eq!(attachments(&cluster), ["gateway-0 writer", "gateway-1 migrating"]);
    machine.run(AWAIT_PASSES);
    here.run("domjobabort vm1");
    assert!(!slow.wait().unwrap().success());
    machine.run(AWAIT_PASSES);
    assert_only_on(&cluster, "gateway-0");
}

/// QEMU 7.2 can abort if such a copy's first write is refused.
#[test]
fn a_migration_with_synchronous_writes_is_refused_before_anything_is_copied() {
    let (cluster, [here, there]) = two_hypervisors();
    let disk = example("protocol='nbd'");
    output_of(&mut here.create(&cluster, disk)).unwrap();
    let options = "--copy-storage-all --copy-storage-synchronous-writes";
    refused(&mut here.migrate_with(&cluster, &there, disk, options), "migrate without");
    assert_only_on(&cluster, "gateway-0");
}

#[test]
fn a_sharer_whose_source_cannot_depart_waits_for_the_command_that_status_names() {
    let (cluster, [here, there]) = two_hypervisors();
    cluster.run("volume share vm1").unwrap();
    let disk = example("vhostuser");
    let _source = here.boot(&cluster, disk);
    cluster.terminate("gateway-0").unwrap();
    output_of(&mut here.migrate(&cluster, &there, disk)).unwrap();
    let mut machine = there.console();
    machine.run("dd if=/dev/zero of=/dev/vda bs=4k count=1 oflag=direct & true");
    let order = format!("volume confirm vm1 --holder {UUID}");
    let status = || cluster.command("status").output().unwrap().stdout;
    eventually("a warning", || String::from_utf8_lossy(&status()).contains(&order).then_some(()));
    cluster.run(&order).unwrap();
    machine.run("wait $!");
}
