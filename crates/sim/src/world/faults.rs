//! Starting processes, and everything that can befall one or its disk.

use std::time::Duration;

use ballast_cast::Cast;
use ballast_gateway::Gateway;
use ballast_map::{ClusterId, DiskId, MonitorId, NodeId, Peer, Time};
use ballast_monitor::Stored;
use ballast_node::Node;
use ballast_store::testing::{Outage, SimDisk};
use ballast_store::{Contents, Label, OpenError, Store};

use super::clock::Clock;
use super::monitor::Monitor;
use super::process::{Input, Role};
use super::{Cluster, Cpu, DiskFault, Due, PREVIOUS_FORMAT, Program, Spec, seconds};
use crate::check;

/// A copy of everything that a node or monitor stores.
#[derive(Clone)]
pub enum Image {
    /// A node's disk.
    Node(SimDisk),
    /// A monitor's state.
    Monitor(Stored),
}

impl Cluster {
    /// Whether the process has been started and not killed. It may be paused.
    pub fn is_up(&self, peer: impl Into<Peer>) -> bool {
        self.processes[peer.into()].is_up()
    }

    /// Whether the process is up, and not paused.
    pub fn is_running(&self, peer: impl Into<Peer>) -> bool {
        let process = &self.processes[peer.into()];
        process.is_up() && !process.paused
    }

    /// Does nothing to a process that is up.
    pub fn start(&mut self, peer: impl Into<Peer>) {
        self.crew_of(peer).into_iter().for_each(|it| self.start_one(it));
    }

    fn start_one(&mut self, peer: Peer) {
        if self.is_up(peer) {
            return;
        }
        self.renumber_by_chance(peer);
        self.trace.note(self.now, format_args!("start {peer}"));
        let store = if let Peer::Node(id) = peer { Some(self.recover(id)) } else { None };
        let monitors = self.spec.monitors.max(self.monitors().count().exact::<u32>());
        let program = self.program_of(peer);
        let shared_clock = self.clock_of_other_lane(peer);
        let (spec, dice) = (&self.spec, &mut self.dice);
        let process = &mut self.processes[peer];
        let local = Time(0) + dice.up_to(seconds(1000)) * dice.below(2).exact::<u32>();
        (process.clock, process.powered) =
            (shared_clock.unwrap_or(Clock::new(self.now, local)), true);
        let marker = process.marker;
        match (&mut process.role, peer, store) {
            (Role::Node { machine, .. }, Peer::Node(id), Some(store)) => {
                let is_known = program == Program::This || store.format_in_use() <= PREVIOUS_FORMAT;
                assert!(is_known, "the previous release cannot open the disk of {peer}");
                let is_behind = marker.is_some_and(|it| store.mark_found() < it.mark);
                assert!(
                    !is_behind || self.ledger.is_excused(id),
                    "a good disk is behind its marker"
                );
                let config = process.seat.apply_to(spec.node_config(id, monitors, dice));
                let reaches = process.reaches.values().copied().collect();
                let clock_began = spec.date + (self.now - Time(0)) - (local - Time(0));
                let config = ballast_node::Config { clock_began, marker, reaches, ..config };
                let node = machine.insert(Box::new(Node::new(config, store)));
                node.order_lag(self.ledger.ordered_to_lag.get(&id) == Some(&true));
            }
            (Role::Monitor { machine, stored, .. }, Peer::Monitor(id), _) => {
                let config = spec.monitor_config(id, monitors, dice);
                let config = ballast_monitor::Config { marker, ..config };
                *machine = Some(Monitor::new(program, config, stored.clone(), local));
            }
            (Role::Gateway { machine }, Peer::Gateway(id), _) => {
                let config = spec.gateway_config(id, monitors, dice);
                let config = ballast_gateway::Config { proofs: process.proofs.clone(), ..config };
                let machine = machine.insert(Box::new(Gateway::new(config)));
                if !process.mates.is_empty() {
                    machine.number_clients_as(id.lane, 2);
                }
            }
            _ => unreachable!("a process has the role of its peer"),
        }
        process.keep_marker();
        self.start_transport(peer);
        self.wake(peer, self.now);
        if let Peer::Node(id) = peer {
            check::recovered(self, id);
        }
    }

    /// The process runs this release from its next start on, which is now if it is up.
    pub fn install(&mut self, peer: Peer, program: Program) {
        self.trace.note(self.now, format_args!("install {program:?} on {peer}"));
        let was_up = self.is_up(peer);
        self.kill(peer);
        self.on_previous.remove(&peer);
        self.on_previous.extend((program == Program::Previous).then_some(peer));
        if was_up {
            self.start(peer);
        }
    }

    pub(super) fn program_of(&self, peer: Peer) -> Program {
        if self.on_previous.contains(&peer) { Program::Previous } else { Program::This }
    }

    /// The process dies. Its host closes its links, and its disk keeps what was in the cache.
    pub fn kill(&mut self, peer: impl Into<Peer>) {
        self.crew_of(peer).into_iter().for_each(|it| self.kill_one(it));
    }

    pub(super) fn kill_one(&mut self, peer: Peer) {
        if self.is_up(peer) {
            self.trace.note(self.now, format_args!("kill {peer}"));
            self.process(peer).keep_proofs();
            for other in self.stop(peer) {
                self.send_reset(other, peer);
            }
        }
    }

    /// The host falls silent and loses its marker, and its disk tears whatever was not durable.
    pub fn power_off(&mut self, peer: impl Into<Peer>) {
        self.crew_of(peer).into_iter().for_each(|it| self.power_off_one(it));
    }

    fn power_off_one(&mut self, peer: Peer) {
        self.trace.note(self.now, format_args!("power off {peer}"));
        if let Peer::Node(id) = peer {
            let seed = self.dice.any();
            self.disk_mut(id).contents.power_cut(seed);
        }
        self.stop(peer);
        self.lose_marker(peer);
        self.process(peer).powered = false;
    }

    /// Takes away the process's marker or proofs, as a reboot of its host does.
    pub fn lose_marker(&mut self, peer: impl Into<Peer>) {
        let process = self.process(peer);
        (process.marker, process.reaches, process.proofs) = Default::default();
    }

    /// Asks a node to hand over and stop, as SIGTERM does.
    pub fn terminate(&mut self, node: NodeId) {
        self.trace.note(self.now, format_args!("terminate node {node}"));
        self.process(node).leaving = self.is_up(node);
        self.give(node, Input::Leave);
    }

    /// Has a node record a clean stop, as it does after SIGTERM if nobody has relieved it.
    pub fn stop_cleanly(&mut self, node: NodeId) {
        self.trace.note(self.now, format_args!("stop node cleanly {node}"));
        self.give(node, Input::StopCleanly);
    }

    /// Its clock, links and disk go on.
    pub fn pause(&mut self, peer: impl Into<Peer>) {
        self.crew_of(peer).into_iter().for_each(|it| self.pause_one(it));
    }

    fn pause_one(&mut self, peer: Peer) {
        self.trace.note(self.now, format_args!("pause {peer}"));
        self.process(peer).paused = self.is_up(peer);
    }

    /// Lets a paused process go on.
    pub fn resume(&mut self, peer: impl Into<Peer>) {
        self.crew_of(peer).into_iter().for_each(|it| self.resume_one(it));
    }

    fn resume_one(&mut self, peer: Peer) {
        if std::mem::take(&mut self.process(peer).paused) {
            self.trace.note(self.now, format_args!("resume {peer}"));
            self.wake(peer, self.now);
        }
    }

    /// Until it restarts, its clock gains this many parts in a million.
    pub fn drift(&mut self, peer: impl Into<Peer>, parts: i32) {
        let (peer, now) = (peer.into(), self.now);
        self.trace.note(now, format_args!("the clock of {peer} gains {parts} parts in a million"));
        for peer in self.crew_of(peer) {
            self.process(peer).clock.drift(now, parts);
            self.wake(peer, now);
        }
    }

    /// Until it restarts, the monitor's wall clock is this far ahead.
    pub fn step_wall_clock(&mut self, monitor: MonitorId, ahead: Duration) {
        self.trace.note(self.now, format_args!("the wall clock of {monitor} is {ahead:?} ahead"));
        if let Role::Monitor { machine: Some(machine), .. } = &mut self.process(monitor).role {
            machine.handle_wall_clock(ahead.as_secs() * 1000);
        }
    }

    /// The process's processor, which can be made slower.
    pub fn cpu(&mut self, peer: impl Into<Peer>) -> &mut Cpu {
        &mut self.process(peer).cpu
    }

    /// Replaces whatever ails the disk.
    pub fn afflict(&mut self, node: NodeId, disk_fault: Option<DiskFault>) {
        let (now, life) = (self.now, self.process(node).life);
        match disk_fault {
            Some(disk_fault) => {
                self.note(format_args!("the disk of node {node} is ill: {disk_fault:?}"))
            }
            None if self.disk(node).is_ill() => {
                self.note(format_args!("the disk of node {node} is cured"))
            }
            None => return,
        }
        for id in self.disk_mut(node).set_ailment(now, disk_fault) {
            self.agenda.add(now, Due::Io { node, life, id, fails: false });
        }
    }

    /// What a node's or monitor's disk would hold if the power failed now.
    pub fn image(&mut self, peer: impl Into<Peer>) -> Image {
        let seed = self.dice.any();
        match &self.process(peer).role {
            Role::Node { disk, .. } => {
                let mut contents = disk.contents.clone();
                contents.power_cut(seed);
                Image::Node(contents)
            }
            Role::Monitor { stored, .. } => Image::Monitor(stored.clone()),
            Role::Gateway { .. } => panic!("a gateway stores nothing"),
        }
    }

    /// Kills the process and swaps its disk for an old image, or for an empty disk.
    pub fn replace_disk(&mut self, peer: impl Into<Peer>, image: Option<Image>) {
        let peer = peer.into();
        self.kill(peer);
        let age = if image.is_some() { "an old" } else { "an empty" };
        self.trace.note(self.now, format_args!("{peer} gets {age} disk"));
        self.ledger.excuse(peer);
        let blank = SimDisk::with_sectors(self.spec.disk_bytes, self.spec.sector_size);
        match (&mut self.process(peer).role, image) {
            (Role::Node { disk, .. }, Some(Image::Node(old))) => disk.contents = old,
            (Role::Node { disk, .. }, None) => disk.contents = blank,
            (Role::Monitor { stored, .. }, Some(Image::Monitor(old))) => *stored = old,
            (Role::Monitor { stored, .. }, None) => *stored = Stored::default(),
            _ => panic!("that is not a disk for {peer}"),
        }
    }

    /// Starts the node again on an empty disk of another size than the rest.
    pub fn refit(&mut self, node: NodeId, disk_bytes: u64) {
        let store = ballast_store::Config::for_disk(disk_bytes);
        let usual = self.spec.clone();
        self.spec = Spec { disk_bytes, store, ..usual.clone() };
        self.replace_disk(node, None);
        self.start(node);
        self.spec = usual;
    }

    /// A node's disk, to be damaged. The checkers then excuse what it lacks, but no hidden damage.
    pub fn tamper(&mut self, node: NodeId) -> &mut SimDisk {
        self.ledger.excuse(node.into());
        &mut self.disk_mut(node).contents
    }

    /// Returns those who had a link to it.
    fn stop(&mut self, peer: Peer) -> Vec<Peer> {
        let dice = &mut self.dice;
        let process = &mut self.processes[peer];
        process.life += 1;
        (process.paused, process.leaving) = (false, false);
        process.inbox.clear();
        process.transport = None;
        match &mut process.role {
            Role::Node { machine, disk } => {
                *machine = None;
                disk.contents.kill(|_| dice.chance(0.5));
                disk.forget();
            }
            Role::Monitor { machine, stored, saving, .. } => {
                *machine = None;
                saving
                    .take()
                    .filter(|_| dice.chance(0.5))
                    .into_iter()
                    .for_each(|it| stored.apply(it));
            }
            Role::Gateway { machine } => *machine = None,
        }
        if let Peer::Gateway(id) = peer {
            self.drop_guests(id);
        }
        self.network.close(peer)
    }

    /// A disk that was damaged past opening is replaced, as an operator would.
    pub(super) fn recover(&mut self, node: NodeId) -> Store {
        self.open_store(node).unwrap_or_else(|error| {
            assert!(self.ledger.is_excused(node), "node {node} cannot open its disk: {error}");
            self.replace_disk(node, None);
            self.open_store(node).expect("an empty disk opens")
        })
    }

    fn open_store(&mut self, node: NodeId) -> Result<Store, OpenError> {
        let label = Label { cluster: ClusterId(1), node, disk: DiskId(self.dice.any()) };
        let config = self.spec.store.clone();
        let device = &mut self.disk_mut(node).contents;
        if Store::inspect(device)? == Contents::Blank {
            Store::format(device, label, &config)?;
        }
        // Every opening has some reads go wrong, which must make no difference.
        device.set_outage(Some(Outage::draw(label.disk.0)));
        let store = Store::open(device, &config);
        device.set_outage(None);
        store
    }
}
