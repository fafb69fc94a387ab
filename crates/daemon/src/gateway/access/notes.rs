//! Short notes that the gateway and libvirt's hook leave among the vhost sockets.
//!
//! A note is the target of a symbolic link. Guests can write in that directory, and nothing that they
//! put in a link's place can make us block, or write elsewhere.

use std::fs::{File, Permissions, TryLockError};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};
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

/// An empty file that shows another process that this one still runs, and has not dropped it.
pub(crate) struct Lock {
    path: PathBuf,
    _file: File,
}

impl Lock {
    pub fn take(path: PathBuf) -> io::Result<Self> {
        _ = fs::remove_file(&path);
        let file = File::create_new(&path)?;
        file.set_permissions(Permissions::from_mode(0o644))?;
        file.try_lock()?;
        Ok(Self { path, _file: file })
    }

    pub fn is_held(path: &Path) -> bool {
        let file =
            File::options().read(true).custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK).open(path);
        file.is_ok_and(|it| matches!(it.try_lock_shared(), Err(TryLockError::WouldBlock)))
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.path);
    }
}
