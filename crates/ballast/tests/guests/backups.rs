//! What a backup costs, what binds an increment to its base, and what an interrupted command leaves.

use std::fs;
use std::io::{Read, Write};
use std::process::{Child, Stdio};
use std::time::Duration;

use ballast_verify::cluster::Cluster;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::snapshots::{assert_reads_as, change, here, run, two_snapshots};
use crate::{MIB, eventually, refused, sh, start};

fn snapshots_of(cluster: &Cluster, volume: &str) -> Vec<String> {
    let all: Vec<Value> = cluster.json(&format!("snapshot list {volume}")).unwrap();
    all.iter().map(|it| it["name"].as_str().unwrap().to_owned()).collect()
}

fn begin(cluster: &Cluster, line: &str) -> Child {
    here(cluster, line).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap()
}

/// Its pipes stay open until it has ended.
fn end(mut command: Child, signal: Signal) {
    kill_process(Pid::from_child(&command), signal).unwrap();
    assert!(!eventually("the command ends", || command.try_wait().unwrap()).success());
}

/// An export that has begun to write to a pipe which nobody reads any more.
fn stuck_export(cluster: &Cluster) -> Child {
    let mut export = begin(cluster, "volume export disk -");
    export.stdout.as_mut().unwrap().read_exact(&mut [0; 4096]).unwrap();
    export
}

#[test]
fn a_huge_clone_of_a_deleted_clone_is_exported_by_its_data() {
    let cluster = start();
    two_snapshots(&cluster);
    run(&cluster, "volume clone disk@1 child");
    change(&cluster, "child", "1", &["write -P 1 13M 4k", "write -z -u 1M 1M"]);
    run(&cluster, "snapshot create child@s");
    run(&cluster, "volume clone child@s huge");
    run(&cluster, "volume delete child --yes");
    run(&cluster, "volume resize huge --size 64T");
    change(&cluster, "huge", "1", &["write -P 2 14M 4k"]);
    sh(&cluster, &format!("qemu-io -f raw -c 'write -P 3 63T 4k' {}", cluster.uri(0, "huge")));
    run(&cluster, "snapshot create huge@s");

    let data = [(0, 12 * MIB), (13 * MIB, 65536), (14 * MIB, 65536), (63 << 40, 65536)];
    let data = data.map(|(offset, length)| json!({"offset": offset, "length": length}));
    assert_eq!(cluster.json::<Vec<Value>>("snapshot diff huge@- huge@s").unwrap(), data);
    run(&cluster, "snapshot export huge@s stream");
    run(&cluster, "snapshot import stream copy");
    let copy = cluster.uri(0, "copy");
    sh(&cluster, &format!("qemu-img dd -f raw bs=1M count=32 if={copy} of=start && cmp start 1"));
    assert!(
        !sh(&cluster, &format!("qemu-io -f raw -c 'read -P 3 63T 4k' {copy}")).contains("failed")
    );
}

#[test]
fn an_increment_fits_only_copies_of_its_base_and_needs_no_digest() {
    let cluster = start();
    two_snapshots(&cluster);
    run(&cluster, "snapshot export disk@1 whole");
    run(&cluster, "snapshot export disk@2 change --from disk@1");
    sh(&cluster, "grep -qa from_identity change && ! grep -qa '\"base\"' change");
    run(&cluster, "snapshot import whole copy");
    run(&cluster, "snapshot import change copy");

    // The original takes back what the copy has written.
    change(&cluster, "copy", "2", &["write -P 7 30M 4k"]);
    run(&cluster, "snapshot create copy@3");
    run(&cluster, "snapshot export copy@3 back --from copy@2");
    run(&cluster, "snapshot import back disk");
    assert_reads_as(&cluster, "disk@3", "2");

    run(&cluster, "snapshot import whole other");
    run(&cluster, "snapshot delete other@1 --yes");
    change(&cluster, "other", "1", &["write -P 9 25M 1"]);
    run(&cluster, "snapshot create other@1");
    refused(
        &mut here(&cluster, "snapshot import change other"),
        "other@1 is not known to be a copy",
    );
    assert_reads_as(&cluster, "other", "1");
    // What was made on somebody's word does not pass for a copy either.
    run(&cluster, "snapshot import change other --by-name");
    refused(&mut here(&cluster, "snapshot import back other"), "other@2 is not known to be a copy");
}

#[test]
fn a_chain_of_cephs_snapshots_that_are_named_by_the_time_is_imported() {
    let cluster = start();
    let name = |tag: &[u8], day: u8| [tag, b"\x07\0\0\0", &[day], b"T02:00"].concat();
    for (day, from) in [(b'7', Vec::new()), (b'8', name(b"f", b'7'))] {
        let size = [&b"s"[..], &4096u64.to_le_bytes()].concat();
        let write = [&b"w"[..], &[0; 8], &size[1..], &[day; 4096]].concat();
        let diff = [&b"rbd diff v1\n"[..], &from, &name(b"t", day), &size, &write, b"e"].concat();
        fs::write(cluster.scratch("diff"), diff).unwrap();
        run(&cluster, "snapshot import diff disk --by-name");
        let taken = snapshots_of(&cluster, "disk").pop().unwrap();
        assert!(taken.starts_with(&format!("{}T02_00-", char::from(day))), "{taken}");
        fs::write(cluster.scratch("due"), [day; 4096]).unwrap();
        assert_reads_as(&cluster, &format!("disk@{taken}"), "due");
    }
}

#[test]
fn an_export_or_import_that_is_interrupted_at_a_stuck_pipe_leaves_nothing() {
    let cluster = start();
    two_snapshots(&cluster);
    run(&cluster, "snapshot export disk@1 whole");
    let stream = fs::read(cluster.scratch("whole")).unwrap();
    for signal in [Signal::INT, Signal::TERM] {
        end(stuck_export(&cluster), signal);
        assert_eq!(snapshots_of(&cluster, "disk"), ["1", "2"]);

        let import = begin(&cluster, "snapshot import - copy");
        import.stdin.as_ref().unwrap().write_all(&stream[..stream.len() / 2]).unwrap();
        end(import, signal);
        assert_eq!(cluster.json::<Vec<Value>>("volume list").unwrap().len(), 1);
    }
}

#[test]
fn the_next_export_removes_what_killed_ones_left_and_spares_all_else() {
    let cluster = start();
    two_snapshots(&cluster);
    run(&cluster, "snapshot create disk@export-20270108");
    let running = stuck_export(&cluster);
    let spared = snapshots_of(&cluster, "disk");
    end(stuck_export(&cluster), Signal::KILL);
    assert_eq!(snapshots_of(&cluster, "disk").len(), spared.len() + 1);
    let files = ["ballast-unfinished-killed.draft", "ballast-unfinished-living.draft", "my.draft"];
    let files = files.map(|name| cluster.scratch(name));
    files.iter().for_each(|file| fs::write(file, "data").unwrap());
    let living = fs::File::open(&files[1]).unwrap();
    living.lock().unwrap();

    std::thread::sleep(Duration::from_secs(61));
    run(&cluster, "volume export disk stream");
    assert_eq!(snapshots_of(&cluster, "disk"), spared);
    assert_eq!(files.map(|file| file.exists()), [false, true, true]);
    end(running, Signal::TERM);
    run(&cluster, "snapshot import stream copy");
    assert!(snapshots_of(&cluster, "copy")[0].starts_with("export-"));
}
