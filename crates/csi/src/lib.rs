//! Ballast's driver for the Container Storage Interface, by which a claim in Kubernetes becomes a volume.
//!
//! The [`Controller`] is a client of the admin API. Publishing a volume is an attachment whose holder is the node.
//! The [`Node`] has no credential: it connects to that attachment's name, over NVMe on loopback.
//!
//! **One writer.** No attachment is ever forced. Kubernetes unpublishes a volume once it has given a node up, and
//! that returns only when none of the node's writes can land. The name never works again.
//!
//! **Any call may be repeated or cut short.** Neither side stores anything: the monitors and the kernel say how far
//! the last try came. A call runs to its end even if its caller has left, and until then others for that volume are refused.

mod busy;
mod capability;
mod controller;
pub mod messages;
mod node;
mod server;

pub use controller::Controller;
pub use node::Node;
pub use server::{Service, serve};
use tonic::Status;

/// As storage classes name the driver.
pub const NAME: &str = "csi.ballast.local";
/// The key under which the controller tells the node the attachment's name.
const EXPORT: &str = "export";
/// Keeps nodes' names apart from those of machines that use `volume map`.
const HOST_KIND: &str = "kubernetes";

type Result<T, E = Status> = std::result::Result<T, E>;

fn required<'a>(field: &str, value: &'a str) -> Result<&'a str> {
    if value.is_empty() { Err(missing(field)) } else { Ok(value) }
}

fn missing(field: &str) -> Status {
    Status::invalid_argument(format!("{field} is required"))
}
