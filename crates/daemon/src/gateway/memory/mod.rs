//! How the volumes share the gateway's memory.

pub(super) mod accounts;
pub(super) mod budget;
pub(super) mod spare;
