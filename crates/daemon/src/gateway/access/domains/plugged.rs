//! Keeps a second domain from writing a private volume that has been plugged into a first.
//!
//! libvirt runs no hook for that, so neither has an attachment. The second only reads until it lets go of the
//! volume. Each has a note until then, `VOLUME~PID.plugged`, so a restart does not change their order.
//! QEMU lets go before the hook hears of its end, so `VOLUME~UUID.second` tells that of a domain that only read.
//!
//! A QEMU that has yet to notice a restart cannot say that it lets go. But once the gateway listens again, it
//! closes its old socket without connecting anew only if the disk has been unplugged.

use std::fs;
use std::path::{Path, PathBuf};

use ballast_wire::control::{split_token, with_token};
use ballast_wire::origin::{Origin, Origins};
use serde::{Deserialize, Serialize};

use super::clients::domain_of;
use super::{SECOND, Use};
use crate::gateway::access::origin::pid_of;
use crate::gateway::access::{notes, peer};

const SUFFIX: &str = ".plugged";

#[derive(Serialize, Deserialize)]
struct User {
    origin: Origin,
    domain: String,
    is_second: bool,
    /// The inode of its end of an NBD connection.
    #[serde(default)]
    socket: Option<u32>,
    /// It still had that when this gateway began to listen, and has not called since.
    #[serde(default)]
    is_asleep: bool,
}

impl User {
    fn read(path: &Path) -> Option<Self> {
        serde_json::from_str(&notes::read(path)?).ok()
    }

    fn write(&self, path: &Path) {
        _ = notes::write(path, &serde_json::to_string(self).expect("it is plain data"));
    }

    fn has_let_go(&self) -> bool {
        domain_of(self.origin).flatten().as_ref() != Some(&self.domain)
            || self.is_asleep && self.socket.and_then(peer::is_open) == Some(false)
    }
}

/// To be called once a gateway that has been restarted listens.
pub fn note_sleepers(directory: &Path) {
    for path in notes::list(directory, SUFFIX).into_iter().map(|it| directory.join(it + SUFFIX)) {
        if let Some(user) = User::read(&path) {
            User { is_asleep: user.socket.and_then(peer::is_open) == Some(true), ..user }
                .write(&path);
        }
    }
}

/// A client on NBD asks for this name, or has been given it through this `socket` of its own.
pub fn note_socket(directory: &Path, name: &str, origin: Origin, socket: Option<u32>) {
    if let Some(path) = note(directory, name, origin).filter(|_| !name.contains('/'))
        && let Some(user) = User::read(&path)
    {
        User { socket, is_asleep: false, ..user }.write(&path);
    }
}

/// Notes a client that has opened this name, and says whether it must only read. There are `earlier` ones
/// only if that is a private volume's bare name.
pub fn meet(directory: &Path, name: &str, origin: Origin, earlier: Option<&Origins>) -> bool {
    let Some(uuid) = domain_of(origin).flatten() else { return false };
    let is_second = earlier.is_some_and(|it| is_second(directory, name, origin, uuid.clone(), it));
    let used = Use { volume: name.into(), uuid, is_read_only: false };
    if let Ok(note) = used.note(directory, SECOND) {
        _ = if is_second { notes::write(&note, "yes") } else { fs::remove_file(note) };
    }
    is_second
}

fn is_second(
    directory: &Path,
    name: &str,
    origin: Origin,
    domain: String,
    earlier: &Origins,
) -> bool {
    let users = noted(directory, name);
    if let Some(own) = users.iter().find(|it| pid_of(it.origin) == pid_of(origin)) {
        return own.is_second;
    }
    // Those that came under release 0.3, or while the volume was shared, have no note.
    let unnoted = earlier
        .iter()
        .copied()
        .filter(|it| users.iter().all(|user| pid_of(user.origin) != pid_of(*it)));
    let writers = users.iter().filter(|it| !it.is_second).map(|it| it.origin).chain(unnoted);
    let first = writers.filter_map(|it| domain_of(it).flatten()).find(|it| *it != domain);
    if let Some(first) = &first {
        tracing::warn!(
            volume = name,
            domain,
            first,
            "a domain only reads a private volume that another had first"
        );
    }
    let user = User { origin, domain, is_second: first.is_some(), socket: None, is_asleep: false };
    note(directory, name, origin).iter().for_each(|it| user.write(it));
    user.is_second
}

/// Removes the notes of those that have let go without a word.
fn noted(directory: &Path, name: &str) -> Vec<User> {
    let read = |stem: String| {
        let path = directory.join(stem + SUFFIX);
        let user = User::read(&path)?;
        if user.has_let_go() {
            _ = fs::remove_file(path);
            return None;
        }
        Some(user)
    };
    let own = notes::list(directory, SUFFIX).into_iter().filter(|it| split_token(it).0 == name);
    own.filter_map(read).collect()
}

/// The client has let go of the volume.
pub fn forget(directory: &Path, name: &str, origin: Origin) {
    _ = note(directory, name, origin).map(fs::remove_file);
}

fn note(directory: &Path, name: &str, origin: Origin) -> Option<PathBuf> {
    Some(directory.join(with_token(name, pid_of(origin)?) + SUFFIX))
}
