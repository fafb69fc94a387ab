//! Who may write a volume by its bare name, which carries no token.
//!
//! A client that has been replaced sends the same name as its successor. The gateway can tell the two
//! apart only by their processes. So a client on another machine, or one whose process is hidden, only
//! reads, unless a setting trusts it. An NVMe host on this machine is known by its name.
//!
//! Release 0.4 let them all write, and a guest that runs must not lose its disk. So one that has had a
//! volume before `upgrade finish` may write it until this machine reboots.

use std::collections::BTreeSet;
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::Mutex;

use ballast_map::Format;
use ballast_runtime::{Keepsake, Keyring};
use ballast_wire::control::split_token;
use ballast_wire::origin::{Identity, Origin};
use socket2::SockRef;

use super::origin;
use super::probe::Route;
use crate::config::GatewayConfig;

const FILE: &str = "earlier-writers-1";

/// Why a client could be mistaken for another.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum Doubt {
    #[error(
        "a client on another machine only reads a bare name. Use the name that `ballast volume \
         attach` prints, or set trust-bare-names = true on this gateway"
    )]
    Remote,
    #[error(
        "a client whose process the gateway cannot see does not write a bare name. Give the gateway \
         the host's PID namespace, use the name that `ballast volume attach` prints, or set \
         trust-bare-names = true on this gateway"
    )]
    Hidden,
    #[error(
        "a client on a TCP port whose process the gateway cannot see only reads a bare name. Use the \
         Unix socket or the name that `ballast volume attach` prints, or set trust-loopback = true on \
         this gateway"
    )]
    Loopback,
}

impl Doubt {
    /// About the client at the other end of `socket`.
    pub fn at(socket: &impl AsFd) -> Option<Self> {
        match SockRef::from(socket).peer_addr().map(|it| it.as_socket()) {
            Ok(Some(address)) if address.ip().to_canonical().is_loopback() => Some(Self::Loopback),
            Ok(None) => {
                origin::pid_of(origin::of(socket, Route::Direct)).is_none().then_some(Self::Hidden)
            }
            Ok(Some(_)) | Err(_) => Some(Self::Remote),
        }
    }
}

pub struct BareNames {
    are_trusted: bool,
    trusts_loopback: bool,
    keyring: Keyring,
    /// Those who write only for having done so before `upgrade finish`.
    earlier: Mutex<BTreeSet<(String, Origin)>>,
    file: Option<Keepsake>,
}

impl BareNames {
    pub fn open(config: &GatewayConfig, keyring: &Keyring, path: &Path) -> Self {
        let (are_trusted, trusts_loopback) = (config.trust_bare_names, config.trust_loopback);
        let file = Keepsake::open(&keyring.identity(), path, FILE).ok();
        let earlier = file.as_ref().and_then(|it| serde_json::from_slice(&it.read()?).ok());
        let earlier = Mutex::new(earlier.unwrap_or_default());
        Self { are_trusted, trusts_loopback, keyring: keyring.clone(), earlier, file }
    }

    /// Why a client for which this `export` has been found must only read it, if it must.
    pub fn objection(&self, export: &str, origin: Origin, doubt: Option<Doubt>) -> Option<Doubt> {
        let is_bare = split_token(export).1.is_none() && !export.contains('@');
        let doubt = doubt.filter(|_| is_bare && !self.are_trusted)?;
        let is_known = origin::pid_of(origin).is_some()
            || matches!(origin.identity, Some(Identity::NvmeHost(_)));
        if doubt == Doubt::Loopback && (is_known || self.trusts_loopback) {
            return None;
        }
        let mut earlier = self.earlier.lock().expect("nothing panics while it holds the writers");
        let writer = (export.to_owned(), origin);
        if earlier.contains(&writer) {
            return None;
        }
        if self.keyring.format() != Format::NINE {
            return Some(doubt);
        }
        tracing::warn!(
            volume = export,
            "after `upgrade finish` and this machine's next reboot, {doubt}"
        );
        earlier.insert(writer);
        let bytes = serde_json::to_vec(&*earlier).expect("it is plain data");
        if let Some(Err(error)) = self.file.as_ref().map(|it| it.write(&bytes)) {
            tracing::warn!(%error, "cannot keep a file of the clients that write bare names");
        }
        None
    }
}
