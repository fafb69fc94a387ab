//! Bytes that a daemon leaves in the host's memory for its next process. They are lost with the kernel.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::{fs, io};

use crate::marker::{directory, preamble};
use crate::trust::Identity;

/// One file in shared memory.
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

    /// Replaces that in one step.
    pub fn write(&self, bytes: &[u8]) -> io::Result<()> {
        self.begin(bytes).map(drop)
    }

    /// The same, and returns the file, to which more may be appended.
    pub fn begin(&self, bytes: &[u8]) -> io::Result<File> {
        let draft = self.path.with_added_extension("new");
        let mut file = File::create(&draft)?;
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
