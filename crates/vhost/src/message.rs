//! The control socket's framing: a header, a short body, and descriptors passed beside them.

use std::io::{self, ErrorKind, IoSlice, IoSliceMut};
use std::mem::{self, MaybeUninit};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use ballast_cast::Cast;
use bytes::Buf;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags,
};

const HEADER_LEN: usize = 12;
const MAX_BODY_BYTES: usize = 4096;
const MAX_FILES: usize = 8;

pub const VERSION: u32 = 1;
pub const IS_REPLY: u32 = 1 << 2;
pub const NEEDS_REPLY: u32 = 1 << 3;

/// The types of message, as the vhost-user specification numbers them.
pub mod kind {
    /// Asks which virtio features the device has.
    pub const GET_FEATURES: u32 = 1;
    /// Says which of them the guest uses.
    pub const SET_FEATURES: u32 = 2;
    /// Begins a session.
    pub const SET_OWNER: u32 = 3;
    /// Shares all of the guest's memory.
    pub const SET_MEM_TABLE: u32 = 5;
    /// Shares the log of dirty pages, for live migration.
    pub const SET_LOG_BASE: u32 = 6;
    /// Sets a ring's size.
    pub const SET_VRING_NUM: u32 = 8;
    /// Says where a ring is.
    pub const SET_VRING_ADDR: u32 = 9;
    /// Says which of a ring's requests comes next.
    pub const SET_VRING_BASE: u32 = 10;
    /// Stops a ring, and asks which request comes next.
    pub const GET_VRING_BASE: u32 = 11;
    /// Passes the descriptor by which the guest announces requests, and starts the ring.
    pub const SET_VRING_KICK: u32 = 12;
    /// Passes the descriptor by which the device announces answers.
    pub const SET_VRING_CALL: u32 = 13;
    /// Passes the descriptor by which it could announce errors.
    pub const SET_VRING_ERR: u32 = 14;
    /// Asks which extensions of vhost-user the device has.
    pub const GET_PROTOCOL_FEATURES: u32 = 15;
    /// Says which of them the front end uses.
    pub const SET_PROTOCOL_FEATURES: u32 = 16;
    /// Asks how many queues the device can have.
    pub const GET_QUEUE_NUM: u32 = 17;
    /// Turns a ring on or off.
    pub const SET_VRING_ENABLE: u32 = 18;
    /// Passes a socket for the device's own messages.
    pub const SET_BACKEND_REQ_FD: u32 = 21;
    /// Reads the device's configuration, such as its size.
    pub const GET_CONFIG: u32 = 24;
    /// Asks how many regions of memory the device can map.
    pub const GET_MAX_MEM_SLOTS: u32 = 36;
    /// Shares one more region.
    pub const ADD_MEM_REG: u32 = 37;
    /// Withdraws one.
    pub const REM_MEM_REG: u32 = 38;

    /// Those that are answered whether or not an answer is asked for.
    pub const QUESTIONS: [u32; 7] = [
        GET_FEATURES,
        SET_LOG_BASE,
        GET_VRING_BASE,
        GET_PROTOCOL_FEATURES,
        GET_QUEUE_NUM,
        GET_CONFIG,
        GET_MAX_MEM_SLOTS,
    ];

    /// Our own, with which a keeper begins. It passes the front end's socket, only to be watched.
    /// Its body is that of the last `SERVE` that the keeper has heard, if any.
    pub const KEEP: u32 = 0xba11_0001;
    /// Our own, which tells a keeper to drop its front end and not to come back.
    pub const REFUSE: u32 = 0xba11_0002;
    /// Our own, which gives a keeper the volume and cluster that its front end is about to be served.
    pub const SERVE: u32 = 0xba11_0003;

    /// The one message that goes the other way, on a socket of its own.
    pub const CONFIG_CHANGED: u32 = 2;
}

pub struct Message {
    pub kind: u32,
    pub needs_reply: bool,
    pub body: Vec<u8>,
    pub files: Vec<OwnedFd>,
}

impl Message {
    pub fn try_clone(&self) -> io::Result<Self> {
        let files = self.files.iter().map(OwnedFd::try_clone).collect::<io::Result<_>>()?;
        Ok(Self { body: self.body.clone(), files, ..*self })
    }
}

/// Gathers one message. It never reads past its end, so descriptors go with the right one.
#[derive(Default)]
pub struct Inbox {
    bytes: Vec<u8>,
    files: Vec<OwnedFd>,
}

impl Inbox {
    /// Whether no part of a message has been read.
    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// How many descriptors have come with that part.
    pub fn files(&self) -> usize {
        self.files.len()
    }

    /// Returns nothing if the socket would block first.
    pub fn receive(&mut self, socket: impl AsFd) -> io::Result<Option<Message>> {
        loop {
            let body_len = self.bytes.get(8..HEADER_LEN).map_or(0, |mut len| len.get_u32_ne());
            if body_len as usize > MAX_BODY_BYTES || self.files.len() > MAX_FILES {
                return Err(io::Error::new(ErrorKind::InvalidData, "a message is too large"));
            }
            let missing = HEADER_LEN + body_len as usize - self.bytes.len();
            if missing == 0 {
                return Ok(Some(self.take()));
            }
            match self.read(socket.as_fd(), missing) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(None),
                Err(error) => return Err(error),
                Ok(0) => return Err(ErrorKind::ConnectionReset.into()),
                Ok(_) => {}
            }
        }
    }

    fn read(&mut self, socket: BorrowedFd, most: usize) -> io::Result<usize> {
        let mut bytes = vec![0; most];
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_FILES))];
        let mut beside = RecvAncillaryBuffer::new(&mut space);
        let flags = RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
        let places = &mut [IoSliceMut::new(&mut bytes)];
        let len = rustix::net::recvmsg(socket, places, &mut beside, flags)?.bytes;
        self.bytes.extend_from_slice(&bytes[..len]);
        for passed in beside.drain() {
            if let RecvAncillaryMessage::ScmRights(files) = passed {
                self.files.extend(files);
            }
        }
        Ok(len)
    }

    fn take(&mut self) -> Message {
        let Self { mut bytes, files } = mem::take(self);
        let body = bytes.split_off(HEADER_LEN);
        let mut header = &bytes[..];
        let (kind, flags) = (header.get_u32_ne(), header.get_u32_ne());
        Message { kind, needs_reply: flags & NEEDS_REPLY != 0, body, files }
    }
}

/// Fails rather than wait: a peer that lets a socket fill with messages this short is broken.
pub fn send(
    socket: impl AsFd,
    kind: u32,
    flags: u32,
    body: &[u8],
    files: &[BorrowedFd],
) -> io::Result<()> {
    let header = [kind, flags, body.len().exact::<u32>()].map(u32::to_ne_bytes);
    let bytes = [header.as_flattened(), body].concat();
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_FILES))];
    let mut beside = SendAncillaryBuffer::new(&mut space);
    if !files.is_empty() {
        beside.push(SendAncillaryMessage::ScmRights(files));
    }
    let how = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
    let sent = rustix::net::sendmsg(socket, &[IoSlice::new(&bytes)], &mut beside, how)?;
    if sent == bytes.len() { Ok(()) } else { Err(ErrorKind::WriteZero.into()) }
}

/// Whether the other end has closed the socket.
pub fn has_ended(socket: impl AsFd) -> bool {
    let mut sockets = [PollFd::new(&socket, PollFlags::HUP)];
    poll(&mut sockets, Some(&Timespec::default())).is_ok_and(|ready| ready > 0)
}
