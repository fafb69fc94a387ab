//! Where a client comes from, and whether one that was lost has ended for good.
//!
//! Whatever cannot be found out makes a client harder to rule out, and never easier.

use std::fs;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::LazyLock;

use aws_lc_rs::digest::{SHA256, digest};
use ballast_wire::origin::{Identity, Origin};
use rustix::fs::{FsWord, PROC_SUPER_MAGIC, fstat, fstatfs, statfs};
use socket2::SockRef;

use super::probe::Route;

const PID_FS_MAGIC: FsWord = 0x5049_4446;
/// No namespace has this bit in its inode.
const OUTSIDE: u64 = 1 << 63;

/// Differs after each start of this machine.
pub static BOOT: LazyLock<Option<u64>> =
    LazyLock::new(|| boot_in("/proc/sys/kernel/random/boot_id".as_ref()));
static PID_NAMESPACE: LazyLock<Option<u64>> =
    LazyLock::new(|| fs::metadata("/proc/self/ns/pid").ok().map(|it| it.ino()));

/// Of the client at the other end of `socket`.
pub fn of(socket: &impl AsFd, route: Route) -> Origin {
    let Ok(peer) = SockRef::from(socket).peer_addr() else { return Origin::default() };
    match peer.as_socket() {
        _ if route == Route::Proxied => Origin::default(),
        Some(address) if !address.ip().to_canonical().is_loopback() => Origin::default(),
        Some(_) => Origin { boot: *BOOT, identity: None },
        None => Origin { boot: *BOOT, identity: process_at(socket) },
    }
}

/// The same for the NVMe host with this name.
pub fn of_host(socket: &impl AsFd, route: Route, host: &str) -> Origin {
    Origin { identity: Some(Identity::of_host(host)), ..of(socket, route) }
}

/// The command line of its process, if that can be seen.
pub fn arguments(origin: Origin) -> Option<Vec<String>> {
    let pid = pid_of(origin)?;
    let line = fs::read(format!("/proc/{pid}/cmdline")).ok().filter(|it| !it.is_empty())?;
    // A `/proc` from another namespace has other numbers.
    let is_own = fs::read_link("/proc/self").ok()? == Path::new(&std::process::id().to_string());
    let words = String::from_utf8_lossy(&line).split('\0').map(str::to_owned).collect();
    is_own.then_some(words)
}

/// The number of its process, if that can be seen.
pub fn pid_of(origin: Origin) -> Option<u32> {
    match origin.identity? {
        Identity::Process { namespace, pid } if Some(namespace) == *PID_NAMESPACE => Some(pid),
        Identity::Peer { pid: pid @ 1.., .. } => Some(pid),
        _ => None,
    }
}

/// Whether no client of this origin can ever connect again.
///
/// A process's end is no proof. It may have been a launcher or a proxy, or have forked.
pub fn has_ended(origin: &Origin) -> bool {
    origin.boot.zip(*BOOT).is_some_and(|(then, now)| then != now)
}

/// Only the kernel is believed. Some runtimes cover its file with a new one at each start of a
/// container, which the clients outside outlive.
fn boot_in(path: &Path) -> Option<u64> {
    let is_kernels = statfs(path).ok()?.f_type == PROC_SUPER_MAGIC;
    fs::read_to_string(path).ok().filter(|_| is_kernels).map(|id| hash(&id))
}

fn process_at(socket: &impl AsFd) -> Option<Identity> {
    let peer = option(socket, libc::SO_PEERCRED, libc::ucred { pid: 0, uid: 0, gid: 0 })?;
    let pid = u32::try_from(peer.pid).ok()?;
    // The kernel says zero for a process outside the gateway's PID namespace.
    let namespace = if pid == 0 { lifelong_number(socket)? | OUTSIDE } else { (*PID_NAMESPACE)? };
    Some(Identity::Process { namespace, pid })
}

/// From Linux 6.9 on, a process's descriptor has an inode that no other process of this boot has.
fn lifelong_number(socket: &impl AsFd) -> Option<u64> {
    let process = option(socket, libc::SO_PEERPIDFD, -1)?;
    // SAFETY: the kernel has just made this descriptor for us.
    let process = unsafe { OwnedFd::from_raw_fd(process) };
    let is_unique = fstatfs(&process).ok()?.f_type == PID_FS_MAGIC;
    Some(fstat(&process).ok()?.st_ino).filter(|_| is_unique)
}

/// Rustix has no type for a pid of zero, and does not know `SO_PEERPIDFD`. `T` is the option's C type.
fn option<T: Copy>(socket: &impl AsFd, name: libc::c_int, mut value: T) -> Option<T> {
    let mut len = libc::socklen_t::try_from(size_of::<T>()).ok()?;
    let (socket, place) = (socket.as_fd().as_raw_fd(), (&raw mut value).cast());
    // SAFETY: `place` points to as many bytes as `len` says.
    let status = unsafe { libc::getsockopt(socket, libc::SOL_SOCKET, name, place, &raw mut len) };
    (status == 0).then_some(value)
}

pub fn hash(text: &str) -> u64 {
    let whole = digest(&SHA256, text.as_bytes());
    u64::from_le_bytes(*whole.as_ref().first_chunk().expect("a whole hash is longer"))
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;

    use super::*;

    #[test]
    fn a_local_client_ends_with_its_boot_and_a_remote_one_never() {
        let here = of(&UnixStream::pair().unwrap().0, Route::Direct);
        assert!(here.identity.is_some() && !has_ended(&here) && !has_ended(&here.anonymous()));
        let earlier = Origin { boot: here.boot.map(|it| it ^ 1), ..here };
        assert!(has_ended(&earlier) && has_ended(&earlier.anonymous()));
        assert!(!has_ended(&Origin::default()));
    }
}
