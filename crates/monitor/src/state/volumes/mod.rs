//! Volumes, their snapshots and clones, and the layers that hold their data.

pub(super) mod backups;
pub(super) mod catalogue;
pub(super) mod imports;
mod moves;
pub(super) mod originals;
pub(super) mod settle;
pub(super) mod snapshots;
pub(super) mod together;
pub(super) mod tree;
