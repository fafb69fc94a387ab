//! What a lane asks of a guest's connection, whichever transport it speaks.

use std::io;
use std::sync::Arc;

use ballast_gateway::{
    Answer, ClientId, Command, CommandError, Gateway, Parting, Throttle, Trail, Yields,
};
use ballast_map::Time;
use ballast_runtime::{Reactor, Ready};

use super::access::probe::Route;
use super::lane::writer::Writer;
use super::memory::accounts::{Accounts, Holding};
use super::memory::budget::{Pressure, Verdict};
use super::memory::spare::Reach;
use super::reload::SavedGuest;

/// What a guest may read from or write to its socket in one turn, so that a small request never
/// waits long behind a neighbour's large one.
pub const TURN_BYTES: usize = 256 << 10;
pub const TURN_REQUESTS: usize = 128;
/// How many of the reactor's tokens each guest has.
pub const TOKENS: u64 = 2;

/// An error from any method ends the connection.
pub trait Guest: Send {
    /// Asks for events under `token`, the first of its [`TOKENS`].
    fn register(&mut self, reactor: &Reactor, token: u64) -> io::Result<()>;

    /// It has been flushed, and goes to another lane, which registers it again.
    fn deregister(&mut self, reactor: &Reactor);

    /// The lane is about to close it, and this is how its volume stands with its limits.
    fn handle_closing(&mut self, _throttle: Throttle) {}

    fn dismiss(self: Box<Self>, reactor: &Reactor);

    fn handle_ready(&mut self, ready: Ready) -> io::Result<()>;

    /// Submits a turn's worth of requests.
    fn pull(&mut self, intake: &mut Intake) -> io::Result<Pulled>;

    /// Queues the reply to a request.
    fn complete(&mut self, tag: u64, result: Result<Answer, CommandError>);

    /// Sends a turn's worth of replies, and says whether more could be sent at once.
    fn flush(&mut self, reactor: &Reactor, token: u64) -> io::Result<bool>;

    /// Gives its replies to the writer instead, if they are large. Says whether the writer has any.
    fn hand_off(&mut self, _writer: &Writer, _token: u64) -> bool {
        false
    }

    /// The writer has finished with them.
    fn handle_written(&mut self, _result: io::Result<usize>) -> io::Result<()> {
        Ok(())
    }

    fn resize(&mut self, _size: u64) {}

    /// Bytes of the lane's memory.
    fn held(&self) -> usize;

    /// Whether every request that was taken has been answered.
    fn is_drained(&self) -> bool;

    /// What another program needs to go on serving it, once it is drained. Without that it reconnects.
    fn save(&mut self, _volume: String) -> anyhow::Result<Option<SavedGuest>> {
        Ok(None)
    }

    /// Whether the other end has said that it will send no more. Asks the kernel.
    fn has_hung_up(&self) -> bool;

    /// How its client has ended the connection.
    fn parting(&mut self) -> Parting {
        Parting::Partial
    }

    /// When it is closed in favour of a newer connection.
    fn yields(&self) -> Yields {
        Yields::Never
    }

    /// Provokes a reset if its client has died while waiting for a reply. TCP would take a minute to tell.
    fn test_life(&mut self) -> io::Result<()> {
        Ok(())
    }

    /// Another connection to its volume has arrived, which may be its client's successor.
    fn handle_arrival(&mut self, _route: Route) {}

    /// Answers one [`Pulled::Succeeds`]. No write from before that can land on its own any more.
    fn handle_arrived_again(&mut self) {}

    /// The name that its client gives on each of its connections, if it gives one.
    fn host(&self) -> Option<&str> {
        None
    }

    /// Whether its client has yet to show that it has outlived the last arrival.
    fn is_in_doubt(&self) -> bool {
        false
    }

    /// Whether it has a write that waits for proof that its client is alive.
    fn is_withholding(&self) -> bool {
        false
    }

    /// Whether that proof has been asked for, and should be on its way.
    fn is_probing(&self) -> bool {
        false
    }

    /// Asks for that proof, or returns the write's commands and their tag if it has come.
    fn probe(&mut self) -> io::Result<Vec<(u64, Command)>> {
        Ok(Vec::new())
    }

    /// Whether its client is in a live migration that could go wrong if the connection closed.
    fn is_migrating(&self) -> bool {
        false
    }

    /// Whether its client is in a live migration, or has halted at the end of one.
    fn may_depart(&self) -> bool {
        false
    }

    /// Whether all its requests come from a guest's own memory, so that none can be QEMU's copy of a disk.
    fn has_only_guests_requests(&self) -> bool {
        false
    }

    /// Whether it waits for something that no event announces, and so needs a turn from time to time.
    fn needs_polling(&self) -> bool {
        false
    }

    /// Whether it has kept memory waiting on its socket since the last call.
    fn is_hoarding(&mut self) -> bool {
        false
    }
}

/// Why a guest's turn ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pulled {
    /// It has no more requests for now.
    All,
    /// It has more, and wants another turn.
    Turn,
    /// It waits for room for its next request, or for one to be answered.
    Blocked,
    /// It may have taken over from another connection just now, and must arrive as a newcomer does.
    /// It takes no request until [`Guest::handle_arrived_again`].
    Succeeds,
    /// It will send no more, and is closed once it is drained.
    Last,
}

/// A guest's way into the gateway, for one turn.
pub struct Intake<'a> {
    pub gateway: &'a mut Gateway,
    pub accounts: &'a mut Accounts,
    pub holding: &'a mut Holding,
    /// Whether the guest's last request was refused.
    pub was_refused: &'a mut bool,
    pub now: Time,
    pub client: ClientId,
    /// Whether the lane is behind with the nodes' answers.
    pub is_behind: bool,
    /// What became of the last request that was offered in this turn.
    pub verdict: Verdict,
}

impl Intake<'_> {
    /// Whether a guest that holds `own` bytes may take a request of `more`. If so, they are counted.
    pub fn admits(&mut self, own: usize, more: usize) -> bool {
        self.admits_at(own, more, None)
    }

    /// The same, for a transport whose requests can be larger than a volume's allowance.
    pub fn admits_at(&mut self, own: usize, more: usize, reach: Option<Reach>) -> bool {
        self.accounts.count(self.holding, own);
        let pressure = Pressure {
            throttle: self.gateway.throttle(self.now, self.client),
            was_refused: *self.was_refused,
            is_behind: self.is_behind,
            ..self.accounts.pressure(self.holding)
        };
        let has_room = self.gateway.has_room(self.client);
        self.verdict = if has_room { pressure.judge(more) } else { Verdict::Defer };
        if self.verdict == Verdict::Queue
            && pressure.may_have_spare(more)
            && reach.is_some_and(|it| self.seek_spare(it))
        {
            self.verdict = Verdict::Admit;
        }
        if self.verdict == Verdict::Admit {
            self.holding.trial.handle_admitted();
            self.accounts.count(self.holding, own + more);
            self.accounts.leave_line(self.holding);
            *self.was_refused = false;
        }
        self.verdict == Verdict::Admit
    }

    /// Whether the guest's requests may be waiting for its volume's limits.
    pub fn is_throttled(&self) -> bool {
        self.gateway.throttle(self.now, self.client) == Throttle::Waiting
    }

    /// Has a guest that was not admitted wait for others, since it has nothing of its own under way.
    pub fn wait_in_line(&mut self) {
        self.verdict = Verdict::Queue;
    }

    /// Hands an admitted request to the gateway.
    pub fn submit(&mut self, tag: u64, command: Command) {
        self.submit_with(tag, command, None);
    }

    /// See [`Gateway::submit_with`].
    pub fn submit_with(&mut self, tag: u64, command: Command, trail: Option<Arc<dyn Trail>>) {
        *self.was_refused |= !self.gateway.submit_with(self.now, self.client, tag, command, trail);
    }

    /// Charges the volume for a request that was refused, and for `bytes` of data that it cost.
    pub fn refuse(&mut self, bytes: usize) {
        self.gateway.charge(self.now, self.client, bytes as u64);
        *self.was_refused = true;
    }
}
