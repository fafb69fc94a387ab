//! A vhost-user-blk connection on its lane: rings to gateway, and gateway to rings.

pub(super) mod desk;
pub mod exports;
pub mod keeper;
pub(super) mod ledger;
pub(super) mod lobby;
pub(super) mod note;

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::thread;

use anyhow::{Context, ensure};
use ballast_gateway::{Answer, Command, CommandError, Parting, Trail};
use ballast_map::ClusterId;
use ballast_runtime::{Interest, Reactor, Ready};
use ballast_vhost::{ControlError, Device, Offer, Step, Taken, Watch};

use super::guest::{Guest, Intake, Pulled, TOKENS, TURN_BYTES, TURN_REQUESTS};
use super::lanes::Lanes;
use super::memory::spare::Reach;
use super::nbd::stream::{FarEnd, far_end};
use super::reload::SavedGuest;
use ledger::{Ledger, Ledgers};
use note::Note;

/// Control messages map and unmap memory, so fewer of them make a turn.
const TURN_MESSAGES: usize = 8;
/// The longest chain has as many, so a turn reads fewer than twice this.
const TURN_DESCRIPTORS: u64 = 1024;
/// The guest's first token is for its socket, and this one for all its queues.
const KICKS: u64 = 1;

/// Its name in a [`SavedGuest`].
pub const TRANSPORT: &str = "vhost-user-blk";

/// The guest's first file is its socket, and the rest go with these in order.
#[derive(serde::Serialize, serde::Deserialize)]
struct SavedStep {
    kind: u32,
    body: Vec<u8>,
    has_file: bool,
}

/// The target of a migration opens its volume long before the source lets go of the rings, and the
/// source's gateway may then have writes under way. So a guest arrives again when its rings first run.
#[derive(PartialEq)]
enum Succession {
    Due,
    Begun,
    Done,
}

pub struct Connection {
    device: Device,
    note: Note,
    cluster: ClusterId,
    /// What its keeper has been told on this lane.
    is_shared: Option<bool>,
    ledgers: Ledgers,
    /// Nothing until its first write.
    ledger: Option<Ledger>,
    /// There may be control messages.
    readable: bool,
    succession: Succession,
    was_migrating: bool,
    /// Its volume may still be in debt for requests that have not waited for the limits.
    was_hurried: bool,
}

impl Connection {
    pub fn new(mut device: Device, lanes: &Lanes) -> io::Result<Self> {
        device.last_stamp = rand::random();
        let (note, succession) = (Note::of(&device)?, Succession::Due);
        Ok(Self {
            note,
            cluster: lanes.identity.cluster,
            is_shared: None,
            ledgers: lanes.ledgers.clone(),
            ledger: None,
            device,
            readable: true,
            succession,
            was_migrating: false,
            was_hurried: false,
        })
    }

    pub fn restore(guest: SavedGuest, size: u64, lanes: &Lanes) -> anyhow::Result<Self> {
        let mut files = guest.files.into_iter();
        let mut device = Device::new(files.next().context("no socket")?, guest.volume, size);
        let steps = serde_json::from_value::<Vec<_>>(guest.state)?.into_iter();
        let step = |SavedStep { kind, body, has_file }| Step {
            kind,
            body,
            file: has_file.then(|| files.next()).flatten(),
        };
        device.restore(steps.map(step).collect())?;
        let succession = if device.is_running() { Succession::Done } else { Succession::Due };
        Ok(Self { succession, ..Self::new(device, lanes)? })
    }

    /// The trail of the request that has just been taken, if it is a write.
    fn trail(&mut self, intake: &Intake, tag: u64, command: &Command) -> Option<Arc<dyn Trail>> {
        let id = self.device.write_id(tag)?;
        let grant = intake.gateway.grant_of(intake.client);
        if self.ledger.is_none() {
            self.ledger = Some(self.ledgers.open((grant?.volume, self.device.memory_identity()?)));
        }
        let ledger = self.ledger.as_ref()?;
        if grant.is_some_and(|it| !it.exclusive) {
            ledger.note_shared();
        }
        Some(ledger.trail(id, command.range()))
    }

    fn is_succeeding(&self) -> bool {
        self.succession != Succession::Done && self.device.is_running()
    }

    fn handle_messages(&mut self) -> io::Result<()> {
        self.readable |= self.device.has_drained_a_queue();
        // A keeper that is slow could start the rings of a front end that has been replaced.
        if self.readable && self.has_hung_up() {
            return Err(io::ErrorKind::ConnectionReset.into());
        }
        for _ in 0..TURN_MESSAGES {
            self.readable = self.readable && handle_message(&mut self.device)?;
        }
        let is_migrating = self.device.is_migrating();
        if is_migrating && !self.was_migrating {
            tracing::warn!(
                volume = self.device.name(),
                "a vhost-user-blk guest is migrating, so its reads wait for each pass over its \
                 memory to end: if the migration stalls, cancel it"
            );
        }
        self.was_migrating = is_migrating;
        Ok(())
    }
}

/// Keeps the kind of a socket's error, by which a front end that has merely left is known.
pub fn handle_message(device: &mut Device) -> io::Result<bool> {
    device.handle_message().map_err(|error| match error {
        // To a caller this would mean that there is no message, and not that a reply was lost.
        ControlError::Io(error) if error.kind() != io::ErrorKind::WouldBlock => error,
        other => io::Error::other(other),
    })
}

impl Guest for Connection {
    fn register(&mut self, reactor: &Reactor, token: u64) -> io::Result<()> {
        reactor.register(self.device.as_fd(), token, Interest::READABLE)
    }

    fn deregister(&mut self, reactor: &Reactor) {
        let _ = reactor.deregister(self.device.as_fd());
        self.device.watch_afresh().iter().for_each(|kick| _ = reactor.deregister(kick.as_fd()));
    }

    fn dismiss(mut self: Box<Self>, reactor: &Reactor) {
        let _ = reactor.deregister(self.device.as_fd());
        self.device.unwatch();
        while let Some(Watch::Add(kick) | Watch::Remove(kick)) = self.device.poll_watch() {
            let _ = reactor.deregister(kick.as_fd());
        }
        self.ledger = None;
        // Unmapping a large guest's memory takes long, the more so if this was its last user.
        let _ = thread::Builder::new().spawn(move || drop(self));
    }

    fn handle_ready(&mut self, ready: Ready) -> io::Result<()> {
        if ready.token % TOKENS == KICKS {
            return Ok(());
        }
        self.readable = true;
        if ready.hung_up { Err(io::ErrorKind::ConnectionReset.into()) } else { Ok(()) }
    }

    fn pull(&mut self, intake: &mut Intake) -> io::Result<Pulled> {
        self.handle_messages()?;
        if self.device.is_stopping() && intake.is_throttled() {
            // The whole of QEMU waits until the queue has drained. The guest pays its debt afterwards.
            intake.gateway.hurry(intake.now, intake.client);
            self.was_hurried = true;
        }
        if let Some(grant) = intake.gateway.grant_of(intake.client) {
            self.device.serial = grant.serial.0;
            if self.is_shared.replace(!grant.exclusive) != self.is_shared {
                self.device.bind_to(self.cluster.0, grant.volume.0, !grant.exclusive)?;
            }
            if let Err(error) = self.note.update(&self.device, grant) {
                tracing::error!("cannot note which vhost-user-blk guest has a volume: {error}");
            }
        }
        if self.is_succeeding() {
            return Ok(match std::mem::replace(&mut self.succession, Succession::Begun) {
                Succession::Due => Pulled::Succeeds,
                _ if self.readable => Pulled::Turn,
                _ => Pulled::Blocked,
            });
        }
        // Or else a guest could escape its limits by resetting its disk again and again.
        self.was_hurried &= intake.is_throttled();
        *intake.was_refused |= self.was_hurried;
        let (before, descriptors) = (self.held(), self.device.descriptors_read());
        for _ in 0..TURN_REQUESTS {
            let held = self.held();
            let read = self.device.descriptors_read() - descriptors;
            if held - before >= TURN_BYTES || read >= TURN_DESCRIPTORS {
                break;
            }
            let admits = |Offer { cost, offset, is_write }| {
                intake.admits_at(held, cost, Some(Reach { offset, len: cost as u64, is_write }))
            };
            match self.device.take_if(admits) {
                Taken::Command(tag, command) => {
                    let trail = self.trail(intake, tag, &command);
                    intake.submit_with(tag, command, trail);
                }
                // Neither has passed through the volume's limits.
                Taken::Answered | Taken::Refused => intake.refuse(0),
                _ if self.readable || self.device.has_drained_a_queue() => break,
                Taken::Blocked => return Ok(Pulled::Blocked),
                Taken::Nothing if self.device.is_stopping() => return Ok(Pulled::Blocked),
                Taken::Nothing => return Ok(Pulled::All),
            }
        }
        Ok(Pulled::Turn)
    }

    fn complete(&mut self, tag: u64, result: Result<Answer, CommandError>) {
        if let (Some(id), Some(ledger)) = (self.device.complete(tag, result), &self.ledger) {
            ledger.forget(id);
        }
    }

    fn flush(&mut self, reactor: &Reactor, token: u64) -> io::Result<bool> {
        self.device.announce();
        self.device.check_memory().map_err(io::Error::other)?;
        while let Some(watch) = self.device.poll_watch() {
            match watch {
                Watch::Add(kick) => {
                    reactor.register(kick.as_fd(), token + KICKS, Interest::READABLE)?
                }
                Watch::Remove(kick) => reactor.deregister(kick.as_fd())?,
            }
        }
        Ok(false)
    }

    fn resize(&mut self, size: u64) {
        self.device.resize(size);
    }

    fn held(&self) -> usize {
        self.device.held()
    }

    fn is_drained(&self) -> bool {
        self.device.is_drained() && self.succession != Succession::Begun
    }

    fn save(&mut self, volume: String) -> anyhow::Result<Option<SavedGuest>> {
        ensure!(!self.is_succeeding(), "it is waiting for its earlier writes");
        let mut files = vec![self.device.as_fd().try_clone_to_owned()?];
        let step = |Step { kind, body, file }| {
            let has_file = file.is_some();
            files.extend(file);
            SavedStep { kind, body, has_file }
        };
        let state =
            serde_json::to_value(Vec::from_iter(self.device.save()?.into_iter().map(step)))?;
        Ok(Some(SavedGuest { volume, transport: TRANSPORT.into(), state, files }))
    }

    fn handle_arrived_again(&mut self) {
        self.succession = Succession::Done;
    }

    fn is_migrating(&self) -> bool {
        self.device.is_migrating()
    }

    fn may_depart(&self) -> bool {
        self.device.may_depart()
    }

    fn has_only_guests_requests(&self) -> bool {
        true
    }

    fn needs_polling(&self) -> bool {
        self.device.has_withheld_answers()
    }

    /// If only its keeper has gone, it reconnects. The protocol has no goodbye, so any other end may be a crash.
    fn parting(&mut self) -> Parting {
        let end = far_end(self.device.kept_socket().unwrap_or(self.device.as_fd()));
        if end == FarEnd::Open { Parting::Lost } else { Parting::Died }
    }

    fn has_hung_up(&self) -> bool {
        let mut sockets = [self.device.as_fd()].into_iter().chain(self.device.kept_socket());
        sockets.any(|socket| far_end(socket) != FarEnd::Open)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_saved_vhost_guest_is_pinned() {
        crate::gateway::reload::pin_json::<Vec<SavedStep>>("reload-vhost");
    }
}
