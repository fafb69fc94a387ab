//! One connection from a front end, and the path of a request from its rings and back.

use std::collections::VecDeque;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;

use ballast_cast::Cast;
use ballast_gateway::{Answer, Command, CommandError};
use slab::Slab;

use crate::block::{self, Request, Status};
use crate::claim::Holder;
use crate::control::Slots;
use crate::memory::{Memory, identity};
use crate::message::{Inbox, Message};
use crate::queue::Queue;
use crate::quota::Share;
use crate::ring::{Buffers, Chain, Ring, RingError};
use crate::used::ANSWERED;
use crate::withheld::{Completion, Withheld};

/// One virtual machine's disk: its control socket, its memory and its queues.
pub struct Device {
    pub(crate) name: String,
    /// The disk's serial number, padded with zeroes.
    pub serial: [u8; 20],
    pub(crate) is_read_only: bool,
    /// Nothing until the volume is open.
    pub(crate) size: Option<u64>,
    /// A message that cannot be answered without the size.
    pub(crate) postponed: Option<Message>,
    pub(crate) slots: Slots,
    /// Whether the front end has agreed on the protocol's features, with us or before a reload.
    pub(crate) has_negotiated: bool,
    pub(crate) socket: OwnedFd,
    pub(crate) holder: Arc<Holder>,
    /// What a keeper's front end was served before. Its socket has stayed open, so its running rings are a live guest's.
    pub(crate) served: Option<u64>,
    /// See [`Device::bound_at`].
    pub(crate) served_at: Option<u64>,
    /// See [`Device::bound_in`].
    pub(crate) served_in: Option<u64>,
    /// Its volume is shared, or was when a keeper last heard. See [`Device::must_settle`].
    pub(crate) is_shared: bool,
    pub(crate) inbox: Inbox,
    /// Carries our messages to the front end.
    pub(crate) back_channel: Option<OwnedFd>,
    /// Nothing until the front end has named them.
    pub(crate) features: Option<u64>,
    pub(crate) memory: Memory,
    pub(crate) queues: Vec<Queue>,
    /// A queue that must drain before the front end is told that it has stopped.
    pub(crate) stopping: Option<usize>,
    pub(crate) watches: VecDeque<Watch>,
    pub(crate) withheld: Withheld,
    next_queue: usize,
    /// Writes are stamped from this on. It should differ from one device of a guest to the next.
    pub last_stamp: u16,
    pending: Slab<Pending>,
    held: usize,
    descriptors_read: u64,
    /// Last, so that it is given back only after what it counts.
    pub(crate) share: Share,
}

/// A change to the descriptors whose readiness means that there may be requests. They are never
/// read, so the watch must be edge-triggered. It must be removed before the descriptor is dropped,
/// since the front end's copy would keep it alive.
pub enum Watch {
    /// Begin to watch this one.
    Add(Arc<OwnedFd>),
    /// Stop watching this one.
    Remove(Arc<OwnedFd>),
}

/// A request that has yet to be taken.
#[derive(Clone, Copy)]
pub struct Offer {
    /// How many bytes of data it would hold.
    pub cost: usize,
    /// Where in the volume it begins.
    pub offset: u64,
    /// Whether it changes the volume.
    pub is_write: bool,
}

/// What came of looking for the next request.
#[derive(Debug)]
pub enum Taken {
    /// To be answered through [`Device::complete`], with this tag.
    Command(u64, Command),
    /// A request was answered on the spot.
    Answered,
    /// A request was answered with an error, and none of its data was copied.
    Refused,
    /// The next request was not admitted, and stays in its ring.
    Blocked,
    /// The rings are empty, and the guest will kick.
    Nothing,
}

/// Names an owed write, in the same way for every device that takes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriteId {
    /// The number of its queue.
    pub queue: usize,
    /// Its first descriptor.
    pub head: u16,
    /// Tells it from the last thousands of writes that have had that head.
    pub stamp: u16,
    /// An earlier device gave it that stamp, and may have submitted it.
    pub is_repeated: bool,
}

struct Pending {
    queue: usize,
    head: u16,
    /// Where a read's data goes.
    writable: Buffers,
    /// Where the status goes, unless the chain is so malformed that it has no such place.
    status: Option<u64>,
    /// A previous life took it, and may have put a status there that the front end has not heard of.
    is_inherited: bool,
    is_write: bool,
    id: Option<WriteId>,
    room: u64,
    cost: usize,
}

impl Device {
    /// Serves the volume `name` to the front end that has connected on `socket`.
    pub fn new(socket: OwnedFd, name: String, size: u64) -> Self {
        Self { size: Some(size), ..Self::unopened(socket, name, Slots::Offered) }
    }

    /// A device that answers its front end, but serves no ring until [`Device::resize`] gives it a size.
    pub fn unopened(socket: OwnedFd, name: String, slots: Slots) -> Self {
        Self {
            share: Share::new(&name),
            // Only a snapshot's name has one.
            is_read_only: name.contains('@'),
            name,
            serial: [0; 20],
            size: None,
            postponed: None,
            slots,
            has_negotiated: false,
            socket,
            holder: Arc::default(),
            served: None,
            served_at: None,
            served_in: None,
            is_shared: false,
            inbox: Inbox::default(),
            back_channel: None,
            features: None,
            memory: Memory::default(),
            queues: Vec::new(),
            stopping: None,
            watches: VecDeque::new(),
            withheld: Withheld::default(),
            next_queue: 0,
            last_stamp: 0,
            pending: Slab::new(),
            held: 0,
            descriptors_read: 0,
        }
    }

    /// The name of its volume.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Takes the next request, from each queue in turn, if `admits` allows its cost in bytes.
    pub fn take(&mut self, mut admits: impl FnMut(usize) -> bool) -> Taken {
        self.take_if(|offer| admits(offer.cost))
    }

    /// The same, for a judge that needs to know more of the request.
    pub fn take_if(&mut self, admits: impl FnMut(Offer) -> bool) -> Taken {
        self.holder.clone().unless_replaced(|| self.take_next(admits)).unwrap_or(Taken::Nothing)
    }

    fn take_next(&mut self, mut admits: impl FnMut(Offer) -> bool) -> Taken {
        self.release();
        if self.withheld.is_full() {
            return Taken::Blocked;
        }
        for _ in 0..self.queues.len() {
            let queue = self.next_queue % self.queues.len();
            match self.take_from(queue, &mut admits) {
                // A large request keeps its turn, or small ones on other queues would starve it.
                Ok(Taken::Blocked) => return Taken::Blocked,
                Ok(Taken::Nothing) => self.next_queue = queue + 1,
                Ok(taken) => {
                    self.next_queue = queue + 1;
                    return taken;
                }
                Err(error) => self.halt(queue, error),
            }
        }
        Taken::Nothing
    }

    /// That of the request that was taken with this tag, if it is a write.
    pub fn write_id(&self, tag: u64) -> Option<WriteId> {
        self.pending[tag.exact::<usize>()].id
    }

    /// Answers the request that was taken with this tag. If it is a write that no successor will
    /// submit again, returns its id.
    pub fn complete(&mut self, tag: u64, result: Result<Answer, CommandError>) -> Option<WriteId> {
        let mut pending = self.pending.remove(tag.exact::<usize>());
        self.held -= pending.cost;
        self.queues[pending.queue].outstanding -= 1;
        self.holder.clone().unless_replaced(|| {
            // This answer may mark a page again that an earlier one has waited for.
            self.release();
            let result = match result {
                Ok(Answer::Read(data)) => {
                    block::put_data(&data, &mut pending.writable, &self.memory)
                }
                Ok(_) => Ok(()),
                Err(_) => Err(Status::Failed),
            };
            self.give_back(&pending, result);
        })?;
        pending.id
    }

    /// Whether answers wait for a migrating front end to collect their pages. No event says when it
    /// has, so call [`Device::take`] and [`Device::announce`] from time to time.
    pub fn has_withheld_answers(&self) -> bool {
        !self.withheld.is_empty()
    }

    /// Interrupts the guest for what has been answered. Call it once for a batch.
    pub fn announce(&mut self) {
        self.queues.iter_mut().for_each(|queue| queue.announce(&self.memory));
    }

    /// Takes the next change to the descriptors that must be watched.
    pub fn poll_watch(&mut self) -> Option<Watch> {
        self.watches.pop_front()
    }

    /// Returns every descriptor that is watched, and asks for each again, through [`Device::poll_watch`].
    pub fn watch_afresh(&mut self) -> Vec<Arc<OwnedFd>> {
        let kicks = Vec::from_iter(self.queues.iter().filter_map(|queue| queue.kick.clone()));
        self.watches.extend(kicks.iter().cloned().map(Watch::Add));
        kicks
    }

    /// Asks, through [`Device::poll_watch`], for every watch to be removed.
    pub fn unwatch(&mut self) {
        let kicks = self.queues.iter_mut().filter_map(|queue| queue.kick.take());
        self.watches.extend(kicks.map(Watch::Remove));
    }

    /// The cost of the requests that are under way.
    pub fn held(&self) -> usize {
        self.held
    }

    /// How many descriptors have been read so far, which is most of the work of taking small requests.
    pub fn descriptors_read(&self) -> u64 {
        self.descriptors_read
    }

    /// Whether every request that was taken has been completed. A successor sees to those whose
    /// answers are withheld.
    pub fn is_drained(&self) -> bool {
        self.pending.is_empty()
    }

    /// Whether any queue has been started and enabled. QEMU starts them all before it enables one.
    pub fn is_running(&self) -> bool {
        self.queues.iter().any(|queue| queue.ring.is_some() && queue.enabled)
    }

    /// Tells this guest's memory from any other's on this machine, its own copy in a migration too.
    pub fn memory_identity(&self) -> Option<(u64, u64)> {
        identity(self.memory.files().min_by_key(|(region, _)| region.guest)?.1)
    }

    /// Whether the rings of an unopened device hold a write, and nothing shows that their guest still
    /// runs here. They look so when QEMU reconnects for a guest that has migrated.
    pub fn may_be_deserted(&self) -> bool {
        let memory = &self.memory;
        let is_write = |mut chain: Chain| {
            Request::parse(&mut chain.readable, 0, memory).is_ok_and(Request::is_write)
        };
        let mut rings = self.queues.iter().filter_map(|queue| queue.ring.as_ref());
        self.served.is_none()
            && !self.queues.iter().any(|queue| queue.shows_life(memory))
            && rings.any(|ring| ring.left_over(memory).any(is_write))
    }

    /// Whether the rings show that the guest has had some device before this one.
    pub fn has_a_past(&self) -> bool {
        self.queues.iter().flat_map(|queue| &queue.ring).any(Ring::has_been_served)
    }

    /// Whether the queue may not stop yet. Only this machine has the trail of a write that a dead gateway
    /// has left. A migration's target would do it again, on top of whatever a sharer has written since.
    pub(crate) fn must_settle(&self, index: usize) -> bool {
        let queue = self.queues.get(index).filter(|it| self.is_shared && !it.broken);
        queue.and_then(|it| it.ring.as_ref()).is_some_and(Ring::has_write_in_doubt)
    }

    fn take_from(
        &mut self,
        index: usize,
        mut admits: impl FnMut(Offer) -> bool,
    ) -> Result<Taken, RingError> {
        let Queue { enabled, broken, .. } = self.queues[index];
        let is_open =
            if self.stopping == Some(index) { self.must_settle(index) } else { enabled && !broken };
        let (queue, memory) = (&mut self.queues[index], &self.memory);
        let (Some(ring), Some(size)) = (queue.ring.as_mut().filter(|_| is_open), self.size) else {
            return Ok(Taken::Nothing);
        };
        let Some(head) = ring.peek(memory)? else { return Ok(Taken::Nothing) };
        let Chain { mut readable, mut writable, descriptors } = ring.chain(head, memory)?;
        self.descriptors_read += descriptors;
        let status = writable.pop();
        let request = Request::parse(&mut readable, writable.len, memory);
        let request = request.and_then(|request| status.and(Some(request)).ok_or(Status::Failed));
        let request = request.and_then(|request| request.check(size, self.is_read_only));
        let cost = request.map_or(0, Request::cost);
        let (offset, is_write) =
            (request.map_or(0, Request::offset), request.is_ok_and(Request::is_write));
        if !admits(Offer { cost, offset, is_write }) {
            return Ok(Taken::Blocked);
        }
        let (inherited, room) = (ring.next_inherited(), writable.len);
        let is_inherited = inherited.is_some();
        ring.take(head, memory)?;
        let mut pending = Pending {
            queue: index,
            head,
            room,
            writable,
            status,
            is_inherited,
            is_write,
            id: None,
            cost,
        };
        let has_succeeded = || status.is_some_and(|at| holds(memory, at, [Status::Done as u8]));
        if is_write
            && inherited.is_some_and(|it| it.is_done || it.stamp == ANSWERED && has_succeeded())
        {
            self.give_back(&pending, Ok(()));
            return Ok(Taken::Answered);
        }
        if is_write {
            let given = inherited.map(|owed| owed.stamp).filter(|it| (1..ANSWERED).contains(it));
            self.last_stamp = self.last_stamp % (ANSWERED - 1) + 1;
            let stamp = given.unwrap_or(self.last_stamp);
            ring.stamp(head, stamp, memory)?;
            pending.id = Some(WriteId { queue: index, head, stamp, is_repeated: given.is_some() });
        }
        let result = match request.and_then(|request| request.command(&mut readable, memory)) {
            Ok(Some(command)) => {
                queue.outstanding += 1;
                self.held += cost;
                return Ok(Taken::Command(self.pending.insert(pending) as u64, command));
            }
            Ok(None) if matches!(request, Ok(Request::GetSerial)) => {
                block::put_serial(&self.serial, &mut pending.writable, memory)
            }
            result => result.map(|_| ()),
        };
        self.give_back(&pending, result);
        Ok(if result.is_ok() { Taken::Answered } else { Taken::Refused })
    }

    fn give_back(&mut self, pending: &Pending, result: Result<(), Status>) {
        let status = [result.err().unwrap_or(Status::Done) as u8];
        let is_logging = self.memory.is_logging();
        // Linux leaves the last status in place, so its writes change no page and need not wait.
        let is_in_place =
            |&at: &u64| is_logging && !pending.is_inherited && holds(&self.memory, at, status);
        let to_write = pending.status.filter(|at| !is_in_place(at));
        let has_status = pending.status.is_some()
            && to_write.is_none_or(|at| self.memory.write(at, &status).is_ok());
        let written =
            (pending.room - pending.writable.len).wrapped::<u32>() + u32::from(has_status);
        let completion = Completion { queue: pending.queue, head: pending.head, written };
        let mut changed =
            pending.writable.used_up().chain(to_write.map(|at| at..at + 1)).peekable();
        if is_logging && changed.peek().is_some() {
            self.withheld.push(completion, changed.collect());
            if pending.is_write && result.is_ok() {
                self.on_ring(pending.queue, |ring, memory| ring.note_done(pending.head, memory));
            }
        } else {
            self.publish(completion);
        }
    }

    /// Gives the guest those withheld answers that it may now have.
    pub(crate) fn release(&mut self) {
        while let Some(completion) = self.withheld.pop_collected(&self.memory) {
            self.publish(completion);
        }
    }

    fn publish(&mut self, Completion { queue, head, written }: Completion) {
        self.on_ring(queue, |ring, memory| ring.give_back(head, written, memory));
    }

    fn on_ring(
        &mut self,
        queue: usize,
        change: impl FnOnce(&mut Ring, &Memory) -> Result<(), RingError>,
    ) {
        let ring = self.queues[queue].ring.as_mut().expect("a queue drains before it stops");
        if let Err(error) = change(ring, &self.memory) {
            self.halt(queue, error);
        }
    }

    pub(crate) fn halt(&mut self, queue: usize, error: RingError) {
        if !std::mem::replace(&mut self.queues[queue].broken, true) && !self.memory.is_lost() {
            tracing::warn!(volume = self.name, queue, "halting a guest's queue: {error}");
        }
    }
}

fn holds(memory: &Memory, at: u64, status: [u8; 1]) -> bool {
    let mut found = [0];
    memory.read(at, &mut found).is_ok_and(|()| found == status)
}

impl AsFd for Device {
    /// The control socket. When it is readable, call [`Device::handle_message`].
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}
