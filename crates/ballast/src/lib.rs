//! The one program: its command line, and a whole cluster on one machine. The daemons that it
//! starts are in `ballast-daemon`.

#![deny(
    clippy::print_stdout,
    clippy::print_stderr,
    reason = "use `output`, which survives a closed pipe"
)]

mod backup;
pub mod cli;
pub mod cluster_dir;
mod deploy;
mod local;
pub mod nvme_host;
pub mod output;
mod route;
