//! What a front end says over the control socket, and what it is told.

use std::io::{self, ErrorKind::UnexpectedEof};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;

use ballast_cast::Cast;
use bytes::{Buf, TryGetError};

use crate::block;
use crate::claim::Holder;
use crate::device::{Device, Watch};
use crate::memory::{MAX_REGIONS, Region};
use crate::message::{self, IS_REPLY, Message, VERSION, kind};
use crate::queue::Queue;
use crate::quota::{OverQuota, Usage};
use crate::ring::MAX_RING_SIZE;

/// A queue's number is one byte in some messages. QEMU asks for one queue for each processor.
const MAX_QUEUES: u16 = 256;
const MAX_CONFIGURATION_BYTES: usize = 256;
/// For a device's sockets, and for descriptors that are being replaced.
const SPARE_FILES: u64 = 16;

pub mod feature {
    pub const LOG_DIRTY: u64 = 1 << 26;
    pub const INDIRECT: u64 = 1 << 28;
    pub const NOTIFY_BY_INDEX: u64 = 1 << 29;
    pub const PROTOCOL: u64 = 1 << 30;
    pub const MODERN: u64 = 1 << 32;
    pub const ALL: u64 = LOG_DIRTY | INDIRECT | NOTIFY_BY_INDEX | PROTOCOL | MODERN;
}

const PROTOCOL_FEATURES: u64 = {
    let (queues, shared_log, reply_ack, back_channel) = (1 << 0, 1 << 1, 1 << 3, 1 << 5);
    let configuration = 1 << 9;
    queues | shared_log | reply_ack | back_channel | configuration
};
const MEMORY_SLOTS: u64 = 1 << 15;

/// Whether QEMU may share memory one region at a time, which it needs for more than eight.
///
/// It then sends only what has changed. But if the gateway restarts while a guest is paused, QEMU 7.2
/// takes the new one for the old, and sends none. Without slots it sends all whenever the guest resumes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Slots {
    /// To every front end.
    Offered,
    /// From QEMU, which asks for the protocol's features before `SET_OWNER`. libblkio asks after it, and needs slots.
    Withheld,
}

/// The connection must be closed.
#[derive(Debug, thiserror::Error)]
pub enum ControlError {
    /// The socket failed, or memory could not be mapped.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// A message lacks some of its fields.
    #[error("a vhost-user message is cut short")]
    Short(#[from] TryGetError),
    /// A message is of this unknown type.
    #[error("vhost-user message {0} is not supported")]
    Unsupported(u32),
    /// A message came without the descriptor that it must carry.
    #[error("a vhost-user message has no descriptor: is the guest's memory shared?")]
    NoFile,
    /// A message asks for this, which cannot be done.
    #[error("the front end has asked for {0}")]
    Invalid(&'static str),
    /// The front end has shared too much.
    #[error(transparent)]
    OverQuota(#[from] OverQuota),
    /// What was under way is done again when the front end reconnects.
    #[error("the guest's memory has faulted: its file has shrunk, or its file system is full")]
    MemoryLost,
    /// A keeper's front end cannot be served. The gateway's log says why.
    #[error("the gateway has refused the front end")]
    Refused,
}

use ControlError::{Invalid, NoFile};

pub(crate) enum Reply {
    /// An acknowledgement, if the front end asked for one.
    Done,
    Body(Vec<u8>),
    /// When the queue has drained.
    Later,
}

/// Stands where release 0.2 told a keeper its volume's revision. No takeover comes after it.
const NO_REVISION: u64 = u64::MAX;

fn number(value: u64) -> Reply {
    Reply::Body(value.to_ne_bytes().to_vec())
}

impl Device {
    /// Acts on one message. Returns false if there is none, or if it must wait for a queue to drain
    /// or for the volume to open.
    pub fn handle_message(&mut self) -> Result<bool, ControlError> {
        self.check_memory()?;
        self.step().inspect_err(|_| self.refuse())
    }

    /// Has the front end's keeper, if there is one, drop it. Otherwise a keeper takes the end of this
    /// connection for the end of the gateway, and connects again.
    pub fn refuse(&self) {
        if self.holder.kept.is_some() {
            let _ = self.reply(kind::REFUSE, &[]);
        }
    }

    /// Has the keeper, if there is one, remember which volume the front end is about to be served.
    /// Call it again if that is shared or unshared.
    pub fn bind_to(&mut self, cluster: u64, volume: u64, is_shared: bool) -> io::Result<()> {
        self.is_shared |= is_shared;
        let body = [volume, NO_REVISION, cluster, is_shared.into()].map(u64::to_ne_bytes);
        self.holder.kept.iter().try_for_each(|_| self.reply(kind::SERVE, body.as_flattened()))
    }

    /// The revision of its volume at which release 0.2 first served the front end, if that was the last to.
    pub fn bound_at(&self) -> Option<u64> {
        self.served_at
    }

    /// The volume to which an earlier device has bound the front end, which must get no other.
    pub fn bound_to(&self) -> Option<u64> {
        self.served
    }

    /// That volume's cluster. Releases before 0.4 did not name it.
    pub fn bound_in(&self) -> Option<u64> {
        self.served_in
    }

    /// The front end's own socket, if a keeper stands between.
    pub fn kept_socket(&self) -> Option<BorrowedFd<'_>> {
        self.holder.kept.as_ref().map(AsFd::as_fd)
    }

    fn step(&mut self) -> Result<bool, ControlError> {
        // This comes first, since the next message may end the migration.
        if self.memory.report_more() {
            return Ok(true);
        }
        if self.is_asked_for_size() {
            return Ok(false);
        }
        if !self.finish_stopping()? {
            // An unopened device may wait for ever, and nothing else would see its front end leave.
            let has_left = self.size.is_none() && message::has_ended(&self.socket);
            return if has_left { Err(io::Error::from(UnexpectedEof).into()) } else { Ok(false) };
        }
        let message = match self.postponed.take() {
            None => self.inbox.receive(&self.socket)?,
            postponed => postponed,
        };
        let Some(message) = message else {
            self.count(self.usage())?;
            return Ok(false);
        };
        if message.kind == kind::GET_CONFIG && self.size.is_none() {
            self.postponed = Some(Message { files: Vec::new(), ..message });
            return Ok(true);
        }
        self.answer(message).map(|()| true)
    }

    /// Answers a message that has been read and put off, since a saved device has no record of it.
    pub(crate) fn answer_what_is_due(&mut self) -> Result<(), ControlError> {
        while self.memory.report_more() {}
        self.finish_stopping()?;
        self.postponed.take().map_or(Ok(()), |message| self.answer(message))
    }

    /// For a device that takes no request, and so never has to drain.
    pub(crate) fn answer_at_once(&mut self, message: Message) -> Result<(), ControlError> {
        self.answer(message)?;
        self.finish_stopping()?;
        while self.memory.report_more() {}
        self.watches.clear();
        Ok(())
    }

    fn answer(&mut self, message: Message) -> Result<(), ControlError> {
        let (kind, needs_reply) = (message.kind, message.needs_reply);
        match self.obey(message)? {
            Reply::Done if needs_reply => self.reply(kind, &[0; 8])?,
            Reply::Done | Reply::Later => {}
            Reply::Body(body) => self.reply(kind, &body)?,
        }
        Ok(())
    }

    /// Fails once the guest's memory has faulted. No request is taken or answered after that.
    pub fn check_memory(&self) -> Result<(), ControlError> {
        if self.memory.is_lost() { Err(ControlError::MemoryLost) } else { Ok(()) }
    }

    /// Whether the front end is waiting to hear the size of a volume that is not yet open.
    pub fn is_asked_for_size(&self) -> bool {
        self.postponed.is_some() && self.size.is_none()
    }

    /// Whether the guest is running here while its memory is copied to another machine.
    pub fn is_migrating(&self) -> bool {
        self.memory.is_logging() && self.queues.iter().any(|queue| queue.ring.is_some())
    }

    /// Whether that has begun and has not been given up, though the rings may have stopped for its end.
    pub fn may_depart(&self) -> bool {
        self.memory.is_logging()
    }

    /// Whether the front end is waiting for a queue to drain.
    pub fn is_stopping(&self) -> bool {
        self.stopping.is_some()
    }

    /// Whether [`Device::handle_message`] has work that no event on the socket will announce.
    pub fn has_drained_a_queue(&self) -> bool {
        self.stopping
            .is_some_and(|queue| self.queues[queue].is_drained() && !self.must_settle(queue))
    }

    /// Gives the disk a new size in bytes, and tells the guest.
    pub fn resize(&mut self, size: u64) {
        match self.size.replace(size) {
            None => (0..self.queues.len()).for_each(|queue| self.greet(queue)),
            Some(old) if old != size => self.announce_size(),
            Some(_) => {}
        }
    }

    pub(crate) fn obey(&mut self, message: Message) -> Result<Reply, ControlError> {
        let reply = self.dispatch(message)?;
        self.count(self.usage())?;
        Ok(reply)
    }

    /// Counts in advance what a guest needs to migrate, resume or reboot, so that this is never refused.
    fn count(&mut self, usage: Usage) -> Result<(), OverQuota> {
        let mapped = self.memory.usage_in_migration();
        let files = mapped.files + 2 * self.queues.len() as u64 + SPARE_FILES;
        self.share.set(usage.at_least(Usage { files, ..mapped }))
    }

    fn usage(&self) -> Usage {
        let of_queue = |queue: &Queue| [queue.kick.is_some(), queue.call.is_some()];
        let signals = self.queues.iter().flat_map(of_queue).filter(|&is_open| is_open).count();
        let unwatched = self.watches.iter().filter(|it| matches!(it, Watch::Remove(_))).count();
        let sockets = self.back_channel.iter().chain(&self.holder.kept).count();
        let files = signals + unwatched + self.inbox.files() + sockets;
        let mapped = self.memory.usage();
        Usage { files: mapped.files + files as u64, ..mapped }
    }

    fn dispatch(&mut self, message: Message) -> Result<Reply, ControlError> {
        let (body, mut files) = (&mut &message.body[..], message.files.into_iter());
        let mut file = || files.next().ok_or(NoFile);
        match message.kind {
            kind::GET_FEATURES => return Ok(number(self.offered_features())),
            kind::GET_PROTOCOL_FEATURES => return Ok(number(self.protocol_features())),
            kind::GET_QUEUE_NUM => return Ok(number(MAX_QUEUES.into())),
            kind::GET_MAX_MEM_SLOTS => return Ok(number(MAX_REGIONS as u64)),
            kind::GET_CONFIG => return self.get_configuration(body),
            kind::GET_VRING_BASE => return self.begin_stopping(body.try_get_u32_ne()?),
            kind::SET_LOG_BASE => return self.set_log(body, file()?),
            kind::KEEP if self.holder.kept.is_none() && self.queues.is_empty() => {
                self.holder = Arc::new(Holder::keeping(file()?));
                self.served = body.try_get_u64_ne().ok();
                self.served_at = body.try_get_u64_ne().ok().filter(|it| *it != NO_REVISION);
                self.served_in = body.try_get_u64_ne().ok();
                self.is_shared = says_shared(&message.body);
            }
            kind::SET_OWNER => self.begin_session()?,
            kind::SET_PROTOCOL_FEATURES => self.has_negotiated = true,
            kind::SET_VRING_ERR => {}
            kind::SET_FEATURES => self.set_features(body.try_get_u64_ne()?),
            kind::SET_BACKEND_REQ_FD => self.back_channel = Some(file()?),
            kind::SET_MEM_TABLE => {
                let (regions, _padding) = (body.try_get_u32_ne()?, body.try_get_u32_ne()?);
                let table = (0..regions).map(|_| Ok((read_region(body)?, file()?.into())));
                let table = table.collect::<Result<_, ControlError>>()?;
                for (region, file) in self.memory.keep_only(table)? {
                    self.add_region(region, file.into())?;
                }
            }
            kind::ADD_MEM_REG => self.add_region(read_padded_region(body)?, file()?)?,
            kind::REM_MEM_REG => self.memory.remove(read_padded_region(body)?)?,
            kind::SET_VRING_KICK => {
                self.start_queue(body.try_get_u64_ne()?.wrapped::<u8>(), file()?)?
            }
            kind::SET_VRING_CALL => {
                self.set_call(body.try_get_u64_ne()?.wrapped::<u8>(), file().ok())?
            }
            kind @ (kind::SET_VRING_NUM
            | kind::SET_VRING_ADDR
            | kind::SET_VRING_BASE
            | kind::SET_VRING_ENABLE) => {
                describe_queue(self.queue(body.try_get_u32_ne()?)?, kind, body)?
            }
            other => return Err(ControlError::Unsupported(other)),
        }
        Ok(Reply::Done)
    }

    /// When a disk is plugged in again, QEMU repeats its handshake on the old socket, and then shares
    /// all its memory afresh.
    fn begin_session(&mut self) -> io::Result<()> {
        self.slots = Slots::Offered;
        if self.queues.iter().all(|queue| queue.kick.is_none()) {
            self.memory.keep_only(Vec::new())?;
        }
        Ok(())
    }

    fn offered_features(&self) -> u64 {
        feature::ALL | block::FEATURES | if self.is_read_only { block::READ_ONLY } else { 0 }
    }

    fn protocol_features(&self) -> u64 {
        match self.slots {
            Slots::Offered => PROTOCOL_FEATURES | MEMORY_SLOTS,
            Slots::Withheld => PROTOCOL_FEATURES,
        }
    }

    fn set_features(&mut self, features: u64) {
        if self.features.is_none() && features & feature::PROTOCOL != 0 && !self.has_negotiated {
            tracing::error!(
                volume = self.name,
                "a guest's QEMU has reconnected with no handshake, and will notice neither a resize nor \
                 the next restart of this gateway: migrate or restart the VM, or else pause and resume it \
                 after each restart"
            );
        }
        let is_logging = features & feature::LOG_DIRTY != 0;
        if self.features.replace(features).is_none() && is_logging {
            // The migration began before this connection did.
            self.memory.doubt_every_page();
        }
        self.memory.set_logging(is_logging);
        // If the migration has been cancelled, the log may be on again before the next look.
        self.holder.clone().unless_replaced(|| self.release());
    }

    fn add_region(&mut self, region: Region, file: OwnedFd) -> Result<(), ControlError> {
        self.count(self.usage().with_mapping(region.size))?;
        Ok(self.memory.add(region, file)?)
    }

    fn set_log(&mut self, body: &mut &[u8], file: OwnedFd) -> Result<Reply, ControlError> {
        let (len, offset) = (body.try_get_u64_ne()?, body.try_get_u64_ne()?);
        self.count(self.usage().with_mapping(len))?;
        self.memory.set_log(file, offset, len)?;
        self.withheld.mark_again(&self.memory);
        Ok(number(0))
    }

    fn get_configuration(&self, body: &mut &[u8]) -> Result<Reply, ControlError> {
        let (offset, len) = (body.try_get_u32_ne()?, body.try_get_u32_ne()?);
        let mut space =
            block::configuration(self.size.ok_or(Invalid("the size too soon"))?, MAX_QUEUES);
        space.resize(MAX_CONFIGURATION_BYTES, 0);
        let wanted = space.get(offset as usize..offset as usize + len as usize);
        let header = [offset, len, 0].map(u32::to_ne_bytes);
        Ok(Reply::Body([header.as_flattened(), wanted.ok_or(Invalid("too much"))?].concat()))
    }

    fn queue(&mut self, index: u32) -> Result<&mut Queue, ControlError> {
        if index >= MAX_QUEUES.into() {
            return Err(Invalid("too many queues"));
        }
        self.queues.resize_with(self.queues.len().max(index as usize + 1), Queue::default);
        Ok(&mut self.queues[index as usize])
    }

    fn start_queue(&mut self, index: u8, kick: OwnedFd) -> Result<(), ControlError> {
        let kick = Arc::new(kick);
        let old = self.queue(index.into())?.kick.replace(kick.clone());
        self.watches.extend(old.map(Watch::Remove).into_iter().chain([Watch::Add(kick)]));
        let (index, features) = (usize::from(index), self.features.unwrap_or(0));
        let queue = &mut self.queues[index];
        if queue.layout.size == 0 {
            return Err(Invalid("a queue with no size"));
        }
        queue.enabled |= features & feature::PROTOCOL == 0;
        if queue.ring.is_none() {
            self.start_ring(index, features & feature::NOTIFY_BY_INDEX != 0)?;
        }
        self.greet(index);
        Ok(())
    }

    fn start_ring(&mut self, index: usize, by_index: bool) -> Result<(), ControlError> {
        let queue = &mut self.queues[index];
        queue.claim = None;
        if let Some(place) = self.memory.place_of(queue.layout.used) {
            let claim = self.holder.claim((self.name.clone(), place), self.served.is_some());
            queue.claim = Some(claim.ok_or(Invalid("a ring that its later connection has"))?);
        }
        // The guest chose the addresses, so bad ones are no reason to drop the front end.
        if let Err(error) = queue.start(by_index, &self.memory) {
            self.halt(index, error);
        }
        Ok(())
    }

    /// Tells the guest of a running queue what it may have missed while the gateway was down: a previous
    /// life may have died between answering and interrupting, and the volume may have grown.
    fn greet(&self, index: usize) {
        let queue = &self.queues[index];
        if queue.ring.is_some() && self.size.is_some() {
            queue.interrupt();
            if index == 0 {
                self.announce_size();
            }
        }
    }

    fn set_call(&mut self, index: u8, call: Option<OwnedFd>) -> Result<(), ControlError> {
        if let Some(call) = &call {
            rustix::io::ioctl_fionbio(call, true).map_err(io::Error::from)?;
        }
        let is_open = self.size.is_some();
        let queue = self.queue(index.into())?;
        queue.call = call;
        // A previous life may have died between answering and interrupting.
        if queue.ring.is_some() && is_open {
            queue.interrupt();
        }
        Ok(())
    }

    fn begin_stopping(&mut self, index: u32) -> Result<Reply, ControlError> {
        let kick = self.queue(index)?.kick.take();
        self.watches.extend(kick.map(Watch::Remove));
        self.stopping = Some(index as usize);
        Ok(Reply::Later)
    }

    /// Returns false while a queue is still draining.
    fn finish_stopping(&mut self) -> Result<bool, ControlError> {
        let is_due = self.has_drained_a_queue();
        if let Some(index) = self.stopping.take_if(|_| is_due) {
            self.withheld.forget(index);
            let base = self.queues[index].stop(&self.memory);
            let body = [index.exact::<u32>(), base.into()].map(u32::to_ne_bytes);
            self.reply(kind::GET_VRING_BASE, body.as_flattened())?;
        }
        Ok(self.stopping.is_none())
    }

    fn announce_size(&self) {
        if let Some(channel) = &self.back_channel {
            // If it is full, the front end has announcements enough. If it is closed, so is the rest.
            let _ = message::send(channel, kind::CONFIG_CHANGED, VERSION, &[], &[]);
        }
    }

    fn reply(&self, kind: u32, body: &[u8]) -> io::Result<()> {
        message::send(&self.socket, kind, VERSION | IS_REPLY, body, &[])
    }
}

/// Whether the volume is shared, by what [`Device::bind_to`] has told a keeper.
pub(crate) fn says_shared(served: &[u8]) -> bool {
    served.chunks(size_of::<u64>()).nth(3) == Some(&1_u64.to_ne_bytes())
}

/// A ring that is running keeps the layout that it started with.
fn describe_queue(queue: &mut Queue, kind: u32, body: &mut &[u8]) -> Result<(), ControlError> {
    let value = body.try_get_u32_ne()?;
    match kind {
        kind::SET_VRING_NUM if value.is_power_of_two() && value <= MAX_RING_SIZE.into() => {
            queue.layout.size = value.wrapped::<u16>();
        }
        kind::SET_VRING_NUM => return Err(Invalid("a ring that is not a power of two up to 1024")),
        kind::SET_VRING_BASE => queue.base = value.wrapped::<u16>(),
        kind::SET_VRING_ENABLE => queue.enabled = value != 0,
        _ => {
            queue.layout.table = body.try_get_u64_ne()?;
            queue.layout.used = body.try_get_u64_ne()?;
            queue.layout.available = body.try_get_u64_ne()?;
        }
    }
    Ok(())
}

fn read_region(body: &mut &[u8]) -> Result<Region, TryGetError> {
    Ok(Region {
        guest: body.try_get_u64_ne()?,
        size: body.try_get_u64_ne()?,
        front_end: body.try_get_u64_ne()?,
        file_offset: body.try_get_u64_ne()?,
    })
}

fn read_padded_region(body: &mut &[u8]) -> Result<Region, TryGetError> {
    body.try_get_u64_ne()?;
    read_region(body)
}
