//! Two real libvirt daemons, each with the hook and a gateway of its own. The disks' XML is taken
//! from the page that operators copy it from.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::{Child, Command};

use ballast_verify::cluster::{Cluster, Options, output_of};
use serde_json::Value;

use crate::machine::{AWAIT_PROGRESS, EMULATOR, GUEST, MEMORY_KIB, Machine, initrd};
use crate::{LIMIT, MIB, PROGRAM, command, eventually, options, refused, sh};

const PAGE: &str = include_str!("../../../../docs/operating/libvirt.md");
const HOOK: &str = include_str!("../../../../packaging/libvirt/hook");

/// A libvirt daemon, in namespaces in which it has its own `/etc/libvirt` and host name, and
/// believes that it is not root. Its guests end with it.
struct Hypervisor {
    daemon: Child,
    /// Stands for `/run/ballast` too.
    dir: PathBuf,
}

/// A script that runs QEMU as `Machine` does. libvirt can ask neither for one thread, nor for memory
/// that is not a whole number of MiB.
fn emulator() -> String {
    let bytes = MEMORY_KIB << 10;
    format!(
        r#"#!/bin/sh
        for word; do
            shift
            case $word in
                tcg) word={EMULATOR} ;;
                256 | size=262144k) word={MEMORY_KIB}K ;;
                *:268435456*) word=${{word%268435456*}}{bytes}${{word#*268435456}} ;;
            esac
            set -- "$@" "$word"
        done
        QEMU_MODULE_DIR={GUEST}/qemu exec {GUEST}/qemu/qemu-system-x86_64 -L {GUEST}/qemu "$@""#
    )
}

impl Hypervisor {
    fn start(cluster: &Cluster, gateway: &str) -> Self {
        let dir = cluster.scratch(gateway);
        let script = |name: &str, text: &str| {
            fs::create_dir_all(dir.join(name).parent().unwrap()).unwrap();
            fs::write(dir.join(name), text).unwrap();
            fs::set_permissions(dir.join(name), fs::Permissions::from_mode(0o755)).unwrap();
        };
        let (home, vhost) = (dir.display(), crate::path_of(cluster, gateway, "vhost"));
        let nbd = crate::path_of(cluster, gateway, "nbd_socket");
        let hook = HOOK.replace("hook --", &format!("hook --dir {home}/vhost --"));
        script("etc/hooks/qemu.d/ballast", &hook);
        script(
            "libvirt/libvirtd.conf",
            &format!("host_uuid = \"{:032x}\"\n", rand::random::<u128>()),
        );
        script("libvirt/qemu.conf", "stdio_handler = \"file\"\n");
        script("../qemu", &emulator());
        let line = format!(
            "cd {home}; ln -s {vhost} vhost; ln -s {nbd} nbd.sock; PATH=$(dirname {PROGRAM}):$PATH:/usr/sbin
            export HOME=$PWD XDG_{{CONFIG,CACHE}}_HOME=$PWD XDG_RUNTIME_DIR=$PWD
            exec setpriv --pdeathsig KILL unshare --map-root-user --mount --uts --pid --kill-child --mount-proc \
                sh -ec 'hostname {gateway}; mount --bind etc /etc/libvirt
                    unshare --map-user=nobody --map-group=nogroup libvirtd'"
        );
        let hypervisor = Self { daemon: command(cluster, &line).spawn().unwrap(), dir };
        eventually("libvirt", || output_of(&mut hypervisor.virsh("list")).ok());
        hypervisor
    }

    fn uri(&self) -> String {
        format!("qemu+unix:///session?socket={}/libvirt/libvirt-sock", self.dir.display())
    }

    fn virsh(&self, line: &str) -> Command {
        let mut command = Command::new("virsh");
        command.args(["--connect", &self.uri(), line]);
        command
    }

    /// Writes the XML of a domain with this disk, and returns its path.
    fn domain(&self, cluster: &Cluster, disk: &str) -> String {
        let (home, initrd) = (self.dir.display(), initrd(cluster));
        let xml = format!(
            "<domain type='qemu'>
              <name>vm1</name>
              <uuid>00000000-0000-4000-8000-000000000001</uuid>
              <memory unit='MiB'>256</memory>
              <vcpu>2</vcpu>
              {}
              <os>
                <type arch='x86_64' machine='pc'>hvm</type>
                <kernel>{GUEST}/kernel</kernel>
                <initrd>{}</initrd>
                <cmdline>console=ttyS0 quiet no_timer_check</cmdline>
              </os>
              <features><acpi/></features>
              <devices>
                <emulator>{}</emulator>
                {}
                <serial type='unix'><source mode='bind' path='{home}/console'/></serial>
                <controller type='usb' model='none'/>
                <memballoon model='none'/>
              </devices>
            </domain>",
            example("<memoryBacking>"),
            initrd.display(),
            cluster.scratch("qemu").display(),
            disk.replace("/run/ballast", &home.to_string()),
        );
        fs::write(self.dir.join("vm1.xml"), xml).unwrap();
        format!("{home}/vm1.xml")
    }

    /// The command that moves the domain from here to `target`.
    fn migrate(&self, cluster: &Cluster, target: &Self, disk: &str) -> Command {
        let (xml, socket) = (target.domain(cluster, disk), target.dir.join("migration"));
        let pause = "migrate-setmaxdowntime vm1 2000";
        let (uri, socket) = (target.uri(), socket.display());
        self.virsh(&format!("{pause}; migrate --live vm1 {uri} unix://{socket} --xml {xml}"))
    }

    fn console(&self) -> Machine {
        Machine::at_console(&self.dir.join("console"))
    }
}

impl Drop for Hypervisor {
    fn drop(&mut self) {
        let _ = self.daemon.kill().and_then(|()| self.daemon.wait());
    }
}

/// The page's block of XML that has this in it.
fn example(words: &str) -> &'static str {
    let mut blocks = PAGE.split("```").filter_map(|block| block.strip_prefix("xml\n"));
    blocks.find(|block| block.contains(words)).unwrap()
}

/// Gives the line that runs a step of the hook, and writes to `xml` a domain with the disk `vm1` on the first gateway.
fn hook_without_libvirt(cluster: &Cluster) -> impl Fn(&str) -> String {
    let vhost = crate::path_of(cluster, "gateway-0", "vhost");
    let disk = example("vhostuser").replace("/run/ballast/vhost", &vhost);
    fs::write(cluster.scratch("xml"), format!("<domain><uuid>1</uuid>{disk}</domain>")).unwrap();
    move |step| format!("{PROGRAM} vhost hook --dir {vhost} -- vm1 {step}")
}

fn is_shared(cluster: &Cluster) -> bool {
    cluster.json::<Value>("volume info vm1").unwrap()["shared"] == true
}

#[track_caller]
fn assert_open_only_on(cluster: &Cluster, gateway: &str) {
    let volume: Value = cluster.json("volume info vm1").unwrap();
    let open_on = volume["open_on"].as_array().unwrap();
    assert!(volume["shared"] == false && open_on.len() == 1, "{volume}");
    assert!(open_on[0].as_str().unwrap().starts_with(gateway), "{volume}");
}

#[test]
fn a_writing_guest_migrates_there_and_back_with_only_the_hook_to_help() {
    let cluster = Options { gateways: 2, ..options() }.start().unwrap();
    cluster.create_volume("vm1", 256 * MIB).unwrap();
    let [here, there] = ["gateway-0", "gateway-1"].map(|name| Hypervisor::start(&cluster, name));
    let disk = example("vhostuser");
    output_of(
        &mut here.virsh(&format!("create --validate --paused {}", here.domain(&cluster, disk))),
    )
    .unwrap();
    let mut machine = here.console();
    output_of(&mut here.virsh("resume vm1")).unwrap();
    machine.await_success();
    machine.begin_writing();
    machine.begin_reading();

    // The target gives up as it prepares the domain.
    let fragile = disk.replace("enabled='yes' timeout='1'", "enabled='no'");
    refused(&mut here.migrate(&cluster, &there, &fragile), "would hang if the gateway restarted");
    assert_open_only_on(&cluster, "gateway-0");

    for (source, target, gateway) in [(&here, &there, "gateway-1"), (&there, &here, "gateway-0")] {
        output_of(&mut source.migrate(&cluster, target, disk)).unwrap();
        assert_open_only_on(&cluster, gateway);
        machine = target.console();
        machine.run(AWAIT_PROGRESS);
    }
    cluster.restart("gateway-0").unwrap();
    machine.run(AWAIT_PROGRESS);
    machine.stop_and_reboot_and_check();
}

#[test]
fn an_nbd_disk_that_libvirt_has_weakened_is_refused_and_the_one_on_the_page_is_not() {
    let cluster = crate::start();
    cluster.create_volume("vm1", 64 * MIB).unwrap();
    let host = Hypervisor::start(&cluster, "gateway-0");
    let disk = example("protocol='nbd'");
    let weakened = disk
        .replace(" error_policy='stop'", "")
        .replace("</source>", "<reconnect delay='600'/></source>");
    let create =
        |options, disk| host.virsh(&format!("create {options} {}", host.domain(&cluster, disk)));
    refused(&mut create("", &weakened), "libvirt before 9.2 drops <reconnect>");

    // The end of a domain undoes no sharing but a migration's.
    cluster.run("volume share vm1").unwrap();
    output_of(&mut create("--validate --paused", disk)).unwrap();
    output_of(&mut host.virsh("destroy vm1")).unwrap();
    assert_eq!(cluster.json::<Value>("volume info vm1").unwrap()["shared"], true);
}

#[test]
fn a_domain_on_nbd_migrates_with_the_hook_too() {
    let cluster = Options { gateways: 2, ..options() }.start().unwrap();
    cluster.create_volume("vm1", 64 * MIB).unwrap();
    let [here, there] = ["gateway-0", "gateway-1"].map(|name| Hypervisor::start(&cluster, name));
    let disk = example("protocol='nbd'");
    let create = format!("create --paused {}", here.domain(&cluster, disk));
    output_of(&mut here.virsh(&create)).unwrap();
    output_of(&mut here.migrate(&cluster, &there, disk)).unwrap();
    eventually("the sharing to end", || (!is_shared(&cluster)).then_some(()));
    assert_open_only_on(&cluster, "gateway-1");
}

#[test]
fn a_migration_that_is_offline_or_fails_early_lets_no_second_vm_start() {
    let cluster = Options { gateways: 2, ..options() }.start().unwrap();
    cluster.create_volume("vm1", 64 * MIB).unwrap();
    let [here, there] = ["gateway-0", "gateway-1"].map(|name| Hypervisor::start(&cluster, name));
    let disk = example("vhostuser");
    let define = format!("define {}; start --paused vm1", here.domain(&cluster, disk));
    output_of(&mut here.virsh(&define)).unwrap();

    let (uri, xml) = (there.uri(), there.domain(&cluster, disk));
    let offline = format!("migrate --offline --persistent vm1 {uri} --xml {xml}");
    output_of(&mut here.virsh(&offline)).unwrap();
    assert_open_only_on(&cluster, "gateway-0");
    // Whether QEMU then fails or waits for its disk, it does not get it.
    _ = output_of(&mut there.virsh("start --paused vm1"));
    assert_open_only_on(&cluster, "gateway-0");
    _ = output_of(&mut there.virsh("destroy vm1"));

    // This is all that the target hears of a migration that fails early.
    let vhost = there.dir.join("vhost");
    let hook = format!("{PROGRAM} vhost hook --dir {} -- vm1 migrate <{xml}", vhost.display());
    sh(&cluster, &hook);
    assert_open_only_on(&cluster, "gateway-0");
    output_of(&mut there.virsh("start --paused vm1")).unwrap_err();
    eventually("the sharing to end", || (!is_shared(&cluster)).then_some(()));
    assert_open_only_on(&cluster, "gateway-0");
}

#[test]
fn the_end_of_a_migration_outlasts_an_absent_gateway_and_absent_monitors() {
    let cluster = crate::start();
    cluster.create_volume("vm1", 64 * MIB).unwrap();
    let hook = hook_without_libvirt(&cluster);
    for absent in [vec!["gateway-0".into()], cluster.names("monitor")] {
        sh(&cluster, &format!("{} <xml >arrived; {} <arrived", hook("migrate"), hook("prepare")));
        assert!(is_shared(&cluster));
        absent.iter().for_each(|name| cluster.kill(name).unwrap());
        output_of(&mut command(&cluster, &format!("{} <arrived", hook("release")))).unwrap_err();
        absent.iter().for_each(|name| cluster.restart(name).unwrap());
        cluster.wait_healthy(LIMIT).unwrap();
        eventually("the sharing to end", || (!is_shared(&cluster)).then_some(()));
    }
}

#[test]
fn a_start_just_after_a_migration_that_failed_early_never_has_the_volume_shared() {
    let cluster = crate::start();
    cluster.create_volume("vm1", 64 * MIB).unwrap();
    let hook = hook_without_libvirt(&cluster);
    let (migrate, prepare) = (hook("migrate"), hook("prepare"));
    sh(&cluster, &format!("{migrate} <xml >earlier; {prepare} <xml"));
    assert!(!is_shared(&cluster));
    // Nor if the host's own definition came by an earlier migration.
    sh(&cluster, &format!("{migrate} <earlier; {prepare} <earlier"));
    assert!(!is_shared(&cluster));
}
