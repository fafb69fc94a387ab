//! The runtime against real sockets and files.

mod disks;
mod host;
mod links;
mod relays;
