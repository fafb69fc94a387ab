//! The controller's side of NVMe over TCP, with no sockets.
//!
//! Each TCP connection is one [`Queue`], which turns bytes into [`Capsule`]s and answers into
//! bytes. Its first command is a [`Connect`], which an [`Authentication`] may follow. After that,
//! queue zero's commands go to a [`Controller`], and those of the other queues to [`io`].
//!
//! A volume is a subsystem with one namespace. Payloads pass through as shared buffers.
//!
//! The host is not trusted. No length that it sends is allocated before it has been checked, a
//! command that is merely wrong gets an error, and only a stream that can no longer be followed
//! ends the connection.

mod auth;
mod command;
mod connect;
mod controller;
mod discovery;
mod fields;
mod identify;
pub mod io;
mod pdu;
mod queue;
mod secret;

pub use auth::{Authentication, Progress};
pub use command::{Capsule, Reply, Status, Ticket};
pub use connect::{Connect, DISCOVERY_NQN, subsystem_nqn};
pub use controller::{Controller, MAX_QUEUES};
pub use identify::Namespace;
pub use pdu::StreamError;
pub use queue::{MAX_BYTES, Queue, Taken};
pub use secret::{BadSecret, Secret, Secrets};
