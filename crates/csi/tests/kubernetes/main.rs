//! The driver on a real cluster.
//!
//! No package has Kubernetes' sidecars or `csi-sanity`, so these tests make the controller's calls themselves.
//! The node's side runs in guests, where they call it too, and where the real kubelet does.
//! Run them with `scripts/test -E 'package(ballast-csi)'`, which builds `ballast` too.

#[path = "../../../ballast/tests/common/mod.rs"]
#[expect(dead_code, reason = "other test programs use the rest")]
mod common;
mod controller;
mod driver;
mod guest;
mod kubelet;
#[path = "../../../ballast/tests/guests/machine.rs"]
#[expect(dead_code, reason = "other test programs use the rest")]
mod machine;
#[path = "../../../ballast/tests/common/needs.rs"]
#[expect(dead_code, reason = "other test programs use the rest")]
mod needs;
mod node;

use std::process::{Child, Command, Stdio};

use common::*;

const HERE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/kubernetes");

/// A program that runs until this is dropped.
struct Background(Child);

impl Background {
    fn start(command: &mut Command) -> Self {
        Self(command.stdin(Stdio::null()).spawn().unwrap())
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}
