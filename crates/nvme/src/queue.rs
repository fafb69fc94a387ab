//! One connection: from PDUs to whole commands, and from answers to PDUs.
//!
//! A capsule may hold the largest write, so Linux sends every write's data with its command, and
//! is never asked for it. Other hosts may prefer to be asked. Their commands wait here, holding no
//! memory until the data begins to arrive.

use std::collections::VecDeque;

use ballast_gateway::Segment;
use ballast_wire::send_queue::SendQueue;
use bytes::{Buf, BufMut, Bytes, BytesMut};
use serde::{Deserialize, Serialize};

use crate::Connect;
use crate::command::{Capsule, Direction, ENTRY_LEN, Entry, Reply, Status, Ticket};
use crate::fields::{Fields, FieldsMut};
use crate::pdu::{COMMON_LEN, Framing, Header, SHORT_LEN, StreamError, flag, kind};

/// The most data in one command.
pub const MAX_BYTES: u32 = 1 << 20;
/// The most commands that a host may have under way on one queue.
pub(crate) const MAX_DEPTH: u16 = 1024;
/// The most data that a host may send with a command that is not I/O.
const MAX_ADMIN_BYTES: u32 = 8 << 10;
/// How many commands' data is asked for at once. A host may interleave them, and all their buffers
/// together must be well within what the gateway lets a volume hold.
const MAX_ASKED: usize = 8;

/// The kinds of descriptor for a command's data.
const IN_CAPSULE: u8 = 0x01;
const IN_PDUS: u8 = 0x5a;

/// A connection's state, from its first byte on. The commands that await data are [saved
/// apart](Self::save_transfers), since they may hold megabytes.
#[derive(Debug, Serialize, Deserialize)]
pub struct Queue {
    /// Nothing until the host's greeting.
    framing: Option<Framing>,
    max_from_host: u32,
    number: u16,
    /// How many commands have been taken, modulo `entries`. A host may waive being told.
    head: Option<u16>,
    entries: u16,
    /// Commands whose data has yet to come. The first [`MAX_ASKED`] have been asked for.
    #[serde(skip)]
    transfers: VecDeque<Transfer>,
    /// The size of the buffers of those whose data has begun to come.
    #[serde(skip)]
    held: usize,
}

/// What came of one PDU.
#[derive(Debug, PartialEq, Eq)]
pub enum Taken {
    /// It completes a command, which is the caller's to answer.
    Command(Capsule),
    /// It is the greeting, or part of a command.
    Part,
    /// It completes a command, which has been answered with an error.
    Refused,
}

#[derive(Debug)]
struct Transfer {
    entry: Entry,
    data: BytesMut,
    /// Some of the data has failed its digest.
    is_damaged: bool,
}

impl Default for Queue {
    fn default() -> Self {
        Self {
            framing: None,
            max_from_host: MAX_ADMIN_BYTES,
            number: 0,
            head: Some(0),
            entries: 2,
            transfers: VecDeque::new(),
            held: 0,
        }
    }
}

impl Queue {
    /// Takes the number and size that the host has given it.
    pub fn configure(&mut self, connect: &Connect) {
        (self.number, self.entries) = (connect.queue, connect.entries);
        self.head = connect.wants_flow_control.then_some(1);
    }

    /// From now on a command may bring up to [`MAX_BYTES`].
    pub fn begin_io(&mut self) {
        self.max_from_host = MAX_BYTES;
    }

    /// The commands whose data has yet to come, with what there is of it.
    pub fn save_transfers(&self) -> Vec<u8> {
        let mut saved = Vec::new();
        for Transfer { entry, data, is_damaged } in &self.transfers {
            saved.put_slice(&entry.0);
            saved.put_u8((*is_damaged).into());
            saved.put_u64_le(data.len() as u64);
            saved.put_slice(data);
        }
        saved
    }

    /// Takes back what [`Self::save_transfers`] gave. Nothing if that has been cut short.
    pub fn with_transfers(mut self, mut saved: &[u8]) -> Option<Self> {
        while !saved.is_empty() {
            let entry = Entry(saved.split_off(..ENTRY_LEN)?.array_at(0));
            let is_damaged = saved.try_get_u8().ok()? != 0;
            let len = usize::try_from(saved.try_get_u64_le().ok()?).ok()?;
            let transfer = Transfer { entry, data: saved.split_off(..len)?.into(), is_damaged };
            self.held += if len == 0 { 0 } else { transfer.len() };
            self.transfers.push_back(transfer);
        }
        Some(self)
    }

    /// Bytes of data that wait here for the rest of their commands' data.
    pub fn held(&self) -> usize {
        self.held
    }

    /// How many more bytes will be held, going or coming, because of the next PDU, once its header
    /// is in `input`. This lets the driver find room before it reads a payload.
    pub fn peek(&self, input: &[u8]) -> Result<Option<usize>, StreamError> {
        let Some(header) = self.header(input)? else { return Ok(None) };
        Ok(Some(match header.kind {
            kind::COMMAND => {
                header.data_len + entry(input).ticket().reply_len.min(MAX_BYTES) as usize
            }
            kind::DATA_FROM_HOST => {
                let transfer = &self.transfers[self.find_transfer(input, header)?];
                if transfer.data.is_empty() { transfer.len() } else { 0 }
            }
            _ => 0,
        }))
    }

    /// Whether the PDU that [`Self::peek`] has found is more data for a buffer that is held already.
    pub fn is_continuation(&self, input: &[u8]) -> bool {
        input.first() == Some(&kind::DATA_FROM_HOST) && self.peek(input) == Ok(Some(0))
    }

    /// Whether all of the next PDU is in `input`. If only its header is, makes room for the rest.
    pub fn has_pdu(&self, input: &mut BytesMut) -> Result<bool, StreamError> {
        let Some(header) = self.header(input)? else { return Ok(false) };
        input.reserve(header.len.saturating_sub(input.len()));
        Ok(input.len() >= header.len)
    }

    /// Takes the PDU that [`Self::has_pdu`] has found. What the transport can answer by itself goes
    /// to `output`.
    pub fn take_pdu(
        &mut self,
        input: &mut BytesMut,
        output: &mut SendQueue,
    ) -> Result<Taken, StreamError> {
        let header = self.header(input)?.expect("the caller has seen the PDU");
        let (entry, data) = match header.kind {
            kind::INITIALIZE => {
                self.framing = Some(Framing::negotiate(input, MAX_BYTES, output)?);
                header.take_data(input);
                return Ok(Taken::Part);
            }
            kind::COMMAND => {
                self.head = self.head.map(|head| (head + 1) % self.entries);
                let entry = entry(input);
                let data = header.take_data(input).ok_or(Status::DataDigest);
                match data.and_then(|data| self.check_data(&entry, data)).transpose() {
                    Some(data) => (entry, data),
                    None => return self.await_data(entry, output).map(|()| Taken::Part),
                }
            }
            _ => match self.take_data(input, header, output)? {
                Some(Transfer { entry, is_damaged: true, .. }) => (entry, Err(Status::DataDigest)),
                Some(Transfer { entry, data, .. }) => (entry, Ok(data.freeze())),
                None => return Ok(Taken::Part),
            },
        };
        Ok(match data {
            Ok(data) => Taken::Command(Capsule { entry, data }),
            Err(status) => {
                self.answer(output, entry.ticket(), Err(status));
                Taken::Refused
            }
        })
    }

    /// Queues a command's data, if it returns any, and its completion.
    pub fn answer(&self, output: &mut SendQueue, ticket: Ticket, result: Result<Reply, Status>) {
        let (value, status) = match result {
            Ok(Reply { value, data }) if ticket.reply_len > 0 => {
                // Without flow control, the completion would say nothing that a flag cannot.
                let is_enough = self.head.is_none() && value == 0;
                let len = data.iter().map(Segment::len).sum::<usize>();
                let rest = u32::try_from(len).ok().and_then(|it| ticket.reply_len.checked_sub(it));
                let rest = Segment::Hole(rest.expect("a reply is no longer than was asked"));
                let mut header = [0; SHORT_LEN];
                let flags = if is_enough { flag::LAST | flag::SUCCESS } else { flag::LAST };
                header.set(0, [kind::DATA_TO_HOST, flags]);
                header.set(8, ticket.id.to_le_bytes());
                header.set(16, ticket.reply_len.to_le_bytes());
                let data = data.into_iter().chain([rest]);
                self.framing().send(output, header, data, ticket.reply_len);
                if is_enough {
                    return;
                }
                (value, 0)
            }
            Ok(reply) => (reply.value, 0),
            Err(status) => (0, status.code()),
        };
        let mut header = [0; SHORT_LEN];
        header.set(0, [kind::RESPONSE]);
        header.set(8, value.to_le_bytes());
        header.set(16, self.head.unwrap_or(u16::MAX).to_le_bytes());
        header.set(18, self.number.to_le_bytes());
        header.set(20, ticket.id.to_le_bytes());
        header.set(22, (status << 1).to_le_bytes());
        self.framing().send(output, header, [], 0);
    }

    /// The bytes with which the answer to every command begins that returns no data.
    pub fn completion_opening(&self) -> [u8; COMMON_LEN] {
        let (mut header, mut output) = ([0; SHORT_LEN], SendQueue::default());
        header.set(0, [kind::RESPONSE]);
        self.framing().send(&mut output, header, [], 0);
        output.get_u64().to_be_bytes()
    }

    fn framing(&self) -> Framing {
        self.framing.unwrap_or_default()
    }

    fn header(&self, input: &[u8]) -> Result<Option<Header>, StreamError> {
        match self.framing().peek(input, self.max_from_host as usize)? {
            Some(it) if (it.kind == kind::INITIALIZE) != self.framing.is_none() => {
                Err(StreamError::Sequence)
            }
            header => Ok(header),
        }
    }

    /// The command's data, or nothing if it must be asked for.
    fn check_data(&self, entry: &Entry, data: Bytes) -> Result<Option<Bytes>, Status> {
        let (len, offset, descriptor) = (entry.data_len(), entry.0.u64_at(24), entry.0[39]);
        match entry.direction() {
            Direction::FromHost if len > self.max_from_host => Err(Status::DataLength),
            Direction::FromHost if len > 0 => match descriptor {
                IN_CAPSULE if offset == 0 && len as usize == data.len() => Ok(Some(data)),
                IN_PDUS if data.is_empty() => Ok(None),
                IN_CAPSULE | IN_PDUS => Err(Status::DataLength),
                _ => Err(Status::DataDescriptor),
            },
            _ if !data.is_empty() || entry.ticket().reply_len > MAX_BYTES => {
                Err(Status::DataLength)
            }
            Direction::ToHost if len > 0 && descriptor != IN_PDUS => Err(Status::DataDescriptor),
            _ => Ok(Some(data)),
        }
    }

    fn await_data(&mut self, entry: Entry, output: &mut SendQueue) -> Result<(), StreamError> {
        if self.transfers.len() >= self.entries.into() {
            return Err(StreamError::Limit);
        }
        self.transfers.push_back(Transfer { entry, data: BytesMut::new(), is_damaged: false });
        if self.transfers.len() <= MAX_ASKED {
            self.ask_for(&entry, output);
        }
        Ok(())
    }

    /// The command's own number serves as the transfer's tag.
    fn ask_for(&self, entry: &Entry, output: &mut SendQueue) {
        let mut header = [0; SHORT_LEN];
        header.set(0, [kind::READY_TO_TRANSFER]);
        header.set(8, entry.id().to_le_bytes());
        header.set(10, entry.id().to_le_bytes());
        header.set(16, entry.data_len().to_le_bytes());
        self.framing().send(output, header, [], 0);
    }

    /// The transfer that the data at the front of `input` continues.
    fn find_transfer(&self, input: &[u8], header: Header) -> Result<usize, StreamError> {
        let mut asked = self.transfers.iter().take(MAX_ASKED);
        let index = asked.position(|transfer| transfer.entry.id() == input.u16_at(10));
        let index = index.ok_or(StreamError::Header(10))?;
        let (transfer, len) = (&self.transfers[index], header.data_len);
        if len == 0 || input.u32_at(16) as usize != len {
            return Err(StreamError::Header(16));
        }
        let received = transfer.data.len();
        let is_next = input.u32_at(12) as usize == received && len <= transfer.len() - received;
        is_next.then_some(index).ok_or(StreamError::DataOutOfRange)
    }

    /// Returns the transfer if it is now complete.
    fn take_data(
        &mut self,
        input: &mut BytesMut,
        header: Header,
        output: &mut SendQueue,
    ) -> Result<Option<Transfer>, StreamError> {
        let index = self.find_transfer(input, header)?;
        let transfer = &mut self.transfers[index];
        let len = transfer.len();
        if transfer.data.is_empty() {
            transfer.data.reserve(len);
            self.held += len;
        }
        match header.take_data(input) {
            Some(data) => transfer.data.extend_from_slice(&data),
            None => {
                transfer.data.resize(transfer.data.len() + header.data_len, 0);
                transfer.is_damaged = true;
            }
        }
        if transfer.data.len() < len {
            return Ok(None);
        }
        self.held -= len;
        let finished = self.transfers.remove(index);
        if let Some(next) = self.transfers.get(MAX_ASKED - 1) {
            self.ask_for(&next.entry, output);
        }
        Ok(finished)
    }
}

impl Transfer {
    fn len(&self) -> usize {
        self.entry.data_len() as usize
    }
}

/// The command in the capsule at the front of `input`.
fn entry(input: &[u8]) -> Entry {
    Entry(input.array_at(8))
}
