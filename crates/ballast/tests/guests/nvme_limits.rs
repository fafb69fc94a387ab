//! A volume's limit costs an NVMe host only time, however much the host has queued.

use std::time::{Duration, Instant};

use ballast_verify::cluster::{Cluster, Options};

use crate::initiator::{Entry, Host, Queue, READ};
use crate::machine::Machine;
use crate::nvme::export;
use crate::nvme_linux::boot_without_multipath;
use crate::raw::Raw;
use crate::{MIB, options};

fn limited(limit: &str) -> (Cluster, Host) {
    let cluster = Options { nodes: 3, ..options() }.start().unwrap();
    let host = export(&cluster, 64 * MIB);
    cluster.run(&format!("volume limit disk {limit}")).unwrap();
    (cluster, host)
}

/// Runs so many copies of `request` at once, and returns how long they took. None may fail.
fn run_all(machine: &mut Machine, jobs: u32, request: &str) -> Duration {
    let began = Instant::now();
    machine.run(&format!(
        "for job in $(seq {jobs}); do ({request} status=none || echo $? >>/failed) & done; wait"
    ));
    machine.run("dmesg -c | grep -q 'nvme0.*timeout' && ! cat /failed");
    began.elapsed()
}

/// Linux gives up after six timeouts. Here each is 3 s, and not the usual 30.
#[test]
fn a_linux_host_that_queues_more_than_six_timeouts_of_writes_loses_none_and_keeps_to_its_limit() {
    let (cluster, _) = limited("--bandwidth 1M --burst 1s");
    let mut machine = boot_without_multipath(&cluster, "kernel", "nvme_core.io_timeout=3");
    machine.run("yes | head -c 1048576 >/data");
    let write = "dd if=/data of=/dev/nvme0n1 bs=1M seek=$job oflag=direct";
    assert!(run_all(&mut machine, 48, write) >= Duration::from_secs(45));
    cluster.run("volume limit disk --bandwidth 0").unwrap();
    let mut nbd = Raw::open(&cluster.uri(0, "disk")).unwrap();
    (1..=48).for_each(|at| nbd.assert_holds(at * MIB, &b"y\n".repeat(1 << 19)));
}

#[test]
fn a_linux_host_that_queues_more_than_six_timeouts_of_small_reads_loses_none() {
    let (cluster, _) = limited("--iops 10000");
    let mut machine = boot_without_multipath(&cluster, "kernel-6.12", "nvme_core.io_timeout=3");
    cluster.run("volume limit disk --iops 2 --burst 1s").unwrap();
    let read = "dd if=/dev/nvme0n1 of=/dev/null bs=4k skip=$((job * 2)) count=1 iflag=direct";
    assert!(run_all(&mut machine, 80, read) >= Duration::from_secs(38));
}

/// Sends the reads that are unanswered, and takes answers until the queue ends or has been silent for `patience`.
fn attempt(queue: &mut Queue, unanswered: &mut Vec<u16>, patience: Duration) {
    for &id in unanswered.iter() {
        queue.submit(Entry::io(READ, 0, 1 << 20).numbered(id), &[]);
    }
    queue.socket.set_read_timeout(Some(patience)).unwrap();
    while !unanswered.is_empty()
        && let Ok((id, result)) = queue.completion()
    {
        result.unwrap();
        unanswered.retain(|other| *other != id);
    }
}

/// It has no timeouts, so commands that were only counted would wait for ever unless it was told.
#[test]
fn a_host_that_left_a_backlog_is_counted_then_held_then_served_while_a_neighbour_goes_on() {
    let (cluster, host) = limited("--bandwidth 2M --burst 1s");
    let (mut unanswered, began) = ((0..24).collect(), Instant::now());
    let (admin, mut queue) = host.open().unwrap();
    attempt(&mut queue, &mut unanswered, Duration::from_millis(200));
    drop((queue, admin));

    let (mut admin, mut queue) = host.open().unwrap();
    attempt(&mut queue, &mut unanswered, Duration::from_secs(1));
    assert_eq!(admin.receive().unwrap_err().kind(), std::io::ErrorKind::UnexpectedEof);
    drop((queue, admin));

    let (_admin, mut queue) = std::thread::scope(|scope| {
        let held = scope.spawn(|| host.open().unwrap());
        let mut neighbour = Raw::open(&cluster.uri(0, "disk")).unwrap();
        (0..20).for_each(|_| neighbour.assert_holds(0, &[0; 4096]));
        assert!(!held.is_finished());
        held.join().unwrap()
    });
    assert!(began.elapsed() >= Duration::from_secs(10));
    // What it has saved up owes nothing to the limit, which would now take hours.
    cluster.run("volume limit disk --bandwidth 4K").unwrap();
    attempt(&mut queue, &mut unanswered, crate::LIMIT);
    assert_eq!(unanswered, [0; 0]);
}
