//! Attachments: who may write a volume, as a record that outlives connections and gateways.
//!
//! Each has a token, which is part of the name by which its holder opens the volume. A token is made
//! from a number that the volume never gives out again, and it opens nothing once its record has gone.
//! So a VM that has been replaced is refused, however late it returns and through whichever gateway.
//!
//! A volume that is not shared has at most one attachment that can write. The others are the targets
//! of migrations. What a gateway makes of them is in [`super::doors`].

use std::collections::{BTreeMap, BTreeSet};

use ballast_map::{Epoch, VolumeId};
use ballast_wire::control::{DomainStep, Token, with_token};
use serde::{Deserialize, Serialize};

use super::saves::Saved;
use crate::admin::{
    Answer, AttachMode, AttachmentState, AttachmentSummary, Error, EventKind, ImportStep, Order,
    Reply, SnapshotOrder, VolumeOrder,
};
use crate::state::{State, Volume, short_hash};

/// Every grant of a volume carries those of its gateway.
pub const MAX_ATTACHMENTS: usize = 64;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Attachments {
    /// By number, which is also that of its door.
    pub standing: BTreeMap<u64, Attachment>,
    /// The last number that was given out.
    pub(crate) last: u64,
    /// The number of the door for plain clients of the bare name.
    pub(crate) plain: u64,
    /// The revision at which one last began or ended. A holder that has heeded it has no client left
    /// that has lost its door, and no write of one.
    pub changed_at: u64,
    /// The map that lists the last change to one.
    pub noted_in: Epoch,
    pub(crate) saved: Saved,
    /// The gateways whose hypervisors have saved a domain, and may still keep that image.
    pub(crate) images: BTreeSet<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attachment {
    pub holder: String,
    pub token: String,
    pub role: Role,
    /// The number of the only gateway that serves it, from its first use on.
    pub gateway: Option<u32>,
    /// libvirt's hook has made it, so the bare name leads to it on that gateway.
    pub is_domain: bool,
    /// The revision at which it was made.
    pub since: u64,
    /// The number of the gateway that had the volume open for writing then, if one did.
    pub source: Option<u32>,
    /// It is a target whose source may be a domain that has been replaced. See [`super::domains`].
    pub may_be_stale: bool,
    /// It is a target, and no lane knows all that its source has read, or that its source has left.
    pub is_source_lost: bool,
    /// A restore cannot tell whether it has ended. See [`crate::state::recovery::recall`].
    pub is_suspended: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Role {
    Writer,
    /// A migration's target. It reads beside the writer, until the [hand-over](super::handover).
    Target,
    /// A domain that is a target, and whose source has ended without departing. Only format 8 made one.
    Heir,
    /// A target that tried to write while its source still ran. It never will.
    Refused,
    /// A target whose source has let go, but which is not known to be the one that has the guest.
    Candidate,
    /// A target that only a confirmation frees. Among a volume's sharers nothing else shows its source.
    Waiting,
}

impl Attachment {
    /// Whether the volume is its own.
    pub fn is_owner(&self) -> bool {
        matches!(self.role, Role::Writer | Role::Heir)
    }

    /// Whether it is a target that becomes a writer if the volume is shared.
    pub fn may_share(&self) -> bool {
        self.role == Role::Target && !self.is_domain && !self.may_be_stale && !self.is_suspended
    }

    /// Whether it is a target that does not keep the volume from being shared.
    pub fn allows_sharing(&self) -> bool {
        self.may_share() || self.role == Role::Waiting
    }

    /// Whether its writes wait for a hand-over.
    pub fn is_target(&self) -> bool {
        matches!(self.role, Role::Target | Role::Heir | Role::Candidate | Role::Waiting)
    }
}

impl Attachments {
    pub fn owner(&self) -> Option<&Attachment> {
        self.standing.values().find(|it| it.is_owner())
    }

    /// Whether the step names the token of one that may write on this gateway. One that has ended never
    /// stands again, so its domain has not been replaced since it began.
    pub(crate) fn lets_write(&self, step: DomainStep, gateway: u32) -> bool {
        let is_named =
            |it: &&Attachment| step.token().is_some_and(|of| Token::parse(&it.token) == Some(of));
        self.standing.values().find(is_named).is_some_and(|it| {
            it.role == Role::Writer && !it.is_suspended && it.gateway.is_none_or(|at| at == gateway)
        })
    }

    pub(crate) fn numbers(&self, chosen: impl Fn(&Attachment) -> bool) -> Vec<u64> {
        self.standing.iter().filter(|(_, it)| chosen(it)).map(|(number, _)| *number).collect()
    }

    pub(crate) fn next_number(&mut self) -> u64 {
        self.last += 1;
        self.last
    }
}

impl State {
    pub(crate) fn order_attach(&mut self, name: &str, holder: String, mode: AttachMode) -> Answer {
        self.check_unmarked(name)?;
        let (id, volume) = self.catalogue.find(name)?;
        let is_own = |it: &Attachment| !it.is_domain && it.is_held_by(&holder) && !it.is_suspended;
        let own = volume.attachments.numbers(is_own).pop();
        let role = match mode {
            AttachMode::Waiting => Role::Waiting,
            _ if volume.is_shared() => Role::Writer,
            AttachMode::Migrating => Role::Target,
            AttachMode::Plain | AttachMode::Force => Role::Writer,
        };
        if mode == AttachMode::Force {
            let is_refused =
                own.is_some_and(|it| volume.attachments.standing[&it].role == Role::Refused);
            if is_refused {
                return Err(Error::Refused(format!(
                    "{holder} tried to write {name} while its source still ran, so what it knows of \
                     the volume is out of date. End its VM and detach it first"
                )));
            }
            let others = volume.attachments.numbers(|it| !is_own(it));
            // Even one that can only read would keep the volume from every other gateway.
            if !volume.is_shared() {
                self.cut_off_plain_clients(id);
            }
            others
                .into_iter()
                .for_each(|it| self.evict(id, it, &format!("forced out by {holder}")));
            own.into_iter().for_each(|own| self.set_role(id, own, Role::Writer));
        } else if own.is_none() {
            let mut all = volume.attachments.standing.values();
            if all.clone().any(|it| it.is_suspended && it.is_held_by(&holder)) {
                return Err(Error::Refused(format!(
                    "the monitors have been restored, and cannot tell whether {holder} still has \
                     {name}. If it does, run `ballast volume confirm {name}`; if not, detach it"
                )));
            }
            let other = all.next();
            if let Some(other) = other.filter(|_| mode == AttachMode::Plain && !volume.is_shared())
            {
                return Err(Error::Refused(format!(
                    "{name} is attached to {}. Detach it, or say --force to end that attachment",
                    self.describe_holder(other)
                )));
            }
            if volume.attachments.standing.len() >= MAX_ATTACHMENTS {
                let why = format!("{name} has {MAX_ATTACHMENTS} attachments, which is the limit");
                return Err(Error::Refused(why));
            }
        }
        let number = own.unwrap_or_else(|| self.add_attachment(id, holder.clone(), role, None));
        if role == Role::Waiting && self.volume_mut(id).attachments.standing[&number].is_target() {
            self.set_role(id, number, role);
        }
        let attachment = self.volume_mut(id).attachments.standing.get_mut(&number);
        let attachment = attachment.expect("it stands");
        // A restore may have lost the text.
        attachment.holder = holder;
        Ok(Reply::Attached { export: with_token(name, &attachment.token) })
    }

    /// With no holder it ends them all.
    pub(crate) fn order_detach(&mut self, name: &str, holder: Option<&str>) -> Result<(), Error> {
        let (id, _) = self.catalogue.find(name)?;
        self.end_readers(id, |_, domain| holder.is_none_or(|one| one == domain));
        if let Some(holder) = holder {
            self.detach_holder(id, holder);
            return Ok(());
        }
        for number in self.volume_mut(id).attachments.numbers(|_| true) {
            self.evict(id, number, "detached");
        }
        Ok(())
    }

    pub(crate) fn order_vacate(&mut self, name: &str) -> Result<(), Error> {
        let (id, volume) = self.catalogue.find(name)?;
        let has_plain_client = |gateway: &u32| {
            self.attachment_for(volume, *gateway, None) == Ok(None)
                && self.bars.present_on(id, *gateway).next().is_some()
        };
        if let Some(gateway) = self.users_of(volume).map(|it| it.number).find(has_plain_client) {
            return Err(Error::Refused(format!(
                "{0} is open on {1} with no attachment, so nothing has been changed. If that gateway is \
                 dead, detach {0} first",
                volume.name,
                self.name_of_gateway(gateway)
            )));
        }
        self.order_detach(name, None)
    }

    /// `domain_on` is the gateway whose hook asks for it.
    pub(crate) fn add_attachment(
        &mut self,
        id: VolumeId,
        holder: String,
        role: Role,
        domain_on: Option<u32>,
    ) -> u64 {
        let number = self.volume_mut(id).attachments.next_number();
        let (token, since) = (self.token_of(id, number), self.revise_doors(id));
        let (gateway, is_domain) = (domain_on, domain_on.is_some());
        let holders = &self.volume_mut(id).holders;
        let source = holders.iter().find(|(_, it)| !it.is_beside).map(|(lane, _)| lane.number);
        let new = Attachment {
            holder,
            token,
            role,
            gateway,
            is_domain,
            since,
            source,
            may_be_stale: false,
            is_source_lost: false,
            is_suspended: false,
        };
        let is_shared = self.volume_mut(id).is_shared();
        let attachments = &mut self.volume_mut(id).attachments;
        // An operator's may be meant for a domain that is saved. Its first write is asked for.
        if new.is_owner() && (is_domain || !matches!(attachments.saved, Saved::Recorded(..))) {
            attachments.saved.note_write(is_shared);
        }
        attachments.standing.insert(number, new);
        self.bar_for_owner(id, number);
        self.note_attachment(id, number);
        number
    }

    /// The key keeps the tokens of different clusters apart. The letter tells it from an import's.
    pub(crate) fn token_of(&self, id: VolumeId, number: u64) -> String {
        let [a, b, c, d, e, f] = short_hash(&(&self.key, id, number));
        format!("a{:012x}", u64::from_be_bytes([0, 0, a, b, c, d, e, f]))
    }

    /// Ends an attachment whose holder is known to have gone.
    pub(crate) fn end_attachment(&mut self, id: VolumeId, number: u64) -> Option<Attachment> {
        let ended = self.volume_mut(id).attachments.standing.remove(&number)?;
        self.note_readers(id, &ended);
        self.revise_doors(id);
        self.note_attachment(id, number);
        Some(ended)
    }

    /// Ends one whose holder may still be running.
    pub(crate) fn evict(&mut self, id: VolumeId, number: u64, why: &str) {
        let Some(ended) = self.end_attachment(id, number) else { return };
        if let Some(gateway) = ended.gateway.filter(|_| ended.is_domain) {
            self.shut_out(id, gateway, Some(&ended.holder));
        }
        self.note_evicted(id, &ended.holder);
        let detail = format!("the attachment of {} has ended: {why}", self.describe_holder(&ended));
        let name = self.volume_mut(id).name.clone();
        self.record(EventKind::Ordered, name, detail);
    }

    pub(crate) fn set_role(&mut self, id: VolumeId, number: u64, role: Role) {
        let is_shared = self.volume_mut(id).is_shared();
        let attachments = &mut self.volume_mut(id).attachments;
        let Some(it) = attachments.standing.get_mut(&number).filter(|it| it.role != role) else {
            return;
        };
        it.role = role;
        if role == Role::Writer {
            it.may_be_stale = false;
        }
        if it.is_owner() {
            attachments.saved.note_write(is_shared);
        }
        self.revise_doors(id);
        self.bar_for_owner(id, number);
        self.note_attachment(id, number);
    }

    /// Refuses what would give a holder other data under its name, or leave the volume two writers.
    pub fn check_unattached(&self, order: &Order) -> Result<(), Error> {
        self.check_not_migrating(order)?;
        let (name, allowed, or_else) = match order {
            Order::Volume { name, order: VolumeOrder::Delete }
            | Order::Snapshot { volume: name, order: SnapshotOrder::Rollback, .. } => {
                (name, 0, ", or say --force")
            }
            Order::Volume { name, order: VolumeOrder::Rename(_) | VolumeOrder::Move(_) }
            | Order::Import { volume: name, step: ImportStep::Begin { .. }, .. } => (name, 0, ""),
            Order::Volume { name, order: VolumeOrder::Share(false) } => (name, 1, ""),
            _ => return Ok(()),
        };
        let Ok((id, volume)) = self.catalogue.find(name) else { return Ok(()) };
        if matches!(order, Order::Volume { order: VolumeOrder::Rename(_), .. })
            && self.tail.lost_names.is_set_aside(id)
        {
            return Ok(());
        }
        let mut all =
            volume.attachments.standing.values().filter(|it| allowed == 0 || it.is_owner());
        let Some(extra) = all.nth(allowed) else { return Ok(()) };
        let holder = self.describe_holder(extra);
        Err(Error::Refused(format!("{name} is attached to {holder}. Detach it first{or_else}")))
    }

    /// Sharing makes targets writers, so none may be stale or a domain's.
    pub fn check_not_migrating(&self, order: &Order) -> Result<(), Error> {
        let Order::Volume { name, order: VolumeOrder::Share(true) } = order else { return Ok(()) };
        let Ok((_, volume)) = self.catalogue.find(name) else { return Ok(()) };
        let mut all = volume.attachments.standing.values();
        let is_fit = |it: &Attachment| it.role == Role::Writer || it.allows_sharing();
        let Some(target) = all.find(|it| !is_fit(it) && !volume.is_shared()) else {
            return Ok(());
        };
        Err(Error::Refused(format!(
            "{name} is being migrated to {}. Finish that migration or detach its target first",
            self.describe_holder(target)
        )))
    }

    pub fn describe_holder(&self, attachment: &Attachment) -> String {
        let kind = if attachment.is_domain { "domain " } else { "" };
        let place = attachment.gateway.map(|it| format!(" on {}", self.name_of_gateway(it)));
        format!("{kind}{}{}", attachment.holder, place.unwrap_or_default())
    }

    pub fn attachments_of(&self, volume: &Volume) -> Vec<AttachmentSummary> {
        let summary = |it: &Attachment| AttachmentSummary {
            holder: it.holder.clone(),
            export: with_token(&volume.name, &it.token),
            gateway: it.gateway.map(|number| self.name_of_gateway(number)),
            state: match it.role {
                _ if it.is_suspended => AttachmentState::Suspended,
                Role::Writer => AttachmentState::Writer,
                Role::Target | Role::Heir | Role::Candidate | Role::Waiting => {
                    AttachmentState::Migrating
                }
                Role::Refused => AttachmentState::Refused,
            },
        };
        volume.attachments.standing.values().map(summary).collect()
    }

    pub(crate) fn volume_mut(&mut self, id: VolumeId) -> &mut Volume {
        self.catalogue.get_mut(id).expect("it is in the catalogue")
    }
}
