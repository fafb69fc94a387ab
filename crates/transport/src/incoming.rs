//! The stream of frames from one peer, put back in order. No byte is taken twice.

use std::collections::BTreeMap;

use ballast_map::Peer;
use ballast_wire::Message;
use ballast_wire::frame::{FrameError, PREFIX_LEN};

use crate::Assembler;
use crate::congestion::MAX_WINDOW;
use crate::packet::{Ack, Control, distance, length};

/// What a piece takes in memory beyond its bytes.
const PIECE_COST: usize = 64;
/// No honest sender gets further ahead of a gap than a window and a packet.
const MAX_EARLY: usize = 2 * MAX_WINDOW;

pub(crate) struct Incoming {
    sender: Peer,
    /// Zero until a packet has come.
    pub stream: u64,
    /// The certificate under which the stream began.
    pub serial: u64,
    /// The highest packet number.
    pub latest: u64,
    received: u64,
    /// How far the peer is known to have sent.
    announced: u64,
    /// What lies beyond a gap, by offset.
    early: BTreeMap<u64, Vec<u8>>,
    early_bytes: usize,
    assembler: Assembler,
    /// How many packets have brought only bytes that had come before, and whether the peer has been told.
    duplicates: u64,
    has_told_of_duplicates: bool,
    /// A frame made no sense, so nothing that follows it can.
    pub is_broken: bool,
}

/// What a packet has changed.
pub(crate) struct Arrival {
    pub has_advanced: bool,
    /// It has brought bytes that had not come before.
    pub is_news: bool,
    /// The packet lies beyond a gap, and the peer should hear of that at once.
    pub shows_loss: bool,
}

impl Incoming {
    /// Joins `stream` at its first packet's floor.
    pub fn new(sender: Peer, stream: u64, serial: u64) -> Self {
        Self {
            sender,
            stream,
            serial,
            latest: 0,
            received: 0,
            announced: 0,
            early: BTreeMap::new(),
            early_bytes: 0,
            assembler: Assembler::new(sender),
            duplicates: 0,
            has_told_of_duplicates: true,
            is_broken: false,
        }
    }

    /// The memory that is taken by what cannot be delivered yet.
    pub fn held(&self) -> usize {
        self.early_bytes + self.assembler.held()
    }

    /// Whether the peer is known to owe more bytes.
    pub fn is_incomplete(&self) -> bool {
        // Part of a prefix cannot be shed, and so must not keep anybody watching.
        self.received < self.announced || self.assembler.held() > PREFIX_LEN
    }

    /// Frees that memory. The peer repeats what came early, but an unfinished message is lost.
    pub fn shed(&mut self) {
        (self.early, self.early_bytes, self.announced) = (BTreeMap::new(), 0, self.received);
        self.assembler.discard();
    }

    /// For a packet that is about to be sent.
    pub fn take_ack(&mut self) -> Ack {
        let Self { stream, latest, received, .. } = *self;
        let has_told = std::mem::replace(&mut self.has_told_of_duplicates, true);
        let duplicates = if has_told { 0 } else { self.duplicates };
        let mut ack = Ack { stream, latest, received, duplicates, ..Ack::default() };
        for (&start, bytes) in &self.early {
            let end = start + distance(bytes.len());
            if let Some(last) = ack.ranges.last_mut().filter(|last| start <= last.end) {
                last.end = last.end.max(end);
            } else if ack.is_full() {
                break;
            } else {
                ack.ranges.push(start..end);
            }
        }
        ack
    }

    pub fn accept(
        &mut self,
        control: &Control,
        data: &[u8],
        mut deliver: impl FnMut(Message),
    ) -> Result<Arrival, FrameError> {
        let (before, offset) = (self.received, control.offset.get());
        if control.floor.get() > self.received {
            (self.received, self.assembler) = (control.floor.get(), Assembler::new(self.sender));
        }
        let is_early = offset > self.received;
        let end = offset + distance(data.len());
        self.announced = self.announced.max(end + u64::from(control.has_sequel));
        let is_known = |(start, bytes): (&u64, &Vec<u8>)| end <= start + distance(bytes.len());
        let is_news = !data.is_empty()
            && end > self.received
            && !(is_early && self.early.range(..=offset).next_back().is_some_and(is_known));
        if !is_news && !data.is_empty() {
            (self.duplicates, self.has_told_of_duplicates) = (self.duplicates + 1, false);
        }
        if is_early {
            self.keep_early(offset, data);
        } else {
            self.take_in(offset, data, &mut deliver)?;
        }
        while let Some(first) = self.early.first_entry().filter(|it| *it.key() <= self.received) {
            let (offset, data) = first.remove_entry();
            self.early_bytes -= data.len() + PIECE_COST;
            self.take_in(offset, &data, &mut deliver)?;
        }
        Ok(Arrival { has_advanced: self.received > before, is_news, shows_loss: is_early })
    }

    fn keep_early(&mut self, offset: u64, data: &[u8]) {
        let is_news = data.len() > self.early.get(&offset).map_or(0, Vec::len);
        if is_news && self.early_bytes < MAX_EARLY {
            let replaced = self.early.insert(offset, data.to_vec());
            self.early_bytes += data.len() + PIECE_COST;
            self.early_bytes -= replaced.map_or(0, |old| old.len() + PIECE_COST);
        }
    }

    fn take_in(
        &mut self,
        offset: u64,
        data: &[u8],
        deliver: &mut impl FnMut(Message),
    ) -> Result<(), FrameError> {
        let known = (self.received - offset).min(distance(data.len()));
        let mut new = &data[length(known)..];
        self.received += distance(new.len());
        while !new.is_empty() {
            self.assembler.next(&mut new)?.map(&mut *deliver);
        }
        Ok(())
    }
}
