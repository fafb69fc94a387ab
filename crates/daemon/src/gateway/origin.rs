//! Where a client comes from, and whether one that was lost has ended for good.
//!
//! Whatever cannot be found out makes a client harder to rule out, and never easier.

use std::fs;
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::LazyLock;

use aws_lc_rs::digest::{SHA256, digest};
use ballast_wire::origin::{Identity, Origin};
use rustix::fs::{PROC_SUPER_MAGIC, statfs};
use socket2::SockRef;

use super::probe::Route;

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
    Origin { identity: Some(Identity::NvmeHost(hash(host))), ..of(socket, route) }
}

/// The command line of its process, if that can be seen.
pub fn arguments(origin: Origin) -> Option<Vec<String>> {
    let Identity::Process { namespace, pid } = origin.identity? else { return None };
    let line = fs::read(format!("/proc/{pid}/cmdline")).ok().filter(|it| !it.is_empty())?;
    // A `/proc` from another namespace has other numbers.
    let is_own = fs::read_link("/proc/self").ok()? == Path::new(&std::process::id().to_string());
    let words = String::from_utf8_lossy(&line).split('\0').map(str::to_owned).collect();
    (is_own && Some(namespace) == *PID_NAMESPACE).then_some(words)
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

/// Nothing if the process is outside the gateway's PID namespace, where the kernel names it zero.
fn process_at(socket: &impl AsFd) -> Option<Identity> {
    let mut peer = libc::ucred { pid: 0, uid: 0, gid: 0 };
    let mut len = libc::socklen_t::try_from(size_of_val(&peer)).ok()?;
    let (socket, value) =
        (std::os::fd::AsRawFd::as_raw_fd(&socket.as_fd()), (&raw mut peer).cast());
    // SAFETY: `value` points to as many bytes as `len` says. Rustix has no type for a pid of zero.
    unsafe { libc::getsockopt(socket, libc::SOL_SOCKET, libc::SO_PEERCRED, value, &raw mut len) };
    let pid = u32::try_from(peer.pid).ok().filter(|pid| *pid != 0)?;
    Some(Identity::Process { namespace: (*PID_NAMESPACE)?, pid })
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
