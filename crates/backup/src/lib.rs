//! Backups of volumes, in a directory or a bucket. This crate knows no cluster: its caller reads and writes the volumes.
//!
//! A store holds these objects, and all but the first three are compressed and sealed:
//!
//! | object | holds |
//! | --- | --- |
//! | `ballast-backups.json` | the format's number, and what tells a wrong key |
//! | `reserve`, `clock` | room for pruning a full store; a way to ask the store for its time |
//! | `backups/SERIES/ID` | a [`Manifest`], which is written last and names the top of each volume's [`Tree`] |
//! | `pieces/XX/HASH` | up to 1 MiB of a volume, or a node of a tree, named by a keyed hash of its contents |
//! | `running/SERIES/ID` | the sign of life of a [`Run`] |
//! | `doomed/ID` | the pieces that a pruning is about to delete |
//!
//! No backup refers to another, so any can be deleted. `prune.rs` says why pruning needs no lock.
//! What a release has stored must open for ever, and `tests/recorded` holds the code to that.

mod catalogue;
mod error;
mod key;
mod location;
mod objects;
mod prune;
mod read;
mod run;
mod save;
mod store;
#[cfg(test)]
mod tests;
mod tree;

pub use catalogue::{BackupName, Catalogue, Label, Limits, Manifest, SavedVolume};
pub use error::{Error, Result};
pub use key::Key;
pub use location::Location;
pub use prune::{Pruned, WhileBusy};
pub use read::{Sink, Verdict};
pub use run::Run;
pub use save::Source;
pub use store::Store;
pub use tree::Tree;
