//! The lane's incarnation, and the lease that lets it read from one member.
//!
//! The lease is counted from when its renewal was sent, so it ends here before it ends at the
//! monitor. One lease covers every volume that the incarnation holds exclusively.
//!
//! Renewals also time the leader. One that is late is not helped by hearing everything twice, so the
//! lane repeats itself only as often as answers come.

use std::net::IpAddr;
use std::time::Duration;

use ballast_map::{Incarnation, Map, NodeId, Time, Version};
use ballast_wire::ChecksumKey;
use ballast_wire::control::FromGateway;

/// How soon anything that the monitor has not answered is said again.
pub const ASK_AGAIN: Duration = Duration::from_millis(100);
/// While none is answered, a leader hears no more renewals than it does when all is well.
const MAX_RENEWAL_GAP: Duration = Duration::from_millis(500);
/// The same for the many requests about volumes.
const MAX_REQUEST_GAP: Duration = Duration::from_secs(2);
/// So that a few renewals can be lost, or a leader elected, before the lease runs out.
const RENEWALS_PER_LEASE: u32 = 6;

pub struct Session {
    name: String,
    machine_boot: Option<u64>,
    address: Option<IpAddr>,
    nonce: u64,
    incarnation: Option<Incarnation>,
    replaces: Option<Incarnation>,
    /// Comes with the incarnation, and so before any volume is open.
    checksum_key: ChecksumKey,
    lease_ends: Time,
    due: Time,
    last_sent: Time,
    /// How long the last answer took, and since when the next has been owed.
    round_trip: Duration,
    unanswered_since: Option<Time>,
}

impl Session {
    pub fn new(
        name: String,
        machine_boot: Option<u64>,
        address: Option<IpAddr>,
        nonce: u64,
    ) -> Self {
        let (incarnation, replaces, checksum_key) = Default::default();
        Self {
            name,
            machine_boot,
            address,
            nonce,
            incarnation,
            replaces,
            checksum_key,
            lease_ends: Time(0),
            due: Time(0),
            last_sent: Time(0),
            round_trip: Duration::ZERO,
            unanswered_since: None,
        }
    }

    /// For a further lane of the same process.
    pub fn sibling(&self, nonce: u64) -> Self {
        Self::new(self.name.clone(), self.machine_boot, self.address, nonce)
    }

    /// Whether the leader answers as soon as it is asked.
    pub fn is_prompt(&self, now: Time) -> bool {
        self.holds_lease(now) && self.lateness(now) < ASK_AGAIN
    }

    pub fn incarnation(&self) -> Option<Incarnation> {
        self.incarnation
    }

    pub fn checksum_key(&self) -> &ChecksumKey {
        &self.checksum_key
    }

    pub fn is(&self, incarnation: Incarnation) -> bool {
        self.incarnation == Some(incarnation)
    }

    pub fn holds_lease(&self, now: Time) -> bool {
        now < self.lease_ends
    }

    /// A machine that is frozen stops its clocks too. It wakes with a lease that has seemingly not run out,
    /// and with nodes that have missed the same news. So the lease counts only for other machines' nodes.
    pub fn shares_machine_with(&self, map: &Map, node: NodeId) -> bool {
        map.nodes.get(&node).is_some_and(|it| Some(it.address.ip()) == self.address)
    }

    /// Returns whether it begins a life.
    pub fn handle_welcome(
        &mut self,
        now: Time,
        nonce: u64,
        incarnation: Incarnation,
        checksum_key: ChecksumKey,
    ) -> bool {
        let is_awaited = nonce == self.nonce && self.incarnation.is_none();
        if is_awaited {
            (self.incarnation, self.checksum_key, self.due) =
                (Some(incarnation), checksum_key, now);
            self.unanswered_since = None;
        }
        is_awaited
    }

    pub fn handle_occupied(&mut self, now: Time, nonce: u64, incarnation: Incarnation) {
        if nonce == self.nonce && self.replaces != Some(incarnation) {
            (self.replaces, self.due) = (Some(incarnation), now);
        }
    }

    pub fn handle_renewed(&mut self, now: Time, sent: Time, lease: Duration) {
        if sent <= now && sent + lease > self.lease_ends {
            self.lease_ends = sent + lease;
            // Counted from the last that was sent, or each late answer would prompt one more.
            self.due = self.last_sent.max(sent) + lease / RENEWALS_PER_LEASE;
            (self.round_trip, self.unanswered_since) = (now - sent, None);
        }
    }

    /// Forgets the incarnation and asks for another.
    pub fn restart(&mut self) {
        *self = Self::new(
            std::mem::take(&mut self.name),
            self.machine_boot,
            self.address,
            self.nonce.wrapping_add(1),
        );
    }

    /// Speaks at the next chance, as there is a new leader to speak to.
    pub fn hurry(&mut self) {
        self.due = Time(0);
    }

    /// When to repeat a request about a volume that is sent `now`.
    pub fn ask_again_at(&self, now: Time) -> Time {
        now + (self.lateness(now) * 2).clamp(ASK_AGAIN, MAX_REQUEST_GAP)
    }

    fn lateness(&self, now: Time) -> Duration {
        self.unanswered_since.map_or(self.round_trip, |since| self.round_trip.max(now - since))
    }

    pub fn poll_transmit(&mut self, now: Time) -> Option<FromGateway> {
        if now < self.due {
            return None;
        }
        self.due = now + self.lateness(now).clamp(ASK_AGAIN, MAX_RENEWAL_GAP);
        self.last_sent = now;
        self.unanswered_since.get_or_insert(now);
        Some(match self.incarnation {
            None => FromGateway::Boot {
                nonce: self.nonce,
                name: self.name.clone(),
                replaces: self.replaces,
                version: Version::THIS,
                machine_boot: self.machine_boot,
            },
            Some(incarnation) => FromGateway::Renew { incarnation, sent: now.0 },
        })
    }

    pub fn poll_timeout(&self) -> Time {
        self.due
    }
}
