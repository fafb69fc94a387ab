//! A source's end frees its migration's target only if that cannot have missed a write.

use std::os::unix::net::UnixStream;

use ballast_verify::cluster::Cluster;

use crate::attachments::{attach, attachments, open, start, write_in_vain};
use crate::keeper::ask_for_size;
use crate::raw::{DISCONNECT, Raw, TRIM, WRITE, header};
use crate::{eventually, noise, path_of};

fn close(cluster: &Cluster, mut source: Raw) {
    source.send(&header(DISCONNECT, 0, 0, 0));
    await_release(cluster);
}

fn await_release(cluster: &Cluster) {
    eventually("the source's gateway to let go", || {
        let info: serde_json::Value = cluster.json("volume info disk").unwrap();
        (!info["open_on"].to_string().contains("gateway-0")).then_some(())
    });
}

/// The source has written since its target was attached, and has then been shut down.
fn stranded_target(cluster: &Cluster) -> Raw {
    let mut source = open(cluster, 0, &attach(cluster, "source"));
    let mut target = open(cluster, 1, &attach(cluster, "target --migrating"));
    assert_eq!(source.write(0, b"newer"), 0);
    target.assert_holds(0, b"newer");
    close(cluster, source);
    target
}

#[test]
fn a_source_that_has_written_and_is_shut_down_keeps_its_volume() {
    let cluster = &start();
    let mut target = stranded_target(cluster);
    write_in_vain(cluster, &mut target, &noise(1, 4096));
    open(cluster, 0, &attach(cluster, "source")).assert_holds(0, b"newer");
}

#[test]
fn a_source_that_is_resumed_after_the_hand_over_writes_nothing() {
    let cluster = &start();
    let export = attach(cluster, "source");
    let mut source = open(cluster, 0, &export);
    let mut target = open(cluster, 1, &attach(cluster, "target --migrating"));
    assert_eq!(source.write(0, b"old"), 0);
    cluster.run("volume detach disk --holder source").unwrap();
    assert_eq!(target.write(0, b"new"), 0);
    source.assert_closed();
    assert!(Raw::open(&cluster.uri(0, &export)).is_err());
    target.assert_holds(0, b"new");
}

/// That detach is also the last step of a migration that has completed.
#[test]
#[should_panic = "known issue k-60"]
fn and_so_does_one_that_is_then_detached() {
    let cluster = &start();
    let _target = stranded_target(cluster);
    cluster.run("volume detach disk --holder source").unwrap();
    assert!(attachments(cluster) != ["target writer"], "known issue k-60: the target can write");
}

#[test]
fn a_source_that_has_written_and_closed_can_be_detached_while_a_trim_waits() {
    let cluster = &start();
    let mut target = stranded_target(cluster);
    target.send(&header(TRIM, 0, 4096, 2 << 20));
    let status = || String::from_utf8(cluster.command("status").output().unwrap().stdout).unwrap();
    eventually("the wait", || status().contains("detach disk --holder source").then_some(()));
    cluster.run("volume detach disk --holder source").unwrap();
    assert_eq!(target.reply(), 0);
}

#[test]
fn a_look_at_a_dead_sources_disk_frees_no_target() {
    let cluster = &start();
    let export = attach(cluster, "source");
    let source = open(cluster, 0, &export);
    let mut target = open(cluster, 1, &attach(cluster, "target --migrating"));
    drop(source);
    await_release(cluster);
    close(cluster, open(cluster, 0, &export));
    write_in_vain(cluster, &mut target, &noise(1, 4096));
}

#[test]
fn nor_does_its_gateways_crash_if_the_target_then_opens_the_volume_there() {
    let cluster = &start();
    let mut source = open(cluster, 0, "disk");
    assert_eq!(source.write(0, b"newer"), 0);
    let other = cluster.create_volume("other", 1 << 20).unwrap();
    cluster.kill("gateway-0").unwrap();
    cluster.restart("gateway-0").unwrap();
    eventually("the gateway", || Raw::open(&other).ok());
    let mut target = open(cluster, 0, &attach(cluster, "target --migrating"));
    target.send(&[header(WRITE, 0, 0, 4096), noise(1, 4096)].concat());
    let status = || String::from_utf8(cluster.command("status").output().unwrap().stdout).unwrap();
    eventually("the wait", || {
        assert_eq!(attachments(cluster), ["target migrating"]);
        status().contains("confirm disk --holder target").then_some(())
    });
}

#[test]
fn nor_does_a_vhost_sources_crash() {
    let cluster = &start();
    let (export, there) = (attach(cluster, "source"), path_of(cluster, "gateway-0", "vhost"));
    let path = cluster.run(&format!("vhost add {export} --dir {there}")).unwrap();
    let source = UnixStream::connect(path.trim()).unwrap();
    ask_for_size(&source);
    let mut target = open(cluster, 1, &attach(cluster, "target --migrating"));
    drop(source);
    await_release(cluster);
    write_in_vain(cluster, &mut target, &noise(1, 4096));
}

#[test]
fn a_source_with_the_bare_name_that_has_only_read_frees_its_target_by_closing() {
    for gateway in [0, 1] {
        let cluster = &start();
        let mut source = open(cluster, 0, "disk");
        source.assert_holds(0, &[0; 4]);
        let mut target = open(cluster, gateway, &attach(cluster, "target --migrating"));
        source.send(&header(DISCONNECT, 0, 0, 0));
        assert_eq!(target.write(0, b"mine"), 0);
    }
}
