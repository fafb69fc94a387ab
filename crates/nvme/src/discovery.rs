//! The log in which a host finds the volumes that it may connect to.

use std::net::SocketAddr;

use bytes::Bytes;

use crate::command::Status;
use crate::connect::subsystem_nqn;
use crate::fields::FieldsMut;

/// Of the header too.
const RECORD_LEN: usize = 1024;
const TCP: u8 = 3;
const STORAGE_SUBSYSTEM: u8 = 2;
/// The host may do without flow control. Nothing is said of a secure channel, since libnvme asks for
/// TLS even where that is "not required".
const REQUIREMENTS: u8 = 0b100;
const ANY_CONTROLLER: u16 = u16::MAX;
const ADMIN_DEPTH: u16 = 32;

#[derive(Default)]
pub(crate) struct DiscoveryLog {
    /// Rises with each change, so that a host that reads in parts knows to start again.
    generation: u64,
    bytes: Bytes,
}

impl DiscoveryLog {
    pub fn update<'a>(&mut self, address: SocketAddr, volumes: impl Iterator<Item = &'a str>) {
        let records: Vec<_> = volumes.map(|volume| record(address, volume)).collect();
        if self.bytes.get(RECORD_LEN..) != Some(records.as_flattened()) {
            self.generation += 1;
            let mut header = [0; RECORD_LEN];
            header.set(0, self.generation.to_le_bytes());
            header.set(8, (records.len() as u64).to_le_bytes());
            self.bytes = [&header, records.as_flattened()].concat().into();
        }
    }

    pub fn read(&self, offset: u64) -> Result<Bytes, Status> {
        let offset = usize::try_from(offset).ok().filter(|&offset| offset <= self.bytes.len());
        Ok(self.bytes.slice(offset.ok_or(Status::InvalidField)?..))
    }
}

fn record(address: SocketAddr, volume: &str) -> [u8; RECORD_LEN] {
    let host = address.ip().to_canonical();
    let mut record = [0; RECORD_LEN];
    record.set(0, [TCP, if host.is_ipv4() { 1 } else { 2 }, STORAGE_SUBSYSTEM, REQUIREMENTS]);
    record.set(6, ANY_CONTROLLER.to_le_bytes());
    record.set(8, ADMIN_DEPTH.to_le_bytes());
    record.set_text(32, 32, &address.port().to_string());
    record.set(256, subsystem_nqn(volume));
    record.set_text(512, 256, &host.to_string());
    record
}
