//! Tells a domain from the other clients that its volume's bare name leads to its attachment.
//!
//! libvirt gives QEMU the domain's UUID as an argument. Once that process has connected, it is noted in
//! `VOLUME~UUID.clients`, and any other client only reads. Over TCP, or from inside a container, the gateway
//! cannot see a client's process. So it also notes who connects while the domain starts, and if none of
//! them was seen to be its QEMU, any of them may be.

use std::fs;
use std::path::Path;

use ballast_wire::origin::{MAX_IDENTIFIED, Origin, Origins};

use super::{CLIENTS, HELD, STARTING, Use};
use crate::gateway::access::{notes, origin};

/// What a client is to a domain. With several domains, the greatest counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Relation {
    Stranger,
    MayBeIt,
    /// It has just been found to be the domain's QEMU, so those that came before it are strangers.
    IsIt,
}

/// Notes a client that has opened this bare name. Nothing if no domain has that.
pub fn meet(directory: &Path, name: &str, origin: Option<Origin>) -> Option<Relation> {
    let domains = Use::noted(directory, HELD).filter(|it| it.volume == name);
    domains.flat_map(|it| it.meet(directory, origin)).max()
}

/// A client has come through a private volume's attachment. If that is a domain's QEMU, or the domain is
/// starting, any other domain's note has outlived its attachment, and must lead no client to this one.
pub fn supersede(directory: &Path, name: &str, origin: Origin, relation: Relation) {
    let uuid = domain_of(origin).flatten().filter(|_| relation == Relation::IsIt);
    let is_owner = |it: &Use| {
        let is_starting = it.note(directory, STARTING).is_ok_and(|it| it.is_symlink());
        (is_starting || Some(&it.uuid) == uuid.as_ref()) && it.is_attached(directory)
    };
    let domains = Use::noted(directory, HELD).filter(|it| it.volume == name);
    let (owners, others): (Vec<_>, Vec<_>) = domains.partition(is_owner);
    let notes =
        others.iter().filter(|_| !owners.is_empty()).flat_map(|it| it.note(directory, CLIENTS));
    notes.for_each(|it| write(&it, &Origins::from_iter([origin])));
}

impl Use {
    fn meet(&self, directory: &Path, origin: Option<Origin>) -> anyhow::Result<Relation> {
        let (started, starting) = (self.note(directory, CLIENTS)?, self.note(directory, STARTING)?);
        if let Some(known) = read(&started).filter(|it| !it.is_empty()) {
            let is_known = origin.is_some_and(|it| known.contains(&it));
            return Ok(if is_known { Relation::MayBeIt } else { Relation::Stranger });
        }
        let is_its_qemu = origin.and_then(domain_of).map(|it| it.as_ref() == Some(&self.uuid));
        Ok(match (is_its_qemu, read(&starting)) {
            (Some(true), _) => {
                write(&started, &Origins::from_iter(origin));
                _ = fs::remove_file(starting);
                Relation::IsIt
            }
            // Release 0.3 has started the domain, and noted nobody.
            (Some(false), None) if !started.is_symlink() => Relation::Stranger,
            (None, Some(others)) => {
                write(&starting, &others.into_iter().take(MAX_IDENTIFIED).chain(origin).collect());
                Relation::MayBeIt
            }
            _ => Relation::MayBeIt,
        })
    }
}

/// The UUIDs of the domains whose QEMU a new client of this bare name may be.
pub fn candidates(directory: &Path, name: &str, origin: Origin) -> Vec<String> {
    match domain_of(origin).flatten() {
        Some(domain) => vec![domain],
        None => Use::noted(directory, STARTING)
            .filter(|it| it.volume == name)
            .map(|it| it.uuid)
            .collect(),
    }
}

/// If the client's process can be seen, the UUID of the domain whose QEMU it is, if it is one.
pub fn domain_of(origin: Origin) -> Option<Option<String>> {
    Some(origin::arguments(origin)?.into_iter().skip_while(|it| it != "-uuid").nth(1))
}

fn read(note: &Path) -> Option<Origins> {
    serde_json::from_str(&notes::read(note)?).ok()
}

fn write(note: &Path, clients: &Origins) {
    // A list that lacked the domain would shut it out.
    if notes::write(note, &serde_json::to_string(clients).expect("it is plain data")).is_err() {
        _ = fs::remove_file(note);
    }
}
