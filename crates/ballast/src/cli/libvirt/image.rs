//! The saved image that libvirt is about to restore. It does not name that, but has it open, or has a
//! child read it past the cache.
//!
//! Nor does it say at `prepare` whether the domain is being restored. So each call with `restore` leaves
//! a note of its own, and a start counts as a restore while any such note stands.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::parent_id;
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};
use std::{mem, process};

use ballast_daemon::gateway::notes;
use serde::{Deserialize, Serialize};

/// How a saved image begins. The domain's XML follows a short header, with its UUID near the top.
const MAGIC: &str = "LibvirtQemudSave";
const HEAD: u64 = 4096;

/// What the hook has seen of it. The default is one that it has not found, as in a pipe.
#[derive(Default, Deserialize, Serialize)]
pub struct Image {
    /// When its file was last written. Zero, which fits no save, if that is not known.
    written_ms: u64,
    /// Its device and inode, if the daemon has it open itself. It then does until the restore is over.
    held: Option<(u64, u64)>,
}

impl Image {
    /// Leaves the note of one restore.
    pub fn expect(directory: &Path, uuid: &str) -> io::Result<()> {
        let name = format!("{:020}-{}-", unix_ms(SystemTime::now()).unwrap_or(0), process::id());
        notes::write(
            &directory.join(name + &suffix(uuid)),
            &serde_json::to_string(&Self::find(uuid))?,
        )
    }

    /// If a restore may be under way, when its image was written.
    ///
    /// A note stands for as long as libvirt holds its image. Of the others, each start uses up one.
    pub fn expected_ms(directory: &Path, uuid: &str) -> Option<u64> {
        let mut names = notes::list(directory, &suffix(uuid));
        names.sort();
        let (mut times, mut has_used_one) = (BTreeSet::new(), false);
        for note in names.into_iter().map(|it| directory.join(it + &suffix(uuid))) {
            let image = notes::read(&note).and_then(|it| serde_json::from_str(&it).ok());
            let image: Self = image.unwrap_or_default();
            let is_over = image.is_over();
            times.extend((!is_over).then_some(image.written_ms));
            if is_over || image.held.is_none() && !mem::replace(&mut has_used_one, true) {
                _ = fs::remove_file(note);
            }
        }
        if times.len() > 1 { Some(0) } else { times.pop_first() }
    }

    /// Among several of different times there is no telling which is meant.
    fn find(uuid: &str) -> Self {
        let daemon = parent_id().to_string();
        let threads = list(format!("/proc/{daemon}/task")).unwrap_or_default();
        let children = threads.iter().flat_map(|it| fs::read_to_string(it.join("children")));
        let children = String::from_iter(children);
        let mut all = opened_by(&daemon, uuid).unwrap_or_default();
        let held = all.first().and_then(|it| identity(it).ok());
        all.extend(children.split_whitespace().filter_map(|it| opened_by(it, uuid)).flatten());
        let mut times = Vec::from_iter(all.iter().map(|it| written_ms(it)));
        times.dedup();
        match times[..] {
            [Some(written_ms)] => Self { written_ms, held },
            _ => Self::default(),
        }
    }

    /// Whether its restore is sure to be over. libvirt calls no hook when it refuses one.
    fn is_over(&self) -> bool {
        let Some(held) = self.held else { return false };
        let is_other = |file: &PathBuf| match identity(file) {
            Ok(found) => found != held,
            Err(error) => error.kind() == io::ErrorKind::NotFound,
        };
        list(format!("/proc/{}/fd", parent_id())).is_some_and(|it| it.iter().all(is_other))
    }
}

fn suffix(uuid: &str) -> String {
    format!("{}.restoring", uuid.replace('/', ""))
}

/// In milliseconds since 1970.
pub fn unix_ms(time: SystemTime) -> Option<u64> {
    time.duration_since(UNIX_EPOCH).ok()?.as_millis().try_into().ok()
}

fn written_ms(path: &Path) -> Option<u64> {
    unix_ms(path.metadata().and_then(|it| it.modified()).ok()?)
}

fn identity(path: &Path) -> io::Result<(u64, u64)> {
    path.metadata().map(|it| (it.dev(), it.ino()))
}

fn list(directory: String) -> Option<Vec<PathBuf>> {
    Some(fs::read_dir(directory).ok()?.flatten().map(|it| it.path()).collect())
}

/// The domain's images among a process's files, if those can be listed.
fn opened_by(process: &str, uuid: &str) -> Option<Vec<PathBuf>> {
    let mut files = list(format!("/proc/{process}/fd"))?;
    files.retain(|it| it.metadata().is_ok_and(|it| it.is_file() && it.len() > HEAD));
    files.retain(|path| {
        let mut head = Vec::new();
        _ = File::open(path).and_then(|it| it.take(HEAD).read_to_end(&mut head));
        let head = String::from_utf8_lossy(&head);
        head.starts_with(MAGIC) && head.contains(&format!("<uuid>{uuid}</uuid>"))
    });
    Some(files)
}
