//! One of a device's queues: what the front end has said of it, and its ring while it runs.

use std::os::fd::OwnedFd;
use std::sync::Arc;

use crate::claim::Claim;
use crate::memory::Memory;
use crate::ring::{Layout, Ring, RingError};

#[derive(Default)]
pub struct Queue {
    /// In the front end's addresses.
    pub layout: Layout,
    /// What the front end is told when it stops the queue. A ring knows better when it starts.
    pub base: u16,
    pub enabled: bool,
    /// The guest signals this when it has offered requests.
    pub kick: Option<Arc<OwnedFd>>,
    /// Signalling this interrupts the guest.
    pub call: Option<OwnedFd>,
    pub ring: Option<Ring>,
    pub claim: Option<Claim>,
    /// The guest has broken the ring, and is not served from it until it resets the device.
    pub broken: bool,
    /// The front end has stopped it before, as it does when the guest is paused or reset.
    has_stopped: bool,
    /// Requests that the gateway has yet to answer.
    pub outstanding: usize,
}

impl Queue {
    pub fn start(&mut self, by_index: bool, memory: &Memory) -> Result<(), RingError> {
        let layout = Layout {
            size: self.layout.size,
            table: memory.translate(self.layout.table)?,
            available: memory.translate(self.layout.available)?,
            used: memory.translate(self.layout.used)?,
        };
        self.ring = Some(Ring::start(layout, by_index, memory)?);
        self.broken = false;
        Ok(())
    }

    pub fn is_drained(&self) -> bool {
        self.outstanding == 0
    }

    /// Returns the place in the available ring to go on from.
    pub fn stop(&mut self, memory: &Memory) -> u16 {
        assert!(self.is_drained());
        self.announce(memory);
        self.claim = None;
        if let Some(ring) = self.ring.take() {
            (self.base, self.has_stopped) = (ring.base(), true);
        }
        self.base
    }

    /// Whether the guest has run since the front end connected.
    pub fn shows_life(&self, memory: &Memory) -> bool {
        self.ring.as_ref().is_some_and(|ring| self.has_stopped || ring.has_new_offer(memory))
    }

    /// Interrupts the guest if it is waiting for something that has been handed back.
    pub fn announce(&mut self, memory: &Memory) {
        if self.ring.as_mut().is_some_and(|ring| ring.wants_interrupt(memory)) {
            self.interrupt();
        }
    }

    pub fn interrupt(&self) {
        if let Some(call) = &self.call {
            // It fails only if interrupts are already waiting, or the front end has gone.
            let _ = rustix::io::write(call, &1u64.to_ne_bytes());
        }
    }
}
