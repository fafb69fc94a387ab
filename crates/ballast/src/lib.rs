//! The one program: the daemons, the command line, and what an operator sees of a cluster.

pub mod api;
pub mod cli;
mod cluster_dir;
pub mod config;
pub mod daemon;
mod diagnosis;
mod files;
mod local;
mod logging;
pub mod units;
