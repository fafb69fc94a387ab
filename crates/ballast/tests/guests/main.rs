//! A real cluster, seen as a VM sees it: through clients that we did not write, and hostile ones.

mod bad_input;
mod bad_setup;
mod blkio;
mod clients;
mod full;
mod qemu;
mod raw;
mod tls;
mod vhost;

use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use ballast_verify::cluster::{Cluster, Options, output_of};
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};

const PROGRAM: &str = env!("CARGO_BIN_EXE_ballast");
const MIB: u64 = 1 << 20;
/// For what should take a moment. Only a hang reaches it.
const LIMIT: Duration = Duration::from_secs(120);

fn options() -> Options {
    Options { nodes: 4, ..Options::new(PROGRAM) }
}

fn start() -> Cluster {
    options().start().unwrap()
}

fn command(cluster: &Cluster, script: &str) -> Command {
    let mut command = Command::new("bash");
    command.arg("-ec").arg(format!("PATH=$PATH:/sbin; {script}")).current_dir(cluster.scratch(""));
    command
}

/// Runs a script in the cluster's scratch folder, and returns what it printed.
#[track_caller]
fn sh(cluster: &Cluster, script: &str) -> String {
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
fn refused(command: &mut Command, words: &str) {
    let error = output_of(command).expect_err("it should have failed");
    let ballast_verify::cluster::Error::Command { stderr, .. } = &error else { panic!("{error}") };
    assert!(stderr.contains(words), "expected {words:?} from {error}");
}

#[track_caller]
fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + LIMIT;
    loop {
        match attempt() {
            Some(found) => return found,
            None => assert!(Instant::now() < deadline, "gave up waiting for {what}"),
        }
        thread::sleep(Duration::from_millis(20));
    }
}

fn noise(seed: u64, len: u64) -> Vec<u8> {
    let mut bytes = vec![0; len as usize];
    StdRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

/// A path from a process's entry in `cluster.json`.
fn path_of(cluster: &Cluster, process: &str, field: &str) -> String {
    cluster.process(process).unwrap().other[field].as_str().unwrap().to_owned()
}

#[track_caller]
fn assert_replicas_agree(cluster: &Cluster) {
    cluster.wait_healthy(LIMIT).unwrap();
    let scrub = cluster.scrub().unwrap();
    assert!(scrub.checked > 0 && scrub.corrupt == 0, "{scrub:?}");
}
