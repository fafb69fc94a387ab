//! Large replies, which a lane and its writer take turns to send.

use crate::raw::{self, Raw, header};
use crate::{MIB, noise, options};

#[test]
fn large_and_small_replies_arrive_whole_though_the_socket_keeps_filling() {
    let cluster = options().start().unwrap();
    let mut client = Raw::open(&cluster.create_volume("disk", 64 * MIB).unwrap()).unwrap();
    let contents = noise(1, 32 * MIB);
    assert_eq!(client.write(0, &contents), 0);

    let len_at = |offset: u64| [4096, 3 << 20, 1, 200_000][usize::try_from(offset % 4).unwrap()];
    let offsets: Vec<u64> = (0..200).map(|number| number * 100_001).collect();
    for &offset in &offsets {
        client.send(&header(raw::READ, 0, offset, len_at(offset)));
    }
    let mut answered = Vec::new();
    while answered.len() < offsets.len() {
        let reply = client.receive(16).unwrap();
        assert_eq!(reply[..8], [0x67, 0x44, 0x66, 0x98, 0, 0, 0, 0]);
        let offset = u64::from_be_bytes(reply[8..].try_into().unwrap());
        let data = client.receive(len_at(offset).try_into().unwrap()).unwrap();
        assert!(contents[offset.try_into().unwrap()..].starts_with(&data), "wrong at {offset}");
        answered.push(offset);
    }
    answered.sort_unstable();
    assert_eq!(answered, offsets);
}
