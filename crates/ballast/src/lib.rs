//! The one program: the daemons, the command line, and what an operator sees of a cluster.

pub mod cli;
pub mod config;
pub mod daemon;
mod logging;
pub mod units;
