//! The whole map, encoded once for all who need it.

use std::time::Duration;

use ballast_map::{Epoch, Map, Time};
use ballast_wire::{LARGE_NEWS, Packed, Reach, Ring};

/// For how long the same bytes are sent to all who need them.
const PACKED_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Packer {
    pack: Option<Pack>,
}

/// A whole map that has been encoded.
pub struct Pack {
    pub reach: Reach,
    pub bytes: Packed,
    made: Time,
}

impl Packer {
    pub fn tick(&mut self, now: Time) {
        self.pack.take_if(|pack| now - pack.made >= PACKED_FOR);
    }

    pub fn forget_if_before(&mut self, epoch: Epoch) {
        self.pack.take_if(|pack| pack.reach.epoch < epoch);
    }

    /// An earlier map will do for as long as the steps since are short. The ring ends at the map's epoch.
    pub fn pack(&mut self, now: Time, ring: &Ring, map: &Map) -> &Pack {
        self.pack.take_if(|pack| {
            ring.size_after(pack.reach.epoch).is_none_or(|steps| steps > pack.bytes.size() / 4)
        });
        self.pack.get_or_insert_with(|| {
            let bytes = Packed::of(map, &ring.latest(Epoch(0), LARGE_NEWS));
            Pack { reach: ring.signature().reach(), bytes, made: now }
        })
    }
}
