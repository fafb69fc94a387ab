//! Which NVMe host may use which of a volume's names.
//!
//! An attachment whose holder is a host's NQN is for that host alone, and gives it nothing else. So
//! a connector never has to allow a host the bare name, by which its former self could return.

use ballast_wire::control::with_token;

use super::attachments::Attachment;
use super::{State, Volume};

impl Attachment {
    /// The NVMe host that it is for, if its holder is one.
    pub fn host(&self) -> Option<&str> {
        self.holder.starts_with("nqn.").then_some(&self.holder)
    }
}

impl State {
    /// Whether `host` may use the volume or snapshot, by this attachment's token or by none.
    pub fn allows_host(&self, volume: &Volume, attachment: Option<u64>, host: &str) -> bool {
        match attachment.and_then(|it| volume.attachments.standing[&it].host()) {
            Some(holder) => holder == host,
            None => self.catalogue.hosts_of(volume).iter().any(|named| named == host),
        }
    }

    /// The name that discovery on `gateway` gives `host` for the volume, if it gives one.
    pub fn export_for_host(&self, volume: &Volume, gateway: u32, host: &str) -> Option<String> {
        match volume.attachments.standing.values().find(|it| it.host() == Some(host)) {
            Some(own) if own.gateway.is_some_and(|bound| bound != gateway) => None,
            Some(own) => Some(with_token(&volume.name, &own.token)),
            None => self.allows_host(volume, None, host).then(|| volume.name.clone()),
        }
    }
}
