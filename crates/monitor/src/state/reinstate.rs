//! Taking back a member that was revoked only to fence it, such as a hypervisor that seemed dead.

use std::collections::BTreeSet;

use super::State;
use crate::admin::{Error, EventKind, Role};

impl State {
    /// The names that have certificates on record, all of which are revoked.
    pub fn revoked_names(&self) -> BTreeSet<String> {
        if self.map.settings.revoked.is_empty() {
            return BTreeSet::new();
        }
        let (revoked, good): (Vec<_>, Vec<_>) =
            self.certificates().into_iter().partition(|it| it.revoked);
        let mut names: BTreeSet<_> = revoked.into_iter().map(|it| it.name).collect();
        good.iter().for_each(|it| _ = names.remove(&it.name));
        names
    }

    /// Only its latest certificate, since an earlier one may have been replaced because it was stolen.
    pub(super) fn reinstate(&mut self, name: String) -> Result<(), Error> {
        let is_member_as = |word: &str| {
            let mut roles = [Role::Node, Role::Gateway].into_iter();
            roles.any(|role| role.as_str() == word && self.number_of(role, &name).is_some())
        };
        let latest =
            self.certificates().into_iter().rfind(|it| it.name == name && is_member_as(&it.role));
        let latest = latest.ok_or_else(|| Error::NotFound(format!("node or gateway: {name}")))?;
        if !latest.revoked {
            return Err(Error::Refused(format!(
                "the latest credential of {name}, with serial number {}, is not revoked",
                latest.serial
            )));
        }
        self.change_settings(|settings| _ = settings.revoked.remove(&latest.serial));
        self.record(EventKind::Ordered, name, format!("certificate {} reinstated", latest.serial));
        Ok(())
    }
}
