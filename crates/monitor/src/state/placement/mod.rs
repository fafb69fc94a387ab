//! Where each group lives, and which of its members act.

mod absence;
pub(super) mod deposits;
pub(super) mod fleet;
pub(super) mod groups;
pub(super) mod homes;
pub(super) mod leaves;
#[cfg(test)]
pub(super) mod model;
pub(super) mod plain;
pub(super) mod plan;
pub(super) mod pools;
pub(super) mod reserve;
pub(super) mod space;
