//! Debian's kernel under QEMU keeps a file system on a volume while the cluster suffers.

use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;

use ballast_verify::cluster::{Cluster, Injector, Options};

use crate::machine::{AWAIT_PROGRESS, GUEST, Machine, WRITE_FILES};
use crate::vhost::export;
use crate::{MIB, eventually, options, sh};

pub fn cluster() -> Cluster {
    Options { nodes: 6, injector: Injector::BuiltIn, ..options() }.start().unwrap()
}

pub fn vhost_device(socket: &str) -> String {
    format!(
        "-chardev socket,id=disk,path={socket},reconnect=1 -device vhost-user-blk-pci,chardev=disk"
    )
}

fn write_files_through_faults(cluster: &Cluster, machine: &mut Machine) {
    machine.begin_writing();
    machine.begin_reading_directly();
    machine.begin_reading();
    cause_faults(cluster, machine);
    machine.stop_and_reboot_and_check();
}

/// The guest's writers must make progress after each.
pub fn cause_faults(cluster: &Cluster, machine: &mut Machine) {
    let acting = cluster.acting("disk", 0).unwrap();
    cluster.disk_fault(&acting[1], "slow 50 50 1").unwrap();
    machine.run(AWAIT_PROGRESS);
    cluster.kill(&acting[0]).unwrap();
    machine.run(AWAIT_PROGRESS);
    for _ in 0..3 {
        cluster.restart("gateway-0").unwrap();
        machine.run(AWAIT_PROGRESS);
    }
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
fn a_guest_that_cannot_reconnect_keeps_its_files_through_reloads() {
    let cluster = cluster();
    let device = vhost_device(&export(&cluster, 256 * MIB)).replace(",reconnect=1", "");
    let mut machine = Machine::boot(&cluster, &device);
    machine.begin_writing();
    for _ in 0..3 {
        crate::reload::reload(&cluster);
        machine.run(AWAIT_PROGRESS);
    }
    machine.stop_and_reboot_and_check();
}

#[test]
fn a_guest_on_vhost_user_blk_migrates_live_to_another_gateway() {
    let share = |cluster: &Cluster| cluster.run("volume share disk").map(|_| "disk".into());
    migrate_live(|cluster| share(cluster).unwrap(), None, "volume unshare disk");
}

#[test]
fn a_guest_on_vhost_user_blk_migrates_live_to_an_attachment() {
    let attach = "volume attach disk --holder there --migrating";
    // The source has no attachment to end, and its end looks like a crash.
    let confirm = Some("volume confirm disk --holder there");
    migrate_live(
        |cluster| cluster.run(attach).unwrap(),
        confirm,
        "volume attach disk --holder there",
    );
}

/// `prepare` returns the name that the target opens, and `free` lets it write. The order `finish` must succeed afterwards.
fn migrate_live(prepare: impl Fn(&Cluster) -> String, free: Option<&str>, finish: &str) {
    let cluster = Options { gateways: 2, ..options() }.start().unwrap();
    let mut source = Machine::boot(&cluster, &vhost_device(&export(&cluster, 256 * MIB)));
    source.begin_writing();
    // It is reads that change the guest's memory behind QEMU's back.
    source.begin_reading();

    let name = prepare(&cluster);
    let there = crate::path_of(&cluster, "gateway-1", "vhost");
    let socket = cluster.run(&format!("vhost add {} --dir {there}", name.trim())).unwrap();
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
    free.map(|order| eventually(order, || cluster.run(order).ok()));

    target.run(AWAIT_PROGRESS);
    eventually("the source to let go", || cluster.run(finish).ok());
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
