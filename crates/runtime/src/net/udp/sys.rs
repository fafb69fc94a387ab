//! Linux's calls for many datagrams at once, and for news of those that could not be delivered.

use std::mem::zeroed;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6};
use std::os::fd::AsRawFd;
use std::{io, ptr};

use ballast_cast::Cast;
use ballast_transport::Path;
use libc::{c_int, iovec, mmsghdr, msghdr, sockaddr_in, sockaddr_in6, socklen_t};
use socket2::{Domain, SockAddr, Socket, Type};

/// The most messages in one call.
pub const BATCH: usize = 16;
/// All peers share the socket's buffers, which take memory only while they hold something.
const BUFFER_BYTES: c_int = 8 << 20;
/// With less, bursts from several peers at once are lost and must be sent again.
const AMPLE_BUFFER_BYTES: usize = 2 << 20;

/// Datagrams for one peer that lie end to end in a buffer. All but the last are `segment` long.
#[derive(Clone, Copy)]
pub struct Run {
    pub path: Path,
    pub start: usize,
    pub len: usize,
    pub segment: usize,
}

/// The same from a peer, in a slot of its own.
pub struct Arrival {
    pub from: SocketAddr,
    pub len: usize,
    pub segment: usize,
}

/// Room for the ancillary data of one message, suitably aligned.
type Ancillary = [u64; 16];

pub fn bind(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
    // These apply to an IPv6 socket too, for its IPv4 peers.
    set(&socket, libc::IPPROTO_IP, libc::IP_RECVERR, 1)?;
    set(&socket, libc::IPPROTO_IP, libc::IP_MTU_DISCOVER, libc::IP_PMTUDISC_DO)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
        set(&socket, libc::IPPROTO_IPV6, libc::IPV6_RECVERR, 1)?;
        set(&socket, libc::IPPROTO_IPV6, libc::IPV6_MTU_DISCOVER, libc::IPV6_PMTUDISC_DO)?;
    }
    _ = set(&socket, libc::SOL_UDP, libc::UDP_GRO, 1);
    for (privileged, limited) in
        [(libc::SO_RCVBUFFORCE, libc::SO_RCVBUF), (libc::SO_SNDBUFFORCE, libc::SO_SNDBUF)]
    {
        set(&socket, libc::SOL_SOCKET, privileged, BUFFER_BYTES)
            .or_else(|_| set(&socket, libc::SOL_SOCKET, limited, BUFFER_BYTES))?;
    }
    socket.bind(&address.into())?;
    Ok(socket)
}

pub fn warn_of_small_buffers(socket: &Socket) -> io::Result<()> {
    let bytes = socket.recv_buffer_size()?.min(socket.send_buffer_size()?);
    if bytes < AMPLE_BUFFER_BYTES {
        tracing::warn!(
            bytes,
            "small socket buffers slow large transfers: raise net.core.rmem_max and wmem_max to {BUFFER_BYTES}"
        );
    }
    Ok(())
}

pub fn can_segment(socket: &Socket) -> bool {
    set(socket, libc::SOL_UDP, libc::UDP_SEGMENT, 0).is_ok()
}

/// The route's MTU, less the headers of IP and UDP. Nothing is sent.
pub fn max_datagram(source: IpAddr, to: SocketAddr) -> io::Result<usize> {
    let socket = Socket::new(Domain::for_address(to), Type::DGRAM, None)?;
    if !source.is_unspecified() {
        socket.bind(&SocketAddr::new(source, 0).into())?;
    }
    socket.connect(&to.into())?;
    let (level, option, headers) = match to {
        SocketAddr::V4(_) => (libc::IPPROTO_IP, libc::IP_MTU, 28),
        SocketAddr::V6(_) => (libc::IPPROTO_IPV6, libc::IPV6_MTU, 48),
    };
    let (mut mtu, mut len): (c_int, _) = (0, size::<c_int>());
    // SAFETY: the descriptor is open, and `mtu` has `len` bytes.
    check(unsafe {
        libc::getsockopt(socket.as_raw_fd(), level, option, (&raw mut mtu).cast(), &mut len)
    })?;
    Ok(usize::try_from(mtu - headers).unwrap_or(0))
}

/// What the kernel is told of each message in a call. It is kept, so that a call sets only what differs.
pub struct Batch {
    messages: [mmsghdr; BATCH],
    parts: [Parts; BATCH],
}

/// What a message points to.
struct Parts {
    /// Room for an address of either kind.
    address: sockaddr_in6,
    bytes: iovec,
    /// Room for one header and its value.
    ancillary: [u64; 3],
}

// SAFETY: its pointers are followed only during a call, which has just set them.
unsafe impl Send for Batch {}

impl Batch {
    pub fn new() -> Self {
        // SAFETY: it consists of integers and pointers, which may be null.
        unsafe { zeroed() }
    }

    /// Sends the first few runs, and says how many.
    pub fn send(&mut self, socket: &Socket, buffer: &[u8], runs: &[Run]) -> io::Result<usize> {
        let runs = &runs[..runs.len().min(BATCH)];
        for (at, run) in runs.iter().enumerate() {
            let address_len = write_address(run.path.far, &mut self.parts[at].address);
            let message =
                self.describe(at, ptr::from_ref(&buffer[run.start..][..run.len]).cast_mut());
            message.msg_namelen = address_len;
            if run.len <= run.segment {
                message.msg_controllen = 0;
                continue;
            }
            let segment = u16::try_from(run.segment).expect("it is a datagram's length");
            // SAFETY: the ancillary data has just the room for one header and its value.
            unsafe {
                let header = libc::CMSG_FIRSTHDR(message);
                ((*header).cmsg_level, (*header).cmsg_type) = (libc::SOL_UDP, libc::UDP_SEGMENT);
                (*header).cmsg_len = libc::CMSG_LEN(size::<u16>()) as _;
                libc::CMSG_DATA(header).cast::<u16>().write_unaligned(segment);
            }
        }
        let (first, count) = (self.messages.as_mut_ptr(), runs.len().exact());
        // SAFETY: so many messages point into `self` and `buffer`, which outlive the call.
        check(unsafe { libc::sendmmsg(socket.as_raw_fd(), first, count, 0) })
    }

    /// Fills the first few of `slots`, of which there are at most [`BATCH`], and says how many.
    pub fn receive<'a>(
        &mut self,
        socket: &Socket,
        slots: impl ExactSizeIterator<Item = &'a mut [u8]>,
    ) -> io::Result<usize> {
        let room = slots.len().exact();
        for (at, slot) in slots.enumerate() {
            self.describe(at, slot);
        }
        let first = self.messages.as_mut_ptr();
        // SAFETY: so many messages point into `self` and `slots`, which outlive the call.
        check(unsafe { libc::recvmmsg(socket.as_raw_fd(), first, room, 0, ptr::null_mut()) })
    }

    /// What [`Batch::receive`] has put in one of the slots.
    pub fn arrival(&self, at: usize) -> Arrival {
        let (message, parts) = (&self.messages[at], &self.parts[at]);
        let len = usize::try_from(message.msg_len).expect("it fits its slot");
        let mut message = message.msg_hdr;
        message.msg_control = parts.ancillary.as_ptr().cast_mut().cast();
        // SAFETY: the kernel has filled the ancillary data in, and gives this value as an integer.
        let segment = unsafe { find::<c_int>(&message, &[(libc::SOL_UDP, libc::UDP_GRO)]) };
        let segment = segment.and_then(|it| it.try_into().ok()).unwrap_or(len);
        Arrival { from: socket_address(&parts.address), len, segment }
    }

    fn describe(&mut self, at: usize, bytes: *mut [u8]) -> &mut msghdr {
        let (message, parts) = (&mut self.messages[at].msg_hdr, &mut self.parts[at]);
        parts.bytes = iovec { iov_base: bytes.cast(), iov_len: bytes.len() };
        (message.msg_iov, message.msg_iovlen) = (&raw mut parts.bytes, 1);
        message.msg_name = (&raw mut parts.address).cast();
        message.msg_namelen = size::<sockaddr_in6>();
        message.msg_control = (&raw mut parts.ancillary).cast();
        message.msg_controllen = size_of_val(&parts.ancillary) as _;
        message
    }
}

/// Takes the oldest error. Returns its number, and how much of the datagram is now in `quoted`.
pub fn receive_error(socket: &Socket, quoted: &mut [u8]) -> io::Result<(c_int, usize)> {
    let mut bytes = iovec { iov_base: quoted.as_mut_ptr().cast(), iov_len: quoted.len() };
    let mut ancillary = Ancillary::default();
    let mut message = message(&mut bytes, &mut ancillary);
    // SAFETY: the message points to `bytes`, `quoted` and `ancillary`, which outlive the call.
    let len =
        check(unsafe { libc::recvmsg(socket.as_raw_fd(), &mut message, libc::MSG_ERRQUEUE) })?;
    let kinds = [(libc::IPPROTO_IP, libc::IP_RECVERR), (libc::IPPROTO_IPV6, libc::IPV6_RECVERR)];
    // SAFETY: the kernel has filled the message in, and both kinds begin with the error's number.
    Ok((unsafe { find::<c_int>(&message, &kinds) }.unwrap_or(0), len))
}

fn message(bytes: &mut iovec, ancillary: &mut [u64]) -> msghdr {
    // SAFETY: it consists of integers and pointers, which may be null.
    let mut message: msghdr = unsafe { zeroed() };
    (message.msg_iov, message.msg_iovlen) = (bytes, 1);
    message.msg_control = ancillary.as_mut_ptr().cast();
    message.msg_controllen = size_of_val(ancillary) as _;
    message
}

/// The first ancillary value that is of one of these levels and types.
///
/// # Safety
///
/// The message's ancillary data is valid, and such a value begins with a `T`.
unsafe fn find<T>(message: &msghdr, kinds: &[(c_int, c_int)]) -> Option<T> {
    // SAFETY: as the caller has promised.
    unsafe {
        let mut next = libc::CMSG_FIRSTHDR(message);
        while let Some(header) = next.as_ref() {
            if kinds.contains(&(header.cmsg_level, header.cmsg_type)) {
                return Some(libc::CMSG_DATA(next).cast::<T>().read_unaligned());
            }
            next = libc::CMSG_NXTHDR(message, next);
        }
    }
    None
}

/// Returns how much of `room` the address takes.
fn write_address(address: SocketAddr, room: &mut sockaddr_in6) -> socklen_t {
    let address = SockAddr::from(address);
    // SAFETY: it has room for an address of any kind, and is zeroed beyond its own.
    *room = unsafe { address.as_ptr().cast::<sockaddr_in6>().read() };
    address.len()
}

fn socket_address(address: &sockaddr_in6) -> SocketAddr {
    if c_int::from(address.sin6_family) == libc::AF_INET {
        // SAFETY: the kernel has put the shorter kind of address here.
        let address = unsafe { ptr::from_ref(address).cast::<sockaddr_in>().read() };
        return (
            Ipv4Addr::from_bits(u32::from_be(address.sin_addr.s_addr)),
            u16::from_be(address.sin_port),
        )
            .into();
    }
    let (ip, port) = (Ipv6Addr::from(address.sin6_addr.s6_addr), u16::from_be(address.sin6_port));
    match ip.to_ipv4_mapped() {
        Some(ip) => (ip, port).into(),
        None => SocketAddrV6::new(ip, port, 0, address.sin6_scope_id).into(),
    }
}

pub fn set(socket: &Socket, level: c_int, option: c_int, value: c_int) -> io::Result<()> {
    let (value, len) = ((&raw const value).cast(), size::<c_int>());
    // SAFETY: the descriptor is open, and `value` points to `len` bytes that outlive the call.
    check(unsafe { libc::setsockopt(socket.as_raw_fd(), level, option, value, len) }).map(drop)
}

fn size<T>() -> socklen_t {
    size_of::<T>().try_into().expect("it is small")
}

/// A negative result means that the call has failed.
fn check(result: impl TryInto<usize>) -> io::Result<usize> {
    result.try_into().map_err(|_| io::Error::last_os_error())
}
