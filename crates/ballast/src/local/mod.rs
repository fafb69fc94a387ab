//! A whole cluster on one machine, each member a process of its own: `ballast up`.

mod layout;
mod member;
mod plan;
mod pools;
mod preflight;
mod process;
mod readiness;
mod up;

pub use plan::{DiskArgs, UpArgs};
pub use up::{add_node, start_again, up};
