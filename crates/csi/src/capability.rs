//! How a volume is to be used, and how large it is to be.

use tonic::Status;

use crate::messages::{AccessMode, CapacityRange, VolumeCapability};
use crate::{Result, missing};

const BLOCK: u64 = 4096;
const MIB: u64 = 1 << 20;
const USUAL_SIZE: u64 = 1 << 30;
const MAX_SIZE: u64 = 1 << 50;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FileSystem {
    Ext4,
    Xfs,
}

impl FileSystem {
    pub fn name(self) -> &'static str {
        match self {
            Self::Ext4 => "ext4",
            Self::Xfs => "xfs",
        }
    }
}

/// A capability that this driver serves.
pub struct Access {
    /// Nothing for a raw block device.
    pub file_system: Option<FileSystem>,
    pub mount_flags: Vec<String>,
    /// Whether several pods of the one node may use it.
    pub is_for_several: bool,
}

impl Access {
    /// A capability that is malformed is an invalid argument. One that is not served gets `refusal`.
    pub fn of(
        capability: Option<&VolumeCapability>,
        refusal: fn(String) -> Status,
    ) -> Result<Self> {
        let VolumeCapability { block, mount, access_mode } =
            capability.ok_or_else(|| missing("volume_capability"))?;
        let is_for_several = match access_mode.as_ref().map_or(0, |it| it.mode) {
            0 => return Err(missing("access_mode")),
            AccessMode::SINGLE_NODE_WRITER | AccessMode::SINGLE_NODE_SINGLE_WRITER => false,
            AccessMode::SINGLE_NODE_MULTI_WRITER => true,
            _ => {
                let why = "a Ballast volume is for one node, which may write: use ReadWriteOnce or ReadWriteOncePod";
                return Err(refusal(why.into()));
            }
        };
        let file_system = match (block, mount.as_ref().map(|it| it.fs_type.as_str())) {
            (Some(_), None) => None,
            (None, Some("" | "ext4")) => Some(FileSystem::Ext4),
            (None, Some("xfs")) => Some(FileSystem::Xfs),
            (None, Some(other)) => {
                return Err(refusal(format!(
                    "the file system must be ext4 or xfs, and not {other:?}"
                )));
            }
            _ => return Err(missing("one of block and mount")),
        };
        let mount_flags = mount.as_ref().map(|it| it.mount_flags.clone()).unwrap_or_default();
        Ok(Self { file_system, mount_flags, is_for_several })
    }

    pub fn of_all(all: &[VolumeCapability], refusal: fn(String) -> Status) -> Result<Vec<Self>> {
        if all.is_empty() {
            return Err(missing("volume_capabilities"));
        }
        all.iter().map(|it| Self::of(Some(it), refusal)).collect()
    }

    /// A smaller file system would have no journal, or could not be made.
    pub fn least_size(&self) -> u64 {
        match self.file_system {
            None => BLOCK,
            Some(FileSystem::Ext4) => 16 * MIB,
            Some(FileSystem::Xfs) => 300 * MIB,
        }
    }
}

/// The sizes that would do, in bytes.
#[derive(Clone, Copy)]
pub struct Sizes {
    pub least: u64,
    pub most: u64,
}

impl Sizes {
    pub fn of(range: Option<CapacityRange>) -> Result<Self> {
        let CapacityRange { required_bytes, limit_bytes } = range.unwrap_or_default();
        let (Ok(least), Ok(most)) = (required_bytes.try_into(), limit_bytes.try_into()) else {
            return Err(Status::invalid_argument("a size cannot be negative"));
        };
        Ok(Self { least, most: if most == 0 { u64::MAX } else { most } })
    }

    pub fn contains(self, size: u64) -> bool {
        (self.least..=self.most).contains(&size)
    }

    /// For a new volume that has no source.
    pub fn or_usual(self) -> Self {
        let usual = USUAL_SIZE.min(self.most / BLOCK * BLOCK);
        Self { least: if self.least == 0 { usual } else { self.least }, ..self }
    }

    /// The smallest that is not below `floor`.
    pub fn choose(self, floor: u64) -> Result<u64> {
        let size = self.least.next_multiple_of(BLOCK).max(floor);
        let most = self.most.min(MAX_SIZE);
        if size > most {
            let why = format!("this volume would need {size} bytes, and may have at most {most}");
            return Err(Status::out_of_range(why));
        }
        Ok(size)
    }
}
