//! The cluster's own certificate authority.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use ballast_map::ClusterId;
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, PublicKeyData, SanType, SubjectPublicKeyInfo,
};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use webpki::EndEntityCert;

use super::anchor::expiry_of;
use super::identity::{ANY_DAEMON, cluster_uri, read_uri};
use super::{ANY_MONITOR, Anchor, Credential, Identity, Role, TrustError};

const MAX_LIFETIME: Duration = Duration::from_secs(100 * 365 * 24 * 3600);
const CERTIFICATE_BEGINS: &str = "-----BEGIN CERTIFICATE-----";

/// A cluster's signing key, and the certificate that every member trusts.
pub struct Authority {
    cluster: ClusterId,
    key: KeyPair,
    /// Its own, and then any other authority's that the holders of its credentials are to trust.
    certificate_pem: String,
    /// The same certificates, parsed.
    anchors: Vec<Anchor>,
}

/// P-256, which browsers take too. The library's default, P-384, makes a handshake several times
/// dearer, and a cold start of 1,500 nodes has 200,000 of them.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

/// A serial number for a new certificate. Its 53 bits survive a trip through JSON in any language.
pub fn random_serial() -> u64 {
    (rand::random::<u64>() >> 11).max(1)
}

impl Authority {
    /// Makes a new key and certificate for a cluster.
    pub fn generate(cluster: ClusterId) -> Result<Self, TrustError> {
        Self::generate_with(&authority_params(cluster)?)
    }

    /// Makes the authority that is to replace this one. Its certificate ends later whatever the clock
    /// says, since that is how a monitor tells which of two is the new one.
    pub fn successor(&self) -> Result<Self, TrustError> {
        let mut params = authority_params(self.cluster)?;
        let earliest = expiry_of(&self.anchor().0) + Duration::from_secs(1);
        params.not_after = params.not_after.max(earliest.into());
        Self::generate_with(&params)
    }

    fn generate_with(params: &CertificateParams) -> Result<Self, TrustError> {
        let key = new_key()?;
        Self::from_pem(&(key.serialize_pem() + &params.self_signed(&key)?.pem()))
    }

    /// Reads an authority's file: a key, and then certificates.
    pub fn from_pem(pem: &str) -> Result<Self, TrustError> {
        let malformed = || TrustError::Malformed("an authority is a key and then a certificate");
        let (key, certificate) = pem.split_at(pem.find(CERTIFICATE_BEGINS).ok_or_else(malformed)?);
        let anchors =
            CertificateDer::pem_slice_iter(certificate.as_bytes()).map(|it| it.map(Anchor));
        let anchors: Vec<_> = anchors.collect::<Result<_, _>>().map_err(|_| malformed())?;
        let Anchor(own) = anchors.first().ok_or_else(malformed)?;
        let (cluster, path, _) = read_uri(own)?;
        let key = KeyPair::from_pem(key).ok().filter(|_| path.is_empty()).ok_or_else(malformed)?;
        let public_key = EndEntityCert::try_from(own).map(|it| it.subject_public_key_info());
        if !public_key.is_ok_and(|it| *it == *key.subject_public_key_info()) {
            return Err(TrustError::Malformed("the authority's key and certificate do not match"));
        }
        Ok(Self { cluster, key, certificate_pem: certificate.to_owned(), anchors })
    }

    /// The private key alone, which is the same at every step of a replacement.
    pub fn key_pem(&self) -> String {
        self.key.serialize_pem()
    }

    /// With the private key.
    pub fn to_pem(&self) -> String {
        self.key_pem() + &self.certificate_pem
    }

    /// The same authority, whose credentials also trust `other`, or else nobody but itself.
    pub fn also_trusting(mut self, other: Option<&Self>) -> Self {
        self.certificate_pem = self.own_pem().to_owned() + other.map_or("", Self::own_pem);
        self.anchors.splice(1.., other.map(Self::anchor).cloned());
        self
    }

    /// Its own certificate.
    pub fn anchor(&self) -> &Anchor {
        &self.anchors[0]
    }

    /// Those that its credentials trust, its own first.
    pub fn anchors(&self) -> &[Anchor] {
        &self.anchors
    }

    /// The certificates of the authorities that its credentials trust, its own first.
    pub fn certificates_pem(&self) -> &str {
        &self.certificate_pem
    }

    /// Whether its credentials also trust another, as they do while one replaces the other.
    pub fn is_one_of_two(&self) -> bool {
        self.own_pem() != self.certificate_pem
    }

    /// Whether this authority itself has signed the certificate, and that has not expired.
    pub fn has_signed(&self, certificate: &CertificateDer) -> bool {
        self.anchor().has_signed(certificate)
    }

    /// Its own certificate, as PEM.
    pub fn own_pem(&self) -> &str {
        let second = self.certificate_pem.match_indices(CERTIFICATE_BEGINS).nth(1);
        second.map_or(&self.certificate_pem, |(at, _)| &self.certificate_pem[..at])
    }

    /// Whether it has signed the certificate of this credential, which may have ended since.
    pub fn has_issued(&self, credential: &Credential) -> bool {
        self.anchor().has_ever_signed(&credential.certificate)
    }

    /// The cluster that it signs for.
    pub fn cluster(&self) -> ClusterId {
        self.cluster
    }

    /// Makes a key and certifies it.
    pub fn issue(
        &self,
        role: Role,
        number: u64,
        name: &str,
        lifetime: Duration,
    ) -> Result<Credential, TrustError> {
        let (cluster, serial) = (self.cluster, random_serial());
        self.issue_to(&Identity { cluster, role, number, name: name.into(), serial }, lifetime)
    }

    /// As [`Self::issue`], for a caller that chooses the serial number.
    pub fn issue_to(
        &self,
        holder: &Identity,
        lifetime: Duration,
    ) -> Result<Credential, TrustError> {
        let request = KeyRequest::generate()?;
        let certificates = self.certify(&request.public_key_pem(), holder, lifetime)?;
        request.complete(&certificates)
    }

    /// Finds what [`Self::certify`] would refuse, before anything is spent on the applicant.
    pub fn vet(public_key_pem: &str, name: &str) -> Result<(), TrustError> {
        if name.is_empty() || !name.chars().all(|c| c.is_ascii_alphanumeric() || "-_.".contains(c))
        {
            return Err(TrustError::BadName(name.to_owned()));
        }
        SubjectPublicKeyInfo::from_pem(public_key_pem)?;
        Ok(())
    }

    /// Certifies a key that stays with its holder, who passes the result to [`KeyRequest::complete`].
    pub fn certify(
        &self,
        public_key_pem: &str,
        holder: &Identity,
        lifetime: Duration,
    ) -> Result<String, TrustError> {
        if holder.cluster != self.cluster {
            return Err(TrustError::OtherCluster(holder.clone()));
        }
        Self::vet(public_key_pem, &holder.name)?;
        let issuer = Issuer::new(authority_params(self.cluster)?, &self.key);
        let key = SubjectPublicKeyInfo::from_pem(public_key_pem)?;
        let certificate = holder_params(holder, lifetime)?.signed_by(&key, &issuer)?;
        Ok(certificate.pem() + &self.certificate_pem)
    }
}

/// A new private key that waits for its certificate.
pub struct KeyRequest(KeyPair);

impl KeyRequest {
    /// Makes a private key, which never leaves this machine.
    pub fn generate() -> Result<Self, TrustError> {
        Ok(Self(new_key()?))
    }

    /// Reads what [`KeyRequest::to_pem`] wrote.
    pub fn from_pem(pem: &str) -> Result<Self, TrustError> {
        Ok(Self(KeyPair::from_pem(pem)?))
    }

    /// The private key, to be kept while its certificate is on the way.
    pub fn to_pem(&self) -> String {
        self.0.serialize_pem()
    }

    /// The public half, for an authority to sign.
    pub fn public_key_pem(&self) -> String {
        self.0.public_key_pem()
    }

    /// Joins the key to the certificates that came back.
    pub fn complete(self, certificates_pem: &str) -> Result<Credential, TrustError> {
        Credential::from_pem(&(self.0.serialize_pem() + certificates_pem))
    }
}

fn authority_params(cluster: ClusterId) -> Result<CertificateParams, TrustError> {
    let name = format!("Ballast cluster {:016x}", cluster.0);
    let mut params = params(&name, cluster_uri(cluster), MAX_LIFETIME)?;
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    Ok(params)
}

fn holder_params(identity: &Identity, lifetime: Duration) -> Result<CertificateParams, TrustError> {
    let mut params = params(&identity.name, identity.uri(), lifetime)?;
    params.serial_number = Some(identity.serial.into());
    params.use_authority_key_identifier_extension = true;
    params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    params.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ClientAuth, ExtendedKeyUsagePurpose::ServerAuth];
    let own_name = identity.role.server_name(identity.number);
    params.subject_alt_names.push(SanType::DnsName(own_name.try_into()?));
    if identity.peer(0).is_some() {
        params.subject_alt_names.push(SanType::DnsName(ANY_DAEMON.try_into()?));
    }
    if identity.role == Role::Monitor {
        params.subject_alt_names.push(SanType::DnsName(ANY_MONITOR.try_into()?));
    }
    Ok(params)
}

fn params(name: &str, uri: String, lifetime: Duration) -> Result<CertificateParams, TrustError> {
    let since_1970 = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    let now = rcgen::date_time_ymd(1970, 1, 1) + since_1970;
    let mut params = CertificateParams::default();
    // A beginning protects nothing, and one by a clock that is fast would shut the holder out.
    params.not_before = rcgen::date_time_ymd(2025, 1, 1);
    params.not_after = now + lifetime.min(MAX_LIFETIME);
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, name);
    params.subject_alt_names = vec![SanType::URI(uri.try_into()?)];
    Ok(params)
}

#[cfg(test)]
mod tests {
    use rustls::RootCertStore;
    use rustls::pki_types::UnixTime;
    use rustls::server::WebPkiClientVerifier;

    use super::*;

    #[test]
    fn each_successor_is_later_though_the_clock_has_not_moved() {
        let mut old = Authority::generate(ClusterId(1)).unwrap();
        for _ in 0..5 {
            let new = old.successor().unwrap();
            assert!(old.anchor().precedes(new.anchor()) && !new.anchor().precedes(old.anchor()));
            old = new;
        }
    }

    #[test]
    fn what_a_fast_clock_has_signed_is_good_at_once() {
        let authority = Authority::generate(ClusterId(1)).unwrap();
        let credential = authority.issue(Role::Node, 0, "node", MAX_LIFETIME).unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(credential.authorities()[0].clone()).unwrap();
        let provider = rustls::crypto::aws_lc_rs::default_provider();
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider.into());
        let signers_time = Duration::from_secs(UnixTime::now().as_secs());
        let true_time =
            UnixTime::since_unix_epoch(signers_time - Duration::from_secs(30 * 24 * 3600));
        verifier
            .build()
            .unwrap()
            .verify_client_cert(&credential.certificate, &[], true_time)
            .unwrap();
    }
}
