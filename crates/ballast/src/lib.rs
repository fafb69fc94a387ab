//! The one program: the daemons, the command line, and what an operator sees of a cluster.

pub mod api;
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
pub mod units;
