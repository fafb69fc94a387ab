//! The saved image that libvirt is about to restore. It does not name that, but has it open, or has a
//! child read it past the cache.
//!
//! Nor does it say at `prepare` whether the domain is being restored. So each call with `restore` gives
//! its definition a [ticket](super::ticket), and leaves the image's time in a note of that name.

use std::fs::{self, File};
use std::io::Read;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::process::parent_id;
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::Context;
use ballast_daemon::gateway::notes;
use roxmltree::Document;
use rustix::fs::{Mode, OFlags};

use super::ticket::{ticket_of, with_ticket};

const TICKET: &str = "restore";
/// How a saved image begins. The domain's XML follows a short header, with its UUID near the top.
const MAGIC: &str = "LibvirtQemudSave";
const HEAD: u64 = 4096;

/// To be called at `restore`. Returns the domain's XML with a new ticket.
pub fn announce(domain: &Document, uuid: &str, directory: &Path) -> anyhow::Result<String> {
    let (ticket, written_ms) = (rand::random(), find(uuid).unwrap_or(0));
    notes::write(&note(directory, ticket), &written_ms.to_string())
        .context("has its gateway started?")?;
    with_ticket(domain, TICKET, &ticket.to_string()).context("libvirt's XML describes no domain")
}

/// To be called at `prepare`. If that is for a restore, returns when its image was written, or zero.
///
/// Another hook may have dropped the ticket, so a start is checked too while an image is open.
pub fn expected_ms(domain: &Document, uuid: &str, directory: &Path) -> Option<u64> {
    let noted = ticket(domain).map(|it| note(directory, it)).and_then(|note| {
        let text = notes::read(&note)?;
        _ = fs::remove_file(note);
        Some(text.parse().unwrap_or(0))
    });
    noted.or_else(|| find(uuid))
}

/// That of the domain's last restore.
pub fn ticket(domain: &Document) -> Option<u64> {
    ticket_of(domain, TICKET)?.text()?.parse().ok()
}

fn note(directory: &Path, ticket: u64) -> PathBuf {
    directory.join(format!("{ticket}.restoring"))
}

/// When the domain's open image was written, if it has one. Zero, which fits no save, among several times.
fn find(uuid: &str) -> Option<u64> {
    let daemon = parent_id().to_string();
    let threads = list(format!("/proc/{daemon}/task"));
    let children = threads.iter().flat_map(|it| fs::read_to_string(it.join("children")));
    let children = String::from_iter(children);
    let processes = children.split_whitespace().chain([&*daemon]);
    let files = processes.flat_map(|it| list(format!("/proc/{it}/fd")));
    let times = files.filter_map(|it| written_ms(pin(&it)?, uuid));
    times.reduce(|one, other| if one == other { one } else { 0 })
}

/// In milliseconds since 1970.
pub fn unix_ms(time: SystemTime) -> Option<u64> {
    time.duration_since(UNIX_EPOCH).ok()?.as_millis().try_into().ok()
}

fn list(directory: String) -> Vec<PathBuf> {
    fs::read_dir(directory).into_iter().flatten().flatten().map(|it| it.path()).collect()
}

/// Holds on to what a path means now, without opening that. libvirt may give a descriptor's number to
/// a pipe at any moment, and what is read from one is lost to its rightful reader.
fn pin(path: &Path) -> Option<OwnedFd> {
    rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()
}

/// When this was written, if it is an image of that domain.
fn written_ms(pinned: OwnedFd, uuid: &str) -> Option<u64> {
    let path = format!("/proc/self/fd/{}", pinned.as_raw_fd());
    let facts = fs::metadata(&path).ok().filter(|it| it.is_file() && it.len() > HEAD)?;
    let mut head = Vec::new();
    File::open(&path).ok()?.take(HEAD).read_to_end(&mut head).ok()?;
    let head = String::from_utf8_lossy(&head);
    let is_image = head.starts_with(MAGIC) && head.contains(&format!("<uuid>{uuid}</uuid>"));
    unix_ms(facts.modified().ok().filter(|_| is_image)?)
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn a_descriptor_that_turns_into_a_pipe_is_not_read() {
        let mut image = tempfile::tempfile().unwrap();
        write!(image, "{MAGIC}<uuid>u</uuid>{:4096}", "").unwrap();
        let written = unix_ms(image.metadata().unwrap().modified().unwrap());
        let mut number = OwnedFd::from(image);
        let path = PathBuf::from(format!("/proc/self/fd/{}", number.as_raw_fd()));
        let pinned = pin(&path).unwrap();

        let (mut reader, mut writer) = std::io::pipe().unwrap();
        writer.write_all(&[7; 4096]).unwrap();
        drop(writer);
        rustix::io::dup2(&reader, &mut number).unwrap();
        assert_eq!(written_ms(pinned, "u"), written);
        assert_eq!(written_ms(pin(&path).unwrap(), "u"), None);
        assert_eq!(reader.read_to_end(&mut Vec::new()).unwrap(), 4096);
    }
}
