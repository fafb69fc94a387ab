//! Short notes that the gateway and libvirt's hook leave among the vhost sockets.
//!
//! A note is the target of a symbolic link. Guests can write in that directory, and nothing that they
//! put in a link's place can make us block, or write elsewhere.

use std::os::unix::fs::symlink;
use std::path::Path;
use std::{fs, io};

/// Replaces the note at `path` in one step. The `text` must not be empty.
pub fn write(path: &Path, text: &str) -> io::Result<()> {
    // That needs no room, so a gateway can start again on a full file system.
    if read(path).is_some_and(|it| it == text) {
        return Ok(());
    }
    let draft = path.with_file_name(format!("{:016x}.draft", rand::random::<u64>()));
    symlink(text, &draft)?;
    fs::rename(&draft, path).inspect_err(|_| _ = fs::remove_file(&draft))
}

/// Nothing if there is no note at `path`.
pub fn read(path: &Path) -> Option<String> {
    fs::read_link(path).ok()?.into_os_string().into_string().ok()
}

/// The names of the files in `directory` that end so, without that ending.
pub fn list(directory: &Path, suffix: &str) -> Vec<String> {
    let found = fs::read_dir(directory).into_iter().flatten().flatten();
    found.filter_map(|it| Some(it.file_name().to_str()?.strip_suffix(suffix)?.to_owned())).collect()
}
