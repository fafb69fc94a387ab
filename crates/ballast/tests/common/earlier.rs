//! The programs of earlier releases.

use std::path::PathBuf;
use std::process::Command;

use ballast_verify::cluster::output_of;

/// The first call builds it from the repository's history.
pub fn release(number: &str) -> PathBuf {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/build-release");
    output_of(Command::new(script).arg(number)).unwrap().trim().into()
}
