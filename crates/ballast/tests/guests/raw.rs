//! An NBD client that checks nothing before it sends it.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::Command;

use ballast_cast::Cast;
use bytes::{Buf, BufMut};
use socket2::{Domain, Socket, Type};

use crate::LIMIT;

pub const READ: u16 = 0;
pub const WRITE: u16 = 1;
pub const DISCONNECT: u16 = 2;
pub const TRIM: u16 = 4;
pub const WRITE_ZEROES: u16 = 6;
pub const BLOCK_STATUS: u16 = 7;

pub const NO_HOLE: u16 = 1 << 1;

pub const EPERM: u32 = 1;
pub const EINVAL: u32 = 22;
pub const ENOSPC: u32 = 28;

/// An address that is set aside for examples.
pub const AFAR: &str = "192.0.2.1";

pub struct Raw(pub TcpStream);

pub fn header(kind: u16, flags: u16, offset: u64, len: u32) -> Vec<u8> {
    let mut bytes = 0x2560_9513_u32.to_be_bytes().to_vec();
    bytes.put_u16(flags);
    bytes.put_u16(kind);
    bytes.put_u64(offset); // It serves as the cookie too.
    bytes.put_u64(offset);
    bytes.put_u32(len);
    bytes
}

impl Raw {
    /// Connects to the URI's gateway, and says nothing.
    pub fn connect(uri: &str) -> io::Result<Self> {
        let socket = TcpStream::connect(uri.split('/').nth(2).unwrap())?;
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(LIMIT))?;
        Ok(Self(socket))
    }

    /// Opens the URI's volume in the oldest way, with simple replies.
    pub fn open(uri: &str) -> io::Result<Self> {
        Self::connect(uri)?.negotiate(uri)
    }

    /// The same from an address that is not loopback's, though it is in the test's own namespace.
    pub fn open_from_afar(uri: &str) -> io::Result<Self> {
        Self::open_from(AFAR, uri)
    }

    pub fn open_from(address: &str, uri: &str) -> io::Result<Self> {
        ballast_verify::cluster::output_of(
            Command::new("ip").args(["address", "replace", address, "dev", "lo"]),
        )
        .unwrap();
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        socket.bind(&SocketAddr::new(address.parse().unwrap(), 0).into())?;
        socket.connect(&uri.split('/').nth(2).unwrap().parse::<SocketAddr>().unwrap().into())?;
        socket.set_read_timeout(Some(LIMIT))?;
        Self(socket.into()).negotiate(uri)
    }

    /// The rest of [`Raw::open`].
    pub fn negotiate(self, uri: &str) -> io::Result<Self> {
        let mut raw = self;
        let name = uri.rsplit('/').next().unwrap();
        raw.receive(18)?;
        let len = name.len().exact::<u32>().to_be_bytes();
        raw.0.write_all(&[b"\0\0\0\x01IHAVEOPT\0\0\0\x01", &len[..], name.as_bytes()].concat())?;
        raw.receive(8 + 2 + 124)?;
        Ok(raw)
    }

    pub fn send(&mut self, bytes: &[u8]) {
        self.0.write_all(bytes).unwrap();
    }

    pub fn receive(&mut self, len: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; len];
        self.0.read_exact(&mut bytes).map(|()| bytes)
    }

    /// The next reply's error number, which is zero for success.
    pub fn reply(&mut self) -> u32 {
        let mut reply = &self.receive(16).unwrap()[..];
        assert_eq!(reply.get_u32(), 0x6744_6698);
        reply.get_u32()
    }

    pub fn ask(&mut self, kind: u16, flags: u16, offset: u64, len: u32) -> u32 {
        self.send(&header(kind, flags, offset, len));
        self.reply()
    }

    pub fn write(&mut self, offset: u64, data: &[u8]) -> u32 {
        self.send(&[&header(WRITE, 0, offset, data.len().exact::<u32>()), data].concat());
        self.reply()
    }

    #[track_caller]
    pub fn assert_holds(&mut self, offset: u64, expected: &[u8]) {
        assert_eq!(self.ask(READ, 0, offset, expected.len().exact::<u32>()), 0);
        assert!(self.receive(expected.len()).unwrap() == expected, "wrong data at {offset}");
    }

    #[track_caller]
    pub fn assert_closed(mut self) {
        match self.0.read_to_end(&mut Vec::new()) {
            Err(error) => assert_eq!(error.kind(), io::ErrorKind::ConnectionReset),
            Ok(len) => assert!(len < 4096),
        }
    }
}
