//! A node's part in finding slow nodes. It measures, and the monitor decides.
//!
//! It names whoever keeps it waiting, its own disk included, and answers the monitor's probes.
//! Nothing else here waits for the disk.

mod disk;
mod echo;
mod hiccups;
mod load;
mod pause;
mod probe;
mod stragglers;
mod trials;

use std::time::Duration;

use ballast_map::{BLOCK_SIZE, GroupId, Map, NodeId, Time};
use ballast_store::Store;
use ballast_store::device::{Io, IoClass, IoId};
use ballast_wire::control::FromNode;
use ballast_wire::vitals::{ProbeAnswer, Vitals};
use ballast_wire::{Debt, Histogram, MapFeed, Message, Outbox, Stake, Waits};

use self::disk::DiskTimes;
use self::echo::Echo;
use self::hiccups::Hiccups;
use self::load::LoadMeter;
use self::pause::Pause;
use self::probe::Probe;
use self::stragglers::Stragglers;
use self::trials::Trials;

const REPORT_EVERY: Duration = Duration::from_millis(900);
/// A read that fails counts against the disk as a wait of this length would.
const FAILED_READ: Duration = Duration::from_millis(30);
/// A disk is far slower than its peers if it takes so many of their quickest acknowledgements, and this.
const FAR_SLOWER: (u32, Duration) = (3, Duration::from_millis(10));
const ACK_MEMORY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Health {
    /// The leave from which the leader has last said that the node may return.
    released_from: ballast_map::Epoch,
    /// For acknowledgements from other nodes.
    acks: Waits,
    /// When the quickest of late came, and what it took. Any other may have met a queue.
    quickest_ack: (Time, Duration),
    /// The groups that may be owed one.
    creditors: Vec<GroupId>,
    /// For the node's own disk, whose usual wait says nothing of its peers'.
    own: Waits,
    stragglers: Stragglers,
    disk: DiskTimes,
    hiccups: Hiccups,
    probe: Probe,
    pause: Pause,
    echo: Echo,
    load: LoadMeter,
    last_vitals: Time,
}

impl Health {
    pub fn new(always_names_stragglers: bool) -> Self {
        let mut health = Self::default();
        health.stragglers.is_always_on = always_names_stragglers;
        health
    }

    pub fn release(&mut self, touched: ballast_map::Epoch) {
        self.released_from = self.released_from.max(touched);
    }

    /// Whether the node keeps up, having last been put on leave in the epoch `touched`.
    pub fn may_return(&self, touched: ballast_map::Epoch) -> bool {
        self.released_from == touched
    }

    pub fn io_started(&mut self, now: Time, io: &Io, is_saturated: bool) {
        if self.disk.started(now, io, self.probe.is_its_own(io)) {
            self.own.begin(now);
        }
        let is_repair = io.class == IoClass::Background && io.op.bytes() > 2 * BLOCK_SIZE;
        if is_saturated || is_repair || self.disk.has_queue() {
            self.load.handle_queue(now);
        }
    }

    /// Returns whether the operation was a probe, of which the store knows nothing.
    pub fn io_finished(&mut self, now: Time, node: NodeId, id: IoId, succeeded: bool) -> bool {
        let was_probe = self.probe.handle_io(id);
        if let Some(since) = self.disk.finished(now, id) {
            self.own.end(now, Debt { node, since, stake: Stake::Tenant });
            self.own.learn(now - since, None);
            self.hiccups.record(now, now - since);
            if !succeeded {
                self.own.accuse(now, node, FAILED_READ);
            }
        }
        was_probe
    }

    pub fn disk_waits(&self) -> [Histogram; 2] {
        self.disk.totals()
    }

    /// The next operation for the disk: the probe's, or else the one that `next` gives.
    pub fn poll_io(&mut self, now: Time, mut next: impl FnMut() -> Option<Io>) -> Option<Io> {
        self.pause.poll_io(now, self.disk.is_empty(), || self.probe.poll_io().or_else(&mut next))
    }

    /// As the primary of `group`, we have begun to wait for an acknowledgement.
    pub fn await_ack(&mut self, now: Time, group: GroupId) {
        self.acks.begin(now);
        if !self.creditors.contains(&group) {
            self.creditors.push(group);
        }
    }

    pub fn handle_ack(&mut self, now: Time, debt: Debt) {
        self.acks.end(now, debt);
        if now - debt.since <= self.quickest_ack.1 || now - self.quickest_ack.0 > ACK_MEMORY {
            self.quickest_ack = (now, now - debt.since);
        }
        // A node that is out for being slow must not make that its standard.
        if debt.stake == Stake::Tenant {
            self.acks.learn(now - debt.since, Some(debt.node));
        }
    }

    pub fn handle_cpu_time(&mut self, used: Duration) {
        self.load.handle_cpu_time(used);
    }

    pub fn poll_timeout(&self) -> Time {
        self.acks.poll_timeout().min(self.own.poll_timeout()).min(self.pause.poll_timeout())
    }

    /// The disk's timings, if they are due.
    pub fn poll_vitals(&mut self, now: Time) -> Option<Box<Vitals>> {
        let window = now - self.last_vitals;
        (window >= REPORT_EVERY).then(|| {
            self.last_vitals = now;
            Box::new(self.disk.report(now, window, self.probe.under_way()))
        })
    }

    /// The monitor has asked for a probe. Where every disk has a queue a slow one need not lag, so
    /// one that is in doubt does the probe alone.
    pub fn begin_probe(&mut self, now: Time, store: &mut Store, number: u64) {
        self.probe.begin(store, number, self.disk.reading(now));
        let is_due = |it: &Trials| it.is_in_doubt(now) && now - it.timed >= REPORT_EVERY;
        if self.disk.trials.iter().any(is_due) && self.pause.is_affordable(now) {
            self.pause.begin(now);
        }
    }

    /// Whether the disk, with nothing else to do, is far slower than it was and than its peers are at work.
    pub fn has_slow_disk(&self, now: Time) -> bool {
        let limit = self.quickest_ack.1 * FAR_SLOWER.0 + FAR_SLOWER.1;
        self.disk.trials.iter().any(|it| it.has_turned_slow(now) && it.took > limit)
    }

    /// The node lags, so it takes the timings that a verdict needs. See [`Echo::ping`] for `peers`.
    pub fn examine(&mut self, now: Time, peers: impl Fn(usize) -> Vec<NodeId>, out: &mut Outbox) {
        if now - self.disk.last_alone() >= pause::REST {
            self.pause.begin(now);
        }
        self.echo.ping(now, peers, out);
    }

    pub fn handle_pong(&mut self, now: Time, token: u64) {
        self.echo.handle_pong(now, token);
    }

    /// A heartbeat is about to be sent.
    pub fn ride_along(&mut self, now: Time) {
        self.acks.ride_along(now);
        self.own.ride_along(now);
    }

    /// Names those that are overdue, and answers a probe that is done.
    pub fn advance(
        &mut self,
        now: Time,
        store: &Store,
        is_pressed: bool,
        feed: &mut MapFeed,
        out: &mut Outbox,
    ) {
        self.disk.last_look = now;
        let map = feed.map();
        let reports = [self.acks.poll_report(now, map), self.own.poll_report(now, map)];
        if let Some((number, began)) = self.probe.poll_done(store) {
            let (load, is_saturated) = self.load.read(now, self.disk.work);
            // Without load, they are as likely to be a fault as anything else.
            let hiccup = if is_saturated { self.hiccups.recurring(now) } else { Duration::ZERO };
            let answer = ProbeAnswer {
                number,
                timing: self.disk.since(now, began),
                round_trip: self.echo.round_trip(now),
                load,
                is_saturated,
                is_pressed,
                usual_ack: self.acks.usual(),
                hiccup,
            };
            out.push_back((feed.monitor(), Message::FromNode(FromNode::DiskProbed(answer))));
        }
        if let Some(report) = self.stragglers.poll_report() {
            out.push_back((feed.monitor(), Message::FromNode(FromNode::Stragglers(report))));
        }
        for delays in reports.into_iter().flatten() {
            out.push_back((feed.monitor(), Message::FromNode(FromNode::Delays(delays))));
            feed.check_leader(now, out);
        }
    }

    /// Looks over what this node waits for. `debts` gives the acknowledgements that a group is timing,
    /// and `straggler` the node that it waits for alone, and since when.
    pub fn review_waits<I: Iterator<Item = Debt>>(
        &mut self,
        now: Time,
        (map, node): (&Map, NodeId),
        debts: impl Fn(&GroupId) -> I,
        straggler: impl Fn(&GroupId) -> Option<(NodeId, Time)>,
    ) {
        if self.acks.is_review_due(now) {
            self.creditors.retain(|id| debts(id).next().is_some());
            self.acks.review(now, self.creditors.iter().flat_map(&debts));
            for wait in self.creditors.iter().filter_map(straggler).filter(|it| it.0 != node) {
                self.stragglers.note(now, map, self.acks.patience(), wait);
            }
        }
        while self.creditors.pop_if(|id| debts(id).next().is_none()).is_some() {}
        if self.creditors.is_empty() {
            self.acks.rest();
        }
        match self.disk.oldest_awaited() {
            None => self.own.rest(),
            Some(since) if self.own.is_review_due(now) => {
                self.own.review(now, [Debt { node, since, stake: Stake::Tenant }]);
                let stop = (node, since.max(self.disk.last_finished));
                self.stragglers.note(now, map, self.own.patience(), stop);
            }
            Some(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use ballast_store::device::IoOp;

    use super::*;

    const SERVICE: Duration = Duration::from_millis(2);

    fn reads(ids: std::ops::Range<u64>) -> impl Iterator<Item = Io> {
        let op = || IoOp::Read { offset: 0, len: BLOCK_SIZE };
        ids.map(move |id| Io { id: IoId(id), class: IoClass::Read, op: op() })
    }

    /// What a disk is said to take alone after a burst, of which it serves the latest first.
    fn time_alone(health: &mut Health, mut now: Time) -> Duration {
        let (mut burst, mut queue) = (reads(0..30), Vec::new());
        loop {
            while let Some(io) = health.poll_io(now, || burst.next()) {
                health.io_started(now, &io, false);
                queue.push(io.id);
            }
            let Some(id) = queue.pop() else { break };
            now = now + SERVICE;
            health.io_finished(now, NodeId(0), id, true);
        }
        let timing = health.disk.since(now, disk::Reading::default());
        assert_eq!(timing.operations, 30);
        timing.alone
    }

    #[test]
    fn an_operation_that_is_overtaken_was_not_alone() {
        assert!(time_alone(&mut Health::default(), Time(0)) <= SERVICE);
    }

    #[test]
    fn what_a_pause_has_held_waits_until_its_trial_is_over() {
        let (mut health, now) = (Health::default(), Time(0) + pause::REST);
        health.examine(now, |_| Vec::new(), &mut Outbox::new());
        assert_eq!(time_alone(&mut health, now), SERVICE);
    }

    /// Whether a disk is blamed whose reads have come to take 50 ms, while its peers take `ack`.
    fn is_blamed(ack: Duration) -> bool {
        let (mut health, mut now) = (Health::default(), Time(0) + ack);
        for io in reads(0..40) {
            health.io_started(now, &io, false);
            now = now + if io.id.0 == 0 { SERVICE } else { SERVICE * 25 };
            health.io_finished(now, NodeId(0), io.id, true);
            health
                .handle_ack(now, Debt { node: NodeId(1), since: now - ack, stake: Stake::Tenant });
        }
        health.has_slow_disk(now)
    }

    #[test]
    fn a_disk_that_turns_slow_is_blamed_unless_its_peers_do_too() {
        assert!(is_blamed(SERVICE) && !is_blamed(SERVICE * 25));
    }
}
