//! Tells a live TCP client from a dead one whose writes are still arriving.
//!
//! A write may start only if its client was alive after the volume's latest connection arrived.
//! Otherwise that connection may be its successor, and the write could land on top of newer data.
//!
//! Nothing that is received proves life, since a kernel goes on sending for a process that has died,
//! and the hang-up comes last. But a kernel acknowledges data only for a socket that is still open,
//! and answers with a reset otherwise. So the proof is an acknowledgement of any byte that was sent
//! after the arrival. Neither NBD nor NVMe has a ping, but a write that waits is owed a reply, whose
//! first bytes are known: when there is nothing else to send, those bytes are sent early.
//!
//! A proxy acknowledges for its client, dead or alive. Behind one this proves nothing, and a client
//! that wants to write must connect again. Most NVMe hosts can be pinged instead (`nvme/pings.rs`).

use std::mem;
use std::ops::Range;
use std::time::Duration;

/// The kernel raises no event for an acknowledgement, so it is asked this often.
pub const POLL: Duration = Duration::from_millis(1);
/// How long a newcomer waits for a probe that is under way, which its arrival would make useless.
pub const MAX_WAIT: Duration = Duration::from_secs(1);
/// How long a target has to give the proof once its door has opened. Its probes may be used up.
pub const MAX_DOUBT: Duration = Duration::from_secs(10);

/// Each byte goes in a segment of its own, because TCP delays its acknowledgement of a single one.
const PROBE_LEN: usize = 2;

/// How clients reach the gateway.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Route {
    /// The far end of a connection is its client.
    #[default]
    Direct,
    /// It may be a proxy or a tunnel.
    Proxied,
}

/// What is known of whether one connection's client is alive.
#[derive(Default)]
pub struct Probe {
    /// Bytes sent since the latest arrival, or `None` once one of them has been acknowledged.
    sent: Option<usize>,
    /// How much of the next reply has been sent early.
    early: usize,
}

impl Probe {
    /// Another connection to the volume has arrived.
    pub fn handle_arrival(&mut self) {
        self.sent = Some(0);
    }

    /// Bytes have been given to the stream.
    pub fn handle_sent(&mut self, bytes: usize) {
        self.sent = self.sent.map(|sent| sent.saturating_add(bytes));
    }

    /// The kernel has all that was sent, and the last `bytes` of it are not yet acknowledged. TLS
    /// only adds bytes, so under it the proof may come later, but never sooner.
    pub fn handle_unacknowledged(&mut self, bytes: usize) {
        self.sent = self.sent.filter(|&sent| sent <= bytes);
    }

    /// The client itself has answered something that was sent after the latest arrival.
    pub fn handle_proof(&mut self) {
        self.sent = None;
    }

    /// Whether writes must wait.
    pub fn is_in_doubt(&self) -> bool {
        self.sent.is_some()
    }

    /// Whether something has been sent whose acknowledgement would end the doubt.
    pub fn is_under_way(&self) -> bool {
        self.sent.is_some_and(|sent| sent > 0)
    }

    /// Whether the next reply has been begun.
    pub fn has_sent_early(&self) -> bool {
        self.early > 0
    }

    /// Which of the next reply's `known` bytes to send now. The range is empty once they are used up.
    pub fn next_early(&mut self, known: usize) -> Range<usize> {
        let start = self.early;
        self.early = (start + PROBE_LEN).min(known);
        start..self.early
    }

    /// How many bytes to skip of the reply that is now ready.
    pub fn take_early(&mut self) -> usize {
        mem::take(&mut self.early)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_bytes_sent_after_the_latest_arrival_prove_life() {
        let mut probe = Probe::default();
        probe.handle_arrival();
        probe.handle_sent(100);
        probe.handle_arrival();
        probe.handle_unacknowledged(0);
        assert!(probe.is_in_doubt() && !probe.is_under_way());
        probe.handle_sent(16);
        probe.handle_unacknowledged(16);
        assert!(probe.is_under_way());
        probe.handle_unacknowledged(15);
        assert!(!probe.is_in_doubt());
    }

    #[test]
    fn no_more_than_the_magic_number_is_sent_early() {
        let mut probe = Probe::default();
        assert_eq!([(); 3].map(|()| probe.next_early(4)), [0..2, 2..4, 4..4]);
        assert_eq!(probe.take_early(), 4);
        assert_eq!(probe.next_early(4), 0..2);
    }
}
