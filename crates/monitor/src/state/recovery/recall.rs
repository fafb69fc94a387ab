//! Keeps a restore of the monitors from reviving an attachment that has ended.
//!
//! A backup knows only the attachments of its day. So each change to one is listed in the map, which
//! the nodes keep, and a restore makes it again. That list is bounded. If it no longer reaches back to
//! the backup, an attachment that it does not mention may have ended. That one is *suspended*: it
//! opens nothing, and keeps others out, until an operator confirms it or ends it.

use std::collections::BTreeSet;

use ballast_map::{Rewrite, Standing, VolumeId};
use ballast_wire::holders::{hash_of_name, hash_of_unknown, unknown_holder};

use super::replay::Missed;
use super::restore::SHORT_LEAP;
use crate::admin::{Error, EventKind};
use crate::state::State;
use crate::state::access::attachments::{Attachment, Role};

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

    /// The state has made `leaps` since its backup.
    pub(crate) fn recall_attachments(&mut self, missed: &Missed, leaps: u64) {
        for rewrite in missed.rewrites.iter() {
            if let Rewrite::Attachment { volume, number, standing, .. } = rewrite
                && self.catalogue.get(volume).is_some()
            {
                self.recall_attachment(volume, number, standing);
            }
        }
        self.recall_sharers(&missed.rewrites);
        let sure = missed.rewrites.after(missed.rewrites.horizon_of_attachments());
        let sure = BTreeSet::from_iter(sure.iter().filter_map(|rewrite| match rewrite {
            Rewrite::Attachment { volume, number, .. } => Some((volume, number)),
            _ => None,
        }));
        for id in self.catalogue.volume_ids().collect::<Vec<_>>() {
            let volume = self.volume_mut(id);
            let (is_shared, all) = (volume.is_shared(), &mut volume.attachments);
            all.last += leaps * SHORT_LEAP;
            // The nodes do not know who has written under the bare name.
            all.saved.outdate();
            for (&number, it) in &mut all.standing {
                it.is_suspended = (it.is_suspended || !missed.has_all_attachments())
                    && !sure.contains(&(id, number));
                // Nor do they know whether a migration's target has been refused or doubted.
                if !it.is_owner() && it.role != Role::Refused {
                    (it.is_suspended, it.may_be_stale) = (true, true);
                }
            }
            // An owner that is sure has taken the place of any other.
            if !is_shared && all.standing.values().any(|it| it.is_owner() && !it.is_suspended) {
                all.standing.retain(|_, it| !(it.is_owner() && it.is_suspended));
            }
        }
    }

    fn recall_attachment(&mut self, id: VolumeId, number: u64, standing: Option<Standing>) {
        let token = self.token_of(id, number);
        let volume = self.volume_mut(id);
        let (since, all) = (volume.revision, &mut volume.attachments);
        all.last = all.last.max(number);
        let known = all.standing.remove(&number);
        let Some(Standing { holder, gateway, is_domain, is_owner }) = standing else { return };
        let source = known.as_ref().and_then(|it| it.source);
        let role = match known.as_ref().map(|it| it.role) {
            _ if is_owner => Role::Writer,
            Some(role @ (Role::Refused | Role::Waiting)) => role,
            _ => Role::Target,
        };
        let holder = known.map_or(unknown_holder(holder), |it| it.holder);
        let recalled = Attachment {
            holder,
            token,
            role,
            gateway,
            is_domain,
            since,
            source,
            may_be_stale: !is_owner,
            is_source_lost: true,
            is_suspended: false,
        };
        all.standing.insert(number, recalled);
    }

    /// On an operator's word. With no holder it is for them all, and for any saved domain too.
    /// It also frees a migration's target whose source will never say that it has departed.
    pub(crate) fn order_confirm(&mut self, name: &str, holder: Option<&str>) -> Result<(), Error> {
        let (id, volume) = self.catalogue.find(name)?;
        let meant = volume.attachments.numbers(|it| holder.is_none_or(|one| it.is_held_by(one)));
        let has_rival_owners =
            !volume.is_shared() && volume.attachments.numbers(Attachment::is_owner).len() > 1;
        if has_rival_owners {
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

    /// The names of the volumes that have a suspended attachment.
    pub fn with_suspended_attachments(&self) -> impl Iterator<Item = &str> {
        let all = self.catalogue.after(None);
        let chosen = all.filter(|it| it.attachments.standing.values().any(|it| it.is_suspended));
        chosen.map(|volume| volume.name.as_str())
    }
}
