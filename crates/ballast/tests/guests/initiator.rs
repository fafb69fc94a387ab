//! An NVMe host that checks nothing before it sends it, and shares no code with the gateway's side.
//! The benchmark of transports uses it too.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use bytes::{Buf, BufMut};

pub const WRITE: u8 = 0x01;
pub const READ: u8 = 0x02;

const COMMAND: u8 = 4;
const RESPONSE: u8 = 5;
const DATA_TO_HOST: u8 = 7;

/// A submission queue entry.
#[derive(Clone, Copy)]
pub struct Entry(pub [u8; 64]);

impl Entry {
    /// For namespace 1, with `len` bytes of data that go in PDUs of their own.
    pub fn new(opcode: u8, len: usize) -> Self {
        let len = u32::try_from(len).unwrap().to_le_bytes();
        Self([0; 64]).with(0, &[opcode, 0x40, 0, 0, 1]).with(32, &len).with(39, &[0x5a])
    }

    pub fn fabrics(kind: u8, len: usize) -> Self {
        Self::new(0x7f, len).with(4, &[kind])
    }

    pub fn io(opcode: u8, offset: u64, len: usize) -> Self {
        let sectors = u16::try_from(len / 512 - 1).unwrap().to_le_bytes();
        Self::new(opcode, len).with(40, &(offset / 512).to_le_bytes()).with(48, &sectors)
    }

    pub fn numbered(self, id: u16) -> Self {
        self.with(2, &id.to_le_bytes())
    }

    pub fn with(mut self, at: usize, field: &[u8]) -> Self {
        self.0[at..at + field.len()].copy_from_slice(field);
        self
    }
}

/// One queue. Statuses are given with their bit for "do not retry", which is 0x4000.
pub struct Queue {
    pub socket: TcpStream,
    /// What [`Self::flush`] will send.
    pub output: Vec<u8>,
    has_digests: bool,
}

/// Who connects to what.
#[derive(Clone)]
pub struct Host {
    pub address: String,
    pub nqn: String,
    pub volume: String,
    pub has_digests: bool,
    /// In milliseconds. Zero promises nothing.
    pub keep_alive: u32,
}

impl Host {
    pub fn new(address: &str, nqn: &str, volume: &str) -> Self {
        let [address, nqn, volume] = [address, nqn, volume].map(str::to_owned);
        Self { address, nqn, volume, has_digests: false, keep_alive: 0 }
    }

    /// Queue zero makes a controller.
    pub fn connect(&self, number: u8) -> Result<Queue, u16> {
        let (mut queue, connect, names) = self.greet(number);
        queue.ask(connect, &names).map(|_| queue)
    }

    /// A connection that has been greeted, and the Connect command for it with its data.
    pub fn greet(&self, number: u8) -> (Queue, Entry, [u8; 1024]) {
        let mut socket = TcpStream::connect(&self.address).unwrap();
        socket.set_nodelay(true).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
        let mut greeting = [0; 128];
        (greeting[2], greeting[4], greeting[11]) = (128, 128, if self.has_digests { 3 } else { 0 });
        socket.write_all(&greeting).and_then(|()| socket.read_exact(&mut greeting)).unwrap();
        let queue = Queue { socket, output: Vec::new(), has_digests: self.has_digests };

        let mut names = [0; 1024];
        write!(&mut names[256..], "nqn.2027-01.local.ballast:{}", self.volume).unwrap();
        write!(&mut names[512..], "{}", self.nqn).unwrap();
        let connect = Entry::fabrics(1, 1024).with(42, &[number, 0, 255]);
        (queue, connect.with(48, &self.keep_alive.to_le_bytes()), names)
    }

    /// An enabled controller's admin queue, and its first I/O queue.
    pub fn open(&self) -> Result<(Queue, Queue), u16> {
        let mut admin = self.connect(0)?;
        admin.ask(Entry::fabrics(0, 0).with(44, &[0x14]).with(48, &[1]), &[])?;
        Ok((admin, self.connect(1)?))
    }
}

impl Queue {
    /// Queues a PDU, of whose header `fields` follow the common part.
    pub fn put(&mut self, kind: u8, fields: &[u8], data: &[u8]) {
        let (start, digest_len) = (self.output.len(), if self.has_digests { 4 } else { 0 });
        let header_len = u8::try_from(8 + fields.len()).unwrap();
        let (flags, data_at, data_len) = match data.len() {
            0 => (1, 0, 0),
            len => (3, header_len + digest_len, len + usize::from(digest_len)),
        };
        self.output.extend([kind, if self.has_digests { flags } else { 0 }, header_len, data_at]);
        self.output
            .put_u32_le(u32::from(header_len + digest_len) + u32::try_from(data_len).unwrap());
        self.output.extend(fields);
        if self.has_digests {
            let digest = crc_fast::crc32_iscsi(&self.output[start..]);
            self.output.put_u32_le(digest);
        }
        self.output.extend(data);
        if self.has_digests && !data.is_empty() {
            self.output.put_u32_le(crc_fast::crc32_iscsi(data));
        }
    }

    /// Queues a command, with any data in its capsule.
    pub fn submit(&mut self, entry: Entry, data: &[u8]) {
        self.put(COMMAND, &if data.is_empty() { entry } else { entry.with(39, &[1]) }.0, data);
    }

    pub fn flush(&mut self) -> io::Result<()> {
        let result = self.socket.write_all(&self.output);
        self.output.clear();
        result
    }

    /// Sends what is queued, and reads a PDU.
    pub fn receive(&mut self) -> io::Result<Vec<u8>> {
        self.flush()?;
        let mut pdu = vec![0; 8];
        self.socket.read_exact(&mut pdu)?;
        pdu.resize((&pdu[4..]).get_u32_le() as usize, 0);
        self.socket.read_exact(&mut pdu[8..]).map(|()| pdu)
    }

    /// The next command to be completed: its number, and its data or status.
    pub fn completion(&mut self) -> io::Result<(u16, Result<Vec<u8>, u16>)> {
        let mut pdus = Vec::new();
        loop {
            pdus.extend(self.receive()?);
            if let Some((id, result)) = take_completion(&mut &pdus[..]) {
                return Ok((id, result.map(<[u8]>::to_vec)));
            }
        }
    }

    pub fn ask(&mut self, entry: Entry, data: &[u8]) -> Result<Vec<u8>, u16> {
        self.submit(entry, data);
        self.completion().unwrap().1
    }
}

/// Takes a command's data and completion from `input`, if they are all there.
pub fn take_completion<'a>(input: &mut &'a [u8]) -> Option<(u16, Result<&'a [u8], u16>)> {
    let split = |bytes: &'a [u8]| bytes.split_at_checked(bytes.get(4..8)?.get_u32_le() as usize);
    let (first, mut rest) = split(input)?;
    let mut response = first;
    if first[0] == DATA_TO_HOST {
        (response, rest) = split(rest)?;
        check_digests(response);
    }
    *input = rest;
    assert_eq!(response[0], RESPONSE);
    let (id, status) = ((&response[20..]).get_u16_le(), (&response[22..]).get_u16_le() >> 1);
    Some((id, Some(check_digests(first)).filter(|_| status == 0).ok_or(status)))
}

/// Returns the PDU's data.
fn check_digests(pdu: &[u8]) -> &[u8] {
    let (header, mut data) = pdu.split_at(24);
    if header[1] & 1 != 0 {
        assert_eq!(data.get_u32_le(), crc_fast::crc32_iscsi(header));
    }
    if header[1] & 2 != 0 {
        let mut digest = data.split_off(data.len() - 4..).unwrap();
        assert_eq!(digest.get_u32_le(), crc_fast::crc32_iscsi(data));
    }
    data
}
