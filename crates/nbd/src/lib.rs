//! The server's side of the Network Block Device protocol, with no sockets.
//!
//! A connection begins with a [`Handshake`], which ends in a [`Session`]. The session turns bytes
//! into [`Request`]s, and answers into [`Replies`] for a vectored write. Payloads pass through as
//! shared buffers and are never copied here.
//!
//! The client is not trusted. No length that it sends is allocated before it has been checked, a
//! request that is merely wrong gets an error, and only a stream that can no longer be followed
//! ends the connection.

mod handshake;
mod reply;
mod request;

pub use handshake::{Handshake, HandshakeError, Refusal, Step, Tls};
pub use reply::{Extent, Failure, Piece, Replies};
pub use request::{Command, MAX_BYTES, Request, Session, StreamError, Ticket, goodbye};
