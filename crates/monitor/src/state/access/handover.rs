//! How a migration's target gets its volume.
//!
//! That takes an act of its source or of an operator. A migration can fail with both sides running, and
//! a copy of the disk writes through the target too, so the target's own write or word decides nothing.
//!
//! | act | frees |
//! | --- | --- |
//! | libvirt's hook says that the source's domain has departed | any target |
//! | the source is detached, or has closed the volume when the target writes | an operator's target |
//! | `volume confirm`, once no other gateway has the volume open | any target |
//! | the target's own `attach --force` | an operator's target |
//!
//! One that is [waiting](Role::Waiting) is freed only by the last two.

use std::collections::{BTreeMap, VecDeque};

use ballast_map::{GatewayId, Incarnation, VolumeId};
use serde::{Deserialize, Serialize};

use super::attachments::{Attachment, Attachments, Role};
use crate::admin::Error;
use crate::state::{State, Volume, push_bounded, short_hash};

const MAX_EVICTED: usize = 16;

/// For each volume, the last holders whose attachments were ended for them. Their VMs may still run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Evicted(BTreeMap<VolumeId, VecDeque<Eviction>>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Eviction {
    holder: [u8; 4],
    /// The last attachment that had been made by then. Nothing while the holder's own detach is still to come.
    after: Option<u64>,
}

impl Evicted {
    fn find(&mut self, id: VolumeId, holder: &str) -> Option<&mut Eviction> {
        let holder = short_hash(&holder);
        self.0.get_mut(&id)?.iter_mut().find(|it| it.holder == holder)
    }

    pub(crate) fn forget(&mut self, id: VolumeId) {
        self.0.remove(&id);
    }
}

impl Attachments {
    /// The targets to which the source's guest may have gone. One that was attached after the source
    /// had let go can only be a later migration's.
    fn heirs(&self) -> Vec<u64> {
        let direct = self.numbers(|it| it.is_target() && it.source.is_some());
        if direct.is_empty() { self.numbers(Attachment::is_target) } else { direct }
    }

    /// The target that gets the volume when the source lets go, unless that takes an operator's word.
    pub fn heir(&self) -> Option<(u64, &Attachment)> {
        let [only] = self.heirs()[..] else { return None };
        let is_sure =
            |it: &Attachment| !it.is_suspended && !it.may_be_stale && it.role != Role::Waiting;
        Some((only, &self.standing[&only])).filter(|(_, it)| is_sure(it))
    }
}

impl State {
    /// Whether it is enough for this target that the source has closed the volume. A domain's source
    /// does that too when it is shut down after a migration that has failed. And once a holder has been
    /// detached, the target's guest may have come from that, and not from the one that has closed.
    pub fn is_freed_by_close(&self, id: VolumeId, number: u64) -> bool {
        let heir = self.catalogue.get(id).and_then(|it| it.attachments.heir());
        heir.is_some_and(|(heir, it)| heir == number && !it.is_domain)
            && !self.tail.evicted.0.contains_key(&id)
    }

    /// Whether it is on record that a migration's source has written, and then closed the volume.
    pub fn has_source_closed(&self, id: VolumeId) -> bool {
        self.catalogue.get(id).is_some_and(|it| self.tail.closed_sources.get(&id) == Some(&it.uses))
    }

    /// Takes a [`DoorCommand::CloseSource`](crate::state::DoorCommand::CloseSource).
    pub(crate) fn close_source(&mut self, id: VolumeId, uses: Option<u64>) {
        let mut closed = self.tail.closed_sources.clone();
        closed.retain(|it, _| *it != id && self.has_source_closed(*it));
        closed.extend(uses.map(|it| (id, it)));
        self.tail.closed_sources = closed;
    }

    /// The source has let go. Among several targets only an operator can choose.
    pub(crate) fn pass_to_heir(&mut self, id: VolumeId) {
        let all = &self.volume_mut(id).attachments;
        if let Some((number, _)) = all.heir() {
            return self.set_role(id, number, Role::Writer);
        }
        let mut heirs = all.heirs();
        heirs.retain(|it| all.standing[it].role != Role::Waiting);
        heirs.into_iter().for_each(|it| self.set_role(id, it, Role::Candidate));
    }

    /// Ends one holder's attachments, on an operator's word that its VM has ended or has migrated.
    pub(crate) fn detach_holder(&mut self, id: VolumeId, holder: &str) {
        let all = &self.catalogue.get(id).expect("it is in the catalogue").attachments;
        let (own, is_source) = (all.numbers(|it| it.is_held_by(holder)), is_source(all, holder));
        if own.is_empty() {
            return self.doubt_targets_if_replaced(id, holder);
        }
        let is_stale = |it: &Attachment| it.may_be_stale || it.role == Role::Refused;
        if let Some(&number) = own.iter().find(|it| is_stale(&all.standing[it])) {
            self.doubt_targets_after(id, number);
        }
        own.into_iter().for_each(|number| self.evict(id, number, "detached"));
        let all = &self.volume_mut(id).attachments;
        if is_source && all.heirs().iter().all(|it| !all.standing[it].is_domain) {
            self.pass_to_heir(id);
        }
    }

    /// The target that would get the volume if this holder were detached.
    pub fn freed_by_detach(&self, volume: &Volume, holder: &str) -> Option<u64> {
        let mut rest = volume.attachments.clone();
        rest.standing.retain(|_, it| !it.is_held_by(holder));
        rest.heir().filter(|_| is_source(&volume.attachments, holder)).map(|(number, _)| number)
    }

    pub(crate) fn note_evicted(&mut self, id: VolumeId, holder: &str) {
        let (holder, after) = (short_hash(&holder), Some(self.volume_mut(id).attachments.last));
        let evicted = self.tail.evicted.0.entry(id).or_default();
        evicted.retain(|it| it.holder != holder);
        push_bounded(evicted, Eviction { holder, after }, MAX_EVICTED);
    }

    /// A domain also lacks an attachment if it has started on a shared volume, or has had its disk plugged in again.
    pub(crate) fn may_have_evicted(&mut self, id: VolumeId, holder: &str) -> bool {
        let is_full = self.tail.evicted.0.get(&id).is_some_and(|all| all.len() >= MAX_EVICTED);
        is_full || self.tail.evicted.find(id, holder).is_some()
    }

    /// A migration ends with the detach of its source. Unless that is known to have had the volume when
    /// the target was attached, the target's guest may be a VM that has been replaced.
    fn doubt_targets_if_replaced(&mut self, id: VolumeId, holder: &str) {
        let last = self.volume_mut(id).attachments.last;
        let after = self.tail.evicted.find(id, holder).map(|it| *it.after.get_or_insert(last));
        self.doubt_targets_after(id, after.unwrap_or(0));
    }

    fn doubt_targets_after(&mut self, id: VolumeId, after: u64) {
        let later = self.volume_mut(id).attachments.standing.range_mut(after + 1..);
        later.for_each(|(_, it)| it.may_be_stale |= it.is_target() && !it.is_domain);
    }

    /// The target that `volume confirm` would give the volume to. An operator's must be named.
    pub fn freed_by_confirm(
        &self,
        volume: &Volume,
        holder: Option<&str>,
    ) -> Result<Option<u64>, Error> {
        let (name, all) = (&volume.name, &volume.attachments);
        // One who answers a restore's question has not been asked where a target's guest came from.
        if all.standing.values().any(|it| it.is_suspended) {
            return Ok(None);
        }
        let is_meant = |it: &Attachment| holder.map_or(it.is_domain, |one| it.is_held_by(one));
        // Only format 8 let a domain have several, of which the earlier are of migrations that are over.
        let Some(number) = all.numbers(|it| it.is_target() && is_meant(it)).pop() else {
            return Ok(None);
        };
        match all.owner().filter(|_| !all.standing[&number].is_domain && !self.has_sharers(volume))
        {
            Some(owner) => Err(Error::Refused(format!(
                "{name} is attached to {}. If the migration came from there, detach it",
                self.describe_holder(owner)
            ))),
            None => Ok(Some(number)),
        }
    }

    /// The holders that must let go first. So a confirmation never takes the volume from a running VM.
    pub fn in_the_way_of_confirm(
        &self,
        volume: &Volume,
        holder: Option<&str>,
    ) -> Vec<(GatewayId, Incarnation)> {
        let Ok(Some(number)) = self.freed_by_confirm(volume, holder) else { return Vec::new() };
        let mut sources = if self.has_sharers(volume) { Vec::new() } else { volume.sources() };
        sources
            .retain(|(lane, _)| Some(lane.number) != volume.attachments.standing[&number].gateway);
        sources
    }

    /// Whether the volume's other holders need not be a target's source, and so say nothing about it.
    pub fn has_sharers(&self, volume: &Volume) -> bool {
        volume.is_shared()
    }

    pub(crate) fn confirm_target(&mut self, name: &str, holder: Option<&str>) -> Result<(), Error> {
        let (id, volume) = self.catalogue.find(name)?;
        if let Some(number) = self.freed_by_confirm(volume, holder)? {
            match volume.is_shared() {
                true => self.set_role(id, number, Role::Writer),
                false => self.hand_over(id, number),
            }
        }
        Ok(())
    }

    /// Makes this target the writer, and ends whoever its guest may have come from.
    pub(crate) fn hand_over(&mut self, id: VolumeId, number: u64) {
        let all = &self.volume_mut(id).attachments;
        let mut sources = all.numbers(Attachment::is_owner);
        let is_from_bare_name = sources.is_empty();
        // An earlier target may have had the guest, and passed it on without writing.
        let targets = all.numbers(|it| matches!(it.role, Role::Target | Role::Candidate));
        sources.retain(|it| *it != number);
        sources.extend(targets.iter().filter(|it| **it < number));
        if is_from_bare_name {
            self.cut_off_plain_clients(id);
        }
        for source in sources {
            let holder = self.volume_mut(id).attachments.standing[&source].holder.clone();
            self.evict(id, source, "its guest has migrated");
            self.tail.evicted.find(id, &holder).into_iter().for_each(|it| it.after = None);
        }
        let later = targets.into_iter().filter(|it| *it > number);
        later.for_each(|it| self.set_role(id, it, Role::Target));
        self.set_role(id, number, Role::Writer);
    }

    /// A domain that is saved has migrated nowhere, so its targets are left over from failures.
    pub(crate) fn end_targets(&mut self, id: VolumeId) {
        for number in self.volume_mut(id).attachments.numbers(|it| it.is_domain && !it.is_owner()) {
            self.evict(id, number, "its source has been saved");
        }
    }

    /// A lane that may serve the source has come, and will say how that source ends.
    pub(crate) fn watch_source(&mut self, id: VolumeId, lane: GatewayId) {
        let all = self.volume_mut(id).attachments.standing.values_mut();
        for target in all.filter(|it| it.role == Role::Target) {
            target.is_source_lost = false;
            target.source.get_or_insert(lane.number);
        }
    }

    /// The lane is about to go. Unless it knew of the targets, its silence about their source means nothing.
    pub(crate) fn lose_unwatched_source(&mut self, id: VolumeId, lane: GatewayId) {
        let volume = self.catalogue.get(id).expect("it is held");
        let targets = volume.attachments.standing.values().filter(|it| it.role == Role::Target);
        let since = targets.map(|it| it.since).max().unwrap_or(0);
        let has_watched = self
            .live_holders(volume)
            .any(|(it, holder)| it == lane && holder.accepted && holder.heeded >= since);
        if !has_watched {
            self.lose_source(id, lane);
        }
    }
}

/// Whether the volume's guest can only have gone from this holder to the targets that would be left.
fn is_source(all: &Attachments, holder: &str) -> bool {
    let earliest = all.standing.values().find(|it| it.role == Role::Candidate);
    all.owner().or(earliest).is_some_and(|it| it.is_held_by(holder))
}
