//! What a front end has said that still holds, so that it can be said again to another device.

use std::collections::BTreeMap;
use std::os::fd::OwnedFd;

use bytes::Buf;

use crate::message::{Message, kind};

/// The order in which messages are repeated. A queue comes after the memory that it is in, and after
/// the log of the pages that it changes.
const ORDER: [u32; 12] = [
    kind::SET_OWNER,
    kind::SET_PROTOCOL_FEATURES,
    kind::SET_FEATURES,
    kind::ADD_MEM_REG,
    kind::SET_LOG_BASE,
    kind::SET_BACKEND_REQ_FD,
    kind::SET_VRING_NUM,
    kind::SET_VRING_ADDR,
    kind::SET_VRING_BASE,
    kind::SET_VRING_CALL,
    kind::SET_VRING_KICK,
    kind::SET_VRING_ENABLE,
];
/// The length of a region's description, and of what comes before it in a message.
const REGION_LEN: usize = 32;
const PADDING_LEN: usize = 8;

/// The last message of each kind about each region or queue.
#[derive(Default)]
pub struct Record(BTreeMap<(usize, u64), Message>);

impl Record {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn messages(&self) -> impl Iterator<Item = &Message> {
        self.0.values()
    }

    /// Takes a message that a device has accepted, and which is therefore whole.
    pub fn note(&mut self, message: Message) {
        let Message { kind, body, files, .. } = message;
        match kind {
            kind::SET_MEM_TABLE => {
                self.0.retain(|_, old| old.kind != kind::ADD_MEM_REG);
                let regions = body[PADDING_LEN..].chunks(REGION_LEN);
                for (region, file) in regions.zip(files).take((&body[..]).get_u32_ne() as usize) {
                    self.keep(kind::ADD_MEM_REG, [&[0; PADDING_LEN], region].concat(), Some(file));
                }
            }
            kind::SET_OWNER if self.messages().all(|it| it.kind != kind::SET_VRING_KICK) => {
                self.0.retain(|_, old| old.kind != kind::ADD_MEM_REG);
                self.keep(kind, body, None);
            }
            kind::REM_MEM_REG => self.forget(kind::ADD_MEM_REG, &body),
            kind::GET_VRING_BASE => self.forget(kind::SET_VRING_KICK, &body),
            _ => self.keep(kind, body, files.into_iter().next()),
        }
    }

    fn keep(&mut self, kind: u32, body: Vec<u8>, file: Option<OwnedFd>) {
        if let Some(place) = place(kind, &body) {
            let files = Vec::from_iter(file);
            self.0.insert(place, Message { kind, needs_reply: false, body, files });
        }
    }

    fn forget(&mut self, kind: u32, body: &[u8]) {
        self.0.remove(&place(kind, body).expect("that kind is recorded"));
    }
}

/// Where in the record a message goes, unless it changes nothing.
fn place(kind: u32, mut body: &[u8]) -> Option<(usize, u64)> {
    let rank = ORDER.iter().position(|&it| it == kind)?;
    let subject = match kind {
        kind::ADD_MEM_REG => (&body[PADDING_LEN..]).get_u64_ne(),
        // The bits above a queue's number are flags.
        kind::SET_VRING_CALL | kind::SET_VRING_KICK => (body.get_u32_ne() & 0xff).into(),
        kind::SET_VRING_NUM
        | kind::SET_VRING_ADDR
        | kind::SET_VRING_BASE
        | kind::SET_VRING_ENABLE => body.get_u32_ne().into(),
        _ => 0,
    };
    Some((rank, subject))
}
