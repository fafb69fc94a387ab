//! The controller's calls, held to the specification's errors and idempotence.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU32, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use ballast_csi::messages::*;
use ballast_verify::cluster::{Cluster, Options};
use serde_json::Value;
use tonic::Code::{
    Aborted, AlreadyExists, FailedPrecondition, InvalidArgument, NotFound, OutOfRange, Unavailable,
    Unimplemented,
};

use crate::driver::*;
use crate::{MIB, command, eventually, options, refused, sh, start};

fn info(cluster: &Cluster, name: &str) -> Value {
    cluster.json(&format!("volume info {name}")).unwrap()
}

fn names(cluster: &Cluster, list: &str) -> Vec<String> {
    let all: Vec<Value> = cluster.json(list).unwrap();
    all.iter().map(|it| it["name"].as_str().unwrap().into()).collect()
}

fn io(cluster: &Cluster, export: &str, request: &str) -> String {
    format!("qemu-io -f raw -c '{request}' {}", cluster.uri(0, export))
}

#[test]
fn a_volume_is_made_once_and_as_it_was_asked_for() {
    let cluster = start();
    let driver = Controller::start(&cluster);
    let plugin: GetPluginInfoResponse =
        call(&driver.socket, "Identity/GetPluginInfo", Empty {}).unwrap();
    assert_eq!(plugin.name, "csi.ballast.local");
    fails(call::<_, Empty>(&driver.socket, "Node/NodeGetInfo", Empty {}), Unimplemented, "");

    let with =
        |pairs| CreateVolumeRequest { parameters: texts(pairs), ..claim("a", 1_000_000_000) };
    let limited =
        with(&[("iops", "500"), ("bandwidth", "1M"), ("csi.storage.k8s.io/pvc/name", "x")]);
    let volume = driver.create(limited.clone()).unwrap();
    assert_eq!((volume.volume_id.as_str(), volume.capacity_bytes), ("k-a", 1_000_001_536));
    assert_eq!(driver.create(limited).unwrap(), volume);
    fails(driver.create(with(&[("iops", "501")])), AlreadyExists, "other limits");
    fails(driver.create(claim("a", 2 << 30)), AlreadyExists, "another size");
    fails(driver.create(claim_from("k-a", "a", MIB)), AlreadyExists, "another source");
    fails(driver.create(with(&[("iosp", "1")])), InvalidArgument, "iosp");
    fails(driver.create(with(&[("weight", "0")])), InvalidArgument, "weight");
    fails(driver.create(claim("", MIB)), InvalidArgument, "name");
    fails(driver.create(claim("b", 1 << 62)), OutOfRange, "at most");
    let within = |required_bytes, limit_bytes| CreateVolumeRequest {
        capacity_range: Some(CapacityRange { required_bytes, limit_bytes }),
        ..claim("b", 0)
    };
    fails(driver.create(within(-1, 0)), InvalidArgument, "negative");
    fails(driver.create(within(8192, 4096)), OutOfRange, "at most");
    assert_eq!(driver.create(within(0, 10_000)).unwrap().capacity_bytes, 8192);
    for (kind, mode) in [("block", 2), ("", 3), ("", 4), ("block", 5), ("ntfs", 1)] {
        let volume_capabilities =
            [capability("", 1), capability(kind, mode)].map(Option::unwrap).to_vec();
        let request = CreateVolumeRequest {
            volume_capabilities: volume_capabilities.clone(),
            ..claim("c", MIB)
        };
        fails(
            driver.create(request),
            InvalidArgument,
            if mode == 1 { "ext4 or xfs" } else { "ReadWriteOnce" },
        );
        let request =
            ValidateVolumeCapabilitiesRequest { volume_id: "k-a".into(), volume_capabilities };
        let answer: ValidateVolumeCapabilitiesResponse =
            driver.call("ValidateVolumeCapabilities", request).unwrap();
        assert!(answer.confirmed.is_none() && !answer.message.is_empty());
    }
    let odd = ["ä/../@#~ \n".into(), "x".repeat(128), "x".repeat(127) + "y"];
    let ids =
        BTreeSet::from(odd.map(|name: String| driver.create(claim(&name, MIB)).unwrap().volume_id));
    assert!(ids.len() == 3 && ids.iter().all(|it| it.len() == 34), "{ids:?}");

    let change = |pairs| ControllerModifyVolumeRequest {
        volume_id: "k-a".into(),
        mutable_parameters: texts(pairs),
    };
    driver.call::<Empty>("ControllerModifyVolume", change(&[("iops", "7")])).unwrap();
    fails(
        driver.call::<Empty>("ControllerModifyVolume", change(&[("pool", "x")])),
        InvalidArgument,
        "pool",
    );
    let limits = info(&cluster, "k-a")["limits"].take();
    assert!(limits["operations_per_second"] == 7 && limits["bytes_per_second"] == MIB, "{limits}");
    assert_eq!([2 << 30, MIB].map(|it| driver.expand("k-a", it).unwrap()), [2 << 30; 2]);
    assert_eq!(info(&cluster, "k-a")["size"], 2u64 << 30);
    fails(driver.expand("k-none", MIB), NotFound, "k-none");

    cluster.create_volume("foreign", MIB).unwrap();
    for id in ["k-a", "k-a", "foreign", "k-b#1", "k-/../foreign"] {
        driver.delete(id).unwrap();
    }
    fails(driver.delete(""), InvalidArgument, "volume_id");
    fails(driver.create(claim_from("foreign", "d", MIB)), NotFound, "foreign");
    let left = BTreeSet::from_iter(names(&cluster, "volume list"));
    assert_eq!(&left - &ids, ["foreign", "k-b"].map(String::from).into());

    let admin = format!(
        "{DRIVER} --endpoint unix://x controller --cluster {0} --credential {0}/credentials/admin.pem",
        cluster.dir().display()
    );
    refused(&mut command(&cluster, &admin), "credential issue driver");
}

#[test]
fn a_storage_class_names_the_pool_whose_room_is_reported() {
    let up_args = ["--pools", "fast=3,large=4"].map(String::from).into();
    let cluster = Options { nodes: 7, up_args, ..options() }.start().unwrap();
    let driver = Controller::start(&cluster);
    let create = |pool, request| {
        driver.create(CreateVolumeRequest { parameters: texts(&[("pool", pool)]), ..request })
    };
    fails(driver.create(claim("a", MIB)), InvalidArgument, "which pool");
    for _ in 0..2 {
        create("fast", claim("a", MIB)).unwrap();
        create("large", claim_from("k-a", "b", MIB)).unwrap();
    }
    fails(create("large", claim("a", MIB)), AlreadyExists, "another pool");
    fails(create("a/b", claim("c", MIB)), InvalidArgument, "pool");
    for request in [claim("c", MIB), claim_from("k-a", "c", MIB)] {
        fails(create("slow", request), InvalidArgument, "fast, large");
    }
    assert_eq!(
        ["fast", "large"].map(|it| names(&cluster, &format!("volume list --pool {it}"))),
        [["k-a"], ["k-b"]]
    );

    let room = |pool, mode| {
        let (parameters, volume_capabilities) =
            (texts(&[("pool", pool)]), Vec::from_iter(capability("", mode)));
        let answer =
            driver.call("GetCapacity", GetCapacityRequest { parameters, volume_capabilities });
        answer.map(|it: GetCapacityResponse| it.available_capacity).unwrap()
    };
    eventually("both pools' room", || {
        let listed: Vec<Value> = cluster.json("pool list").unwrap();
        let rooms = [room("fast", 0), room("large", 1)];
        (!rooms.contains(&0)
            && listed.iter().map(|it| it["usable_bytes"].as_i64()).eq(rooms.map(Some)))
        .then_some(())
    });
    assert_eq!(room("fast", 5), 0);

    let unique = "snapshot-0b5ac1de-7c2f-4e1a-9d3b-5f6a7b8c9d0e";
    let [id, plain] = [unique, "nightly"].map(|it| driver.snapshot("k-a", it).unwrap().snapshot_id);
    cluster.run("volume move k-a --pool large --wait").unwrap();
    let listed = |snapshot_id: &str| {
        let request =
            ListSnapshotsRequest { snapshot_id: snapshot_id.into(), ..Default::default() };
        let answer: ListSnapshotsResponse = driver.call("ListSnapshots", request).unwrap();
        Vec::from_iter(answer.entries.into_iter().map(|it| it.snapshot.unwrap().snapshot_id))
    };
    assert_eq!(listed(&id), [id.as_str()]);
    for _ in 0..2 {
        create("large", claim_from(&id, "d", MIB)).unwrap();
    }
    [&id, &plain].into_iter().for_each(|it| _ = driver.delete(it).unwrap());
    let left = listed("");
    assert!(matches!(&left[..], [only] if only.ends_with("@nightly")), "{left:?}");
}

#[test]
fn a_volume_has_one_node_and_the_last_never_writes_again() {
    let cluster = start();
    let driver = Controller::start(&cluster);
    driver.create(claim("a", MIB)).unwrap();
    fails(driver.publish("k-none", "one"), NotFound, "k-none");
    fails(driver.publish("k-a", ""), InvalidArgument, "node_id");
    fails(driver.publish("k-a", "a,hostnqn=b"), NotFound, "cannot name");
    let first = driver.publish("k-a", "one").unwrap();
    assert_eq!(driver.publish("k-a", "one").unwrap(), first);
    fails(driver.publish("k-a", "two"), FailedPrecondition, ":one");
    fails(driver.delete("k-a"), FailedPrecondition, "attached");
    driver.unpublish("k-a", "two").unwrap();
    sh(&cluster, &io(&cluster, &first["export"], "write -P 1 0 4K"));

    // Kubernetes must not hear that the node has gone while one of its writes could still land.
    let nodes = cluster.names("node");
    nodes.iter().for_each(|it| cluster.pause(it).unwrap());
    thread::scope(|scope| {
        scope.spawn(|| fails(driver.unpublish("k-a", "one"), Unavailable, "may still land"));
        eventually("the order", || info(&cluster, "k-a")["attachments"][0].is_null().then_some(()));
        fails(driver.publish("k-a", "two"), Aborted, "under way");
    });
    fails(driver.unpublish("k-a", "one"), Unavailable, "may still land");
    nodes.iter().for_each(|it| cluster.resume(it).unwrap());
    eventually("the nodes", || driver.unpublish("k-a", "one").ok());

    let again = driver.publish("k-a", "one").unwrap();
    assert!(
        !command(&cluster, &io(&cluster, &first["export"], "write -P 2 0 4K"))
            .status()
            .unwrap()
            .success()
    );
    sh(&cluster, &io(&cluster, &again["export"], "read -P 1 0 4K"));
    for id in ["k-a", "k-a", "k-none"] {
        driver.unpublish(id, "").unwrap();
    }
    cluster.run("volume share k-a").unwrap();
    fails(driver.publish("k-a", "two"), FailedPrecondition, "shared");
}

#[test]
fn snapshots_and_clones_keep_their_data_whatever_is_deleted() {
    let cluster = start();
    let driver = Controller::start(&cluster);
    ["a", "b"].iter().for_each(|it| _ = driver.create(claim(it, 2 * MIB)).unwrap());
    sh(&cluster, &io(&cluster, "k-a", "write -P 1 0 1M"));
    let snapshot = driver.snapshot("k-a", "s").unwrap();
    assert!(
        snapshot.snapshot_id == "k-a@s" && snapshot.ready_to_use && snapshot.size_bytes == 2 << 20
    );
    sh(&cluster, &io(&cluster, "k-a", "write -P 2 0 1M"));
    assert_eq!(driver.snapshot("k-a", "s").unwrap(), snapshot);
    fails(driver.snapshot("k-b", "s"), AlreadyExists, "k-a");
    fails(driver.snapshot("k-none", "t"), NotFound, "k-none");
    ["t", "u"].iter().for_each(|it| _ = driver.snapshot("k-b", it).unwrap());

    let list = |max_entries, token: &str, volume: &str, id: &str| {
        let (starting_token, source_volume_id, snapshot_id) =
            (token.into(), volume.into(), id.into());
        let request =
            ListSnapshotsRequest { max_entries, starting_token, source_volume_id, snapshot_id };
        let ListSnapshotsResponse { entries, next_token } =
            driver.call("ListSnapshots", request)?;
        Ok((
            Vec::from_iter(entries.into_iter().map(|it| it.snapshot.unwrap().snapshot_id))
                .join(" "),
            next_token,
        ))
    };
    let (first, token) = list(2, "", "", "").unwrap();
    assert_eq!(
        (first.as_str(), list(1, &token, "", "").unwrap()),
        ("k-a@s k-b@t", ("k-b@u".into(), String::new()))
    );
    fails(list(0, "nonsense", "", ""), Aborted, "starting_token");
    for (volume, id, wanted) in [
        ("k-b", "", "k-b@t k-b@u"),
        ("", "k-b@u", "k-b@u"),
        ("k-a", "k-b@u", ""),
        ("x", "", ""),
        ("", "x", ""),
    ] {
        assert_eq!(list(0, "", volume, id).unwrap().0, wanted);
    }

    fails(driver.create(claim_from("k-a@none", "c", MIB)), NotFound, "none");
    let capacity_range = Some(CapacityRange { required_bytes: 0, limit_bytes: 4096 });
    for source in ["k-a", "k-a@s"] {
        fails(
            driver.create(CreateVolumeRequest { capacity_range, ..claim_from(source, "c", 0) }),
            OutOfRange,
            "at most",
        );
    }
    // As if an earlier call had been cut short after its first order.
    cluster.run("volume clone k-a@s k-old").unwrap();
    for (source, name) in [("k-a@s", "old"), ("k-a", "new")].repeat(2) {
        let request = CreateVolumeRequest {
            parameters: texts(&[("weight", "7")]),
            ..claim_from(source, name, 3 * MIB)
        };
        assert_eq!(
            driver.create(request.clone()).unwrap().content_source,
            request.volume_content_source
        );
        let made = info(&cluster, &format!("k-{name}"));
        assert!(made["size"] == 3 * MIB && made["limits"]["weight"] == 7, "{made}");
    }
    fails(driver.create(claim_from("k-b@t", "old", 3 * MIB)), AlreadyExists, "another source");
    assert_eq!(names(&cluster, "snapshot list k-a"), ["s"]);
    fails(driver.delete("k-a"), FailedPrecondition, "snapshot s");

    // The snapshot that a backup keeps does not keep the volume.
    sh(&cluster, "head -c 32 /dev/urandom >key");
    let (store, key, gateway) =
        (cluster.scratch("store"), cluster.scratch("key"), &cluster.gateways()[0]);
    cluster
        .run(&format!(
            "backup create a k-a --to {} --key-file {} --gateway {gateway}",
            store.display(),
            key.display()
        ))
        .unwrap();
    assert_eq!(names(&cluster, "snapshot list k-a").len(), 2);
    for id in ["k-a@s", "k-a@s", "k-a", "k-a@s"] {
        driver.delete(id).unwrap();
    }
    sh(&cluster, &io(&cluster, "k-old", "read -P 1 0 1M"));

    // Deeper than Ballast lets clones be.
    let mut last = "k-new".to_owned();
    for depth in 0..18 {
        let outcome = eventually("a clone", || {
            Some(driver.create(claim_from(&last, &depth.to_string(), 0)))
                .filter(|it| !it.as_ref().is_err_and(|it| it.code() == Unavailable))
        });
        last = outcome.unwrap().volume_id;
    }
    sh(&cluster, &io(&cluster, &last, "read -P 2 0 1M"));
}

/// Two controllers get each call at once, while one of them and the leader are killed.
#[test]
fn calls_that_overlap_or_are_cut_short_leave_each_volume_whole_and_nothing_else() {
    let cluster = start();
    let mut driver = Controller::start(&cluster);
    driver.create(claim("source", MIB)).unwrap();
    let (socket, other) =
        (driver.socket.clone(), cluster.scratch("other.sock").display().to_string());
    let line = format!(
        "exec {DRIVER} --endpoint unix://{other} controller --cluster secret --credential driver.pem"
    );
    let _other = crate::Background::start(&mut command(&cluster, &line));
    let insist = |place: &str, number: u32| {
        let request = CreateVolumeRequest {
            parameters: texts(&[("iops", "9")]),
            ..claim_from("k-source", &format!("c{number}"), 2 * MIB)
        };
        eventually("the volume", || {
            match call::<_, Empty>(place, "Controller/CreateVolume", request.clone()) {
                Err(error)
                    if [
                        AlreadyExists,
                        NotFound,
                        InvalidArgument,
                        OutOfRange,
                        FailedPrecondition,
                    ]
                    .contains(&error.code()) =>
                {
                    panic!("{error}")
                }
                outcome => outcome.ok(),
            }
        });
    };
    thread::scope(|scope| {
        let workers = [&socket, &socket, &other]
            .map(|place| scope.spawn(move || (0..60).for_each(|it| insist(place, it))));
        let leader = cluster.status().unwrap().leader().unwrap().to_owned();
        cluster.restart(&leader).unwrap();
        for _ in (0..20).take_while(|_| !workers.iter().all(|it| it.is_finished())) {
            thread::sleep(Duration::from_millis(300));
            driver.restart(&cluster);
        }
    });
    let all = names(&cluster, "volume list --prefix k-c");
    assert_eq!(all.len(), 60);
    for volume in all.iter().map(|it| info(&cluster, it)) {
        assert!(
            volume["size"] == 2 * MIB && volume["limits"]["operations_per_second"] == 9,
            "{volume}"
        );
    }
    assert_eq!(names(&cluster, "snapshot list k-source"), [""; 0]);
}

/// With as many calls at once as Kubernetes' provisioner makes. It prints its time, which is for benchmarks to judge.
#[test]
fn a_thousand_claims_become_a_thousand_volumes() {
    let cluster = start();
    let driver = Controller::start(&cluster);
    let (next, began) = (AtomicU32::new(0), Instant::now());
    thread::scope(|scope| {
        for _ in 0..100 {
            scope.spawn(|| {
                while let number @ ..1001 = next.fetch_add(1, Ordering::Relaxed) {
                    let request = CreateVolumeRequest {
                        parameters: texts(&[("iops", "3000")]),
                        ..claim(&format!("pvc-{number}"), 1 << 30)
                    };
                    driver.create(request).unwrap();
                }
            });
        }
    });
    println!("provisioned in {:.2} s", began.elapsed().as_secs_f64());
    for (max_entries, pages) in [(0, 1), (1001, 1), (1000, 2), (300, 4)] {
        let (mut listed, mut starting_token) = (Vec::new(), String::new());
        for page in 0..pages {
            assert_eq!(starting_token.is_empty(), page == 0);
            let answer: ListVolumesResponse = driver
                .call("ListVolumes", ListVolumesRequest { max_entries, starting_token })
                .unwrap();
            listed.extend(answer.entries.into_iter().map(|it| it.volume.unwrap().volume_id));
            starting_token = answer.next_token;
        }
        assert!(
            starting_token.is_empty()
                && listed.len() == 1001
                && listed == names(&cluster, "volume list")
        );
    }
}
