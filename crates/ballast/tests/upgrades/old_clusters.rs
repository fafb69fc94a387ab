//! This build opens the clusters in `format-7/` and `format-8/`, which earlier releases left in various states.

use std::process::Command;

use ballast_verify::cluster::{has_namespaces, output_of};

use crate::common::PROGRAM;
use crate::needs::skip;

pub const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/upgrades");

fn open(format: u8, record: &str) {
    if !has_namespaces() {
        return skip("making a network namespace needs root");
    }
    let mut script = Command::new("unshare");
    script.args(["--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", "bash"]);
    script.arg(format!("{FOLDER}/old-clusters/open.sh")).arg(format.to_string()).arg(record);
    output_of(script.env("PROGRAM", PROGRAM)).unwrap();
}

/// If one no longer opens, mend the program. Users have data like it.
#[test]
fn the_records_are_those_that_their_releases_wrote() {
    let check = ["--check", "format-7/SHA256SUMS", "format-8/SHA256SUMS"];
    output_of(Command::new("sha256sum").args(check).current_dir(FOLDER)).unwrap();
}

mod format_7 {
    use super::open;

    #[test]
    fn a_stopped_cluster_converts_once_it_has_a_quorum_and_the_rest_join_later() {
        open(7, "stopped");
    }

    #[test]
    fn a_degraded_cluster_that_crashed_converts_though_its_power_keeps_failing() {
        open(7, "crashed");
    }

    #[test]
    fn a_rebuild_and_a_merge_go_on_after_the_conversion() {
        open(7, "moving");
    }

    #[test]
    fn a_restored_cluster_converts_and_its_old_backup_still_restores() {
        open(7, "restored");
    }
}

mod format_8 {
    use super::open;

    #[test]
    fn a_stopped_cluster_converts_once_it_has_a_quorum_and_the_rest_join_later() {
        open(8, "stopped");
    }

    #[test]
    fn a_degraded_cluster_that_crashed_converts_though_its_power_keeps_failing() {
        open(8, "crashed");
    }

    #[test]
    fn a_rebuild_and_a_merge_go_on_after_the_conversion() {
        open(8, "moving");
    }

    #[test]
    fn a_restored_cluster_converts_and_its_old_backup_still_restores() {
        open(8, "restored");
    }

    #[test]
    fn a_cluster_of_release_0_4_that_was_never_finished_converts_after_a_crash() {
        open(8, "unfinished");
    }
}
