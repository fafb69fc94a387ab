//! How format 8 revokes and reinstates. The next release can delete this.

use crate::admin::{Error, EventKind, Role, first_serial};
use crate::state::State;

impl State {
    pub(crate) fn revoke_in_format_8(&mut self, serial: u64) {
        self.change_settings(|settings| _ = settings.revoked.insert(serial));
        self.record(EventKind::Ordered, String::new(), format!("certificate {serial} revoked"));
    }

    pub(crate) fn revoke_holder_in_format_8(&mut self, name: String) -> Result<(), Error> {
        let held: Vec<_> = self.certificates().into_iter().filter(|it| it.name == name).collect();
        let mut serials: Vec<u64> = held.iter().map(|it| it.serial).collect();
        if serials.is_empty() {
            return Err(Error::NotFound(format!("holder of a credential: {name}")));
        }
        // A member that was renewed before it ever started has a first certificate too.
        serials.push(first_serial(&name));
        self.change_settings(|settings| settings.revoked.extend(serials));
        self.record(EventKind::Ordered, name, "credentials revoked");
        // A token does not say who made it, and would let that admin back in as a member.
        if held.iter().any(|it| it.role == "admin" && !it.revoked) {
            self.withdraw_tokens();
        }
        Ok(())
    }

    /// Only its latest certificate, since an earlier one may have been replaced because it was stolen.
    pub(crate) fn reinstate_in_format_8(&mut self, name: String) -> Result<(), Error> {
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
