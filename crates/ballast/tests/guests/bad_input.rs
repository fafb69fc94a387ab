//! A client that is mistaken gets a clear error, and one that is hostile harms nobody.

use std::fs;
use std::io::Write;
use std::net::Shutdown;
use std::time::Duration;

use ballast_verify::cluster::{Cluster, Options};

use crate::raw::{self, EINVAL, ENOSPC, Raw, header};
use crate::{MIB, command, eventually, noise, options, refused, start};

const SIZE: u64 = 64 * MIB;

#[test]
fn an_unknown_volume_and_one_in_use_elsewhere_are_refused_in_words() {
    let cluster = Options { gateways: 2, ..options() }.start().unwrap();
    let uri = cluster.create_volume("disk", SIZE).unwrap();
    let info = |uri: String| command(&cluster, &format!("qemu-img info {uri}"));
    refused(&mut info(cluster.uri(0, "nothing")), "there is no volume named \"nothing\"");
    assert!(Raw::open(&cluster.uri(0, "nothing")).is_err());

    let mut first = Raw::open(&uri).unwrap();
    assert_eq!(first.write(0, b"first"), 0);
    refused(&mut info(cluster.uri(1, "disk")), "open on gateway-0");
    first.assert_holds(0, b"first");
    drop(first);
    eventually("the volume to be free", || Raw::open(&cluster.uri(1, "disk")).ok())
        .assert_holds(0, b"first");
}

#[test]
fn a_wrong_request_gets_an_error_and_the_connection_goes_on() {
    let cluster = start();
    let mut client = Raw::open(&cluster.create_volume("disk", SIZE).unwrap()).unwrap();
    let data = noise(1, 8192);
    assert_eq!(client.write(SIZE - 8192, &data), 0);

    assert_eq!(client.write(SIZE - 4096, &noise(2, 4097)), ENOSPC);
    assert_eq!(client.write(u64::MAX - 1, b"wraps"), ENOSPC);
    assert_eq!(client.write(SIZE - 33 * MIB, &noise(3, 33 * MIB)), EINVAL);
    assert_eq!(client.ask(raw::WRITE_ZEROES, 0, SIZE - 4096, u32::MAX), ENOSPC);
    assert_eq!(client.ask(raw::TRIM, 0, SIZE - 4096, 8192), EINVAL);
    assert_eq!(client.ask(raw::TRIM, 1 << 9, SIZE - 4096, 4096), EINVAL);
    assert_eq!(client.ask(raw::READ, 0, SIZE, 1), EINVAL);
    assert_eq!(client.ask(raw::READ, 0, 0, u32::MAX), EINVAL);
    assert_eq!(client.ask(raw::BLOCK_STATUS, 0, 0, 4096), EINVAL);
    assert_eq!(client.ask(77, 0, 0, 4096), EINVAL);
    assert_eq!(client.ask(raw::READ, 0, SIZE, 0), 0);
    client.assert_holds(SIZE - 8192, &data);
}

#[test]
fn a_malformed_frame_ends_its_own_connection_and_changes_nothing() {
    let cluster = start();
    let uri = cluster.create_volume("disk", SIZE).unwrap();
    let mut honest = Raw::open(&uri).unwrap();
    let data = noise(1, 65536);
    assert_eq!(honest.write(0, &data), 0);

    let huge_option = b"\0\0\0\x01IHAVEOPT\0\0\0\x07\xff\xff\xff\xff";
    for greeting in
        [&b"GET / HTTP/1.0\r\n\r\n"[..], b"\0\0\0\x01NOTMAGIC\0\0\0\0\0\0\0\0", huge_option]
    {
        let mut client = Raw::connect(&uri).unwrap();
        client.send(greeting);
        client.assert_closed();
    }
    let mut garbled = Raw::open(&uri).unwrap();
    garbled.send(&noise(2, 100));
    garbled.assert_closed();
    let mut cut_short = Raw::open(&uri).unwrap();
    cut_short.send(&[header(raw::WRITE, 0, 0, 65536), noise(3, 65535)].concat());
    cut_short.0.shutdown(Shutdown::Write).unwrap();
    cut_short.assert_closed();

    honest.assert_holds(0, &data);
}

#[test]
fn requests_ahead_of_a_disconnect_are_answered() {
    let cluster = start();
    let uri = cluster.create_volume("disk", SIZE).unwrap();
    let mut client = Raw::open(&uri).unwrap();
    let data = noise(1, 4096);
    let writes =
        (0..500).flat_map(|block| [header(raw::WRITE, 0, block * 4096, 4096), data.clone()]);
    client.send(&writes.chain([header(raw::DISCONNECT, 0, 0, 0)]).collect::<Vec<_>>().concat());
    client.0.shutdown(Shutdown::Write).unwrap();
    (0..500).for_each(|_| assert_eq!(client.reply(), 0));
    client.assert_closed();
    Raw::open(&uri).unwrap().assert_holds(0, &data.repeat(500));
}

#[test]
fn clients_that_hoard_or_dawdle_cost_bounded_memory_and_keep_nobody_out() {
    ballast_runtime::raise_descriptor_limit();
    let one_lane = vec!["--lanes".into(), "1".into()];
    let cluster = Options { up_args: one_lane, ..options() }.start().unwrap();
    let uri = cluster.create_volume("disk", SIZE).unwrap();
    let data = noise(1, 32 * MIB);
    assert_eq!(Raw::open(&uri).unwrap().write(0, &data), 0);

    let silent: Vec<_> = (0..2000).map(|_| Raw::connect(&uri).unwrap()).collect();
    let mut idle: Vec<_> = (0..1000).map(|_| Raw::open(&uri).unwrap()).collect();
    // Nor does a connection keep the buffer that its largest write needed.
    idle[..24].iter_mut().for_each(|client| assert_eq!(client.write(0, &data), 0));
    let hostile = |bytes: Vec<u8>| {
        let mut client = Raw::open(&uri).unwrap();
        client.0.set_write_timeout(Some(Duration::from_millis(100))).unwrap();
        let _ = client.0.write_all(&bytes);
        client
    };
    // Between them they ask for terabytes, and read none of it.
    let deaf = |len| hostile(header(raw::READ, 0, 0, len).repeat(20_000));
    let unfinished = || hostile([&header(raw::WRITE, 0, 0, 32 << 20), &data[1..]].concat());
    let hoarders: Vec<_> = (0..6).map(|_| (deaf(4096), deaf(32 << 20), unfinished())).collect();

    let mut honest = Raw::open(&uri).unwrap();
    assert_eq!(honest.write(32 * MIB, &data[..4096]), 0);
    honest.assert_holds(32 * MIB, &data[..4096]);
    honest.assert_holds(0, &data);
    assert!(peak_memory(&cluster) < 512 * MIB, "{} MiB", peak_memory(&cluster) / MIB);
    drop((silent, hoarders));
    idle.into_iter().for_each(|mut client| client.assert_holds(0, &data[..512]));
}

pub fn peak_memory(cluster: &Cluster) -> u64 {
    let pid = cluster.process("gateway-0").unwrap().pid;
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<u64>().unwrap() << 10
}
