//! A command's way from its guest to the nodes, and back.

pub(super) mod commands;
pub(super) mod divide;
pub(super) mod in_flight;
pub(super) mod job;
pub(super) mod piece;
pub(super) mod read;
