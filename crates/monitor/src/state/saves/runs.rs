//! Which instance of each domain is the latest to have written a volume.
//!
//! A shared volume gives a domain no attachment, so nothing else tells the save of an instance that has
//! been replaced from that of its successor. Nor does anything else keep a migration's target from
//! writing before its source has departed.

use std::collections::BTreeSet;

use ballast_wire::control::DomainStep;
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
    /// Those of all its instances that are not known to have ended.
    live: BTreeSet<u32>,
    /// Those on which the bare name may not be written, since an instance has arrived without its source's word.
    held: BTreeSet<u32>,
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
        let live = self.0.iter().filter(|it| it.domain == domain).flat_map(|it| &it.live);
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
        self.0.iter_mut().find(|it| it.domain == domain).is_some_and(|it| it.held.insert(gateway))
    }

    /// A domain for whose sake this gateway's writes wait.
    pub fn held_on(&self, gateway: u32) -> Option<&str> {
        self.0.iter().find(|it| it.held.contains(&gateway)).map(|it| &*it.domain)
    }

    pub fn has_held(&self) -> bool {
        self.0.iter().any(|it| !it.held.is_empty())
    }

    /// An operator says that the domain's latest target is the rightful one. Returns whether that was held.
    pub fn free(&mut self, domain: &str) -> bool {
        let Some(run) = self.0.iter_mut().find(|it| it.domain == domain) else { return false };
        let freed = run.last_target.filter(|it| run.held.remove(it));
        run.gateway = freed.or(run.gateway);
        run.targets.retain(|it| Some(*it) != freed);
        freed.is_some()
    }

    pub fn follow(&mut self, domain: &str, gateway: u32, step: DomainStep) {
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
        match step.is_end() {
            true => run.live.remove(&gateway),
            false => run.live.insert(gateway),
        };
        let was_held = run.held.remove(&gateway);
        match step {
            DomainStep::Arrive => run.last_target = Some(gateway),
            DomainStep::Depart { .. } if !was_held => {
                run.held.retain(|it| Some(*it) != run.last_target)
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
