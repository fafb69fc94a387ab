//! Who belongs to the cluster, and the state of each node.

pub(super) mod admission;
pub(super) mod hosts;
pub(super) mod machines;
pub(super) mod nodes;
pub(super) mod passes;
pub(super) mod reinstate;
pub(super) mod revocation;
