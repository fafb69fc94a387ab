//! Debian's kernel under QEMU keeps a file system on a volume while the cluster suffers.

use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::{Child, Stdio};

use ballast_verify::cluster::{Cluster, Injector, Options};

use crate::vhost::export;
use crate::{LIMIT, MIB, command, eventually, options, sh};

/// Made by `scripts/fetch-guest`.
const GUEST: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/guest");
const INIT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/guests/init.sh");

/// Two writers make, replace and sync files of many sizes until `/enough` appears. The sums are of
/// the data in memory, before the disk has seen it.
const WRITE_FILES: &str = "for w in a b; do (mkdir -p /mnt/$w; i=0; until [ -e /enough ]; do \
    i=$((i + 1)); f=/mnt/$w/$((i % 40)); head -c $((i * 37937 % 900000)) /dev/urandom >/$w; \
    echo \"$(md5sum </$w | cut -c-32)  $f\" >$f.sum; dd if=/$w of=$f bs=64k conv=fsync status=none \
    || touch /failed; echo >>/progress; done) & done";
const AWAIT_PROGRESS: &str =
    ": >/progress; until [ $(wc -l </progress) -ge 15 ]; do sleep 0.1; done";
const STOP_WRITING: &str = "touch /enough; wait; [ ! -e /failed ] && fstrim /mnt && umount /mnt";
const NO_ERRORS: &str = "! dmesg | grep -i -E 'I/O error|EXT4-fs error|is not a head'";
const CHECK_FILES: &str = "/sbin/e2fsck -fn /dev/vda && mount /dev/vda /mnt && \
    [ $(cat /mnt/*/*.sum | md5sum -c | grep -c OK$) = $(ls /mnt/*/*.sum | wc -l) ]";

struct Machine {
    qemu: Child,
    console: BufReader<UnixStream>,
}

impl Machine {
    fn start(cluster: &Cluster, name: &str, devices: &str) -> Self {
        assert!(Path::new(GUEST).join("kernel").exists(), "run scripts/install-test-tools first");
        sh(
            cluster,
            &format!(
                "[ -e initrd ] || {{ cp -a {GUEST}/root .; cp {INIT} root/init; cd root
             find . | bin/busybox cpio -o -H newc >../initrd; }}; rm -f {name}.console"
            ),
        );
        let qemu = format!(
            "QEMU_MODULE_DIR={GUEST}/qemu exec setpriv --pdeathsig KILL {GUEST}/qemu/qemu-system-x86_64 \
             -L {GUEST}/qemu -nodefaults -display none -accel tcg -smp 2 -m 256M \
             -object memory-backend-memfd,id=memory,size=256M,share=on -machine memory-backend=memory \
             -kernel {GUEST}/kernel -initrd initrd -append 'console=ttyS0 quiet no_timer_check' \
             -serial unix:{name}.console,server=on -monitor unix:{name}.monitor,server=on,wait=off {devices}"
        );
        let qemu = command(cluster, &qemu).stdin(Stdio::null()).spawn().unwrap();
        let console = cluster.scratch(&format!("{name}.console"));
        let console = eventually("QEMU", || UnixStream::connect(&console).ok());
        console.set_read_timeout(Some(2 * LIMIT)).unwrap();
        Self { qemu, console: BufReader::new(console) }
    }

    fn boot(cluster: &Cluster, devices: &str) -> Self {
        let mut machine = Self::start(cluster, "first", devices);
        machine.await_success();
        machine
    }

    #[track_caller]
    fn run(&mut self, line: &str) {
        println!("guest# {line}");
        writeln!(self.console.get_mut(), "{line}").unwrap();
        self.await_success();
    }

    #[track_caller]
    fn await_success(&mut self) {
        for line in (&mut self.console).lines().map(Result::unwrap) {
            match line.split_once("@status ") {
                Some((_, status)) => return assert_eq!(status.trim(), "0"),
                None => println!("guest: {line}"),
            }
        }
        panic!("QEMU has exited");
    }

    fn begin_writing(&mut self) {
        self.run("/sbin/mke2fs -q -t ext4 /dev/vda && mount /dev/vda /mnt");
        self.run(WRITE_FILES);
        self.run(AWAIT_PROGRESS);
    }

    fn stop_and_reboot_and_check(&mut self) {
        self.run(STOP_WRITING);
        self.run(NO_ERRORS);
        self.run("reboot -f");
        self.run(CHECK_FILES);
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        let _ = self.qemu.kill().and_then(|()| self.qemu.wait());
    }
}

fn cluster() -> Cluster {
    Options { nodes: 6, injector: Injector::BuiltIn, ..options() }.start().unwrap()
}

fn vhost_device(socket: &str) -> String {
    format!(
        "-chardev socket,id=disk,path={socket},reconnect=1 -device vhost-user-blk-pci,chardev=disk"
    )
}

fn write_files_through_faults(cluster: &Cluster, machine: &mut Machine) {
    let acting = cluster.acting("disk", 0).unwrap();
    machine.begin_writing();
    cluster.disk_fault(&acting[1], "slow 50 50 1").unwrap();
    machine.run(AWAIT_PROGRESS);
    cluster.kill(&acting[0]).unwrap();
    machine.run(AWAIT_PROGRESS);
    for _ in 0..3 {
        cluster.restart("gateway-0").unwrap();
        machine.run(AWAIT_PROGRESS);
    }
    machine.stop_and_reboot_and_check();
}

#[test]
fn a_guest_on_nbd_keeps_its_files_through_faults() {
    let cluster = cluster();
    let uri = cluster.create_volume("disk", 256 * MIB).unwrap();
    let port = uri.split([':', '/']).nth(4).unwrap();
    let devices = format!(
        "-blockdev nbd,node-name=disk,server.type=inet,server.host=127.0.0.1,server.port={port},\
         export=disk,reconnect-delay=600,discard=unmap -device virtio-blk-pci,drive=disk"
    );
    write_files_through_faults(&cluster, &mut Machine::boot(&cluster, &devices));
}

#[test]
fn a_guest_on_vhost_user_blk_keeps_its_files_through_faults_and_sees_its_disk_grow() {
    let cluster = cluster();
    let mut machine = Machine::boot(&cluster, &vhost_device(&export(&cluster, 256 * MIB)));
    machine
        .run("[ $(ls /sys/block/vda/mq | wc -l) = 2 ] && [ $(cat /sys/block/vda/serial) = disk ]");
    write_files_through_faults(&cluster, &mut machine);

    cluster.run("volume resize disk --size 300M").unwrap();
    machine.run(&format!(
        "until [ $(blockdev --getsize64 /dev/vda) = {} ]; do sleep 0.1; done",
        300 * MIB
    ));
    machine.run("dd if=/bin/busybox of=/dev/vda bs=1M seek=298 count=1 oflag=direct");
    machine.run("dd if=/dev/vda bs=1M skip=298 count=1 iflag=direct | cmp -n 1048576 /bin/busybox");
}

#[test]
fn a_guest_on_vhost_user_blk_migrates_live_to_another_gateway() {
    let cluster = Options { gateways: 2, ..options() }.start().unwrap();
    let mut source = Machine::boot(&cluster, &vhost_device(&export(&cluster, 256 * MIB)));
    source.begin_writing();
    // A reader too, since it is reads that change the guest's memory behind QEMU's back.
    source.run(
        "cp /bin/busybox /mnt; sync; (until [ -e /enough ]; do echo 3 >/proc/sys/vm/drop_caches; \
        cmp /mnt/busybox /bin/busybox || touch /failed; done) &",
    );

    cluster.run("volume share disk").unwrap();
    let there = crate::path_of(&cluster, "gateway-1", "vhost");
    let socket = cluster.run(&format!("vhost add disk --dir {there}")).unwrap();
    let devices = format!("{} -incoming unix:migration", vhost_device(socket.trim()));
    let mut target = Machine::start(&cluster, "second", &devices);
    eventually("the target", || cluster.scratch("migration").exists().then_some(()));
    let mut monitor = UnixStream::connect(cluster.scratch("first.monitor")).unwrap();
    writeln!(
        monitor,
        "migrate_set_parameter downtime-limit 2000\nmigrate unix:migration\ninfo migrate"
    )
    .unwrap();
    let mut lines = BufReader::new(&monitor).lines().map(Result::unwrap);
    let outcome = lines.find(|line| line.contains("Migration status")).unwrap();
    assert!(outcome.contains("completed"), "{outcome}");
    drop(source);

    target.run(AWAIT_PROGRESS);
    eventually("the source to let go", || cluster.run("volume unshare disk").ok());
    target.run(AWAIT_PROGRESS);
    target.stop_and_reboot_and_check();
}

#[test]
fn a_guest_on_a_clone_is_snapshotted_as_it_writes_and_each_file_system_is_clean() {
    let cluster = cluster();
    sh(&cluster, &format!("mke2fs -q -t ext4 -d {GUEST}/root image 128M"));
    let image = cluster.scratch("image");
    cluster.run(&format!("snapshot import {} image@base --raw", image.display())).unwrap();
    cluster.run("volume clone image@base disk").unwrap();
    let socket = cluster.run("vhost add disk").unwrap();
    let mut machine = Machine::boot(&cluster, &vhost_device(socket.trim()));
    machine.run("mount /dev/vda /mnt && /mnt/bin/busybox cmp /mnt/bin/busybox /bin/busybox");
    machine.run(WRITE_FILES);
    for number in 0..4 {
        machine.run(AWAIT_PROGRESS);
        cluster.run(&format!("snapshot create disk@{number}")).unwrap();
        if number == 1 {
            cluster.kill(&cluster.acting("disk", 0).unwrap()[0]).unwrap();
            cluster.run("volume flatten disk").unwrap();
        }
    }
    machine.stop_and_reboot_and_check();
    for number in 0..4 {
        let copy =
            format!("rm -f copy; nbdcopy {} copy", cluster.uri(0, &format!("disk@{number}")));
        let state = sh(
            &cluster,
            &format!("{copy}; dumpe2fs -h copy; e2fsck -p -E journal_only copy; e2fsck -fn copy"),
        );
        assert!(state.contains("needs_recovery"), "{state}");
    }
}
