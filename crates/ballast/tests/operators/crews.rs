//! Several nodes share a process, and the trouble of one stays its own.

use std::collections::BTreeSet;
use std::process::Command;

use ballast_verify::cluster::{Cluster, Injector, Options};
use rustix::process::Signal;

use crate::common::{LIMIT, MIB, PROGRAM, config_of, eventually, refused, sh};

fn start() -> Cluster {
    let up_args = ["--crew", "3"].map(String::from).into();
    let options =
        Options { nodes: 9, injector: Injector::BuiltIn, up_args, ..Options::new(PROGRAM) };
    let cluster = options.start().unwrap();
    cluster.create_volume("disk", 256 * MIB).unwrap();
    cluster
}

/// Writes to each of the volume's chunks, and reads that back.
fn use_every_chunk(cluster: &Cluster, pattern: u8) {
    let each = |verb| (0..64).map(move |it| format!(" -c '{verb} -P {pattern} {}M 4k'", 4 * it));
    let commands = String::from_iter(each("write").chain(each("read")));
    let said = sh(cluster, &format!("qemu-io -f raw {}{commands}", cluster.uri(0, "disk")));
    assert!(!said.contains("failed"), "{said}");
}

fn await_down(cluster: &Cluster, names: &[&str]) {
    eventually("just those nodes to be down", || {
        let nodes = cluster.status().ok()?.nodes;
        nodes.iter().all(|it| (it.state == "down") == names.contains(&&*it.name)).then_some(())
    });
}

#[test]
fn each_node_is_listed_with_its_crews_process_and_keeps_its_own_log() {
    let cluster = start();
    let nodes = Vec::from_iter(cluster.processes().into_iter().filter(|it| it.role == "node"));
    assert_eq!(BTreeSet::from_iter(nodes.iter().map(|it| it.pid)).len(), 3);
    for crew in nodes.chunks(3) {
        assert!(crew.iter().all(|it| (it.pid, &it.argv) == (crew[0].pid, &crew[0].argv)));
    }
    for node in nodes {
        assert_eq!(cluster.log(&node.name).matches("store opened").count(), 1, "{}", node.name);
    }
    use_every_chunk(&cluster, 1);

    cluster.terminate("node-3").unwrap();
    assert!(
        ["node-3", "node-4", "node-5"].iter().all(|it| cluster.log(it).contains("relieved=true"))
    );
    use_every_chunk(&cluster, 2);
    cluster.run("start node-4").unwrap();
    cluster.wait_healthy(LIMIT).unwrap();

    let strangers = ["node-0", "node-3"].map(|it| config_of(&cluster, it));
    refused(Command::new(PROGRAM).args(["daemon", "node"]).args(strangers), "the same host");
}

#[test]
fn a_disk_that_hangs_or_is_missing_stops_only_its_own_node() {
    let cluster = start();
    cluster.disk_fault("node-1", "stall").unwrap();
    use_every_chunk(&cluster, 1);
    eventually("the verdict", || (!cluster.status().ok()?.is("node-1", "up")).then_some(()));
    eventually("its crew to be well", || {
        let status = cluster.status().ok()?;
        (status.is("node-0", "up") && status.is("node-2", "up")).then_some(())
    });
    use_every_chunk(&cluster, 2);

    cluster.kill("node-0").unwrap();
    await_down(&cluster, &["node-0", "node-1", "node-2"]);
    std::fs::remove_file(cluster.process("node-1").unwrap().disk.unwrap()).unwrap();
    cluster.restart("node-0").unwrap();
    await_down(&cluster, &["node-1"]);
    assert!(cluster.log("node-1").contains("this node has ended"));
    use_every_chunk(&cluster, 3);
}

#[test]
fn a_node_that_crashes_its_crew_does_so_only_once() {
    let cluster = start();
    cluster.disk_fault("node-1", "crash").unwrap();
    use_every_chunk(&cluster, 1);
    await_down(&cluster, &["node-0", "node-1", "node-2"]);
    cluster.restart("node-0").unwrap();
    cluster.wait_healthy(LIMIT).unwrap();
    assert!(cluster.log("node-1").contains("its own process"));

    cluster.disk_fault("node-1", "crash").unwrap();
    use_every_chunk(&cluster, 2);
    await_down(&cluster, &["node-1"]);
    assert!(cluster.is_alive("node-0").unwrap());
    assert_eq!(cluster.log("node-2").matches("store opened").count(), 2);

    // Once it has stopped in good order, it comes back to its crew.
    cluster.restart("node-0").unwrap();
    cluster.wait_healthy(LIMIT).unwrap();
    cluster.signal("node-0", Signal::TERM).unwrap();
    eventually("the stop", || (!cluster.is_alive("node-0").unwrap()).then_some(()));
    cluster.restart("node-0").unwrap();
    cluster.wait_healthy(LIMIT).unwrap();
    assert_eq!(cluster.log("node-1").matches("gets its own process").count(), 2);
    use_every_chunk(&cluster, 3);
}
