//! NVMe over TCP, from a host that does what Linux does not: it dies, lies, and waits to be asked.

use std::fs;
use std::io::{ErrorKind, Read};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use ballast_verify::cluster::{Cluster, Injector, Options};
use bytes::{Buf, BufMut};

use crate::initiator::{Entry, Host, Queue, READ, WRITE};
use crate::raw::Raw;
use crate::reload::reload;
use crate::{MIB, config_of, eventually, late, noise, options, path_of, refused, start, twin};

pub const HOST: &str = "nqn.2014-08.org.nvmexpress:uuid:00000000-0000-4000-8000-000000000001";
const SIZE: u64 = 64 * MIB;

const TRY_AGAIN: u16 = 0x181;
const NO_CONTROLLER: u16 = 0x182;
pub const NOT_ALLOWED: u16 = 0x4184;

/// Makes the volume "disk", which allows [`HOST`].
pub fn export(cluster: &Cluster, size: u64) -> Host {
    cluster.create_volume("disk", size).unwrap();
    let nqn = cluster.run(&format!("nvme allow disk {HOST}")).unwrap();
    assert_eq!(nqn.trim(), "nqn.2027-01.local.ballast:disk");
    Host::new(&path_of(cluster, "gateway-0", "nvme"), HOST, "disk")
}

/// Restarts the gateway with a file of secrets that holds `lines`.
pub fn require_secrets(cluster: &Cluster, lines: &str) {
    let (secrets, config) = (cluster.scratch("secrets"), config_of(cluster, "gateway-0"));
    fs::write(&secrets, lines).unwrap();
    let rest = fs::read_to_string(&config).unwrap();
    fs::write(&config, format!("nvme-secrets = {secrets:?}\n{rest}")).unwrap();
    cluster.restart("gateway-0").unwrap();
    eventually("the gateway", || TcpStream::connect(path_of(cluster, "gateway-0", "nvme")).ok());
}

pub fn write(queue: &mut Queue, offset: u64, data: &[u8]) -> Result<(), u16> {
    queue.ask(Entry::io(WRITE, offset, data.len()), data).map(drop)
}

#[track_caller]
pub fn assert_holds(queue: &mut Queue, offset: u64, expected: &[u8]) {
    let found = queue.ask(Entry::io(READ, offset, expected.len()), &[]).unwrap();
    assert!(found == expected, "wrong data at {offset}");
}

#[track_caller]
pub fn assert_closed(mut queue: Queue) {
    match queue.socket.read_to_end(&mut Vec::new()) {
        Err(error) => assert_eq!(error.kind(), ErrorKind::ConnectionReset),
        Ok(len) => assert_eq!(len, 0),
    }
}

#[test]
fn a_write_that_is_still_on_its_way_never_lands_after_its_host_has_reconnected() {
    let cluster = start();
    let host = export(&cluster, SIZE);
    // The old connections are never closed, as when a proxy or a cut link hides their end.
    let (old_admin, mut old) = host.open().unwrap();
    old.submit(Entry::io(WRITE, 0, 8192), &noise(1, 8192));
    let rest = old.output.split_off(5000);
    old.flush().unwrap();

    let (_admin, mut new) = host.open().unwrap();
    write(&mut new, 0, &noise(2, 8192)).unwrap();
    old.output = rest;
    let _ = old.flush();
    [old, old_admin].into_iter().for_each(assert_closed);
    assert_holds(&mut new, 0, &noise(2, 8192));

    // And one that a dead host's kernel goes on sending.
    late::slow_down(&new.socket);
    new.submit(Entry::io(WRITE, 0, 512 << 10), &noise(3, 512 << 10));
    new.flush().unwrap();
    let wait_until_closed = late::kill(new.socket);
    let (_admin, mut newest) = host.open().unwrap();
    write(&mut newest, 0, &noise(4, 4096)).unwrap();
    wait_until_closed();
    assert_holds(&mut newest, 0, &noise(4, 4096));
}

#[test]
fn a_host_that_reconnects_stays_behind_its_writes_that_are_under_way() {
    let cluster = Options { injector: Injector::BuiltIn, ..options() }.start().unwrap();
    let host = export(&cluster, SIZE);
    let disks =
        |order| cluster.names("node").iter().for_each(|n| cluster.disk_fault(n, order).unwrap());
    let (_old_admin, mut old) = host.open().unwrap();
    disks("stall");
    // These zeroes are written a part at a time. The flush shows that they have been taken.
    old.submit(Entry::io(0x08, 0, 12 << 20), &[]);
    old.ask(Entry::new(0x00, 0), &[]).unwrap();

    let (_admin, mut new) = host.open().unwrap();
    new.submit(Entry::io(WRITE, 11 * MIB, 4096), &noise(1, 4096));
    new.ask(Entry::new(0x00, 0), &[]).unwrap();
    disks("heal");
    new.completion().unwrap().1.unwrap();
    // A read of the whole range waits for the zeroes, if they are still being written.
    assert_holds(&mut new, 11 * MIB, &[noise(1, 4096), vec![0; (1 << 20) - 4096]].concat());
}

#[test]
fn a_reload_keeps_a_host_in_mid_request_and_can_still_end_its_controller() {
    let cluster = start();
    let host = Host { has_digests: true, ..export(&cluster, SIZE) };
    let (mut admin, mut queue) = host.open().unwrap();
    admin.ask(Entry::new(0x09, 0).with(40, &[0x0b]).with(45, &[1]), &[]).unwrap();
    admin.submit(Entry::new(0x0c, 0).numbered(7), &[]);
    queue.submit(Entry::io(WRITE, 0, 1 << 20), &noise(1, MIB));
    let rest = queue.output.split_off(100_000);
    admin.flush().and(queue.flush()).unwrap();
    reload(&cluster);
    queue.output = rest;
    queue.completion().unwrap().1.unwrap();
    cluster.run("volume resize disk --size 65M").unwrap();
    assert_eq!(admin.completion().unwrap().0, 7);

    reload(&cluster);
    assert_holds(&mut queue, 0, &noise(1, MIB));
    let _successor = host.open().unwrap();
    [admin, queue].into_iter().for_each(assert_closed);
}

#[test]
fn a_reload_keeps_a_host_that_has_been_asked_for_data() {
    let cluster = start();
    let (_admin, mut queue) = Host { has_digests: true, ..export(&cluster, SIZE) }.open().unwrap();
    let (data, len) = (noise(1, 10 << 16), 1 << 16);
    for id in 0..10 {
        queue.submit(Entry::io(WRITE, u64::from(id) << 16, len).numbered(id), &[]);
    }
    let send_half = |queue: &mut Queue, id: u16, half: u32| {
        let mut fields = [id, id].map(u16::to_le_bytes).concat();
        [half << 15, 1 << 15, 0].into_iter().for_each(|field| fields.put_u32_le(field));
        queue.put(6, &fields, &data[usize::from(id) * len + half as usize * len / 2..][..len / 2]);
    };
    // The gateway reloads with some writes asked for, some not yet, and one half sent.
    let mut completed = 0;
    while completed < 10 {
        let pdu = queue.receive().unwrap();
        if pdu[0] != 9 {
            assert_eq!(pdu[22..24], [0, 0]);
            completed += 1;
            continue;
        }
        let id = (&pdu[8..]).get_u16_le();
        send_half(&mut queue, id, 0);
        if id == 0 {
            queue.flush().unwrap();
            reload(&cluster);
        }
        send_half(&mut queue, id, 1);
    }
    assert_holds(&mut queue, 0, &data);
}

#[test]
fn only_a_host_that_the_volume_names_may_connect_or_stay() {
    let cluster = Options { gateways: 2, ..options() }.start().unwrap();
    let host = export(&cluster, SIZE);
    let stranger = Host { nqn: "nqn.2027-01.test:stranger".into(), ..host.clone() };
    assert_eq!(stranger.connect(0).err(), Some(NOT_ALLOWED));
    assert_eq!(Host { volume: "none".into(), ..host.clone() }.connect(0).err(), Some(NOT_ALLOWED));
    assert_eq!(host.connect(1).err(), Some(NO_CONTROLLER));
    refused(&mut cluster.command("nvme allow disk stranger"), "nvme show-hostnqn");

    let (admin, mut queue) = host.open().unwrap();
    write(&mut queue, 0, &noise(1, 4096)).unwrap();
    assert_eq!(stranger.connect(0).err(), Some(NOT_ALLOWED));
    assert_eq!(stranger.connect(1).err(), Some(NO_CONTROLLER));
    let elsewhere = Host { address: path_of(&cluster, "gateway-1", "nvme"), ..host.clone() };
    assert_eq!(elsewhere.connect(0).err(), Some(TRY_AGAIN));

    cluster.run("snapshot create disk@1").unwrap();
    let snapshot = Host { volume: "disk@1".into(), ..host.clone() };
    let (snapshot_admin, mut past) = snapshot.open().unwrap();
    assert_eq!(write(&mut past, 0, &noise(2, 4096)), Err(0x4020));
    assert_holds(&mut past, 0, &noise(1, 4096));

    cluster.run(&format!("nvme allow disk {}", stranger.nqn)).unwrap();
    let (_admin, mut other) = stranger.open().unwrap();
    cluster.run(&format!("nvme disallow disk {HOST}")).unwrap();
    [admin, queue, snapshot_admin, past].into_iter().for_each(assert_closed);
    assert_eq!([host.connect(0).err(), snapshot.connect(0).err()], [Some(NOT_ALLOWED); 2]);
    assert_holds(&mut other, 0, &noise(1, 4096));
}

/// An old controller that reconnects sends just what a new one does.
#[test]
fn a_host_that_is_allowed_again_brings_no_old_controller_back() {
    let cluster = start();
    let host = export(&cluster, MIB);
    let (old, _queue) = host.open().unwrap();
    cluster.run(&format!("nvme disallow disk {HOST}")).unwrap();
    assert_closed(old);
    let allow = format!("nvme allow disk {HOST}");
    refused(&mut cluster.command(&allow), "forget-guests disk");
    assert!(host.open().is_err(), "the old controller is served");
    cluster.run("nvme allow disk nqn.2027-01.test:other").unwrap();
    // Its gateway may have yet to report it lost.
    eventually("the host to be forgotten", || {
        cluster.run("volume forget-guests disk").and_then(|_| cluster.run(&allow)).ok()
    });
    let (_admin, mut new) = eventually("the volume", || host.open().ok());
    write(&mut new, 0, &noise(1, 4096)).unwrap();
}

/// This is what an operator vouches for with that command.
#[test]
#[should_panic = "known issue X61"]
fn even_once_its_guests_are_forgotten() {
    let cluster = start();
    let host = export(&cluster, MIB);
    let (old, _queue) = host.open().unwrap();
    cluster.run(&format!("nvme disallow disk {HOST}")).unwrap();
    assert_closed(old);
    let allow = format!("nvme allow disk {HOST}");
    eventually("the host to be forgotten", || {
        cluster.run("volume forget-guests disk").and_then(|_| cluster.run(&allow)).ok()
    });
    let (_admin, mut new) = eventually("the volume", || host.open().ok());
    write(&mut new, 0, &noise(1, 4096)).unwrap();
    assert!(host.open().is_err(), "known issue X61: the old controller is served");
}

#[test]
fn a_host_that_falls_silent_lets_go_of_its_volume() {
    let cluster = start();
    let (admin, queue) = Host { keep_alive: 5000, ..export(&cluster, SIZE) }.open().unwrap();
    [admin, queue].into_iter().for_each(assert_closed);
    eventually("the volume to close", || cluster.run("volume delete disk --yes").ok());
}

#[test]
fn beyond_loopback_a_host_must_prove_who_it_is() {
    let cluster = start();
    let host = export(&cluster, SIZE);
    let open = "nbd = '127.0.0.1:0'\nnvme = '0.0.0.0:0'";
    refused(&mut twin(&cluster, "gateway-0", open), "nvme-secrets");
    fs::write(cluster.scratch("wrong"), format!("# Hosts\n{HOST} DHHC-1:00:AAAA:\n")).unwrap();
    refused(&mut twin(&cluster, "gateway-0", &format!("{open}\nnvme-secrets = 'wrong'")), "line 2");

    let secret = crate::sh(&cluster, &format!("nvme gen-dhchap-key -n {HOST}"));
    require_secrets(&cluster, &format!("{HOST} {secret}"));
    let stranger = Host { nqn: "nqn.2027-01.test:stranger".into(), ..host.clone() };
    cluster.run(&format!("nvme allow disk {}", stranger.nqn)).unwrap();
    assert_eq!(stranger.connect(0).err(), Some(NOT_ALLOWED));
    for number in [0, 1] {
        let mut queue = host.connect(number).unwrap();
        assert_eq!(write(&mut queue, 0, &noise(1, 4096)), Err(0x4191));
        assert_closed(queue);
    }
    Raw::open(&cluster.uri(0, "disk")).unwrap().assert_holds(0, &[0; 4096]);
}

#[test]
fn data_that_is_asked_for_may_come_in_parts_and_interleaved() {
    let cluster = start();
    let (_admin, mut queue) = Host { has_digests: true, ..export(&cluster, SIZE) }.open().unwrap();
    let (data, len) = (noise(1, 40 * MIB), 1 << 20);
    for id in 0..40 {
        queue.submit(Entry::io(WRITE, u64::from(id) * MIB, len).numbered(id), &[]);
    }
    // Each write's second half is sent only after the next write's first.
    let (mut half_sent, mut completed) = (None, 0);
    while completed < 40 {
        let pdu = queue.receive().unwrap();
        if pdu[0] != 9 {
            assert_eq!(pdu[22..24], [0, 0]);
            completed += 1;
            continue;
        }
        let id = (&pdu[8..]).get_u16_le();
        let earlier = half_sent.replace(id).map(|id| (id, 1));
        for (id, half) in
            [(id, 0u32)].into_iter().chain(earlier).chain((id == 39).then_some((id, 1)))
        {
            let mut fields = [id, id].map(u16::to_le_bytes).concat();
            [half << 19, 1 << 19, 0].into_iter().for_each(|field| fields.put_u32_le(field));
            queue.put(
                6,
                &fields,
                &data[usize::from(id) * len + half as usize * len / 2..][..len / 2],
            );
        }
    }
    let mut nbd = Raw::open(&cluster.uri(0, "disk")).unwrap();
    nbd.assert_holds(0, &data[..20 * len]);
    nbd.assert_holds(20 * MIB, &data[20 * len..]);
}

#[test]
fn a_wrong_command_gets_an_error_and_a_wrong_header_ends_only_its_queue() {
    let cluster = start();
    let host = Host { has_digests: true, ..export(&cluster, SIZE) };
    let (_admin, mut queue) = host.open().unwrap();
    let mut expected = noise(1, MIB);
    write(&mut queue, 0, &expected).unwrap();

    assert_eq!(write(&mut queue, SIZE - 512, &noise(2, 1024)), Err(0x4080));
    assert_eq!(queue.ask(Entry::io(READ, 0, 512).with(40, &[0xff; 8]), &[]), Err(0x4080));
    assert_eq!(queue.ask(Entry::io(READ, 0, 2 << 20), &[]), Err(0x400f));
    assert_eq!(queue.ask(Entry::io(WRITE, 0, 1024), &[7; 512]), Err(0x400f));
    assert_eq!(queue.ask(Entry::io(WRITE, 0, 512).with(4, &[2]), &[7; 512]), Err(0x400b));
    assert_eq!(queue.ask(Entry::new(0x30, 0), &[]), Err(0x4001));
    queue.submit(Entry::io(WRITE, 0, 4096), &noise(3, 4096));
    queue.output[1000] ^= 1;
    assert_eq!(queue.completion().unwrap().1, Err(0x22));

    let mut ranges = Vec::new();
    for (sector, count) in [(3, 18), (100, 0), (800, 801)] {
        ranges.put_u32_le(0);
        ranges.put_u32_le(count);
        ranges.put_u64_le(sector.into());
        expected[sector as usize * 512..(sector + count) as usize * 512].fill(0);
    }
    queue.ask(Entry::new(0x09, ranges.len()).with(40, &[2]).with(44, &[4]), &ranges).unwrap();

    for spoilt in [2, 20] {
        let mut doomed = host.connect(2).unwrap();
        doomed.submit(Entry::io(WRITE, 0, 512), &[7; 512]);
        doomed.output[spoilt] ^= 1;
        assert_eq!(doomed.receive().unwrap()[0], 3);
        assert_closed(doomed);
    }
    assert_holds(&mut queue, 0, &expected);
}

#[test]
fn a_queues_number_is_refused_while_it_is_in_use() {
    let cluster = start();
    let host = export(&cluster, SIZE);
    let (_admin, queue) = host.open().unwrap();
    assert_eq!(host.connect(1).err(), Some(NO_CONTROLLER));
    drop(queue);
    eventually("the number to be free", || host.connect(1).ok());
}

#[test]
fn a_queue_that_holds_only_half_sent_writes_goes_on_once_there_is_room() {
    let cluster = Options { injector: Injector::BuiltIn, ..options() }.start().unwrap();
    let host = export(&cluster, SIZE);
    let disks =
        |order| cluster.names("node").iter().for_each(|n| cluster.disk_fault(n, order).unwrap());
    let ((_admin, mut parts), mut busy) = (host.open().unwrap(), host.connect(2).unwrap());
    let part = |queue: &mut Queue, id: u16, offset: u32, len: u32| {
        let mut fields = [id, id].map(u16::to_le_bytes).concat();
        [offset, len, 0].into_iter().for_each(|it| fields.put_u32_le(it));
        queue.put(6, &fields, &noise(1, len.into()));
    };
    for (id, len) in [(1, 8 << 10), (2, 64 << 10)] {
        parts.submit(Entry::io(WRITE, u64::from(id) * MIB, len).numbered(id), &[]);
        parts.receive().unwrap();
    }
    // Each flush shows that what is ahead of it has been taken.
    part(&mut parts, 1, 0, 4096);
    parts.ask(Entry::new(0x00, 0), &[]).unwrap();
    disks("stall");
    for at in 0..16 {
        let len = (1 << 20) - 1024;
        busy.submit(Entry::io(WRITE, (8 + at) * MIB, len), &vec![1; len]);
    }
    busy.ask(Entry::new(0x00, 0), &[]).unwrap();
    part(&mut parts, 2, 0, 64 << 10);
    part(&mut parts, 1, 4096, 4096);
    parts.flush().unwrap();
    // Nothing shows that they have been refused. On a slow machine the test is only easier to pass.
    std::thread::sleep(Duration::from_millis(300));
    disks("heal");
    (0..16).for_each(|_| assert!(busy.completion().unwrap().1.is_ok()));
    (0..2).for_each(|_| assert!(parts.completion().unwrap().1.is_ok()));
}

#[test]
fn a_controller_that_is_reset_stays_behind_its_writes_that_are_under_way() {
    let cluster = Options { injector: Injector::BuiltIn, ..options() }.start().unwrap();
    let host = export(&cluster, SIZE);
    let disks =
        |order| cluster.names("node").iter().for_each(|n| cluster.disk_fault(n, order).unwrap());
    let (mut admin, mut old) = host.open().unwrap();
    disks("stall");
    old.submit(Entry::io(0x08, 0, 12 << 20), &[]);
    old.ask(Entry::new(0x00, 0), &[]).unwrap();

    for is_enabled in [0, 1] {
        admin.ask(Entry::fabrics(0, 0).with(44, &[0x14]).with(48, &[is_enabled]), &[]).unwrap();
    }
    let mut new = host.connect(1).unwrap();
    new.submit(Entry::io(WRITE, 11 * MIB, 4096), &noise(1, 4096));
    new.ask(Entry::new(0x00, 0), &[]).unwrap();
    disks("heal");
    new.completion().unwrap().1.unwrap();
    assert_closed(old);
    assert_holds(&mut new, 11 * MIB, &[noise(1, 4096), vec![0; (1 << 20) - 4096]].concat());
}

#[test]
fn nothing_of_a_write_is_written_if_any_part_fails_its_digest() {
    let cluster = start();
    let (_admin, mut queue) = Host { has_digests: true, ..export(&cluster, SIZE) }.open().unwrap();
    let before = noise(1, 3 * 4096);
    write(&mut queue, 0, &before).unwrap();
    for spoilt in 0..3 {
        queue.submit(Entry::io(WRITE, 0, before.len()), &[]);
        assert_eq!(queue.receive().unwrap()[0], 9);
        for part in 0..3 {
            queue.put(6, &[0, part * 4096, 4096, 0].map(u32::to_le_bytes).concat(), &[7; 4096]);
            let in_data = queue.output.len() - 100;
            queue.output[in_data] ^= u8::from(part == spoilt);
        }
        assert_eq!(queue.completion().unwrap().1, Err(0x22));
        assert_holds(&mut queue, 0, &before);
    }
}

/// The hang-up of its I/O queue may lie behind writes that the gateway is not reading. Here it never comes.
#[test]
fn a_host_that_has_died_with_writes_waiting_does_not_keep_its_volume_from_being_deleted() {
    let cluster = start();
    let (admin, mut queue) = export(&cluster, SIZE).open().unwrap();
    // One node is too few for any write, and a deletion needs one to hear of it.
    cluster.names("node")[1..].iter().for_each(|node| cluster.kill(node).unwrap());
    queue.submit(Entry::io(WRITE, 0, 8192), &noise(1, 8192));
    queue.flush().unwrap();
    assert!(cluster.run("volume delete disk --yes").is_err());
    queue.socket.set_nonblocking(true).unwrap();
    assert_eq!(queue.socket.peek(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
    drop(admin);
    eventually("the deletion", || cluster.run("volume delete disk --yes").ok());
}

/// Linux sends many at once. If none is answered in 30 s, it begins them all again.
#[test]
fn the_largest_write_zeroes_that_is_offered_ends_in_time_on_a_limited_volume() {
    let cluster = start();
    let host = export(&cluster, 256 * MIB);
    cluster.run("volume limit disk --bandwidth 2M").unwrap();
    let (mut admin, mut queue) = host.open().unwrap();
    let limits = admin.ask(Entry::new(0x06, 4096).with(40, &[6]), &[]).unwrap();
    let len = 4096_usize << limits[1];
    for id in 0..8 {
        queue.submit(Entry::io(0x08, u64::from(id) * len as u64, len).numbered(id), &[]);
    }
    queue.socket.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    (0..8).for_each(|_| assert!(queue.completion().expect("an answer in time").1.is_ok()));
}

/// Linux 6.1 without multipath sends no keep-alive after a reconnection until its requests have ended.
#[test]
fn a_host_need_not_begin_its_keep_alives_while_it_waits_for_answers() {
    let cluster = Options { nodes: 3, ..options() }.start().unwrap();
    let waiting = Host { keep_alive: 5000, ..export(&cluster, SIZE) };
    let dying = Host { volume: "other".into(), ..waiting.clone() };
    cluster.create_volume("other", SIZE).unwrap();
    cluster.run(&format!("nvme allow other {HOST}")).unwrap();
    let (admin, mut queue) = waiting.open().unwrap();
    let (mut dying_admin, mut dying_queue) = dying.open().unwrap();
    let nodes = cluster.names("node");
    nodes.iter().for_each(|node| cluster.pause(node).unwrap());
    for queue in [&mut queue, &mut dying_queue] {
        queue.submit(Entry::io(WRITE, 0, 4096), &noise(1, 4096));
        queue.flush().unwrap();
    }

    // One that has begun them must keep them up. Its time runs out after the other's would have.
    dying_admin.ask(Entry::new(0x18, 0), &[]).unwrap();
    [dying_admin, dying_queue].into_iter().for_each(assert_closed);
    nodes.iter().for_each(|node| cluster.resume(node).unwrap());
    queue.completion().expect("the controller goes on").1.unwrap();

    // With nothing to wait for, it has no more excuse.
    [admin, queue].into_iter().for_each(assert_closed);
}

/// Waits for the gateway to end the queue, and then sends writes. No send may fail, since Linux
/// counts each failure against a request's retries.
///
/// The gateway allows 2 s for that. A test that has taken longer since it `began` shows nothing.
fn send_past_the_end(queue: &mut Queue, began: Instant) {
    let result = queue.socket.read_to_end(&mut Vec::new()).and_then(|_| {
        (0..4).try_for_each(|_| {
            queue.submit(Entry::io(WRITE, 0, 64 << 10), &noise(2, 64 << 10));
            queue.flush()
        })
    });
    assert!(result.is_ok() || began.elapsed() >= Duration::from_secs(2), "{result:?}");
}

#[test]
fn a_gateway_that_stops_fails_no_send_of_its_host_and_writes_none_of_them() {
    let cluster = start();
    let host = export(&cluster, SIZE);
    let (admin, mut queue) = host.open().unwrap();
    write(&mut queue, 0, &noise(1, 4096)).unwrap();
    let began = Instant::now();
    std::thread::scope(|scope| {
        scope.spawn(|| cluster.terminate("gateway-0").unwrap());
        send_past_the_end(&mut queue, began);
    });
    // The gateway has gone, although this host never hung up.
    assert_closed(admin);
    cluster.restart("gateway-0").unwrap();
    eventually("the gateway", || TcpStream::connect(&host.address).ok());
    let (_admin, mut queue) = eventually("the volume", || host.open().ok());
    assert_holds(&mut queue, 0, &noise(1, 4096));
}

#[test]
fn nor_does_a_lane_that_ends_one_queue() {
    let cluster = start();
    let host = Host { has_digests: true, ..export(&cluster, SIZE) };
    let ((_admin, mut queue), mut doomed) = (host.open().unwrap(), host.connect(2).unwrap());
    write(&mut queue, 0, &noise(1, 4096)).unwrap();
    let began = Instant::now();
    doomed.submit(Entry::io(WRITE, 0, 512), &[7; 512]);
    doomed.output[20] ^= 1;
    assert_eq!(doomed.receive().unwrap()[0], 3);
    send_past_the_end(&mut doomed, began);
    late::kill(doomed.socket)();
    assert_holds(&mut queue, 0, &noise(1, 4096));
}

#[test]
fn each_event_names_a_log_that_can_be_read_and_a_change_is_listed_only_until_it_has_been() {
    let cluster = start();
    let (mut admin, mut queue) = export(&cluster, SIZE).open().unwrap();
    admin.ask(Entry::new(0x09, 0).with(40, &[0x0b]).with(45, &[1]), &[]).unwrap();
    // The third byte of an event's value is its log.
    let next_log = |admin: &mut Queue| {
        admin.submit(Entry::new(0x0c, 0), &[]);
        Entry::new(0x02, 512).with(40, &[admin.receive().unwrap()[10]])
    };
    cluster.run("volume resize disk --size 65M").unwrap();
    let changes = next_log(&mut admin);
    let retaining = changes.with(41, &[0x80]);
    let listed = [retaining, changes, changes].map(|it| admin.ask(it, &[]).unwrap()[0]);
    assert_eq!(listed, [1, 1, 0]);

    assert_eq!(Raw::open(&cluster.uri(0, "disk")).unwrap().write(0, b"newcomer"), 0);
    queue.submit(Entry::io(WRITE, 0, 512), &[2; 512]);
    queue.flush().unwrap();
    let pings = next_log(&mut admin);
    assert_eq!(admin.ask(pings, &[]), Ok(vec![0; 512]));
}

#[test]
fn a_discard_with_one_range_past_the_end_changes_nothing() {
    let cluster = start();
    let (_admin, mut queue) = export(&cluster, MIB).open().unwrap();
    write(&mut queue, 0, &noise(1, 4096)).unwrap();
    let ranges = [8 << 32, 0, 8 << 32, MIB / 512].map(u64::to_le_bytes).concat();
    let discard = Entry::new(0x09, ranges.len()).with(40, &[1]).with(44, &[1 << 2]);
    assert_eq!(queue.ask(discard, &ranges), Err(0x4080));
    assert_holds(&mut queue, 0, &noise(1, 4096));
}

#[test]
#[should_panic = "known issue k-68"]
fn on_loopback_too_a_host_must_prove_who_it_is() {
    let cluster = start();
    assert!(export(&cluster, SIZE).open().is_err(), "known issue k-68: a host's name is enough");
}
