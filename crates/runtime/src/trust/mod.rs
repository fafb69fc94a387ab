//! Who is who. Each cluster has one [`Authority`], and trusts nothing that it has not signed.
//!
//! A certificate's [`Identity`] is the only source of a peer's role and number, so no process can
//! speak for another.

mod authority;
mod credential;
mod identity;
mod keyring;

pub use authority::{Authority, KeyRequest, random_serial};
pub use credential::Credential;
pub(crate) use identity::server_name_of;
pub use identity::{ANY_MONITOR, Identity, Role};
pub use keyring::Keyring;

#[derive(Debug, thiserror::Error)]
pub enum TrustError {
    #[error("cannot read {path}: {cause}")]
    Read { path: std::path::PathBuf, cause: std::io::Error },
    #[error("not a Ballast credential: {0}")]
    Malformed(&'static str),
    #[error("{0:?} is not a valid name: use letters, digits, '-', '_' and '.'")]
    BadName(String),
    #[error("no certificate was shown")]
    Anonymous,
    #[error("the credential of {0} has been revoked")]
    Revoked(Identity),
    #[error("the credential is for {new}, not for {old}")]
    NotARenewal { old: Identity, new: Identity },
    #[error("cannot make a certificate: {0}")]
    Issue(#[from] rcgen::Error),
    #[error("unusable credential: {0}")]
    Tls(#[from] rustls::Error),
}
