//! How much background work a disk can hold without keeping anyone waiting long.
//!
//! Feedback from tenants says nothing while they are idle, and the first to come back would find a
//! slow disk's queue full of repair. So the queue is kept to a few milliseconds, whatever the disk.

use std::time::Duration;

use super::LEAST_SLICE;

const MOST_BYTES: usize = 2 << 20;
const SHORT: Duration = Duration::from_millis(4);
/// A disk that is slow even with one small operation may take this many times as long.
const SLOWEST: u32 = 3;

pub(super) struct Room {
    pub bytes: usize,
    /// What the last slice took.
    pub latest: Duration,
    unburdened: Duration,
}

impl Default for Room {
    fn default() -> Self {
        Self { bytes: LEAST_SLICE, latest: Duration::ZERO, unburdened: Duration::ZERO }
    }
}

impl Room {
    /// A slice has come back. With it, the disk had been given `held` bytes of background work.
    pub fn note(&mut self, took: Duration, held: usize) {
        self.latest = took;
        self.unburdened = if held <= LEAST_SLICE { took } else { self.unburdened.min(took) };
        let is_long = took > SHORT.max(self.unburdened * SLOWEST);
        let bytes = match is_long {
            true => self.bytes.min(held) * 3 / 4,
            // Room that was not used has not been tested.
            false if held * 2 < self.bytes => self.bytes,
            false => self.bytes * 17 / 16,
        };
        self.bytes = bytes.clamp(LEAST_SLICE, MOST_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The longest wait, and the last size, on a disk that is kept as full as it may be.
    fn fill(latency: Duration, bytes_per_second: f64) -> (Duration, usize) {
        let (mut room, mut longest) = (Room::default(), Duration::ZERO);
        for _ in 0..500 {
            let took = latency + Duration::from_secs_f64(room.bytes as f64 / bytes_per_second);
            room.note(took, room.bytes);
            longest = longest.max(took);
        }
        (longest, room.bytes)
    }

    #[test]
    fn a_narrow_disk_is_given_little() {
        assert!(fill(Duration::ZERO, 2e6).0 < Duration::from_millis(30));
        assert!(fill(Duration::ZERO, 2e8).0 < Duration::from_millis(5));
    }

    #[test]
    fn a_distant_disk_is_kept_busy() {
        assert_eq!(fill(Duration::from_millis(10), 2e8).1, MOST_BYTES);
    }
}
