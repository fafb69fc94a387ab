//! vhost-user-blk, through libblkio and through a guest that cheats.

use std::os::unix::net::UnixStream;
use std::thread;

use ::blkio::ReqFlags;
use ballast_cast::Cast;
use ballast_verify::cluster::{Cluster, Injector, Options};
use ballast_vhost::front_end::{FrontEnd, USED, request};

use crate::blkio::{Disk, Queue};
use crate::raw::Raw;
use crate::{MIB, assert_replicas_agree, eventually, noise, options, refused, start};

const SIZE: u64 = 64 * MIB;
const DATA: u64 = 0x10000;

pub fn export(cluster: &Cluster, size: u64) -> String {
    cluster.create_volume("disk", size).unwrap();
    cluster.run("vhost add disk").unwrap().trim().to_owned()
}

fn succeeds(queue: &mut Queue) -> bool {
    queue.wait()[0].1
}

#[test]
fn libblkio_on_several_queues_agrees_with_nbd() {
    let cluster = start();
    let mut disk = Disk::open(&export(&cluster, SIZE), 4, 16 * MIB.exact::<usize>()).unwrap();
    assert_eq!(disk.driver.get_u64("capacity").unwrap(), SIZE);
    let mut expected = noise(1, SIZE);
    thread::scope(|scope| {
        let quarters = expected
            .chunks(16 * MIB.exact::<usize>())
            .zip((0..).step_by(16 * MIB.exact::<usize>()));
        for (queue, (data, start)) in disk.queues.iter_mut().zip(quarters) {
            scope.spawn(move || {
                queue.buffer().copy_from_slice(data);
                let pieces = (0..data.len()).step_by(99 * 512);
                let mut left = pieces.len();
                pieces.for_each(|at| {
                    queue.write(start + at as u64, at, (99 * 512).min(data.len() - at))
                });
                while left > 0 {
                    left -= queue.wait().into_iter().inspect(|(_, ok)| assert!(ok)).count();
                }
            });
        }
    });

    let queue = &mut disk.queues[3];
    queue.ring.discard(4096, 5 * MIB, 0, ReqFlags::empty());
    assert!(succeeds(queue));
    expected[4096..][..5 * MIB.exact::<usize>()].fill(0);
    for (offset, flags) in
        [(8 * MIB - 512, ReqFlags::empty()), (12 * MIB - 512, ReqFlags::NO_UNMAP)]
    {
        queue.ring.write_zeroes(offset, MIB, 0, flags);
        assert!(succeeds(queue));
        expected[offset.exact::<usize>()..][..MIB.exact::<usize>()].fill(0);
    }
    queue.read(SIZE - 512, 0, 1024);
    assert!(!succeeds(queue));
    queue.read(0, 0, 16 * MIB.exact::<usize>());
    assert!(succeeds(queue) && queue.buffer() == &expected[..16 * MIB.exact::<usize>()]);

    let mut nbd = Raw::open(&cluster.uri(0, "disk")).unwrap();
    nbd.assert_holds(0, &expected[..32 * MIB.exact::<usize>()]);
    nbd.assert_holds(32 * MIB, &expected[32 * MIB.exact::<usize>()..]);
}

#[test]
fn sockets_are_added_and_removed_on_a_running_gateway_and_outlive_it() {
    let cluster = start();
    refused(&mut cluster.command("vhost add ../nothing"), "no such volume");
    let socket = export(&cluster, SIZE);
    cluster.restart("gateway-0").unwrap();
    assert!(eventually("the gateway", || cluster.run("vhost list").ok()).contains(&socket));
    Disk::open(&socket, 1, 4096).unwrap();
    cluster.run("vhost remove disk").unwrap();
    assert!(Disk::open(&socket, 1, 4096).is_err());
    refused(&mut cluster.command("vhost remove disk"), "not exported");
}

#[test]
fn a_front_end_that_is_starting_is_refused_while_the_volume_is_open_elsewhere() {
    let cluster = Options { gateways: 2, ..options() }.start().unwrap();
    let socket = export(&cluster, SIZE);
    let _tool = Raw::open(&cluster.uri(1, "disk")).unwrap();
    assert!(Disk::open(&socket, 1, 4096).is_err());
}

#[test]
fn a_guest_that_changes_its_buffer_during_writes_leaves_the_replicas_alike() {
    let cluster = start();
    let socket = UnixStream::connect(export(&cluster, SIZE)).unwrap();
    let guest = FrontEnd::default();
    guest.introduce(&socket);
    thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for sector in (0..200).map(|write| write * 129) {
                guest.prepare(0, request::WRITE, sector, DATA, 65536);
                guest.offer(0);
                assert_eq!(eventually("an answer", || guest.status(0)), 0);
            }
        });
        for byte in (0..=u8::MAX).cycle().take_while(|_| !writer.is_finished()) {
            guest.write(DATA, &[byte; 65536]);
        }
    });
    assert_replicas_agree(&cluster);
}

#[test]
fn a_request_in_flight_when_the_gateway_dies_is_answered_once_by_the_next() {
    let cluster = Options { injector: Injector::BuiltIn, ..options() }.start().unwrap();
    let path = export(&cluster, SIZE);
    let (guest, socket) = (FrontEnd::default(), UnixStream::connect(&path).unwrap());
    guest.introduce(&socket);
    let stall =
        |order| cluster.names("node").iter().for_each(|n| cluster.disk_fault(n, order).unwrap());
    stall("stall");
    // The second overtakes the first, so the rings' indexes no longer say which one is owed.
    guest.write(DATA, &noise(1, 4096));
    guest.prepare(0, request::WRITE, 8, DATA, 4096);
    guest.prepare(3, request::GET_SERIAL, 0, 2 * DATA, 20);
    guest.offer(0);
    guest.offer(3);
    eventually("the serial", || (guest.index(USED) == 1).then_some(()));
    cluster.restart("gateway-0").unwrap();
    stall("heal");

    let socket = eventually("the gateway", || UnixStream::connect(&path).ok());
    guest.introduce(&socket);
    assert_eq!(eventually("the write", || guest.status(0)), 0);
    Raw::open(&cluster.uri(0, "disk")).unwrap().assert_holds(4096, &noise(1, 4096));
    assert_eq!(guest.index(USED), 2);
}
