//! An NBD client's socket, with or without TLS. It never blocks.

use std::io::{self, IoSlice, Read, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::Arc;

use bytes::{BufMut, BytesMut};
use rustix::event::{PollFd, PollFlags, Timespec};
use rustls::{ServerConnection, StreamOwned};
use socket2::{SockRef, Socket};

/// The most that TLS yields at a time.
const RECORD_BYTES: usize = 16 << 10;

/// Its own `read` and `write` are never used, since each may do the other's work. A request that a
/// write took from the socket would raise no event, and so would never be answered.
type Tls = StreamOwned<ServerConnection, Socket>;

pub enum Stream {
    Plain(Arc<Socket>),
    Tls(Box<Tls>),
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
            Self::Tls(tls) => {
                let start = buffer.len();
                buffer.put_bytes(0, most.min(RECORD_BYTES));
                let len = decrypt(tls, &mut buffer[start..]);
                buffer.truncate(start + len.as_ref().unwrap_or(&0));
                Ok(Received { len: len?, drained: false })
            }
        }
    }

    pub fn send(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        match self {
            Self::Plain(socket) => socket.send_vectored_with_flags(slices, libc::MSG_NOSIGNAL),
            Self::Tls(tls) => {
                send_records(tls)?;
                let len = tls.conn.writer().write_vectored(slices)?;
                // What the socket does not take now is left for `flush`, which says why.
                _ = send_records(tls);
                Ok(len)
            }
        }
    }

    /// The socket, if another thread can write to it.
    pub fn share(&self) -> Option<Arc<Socket>> {
        match self {
            Self::Plain(socket) => Some(socket.clone()),
            Self::Tls(_) => None,
        }
    }

    /// Sends what TLS has encrypted and the socket has not yet taken.
    pub fn flush(&mut self) -> io::Result<()> {
        match self {
            Self::Plain(_) => Ok(()),
            Self::Tls(tls) => send_records(tls),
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

fn decrypt(tls: &mut Tls, buffer: &mut [u8]) -> io::Result<usize> {
    loop {
        match tls.conn.reader().read(buffer) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            result => return result,
        }
        tls.conn.read_tls(&mut tls.sock)?;
        tls.conn
            .process_new_packets()
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
    }
}

fn send_records(tls: &mut Tls) -> io::Result<()> {
    while tls.conn.wants_write() {
        if tls.conn.write_tls(&mut tls.sock)? == 0 {
            return Err(io::ErrorKind::WriteZero.into());
        }
    }
    Ok(())
}

impl AsFd for Stream {
    fn as_fd(&self) -> BorrowedFd<'_> {
        match self {
            Self::Plain(socket) => socket.as_fd(),
            Self::Tls(tls) => tls.sock.as_fd(),
        }
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        if let Self::Tls(tls) = self {
            tls.conn.send_close_notify();
            // A courtesy, which a client that has gone or stopped reading does not get.
            let _ = tls.conn.write_tls(&mut tls.sock);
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

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;

    use rustls::{ClientConfig, ClientConnection, RootCertStore, ServerConfig};

    use super::*;

    /// Both ends of a session over sockets that never block.
    fn connect() -> (Stream, StreamOwned<ClientConnection, UnixStream>) {
        let made = rcgen::generate_simple_self_signed(["gateway".to_owned()]).unwrap();
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let mut roots = RootCertStore::empty();
        roots.add(made.cert.der().clone()).unwrap();
        let server = ServerConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(vec![made.cert.der().clone()], made.signing_key.into());
        let client = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        let mut server = ServerConnection::new(server.unwrap().into()).unwrap();
        let mut client =
            ClientConnection::new(client.into(), "gateway".try_into().unwrap()).unwrap();
        let (mut near, mut far) = UnixStream::pair().unwrap();
        [&near, &far].iter().for_each(|socket| socket.set_nonblocking(true).unwrap());
        while server.is_handshaking() {
            _ = (client.complete_io(&mut far), server.complete_io(&mut near));
        }
        (
            Stream::Tls(Box::new(StreamOwned::new(server, near.into()))),
            StreamOwned::new(client, far),
        )
    }

    #[test]
    fn sending_to_a_full_socket_leaves_a_request_where_it_raises_an_event() {
        let (mut stream, mut client) = connect();
        client.write_all(b"request").unwrap();
        let reply = [0; RECORD_BYTES];
        while stream.send(&[IoSlice::new(&reply)]).is_ok_and(|len| len > 0) {}
        assert_eq!(stream.flush().unwrap_err().kind(), io::ErrorKind::WouldBlock);
        assert!(rustix::io::ioctl_fionread(&stream).unwrap() > 0);
        let mut input = BytesMut::with_capacity(64);
        stream.receive(&mut input, 64).unwrap();
        assert_eq!(input, b"request"[..]);
    }
}
