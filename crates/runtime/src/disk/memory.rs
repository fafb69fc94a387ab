//! A file in memory is read and written on the spot. That takes about a microsecond for a block,
//! and handing it to another thread, as io_uring would, takes many times more.

use std::collections::VecDeque;
use std::fs::File;
use std::sync::Arc;

use ballast_map::Time;
use ballast_store::device::{Io, IoClass, IoId, IoResult};
use ballast_wire::Rewind;

use super::Engine;
use super::operation::Operation;

/// How much work that nobody waits for is done in one kick, beyond keeping up with the rest.
const UNHURRIED_BYTES: usize = 256 << 10;

pub struct Memory {
    file: Arc<File>,
    unhurried: VecDeque<Io>,
    /// The bytes journalled since the last kick, which all have to be written again.
    journalled: usize,
    done: VecDeque<(IoId, IoResult)>,
}

impl Memory {
    pub fn new(file: Arc<File>) -> Self {
        Self { file, unhurried: VecDeque::new(), journalled: 0, done: VecDeque::new() }
    }

    fn run(&mut self, io: Io) {
        self.done.push_back((io.id, Operation::new(io.op, 1).run(&self.file)));
    }
}

impl Engine for Memory {
    fn name(&self) -> &'static str {
        "memory"
    }

    fn push(&mut self, io: Io) {
        if io.class == IoClass::Journal {
            self.journalled += io.op.bytes();
        }
        match io.class {
            IoClass::Journal | IoClass::Read => self.run(io),
            IoClass::Apply | IoClass::Background => self.unhurried.push_back(io),
        }
    }

    fn kick(&mut self, _: Time) {
        let (mut bytes, most) = (0, UNHURRIED_BYTES + std::mem::take(&mut self.journalled));
        while bytes < most
            && let Some(io) = self.unhurried.pop_front()
        {
            bytes += io.op.bytes();
            self.run(io);
        }
        self.unhurried.rewind();
    }

    fn poll_completion(&mut self, _: Time) -> Option<(IoId, IoResult)> {
        self.done.rewind();
        self.done.pop_front()
    }

    fn poll_timeout(&self) -> Time {
        if self.unhurried.is_empty() && self.done.is_empty() { Time::NEVER } else { Time(0) }
    }
}
