//! Identifiers, the map and placement.

mod chunk;
mod cluster;
mod delta;
mod id;
mod layers;
pub mod placement;
mod rewrites;
mod version;
mod volume_set;

pub(crate) use chunk::*;
pub use cluster::*;
pub use delta::*;
pub use id::*;
pub use layers::*;
pub use placement::FailureDomain;
pub use rewrites::*;
pub use version::*;
pub use volume_set::*;
