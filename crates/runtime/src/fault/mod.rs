//! Makes a healthy disk misbehave on command, for tests and demonstrations.
//!
//! It sits beneath the store, so a node sees only what it would see of a sick disk. It exists only
//! if the node's configuration names a socket. Each line sent there is a command, and is answered
//! with `ok` once it is in force, or with `error:` and the reason.
//!
//! | command | effect |
//! | --- | --- |
//! | `slow READ_MS WRITE_MS FRACTION` | delays that fraction of reads and writes; delays overlap |
//! | `limit MIB_PER_S IOPS` | serves one operation at a time, at that pace; 0 is no limit |
//! | `stall` | holds every operation |
//! | `eio FRACTION` | fails that fraction of operations, which then change nothing |
//! | `flip FRACTION` | flips a byte in what that fraction of reads return |
//! | `heal` | ends all but `limit`, and releases what they held |

mod command;
mod injector;
mod socket;

pub use injector::Injector;
pub use socket::send;
