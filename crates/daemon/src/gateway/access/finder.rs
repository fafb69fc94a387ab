//! Finds the process that has a socket open. The kernel keeps no index of that, so it takes a search of `/proc`.
//!
//! The answer is the process that was last found if that has the socket, and otherwise the newest that
//! has it. What is remembered only says where to look first: every answer is read from the kernel afresh.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;

use rustix::fs::readlinkat_raw;

/// A program's connections have numbers close together. So many on each side of the last are tried
/// before all of its descriptors are listed.
const NEARBY: u32 = 512;

pub struct Finder {
    /// The process and the descriptor that were last found.
    last: Option<(u32, u32)>,
}

/// The descriptors of one process.
struct Table {
    path: String,
    folder: File,
}

impl Finder {
    pub const fn new() -> Self {
        Self { last: None }
    }

    /// Only root and that same `user` can see its descriptors.
    pub fn process_of(&mut self, user: u32, inode: u32) -> Option<u32> {
        let socket = format!("socket:[{inode}]");
        let search = |pid| {
            let table = Table::of(pid, user)?;
            Some((pid, table.find(&socket, highest_first(&table.path))?))
        };
        let in_last = self.last.and_then(|(pid, last)| {
            let nearby = (0..NEARBY).flat_map(|it| [last + 1 + it, last.saturating_sub(it)]);
            let found = Table::of(pid, user)?.find(&socket, nearby);
            found.map(|descriptor| (pid, descriptor)).or_else(|| search(pid))
        });
        let found = in_last.or_else(|| highest_first("/proc").find_map(search))?;
        self.last = Some(found);
        Some(found.0)
    }
}

impl Table {
    fn of(pid: u32, user: u32) -> Option<Self> {
        fs::metadata(format!("/proc/{pid}")).ok().filter(|it| it.uid() == user)?;
        let path = format!("/proc/{pid}/fd");
        Some(Self { folder: File::open(&path).ok()?, path })
    }

    fn find(&self, socket: &str, mut descriptors: impl Iterator<Item = u32>) -> Option<u32> {
        // It is longer than any socket's name, so a path that is cut short cannot pass for one.
        let mut target = [0; 32];
        descriptors.find(|it| {
            readlinkat_raw(&self.folder, it.to_string(), &mut target)
                .is_ok_and(|len| target[..len] == *socket.as_bytes())
        })
    }
}

fn highest_first(directory: &str) -> impl Iterator<Item = u32> + use<> {
    let entries = fs::read_dir(directory).into_iter().flatten().map_while(Result::ok);
    let mut numbers =
        Vec::from_iter(entries.filter_map(|it| it.file_name().to_str()?.parse().ok()));
    numbers.sort_unstable();
    numbers.into_iter().rev()
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;
    use std::os::fd::{AsFd, OwnedFd};
    use std::process::{self, Command};

    use super::*;

    fn socket() -> (OwnedFd, u32) {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        let inode = rustix::fs::fstat(socket.as_fd()).unwrap().st_ino;
        (socket.into(), inode.try_into().unwrap())
    }

    #[test]
    fn what_was_last_found_never_stands_in_for_a_socket_s_true_owner() {
        let (user, mut finder) = (rustix::process::geteuid().as_raw(), Finder::new());
        let [(ours, our_inode), (theirs, their_inode)] = [socket(), socket()];
        let mut child = Command::new("sleep").arg("600").stdin(theirs).spawn().unwrap();
        let found = [our_inode, their_inode, our_inode].map(|it| finder.process_of(user, it));
        child.kill().and_then(|()| child.wait()).unwrap();
        assert_eq!(found, [process::id(), child.id(), process::id()].map(Some));
        assert_eq!(finder.process_of(user + 1, our_inode), None);

        finder.last = Some((process::id(), 100 * NEARBY));
        assert_eq!(finder.process_of(user, our_inode), Some(process::id()));
        drop(ours);
        assert_eq!(finder.process_of(user, our_inode), None);
    }
}
