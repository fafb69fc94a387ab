//! Keeps a second domain from writing a private volume that has been plugged into a first.
//!
//! libvirt runs no hook for that, so neither has an attachment. The second only reads until it lets go of the
//! volume. A note, `VOLUME~PID.second`, keeps that so if it is the first to return after a restart.

use std::fs;
use std::path::{Path, PathBuf};

use ballast_wire::control::with_token;
use ballast_wire::origin::{Identity, Origin, Origins};

use super::clients::domain_of;
use crate::gateway::notes;

/// Notes a client that has opened this bare name after the `earlier` ones. Says whether it must only read.
pub fn is_second(directory: &Path, name: &str, origin: Origin, earlier: &Origins) -> bool {
    let (Some(own), Some(note)) = (domain_of(origin).flatten(), note(directory, name, origin))
    else {
        return false;
    };
    // One that only reads keeps nobody out.
    let is_reader = |origin, domain: &String| {
        self::note(directory, name, origin).and_then(|it| notes::read(&it)).as_ref() == Some(domain)
    };
    let is_rival = |it: &Origin| {
        domain_of(*it).flatten().is_some_and(|other| other != own && !is_reader(*it, &other))
    };
    let has_rival = !earlier.contains(&origin) && earlier.iter().any(is_rival);
    if has_rival {
        tracing::warn!(
            volume = name,
            domain = own,
            "another domain has this private volume, so this one only reads"
        );
        _ = notes::write(&note, &own);
    }
    has_rival || is_reader(origin, &own)
}

/// The client has let go of the volume.
pub fn forget(directory: &Path, name: &str, origin: Origin) {
    _ = note(directory, name, origin).map(fs::remove_file);
}

fn note(directory: &Path, name: &str, origin: Origin) -> Option<PathBuf> {
    let Identity::Process { pid, .. } = origin.identity? else { return None };
    Some(directory.join(with_token(name, pid) + ".second"))
}
