//! Every build opens the disks and monitors' state that each release has left in `releases/`.

use std::fs;
use std::path::Path;
use std::process::Command;

use ballast_map::ClusterId;
use ballast_runtime::trust::Authority;
use ballast_verify::cluster::{has_namespaces, output_of};

use crate::REPOSITORY;
use crate::common::PROGRAM;
use crate::needs::skip;

/// No key is kept with a record. It is opened with a new authority for the same cluster.
const CLUSTER: ClusterId = ClusterId(0x0ba1_1a57);

fn run(verb: &str, record: &Path) {
    if !has_namespaces() {
        return skip("making a network namespace needs root");
    }
    let dir = tempfile::tempdir_in("/dev/shm").unwrap();
    let authority = Authority::generate(CLUSTER).unwrap().to_pem();
    ballast_daemon::files::replace(
        &dir.path().join("cluster/credentials/authority.pem"),
        authority,
    )
    .unwrap();
    let mut script = Command::new("unshare");
    script
        .args([
            "--net",
            "--mount",
            "bash",
            "-exc",
            include_str!("releases.sh"),
            "releases.sh",
            verb,
        ])
        .arg(record);
    output_of(script.env("PROGRAM", PROGRAM).current_dir(&dir)).unwrap();
}

/// `scripts/record-release` keeps what this makes.
#[test]
fn this_build_opens_its_own_record() {
    let dir = tempfile::tempdir().unwrap();
    let kept = std::env::var_os("RECORD_RELEASE").map(Into::into);
    let record = kept.clone().unwrap_or(dir.path().join("record.tar.xz"));
    run("record", &record);
    run("open", &record);
    if kept.is_some() {
        ballast_shape::note_release(env!("CARGO_PKG_VERSION"));
    }
}

#[test]
fn this_build_opens_what_every_release_wrote() {
    for entry in
        fs::read_dir(format!("{REPOSITORY}/crates/ballast/tests/upgrades/releases")).unwrap()
    {
        let path = entry.unwrap().path();
        if path.extension().is_some_and(|it| it == "xz") {
            let is_noted = |(release, _): &(String, _)| path.ends_with(format!("{release}.tar.xz"));
            assert!(ballast_shape::releases().iter().any(is_noted), "{path:?} freezes no pins");
            run("open", &path);
        }
    }
}

/// Format 4 had other checksums, and no release converts it.
#[test]
fn what_format_4_wrote_is_refused_and_left_as_it_is() {
    run("refuse", &Path::new(REPOSITORY).join("crates/ballast/tests/upgrades/format-4.tar.xz"));
}

/// Format 5 was never released either, and its records differ.
#[test]
fn what_format_5_wrote_is_refused_and_left_as_it_is() {
    run("refuse", &Path::new(REPOSITORY).join("crates/ballast/tests/upgrades/format-5.tar.xz"));
}

/// Nor was format 6.
#[test]
fn what_format_6_wrote_is_refused_and_left_as_it_is() {
    run("refuse", &Path::new(REPOSITORY).join("crates/ballast/tests/upgrades/format-6.tar.xz"));
}
