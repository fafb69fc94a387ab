//! What this node can see of how fast its disk and its peers are, for the monitor to judge.
//!
//! Nothing here waits for the disk: a report goes out on time, and says what is still outstanding.
//! The node reports early when something is unlike its own past, which costs only a closer look.

mod disk;

use std::mem::replace;
use std::time::Duration;

use ballast_map::{Map, NodeId, Time};
use ballast_store::device::{Io, IoId};
use ballast_wire::control::FromNode;
use ballast_wire::vitals::{AckSample, Lateness, Vitals, Watch};
use ballast_wire::{Allowance, AwakeClock, Message, Pinger, Usual};

use self::disk::DiskTimes;
use crate::context::Context;

/// How often to report, and to probe a disk that has nothing to do.
const CALM: Pace = Pace { report: Duration::from_millis(250), probe: Duration::from_secs(2) };
const WATCHED: Pace = Pace { report: Watch::REPORT_EVERY, probe: Duration::from_millis(5) };
/// This much harm in one window is reported at once, but not more often than `ALARM_GAP` unless
/// it has doubled: the onset of a sickness must not wait for the sake of a hiccup just before.
const ALARM: Duration = Duration::from_millis(15);
const ALARM_GAP: Duration = Duration::from_millis(100);

struct Pace {
    report: Duration,
    probe: Duration,
}

#[derive(Default)]
pub(crate) struct Health {
    clock: AwakeClock,
    /// This one also stops for every wait for a processor. Pings keep those, since it is by them
    /// that the monitor knows a starved machine.
    disk_clock: AwakeClock,
    disk: DiskTimes,
    /// A late acknowledgement may be due to the peer's disk, its processor, the link, or this node, so
    /// it only raises suspicion.
    usual_ack: Usual,
    late: Lateness,
    acks: AckSample,
    pinger: Pinger,
    watch: Watch,
    watch_ends: Time,
    window_opened: Time,
    /// When the last alarm was, and for how much harm.
    alarm: (Time, Duration),
    /// The thread's processor time: now, and when the window opened.
    cpu: (Duration, Duration),
}

impl Health {
    pub fn io_started(&mut self, now: Time, io: &Io) {
        self.disk.started(now, self.disk_clock.read(now), io);
    }

    /// Returns whether the operation was a probe, of which the store knows nothing.
    pub fn io_finished(&mut self, now: Time, id: IoId, succeeded: bool) -> bool {
        self.disk.finished(self.disk_clock.read(now), id, succeeded)
    }

    pub fn disk_waits(&self) -> [ballast_wire::Histogram; 2] {
        self.disk.totals()
    }

    pub fn poll_probe(&mut self) -> Option<Io> {
        self.disk.probe.take()
    }

    /// `node` had an entry on its disk this long after we, as primary, sent it.
    pub fn acknowledged(&mut self, node: NodeId, latency: Duration) {
        self.usual_ack.record(latency);
        self.acks.add(node, latency);
        self.late.add(node, self.usual_ack.harm(latency));
    }

    /// That harms nobody, but shows whether it could keep up if it were let back in.
    pub fn waited_for_bystander(&mut self, node: NodeId, latency: Duration) {
        self.acks.add(node, latency);
    }

    pub fn handle_pong(&mut self, now: Time, node: NodeId, token: u64) {
        self.pinger.handle_pong(self.clock.read(now), node, token);
    }

    pub fn handle_losses(&mut self, node: NodeId, total: u32) {
        self.pinger.handle_losses(node, total);
    }

    pub fn handle_watch(&mut self, now: Time, watch: Watch) {
        self.pinger.watch(&watch.links);
        (self.watch, self.watch_ends) = (watch, now + Watch::LASTS);
    }

    pub fn handle_preemption(&mut self, now: Time, waited: Duration) {
        self.disk_clock.skip(now, waited);
    }

    pub fn handle_cpu_time(&mut self, used: Duration) {
        self.cpu.0 = used;
    }

    pub fn poll_timeout(&self) -> Time {
        let is_timing = self.disk.is_busy() || self.pinger.is_pinging();
        let tick = if is_timing { self.clock.next_tick() } else { Time::NEVER };
        tick.min(self.report_due()).min(self.disk.probe_due(self.probe_gap()))
    }

    fn probe_gap(&self) -> Duration {
        if self.watch.disk { WATCHED.probe } else { CALM.probe }
    }

    fn report_due(&self) -> Time {
        if self.watch != Watch::default() {
            self.window_opened + WATCHED.report
        } else if self.disk.has_news() {
            self.window_opened + CALM.report
        } else {
            Time::NEVER
        }
    }

    fn poll_report(
        &mut self,
        now: Time,
        awake: Duration,
        allowance: &mut Allowance,
        map: &Map,
    ) -> Option<Vitals> {
        let harm = self.disk.harm(awake).max(self.late.worst());
        let is_news = now - self.alarm.0 >= ALARM_GAP || harm >= self.alarm.1 * 2;
        if harm >= ALARM && is_news && now >= allowance.next_turn() {
            allowance.spend(now, map);
            self.alarm = (now, harm);
        } else if now < self.report_due() {
            return None;
        }
        let window = now - replace(&mut self.window_opened, now);
        let mut vitals = Vitals { window, ..Vitals::default() };
        self.disk.report(awake, &mut vitals);
        (vitals.late, vitals.links) = (self.late.take(), self.pinger.report());
        vitals.acks = self.acks.take();
        vitals.effort.cpu = self.cpu.0.saturating_sub(replace(&mut self.cpu.1, self.cpu.0));
        Some(vitals)
    }
}

/// Probes, pings and reports, as they fall due. Returns whether it sent a report that nobody asked for.
pub(crate) fn advance(cx: &mut Context) -> bool {
    let (now, health) = (cx.now, &mut cx.health);
    let awake = health.disk_clock.read(now);
    if now >= health.watch_ends && health.watch != Watch::default() {
        health.handle_watch(now, Watch::default());
    }
    health.disk.end_batch(awake);
    if health.disk.start_probes(now, health.probe_gap()) {
        cx.store.sync();
    }
    health.pinger.ping(now, health.clock.read(now), &mut cx.out);
    let Some(vitals) = health.poll_report(now, awake, &mut cx.news.allowance, cx.feed.map()) else {
        return false;
    };
    let vitals = Box::new(Vitals { incarnation: cx.incarnation, ..vitals });
    cx.out.push_back((cx.feed.monitor(), Message::FromNode(FromNode::Vitals(vitals))));
    health.watch == Watch::default()
}
