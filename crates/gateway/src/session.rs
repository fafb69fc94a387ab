//! The lane's incarnation, and the lease that lets it read from one member.
//!
//! The lease is counted from when its renewal was sent, so it ends here before it ends at the
//! monitor. One lease covers every volume that the incarnation holds exclusively.

use std::time::Duration;

use ballast_map::{Incarnation, Time, Version};
use ballast_wire::ChecksumKey;
use ballast_wire::control::FromGateway;

/// How soon anything that the monitor has not answered is said again.
pub const ASK_AGAIN: Duration = Duration::from_millis(100);
/// So that a few renewals can be lost, or a leader elected, before the lease runs out.
const RENEWALS_PER_LEASE: u32 = 6;

pub struct Session {
    name: String,
    machine_boot: Option<u64>,
    nonce: u64,
    incarnation: Option<Incarnation>,
    replaces: Option<Incarnation>,
    /// Comes with the incarnation, and so before any volume is open.
    checksum_key: ChecksumKey,
    lease_ends: Time,
    due: Time,
}

impl Session {
    pub fn new(name: String, machine_boot: Option<u64>, nonce: u64) -> Self {
        let (incarnation, replaces, checksum_key) = Default::default();
        Self {
            name,
            machine_boot,
            nonce,
            incarnation,
            replaces,
            checksum_key,
            lease_ends: Time(0),
            due: Time(0),
        }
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
            self.due = sent + lease / RENEWALS_PER_LEASE;
        }
    }

    /// Forgets the incarnation and asks for another.
    pub fn restart(&mut self) {
        *self = Self::new(
            std::mem::take(&mut self.name),
            self.machine_boot,
            self.nonce.wrapping_add(1),
        );
    }

    /// Speaks at the next chance, as there is a new leader to speak to.
    pub fn hurry(&mut self) {
        self.due = Time(0);
    }

    pub fn poll_transmit(&mut self, now: Time) -> Option<FromGateway> {
        if now < self.due {
            return None;
        }
        self.due = now + ASK_AGAIN;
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
