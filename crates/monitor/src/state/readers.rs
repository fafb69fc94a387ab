//! The domains that have migrated with a private volume which they only read.
//!
//! Such a disk must be open on both sides of the migration, and other domains may read it too. So its
//! gateway may serve the bare name beside the holder. A reader is no attachment: it keeps nobody out,
//! and never gets the volume.

use std::collections::{BTreeMap, BTreeSet};

use ballast_map::VolumeId;
use ballast_wire::control::AttachError;
use serde::{Deserialize, Serialize};

use super::{State, Volume};

const MAX_READERS: usize = 4096;

/// For each volume, the number of each reader's gateway and its UUID.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Readers(BTreeMap<VolumeId, BTreeSet<(u32, String)>>);

impl State {
    fn readers_of(&self, volume: &Volume) -> Option<&BTreeSet<(u32, String)>> {
        self.tail.readers.0.get(&self.catalogue.find_export(&volume.name)?.0)
    }

    /// The UUID of one of them.
    pub fn reader_on(&self, volume: &Volume, gateway: u32) -> Option<&str> {
        let (found, domain) = self.readers_of(volume)?.range((gateway, String::new())..).next()?;
        (*found == gateway && !volume.is_shared()).then_some(domain)
    }

    pub(super) fn check_room_for_reader(&self, volume: &Volume) -> Result<(), AttachError> {
        match self.readers_of(volume).map_or(0, BTreeSet::len) {
            MAX_READERS.. => {
                Err(AttachError::Attached(format!("{MAX_READERS} domains that read it")))
            }
            _ => volume.admits(None),
        }
    }

    pub(super) fn add_reader(&mut self, id: VolumeId, gateway: u32, domain: String) {
        if !self.volume_mut(id).is_shared() {
            self.tail.readers.0.entry(id).or_default().insert((gateway, domain));
            self.revise_doors(id);
        }
    }

    pub(super) fn end_readers(&mut self, id: VolumeId, is_meant: impl Fn(u32, &str) -> bool) {
        let Some(readers) = self.tail.readers.0.get_mut(&id) else { return };
        let ended = readers.extract_if(.., |(gateway, domain)| is_meant(*gateway, domain)).count();
        if readers.is_empty() {
            self.tail.readers.0.remove(&id);
        }
        if ended > 0 {
            self.revise_doors(id);
        }
    }
}
