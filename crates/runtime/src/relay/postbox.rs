//! A daemon's end of its host's relay.

use std::net::SocketAddr;
use std::time::Duration;
use std::{io, mem};

use ballast_map::Time;
use ballast_wire::Slot;
use mio::event::Event;
use mio::{Registry, Token};
use socket2::{Domain, Socket, Type};

use super::parcel::{Kind, Label, Parcel};
use super::pipe::{self, Pipe};

const CONNECT_AGAIN: Duration = Duration::from_secs(1);

pub struct Postbox {
    pub relay: SocketAddr,
    /// Random, so that only those who have been told it can send anything here.
    number: u64,
    pipe: Option<Pipe>,
    /// Taken back from a relay that has stopped or died, to go over the links.
    stuck: Vec<u8>,
    next_connect: Time,
    has_warned: bool,
    /// For [`Postbox::read`], which a caller must be able to use while it sends.
    pub scratch: Vec<u8>,
}

impl Postbox {
    /// Its place among the links' tokens.
    pub const KEY: usize = 1 << 61;

    pub fn new(relay: SocketAddr) -> Self {
        Self {
            relay,
            number: rand::random(),
            pipe: None,
            stuck: Vec::new(),
            next_connect: Time(0),
            has_warned: false,
            scratch: vec![0; pipe::SCRATCH_LEN],
        }
    }

    pub(super) fn new_slot(&self, link: usize) -> Slot {
        Slot { postbox: self.number, link: link as u32, generation: rand::random() }
    }

    pub fn has_input(&self) -> bool {
        !self.stuck.is_empty() || self.pipe.as_ref().is_some_and(|pipe| pipe.is_unread)
    }

    pub fn handle_event(&mut self, event: &Event) {
        if let Some(pipe) = &mut self.pipe {
            pipe.handle_event(event);
        }
    }

    /// The way to the relay, unless it is full or has stopped.
    pub(super) fn open_pipe(&mut self) -> Option<&mut Pipe> {
        self.pipe.as_mut().filter(|pipe| pipe.has_room() && !pipe.is_stalled())
    }

    /// The parcel is for a link that has closed. Its sender may not have heard, and will by using it.
    pub fn refuse(&mut self, mut parcel: Parcel) {
        if let Some(pipe) = self.open_pipe().filter(|_| parcel.label.kind() == Kind::Outward) {
            parcel.turn_back();
            pipe.push(parcel.label, parcel.body);
        }
    }

    /// Returns whole parcels.
    pub fn read<'a>(&mut self, now: Time, scratch: &'a mut [u8]) -> &'a mut [u8] {
        if let Some(pipe) = self.pipe.as_mut().filter(|_| self.stuck.is_empty()) {
            self.stuck = pipe.handle_polled(now);
        }
        if !self.stuck.is_empty() {
            let whole = &mut scratch[..self.stuck.len()];
            whole.copy_from_slice(&mem::take(&mut self.stuck));
            return whole;
        }
        let Some(pipe) = self.pipe.as_mut().filter(|pipe| pipe.is_unread) else { return &mut [] };
        pipe.read(now, scratch).inspect_err(|error| self.fail(error)).unwrap_or_default()
    }

    /// Sends the turn's parcels, or else looks for the relay.
    pub fn flush(&mut self, now: Time, registry: &Registry) {
        let outcome = match &mut self.pipe {
            Some(pipe) => pipe.flush(registry),
            None if now >= self.next_connect => self.connect(now, registry),
            None => Ok(()),
        };
        if let Err(error) = outcome {
            self.fail(&error);
        }
    }

    fn connect(&mut self, now: Time, registry: &Registry) -> io::Result<()> {
        self.next_connect = now + CONNECT_AGAIN;
        let socket = Socket::new(Domain::UNIX, Type::STREAM.nonblocking(), None)?;
        socket.connect(&pipe::local_address(self.relay)?)?;
        pipe::check_user(&socket)?;
        let pipe = self.pipe.insert(Pipe::new(socket, registry, Token(Self::KEY))?);
        pipe.push(&Label::claim(self.number), &[]);
        pipe.flush(registry)?;
        tracing::info!(relay = %self.relay, "connected to the relay");
        self.has_warned = false;
        Ok(())
    }

    fn fail(&mut self, error: &io::Error) {
        self.stuck = self.pipe.take().map(|mut pipe| pipe.take_back()).unwrap_or_default();
        if !mem::replace(&mut self.has_warned, true) {
            tracing::warn!(relay = %self.relay, %error, "no relay; using direct links meanwhile");
        }
    }
}
