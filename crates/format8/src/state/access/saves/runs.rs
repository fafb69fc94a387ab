//! Which instance of each domain is the latest to have written a volume.
//!
//! A shared volume gives a domain no attachment, so nothing else tells the save of an instance that has
//! been replaced from that of its successor.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::MAX_RECORDS;
use crate::wire::control::DomainStep;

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
}

impl Runs {
    /// Whether no instance of the domain has begun after the one on this gateway.
    pub fn is_latest(&self, domain: &str, gateway: u32) -> bool {
        self.0.iter().all(|it| it.domain != domain || it.gateway == Some(gateway))
    }

    /// The gateway of its latest instance, if that is known.
    pub fn place_of(&self, domain: &str) -> Option<u32> {
        self.0.iter().find(|it| it.domain == domain)?.gateway
    }

    /// An operator says that the instance on this gateway is the rightful one.
    pub fn confirm(&mut self, domain: &str, gateway: u32) {
        if let Some(run) = self.0.iter_mut().find(|it| it.domain == domain) {
            run.gateway = Some(gateway);
            run.targets.remove(&gateway);
        }
    }

    /// Every instance on this gateway has ended.
    pub fn end_on(&mut self, gateway: u32) {
        self.0.iter_mut().for_each(|it| _ = it.targets.remove(&gateway));
    }

    pub fn follow(&mut self, domain: &str, gateway: u32, step: DomainStep) {
        if step.begins_to_write() {
            self.0.retain(|it| it.domain != domain);
            self.0.push(Run { domain: domain.into(), gateway: Some(gateway), ..Run::default() });
            self.0.drain(..self.0.len().saturating_sub(MAX_RECORDS));
        }
        let Some(run) = self.0.iter_mut().find(|it| it.domain == domain) else { return };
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
