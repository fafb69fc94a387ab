//! Who is who. Each cluster has one [`Authority`], and trusts nothing that it has not signed.
//!
//! A certificate's [`Identity`] is the only source of a peer's role and number, so no process can
//! speak for another.

mod anchor;
mod authority;
mod credential;
mod identity;
mod keyring;

pub use anchor::{Anchor, Demotion};
pub use authority::{Authority, KeyRequest, random_serial};
pub use credential::Credential;
pub(crate) use identity::server_name_of;
pub use identity::{ANY_MONITOR, Identity, KEY_HOLDER, Role};
pub use keyring::{Keyring, Orders};

/// Why a credential cannot be made, used or believed.
#[derive(Debug, thiserror::Error)]
pub enum TrustError {
    /// Its file cannot be read.
    #[error("cannot read {path}: {cause}")]
    Read {
        /// The file.
        path: std::path::PathBuf,
        /// What the system said.
        cause: std::io::Error,
    },
    /// The text is not a credential, for this reason.
    #[error("not a Ballast credential: {0}")]
    Malformed(&'static str),
    /// A certificate cannot hold this name.
    #[error("{0:?} is not a valid name: use letters, digits, '-', '_' and '.'")]
    BadName(String),
    /// The peer showed no certificate.
    #[error("no certificate was shown")]
    Anonymous,
    /// The peer's certificate has been revoked.
    #[error("the credential of {0} has been revoked")]
    Revoked(Identity),
    /// A running daemon's new credential is somebody else's.
    #[error("the credential is for {new}, not for {old}")]
    NotARenewal {
        /// Who the daemon is.
        old: Identity,
        /// Who the new credential is for.
        new: Identity,
    },
    /// An authority signs only for its own cluster.
    #[error("{0} is of another cluster than the signing key")]
    OtherCluster(Identity),
    /// Signing failed.
    #[error("cannot make a certificate: {0}")]
    Issue(#[from] rcgen::Error),
    /// The TLS library refuses it.
    #[error("unusable credential: {0}")]
    Tls(#[from] rustls::Error),
}
