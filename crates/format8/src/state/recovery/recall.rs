//! Keeps a restore of the monitors from reviving an attachment that has ended.
//!
//! A backup knows only the attachments of its day. So each change to one is listed in the map, which
//! the nodes keep, and a restore makes it again. That list is bounded. If it no longer reaches back to
//! the backup, an attachment that it does not mention may have ended. That one is *suspended*: it
//! opens nothing, and keeps others out, until an operator confirms it or ends it.

use crate::admin::{Error, EventKind};
use crate::map::{Rewrite, Standing, VolumeId};
use crate::state::State;
use crate::state::access::attachments::Attachment;
use crate::wire::holders::{hash_of_name, hash_of_unknown, unknown_holder};

impl Attachment {
    /// A restore may know only the hash of its holder.
    pub fn is_held_by(&self, holder: &str) -> bool {
        self.holder == holder || self.holder == unknown_holder(hash(holder))
    }
}

pub(crate) fn hash(holder: &str) -> u32 {
    hash_of_unknown(holder).unwrap_or_else(|| hash_of_name(holder))
}

impl State {
    /// To be called whenever an attachment has begun, changed or ended, with a new revision for that.
    pub(crate) fn note_attachment(&mut self, id: VolumeId, number: u64) {
        let epoch = self.step.epoch;
        let volume = self.volume_mut(id);
        volume.attachments.noted_in = epoch;
        let standing = volume.attachments.standing.get(&number).map(|it| Standing {
            holder: hash(&it.holder),
            gateway: it.gateway,
            is_domain: it.is_domain,
            is_owner: it.is_owner(),
        });
        let revision = volume.revision;
        self.note_rewrite(Rewrite::Attachment { volume: id, revision, number, standing });
    }

    /// On an operator's word. With no holder it is for them all, and for any saved domain too.
    /// It also frees a migration's target whose source will never say that it has departed.
    pub(crate) fn order_confirm(&mut self, name: &str, holder: Option<&str>) -> Result<(), Error> {
        let (id, volume) = self.catalogue.find(name)?;
        let meant = volume.attachments.numbers(|it| holder.is_none_or(|one| it.is_held_by(one)));
        let has_rival_owners =
            !volume.is_shared() && volume.attachments.numbers(Attachment::is_owner).len() > 1;
        if has_rival_owners && self.has_format_9() {
            return Err(Error::Refused(format!(
                "{name} is not shared, so at most one of its holders still has it. Detach the others \
                 first"
            )));
        }
        match holder {
            Some(holder) if meant.is_empty() => {
                return Err(Error::NotFound(format!("attachment of {name} to {holder}")));
            }
            None => self.confirm_image(id),
            _ => {}
        }
        let standing = &mut self.volume_mut(id).attachments.standing;
        // One who answers a restore's question has not been asked where a target's guest came from.
        if !standing.values().any(|it| it.is_suspended) {
            let targets = standing.iter_mut().filter(|(number, _)| meant.contains(number));
            targets.for_each(|(_, it)| it.may_be_stale = false);
        }
        for number in meant {
            let attachment = self.volume_mut(id).attachments.standing.get_mut(&number);
            if attachment.is_some_and(|it| std::mem::take(&mut it.is_suspended)) {
                self.revise_doors(id);
                self.note_attachment(id, number);
            }
        }
        self.record(EventKind::Ordered, name.into(), "its holders are confirmed");
        Ok(())
    }
}
