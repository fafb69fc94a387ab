//! What a certificate says about its holder, as a URI: `ballast://CLUSTER/ROLE/NUMBER/NAME`.

use std::fmt;

use ballast_map::{ClusterId, GatewayId, MonitorId, NodeId, Peer};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};

use super::TrustError;

/// A server name that every monitor's certificate bears, for clients of the admin API.
pub const ANY_MONITOR: &str = "monitor.ballast";
/// And one that every daemon's bears, so that one Prometheus job can scrape them all.
pub(super) const ANY_DAEMON: &str = "metrics.ballast";

/// The number of an admin who has signed its own certificate with the cluster's key. The monitors give
/// every person an even number.
pub const KEY_HOLDER: u64 = 1;

/// What a certificate's holder may act as.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// A monitor daemon.
    Monitor,
    /// A node daemon.
    Node,
    /// A gateway daemon.
    Gateway,
    /// A person or program that may give orders.
    Admin,
    /// A person or program that may only ask.
    ReadOnly,
    /// A job that may back up the volumes whose names begin with its own, and do nothing else.
    Backup,
    /// A program that may make, attach and delete the volumes whose names begin with its own.
    Driver,
}

impl Role {
    /// Every role.
    pub const ALL: [Self; 7] = [
        Self::Monitor,
        Self::Node,
        Self::Gateway,
        Self::Admin,
        Self::ReadOnly,
        Self::Backup,
        Self::Driver,
    ];

    /// The word that certificates and the command line use for it.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Monitor => "monitor",
            Self::Node => "node",
            Self::Gateway => "gateway",
            Self::Admin => "admin",
            Self::ReadOnly => "read-only",
            Self::Backup => "backup",
            Self::Driver => "driver",
        }
    }

    /// The role that [`Self::as_str`] gives this word for.
    pub fn parse(word: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|role| role.as_str() == word)
    }

    /// The name that a dialler demands of the certificate.
    pub(super) fn server_name(self, number: u64) -> String {
        format!("{self}-{number}.ballast")
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.as_str())
    }
}

/// Who a certificate's holder is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    /// The cluster that it belongs to.
    pub cluster: ClusterId,
    /// What it may act as.
    pub role: Role,
    /// The number by which other daemons know it.
    pub number: u64,
    /// The name by which operators know it.
    pub name: String,
    /// Of this one certificate: a renewal has another. Revocation goes by it.
    pub serial: u64,
}

impl Identity {
    /// The holder as the other end of a link, unless it is a person.
    pub fn peer(&self, lane: u8) -> Option<Peer> {
        let number = u32::try_from(self.number).ok();
        match self.role {
            Role::Monitor => Some(Peer::Monitor(MonitorId(self.number))),
            Role::Node => Some(Peer::Node(NodeId(number?))),
            Role::Gateway => Some(Peer::Gateway(GatewayId { number: number?, lane })),
            Role::Admin | Role::ReadOnly | Role::Backup | Role::Driver => None,
        }
    }

    pub(super) fn uri(&self) -> String {
        format!("{}/{}/{}/{}", cluster_uri(self.cluster), self.role, self.number, self.name)
    }

    /// The holder of the first certificate, whoever signed it.
    pub fn from_pem(pem: &str) -> Result<Self, TrustError> {
        let certificate = CertificateDer::from_pem_slice(pem.as_bytes());
        Self::of(&certificate.map_err(|_| TrustError::Malformed("it has no certificate"))?)
    }

    /// Reads a certificate, without asking who signed it.
    pub(super) fn of(certificate: &CertificateDer) -> Result<Self, TrustError> {
        let (cluster, path, serial) = read_uri(certificate)?;
        let parse = || {
            let mut parts = path.splitn(3, '/');
            let role = Role::parse(parts.next()?)?;
            let number = parts.next()?.parse().ok()?;
            Some(Self { cluster, role, number, name: parts.next()?.to_owned(), serial })
        };
        parse().ok_or(TrustError::Malformed("the certificate names no role"))
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({} {})", self.name, self.role, self.number)
    }
}

pub(super) fn cluster_uri(cluster: ClusterId) -> String {
    format!("ballast://{:016x}", cluster.0)
}

/// The cluster, the rest of the URI, and the low bits of the serial number.
pub(super) fn read_uri(der: &CertificateDer) -> Result<(ClusterId, String, u64), TrustError> {
    let parse = || {
        let certificate = webpki::EndEntityCert::try_from(der).ok()?;
        let uri = certificate.valid_uri_names().next()?.strip_prefix("ballast://")?;
        let (cluster, path) = uri.split_once('/').unwrap_or((uri, ""));
        let serial = certificate.serial().iter().fold(0, |high, &low| high << 8 | u64::from(low));
        Some((ClusterId(u64::from_str_radix(cluster, 16).ok()?), path.to_owned(), serial))
    };
    parse().ok_or(TrustError::Malformed("the certificate names no cluster"))
}

pub fn server_name_of(peer: Peer) -> ServerName<'static> {
    let name = match peer {
        Peer::Monitor(id) => Role::Monitor.server_name(id.0),
        Peer::Node(id) => Role::Node.server_name(id.0.into()),
        Peer::Gateway(id) => Role::Gateway.server_name(id.number.into()),
    };
    name.try_into().expect("a role and a number make a valid name")
}
