//! A front end and its guest in miniature, for tests and fuzzing. Unlike a real driver, it will
//! put anything at all in its ring.

use std::fs::File;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;

use rustix::event::{EventfdFlags, eventfd};
use rustix::fs::MemfdFlags;

pub use crate::block::kind as request;
use crate::control::feature;
pub use crate::message::kind as message;
use crate::message::{VERSION, send};
use crate::ring::DESCRIPTOR_LEN;
pub use crate::ring::{INDIRECT, NEXT, WRITABLE};

/// The features that it uses.
pub const FEATURES: u64 = feature::ALL & !feature::PROTOCOL & !feature::LOG_DIRTY;
/// Those, and the log of dirty pages.
pub const MIGRATING: u64 = FEATURES | feature::LOG_DIRTY;
/// How many descriptors the ring has.
pub const RING_SIZE: u16 = 16;
/// How much memory the guest has.
pub const MEMORY_SIZE: u64 = 1 << 20;
/// The guest's addresses. The table is at zero.
pub const AVAILABLE: u64 = 0x100;
/// The address of the used ring.
pub const USED: u64 = 0x200;
/// The first address beyond the rings, which is free for buffers.
pub const FREE: u64 = 0x300;

/// One entry of the table of descriptors.
#[derive(Clone, Copy, Debug)]
pub struct Descriptor {
    /// Where its buffer is in the guest's memory.
    pub address: u64,
    /// How long the buffer is.
    pub len: u32,
    /// Any of `NEXT`, `WRITABLE` and `INDIRECT`.
    pub flags: u16,
    /// The descriptor that follows it in its chain.
    pub next: u16,
}

/// Its methods panic on failure.
pub struct FrontEnd {
    /// The guest's memory.
    pub memory: File,
    kick: OwnedFd,
}

impl Default for FrontEnd {
    fn default() -> Self {
        let memory = File::from(rustix::fs::memfd_create("guest", MemfdFlags::CLOEXEC).unwrap());
        memory.set_len(MEMORY_SIZE).unwrap();
        let kick = eventfd(0, EventfdFlags::CLOEXEC).unwrap();
        Self { memory, kick }
    }
}

/// Sends one message over the control socket.
pub fn tell(socket: &UnixStream, kind: u32, body: &[u8], file: Option<BorrowedFd>) {
    send(socket, kind, VERSION, body, file.as_slice()).unwrap();
}

impl FrontEnd {
    /// Starts one queue, as QEMU does when it connects or reconnects.
    pub fn introduce(&self, socket: &UnixStream) {
        let tell = |kind, words: &[u64], file| {
            tell(
                socket,
                kind,
                &words.iter().flat_map(|w| w.to_ne_bytes()).collect::<Vec<_>>(),
                file,
            );
        };
        let size = u64::from(RING_SIZE);
        tell(message::SET_FEATURES, &[FEATURES], None);
        tell(message::ADD_MEM_REG, &[0, 0, MEMORY_SIZE, 0, 0], Some(self.memory.as_fd()));
        tell(message::SET_VRING_NUM, &[size << 32], None);
        tell(message::SET_VRING_BASE, &[u64::from(self.index(USED)) << 32], None);
        tell(message::SET_VRING_ADDR, &[0, 0, USED, AVAILABLE, 0], None);
        tell(message::SET_VRING_KICK, &[0], Some(self.kick.as_fd()));
    }

    /// Writes to the guest's memory.
    pub fn write(&self, address: u64, bytes: &[u8]) {
        self.memory.write_all_at(bytes, address).unwrap();
    }

    /// Reads from the guest's memory.
    pub fn read(&self, address: u64, len: usize) -> Vec<u8> {
        let mut bytes = vec![0; len];
        self.memory.read_exact_at(&mut bytes, address).unwrap();
        bytes
    }

    /// Fills in one entry of the table of descriptors.
    pub fn describe(&self, index: u16, Descriptor { address, len, flags, next }: Descriptor) {
        let rest = u64::from(len) | u64::from(flags) << 32 | u64::from(next) << 48;
        self.write(
            u64::from(index) * DESCRIPTOR_LEN,
            &[address, rest].map(u64::to_le_bytes).concat(),
        );
    }

    /// Lays out a well-formed request in descriptors `head..head + 3`, without offering it.
    pub fn prepare(&self, head: u16, kind: u32, sector: u64, data: u64, len: u32) {
        let header = Self::status_at(head) - 16;
        self.write(header, &[kind.into(), sector, u64::MAX].map(u64::to_le_bytes).concat());
        let answers = matches!(kind, request::READ | request::GET_SERIAL);
        let direction = if answers { WRITABLE } else { 0 };
        let parts = [(header, 16, NEXT), (data, len, NEXT | direction), (header + 16, 1, WRITABLE)];
        for (index, (address, len, flags)) in (head..).zip(parts) {
            self.describe(index, Descriptor { address, len, flags, next: index + 1 });
        }
    }

    /// Puts the chain that begins at `head` in the available ring.
    pub fn offer(&self, head: u16) {
        let index = self.index(AVAILABLE);
        self.write(AVAILABLE + 4 + 2 * u64::from(index % RING_SIZE), &head.to_le_bytes());
        self.write(AVAILABLE + 2, &index.wrapping_add(1).to_le_bytes());
        rustix::io::write(&self.kick, &1u64.to_ne_bytes()).unwrap();
    }

    /// How many requests have been through the available or the used ring.
    pub fn index(&self, ring: u64) -> u16 {
        u16::from_le_bytes(self.read(ring + 2, 2).try_into().unwrap())
    }

    /// The status of a prepared request, once it has one. Zero is success.
    pub fn status(&self, head: u16) -> Option<u8> {
        Some(self.read(Self::status_at(head), 1)[0]).filter(|&status| status != u8::MAX)
    }

    /// The address of that status.
    pub fn status_at(head: u16) -> u64 {
        FREE + u64::from(head) * 32 + 16
    }
}
