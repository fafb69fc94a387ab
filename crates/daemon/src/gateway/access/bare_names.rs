//! Who may write a volume by its bare name, which carries no token.
//!
//! A client that has been replaced sends the same name as its successor. The gateway can tell the two
//! apart only by their processes. So a client on another machine, or one on a Unix socket whose process is
//! hidden, only reads, unless `trust-bare-names` is on. A port on loopback promises to serve anyone.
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
use ballast_wire::origin::Origin;
use socket2::SockRef;

use super::origin;
use super::probe::Route;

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
}

impl Doubt {
    /// About the client at the other end of `socket`.
    pub fn at(socket: &impl AsFd) -> Option<Self> {
        match SockRef::from(socket).peer_addr().map(|it| it.as_socket()) {
            Ok(Some(address)) if address.ip().to_canonical().is_loopback() => None,
            Ok(None) => {
                origin::pid_of(origin::of(socket, Route::Direct)).is_none().then_some(Self::Hidden)
            }
            Ok(Some(_)) | Err(_) => Some(Self::Remote),
        }
    }
}

pub struct BareNames {
    are_trusted: bool,
    keyring: Keyring,
    /// Those who write only for having done so before `upgrade finish`.
    earlier: Mutex<BTreeSet<(String, Origin)>>,
    file: Option<Keepsake>,
}

impl BareNames {
    pub fn open(are_trusted: bool, keyring: &Keyring, config: &Path) -> Self {
        let file = Keepsake::open(&keyring.identity(), config, FILE).ok();
        let earlier = file.as_ref().and_then(|it| serde_json::from_slice(&it.read()?).ok());
        let earlier = Mutex::new(earlier.unwrap_or_default());
        Self { are_trusted, keyring: keyring.clone(), earlier, file }
    }

    /// Why a client for which this `export` has been found must only read it, if it must.
    pub fn objection(&self, export: &str, origin: Origin, doubt: Option<Doubt>) -> Option<Doubt> {
        let is_bare = split_token(export).1.is_none() && !export.contains('@');
        let doubt = doubt.filter(|_| is_bare && !self.are_trusted)?;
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
