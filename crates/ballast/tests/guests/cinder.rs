//! The Cinder driver, under Cinder itself. The steps are in `packaging/cinder/tests`.

use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};

use ballast_verify::cluster::{Cluster, Options, output_of};

use crate::machine::{Machine, NETWORK, NO_ERRORS};
use crate::nvme::HOST;
use crate::{PROGRAM, options, start};

/// Made by `scripts/fetch-cinder`.
const CINDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/cinder");
const DRIVER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/cinder");

fn python(script: &str) -> Command {
    let mut command = Command::new("setpriv");
    command.args(["--pdeathsig", "KILL", &format!("{CINDER}/venv/bin/python"), "-W", "ignore"]);
    command.arg(format!("{DRIVER}/tests/{script}")).env("PYTHONPATH", DRIVER);
    command
}

#[test]
fn the_driver_passes_cinders_compliance_tests() {
    output_of(&mut python("compliance.py")).unwrap();
}

#[test]
fn cinder_and_os_brick_take_a_volume_through_its_whole_life() {
    play(&start(), "life.py");
}

#[test]
fn a_host_that_cinder_has_migrated_from_evacuated_or_forced_off_never_writes_again() {
    play(&Options { gateways: 2, ..options() }.start().unwrap(), "moves.py");
}

#[test]
fn a_consistent_groups_snapshots_and_clones_are_of_one_moment() {
    let (cluster, mut steps) = (start(), python("groups.py"));
    steps.arg(cluster.dir()).args([PROGRAM, HOST]).current_dir(cluster.scratch(""));
    assert!(steps.status().unwrap().success());
}

/// Runs the script, with a guest as its compute host.
fn play(cluster: &Cluster, script: &str) {
    let mut steps = python(script);
    steps.arg(cluster.dir()).args([PROGRAM, HOST]).current_dir(cluster.scratch(""));
    let mut steps = steps.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();

    let disks = [format!("{CINDER}/brick.disk"), format!("{DRIVER}/tests/brick.py")]
        .map(|file| format!("-drive file={file},format=raw,if=virtio,readonly=on"));
    let mut machine = Machine::boot(cluster, &format!("{NETWORK} {}", disks.join(" ")));
    machine.run("mount -o ro /dev/vda /mnt && for d in dev proc run sys; do mount -o bind /$d /mnt/$d; done");
    machine
        .run("mkfifo /run/brick-request /run/brick-answer && tr -d '\\0' </dev/vdb >/run/brick.py");
    machine.run(
        "(PATH=/sbin:/bin PYTHONPATH=/packages /bin/chroot /mnt /usr/bin/python3 -W ignore /run/brick.py; \
        poweroff -f) &",
    );

    for line in BufReader::new(steps.stdout.take().unwrap()).lines() {
        machine.run(&line.unwrap());
        writeln!(steps.stdin.as_ref().unwrap()).unwrap();
    }
    assert!(steps.wait().unwrap().success());
    machine.run(NO_ERRORS);
}
