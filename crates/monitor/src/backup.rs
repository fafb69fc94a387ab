//! Whether one backup may take another's place.

use crate::StoredError;
use crate::applier::view_backup;
use crate::state::State;

/// Why a file is worth more than the backup that would replace it.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BetterBackup {
    /// The monitors have gone back in time since it was made.
    #[error("it holds a later state than the monitors have now")]
    Later,
    /// The monitors have gone back in time since it was made, or been restored from an earlier backup.
    #[error("the monitors' present state does not follow from the one that it holds")]
    OtherHistory,
    /// Its secret differs.
    #[error("it is a backup of another cluster, or of another founding of this one")]
    Foreign,
    /// This version cannot judge it.
    #[error("it is a backup in another format")]
    OtherFormat,
    /// A damaged backup cannot be told from any other file.
    #[error("it is no backup, or a damaged one that you may delete")]
    Unknown,
}

/// Succeeds if nothing is lost by writing the backup `new` over the bytes `old`.
pub fn check_replacement(old: &[u8], new: &[u8]) -> Result<(), BetterBackup> {
    match (view_backup(old), view_backup(new)) {
        _ if old.is_empty() => Ok(()),
        (Err(StoredError::Damaged), _) => Err(BetterBackup::Unknown),
        (Err(StoredError::Version(_)), _) | (_, Err(_)) => Err(BetterBackup::OtherFormat),
        (Ok(old), Ok(new)) if old.key != new.key => Err(BetterBackup::Foreign),
        (Ok(old), Ok(new)) if old.progress() > new.progress() => Err(BetterBackup::Later),
        (Ok(old), Ok(new)) if !follows(&old, &new) => Err(BetterBackup::OtherHistory),
        (Ok(_), Ok(_)) => Ok(()),
    }
}

/// Whether the history of `new` has passed through `old`. Stamps tell for a recent epoch, and
/// rewrites for one from long ago or from before a restore.
fn follows(old: &State, new: &State) -> bool {
    !new.has_forgotten(old.reach())
        && old.map.rewrites.lacked_by(&new.map.rewrites).earliest().is_none()
        && !new.map.rewrites.lacked_by(&old.map.rewrites).go_back_before(old.map.epoch)
}
