//! Several nodes share a process, and the trouble of one stays its own.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Command, ExitStatus};

use ballast_daemon::config::{self, CrewConfig};
use ballast_runtime::trust::Credential;
use ballast_verify::cluster::{Cluster, Injector, Options};
use rustix::process::Signal;

use crate::Background;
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
    fs::remove_file(cluster.process("node-1").unwrap().disk.unwrap()).unwrap();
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

/// Nodes that `join` has dealt into crews, with each process started as its unit would be. They keep changing threads.
struct Joined {
    processes: BTreeMap<&'static str, Background>,
    cluster: Cluster,
}

impl Joined {
    fn start() -> Self {
        let mut joined = Self { processes: BTreeMap::new(), cluster: crate::start() };
        joined.cluster.create_volume("disk", 256 * MIB).unwrap();
        joined.join(&["a", "b", "c"]);
        ["crew-1", "a", "b", "c"].into_iter().for_each(|name| joined.launch(name));
        joined.await_up(&["a", "b", "c"]);
        joined
    }

    fn join(&self, names: &[&str]) {
        let ballast = format!("{PROGRAM} --cluster {}", self.cluster.dir().display());
        for name in names {
            sh(&self.cluster, &format!(
                "truncate -s 1G {name}; {ballast} join $({ballast} token node) --config-dir etc --host h \
                 --address 127.77.1.1 --sparse --crew 4 --disk {name} --name {name}
                 sed -i '1i faults = \"{name}.faults\"' etc/{name}.toml"
            ));
        }
    }

    fn launch(&mut self, name: &'static str) {
        let log = File::options().append(true).create(true).open(self.file(name, "log")).unwrap();
        let mut command = Command::new(PROGRAM);
        command.args(["daemon", "node"]).arg(self.file(name, "toml")).stderr(log);
        command
            .env("BALLAST_RESTLESS_CREWS", "1")
            .env("BALLAST_LOG", "info,ballast_daemon::node::shift=debug");
        command.env("BALLAST_RENEWED_CREDENTIAL", self.file(name, "state").join("credential.pem"));
        self.processes.insert(name, Background::start(&mut command));
    }

    fn file(&self, name: &str, extension: &str) -> PathBuf {
        self.cluster.scratch(&format!("etc/{name}.{extension}"))
    }

    fn logged(&self, name: &str, words: &str) -> usize {
        fs::read_to_string(self.file(name, "log")).unwrap().matches(words).count()
    }

    fn process(&mut self, name: &str) -> &mut Background {
        self.processes.get_mut(name).unwrap()
    }

    fn await_up(&self, names: &[&str]) {
        eventually("those nodes to be up", || {
            let status = self.cluster.status().ok()?;
            names.iter().all(|it| status.is(it, "up")).then_some(())
        });
    }

    fn await_end(&mut self, name: &str) -> ExitStatus {
        eventually("its process to end", || self.process(name).0.try_wait().unwrap())
    }

    fn order_disk(&self, name: &str, order: &str) {
        ballast_runtime::fault::send(&self.file(name, "faults"), order).unwrap();
    }
}

#[test]
fn a_disk_comes_and_goes_without_disturbing_its_crew() {
    let mut crew = Joined::start();
    crew.join(&["d", "e"]);
    let listed = |name| config::load::<CrewConfig>(&crew.file(name, "toml")).unwrap().crew;
    assert_eq!([listed("crew-1"), listed("crew-2")], [&["a", "b", "c", "d"][..], &["e"]]);
    crew.launch("d");
    crew.await_up(&["d"]);
    use_every_chunk(&crew.cluster, 1);

    // It gets its ports and its marker back.
    assert!(crew.process("b").stop());
    eventually("its last words", || (crew.logged("crew-1", "relieved=true") == 1).then_some(()));
    crew.launch("b");
    crew.await_up(&["b"]);
    assert_eq!(crew.logged("crew-1", "cannot keep a marker"), 0);

    // One whose disk has hung stops too. One whose disk is gone says so itself.
    crew.order_disk("c", "stall");
    use_every_chunk(&crew.cluster, 2);
    assert!(crew.process("c").stop());
    fs::remove_file(crew.cluster.scratch("c")).unwrap();
    crew.launch("c");
    assert!(!crew.await_end("c").success());
    assert_eq!(crew.logged("c", "cannot open the disk"), 1);

    // Each renews its credential where its own process was told to.
    crew.cluster.run("credential revoke c").unwrap();
    crew.cluster.run("credential revoke e").unwrap();
    _ = crew.cluster.run("credential renew-daemons");
    for name in ["a", "b", "d"] {
        let renewed = crew.file(name, "state").join("credential.pem");
        let renewed = eventually("a renewal", || Credential::load(&renewed).ok());
        assert_eq!(renewed.identity().name, name);
    }
    assert_eq!(crew.logged("crew-1", "store opened"), 5);
    eventually("a round of the threads", || {
        (crew.logged("crew-1", "from=2 to=0") > 0).then_some(())
    });
    use_every_chunk(&crew.cluster, 3);
}

#[test]
fn nodes_outlive_their_crew_and_one_that_crashes_it_goes_on_alone() {
    let mut crew = Joined::start();
    assert!(crew.process("crew-1").stop());
    crew.launch("crew-1");
    eventually("all to be back", || (crew.logged("crew-1", "store opened") == 6).then_some(()));
    crew.await_up(&["a", "b", "c"]);

    crew.order_disk("b", "crash");
    use_every_chunk(&crew.cluster, 1);
    crew.await_end("crew-1");
    crew.launch("crew-1");
    eventually("b to run alone", || (crew.logged("b", "store opened") == 1).then_some(()));
    eventually("the rest", || (crew.logged("crew-1", "store opened") == 8).then_some(()));
    crew.await_up(&["a", "b", "c"]);

    crew.order_disk("b", "crash");
    use_every_chunk(&crew.cluster, 2);
    assert!(!crew.await_end("b").success());
    assert!(crew.process("crew-1").0.try_wait().unwrap().is_none());

    // This end blames nobody, but it is the third.
    crew.process("crew-1").0.kill().unwrap();
    for name in ["a", "c"] {
        eventually("it to run alone", || (crew.logged(name, "store opened") == 1).then_some(()));
        assert_eq!(crew.logged(name, "its crew keeps ending"), 1);
    }
    crew.await_up(&["a", "c"]);
    use_every_chunk(&crew.cluster, 3);
}
