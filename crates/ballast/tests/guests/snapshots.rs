//! Snapshots, clones and backups, from the command line and through QEMU's tools.

use std::fs;
use std::io::Write;
use std::net::TcpListener;
use std::process::Stdio;

use ballast_cast::Cast;
use ballast_verify::cluster::{Cluster, Options};
use serde_json::{Value, json};

use crate::common::path_of;
use crate::{MIB, assert_replicas_agree, command, eventually, noise, options, refused, sh, start};

const CEPH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/guests/ceph.sh");

/// Does the same to an export and to the file that stands for it.
fn change(cluster: &Cluster, export: &str, file: &str, commands: &[&str]) {
    let commands: String = commands.iter().map(|it| format!("-c '{it}' ")).collect();
    for target in [&cluster.uri(0, export), file] {
        let printed = sh(cluster, &format!("qemu-io -f raw -d unmap {commands} {target}"));
        assert!(!printed.contains("failed"), "{printed}");
    }
}

#[track_caller]
fn assert_reads_as(cluster: &Cluster, export: &str, file: &str) {
    sh(cluster, &format!("nbdcopy {} - | cmp - {file}", cluster.uri(0, export)));
}

/// Runs a command in the scratch folder.
fn here(cluster: &Cluster, line: &str) -> std::process::Command {
    let mut command = cluster.command(line);
    command.current_dir(cluster.scratch(""));
    command
}

#[track_caller]
fn run(cluster: &Cluster, line: &str) {
    ballast_verify::cluster::output_of(&mut here(cluster, line)).unwrap();
}

/// `disk@1` and `disk@2`, which read as the files `1` and `2`.
fn two_snapshots(cluster: &Cluster) {
    let mut image = noise(1, 12 * MIB);
    image.resize(32 * MIB.exact::<usize>(), 0);
    fs::write(cluster.scratch("1"), image).unwrap();
    run(cluster, "snapshot import 1 disk@1 --raw");
    sh(cluster, "cp 1 2");
    change(
        cluster,
        "disk",
        "2",
        &["write -P 5 1000 3000", "write -z -u 4M 4M", "write -P 6 20M 4k"],
    );
    run(cluster, "snapshot create disk@2");
}

fn open_on(cluster: &Cluster, volume: &str) -> Option<Value> {
    Some(cluster.json::<Value>(&format!("volume info {volume}")).ok()?["open_on"].take())
}

fn used_bytes(cluster: &Cluster) -> u64 {
    cluster.json::<Value>("status").unwrap()["used_bytes"].as_u64().unwrap()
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
    run(&cluster, "snapshot export huge@s stream");
    assert_eq!(cluster.json::<Vec<Value>>("snapshot diff huge@- huge@s").unwrap(), data);
    run(&cluster, "snapshot import stream copy");
    let copy = cluster.uri(0, "copy");
    sh(&cluster, &format!("qemu-img dd -f raw bs=1M count=32 if={copy} of=start && cmp start 1"));
    let far = sh(&cluster, &format!("qemu-io -f raw -c 'read -P 3 63T 4k' {copy}"));
    assert!(!far.contains("failed"), "{far}");
}

#[test]
fn a_snapshot_is_read_only_and_is_compared_rolled_back_to_and_deleted() {
    let cluster = Options { gateways: 2, ..options() }.start().unwrap();
    two_snapshots(&cluster);
    let listed: Vec<Value> = cluster.json("snapshot list disk").unwrap();
    let listed: Vec<_> = listed.iter().map(|it| (it["name"].clone(), it["size"].clone())).collect();
    assert_eq!(listed, ["1", "2"].map(|name| (json!(name), json!(32 * MIB))));
    assert_eq!(cluster.json::<Vec<Value>>("volume list").unwrap().len(), 1);
    sh(&cluster, &format!("nbdinfo --is read-only {}", cluster.uri(1, "disk@1")));
    let changed = [(0, 64 << 10), (4 * MIB, 4 * MIB), (20 * MIB, 64 << 10)];
    let changed = changed.map(|(offset, length)| json!({ "offset": offset, "length": length }));
    assert_eq!(cluster.json::<Vec<Value>>("snapshot diff disk@1 disk@2").unwrap(), changed);
    let map = format!("nbdinfo --json --map=ballast:changed:1 {}", cluster.uri(1, "disk@2"));
    let mut map: Vec<Value> = serde_json::from_str(&sh(&cluster, &map)).unwrap();
    map.retain(|it| it["type"] == 1);
    let map = map.iter().map(|it| json!({ "offset": it["offset"], "length": it["length"] }));
    assert_eq!(map.collect::<Vec<_>>(), changed);
    let unknown = format!("nbdinfo --map=ballast:changed:0 {}", cluster.uri(1, "disk@2"));
    assert!(!command(&cluster, &unknown).output().unwrap().status.success());
    let usage: Value = cluster.json("volume usage disk").unwrap();
    assert_eq!(usage["volume"]["shared"], 12 * MIB + MIB / 2);
    let urls =
        cluster.names("monitor").into_iter().map(|it| path_of(&cluster, &it, "metrics") + "/usage");
    let page =
        sh(&cluster, &format!("curl -sf --noproxy '*' {}", urls.collect::<Vec<_>>().join(" ")));
    for (kind, name, bytes) in
        [("shared", "", &usage["volume"]["shared"]), ("own", "1", &usage["snapshots"][0]["own"])]
    {
        let line = format!("usage_{kind}_bytes{{volume=\"disk\",snapshot=\"{name}\"}} {bytes}\n");
        assert_eq!(page.matches(&line).count(), 1, "{page}");
    }
    refused(&mut cluster.command("snapshot create disk@1"), "already exists");
    refused(&mut cluster.command("volume resize disk@1 --size 1G"), "no such volume");

    let open =
        ["disk", "disk@1"].map(|it| ballast_verify::nbd::Connection::open(&cluster.uri(1, it)));
    let [_volume, mut snapshot] = open.map(Result::unwrap);
    let written = snapshot.exchange(ballast_verify::nbd::Command::Write, 0, &mut [1; 512]);
    assert_eq!(written.unwrap(), Err(1));
    assert_reads_as(&cluster, "disk@1", "1");
    refused(&mut cluster.command("snapshot rollback disk@1 --yes"), "disk is open on gateway-1");
    refused(&mut cluster.command("snapshot delete disk@1 --yes"), "disk@1 is open on gateway-1");
    drop((_volume, snapshot));

    run(&cluster, "snapshot rollback disk@1 --yes");
    assert_reads_as(&cluster, "disk", "1");
    run(&cluster, "snapshot delete disk@1 --yes");
    assert_reads_as(&cluster, "disk@2", "2");
    run(&cluster, "snapshot delete disk@2 --yes");
    eventually("the space", || (used_bytes(&cluster) == 3 * 12 * MIB).then_some(()));
    assert_reads_as(&cluster, "disk", "1");
    assert_replicas_agree(&cluster);
}

#[test]
fn a_clone_outlives_its_parent_whose_space_goes_with_the_last_user() {
    let cluster = start();
    two_snapshots(&cluster);
    run(&cluster, "volume clone disk@1 child");
    refused(&mut cluster.command("volume clone disk@1 other child"), "already exists");
    run(&cluster, "volume grant disk --none");
    for export in ["disk", "disk@1", "@flatten-1"] {
        let uri = cluster.uri(0, export);
        assert!(!command(&cluster, &format!("nbdinfo {uri}")).output().unwrap().status.success());
    }
    run(&cluster, "volume resize child --size 40M");
    sh(&cluster, "cp 1 child; truncate -s 40M child");
    let changes = ["write -P 8 777 9000", "write -z -u 4100 5000000", "write -P 9 39M 1000"];
    change(&cluster, "child", "child", &changes);
    run(&cluster, "snapshot create child@1");
    run(&cluster, "volume clone child@1 grandchild");
    sh(&cluster, "cp child grandchild");
    change(&cluster, "grandchild", "grandchild", &["write -P 3 11M 700", "discard 0 1M"]);

    run(&cluster, "volume delete disk --yes");
    assert_reads_as(&cluster, "child", "child");
    run(&cluster, "volume flatten child --wait");
    assert_reads_as(&cluster, "child@1", "child");
    run(&cluster, "volume delete child --yes");
    assert_reads_as(&cluster, "grandchild", "grandchild");
    assert_replicas_agree(&cluster);
    run(&cluster, "volume delete grandchild --yes");
    eventually("the space", || (used_bytes(&cluster) == 0).then_some(()));
}

#[test]
fn a_backup_is_restored_in_another_cluster_and_a_bad_stream_changes_nothing() {
    let source = start();
    two_snapshots(&source);
    run(&source, "snapshot export disk@1 whole");
    run(&source, "snapshot export disk@2 change --from disk@1");
    let [whole, change] = ["whole", "change"].map(|it| fs::read(source.scratch(it)).unwrap());
    assert!(whole.len() < 13 << 20 && change.len() < 80 << 10);
    // From here on the thread is in the network of the second cluster.
    let target = start();
    sh(&source, &format!("cp 1 2 whole change {}", target.scratch("").display()));
    let spoil = |stream: &[u8]| {
        let mut damaged = stream.to_vec();
        damaged[stream.len() - 2000] ^= 1;
        fs::write(target.scratch("damaged"), damaged).unwrap();
        fs::write(target.scratch("short"), &stream[..stream.len() - 25]).unwrap();
        refused(&mut here(&target, "snapshot import damaged copy"), "is damaged");
        refused(&mut here(&target, "snapshot import short copy"), "cut short");
    };

    spoil(&whole);
    assert_eq!(target.json::<Value>("volume list").unwrap(), json!([]));
    run(&target, "volume create empty --size 32M");
    refused(&mut here(&target, "snapshot import change empty"), "out of order");
    refused(&mut here(&target, "snapshot import whole empty"), "already exists");
    run(&target, "snapshot import whole copy");
    spoil(&change);
    assert_reads_as(&target, "copy", "1");

    sh(&target, &format!("qemu-io -f raw -c 'write 9M 4k' {}", target.uri(0, "copy")));
    refused(&mut here(&target, "snapshot import change copy"), "has changed since copy@1");
    run(&target, "snapshot rollback copy@1 --yes");
    run(&target, "snapshot import change copy");
    refused(&mut here(&target, "snapshot import change copy"), "already exists");
    assert_reads_as(&target, "copy@1", "1");
    assert_reads_as(&target, "copy@2", "2");
    assert_eq!(target.json::<Vec<Value>>("snapshot list copy").unwrap().len(), 2);
}

#[test]
fn an_imported_snapshot_has_the_time_of_its_original() {
    let cluster = &start();
    two_snapshots(cluster);
    run(cluster, "snapshot export disk@1 whole");
    run(cluster, "snapshot export disk@2 increment --from disk@1");
    run(cluster, "snapshot import whole copy");
    run(cluster, "snapshot import increment copy");
    let times = |volume| {
        let all: Vec<Value> = cluster.json(&format!("snapshot list {volume}")).unwrap();
        Vec::from_iter(all.iter().map(|it| it["unix_ms"].as_u64().unwrap()))
    };
    assert_eq!(times("copy"), times("disk"));
}

#[test]
fn of_two_imports_that_begin_together_only_one_has_the_volume() {
    let cluster = start();
    two_snapshots(&cluster);
    sh(&cluster, "cp 2 3");
    change(&cluster, "disk", "3", &["write -P 7 0 8k", "write -P 7 30M 4k"]);
    run(&cluster, "snapshot create disk@3");
    run(&cluster, "snapshot export disk@1 whole");
    run(&cluster, "snapshot export disk@2 to-2 --from disk@1");
    run(&cluster, "snapshot export disk@3 to-3 --from disk@1");
    run(&cluster, "snapshot import whole copy");

    for pair in [["2", "3"], ["2", "2"]].repeat(2) {
        let begin = |name| here(&cluster, &format!("snapshot import to-{name} copy")).spawn();
        let succeeded = pair.map(begin).map(|import| import.unwrap().wait().unwrap().success());
        assert_ne!(succeeded[0], succeeded[1]);
        let winner = pair[usize::from(succeeded[1])];
        assert_reads_as(&cluster, "copy", winner);
        assert_reads_as(&cluster, &format!("copy@{winner}"), winner);
        run(&cluster, "snapshot rollback copy@1 --yes");
        run(&cluster, &format!("snapshot delete copy@{winner} --yes"));
    }
}

#[test]
fn an_import_that_has_lost_its_volume_undoes_nothing_of_its_successors() {
    let cluster = start();
    two_snapshots(&cluster);
    run(&cluster, "snapshot export disk@1 1.stream");
    // With a digest to check, the import would notice its gateway's death at once.
    run(&cluster, "snapshot export disk@2 2.stream --from disk@1 --by-name");
    for (name, tidy) in [("1", "volume delete copy --yes"), ("2", "snapshot rollback copy@1 --yes")]
    {
        // Its pipe falls silent, and then its gateway restarts.
        let mut hung = here(&cluster, "snapshot import - copy --by-name");
        let mut hung = hung.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let stream = fs::read(cluster.scratch(&format!("{name}.stream"))).unwrap();
        // More than a pipe holds, if it has that, so this waits for a new volume to be opened.
        let part = &stream[..(stream.len() / 2).min(512 << 10)];
        hung.stdin.as_ref().unwrap().write_all(part).unwrap();
        eventually("the import", || {
            let detail = cluster.json::<Value>("volume info copy").ok()?;
            let all = cluster.run("snapshot list copy").ok()?;
            (detail["open_on"] != json!([]) && !all.contains("import-")).then_some(())
        });
        cluster.kill("gateway-0").unwrap();
        cluster.restart("gateway-0").unwrap();
        eventually("the gateway", || cluster.run(tidy).ok());
        run(&cluster, &format!("snapshot import {name}.stream copy --by-name"));

        drop(hung.stdin.take());
        let said = String::from_utf8(hung.wait_with_output().unwrap().stderr).unwrap();
        assert_reads_as(&cluster, "copy", name);
        assert!(said.contains("could not be undone"), "{said}");
        eventually("the volume to close", || {
            (cluster.json::<Value>("volume info copy").ok()?["open_on"] == json!([])).then_some(())
        });
    }
}

#[test]
fn an_increment_is_refused_by_another_base_of_the_same_name() {
    let cluster = start();
    two_snapshots(&cluster);
    run(&cluster, "snapshot export disk@2 change --from disk@1");
    run(&cluster, "snapshot import 1 other --raw");
    sh(&cluster, "cp 1 other");
    change(&cluster, "other", "other", &["write -P 9 25M 1"]);
    run(&cluster, "snapshot create other@1");
    refused(&mut here(&cluster, "snapshot import change other"), "other@1 holds other data");
    assert_reads_as(&cluster, "other", "other");

    // The same bytes will do, however they came there: here by a write, its undoing and a clone.
    change(&cluster, "other", "other", &["write -P 0 25M 1"]);
    run(&cluster, "snapshot create other@mended");
    run(&cluster, "volume clone other@mended clone");
    run(&cluster, "snapshot create clone@1");
    run(&cluster, "snapshot import change clone");
    assert_reads_as(&cluster, "clone@2", "2");

    run(&cluster, "snapshot export disk@2 unchecked --from disk@1 --by-name");
    run(&cluster, "snapshot rollback other@1 --yes");
    refused(&mut here(&cluster, "snapshot import unchecked other@a"), "pass --by-name");
    run(&cluster, "snapshot import unchecked other@a --by-name");
    run(&cluster, "snapshot rollback other@1 --yes");
    run(&cluster, "snapshot import change other@b --by-name");
}

#[test]
fn a_diff_of_cephs_is_refused_by_another_base_of_the_same_name() {
    let cluster = start();
    run(&cluster, "volume create other --size 1M");
    sh(&cluster, &format!("qemu-io -f raw -c 'write 0 4k' {}", cluster.uri(0, "other")));
    run(&cluster, "snapshot create other@1");
    // What `rbd export-diff` says of an empty image that has not changed between its snapshots 1 and 2.
    let names = b"rbd diff v1\nf\x01\0\0\x001t\x01\0\0\x002s";
    fs::write(cluster.scratch("diff"), [&names[..], &MIB.to_le_bytes(), b"e"].concat()).unwrap();
    refused(&mut here(&cluster, "snapshot import diff other"), "gives only the name");
    assert_eq!(cluster.json::<Vec<Value>>("snapshot list other").unwrap().len(), 1);
}

#[test]
fn no_guest_opens_a_volume_while_an_import_writes_to_it() {
    let cluster = start();
    two_snapshots(&cluster);
    run(&cluster, "snapshot export disk@1 1.stream");
    run(&cluster, "snapshot export disk@2 2.stream --from disk@1");
    let guest = format!("qemu-io -f raw -c 'write 25M 4k' {}", cluster.uri(0, "copy"));
    for name in ["1", "2"] {
        let mut import = here(&cluster, "snapshot import - copy");
        let mut import = import.stdin(Stdio::piped()).spawn().unwrap();
        let stream = fs::read(cluster.scratch(&format!("{name}.stream"))).unwrap();
        let (most, end) = stream.split_at(stream.len() - 1);
        import.stdin.as_ref().unwrap().write_all(most).unwrap();
        eventually("the import", || (open_on(&cluster, "copy")? != json!([])).then_some(()));
        refused(&mut command(&cluster, &guest), "an import is writing to it");

        import.stdin.take().unwrap().write_all(end).unwrap();
        assert!(import.wait().unwrap().success());
        assert_reads_as(&cluster, "copy", name);
        assert_reads_as(&cluster, &format!("copy@{name}"), name);
        eventually("its end", || (open_on(&cluster, "copy")? == json!([])).then_some(()));
    }

    // No gateway could keep out the guests of another.
    run(&cluster, "snapshot rollback copy@1 --yes");
    run(&cluster, "volume share copy");
    refused(&mut here(&cluster, "snapshot import 2.stream copy@3"), "volume unshare copy");
}

#[test]
fn nor_one_that_a_killed_import_has_left_half_written() {
    let cluster = start();
    two_snapshots(&cluster);
    run(&cluster, "snapshot export disk@1 whole");
    let stream = fs::read(cluster.scratch("whole")).unwrap();
    let mut import =
        here(&cluster, "snapshot import - copy").stdin(Stdio::piped()).spawn().unwrap();
    // This is more than a pipe holds, so it waits until the import is writing.
    import.stdin.as_ref().unwrap().write_all(&stream[..stream.len() / 2]).unwrap();
    import.kill().unwrap();
    import.wait().unwrap();
    eventually("its end", || (open_on(&cluster, "copy")? == json!([])).then_some(()));

    let guest = format!("nbdcopy {} half", cluster.uri(0, "copy"));
    if command(&cluster, &guest).status().unwrap().success() {
        let [read, due] = ["half", "1"].map(|file| fs::read(cluster.scratch(file)).unwrap());
        assert!(read == due, "a guest has read half of an image");
    }
}

#[test]
fn what_a_killed_import_leaves_is_refused_everywhere_and_the_advice_works() {
    // It has written nothing by the first of these, and something by the second.
    [4 << 20, 24 << 20].into_iter().for_each(kill_imports_after);
}

fn kill_imports_after(bytes: usize) {
    let cluster = Options { gateways: 2, ..options() }.start().unwrap();
    two_snapshots(&cluster);
    fs::write(cluster.scratch("3"), noise(3, 32 * MIB)).unwrap();
    sh(&cluster, &format!("nbdcopy 3 {}", cluster.uri(0, "disk")));
    run(&cluster, "snapshot create disk@3");
    run(&cluster, "snapshot export disk@3 change --from disk@1");
    for (file, target, remedy, due) in [
        ("1", "copy@1 --raw --size 32M", "volume delete copy", "1"),
        ("change", "copy", "snapshot rollback copy@1", "3"),
    ] {
        let stream = fs::read(cluster.scratch(file)).unwrap();
        let mut import = here(&cluster, &format!("snapshot import - {target}"));
        let mut import = import.stdin(Stdio::piped()).spawn().unwrap();
        import.stdin.as_ref().unwrap().write_all(&stream[..bytes]).unwrap();
        import.kill().unwrap();
        import.wait().unwrap();

        for uri in [0, 1].map(|gateway| cluster.uri(gateway, "copy")) {
            let guest = format!("qemu-io -r -f raw -c 'read 0 4k' {uri}");
            refused(&mut command(&cluster, &guest), "or was cut short");
        }
        let (advice, again) =
            (format!("`ballast {remedy}`"), format!("snapshot import {file} {target}"));
        assert!(cluster.run("volume info copy").unwrap().contains(&advice));
        for line in
            ["snapshot create copy@half", "volume export copy half", "volume resize copy --size 1G"]
        {
            refused(&mut here(&cluster, line), &advice);
        }
        refused(&mut here(&cluster, &again), &advice);
        if file == "change" {
            refused(&mut here(&cluster, "snapshot delete copy@1 --yes"), &advice);
            assert_reads_as(&cluster, "copy@1", "1");
        }

        eventually("its end", || (open_on(&cluster, "copy")? == json!([])).then_some(()));
        run(&cluster, &format!("{remedy} --yes"));
        run(&cluster, &again);
        assert_reads_as(&cluster, "copy", due);
        eventually("the reader", || (open_on(&cluster, "copy")? == json!([])).then_some(()));
    }
}

#[test]
fn no_guest_gets_in_before_an_import_has_reached_its_gateway_or_by_sharing() {
    let cluster = start();
    fs::write(cluster.scratch("image"), noise(1, MIB)).unwrap();
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let line = format!(
        "snapshot import image copy --raw --gateway nbd://{}",
        silent.local_addr().unwrap()
    );
    let mut hung = here(&cluster, &line).spawn().unwrap();
    let connection = silent.accept().unwrap();
    let guest = format!("qemu-io -f raw -c 'write 0 4k' {}", cluster.uri(0, "copy"));
    refused(&mut command(&cluster, &guest), "an import is writing to it");
    run(&cluster, "volume share copy");
    refused(&mut command(&cluster, &guest), "an import is writing to it");

    drop(connection);
    assert!(!hung.wait().unwrap().success());
    assert_eq!(cluster.json::<Value>("volume list").unwrap(), json!([]));
}

#[test]
fn an_import_that_waits_for_its_gateway_spares_the_next_volume_of_that_name() {
    let cluster = start();
    two_snapshots(&cluster);
    run(&cluster, "snapshot export disk@1 whole");
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let line =
        format!("snapshot import whole copy --gateway nbd://{}", silent.local_addr().unwrap());
    let mut hung = here(&cluster, &line).spawn().unwrap();
    let connection = silent.accept().unwrap();
    run(&cluster, "volume delete copy --yes");
    run(&cluster, "snapshot import whole copy");

    drop(connection);
    assert!(!hung.wait().unwrap().success());
    assert_reads_as(&cluster, "copy", "1");
}

#[test]
fn an_import_that_does_not_fit_is_undone_and_deleting_a_snapshot_makes_room() {
    let cluster = Options { nodes: 3, disk_size: 256 * MIB, ..options() }.start().unwrap();
    fs::write(cluster.scratch("large"), noise(2, 300 * MIB)).unwrap();
    refused(&mut here(&cluster, "snapshot import large large --raw"), "the cluster is full");
    assert_eq!(cluster.json::<Value>("volume list").unwrap(), json!([]));
    eventually("the space", || (used_bytes(&cluster) == 0).then_some(()));

    let uri = cluster.create_volume("disk", 32 * MIB).unwrap();
    let fill =
        |byte| sh(&cluster, &format!("qemu-io -f raw -c 'write -P {byte} 0 32M' {uri} || true"));
    let full_at = (1..).find(|round| {
        run(&cluster, &format!("snapshot create disk@{round}"));
        fill(*round).contains("No space left")
    });
    run(&cluster, "snapshot delete disk@2 --yes");
    run(&cluster, "snapshot delete disk@3 --yes");
    eventually("room", || (!fill(99).contains("No space left")).then_some(()));
    let last = full_at.unwrap();
    let check = format!("qemu-io -r -f raw -c 'read -P {} 0 32M' {uri}@{last}", last - 1);
    assert!(!sh(&cluster, &check).contains("failed"));
}

#[test]
fn a_disk_moves_from_ceph_in_each_of_its_formats() {
    let cluster = start();
    sh(&cluster, &format!("unshare --map-root-user --net {CEPH}"));
    run(&cluster, "snapshot import rbd-1.raw raw@1 --raw");
    run(&cluster, "snapshot import rbd-0-1.diff diffs");
    run(&cluster, "snapshot import rbd.image image");
    refused(&mut here(&cluster, "snapshot import rbd-2.diff diffs"), "out of order");
    for volume in ["raw", "diffs"] {
        run(&cluster, &format!("snapshot import rbd-1-2.diff {volume} --by-name"));
        run(&cluster, &format!("snapshot import rbd-2.diff {volume} --by-name"));
    }
    for volume in ["raw", "diffs", "image"] {
        assert_reads_as(&cluster, &format!("{volume}@1"), "rbd-1.raw");
        assert_reads_as(&cluster, &format!("{volume}@2"), "rbd-2.raw");
        assert_reads_as(&cluster, volume, "rbd.raw");
    }
}

#[test]
fn no_data_goes_through_another_clusters_gateway() {
    let live = start();
    two_snapshots(&live);
    run(&live, "snapshot export disk@1 whole");
    run(&live, "volume clone disk@2 same-0");
    let socket = path_of(&live, "gateway-0", "nbd_socket");
    let other = start();
    sh(&live, &format!("cp whole {}", other.scratch("").display()));
    let slip = |line: &str| {
        let line = format!("{line} --gateway nbd+unix://?socket={socket}");
        refused(&mut here(&other, &line), "is not this cluster's");
    };

    slip("snapshot import whole disk");
    slip("bench --prefix same --volumes 1 --size 32M --duration 1s");
    assert_eq!(other.json::<Value>("volume list").unwrap(), json!([]));
    run(&other, "snapshot import whole disk");
    slip("snapshot export disk@1 stream");
    for volume in ["disk", "same-0"] {
        sh(&live, &format!("nbdcopy 'nbd+unix:///{volume}?socket={socket}' - | cmp - 2"));
    }
}

#[test]
fn a_stream_that_would_shrink_its_volume_is_not_written_and_the_advice_works() {
    let cluster = start();
    two_snapshots(&cluster);
    run(&cluster, "volume resize disk --size 64M");
    run(&cluster, "snapshot create disk@large");
    run(&cluster, "snapshot rollback disk@1 --yes");
    change(&cluster, "disk", "1", &["write -P 7 1M 4k"]);
    run(&cluster, "snapshot create disk@small");
    refused(&mut here(&cluster, "snapshot export disk@small c --from disk@large"), "is smaller");

    run(&cluster, "snapshot export disk@1 a");
    run(&cluster, "snapshot export disk@large b --from disk@1");
    run(&cluster, "snapshot export disk@small c --from disk@1");
    run(&cluster, "snapshot import a copy");
    run(&cluster, "snapshot import b copy");
    run(&cluster, "snapshot rollback copy@1 --yes");
    run(&cluster, "snapshot import c copy");
    assert_reads_as(&cluster, "copy@small", "1");
}

#[test]
fn bench_writes_to_no_volume_that_it_has_not_made() {
    let cluster = start();
    two_snapshots(&cluster);
    run(&cluster, "volume clone disk@2 bench-1");
    let bench = "bench --volumes 2 --size 32M --warm-up 0s --duration 1s --rate 100";
    refused(&mut cluster.command(bench), "bench-1 exists already");
    let alone = format!("{} {bench} --gateway {}", crate::PROGRAM, cluster.gateways()[0]);
    refused(&mut command(&cluster, &alone), "--overwrite");
    assert_reads_as(&cluster, "bench-1", "2");
    run(&cluster, &format!("{bench} --overwrite"));
}
