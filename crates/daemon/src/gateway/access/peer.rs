//! Finds out who is at the far end of a TCP connection, so that a lost client is known when it returns.
//!
//! An identity only ever refuses a client. One of which nothing is found is anonymous.

use std::io::{self, ErrorKind, Read};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsFd;

use ballast_cast::Cast;
use ballast_wire::control::split_token;
use ballast_wire::origin::{Identity, Origin};
use bytes::{Buf, BufMut};
use socket2::{Domain, Protocol, SockRef, Socket, Type};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;

use super::bare_names::Doubt;
use super::finder::Finder;
use super::origin::{self, hash};
use super::probe::Route;
use crate::gateway::nbd::stream::{FarEnd, far_end};

// These are from sock_diag(7).
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const HEADER_LEN: usize = 16;
const FIRST_KIND_AT: usize = 34;
const UDIAG_SHOW_PEER: u32 = 4;
const UNIX_DIAG_PEER: u16 = 2;
const STATE_AT: usize = 17;
const LISTENING: u8 = 10;
const USER_AT: usize = 80;
const INET_DIAG_CGROUP_ID: u16 = 21;
const ROOT_CGROUP: u64 = 1;

/// Clients that come together take turns, so that what is found of the first spares the others a search.
static FINDER: Mutex<Finder> = Mutex::const_new(Finder::new());

/// A client that has connected. Looking it up takes time, so that waits until it opens a bare name.
#[derive(Clone, Copy)]
pub struct Caller {
    pub origin: Origin,
    pub doubt: Option<Doubt>,
    /// The inode of its end of the connection, if that is a Unix socket.
    pub socket: Option<u32>,
    /// Its end of the connection and ours, if that is TCP and no declared proxy's.
    ends: Option<(SocketAddr, SocketAddr)>,
}

struct Owner {
    user: u32,
    inode: u32,
    cgroup: u64,
}

impl Caller {
    pub fn at(socket: &impl AsFd, route: Route) -> Self {
        let ends = || {
            let socket = SockRef::from(socket);
            socket.peer_addr().ok()?.as_socket().zip(socket.local_addr().ok()?.as_socket())
        };
        Self {
            origin: origin::of(socket, route),
            doubt: Doubt::at(socket),
            socket: ends().is_none().then(|| far_inode(socket)).flatten(),
            ends: ends().filter(|_| route == Route::Direct),
        }
    }

    pub async fn identify(self, export: &str) -> Origin {
        let is_bare = split_token(export).1.is_none() && !export.contains('@');
        let Some((far, near)) = self.ends.filter(|_| is_bare) else { return self.origin };
        let address = far.ip().to_canonical();
        let identity = match address.is_loopback() {
            true => {
                let mut finder = FINDER.lock().await;
                spawn_blocking(move || on_loopback(&mut finder, far, near)).await.ok().flatten()
            }
            false => Some(Identity::Peer { service: hash(&address.to_string()), pid: 0 }),
        };
        Origin { identity, ..self.origin }
    }
}

/// Whose the other end of a TCP connection within this machine is.
pub fn user_at(socket: &impl AsFd) -> io::Result<u32> {
    let own = SockRef::from(socket);
    let ends =
        own.peer_addr().ok().and_then(|it| it.as_socket()).zip(own.local_addr()?.as_socket());
    match ends.and_then(|(far, near)| owner_of(far, near)) {
        Some(owner) => Ok(owner.user),
        None if far_end(socket) != FarEnd::Open => Err(io::ErrorKind::UnexpectedEof.into()),
        None => Err(io::Error::other(
            "the kernel does not say which user has connected. Load its module `tcp_diag`, and let \
             the gateway use AF_NETLINK; or admit anyone with nbd-insecure or nvme-insecure",
        )),
    }
}

/// A user alone is no identity, since all of a hypervisor's VMs have the same.
fn on_loopback(finder: &mut Finder, far: SocketAddr, near: SocketAddr) -> Option<Identity> {
    let owner = owner_of(far, near)?;
    let pid = finder.process_of(owner.user, owner.inode);
    let pid = pid.or((owner.cgroup > ROOT_CGROUP).then_some(0))?;
    Some(Identity::Peer { service: hash(&format!("{} {}", owner.user, owner.cgroup)), pid })
}

/// The kernel tells this to any user.
fn owner_of(far: SocketAddr, near: SocketAddr) -> Option<Owner> {
    let answer = ask_kernel(&request(far, near)).ok()?;
    // For want of a connection, the kernel describes whoever listens on its port.
    let mut rest = answer.get(USER_AT..).filter(|_| answer[STATE_AT] != LISTENING)?;
    let (user, inode) = (rest.try_get_u32_ne().ok()?, rest.try_get_u32_ne().ok()?);
    let mut cgroup = ROOT_CGROUP;
    while let (Ok(len), Ok(kind)) = (rest.try_get_u16_ne(), rest.try_get_u16_ne()) {
        let padded = usize::from(len).next_multiple_of(4).checked_sub(4)?;
        let mut value = rest.split_off(..padded)?;
        if kind == INET_DIAG_CGROUP_ID {
            cgroup = value.try_get_u64_ne().ok()?;
        }
    }
    // A socket that has been closed has no inode, and can pass for root's.
    (inode != 0).then_some(Owner { user, inode, cgroup })
}

/// Fails with [`ErrorKind::NotFound`] if there is no such socket.
fn ask_kernel(request: &[u8]) -> io::Result<Vec<u8>> {
    let protocol = Some(Protocol::from(libc::NETLINK_SOCK_DIAG));
    let mut kernel =
        Socket::new(Domain::from(libc::AF_NETLINK), Type::DGRAM.nonblocking(), protocol)?;
    let mut bytes = u32::to_ne_bytes((HEADER_LEN + request.len()).exact()).to_vec();
    bytes.put_u16_ne(SOCK_DIAG_BY_FAMILY);
    bytes.put_u16_ne(libc::NLM_F_REQUEST.exact());
    bytes.put_bytes(0, 8);
    bytes.put_slice(request);
    kernel.send(&bytes)?;
    let mut answer = [0; 1024];
    let len = kernel.read(&mut answer)?;
    if answer[4..6] != SOCK_DIAG_BY_FAMILY.to_ne_bytes() {
        return Err(io::Error::from_raw_os_error(-(&answer[HEADER_LEN..]).get_i32_ne()));
    }
    Ok(answer[..len].to_vec())
}

/// The inode of the far end of a Unix connection.
pub fn far_inode(socket: &impl AsFd) -> Option<u32> {
    let answer = ask_about_unix(rustix::fs::fstat(socket).ok()?.st_ino.try_into().ok()?).ok()?;
    let mut rest = answer.get(FIRST_KIND_AT..)?;
    rest.try_get_u16_ne().ok().filter(|it| *it == UNIX_DIAG_PEER)?;
    rest.try_get_u32_ne().ok()
}

/// Whether some process has the Unix socket with this inode open, if the kernel will say.
pub fn is_open(inode: u32) -> Option<bool> {
    match ask_about_unix(inode) {
        Ok(_) => Some(true),
        Err(error) => (error.kind() == ErrorKind::NotFound).then_some(false),
    }
}

fn ask_about_unix(inode: u32) -> io::Result<Vec<u8>> {
    let mut bytes = vec![libc::AF_UNIX.exact(), 0, 0, 0];
    [u32::MAX, inode, UDIAG_SHOW_PEER, u32::MAX, u32::MAX]
        .into_iter()
        .for_each(|it| bytes.put_u32_ne(it));
    ask_kernel(&bytes)
}

/// Asks for one socket, in any state, on any interface and with any cookie.
fn request(far: SocketAddr, near: SocketAddr) -> Vec<u8> {
    let addresses = [far, near].map(|it| it.ip().to_canonical());
    let family = if addresses[0].is_ipv4() { libc::AF_INET } else { libc::AF_INET6 };
    let mut bytes = vec![family.exact(), libc::IPPROTO_TCP.exact(), 0, 0];
    bytes.put_u32_ne(u32::MAX);
    bytes.put_u16(far.port());
    bytes.put_u16(near.port());
    for address in addresses {
        match address {
            IpAddr::V4(it) => bytes.put_u128(u128::from(it.to_bits()) << 96),
            IpAddr::V6(it) => bytes.put_u128(it.to_bits()),
        }
    }
    bytes.put_u32_ne(0);
    bytes.put_u64_ne(u64::MAX);
    bytes
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn a_client_on_loopback_is_known_until_it_closes_its_socket() {
        let near = TcpListener::bind("127.0.0.1:0").unwrap();
        let client = TcpStream::connect(near.local_addr().unwrap()).unwrap();
        let (far, near) = (client.local_addr().unwrap(), client.peer_addr().unwrap());
        let Some(Identity::Peer { pid, .. }) = on_loopback(&mut Finder::new(), far, near) else {
            panic!()
        };
        assert_eq!(pid, std::process::id());
        drop(client);
        assert_eq!(on_loopback(&mut Finder::new(), far, near), None);
    }
}
