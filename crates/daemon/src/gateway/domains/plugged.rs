//! Keeps a second domain from writing a private volume that has been plugged into a first.
//!
//! libvirt runs no hook for that, so neither has an attachment. The second only reads until it lets go of the
//! volume. Each has a note until then, `VOLUME~PID.plugged`, so a restart does not change their order.

use std::fs;
use std::path::{Path, PathBuf};

use ballast_wire::control::{split_token, with_token};
use ballast_wire::origin::{Identity, Origin, Origins};
use serde::{Deserialize, Serialize};

use super::clients::domain_of;
use crate::gateway::notes;

const SUFFIX: &str = ".plugged";

#[derive(Serialize, Deserialize)]
struct User {
    origin: Origin,
    domain: String,
    is_second: bool,
}

/// Notes a client that has opened this bare name after the `earlier` ones. Says whether it must only read.
pub fn is_second(directory: &Path, name: &str, origin: Origin, earlier: &Origins) -> bool {
    let Some(domain) = domain_of(origin).flatten() else { return false };
    let users = noted(directory, name);
    if let Some(own) = users.iter().find(|it| it.origin == origin) {
        return own.is_second;
    }
    // Those that came under release 0.3, or while the volume was shared, have no note.
    let unnoted = earlier.iter().copied().filter(|it| users.iter().all(|user| user.origin != *it));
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
    let user = User { origin, domain, is_second: first.is_some() };
    let text = serde_json::to_string(&user).expect("it is plain data");
    _ = note(directory, name, origin).map(|it| notes::write(&it, &text));
    user.is_second
}

/// Removes the notes of those whose processes have ended.
fn noted(directory: &Path, name: &str) -> Vec<User> {
    let read = |stem: String| {
        let path = directory.join(stem + SUFFIX);
        let user: User = serde_json::from_str(&notes::read(&path)?).ok()?;
        if domain_of(user.origin).flatten().as_ref() != Some(&user.domain) {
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
    let Identity::Process { pid, .. } = origin.identity? else { return None };
    Some(directory.join(with_token(name, pid) + SUFFIX))
}
