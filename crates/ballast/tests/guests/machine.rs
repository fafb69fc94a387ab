//! Debian's kernel under QEMU, with a shell on its console.

use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};

use ballast_verify::cluster::Cluster;

use crate::{LIMIT, command, eventually, sh};

/// Made by `scripts/fetch-guest`.
pub const GUEST: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/guest");
const INIT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../ballast/tests/guests/init.sh");
/// Not a multiple of 256 KiB. With one, QEMU 7.2 misses some of an emulated processor's writes
/// during a migration, and the guest crashes afterwards, whatever its disk is.
pub const MEMORY_KIB: u64 = 262152;
/// The processors take turns. With a thread each, one can run code that the other has just patched
/// away, and Linux then panics as it boots.
pub const EMULATOR: &str = "tcg,thread=single";

/// Two writers make, replace and sync files of many sizes until `/enough` appears. The sums are of
/// the data in memory, before the disk has seen it.
pub const WRITE_FILES: &str = "for w in a b; do (mkdir -p /mnt/$w; i=0; until [ -e /enough ]; do \
    i=$((i + 1)); f=/mnt/$w/$((i % 40)); head -c $((i * 37937 % 900000)) /dev/urandom >/$w; \
    echo \"$(md5sum </$w | cut -c-32)  $f\" >$f.sum; dd if=/$w of=$f bs=64k conv=fsync status=none \
    || touch /failed; echo >>/progress; done) & done";
pub const AWAIT_PROGRESS: &str =
    ": >/progress; until [ $(wc -l </progress) -ge 15 ]; do sleep 0.1; done";
pub const AWAIT_REQUEST: &str = "until grep -q '[1-9]' /sys/block/vda/inflight; do sleep 0.1; done";
const STOP_WRITING: &str = "touch /enough; wait; [ ! -e /failed ] && fstrim /mnt && umount /mnt";
pub const NO_ERRORS: &str =
    "! dmesg | grep -i -E 'I/O error|transport error|EXT4-fs error|is not a head'";
const CHECK_FILES: &str = "/sbin/e2fsck -fn /dev/vda && mount /dev/vda /mnt && \
    [ $(cat /mnt/*/*.sum | md5sum -c | grep -c OK$) = $(ls /mnt/*/*.sum | wc -l) ]";

/// A card through which the guest reaches this machine's loopback addresses.
pub const NETWORK: &str = "-netdev user,id=net,ipv6=off -device virtio-net-pci,netdev=net,romfile=";

/// Packs the guest's root file system, unless that has been done.
pub fn initrd(cluster: &Cluster) -> PathBuf {
    assert!(Path::new(GUEST).join("kernel").exists(), "run scripts/install-test-tools first");
    let pack = "find . | bin/busybox cpio -o -H newc >../initrd";
    sh(
        cluster,
        &format!(
            "[ -e initrd ] || {{ cp -r {GUEST}/root .; cp {INIT} root/init; cd root; {pack}; }}"
        ),
    );
    cluster.scratch("initrd")
}

/// Gives an order, which may be empty, to the QEMU of this name. Says whether its guest is running then.
pub fn runs_after(cluster: &Cluster, name: &str, order: &str) -> bool {
    UnixStream::connect(cluster.scratch(&format!("{name}.monitor"))).is_ok_and(|mut monitor| {
        writeln!(monitor, "{order}\ninfo status").unwrap();
        let mut lines = BufReader::new(monitor).lines().map(Result::unwrap);
        lines.find(|line| line.contains("VM status")).unwrap().contains("running")
    })
}

pub struct Machine {
    /// Nothing if libvirt runs it.
    qemu: Option<Child>,
    /// A command that makes `/dev/vda` appear after each boot.
    attach: String,
    console: BufReader<UnixStream>,
}

impl Machine {
    pub fn start(cluster: &Cluster, name: &str, devices: &str) -> Self {
        Self::start_with_memory(cluster, name, MEMORY_KIB, devices)
    }

    pub fn start_with_memory(cluster: &Cluster, name: &str, kib: u64, devices: &str) -> Self {
        initrd(cluster);
        let qemu = format!(
            "rm -f {name}.console; QEMU_MODULE_DIR={GUEST}/qemu exec setpriv --pdeathsig KILL {GUEST}/qemu/qemu-system-x86_64 \
             -L {GUEST}/qemu -nodefaults -display none -accel {EMULATOR} -smp 2 -m {kib}K \
             -object memory-backend-memfd,id=memory,size={kib}K,share=on -machine memory-backend=memory \
             -kernel {GUEST}/kernel -initrd initrd -append 'console=ttyS0 quiet no_timer_check' \
             -serial unix:{name}.console,server=on -monitor unix:{name}.monitor,server=on,wait=off {devices}"
        );
        let qemu = command(cluster, &qemu).stdin(Stdio::null()).spawn().unwrap();
        let console = cluster.scratch(&format!("{name}.console"));
        let mut machine = Self::at_console(&console);
        machine.qemu = Some(qemu);
        machine
    }

    /// A machine that something else has started.
    pub fn at_console(console: &Path) -> Self {
        let console = eventually("QEMU", || UnixStream::connect(console).ok());
        console.set_read_timeout(Some(2 * LIMIT)).unwrap();
        Self { qemu: None, attach: "true".into(), console: BufReader::new(console) }
    }

    /// Runs `line` now, and after each reboot.
    pub fn attach_with(&mut self, line: &str) {
        self.run(line);
        self.attach = line.to_owned();
    }

    pub fn boot(cluster: &Cluster, devices: &str) -> Self {
        let mut machine = Self::start(cluster, "first", devices);
        machine.await_success();
        machine
    }

    #[track_caller]
    pub fn run(&mut self, line: &str) {
        assert!(self.succeeds(line));
    }

    pub fn succeeds(&mut self, line: &str) -> bool {
        println!("guest# {line}");
        writeln!(self.console.get_mut(), "{line}").unwrap();
        self.await_status() == "0"
    }

    #[track_caller]
    pub fn await_success(&mut self) {
        assert_eq!(self.await_status(), "0");
    }

    fn await_status(&mut self) -> String {
        for line in (&mut self.console).lines().map(Result::unwrap) {
            match line.split_once("@status ") {
                Some((_, status)) => return status.trim().to_owned(),
                None => println!("guest: {line}"),
            }
        }
        panic!("QEMU has exited");
    }

    pub fn begin_writing(&mut self) {
        self.run("/sbin/mke2fs -q -t ext4 /dev/vda && mount /dev/vda /mnt");
        self.run(WRITE_FILES);
        self.run(AWAIT_PROGRESS);
    }

    /// One reader goes through the page cache, and so reads ahead.
    pub fn begin_reading(&mut self) {
        self.run(
            "cp /bin/busybox /mnt; sync; (until [ -e /enough ]; do echo 3 >/proc/sys/vm/drop_caches; \
            cmp /mnt/busybox /bin/busybox || touch /failed; done) &",
        );
    }

    /// Two readers go past the page cache.
    pub fn begin_reading_directly(&mut self) {
        self.run("head -c 1048576 /dev/urandom >/fixed && cp /fixed /mnt && sync");
        self.run(
            "for r in a b; do (until [ -e /enough ]; do dd if=/mnt/fixed bs=16k iflag=direct \
            status=none | cmp - /fixed || touch /failed; done) & done",
        );
    }

    pub fn stop_and_reboot_and_check(&mut self) {
        self.stop_and_reboot_and_check_with(NO_ERRORS);
    }

    /// `check_log` judges what the kernel has logged.
    pub fn stop_and_reboot_and_check_with(&mut self, check_log: &str) {
        self.run(STOP_WRITING);
        self.run(check_log);
        self.run("reboot -f");
        self.run(&self.attach.clone());
        self.run(CHECK_FILES);
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        let _ = self.qemu.as_mut().map(|qemu| qemu.kill().and_then(|()| qemu.wait()));
    }
}
