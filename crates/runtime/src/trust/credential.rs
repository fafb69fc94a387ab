//! All that one process or person needs to take part, in one PEM file.

use std::path::Path;
use std::{fmt, fs};

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

use super::{Identity, TrustError};

/// A private key, its certificate, and the authority's certificate, in that order.
pub struct Credential {
    pem: String,
    identity: Identity,
    pub(super) key: PrivateKeyDer<'static>,
    pub(super) certificate: CertificateDer<'static>,
    pub(super) authority: CertificateDer<'static>,
}

impl Credential {
    pub fn load(path: impl AsRef<Path>) -> Result<Self, TrustError> {
        let path = path.as_ref();
        let unreadable = |cause| TrustError::Read { path: path.to_owned(), cause };
        Self::from_pem(&fs::read_to_string(path).map_err(unreadable)?)
    }

    pub fn from_pem(pem: &str) -> Result<Self, TrustError> {
        let key = PrivateKeyDer::from_pem_slice(pem.as_bytes())
            .map_err(|_| TrustError::Malformed("it has no private key"))?;
        let mut certificates = CertificateDer::pem_slice_iter(pem.as_bytes());
        let (Some(Ok(certificate)), Some(Ok(authority))) =
            (certificates.next(), certificates.next())
        else {
            return Err(TrustError::Malformed("it needs its own certificate and the authority's"));
        };
        let identity = Identity::of(&certificate)?;
        Ok(Self { pem: pem.to_owned(), identity, key, certificate, authority })
    }

    pub fn to_pem(&self) -> String {
        self.pem.clone()
    }

    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    pub fn authority(&self) -> &CertificateDer<'static> {
        &self.authority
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
