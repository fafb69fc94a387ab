//! The one program: the daemons, the command line, and what an operator sees of a cluster.

#![deny(
    clippy::print_stdout,
    clippy::print_stderr,
    reason = "use `output`, which survives a closed pipe"
)]

pub mod api;
mod backup;
pub mod cli;
mod cluster_dir;
pub mod config;
pub mod daemon;
mod dashboard;
mod deploy;
mod diagnosis;
mod files;
mod http;
mod local;
mod logging;
mod metrics;
pub mod output;
pub mod units;
