//! The transport's protocol data units: their headers, padding and digests.

use ballast_gateway::Segment;
use ballast_wire::send_queue::{self, SendQueue};
use bytes::{Buf, Bytes, BytesMut};
use crc_fast::{CrcAlgorithm, Digest};
use serde::{Deserialize, Serialize};

use crate::command::ENTRY_LEN;
use crate::fields::{Fields, FieldsMut};

pub(crate) const COMMON_LEN: usize = 8;
const DIGEST_LEN: usize = 4;
/// Of the two PDUs that open a connection.
pub(crate) const GREETING_LEN: usize = 128;
/// Of every other header but a command's.
pub(crate) const SHORT_LEN: usize = 24;

pub(crate) mod kind {
    pub const INITIALIZE: u8 = 0;
    pub const INITIALIZED: u8 = 1;
    pub const HOST_TERMINATES: u8 = 2;
    pub const TERMINATE: u8 = 3;
    pub const COMMAND: u8 = 4;
    pub const RESPONSE: u8 = 5;
    pub const DATA_FROM_HOST: u8 = 6;
    pub const DATA_TO_HOST: u8 = 7;
    pub const READY_TO_TRANSFER: u8 = 9;
}

pub(crate) mod flag {
    pub const HEADER_DIGEST: u8 = 1 << 0;
    pub const DATA_DIGEST: u8 = 1 << 1;
    pub const LAST: u8 = 1 << 2;
    pub const SUCCESS: u8 = 1 << 3;
}

/// Why a connection cannot go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StreamError {
    /// It holds the field's offset.
    #[error("a PDU's header is not valid at byte {0}")]
    Header(u8),
    /// Such as a command before the greeting.
    #[error("a PDU is out of sequence")]
    Sequence,
    /// Its lengths cannot be trusted either.
    #[error("a PDU's header does not match its digest")]
    HeaderDigest,
    /// Its offset or length is wrong.
    #[error("the host sent data that was not asked for")]
    DataOutOfRange,
    /// More data in one PDU, or more commands, than the host was told it may send.
    #[error("the host sent more than it may")]
    Limit,
    /// The host has found fault with us.
    #[error("the host has terminated the connection")]
    Terminated,
}

/// What the greeting has settled. Before it there are no digests.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Framing {
    /// The two digests' flags.
    digests: u8,
    /// Data for the host starts at a multiple of one more than this many words.
    alignment: u8,
}

/// A header that has been checked, at the front of the input.
#[derive(Clone, Copy)]
pub(crate) struct Header {
    pub kind: u8,
    data_at: usize,
    pub data_len: usize,
    /// Of the whole PDU.
    pub len: usize,
}

impl Framing {
    /// Agrees to what the host's greeting asks, and says so.
    pub fn negotiate(
        greeting: &[u8],
        max_data: u32,
        output: &mut SendQueue,
    ) -> Result<Self, StreamError> {
        let framing = match (greeting.u16_at(8), greeting[10]) {
            (0, alignment @ ..32) => Self { digests: greeting[11] & 0b11, alignment },
            (0, _) => return Err(StreamError::Header(10)),
            _ => return Err(StreamError::Header(8)),
        };
        let mut answer = [0; GREETING_LEN];
        answer.set(0, [kind::INITIALIZED, 0, 128, 0, 128]);
        answer.set(11, [framing.digests]);
        answer.set(12, max_data.to_le_bytes());
        output.put(&answer);
        Ok(framing)
    }

    /// The next header, once all of it is in `input`.
    pub fn peek(self, input: &[u8], max_data: usize) -> Result<Option<Header>, StreamError> {
        let Some(&[kind, flags, header_len, data_at]) = input.get(..COMMON_LEN).map(|it| &it[..4])
        else {
            return Ok(None);
        };
        let (header_len, data_at) = (usize::from(header_len), usize::from(data_at));
        let expected = match kind {
            kind::INITIALIZE => GREETING_LEN,
            kind::COMMAND => COMMON_LEN + ENTRY_LEN,
            kind::DATA_FROM_HOST => SHORT_LEN,
            kind::HOST_TERMINATES => return Err(StreamError::Terminated),
            _ => return Err(StreamError::Header(0)),
        };
        if header_len != expected {
            return Err(StreamError::Header(2));
        }
        let header_end = header_len + self.len_of(flag::HEADER_DIGEST);
        let Some(header) = input.get(..header_end) else { return Ok(None) };
        if !is_intact(&header[..header_len], &header[header_len..]) {
            return Err(StreamError::HeaderDigest);
        }
        let len = header.u32_at(4) as usize;
        let has_data = len != header_end;
        if flags & 0b11 != self.flags(has_data) {
            return Err(StreamError::Header(1));
        }
        if !has_data {
            return Ok(Some(Header { kind, data_at: len, data_len: 0, len }));
        }
        match len.checked_sub(data_at + self.len_of(flag::DATA_DIGEST)) {
            _ if data_at < header_end => Err(StreamError::Header(3)),
            None | Some(0) => Err(StreamError::Header(4)),
            Some(data_len) if data_len > max_data => Err(StreamError::Limit),
            Some(data_len) => Ok(Some(Header { kind, data_at, data_len, len })),
        }
    }

    /// Queues a PDU. Of `header`, only the kind, the flags and what follows the lengths are set.
    pub fn send(
        self,
        output: &mut SendQueue,
        mut header: [u8; SHORT_LEN],
        data: impl IntoIterator<Item = Segment>,
        data_len: u32,
    ) {
        let header_end = SHORT_LEN + self.len_of(flag::HEADER_DIGEST);
        let (mut data_at, mut len) = (0, header_end);
        if data_len > 0 {
            data_at = header_end.next_multiple_of(4 * (usize::from(self.alignment) + 1));
            len = data_at + data_len as usize + self.len_of(flag::DATA_DIGEST);
        }
        header[1] |= self.flags(data_len > 0);
        header.set(2, [24, u8::try_from(data_at).expect("alignments are up to 128 bytes")]);
        header.set(4, u32::try_from(len).expect("transfers are bounded").to_le_bytes());
        output.put(&header);
        if self.has(flag::HEADER_DIGEST) {
            output.put(&crc32c(&header));
        }
        if data_len > 0 {
            output.put(&[0; 128][..data_at - header_end]);
            self.send_data(output, data);
        }
    }

    fn send_data(self, output: &mut SendQueue, data: impl IntoIterator<Item = Segment>) {
        let mut digest = self.has(flag::DATA_DIGEST).then(|| Digest::new(CrcAlgorithm::Crc32Iscsi));
        for segment in data {
            let bytes = match segment {
                Segment::Data(bytes) => bytes,
                Segment::Hole(len) => send_queue::zeroes(len as usize),
            };
            digest.iter_mut().for_each(|digest| digest.update(&bytes));
            output.push(bytes);
        }
        digest.into_iter().for_each(|digest| output.put(&finish(digest)));
    }

    fn has(self, digest: u8) -> bool {
        self.digests & digest != 0
    }

    fn len_of(self, digest: u8) -> usize {
        if self.has(digest) { DIGEST_LEN } else { 0 }
    }

    fn flags(self, has_data: bool) -> u8 {
        if has_data { self.digests } else { self.digests & flag::HEADER_DIGEST }
    }
}

impl Header {
    /// Takes the PDU from `input`, and returns its data unless that fails its digest.
    pub fn take_data(self, input: &mut BytesMut) -> Option<Bytes> {
        input.advance(self.data_at);
        if self.data_len == 0 {
            return Some(Bytes::new());
        }
        let data = input.split_to(self.data_len).freeze();
        let digest_len = self.len - self.data_at - self.data_len;
        let is_intact = is_intact(&data, &input[..digest_len]);
        input.advance(digest_len);
        is_intact.then_some(data)
    }
}

impl StreamError {
    /// Queues the PDU that tells the host why, unless it was the host that ended the connection.
    pub fn report(self, output: &mut SendQueue) {
        let (status, field) = match self {
            Self::Header(field) => (1, field),
            Self::Sequence => (2, 0),
            Self::HeaderDigest => (3, 0),
            Self::DataOutOfRange => (4, 0),
            Self::Limit => (5, 0),
            Self::Terminated => return,
        };
        let mut header = [0; SHORT_LEN];
        header.set(0, [kind::TERMINATE]);
        header.set(8, [status, 0, field]);
        Framing::default().send(output, header, [], 0);
    }
}

/// With no digest there is nothing to check.
fn is_intact(bytes: &[u8], digest: &[u8]) -> bool {
    digest.is_empty() || digest == crc32c(bytes)
}

fn crc32c(bytes: &[u8]) -> [u8; DIGEST_LEN] {
    crc_fast::crc32_iscsi(bytes).to_le_bytes()
}

fn finish(digest: Digest) -> [u8; DIGEST_LEN] {
    digest.finalize().to_le_bytes().array_at(0)
}
