//! Large entries on their way to clean extents.
//!
//! The journal holds back an entry's record, and all after it, until its bytes are durable. That
//! costs a second wait, but recovery then never has to judge whether an extent is torn, which it
//! could not: a later write may have changed it in place.

use std::collections::VecDeque;

use ballast_map::ChunkKey;
use bytes::Bytes;
use smallvec::smallvec;

use crate::device::IoClass;
use crate::layout::Extent;
use crate::ops::Purpose;
use crate::{Core, Ticket};

const MAX_IN_FLIGHT: usize = 32;

#[derive(Debug, Default)]
pub struct Placing {
    /// In order. The first `issued` are in flight or done.
    writes: VecDeque<Write>,
    issued: usize,
}

#[derive(Debug)]
struct Write {
    ticket: Ticket,
    name: (ChunkKey, u64),
    extent: Extent,
    data: Bytes,
    is_done: bool,
}

impl Placing {
    pub fn backlog(&self) -> usize {
        self.writes.front().map_or(0, |write| write.data.len() * self.writes.len())
    }

    /// The first entry that is not in its extent yet.
    pub fn oldest(&self) -> Option<Ticket> {
        self.writes.front().map(|write| write.ticket)
    }

    pub fn push(&mut self, ticket: Ticket, name: (ChunkKey, u64), extent: Extent, data: Bytes) {
        self.writes.push_back(Write { ticket, name, extent, data, is_done: false });
    }

    pub fn pump(&mut self, core: &mut Core) {
        while let Some(write) = self.writes.get(self.issued).filter(|_| self.issued < MAX_IN_FLIGHT)
        {
            let (offset, parts) =
                (core.layout.offset_of(write.extent.place(0)), smallvec![write.data.clone()]);
            core.ops.write_durably(Purpose::Place(write.ticket), IoClass::Journal, offset, parts);
            self.issued += 1;
        }
    }

    pub fn handle_written(&mut self, ticket: Ticket, core: &mut Core) {
        let write = self.writes.iter_mut().find(|write| write.ticket == ticket);
        write.expect("it is in flight").is_done = true;
        while let Some(write) = self.writes.pop_front_if(|write| write.is_done) {
            self.issued -= 1;
            core.state.dirty.forget_placed(write.extent, &write.data);
            // The entry may have been truncated, and another have its name.
            let holding = core.state.claims.held.get_mut(&write.name);
            if let Some(holding) = holding.filter(|holding| holding.extent == write.extent) {
                holding.is_written = true;
            }
        }
    }
}
