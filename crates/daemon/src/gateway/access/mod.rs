//! Who a client is, and what this machine knows about its right to write.

pub(super) mod bare_names;
pub mod domains;
mod finder;
pub mod handover;
pub(super) mod local_users;
pub mod notes;
pub(super) mod origin;
pub(super) mod peer;
pub(super) mod probe;
pub(super) mod register;
pub mod signpost;
