//! Between the leading monitor and the nodes and gateways.

mod from_node;
mod grants;
mod to_node;

pub use from_node::*;
pub use grants::*;
pub use to_node::*;

pub use crate::wire::doors::{DomainStep, Door, Save, Token};
