//! Between the leading monitor and the nodes and gateways.

mod complaints;
mod from_gateway;
mod from_node;
mod grants;
mod to_gateway;
mod to_node;

pub use crate::doors::{DomainStep, Door, DoorRequest, HandOver, Save, Token, Writer};
pub use complaints::*;
pub use from_gateway::*;
pub use from_node::*;
pub use grants::*;
pub use to_gateway::*;
pub use to_node::*;
