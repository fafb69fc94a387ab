//! This build opens the clusters in `format-7/`, which release 0.2.0 left in various states.

use std::process::Command;

use ballast_verify::cluster::{has_namespaces, output_of};

use crate::common::PROGRAM;
use crate::needs::skip;

pub const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/upgrades");

fn open(record: &str) {
    if !has_namespaces() {
        return skip("making a network namespace needs root");
    }
    let mut script = Command::new("unshare");
    script.args(["--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", "bash"]);
    script.arg(format!("{FOLDER}/format-7/open.sh")).arg(record);
    output_of(script.env("PROGRAM", PROGRAM)).unwrap();
}

/// If one no longer opens, mend the program. Users have data like it.
#[test]
fn the_records_of_format_7_are_those_that_its_release_wrote() {
    let check = ["--check", "format-7/SHA256SUMS"];
    output_of(Command::new("sha256sum").args(check).current_dir(FOLDER)).unwrap();
}

#[test]
fn a_stopped_cluster_converts_once_it_has_a_quorum_and_the_rest_join_later() {
    open("stopped");
}

#[test]
fn a_degraded_cluster_that_crashed_converts_though_its_power_keeps_failing() {
    open("crashed");
}

#[test]
fn a_rebuild_and_a_merge_go_on_after_the_conversion() {
    open("moving");
}

#[test]
fn a_restored_cluster_converts_and_its_old_backup_still_restores() {
    open("restored");
}
