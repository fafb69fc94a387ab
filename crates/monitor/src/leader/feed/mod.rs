//! How the map reaches those who follow it.

pub(super) mod publish;
pub(super) mod transfers;
