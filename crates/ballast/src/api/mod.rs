//! The admin API: JSON over HTTPS, with mutual TLS. `docs/openapi.json` describes it, and the
//! command line uses nothing else.

mod client;
mod error;
mod routes;
mod server;
mod session;

pub use client::{Client, ClientError};
pub use routes::{ScrubRound, openapi};
pub use server::{Ask, serve};

/// Names a request, so that it takes effect once however many monitors it reaches.
const KEY_HEADER: &str = "idempotency-key";
