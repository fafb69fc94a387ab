//! A guest that has lost its connection never comes back to a name that leads to other data.

use std::io::Write;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::Duration;

use ballast_verify::cluster::{Cluster, Error, Options};

use crate::hypervisor::{example, hook_without_libvirt};
use crate::initiator::{Entry, Host};
use crate::raw::{self, Raw, header};
use crate::reload::{configure, reload};
use crate::restart::{READ, await_log, boot};
use crate::{MIB, eventually, nvme, options, path_of, refused, sh, start};

pub const BARRED: &str = "a client that this gateway has lost may still be running";

pub fn assert_barred(cluster: &Cluster, gateway: usize) {
    let open = || Command::new("qemu-img").arg("info").arg(cluster.uri(gateway, "disk")).output();
    let answer = eventually("the gateway", || {
        let answer = String::from_utf8(open().unwrap().stderr).unwrap();
        (!answer.contains("Connection refused")).then_some(answer)
    });
    assert!(answer.contains(BARRED), "it was not barred: {answer}");
}

fn open(cluster: &Cluster) -> Raw {
    eventually("the volume", || Raw::open(&cluster.uri(0, "disk")).ok())
}

/// The volume has a snapshot `old`, which is all zeroes.
fn with_volume() -> Cluster {
    let cluster = start();
    cluster.create_volume("disk", MIB).unwrap();
    cluster.run("snapshot create disk@old").unwrap();
    cluster
}

/// It waits for the volume to close.
fn roll_back(cluster: &Cluster) {
    eventually("the rollback", || cluster.run("snapshot rollback disk@old --yes").ok());
}

fn restart(cluster: &Cluster, end: fn(&Cluster, &str) -> Result<(), Error>) {
    end(cluster, "gateway-0").unwrap();
    cluster.restart("gateway-0").unwrap();
    eventually("the gateway", || Raw::open(&cluster.uri(0, "disk@old")).ok());
}

#[test]
fn an_nbd_guest_finds_its_own_data_after_its_gateway_was_stopped_or_killed_or_else_nothing() {
    for end in [Cluster::terminate, Cluster::kill] {
        let cluster = with_volume();
        let mut guest = open(&cluster);
        assert_eq!(guest.write(0, b"mine"), 0);
        restart(&cluster, end);
        // This may be another client, so its leaving says nothing of the first.
        open(&cluster).assert_holds(0, b"mine");
        roll_back(&cluster);
        assert_barred(&cluster, 0);
        restart(&cluster, end);
        assert_barred(&cluster, 0);
        cluster.run("volume forget-guests disk").unwrap();
        open(&cluster).assert_holds(0, &[0; 4]);
    }
}

/// QEMU reconnects only when its guest next makes a request.
#[test]
fn an_nbd_guest_that_is_idle_for_long_after_a_restart_gets_no_other_data() {
    let cluster = with_volume();
    let _guest = open(&cluster);
    restart(&cluster, Cluster::terminate);
    thread::sleep(Duration::from_secs(25));
    roll_back(&cluster);
    assert_barred(&cluster, 0);
}

#[test]
fn tools_that_end_in_any_way_and_guests_that_come_through_a_reload_bar_nothing() {
    let cluster = with_volume();
    let uri = cluster.uri(0, "disk");
    let mut guests = [open(&cluster), open(&cluster)];
    for _ in 0..2 {
        reload(&cluster);
        guests.iter_mut().for_each(|guest| assert_eq!(guest.write(0, b"mine"), 0));
    }
    drop(guests);
    sh(&cluster, &format!("qemu-img info {uri} && nbdcopy {uri} null:"));
    sh(&cluster, &format!("fio --name=a --ioengine=nbd --uri={uri} --rw=randwrite --size=64k"));
    sh(&cluster, &format!("! timeout -s KILL 1 qemu-io -f raw -c 'sleep 9000' {uri}"));
    roll_back(&cluster);
    open(&cluster).assert_holds(0, &[0; 4]);
}

#[test]
fn a_client_on_another_machine_is_lost_unless_it_says_that_it_disconnects() {
    let cluster = with_volume();
    let uri = cluster.uri(0, "disk");
    for _ in 0..20 {
        Raw::open_from_afar(&uri).unwrap().send(&header(raw::DISCONNECT, 0, 0, 0));
    }
    roll_back(&cluster);
    drop(Raw::open_from_afar(&uri).unwrap());
    roll_back(&cluster);
    assert_barred(&cluster, 0);
}

#[test]
fn so_is_one_behind_a_declared_proxy_unless_it_is_ballasts_own() {
    let cluster = with_volume();
    configure(&cluster, "behind-proxy = true");
    reload(&cluster);
    cluster.run(&format!("volume export disk {}", cluster.scratch("copy").display())).unwrap();
    roll_back(&cluster);
    drop(Raw::open(&cluster.uri(0, "disk")).unwrap());
    roll_back(&cluster);
    assert_barred(&cluster, 0);
}

/// A process that has the volume open through the Unix socket, and is idle.
fn idle_process(cluster: &Cluster) -> Child {
    let socket = path_of(cluster, "gateway-0", "nbd_socket");
    idle_process_at(&format!("path={socket}"))
}

fn idle_process_at(server: &str) -> Child {
    let disk = format!("driver=nbd,{server},export=disk,reconnect-delay=5");
    let mut command = Command::new("qemu-io");
    command.args(["--image-opts", &disk]).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut process = command.spawn().unwrap();
    // Its prompt comes once it has the volume.
    std::io::Read::read_exact(process.stdout.as_mut().unwrap(), &mut [0; 8]).unwrap();
    process
}

/// It may have been a launcher or a proxy, whose VM lives on.
#[test]
fn the_end_of_the_process_that_was_lost_on_a_unix_socket_lifts_no_bar() {
    let cluster = with_volume();
    let mut process = idle_process(&cluster);
    restart(&cluster, Cluster::kill);
    roll_back(&cluster);
    assert_barred(&cluster, 0);
    process.kill().unwrap();
    process.wait().unwrap();
    assert_barred(&cluster, 0);
    cluster.run("volume forget-guests disk").unwrap();
    open(&cluster).assert_holds(0, &[0; 4]);
}

/// From its next start on, the gateway finds this file in place of the machine's boot id.
fn cover_boot_id(cluster: &Cluster, file: &str) {
    let program = cluster.scratch("rebooted");
    let script = format!(
        "#!/bin/sh\nexec unshare -m sh -c 'mount --bind {file} /proc/sys/kernel/random/boot_id && \
         exec \"$0\" \"$@\"' {} \"$@\"\n",
        cluster.program().display()
    );
    std::fs::write(&program, script).unwrap();
    sh(cluster, &format!("chmod +x {}", program.display()));
    cluster.set_program("gateway-0", &program).unwrap();
}

#[test]
fn a_new_boot_of_the_machine_lifts_a_bar_unless_a_client_was_on_another_machine() {
    let cluster = with_volume();
    // The kernel gives each reader of this file a new id.
    cover_boot_id(&cluster, "/proc/sys/kernel/random/uuid");
    for connect in [Raw::open, Raw::open_from_afar] {
        let _guest = connect(&cluster.uri(0, "disk")).unwrap();
        restart(&cluster, Cluster::kill);
        roll_back(&cluster);
    }
    assert_barred(&cluster, 0);
}

#[test]
fn a_containers_own_boot_id_lifts_no_bar() {
    let cluster = with_volume();
    let (_guest, boot) = (open(&cluster), cluster.scratch("boot_id"));
    cover_boot_id(&cluster, boot.to_str().unwrap());
    for id in ["first", "second"] {
        std::fs::write(&boot, id).unwrap();
        restart(&cluster, Cluster::kill);
        roll_back(&cluster);
        assert_barred(&cluster, 0);
    }
}

#[test]
fn a_client_of_the_bare_name_that_has_stood_beside_an_attachments_writer_never_writes() {
    let cluster = with_volume();
    let export = cluster.run("volume attach disk --holder one").unwrap();
    let early = open(&cluster);
    let mut holder = Raw::open(&cluster.uri(0, export.trim())).unwrap();
    let mut readers = [early, open(&cluster)];
    assert_eq!(holder.write(0, b"new"), 0);
    cluster.run("volume detach disk --holder one").unwrap();
    for _ in 0..2 {
        for reader in &mut readers {
            assert_ne!(reader.write(0, b"old"), 0);
            reader.assert_holds(0, b"new");
        }
        reload(&cluster);
    }
    assert_eq!(open(&cluster).write(0, b"next"), 0);
}

#[test]
fn an_nvme_host_is_lost_unless_it_shuts_its_controller_down_and_gets_no_new_volume_of_that_name() {
    let cluster = start();
    let host = nvme::export(&cluster, MIB);
    cluster.run("snapshot create disk@old").unwrap();
    let _lost = host.open().unwrap();
    restart(&cluster, Cluster::terminate);
    let (mut admin, _queue) = host.open().unwrap();
    let shut_down = Entry::fabrics(0, 0).with(44, &[0x14]).with(48, &[1, 0x40]);
    admin.ask(shut_down, &[]).unwrap();
    drop(admin);
    roll_back(&cluster);

    drop(host.open().unwrap());
    eventually("the deletion", || cluster.run("volume delete disk --yes").ok());
    let host = nvme::export(&cluster, MIB);
    assert!(host.open().is_err());
    await_log(&cluster, BARRED);
    cluster.run("volume forget-guests disk").unwrap();
    host.open().unwrap();
    refused(&mut cluster.command("volume forget-guests other"), "other");
}

#[test]
fn a_lost_guest_does_not_get_an_increment_that_was_imported_under_it() {
    let cluster = Options { gateways: 2, ..options() }.start().unwrap();
    let (base, change) = (cluster.scratch("base"), cluster.scratch("change"));
    let (base, change) = (base.display(), change.display());
    let source = cluster.create_volume("source", MIB).unwrap();
    cluster.run("snapshot create source@1").unwrap();
    assert_eq!(Raw::open(&source).unwrap().write(0, b"other"), 0);
    for line in [
        "create source@2".into(),
        format!("export source@1 {base}"),
        format!("export source@2 {change} --from source@1"),
        format!("import {base} disk"),
    ] {
        cluster.run(&format!("snapshot {line}")).unwrap();
    }
    let _guest = Raw::open(&cluster.uri(1, "disk")).unwrap();
    cluster.terminate("gateway-1").unwrap();
    cluster.run(&format!("snapshot import {change} disk")).unwrap();
    cluster.restart("gateway-1").unwrap();
    assert_barred(&cluster, 1);
}

#[test]
fn a_vhost_guest_is_kept_from_a_rollback_and_named_until_it_is_forgotten() {
    let (cluster, mut machine) = boot();
    cluster.run("snapshot create disk@old").unwrap();
    restart(&cluster, Cluster::kill);
    machine.run(READ);
    cluster.terminate("gateway-0").unwrap();
    roll_back(&cluster);
    cluster.restart("gateway-0").unwrap();
    await_log(&cluster, BARRED);
    for (command, words) in [("status", "disk on gateway-0"), ("events", "forget-guests disk")] {
        let shown =
            || String::from_utf8(cluster.command(command).output().unwrap().stdout).unwrap();
        eventually(words, || shown().contains(words).then_some(()));
    }
    drop(machine);
    assert_barred(&cluster, 0);
    cluster.run("volume forget-guests disk").unwrap();
    open(&cluster).assert_holds(0, &[0; 4]);
}

/// A process on the Unix socket, which reconnects when it next has a request.
struct Sleeper(Child);

impl Sleeper {
    /// Its gateway has lost it.
    fn lost(cluster: &Cluster) -> Self {
        let sleeper = Self(idle_process(cluster));
        restart(cluster, Cluster::terminate);
        sleeper
    }

    fn on_tcp(cluster: &Cluster) -> Self {
        let uri = cluster.uri(0, "disk");
        let port = uri.split([':', '/']).nth(4).unwrap();
        Self(idle_process_at(&format!("host=127.0.0.1,port={port}")))
    }

    /// Returns whether its write was served.
    fn wake(mut self) -> bool {
        writeln!(self.0.stdin.take().unwrap(), "write -P 88 0 4k").unwrap();
        String::from_utf8(self.0.wait_with_output().unwrap().stdout).unwrap().contains("wrote")
    }
}

#[test]
fn a_lost_process_is_refused_once_another_client_has_written_through_its_own_gateway() {
    let cluster = with_volume();
    let old = Sleeper::lost(&cluster);
    open(&cluster).assert_holds(0, &[0; 4]);
    assert!(old.wake(), "a reader replaces nobody");

    let old = Sleeper::lost(&cluster);
    let mut successor = open(&cluster);
    assert_eq!(successor.write(0, b"new"), 0);
    assert!(!old.wake());
    successor.assert_holds(0, b"new");
    assert!(Sleeper(idle_process(&cluster)).wake(), "any other process is served");
}

#[test]
fn a_shared_volumes_lost_process_is_replaced_by_a_newcomer_and_not_by_a_peer() {
    let cluster = Options { gateways: 2, ..options() }.start().unwrap();
    cluster.run("volume create disk --size 1M --shared").unwrap();
    cluster.run("snapshot create disk@old").unwrap();
    let old = Sleeper::lost(&cluster);
    let mut other = eventually("the volume", || Raw::open(&cluster.uri(1, "disk")).ok());
    assert_eq!(other.write(0, b"new"), 0);
    assert!(!old.wake());
    other.assert_holds(0, b"new");

    let peer = Sleeper::lost(&cluster);
    assert_eq!(other.write(0, b"newer"), 0);
    assert!(peer.wake());
}

#[test]
fn a_domains_start_and_end_lift_no_bar_on_another_process() {
    let cluster = with_volume();
    let disk = example("protocol='nbd'").replace("vm1", "disk");
    let hook = hook_without_libvirt(&cluster, "gateway-0", &disk);
    let old = [Sleeper(idle_process(&cluster)), Sleeper::lost(&cluster)];
    roll_back(&cluster);
    for (step, old) in ["prepare", "release"].into_iter().zip(old) {
        sh(&cluster, &format!("{} <xml", hook(step)));
        assert!(!old.wake());
        assert_eq!(open(&cluster).write(0, b"new"), 0);
    }
}

#[test]
fn a_process_that_has_read_beside_a_holder_does_not_write_by_connecting_again() {
    let cluster = with_volume();
    let export = cluster.run("volume attach disk --holder one").unwrap();
    let reader = Sleeper(idle_process(&cluster));
    assert_eq!(Raw::open(&cluster.uri(0, export.trim())).unwrap().write(0, b"new"), 0);
    cluster.run("volume detach disk --holder one").unwrap();
    restart(&cluster, Cluster::terminate);
    assert!(!reader.wake());
    open(&cluster).assert_holds(0, b"new");
    assert!(Sleeper(idle_process(&cluster)).wake());
}

#[test]
fn a_lost_process_on_tcp_is_refused_too_once_another_has_written_through_its_gateway() {
    let cluster = with_volume();
    for is_replaced in [false, true] {
        let old = Sleeper::on_tcp(&cluster);
        restart(&cluster, Cluster::kill);
        let mut other = open(&cluster);
        assert!(!is_replaced || other.write(0, b"new") == 0);
        assert_eq!(old.wake(), !is_replaced);
    }
    open(&cluster).assert_holds(0, b"new");
    assert!(Sleeper::on_tcp(&cluster).wake(), "any other process is served");
}

#[test]
fn so_is_another_machine_until_its_guests_are_forgotten() {
    let cluster = with_volume();
    cluster.trust_bare_names().unwrap();
    let from_afar = || Raw::open_from_afar(&cluster.uri(0, "disk"));
    let _old = from_afar().unwrap();
    restart(&cluster, Cluster::kill);
    let mut tool = from_afar().unwrap();
    tool.send(&header(raw::DISCONNECT, 0, 0, 0));
    tool.assert_closed();
    assert_eq!(open(&cluster).write(0, b"new"), 0);
    assert!(from_afar().is_err());
    cluster.run("volume forget-guests disk").unwrap();
    from_afar().unwrap().assert_holds(0, b"new");
}

/// It would look just like a guest that outlives two restarts of its gateway, so both need attachments.
#[test]
fn and_a_client_on_the_same_machine_as_its_successor() {
    let cluster = with_volume();
    let from_afar = |name: &str| Raw::open_from_afar(&cluster.uri(0, name.trim()));
    let attach = |holder| cluster.run(&format!("volume attach disk --force --holder {holder}"));
    let old = attach("old").unwrap();
    let _old = from_afar(&old).unwrap();
    restart(&cluster, Cluster::kill);
    assert_eq!(from_afar(&attach("new").unwrap()).unwrap().write(0, b"new"), 0);
    restart(&cluster, Cluster::kill);
    assert!(from_afar(&old).is_err());
    cluster.run("volume detach disk --holder new").unwrap();
    let mut bare = from_afar("disk").unwrap();
    assert_eq!(bare.write(0, b"old"), raw::EPERM);
    bare.assert_holds(0, b"new");
}

/// This is what the setting gives up.
#[test]
#[should_panic = "known issue k-61"]
fn but_not_under_trust_bare_names() {
    let cluster = with_volume();
    cluster.trust_bare_names().unwrap();
    let from_afar = || Raw::open_from_afar(&cluster.uri(0, "disk"));
    let _old = from_afar().unwrap();
    restart(&cluster, Cluster::kill);
    let mut successor = from_afar().unwrap();
    assert_eq!(successor.write(0, b"new"), 0);
    restart(&cluster, Cluster::kill);
    assert!(from_afar().is_err(), "known issue k-61: the old client is served");
}

#[test]
fn from_another_machine_a_bare_name_is_read_only_on_nbd_and_nvme_until_the_gateway_trusts_it() {
    let cluster = start();
    let local = nvme::export(&cluster, MIB);
    let (uri, address) = (format!("nbd://{}/disk", raw::AFAR), format!("{}:4420", raw::AFAR));
    sh(&cluster, &format!("ip address add {} dev lo", raw::AFAR));
    let ports = format!("nbd = '{}:10809'\nnvme = '{address}'", raw::AFAR);
    configure(&cluster, &format!("{ports}\nnbd-insecure = true\nnvme-insecure = true"));
    reload(&cluster);
    let host = Host { address, ..local };
    sh(&cluster, &format!("nbdinfo {uri} | grep 'is_read_only: true'"));
    await_log(&cluster, "trust-bare-names = true");
    let (_admin, mut queue) = host.open().unwrap();
    for _ in 0..2 {
        assert!(nvme::write(&mut queue, 0, &[1; 512]).is_err());
        nvme::assert_holds(&mut queue, 0, &[0; 512]);
        reload(&cluster);
    }
    cluster.trust_bare_names().unwrap();
    sh(&cluster, &format!("nbdinfo {uri} | grep 'is_read_only: false'"));
}

#[test]
fn a_process_on_tcp_gains_nothing_by_a_holders_detach_or_a_domains_start() {
    let cluster = with_volume();
    let export = cluster.run("volume attach disk --holder one").unwrap();
    let reader = Sleeper::on_tcp(&cluster);
    assert_eq!(Raw::open(&cluster.uri(0, export.trim())).unwrap().write(0, b"new"), 0);
    cluster.run("volume detach disk --holder one").unwrap();
    let old = Sleeper::on_tcp(&cluster);
    restart(&cluster, Cluster::terminate);
    assert!(!reader.wake());

    roll_back(&cluster);
    let disk = example("protocol='nbd'").replace("vm1", "disk");
    sh(
        &cluster,
        &format!("{} <xml", hook_without_libvirt(&cluster, "gateway-0", &disk)("prepare")),
    );
    assert!(!old.wake());
}

#[test]
fn a_sharer_is_replaced_by_a_newcomer_that_comes_while_its_gateway_is_dead() {
    let cluster = Options { gateways: 2, ..options() }.start().unwrap();
    cluster.run("volume create disk --size 1M --shared").unwrap();
    cluster.run("snapshot create disk@old").unwrap();
    let old = [Sleeper(idle_process(&cluster)), Sleeper::on_tcp(&cluster)];
    // This process moves to the other gateway and back, and does not replace itself.
    let _own = open(&cluster);
    cluster.kill("gateway-0").unwrap();
    let mut other = Raw::open(&cluster.uri(1, "disk")).unwrap();
    assert_eq!(other.write(0, b"new"), 0);
    restart(&cluster, |_, _| Ok(()));
    assert_eq!(old.map(Sleeper::wake), [false; 2]);
    open(&cluster).assert_holds(0, b"new");
}

#[test]
fn and_by_one_that_comes_beside_an_older_sharer() {
    let cluster = Options { gateways: 2, ..options() }.start().unwrap();
    cluster.run("volume create disk --size 1M --shared").unwrap();
    cluster.run("snapshot create disk@old").unwrap();
    let socket = path_of(&cluster, "gateway-1", "nbd_socket");
    let _peer = Raw::open(&cluster.uri(1, "disk")).unwrap();
    let old = Sleeper::lost(&cluster);
    assert!(Sleeper(idle_process_at(&format!("path={socket}"))).wake());
    assert!(!old.wake(), "the old client has written");
}

#[test]
fn and_by_an_nvme_host() {
    let cluster = start();
    let host = nvme::export(&cluster, MIB);
    cluster.run("volume share disk").unwrap();
    cluster.run("snapshot create disk@old").unwrap();
    let old = Sleeper::lost(&cluster);
    let (_admin, mut queue) = host.open().unwrap();
    nvme::write(&mut queue, 0, &[1; 4096]).unwrap();
    assert!(!old.wake());
}
