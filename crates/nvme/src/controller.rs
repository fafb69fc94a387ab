//! The admin queue's commands.

use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Connect;
use crate::command::{Capsule, Entry, Reply, Status, Ticket};
use crate::discovery::DiscoveryLog;
use crate::fields::{Fields, FieldsMut};
use crate::identify::{self, NAMESPACE, Namespace, VERSION};
use crate::queue::MAX_DEPTH;

/// The most I/O queues of one controller. They are all served by one thread.
pub const MAX_QUEUES: u16 = 8;
/// Every controller has this number, so Linux refuses a second path to a volume. It would fail over
/// to that path without a word to the first, whose writes could then land late.
pub(crate) const CONTROLLER_ID: u16 = 1;
/// The bit, in several places, that stands for notices of a changed namespace.
pub(crate) const NAMESPACE_NOTICES: u32 = 1 << 8;

const SET_PROPERTY: u8 = 0x00;
const GET_PROPERTY: u8 = 0x04;

mod opcode {
    pub const GET_LOG: u8 = 0x02;
    pub const IDENTIFY: u8 = 0x06;
    pub const ABORT: u8 = 0x08;
    pub const SET_FEATURE: u8 = 0x09;
    pub const GET_FEATURE: u8 = 0x0a;
    pub const AWAIT_EVENT: u8 = 0x0c;
    pub const KEEP_ALIVE: u8 = 0x18;
}

mod property {
    pub const CAPABILITIES: u32 = 0x00;
    pub const VERSION: u32 = 0x08;
    pub const CONFIGURATION: u32 = 0x14;
    pub const STATUS: u32 = 0x1c;
}

mod feature {
    pub const QUEUES: u8 = 0x07;
    pub const EVENTS: u8 = 0x0b;
    pub const KEEP_ALIVE: u8 = 0x0f;
}

mod log {
    pub const ERRORS: u8 = 0x01;
    pub const HEALTH: u8 = 0x02;
    pub const FIRMWARE: u8 = 0x03;
    pub const CHANGED_NAMESPACES: u8 = 0x04;
    pub const DISCOVERY: u8 = 0x70;
    /// A vendor's own, and empty. A host reads it to acknowledge a ping.
    pub const PINGS: u8 = 0xc0;
}

/// One host's use of one volume, or of discovery, for as long as its admin queue is connected.
#[derive(Serialize, Deserialize)]
pub struct Controller {
    subsystem: String,
    /// Nothing for discovery.
    namespace: Option<Namespace>,
    #[serde(skip)]
    discovery: DiscoveryLog,
    configuration: u32,
    keep_alive: Duration,
    wanted_events: u32,
    /// The command whose answer is to be the next event.
    listener: Option<Ticket>,
    /// There has been such a command.
    #[serde(default)]
    has_listened: bool,
    /// The host has sent a keep-alive.
    #[serde(default)]
    has_kept_alive: bool,
    /// The host has yet to be told of a resize.
    is_resized: bool,
    /// It has yet to read of one in the log of changed namespaces.
    #[serde(default)]
    has_unread_change: bool,
}

impl Controller {
    /// Without a namespace, it is for discovery.
    pub fn new(connect: &Connect, namespace: Option<Namespace>) -> Self {
        Self {
            subsystem: connect.subsystem.clone(),
            namespace,
            discovery: DiscoveryLog::default(),
            configuration: 0,
            keep_alive: connect.keep_alive,
            wanted_events: 0,
            listener: None,
            has_listened: false,
            has_kept_alive: false,
            is_resized: false,
            has_unread_change: false,
        }
    }

    /// Whether it may have I/O queues: the host has enabled it, and has not shut it down.
    pub fn is_ready(&self) -> bool {
        self.is_enabled() && !self.is_shut_down()
    }

    /// How long the host has promised to be silent at most, if it has.
    pub fn keep_alive(&self) -> Option<Duration> {
        Some(self.keep_alive).filter(|it| !it.is_zero())
    }

    /// Whether the host has begun to send keep-alives.
    pub fn has_kept_alive(&self) -> bool {
        self.has_kept_alive
    }

    /// Notes the volume's size, which the host is told of if it has changed.
    pub fn resize(&mut self, size: u64) {
        if let Some(namespace) = self.namespace.as_mut().filter(|it| it.size != size) {
            (namespace.size, self.is_resized, self.has_unread_change) = (size, true, true);
        }
    }

    /// Whether this command begins to read the discovery log, which should first be brought up to
    /// date by [`Self::set_volumes`].
    pub fn wants_volumes(&self, Capsule { entry, .. }: &Capsule) -> bool {
        let is_start = entry.opcode() == opcode::GET_LOG && log_of(entry) == (log::DISCOVERY, 0);
        is_start && self.namespace.is_none()
    }

    /// The volumes that the host may connect to, at `address`.
    pub fn set_volumes<'a>(&mut self, address: SocketAddr, names: impl Iterator<Item = &'a str>) {
        self.discovery.update(address, names);
    }

    /// The answer to an earlier command that has waited for an event.
    pub fn poll_event(&mut self) -> Option<(Ticket, Reply)> {
        const NOTICE: u32 = 2;
        let is_due = self.is_resized && self.wanted_events & NAMESPACE_NOTICES != 0;
        let listener = self.listener.take_if(|_| is_due)?;
        self.is_resized = false;
        Some((listener, Reply::value(NOTICE | u32::from(log::CHANGED_NAMESPACES) << 16)))
    }

    /// Whether a command waits for an event. The host may have only one such at a time.
    pub fn is_listening(&self) -> bool {
        self.listener.is_some()
    }

    /// Whether one ever has, or the host has chosen events and so is about to send one.
    pub fn takes_events(&self) -> bool {
        self.has_listened || self.wanted_events != 0
    }

    /// Answers that command with an event that means nothing, so that a live host sends another.
    /// Linux never reads a vendor's log, so the next ping does not wait for that.
    pub fn ping(&mut self) -> Option<(Ticket, Reply)> {
        const VENDOR_SPECIFIC: u32 = 7;
        Some((self.listener.take()?, Reply::value(VENDOR_SPECIFIC | u32::from(log::PINGS) << 16)))
    }

    /// Answers a command, unless it is one that waits for an event.
    pub fn handle(&mut self, capsule: &Capsule) -> Option<Result<Reply, Status>> {
        let entry = &capsule.entry;
        Some(match (entry.fabrics_type(), entry.opcode()) {
            (Some(GET_PROPERTY), _) => self.property(entry.dword(11)).map(Reply::value),
            (Some(SET_PROPERTY), _) if entry.dword(11) == property::CONFIGURATION => {
                self.configuration = entry.dword(12);
                self.listener.take_if(|_| self.configuration & 1 == 0);
                Ok(Reply::default())
            }
            (Some(_), _) => Err(Status::InvalidField),
            _ if !self.is_enabled() => Err(Status::OutOfSequence),
            (_, opcode::IDENTIFY) => {
                identify::page(entry, &self.subsystem, self.namespace.as_ref())
                    .map(|page| capsule.reply_with(page))
            }
            (_, opcode::GET_LOG) => self.log(capsule),
            (_, opcode::SET_FEATURE) => self.set_feature(entry.0[40], entry.dword(11)),
            (_, opcode::GET_FEATURE) => self.feature(entry.0[40]).map(Reply::value),
            (_, opcode::KEEP_ALIVE) => {
                self.has_kept_alive = true;
                Ok(Reply::default())
            }
            // A command is never aborted, which this value says.
            (_, opcode::ABORT) => Ok(Reply::value(1u32)),
            (_, opcode::AWAIT_EVENT) if self.listener.is_some() => Err(Status::EventLimit),
            (_, opcode::AWAIT_EVENT) => {
                (self.listener, self.has_listened) = (Some(capsule.ticket()), true);
                return None;
            }
            _ => Err(Status::InvalidOpcode),
        })
    }

    fn is_enabled(&self) -> bool {
        self.configuration & 1 != 0
    }

    /// Whether its host has said that it is done with it.
    pub fn is_shut_down(&self) -> bool {
        self.configuration & 0b11 << 14 != 0
    }

    fn property(&self, offset: u32) -> Result<u64, Status> {
        const CONTIGUOUS_QUEUES: u64 = 1 << 16;
        const READY_WITHIN_15_SECONDS: u64 = 30 << 24;
        const BLOCK_COMMANDS: u64 = 1 << 37;
        const SHUTDOWN_COMPLETE: u64 = 0b10 << 2;
        match offset {
            property::CAPABILITIES => Ok(u64::from(MAX_DEPTH - 1)
                | CONTIGUOUS_QUEUES
                | READY_WITHIN_15_SECONDS
                | BLOCK_COMMANDS),
            property::VERSION => Ok(VERSION.into()),
            property::CONFIGURATION => Ok(self.configuration.into()),
            property::STATUS => {
                let shutdown = if self.is_shut_down() { SHUTDOWN_COMPLETE } else { 0 };
                Ok(u64::from(self.is_enabled()) | shutdown)
            }
            _ => Err(Status::InvalidField),
        }
    }

    fn feature(&self, number: u8) -> Result<u32, Status> {
        match number {
            // Submission and completion queues, each counted from zero.
            feature::QUEUES => Ok(u32::from(MAX_QUEUES - 1) * 0x1_0001),
            feature::EVENTS => Ok(self.wanted_events),
            feature::KEEP_ALIVE => Ok(self.keep_alive.as_millis().try_into().unwrap_or(u32::MAX)),
            _ => Err(Status::InvalidField),
        }
    }

    fn set_feature(&mut self, number: u8, value: u32) -> Result<Reply, Status> {
        match number {
            feature::EVENTS => self.wanted_events = value,
            feature::KEEP_ALIVE => self.keep_alive = Duration::from_millis(value.into()),
            _ => {}
        }
        self.feature(number).map(Reply::value)
    }

    fn log(&mut self, capsule: &Capsule) -> Result<Reply, Status> {
        const RETAIN_EVENT: u32 = 1 << 15;
        let (number, offset) = log_of(&capsule.entry);
        let mut page = vec![0; 512];
        match (number, &self.namespace) {
            (log::DISCOVERY, None) => return Ok(capsule.reply_with(self.discovery.read(offset)?)),
            _ if offset != 0 => return Err(Status::InvalidField),
            (log::ERRORS | log::FIRMWARE | log::PINGS, Some(_)) => {}
            // All of the spare capacity is left.
            (log::HEALTH, Some(_)) => page.set(3, [100]),
            (log::CHANGED_NAMESPACES, Some(_)) => {
                if self.has_unread_change {
                    page.set(0, NAMESPACE.to_le_bytes());
                }
                self.has_unread_change &= capsule.entry.dword(10) & RETAIN_EVENT != 0;
            }
            _ => return Err(Status::InvalidField),
        }
        Ok(capsule.reply_with(page))
    }
}

/// Which log a command reads, and from which byte.
fn log_of(entry: &Entry) -> (u8, u64) {
    (entry.0[40], entry.0.u64_at(48))
}
