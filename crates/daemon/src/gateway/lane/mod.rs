//! One lane's thread: its gateway machine, its links, and the guests whose volumes live on it.
//!
//! Each turn takes a bounded share of requests from every guest that has some, advances the gateway
//! once, and sends to each node and each guest once. The busier the lane, the larger its batches.

mod arrivals;
pub(super) mod moving;
mod relief;
mod saving;
mod takeover;
pub(super) mod writer;

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::mem;
use std::ops::Range;

use ballast_gateway::{ClientId, Command, Cost, Event, Gateway, Opened, Opener, Parting, Ticket};
use ballast_map::{Epoch, Incarnation, Time};
use ballast_runtime::{Keyring, Mailbox, ProofFile, Reactor};
use ballast_wire::Machine;
use ballast_wire::control::{AttachError, DomainStep, Grant, Listing, split_token};
use ballast_wire::origin::{Origin, Origins};
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, oneshot, watch};

use super::access::probe::{self, Route};
use super::access::register::Register;
use super::guest::{Guest, Intake, Pulled, TOKENS};
use super::memory::accounts::{Accounts, Holding, Pool};
use super::memory::budget::{self, Verdict};
use super::reload::Standing;
use arrivals::Newcomer;
pub use takeover::Witnesses;
use writer::{Writer, Written};

/// Work that another thread wants done on the lane.
pub type Order = Box<dyn FnOnce(&mut Lane, Time) + Send>;
/// Something that another thread waits for. It is asked in each turn, until it says that the wait is over.
pub type Vigil = Box<dyn FnMut(&mut Gateway, Time) -> bool + Send>;
pub type Reply<T> = oneshot::Sender<Result<T, AttachError>>;

/// A volume that is open for a guest who is still in the lobby, or for an NVMe controller.
struct Reservation {
    volume: String,
    /// Whether it has come through a reload, and so succeeds nobody.
    is_resumed: bool,
    /// Whether a possible successor may have arrived already.
    is_in_doubt: bool,
    reply: Option<Reply<Opened>>,
    /// The lobby watches it. Nothing until the volume is open.
    grant: watch::Sender<Option<Grant>>,
    /// The life that has the volume, if that has changed lanes.
    moved_to: watch::Sender<Option<Incarnation>>,
    /// Dropped when the command of [`Lane::touch`] ends.
    touching: Option<oneshot::Sender<()>>,
}

struct Seat {
    /// The witnesses of the arriving domains of which it may be one.
    openers: Vec<String>,
    guest: Box<dyn Guest>,
    volume: String,
    standing: Standing,
    holding: Holding,
    /// Whether its last request was refused.
    was_refused: bool,
    /// How its last turn ended. [`Pulled::Turn`] if it is in line for another.
    pulled: Pulled,
    /// Whether it is in line to be flushed.
    dirty: bool,
}

pub struct Lane {
    pub gateway: Gateway,
    pub reactor: Reactor,
    pub witnesses: Option<Witnesses>,
    /// With the way by which it answers this lane.
    pub historian: Option<(super::latencies::Historian, ballast_runtime::Sender<Order>)>,
    pub register: Register,
    pub vigils: Vec<Vigil>,
    writer: Writer,
    reservations: FxHashMap<ClientId, Reservation>,
    seats: FxHashMap<ClientId, Seat>,
    lists: FxHashMap<Ticket, Reply<Vec<Listing>>>,
    descriptions: FxHashMap<Ticket, Reply<Listing>>,
    diffs: FxHashMap<Ticket, Reply<Vec<Range<u64>>>>,
    last_arrivals: FxHashMap<Ticket, Reply<Epoch>>,
    /// See [`Lane::report_all_kept`].
    reports: Vec<(String, oneshot::Sender<()>)>,
    to_pull: Vec<ClientId>,
    to_flush: Vec<ClientId>,
    /// Blocked while the lane was behind, so that no completion of their own may come to wake them.
    starved: BTreeSet<ClientId>,
    /// Guests that get a turn at the next retry, because they [need polling](Guest::needs_polling).
    polled: BTreeSet<ClientId>,
    route: Route,
    /// Those who are not yet served, and until when each waits for others' probes.
    newcomers: Vec<(Newcomer, Time)>,
    /// Clients that are being opened only so that these guests arrive again.
    heralds: FxHashMap<ClientId, ClientId>,
    /// Guests with a write that waits for proof that their client is alive.
    withholding: BTreeSet<ClientId>,
    /// Those of them whose write the gateway already has, and until when each may show it.
    doubted: FxHashMap<ClientId, Time>,
    next_probe: Time,
    accounts: Accounts,
    next_retry: Time,
    next_review: Time,
    /// The gateway has had input since it last advanced.
    stirred: bool,
    stage: Stage,
    departure: Option<moving::Departure>,
    /// Since when it has had no volume.
    idle_since: Option<Time>,
}

enum Stage {
    Serving,
    /// It takes no requests for now, and says so here once it has answered those that it has.
    Paused(Option<oneshot::Sender<()>>),
    /// It takes no more requests, and drops this when every volume is drained and detached.
    Stopping {
        _stopped: oneshot::Sender<()>,
    },
    /// Its guests belong to the next program, so it does and says nothing more. Volumes stay attached.
    Saved,
}

impl Lane {
    pub fn new(
        gateway: Gateway,
        reactor: Reactor,
        writer: Writer,
        pool: Pool,
        route: Route,
    ) -> Self {
        Self {
            gateway,
            reactor,
            witnesses: None,
            historian: None,
            register: Register::default(),
            vigils: Vec::new(),
            writer,
            reservations: FxHashMap::default(),
            seats: FxHashMap::default(),
            lists: FxHashMap::default(),
            descriptions: FxHashMap::default(),
            diffs: FxHashMap::default(),
            last_arrivals: FxHashMap::default(),
            reports: Vec::new(),
            to_pull: Vec::new(),
            to_flush: Vec::new(),
            starved: BTreeSet::new(),
            polled: BTreeSet::new(),
            route,
            newcomers: Vec::new(),
            heralds: FxHashMap::default(),
            withholding: BTreeSet::new(),
            doubted: FxHashMap::default(),
            next_probe: Time::NEVER,
            accounts: Accounts::new(pool),
            next_retry: Time::NEVER,
            next_review: Time::NEVER,
            stirred: true,
            stage: Stage::Serving,
            departure: None,
            idle_since: None,
        }
    }

    pub fn run(
        mut self,
        orders: &Mailbox<Order>,
        keyring: &Keyring,
        mut proof_file: Option<ProofFile>,
        may_get_help: bool,
        bell: &Notify,
    ) -> io::Result<()> {
        let (mut relief, mut gauge) = (relief::Relief::default(), relief::Gauge::default());
        while !self.is_finished() {
            let busy = self.stirred || !self.to_pull.is_empty() || !self.to_flush.is_empty();
            let due = self.next_review.min(self.next_probe).min(self.next_retry);
            let due =
                self.departure.iter().map(moving::Departure::poll_timeout).fold(due, Time::min);
            let deadline = if busy { Time(0) } else { due };
            let epoch = self.gateway.map().epoch;
            let now = self.reactor.wait(&mut self.gateway, deadline)?;
            if self.gateway.map().epoch != epoch {
                keyring.follow(self.gateway.map()).map_err(io::Error::other)?;
            }
            self.gateway.set_throttled(crate::quota::is_throttled());
            self.take_readiness(now);
            self.take_written(now);
            while let Some(order) = orders.take() {
                order(&mut self, now);
                if matches!(self.stage, Stage::Saved) {
                    loop {
                        std::thread::park();
                    }
                }
            }
            if self.next_probe <= now {
                self.probe_guests(now);
            }
            self.each(now, |lane| &mut lane.to_pull, Self::pull);
            // Leases are checked here, by a time later than the arrival of every request.
            let now = ballast_runtime::now();
            self.gateway.advance(now);
            self.stirred = false;
            self.vigils.retain_mut(|is_over| !is_over(&mut self.gateway, now));
            if let Some(file) = &mut proof_file {
                self.gateway.take_new_proofs(|proof| file.add(proof));
                file.flush(|| self.gateway.kept_proofs());
            }
            while let Some(trail) = self.gateway.poll_noted_trail() {
                trail.flush();
            }
            self.reactor.transmit(&mut self.gateway);
            while let Some(event) = self.gateway.poll_event() {
                self.handle_event(now, event);
            }
            self.each(now, |lane| &mut lane.to_flush, Self::flush);
            while let Some(note) = self.gateway.poll_latency_note()
                && let Some((historian, lane)) = &self.historian
            {
                historian.note(note, lane.clone());
            }
            self.review_pool(now);
            self.accounts.settle(&self.gateway);
            self.wake_waiting(now);
            self.report_progress();
            self.advance_departure(now);
            self.idle_since = self.gateway.is_idle().then(|| self.idle_since.unwrap_or(now));
            if gauge.is_busy(now, self.writer.is_lane_full, || self.reactor.working_time()) {
                bell.notify_one();
            }
            if may_get_help && let Some(is_needed) = relief.review(now, || self.work()) {
                self.reactor.use_courier(is_needed, &mut self.gateway)?;
                self.stirred = true;
                self.writer.is_lane_full = is_needed;
            }
        }
        Ok(())
    }

    fn work(&self) -> relief::Work {
        let counters = self.gateway.counters();
        relief::Work { time: self.reactor.working_time(), pieces: counters.reads + counters.writes }
    }

    fn is_finished(&self) -> bool {
        match self.stage {
            Stage::Serving | Stage::Paused(_) | Stage::Saved => false,
            Stage::Stopping { .. } => self.seats.is_empty() && self.gateway.is_idle(),
        }
    }

    pub fn guest_count(&self) -> usize {
        self.seats.len() + self.reservations.len()
    }

    pub fn has_migrating_guest(&self) -> bool {
        self.seats.values().any(|seat| seat.guest.is_migrating())
    }

    /// Each guest's volume, and whether that guest [may depart](Guest::may_depart).
    pub fn departures(&self) -> Vec<(String, bool)> {
        self.seats.values().map(|seat| (seat.volume.clone(), seat.guest.may_depart())).collect()
    }

    /// How many of the guests have, or are opening, this volume or one of its snapshots.
    pub fn guests_of(&self, volume: &str) -> usize {
        let seated = self.seats.values().map(|seat| &seat.volume);
        let reserved = self.reservations.values().map(|reservation| &reservation.volume);
        seated.chain(reserved).filter(|name| owner_of(name) == owner_of(volume)).count()
    }

    pub fn list(&mut self, now: Time, host: Option<String>, reply: Reply<Vec<Listing>>) {
        self.lists.insert(self.gateway.list(now, host), reply);
    }

    pub fn describe(
        &mut self,
        now: Time,
        volume: &str,
        host: Option<String>,
        reply: Reply<Listing>,
    ) {
        self.descriptions.insert(self.gateway.describe(now, volume, host), reply);
    }

    pub fn domain_step(
        &mut self,
        now: Time,
        (volume, holder): (String, String),
        step: DomainStep,
        reply: Reply<Listing>,
    ) {
        self.descriptions.insert(self.gateway.domain_step(now, volume, holder, step), reply);
    }

    pub fn report_ended(&mut self, now: Time, name: String, ended: Origins, reply: Reply<Listing>) {
        self.descriptions.insert(self.gateway.report_ended(now, name, ended), reply);
    }

    pub fn diff(&mut self, now: Time, name: String, old: String, reply: Reply<Vec<Range<u64>>>) {
        self.diffs.insert(self.gateway.diff(now, name, old), reply);
    }

    pub fn open(
        &mut self,
        now: Time,
        volume: String,
        (opener, origin): (Opener, Option<Origin>),
        reply: Reply<Opened>,
        (grant, moved_to): (watch::Sender<Option<Grant>>, watch::Sender<Option<Incarnation>>),
    ) -> ClientId {
        self.close_hung_up(now, &volume);
        let client = match origin {
            Some(origin) => self.gateway.open_from(now, &volume, opener, origin),
            None => self.gateway.open_for(now, &volume, opener),
        };
        if let Some(origin) = origin.filter(|_| split_token(&volume).1.is_none()) {
            self.gateway
                .recall_clients(&volume, self.register.begin(client, &volume, origin.steady()));
        }
        let (is_resumed, reply) = (matches!(opener, Opener::Resumed(_)), Some(reply));
        let reservation = Reservation {
            volume,
            is_resumed,
            is_in_doubt: false,
            reply,
            grant,
            moved_to,
            touching: None,
        };
        self.reservations.insert(client, reservation);
        client
    }

    /// Submits a command through a reservation, past its limits, and drops `done` when that has ended.
    pub fn touch(
        &mut self,
        now: Time,
        client: ClientId,
        command: Command,
        done: oneshot::Sender<()>,
    ) {
        if let Some(reservation) = self.reservations.get_mut(&client) {
            reservation.touching = Some(done);
            self.gateway.grant_savings(client, Cost::of(&command));
            self.gateway.submit(now, client, 0, command);
        }
    }

    /// Drops the guest if its reservation has lapsed.
    pub fn seat(
        &mut self,
        now: Time,
        client: ClientId,
        mut standing: Standing,
        mut guest: Box<dyn Guest>,
    ) {
        let Some(Reservation { volume, is_resumed, is_in_doubt, moved_to, .. }) =
            self.reservations.remove(&client)
        else {
            return;
        };
        let Some(grant) = self.gateway.grant_of(client) else {
            return self.release(now, client, Parting::Lost);
        };
        guest.resize(grant.size);
        standing = standing.after_move(*moved_to.borrow());
        // Nobody tells a gateway that is reloading of a shared volume's newcomers.
        let may_have_missed = standing.is_in_doubt || is_resumed && !grant.exclusive;
        let is_in_doubt = is_in_doubt || may_have_missed && standing.undoubted_at.is_none();
        if (is_in_doubt || is_resumed) && guest.has_hung_up() {
            return self.release(now, client, guest.parting());
        }
        if is_in_doubt {
            guest.handle_arrival(self.route);
        }
        let registered = guest.register(&self.reactor, client.0 * TOKENS);
        tracing::debug!(volume, client = client.0, "guest connected");
        let holding = self.accounts.join(split_token(&volume).0, client);
        self.gateway.rank(client, &volume, guest.yields(), standing.rank);
        let seat = Seat {
            openers: self.find_openers(client, &volume),
            guest,
            volume,
            standing,
            holding,
            was_refused: false,
            pulled: Pulled::All,
            dirty: false,
        };
        self.seats.insert(client, seat);
        match registered {
            Ok(()) if is_resumed => self.wake(client),
            Ok(()) => self.admit(now, Newcomer::Here(client), now + probe::MAX_WAIT),
            Err(error) => self.fail(now, client, &error),
        }
    }

    pub fn close(&mut self, now: Time, client: ClientId) {
        let parting =
            self.seats.get_mut(&client).map_or(Parting::Lost, |seat| seat.guest.parting());
        self.part(now, client, parting);
    }

    /// A client that has not left is lost, and may come back.
    pub fn part(&mut self, now: Time, client: ClientId, parting: Parting) {
        if let Some(seat) = self.seats.get_mut(&client) {
            seat.guest.handle_closing(self.gateway.throttle(now, client));
            if let (Some(notes), Some(origin)) = (&self.witnesses, seat.standing.origin)
                && parting != Parting::Lost
            {
                super::access::domains::plugged::forget(&notes.directory, &seat.volume, origin);
            }
        }
        if self.forget(client) {
            self.release(now, client, parting);
        }
    }

    /// The gateway has let go of the client already.
    fn lose(&mut self, client: ClientId) {
        self.register.end(client, false);
        self.forget(client);
    }

    fn release(&mut self, now: Time, client: ClientId, parting: Parting) {
        self.stirred = true;
        self.register.end(client, matches!(parting, Parting::Closed | Parting::Died));
        self.gateway.part(now, client, parting);
    }

    /// Takes no more requests, and drops `stopped` when every volume is drained and detached.
    pub fn stop(&mut self, now: Time, stopped: oneshot::Sender<()>) {
        self.gateway.stop_flattening(now);
        self.stage = Stage::Stopping { _stopped: stopped };
        for client in self.reservations.keys().copied().collect::<Vec<_>>() {
            self.close(now, client);
        }
        self.clients(|_| true).into_iter().for_each(|client| self.wake(client));
    }

    fn take_readiness(&mut self, now: Time) {
        while let Some(ready) = self.reactor.poll_ready() {
            let client = ClientId(ready.token / TOKENS);
            match self.seats.get_mut(&client).map(|seat| seat.guest.handle_ready(ready)) {
                Some(Ok(())) => self.wake(client),
                Some(Err(error)) => self.fail(now, client, &error),
                None => {}
            }
        }
    }

    fn take_written(&mut self, now: Time) {
        while let Some(Written { token, result }) = self.writer.poll_written() {
            let client = ClientId(token / TOKENS);
            match self.seats.get_mut(&client).map(|seat| seat.guest.handle_written(result)) {
                Some(Ok(())) => self.wake(client),
                Some(Err(error)) => self.fail(now, client, &error),
                None => {}
            }
        }
    }

    /// Gives a turn to each guest in a line. Those who join it meanwhile wait for the next.
    fn each(
        &mut self,
        now: Time,
        line: impl Fn(&mut Self) -> &mut Vec<ClientId>,
        turn: impl Fn(&mut Self, Time, ClientId) -> io::Result<()>,
    ) {
        let count = line(self).len();
        for place in 0..count {
            let client = line(self)[place];
            if let Err(error) = turn(self, now, client) {
                self.fail(now, client, &error);
            }
        }
        line(self).drain(..count);
    }

    fn pull(&mut self, now: Time, client: ClientId) -> io::Result<()> {
        let is_new = self.newcomers.iter().any(|(it, _)| *it == Newcomer::Here(client));
        let Some(seat) = self.seats.get_mut(&client) else { return Ok(()) };
        let is_behind = self.reactor.is_behind();
        let is_leaving = self.departure.as_ref().is_some_and(|it| it.holds_back(&seat.volume));
        let mut intake = Intake {
            gateway: &mut self.gateway,
            accounts: &mut self.accounts,
            holding: &mut seat.holding,
            was_refused: &mut seat.was_refused,
            now,
            client,
            is_behind,
            verdict: Verdict::Admit,
        };
        seat.pulled = if matches!(self.stage, Stage::Stopping { .. }) {
            Pulled::Last
        } else if matches!(self.stage, Stage::Paused(_)) || is_new || is_leaving {
            Pulled::All
        } else {
            seat.guest.pull(&mut intake)?
        };
        if intake.verdict == Verdict::Queue {
            self.accounts.join_line(&mut seat.holding);
        } else {
            self.accounts.leave_line(&mut seat.holding);
        }
        self.accounts.count(&mut seat.holding, seat.guest.held());
        seat.mark_dirty(client, &mut self.to_flush);
        if seat.pulled == Pulled::Turn {
            self.to_pull.push(client);
        } else if seat.pulled == Pulled::Blocked && is_behind {
            self.starved.insert(client);
        } else if seat.pulled == Pulled::Succeeds {
            self.arrive_again(now, client);
            // Its front end may be waiting for an answer meanwhile.
            self.wake(client);
        }
        Ok(())
    }

    fn flush(&mut self, now: Time, client: ClientId) -> io::Result<()> {
        let Some(seat) = self.seats.get_mut(&client) else { return Ok(()) };
        seat.dirty = false;
        let token = client.0 * TOKENS;
        if !seat.guest.hand_off(&self.writer, token) && seat.guest.flush(&self.reactor, token)? {
            seat.mark_dirty(client, &mut self.to_flush);
        }
        if seat.guest.is_withholding() && self.withholding.insert(client) {
            self.next_probe = now;
        }
        if seat.guest.needs_polling() {
            self.polled.insert(client);
        }
        let held = seat.guest.held();
        let before = self.accounts.count(&mut seat.holding, held);
        match seat.pulled {
            Pulled::Blocked if held < before => self.wake(client),
            Pulled::Last if seat.guest.is_drained() => self.close(now, client),
            _ => {}
        }
        Ok(())
    }

    fn handle_event(&mut self, now: Time, event: Event) {
        match event {
            Event::Completed { client, tag, result } => {
                let Some(seat) = self.seats.get_mut(&client) else {
                    self.reservations.entry(client).and_modify(|it| it.touching = None);
                    return;
                };
                match tag {
                    super::memory::spare::TAG => seat.holding.trial.handle_answer(now),
                    _ => seat.guest.complete(tag, result),
                }
                seat.mark_dirty(client, &mut self.to_flush);
                if seat.pulled == Pulled::Blocked {
                    self.wake(client);
                }
            }
            Event::Opened { client, result } if self.heralds.contains_key(&client) => {
                self.handle_herald(now, client, result.err());
            }
            Event::Opened { client, result } => {
                let reply = self.reservations.get_mut(&client).and_then(|it| it.reply.take());
                match &result {
                    Ok(it) => {
                        let (epoch, is_shut) =
                            (self.gateway.map().epoch, self.gateway.has_own_door(client));
                        self.register.admit(client, it.tenure.volume, epoch, is_shut);
                    }
                    Err(_) => self.lose(client),
                }
                self.show_grant(client);
                answer(reply, result);
            }
            Event::Resized { client, size } => self.resize(client, size),
            Event::HostsChanged { client } => self.show_grant(client),
            Event::TakingOver { client } => self.find_writer(now, client),
            Event::Dropped { client } => self.lose(client),
            Event::Arrived { volume, arrival } => {
                self.admit(now, Newcomer::Elsewhere(volume, arrival), now + probe::MAX_WAIT);
            }
            Event::OwnDoorOpened { client } => self.register.clear(client),
            Event::Doubted { client } => {
                self.doubted.entry(client).or_insert(now + probe::MAX_DOUBT);
                self.withholding.insert(client);
                self.next_probe = now;
            }
            Event::Wanted { volume } => {
                for client in
                    self.clients(|it| is_same(&it.volume, &volume) && it.guest.test_life().is_err())
                {
                    self.close(now, client);
                }
            }
            Event::Listed { ticket, result } => answer(self.lists.remove(&ticket), result),
            Event::LastArrival { ticket, result } => {
                answer(self.last_arrivals.remove(&ticket), result)
            }
            Event::Diffed { ticket, result } => answer(self.diffs.remove(&ticket), result),
            Event::Described { ticket, result } => {
                answer(self.descriptions.remove(&ticket), result)
            }
        }
    }

    fn resize(&mut self, client: ClientId, size: u64) {
        if let Some(seat) = self.seats.get_mut(&client) {
            seat.guest.resize(size);
        }
        self.show_grant(client);
    }

    fn show_grant(&self, client: ClientId) {
        if let Some(reservation) = self.reservations.get(&client) {
            reservation.grant.send_replace(self.gateway.grant_of(client).cloned());
        }
    }

    /// Disconnects the guests that sit on memory which others want. They can reconnect.
    fn review_pool(&mut self, now: Time) {
        if self.next_review <= now {
            self.next_review = Time::NEVER;
            for client in self.clients(|seat| seat.guest.is_hoarding()) {
                if self.accounts.is_wanted(&self.seats[&client].holding) {
                    self.fail(
                        now,
                        client,
                        &io::Error::other("it holds memory and makes no progress"),
                    );
                }
            }
        }
        if self.accounts.is_drawing() {
            self.next_review = self.next_review.min(now + budget::PATIENCE);
        }
    }

    /// Wakes the blocked guests that no answer of their own may come to wake.
    fn wake_waiting(&mut self, now: Time) {
        if !self.reactor.is_behind() {
            mem::take(&mut self.starved).into_iter().for_each(|client| self.wake(client));
        }
        while let Some(client) = self.accounts.poll_promoted() {
            self.wake(client);
        }
        if self.next_retry <= now {
            self.next_retry = Time::NEVER;
            let first: Vec<_> = self.accounts.first_in_line().collect();
            let polled = mem::take(&mut self.polled);
            first.into_iter().chain(polled).for_each(|client| self.wake(client));
        }
        if self.accounts.first_in_line().next().is_some() || !self.polled.is_empty() {
            self.next_retry = self.next_retry.min(now + budget::RETRY);
        }
    }

    fn wake(&mut self, client: ClientId) {
        let Some(seat) = self.seats.get_mut(&client) else { return };
        if mem::replace(&mut seat.pulled, Pulled::Turn) != Pulled::Turn {
            self.to_pull.push(client);
        }
    }

    fn clients(&mut self, mut chosen: impl FnMut(&mut Seat) -> bool) -> Vec<ClientId> {
        self.seats.iter_mut().filter_map(|(&client, seat)| chosen(seat).then_some(client)).collect()
    }

    fn fail(&mut self, now: Time, client: ClientId, error: &io::Error) {
        let left = matches!(error.kind(), ErrorKind::ConnectionReset | ErrorKind::BrokenPipe);
        if !left && let Some(seat) = self.seats.get(&client) {
            tracing::warn!(volume = seat.volume, "disconnecting a guest: {error}");
        }
        // The kernel has hung up, and not the client.
        if error.kind() == ErrorKind::TimedOut {
            return self.part(now, client, Parting::Lost);
        }
        self.close(now, client);
    }

    /// Says whether the lane knew the client.
    fn forget(&mut self, client: ClientId) -> bool {
        let Some(seat) = self.seats.remove(&client) else {
            return self.reservations.remove(&client).is_some();
        };
        tracing::debug!(volume = seat.volume, client = client.0, "guest disconnected");
        seat.guest.dismiss(&self.reactor);
        self.withholding.remove(&client);
        self.doubted.remove(&client);
        self.accounts.leave(seat.holding);
        true
    }
}

impl Seat {
    fn mark_dirty(&mut self, client: ClientId, line: &mut Vec<ClientId>) {
        if !mem::replace(&mut self.dirty, true) {
            line.push(client);
        }
    }
}

/// Whether two names lead to one volume, whatever their tokens.
fn is_same(one: &str, other: &str) -> bool {
    split_token(one).0 == split_token(other).0
}

/// The volume's name, in that of a volume or a snapshot.
fn owner_of(export: &str) -> &str {
    let (export, _) = split_token(export);
    export.split_once('@').map_or(export, |(volume, _)| volume)
}

fn answer<T>(reply: Option<Reply<T>>, result: Result<T, AttachError>) {
    // Whoever asked may have given up.
    let _ = reply.map(|reply| reply.send(result));
}
