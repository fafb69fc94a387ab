//! Whatever one tenant sends, it is held to its limits and to its share of the gateway's memory.
//!
//! Times are only ever checked from below, so a busy machine fails none of these.

use std::io::Write;
use std::os::unix::net::UnixStream;
use std::thread;
use std::time::{Duration, Instant};

use ballast_verify::cluster::{Cluster, Injector, Options};
use ballast_vhost::front_end::{FrontEnd, request};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use socket2::SockRef;

use crate::bad_input::peak_memory;
use crate::raw::{self, ENOSPC, Raw, header};
use crate::vhost::export;
use crate::{MIB, eventually, noise, options};

const SIZE: u64 = 64 * MIB;
const MAX_MEMORY: u64 = 256 * MIB;

fn start(lanes: u8) -> Cluster {
    let up_args = vec!["--lanes".into(), lanes.to_string()];
    Options { up_args, injector: Injector::BuiltIn, ..options() }.start().unwrap()
}

fn limited(cluster: &Cluster, name: &str, limits: &str) -> String {
    let uri = cluster.create_volume(name, SIZE).unwrap();
    cluster.run(&format!("volume limit {name} {limits}")).unwrap();
    uri
}

fn order_disks(cluster: &Cluster, order: &str) {
    cluster.names("node").iter().for_each(|node| cluster.disk_fault(node, order).unwrap());
}

/// Sends as much as the gateway will take.
fn offer(uri: &str, bytes: &[u8]) -> Raw {
    let mut client = Raw::open(uri).unwrap();
    client.0.set_write_timeout(Some(Duration::from_millis(100))).unwrap();
    let _ = client.0.write_all(bytes);
    client
}

fn largest_write() -> Vec<u8> {
    [header(raw::WRITE, 0, 0, 32 << 20), noise(1, 32 * MIB)].concat()
}

fn write_and_vanish_repeatedly(uri: &str) {
    let write = largest_write();
    for _ in 0..16 {
        let client = offer(uri, &write);
        thread::sleep(Duration::from_millis(100));
        SockRef::from(&client.0).set_linger(Some(Duration::ZERO)).unwrap();
    }
}

#[track_caller]
fn assert_memory_is_bounded(cluster: &Cluster) {
    assert!(peak_memory(cluster) < MAX_MEMORY, "{} MiB", peak_memory(cluster) / MIB);
}

#[test]
fn refused_nbd_writes_count_against_the_limit() {
    let cluster = start(1);
    let mut client = Raw::open(&limited(&cluster, "disk", "--bandwidth 1M")).unwrap();
    let (data, start) = (noise(1, MIB), Instant::now());
    (0..5).for_each(|_| assert_eq!(client.write(SIZE, &data), ENOSPC));
    assert!(start.elapsed() > Duration::from_secs(2));
}

#[test]
fn refused_vhost_writes_count_against_the_limit() {
    let cluster = start(1);
    let path = export(&cluster, SIZE);
    cluster.run("volume limit disk --iops 2").unwrap();
    let (guest, socket) = (FrontEnd::default(), UnixStream::connect(path).unwrap());
    guest.introduce(&socket);
    let start = Instant::now();
    // Past the end of the volume, and not a whole number of sectors.
    for (sector, len) in [(1 << 40, 4096), (0, 4095)].repeat(4) {
        guest.prepare(0, request::WRITE, sector, 0x10000, len);
        guest.offer(0);
        assert_eq!(eventually("an answer", || guest.status(0)), 1);
    }
    assert!(start.elapsed() > Duration::from_secs(2));
}

#[test]
fn vhost_requests_that_the_gateway_answers_itself_count_against_the_limit() {
    let cluster = start(1);
    let path = export(&cluster, SIZE);
    cluster.run("volume limit disk --iops 2").unwrap();
    let (guest, socket) = (FrontEnd::default(), UnixStream::connect(path).unwrap());
    guest.introduce(&socket);
    let start = Instant::now();
    for kind in [request::FLUSH, request::GET_SERIAL].repeat(4) {
        guest.prepare(0, kind, 0, 0x10000, 20);
        guest.offer(0);
        assert_eq!(eventually("an answer", || guest.status(0)), 0);
    }
    assert!(start.elapsed() > Duration::from_secs(2));
}

#[test]
fn a_limit_outlasts_the_attachment_whichever_lane_is_emptiest() {
    let cluster = start(2);
    let uri = limited(&cluster, "disk", "--bandwidth 1M");
    let neighbour = cluster.create_volume("neighbour", SIZE).unwrap();
    let (zeroes, start) = (vec![0; 5 << 20], Instant::now());
    Raw::open(&uri).unwrap().assert_holds(0, &zeroes);
    thread::sleep(Duration::from_millis(500));
    let _neighbour = Raw::open(&neighbour).unwrap();
    Raw::open(&uri).unwrap().assert_holds(0, &zeroes);
    assert!(start.elapsed() > Duration::from_secs(3));
}

#[test]
fn writes_abandoned_behind_a_limit_cost_bounded_memory() {
    let cluster = start(1);
    let uri = limited(&cluster, "disk", "--bandwidth 4K");
    let mut first = Raw::open(&uri).unwrap();
    first.assert_holds(0, &vec![0; 1 << 20]);
    first.send(&header(raw::READ, 0, 0, 4096));
    write_and_vanish_repeatedly(&uri);
    assert_memory_is_bounded(&cluster);
}

#[test]
fn writes_abandoned_in_a_stalled_group_cost_bounded_memory() {
    let cluster = start(1);
    let uri = cluster.create_volume("disk", SIZE).unwrap();
    order_disks(&cluster, "stall");
    write_and_vanish_repeatedly(&uri);
    assert_memory_is_bounded(&cluster);
    order_disks(&cluster, "heal");
    assert_eq!(Raw::open(&uri).unwrap().write(0, &noise(2, 32 * MIB)), 0);
}

#[test]
fn throttled_volumes_leave_the_pool_to_others() {
    let cluster = start(1);
    let throttled = |number| {
        let uri = limited(&cluster, &format!("slow{number}"), "--bandwidth 1");
        let mut client = Raw::open(&uri).unwrap();
        client.assert_holds(0, &vec![0; 1 << 20]);
        client.send(&header(raw::READ, 0, 0, 32 << 20));
        client
    };
    let _throttled: Vec<_> = (0..6).map(throttled).collect();
    let mut client = Raw::open(&cluster.create_volume("disk", SIZE).unwrap()).unwrap();
    client.assert_holds(0, &vec![0; 1280 << 10]);
    let data = noise(1, 32 * MIB);
    assert_eq!(client.write(0, &data), 0);
    client.assert_holds(0, &data);
}

#[test]
fn stalled_volumes_on_every_lane_cost_bounded_memory_and_leave_room_for_others() {
    let cluster = start(4);
    let create = |number| cluster.create_volume(&format!("disk{number}"), SIZE).unwrap();
    let uris: Vec<_> = (0..17).map(create).collect();
    order_disks(&cluster, "stall");
    let write = largest_write();
    let _stalled: Vec<_> = uris[1..].iter().map(|uri| offer(uri, &write)).collect();
    assert_memory_is_bounded(&cluster);
    // Holes are read without the disks.
    Raw::open(&uris[0]).unwrap().assert_holds(0, &vec![0; 8 << 20]);
}

#[test]
fn a_large_request_gets_its_turn_beside_small_ones_that_use_up_the_limit() {
    let cluster = start(1);
    let uri = limited(&cluster, "disk", "--iops 200");
    let (mut small, mut large) = (Raw::open(&uri).unwrap(), Raw::open(&uri).unwrap());
    let read = header(raw::READ, 0, 0, 512);
    small.send(&read.repeat(400));
    thread::scope(|scope| {
        let large = scope.spawn(|| (0..2).for_each(|_| large.assert_holds(0, &vec![0; 4 << 20])));
        while !large.is_finished() {
            assert_eq!(small.reply(), 0);
            small.receive(512).unwrap();
            small.send(&read);
        }
    });
}

#[test]
fn one_volume_s_connections_leave_places_for_others() {
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).unwrap();
    let cluster = start(1);
    let [greedy, other] = ["greedy", "other"].map(|it| cluster.create_volume(it, SIZE).unwrap());
    let held: Vec<_> = (0..5000).map_while(|_| Raw::open(&greedy).ok()).collect();
    assert!(held.len() >= 1000, "{}", held.len());
    assert_eq!(Raw::open(&other).unwrap().write(0, b"served"), 0);
}

#[test]
fn small_writes_among_padding_hold_only_their_own_length() {
    const FLUSH: u16 = 3;
    let cluster = start(1);
    let mut client = Raw::open(&limited(&cluster, "disk", "--iops 1")).unwrap();
    let (before, flushes) = (peak_memory(&cluster), 2340);
    let round =
        [header(raw::WRITE, 0, 0, 1), vec![1], header(FLUSH, 0, 0, 0).repeat(flushes)].concat();
    for _ in 0..1500 {
        client.send(&round);
        client.receive(16 * flushes).unwrap();
    }
    assert!(peak_memory(&cluster) - before < 32 * MIB);
}

#[test]
fn a_volume_that_is_deep_in_debt_closes_as_soon_as_its_client_has_gone() {
    let cluster = start(1);
    let mut client = Raw::open(&limited(&cluster, "disk", "--bandwidth 4K")).unwrap();
    // The next request's turn comes in over an hour.
    client.assert_holds(0, &vec![0; 16 << 20]);
    client.send(&header(raw::READ, 0, 0, 4096));
    drop(client);
    eventually("the volume to close", || cluster.run("volume delete disk --yes").ok());
}

#[test]
fn a_limited_guests_queue_stops_at_once_and_takes_no_more_until_the_debt_is_paid() {
    use ballast_vhost::front_end::{USED, message, tell};
    let cluster = start(1);
    let path = export(&cluster, SIZE);
    cluster.run("volume limit disk --bandwidth 1").unwrap();
    let (guest, mut socket) = (FrontEnd::default(), UnixStream::connect(path).unwrap());
    let offer_reads = || {
        for head in [0, 3, 6, 9] {
            guest.prepare(head, request::READ, 0, 0x10000, 4096);
            guest.offer(head);
        }
    };
    let mut run_and_stop = || {
        guest.introduce(&socket);
        eventually("an answer", || (guest.index(USED) > 0).then_some(()));
        thread::sleep(Duration::from_secs(1));
        tell(&socket, message::GET_VRING_BASE, &[0; 8], None);
        socket.set_read_timeout(Some(crate::LIMIT / 4)).unwrap();
        std::io::Read::read_exact(&mut socket, &mut [0; 20]).expect("the queue has not stopped");
        tell(&socket, message::SET_OWNER, &[], None);
    };
    for _reset in 0..2 {
        offer_reads();
        run_and_stop();
        assert_eq!(guest.index(USED), 4);
    }
}

#[test]
fn the_largest_requests_to_groups_that_are_well_pass_volumes_that_have_stalled_with_the_pool() {
    let up_args = ["--lanes", "2", "--racks", "3"].map(String::from).into();
    let cluster = Options { nodes: 9, up_args, ..options() }.start().unwrap();
    let names = ["well", "a", "b", "c", "d", "e"];
    let uris = names.map(|it| cluster.create_volume(it, 4096 * MIB).unwrap());
    let dead = cluster.acting("well", 0).unwrap();
    let stalls = |name, at| cluster.acting(name, at).unwrap().iter().all(|it| dead.contains(it));
    let chunks = || (0..).map(|it| it * ballast_map::CHUNK_SIZE);
    let places = names.map(|name| chunks().find(|at| stalls(name, *at)).unwrap());
    let is_well = |start: &u64| !chunks().take(8).any(|at| stalls("well", start + at));
    let good = chunks().step_by(8).find(is_well).unwrap();
    let [mut well, others @ ..] = uris.map(|it| Raw::open(&it).unwrap());
    cluster.strike(&dead).unwrap();
    let data = noise(1, 32 * MIB);
    for (Raw(socket), at) in others.iter().zip(&places[1..]) {
        socket.set_write_timeout(Some(Duration::from_secs(1))).unwrap();
        _ = (&*socket).write_all(&[&header(raw::WRITE, 0, *at, 32 << 20), &data[..]].concat());
    }
    assert_eq!(well.write(good, &data), 0);
    well.assert_holds(good, &data);
    assert_memory_is_bounded(&cluster);
}
