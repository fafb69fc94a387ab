//! Bytes that a daemon leaves in the host's memory for its next process. They are lost with the kernel.

use std::path::{Path, PathBuf};
use std::{fs, io};

use crate::marker::{directory, preamble};
use crate::trust::Identity;

/// One file in shared memory, which is always written whole.
pub struct Keepsake {
    path: PathBuf,
    header: Vec<u8>,
}

impl Keepsake {
    /// The file of this `kind` for the daemon with this `config`. It is swept away once that is gone.
    pub fn open(owner: &Identity, config: &Path, kind: &str) -> io::Result<Self> {
        let path = directory(owner)?.join(format!("{}-{}-{kind}", owner.cluster, owner.name));
        Ok(Self { path, header: preamble(config)? })
    }

    /// What was last written in this boot, if anything was.
    pub fn read(&self) -> Option<Vec<u8>> {
        Some(fs::read(&self.path).ok()?.strip_prefix(&self.header[..])?.to_vec())
    }

    /// The same, for bytes that only one process may find.
    pub fn take(self) -> Option<Vec<u8>> {
        self.read().filter(|_| fs::remove_file(&self.path).is_ok())
    }

    /// Replaces that in one step.
    pub fn write(&self, bytes: &[u8]) -> io::Result<()> {
        let draft = self.path.with_added_extension("new");
        fs::write(&draft, [&self.header, bytes].concat())
            .and_then(|()| fs::rename(&draft, &self.path))
            .inspect_err(|_| _ = fs::remove_file(&draft))
    }
}
