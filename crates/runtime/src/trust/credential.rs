//! All that one process or person needs to take part, in one PEM file.

use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use std::{fmt, fs};

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use webpki::{EndEntityCert, KeyUsage};

use super::{Identity, TrustError};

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

    /// The library gives the date only as the reason why a certificate will one day be refused.
    pub fn expiry(&self) -> SystemTime {
        let one_day = UnixTime::since_unix_epoch(Duration::MAX);
        let refusal = EndEntityCert::try_from(&self.certificate).and_then(|certificate| {
            let usage = KeyUsage::client_auth();
            certificate.verify_for_usage(&[], &[], &[], one_day, usage, None, None).map(drop)
        });
        match refusal {
            Err(webpki::Error::CertExpired { not_after, .. }) => {
                UNIX_EPOCH + Duration::from_secs(not_after.as_secs())
            }
            _ => UNIX_EPOCH,
        }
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
