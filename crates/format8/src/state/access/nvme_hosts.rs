//! Which NVMe host may use which of a volume's names.
//!
//! An attachment whose holder is a host's NQN is for that host alone, and gives it nothing else. So
//! a connector never has to allow a host the bare name, by which its former self could return.

use super::attachments::Attachment;
use crate::state::State;
use crate::wire::holders::hash_of_unknown;

impl State {
    /// The holder that a gateway must know of: one that is an NVMe host, or after a restore may be.
    /// A gateway of release 0.3 would admit no host at all to the latter.
    pub(crate) fn host_of(&self, attachment: &Attachment) -> Option<String> {
        let holder = &attachment.holder;
        let may_be_host = self.has_format_9() && hash_of_unknown(holder).is_some();
        (holder.starts_with("nqn.") || may_be_host).then(|| holder.clone())
    }
}
