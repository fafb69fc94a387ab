//! One running instance of a VM. Like QEMU, it reconnects for ever, whatever it is told.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_gateway::{Answer, ClientId, Command, CommandError, Event, Opener, Segment};
use ballast_history::Stamp;
use ballast_map::{CHUNK_SIZE, GatewayId, Time};
use ballast_wire::control::{AttachError, Tenure, Writer};
use ballast_wire::origin::{Origin, Origins};

use crate::check::{CHUNK_SECTORS, SECTOR_SIZE, VmNumber, Writers, fill, stamps};
use crate::world::{Call, Cluster, Dice, millis, seconds};

/// It uses the first sector of so many chunks.
pub const BLOCKS: u64 = 2;
/// The tag of a request for block status.
const MAP: u64 = u64::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Bare,
    Token,
    /// It uses the bare name, and libvirt's hook speaks for it.
    Domain,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    Running,
    /// It keeps its connection, and sends nothing new.
    Halted,
    /// It is a tool, or a migration's target that looks at the disk before it has the guest.
    Reading,
    /// It is a migration's target, and its source copies the disk to it.
    Mirroring,
    Ended,
}

#[derive(Clone, Copy)]
pub struct Link {
    pub call: Call,
    client: ClientId,
    pub is_open: bool,
    tenure: Option<Tenure>,
    /// The gateway has told it which blocks are holes, as a mirror asks before it copies.
    pub has_mapped: bool,
}

pub struct Vm {
    pub number: VmNumber,
    pub kind: Kind,
    pub gateway: GatewayId,
    pub export: String,
    pub origin: Origin,
    pub activity: Activity,
    pub link: Option<Link>,
    /// How long it takes to open its disk for the first time.
    pub start_up: Duration,
    /// It cannot reach its gateway until then.
    pub cut_off_until: Time,
    pub is_kept_away: bool,
    /// Of its writes, how many have been acknowledged, and how many refused.
    pub written: u64,
    pub denied: u64,
    /// How often its connection has been refused.
    pub refused: u64,
    /// How often it has broken its connection off.
    pub breaks: u64,
    pub has_been_served: bool,
    /// The lost clients that its gateway is to look into.
    pub met_bar: Option<Origins>,
    /// By block. A write has its stamp.
    outstanding: BTreeMap<u64, Option<Stamp>>,
    next_try: Time,
    next_request: Time,
}

impl Vm {
    pub fn new(number: VmNumber, kind: Kind, gateway: GatewayId, origin: Origin) -> Self {
        Self {
            number,
            kind,
            gateway,
            export: String::new(),
            is_kept_away: false,
            origin,
            activity: Activity::Ended,
            link: None,
            start_up: Duration::ZERO,
            cut_off_until: Time(0),
            written: 0,
            denied: 0,
            refused: 0,
            breaks: 0,
            has_been_served: false,
            met_bar: None,
            outstanding: BTreeMap::new(),
            next_try: Time(0),
            next_request: Time(0),
        }
    }

    pub fn is_alive(&self) -> bool {
        self.activity != Activity::Ended
    }

    pub fn is_open(&self) -> bool {
        self.link.is_some_and(|it| it.is_open)
    }

    pub fn is_idle(&self) -> bool {
        self.outstanding.is_empty()
    }

    fn is_away(&self, now: Time) -> bool {
        !self.is_alive() || now < self.cut_off_until || self.is_kept_away
    }

    pub fn act(&mut self, cluster: &mut Cluster, writers: &mut Writers, dice: &mut Dice) {
        let (now, id) = (cluster.now(), self.gateway);
        let is_away = self.is_away(now);
        match self.link {
            _ if !cluster.is_running(id) => {}
            Some(Link { client, .. }) if is_away => {
                // Only on its own machine can the gateway tell an end from a broken connection.
                if !self.is_alive() && self.origin.boot.is_some() {
                    cluster.call(id, |machine, now| machine.leave(now, client));
                } else {
                    cluster.call(id, |machine, now| machine.close(now, client));
                }
                self.breaks += 1;
                self.lose_link(cluster, dice);
            }
            None if !is_away && now >= self.next_try => self.dial(cluster, Opener::Newcomer),
            Some(Link { client, is_open: true, .. })
                if now >= self.next_request && self.activity != Activity::Halted =>
            {
                let longest = dice.pick(&[millis(10), millis(10), millis(100), seconds(1)]);
                self.next_request = now + dice.up_to(longest);
                self.request(cluster, writers, client, dice);
            }
            _ => {}
        }
    }

    fn dial(&mut self, cluster: &mut Cluster, opener: Opener) {
        let (call, client) = cluster.dial(self.gateway, |machine, now| {
            machine.open_from(now, &self.export, opener, self.origin)
        });
        self.link = Some(Link { call, client, is_open: false, tenure: None, has_mapped: false });
    }

    /// Its gateway has been reloaded. Returns what it resumes, if it has kept its connection.
    pub fn resume_on(&mut self, cluster: &mut Cluster, lane: GatewayId) -> Option<Tenure> {
        self.gateway = lane;
        let tenure = self.link.take()?.tenure.filter(|_| self.is_idle());
        self.outstanding.clear();
        self.dial(cluster, Opener::Resumed(tenure?));
        tenure
    }

    pub fn ask_for_map(&mut self, cluster: &mut Cluster) {
        self.link.iter_mut().for_each(|it| it.has_mapped = false);
        if let Some(link) = self.link.filter(|it| it.is_open && cluster.is_running(self.gateway)) {
            let status = Command::Status { offset: 0, len: CHUNK_SIZE };
            cluster
                .call(self.gateway, |machine, now| machine.submit(now, link.client, MAP, status));
        }
    }

    pub fn hear(
        &mut self,
        cluster: &mut Cluster,
        writers: &mut Writers,
        dice: &mut Dice,
        event: Event,
    ) -> Option<Event> {
        let (number, link) = (self.number, self.link.as_mut().expect("the event is for it"));
        match event {
            Event::Opened { result: Ok(opened), .. } => {
                link.tenure = Some(opened.tenure);
                (link.is_open, self.has_been_served) = (true, true);
                cluster.note(format_args!("VM {number} is served"));
            }
            Event::Opened { result: Err(error), .. } => {
                cluster.note(format_args!("VM {number} is refused: {error:?}"));
                if let AttachError::Barred(lost) = error {
                    self.met_bar = Some(lost);
                }
                self.refused += 1;
                self.lose_link(cluster, dice);
            }
            Event::Dropped { .. } => self.lose_link(cluster, dice),
            Event::Completed { tag: MAP, .. } => link.has_mapped = true,
            Event::Completed { tag, result, .. } => self.finish(cluster, writers, tag, result),
            Event::TakingOver { .. } | Event::Doubted { .. }
                if !cluster.is_running(self.gateway) =>
            {
                return Some(event);
            }
            // As a daemon's probe would find. One that is away is about to lose its connection.
            Event::Doubted { client } if !self.is_away(cluster.now()) => {
                cluster.note(format_args!("VM {number} shows that it is alive"));
                cluster.call(self.gateway, |machine, now| machine.note_alive(now, client));
            }
            Event::TakingOver { client } => {
                let writer = match (self.kind, self.activity) {
                    (Kind::Domain, Activity::Running) => Writer::Guest,
                    (Kind::Domain, _) => Writer::Mirror,
                    _ => Writer::Unknown,
                };
                cluster.call(self.gateway, |machine, now| machine.name_writer(now, client, writer));
            }
            _ => {}
        }
        None
    }

    /// A guest writes only once it has read all its blocks.
    fn request(&mut self, cluster: &mut Cluster, all: &mut Writers, to: ClientId, dice: &mut Dice) {
        let (vm, block) = (self.number, dice.among(0..=BLOCKS - 1));
        if self.outstanding.contains_key(&block) {
            return;
        }
        let has_booted = (0..BLOCKS).all(|it| all.has_seen(vm, it));
        let is_write = match self.activity {
            Activity::Running => has_booted && dice.chance(0.6),
            other => other == Activity::Mirroring,
        };
        let stamp = is_write.then(|| all.begin_write(vm, block));
        let (offset, sector) = (block * CHUNK_SIZE, block * CHUNK_SECTORS);
        let command = match stamp {
            Some(stamp) => Command::Write { offset, data: fill(stamp, sector..sector + 1) },
            None => Command::Read { offset, len: SECTOR_SIZE.exact() },
        };
        cluster.note(format_args!("VM {vm} sends {stamp:?} for block {block}"));
        self.outstanding.insert(block, stamp);
        cluster.call(self.gateway, |machine, now| machine.submit(now, to, block, command));
    }

    fn finish(
        &mut self,
        cluster: &mut Cluster,
        writers: &mut Writers,
        block: u64,
        result: Result<Answer, CommandError>,
    ) {
        let (vm, stamp) = (self.number, self.outstanding.remove(&block).expect("it was sent"));
        match (stamp, result) {
            (Some(stamp), Ok(_)) => {
                cluster.note(format_args!("VM {vm} has written #{}", stamp.0));
                self.written += 1;
                writers.note_written(stamp);
            }
            (None, Ok(Answer::Read(segments))) => {
                let seen = match &segments[..] {
                    [Segment::Data(data)] => stamps(block * CHUNK_SECTORS, data).next(),
                    [Segment::Hole(_)] => Some(Stamp::ZEROES),
                    _ => None,
                };
                cluster.note(format_args!("VM {vm} has read {seen:?} in block {block}"));
                writers.note_read(vm, block, seen.expect("a sector is one segment"));
            }
            (_, Err(CommandError::Denied)) => {
                cluster.note(format_args!("VM {vm} is denied {stamp:?}"));
                self.denied += 1;
            }
            (_, other) => panic!("an error reached a guest: VM {vm} got {other:?}"),
        }
    }

    fn lose_link(&mut self, cluster: &mut Cluster, dice: &mut Dice) {
        cluster.note(format_args!("VM {} has no connection", self.number));
        self.link = None;
        self.outstanding.clear();
        self.next_try = cluster.now() + dice.any_scale(millis(2), millis(512));
    }
}
