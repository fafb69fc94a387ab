//! One thread's share of the members: their links, their map, and whose turn it is to speak.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use std::{fmt, thread};

use anyhow::Context;
use ballast_cast::Cast;
use ballast_map::{Epoch, Format, Map, MonitorId, Peer, Time};
use ballast_monitor::admin::MonitorState;
use ballast_runtime::trust::{Authority, Role};
use ballast_runtime::{Keyring, Link, dial_and_wait, now};
use ballast_wire::{Histogram, MapMessage, Message, Signature, frame};
use mio::{Events, Interest, Poll, Token};

use crate::gateway::Gateway;
use crate::monitors::{LIFETIME, Monitors};
use crate::node::Node;

/// Each member speaks once in so long, as a node does.
const BEAT: Duration = Duration::from_millis(250);

/// What all the threads share.
pub struct Stage {
    authority: Authority,
    leader: (MonitorId, SocketAddr),
    nodes: u32,
    pub volumes_each: u32,
    pub welcomed: AtomicUsize,
    pub may_attach: AtomicBool,
    pub attached: AtomicUsize,
    pub lags_per_second: AtomicU32,
    tally: Mutex<Tally>,
}

#[derive(Default)]
pub struct Tally {
    /// From when a node's lag was due until the map that has it came over that node's link.
    pub waits: Histogram,
    pub longest: Duration,
    pub refused: u64,
    redialled: u64,
}

impl Stage {
    pub fn new(monitors: &Monitors, nodes: u32, volumes_each: u32) -> anyhow::Result<Arc<Self>> {
        let mut all = monitors.client.status()?.monitors.into_iter();
        let leader = all.find(|it| it.state == MonitorState::Leader).context("none leads")?;
        let (welcomed, may_attach, attached, lags_per_second, tally) = Default::default();
        Ok(Arc::new(Self {
            authority: Authority::from_pem(&monitors.authority.to_pem())?,
            leader: (MonitorId(leader.id), leader.address),
            nodes,
            volumes_each,
            welcomed,
            may_attach,
            attached,
            lags_per_second,
            tally,
        }))
    }

    pub fn tally(&self) -> MutexGuard<'_, Tally> {
        self.tally.lock().expect("no thread has panicked")
    }

    pub fn take_tally(&self) -> Tally {
        std::mem::take(&mut self.tally())
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { waits, longest, refused, redialled } = self;
        let (count, p50, p99) = (waits.count(), waits.quantile(0.5), waits.quantile(0.99));
        write!(f, "{count} lags, p50 {p50:.1?}, p99 {p99:.1?}, longest {longest:.1?}; ")?;
        write!(f, "{refused} refused; {redialled} redialled")
    }
}

enum Part {
    Node(Node),
    Gateway(Gateway),
}

struct Member {
    part: Part,
    keyring: Keyring,
    monitor: (MonitorId, SocketAddr),
    link: Link,
    /// How far it has been sent the map, once it has subscribed.
    have: Option<Epoch>,
    beats: u32,
}

pub struct Troupe {
    stage: Arc<Stage>,
    poll: Poll,
    /// The nodes come first.
    members: Vec<Member>,
    nodes: usize,
    map: Map,
    signature: Arc<Signature>,
    lagging: BTreeSet<usize>,
    scratch: Vec<u8>,
}

impl Troupe {
    pub fn spawn(stage: Arc<Stage>, cast: Vec<Peer>) {
        let play = move || Self::gather(stage, &cast)?.play();
        thread::spawn(|| play().inspect_err(|error| eprintln!("a troupe has stopped: {error:#}")));
    }

    fn gather(stage: Arc<Stage>, cast: &[Peer]) -> anyhow::Result<Self> {
        let (poll, mut members) = (Poll::new()?, Vec::new());
        for (index, &peer) in cast.iter().enumerate() {
            let (part, role, number) = match peer {
                Peer::Node(id) => (Part::Node(Node::new(id)), Role::Node, id.0),
                Peer::Gateway(id) => (Part::Gateway(Gateway::new(id)), Role::Gateway, id.number),
                Peer::Monitor(_) => unreachable!("the monitors are real"),
            };
            let name = format!("{}-{number}", role.as_str());
            let credential = stage.authority.issue(role, number.into(), &name, LIFETIME)?;
            let keyring = Keyring::new(credential)?;
            let link = dial(&poll, index, &keyring, stage.leader)?;
            // The first fetches the map for all.
            let have = (index == 0).then_some(Epoch(0));
            let (monitor, beats) = (stage.leader, rand::random_range(0..12));
            members.push(Member { part, keyring, monitor, link, have, beats });
        }
        let nodes = cast.iter().filter(|peer| matches!(peer, Peer::Node(_))).count();
        let ((map, signature, lagging), scratch) = (Default::default(), vec![0; 1 << 18]);
        Ok(Self { stage, poll, members, nodes, map, signature, lagging, scratch })
    }

    fn play(mut self) -> anyhow::Result<()> {
        let (mut events, mut speaker) = (Events::with_capacity(1024), 0);
        let (mut next_beat, mut next_lag) = (now(), now());
        loop {
            self.poll.poll(&mut events, Some(Duration::from_millis(1)))?;
            events.iter().try_for_each(|event| self.read(event.token().0))?;
            let now = now();
            next_beat = next_beat.max(Time(0) + (now - Time(0)).saturating_sub(BEAT));
            while next_beat <= now {
                self.beat(speaker)?;
                speaker = (speaker + 1) % self.members.len();
                next_beat = next_beat + BEAT / self.members.len().exact::<u32>();
            }
            next_lag = self.begin_lags(now, next_lag);
            for index in self.lagging.clone() {
                self.pursue_lag(index)?;
            }
        }
    }

    /// Returns when the next is due.
    fn begin_lags(&mut self, now: Time, mut due: Time) -> Time {
        let all = f64::from(self.stage.lags_per_second.load(Relaxed));
        let rate = all * self.nodes as f64 / f64::from(self.stage.nodes);
        if rate == 0.0 || self.map.groups.is_empty() {
            return now;
        }
        while due <= now {
            let mut drawn = (0..100).map(|_| rand::random_range(0..self.nodes));
            if let Some(index) = drawn.find(|index| !self.lagging.contains(index))
                && let Part::Node(node) = &mut self.members[index].part
            {
                node.stall(now);
                self.lagging.insert(index);
            }
            due = due + Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / rate);
        }
        due
    }

    fn pursue_lag(&mut self, index: usize) -> anyhow::Result<()> {
        let Member { part: Part::Node(node), have, .. } = &mut self.members[index] else {
            return Ok(());
        };
        let message = node.pursue_lag(now(), &self.map, have.unwrap_or_default(), &self.stage);
        if node.keeps_up() {
            self.lagging.remove(&index);
        }
        self.send(index, message)
    }

    fn beat(&mut self, index: usize) -> anyhow::Result<()> {
        let member = &mut self.members[index];
        member.beats += 1;
        let mut messages = match &mut member.part {
            Part::Node(node) => node.beat(member.beats, &self.map),
            Part::Gateway(gateway) => gateway.beat(member.beats, &self.stage),
        };
        if !self.map.groups.is_empty() {
            member.have.get_or_insert(self.map.epoch);
        }
        if let Some(have) = member.have.filter(|_| member.beats.is_multiple_of(2)) {
            let seen = self.signature.clone();
            messages.push(Message::Map(MapMessage::Subscribe { have, lost: false, seen }));
        }
        self.send(index, messages)
    }

    fn read(&mut self, index: usize) -> anyhow::Result<()> {
        let (link, mut messages) = (&mut self.members[index].link, Vec::new());
        loop {
            match link.receive(&mut self.scratch, |it| messages.push(it)) {
                Ok(read) if read < self.scratch.len() => break,
                Ok(_) => {}
                Err(_) => return self.redial(index),
            }
        }
        for message in messages {
            let answers = match (message, &mut self.members[index].part) {
                (Message::ToNode(message), Part::Node(node)) => {
                    Vec::from_iter(node.handle(message, &self.map, &self.stage))
                }
                (Message::ToGateway(message), Part::Gateway(gateway)) => {
                    gateway.handle(message, &self.stage)
                }
                (Message::Map(message), _) => self.follow(index, message).map(|()| Vec::new())?,
                _ => Vec::new(),
            };
            self.send(index, answers)?;
        }
        Ok(())
    }

    fn follow(&mut self, index: usize, message: MapMessage) -> anyhow::Result<()> {
        let steps = match message {
            MapMessage::Steps(steps) => steps,
            MapMessage::Whole(packed) => {
                let (map, steps) = packed.open().context("the map is malformed")?;
                if map.epoch > self.map.epoch {
                    (self.map, self.signature) = (map, steps.signature.clone());
                }
                steps
            }
            MapMessage::Redirect { leader: Some(leader) }
                if leader != self.members[index].monitor =>
            {
                self.members[index].monitor = leader;
                return self.redial(index);
            }
            _ => return Ok(()),
        };
        self.members[index].have = Some(steps.epoch());
        if steps.epoch() > self.map.epoch {
            let known = self.map.epoch;
            let deltas = steps.decode().context("the steps are malformed")?;
            deltas.iter().filter(|it| it.epoch > known).try_for_each(|it| self.map.apply(it))?;
            self.signature = steps.signature;
        }
        Ok(())
    }

    fn send(
        &mut self,
        index: usize,
        messages: impl IntoIterator<Item = Message>,
    ) -> anyhow::Result<()> {
        let mut frames = Vec::new();
        messages.into_iter().for_each(|it| _ = frame::encode(Format::NEWEST, it, &mut frames));
        self.members[index].link.send(&frames).or_else(|_| self.redial(index))
    }

    fn redial(&mut self, index: usize) -> anyhow::Result<()> {
        self.stage.tally().redialled += 1;
        let member = &mut self.members[index];
        member.link = dial(&self.poll, index, &member.keyring, member.monitor)?;
        Ok(())
    }
}

fn dial(
    poll: &Poll,
    index: usize,
    keyring: &Keyring,
    (monitor, address): (MonitorId, SocketAddr),
) -> anyhow::Result<Link> {
    let mut link = dial_and_wait(keyring, monitor.into(), address)?;
    poll.registry().register(&mut link.stream, Token(index), Interest::READABLE)?;
    Ok(link)
}
