//! The public half of an authority, as a credential lists it.
//!
//! The monitors record what has become of an authority among the revoked serial numbers, under numbers
//! that no holder's certificate has. So it reaches every daemon with the map, and outlasts a restore.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use aws_lc_rs::digest::{SHA256, digest};
use rustls::RootCertStore;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use webpki::{EndEntityCert, KeyUsage};

use super::keyring::provider;

/// An authority's certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Anchor(pub(super) CertificateDer<'static>);

/// What becomes of an authority that is replaced. Neither is ever undone.
#[derive(Clone, Copy, Debug)]
pub enum Demotion {
    /// It signs nothing more, and its admins admit nobody.
    Displaced,
    /// What it has signed opens nothing.
    Retired,
}

impl Anchor {
    /// The serial numbers from here on stand for demotions.
    pub const FIRST_SERIAL: u64 = 1 << 63;

    /// The serial number whose revocation records this demotion.
    pub fn serial_for(&self, demotion: Demotion) -> u64 {
        let word: &[u8] = match demotion {
            Demotion::Displaced => b"displaced",
            Demotion::Retired => b"retired",
        };
        let hash = digest(&SHA256, &[word, &self.0].concat());
        let head = hash.as_ref().first_chunk().expect("a hash is longer than a number");
        Self::FIRST_SERIAL | u64::from_be_bytes(*head)
    }

    /// Whether this authority has signed the certificate, and that has not expired.
    pub fn has_signed(&self, certificate: &CertificateDer) -> bool {
        self.vouches_at(certificate, UnixTime::now())
    }

    /// The same, whether or not the certificate has ended since.
    pub(super) fn has_ever_signed(&self, certificate: &CertificateDer) -> bool {
        let end = expiry_of(certificate).duration_since(UNIX_EPOCH).unwrap_or_default();
        self.vouches_at(certificate, UnixTime::since_unix_epoch(end))
    }

    fn vouches_at(&self, certificate: &CertificateDer, time: UnixTime) -> bool {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates([self.0.clone()]);
        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots.into(), provider()).build();
        verifier.is_ok_and(|it| it.verify_client_cert(certificate, &[], time).is_ok())
    }

    /// Whether `other` was made later. See [`Authority::successor`](super::Authority::successor).
    pub fn precedes(&self, other: &Self) -> bool {
        expiry_of(&self.0) < expiry_of(&other.0)
    }
}

/// The library gives the date only as the reason why a certificate will one day be refused.
pub(super) fn expiry_of(certificate: &CertificateDer) -> SystemTime {
    let one_day = UnixTime::since_unix_epoch(Duration::MAX);
    let refusal = EndEntityCert::try_from(certificate).and_then(|certificate| {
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
