//! Where each group lives, and which of its members act.

pub(super) mod deposits;
pub(super) mod fleet;
pub(super) mod groups;
pub(super) mod homes;
pub(super) mod leaves;
pub(super) mod plain;
pub(super) mod plan;
pub(super) mod reserve;
pub(super) mod space;
