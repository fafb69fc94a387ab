//! Admitting members: join tokens, and the numbers that go in certificates.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ballast_map::{Change, MonitorId};
use serde::{Deserialize, Serialize};

use super::State;
use super::catalogue::check_name;
use crate::admin::{Certificate, Error, MonitorInfo, Role};

/// Numbers up to here are left to whoever makes certificates without asking, as `up` does.
const RESERVED: u32 = 100_000;
/// More members than can have joined between a backup and its use.
const LOST_NUMBERS: u32 = 1 << 20;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Members {
    /// By hash, so that a backup holds no usable token.
    tokens: BTreeMap<[u8; 32], Token>,
    enrolled: BTreeMap<(Role, String), u32>,
    issued: u32,
    certificates: Vec<Certificate>,
    retired_monitors: BTreeSet<MonitorId>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Token {
    role: Role,
    expires_ms: u64,
    uses: u32,
}

impl Members {
    /// A newcomer must never share its number with a member that a backup knows nothing of.
    pub(super) fn skip_lost_numbers(&mut self) {
        self.issued += LOST_NUMBERS;
    }
}

impl State {
    fn number_of(&self, role: Role, name: &str) -> Option<u32> {
        let booted = match role {
            Role::Monitor => self.find_monitor(name).ok().map(|id| id.0 as u32),
            Role::Node => self.find_node(name).ok().map(|id| id.0),
            Role::Gateway => {
                self.gateways.iter().find(|(_, it)| it.name == name).map(|(id, _)| id.number)
            }
        };
        booted.or_else(|| self.members.enrolled.get(&(role, name.to_owned())).copied())
    }

    pub(super) fn certify(&mut self, certificate: Certificate) {
        self.members.certificates.push(certificate);
    }

    pub fn certificates(&self) -> Vec<Certificate> {
        let revoked = |it: &Certificate| self.map.settings.revoked.contains(&it.serial);
        self.members
            .certificates
            .iter()
            .map(|it| Certificate { revoked: revoked(it), ..it.clone() })
            .collect()
    }

    pub(super) fn add_token(&mut self, hash: [u8; 32], role: Role, lifetime: Duration, uses: u32) {
        let now = self.step.unix_ms;
        let expires_ms = now.saturating_add(lifetime.as_millis().try_into().unwrap_or(u64::MAX));
        self.members.tokens.retain(|_, token| token.expires_ms > now && token.uses > 0);
        self.members.tokens.insert(hash, Token { role, expires_ms, uses });
    }

    /// A token admits only a new name: otherwise its bearer could pose as a member.
    pub(super) fn enrol(
        &mut self,
        hash: Option<[u8; 32]>,
        role: Role,
        name: String,
    ) -> Result<u32, Error> {
        check_name(&name)?;
        let namesake = self.number_of(role, &name);
        if let Some(hash) = hash {
            let token = self.members.tokens.get_mut(&hash);
            let token = token
                .filter(|it| it.role == role && it.uses > 0 && it.expires_ms > self.step.unix_ms)
                .ok_or(Error::BadToken)?;
            if namesake.is_some() {
                return Err(Error::Refused(format!(
                    "a member named {name} already exists. Choose another name, or if this is \
                     that member, see \"Reinstalled machine\" in the runbook"
                )));
            }
            token.uses -= 1;
        }
        Ok(namesake.unwrap_or_else(|| {
            self.members.issued += 1;
            self.members.enrolled.insert((role, name), RESERVED + self.members.issued);
            RESERVED + self.members.issued
        }))
    }

    pub(super) fn forget_member(&mut self, role: Role, name: &str) {
        self.members.enrolled.remove(&(role, name.to_owned()));
    }

    pub(super) fn add_monitor(&mut self, id: MonitorId, monitor: MonitorInfo) -> Result<(), Error> {
        check_name(&monitor.name)?;
        let was_used =
            self.monitors.contains_key(&id) || self.members.retired_monitors.contains(&id);
        if self.monitors.values().any(|other| other.name == monitor.name) {
            return Err(Error::Exists(format!("monitor {}", monitor.name)));
        }
        if id.0 == 0 || was_used {
            return Err(Error::Invalid(format!("a new monitor cannot have the number {id}")));
        }
        self.change(Change::Monitor(id, Some(monitor.address)));
        self.monitors.insert(id, monitor);
        Ok(())
    }

    /// The monitors that have been removed. Their numbers are never used again.
    pub fn retired_monitors(&self) -> &BTreeSet<MonitorId> {
        &self.members.retired_monitors
    }

    pub fn find_monitor(&self, name: &str) -> Result<MonitorId, Error> {
        let found = self.monitors.iter().find(|(_, monitor)| monitor.name == name);
        found.map(|(id, _)| *id).ok_or_else(|| Error::NotFound(format!("monitor: {name}")))
    }

    pub(super) fn remove_monitor(&mut self, name: &str) -> Result<(), Error> {
        let id = self.find_monitor(name)?;
        if self.monitors.len() == 1 {
            return Err(Error::Refused(format!("{name} is the only monitor")));
        }
        self.monitors.remove(&id);
        self.members.retired_monitors.insert(id);
        self.forget_member(Role::Monitor, name);
        self.change(Change::Monitor(id, None));
        Ok(())
    }
}
