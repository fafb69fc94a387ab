//! The transport's logic, with no sockets.

mod delivery;
mod rig;
mod trust;
