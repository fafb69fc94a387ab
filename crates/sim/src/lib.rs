//! The seeded simulator: the real gateway, node, store and monitor, in one thread, under any fault.
//!
//! - [`world`] is the cluster, with everything that can be done to it.
//! - [`check`] has the invariants, which hold in every run.
//! - [`seed`] draws a whole run, faults and all, from one number.
//! - [`load`] drives a cluster open-loop and times each request, to compare policies.
//! - [`repair`] times a repair under such a load, on hardware of many kinds.
//! - [`busy`] plays repairs of a big group, and floods, on disks that set the peak.
//! - [`costs`] counts what a small request costs, with the [`meter`].
//! - [`troubles`] counts what a fleet sends when requests are late.
//! - [`machines`] is a fleet on hosts that are shared with strangers.
//!
//! `docs/internals/simulator.md` has the fault model, and how to replay a seed.

#![deny(clippy::disallowed_methods)]

pub mod busy;
pub mod check;
pub mod costs;
pub mod flood;
pub mod gray;
pub mod load;
pub mod machines;
pub mod meter;
pub mod repair;
pub mod seed;
pub mod troubles;
pub mod world;
