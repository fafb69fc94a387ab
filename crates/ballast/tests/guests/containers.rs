//! Disks as people download and back them up: compressed, in archives, and in hypervisors' formats.

use std::fs;

use ballast_verify::cluster::Cluster;
use serde_json::{Value, json};

use crate::{MIB, PROGRAM, command, noise, refused, sh, start};

const DECOMPRESS: &str = "Decompress it first";
const UNPACK: &str = "Take the disk out of it first";
const CONVERT: &str = "qemu-img convert -O raw";

/// How each file is made from `disk`, and the advice that it must get.
const CONTAINERS: &[(&str, &str)] = &[
    ("gzip <disk >file", DECOMPRESS),
    ("xz -0 <disk >file", DECOMPRESS),
    ("zstd <disk >file", DECOMPRESS),
    ("bzip2 <disk >file", DECOMPRESS),
    ("lz4 <disk >file", DECOMPRESS),
    ("pzstd <disk >file", DECOMPRESS),
    ("lz4 -l <disk >file", DECOMPRESS),
    ("tar cSJf file disk", DECOMPRESS),
    ("tar cf file disk", UNPACK),
    ("tar cf file --format ustar disk", UNPACK),
    ("tar cf file --format v7 disk", UNPACK),
    ("tar cf file --label monday disk", UNPACK),
    ("lzma <disk | dd of=file iflag=fullblock conv=sync", DECOMPRESS),
    ("zip -q - disk >file", UNPACK),
    ("qemu-img convert -O qcow2 disk file", CONVERT),
    ("qemu-img convert -O qcow disk file", CONVERT),
    ("qemu-img convert -O qed disk file", CONVERT),
    ("qemu-img convert -O vdi disk file", CONVERT),
    ("qemu-img convert -O vhdx disk file", CONVERT),
    ("qemu-img convert -O parallels disk file", CONVERT),
    ("qemu-img convert -O vpc disk file", CONVERT),
    ("qemu-img convert -O vpc -o subformat=fixed disk file", CONVERT),
    ("qemu-img convert -O vmdk disk file", CONVERT),
    ("qemu-img convert -O vmdk -o subformat=streamOptimized disk file", CONVERT),
    ("qemu-img convert -O vmdk -o subformat=monolithicFlat disk file", CONVERT),
    ("echo '<!DOCTYPE html><title>404 Not Found</title>' >file", "may have failed"),
    ("printf '404: Not Found' >file", "whole sectors"),
    ("(printf Salted__ && cat disk) >file", "whole sectors"),
];

fn ballast(cluster: &Cluster, line: &str) -> String {
    format!("{PROGRAM} --cluster {} {line}", cluster.dir().display())
}

fn with_a_disk() -> Cluster {
    let cluster = start();
    fs::write(cluster.scratch("disk"), [vec![0; 1 << 20], noise(1, MIB)].concat()).unwrap();
    cluster
}

#[test]
fn a_disk_in_a_container_is_refused_with_advice_from_a_file_or_a_pipe() {
    let cluster = with_a_disk();
    let import = |line: &str| ballast(&cluster, &format!("snapshot import {line}"));
    for (make, advice) in CONTAINERS {
        sh(&cluster, &format!("rm -f file && {make}"));
        let piped = format!("cat file | {}", import("- copy --raw --size $(stat -c %s file)"));
        for line in [import("file copy --raw"), piped] {
            refused(&mut command(&cluster, &line), advice);
        }
        assert_eq!(cluster.json::<Value>("volume list").unwrap(), json!([]), "{make}");
    }
    sh(&cluster, "gzip disk");
    refused(&mut command(&cluster, &import("disk.gz copy")), DECOMPRESS);
}

#[test]
fn a_backup_is_not_taken_for_a_raw_disk() {
    let cluster = with_a_disk();
    sh(&cluster, &ballast(&cluster, "snapshot import disk disk@1 --raw"));
    sh(&cluster, &ballast(&cluster, "snapshot export disk@1 stream"));
    let line = ballast(&cluster, "snapshot import stream copy --raw");
    refused(&mut command(&cluster, &line), "Leave out --raw");
}

#[test]
fn file_systems_are_raw_disks_and_anything_can_be_imported_as_it_is() {
    let cluster = with_a_disk();
    let iso = "truncate -s 2M file && printf '\\1CD001\\1' | dd of=file bs=1k seek=32 conv=notrunc";
    for (make, flags) in [
        ("/usr/sbin/mkfs.ext4 -q file 8M", ""),
        (iso, ""),
        ("tar cf file disk", "--as-is"),
        ("qemu-img convert -O vpc -o subformat=fixed disk file", "--as-is"),
    ] {
        sh(&cluster, &format!("rm -f file && {make}"));
        sh(&cluster, &ballast(&cluster, &format!("snapshot import file copy --raw {flags}")));
        sh(&cluster, &format!("nbdcopy {} - | cmp - file", cluster.uri(0, "copy")));
        cluster.run("volume delete copy --yes").unwrap();
    }
}
