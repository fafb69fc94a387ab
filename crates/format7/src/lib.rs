//! The monitors' state as release 0.2 stored it, and the rules by which it applied its log.
//!
//! **Nothing here may ever change.** A monitor that stopped has entries after its snapshot, and nodes
//! have acted on the maps that those led to. Applying an entry runs the planner, so any other rules
//! could make another map of the same epoch, with a member that lacks acknowledged writes.
//!
//! This is that release's code, less all that applying an entry does not need. It shares no type with
//! the rest of the program. The monitor's `convert` module turns a [`State`] into one of today's.

#![deny(clippy::disallowed_methods)]
#![allow(missing_docs, reason = "what was private is public here, for the conversion to read")]

pub mod admin;
pub mod map;
pub mod state;
pub mod wire;

pub use state::{Proposal, State};
