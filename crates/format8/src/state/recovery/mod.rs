//! Going on after the monitors' state, or every current copy of a group, has been lost.

pub(super) mod accept;
pub(super) mod history;
pub(super) mod recall;
pub(super) mod rights;
pub(super) mod salvage;
pub(super) mod stamps;
