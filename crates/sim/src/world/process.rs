//! One process's turn, as the real reactor takes it: inputs, [`Machine::advance`], outputs.

use std::collections::BTreeMap;

use ballast_cast::Cast;
use ballast_gateway::Gateway;
use ballast_map::{GroupId, MonitorId, NodeId, Peer, Time};
use ballast_monitor::admin::{Key, Request};
use ballast_monitor::{Save, Stored};
use ballast_node::Node;
use ballast_store::device::{IoId, IoResult};
use ballast_store::testing::SimDisk;
use ballast_wire::old_disks::{KeptProofs, Reach};
use ballast_wire::{Backlog, Machine, Marker, Message};

use super::clock::Clock;
use super::datagrams::{Packet, Transport};
use super::monitor::Monitor;
use super::{Cluster, Cpu, Disk, DiskFault, Due, Seat, Spec};
use crate::{check, meter};

/// A machine that asks for this many turns in a row without waiting would burn a real core.
const MAX_IDLE_TURNS: u32 = 20_000;

pub(super) struct Process {
    pub role: Role,
    pub life: u64,
    /// The first since the monitors were last restored.
    pub restored_life: u64,
    pub seat: Seat,
    pub clock: Clock,
    pub cpu: Cpu,
    /// The other nodes of its crew.
    pub mates: Vec<Peer>,
    pub paused: bool,
    /// It has been asked to hand over and stop.
    pub leaving: bool,
    /// A dead process on a live host refuses connections. Without power there is only silence.
    pub powered: bool,
    /// In the host's memory, which outlives the process but not a power cut.
    pub marker: Option<Marker>,
    /// What a node keeps beside it.
    pub reaches: BTreeMap<(u8, GroupId), Reach>,
    /// The same, of a gateway. It is brought up to date as the process ends.
    pub proofs: KeptProofs,
    pub inbox: Vec<Input>,
    pub transport: Option<Box<Transport>>,
    next_turn: Time,
    pub busy_until: Time,
    cpu_time: std::time::Duration,
    idle_turns: u32,
}

/// The machine is missing while the process is down. Its disk stays.
pub(super) enum Role {
    Node {
        machine: Option<Box<Node>>,
        disk: Box<Disk>,
    },
    Monitor {
        machine: Option<Monitor>,
        stored: Stored,
        saving: Option<Save>,
        health: Box<SaveHealth>,
    },
    Gateway {
        machine: Option<Box<Gateway>>,
    },
}

/// What ails a monitor's disk.
#[derive(Default)]
pub(super) struct SaveHealth {
    /// With its onset.
    disk_fault: Option<(DiskFault, Time)>,
    /// The life whose save is waiting for a cure.
    hung: Option<u64>,
}

pub(super) enum Input {
    Message(Peer, Message),
    Packet(Packet),
    Disconnect(Peer),
    Io(IoId, IoResult),
    Saved,
    Admin(Key, Request),
    Lag(NodeId, bool),
    HoldFront(usize, std::time::Duration),
    Leave,
    StopCleanly,
}

impl Process {
    pub fn new(peer: Peer, spec: &Spec) -> Self {
        let role = match peer {
            Peer::Node(_) => {
                let disk = Box::new(Disk::new(
                    SimDisk::with_sectors(spec.disk_bytes, spec.sector_size),
                    spec.disk,
                ));
                Role::Node { machine: None, disk }
            }
            Peer::Monitor(_) => Role::Monitor {
                machine: None,
                stored: Stored::default(),
                saving: None,
                health: Box::default(),
            },
            Peer::Gateway(_) => Role::Gateway { machine: None },
        };
        Self {
            role,
            life: 0,
            restored_life: 0,
            seat: Seat::of(peer),
            clock: Clock::new(Time(0), Time(0)),
            cpu: spec.cpu,
            mates: Vec::new(),
            paused: false,
            leaving: false,
            powered: true,
            marker: None,
            reaches: BTreeMap::new(),
            proofs: KeptProofs::default(),
            inbox: Vec::new(),
            transport: None,
            next_turn: Time::NEVER,
            busy_until: Time(0),
            cpu_time: Default::default(),
            idle_turns: 0,
        }
    }

    pub fn keep_marker(&mut self) {
        self.marker = match &self.role {
            Role::Node { machine, .. } => machine.as_deref().map(Node::marker),
            Role::Monitor { machine, .. } => machine.as_ref().map(Monitor::marker),
            Role::Gateway { .. } => None,
        };
    }

    fn keep_reaches(&mut self) {
        if let Role::Node { machine: Some(node), .. } = &mut self.role {
            if node.poll_reaches_outdated() {
                self.reaches.clear();
            }
            let news = std::iter::from_fn(|| node.poll_reach());
            self.reaches.extend(news.map(|it| ((it.group_bits, it.group), it)));
        }
    }

    pub fn keep_proofs(&mut self) {
        if let Role::Gateway { machine: Some(gateway) } = &self.role
            && let Some(proofs) = gateway.kept_proofs()
        {
            self.proofs = proofs;
        }
    }

    pub fn is_up(&self) -> bool {
        match &self.role {
            Role::Node { machine, .. } => machine.is_some(),
            Role::Monitor { machine, .. } => machine.is_some(),
            Role::Gateway { machine } => machine.is_some(),
        }
    }
}

impl Role {
    pub fn machine(&mut self) -> Option<&mut dyn Machine> {
        match self {
            Self::Node { machine, .. } => Some(machine.as_deref_mut()?),
            Self::Monitor { machine, .. } => Some(machine.as_mut()?.machine()),
            Self::Gateway { machine } => Some(machine.as_deref_mut()?),
        }
    }

    fn handle(&mut self, now: Time, input: Input) -> Option<()> {
        match (self, input) {
            (role, Input::Message(from, message)) => {
                role.machine()?.handle_message(now, from, message);
            }
            (role, Input::Disconnect(peer)) => role.machine()?.handle_disconnect(now, peer),
            (Self::Node { machine, .. }, Input::Io(id, result)) => {
                machine.as_mut()?.handle_io(now, id, result);
            }
            (Self::Node { machine, .. }, Input::Lag(_, is_lagging)) => {
                machine.as_mut()?.order_lag(is_lagging)
            }
            (Self::Node { machine, .. }, Input::Leave) => machine.as_mut()?.leave(now),
            (Self::Node { machine, .. }, Input::StopCleanly) => machine.as_mut()?.stop_cleanly(),
            (Self::Monitor { machine, .. }, Input::Saved) => machine.as_mut()?.handle_saved(now),
            (Self::Monitor { machine, .. }, Input::Admin(key, request)) => {
                machine.as_mut()?.handle_admin(now, key, request);
            }
            (Self::Monitor { machine, .. }, Input::Lag(node, is_lagging)) => {
                machine.as_mut()?.order_lag(node, is_lagging);
            }
            (Self::Monitor { machine, .. }, Input::HoldFront(front, time)) => {
                machine.as_mut()?.hold_front(front, now + time);
            }
            _ => unreachable!("each input goes to a role that takes it"),
        }
        Some(())
    }
}

impl Cluster {
    pub(super) fn give(&mut self, peer: impl Into<Peer>, input: Input) {
        let peer = peer.into();
        let process = self.process(peer);
        if process.is_up() {
            process.inbox.push(input);
            if process.inbox.len() == 1 {
                self.wake(peer, self.now);
            }
        }
    }

    /// Gives the process a turn soon after `time`, unless it has an earlier one.
    pub(super) fn wake(&mut self, peer: Peer, time: Time) {
        let process = &mut self.processes[peer];
        if time >= process.next_turn {
            return;
        }
        let turn =
            time.max(self.now).max(process.busy_until) + process.cpu.wake.draw(&mut self.dice);
        if turn < process.next_turn {
            process.next_turn = turn;
            self.agenda.add(turn, Due::Turn(peer));
        }
    }

    pub(super) fn take_turn(&mut self, peer: Peer) {
        let process = &mut self.processes[peer];
        if process.next_turn != self.now {
            return;
        }
        process.next_turn = Time::NEVER;
        if process.paused || !process.is_up() {
            return;
        }
        if self.now < process.busy_until && !process.mates.is_empty() {
            // The thread is awake, and comes to it next.
            process.next_turn = process.busy_until;
            return self.agenda.add(process.next_turn, Due::Turn(peer));
        }
        self.trace.turn(self.now, peer);
        let local = process.clock.read(self.now);
        let inputs = process.inbox.len().exact::<u32>();
        process.busy_until = self.now + process.cpu.each_input * inputs;
        if let Role::Monitor { machine: Some(monitor), .. } = &mut process.role {
            monitor.handle_cpu_time(process.cpu_time);
        }
        process.cpu_time += process.cpu.each_input * inputs;
        if let Role::Node { machine: Some(node), .. } = &mut process.role {
            node.handle_cpu_time(process.cpu_time);
        }
        self.occupy_mates(peer);
        self.open_inbox(peer, local);
        let (process, network, now) = (&mut self.processes[peer], &self.network, self.now);
        let mut backlog_of = |to| {
            network
                .backlog(now, peer, to)
                .map(|bytes| Backlog { bytes, is_held_by_receiver: false })
        };
        meter::count_turn(peer, inputs);
        meter::charge(peer, || {
            for input in process.inbox.drain(..) {
                process.role.handle(local, input);
            }
            process.keep_marker();
            let machine = process.role.machine().expect("it is up");
            machine.review_links(local, &mut backlog_of);
            machine.advance(local);
            process.keep_reaches();
        });
        match peer {
            Peer::Node(id) => self.start_io(id, local),
            Peer::Monitor(id) => self.serve_monitor(id, local),
            Peer::Gateway(id) => self.serve_guests(id),
        }
        self.transmit(peer, local);
        self.end_turn(peer, local, inputs);
    }

    fn end_turn(&mut self, peer: Peer, local: Time, inputs: u32) {
        let process = self.process(peer);
        let timeout =
            meter::charge(peer, || process.role.machine().expect("it is up").poll_timeout());
        let timeout =
            process.transport.as_ref().map_or(timeout, |it| timeout.min(it.poll_timeout()));
        let is_idle = inputs == 0 && timeout <= local;
        process.idle_turns = if is_idle { process.idle_turns + 1 } else { 0 };
        assert!(process.idle_turns < MAX_IDLE_TURNS, "{peer} spins");
        let (due, leaving) = (process.clock.when(timeout), process.leaving);
        self.wake(peer, due);
        if let Peer::Node(id) = peer
            && let Some(node) = self.node(id)
            && (leaving && node.has_left() || node.rejection().is_some())
        {
            let reason = node.rejection().map_or("it has handed over".into(), |it| it.to_string());
            self.trace.note(self.now, format_args!("{peer} exits: {reason}"));
            self.kill_one(peer);
        }
    }

    fn start_io(&mut self, node: NodeId, local: Time) {
        let Process { role, life, .. } = &mut self.processes[node.into()];
        let Role::Node { machine: Some(machine), disk } = role else { return };
        while let Some(io) = meter::charge(node, || machine.poll_io(local)) {
            self.trace.io(self.now, node, &io);
            let id = io.id;
            if let Some(fate) = disk.submit(self.now, io, &mut self.dice) {
                self.agenda.add(fate.at, Due::Io { node, life: *life, id, fails: fate.fails });
            }
        }
        check::tails(node, machine.store());
    }

    pub(super) fn finish_io(&mut self, node: NodeId, life: u64, id: IoId, fails: bool) {
        if self.process(node).life == life {
            let disk = self.disk_mut(node);
            let result = if fails { disk.fail(id) } else { disk.complete(id) };
            self.give(node, Input::Io(id, result));
        }
    }

    /// Replaces whatever ails a monitor's disk. Only delays and hangs have an effect.
    pub fn afflict_monitor(&mut self, monitor: MonitorId, disk_fault: Option<DiskFault>) {
        let now = self.now;
        self.note(format_args!("the disk of monitor {monitor} has the fault {disk_fault:?}"));
        let Role::Monitor { health, .. } = &mut self.process(monitor).role else { return };
        health.disk_fault = disk_fault.map(|disk_fault| (disk_fault, now));
        if let Some(life) = health.hung.take() {
            self.agenda.add(now, Due::Saved { monitor, life });
        }
    }

    /// Has one of a monitor's fronts do nothing for so long, while its other threads go on.
    pub fn hold_front(&mut self, monitor: MonitorId, front: usize, time: std::time::Duration) {
        self.note(format_args!("hold front {front} of monitor {monitor} for {time:?}"));
        self.give(monitor, Input::HoldFront(front, time));
    }

    fn serve_monitor(&mut self, monitor: MonitorId, local: Time) {
        let Process { role, life, .. } = &mut self.processes[monitor.into()];
        let Role::Monitor { machine: Some(machine), saving, health, .. } = role else { return };
        machine.run_job(local);
        if let Some(save) = machine.poll_save(local) {
            assert!(saving.replace(save).is_none(), "one save at a time");
            let done = self.now + self.spec.save.draw(&mut self.dice);
            let saved = Due::Saved { monitor, life: *life };
            match health.disk_fault {
                Some((DiskFault::Hang, _)) => health.hung = Some(*life),
                Some((disk_fault, onset)) => {
                    let delay = disk_fault.delay(self.now - onset, false, &mut self.dice);
                    self.agenda.add(done + delay, saved);
                }
                None => self.agenda.add(done, saved),
            }
        }
        self.answers.extend(std::iter::from_fn(|| machine.poll_admin()));
        check::monitor_map(self, monitor);
    }

    pub(super) fn finish_save(&mut self, monitor: MonitorId, life: u64) {
        let process = self.process(monitor);
        if process.life == life
            && let Role::Monitor { stored, saving, .. } = &mut process.role
        {
            stored.apply(saving.take().expect("a save was under way"));
            self.give(monitor, Input::Saved);
        }
    }
}
