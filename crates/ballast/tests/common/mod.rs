//! What the tests on real clusters share.

use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};
use std::{fs, thread};

use ballast_verify::cluster::{Cluster, Options, output_of};

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_ballast");
pub const MIB: u64 = 1 << 20;
/// For what should take a moment. Only a hang reaches it.
pub const LIMIT: Duration = Duration::from_secs(120);

pub fn options() -> Options {
    Options { nodes: 4, ..Options::new(PROGRAM) }
}

pub fn start() -> Cluster {
    options().start().unwrap()
}

pub fn command(cluster: &Cluster, script: &str) -> Command {
    let mut command = Command::new("bash");
    command.arg("-ec").arg(format!("PATH=$PATH:/sbin; {script}")).current_dir(cluster.scratch(""));
    command
}

/// Runs a script in the cluster's scratch folder, and returns what it printed.
#[track_caller]
pub fn sh(cluster: &Cluster, script: &str) -> String {
    let output = command(cluster, script).output().unwrap();
    let printed = String::from_utf8_lossy(&output.stdout).into_owned();
    assert!(
        output.status.success(),
        "{script}\n{printed}{}",
        String::from_utf8_lossy(&output.stderr)
    );
    printed
}

/// Runs a command that must fail, and say `words`.
#[track_caller]
pub fn refused(command: &mut Command, words: &str) {
    let error = output_of(command).expect_err("it should have failed");
    let ballast_verify::cluster::Error::Command { stderr, .. } = &error else { panic!("{error}") };
    assert!(stderr.contains(words), "expected {words:?} from {error}");
}

#[track_caller]
pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + LIMIT;
    loop {
        match attempt() {
            Some(found) => return found,
            None => assert!(Instant::now() < deadline, "gave up waiting for {what}"),
        }
        thread::sleep(Duration::from_millis(20));
    }
}

/// A path from a process's entry in `cluster.json`.
pub fn path_of(cluster: &Cluster, process: &str, field: &str) -> String {
    cluster.process(process).unwrap().other[field].as_str().unwrap().to_owned()
}

/// A daemon's own configuration file.
pub fn config_of(cluster: &Cluster, name: &str) -> PathBuf {
    cluster.process(name).unwrap().argv.iter().find(|word| word.ends_with(".toml")).unwrap().into()
}

/// Another daemon like `name`, but for the settings in `changes`. It is ended if it goes on running.
pub fn twin(cluster: &Cluster, name: &str, changes: &str) -> Command {
    let mut config: toml::Table =
        fs::read_to_string(config_of(cluster, name)).unwrap().parse().unwrap();
    config.retain(|key, _| !["log", "metrics", "nbd-socket", "nvme", "vhost"].contains(&key));
    config.extend(changes.parse::<toml::Table>().unwrap());
    fs::write(cluster.scratch("twin.toml"), config.to_string()).unwrap();
    let mut command = Command::new("timeout");
    command.args([
        &LIMIT.as_secs().to_string(),
        PROGRAM,
        "daemon",
        name.split('-').next().unwrap(),
    ]);
    command.arg("twin.toml").current_dir(cluster.scratch(""));
    command
}
