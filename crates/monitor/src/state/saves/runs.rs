//! Which instance of each domain is the latest to have written a volume.
//!
//! A shared volume gives a domain no attachment, so nothing else tells the save of an instance that has
//! been replaced from that of its successor. Nor does anything else keep a migration's target from
//! writing before its source has departed.

use std::collections::{BTreeMap, BTreeSet};

use ballast_wire::control::DomainStep;
use ballast_wire::origin::Origins;
use serde::{Deserialize, Serialize};

use super::MAX_RECORDS;

/// One for each domain, in the order in which they began. It outlasts the instance.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Runs(Vec<Run>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Run {
    domain: String,
    /// The number of its gateway. Nothing if it has migrated, and it is not known where to.
    gateway: Option<u32>,
    /// The gateways to which some instance is migrating, perhaps one that has been replaced.
    targets: BTreeSet<u32>,
    /// Those of all its instances that are not known to have ended, each with the clients that had been
    /// replaced there before it came. It may be any that is replaced later.
    live: BTreeMap<u32, Origins>,
    /// Those on which the bare name may not be written, since an instance has arrived without its source's word.
    /// Each says whether a write has waited for that.
    held: BTreeMap<u32, bool>,
    /// That of its latest migration's target.
    last_target: Option<u32>,
}

impl Runs {
    /// Whether no instance of the domain has begun after the one on this gateway.
    pub fn is_latest(&self, domain: &str, gateway: u32) -> bool {
        self.0.iter().all(|it| it.domain != domain || it.gateway == Some(gateway))
    }

    /// The gateways on which an instance before the latest may still run.
    pub fn earlier(&self, domain: &str) -> Vec<u32> {
        let live = self.0.iter().filter(|it| it.domain == domain).flat_map(|it| it.live.keys());
        live.copied().filter(|it| !self.is_latest(domain, *it)).collect()
    }

    /// Every instance on this gateway has ended.
    pub fn end_on(&mut self, gateway: u32) {
        for Run { targets, live, held, .. } in &mut self.0 {
            held.remove(&gateway);
            targets.remove(&gateway);
            live.remove(&gateway);
        }
    }

    /// Follows an arrival. A domain that is not known may come from a hypervisor with no hook.
    pub fn hold(&mut self, domain: &str, gateway: u32) -> bool {
        self.0
            .iter_mut()
            .find(|it| it.domain == domain)
            .is_some_and(|it| it.held.insert(gateway, false).is_none())
    }

    /// A domain for whose sake this gateway's writes wait. Until it has tried to write, its migration may
    /// last for long, and must not stop a neighbour that runs there.
    pub fn held_on(&self, gateway: u32) -> Option<&str> {
        let runs_there =
            |it: &Run| it.live.contains_key(&gateway) && !it.held.contains_key(&gateway);
        let holds = |has_waited: &bool| *has_waited || !self.0.iter().any(runs_there);
        self.0.iter().find(|it| it.held.get(&gateway).is_some_and(holds)).map(|it| &*it.domain)
    }

    /// Whether a write on this gateway can only be that of one held domain, and is its first.
    pub fn is_wait_news(&self, gateway: u32) -> bool {
        self.0.iter().filter_map(|it| it.held.get(&gateway)).eq([&false])
    }

    pub fn note_wait(&mut self, gateway: u32) {
        if self.is_wait_news(gateway) {
            self.0.iter_mut().filter_map(|it| it.held.get_mut(&gateway)).for_each(|it| *it = true);
        }
    }

    pub fn has_held(&self) -> bool {
        self.0.iter().any(|it| !it.held.is_empty())
    }

    /// An operator says that the domain's latest target is the rightful one. Returns whether that was held.
    pub fn free(&mut self, domain: &str) -> bool {
        let Some(run) = self.0.iter_mut().find(|it| it.domain == domain) else { return false };
        let freed = run.last_target.filter(|it| run.held.remove(it).is_some());
        run.gateway = freed.or(run.gateway);
        run.targets.retain(|it| Some(*it) != freed);
        freed.is_some()
    }

    /// `replaced` are the clients that this gateway refuses the volume.
    pub fn follow(&mut self, domain: &str, gateway: u32, step: DomainStep, replaced: &Origins) {
        if step.begins_to_write() {
            let earlier = self.0.extract_if(.., |it| it.domain == domain).next();
            let Run { live, held, .. } = earlier.unwrap_or_default();
            self.0.push(Run {
                domain: domain.into(),
                gateway: Some(gateway),
                live,
                held,
                ..Run::default()
            });
            self.0.drain(..self.0.len().saturating_sub(MAX_RECORDS));
        }
        let Some(run) = self.0.iter_mut().find(|it| it.domain == domain) else { return };
        let replaced_before = match step.is_end() {
            true => run.live.remove(&gateway),
            false => run.live.insert(gateway, replaced.clone()),
        };
        let was_rightful = run.held.remove(&gateway).is_none()
            && replaced.is_subset(&replaced_before.unwrap_or_default());
        match step {
            DomainStep::Arrive => run.last_target = Some(gateway),
            DomainStep::Depart { .. } if was_rightful => {
                run.held.retain(|it, _| Some(*it) != run.last_target);
            }
            _ => {}
        }
        match step {
            DomainStep::Arrive => _ = run.targets.insert(gateway),
            DomainStep::Depart { .. } if run.gateway == Some(gateway) => {
                let targets = std::mem::take(&mut run.targets);
                run.gateway = targets.first().copied().filter(|_| targets.len() == 1);
            }
            _ if step.is_end() => _ = run.targets.remove(&gateway),
            _ => {}
        }
        // libvirt runs one instance on a host, so the latest has ended.
        run.gateway.take_if(|it| *it == gateway && step == DomainStep::Arrive);
    }
}
