//! An NBD client that never blocks once it is open, and keeps any number of requests in flight.

use std::fs::File;
use std::io::{self, Read, Write};
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use ballast_cast::Cast;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use rustix::net::sockopt::{Timeout, set_socket_keepalive, set_socket_timeout, set_tcp_keepidle};
use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, recv, send};
use slab::Slab;

const GREETING: &[u8; 16] = b"NBDMAGICIHAVEOPT";
const FIXED_NEWSTYLE_NO_ZEROES: u32 = 3;
const OPTION_GO: u32 = 7;
const REPLY_ACK: u32 = 1;
const REPLY_INFO: u32 = 3;
const REPLY_ERROR: u32 = 1 << 31;
const DISCONNECT: u32 = 2;
const REQUEST_MAGIC: u32 = 0x2560_9513;
const REPLY_MAGIC: u32 = 0x6744_6698;
const REPLY_HEADER: usize = 16;
const FLAG_MULTI_CONN: u64 = 1 << 8;

/// Long enough for a gateway to take a volume over from one that has died.
const PATIENCE: Duration = Duration::from_secs(60);
/// The input buffer starts small, as there may be thousands, and grows to this while it fills.
const AMPLE_INPUT: usize = 256 << 10;

/// Why a connection could not be made, or has ended.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The socket failed.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The URI is malformed.
    #[error("write nbd://HOST[:PORT]/VOLUME or nbd+unix:///VOLUME?socket=PATH")]
    Uri,
    /// The server would not open the volume, for this reason.
    #[error("the server refused it: {0}")]
    Refused(String),
    /// The server hung up.
    #[error("the server closed the connection")]
    Closed,
    /// The server sent something that NBD does not allow.
    #[error("the server does not speak NBD")]
    Protocol,
}

/// The commands that this client sends, with their numbers in the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub enum Command {
    /// Reads a range.
    Read = 0,
    /// Writes one.
    Write = 1,
    /// Frees one, which then reads as zeroes.
    Trim = 4,
    /// Makes one read as zeroes.
    WriteZeroes = 6,
}

/// The bytes read, which for other commands are none, or the server's error number.
pub type Reply<'a> = Result<&'a [u8], u32>;

/// What the server has said of the volume.
struct Export {
    size: u64,
    flags: u64,
    description: Option<String>,
}

/// Each request carries a `T`, which comes back with its reply.
pub struct Connection<T> {
    socket: OwnedFd,
    export: Export,
    output: Vec<u8>,
    sent: usize,
    input: Vec<u8>,
    received: usize,
    /// By cookie, with the length of the data that the reply brings.
    in_flight: Slab<(usize, T)>,
    is_abandoned: bool,
}

impl<T> Connection<T> {
    /// Connects, and opens the volume that `uri` names.
    pub fn open(uri: &str) -> Result<Self, Error> {
        let (socket, export) = dial(uri)?;
        Self::over(socket, export)
    }

    /// The same, from one of this machine's IPv4 addresses. `uri` must give an address and a port.
    pub fn open_from(source: IpAddr, uri: &str) -> Result<Self, Error> {
        let server = uri.strip_prefix("nbd://").and_then(|it| it.split('/').next()?.parse().ok());
        let stream = dial_from(source, server.ok_or(Error::Uri)?).map_err(io::Error::from)?;
        Self::over(stream.into(), export_name(uri))
    }

    fn over(socket: OwnedFd, export: &str) -> Result<Self, Error> {
        set_socket_timeout(&socket, Timeout::Recv, Some(PATIENCE)).map_err(io::Error::from)?;
        let mut socket = File::from(socket);
        let export = negotiate(&mut socket, export)?;
        let (output, input, in_flight) = (Vec::new(), vec![0; 8192], Slab::new());
        Ok(Self {
            socket: socket.into(),
            export,
            output,
            sent: 0,
            input,
            received: 0,
            in_flight,
            is_abandoned: false,
        })
    }

    /// The volume's size in bytes.
    pub fn size(&self) -> u64 {
        self.export.size
    }

    /// How the server describes the volume, if it does.
    pub fn description(&self) -> Option<&str> {
        self.export.description.as_deref()
    }

    /// Whether the server invites several connections to one volume.
    pub fn offers_multi_conn(&self) -> bool {
        self.export.flags & FLAG_MULTI_CONN != 0
    }

    /// How many requests are waiting for their answers.
    pub fn in_flight(&self) -> usize {
        self.in_flight.len()
    }

    /// How many bytes the socket has yet to take.
    pub fn unsent(&self) -> usize {
        self.output.len() - self.sent
    }

    /// Queues a request. Returns the room for a write's data, which the caller fills.
    pub fn submit(&mut self, command: Command, offset: u64, length: u32, tag: T) -> &mut [u8] {
        let length_for = |wanted| if command == wanted { length as usize } else { 0 };
        let cookie = self.in_flight.insert((length_for(Command::Read), tag)) as u64;
        self.output.extend(REQUEST_MAGIC.to_be_bytes());
        self.output.extend((command as u32).to_be_bytes());
        self.output.extend(cookie.to_be_bytes());
        self.output.extend(offset.to_be_bytes());
        self.output.extend(length.to_be_bytes());
        let start = self.output.len();
        self.output.resize(start + length_for(Command::Write), 0);
        &mut self.output[start..]
    }

    /// Sends as much as the socket takes.
    pub fn send(&mut self) -> Result<(), Error> {
        if self.unsent() > 0 {
            let flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
            self.sent += unless_busy(send(&self.socket, &self.output[self.sent..], flags))?;
        }
        if self.sent >= self.unsent() {
            self.output.drain(..std::mem::take(&mut self.sent));
        }
        Ok(())
    }

    /// Sleeps until there is something to receive or room to send, for `limit` at most.
    pub fn wait(&self, limit: Duration) -> Result<(), Error> {
        let output = if self.unsent() > 0 { PollFlags::OUT } else { PollFlags::empty() };
        let watched = &mut [PollFd::new(&self.socket, PollFlags::IN | output)];
        unless_busy(poll(watched, limit.try_into().ok().as_ref()))?;
        Ok(())
    }

    /// Reads from the socket once, and hands over each reply that is now whole.
    pub fn receive(&mut self, mut handle: impl FnMut(T, Reply)) -> Result<(), Error> {
        let room = &mut self.input[self.received..];
        self.received += match recv(&self.socket, room, RecvFlags::DONTWAIT) {
            Ok((0, _)) => return Err(Error::Closed),
            result => unless_busy(result.map(|(count, _)| count))?,
        };
        let mut wanted = match self.received == self.input.len() {
            true => AMPLE_INPUT.min(2 * self.received),
            false => 0,
        };
        let mut rest = &self.input[..self.received];
        while let Some((header, body)) = rest.split_at_checked(REPLY_HEADER) {
            let (error, cookie) =
                (number(&header[4..8]).exact::<u32>(), number(&header[8..]).exact::<usize>());
            let known = self.in_flight.get(cookie);
            let known = known.filter(|_| header[..4] == REPLY_MAGIC.to_be_bytes());
            let expected = known.ok_or(Error::Protocol)?.0;
            let length = if error == 0 { expected } else { 0 };
            let Some((data, after)) = body.split_at_checked(length) else {
                wanted = wanted.max(REPLY_HEADER + length);
                break;
            };
            handle(self.in_flight.remove(cookie).1, if error == 0 { Ok(data) } else { Err(error) });
            rest = after;
        }
        let left = rest.len();
        self.input.copy_within(self.received - left..self.received, 0);
        self.received = left;
        self.input.resize(self.input.len().max(wanted), 0);
        Ok(())
    }

    /// Closes the connection, and returns the requests that were never answered.
    pub fn abandon(mut self) -> impl Iterator<Item = T> {
        self.is_abandoned = true;
        std::mem::take(&mut self.in_flight).into_iter().map(|(_, (_, tag))| tag)
    }
}

/// A gateway counts a client on another machine as lost, unless it says that it disconnects.
impl<T> Drop for Connection<T> {
    fn drop(&mut self) {
        if !self.is_abandoned && self.unsent() == 0 {
            let request = [&REQUEST_MAGIC.to_be_bytes()[..], &DISCONNECT.to_be_bytes(), &[0; 20]];
            let _ =
                send(&self.socket, &request.concat(), SendFlags::DONTWAIT | SendFlags::NOSIGNAL);
        }
    }
}

impl Connection<()> {
    /// Makes one request and waits for its answer. `data` is what a write sends or a read gets.
    pub fn exchange(
        &mut self,
        command: Command,
        offset: u64,
        data: &mut [u8],
    ) -> Result<Result<(), u32>, Error> {
        let room = self.submit(command, offset, data.len().exact::<u32>(), ());
        room.copy_from_slice(&data[..room.len()]);
        let (deadline, mut answer) = (Instant::now() + PATIENCE, None);
        while answer.is_none() && Instant::now() < deadline {
            self.send()?;
            self.wait(Duration::from_secs(1))?;
            self.receive(|(), reply| {
                answer = Some(reply.map(|read| data[..read.len()].copy_from_slice(read)));
            })?;
        }
        answer.ok_or(Error::Io(io::ErrorKind::TimedOut.into()))
    }
}

impl<T> AsFd for Connection<T> {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

/// The volume that a URI names.
pub fn export_name(uri: &str) -> &str {
    let path = uri.splitn(4, '/').nth(3).unwrap_or_default();
    path.split('?').next().unwrap_or_default()
}

/// The URI of a volume on a gateway. That of a Unix socket ends in a query, which the name goes before.
pub fn export_uri(gateway: &str, volume: &str) -> String {
    let (server, query) = gateway.split_at(gateway.find('?').unwrap_or(gateway.len()));
    let server =
        if server.ends_with("://") { server } else { server.strip_suffix('/').unwrap_or(server) };
    format!("{server}/{volume}{query}")
}

fn dial(uri: &str) -> Result<(OwnedFd, &str), Error> {
    if uri.starts_with("nbd+unix://") {
        let (_, path) = uri.split_once("?socket=").ok_or(Error::Uri)?;
        return Ok((UnixStream::connect(path)?.into(), export_name(uri)));
    }
    let host = uri.strip_prefix("nbd://").and_then(|it| it.split('/').next()).ok_or(Error::Uri)?;
    let has_port = host.contains(':') && !host.ends_with(']');
    let stream = TcpStream::connect(if has_port { host.into() } else { format!("{host}:10809") })?;
    stream.set_nodelay(true)?;
    keep_alive(&stream).map_err(io::Error::from)?;
    Ok((stream.into(), export_name(uri)))
}

fn dial_from(source: IpAddr, server: SocketAddr) -> Result<TcpStream, Errno> {
    let socket =
        net::socket_with(AddressFamily::INET, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
    net::bind(&socket, &SocketAddr::new(source, 0))?;
    net::connect(&socket, &server)?;
    let stream = TcpStream::from(socket);
    keep_alive(&stream).map(|()| stream)
}

/// The server speaks first, so a connection that it lost as its listener closed would never be found
/// dead. A live kernel answers these probes, and so they excuse no server that hangs.
fn keep_alive(stream: &TcpStream) -> Result<(), Errno> {
    set_socket_keepalive(stream, true)?;
    set_tcp_keepidle(stream, Duration::from_secs(2))
}

fn negotiate(socket: &mut File, export: &str) -> Result<Export, Error> {
    if take(socket, GREETING.len() + 2)?[..GREETING.len()] != *GREETING {
        return Err(Error::Protocol);
    }
    let length = export.len().exact::<u32>();
    let mut request = [&FIXED_NEWSTYLE_NO_ZEROES.to_be_bytes()[..], b"IHAVEOPT"].concat();
    request.extend([OPTION_GO, length + 6, length].iter().flat_map(|word| word.to_be_bytes()));
    request.extend(export.bytes().chain([0, 0]));
    socket.write_all(&request)?;
    let (mut size, mut flags, mut description) = (None, 0, None);
    loop {
        let header = take(socket, 20)?;
        let length = u16::try_from(number(&header[16..])).map_err(|_| Error::Protocol)?;
        let body = take(socket, length.into())?;
        match number(&header[12..16]).exact::<u32>() {
            REPLY_ACK => {
                return Ok(Export { size: size.ok_or(Error::Protocol)?, flags, description });
            }
            REPLY_INFO if body.starts_with(&[0, 0]) => {
                size = body.get(2..10).map(number);
                flags = body.get(10..12).map_or(0, number);
            }
            REPLY_INFO if body.starts_with(&[0, 2]) => {
                description = Some(String::from_utf8_lossy(&body[2..]).into());
            }
            REPLY_ERROR.. => return Err(Error::Refused(String::from_utf8_lossy(&body).into())),
            _ => {}
        }
    }
}

fn take(socket: &mut File, length: usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; length];
    socket.read_exact(&mut bytes).map(|()| bytes)
}

fn number(big_endian: &[u8]) -> u64 {
    big_endian.iter().fold(0, |number, byte| number << 8 | u64::from(*byte))
}

fn unless_busy(result: Result<usize, Errno>) -> io::Result<usize> {
    match result {
        Err(Errno::AGAIN | Errno::INTR) => Ok(0),
        result => Ok(result?),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_volume_is_named_on_either_kind_of_gateway() {
        for gateway in ["nbd://host:1", "nbd://host:1/"] {
            assert_eq!(export_uri(gateway, "v"), "nbd://host:1/v");
        }
        for gateway in ["nbd+unix://?socket=/a/b", "nbd+unix:///?socket=/a/b"] {
            assert_eq!(export_uri(gateway, "v"), "nbd+unix:///v?socket=/a/b");
        }
    }
}
