//! One program for every target, so that there is one instrumented build. `TARGET` chooses.
#![no_main]

use std::sync::LazyLock;

static RUN: LazyLock<fn(&[u8])> = LazyLock::new(|| match std::env::var("TARGET").as_deref() {
    Ok("cluster") => ballast_fuzz::cluster::run,
    Ok("disk") => ballast_fuzz::disk::run,
    Ok("monitor") => ballast_fuzz::monitor::run,
    Ok("nbd") => ballast_fuzz::nbd::run,
    Ok("nvme") => ballast_fuzz::nvme::run,
    Ok("vhost") => ballast_fuzz::vhost::run,
    Ok("wire") => ballast_fuzz::wire::run,
    other => panic!("no such target: {other:?}"),
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| RUN(input));
