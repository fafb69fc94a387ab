//! Ballast as seen from outside: through NBD, the command line and `cluster.json`, and nothing else.
//!
//! This crate depends on no other part of Ballast, so that it shares no mistake with them.

pub mod cluster;
