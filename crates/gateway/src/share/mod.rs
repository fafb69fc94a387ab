//! How much each volume may send: its own limits, and its fair share of the nodes.

pub(super) mod appetite;
pub(super) mod backlog;
pub(super) mod credit;
pub(super) mod limit;
pub(super) mod savings;
pub(super) mod window;
