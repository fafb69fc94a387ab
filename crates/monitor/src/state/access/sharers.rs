//! The instances of domains that use a volume, and which of its clients each one is.
//!
//! A shared volume gives a domain no attachment. So this is what keeps a migration's target from writing
//! until a rightful source has departed. Its gateway says which client it is before that is served, and
//! the client then waits at a [door of its own](ballast_wire::control::Door::of_client).

mod restored;

use std::collections::BTreeSet;

use ballast_map::{Epoch, VolumeId};
use ballast_wire::control::{AttachError, DomainStep};
use ballast_wire::holders::{hash_of, hash_of_unknown};
use ballast_wire::origin::{MAX_IDENTIFIED, Origin, Origins};
use serde::{Deserialize, Serialize};

use super::replaced::Loser;
use crate::admin::Error;
use crate::state::recovery::recall::hash;
use crate::state::{State, Volume};

const MAX_INSTANCES: usize = 4096;

/// Those that are not known to have ended, oldest first. libvirt runs one of a domain's on each host.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sharers(Vec<Instance>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Instance {
    /// A restore may know only its hash.
    domain: String,
    gateway: u32,
    /// Hashes of origins. It is one of these, unless there are none.
    clients: BTreeSet<u32>,
    awaits: Awaits,
    /// Whom its first write would have replaced when the latest target arrived, if its clients were known.
    predecessors: Option<BTreeSet<Loser>>,
    /// It has been started since a restore, and has run. So it replaces any that the restore has
    /// forgotten, when that is heard of.
    follows_restore: bool,
    /// It was held at a restore, which may have forgotten its client. So it may run though none is known.
    is_recalled: bool,
}

/// What must come before an instance may write.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Awaits {
    Nothing,
    /// Only a domain's latest target does.
    Departure,
    Confirmation,
    /// The same, for one that a later start has replaced. That may be undone until the domain migrates.
    Reinstatement,
}

impl Instance {
    fn new(domain: &str, gateway: u32) -> Self {
        Self {
            domain: domain.into(),
            gateway,
            clients: BTreeSet::new(),
            awaits: Awaits::Nothing,
            predecessors: None,
            follows_restore: false,
            is_recalled: false,
        }
    }

    fn is_of(&self, domain: &str) -> bool {
        let is_unknown =
            || [domain, &self.domain].into_iter().any(|it| hash_of_unknown(it).is_some());
        self.domain == domain || is_unknown() && hash(&self.domain) == hash(domain)
    }

    fn is_held(&self) -> bool {
        self.awaits != Awaits::Nothing
    }

    fn may_be_among(&self, origins: &Origins) -> bool {
        origins.iter().any(|it| self.clients.is_empty() || self.clients.contains(&hash_of(it)))
    }
}

impl Sharers {
    /// Every instance on this gateway has ended.
    pub fn end_on(&mut self, gateway: u32) {
        self.0.retain(|it| it.gateway != gateway);
    }

    /// Whether this instance's writes wait.
    pub(crate) fn is_holding(&self, domain: &str, gateway: u32) -> bool {
        self.held().any(|it| it.gateway == gateway && it.is_of(domain))
    }

    fn held(&self) -> impl Iterator<Item = &Instance> {
        self.0.iter().filter(|it| it.is_held())
    }

    /// Whether an instance on this gateway would be one that a restore has forgotten, and another has replaced.
    fn has_forgotten(&self, domain: &str, gateway: u32) -> bool {
        let mut own = self.0.iter().filter(|it| it.is_of(domain));
        own.clone().all(|it| it.gateway != gateway) && own.any(|it| it.follows_restore)
    }

    /// One that is not known has had its disk plugged in, or began in format 8.
    fn place_of(&mut self, domain: &str, gateway: u32) -> usize {
        self.0.iter_mut().filter(|it| it.is_of(domain)).for_each(|it| it.domain = domain.into());
        let known = self.0.iter().position(|it| it.domain == domain && it.gateway == gateway);
        known.unwrap_or_else(|| {
            self.0.drain(..self.0.len().saturating_sub(MAX_INSTANCES));
            self.0.push(Instance::new(domain, gateway));
            self.0.len() - 1
        })
    }

    /// `replaced` are the clients that this gateway refuses the volume. Returns the target that the step
    /// frees, with its source's predecessors.
    fn follow(
        &mut self,
        domain: &str,
        gateway: u32,
        step: DomainStep,
        replaced: &Origins,
    ) -> Option<Instance> {
        let place = self.place_of(domain, gateway);
        let last = self.0.remove(place);
        let was_rightful = last.awaits == Awaits::Nothing && !last.may_be_among(replaced);
        let departs = matches!(step, DomainStep::Depart { .. });
        let mut freed = None;
        for it in self.0.iter_mut().filter(|it| it.domain == domain) {
            match it.awaits {
                Awaits::Departure if departs && was_rightful => {
                    (it.awaits, it.follows_restore) = (Awaits::Nothing, last.follows_restore);
                    freed =
                        Some(Instance { predecessors: last.predecessors.clone(), ..it.clone() });
                }
                Awaits::Departure if departs || !step.is_end() => it.awaits = Awaits::Confirmation,
                Awaits::Reinstatement if step == DomainStep::Arrive => {
                    it.awaits = Awaits::Confirmation
                }
                _ => {}
            }
        }
        freed
    }
}

impl Volume {
    /// The domain for whose source this client's writes wait.
    pub fn held_sharer(&self, gateway: u32, client: Origin) -> Option<&str> {
        let mut held = self.attachments.saved.sharers()?.held();
        held.find(|it| it.gateway == gateway && it.clients.contains(&hash_of(&client)))
            .map(|it| &*it.domain)
    }
}

impl State {
    /// For a step by which a domain begins to write the volume, arrives or ends.
    pub(crate) fn follow_sharer(
        &mut self,
        id: VolumeId,
        gateway: u32,
        domain: &str,
        step: DomainStep,
    ) {
        let volume = self.catalogue.get(id).expect("it is in the catalogue");
        let is_held = step == DomainStep::Arrive && volume.is_shared();
        let replaced = self.replaced_on(&volume.name, gateway);
        if volume.attachments.saved.sharers().is_none() && !is_held {
            return;
        }
        let awaits =
            if is_held { self.target_awaits(volume, gateway, domain) } else { Awaits::Nothing };
        let (mut freed, has_format_10) = (None, self.has_format_10());
        self.change_sharers(id, |sharers| {
            if has_format_10 && sharers.has_forgotten(domain, gateway) {
                let place = sharers.place_of(domain, gateway);
                sharers.0[place].awaits = Awaits::Confirmation;
            }
            freed = sharers.follow(domain, gateway, step, &replaced);
            if !step.is_end() {
                let place = sharers.place_of(domain, gateway);
                sharers.0[place].awaits = awaits;
            }
        });
        if is_held {
            self.note_predecessors(id, domain);
        }
        freed.into_iter().for_each(|it| self.inherit_predecessors(id, &it));
    }

    /// A departure may be late, and names no target. Beside any other held instance, this target may come
    /// from that one, and a departure that is still on its way may be that of an earlier migration.
    fn target_awaits(&self, volume: &Volume, gateway: u32, domain: &str) -> Awaits {
        let is_in_doubt = !self.unconfirmed_beside(volume, gateway, domain).is_empty();
        if is_in_doubt { Awaits::Confirmation } else { Awaits::Departure }
    }

    /// The other gateways on which an instance of the domain is held, and may still run.
    pub fn unconfirmed_beside(&self, volume: &Volume, gateway: u32, domain: &str) -> Vec<String> {
        let all = volume.attachments.saved.sharers().into_iter().flat_map(|it| &it.0);
        let others = all.filter(|it| {
            it.is_of(domain)
                && it.gateway != gateway
                && (it.awaits == Awaits::Confirmation || self.has_format_10() && it.is_held())
                && self.may_still_run(volume, it)
        });
        others.map(|it| self.name_of_gateway(it.gateway)).collect()
    }

    /// A source's client has left by the time that it departs, so this is done when its target arrives.
    fn note_predecessors(&mut self, id: VolumeId, domain: &str) {
        let mut sharers = std::mem::take(self.volume_mut(id).attachments.saved.sharers_mut());
        for it in sharers.0.iter_mut().filter(|it| it.domain == domain && !it.clients.is_empty()) {
            let all = self.tail.replaced.preceding_on(id, it.gateway);
            let own = all.filter(|(client, _)| it.clients.contains(client));
            it.predecessors = Some(own.flat_map(|(_, losers)| losers.iter().cloned()).collect());
        }
        *self.volume_mut(id).attachments.saved.sharers_mut() = sharers;
    }

    /// A target is no newcomer, and replaces only those whom its source would have. If it may be either of
    /// two clients, the other is one.
    fn inherit_predecessors(&mut self, id: VolumeId, target: &Instance) {
        let (Some(inherited), 1) = (&target.predecessors, target.clients.len()) else { return };
        let all = self.tail.replaced.preceding_on(id, target.gateway);
        for (_, losers) in all.filter(|(client, _)| target.clients.contains(client)) {
            losers.retain(|it| inherited.contains(it));
        }
    }

    /// Takes a [`DomainStep::Connect`]. Once a domain's latest instance runs, its others write no more. A
    /// start that fails before then stops nobody.
    pub(crate) fn connect_sharer(
        &mut self,
        id: VolumeId,
        gateway: u32,
        domain: &str,
        client: Origin,
    ) {
        let is_latest =
            self.volume_mut(id).attachments.saved.runs_mut().place_of(domain) == Some(gateway);
        let is_restored = self.map.rewrites.last_restore() > Epoch(0);
        self.change_sharers(id, |sharers| {
            let is_forgotten = sharers.has_forgotten(domain, gateway);
            let place = sharers.place_of(domain, gateway);
            if is_forgotten {
                sharers.0[place].awaits = Awaits::Reinstatement;
                sharers.0[..=place].rotate_right(1);
            }
            let place = sharers.place_of(domain, gateway);
            // After a restore, the one that was latest in the backup may be held.
            let is_rightful = is_latest && !sharers.0[place].is_held();
            let is_replaced = |it: &&mut Instance| {
                is_rightful && it.domain == domain && it.gateway != gateway && !it.is_held()
            };
            sharers
                .0
                .iter_mut()
                .filter(is_replaced)
                .for_each(|it| it.awaits = Awaits::Reinstatement);
            let Instance { clients, follows_restore, .. } = &mut sharers.0[place];
            *follows_restore |= is_restored && is_rightful && clients.is_empty();
            if clients.len() > MAX_IDENTIFIED {
                clients.pop_first();
            }
            clients.insert(hash_of(&client));
        });
    }

    /// An operator says that the domain's latest instance is the rightful one. If that is not held, the word
    /// is for one that it has replaced and that still runs, since a dead gateway cannot report the latest's
    /// end. Returns whether there was one to free, and refuses if the word could be for several.
    pub(crate) fn free_sharer(&mut self, name: &str, domain: &str) -> Result<bool, Error> {
        let Ok((id, volume)) = self.catalogue.find(name) else { return Ok(false) };
        let all = volume.attachments.saved.sharers().into_iter().flat_map(|it| &it.0);
        let mut latest_first = all.filter(|it| it.is_of(domain)).rev();
        // One whose gateway has restarted is not present, and may yet be the one that is meant.
        let is_waiting =
            |it: &&Instance| it.awaits == Awaits::Reinstatement && self.may_still_run(volume, it);
        let is_present =
            |it: &&Instance| it.may_be_among(&self.bars.present_on(id, it.gateway).collect());
        let waiting = Vec::from_iter(latest_first.clone().filter(is_waiting));
        let latest = latest_first.next().filter(|it| it.is_held());
        let Some(meant) = latest.or(waiting.iter().copied().find(is_present)) else {
            return Ok(false);
        };
        if is_waiting(&meant) && waiting.len() > 1 {
            let gateways =
                Vec::from_iter(waiting.iter().map(|it| self.name_of_gateway(it.gateway)));
            return Err(Error::Refused(format!(
                "{domain} runs through {}, and nothing shows which is the rightful one. Destroy \
                 the others, and confirm it again. If they have gone, first run \
                 `ballast volume forget-guests {name}`",
                gateways.join(" and ")
            )));
        }
        let gateway = meant.gateway;
        self.volume_mut(id).attachments.saved.runs_mut().confirm(domain, gateway);
        self.change_sharers(id, |sharers| {
            // It is the latest now, so the same word again hands nothing back.
            let place = sharers.place_of(domain, gateway);
            sharers.0[place..].rotate_left(1);
            for it in sharers.0.iter_mut().filter(|it| it.domain == domain) {
                it.awaits =
                    if it.gateway == gateway { Awaits::Nothing } else { Awaits::Confirmation };
            }
        });
        Ok(true)
    }

    /// It has gone if it is no client that its gateway serves, has lost or refuses, unless a restore has
    /// made those records worthless.
    fn may_still_run(&self, volume: &Volume, instance: &Instance) -> bool {
        let (name, gateway) = (&volume.name, instance.gateway);
        let mut clients = self.replaced_on(name, gateway);
        clients.extend(self.bars.lost_on(name, &self.name_of_gateway(gateway)));
        clients.extend(
            self.catalogue.find(name).iter().flat_map(|it| self.bars.present_on(it.0, gateway)),
        );
        instance.awaits == Awaits::Departure
            || instance.is_recalled
            || instance.may_be_among(&clients)
    }

    /// No hook is told where a guest comes from, so the rightful instance's departure could free a replaced
    /// one's target. No instance may therefore arrive while one that has been replaced may still run, or
    /// while two are held: one of those may be the rightful one's target, and the other this one's source.
    pub(crate) fn check_sharers_arrival(
        &self,
        volume: &Volume,
        gateway: u32,
        domain: &str,
    ) -> Result<(), AttachError> {
        let saved = &volume.attachments.saved;
        let all = saved.sharers().into_iter().flat_map(|it| &it.0);
        let mut others = all.filter(|it| it.is_of(domain) && it.gateway != gateway);
        let held = others.clone().filter(|it| it.is_held() && self.may_still_run(volume, it));
        let places = Vec::from_iter(held.map(|it| self.name_of_gateway(it.gateway)));
        if places.len() > 1 {
            return Err(AttachError::Attached(format!(
                "instances of this domain that wait to write, on {}. Let a migration end first, and destroy \
                 those that are not to be kept. If they have gone, run `ballast volume forget-guests {}`",
                places.join(" and "),
                volume.name
            )));
        }
        let is_replaced = |it: &&Instance| {
            !saved.is_latest_run(domain, it.gateway)
                && (it.may_be_among(&self.replaced_on(&volume.name, it.gateway))
                    || self.check_unbarred(&volume.name, it.gateway).is_err())
        };
        let Some(old) = others.find(is_replaced) else {
            return Ok(());
        };
        Err(AttachError::Attached(format!(
            "a later instance of this domain than the one on {}. Destroy that one, or if it has gone, run \
             `ballast volume forget-guests {}`",
            self.name_of_gateway(old.gateway),
            volume.name
        )))
    }
}
