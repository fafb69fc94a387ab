//! Keeps a restore of the monitors from giving back a right that has been taken away.
//!
//! From format 9 on, each change of sharing, and each loss of a grant, a host or a credential, is listed
//! in the map for the nodes to keep. The list has only hashes, so whatever it cannot say takes its
//! strictest value, and the operator gives that right again.

use std::collections::BTreeSet;

use crate::map::{Rewrite, VolumeId};
use crate::state::{State, Volume};
use crate::wire::holders::hash_of_name;

/// Who may use a volume, apart from its attachments.
pub(crate) struct Rights {
    is_shared: bool,
    granted_to: Option<Vec<String>>,
    hosts: Vec<String>,
}

impl Volume {
    pub(crate) fn rights(&self) -> Rights {
        let (granted_to, hosts) = (self.granted_to.clone(), self.hosts.clone());
        Rights { is_shared: self.is_shared(), granted_to, hosts }
    }
}

impl State {
    /// For the rewrites that format 8 lacks.
    pub(crate) fn note_rewrite_in_format_9(&mut self, rewrite: Rewrite) {
        if self.has_format_9() {
            self.note_rewrite(rewrite);
        }
    }

    /// The volume has a new revision, and had these rights `before`.
    pub(crate) fn note_rights(&mut self, volume: VolumeId, before: &Rights) {
        let changed = self.catalogue.get(volume).expect("it has just been changed");
        let (revision, Rights { is_shared, granted_to, hosts }) =
            (changed.revision, changed.rights());
        if is_shared != before.is_shared {
            self.note_rewrite_in_format_9(Rewrite::Shared { volume, revision, is_shared });
        }
        if let Some(names) = granted_to
            && before.granted_to.as_ref().is_none_or(|old| old.iter().any(|it| !names.contains(it)))
        {
            let first = names.first().map(|name| hash_of_name(name));
            self.note_rewrite_in_format_9(Rewrite::Granted { volume, revision, first });
        }
        for host in before.hosts.iter().filter(|host| !hosts.contains(host)) {
            self.note_rewrite_in_format_9(Rewrite::Disallowed { volume, host: hash_of_name(host) });
        }
    }

    /// These certificates are about to be the revoked ones.
    pub(crate) fn note_revocations(&mut self, after: &BTreeSet<u64>) {
        let before = &self.map.settings.revoked;
        let revoked = after.difference(before).copied().map(Rewrite::Revoked);
        let reinstated = before.difference(after).copied().map(Rewrite::Reinstated);
        for rewrite in Vec::from_iter(revoked.chain(reinstated)) {
            self.note_rewrite_in_format_9(rewrite);
        }
    }
}
