//! The TCP options of a link.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

use ballast_cast::Cast;
use ballast_wire::Backlog;
use mio::net::{TcpListener, TcpStream};
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};

/// TCP doubles its wait with each try. It stops here, so that service resumes within a second of the
/// end of a cut, however long that lasted.
const MAX_RETRANSMISSION: Duration = Duration::from_secs(1);
/// A link whose bytes go unacknowledged for this long is closed, and dialled afresh. On an overloaded
/// path that adds a handshake and a copy of everything in flight, so it is not done lightly.
const UNACKNOWLEDGED_LIMIT: Duration = Duration::from_secs(20);
/// The same where the kernel will not stop doubling: by now the next try would be over a second away.
const LIMIT_IF_DOUBLING: Duration = Duration::from_millis(1700);
/// Only to free the idle links of machines that have vanished.
const KEEPALIVE: Duration = Duration::from_secs(300);
const MIN_RETRANSMISSION: Duration = Duration::from_millis(40);
/// Fits in the 1,280 bytes that any path carries.
const MAX_SEGMENT: u32 = 1220;
pub const BACKLOG: i32 = 4096;

pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = open(address)?;
    use_short_packets(&socket)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    Ok(TcpListener::from_std(socket.into()))
}

/// Starts to connect.
pub fn dial(source: Option<IpAddr>, address: SocketAddr) -> io::Result<TcpStream> {
    let socket = open(address)?;
    use_short_packets(&socket)?;
    if let Some(source) = source.filter(|source| !source.is_unspecified()) {
        socket.bind(&SocketAddr::new(source, 0).into())?;
    }
    start_connecting(&socket, address)?;
    Ok(TcpStream::from_std(socket.into()))
}

pub fn start_connecting(socket: &Socket, address: SocketAddr) -> io::Result<()> {
    match socket.connect(&address.into()) {
        Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error),
        _ => Ok(()),
    }
}

/// TCP hangs on a path that silently drops long packets, such as a switch port without jumbo frames.
/// Links carry little, so they send none. It holds both ways, and for all that a listener accepts.
pub fn use_short_packets(socket: &impl AsFd) -> io::Result<()> {
    SockRef::from(socket).set_tcp_mss(MAX_SEGMENT)
}

pub fn tune(stream: &impl AsFd) -> io::Result<()> {
    let socket = SockRef::from(stream);
    socket.set_tcp_nodelay(true)?;
    // BBR takes a link's few heartbeats for its speed, and after a loss has paced a map at 13 kbit/s.
    // Every kernel has Reno, and lets any user choose it.
    socket.set_tcp_congestion(b"reno")?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE))?;
    let limit =
        if hasten_retransmission(&socket) { UNACKNOWLEDGED_LIMIT } else { LIMIT_IF_DOUBLING };
    socket.set_tcp_user_timeout(Some(limit))
}

/// A lone packet that is lost is not sent again for 200 ms, and then 400, which on a lossy link is
/// most of a tenant's latency. Linux lets a socket choose since 6.15. Returns whether it did.
fn hasten_retransmission(stream: &Socket) -> bool {
    const TCP_RTO_MAX_MS: libc::c_int = 44;
    const TCP_RTO_MIN_US: libc::c_int = 45;
    const TCP_DELACK_MAX_US: libc::c_int = 46;
    let set = |option, amount: u128| {
        let amount = amount.clamped::<libc::c_int>();
        let (value, len) =
            ((&raw const amount).cast(), size_of_val(&amount).exact::<libc::socklen_t>());
        // SAFETY: the descriptor is open, and `value` points to `len` bytes that outlive the call.
        unsafe { libc::setsockopt(stream.as_raw_fd(), libc::IPPROTO_TCP, option, value, len) == 0 }
    };
    set(TCP_DELACK_MAX_US, MIN_RETRANSMISSION.as_micros() / 2);
    set(TCP_RTO_MIN_US, MIN_RETRANSMISSION.as_micros());
    set(TCP_RTO_MAX_MS, MAX_RETRANSMISSION.as_millis())
}

/// Whether the oldest packet has been lost so often that its next try may be long in coming.
pub fn is_backing_off(stream: &TcpStream) -> bool {
    info(stream).tcpi_retransmits >= 3
}

/// How often in a row the oldest packet has been sent again, and the usual round trip before that.
pub fn retransmissions(stream: &TcpStream) -> (u8, Duration) {
    let info = info(stream);
    (info.tcpi_retransmits, Duration::from_micros(info.tcpi_rtt.into()))
}

/// What the kernel holds, with the packets that are on their way counted as full.
pub fn backlog(stream: &TcpStream) -> Backlog {
    let info = info(stream);
    let on_its_way = u64::from(info.tcpi_unacked) * u64::from(info.tcpi_snd_mss);
    Backlog {
        bytes: (on_its_way + u64::from(info.tcpi_notsent_bytes)).clamped(),
        is_held_by_receiver: info.tcpi_unacked == 0 && info.tcpi_snd_wnd < 4 * MAX_SEGMENT,
    }
}

/// What an older kernel does not know is left at zero.
fn info(stream: &impl AsRawFd) -> libc::tcp_info {
    // SAFETY: it consists of integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let (value, mut len) = ((&raw mut info).cast(), size_of_val(&info).exact::<libc::socklen_t>());
    // SAFETY: the descriptor is open, and `value` points to `len` bytes that outlive the call.
    unsafe {
        libc::getsockopt(stream.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, value, &mut len)
    };
    info
}

pub fn open(address: SocketAddr) -> io::Result<Socket> {
    Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)
}
