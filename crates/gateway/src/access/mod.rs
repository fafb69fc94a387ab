//! Which volumes this lane may serve, and which of their clients may write.

pub(super) mod arrivals;
pub(super) mod attach;
pub(super) mod desertion;
pub(super) mod domains;
pub(super) mod doors;
pub(super) mod drain;
pub(super) mod machines;
pub(super) mod precedence;
pub(super) mod presence;
pub(super) mod session;
pub(super) mod source;
pub(super) mod suspects;
pub(super) mod trail;
pub(super) mod transfer;
