//! A holder's export works until its attachment ends, and never after.

use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::thread;
use std::time::Duration;

use ballast_verify::cluster::{Cluster, Options};
use serde_json::Value;

use crate::machine::{AWAIT_PROGRESS, GUEST, Machine};
use crate::qemu::vhost_device;
use crate::raw::{AFAR, DISCONNECT, EPERM, Raw, WRITE, WRITE_ZEROES, header};
use crate::{MIB, eventually, noise, options, path_of, refused, sh};

pub fn start() -> Cluster {
    let cluster = Options { gateways: 2, ..options() }.start().unwrap();
    cluster.create_volume("disk", 256 * MIB).unwrap();
    cluster
}

pub fn attach(cluster: &Cluster, words: &str) -> String {
    let attached: Value = cluster.json(&format!("volume attach disk --holder {words}")).unwrap();
    attached["export"].as_str().unwrap().into()
}

pub fn open(cluster: &Cluster, gateway: usize, export: &str) -> Raw {
    Raw::open(&cluster.uri(gateway, export)).unwrap()
}

#[track_caller]
fn assert_shut(cluster: &Cluster, gateway: usize, export: &str, words: &str) {
    let said = sh(cluster, &format!("! qemu-img info {} 2>&1", cluster.uri(gateway, export)));
    assert!(said.contains(words), "{said}");
}

pub fn attachments(cluster: &Cluster) -> Vec<String> {
    let list: Value = cluster.json("volume list").unwrap();
    let all = list[0]["attachments"].as_array().unwrap().iter();
    all.map(|it| format!("{} {}", it["holder"], it["state"]).replace('"', "")).collect()
}

#[test]
fn a_holder_keeps_one_export_on_one_gateway_until_it_is_detached() {
    let cluster = &start();
    let export = attach(cluster, "vm");
    assert_eq!(attach(cluster, "vm"), export);
    refused(&mut cluster.command("volume attach disk --holder other"), "is attached to vm");
    let mut guest = open(cluster, 0, &export);
    assert_eq!(guest.write(0, b"mine"), 0);
    cluster.reload("gateway-0").unwrap();
    assert_eq!(guest.write(4096, b"still"), 0);
    assert_shut(cluster, 1, &export, "served only by gateway-0");
    assert!(cluster.run("volume info disk").unwrap().contains(&format!("gateway-0 as {export}")));
    let listed = sh(cluster, &format!("nbdinfo --list {}", cluster.uri(0, "")));
    assert!(listed.contains("\"disk\"") && !listed.contains('~'), "{listed}");

    let mut stranger = open(cluster, 0, "disk");
    stranger.assert_holds(0, b"mine");
    assert_eq!(stranger.write(0, b"not!"), EPERM);

    for _ in 0..2 {
        cluster.run("volume detach disk --holder vm").unwrap();
    }
    guest.assert_closed();
    assert_eq!(stranger.write(0, b"not!"), EPERM);
    let mut stranger = open(cluster, 0, "disk");
    assert_eq!(stranger.write(0, b"free"), 0);
    refused(&mut cluster.command("volume attach disk --holder vm"), "is open on gateway-0");
    assert_ne!(attach(cluster, "vm --force"), export);
    stranger.assert_closed();
    assert_shut(cluster, 0, &export, "has ended");
}

#[test]
fn a_forced_attachment_cuts_off_a_vm_on_the_same_gateway() {
    let cluster = &start();
    let old = attach(cluster, "old");
    let mut replaced = open(cluster, 0, &old);
    assert_eq!(replaced.write(0, b"old"), 0);
    let mut successor = open(cluster, 0, &attach(cluster, "new --force"));
    assert_eq!(successor.write(0, b"new"), 0);
    replaced.assert_closed();
    assert_shut(cluster, 0, &old, "has ended");
    successor.assert_holds(0, b"new");
}

#[test]
fn a_write_that_waits_at_a_paused_gateway_never_lands_after_a_forced_attachment() {
    let cluster = &start();
    let old = attach(cluster, "old");
    let mut replaced = open(cluster, 0, &old);
    assert_eq!(replaced.write(0, b"old"), 0);
    crate::takeover::pause(cluster);
    replaced.send(&[&header(crate::raw::WRITE, 0, 0, 3)[..], b"bad"].concat());
    let new = attach(cluster, "new --force");
    cluster.resume("gateway-0").unwrap();
    replaced.assert_closed();
    let mut successor = open(cluster, 1, &new);
    successor.assert_holds(0, b"old");
    assert_eq!(successor.write(0, b"new"), 0);
    assert_shut(cluster, 0, &old, "has ended");
}

#[test]
fn only_force_rolls_back_or_deletes_an_attached_volume_and_its_old_export_stays_shut() {
    let cluster = &start();
    cluster.run("snapshot create disk@empty").unwrap();
    for order in ["snapshot rollback disk@empty --yes", "volume delete disk --yes"] {
        let export = attach(cluster, "vm");
        refused(&mut cluster.command(order), "is attached to vm");
        refused(&mut cluster.command("volume rename disk other"), "is attached to vm");
        refused(&mut cluster.command("snapshot rollback disk@typo --yes --force"), "no such");
        let mut guest = open(cluster, 0, &export);
        assert_eq!(guest.write(0, b"old"), 0);
        cluster.run(&format!("{order} --force")).unwrap();
        guest.assert_closed();
        if order.contains("delete") {
            cluster.create_volume("disk", MIB).unwrap();
        }
        assert_shut(cluster, 0, &export, "has ended");
        open(cluster, 0, "disk").assert_holds(0, &[0; 3]);
    }
}

#[test]
fn the_holders_of_a_shared_volume_are_detached_one_at_a_time() {
    let cluster = &start();
    cluster.run("volume share disk").unwrap();
    let guest = |gateway, holder| open(cluster, gateway, &attach(cluster, holder));
    let [mut one, mut two, mut three] = [guest(0, "one"), guest(0, "two"), guest(1, "three")];
    assert_eq!(one.write(0, b"1"), 0);
    refused(&mut cluster.command("volume unshare disk"), "is attached to");
    cluster.run("volume detach disk --holder one").unwrap();
    one.assert_closed();
    assert_eq!((two.write(1, b"2"), three.write(2, b"3")), (0, 0));
    two.assert_holds(0, b"123");
}

#[test]
fn a_migrations_first_write_waits_until_its_source_has_closed_on_any_gateway() {
    for gateway in [0, 1] {
        let cluster = &start();
        let old = attach(cluster, "source");
        let mut source = open(cluster, 0, &old);
        assert_eq!(source.write(0, b"source"), 0);
        let mut target = open(cluster, gateway, &attach(cluster, "target --migrating"));
        target.assert_holds(0, b"source");
        assert_eq!(attachments(cluster), ["source writer", "target migrating"]);
        write_in_vain(cluster, &mut target, &noise(1, 4096));
        source.assert_holds(0, b"source");
        source.send(&header(DISCONNECT, 0, 0, 0));
        assert_eq!(target.reply(), 0);
        source.assert_closed();
        assert_shut(cluster, 0, &old, "has ended");
        assert_eq!(attachments(cluster), ["target writer"]);
    }
}

#[test]
fn zeroes_from_a_migrations_target_fail_if_its_source_goes_on_writing() {
    let cluster = &start();
    let mut source = open(cluster, 0, &attach(cluster, "source"));
    assert_eq!(source.write(0, b"kept"), 0);
    let mut target = open(cluster, 1, &attach(cluster, "target --migrating"));
    target.send(&header(WRITE_ZEROES, 0, 0, 1 << 20));
    write_until_the_target_is_refused(cluster, &mut source);
    assert_eq!(target.reply(), EPERM);
    cluster.run("volume detach disk --holder source").unwrap();
    assert_eq!(target.write(0, b"late"), EPERM);
    target.assert_holds(0, b"kept");
}

/// Sends a write, and sees that it has taken the volume from nobody a second later.
pub fn write_in_vain(cluster: &Cluster, target: &mut Raw, data: &[u8]) {
    target.send(&[&header(WRITE, 0, 0, 4096), data].concat());
    thread::sleep(Duration::from_secs(1));
    assert_eq!(attachments(cluster), ["source writer", "target migrating"]);
}

fn write_until_the_target_is_refused(cluster: &Cluster, source: &mut Raw) {
    eventually("the refusal", || {
        assert_eq!(source.write(4096, b"more"), 0);
        (attachments(cluster)[1] == "target refused").then_some(())
    });
}

#[test]
fn a_copy_of_what_an_idle_source_has_read_does_not_take_its_volume() {
    let (cluster, old) = (&start(), noise(1, 4096));
    let mut source = open(cluster, 0, &attach(cluster, "source"));
    assert_eq!(source.write(0, &old), 0);
    let mut target = open(cluster, 1, &attach(cluster, "target --migrating"));
    source.assert_holds(0, &old);
    assert_eq!(source.write(0, b"newer"), 0);
    write_in_vain(cluster, &mut target, &old);
    write_until_the_target_is_refused(cluster, &mut source);
    assert_eq!(target.reply(), EPERM);
    source.assert_holds(0, b"newer");
}

#[test]
fn a_source_that_has_written_keeps_its_volume_however_its_connection_ends() {
    for fate in ["reset", "gateway killed", "left"] {
        let (cluster, old) = (&start(), noise(1, 4096));
        let uri = cluster.uri(0, &attach(cluster, "source"));
        let mut source = Raw::open_from_afar(&uri).unwrap();
        assert_eq!(source.write(0, &old), 0);
        let mut target = open(cluster, 1, &attach(cluster, "target --migrating"));
        source.assert_holds(0, &old);
        assert_eq!(source.write(0, b"newer"), 0);
        match fate {
            "reset" => drop(source),
            "gateway killed" => {
                cluster.kill("gateway-0").unwrap();
                cluster.restart("gateway-0").unwrap();
            }
            _ => source.send(&header(DISCONNECT, 0, 0, 0)),
        }
        let reconnect = || eventually("the gateway", || Raw::open_from_afar(&uri).ok());
        let early = (fate == "gateway killed").then(reconnect);
        write_in_vain(cluster, &mut target, &old);
        let mut source = early.unwrap_or_else(reconnect);
        write_until_the_target_is_refused(cluster, &mut source);
        assert_eq!(target.reply(), EPERM);
        source.assert_holds(0, b"newer");
    }
}

#[test]
fn neither_a_sources_death_nor_a_reader_that_leaves_afterwards_frees_its_target() {
    let cluster = &start();
    let export = attach(cluster, "source");
    let mut source = open(cluster, 0, &export);
    assert_eq!(source.write(0, b"newer"), 0);
    let readers = [open(cluster, 0, "disk"), open(cluster, 0, &export)];
    let mut target = open(cluster, 1, &attach(cluster, "target --migrating"));
    drop(source);
    thread::sleep(Duration::from_millis(500));
    readers.into_iter().for_each(|mut it| it.send(&header(DISCONNECT, 0, 0, 0)));
    write_in_vain(cluster, &mut target, &noise(1, 4096));
    open(cluster, 0, &export).assert_holds(0, b"newer");
}

#[test]
fn a_backup_beside_the_source_is_not_taken_for_a_copy_to_its_target() {
    let cluster = &start();
    let _source = open(cluster, 0, &attach(cluster, "source"));
    let (bare, target) =
        (cluster.uri(0, "disk"), cluster.uri(1, &attach(cluster, "target --migrating")));
    let script = format!(
        "import nbd
backup, target = nbd.NBD(), nbd.NBD()
backup.add_meta_context('base:allocation')
backup.connect_uri('{bare}')
target.connect_uri('{target}')
backup.block_status(4096, 0, lambda *_: 0)
target.aio_zero(4096, 0)
target.poll(2000)"
    );
    sh(cluster, &format!("/usr/bin/python3 -c \"{script}\""));
    assert_eq!(attachments(cluster), ["source writer", "target migrating"]);
}

#[test]
fn a_vm_from_afar_cannot_mirror_a_bare_name_onto_itself() {
    let cluster = &start();
    cluster.trust_bare_names().unwrap();
    drop(Raw::open_from_afar(&cluster.uri(0, "disk")));
    let port = cluster.uri(0, "disk").split([':', '/']).nth(4).unwrap().to_owned();
    let script = format!(
        "import nbd, socket
def connect():
    it = nbd.NBD()
    it.set_export_name('disk')
    it.add_meta_context('base:allocation')
    it.connect_socket(socket.create_connection(('127.0.0.1', {port}), None, ('{AFAR}', 0)).detach())
    return it
reader, source = connect(), connect()
reader.block_status(4096, 0, lambda *_: 0)
source.pwrite(b'older', 0)
target = connect()
source.block_status(4096, 0, lambda *_: 0)
old = source.pread(5, 0)
source.pwrite(b'newer', 0)
try: target.pwrite(old, 0)
except nbd.Error as error: print(error.errno)
print(source.pread(5, 0).decode())"
    );
    assert_eq!(sh(cluster, &format!("/usr/bin/python3 -c \"{script}\"")).trim(), "EPERM\nnewer");
}

#[test]
fn qemu_may_not_begin_by_zeroing_a_volume_that_another_has_open_but_may_trim_it() {
    for gateway in [0, 1] {
        let cluster = &start();
        if gateway == 1 {
            cluster.run("volume share disk").unwrap();
        }
        let uri = cluster.uri(gateway, "disk");
        let qemu =
            |orders: &str| sh(cluster, &format!("qemu-io -f raw {orders} {uri} 2>&1 || true"));
        assert!(!qemu("-c 'write -zu 0 32M'").contains("failed"));
        let mut source = open(cluster, 0, "disk");
        assert_eq!(source.write(32 * MIB, b"kept"), 0);
        let said = qemu("-c 'write -zu 0 32M' -c 'write -zu 32M 32M'");
        assert_eq!(said.matches("not permitted").count(), 2, "{said}");
        source.assert_holds(32 * MIB, b"kept");
        qemu("-c 'discard 0 64M'");
        source.assert_holds(32 * MIB, &[0; 4]);
    }
}

fn nbd_device(cluster: &Cluster, gateway: usize, export: &str) -> String {
    let uri = cluster.uri(gateway, export);
    format!("-drive if=none,id=disk,format=raw,file={uri} -device virtio-blk-pci,drive=disk")
}

/// Gives `orders` to the first machine's monitor, and returns the first line that has one of `words`.
fn ask_qemu(cluster: &Cluster, orders: &str, words: &[&str]) -> String {
    let mut monitor = UnixStream::connect(cluster.scratch("first.monitor")).unwrap();
    writeln!(monitor, "{orders}").unwrap();
    let mut lines = BufReader::new(&monitor).lines().map(Result::unwrap);
    lines.find(|line| words.iter().any(|word| line.contains(word))).unwrap()
}

#[test]
fn a_guest_migrates_between_two_attachments_while_its_old_qemu_stays_connected() {
    let vhost = |cluster: &Cluster, gateway: usize, export: &str| {
        let there = path_of(cluster, &format!("gateway-{gateway}"), "vhost");
        vhost_device(cluster.run(&format!("vhost add {export} --dir {there}")).unwrap().trim())
    };
    for device in [nbd_device, vhost] {
        let cluster = &start();
        let mut source = Machine::boot(cluster, &device(cluster, 0, &attach(cluster, "source")));
        source.begin_writing();
        let devices = device(cluster, 1, &attach(cluster, "target --migrating"));
        let mut target =
            Machine::start(cluster, "second", &format!("{devices} -incoming unix:migration"));
        eventually("the target", || cluster.scratch("migration").exists().then_some(()));
        let orders =
            "migrate_set_parameter downtime-limit 2000\nmigrate unix:migration\ninfo migrate";
        let outcome = ask_qemu(cluster, orders, &["Migration status"]);
        assert!(outcome.contains("completed"), "{outcome}");
        assert_eq!(attachments(cluster), ["source writer", "target migrating"]);
        cluster.run("volume detach disk --holder source").unwrap();
        target.run(AWAIT_PROGRESS);
        assert_eq!(attachments(cluster), ["target writer"]);
        target.stop_and_reboot_and_check();
    }
}

/// With `discard=unmap`, QEMU begins by zeroing the target.
#[test]
fn qemus_mirror_of_a_volume_onto_itself_fails_and_the_guest_goes_on() {
    for discard in ["ignore", "unmap"] {
        let cluster = &start();
        let device = nbd_device(cluster, 0, &attach(cluster, "source"));
        let device = device.replace("if=none", &format!("if=none,discard={discard}"));
        let mut source = Machine::boot(cluster, &device);
        source.begin_writing();
        let target = cluster.uri(1, &attach(cluster, "target --migrating"));
        ask_qemu(
            cluster,
            &format!("drive_mirror -n -f disk {target} raw\ninfo name"),
            &["info name"],
        );
        eventually("the refusal", || (attachments(cluster)[1] == "target refused").then_some(()));
        let jobs = || ask_qemu(cluster, "info block-jobs", &["No active jobs", "Type mirror"]);
        eventually("the job to fail", || jobs().contains("No active jobs").then_some(()));
        source.run(AWAIT_PROGRESS);
        source.stop_and_reboot_and_check();
    }
}

#[test]
fn a_mistyped_detach_says_that_it_has_ended_nothing_and_who_holds_the_volume() {
    let cluster = &start();
    attach(cluster, "vm1@host1");
    let detach = |holder| cluster.run(&format!("volume detach disk --holder {holder}")).unwrap();
    assert_eq!(
        detach("vm-1@host1").trim(),
        "Nothing was ended: vm-1@host1 had no attachment of disk. It is still attached to vm1@host1."
    );
    assert_eq!(detach("vm1@host1").trim(), "Detached disk from vm1@host1.");
    let again: Value = cluster.json("volume detach disk --holder vm1@host1").unwrap();
    assert_eq!(again["ended"], false);
}

#[test]
fn attach_prints_an_option_that_qemu_takes_or_the_command_for_an_nvme_host() {
    let cluster = &start();
    let said = cluster.command("volume attach disk --holder vm").output().unwrap();
    let (export, advice) = (attach(cluster, "vm"), String::from_utf8(said.stderr).unwrap());
    assert_eq!(String::from_utf8(said.stdout).unwrap().trim(), export);
    let socket = path_of(cluster, "gateway-0", "nbd_socket");
    let option = advice.lines().last().unwrap().replace("/run/ballast/nbd.sock", &socket);
    let qemu = format!(
        "QEMU_MODULE_DIR={GUEST}/qemu {GUEST}/qemu/qemu-system-x86_64 -L {GUEST}/qemu -S -nodefaults \
         -display none -monitor stdio {option}"
    );
    assert!(sh(cluster, &format!("printf 'info block\\nquit\\n' | {qemu}")).contains(&export));

    let host: Value =
        cluster.json("volume attach disk --force --holder nqn.2027-01.test:a").unwrap();
    let name = format!("-n nqn.2027-01.local.ballast:{} ", host["export"].as_str().unwrap());
    assert!(host["connect"].as_str().unwrap().contains(&name), "{host}");
}
