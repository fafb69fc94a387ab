//! NVMe over TCP, from Debian's kernels and `nvme-cli`.

use std::process::Command;

use ballast_verify::cluster::{Cluster, Options};

use crate::machine::{GUEST, Machine, NETWORK, NO_ERRORS};
use crate::nvme::{HOST, export, require_secrets};
use crate::raw::Raw;
use crate::reload::reload;
use crate::{MIB, eventually, options, path_of, qemu, sh, start};

const DISK: &str = "nqn.2027-01.local.ballast:disk";
const WRITE_BLOCK: &str = "yes | dd of=/dev/nvme0n1 bs=4k count=1 iflag=fullblock oflag=direct";

/// The options with which `nvme` reaches the gateway as [`HOST`].
pub fn target(cluster: &Cluster) -> String {
    let address = path_of(cluster, "gateway-0", "nvme");
    let (host, port) = address.split_once(':').unwrap();
    format!("-t tcp -a {host} -s {port} -q {HOST} -I {}", HOST.rsplit(':').next().unwrap())
}

pub fn until(condition: &str) -> String {
    format!("until {condition}; do sleep 0.1; done")
}

/// As docs/operating/nvme.md says.
fn connect(cluster: &Cluster, machine: &mut Machine) {
    machine.run(&format!(
        "/sbin/nvme connect {} -n {DISK} --reconnect-delay 1 --ctrl-loss-tmo -1 && {}",
        target(cluster),
        until("[ -e /dev/nvme0n1 ]")
    ));
}

/// A host that counts every broken connection against its requests' retries, and has the volume "disk".
/// Its kernel gets these `parameters` too.
pub fn boot_without_multipath(cluster: &Cluster, kernel: &str, parameters: &str) -> Machine {
    let line = format!("console=ttyS0 quiet no_timer_check nvme_core.multipath=N {parameters}");
    let devices = format!("{NETWORK} -kernel {GUEST}/{kernel} -append '{line}'");
    let mut machine = Machine::boot(cluster, &devices);
    machine.run("grep N /sys/module/nvme_core/parameters/multipath");
    connect(cluster, &mut machine);
    machine
}

/// Its readers go past the page cache.
fn boot_and_begin_work() -> (Cluster, Machine) {
    let cluster = qemu::cluster();
    export(&cluster, 256 * MIB);
    let mut machine = Machine::boot(&cluster, NETWORK);
    machine.attach_with(&format!(
        "/sbin/nvme connect {} -n {DISK} --reconnect-delay 1 --ctrl-loss-tmo -1 -g -G && \
         {} && ln -s nvme0n1 /dev/vda",
        target(&cluster),
        until("[ -e /dev/nvme0n1 ]")
    ));
    machine.run("[ $(cat /sys/class/nvme/nvme0/queue_count) = 3 ]");
    machine.begin_writing();
    machine.begin_reading_directly();
    (cluster, machine)
}

#[test]
fn a_guest_on_nvme_keeps_its_files_through_faults() {
    let (cluster, mut machine) = boot_and_begin_work();
    qemu::cause_faults(&cluster, &mut machine);
    machine.stop_and_reboot_and_check();
}

/// When its connection breaks, Linux fails a read-ahead itself, logs that, and reads the pages again.
/// Only that may be logged, and the reader must see no error and no wrong byte.
#[test]
fn and_so_does_one_that_reads_through_its_page_cache() {
    let (cluster, mut machine) = boot_and_begin_work();
    machine.begin_reading();
    qemu::cause_faults(&cluster, &mut machine);
    machine.stop_and_reboot_and_check_with(&only_read_aheads_failed());
}

/// A check of the kernel's log. The block layer's line about a request says whether it was a read-ahead.
/// The driver's says that the host aborted a read (0x71), or had no path for a request (0x70). If it never
/// built that command, the opcode is an earlier one's. Where the pages have buffers, those get a line too.
fn only_read_aheads_failed() -> String {
    let excused = "(I/O|transport) error, .* op 0x0:.READ. flags 0x[0-9a-f]*[89a-f][0-9a-f]{4} |\
        Cmd.0x2. @ .*sct 0x3 / sc 0x71|@ LBA .*sct 0x3 / sc 0x70|Buffer I/O error .* async page read";
    NO_ERRORS.replace("dmesg", &format!("dmesg | grep -v -E '{excused}'"))
}

#[test]
fn a_request_that_found_no_path_is_excused_only_if_it_was_a_read_ahead() {
    let passes = |opcode: &str, request: &str| {
        let log = format!(
            "nvme0c0n1: I/O Cmd({opcode}) @ LBA 29922, 256 blocks, I/O Error (sct 0x3 / sc 0x70) \n\
             recoverable transport error, dev nvme0c0n1, sector 29922 op {request} phys_seg 24 prio class 2"
        );
        let script = format!("dmesg() {{ echo '{log}'; }}; {}", only_read_aheads_failed());
        Command::new("sh").args(["-c", &script]).status().unwrap().success()
    };
    for opcode in ["0x0", "0x1", "0x2"] {
        assert!(passes(opcode, "0x0:(READ) flags 0x4080700"));
        assert!(!passes(opcode, "0x0:(READ) flags 0x4000000"));
        assert!(!passes(opcode, "0x1:(WRITE) flags 0x4008800"));
    }
}

#[test]
fn linux_discovers_authenticates_zeroes_resizes_reads_a_snapshot_and_encrypts() {
    let cluster = start();
    export(&cluster, 64 * MIB);
    cluster.create_volume("private", MIB).unwrap();
    let [ours, theirs, wrong] = [(HOST, 1), (DISK, 0), (HOST, 3)].map(|(name, hash)| {
        sh(&cluster, &format!("nvme gen-dhchap-key -m {hash} -n {name}")).trim().to_owned()
    });
    require_secrets(&cluster, &format!("{HOST} {ours} {theirs}\n"));
    let mut machine = Machine::boot(&cluster, &format!("{NETWORK} -kernel {GUEST}/kernel-6.12"));
    let target = target(&cluster);
    let connect =
        format!("/sbin/nvme connect {target} --reconnect-delay 1 --keep-alive-tmo 60 -n {DISK}");

    machine.run(&format!("/sbin/nvme discover {target} >/found; cat /found"));
    machine.run(&format!("[ \"$(awk '/^subnqn/ {{ print $2 }}' /found)\" = {DISK} ]"));
    for secrets in [String::new(), format!("-S {wrong}"), format!("-S {ours} -C {wrong}")] {
        machine.run(&format!("! {connect} {secrets}"));
    }
    machine
        .run(&format!("{connect} -S {ours} -C {theirs} -g -G && {}", until("[ -e /dev/nvme0n1 ]")));
    machine.run("dmesg -c | grep 'controller authenticated'");
    machine.run(
        "/sbin/nvme smart-log /dev/nvme0 >/dev/null && /sbin/nvme list | grep 'disk *Ballast'",
    );

    machine.run("yes | dd of=/dev/nvme0n1 bs=1M count=12 iflag=fullblock oflag=direct");
    cluster.run("snapshot create disk@1").unwrap();
    machine.run("blkdiscard -o 0 -l 4194304 /dev/nvme0n1");
    machine.run("/sbin/nvme write-zeroes /dev/nvme0n1 -s 8192 -c 8190");
    let mut nbd = Raw::open(&cluster.uri(0, "disk")).unwrap();
    nbd.assert_holds(0, &[vec![0; (8 << 20) - 512], b"y\n".repeat(1000)].concat());
    let map = sh(&cluster, &format!("nbdinfo --map {}", cluster.uri(0, "disk")));
    assert!(map.split_whitespace().take(4).eq(["0", "4194304", "3", "hole,zero"]), "{map}");

    reload(&cluster);
    cluster.run("volume resize disk --size 100M").unwrap();
    machine.run(&until(&format!("[ $(blockdev --getsize64 /dev/nvme0n1) = {} ]", 100 * MIB)));
    machine.run("yes | dd of=/dev/nvme0n1 bs=1M seek=99 count=1 iflag=fullblock oflag=direct");
    machine.run("! dmesg | grep -i reconnect");
    nbd = Raw::open(&cluster.uri(0, "disk")).unwrap();
    nbd.assert_holds(100 * MIB - 2, b"y\n");

    machine.run(&format!("{connect}@1 -S {ours} -d && {}", until("[ -e /dev/nvme1n1 ]")));
    machine.run("[ $(blockdev --getro /dev/nvme1n1) = 1 ]");
    machine.run("yes | cmp -n 12582912 /dev/nvme1n1");
    machine.run(&format!("/sbin/nvme disconnect -n {DISK}@1"));
    crate::eventually("the snapshot to close", || cluster.run("snapshot delete disk@1 --yes").ok());

    // The recipe in docs/operating/encryption.md, across a restart of the gateway.
    let luks = "DM_DISABLE_UDEV=1 /sbin/cryptsetup --batch-mode --key-file /key";
    machine.run("head -c 64 /dev/urandom >/key");
    machine.run(&format!(
        "{luks} luksFormat --sector-size 4096 --pbkdf pbkdf2 --pbkdf-force-iterations 1000 /dev/nvme0n1"
    ));
    machine.run(&format!("{luks} open --allow-discards /dev/nvme0n1 plain"));
    cluster.restart("gateway-0").unwrap();
    machine.run(
        "yes confidential | dd of=/dev/mapper/plain bs=1M count=4 iflag=fullblock oflag=direct",
    );
    machine.run("yes confidential | cmp -n 4194304 /dev/mapper/plain");
    sh(&cluster, &format!("nbdcopy {} copy; ! grep -q confidential copy", cluster.uri(0, "disk")));
    machine.run(NO_ERRORS);
}

#[test]
fn a_host_with_a_secret_that_is_refused_as_busy_waits_out_no_timeout() {
    let cluster = start();
    export(&cluster, MIB);
    let secret = sh(&cluster, &format!("nvme gen-dhchap-key -m 1 -n {HOST}")).trim().to_owned();
    require_secrets(&cluster, &format!("{HOST} {secret}\n"));
    let mut machine = Machine::boot(&cluster, &format!("{NETWORK} -kernel {GUEST}/kernel-6.12"));
    machine.run(&format!(
        "/sbin/nvme connect {} -n {DISK} -S {secret} --reconnect-delay 1 --ctrl-loss-tmo -1 \
         --keep-alive-tmo 60 && {}",
        target(&cluster),
        until("[ -e /dev/nvme0n1 ]")
    ));

    let majority = ["monitor-0", "monitor-1"];
    cluster.strike(&majority).unwrap();
    cluster.restart("gateway-0").unwrap();
    let is_refused = || cluster.log("gateway-0").contains("cannot be opened just now");
    eventually("the refusal", || is_refused().then_some(()));
    majority.iter().for_each(|name| cluster.restart(name).unwrap());
    machine.run("yes | dd of=/dev/nvme0n1 bs=4k count=1 iflag=fullblock oflag=direct");
    machine.run("! dmesg | grep 'nvme.*timeout'");
    machine.run(NO_ERRORS);
}

#[test]
fn linux_shows_that_it_is_alive_after_each_newcomer_and_is_never_disconnected() {
    let cluster = start();
    export(&cluster, MIB);
    for kernel in ["kernel", "kernel-6.12"] {
        let mut machine = Machine::boot(&cluster, &format!("{NETWORK} -kernel {GUEST}/{kernel}"));
        connect(&cluster, &mut machine);
        for _ in 0..5 {
            let mut other = Raw::open(&cluster.uri(0, "disk")).unwrap();
            assert_eq!(other.write(0, b"n"), 0);
            machine.run(WRITE_BLOCK);
            other.assert_holds(0, b"y");
        }
        machine.run("! dmesg | grep -i -E 'reconnecting|nvme0.*(timeout|error)'");
    }
}

/// Linux gives up after six timeouts. Here each is 3 s, and not the usual 30.
#[test]
fn a_host_without_multipath_waits_out_a_stall_of_many_timeouts() {
    let cluster = Options { nodes: 3, ..options() }.start().unwrap();
    export(&cluster, MIB);
    let mut machine = boot_without_multipath(&cluster, "kernel", "nvme_core.io_timeout=3");
    machine.run(WRITE_BLOCK);
    let nodes = cluster.names("node");
    for request in [WRITE_BLOCK, "dd if=/dev/nvme0n1 of=/dev/null bs=4k count=1 iflag=direct"] {
        nodes.iter().for_each(|node| cluster.pause(node).unwrap());
        machine.run(&format!("({request} || touch /failed) & sleep 35"));
        nodes.iter().for_each(|node| cluster.resume(node).unwrap());
        machine.run("wait; dmesg -c | grep 'nvme0.*timeout' && [ ! -e /failed ]");
    }
}
