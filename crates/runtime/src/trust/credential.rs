//! All that one process or person needs to take part, in one PEM file.

use std::path::Path;
use std::time::SystemTime;
use std::{fmt, fs};

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

use super::anchor::expiry_of;
use super::{Anchor, Identity, TrustError};

/// A private key, its certificate, and the certificate of the authority that signed it, in that
/// order. While the authority is being replaced, the other one's follows, and is trusted too.
pub struct Credential {
    pem: String,
    identity: Identity,
    pub(super) key: PrivateKeyDer<'static>,
    pub(super) certificate: CertificateDer<'static>,
    authorities: Vec<CertificateDer<'static>>,
}

impl Credential {
    /// Whether `authority` itself has signed it.
    pub fn is_signed_by(&self, authority: &super::Authority) -> bool {
        authority.has_signed(&self.certificate)
    }

    /// Reads a credential's file.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, TrustError> {
        let path = path.as_ref();
        let unreadable = |cause| TrustError::Read { path: path.to_owned(), cause };
        Self::from_pem(&fs::read_to_string(path).map_err(unreadable)?)
    }

    /// Parses a private key, its certificate, and then the authorities'.
    pub fn from_pem(pem: &str) -> Result<Self, TrustError> {
        let key = PrivateKeyDer::from_pem_slice(pem.as_bytes())
            .map_err(|_| TrustError::Malformed("it has no private key"))?;
        let certificates = CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<_, _>>();
        let mut authorities: Vec<_> = certificates.unwrap_or_default();
        if authorities.len() < 2 {
            return Err(TrustError::Malformed("it needs its own certificate and the authority's"));
        }
        let certificate = authorities.remove(0);
        let identity = Identity::of(&certificate)?;
        Ok(Self { pem: pem.to_owned(), identity, key, certificate, authorities })
    }

    /// The text of its file, private key included.
    pub fn to_pem(&self) -> String {
        self.pem.clone()
    }

    /// Who it says its holder is.
    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    /// The one that signed it comes first.
    pub fn authorities(&self) -> &[CertificateDer<'static>] {
        &self.authorities
    }

    /// The same authorities, in the same order.
    pub fn anchors(&self) -> impl Iterator<Item = Anchor> {
        self.authorities.iter().cloned().map(Anchor)
    }

    /// When it ends.
    pub fn expiry(&self) -> SystemTime {
        expiry_of(&self.certificate)
    }
}

impl Clone for Credential {
    fn clone(&self) -> Self {
        Self::from_pem(&self.pem).expect("it parsed before")
    }
}

impl fmt::Debug for Credential {
    /// Leaves out the key.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.identity.fmt(f)
    }
}
