//! Whose disk is this?

use std::path::Path;

use anyhow::{Context, ensure};
use ballast_map::{ClusterId, DiskId, NodeId};
use ballast_runtime::Disk;
use ballast_store::device::Device;
use ballast_store::{Config, Contents, Label, OpenError, Store};

/// Opens the store on the disk if it is this node's, and otherwise makes one if that harms nothing.
pub fn claim(
    disk: &mut Disk,
    cluster: ClusterId,
    node: NodeId,
    config: &Config,
    force: bool,
) -> anyhow::Result<Store> {
    let is_ours = vet(disk, Some((cluster, node)), force)?;
    disk.preallocate()?;
    if !is_ours {
        tracing::info!(bytes = disk.size(), "formatting");
        Store::format(disk, Label { cluster, node, disk: DiskId(rand::random()) }, config)?;
    }
    Ok(Store::open(disk, config)?)
}

/// Opens a disk that [`claim`] would accept for this owner, and changes nothing on it.
pub fn open_vetted(
    path: &Path,
    sparse: bool,
    owner: Option<(ClusterId, NodeId)>,
    force: bool,
) -> anyhow::Result<Disk> {
    let mut disk = Disk::open(path, sparse)?;
    vet(&mut disk, owner, force)
        .and_then(|is_ours| if is_ours { Ok(()) } else { check_size(disk.size()) })
        .with_context(|| format!("cannot use the disk {}", path.display()))?;
    Ok(disk)
}

/// Fails if a disk of this size could not be formatted.
pub fn check_size(size: u64) -> anyhow::Result<()> {
    if Config::for_disk(size).fits(size) { Ok(()) } else { Err(OpenError::TooSmall(size).into()) }
}

/// Says whether the disk holds its owner's store. Fails if it holds anything else of value.
fn vet(disk: &mut Disk, owner: Option<(ClusterId, NodeId)>, force: bool) -> anyhow::Result<bool> {
    let data = match (Store::inspect(disk), owner) {
        (Ok(Contents::Blank), _) => return Ok(false),
        (Ok(Contents::Store(label)), _) if Some((label.cluster, label.node)) == owner => {
            return Ok(true);
        }
        (Ok(Contents::Store(label)), Some((ours, _))) if label.cluster != ours => {
            "another cluster's data"
        }
        (Ok(Contents::Store(_)), _) => "another node's data",
        (Ok(Contents::Foreign), _) => "foreign data",
        (Err(OpenError::RootDamaged), _) => "a store with every copy of its label damaged",
        (Err(error), _) => return Err(error.into()),
    };
    ensure!(force, "it holds {data}; --force erases that and formats it");
    Ok(false)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn a_disk_whose_label_is_beyond_reading_is_formatted_only_by_force() {
        let (file, config) = (tempfile::NamedTempFile::new().unwrap(), Config::tiny());
        file.as_file().set_len(config.disk_bytes_for(2)).unwrap();
        file.as_file().write_all_at(b"BALLAST\0 and then rot", 0).unwrap();
        let mut disk = Disk::open(file.path(), true).unwrap();
        let mut claim = |force| claim(&mut disk, ClusterId(1), NodeId(1), &config, force).map(drop);
        assert!(claim(false).unwrap_err().to_string().contains("--force"));
        claim(true).unwrap();
        claim(false).unwrap();
    }
}
