//! Real libvirt daemons, each with the hook and a gateway of its own. The disks' XML is taken
//! from the page that operators copy it from.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::{Child, Command};

use ballast_verify::cluster::{Cluster, Options, output_of};
use serde_json::Value;

use crate::machine::{EMULATOR, GUEST, MEMORY_KIB, Machine, initrd};
use crate::{MIB, PROGRAM, command, eventually, options};

pub const UUID: &str = "00000000-0000-4000-8000-000000000001";
const PAGE: &str = include_str!("../../../../docs/operating/libvirt.md");
const HOOK: &str = include_str!("../../../../packaging/libvirt/hook");

/// A libvirt daemon, in namespaces in which it has its own `/etc/libvirt` and host name, and
/// believes that it is not root. Its guests end with it.
pub struct Hypervisor {
    daemon: Child,
    /// Stands for `/run/ballast` too.
    pub dir: PathBuf,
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
    pub fn start(cluster: &Cluster, gateway: &str) -> Self {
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

    pub fn uri(&self) -> String {
        format!("qemu+unix:///session?socket={}/libvirt/libvirt-sock", self.dir.display())
    }

    pub fn virsh(&self, line: &str) -> Command {
        let mut command = Command::new("virsh");
        command.args(["--connect", &self.uri(), line]);
        command
    }

    /// Writes the XML of a domain with this disk, and returns its path.
    pub fn domain(&self, cluster: &Cluster, disk: &str) -> String {
        let (home, initrd) = (self.dir.display(), initrd(cluster));
        let xml = format!(
            "<domain type='qemu'>
              <name>vm1</name>
              <uuid>{UUID}</uuid>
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
            self.localize(disk),
        );
        fs::write(self.dir.join("vm1.xml"), xml).unwrap();
        format!("{home}/vm1.xml")
    }

    /// Puts this machine's paths in a disk's XML.
    pub fn localize(&self, disk: &str) -> String {
        disk.replace("/run/ballast", self.dir.to_str().unwrap())
    }

    /// Gives orders that must succeed.
    #[track_caller]
    pub fn run(&self, line: &str) -> String {
        output_of(&mut self.virsh(line)).unwrap()
    }

    /// The command that makes a domain with this disk, whose guest has yet to run.
    pub fn create(&self, cluster: &Cluster, disk: &str) -> Command {
        self.virsh(&format!("create --validate --paused {}", self.domain(cluster, disk)))
    }

    pub fn boot(&self, cluster: &Cluster, disk: &str) -> Machine {
        output_of(&mut self.create(cluster, disk)).unwrap();
        let mut machine = self.console();
        self.run("resume vm1");
        machine.await_success();
        machine
    }

    /// Runs `work` as on a machine that has no hook.
    pub fn without_hook<T>(&self, work: impl FnOnce() -> T) -> T {
        let hook = self.dir.join("etc/hooks/qemu.d/ballast");
        let text = fs::read(&hook).unwrap();
        fs::write(&hook, "#!/bin/sh\ncat >/dev/null\n").unwrap();
        let result = work();
        fs::write(&hook, text).unwrap();
        result
    }

    /// The command that moves the domain from here to `target`.
    pub fn migrate(&self, cluster: &Cluster, target: &Self, disk: &str) -> Command {
        self.migrate_with(cluster, target, disk, "")
    }

    pub fn migrate_with(&self, cluster: &Cluster, to: &Self, disk: &str, options: &str) -> Command {
        let (uri, xml) = (to.uri(), to.domain(cluster, disk));
        let pause = "migrate-setmaxdowntime vm1 2000";
        self.virsh(&format!(
            "{pause}; migrate --live vm1 {uri} tcp://127.0.0.1 --xml {xml} {options}"
        ))
    }

    pub fn console(&self) -> Machine {
        Machine::at_console(&self.dir.join("console"))
    }
}

impl Drop for Hypervisor {
    fn drop(&mut self) {
        let _ = self.daemon.kill().and_then(|()| self.daemon.wait());
    }
}

/// The page's block of XML that has this in it.
pub fn example(words: &str) -> &'static str {
    let mut blocks = PAGE.split("```").filter_map(|block| block.strip_prefix("xml\n"));
    blocks.find(|block| block.contains(words)).unwrap()
}

/// A cluster with the volume `vm1`, and a hypervisor on each of its two gateways.
pub fn two_hypervisors() -> (Cluster, [Hypervisor; 2]) {
    let cluster = Options { gateways: 2, ..options() }.start().unwrap();
    cluster.create_volume("vm1", 256 * MIB).unwrap();
    let both = ["gateway-0", "gateway-1"].map(|name| Hypervisor::start(&cluster, name));
    (cluster, both)
}

/// Gives the line that runs a step of a gateway's hook on the file `xml`, whose domain has this disk.
pub fn hook_without_libvirt(
    cluster: &Cluster,
    gateway: &str,
    disk: &str,
) -> impl Fn(&str) -> String + use<> {
    let [vhost, nbd] = ["vhost", "nbd_socket"].map(|it| crate::path_of(cluster, gateway, it));
    let disk = disk.replace("/run/ballast/vhost", &vhost).replace("/run/ballast/nbd.sock", &nbd);
    let xml = format!("<domain><uuid>{UUID}</uuid>{disk}</domain>");
    fs::write(cluster.scratch("xml"), xml).unwrap();
    move |step| format!("{PROGRAM} vhost hook --dir {vhost} -- vm1 {step}")
}

/// Each attachment of `vm1` as its gateway and state, which must all be the domain's.
pub fn attachments(cluster: &Cluster) -> Vec<String> {
    let volume: Value = cluster.json("volume info vm1").unwrap();
    let describe = |it: &Value| {
        assert_eq!(it["holder"], UUID);
        format!("{} {}", it["gateway"].as_str().unwrap(), it["state"].as_str().unwrap())
    };
    volume["attachments"].as_array().unwrap().iter().map(describe).collect()
}

/// The volume is the domain's on this gateway, and no other has it open.
#[track_caller]
pub fn assert_only_on(cluster: &Cluster, gateway: &str) {
    assert_eq!(attachments(cluster), [format!("{gateway} writer")]);
    let volume: Value = cluster.json("volume info vm1").unwrap();
    let open_on = volume["open_on"].as_array().unwrap();
    assert!(volume["shared"] == false && open_on.len() == 1, "{volume}");
    assert!(open_on[0].as_str().unwrap().starts_with(gateway), "{volume}");
}
