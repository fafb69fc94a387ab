//! docs/deploy.md, followed on five machines that are network namespaces.

use std::process::Command;

use crate::{PROGRAM, is_root};

#[test]
fn a_cluster_is_deployed_loses_a_monitor_then_all_and_keeps_its_data() {
    if !is_root() {
        return eprintln!("skipped: making network namespaces needs root");
    }
    let dir = tempfile::tempdir().unwrap();
    let mut script = Command::new("unshare");
    script.args("--net --pid --mount-proc --fork --kill-child bash -exc".split(' '));
    script.arg(include_str!("deploy.sh")).env("PROGRAM", PROGRAM).current_dir(&dir);
    assert!(script.status().unwrap().success());
}
