//! An NBD client's socket, with or without TLS. It never blocks.

use std::io::{self, IoSlice};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::Arc;

use bytes::{BufMut, BytesMut};
use rustix::event::{PollFd, PollFlags, Timespec};
use socket2::{SockRef, Socket};

use super::tls::{RECORD_BYTES, Session};

pub enum Stream {
    Plain(Arc<Socket>),
    Tls(Socket, Box<Session>),
}

/// What came of a read.
pub struct Received {
    /// Zero at the end of the stream.
    pub len: usize,
    /// The socket is empty, which saves the system call that would find that out.
    pub drained: bool,
}

impl Stream {
    /// Appends up to `most` bytes to `buffer`, within its capacity.
    pub fn receive(&mut self, buffer: &mut BytesMut, most: usize) -> io::Result<Received> {
        let most = most.min(buffer.capacity() - buffer.len());
        match self {
            Self::Plain(socket) => {
                let len = socket.recv(&mut buffer.spare_capacity_mut()[..most])?;
                // SAFETY: `recv` has filled that many bytes of the spare capacity.
                unsafe { buffer.advance_mut(len) };
                Ok(Received { len, drained: len < most })
            }
            Self::Tls(socket, tls) => {
                let start = buffer.len();
                buffer.put_bytes(0, most.min(RECORD_BYTES));
                let len = tls.read(socket, &mut buffer[start..]);
                buffer.truncate(start + len.as_ref().unwrap_or(&0));
                Ok(Received { len: len?, drained: false })
            }
        }
    }

    pub fn send(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        match self {
            Self::Plain(socket) => socket.send_vectored_with_flags(slices, libc::MSG_NOSIGNAL),
            Self::Tls(socket, tls) => tls.write(socket, slices),
        }
    }

    /// The socket, if another thread can write to it.
    pub fn share(&self) -> Option<Arc<Socket>> {
        match self {
            Self::Plain(socket) => Some(socket.clone()),
            Self::Tls(..) => None,
        }
    }

    /// Sends what TLS has encrypted and the socket has not yet taken.
    pub fn flush(&mut self) -> io::Result<()> {
        match self {
            Self::Plain(_) => Ok(()),
            Self::Tls(socket, tls) => tls.flush(socket),
        }
    }

    /// Whether a hang-up can be held back behind data. On a Unix socket it is seen at once.
    pub fn is_tcp(&self) -> bool {
        !SockRef::from(self).local_addr().is_ok_and(|address| address.is_unix())
    }

    /// Whether the kernel has given the far end up, and has not yet said so to a read or a write.
    pub fn has_timed_out(&self) -> bool {
        let error = SockRef::from(self).take_error();
        error.is_ok_and(|it| it.is_some_and(|it| it.kind() == io::ErrorKind::TimedOut))
    }

    /// How many of the bytes that the kernel has taken the far end has yet to acknowledge.
    pub fn unacknowledged(&self) -> io::Result<usize> {
        let mut bytes: libc::c_int = 0;
        // SAFETY: this request writes one `int`, to the place that it is given.
        if unsafe { libc::ioctl(self.as_fd().as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) } < 0 {
            return Err(io::Error::last_os_error());
        }
        usize::try_from(bytes).map_err(io::Error::other)
    }
}

impl AsFd for Stream {
    fn as_fd(&self) -> BorrowedFd<'_> {
        match self {
            Self::Plain(socket) => socket.as_fd(),
            Self::Tls(socket, _) => socket.as_fd(),
        }
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        if let Self::Tls(socket, tls) = self {
            // A courtesy, which a client that has gone or stopped reading does not get.
            let _ = tls.close(socket);
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FarEnd {
    Open,
    /// It will send no more, but may still be reading.
    Finished,
    Gone,
}

pub fn far_end(socket: impl AsFd) -> FarEnd {
    let mut asked = [PollFd::new(&socket, PollFlags::RDHUP)];
    match rustix::event::poll(&mut asked, Some(&Timespec::default())) {
        Ok(0) | Err(_) => FarEnd::Open,
        Ok(_) if asked[0].revents() == PollFlags::RDHUP => FarEnd::Finished,
        Ok(_) => FarEnd::Gone,
    }
}
