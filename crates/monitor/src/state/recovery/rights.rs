//! Keeps a restore of the monitors from giving back a right that has been taken away.
//!
//! Each change of sharing, and each loss of a grant, a host or a credential, is listed
//! in the map for the nodes to keep. The list has only hashes, so whatever it cannot say takes its
//! strictest value, and the operator gives that right again.

use std::collections::BTreeSet;

use ballast_map::{Rewrite, Rewrites, VolumeId};
use ballast_wire::holders::hash_of_name;

use crate::state::{State, Volume};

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
    /// The volume has a new revision, and had these rights `before`.
    pub(crate) fn note_rights(&mut self, volume: VolumeId, before: &Rights) {
        let changed = self.catalogue.get(volume).expect("it has just been changed");
        let (revision, Rights { is_shared, granted_to, hosts }) =
            (changed.revision, changed.rights());
        if is_shared != before.is_shared {
            self.note_rewrite(Rewrite::Shared { volume, revision, is_shared });
        }
        if let Some(names) = granted_to
            && before.granted_to.as_ref().is_none_or(|old| old.iter().any(|it| !names.contains(it)))
        {
            let first = names.first().map(|name| hash_of_name(name));
            self.note_rewrite(Rewrite::Granted { volume, revision, first });
        }
        for host in before.hosts.iter().filter(|host| !hosts.contains(host)) {
            self.note_rewrite(Rewrite::Disallowed { volume, host: hash_of_name(host) });
        }
    }

    /// These certificates are about to be the revoked ones.
    pub(crate) fn note_revocations(&mut self, after: &BTreeSet<u64>) {
        let before = &self.map.settings.revoked;
        let revoked = after.difference(before).copied().map(Rewrite::Revoked);
        let reinstated = before.difference(after).copied().map(Rewrite::Reinstated);
        for rewrite in Vec::from_iter(revoked.chain(reinstated)) {
            self.note_rewrite(rewrite);
        }
    }

    pub(crate) fn recall_rights(&mut self, missed: &Rewrites) {
        let mut revoked = self.map.settings.revoked.clone();
        for rewrite in missed.iter() {
            match rewrite {
                Rewrite::Shared { volume, .. }
                | Rewrite::Granted { volume, .. }
                | Rewrite::Disallowed { volume, .. }
                    if self.catalogue.get(volume).is_none() => {}
                Rewrite::Shared { volume, is_shared, .. } => {
                    let volume = self.volume_mut(volume);
                    volume.shared_since = is_shared.then_some(volume.revision);
                }
                Rewrite::Granted { volume, first, .. } => {
                    let mut names = self.gateways.values().map(|gateway| &gateway.name);
                    let first = names.find(|name| Some(hash_of_name(name)) == first).cloned();
                    self.volume_mut(volume).granted_to = Some(Vec::from_iter(first));
                    self.pass_on_grant(volume);
                }
                Rewrite::Disallowed { volume, host } => {
                    self.volume_mut(volume).hosts.retain(|name| hash_of_name(name) != host);
                }
                Rewrite::TokensWithdrawn => self.withdraw_tokens(),
                Rewrite::Reinstated(serial) => _ = revoked.remove(&serial),
                Rewrite::Revoked(serial) => _ = revoked.insert(serial),
                _ => {}
            }
        }
        // One that the backup does not know may have superseded any that it would reinstate.
        let known = BTreeSet::from_iter(self.certificates().into_iter().map(|it| it.serial));
        if revoked.difference(&self.map.settings.revoked).any(|it| !known.contains(it)) {
            self.tail.pedigree.fenced.clear();
        }
        self.change_settings(|settings| settings.revoked = revoked);
        // The nodes do not hear of it, and it may have been withdrawn.
        self.policy.trust_disks = false;
    }
}
