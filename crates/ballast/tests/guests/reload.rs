//! A gateway that reloads keeps its guests, even clients that cannot reconnect.

use std::time::{Duration, Instant};
use std::{fs, thread};

use ballast_verify::cluster::{Cluster, Injector, Options};

use crate::blkio::Disk;
use crate::raw::{self, Raw, header};
use crate::vhost::export;
use crate::{MIB, assert_replicas_agree, config_of, eventually, noise, options, start};

/// Returns once the new program has begun.
pub fn reload(cluster: &Cluster) {
    let starts = || cluster.log("gateway-0").matches("starting").count();
    let before = starts();
    cluster.reload("gateway-0").unwrap();
    eventually("the reload", || (starts() > before).then_some(()));
    // It answers this only once it has taken its guests back.
    cluster.run("vhost list").unwrap();
}

#[test]
fn an_nbd_client_is_kept_in_the_middle_of_a_request_and_of_a_failed_reload() {
    let cluster = start();
    let mut client = Raw::open(&cluster.create_volume("disk", 64 * MIB).unwrap()).unwrap();
    let data = noise(1, 2 * MIB);
    let request = [header(raw::WRITE, 0, 0, 2 << 20), data.clone()].concat();
    let (first, rest) = request.split_at(1 << 20);
    client.send(first);
    reload(&cluster);
    client.send(rest);
    assert_eq!(client.reply(), 0);

    let path = config_of(&cluster, "gateway-0");
    fs::write(&path, "misspelt = 1\n".to_owned() + &fs::read_to_string(&path).unwrap()).unwrap();
    cluster.reload("gateway-0").unwrap();
    eventually("the refusal", || cluster.log("gateway-0").contains("not reloading").then_some(()));
    client.assert_holds(0, &data);
}

#[test]
fn a_reload_waits_for_a_slow_write_and_serves_others_meanwhile() {
    let cluster = Options { injector: Injector::BuiltIn, ..options() }.start().unwrap();
    let mut slow = Raw::open(&cluster.create_volume("disk", 64 * MIB).unwrap()).unwrap();
    let disks =
        |order| cluster.names("node").iter().for_each(|n| cluster.disk_fault(n, order).unwrap());
    let logged =
        |words| eventually(words, || cluster.log("gateway-0").contains(words).then_some(()));
    let empty_read = header(raw::READ, 0, 0, 0);
    disks("stall");
    slow.send(&[&header(raw::WRITE, 0, 0, 4), &b"kept"[..], &empty_read].concat());
    assert_eq!(slow.reply(), 0);
    cluster.reload("gateway-0").unwrap();
    logged("put off");
    slow.send(&empty_read);
    assert_eq!(slow.reply(), 0);
    disks("heal");
    assert_eq!(slow.reply(), 0);
    logged("reloading guests=1");
    slow.assert_holds(0, b"kept");
}

#[test]
fn a_write_that_cannot_finish_is_cut_off_and_never_lands_on_a_later_one() {
    let cluster = Options { injector: Injector::BuiltIn, ..options() }.start().unwrap();
    let uri = cluster.create_volume("disk", 64 * MIB).unwrap();
    let mut idle = Raw::open(&cluster.create_volume("idle", MIB).unwrap()).unwrap();
    let mut stuck = Raw::open(&uri).unwrap();
    let disks =
        |order| cluster.names("node").iter().for_each(|n| cluster.disk_fault(n, order).unwrap());
    disks("stall");
    // Once the empty read is answered, the write ahead of it has been taken.
    stuck.send(&[&header(raw::WRITE, 0, 0, 3), &b"old"[..], &header(raw::READ, 0, 0, 0)].concat());
    assert_eq!(stuck.reply(), 0);
    reload(&cluster);
    stuck.assert_closed();

    let mut again = Raw::open(&uri).unwrap();
    again.send(&[&header(raw::WRITE, 0, 0, 3), &b"new"[..]].concat());
    disks("heal");
    assert_eq!(again.reply(), 0);
    again.assert_holds(0, b"new");
    idle.assert_holds(0, &[0; 512]);
    assert_replicas_agree(&cluster);
}

#[test]
fn a_busy_vhost_guest_is_kept() {
    const BLOCKS: usize = 32;
    let cluster = start();
    let mut disk = Disk::open(&export(&cluster, 64 * MIB), 2, BLOCKS << 12).unwrap();
    let mut longest = Duration::ZERO;
    thread::scope(|scope| {
        let reloads = scope.spawn(|| (0..5).for_each(|_| reload(&cluster)));
        for round in (0..).take_while(|_| !reloads.is_finished()) {
            let queue = &mut disk.queues[usize::from(round % 2 == 1)];
            let data = noise(round, (BLOCKS << 12) as u64);
            queue.buffer().copy_from_slice(&data);
            for is_read in [false, true] {
                let began = Instant::now();
                for block in 0..BLOCKS {
                    let (offset, at) = (block as u64 * 2 * MIB, block << 12);
                    if is_read {
                        queue.read(offset, at, 4096)
                    } else {
                        queue.write(offset, at, 4096)
                    }
                }
                let mut left = BLOCKS;
                while left > 0 {
                    left -= queue.wait().into_iter().inspect(|(_, ok)| assert!(ok)).count();
                }
                longest = longest.max(began.elapsed());
                assert!(queue.buffer() == data);
                if !is_read {
                    queue.buffer().fill(0);
                }
            }
        }
    });
    println!("the longest wait for {BLOCKS} requests was {longest:.1?}");
}
