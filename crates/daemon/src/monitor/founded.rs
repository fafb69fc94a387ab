//! A monitor remembers that its cluster has been founded, even if it loses its state. So a copy of
//! `client.toml` that has never been used founds no second one. The note lies beside its renewed credential.

use std::fs;
use std::path::{Path, PathBuf};

use ballast_runtime::trust::Identity;

use crate::{files, renewal};

pub struct Founded {
    path: PathBuf,
    /// Says which cluster, since the machine may later serve another.
    note: String,
}

impl Founded {
    pub fn of(monitor: &Identity, credential: &Path) -> Self {
        let note = format!("Cluster {} has been founded.\n", monitor.cluster.0);
        Self { path: renewal::renewed_path(credential).with_extension("founded"), note }
    }

    pub fn is_on_record(&self) -> bool {
        fs::read_to_string(&self.path).is_ok_and(|found| found == self.note)
    }

    pub fn record(&self) {
        if !self.is_on_record()
            && let Err(error) = files::replace(&self.path, &self.note)
        {
            tracing::warn!("cannot note that the cluster has been founded: {error:#}");
        }
    }
}
