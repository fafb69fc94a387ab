//! The keeper, which holds a front end's connection open while gateways come and go.
//!
//! QEMU copes badly with a socket that closes. It drops the log of dirty pages unread. When it
//! reconnects, it starts the rings even of a guest that has migrated. And QEMU 7.2 may never notice the
//! socket again. So the socket belongs to a small process that does nothing else.
//!
//! The keeper passes each control message to the gateway, and records it. When the gateway has gone, it
//! answers with a device of its own, which serves no ring. It repeats the record to the next gateway.
//! It stops no ring of a shared volume while a write in it is in doubt, which holds a migration up.
//! Requests never pass through it. It outlives upgrades, so any later gateway must understand it.

use std::cell::RefCell;
use std::convert::Infallible;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::{Duration, Instant};

use bytes::Buf;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;

use crate::control::{ControlError, Slots, says_shared};
use crate::device::Device;
use crate::message::{self, IS_REPLY, Inbox, Message, NEEDS_REPLY, VERSION, kind};
use crate::record::Record;

const RECONNECT_EVERY: Duration = Duration::from_millis(500);

/// One front end's connection, and all that a new gateway must be told of it.
pub struct Keeper {
    front_end: OwnedFd,
    volume: String,
    slots: Slots,
    inbox: Inbox,
    record: Record,
    /// What a gateway has said of the volume that it served.
    served: RefCell<Vec<u8>>,
    /// The last question about the disk's configuration, and its answer. Only a gateway knows the size.
    configuration: Option<(Vec<u8>, Vec<u8>)>,
    /// A message that the last gateway did not answer.
    unanswered: Option<Message>,
    stand_in: Option<Device>,
}

/// Why a conversation cannot go on.
enum Loss {
    /// The gateway has gone, or has let go of the volume.
    Gateway,
    /// The front end has gone, or must be dropped.
    FrontEnd(ControlError),
}

impl<E: Into<ControlError>> From<E> for Loss {
    fn from(error: E) -> Self {
        Self::FrontEnd(error.into())
    }
}

impl Keeper {
    /// For a front end that has just connected on the socket of `volume`.
    pub fn new(front_end: OwnedFd, volume: String, slots: Slots) -> Self {
        Self {
            front_end,
            volume,
            slots,
            inbox: Inbox::default(),
            record: Record::default(),
            served: RefCell::default(),
            configuration: None,
            unanswered: None,
            stand_in: None,
        }
    }

    /// Blocks until the front end leaves, or is refused. `connect` tries once to reach the next gateway.
    pub fn run(
        mut self,
        first: OwnedFd,
        mut connect: impl FnMut() -> Option<OwnedFd>,
    ) -> Result<Infallible, ControlError> {
        let mut gateway = Some(first);
        loop {
            if let Some(Err(Loss::FrontEnd(error))) = gateway.map(|it| self.relay(it.as_fd())) {
                return Err(error);
            }
            let deadline = Instant::now() + RECONNECT_EVERY;
            while let Some(left) = deadline.checked_duration_since(Instant::now()) {
                self.answer_alone()?;
                wait(&mut [PollFd::new(&self.front_end, self.awaited())], Some(left))?;
            }
            gateway = connect();
        }
    }

    fn relay(&mut self, gateway: BorrowedFd) -> Result<Infallible, Loss> {
        tell(gateway, kind::KEEP, &self.served.borrow(), &[self.front_end.as_fd()]);
        // A gateway may be slow to accept, which must not stop a VM that is past its first message.
        while !self.record.is_empty() && !self.wait_for_either(gateway)? {
            self.answer_alone()?;
        }
        self.stand_in = None;
        self.hear(gateway)?;
        self.record.messages().try_for_each(|message| self.ask(gateway, message).map(drop))?;
        loop {
            match self.next_message()? {
                Some(message) => self.pass_on(gateway, message)?,
                None if self.wait_for_either(gateway)? => drop(self.try_hear(gateway)?),
                None => {}
            }
        }
    }

    fn next_message(&mut self) -> io::Result<Option<Message>> {
        match self.unanswered.take() {
            None => self.inbox.receive(&self.front_end),
            unanswered => Ok(unanswered),
        }
    }

    fn pass_on(&mut self, gateway: BorrowedFd, message: Message) -> Result<(), Loss> {
        let reply = match self.ask(gateway, &message) {
            Ok(reply) => reply,
            Err(loss) => {
                self.unanswered = Some(message);
                return Err(loss);
            }
        };
        if message.needs_reply || kind::QUESTIONS.contains(&message.kind) {
            self.reply(message.kind, &reply)?;
        }
        if message.kind == kind::GET_CONFIG {
            self.configuration = Some((message.body.clone(), reply));
        }
        self.record.note(message);
        Ok(())
    }

    fn ask(&self, gateway: BorrowedFd, message: &Message) -> Result<Vec<u8>, Loss> {
        let files = Vec::from_iter(message.files.iter().map(AsFd::as_fd));
        tell(gateway, message.kind, &message.body, &files);
        self.hear(gateway)
    }

    fn hear(&self, gateway: BorrowedFd) -> Result<Vec<u8>, Loss> {
        loop {
            if let Some(reply) = self.try_hear(gateway)? {
                return Ok(reply);
            }
            let mut both = self.both(gateway, PollFlags::RDHUP);
            wait(&mut both, None)?;
            if !both[1].revents().is_empty() {
                Err(io::Error::from(io::ErrorKind::ConnectionReset))?;
            }
        }
    }

    /// Heeds what the gateway says unasked, and returns its reply if that has come. It sends each whole.
    fn try_hear(&self, gateway: BorrowedFd) -> Result<Option<Vec<u8>>, Loss> {
        match Inbox::default().receive(gateway).map_err(|_| Loss::Gateway)? {
            Some(Message { kind: kind::REFUSE, .. }) => Err(ControlError::Refused.into()),
            Some(Message { kind: kind::SERVE, body, .. }) => {
                self.served.replace(body);
                Ok(None)
            }
            reply => Ok(reply.map(|it| it.body)),
        }
    }

    /// Says whether it was the gateway that spoke.
    fn wait_for_either(&self, gateway: BorrowedFd) -> io::Result<bool> {
        let mut both = self.both(gateway, self.awaited());
        wait(&mut both, None)?;
        Ok(!both[0].revents().is_empty())
    }

    /// The front end's next message must wait for the answer to its last.
    fn awaited(&self) -> PollFlags {
        if self.unanswered.is_some() { PollFlags::HUP } else { PollFlags::IN }
    }

    fn both<'a>(&'a self, gateway: BorrowedFd<'a>, of_front_end: PollFlags) -> [PollFd<'a>; 2] {
        [
            PollFd::from_borrowed_fd(gateway, PollFlags::IN),
            PollFd::new(&self.front_end, of_front_end),
        ]
    }

    /// Answers a message, if there is one, in place of a gateway.
    fn answer_alone(&mut self) -> Result<(), ControlError> {
        let Some(message) = self.next_message()? else { return Ok(()) };
        if message.kind == kind::GET_CONFIG {
            // One that has never been told is starting, and is refused as if the volume would not open.
            let known = self.configuration.as_ref().filter(|(asked, _)| *asked == message.body);
            return Ok(self.reply(message.kind, &known.ok_or(ControlError::Refused)?.1)?);
        }
        let mut device = self.stand_in.take().map_or_else(|| self.make_stand_in(), Ok)?;
        if message.kind == kind::GET_VRING_BASE
            && device.must_settle((&message.body[..]).try_get_u32_ne()? as usize)
        {
            (self.stand_in, self.unanswered) = (Some(device), Some(message));
            let has_left = message::has_ended(&self.front_end);
            return if has_left {
                Err(io::Error::from(io::ErrorKind::UnexpectedEof).into())
            } else {
                Ok(())
            };
        }
        device.answer_at_once(message.try_clone()?)?;
        self.stand_in = Some(device);
        self.record.note(message);
        Ok(())
    }

    fn make_stand_in(&self) -> Result<Device, ControlError> {
        let mut device =
            Device::unopened(self.front_end.try_clone()?, self.volume.clone(), self.slots);
        device.is_shared = says_shared(&self.served.borrow());
        let messages = self.record.messages().map(Message::try_clone);
        device.rebuild(messages.collect::<io::Result<Vec<_>>>()?)?;
        Ok(device)
    }

    fn reply(&self, kind: u32, body: &[u8]) -> io::Result<()> {
        message::send(&self.front_end, kind, VERSION | IS_REPLY, body, &[])
    }
}

/// Only one message is ever on its way, so this fails only if the gateway has closed. That is left for
/// the reader to find, since a refusal may come first.
fn tell(gateway: BorrowedFd, kind: u32, body: &[u8], files: &[BorrowedFd]) {
    if message::send(gateway, kind, VERSION | NEEDS_REPLY, body, files).is_err() {
        let _ = rustix::net::shutdown(gateway, rustix::net::Shutdown::Write);
    }
}

fn wait(sockets: &mut [PollFd], limit: Option<Duration>) -> io::Result<()> {
    let limit = limit.map(Timespec::try_from).transpose().map_err(io::Error::other)?;
    Ok(retry_on_intr(|| poll(sockets, limit.as_ref())).map(drop)?)
}
