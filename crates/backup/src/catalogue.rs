//! Which backups a store has, and what each is of.

use std::fmt;
use std::str::FromStr;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::store::BACKUPS;
use crate::{Error, Result, Store, Tree};

const LABEL_PREFIX: &str = "backup-";

/// `NAME@ID`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupName {
    /// What the user calls the series.
    pub name: String,
    /// The time at which the run began, and a random number.
    pub id: String,
}

impl FromStr for BackupName {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parts = text.split_once('@').filter(|(name, id)| !name.is_empty() && is_plain(id));
        let invalid =
            || Error::Refused("a backup is named as NAME@ID, which `backup list` shows".into());
        parts.map(|(name, id)| Self { name: name.into(), id: id.into() }).ok_or_else(invalid)
    }
}

impl fmt::Display for BackupName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}@{}", self.name, self.id)
    }
}

fn is_plain(word: &str) -> bool {
    !word.is_empty() && word.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
}

/// Where a backup is in its store. As text it names the backup's snapshots, so that they lead back to it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Label {
    series: String,
    id: String,
}

impl Label {
    /// Nothing for a snapshot that is not named as a backup's.
    pub fn of_snapshot(name: &str) -> Option<Self> {
        Self::of(name.strip_prefix(LABEL_PREFIX)?.split_once('-')?)
    }

    /// Whether both are of one name in one store.
    pub fn is_in_series_of(&self, other: &Self) -> bool {
        self.series == other.series
    }

    /// Nothing for an object that is not ours.
    pub(crate) fn of_path(path: &str) -> Option<Self> {
        Self::of(path.split_once('/')?.1.split_once('/')?)
    }

    fn of((series, id): (&str, &str)) -> Option<Self> {
        (is_plain(series) && is_plain(id)).then(|| Self { series: series.into(), id: id.into() })
    }

    pub(crate) fn path_in(&self, folder: &str) -> String {
        format!("{folder}/{}/{}", self.series, self.id)
    }
}

impl fmt::Display for Label {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{LABEL_PREFIX}{}-{}", self.series, self.id)
    }
}

/// One backup.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// Its name.
    pub backup: BackupName,
    /// The moment that it holds, by the cluster's clock.
    pub unix_ms: u64,
    /// In the order in which they were given.
    pub volumes: Vec<SavedVolume>,
}

/// All that is needed to make a volume again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedVolume {
    /// What it was called.
    pub name: String,
    /// The number of the snapshot that was read, which no other of its cluster ever has.
    pub snapshot: u64,
    /// Whether several gateways might open it at once.
    pub shared: bool,
    /// Its limits.
    pub limits: Limits,
    /// The pool that it was in, unless that was the default.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pool: Option<String>,
    /// Its size and its bytes.
    pub tree: Tree,
}

/// A volume's limits, in a form that does not change with the cluster's formats. Zero stands for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// Requests a second.
    pub operations_per_second: u64,
    /// Bytes a second.
    pub bytes_per_second: u64,
    /// For how long it may save up.
    pub burst_ms: u64,
    /// Its share of a busy disk.
    pub weight: u16,
}

/// What is at a backup's path, as JSON. Only one of the two is ever written there.
#[derive(PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Outcome {
    Finished(Manifest),
    GivenUp,
}

/// What a store lists.
#[derive(Default)]
pub struct Catalogue {
    /// Oldest first.
    pub backups: Vec<Manifest>,
    /// One for each backup that cannot even be listed.
    pub damaged: Vec<Error>,
}

impl Store {
    /// Where the backup is, or would be.
    pub fn label(&self, backup: &BackupName) -> Label {
        Label { series: self.series(&backup.name), id: backup.id.clone() }
    }

    /// Nothing unless that backup was finished, and has not been deleted.
    pub fn manifest(&self, label: &Label) -> Result<Option<Manifest>> {
        Ok(match self.outcome(label)? {
            Some(Outcome::Finished(manifest)) => Some(manifest),
            Some(Outcome::GivenUp) | None => None,
        })
    }

    /// The same, for a backup that must exist.
    pub fn find(&self, backup: &BackupName) -> Result<Manifest> {
        let missing =
            || Error::Refused(format!("no such backup in {}: {backup}", self.objects.location));
        self.manifest(&self.label(backup))?.ok_or_else(missing)
    }

    /// The backups that have this name, or all.
    pub fn list(&self, name: Option<&str>) -> Result<Catalogue> {
        let folder = name.map_or(BACKUPS.into(), |name| format!("{BACKUPS}/{}", self.series(name)));
        let labels: Vec<_> =
            self.objects.list(&folder)?.iter().filter_map(|it| Label::of_path(&it.path)).collect();
        let found: Vec<_> =
            self.workers.install(|| labels.par_iter().map(|it| self.manifest(it)).collect());
        let mut catalogue = Catalogue::default();
        for manifest in found {
            match manifest {
                Err(error) if error.is_loss() => catalogue.damaged.push(error),
                manifest => catalogue.backups.extend(manifest?),
            }
        }
        catalogue.backups.sort_by(|a, b| (a.unix_ms, &a.backup.id).cmp(&(b.unix_ms, &b.backup.id)));
        Ok(catalogue)
    }

    /// Takes a backup off the list, even a damaged one. Its pieces stay until [`Store::prune`].
    pub fn forget(&self, backup: &BackupName) -> Result<()> {
        match self.find(backup) {
            Err(error) if !error.is_loss() => Err(error),
            _ => self.objects.delete([self.label(backup).path_in(BACKUPS)]),
        }
    }

    /// Forgets the oldest backups of its name beyond `count`, and returns them. Whatever the clocks
    /// have said, `latest` stays. So do the newest `count`, or two runs could each forget the other's.
    pub fn keep(&self, latest: &BackupName, count: usize) -> Result<Vec<BackupName>> {
        let all = self.list(Some(&latest.name))?.backups.into_iter().map(|it| it.backup);
        let mut old = Vec::from_iter(all);
        old.truncate(old.len().saturating_sub(count));
        old.retain(|it| it != latest);
        self.objects.delete(old.iter().map(|it| self.label(it).path_in(BACKUPS)))?;
        Ok(old)
    }

    pub(crate) fn outcome(&self, label: &Label) -> Result<Option<Outcome>> {
        let path = label.path_in(BACKUPS);
        match self.get(&path) {
            Err(Error::Missing(_)) => Ok(None),
            plain => serde_json::from_slice(&plain?).map_err(|_| self.damaged(&path)),
        }
    }

    /// Returns whether this is the run's outcome, since it had no other.
    pub(crate) fn decide(&self, label: &Label, outcome: &Outcome) -> Result<bool> {
        let (path, plain) =
            (label.path_in(BACKUPS), serde_json::to_vec(outcome).expect("it is plain data"));
        // A write whose answer is lost is repeated, and then finds itself.
        Ok(self.objects.put_new(&path, self.key.seal(&path, &plain))?
            || self.outcome(label)?.as_ref() == Some(outcome))
    }
}
