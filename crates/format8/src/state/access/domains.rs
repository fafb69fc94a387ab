//! The attachments that libvirt's hook makes for its domains, through their own gateway.
//!
//! A hook cannot put a token into a domain that is starting, so on that gateway the bare name leads to
//! the attachment. That is safe because libvirt runs one instance of a domain on a host: when it
//! prepares one, the last has ended. A gateway needs no admin credential for this, since it could open
//! the volume anyway. It never ends an attachment that an operator has made.
//!
//! A migration's target is not told where its guest comes from, or whether its source has given up. So it
//! gets the volume only when the instance that rightly has it departs, and no other target stands meanwhile.

use super::attachments::{Attachment, MAX_ATTACHMENTS, Role};
use super::saves::Saved;
use crate::map::{GatewayId, Incarnation, Peer, VolumeId};
use crate::state::{State, Volume};
use crate::wire::control::{AttachError, DomainStep};

type Life = (GatewayId, Incarnation);

/// What keeps a domain from having its volume.
#[derive(Default)]
pub struct Hindrances {
    pub attachments: Vec<u64>,
    /// Other gateways that have it open with no attachment.
    pub holders: Vec<Life>,
}

fn is_own(attachment: &Attachment, gateway: u32, holder: &str) -> bool {
    attachment.is_domain && attachment.gateway == Some(gateway) && attachment.is_held_by(holder)
}

impl State {
    /// An error is final. What is returned may yet go away.
    pub fn hindrances(
        &self,
        volume: &Volume,
        gateway: u32,
        holder: &str,
        step: DomainStep,
    ) -> Result<Hindrances, AttachError> {
        self.check_image(volume, holder, step)?;
        if step.begins_to_read() || matches!(step, DomainStep::Connect(_)) {
            return Ok(Hindrances::default());
        }
        if step == DomainStep::Copy {
            return if volume.is_shared() {
                Err(AttachError::CopiesShared)
            } else {
                Ok(Hindrances::default())
            };
        }
        if step == DomainStep::ArriveToRead {
            return self.check_room_for_reader(volume).map(|()| Hindrances::default());
        }
        if !step.is_end() {
            self.check_no_other_shut_out(&volume.name, gateway, holder)?;
        }
        if step == DomainStep::Arrive && volume.is_shared() {
            self.check_sharers_arrival(volume, gateway, holder)?;
        }
        if step.is_end() || volume.is_shared() {
            return Ok(Hindrances::default());
        }
        volume.admits(None)?;
        let all = &volume.attachments;
        if step == DomainStep::Arrive {
            let is_full = all.standing.len() >= MAX_ATTACHMENTS;
            let is_other = |it: &Attachment| !it.is_domain || !it.is_held_by(holder);
            let is_in_doubt =
                self.has_format_9() || self.is_barred_elsewhere(&volume.name, gateway);
            let is_rival = |it: &Attachment| {
                !it.is_owner() && !is_own(it, gateway, holder) && (is_in_doubt || it.may_be_stale)
            };
            let attachments =
                all.numbers(|it| is_other(it) || is_rival(it) || is_full && !it.is_owner());
            return Ok(Hindrances { attachments, holders: Vec::new() });
        }
        let is_here = all.owner().is_some_and(|it| is_own(it, gateway, holder));
        if let (DomainStep::Restore { written_ms }, false) = (step, is_here || self.has_format_9())
        {
            all.check_image_in_format_8(holder, gateway, written_ms)?;
        }
        let others = volume.holders.iter().filter(|(lane, it)| {
            let is_user = !it.is_beside || self.reader_on(volume, lane.number).is_some();
            lane.number != gateway && is_user && all.standing.is_empty()
        });
        Ok(Hindrances {
            attachments: all.numbers(|it| !is_own(it, gateway, holder)),
            holders: others.map(|(lane, it)| (*lane, it.incarnation)).collect(),
        })
    }

    pub(crate) fn take_domain_step(
        &mut self,
        id: VolumeId,
        (lane, life): Life,
        token: u64,
        holder: String,
        step: DomainStep,
    ) {
        let (volume, gateway) = (self.catalogue.get(id).expect("it exists"), lane.number);
        let is_clear = |it: Hindrances| it.attachments.is_empty() && it.holders.is_empty();
        if !self.is_current(lane, life)
            || token <= self.gateways[&lane].last_step
            || !volume.is_granted_to(&self.name_of(Peer::Gateway(lane)))
            || !self.hindrances(volume, gateway, &holder, step).is_ok_and(is_clear)
        {
            return;
        }
        let own = volume.attachments.numbers(|it| is_own(it, gateway, &holder)).pop();
        let is_shared = volume.is_shared();
        let name = volume.name.clone();
        let was_barred = self.check_unbarred(&name, gateway).is_err();
        self.gateway_mut(lane).last_step = token;
        match step {
            DomainStep::Copy => return,
            DomainStep::Connect(client) => {
                return self.connect_sharer(id, gateway, &holder, client);
            }
            _ if step.begins_to_read() => {
                self.follow_step(id, gateway, &holder, step);
                return self.join_readers(id, gateway, holder);
            }
            DomainStep::ArriveToRead => return self.add_reader(id, gateway, holder),
            _ => self.end_readers(id, |at, domain| at == gateway && domain == holder),
        }
        let saved = &self.volume_mut(id).attachments.saved;
        let is_latest = saved.is_latest_run(&holder, gateway)
            && !saved.sharers().is_some_and(|it| it.is_holding(&holder, gateway));
        self.follow_step(id, gateway, &holder, step);
        // A domain is also released when it has failed to start, which says nothing of any other.
        let has_been_here = own.is_some() || self.has_shut_out(&name, gateway, &holder);
        if !step.is_end() || has_been_here {
            self.lift_bar_for_domain(id, gateway, has_been_here);
        }
        match (step, own) {
            // The bar is gone, and the step may be repeated.
            (DomainStep::Depart { .. }, None) if was_barred => self.note_evicted(id, &holder),
            (_, None) if step.is_end() && was_barred && step.token().is_none() => {}
            _ if step.is_end() => self.release_domain(id, gateway, own, holder, step, is_latest),
            _ if is_shared => {}
            // It is a new instance, so nothing that the last has left may be taken for its own.
            (_, own) => {
                own.into_iter().for_each(|own| _ = self.end_attachment(id, own));
                let role = if step == DomainStep::Arrive { Role::Target } else { Role::Writer };
                let may_be_stale = role == Role::Target && self.is_barred_elsewhere(&name, gateway);
                let number = self.add_attachment(id, holder, role, Some(gateway));
                let standing = &mut self.volume_mut(id).attachments.standing;
                standing.entry(number).and_modify(|it| it.may_be_stale = may_be_stale);
            }
        }
    }

    /// It `is_latest` unless another instance of the domain has begun since, or its writes were held.
    fn release_domain(
        &mut self,
        id: VolumeId,
        gateway: u32,
        own: Option<u64>,
        holder: String,
        step: DomainStep,
        is_latest: bool,
    ) {
        let ended = own.and_then(|number| self.end_attachment(id, number));
        if matches!(step, DomainStep::Depart { .. })
            && ended.as_ref().is_some_and(|it| !it.is_owner())
        {
            self.note_evicted(id, &holder);
        }
        let may_be_replaced = self.may_have_evicted(id, &holder);
        let was_owner = ended.as_ref().is_some_and(Attachment::is_owner);
        let volume = self.volume_mut(id);
        let is_free = volume.attachments.owner().is_none() && !volume.is_shared();
        let is_alone =
            volume.holders.iter().all(|(lane, it)| lane.number == gateway || it.is_beside);
        let was_the_writer = |was_attached: bool| match &ended {
            Some(ended) => is_free && (was_owner || is_alone && !ended.may_be_stale),
            // One that has lost its attachment has been replaced.
            None => is_free && is_alone && !was_attached,
        };
        let was_a_sharer = volume.is_shared() && is_latest;
        match step {
            DomainStep::DepartAsReader => self.note_readers_departure(id, &holder),
            DomainStep::SaveImage(save) if save.is_late && !was_owner => {}
            _ if volume.attachments.lets_write(step, gateway) => {
                self.vouch_for_image(id, gateway, &holder, step);
            }
            _ if step.token().is_some() => {}
            DomainStep::SaveImage(save) if save.is_read_only || was_a_sharer => {
                self.vouch_for_image(id, gateway, &holder, step);
            }
            DomainStep::SaveImage(save) if was_the_writer(save.was_attached) => {
                self.vouch_for_image(id, gateway, &holder, step);
                self.end_targets(id);
            }
            DomainStep::FailRestore { .. } if was_the_writer(true) || volume.is_shared() => {
                self.vouch_for_image(id, gateway, &holder, step);
            }
            DomainStep::Save { was_attached, began_ms } if was_the_writer(was_attached) => {
                volume.attachments.saved = Saved::Current(holder, gateway, began_ms);
                // A lane that has it open must ask before it writes again.
                self.revise_doors(id);
                if self.has_format_9() {
                    self.end_targets(id);
                }
            }
            DomainStep::Depart { was_attached }
                if was_the_writer(was_attached && may_be_replaced) =>
            {
                let targets = volume.attachments.standing.values_mut();
                targets.filter(|it| it.is_held_by(&holder)).for_each(|it| it.may_be_stale = false);
                if self.has_format_9() {
                    return self.pass_to_heir(id);
                }
                self.pass_to_target_in_format_8(id);
                // The migration is over, so no copy of the disk can be under way.
                let heirs = self.volume_mut(id).attachments.numbers(|it| it.role == Role::Heir);
                return heirs.into_iter().for_each(|it| self.set_role(id, it, Role::Writer));
            }
            _ => {}
        }
        if was_owner {
            self.pass_to_target_in_format_8(id);
        }
    }

    /// The gateway's machine has booted, so its domains have ended with no word from the hook.
    pub(crate) fn end_domains_of(&mut self, gateway: u32) {
        self.forget_shut_out(gateway);
        for id in self.catalogue.volume_ids().collect::<Vec<_>>() {
            self.end_readers(id, |at, _| at == gateway);
            self.volume_mut(id).attachments.saved.end_runs_on(gateway);
            let attachments = &self.volume_mut(id).attachments;
            for number in attachments.numbers(|it| it.is_domain && it.gateway == Some(gateway)) {
                self.end_attachment(id, number);
            }
        }
    }
}
