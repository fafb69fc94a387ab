//! The serial number that a guest sees on a disk, over vhost-user-blk and NVMe alike.
//!
//! udev names `/dev/disk/by-id` after it, so two disks must not share one. It has room for 20 bytes, and
//! long names commonly differ only at their ends. It follows from the name alone, so that a volume
//! which is restored from a backup, here or in another cluster, is found where it was.

use std::fmt;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

const LEN: usize = 20;
/// Of a long name, before [`MARK`] and the hash. That leaves the hash 60 bits.
const PREFIX_LEN: usize = 7;
/// No name has it, and udev keeps it.
const MARK: u8 = b'+';
const DIGITS: &[u8; 32] = b"abcdefghijklmnopqrstuvwxyz234567";

/// Up to 20 bytes of text, padded with zeroes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Serial(pub [u8; LEN]);

impl Serial {
    /// That of the volume or snapshot with this name, which must have no token.
    ///
    /// A name of just 20 bytes is hashed too, since it may be what [`Serial::cut`] left of another.
    pub fn of(name: &str) -> Self {
        let mut serial = Self::cut(name);
        if name.len() >= LEN {
            serial.0[PREFIX_LEN] = MARK;
            for (digit, byte) in serial.0[PREFIX_LEN + 1..].iter_mut().zip(Sha256::digest(name)) {
                *digit = DIGITS[usize::from(byte) % DIGITS.len()];
            }
        }
        serial
    }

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

#[cfg(test)]
mod tests {
    use super::*;

    /// Guests' `fstab` files hold these, so they must never change.
    #[test]
    fn a_short_name_is_its_own_serial_number_and_a_long_one_is_hashed() {
        let serial = |name| Serial::of(name).to_string();
        assert_eq!(serial("vm1"), "vm1");
        assert_eq!(serial("billing-postgres-pr"), "billing-postgres-pr");
        assert_eq!(serial("billing-postgres-pro"), "billing+2yxg55lyncyc");
        assert_eq!(serial("billing-postgres-prod-data"), "billing+b5uv2heqvjrx");
        assert_eq!(serial("billing-postgres-prod-wal"), "billing+3k2j7rxkfahs");
    }
}
