//! What a revocation covers. One that could mean either of two things is refused.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::admin::{
    Certificate, Error, EventKind, Order, first_serial, generation_serial, generations,
};
use crate::state::State;

const PEOPLES_ROLES: [&str; 4] = ["admin", "read-only", "backup", "driver"];

/// What format 9 knows of certificates, by their serial numbers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Pedigree {
    /// For each that its holder has asked for by itself, the one that it showed.
    parents: BTreeMap<u64, u64>,
    /// For each that an admin has issued to another person, the one that the admin showed.
    issuers: BTreeMap<u64, u64>,
    /// Those that were good until their holder was last revoked by name.
    pub(crate) fenced: BTreeSet<u64>,
}

/// Of one holder's certificates, the last that it is known to have used, and all later ones.
pub(crate) fn since_last_shown(held: &[Certificate]) -> &[Certificate] {
    &held[held.iter().rposition(|it| it.used_with.is_some()).unwrap_or(0)..]
}

impl State {
    /// The certificates of the one holder that is meant, oldest first. A name is unique only within its role.
    pub fn certificates_held_by(
        &self,
        name: &str,
        role: Option<&str>,
    ) -> Result<Vec<Certificate>, Error> {
        let mut held = self.certificates_of(name);
        held.retain(|it| role.is_none_or(|role| it.role == role));
        let missing =
            || Error::NotFound(format!("{}: {name}", role.unwrap_or("holder of a credential")));
        let first = &held.first().ok_or_else(missing)?.role;
        match held.iter().find(|it| it.role != *first) {
            None => Ok(held),
            Some(Certificate { role: other, .. }) => Err(Error::Refused(format!(
                "more than one holder is named {name}: say `--role {first}` or `--role {other}`. \
                 Before `upgrade finish`, revoke by serial number instead"
            ))),
        }
    }

    /// A monitor's certificates, from the one that it is taken to use on.
    pub fn present_certificates(&self, monitor: &str) -> Vec<Certificate> {
        since_last_shown(&self.certificates_held_by(monitor, Some("monitor")).unwrap_or_default())
            .to_vec()
    }

    /// The serial numbers that `order` would revoke, apart from what an admin has issued to other people.
    pub fn revoked_by(&self, order: &Order) -> Result<BTreeSet<u64>, Error> {
        match order {
            Order::Revoke { serial } => self.line_of(*serial, &[]),
            Order::RevokeExcept { serial, kept } => self.line_of(*serial, kept),
            Order::RevokeHolder { name } => self.serials_of(name, None),
            // After a restore, a person may have a credential of which nothing is on record.
            Order::RevokeAs { name, role: Some(role), .. }
                if PEOPLES_ROLES.contains(&role.as_str())
                    && self.answers.last_restore().is_some() =>
            {
                Ok(self.serials_of(name, Some(role)).unwrap_or_default())
            }
            Order::RevokeAs { name, role, .. } => self.serials_of(name, role.as_deref()),
            _ => Ok(BTreeSet::new()),
        }
    }

    fn serials_of(&self, name: &str, role: Option<&str>) -> Result<BTreeSet<u64>, Error> {
        let held = self.certificates_held_by(name, role)?.into_iter().map(|it| it.serial);
        // A member that was renewed before it ever started has a first certificate that is on no record.
        let is_unlisted =
            |first: &u64| self.certificates_of(name).iter().all(|it| it.serial != *first);
        Ok(held.chain(Some(first_serial(name)).filter(is_unlisted)).collect())
    }

    /// A certificate and whatever has been renewed from it, but for the `kept` ones and their renewals.
    fn line_of(&self, serial: u64, kept: &[u64]) -> Result<BTreeSet<u64>, Error> {
        let (mut line, mut heir) = (BTreeSet::from([serial]), None);
        for it in self.recorded_certificates().filter(|it| !kept.contains(&it.serial)) {
            if self
                .tail
                .pedigree
                .parents
                .get(&it.serial)
                .is_some_and(|parent| line.contains(parent))
            {
                line.insert(it.serial);
                heir = Some(it);
            }
        }
        let Some(Certificate { name, role, .. }) = heir else { return Ok(line) };
        // It is an honest renewal, whose end would cut the daemon off, or else a thief's.
        match self.certificates_held_by(name, Some(role))?.iter().rfind(|it| it.used_with.is_some())
        {
            Some(&Certificate { serial: shown, revoked: false, .. })
                if shown != serial && line.contains(&shown) =>
            {
                Err(Error::Refused(format!(
                    "certificate {serial} has been renewed, and {name} or a thief now uses {shown}. If \
                     it was stolen, run `ballast credential revoke {name}`, and issue another. To end \
                     only the old one, add `--keep {shown}`"
                )))
            }
            _ => Ok(line),
        }
    }

    /// Whether every token must go with `order`. A token does not say who made it, and would let a
    /// revoked admin back in as a member.
    pub fn revokes_an_admin(&self, order: &Order) -> bool {
        if let Order::RevokeAs { role: Some(role), .. } = order {
            return role == "admin";
        }
        let serials = self.revoked_by(order).unwrap_or_default();
        !serials.is_empty()
            && self
                .certificates()
                .iter()
                .any(|it| it.role == "admin" && serials.contains(&it.serial))
    }

    /// Carries out any of the orders that revoke.
    pub(crate) fn revoke(&mut self, order: &Order) -> Result<(), Error> {
        let serials = self.revoked_by(order)?;
        if let Order::RevokeHolder { name } | Order::RevokeAs { name, .. } = order {
            let role = match order {
                Order::RevokeAs { role: Some(role), .. } => role.clone(),
                _ => self.certificates_held_by(name, None)?.swap_remove(0).role,
            };
            if PEOPLES_ROLES.contains(&role.as_str()) {
                let mut all = generations().map(|number| generation_serial(&role, name, number));
                let present = all.find(|serial| !self.is_revoked(*serial));
                self.change_settings(|settings| settings.revoked.extend(present));
            }
            let good = &serials - &self.map.settings.revoked;
            if !good.is_empty() {
                self.revoke_for_good(&serials);
                self.tail.pedigree.fenced.extend(good);
            }
            self.record(EventKind::Ordered, name.clone(), "credentials revoked");
            if let Order::RevokeAs { kept, .. } = order {
                self.revoke_offspring(name, serials, *kept);
            }
            return Ok(());
        }
        self.revoke_for_good(&serials);
        for serial in serials {
            self.record(EventKind::Ordered, String::new(), format!("certificate {serial} revoked"));
        }
        Ok(())
    }

    /// An admin makes the key of each credential that it issues, and may have kept it. Nothing tells such
    /// an alias from a colleague, so all go, with their renewals and whatever they have issued in turn.
    fn revoke_offspring(&mut self, admin: &str, mut family: BTreeSet<u64>, kept: u64) {
        let Pedigree { parents, issuers, .. } = &self.tail.pedigree;
        let mut ended = BTreeMap::new();
        for Certificate { serial, name, .. } in self.recorded_certificates() {
            let source = parents.get(serial).or(issuers.get(serial));
            if *serial != kept && source.is_some_and(|it| family.contains(it)) {
                family.insert(*serial);
                ended.extend((!self.is_revoked(*serial)).then(|| (*serial, name.clone())));
            }
        }
        if !ended.is_empty() {
            self.revoke_for_good(&ended.keys().copied().collect());
        }
        for (serial, name) in ended {
            self.record(
                EventKind::Ordered,
                name,
                format!("certificate {serial} revoked with {admin}"),
            );
        }
    }

    /// So that `reinstate` does not choose them.
    pub(crate) fn revoke_for_good(&mut self, serials: &BTreeSet<u64>) {
        self.tail.pedigree.fenced.retain(|serial| !serials.contains(serial));
        self.change_settings(|settings| settings.revoked.extend(serials));
    }

    pub(crate) fn note_parent(&mut self, serial: u64, parent: u64) {
        self.tail.pedigree.parents.insert(serial, parent);
    }

    pub(crate) fn note_issuer(&mut self, serial: u64, issuer: u64) {
        self.tail.pedigree.issuers.insert(serial, issuer);
    }
}
