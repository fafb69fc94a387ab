//! Files that others may read at any moment, so they change all at once or not at all.

use std::fs::{self, File, OpenOptions, Permissions};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::{self, Path};

use anyhow::Context;

/// Where the package's systemd units look for configuration. New files there get the daemons' group.
pub const SYSTEM_DIR: &str = "/etc/ballast";

/// Reads a text file. An error names it.
pub fn read(path: &Path) -> anyhow::Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Gives a file new contents, durably and all at once.
pub fn replace(path: &Path, contents: impl AsRef<[u8]>) -> anyhow::Result<()> {
    replace_with_mode(path, contents.as_ref(), 0o644, Owner::Kept)
}

/// As [`replace`], for the owner's eyes only; or in the package's directory, also for its daemons'.
pub fn replace_secret(path: &Path, contents: impl AsRef<[u8]>) -> anyhow::Result<()> {
    let is_setgid = |directory: &Path| directory.metadata().is_ok_and(|it| it.mode() & 0o2000 != 0);
    let mode =
        if path.starts_with(SYSTEM_DIR) && is_setgid(SYSTEM_DIR.as_ref()) { 0o640 } else { 0o600 };
    replace_with_mode(path, contents.as_ref(), mode, Owner::KeptInGuardedFolder)
}

/// As [`replace`], for the eyes of this process's user alone, wherever it is and whoever had the file.
pub fn replace_private(path: &Path, contents: impl AsRef<[u8]>) -> anyhow::Result<()> {
    replace_with_mode(path, contents.as_ref(), 0o600, Owner::Writer)
}

/// Whose a file is once it has been replaced.
#[derive(Clone, Copy)]
enum Owner {
    Kept,
    /// When root renews a daemon's credential, the daemon must still be able to read it. But where
    /// anybody may leave a file, to have left one earns no secret.
    KeptInGuardedFolder,
    Writer,
}

fn replace_with_mode(path: &Path, contents: &[u8], mode: u32, owner: Owner) -> anyhow::Result<()> {
    if fs::read(path).is_ok_and(|present| present == contents) {
        return Ok(());
    }
    let write = || {
        let path = path::absolute(path)?;
        let directory = path.parent().unwrap_or(&path);
        let draft = path.with_added_extension(format!("{:08x}.new", rand::random::<u32>()));
        fs::create_dir_all(directory)?;
        let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(&draft)?;
        file.set_permissions(Permissions::from_mode(mode))?; // Whatever the umask.
        let keeps_owner = match owner {
            Owner::Kept => true,
            // The sticky bit marks a folder that a group shares.
            Owner::KeptInGuardedFolder => directory.metadata()?.mode() & 0o1002 == 0,
            Owner::Writer => false,
        };
        if keeps_owner && let Ok(old) = path.metadata() {
            _ = fchown(&file, Some(old.uid()), Some(old.gid()));
        }
        let written = file.write_all(contents).and_then(|()| file.sync_all());
        written
            .and_then(|()| fs::rename(&draft, &path))
            .inspect_err(|_| _ = fs::remove_file(&draft))?;
        File::open(directory)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
