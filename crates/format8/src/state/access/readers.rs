//! The domains that have migrated with a private volume which they only read.
//!
//! Such a disk must be open on both sides of the migration, and other domains may read it too. So its
//! gateway may serve the bare name beside the holder. Once its source has departed and nobody else has the
//! volume, that gateway holds it as the source's did.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::map::{GatewayId, VolumeId};
use crate::state::{State, Volume};
use crate::wire::control::AttachError;

const MAX_READERS: usize = 4096;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Readers(BTreeMap<VolumeId, OfVolume>);

/// Whether each reader's source has departed, by the number of its gateway and its UUID.
type OfVolume = BTreeMap<(u32, String), bool>;

impl State {
    fn readers_of(&self, volume: &Volume) -> Option<&OfVolume> {
        self.tail.readers.0.get(&self.catalogue.find_export(&volume.name)?.0)
    }

    /// The UUID of one of them.
    pub fn reader_on(&self, volume: &Volume, gateway: u32) -> Option<&str> {
        let ((found, domain), _) =
            self.readers_of(volume)?.range((gateway, String::new())..).next()?;
        (*found == gateway && !volume.is_shared()).then_some(domain)
    }

    pub(crate) fn check_room_for_reader(&self, volume: &Volume) -> Result<(), AttachError> {
        match self.readers_of(volume).map_or(0, BTreeMap::len) {
            MAX_READERS.. => {
                Err(AttachError::Attached(format!("{MAX_READERS} domains that read it")))
            }
            _ => volume.admits(None),
        }
    }

    pub(crate) fn add_reader(&mut self, id: VolumeId, gateway: u32, domain: String) {
        if !self.volume_mut(id).is_shared() {
            self.tail.readers.0.entry(id).or_default().insert((gateway, domain), false);
            self.revise_doors(id);
        }
    }

    /// A domain starts with the volume to read. If its neighbours have migrated with that, it may stand beside them.
    pub(crate) fn join_readers(&mut self, id: VolumeId, gateway: u32, domain: String) {
        let is_attached = !self.volume_mut(id).attachments.standing.is_empty();
        let readers = self.tail.readers.0.get_mut(&id);
        if let Some(readers) = readers.filter(|it| !is_attached && it.len() < MAX_READERS) {
            readers.insert((gateway, domain), true);
            self.revise_doors(id);
        }
    }

    pub(crate) fn note_readers_departure(&mut self, id: VolumeId, domain: &str) {
        let all = self.tail.readers.0.get_mut(&id).into_iter().flatten();
        all.filter(|((_, it), _)| it == domain).for_each(|(_, has_arrived)| *has_arrived = true);
    }

    /// A lane that stands beside for a reader which has arrived, unless the volume is attached.
    pub(crate) fn arrived_reader(&self, volume: &Volume) -> Option<GatewayId> {
        let readers = self.readers_of(volume).filter(|_| volume.attachments.standing.is_empty())?;
        let has_one =
            |lane: &GatewayId| readers.iter().any(|((at, _), it)| *at == lane.number && *it);
        self.users_of(volume).filter(|it| volume.is_beside(*it)).find(has_one)
    }

    pub(crate) fn end_readers(&mut self, id: VolumeId, is_meant: impl Fn(u32, &str) -> bool) {
        let Some(readers) = self.tail.readers.0.get_mut(&id) else { return };
        let ended =
            readers.extract_if(.., |(gateway, domain), _| is_meant(*gateway, domain)).count();
        if readers.is_empty() {
            self.tail.readers.0.remove(&id);
        }
        if ended > 0 {
            self.revise_doors(id);
        }
    }
}
