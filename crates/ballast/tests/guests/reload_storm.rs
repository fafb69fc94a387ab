//! Reloads at every moment, while clients of every front come, work and leave. None may notice.

use std::io::Read;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use ballast_verify::cluster::Options;

use crate::blkio::Disk;
use crate::raw::{DISCONNECT, Raw, header};
use crate::reload::{configure, reload};
use crate::{MIB, noise, nvme, options};

const RELOADS: u64 = 60;

/// Returns once the gateway has seen it leave.
pub fn leave(mut client: Raw) {
    client.send(&header(DISCONNECT, 0, 0, 0));
    _ = client.0.read(&mut [0]);
}

pub fn write_and_check(client: &mut Raw, round: u64) {
    assert_eq!(client.write(0, &noise(round, 4096)), 0);
    client.assert_holds(0, &noise(round, 4096));
}

/// Its buffer has room for two blocks.
pub fn write_and_check_ring(disk: &mut Disk, round: u64) {
    let (queue, data) = (&mut disk.queues[0], noise(round, 4096));
    queue.buffer()[..4096].copy_from_slice(&data);
    queue.write(0, 0, 4096);
    assert!(queue.wait()[0].1);
    queue.read(0, 4096, 4096);
    assert!(queue.wait()[0].1 && queue.buffer()[4096..] == data);
}

#[test]
fn no_client_notices_a_storm_of_reloads() {
    let cluster = &Options { gateways: 2, ..options() }.start().unwrap();
    cluster.trust_bare_names().unwrap();
    let host = nvme::export(cluster, MIB);
    cluster.run("volume create attached wandering ring --size 1M").unwrap();
    cluster.run("volume create shared --size 1M --shared").unwrap();
    let token = cluster.run("volume attach attached --holder vm").unwrap();
    let ring = cluster.run("vhost add ring").unwrap();
    // A client from afar cannot be recognised, so if it is ever counted as lost, the next is barred.
    let open = |gateway, name: &str| {
        let opened = Raw::open_from_afar(&cluster.uri(gateway, name));
        opened.unwrap_or_else(|error| panic!("{name} does not open on gateway {gateway}: {error}"))
    };
    let (mut holder, mut sharer) = (open(0, token.trim()), open(0, "shared"));
    let clients: [Box<dyn FnMut(u64) + Send>; 8] = [
        Box::new(|round| write_and_check(&mut holder, round)),
        Box::new(|_| leave(open(0, "attached"))),
        Box::new(|round| write_and_check(&mut sharer, round)),
        Box::new(|_| leave(open(1, "shared"))),
        Box::new(|round| {
            let mut client = open(usize::from(round % 2 == 1), "wandering");
            if let Some(last) = round.checked_sub(1) {
                client.assert_holds(0, &noise(last, 4096));
            }
            write_and_check(&mut client, round);
            leave(client);
        }),
        Box::new(|round| {
            let (_admin, mut queue) = host.open().unwrap();
            nvme::write(&mut queue, 0, &noise(round, 4096)).unwrap();
            nvme::assert_holds(&mut queue, 0, &noise(round, 4096));
        }),
        Box::new(|round| {
            write_and_check_ring(&mut Disk::open(ring.trim(), 1, 8192).unwrap(), round)
        }),
        Box::new(|_| drop(cluster.run("vhost list").unwrap())),
    ];
    let is_over = &AtomicBool::new(false);
    thread::scope(|scope| {
        for client in clients {
            scope.spawn(|| (0..).take_while(|_| !is_over.load(Ordering::Relaxed)).for_each(client));
        }
        let storm = scope.spawn(|| {
            for count in 0..RELOADS {
                configure(cluster, &format!("lanes = {}", count / 3 % 4 + 1));
                thread::sleep(Duration::from_millis(count * 7 % 40));
                reload(cluster);
            }
        });
        let outcome = storm.join();
        is_over.store(true, Ordering::Relaxed);
        outcome.unwrap();
    });
}
