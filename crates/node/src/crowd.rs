//! Tells a volume that is flooding the cluster whether it is in anybody's way.

use std::time::Duration;

use ballast_map::{Time, VolumeId};

const MEMORY: Duration = Duration::from_millis(250);

/// The last two volumes that sent a request that was no part of a flood, the latest first.
#[derive(Default)]
pub(crate) struct Crowd([Option<(VolumeId, Time)>; 2]);

impl Crowd {
    /// Notes a request, and returns whether some other volume has lately sent such a one.
    pub fn admit(&mut self, now: Time, volume: VolumeId, is_flood: bool) -> bool {
        if !is_flood {
            if self.0[0].is_some_and(|(latest, _)| latest != volume) {
                self.0[1] = self.0[0];
            }
            self.0[0] = Some((volume, now));
        }
        self.0.iter().flatten().any(|(other, seen)| *other != volume && now - *seen < MEMORY)
    }
}
