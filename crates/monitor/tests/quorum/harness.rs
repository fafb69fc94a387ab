//! Real monitors on a network that delays, loses and reorders, with disks that can go back.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{Format, MonitorId, Peer, Time, mix};
use ballast_monitor::admin::{Answer, Key, MonitorInfo, MonitorState, Request};
use ballast_monitor::{Config, Founding, Job, Monitor, Save, Stored};
use ballast_wire::{Machine, Marker, Message};

const STEP: Duration = Duration::from_millis(5);

/// Which writes a disk never finishes.
#[derive(Clone, Copy, Default)]
pub enum Hang {
    #[default]
    None,
    Snapshots,
    All,
}

impl Hang {
    fn holds(self, save: &Save) -> bool {
        match self {
            Self::None => false,
            Self::Snapshots => save.snapshot.is_some(),
            Self::All => true,
        }
    }
}

#[derive(Default)]
pub struct Seat {
    pub monitor: Option<Monitor>,
    pub disk: Stored,
    pub is_cut_off: bool,
    /// It hears only those on the same side.
    pub side: u8,
    pub hang: Hang,
    /// Those that its configuration names besides the founders.
    pub also_named: Vec<u64>,
    /// Its second thread finishes no job.
    pub is_worker_busy: bool,
    pub job: Option<Job>,
    writing: Option<Save>,
}

#[derive(Default)]
pub struct Quorum {
    pub now: Time,
    pub seats: BTreeMap<u64, Seat>,
    /// One message in so many is lost, and one is held for up to a second. Zero for none.
    pub mishaps: u64,
    /// The length of the longest message between monitors.
    pub longest_message: usize,
    /// What was sent to nodes and gateways.
    pub sent: Vec<(Peer, Message)>,
    /// Every configuration names the monitors up to this one.
    pub founders: u64,
    /// Monitors that start from now on found a cluster only when told to.
    pub awaits_order: bool,
    /// What each configuration has drawn. The cluster's keys come from one of these.
    pub drawn: Vec<[u8; 32]>,
    /// For monitors that start from now on, in place of the usual number of copies for a node.
    pub max_copies: Option<u32>,
    /// The format in which the cluster is founded, if that is not the newest.
    format: Option<Format>,
    seed: u64,
    messages: u64,
    network: BTreeMap<(Time, u64), (u64, u64, Message)>,
    answers: BTreeMap<Key, Answer>,
}

pub fn info(id: u64) -> MonitorInfo {
    MonitorInfo {
        name: format!("m{id}"),
        address: SocketAddr::from(([127, 0, 0, id.exact::<u8>()], 1)),
    }
}

impl Quorum {
    pub fn new(founders: u64, seed: u64) -> Self {
        Self::in_format(Format::NEWEST, founders, seed)
    }

    pub fn in_format(format: Format, founders: u64, seed: u64) -> Self {
        let mut quorum = Self { founders, seed, format: Some(format), ..Self::default() };
        (1..=founders).for_each(|id| quorum.start(id));
        quorum.run(Duration::from_secs(2));
        quorum
    }

    pub fn random(&mut self) -> u64 {
        self.seed = mix(self.seed.wrapping_add(1));
        self.seed
    }

    pub fn config(&mut self, id: u64) -> Config {
        let named = (1..=self.founders).chain(self.seat(id).also_named.clone());
        let monitors = named.map(|id| (MonitorId(id), info(id))).collect();
        let seed = std::array::from_fn(|_| self.random().wrapped::<u8>());
        self.drawn.push(seed);
        Config {
            id: MonitorId(id),
            monitors,
            seed,
            marker: None,
            unix_ms_at_zero: 0,
            founding: Founding {
                awaits_order: self.awaits_order,
                format: self.format.unwrap_or(Format::NEWEST),
                max_copies_per_node: self
                    .max_copies
                    .unwrap_or(Founding::default().max_copies_per_node),
                ..Founding::default()
            },
        }
    }

    pub fn seat(&mut self, id: u64) -> &mut Seat {
        self.seats.entry(id).or_default()
    }

    pub fn start(&mut self, id: u64) {
        self.start_with(id, None);
    }

    /// Kills a monitor and starts it on the same host, where its marker proves its disk.
    pub fn restart(&mut self, id: u64) {
        let marker = self.seat(id).monitor.as_ref().map(|it| it.marker());
        self.start_with(id, marker);
    }

    fn start_with(&mut self, id: u64, marker: Option<Marker>) {
        let (config, now) = (Config { marker, ..self.config(id) }, self.now);
        let seat = self.seat(id);
        (seat.monitor, seat.writing, seat.job) =
            (Some(Monitor::new(config, seat.disk.clone(), now).unwrap()), None, None);
    }

    /// Adds `other` to the configuration of a running monitor.
    pub fn name(&mut self, id: u64, other: u64) {
        self.seat(id).also_named.push(other);
        let named = self.config(id).monitors.into_iter().map(|(id, it)| (id, it.address));
        self.seat(id).monitor.as_mut().unwrap().handle_configuration(named.collect());
    }

    pub fn kill(&mut self, id: u64) {
        self.seat(id).monitor = None;
    }

    pub fn state_of(&self, id: u64) -> Option<MonitorState> {
        self.seats[&id].monitor.as_ref().map(|it| it.state())
    }

    pub fn leader(&self) -> Option<u64> {
        self.seats.keys().copied().find(|id| self.state_of(*id) == Some(MonitorState::Leader))
    }

    pub fn deliver(&mut self, to: u64, from: Peer, message: Message) {
        let now = self.now;
        if let Some(monitor) = &mut self.seat(to).monitor {
            monitor.handle_message(now, from, message);
        }
    }

    pub fn submit(&mut self, at: u64, key: Key, request: Request) {
        let now = self.now;
        self.seat(at).monitor.as_mut().unwrap().handle_admin(now, key, request);
    }

    pub fn answer(&mut self, key: Key) -> Option<Answer> {
        self.answers.remove(&key)
    }

    pub fn ask(&mut self, at: u64, request: Request) -> Answer {
        let key = Key::dated(1 + self.now.0 / 1_000_000, self.random());
        self.submit(at, key, request);
        loop {
            self.run(STEP);
            if let Some(answer) = self.answer(key) {
                return answer;
            }
        }
    }

    pub fn run(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.now = self.now + STEP;
            while let Some(next) = self.network.first_entry().filter(|it| it.key().0 <= self.now) {
                let (from, to, message) = next.remove();
                let is_parted = self.seat(from).side != self.seat(to).side;
                if !is_parted && !self.seat(from).is_cut_off && !self.seat(to).is_cut_off {
                    self.deliver(to, Peer::Monitor(MonitorId(from)), message);
                }
            }
            self.seats.keys().copied().collect::<Vec<_>>().into_iter().for_each(|id| self.turn(id));
        }
    }

    fn turn(&mut self, id: u64) {
        let is_written = self.random().is_multiple_of(2);
        let Some(Seat { monitor: Some(monitor), disk, writing, hang, job, is_worker_busy, .. }) =
            self.seats.get_mut(&id)
        else {
            return;
        };
        if let Some(save) = writing.take_if(|save| is_written && !hang.holds(save)) {
            disk.apply(save);
            monitor.handle_saved(self.now);
        }
        if let Some(job) = job.take_if(|_| !*is_worker_busy) {
            monitor.handle_finished(self.now, job.run());
        }
        monitor.advance(self.now);
        *job = job.take().or_else(|| monitor.poll_job(self.now));
        *writing = writing.take().or_else(|| monitor.poll_save(self.now));
        self.answers.extend(std::iter::from_fn(|| monitor.poll_admin()));
        for (to, message) in std::iter::from_fn(|| monitor.poll_transmit()).collect::<Vec<_>>() {
            match to {
                Peer::Monitor(to) => self.send(id, to.0, message),
                _ => self.sent.push((to, message)),
            }
        }
    }

    fn send(&mut self, from: u64, to: u64, message: Message) {
        if let Message::Consensus(bytes) = &message {
            self.longest_message = self.longest_message.max(bytes.len());
        }
        let delay = match self.random().checked_rem(self.mishaps) {
            Some(0) => return,
            Some(1) => Duration::from_millis(self.random() % 1000),
            _ => Duration::ZERO,
        };
        self.messages += 1;
        let key = (self.now + delay, self.messages);
        self.network.insert(key, (from, to, message));
    }
}
