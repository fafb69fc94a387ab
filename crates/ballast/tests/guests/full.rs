//! A full cluster refuses new allocation, and nothing else.

use std::fs::OpenOptions;

use ballast_cast::Cast;
use ballast_verify::cluster::Options;

use crate::raw::{self, ENOSPC, Raw};
use crate::{LIMIT, MIB, assert_replicas_agree, command, eventually, noise, options};

const CHUNK: u64 = 4 * MIB;
const CHUNKS: u64 = 4096;

#[test]
fn a_full_cluster_refuses_new_chunks_and_goes_on_with_the_rest() {
    let cluster = Options { disk_size: 256 * MIB, ..options() }.start().unwrap();
    // One disk is larger, so that some members of a group still have room when others have none.
    cluster.down().unwrap();
    let disk = cluster.process("node-0").unwrap().disk.unwrap();
    let disk = OpenOptions::new().write(true).open(disk).unwrap();
    disk.set_len(0).and_then(|()| disk.set_len(512 * MIB)).unwrap();
    cluster.up().unwrap();
    cluster.wait_healthy(LIMIT).unwrap();

    let mut doomed = Raw::open(&cluster.create_volume("doomed", 16 * CHUNK).unwrap()).unwrap();
    (0..16).for_each(|chunk| assert_eq!(doomed.write(chunk * CHUNK, b"doomed"), 0));
    drop(doomed);

    let uri = cluster.create_volume("disk", CHUNKS * CHUNK).unwrap();
    let mut client = Raw::open(&uri).unwrap();
    let (held, refused): (Vec<_>, Vec<_>) =
        (0..CHUNKS).map(|chunk| chunk * CHUNK).partition(|&at| {
            let error = client.write(at, &noise(at, 4096));
            assert!(error == 0 || error == ENOSPC, "error {error}");
            error == 0
        });
    assert!(held.len() > 8 && refused.len() > 8, "{} chunks fitted", held.len());
    let last = refused[refused.len() - 1];
    let printed = command(&cluster, &format!("qemu-io -f raw -c 'write {last} 4k' {uri}")).output();
    assert!(String::from_utf8_lossy(&printed.unwrap().stdout).contains("No space left"));

    for &at in &held {
        client.assert_holds(at, &noise(at, 4096));
        assert_eq!(client.write(at + 1000, &noise(at + 1, 65536)), 0, "an overwrite");
        client.assert_holds(at + 1000, &noise(at + 1, 65536));
    }
    for &at in &refused {
        client.assert_holds(at, &[0; 4096]);
        assert_eq!(client.ask(raw::TRIM, 0, at + 100, 10_000), 0, "a trim allocates nothing");
    }
    assert_replicas_agree(&cluster);

    let mut waiting = refused.iter().cycle();
    for &at in &held[..8] {
        assert_eq!(client.ask(raw::TRIM, 0, at, CHUNK.exact::<u32>()), 0);
    }
    eventually("room", || (client.write(*waiting.next().unwrap(), b"room") == 0).then_some(()));
    // Fill it again, so that only the deletion can make room.
    let still_refused: Vec<_> =
        refused.iter().filter(|&&at| client.write(at, b"room") != 0).collect();
    eventually("the deletion", || cluster.run("volume delete doomed --yes").ok());
    let mut waiting = still_refused.into_iter().cycle();
    eventually("room", || (client.write(*waiting.next().unwrap(), b"room") == 0).then_some(()));
    assert_replicas_agree(&cluster);
}
