//! Fixed newstyle negotiation.
//!
//! The handshake asks for exactly the bytes that it needs next, so nothing is ever read ahead. No
//! plain text can then slip past STARTTLS, and the socket can go to another thread with no buffer.

use std::ops::Range;
use std::sync::Arc;

use ballast_cast::Cast;
use bytes::{Buf, BufMut, TryGetError};

use crate::request::{ALLOCATION_CONTEXT, CHANGES_CONTEXT, MAX_BYTES, Session};

const SERVER_MAGIC: &[u8; 8] = b"NBDMAGIC";
const OPTION_MAGIC: &[u8; 8] = b"IHAVEOPT";
const REPLY_MAGIC: u64 = 0x0003_e889_0455_65a9;
const OPTION_HEADER_LEN: usize = 16;
/// A name and a few queries, each of the 4 KiB that the protocol allows.
const MAX_OPTION_BYTES: usize = 32 << 10;
const MAX_STRING_BYTES: usize = 4096;
const ALLOCATION: &str = "base:allocation";
/// Followed by the name of an older snapshot. Its flag marks where the export may differ from that.
const CHANGED: &str = "ballast:changed:";

const FIXED_NEWSTYLE: u16 = 1 << 0;
const NO_ZEROES: u16 = 1 << 1;

mod option {
    pub const EXPORT_NAME: u32 = 1;
    pub const ABORT: u32 = 2;
    pub const LIST: u32 = 3;
    pub const STARTTLS: u32 = 5;
    pub const INFO: u32 = 6;
    pub const GO: u32 = 7;
    pub const STRUCTURED_REPLY: u32 = 8;
    pub const LIST_META_CONTEXT: u32 = 9;
    pub const SET_META_CONTEXT: u32 = 10;
}

mod answer {
    pub const ACK: u32 = 1;
    pub const SERVER: u32 = 2;
    pub const INFO: u32 = 3;
    pub const META_CONTEXT: u32 = 4;
    const ERROR: u32 = 1 << 31;
    pub const UNSUPPORTED: u32 = ERROR | 1;
    pub const POLICY: u32 = ERROR | 2;
    pub const INVALID: u32 = ERROR | 3;
    pub const TLS_REQUIRED: u32 = ERROR | 5;
    pub const UNKNOWN: u32 = ERROR | 6;
}

mod export {
    pub const HAS_FLAGS: u16 = 1 << 0;
    pub const READ_ONLY: u16 = 1 << 1;
    pub const FLUSH: u16 = 1 << 2;
    pub const FUA: u16 = 1 << 3;
    pub const TRIM: u16 = 1 << 5;
    pub const WRITE_ZEROES: u16 = 1 << 6;
    pub const DONT_FRAGMENT: u16 = 1 << 7;
    pub const MULTI_CONN: u16 = 1 << 8;
    pub const FAST_ZERO: u16 = 1 << 11;

    pub const INFO_SIZE: u16 = 0;
    pub const INFO_DESCRIPTION: u16 = 2;
    pub const INFO_BLOCK_SIZE: u16 = 3;
    pub const PREFERRED_BLOCK_SIZE: u32 = 4096;
}

/// Where a connection stands with TLS.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tls {
    /// The server does not offer it.
    Unavailable,
    /// The client learns nothing, not even which volumes exist, until it has started TLS.
    Required,
    /// The connection is already encrypted.
    Started,
}

/// What the driver does next, after it has sent [`Handshake::take_output`].
#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    /// Give exactly this many bytes to [`Handshake::handle_bytes`].
    Read(usize),
    /// Answer with [`Handshake::handle_list`].
    List,
    /// Find the volume's size without opening it, and answer with [`Handshake::handle_volume`].
    Describe(String),
    /// Open the volume, and answer with [`Handshake::handle_volume`].
    Open(String),
    /// Run the TLS handshake, then call [`Handshake::handle_tls_started`].
    StartTls,
    /// The handshake is over: serve requests in this session.
    Transmit(Session),
    /// Close the connection.
    Close,
}

/// Why a volume cannot be had, in words for the client's user.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// There is no such volume.
    Unknown(String),
    /// The volume exists, but cannot be opened here and now.
    Denied(String),
}

/// How a client broke the protocol. Its connection is closed.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum HandshakeError {
    /// Its flags are not those of fixed newstyle negotiation.
    #[error("the client does not speak fixed newstyle NBD (its flags are {0:#x})")]
    Flags(u32),
    /// An option does not begin as every option must.
    #[error("an option has the wrong magic number")]
    Magic,
    /// An option claims to have this many bytes.
    #[error("an option of {0} bytes is over the limit")]
    TooLong(usize),
    /// It used the one option that cannot be refused with a reply, before starting TLS.
    #[error("the client asked for a volume without starting TLS")]
    TlsRequired,
    /// An export's name is not UTF-8.
    #[error("a volume's name is not text")]
    Name,
}

/// An option that is well framed but makes no sense. The client may try another.
struct Invalid(&'static str);

impl From<TryGetError> for Invalid {
    fn from(_: TryGetError) -> Self {
        Self("the option is cut short")
    }
}

#[derive(Clone, Copy, Debug)]
enum Expecting {
    Flags,
    Header,
    Data,
}

/// The server's side of one connection's negotiation.
#[derive(Debug)]
pub struct Handshake {
    expecting: Expecting,
    /// The option being read or answered.
    option: u32,
    tls: Tls,
    no_zeroes: bool,
    structured: bool,
    /// The volume for which the client chose `base:allocation`.
    allocation_for: Option<String>,
    /// Likewise for a context of changes, with the older snapshot's name.
    changes_for: Option<(String, String)>,
    changes: Option<Arc<[Range<u64>]>>,
    block_status: bool,
    is_read_only: bool,
    description: Option<String>,
    has_one_writer: bool,
    output: Vec<u8>,
}

impl Handshake {
    /// Begins a negotiation. The greeting is then in the output.
    pub fn start(tls: Tls) -> (Self, Step) {
        let flags = FIXED_NEWSTYLE | NO_ZEROES;
        let handshake = Self {
            expecting: Expecting::Flags,
            option: 0,
            tls,
            no_zeroes: false,
            structured: false,
            allocation_for: None,
            changes_for: None,
            changes: None,
            block_status: false,
            is_read_only: false,
            description: None,
            has_one_writer: false,
            output: [&SERVER_MAGIC[..], OPTION_MAGIC, &flags.to_be_bytes()].concat(),
        };
        (handshake, Step::Read(4))
    }

    /// Takes the bytes that are to be sent to the client.
    pub fn take_output(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.output)
    }

    /// Takes the bytes that [`Step::Read`] asked for.
    pub fn handle_bytes(&mut self, mut bytes: &[u8]) -> Result<Step, HandshakeError> {
        match self.expecting {
            Expecting::Flags => self.read_flags(bytes.get_u32()),
            Expecting::Header => self.read_header(bytes),
            Expecting::Data => self.read_option(bytes),
        }
    }

    /// Answers [`Step::List`].
    pub fn handle_list(&mut self, names: Result<Vec<String>, Refusal>) -> Step {
        match names {
            Ok(names) => {
                for name in names {
                    let len = name.len().exact::<u32>().to_be_bytes();
                    self.answer(answer::SERVER, &[&len, name.as_bytes()]);
                }
                self.conclude(answer::ACK, "")
            }
            Err(refusal) => self.refuse(&refusal),
        }
    }

    /// Whether the volume that is about to be answered for refuses writes.
    pub fn set_read_only(&mut self, is_read_only: bool) {
        self.is_read_only = is_read_only;
    }

    /// What the client is told of the volume that is about to be answered for.
    pub fn set_description(&mut self, description: String) {
        self.description = Some(description);
    }

    /// Whether the client is told not to spread its writes over several connections.
    pub fn set_one_writer(&mut self, has_one_writer: bool) {
        self.has_one_writer = has_one_writer;
    }

    /// While a snapshot is being opened: the older one that the client wants it compared with.
    pub fn changes_wanted(&self) -> Option<String> {
        self.changes_for.as_ref().map(|(_, old)| old.clone())
    }

    /// Where the two may differ, in order. To be said before [`Handshake::handle_volume`].
    pub fn set_changes(&mut self, changes: Arc<[Range<u64>]>) {
        self.changes = Some(changes);
    }

    /// Answers [`Step::Describe`] or [`Step::Open`].
    pub fn handle_volume(&mut self, size: Result<u64, Refusal>) -> Step {
        let description = self.description.take();
        match (self.option, size) {
            // The oldest way to choose a volume has no error reply.
            (option::EXPORT_NAME, Err(_)) => Step::Close,
            (_, Err(refusal)) => self.refuse(&refusal),
            (option::EXPORT_NAME, Ok(size)) => {
                self.output.put_u64(size);
                self.output.put_u16(self.export_flags());
                self.output.put_bytes(0, if self.no_zeroes { 0 } else { 124 });
                self.transmit(size)
            }
            (option, Ok(size)) => {
                self.describe(size, description);
                let next = self.conclude(answer::ACK, "");
                if option == option::GO { self.transmit(size) } else { next }
            }
        }
    }

    /// Goes on after [`Step::StartTls`].
    pub fn handle_tls_started(&mut self) -> Step {
        self.tls = Tls::Started;
        self.next_option()
    }

    fn read_flags(&mut self, flags: u32) -> Result<Step, HandshakeError> {
        if flags & !u32::from(NO_ZEROES) != u32::from(FIXED_NEWSTYLE) {
            return Err(HandshakeError::Flags(flags));
        }
        self.no_zeroes = flags & u32::from(NO_ZEROES) != 0;
        Ok(self.next_option())
    }

    fn read_header(&mut self, header: &[u8]) -> Result<Step, HandshakeError> {
        let mut header = header.strip_prefix(OPTION_MAGIC).ok_or(HandshakeError::Magic)?;
        self.option = header.get_u32();
        match header.get_u32() as usize {
            0 => self.read_option(&[]),
            len if len > MAX_OPTION_BYTES => Err(HandshakeError::TooLong(len)),
            len => {
                self.expecting = Expecting::Data;
                Ok(Step::Read(len))
            }
        }
    }

    fn read_option(&mut self, data: &[u8]) -> Result<Step, HandshakeError> {
        let locked = self.tls == Tls::Required;
        let step = match self.option {
            option::ABORT => {
                self.answer(answer::ACK, &[]);
                Ok(Step::Close)
            }
            option::STARTTLS => no_more(data).and_then(|()| self.start_tls()),
            option::EXPORT_NAME if locked => return Err(HandshakeError::TlsRequired),
            _ if locked => Ok(self.conclude(answer::TLS_REQUIRED, "this gateway requires TLS")),
            option::EXPORT_NAME => Ok(self.open(text(data).map_err(|_| HandshakeError::Name)?)),
            option::LIST => no_more(data).map(|()| Step::List),
            option::INFO => read_info(data).map(|name| Step::Describe(name.to_owned())),
            option::GO => read_info(data).map(|name| self.open(name)),
            option::STRUCTURED_REPLY => no_more(data).map(|()| {
                self.structured = true;
                self.conclude(answer::ACK, "")
            }),
            option::LIST_META_CONTEXT | option::SET_META_CONTEXT => self.choose_contexts(data),
            _ => Ok(self.conclude(answer::UNSUPPORTED, "")),
        };
        Ok(step.unwrap_or_else(|Invalid(why)| self.conclude(answer::INVALID, why)))
    }

    fn start_tls(&mut self) -> Result<Step, Invalid> {
        match self.tls {
            Tls::Unavailable => Ok(self.conclude(answer::POLICY, "TLS is not set up here")),
            Tls::Started => Err(Invalid("TLS has already started")),
            Tls::Required => {
                self.answer(answer::ACK, &[]);
                Ok(Step::StartTls)
            }
        }
    }

    fn choose_contexts(&mut self, mut data: &[u8]) -> Result<Step, Invalid> {
        let listing = self.option == option::LIST_META_CONTEXT;
        if !listing {
            (self.allocation_for, self.changes_for) = (None, None);
            if !self.structured {
                return Err(Invalid("block status needs structured replies"));
            }
        }
        let name = read_string(&mut data)?;
        let queries = data.try_get_u32()?;
        let mut chosen = listing && queries == 0;
        // A name that ends with a colon stands for all that begin so.
        let mut old = (chosen && name.contains('@')).then_some("");
        for _ in 0..queries {
            let query = read_string(&mut data)?;
            chosen |= query == ALLOCATION || (listing && query == "base:");
            let named = query.strip_prefix(CHANGED).or((query == "ballast:").then_some(""));
            old = old.or(named.filter(|it| (listing || !it.is_empty()) && name.contains('@')));
        }
        no_more(data)?;
        if chosen {
            let id = if listing { 0 } else { ALLOCATION_CONTEXT };
            self.answer(answer::META_CONTEXT, &[&id.to_be_bytes(), ALLOCATION.as_bytes()]);
        }
        if let Some(old) = old {
            let id = if listing { 0 } else { CHANGES_CONTEXT };
            self.answer(
                answer::META_CONTEXT,
                &[&id.to_be_bytes(), CHANGED.as_bytes(), old.as_bytes()],
            );
            if !listing {
                self.changes_for = Some((name.to_owned(), old.to_owned()));
            }
        }
        if chosen && !listing {
            self.allocation_for = Some(name.to_owned());
        }
        Ok(self.conclude(answer::ACK, ""))
    }

    fn open(&mut self, name: &str) -> Step {
        self.block_status = self.allocation_for.as_deref() == Some(name);
        self.changes_for.take_if(|(chosen_for, _)| chosen_for != name);
        Step::Open(name.to_owned())
    }

    fn transmit(&mut self, size: u64) -> Step {
        let session = Session::new(size, self.structured, self.block_status);
        Step::Transmit(session.with_changes(self.changes.take()))
    }

    fn describe(&mut self, size: u64, description: Option<String>) {
        let (kind, flags) = (export::INFO_SIZE.to_be_bytes(), self.export_flags().to_be_bytes());
        self.answer(answer::INFO, &[&kind, &size.to_be_bytes(), &flags]);
        // Any alignment will do: a primary merges part of a block atomically, which a client can't.
        let sizes = [1, export::PREFERRED_BLOCK_SIZE, MAX_BYTES].map(u32::to_be_bytes);
        self.answer(answer::INFO, &[&export::INFO_BLOCK_SIZE.to_be_bytes(), sizes.as_flattened()]);
        if let Some(text) = description {
            self.answer(answer::INFO, &[&export::INFO_DESCRIPTION.to_be_bytes(), text.as_bytes()]);
        }
    }

    /// Every answered write is durable and seen by all, so flush, FUA and several connections cost
    /// nothing to promise.
    fn export_flags(&self) -> u16 {
        use export::*;
        let access = if self.is_read_only { READ_ONLY } else { TRIM | WRITE_ZEROES | FAST_ZERO };
        let connections = if self.has_one_writer && !self.is_read_only { 0 } else { MULTI_CONN };
        let always = HAS_FLAGS | FLUSH | FUA | connections | access;
        if self.structured { always | DONT_FRAGMENT } else { always }
    }

    fn refuse(&mut self, refusal: &Refusal) -> Step {
        match refusal {
            Refusal::Unknown(why) => self.conclude(answer::UNKNOWN, why),
            Refusal::Denied(why) => self.conclude(answer::POLICY, why),
        }
    }

    /// Sends the last answer to the current option.
    fn conclude(&mut self, kind: u32, message: &str) -> Step {
        let message = &message[..message.floor_char_boundary(MAX_STRING_BYTES)];
        self.answer(kind, &[message.as_bytes()]);
        self.next_option()
    }

    fn answer(&mut self, kind: u32, parts: &[&[u8]]) {
        self.output.put_u64(REPLY_MAGIC);
        self.output.put_u32(self.option);
        self.output.put_u32(kind);
        self.output.put_u32(parts.iter().map(|part| part.len().exact::<u32>()).sum());
        parts.iter().for_each(|part| self.output.put_slice(part));
    }

    fn next_option(&mut self) -> Step {
        self.expecting = Expecting::Header;
        Step::Read(OPTION_HEADER_LEN)
    }
}

/// The volume's name. What the client asks to know of it is ignored: it is always told everything.
fn read_info(mut data: &[u8]) -> Result<&str, Invalid> {
    let name = read_string(&mut data)?;
    for _ in 0..data.try_get_u16()? {
        data.try_get_u16()?;
    }
    no_more(data).map(|()| name)
}

fn read_string<'a>(data: &mut &'a [u8]) -> Result<&'a str, Invalid> {
    let len = data.try_get_u32()? as usize;
    text(data.split_off(..len).ok_or(Invalid("a string runs past the end of its option"))?)
}

fn text(bytes: &[u8]) -> Result<&str, Invalid> {
    let fits = bytes.len() <= MAX_STRING_BYTES && !bytes.contains(&0);
    str::from_utf8(bytes).ok().filter(|_| fits).ok_or(Invalid("a string is too long or not text"))
}

fn no_more(data: &[u8]) -> Result<(), Invalid> {
    if data.is_empty() { Ok(()) } else { Err(Invalid("the option has surplus bytes")) }
}
