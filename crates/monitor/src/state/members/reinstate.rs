//! Taking back a member that was revoked only to fence it, such as a hypervisor that seemed dead.

use std::collections::BTreeSet;

use super::revocation::since_last_shown;
use crate::admin::{Certificate, Error, EventKind, Role};
use crate::state::State;

impl State {
    /// The gateways that have certificates on record, all of which are revoked.
    pub fn revoked_names(&self) -> BTreeSet<String> {
        if self.map.settings.revoked.is_empty() {
            return BTreeSet::new();
        }
        let all = self.certificates().into_iter().filter(|it| it.role == Role::Gateway.as_str());
        let (revoked, good): (Vec<_>, Vec<_>) = all.partition(|it| it.revoked);
        let mut names: BTreeSet<_> = revoked.into_iter().map(|it| it.name).collect();
        good.iter().for_each(|it| _ = names.remove(&it.name));
        names
    }

    /// The one certificate that the member can have been using when it was fenced. An earlier one may
    /// have been replaced because it was stolen, and a later one may have gone astray.
    pub fn to_reinstate(&self, name: &str, role: Option<Role>) -> Result<u64, Error> {
        let roles = [Role::Node, Role::Gateway]
            .into_iter()
            .filter(|it| role.is_none_or(|role| role == *it));
        let role = match Vec::from_iter(roles.filter(|it| self.number_of(*it, name).is_some()))[..]
        {
            [] => return Err(Error::NotFound(format!("node or gateway: {name}"))),
            [role] => role.as_str(),
            _ => {
                return Err(Error::Refused(format!(
                    "{name} is both a node and a gateway: say which with `--role`"
                )));
            }
        };
        let held = self.certificates_held_by(name, Some(role))?;
        let present = since_last_shown(&held);
        if let Some(Certificate { serial, .. }) = present.iter().rfind(|it| !it.revoked) {
            return Err(Error::Refused(format!(
                "the latest credential of {name}, with serial number {serial}, is not revoked"
            )));
        }
        // A restore forgets the certificates that followed its backup.
        let has_only_one = held.len() == 1 && self.answers.last_restore().is_none();
        let may_be_meant =
            |serial: &u64| has_only_one || self.tail.pedigree.fenced.contains(serial);
        let remedy = format!("a new one, with `ballast credential issue {role} {name}`");
        // A leader of release 0.3 records a certificate again each time that a daemon reports it.
        let meant: BTreeSet<_> = present.iter().map(|it| it.serial).filter(may_be_meant).collect();
        match Vec::from_iter(meant)[..] {
            [serial] => Ok(serial),
            [] => Err(Error::Refused(format!(
                "the credential of {name} was revoked by its serial number, or before a restore, so it \
                 may have been stolen. Give it {remedy}"
            ))),
            [first, .., last] => Err(Error::Refused(format!(
                "the monitors cannot tell whether {name} has certificate {first} or {last}. Revoke the \
                 one that it lacks by its serial number and try again, or give it {remedy}"
            ))),
        }
    }

    pub(crate) fn reinstate(&mut self, name: String, role: Option<Role>) -> Result<(), Error> {
        let serial = self.to_reinstate(&name, role)?;
        self.tail.pedigree.fenced.remove(&serial);
        self.change_settings(|settings| _ = settings.revoked.remove(&serial));
        self.record(EventKind::Ordered, name, format!("certificate {serial} reinstated"));
        Ok(())
    }
}
