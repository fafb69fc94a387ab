//! Whose disk is this?
//!
//! Names of disks change places, and command lines are repeated. So nothing here erases a store of
//! the node's own cluster, whatever it is told: that takes [`erase`], once the node has been removed.

use std::io::{self, ErrorKind};
use std::path::Path;

use anyhow::{Context, bail, ensure};
use ballast_cast::Cast;
use ballast_map::{BLOCK_SIZE, ClusterId, DiskId, NodeId, VolumeSet};
use ballast_runtime::Disk;
use ballast_store::device::Device;
use ballast_store::{Config, Contents, Label, OpenError, Recovered, Store};
use ballast_wire::Mark;

use super::signature;
use crate::drive;
use crate::luks::Owner;

/// So much at each end of a disk is where it says what it holds.
const END_BYTES: usize = 1 << 20;

/// What may be formatted, if a disk does not hold the node's own store.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum MayFormat {
    /// Nothing, since this drive, given by its [identity](drive::identity), is not the node's.
    NotThisDrive(String),
    /// A blank disk.
    Blank,
    /// Foreign data too, or another cluster's.
    Foreign,
}

impl MayFormat {
    /// For a disk that an operator has just named.
    pub fn by_order(force: bool) -> Self {
        if force { Self::Foreign } else { Self::Blank }
    }
}

/// Opens the store on the disk if it is this node's, and otherwise makes one if that harms nothing.
pub fn claim(
    disk: &mut Disk,
    cluster: ClusterId,
    node: NodeId,
    config: &Config,
    format: &MayFormat,
) -> anyhow::Result<Store> {
    Claim::examine(disk, cluster, node, config, format)?.take(disk)
}

/// A node's own store cannot be opened until somebody makes room.
#[derive(Debug, thiserror::Error)]
#[error("the file system or pool that holds it is full. Free some space there, or delete a volume")]
pub struct OutOfSpace;

/// [`claim`] in two steps, of which the first writes nothing.
pub struct Claim<'a> {
    /// Nothing if the disk is to be formatted.
    pub found: Option<Recovered>,
    label: Label,
    config: &'a Config,
    format: &'a MayFormat,
}

impl<'a> Claim<'a> {
    pub fn examine(
        disk: &mut Disk,
        cluster: ClusterId,
        node: NodeId,
        config: &'a Config,
        format: &'a MayFormat,
    ) -> anyhow::Result<Self> {
        let found = if vet(disk, cluster, Some(node), format)? {
            Some(Store::recover(disk, config)?)
        } else {
            None
        };
        let label = Label { cluster, node, disk: DiskId(rand::random()) };
        Ok(Self { found, label, config, format })
    }

    /// Whether to take the disk would give records up, so that the monitors must agree.
    pub fn lacks_records(&self) -> bool {
        self.found.as_ref().is_some_and(|it| it.lacks_records())
    }

    /// How far the disk was found to have come.
    pub fn mark_found(&self) -> Mark {
        self.found.as_ref().map(|it| it.store().mark_found()).unwrap_or_default()
    }

    /// If the disk has no space even for that, it first gives up what the `deleted` volumes take.
    pub fn take_or_shed(self, disk: &mut Disk, deleted: &VolumeSet) -> anyhow::Result<Store> {
        let (config, is_ours) = (self.config, self.found.is_some());
        let was_whole = self.found.as_ref().is_some_and(|it| !it.lacks_records());
        match self.take(disk) {
            Err(error) if is_ours && lacks_space(&error) => {
                // This forgets what the kernel has cached of the write that failed.
                let disk = &mut disk.try_clone()?;
                Store::recover(disk, config)?.shed(disk, deleted)?;
                let found = Store::recover(disk, config)?;
                if found.lacks_records() && was_whole {
                    bail!(OpenError::Io(io::Error::other("its records can no longer be read")));
                }
                let opened = found.open(disk).map_err(anyhow::Error::from);
                opened.map_err(|error| if lacks_space(&error) { OutOfSpace.into() } else { error })
            }
            outcome => outcome,
        }
    }

    /// For a disk that is known to lack space.
    pub fn shed(self, disk: &mut Disk, deleted: &VolumeSet) -> Result<(), OpenError> {
        self.found.map_or(Ok(()), |found| found.shed(disk, deleted))
    }

    /// Opens the store that was found, or else makes one.
    pub fn take(self, disk: &mut Disk) -> anyhow::Result<Store> {
        disk.preallocate()?;
        if let Some(found) = self.found {
            return Ok(found.open(disk)?);
        }
        tracing::info!(bytes = disk.size(), "formatting");
        if *self.format == MayFormat::Foreign {
            erase(disk)?;
        }
        Store::format(disk, self.label, self.config)?;
        Ok(Store::open(disk, self.config)?)
    }
}

fn lacks_space(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(OpenError::Io(it)) if it.kind() == ErrorKind::StorageFull)
}

/// Opens a disk that [`claim`] would accept, and changes nothing on it. A new node may have no number yet.
pub fn open_vetted(
    path: &Path,
    sparse: bool,
    cluster: ClusterId,
    node: Option<NodeId>,
    format: &MayFormat,
) -> anyhow::Result<Disk> {
    let mut disk = Disk::open(path, sparse)?;
    let mut check = || {
        if vet(&mut disk, cluster, node, format)? {
            return Ok(());
        }
        ensure!(
            *format == MayFormat::Foreign || !drive::is_volume(path),
            "it is a tenant's Ballast volume; --force erases that and formats it"
        );
        check_size(disk.size())
    };
    check().with_context(|| format!("cannot use the disk {}", path.display()))?;
    Ok(disk)
}

/// Fails if a disk of this size could not be formatted.
pub fn check_size(size: u64) -> anyhow::Result<()> {
    if Config::for_disk(size).fits(size) { Ok(()) } else { Err(OpenError::TooSmall(size).into()) }
}

/// The node of this cluster whose store is on the disk, if there is one.
pub fn owner(disk: &mut Disk, cluster: ClusterId) -> Option<NodeId> {
    match Store::inspect(disk) {
        Ok(Contents::Store(label)) if label.cluster == cluster => Some(label.node),
        _ => locked_for(disk).filter(|it| it.cluster == cluster).map(|it| it.node),
    }
}

/// Whose encrypted drive this is.
fn locked_for(disk: &mut Disk) -> Option<Owner> {
    Owner::find(|offset| disk.read(offset, BLOCK_SIZE).ok())
}

/// Reads the whole disk, unless it finds something first. What cannot be read may be anything.
pub fn is_all_zeroes(disk: &mut Disk) -> bool {
    matches!(first_data(disk), Ok(None))
}

/// Fails if a disk that an operator has just named passes for blank by its ends, and holds something
/// between them. `announce` is given the size of one that has to be read to learn that.
pub fn check_middle(path: &Path, announce: impl FnOnce(u64)) -> anyhow::Result<()> {
    let disk = &mut Disk::open(path, true)?;
    let check = || {
        if !matches!(Store::inspect(disk)?, Contents::Blank) || disk.skip_holes(0) >= disk.size() {
            return Ok(());
        }
        announce(disk.size());
        let Some(offset) = first_data(disk)? else { return Ok(()) };
        bail!("it holds data at byte {offset}; --force erases that and formats it")
    };
    check().with_context(|| format!("cannot use the disk {}", path.display()))
}

/// The offset of the first byte that is not zero.
fn first_data(disk: &mut Disk) -> io::Result<Option<u64>> {
    let (mut offset, zeroes) = (disk.skip_holes(0), vec![0; END_BYTES]);
    while offset < disk.size() {
        let len = END_BYTES.min((disk.size() - offset).clamped());
        let bytes = disk.read(offset, len)?;
        if bytes[..] != zeroes[..len] {
            return Ok(Some(offset + bytes.iter().take_while(|byte| **byte == 0).count() as u64));
        }
        offset = disk.skip_holes(offset + len as u64);
    }
    Ok(None)
}

/// Clears a disk's ends, so that neither Ballast nor any other program recognises what it held.
pub fn erase(disk: &mut Disk) -> Result<(), OpenError> {
    let zeroes = vec![0; END_BYTES];
    disk.write(disk.size() - END_BYTES as u64, &zeroes)?;
    disk.write(0, &zeroes)?;
    Ok(disk.flush()?)
}

/// Says whether the disk holds the node's store. Fails if it holds anything else of value.
fn vet(
    disk: &mut Disk,
    cluster: ClusterId,
    node: Option<NodeId>,
    format: &MayFormat,
) -> anyhow::Result<bool> {
    let lock = locked_for(disk);
    if let Some(Owner { node: number, .. }) = lock.filter(|it| it.cluster == cluster) {
        bail!(
            "it is the encrypted drive of node number {number} in this cluster. Only after `ballast \
             node remove` can `join --force` erase it"
        );
    }
    let data = match Store::inspect(disk) {
        _ if lock.is_some() => "another cluster's encrypted data",
        Ok(Contents::Blank) => match format {
            MayFormat::NotThisDrive(drive) => bail!(
                "it looks blank, but it is not the drive that this node was given. If it is to \
                 take that one's place, put `drive = {drive:?}` in the node's configuration"
            ),
            MayFormat::Blank | MayFormat::Foreign => return Ok(false),
        },
        Ok(Contents::Store(label)) if label.cluster != cluster => "another cluster's data",
        Ok(Contents::Store(label)) if Some(label.node) != node => bail!(
            "it holds another node's data, that of number {} in this cluster. Disks can change \
             names at a reboot: give each node its own again. Only after `ballast node remove` can \
             `join --force` or `node add --force` erase it",
            label.node
        ),
        // A copy of the root can outlive a new partition table or file system.
        Ok(Contents::Store(_)) => match signature::find(disk) {
            Some(newer) => newer,
            None => return Ok(true),
        },
        Ok(Contents::Foreign) => "foreign data",
        Err(OpenError::RootDamaged) => "a store with every copy of its label damaged",
        Err(error) => return Err(error.into()),
    };
    match format {
        MayFormat::Foreign => Ok(false),
        MayFormat::Blank => bail!("it holds {data}; --force erases that and formats it"),
        MayFormat::NotThisDrive(_) => {
            bail!("it holds {data}, and is not the drive that this node was given")
        }
    }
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
        let mut claim = |force| {
            claim(&mut disk, ClusterId(1), NodeId(1), &config, &MayFormat::by_order(force))
                .map(drop)
        };
        assert!(claim(false).unwrap_err().to_string().contains("--force"));
        claim(true).unwrap();
        claim(false).unwrap();
    }

    #[test]
    fn a_locked_drive_is_known_by_either_header_and_is_not_formatted_even_by_force() {
        let (file, config) = (tempfile::NamedTempFile::new().unwrap(), Config::tiny());
        file.as_file().set_len(32 << 20).unwrap();
        let key = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&key, [7; 32]).unwrap();
        let key = crate::luks::KeySource::File(key.path().into()).fetch("node").unwrap();
        let holder = Owner { cluster: ClusterId(1), node: NodeId(2) };
        holder.format(file.path(), &key).unwrap();
        let mut disk = Disk::open(file.path(), true).unwrap();
        let refusal = holder.destroy_key(file.path()).unwrap_err();
        assert!(matches!(refusal.downcast_ref(), Some(ballast_runtime::DiskError::InUse(_))));
        for _ in 0..2 {
            for (cluster, force, words) in
                [(1, true, "of node number 2"), (9, false, "another cluster's")]
            {
                let format = MayFormat::by_order(force);
                let claim = claim(&mut disk, ClusterId(cluster), NodeId(2), &config, &format);
                assert!(claim.err().unwrap().to_string().contains(words));
            }
            assert_eq!(owner(&mut disk, ClusterId(1)), Some(NodeId(2)));
            disk.write(0, &[0; BLOCK_SIZE]).unwrap();
        }
    }
}
