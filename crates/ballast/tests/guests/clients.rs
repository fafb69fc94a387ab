//! QEMU's tools, libnbd, fio and e2fsprogs agree with the gateway.

use std::fs;
use std::os::unix::fs::FileExt;

use ballast_cast::Cast;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::Value;

use crate::raw::{NO_HOLE, Raw, TRIM, WRITE_ZEROES};
use crate::{MIB, assert_replicas_agree, noise, path_of, sh, start};

/// Data, holes and runs of written zeroes, on and off every kind of boundary.
fn make_image(cluster: &ballast_verify::cluster::Cluster) {
    let image = fs::File::create(cluster.scratch("image")).unwrap();
    image.set_len(96 * MIB).unwrap();
    for (offset, len) in [(0, 1), (4095, 2), (4 * MIB - 513, 40 * MIB), (96 * MIB - 512, 512)] {
        image.write_all_at(&noise(offset, len), offset).unwrap();
    }
    image.write_all_at(&vec![0; 5 * MIB.exact::<usize>()], 10 * MIB + 100).unwrap();
}

#[test]
fn qemu_img_converts_an_image_in_and_finds_it_identical() {
    let cluster = start();
    let uri = cluster.create_volume("disk", 96 * MIB).unwrap();
    make_image(&cluster);
    sh(&cluster, &format!("qemu-io -f raw -c 'write -P 7 0 96M' {uri}"));
    sh(&cluster, &format!("qemu-img convert -n -W -m 16 -f raw -O raw image {uri}"));
    sh(&cluster, &format!("qemu-img compare -f raw -F raw image {uri}"));
    assert_replicas_agree(&cluster);
}

#[test]
fn qemu_io_sees_unaligned_writes_zeroes_and_discards_as_a_file_does() {
    let cluster = start();
    let uri = cluster.create_volume("disk", 48 * MIB).unwrap();
    let mut random = StdRng::seed_from_u64(1);
    let mut script = "write -P 9 511 32M\n".to_owned();
    let mut expected = vec![0; 48 * MIB.exact::<usize>()];
    expected[511..][..32 * MIB.exact::<usize>()].fill(9);
    for _ in 0..600 {
        let longest = [512, 4096, 20_000, 600_000][random.random_range(0..4)];
        let len: usize = random.random_range(1..=longest);
        // Near the ends of chunks, so that requests overlap each other and cross them.
        let at = (random.random_range(1..11) << 22) - random.random_range(0..=longest);
        let (verb, byte) = match (random.random_range(0..6), random.random()) {
            (0, _) => ("discard".to_owned(), 0),
            (1, _) => ("write -z".to_owned(), 0),
            (2, _) => ("write -z -u".to_owned(), 0),
            (3, byte) => (format!("write -f -P {byte}"), byte),
            (_, byte) => (format!("write -P {byte}"), byte),
        };
        // QEMU drops what is unaligned of a discard.
        let (at, len) =
            if verb == "discard" { (at & !511, len.next_multiple_of(512)) } else { (at, len) };
        expected[at..at + len].fill(byte);
        script += &format!("{verb} {at} {len}\nread -P {byte} {at} {len}\nflush\n");
    }
    fs::write(cluster.scratch("script"), script).unwrap();
    fs::write(cluster.scratch("expected"), expected).unwrap();
    let printed = sh(&cluster, &format!("qemu-io -f raw -d unmap {uri} <script"));
    assert!(!printed.contains("failed"), "{printed}");
    sh(&cluster, &format!("qemu-img compare -f raw -F raw expected {uri}"));
    assert_replicas_agree(&cluster);
}

#[test]
fn nbdcopy_makes_a_round_trip_over_several_connections_and_both_kinds_of_socket() {
    let cluster = start();
    let uri = cluster.create_volume("disk", 96 * MIB).unwrap();
    let unix = format!("nbd+unix:///disk?socket={}", path_of(&cluster, "gateway-0", "nbd_socket"));
    make_image(&cluster);
    let many = "--connections 4 --threads 4";
    sh(&cluster, &format!("nbdcopy {many} --flush image {uri}"));
    sh(&cluster, &format!("nbdcopy {many} '{unix}' copy; cmp image copy"));
    sh(&cluster, &format!("nbdcopy --allocated --request-size {} image '{unix}'", 32 * MIB));
    sh(&cluster, &format!("nbdcopy --no-extents --request-size {} {uri} - | cmp image", 32 * MIB));
}

#[test]
fn nbdinfo_lists_volumes_and_maps_their_holes() {
    let cluster = start();
    let uri = cluster.create_volume("disk", 1024 * MIB).unwrap();
    cluster.create_volume("other", MIB).unwrap();
    let json = |script: String| serde_json::from_str::<Value>(&sh(&cluster, &script)).unwrap();

    let listed = json(format!("nbdinfo --list --json {}", cluster.uri(0, "")));
    let [disk, other] = &listed["exports"].as_array().unwrap()[..] else { panic!("{listed}") };
    assert_eq!((&disk["export-name"], &other["export-size"]), (&"disk".into(), &MIB.into()));
    assert_eq!(disk["contexts"][0], "base:allocation");
    assert_eq!(disk["block_size_maximum"], 32 * MIB);
    for ability in ["flush", "fua", "trim", "zero", "fast_zero", "multi_conn", "df"] {
        assert_eq!(disk[format!("can_{ability}")], true, "{ability}");
    }

    let changes = "-c 'write 4k 8k' -c 'write 3M 6M' -c 'discard 5M 1M' -c 'write -z 512M 64k'";
    sh(&cluster, &format!("qemu-io -f raw -d unmap {changes} -c 'write -z -u 8M 2M' {uri}"));
    let map = json(format!("nbdinfo --map --json {uri}"));
    let data = map.as_array().unwrap().iter().filter(|extent| extent["type"] == 0);
    let data: Vec<_> =
        data.map(|it| ["offset", "length"].map(|n| it[n].as_u64().unwrap())).collect();
    assert_eq!(data, [[4096, 8192], [3 * MIB, 2 * MIB], [6 * MIB, 2 * MIB], [512 * MIB, 65536]]);
}

#[test]
fn zeroing_part_of_a_block_takes_its_space_only_with_no_hole() {
    let cluster = start();
    let uri = cluster.create_volume("disk", 8 * MIB).unwrap();
    // Space is taken by the segment, so each request has its own.
    let zero_at = |offset: u64| {
        let mut raw = Raw::open(&uri).unwrap();
        assert_eq!(raw.ask(WRITE_ZEROES, NO_HOLE, offset, 512), 0);
        assert_eq!(raw.ask(WRITE_ZEROES, 0, offset + MIB, 512), 0);
        assert_eq!(raw.ask(TRIM, 0, offset + 2 * MIB, 512), 0);
        raw.assert_holds(offset, &[0; 4096]);
    };
    zero_at(0);
    // A volume that has layers takes another path.
    cluster.run("snapshot create disk@1").unwrap();
    zero_at(4 * MIB);
    let map: Value =
        serde_json::from_str(&sh(&cluster, &format!("nbdinfo --map --json {uri}"))).unwrap();
    let data = map.as_array().unwrap().iter().filter(|extent| extent["type"] == 0);
    let data: Vec<_> =
        data.map(|it| ["offset", "length"].map(|n| it[n].as_u64().unwrap())).collect();
    assert_eq!(data, [[0, 4096], [4 * MIB, 4096]]);
}

#[test]
fn a_trim_of_part_of_a_hole_leaves_it_a_hole_beside_data_too() {
    let cluster = start();
    let uri = cluster.create_volume("disk", MIB).unwrap();
    let mut raw = Raw::open(&uri).unwrap();
    assert_eq!(raw.write(0, &[1; 4096]), 0);
    // This read finds the write applied, so that its segment has its space.
    raw.assert_holds(0, &[1; 4096]);
    assert_eq!(raw.ask(TRIM, 0, 4096 - 512, 1024), 0);
    raw.assert_holds(0, &[vec![1; 4096 - 512], vec![0; 4096 + 512]].concat());
    let map = sh(&cluster, &format!("nbdinfo --map {uri}"));
    assert!(map.split_whitespace().take(4).eq(["0", "4096", "0", "data"]), "{map}");
}

#[test]
fn fio_verifies_random_writes_of_mixed_sizes_on_several_volumes() {
    let cluster = start();
    let mut jobs = String::new();
    for (name, sizes) in [("a", "4k-4k"), ("b", "512-8k"), ("c", "512-1m")] {
        let uri = cluster.create_volume(name, 64 * MIB).unwrap();
        jobs += &format!(" --name {name} --uri {uri} --bsrange {sizes}");
    }
    let how = "--ioengine nbd --rw randwrite --iodepth 32 --size 32m --numjobs 2";
    let check = "--offset_increment 32m --verify crc32c --verify_backlog 512 --verify_fatal 1";
    sh(&cluster, &format!("fio {how} {check} {jobs}"));
    assert_replicas_agree(&cluster);
}

#[test]
fn an_ext4_image_passes_e2fsck_after_a_round_trip_and_a_restart() {
    let cluster = start();
    let uri = cluster.create_volume("disk", 128 * MIB).unwrap();
    let files = concat!(env!("CARGO_MANIFEST_DIR"), "/..");
    sh(&cluster, &format!("mke2fs -q -t ext4 -d {files} image 128M"));
    sh(&cluster, &format!("qemu-img convert -n -f raw -O raw image {uri}"));
    cluster.kill_all().unwrap();
    cluster.up().unwrap();
    sh(&cluster, &format!("nbdcopy {uri} copy; e2fsck -fn copy; cmp image copy"));
}

#[test]
fn qemu_reconnects_to_a_gateway_that_was_killed_and_goes_on() {
    let cluster = start();
    cluster.create_volume("disk", 64 * MIB).unwrap();
    let socket = path_of(&cluster, "gateway-0", "nbd_socket");
    let disk =
        format!("driver=nbd,server.type=unix,server.path={socket},export=disk,reconnect-delay=120");
    // Rounds of writes in flight together, until the test says that it has had enough.
    let rounds = r#"round=0; until [ -e enough ]; do round=$((round % 250 + 1))
        for i in {0..31}; do echo "aio_write -q -P $round $((i * 2))M 64k"; done; echo aio_flush
        for i in {0..31}; do echo "read -q -P $round $((i * 2))M 64k"; done; echo "read 0 1"
        sleep 0.002; done"#;
    let script = format!("({rounds}) | qemu-io --image-opts {disk} >printed 2>&1");
    let printed = || fs::read_to_string(cluster.scratch("printed")).unwrap_or_default();
    let mut client = crate::command(&cluster, &script).spawn().unwrap();
    for _ in 0..4 {
        let before = printed().matches("read 1/1").count();
        crate::eventually("progress", || {
            (printed().matches("read 1/1").count() > before + 3).then_some(())
        });
        cluster.restart("gateway-0").unwrap();
    }
    fs::write(cluster.scratch("enough"), "").unwrap();
    assert!(client.wait().unwrap().success() && !printed().contains("failed"), "{}", printed());
}

#[test]
fn a_client_that_connects_after_a_resize_has_returned_gets_the_new_size() {
    let cluster = crate::start();
    let uri = cluster.create_volume("disk", MIB).unwrap();
    let _holder = crate::raw::Raw::open(&uri).unwrap();
    for size in 2..40 {
        cluster.run(&format!("volume resize disk --size {size}M")).unwrap();
        assert_eq!(crate::raw::Raw::open(&uri).unwrap().write(size * MIB - 4, b"last"), 0);
    }
}
