//! Admitting members and shutting them out: join tokens, and the numbers that go in certificates.
//!
//! A certificate is on record before it is signed, so revoking a name misses none. One use of a token
//! yields one serial number, however often the join is repeated.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{Change, MonitorId, NodeId};
use serde::{Deserialize, Serialize};

use crate::admin::{
    Answer, Certificate, Enrolled, Enrolment, Error, EventKind, FIRST_ADMIN, MonitorInfo, Order,
    Renewal, Reply, Role, TokenSummary, check_name, first_serial,
};
use crate::state::State;

/// Numbers up to here are left to whoever makes certificates without asking, as `up` does.
const RESERVED: u32 = 100_000;
/// More members than can have joined between a backup and its use.
const LOST_NUMBERS: u32 = 1 << 20;
/// How many certificates a member may ask for in a day, unless it is told to. Each stays on record.
const MAX_RENEWALS: usize = 8;
const DAY_MS: u64 = 24 * 3600 * 1000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Members {
    /// By hash, so that a backup holds no usable token.
    tokens: BTreeMap<[u8; 32], Token>,
    enrolled: BTreeMap<(Role, String), u32>,
    /// How each member joined, so that it can finish doing so with a later token.
    joins: BTreeMap<(Role, String), ([u8; 32], Enrolled)>,
    issued: u32,
    certificates: Vec<Certificate>,
    retired_monitors: BTreeSet<MonitorId>,
    moves: BTreeMap<(Role, String), Move>,
}

/// A member's renewal from one authority to the next. Whoever has stolen the old key can ask in any
/// member's name, and cannot be told from it. So there is one such renewal, and a second undoes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Move {
    authority: [u8; 32],
    /// How many certificates were on record before it. Nothing once it has been undone.
    after: Option<usize>,
}

fn moved_twice(name: &str) -> Error {
    Error::Refused(format!(
        "{name} has asked twice for a credential of the new authority, and one of the two may be a \
         thief, so neither has one. Use `ballast credential issue`"
    ))
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Token {
    role: Role,
    expires_ms: u64,
    uses: u32,
    /// What each use was given, by the join's fingerprint.
    joined: BTreeMap<[u8; 32], Enrolled>,
}

/// Whether a member was numbered by `init` or `up`. Having no record of it does not show that, as it
/// may have joined after the backup that the monitors were restored from.
fn is_founder(number: u64) -> bool {
    number <= RESERVED.into()
}

fn first_certificate(role: &str, name: &str) -> Certificate {
    Certificate {
        serial: first_serial(name),
        role: role.into(),
        name: name.into(),
        revoked: false,
        signed_ms: None,
        used_with: None,
    }
}

impl Members {
    /// A newcomer must never share its number with a member that a backup knows nothing of.
    pub(crate) fn skip_lost_numbers(&mut self) {
        self.issued += LOST_NUMBERS;
    }
}

impl State {
    pub(crate) fn number_of(&self, role: Role, name: &str) -> Option<u32> {
        let booted = match role {
            Role::Monitor => self.find_monitor(name).ok().map(|id| id.0.clamped::<u32>()),
            Role::Node => self.find_node(name).ok().map(|id| id.0),
            Role::Gateway => {
                self.gateways.iter().find(|(_, it)| it.name == name).map(|(id, _)| id.number)
            }
        };
        booted.or_else(|| self.members.enrolled.get(&(role, name.to_owned())).copied())
    }

    pub(crate) fn certify(&mut self, certificate: Certificate) {
        let signed_ms = Some(self.step.unix_ms);
        self.members.certificates.push(Certificate { signed_ms, ..certificate });
    }

    /// Only a present member may renew, and only on the strength of a certificate that still holds.
    pub fn check_renewal(&self, unix_ms: u64, renewal: &Renewal) -> Result<(), Error> {
        let Renewal { role, name, number, old_serial, .. } = renewal;
        let is_member = self.number_of(*role, name).map(u64::from) == Some(*number);
        if !is_member || self.is_revoked(*old_serial) {
            return Err(Error::Refused(format!("{name} is not a member, or has been revoked")));
        }
        if self.earlier_move(renewal).is_some_and(|earlier| earlier.after.is_none()) {
            return Err(moved_twice(name));
        }
        let since = unix_ms.saturating_sub(DAY_MS).max(self.map.settings.renew_before_ms);
        let all = self.members.certificates.iter().rev();
        let recent = all.take_while(|it| it.signed_ms.is_none_or(|signed| signed >= since));
        if recent.filter(|it| it.name == *name).count() >= MAX_RENEWALS {
            return Err(Error::Refused(format!("{name} has been renewed too often today")));
        }
        Ok(())
    }

    fn earlier_move(&self, Renewal { role, name, moves_to, .. }: &Renewal) -> Option<&Move> {
        self.members.moves.get(&(*role, name.clone())).filter(|it| Some(it.authority) == *moves_to)
    }

    pub(crate) fn renew(&mut self, renewal: Renewal) -> Result<(), Error> {
        self.check_renewal(self.step.unix_ms, &renewal)?;
        let earlier = self.earlier_move(&renewal).and_then(|earlier| earlier.after);
        let Renewal { role, name, serial, old_serial, moves_to, .. } = renewal;
        if let Some(authority) = moves_to {
            let after = earlier.is_none().then_some(self.members.certificates.len());
            self.members.moves.insert((role, name.clone()), Move { authority, after });
        }
        if let Some(first) = earlier {
            self.revoke_since(first, role, &name);
            self.record(
                EventKind::Ordered,
                name.clone(),
                "asked twice to move to the new authority",
            );
            return Err(moved_twice(&name));
        }
        self.note_parent(serial, old_serial);
        self.certify(Certificate { serial, ..first_certificate(role.as_str(), &name) });
        Ok(())
    }

    /// Where a certificate is on record, unless its use is too. So no daemon can fill the log with reports.
    pub fn find_unused(&self, serial: u64) -> Result<usize, Error> {
        let is_it = |it: &Certificate| it.serial == serial && it.used_with.is_none();
        let found = self.members.certificates.iter().rposition(is_it);
        found.ok_or_else(|| {
            Error::Refused(format!("nothing is left to note of certificate {serial}"))
        })
    }

    pub(crate) fn note_use(&mut self, serial: u64, authorities: u64) -> Result<(), Error> {
        let index = self.find_unused(serial)?;
        self.members.certificates[index].used_with = Some(authorities);
        Ok(())
    }

    pub(crate) fn renew_all(&mut self) {
        let now = self.step.unix_ms;
        self.change_settings(|it| it.renew_before_ms = now.max(it.renew_before_ms + 1));
        self.record(EventKind::Ordered, String::new(), "every daemon is to renew its credential");
    }

    /// The tokens that have not expired.
    pub fn tokens(&self, unix_ms: u64) -> Vec<TokenSummary> {
        let live = self.members.tokens.values().filter(|token| token.expires_ms > unix_ms);
        let summary = |token: &Token| TokenSummary {
            role: token.role,
            expires_ms: token.expires_ms,
            used: token.joined.len(),
            uses_left: token.uses,
        };
        live.map(summary).collect()
    }

    /// The nodes that have joined, and have never booted.
    pub fn unstarted_nodes(&self) -> Vec<String> {
        let unstarted = self.members.enrolled.iter().filter(|((role, _), number)| {
            *role == Role::Node && !self.nodes.contains_key(&NodeId(**number))
        });
        unstarted.map(|((_, name), _)| name.clone()).collect()
    }

    pub fn removed_nodes(&self) -> &BTreeSet<NodeId> {
        &self.removed
    }

    pub fn is_removed(&self, node: NodeId) -> bool {
        self.removed.contains(&node)
    }

    pub(crate) fn is_unstarted(&self, name: &str) -> bool {
        self.find_node(name).is_err() && self.number_of(Role::Node, name).is_some()
    }

    pub(crate) fn forget_unstarted(&mut self, name: String) {
        let number = self.members.enrolled.remove(&(Role::Node, name.clone()));
        self.members.joins.remove(&(Role::Node, name.clone()));
        self.removed.extend(number.map(NodeId));
        self.forget_empty_pools();
        self.revoke_removed_node(&name);
        self.record(EventKind::Ordered, name, "removed");
    }

    /// A restore has found this node, which may have joined or been renewed after the backup.
    pub(crate) fn recall_node(&mut self, id: NodeId, name: &str, serial: Option<u64>) {
        self.members.enrolled.entry((Role::Node, name.to_owned())).and_modify(|it| *it = id.0);
        let is_known = |serial: u64| {
            serial == first_serial(name)
                || self.members.certificates.iter().any(|it| it.serial == serial)
        };
        if let Some(serial) = serial.filter(|serial| !is_known(*serial)) {
            let certificate =
                Certificate { serial, ..first_certificate(Role::Node.as_str(), name) };
            self.members.certificates.push(certificate);
        }
    }

    /// Its machine may go anywhere, and its credential would still be a member's.
    pub(crate) fn revoke_removed_node(&mut self, name: &str) {
        self.revoke_since(0, Role::Node, name);
    }

    /// Revokes a member's certificates, from this place in the record on.
    fn revoke_since(&mut self, first: usize, role: Role, name: &str) {
        let held = self.members.certificates[first..].iter();
        let held = held.filter(|it| it.role == role.as_str() && it.name == name);
        self.revoke_for_good(&held.map(|it| it.serial).collect());
    }

    /// The certificates that were signed without the monitors, for the admin and present members.
    fn first_certificates(&self) -> impl Iterator<Item = Certificate> {
        let monitors = self.monitors.iter().map(|(id, it)| (Role::Monitor, id.0, &it.name));
        let nodes = self.nodes.iter().map(|(id, it)| (Role::Node, id.0.into(), &it.name));
        let gateways =
            self.gateways.iter().map(|(id, it)| (Role::Gateway, id.number.into(), &it.name));
        let members = BTreeSet::from_iter(monitors.chain(nodes).chain(gateways)).into_iter();
        let founders = members.filter(|&(_, number, _)| is_founder(number));
        let founders = founders.map(|(role, _, name)| first_certificate(role.as_str(), name));
        [first_certificate("admin", FIRST_ADMIN)].into_iter().chain(founders)
    }

    /// Every certificate that the monitors know of, oldest first.
    pub fn certificates(&self) -> Vec<Certificate> {
        let all = self.first_certificates().chain(self.members.certificates.iter().cloned());
        all.map(|it| Certificate { revoked: self.is_revoked(it.serial), ..it }).collect()
    }

    /// Those of them that bear this name, in any role.
    pub(crate) fn certificates_of(&self, name: &str) -> Vec<Certificate> {
        let first = self.first_certificates().filter(|it| it.name == name);
        let all = first.chain(self.recorded_certificates().filter(|it| it.name == name).cloned());
        all.map(|it| Certificate { revoked: self.is_revoked(it.serial), ..it }).collect()
    }

    /// Oldest first. They do not say whether they are revoked.
    pub(crate) fn recorded_certificates(&self) -> impl Iterator<Item = &Certificate> {
        self.members.certificates.iter()
    }

    /// Whether every daemon is to refuse the certificate with this serial number.
    pub fn is_revoked(&self, serial: u64) -> bool {
        self.map.settings.revoked.contains(&serial)
    }

    /// Whether the member that `token` would admit as `name` has certificates, and all are revoked.
    pub fn is_shut_out(&self, name: &str, token: &[u8; 32]) -> bool {
        let role = self.members.tokens.get(token).map(|it| it.role.as_str());
        self.certificates_held_by(name, role).is_ok_and(|held| held.iter().all(|it| it.revoked))
    }

    pub(crate) fn withdraw_tokens(&mut self) {
        if !std::mem::take(&mut self.members.tokens).is_empty() {
            self.note_rewrite(ballast_map::Rewrite::TokensWithdrawn);
            self.record(EventKind::Ordered, String::new(), "all tokens withdrawn");
        }
    }

    pub(crate) fn add_token(&mut self, hash: [u8; 32], role: Role, lifetime: Duration, uses: u32) {
        let now = self.step.unix_ms;
        let expires_ms = now.saturating_add(lifetime.as_millis().try_into().unwrap_or(u64::MAX));
        self.members.tokens.retain(|_, token| token.expires_ms > now);
        self.members.tokens.insert(hash, Token { role, expires_ms, uses, joined: BTreeMap::new() });
    }

    fn live_token(&self, unix_ms: u64, hash: &[u8; 32], role: Role) -> Option<&Token> {
        self.members.tokens.get(hash).filter(|it| it.role == role && it.expires_ms > unix_ms)
    }

    pub fn check_token(&self, unix_ms: u64, hash: &[u8; 32]) -> Result<(), Error> {
        let token = self.members.tokens.get(hash).filter(|it| it.expires_ms > unix_ms);
        token.map(drop).ok_or(Error::BadToken)
    }

    pub fn check_node_token(&self, unix_ms: u64, hash: &[u8; 32]) -> Result<(), Error> {
        self.live_token(unix_ms, hash, Role::Node).map(drop).ok_or(Error::BadToken)
    }

    /// The answer to a request for a certificate that changes nothing, such as a copy of one that has
    /// been carried out. All copies of a request name the same serial number.
    pub fn settled_application(&self, unix_ms: u64, order: &Order) -> Option<Answer> {
        if let Order::Enrol(enrolment @ Enrolment { join: Some(_), .. }) = order {
            return Some(self.settled_join(unix_ms, enrolment)?.map(Reply::Enrolled));
        }
        let serial = order.new_serial()?;
        self.members.certificates.iter().rfind(|it| it.serial == serial)?;
        let reply = match order {
            Order::Enrol(Enrolment { role, name, .. }) => self
                .number_of(*role, name)
                .map(|number| Reply::Enrolled(Enrolled { number, serial })),
            Order::Renew(renewal) if self.is_revoked(renewal.old_serial) => None,
            _ => Some(Reply::Done),
        };
        let why = "this request has been granted before, and its holder has been revoked or removed since";
        Some(reply.filter(|_| !self.is_revoked(serial)).ok_or_else(|| Error::Invalid(why.into())))
    }

    /// The answer to a join that changes nothing: a refusal, or a repeat of an earlier one. The
    /// leader gives it without a proposal, so only the bearer of a good token reaches the log.
    pub fn settled_join(
        &self,
        unix_ms: u64,
        Enrolment { join, role, name, .. }: &Enrolment,
    ) -> Option<Result<Enrolled, Error>> {
        let join = join.as_ref()?;
        let Some(token) = self.live_token(unix_ms, &join.token, *role) else {
            return Some(Err(Error::BadToken));
        };
        let namesake = self.number_of(*role, name);
        let earlier = self.members.joins.get(&(*role, name.clone()));
        let earlier = earlier.filter(|(it, _)| *it == join.fingerprint).map(|(_, first)| first);
        match earlier.or(token.joined.get(&join.fingerprint)) {
            Some(&first) if namesake == Some(first.number) && !self.is_revoked(first.serial) => {
                Some(Ok(first))
            }
            Some(_) => Some(Err(Error::BadToken)),
            None if token.uses == 0 => Some(Err(Error::BadToken)),
            // A token admits only a new name: otherwise its bearer could pose as a member.
            None => namesake.map(|_| {
                Err(Error::Refused(format!(
                    "a member named {name} already exists. Choose another name, or if this is \
                     that member, see \"Reinstalled machine\" in the runbook"
                )))
            }),
        }
    }

    /// Fails as the join would, once so many others have used its token.
    pub fn check_join(&self, unix_ms: u64, enrolment: &Enrolment, after: u32) -> Result<(), Error> {
        if let Some(answer) = self.settled_join(unix_ms, enrolment) {
            return answer.map(drop);
        }
        let token = enrolment.join.and_then(|join| self.members.tokens.get(&join.token));
        token.filter(|token| token.uses > after).map(drop).ok_or(Error::BadToken)
    }

    pub(crate) fn enrol(&mut self, enrolment: Enrolment) -> Result<Enrolled, Error> {
        if let Some(answer) = self.settled_join(self.step.unix_ms, &enrolment) {
            return answer;
        }
        let Enrolment { join, role, name, serial } = enrolment;
        let number = self.number_of(role, &name).unwrap_or_else(|| {
            self.members.issued += 1;
            self.members.enrolled.insert((role, name.clone()), RESERVED + self.members.issued);
            RESERVED + self.members.issued
        });
        let enrolled = Enrolled { number, serial };
        if let Some(join) = join {
            let token = self.members.tokens.get_mut(&join.token).expect("the token is good");
            token.uses -= 1;
            token.joined.insert(join.fingerprint, enrolled);
            self.members.joins.insert((role, name.clone()), (join.fingerprint, enrolled));
        }
        self.certify(Certificate { serial, ..first_certificate(role.as_str(), &name) });
        Ok(enrolled)
    }

    /// Its certificates stay on record, as they are good until they are revoked.
    pub(crate) fn forget_member(&mut self, role: Role, number: u64, name: &str) {
        self.members.enrolled.remove(&(role, name.to_owned()));
        self.members.joins.remove(&(role, name.to_owned()));
        if is_founder(number) {
            self.members.certificates.push(first_certificate(role.as_str(), name));
        }
    }

    pub(crate) fn add_monitor(&mut self, id: MonitorId, monitor: MonitorInfo) -> Result<(), Error> {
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

    pub(crate) fn name_monitor(&mut self, id: MonitorId, name: String) -> Result<(), Error> {
        if self.find_monitor(&name).is_ok() {
            return Err(Error::Exists(format!("monitor {name}")));
        }
        let missing = || Error::NotFound(format!("monitor: {id}"));
        self.monitors.get_mut(&id).ok_or_else(missing)?.name = name;
        Ok(())
    }

    pub(crate) fn move_monitor(&mut self, id: MonitorId, address: SocketAddr) -> Result<(), Error> {
        let missing = || Error::NotFound(format!("monitor: {id}"));
        let monitor = self.monitors.get_mut(&id).ok_or_else(missing)?;
        let (old, name) = (std::mem::replace(&mut monitor.address, address), monitor.name.clone());
        if old != address {
            self.change(Change::Monitor(id, Some(address)));
            self.record(EventKind::Ordered, name, format!("moved from {old} to {address}"));
        }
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

    pub(crate) fn remove_monitor(&mut self, name: &str) -> Result<(), Error> {
        let id = self.find_monitor(name)?;
        if self.monitors.len() == 1 {
            return Err(Error::Refused(format!("{name} is the only monitor")));
        }
        self.monitors.remove(&id);
        self.retire_monitor(id, name);
        self.change(Change::Monitor(id, None));
        Ok(())
    }

    pub(crate) fn retire_monitor(&mut self, id: MonitorId, name: &str) {
        self.members.retired_monitors.insert(id);
        self.forget_member(Role::Monitor, id.0, name);
    }
}
