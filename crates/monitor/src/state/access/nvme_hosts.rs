//! Which NVMe host may use which of a volume's names.
//!
//! An attachment whose holder is a host's NQN is for that host alone, and gives it nothing else. So
//! a connector never has to allow a host the bare name, by which its former self could return.

use ballast_wire::control::with_token;
use ballast_wire::holders::{admits_host, hash_of_unknown};
use ballast_wire::origin::Identity;

use super::attachments::Attachment;
use crate::admin::Error;
use crate::state::{State, Volume};

impl State {
    /// The holder that a gateway must know of: one that is an NVMe host, or after a restore may be.
    pub(crate) fn host_of(&self, attachment: &Attachment) -> Option<String> {
        let holder = &attachment.holder;
        let may_be_host = hash_of_unknown(holder).is_some();
        (holder.starts_with("nqn.") || may_be_host).then(|| holder.clone())
    }

    /// Whether `host` may use the volume or snapshot, by this attachment's token or by none.
    pub fn allows_host(&self, volume: &Volume, attachment: Option<u64>, host: &str) -> bool {
        let holder = attachment.and_then(|it| self.host_of(&volume.attachments.standing[&it]));
        admits_host(holder.as_deref(), self.catalogue.hosts_of(volume), host)
    }

    /// A controller that has been cut off keeps its writes, and reconnects just as a new one connects.
    pub(crate) fn check_no_old_controller(&self, name: &str, host: &str) -> Result<(), Error> {
        let (id, volume) = self.catalogue.find(name)?;
        let lost = self.bars.recognisable(name).into_iter().map(|(_, origin)| origin);
        let present = volume.holders.keys().flat_map(|it| self.bars.present_on(id, it.number));
        let may_run = lost.chain(present).any(|it| it.identity == Some(Identity::of_host(host)));
        if self.has_format_10() && may_run && !volume.hosts.iter().any(|it| it == host) {
            return Err(Error::Refused(format!(
                "{host} was cut off from {name}, and its old controller could come back with old \
                 writes. Run `nvme disconnect` there and then `ballast volume forget-guests {name}`, \
                 or give it an attachment instead"
            )));
        }
        Ok(())
    }

    /// The name that discovery on `gateway` gives `host` for the volume, if it gives one.
    pub fn export_for_host(&self, volume: &Volume, gateway: u32, host: &str) -> Option<String> {
        let is_own = |it: &&Attachment| admits_host(self.host_of(it).as_deref(), &[], host);
        match volume.attachments.standing.values().find(is_own) {
            Some(own) if own.gateway.is_some_and(|bound| bound != gateway) => None,
            Some(own) => Some(with_token(&volume.name, &own.token)),
            None => self.allows_host(volume, None, host).then(|| volume.name.clone()),
        }
    }
}
