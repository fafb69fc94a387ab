//! The admin API: JSON over HTTPS, with mutual TLS. `docs/reference/openapi.json` describes it, and the
//! command line uses nothing else.

mod body;
mod client;
mod code;
mod confined;
mod error;
mod line;
mod members;
mod routes;
mod server;
mod session;
mod signer;

pub use crate::diagnosis::Health;
pub use axum::http::Method;
pub use client::{Client, ClientError};
pub use code::Code;
pub use line::Line;
pub use members::{Application, Certified, CredentialInUse, NewMonitor, NewToken, RenewalRequest};
pub use routes::{NewFormat, Report, ScrubRound, openapi};
pub use server::{Api, Ask, serve};
pub use session::Session;

/// Names a request, so that it takes effect once however many monitors it reaches.
const KEY_HEADER: &str = "idempotency-key";
/// In an order, the last restore as of its first try. In the refusal of one that names another, the true one.
const RESTORE_HEADER: &str = "ballast-restore";
/// In a refusal that is this monitor's alone, so that another may do better.
const ASK_ANOTHER_HEADER: &str = "ballast-ask-another";
/// In each answer, the newest format that the monitor knows.
const FORMAT_HEADER: &str = "ballast-format";

/// Milliseconds since 1970, by which a key is dated.
fn unix_ms() -> u64 {
    let since = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
    since.as_millis().try_into().unwrap_or(u64::MAX)
}

/// A key for a request that nobody else will repeat.
pub(crate) fn new_key() -> ballast_monitor::admin::Key {
    ballast_monitor::admin::Key::dated(unix_ms(), rand::random())
}
