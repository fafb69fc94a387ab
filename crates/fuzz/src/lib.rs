//! Bytes from a guest, a peer or a disk get an error: no panic, no hang, no unbounded allocation.
//!
//! Each module has one `run(&[u8])`, which panics if that is broken. Random bytes would be turned
//! away at the first magic number or checksum, so most read their input as a list of `Choices`,
//! build something nearly right from it, and spoil that. `scripts/fuzz` drives them with libFuzzer;
//! the tests drive them with seeds, and with every input that has ever failed.

mod choices;
pub mod cluster;
pub mod disk;
pub mod monitor;
pub mod nbd;
pub mod nvme;
pub mod vhost;
pub mod wire;
