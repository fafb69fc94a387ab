//! The messages that gateways, nodes and monitors exchange, and the shape that all three share.
//!
//! Links may lose, repeat, delay and reorder messages. Every exchange here is safe under all four,
//! and is retried by the side that wants the answer.

mod block;
pub mod client;
pub mod control;
mod doors;
pub mod frame;
mod histogram;
pub mod holders;
pub mod leave;
mod log;
pub mod old_disks;
pub mod origin;
mod serial;
pub mod share;
mod signature;
mod steps;
pub mod vitals;

pub use block::ChecksumKey;
pub use histogram::Histogram;
pub use log::{Mark, Position};
pub use serial::Serial;
pub use signature::{Chain, MapKey};
pub use steps::Steps;
