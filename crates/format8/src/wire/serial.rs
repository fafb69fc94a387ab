//! The serial number that a guest sees on a disk, over vhost-user-blk and NVMe alike.
//!
//! udev names `/dev/disk/by-id` after it, so two disks must not share one. It has room for 20 bytes, and
//! long names commonly differ only at their ends. It follows from the name alone, so that a volume
//! which is restored from a backup, here or in another cluster, is found where it was.

use std::fmt;

use serde::{Deserialize, Serialize};

const LEN: usize = 20;

/// Up to 20 bytes of text, padded with zeroes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Serial(pub [u8; LEN]);

impl Serial {
    /// As much of the name as fits. Volumes that format 7 stored keep this, since guests mount by it.
    pub fn cut(name: &str) -> Self {
        let mut serial = Self::default();
        serial.0.iter_mut().zip(name.bytes()).for_each(|(place, byte)| *place = byte);
        serial
    }
}

impl fmt::Display for Serial {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(String::from_utf8_lossy(&self.0).trim_end_matches('\0'))
    }
}
