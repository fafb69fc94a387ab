//! Bytes that a daemon leaves in the host's memory for its next process. They are lost with the kernel.

use std::fs::File;
use std::io::{Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::{fs, io};

use crate::marker::{directory, preamble};
use crate::trust::Identity;

/// One file, in shared memory unless it has been given another place.
pub struct Keepsake {
    path: PathBuf,
    header: Vec<u8>,
}

impl Keepsake {
    /// The file of this `kind` for the daemon with this `config`. It is swept away once that is gone.
    pub fn open(owner: &Identity, config: &Path, kind: &str) -> io::Result<Self> {
        let path = directory(owner)?.join(format!("{}-{}-{kind}", owner.cluster, owner.name));
        Self::at(path, config)
    }

    /// One that nothing sweeps away. Others may write in its directory, and can only make it seem absent.
    pub fn at(path: PathBuf, config: &Path) -> io::Result<Self> {
        Ok(Self { path, header: preamble(config)? })
    }

    /// What was last written in this boot, if anything was.
    pub fn read(&self) -> Option<Vec<u8>> {
        let flags = libc::O_NOFOLLOW | libc::O_NONBLOCK;
        let mut file = File::options().read(true).custom_flags(flags).open(&self.path).ok()?;
        let user = rustix::process::geteuid().as_raw();
        file.metadata().ok().filter(|it| it.is_file() && it.uid() == user)?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes).ok()?;
        Some(bytes.strip_prefix(&self.header[..])?.to_vec())
    }

    /// Replaces that in one step.
    pub fn write(&self, bytes: &[u8]) -> io::Result<()> {
        self.begin(bytes).map(drop)
    }

    /// The same, and returns the file, to which more may be appended.
    pub fn begin(&self, bytes: &[u8]) -> io::Result<File> {
        let draft = self.path.with_added_extension("new");
        _ = fs::remove_file(&draft);
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
        file.write_all(&[&self.header, bytes].concat())
            .and_then(|()| fs::rename(&draft, &self.path))
            .inspect_err(|_| _ = fs::remove_file(&draft))?;
        Ok(file)
    }

    /// Leaves nothing for the next process.
    pub fn remove(&self) {
        _ = fs::remove_file(&self.path);
    }

    /// Another file of the same daemon, whose name goes on with `suffix`.
    pub fn sibling(&self, suffix: &str) -> Self {
        Self { path: self.path.with_added_extension(suffix), header: self.header.clone() }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn links_that_others_leave_in_its_place_are_not_followed() {
        let directory = tempfile::tempdir().unwrap();
        let path = |name| directory.path().join(name);
        let [own, other] =
            ["own", "other"].map(|it| Keepsake::at(path(it), Path::new("/")).unwrap());
        other.write(b"other").unwrap();
        ["own", "own.new"].into_iter().for_each(|name| symlink("other", path(name)).unwrap());
        assert_eq!(own.read(), None);
        own.write(b"own").unwrap();
        assert_eq!([own.read().unwrap(), other.read().unwrap()], [&b"own"[..], b"other"]);
    }
}
