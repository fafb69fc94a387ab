//! A node remembers that it has been removed, so that it leaves its old disk alone without
//! having to ask again. The note lies beside its renewed credential.

use std::fs;
use std::path::{Path, PathBuf};

use ballast_runtime::trust::Identity;
use ballast_wire::control::Rejection;

use crate::{files, renewal};

pub struct Removal {
    path: PathBuf,
    /// Says which credential, since only a member is ever given another.
    note: String,
}

impl Removal {
    pub fn of(node: &Identity, credential: &Path) -> Self {
        let note = format!("The holder of certificate {} has been removed.\n", node.serial);
        Self { path: renewal::renewed_path(credential).with_extension("removed"), note }
    }

    pub fn is_on_record(&self) -> bool {
        fs::read_to_string(&self.path).is_ok_and(|found| found == self.note)
    }

    /// This is no failure, and a supervisor that took it for one would retry for ever.
    pub fn record(&self) {
        tracing::warn!(
            note = %self.path.display(),
            "{}; to use its disk again, join it as a new node",
            Rejection::Removed
        );
        if let Err(error) = files::replace(&self.path, &self.note) {
            tracing::error!("{error:#}. Do not start this node again");
        }
    }
}
