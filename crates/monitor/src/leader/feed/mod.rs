//! How the map reaches those who follow it.

pub(super) mod publish;
mod referrals;
pub(super) mod transfers;
