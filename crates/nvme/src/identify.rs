//! How a controller and its namespace describe themselves.

use serde::{Deserialize, Serialize};

use crate::command::{ENTRY_LEN, Entry, Status};
use crate::controller::{CONTROLLER_ID, NAMESPACE_NOTICES};
use crate::fields::FieldsMut;
use crate::io::SECTOR;
use crate::queue::{MAX_BYTES, MAX_DEPTH};

/// The only namespace.
pub(crate) const NAMESPACE: u32 = 1;
/// NVMe 1.4.
pub(crate) const VERSION: u32 = 0x1_0400;

const PAGE_LEN: usize = 4096;
/// [`MAX_BYTES`] is 4 KiB shifted by this much.
const MAX_BYTES_SHIFT: u8 = (MAX_BYTES / 4096).ilog2().to_le_bytes()[0];
/// How many sectors make a block, counted from zero.
const BLOCK_SECTORS: [u8; 2] = 7u16.to_le_bytes();

mod structure {
    pub const NAMESPACE: u8 = 0x00;
    pub const CONTROLLER: u8 = 0x01;
    pub const NAMESPACE_LIST: u8 = 0x02;
    pub const NAMESPACE_NAMES: u8 = 0x03;
    pub const BLOCK_NAMESPACE: u8 = 0x05;
    pub const BLOCK_CONTROLLER: u8 = 0x06;
}

/// A volume or snapshot, as a host sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Namespace {
    /// Up to 20 bytes.
    pub serial: String,
    /// In bytes.
    pub size: u64,
    /// Whether it is a snapshot.
    pub is_read_only: bool,
    /// With `volume`, this makes the UUID. So a host that reconnects to another volume of the same
    /// name can notice. Linux does, but only after it has resumed its writes.
    pub cluster: u64,
    /// The number that no other volume or snapshot of the cluster ever has.
    pub volume: u64,
    /// That of the attachment, or empty. It changes the UUID too, since Linux makes no disk of a
    /// namespace that has the UUID of one whose controller is still trying to reconnect.
    #[serde(default)]
    pub token: String,
}

/// The structure that an Identify command asks for.
pub(crate) fn page(
    entry: &Entry,
    subsystem: &str,
    namespace: Option<&Namespace>,
) -> Result<Vec<u8>, Status> {
    let mut page = vec![0; PAGE_LEN];
    match (entry.0[40], namespace) {
        (structure::CONTROLLER, _) => controller(&mut page, subsystem, namespace),
        (_, None) => return Err(Status::InvalidField),
        (structure::NAMESPACE_LIST, _) if entry.namespace() >= NAMESPACE => {}
        (structure::NAMESPACE_LIST, _) => page.set(0, NAMESPACE.to_le_bytes()),
        // WZSL. Zeroes cost what a write does, and a host times each command, whatever its size.
        (structure::BLOCK_CONTROLLER, _) => page.set(1, [MAX_BYTES_SHIFT]),
        (structure::NAMESPACE | structure::NAMESPACE_NAMES | structure::BLOCK_NAMESPACE, _)
            if entry.namespace() != NAMESPACE =>
        {
            return Err(Status::InvalidNamespace);
        }
        (structure::NAMESPACE, Some(namespace)) => namespace.describe(&mut page),
        (structure::NAMESPACE_NAMES, Some(namespace)) => {
            page.set(0, [3, 16]);
            page.set(4, namespace.uuid());
        }
        (structure::BLOCK_NAMESPACE, _) => {}
        _ => return Err(Status::InvalidField),
    }
    Ok(page)
}

/// The comments give the specification's names for the fields.
fn controller(page: &mut [u8], subsystem: &str, namespace: Option<&Namespace>) {
    page.set_text(4, 20, namespace.map_or("discovery", |it| &it.serial)); // SN
    page.set_text(24, 40, "Ballast"); // MN
    page.set_text(64, 8, env!("CARGO_PKG_VERSION")); // FR
    page.set(77, [MAX_BYTES_SHIFT]); // MDTS
    page.set(78, CONTROLLER_ID.to_le_bytes()); // CNTLID
    page.set(80, VERSION.to_le_bytes()); // VER
    page.set(96, [1]); // CTRATT: hosts have identifiers of 128 bits
    page.set(111, [if namespace.is_some() { 1 } else { 2 }]); // CNTRLTYPE
    page.set(261, [1 << 2]); // LPA: a log can be read from an offset
    page.set(320, 10u16.to_le_bytes()); // KAS: keep-alives are timed to the second
    page.set(514, MAX_DEPTH.to_le_bytes()); // MAXCMD
    page.set(536, (1u32 | 1 << 20 | 1 << 21).to_le_bytes()); // SGLS: in the capsule, or in PDUs
    page.set(768, subsystem); // SUBNQN
    if namespace.is_none() {
        return;
    }
    // CMIC: several controllers. Linux then holds requests for as long as it is reconnecting, and
    // does not count each broken connection against a request's retries.
    page.set(76, [1 << 1]);
    page.set(92, NAMESPACE_NOTICES.to_le_bytes()); // OAES
    page.set(260, [0b11]); // FRMW: one slot, which is read-only
    page.set(512, [0x66, 0x44]); // SQES, CQES
    page.set(516, NAMESPACE.to_le_bytes()); // NN
    page.set(520, [1 << 2 | 1 << 3]); // ONCS: discard and write-zeroes
    let entry_len = u32::try_from(ENTRY_LEN).expect("it is small");
    page.set(1792, ((entry_len + MAX_BYTES) / 16).to_le_bytes()); // IOCCSZ
    page.set(1796, [1]); // IORCSZ
    page.set(1803, [1]); // MSDBD
}

impl Namespace {
    fn describe(&self, page: &mut [u8]) {
        for at in [0, 8, 16] {
            page.set(at, (self.size / SECTOR).to_le_bytes()); // NSZE, NCAP, NUSE
        }
        page.set(24, [1 << 1 | 1 << 4]); // NSFEAT: the atomic and the preferred sizes are given
        page.set(30, [1]); // NMIC: it may be shared
        page.set(33, [1 | 1 << 3]); // DLFEAT: holes read as zeroes, and write-zeroes can make them
        for at in [34, 36, 40, 44, 64, 66, 68, 70] {
            page.set(at, BLOCK_SECTORS); // NAWUN, NAWUPF, NABSN, NABSPF, NPWG, NPWA, NPDG, NPDA
        }
        page.set(99, [self.is_read_only.into()]); // NSATTR
        page.set(130, &SECTOR.ilog2().to_le_bytes()[..1]); // LBADS
    }

    /// Of version 8, whose layout is the maker's own.
    fn uuid(&self) -> [u8; 16] {
        // The checksum of no token is zero.
        let cluster = (self.cluster ^ crc_fast::crc64_nvme(self.token.as_bytes())).to_be_bytes();
        let mut uuid = [0; 16];
        uuid.set(0, &cluster[..6]);
        let [_, _, high, next, low @ ..] = self.volume.to_be_bytes();
        uuid.set(6, [0x80, high, 0x80, next]);
        uuid.set(10, &cluster[6..]);
        uuid.set(12, low);
        uuid
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Linux drops the disk of a host that reconnects and finds another UUID.
    #[test]
    fn a_name_keeps_its_uuid_from_release_to_release() {
        let uuid = |token: &str| {
            let (cluster, volume) = (0x0102_0304_0506_0708, 0x1112_1314_1516);
            let (serial, token) = ("disk".into(), token.into());
            let namespace =
                Namespace { serial, size: 0, is_read_only: false, cluster, volume, token };
            u128::from_be_bytes(namespace.uuid())
        };
        assert_eq!(uuid(""), 0x0102_0304_0506_8011_8012_0708_1314_1516);
        // The standard's check value for these digits is 0xae8b_1486_0a79_9888.
        assert_eq!(uuid("123456789"), 0xaf89_1782_0f7f_8011_8012_9f80_1314_1516);
    }
}
