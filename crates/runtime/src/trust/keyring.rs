//! A running process's credential, and the credentials that it no longer accepts.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use ballast_map::{Format, Map, NodeId, Peer, UnknownFormat};
use rustls::client::Resumption;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::CertificateDer;
use rustls::server::{ClientCertVerifierBuilder, NoServerSessionStorage, WebPkiClientVerifier};
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

use super::{Credential, Demotion, Identity, TrustError};

/// Clones share one state, so that a renewal or a revocation reaches every thread.
#[derive(Clone)]
pub struct Keyring(Arc<Shared>);

struct Shared {
    configs: Mutex<Configs>,
    revoked: Mutex<BTreeSet<u64>>,
    /// Counts changes to `revoked`, which reactors can then check for without a lock.
    revocations: AtomicU64,
    orders: Mutex<Option<Orders>>,
    /// The latest format that a map has named, or zero.
    format: AtomicU8,
    /// Only a monitor knows of any.
    removed_nodes: Mutex<BTreeSet<NodeId>>,
    is_dismissed: AtomicBool,
    /// The epoch of the map that `revoked` is from.
    revoked_in: AtomicU64,
    /// The serial number of ours that a monitor has refused as revoked, unless one has let us in since.
    refused: Mutex<Option<u64>>,
}

/// What the map says about renewing this credential.
#[derive(Clone, Debug)]
pub struct Orders {
    /// See [`Settings::renew_before_ms`](ballast_map::Settings::renew_before_ms).
    pub renew_before_ms: u64,
    /// Whom to ask.
    pub monitors: Vec<SocketAddr>,
    /// How many nodes there are, all of which may be asking too.
    pub nodes: usize,
}

struct Configs {
    credential: Credential,
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
    server_for_strangers: Arc<ServerConfig>,
}

impl Keyring {
    /// Makes a keyring in which nothing is revoked.
    pub fn new(credential: Credential) -> Result<Self, TrustError> {
        let configs = Mutex::new(Configs::new(&credential, &BTreeSet::new())?);
        Ok(Self(Arc::new(Shared {
            configs,
            revoked: Mutex::default(),
            revocations: 0.into(),
            orders: Mutex::default(),
            format: 0.into(),
            removed_nodes: Mutex::default(),
            is_dismissed: false.into(),
            revoked_in: 0.into(),
            refused: Mutex::default(),
        })))
    }

    /// Who this process is.
    pub fn identity(&self) -> Identity {
        lock(&self.0.configs).credential.identity().clone()
    }

    /// The credential that is in use now.
    pub fn credential(&self) -> Credential {
        lock(&self.0.configs).credential.clone()
    }

    /// New links will show this credential. Those that are open stay open.
    pub fn renew(&self, credential: Credential) -> Result<(), TrustError> {
        let (old, new) = (self.identity(), credential.identity().clone());
        if (Identity { serial: old.serial, ..new.clone() }) != old {
            return Err(TrustError::NotARenewal { old, new });
        }
        let revoked = lock(&self.0.revoked);
        *lock(&self.0.configs) = Configs::new(&credential, &revoked)?;
        Ok(())
    }

    /// Each reactor closes the links that these concern in its next turn.
    pub fn revoke(&self, serials: &BTreeSet<u64>) {
        let mut revoked = lock(&self.0.revoked);
        if !serials.is_subset(&revoked) {
            revoked.extend(serials);
            self.0.revocations.fetch_add(1, Ordering::Release);
        }
    }

    /// Takes in what a new map says about credentials. Fails if this program does not know the format
    /// that the cluster now uses, in which case the daemon must stop.
    pub fn follow(&self, map: &Map) -> Result<(), UnknownFormat> {
        self.follow_revocations(map);
        if !map.monitors.is_empty() {
            self.0.format.fetch_max(map.settings.format.0, Ordering::Relaxed);
            let monitors = map.monitors.values().copied().collect();
            let mut orders = lock(&self.0.orders);
            let known = orders.as_ref().map_or(0, |it| it.renew_before_ms);
            let renew_before_ms = known.max(map.settings.renew_before_ms);
            *orders = Some(Orders { renew_before_ms, monitors, nodes: map.nodes.len() });
        }
        map.settings.format.check()
    }

    /// Only the newest map counts: a gateway's lanes share a keyring, and one of them may be behind.
    fn follow_revocations(&self, map: &Map) {
        let mut revoked = lock(&self.0.revoked);
        let is_newest = self.0.revoked_in.fetch_max(map.epoch.0, Ordering::Relaxed) <= map.epoch.0;
        if is_newest && *revoked != map.settings.revoked {
            revoked.clone_from(&map.settings.revoked);
            let mut configs = lock(&self.0.configs);
            if configs.credential.authorities().len() > 1 {
                *configs = Configs::new(&configs.credential, &revoked).expect("it worked before");
            }
            self.0.revocations.fetch_add(1, Ordering::Release);
        }
    }

    pub(crate) fn set_refused(&self, serial: Option<u64>) {
        *lock(&self.0.refused) = serial;
    }

    /// Whether the monitors say that this process's own credential has been revoked.
    pub fn is_shut_out(&self) -> bool {
        let serial = self.identity().serial;
        *lock(&self.0.refused) == Some(serial)
    }

    /// The format that the cluster uses, or zero until the process has had a map.
    pub fn format(&self) -> Format {
        Format(self.0.format.load(Ordering::Relaxed))
    }

    /// Nothing until the process has had a map.
    pub fn orders(&self) -> Option<Orders> {
        lock(&self.0.orders).clone()
    }

    /// Whether the certificate with this serial number is refused.
    pub fn is_revoked(&self, serial: u64) -> bool {
        lock(&self.0.revoked).contains(&serial)
    }

    /// Takes in the monitors' record of removed nodes, which only grows.
    pub fn follow_removals(&self, removed: &BTreeSet<NodeId>) {
        let mut known = lock(&self.0.removed_nodes);
        if known.len() != removed.len() {
            known.clone_from(removed);
        }
    }

    /// Whether the holder of a revoked certificate is a node that has been removed.
    pub(crate) fn is_former_node(&self, revoked: &Identity) -> bool {
        let removed = lock(&self.0.removed_nodes);
        matches!(revoked.peer(0), Some(Peer::Node(node)) if removed.contains(&node))
    }

    pub(crate) fn dismiss(&self) {
        self.0.is_dismissed.store(true, Ordering::Relaxed);
    }

    /// Whether a monitor has refused this credential as that of a node which has been removed.
    pub fn is_dismissed(&self) -> bool {
        self.0.is_dismissed.load(Ordering::Relaxed)
    }

    pub(crate) fn revoked(&self) -> BTreeSet<u64> {
        lock(&self.0.revoked).clone()
    }

    /// How often the set of revoked certificates has changed.
    pub fn revocations(&self) -> u64 {
        self.0.revocations.load(Ordering::Acquire)
    }

    /// The TLS settings for a connection that this process makes.
    pub fn client_config(&self) -> Arc<ClientConfig> {
        lock(&self.0.configs).client.clone()
    }

    /// The TLS settings for a connection that it accepts.
    pub fn server_config(&self) -> Arc<ServerConfig> {
        lock(&self.0.configs).server.clone()
    }

    /// Also lets in a client with no certificate at all, such as one that has come to join.
    pub fn server_config_for_strangers(&self) -> Arc<ServerConfig> {
        lock(&self.0.configs).server_for_strangers.clone()
    }

    /// Who is at the other end of a connection that was made with one of this keyring's configs.
    pub fn identify(&self, chain: Option<&[CertificateDer]>) -> Result<Identity, TrustError> {
        let identity = Identity::of(chain.and_then(<[_]>::first).ok_or(TrustError::Anonymous)?)?;
        if self.is_revoked(identity.serial) {
            return Err(TrustError::Revoked(identity));
        }
        Ok(identity)
    }
}

impl Configs {
    /// It trusts the credential's signer, and any other authority there that has not been retired.
    fn new(credential: &Credential, revoked: &BTreeSet<u64>) -> Result<Self, TrustError> {
        let mut roots = RootCertStore::empty();
        for (index, anchor) in credential.anchors().enumerate() {
            if index == 0 || !revoked.contains(&anchor.serial_for(Demotion::Retired)) {
                roots.add(anchor.0)?;
            }
        }
        let roots = Arc::new(roots);
        let mut client = ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(
                vec![credential.certificate.clone()],
                credential.key.clone_key(),
            )?;
        client.resumption = Resumption::disabled();
        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider());
        Ok(Self {
            credential: credential.clone(),
            client: Arc::new(client),
            server: server_config(credential, verifier.clone())?,
            server_for_strangers: server_config(credential, verifier.allow_unauthenticated())?,
        })
    }
}

/// Without resumption, every connection shows a certificate that is valid now.
fn server_config(
    credential: &Credential,
    verifier: ClientCertVerifierBuilder,
) -> Result<Arc<ServerConfig>, TrustError> {
    let mut config = ServerConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&TLS13])?
        .with_client_cert_verifier(verifier.build().expect("it has a root"))
        .with_single_cert(vec![credential.certificate.clone()], credential.key.clone_key())?;
    config.send_tls13_tickets = 0;
    config.session_storage = Arc::new(NoServerSessionStorage {});
    Ok(Arc::new(config))
}

pub(super) fn provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![aws_lc_rs::kx_group::X25519, aws_lc_rs::kx_group::SECP256R1],
        ..aws_lc_rs::default_provider()
    })
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while it holds the keyring")
}
