//! The lanes, as the lobby sees them, and the choice of a lane for each volume.
//!
//! To the cluster each lane is a gateway of its own, so all of a volume's connections must land on
//! one lane for as long as it is attached there. The lanes are asked, so no table can go stale.

mod balance;
pub(super) mod mover;
mod roster;
mod way;

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use ballast_gateway::{ClientId, Command, Cost, Opened, Opener, Parting};
use ballast_map::{Epoch, Incarnation, Time, VolumeId};
use ballast_runtime::trust::{Identity, Keyring};
use ballast_wire::control::{AttachError, DomainStep, Grant, Listing, split_token};
use ballast_wire::origin::{Origin, Origins};
use tokio::sync::{Mutex, oneshot, watch};
use tokio::time::{Instant, sleep, timeout};

pub use self::balance::BUSY;
use self::roster::{Kit, LaneHandle, Recipient, Roster, ask_each};
use self::way::{Way, Ways};
use super::access::bare_names::BareNames;
use super::access::domains::clients::{self, Relation};
use super::access::domains::departures::Departures;
use super::access::domains::plugged;
use super::access::origin;
use super::access::probe::Route;
use super::access::register;
use super::guest::Guest;
use super::lane::Lane;
use super::latencies::Historian;
use super::memory::accounts::Pool;
use super::reload::Standing;
use super::reload::gate::Gate;
use super::vhost::ledger::Ledgers;
use crate::config::GatewayConfig;
use crate::metrics::gateway::LaneSnapshot;

const BOOT_LIMIT: Duration = Duration::from_secs(8);
const BOOT_LIMITS_WHILE_LED: u32 = 7;
const CLOSE_POLL: Duration = Duration::from_millis(50);
/// How long a stop waits for writes that a stalled group holds up.
const STOP_LIMIT: Duration = Duration::from_secs(3);
/// How long a stop waits for live migrations. systemd allows 90 s for all of it.
const MIGRATION_LIMIT: Duration = Duration::from_secs(60);
/// Each guest has a reserve of memory, so their number needs a bound too. A volume's own count
/// twice when it asks for another, so that it never takes more places than it leaves.
const MAX_GUESTS_ON_A_LANE: usize = 4096;

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error(transparent)]
    Attach(#[from] AttachError),
    #[error("the gateway has too many connections")]
    Crowded,
    #[error("this gateway has been revoked; `ballast credential reinstate {0}` takes it back")]
    Revoked(String),
}

pub struct Lanes {
    register: register::Files,
    pub identity: Identity,
    pub gate: Gate,
    pub ledgers: Ledgers,
    pub route: Route,
    pub bare_names: BareNames,
    pub historian: Historian,
    keyring: Keyring,
    /// Where libvirt's hook leaves its notes.
    pub vhost: Option<PathBuf>,
    roster: Roster,
    /// Held from asking where a volume is until its lane has been told to open it.
    ways: Mutex<Ways>,
}

/// A guest, and the open volume that waits for it.
pub type Unseated = (Claim, Box<dyn Guest>);

/// An open volume that waits for its guest. Dropping it closes the volume.
pub struct Claim {
    pub size: u64,
    pub standing: Standing,
    /// Follows the volume's size and hosts, and closes if the lane loses the volume.
    pub grant: watch::Receiver<Option<Grant>>,
    moved_to: watch::Receiver<Option<Incarnation>>,
    place: Place,
}

/// A reservation on a lane, which is given up when this is dropped.
struct Place {
    way: Way,
    client: Option<ClientId>,
    /// See [`Claim::set_left`].
    has_left: bool,
}

impl Lanes {
    /// The `config` is that of the file at `path`. There will be at most `count` lanes.
    pub fn start(
        path: &Path,
        config: &GatewayConfig,
        keyring: &Keyring,
        count: u8,
    ) -> anyhow::Result<Self> {
        let route = if config.behind_proxy { Route::Proxied } else { Route::Direct };
        let historian = Historian::start(&keyring.identity(), path)?;
        let register = register::Files::open(&keyring.identity(), path, &config.credential);
        let kit = Kit {
            config: config.clone(),
            keyring: keyring.clone(),
            most: count,
            route,
            historian: historian.clone(),
            register: register.clone(),
            pool: Pool::default(),
            proofs: None,
            bell: Default::default(),
        };
        Ok(Self {
            identity: keyring.identity().clone(),
            gate: Gate::default(),
            bare_names: BareNames::open(config, keyring, path),
            ledgers: Ledgers::new(&keyring.identity(), path, config.vhost.as_deref()),
            keyring: keyring.clone(),
            vhost: config.vhost.clone(),
            route,
            roster: Roster::start(kit, path)?,
            ways: Mutex::default(),
            historian,
            register,
        })
    }

    /// Tells every lane when the file at `path` names other monitors than `config` does.
    pub fn follow_monitors(
        self: &Arc<Self>,
        path: PathBuf,
        config: &GatewayConfig,
    ) -> std::io::Result<()> {
        let lanes = self.clone();
        crate::monitors_file::follow(path, config.monitors.clone(), move |monitors| {
            for lane_handle in lanes.roster.all() {
                let monitors = monitors.clone();
                lane_handle.tell(move |lane, _| lane.gateway.handle_configuration(&monitors));
            }
        })
    }

    /// What the lanes have counted, with those that have ended.
    pub async fn snapshots(&self) -> Vec<LaneSnapshot> {
        self.roster.snapshots().await
    }

    /// The volumes that may be opened here, or those of them that name an NVMe `host`.
    pub async fn list(&self, host: Option<String>) -> Result<Vec<Listing>, AttachError> {
        let (reply, listed) = oneshot::channel();
        self.roster.first.tell(move |lane, now| lane.list(now, host, reply));
        answered(listed).await
    }

    /// Refused if there is an NVMe `host`, and the volume does not name it.
    pub async fn describe(
        &self,
        volume: String,
        host: Option<String>,
    ) -> Result<Listing, AttachError> {
        let (reply, described) = oneshot::channel();
        self.roster.first.tell(move |lane, now| lane.describe(now, &volume, host, reply));
        answered(described).await
    }

    /// Attaches a volume for the domain with the UUID `holder`, or detaches it.
    pub async fn domain_step(
        &self,
        volume: &str,
        holder: &str,
        step: DomainStep,
    ) -> Result<(), AttachError> {
        let (names, (reply, taken)) = ((volume.into(), holder.into()), oneshot::channel());
        self.roster.first.tell(move |lane, now| lane.domain_step(now, names, step, reply));
        answered(taken).await.map(drop)
    }

    /// The caller has the snapshot `name` open. Each page is asked for by name, so `old` is held open
    /// too, and cannot be deleted and taken again meanwhile.
    pub async fn diff(&self, name: String, old: String) -> Result<Vec<Range<u64>>, OpenError> {
        let (volume, _) = name.split_once('@').ok_or(AttachError::Unknown)?;
        let mut base = self.open_for(format!("{volume}@{old}"), Opener::Newcomer, None).await?;
        base.set_left(true);
        let (reply, diffed) = oneshot::channel();
        self.roster.first.tell(move |lane, now| lane.diff(now, name, old, reply));
        Ok(answered(diffed).await?)
    }

    /// No newcomer to the volume has been let in under a later map than this, if the leader says so.
    pub async fn last_arrival(&self, volume: VolumeId) -> Option<Epoch> {
        let (reply, told) = oneshot::channel();
        self.roster.first.tell(move |lane, now| lane.ask_last_arrival(now, volume, reply));
        answered(told).await.ok()
    }

    /// Opens a volume for a newcomer.
    pub async fn open(&self, volume: String, origin: Origin) -> Result<Claim, OpenError> {
        self.open_for(volume, Opener::Newcomer, Some(origin)).await
    }

    /// Opens the volume of a guest that has come through a reload.
    pub async fn resume(&self, volume: String, standing: Standing) -> Result<Claim, OpenError> {
        let opener = Opener::Resumed(standing.tenure);
        let mut claim = self.open_for(volume, opener, standing.origin).await?;
        if claim.standing.tenure.volume != standing.tenure.volume {
            return Err(AttachError::Lapsed.into());
        }
        claim.standing = Standing { tenure: claim.standing.tenure, ..standing };
        Ok(claim)
    }

    /// Returns once the monitors know that the volume has every client that it had in the life `from`.
    pub async fn report_all_kept(&self, volume: String, from: Incarnation) {
        let reports = self.ask_all(move |lane, now| {
            let (heard, wait) = oneshot::channel();
            lane.report_all_kept(now, volume, from, heard);
            wait
        });
        for heard in reports.await {
            _ = heard.await;
        }
    }

    /// There is no `origin` for a further connection of a client that has the volume open.
    pub async fn open_for(
        &self,
        volume: String,
        opener: Opener,
        origin: Option<Origin>,
    ) -> Result<Claim, OpenError> {
        if let (Opener::Newcomer, Some(directory)) = (opener, &self.vhost) {
            super::access::domains::await_ends(directory, &volume).await?;
        }
        match self.claim(volume.clone(), opener, origin).await {
            Err(OpenError::Attach(AttachError::Barred(lost)))
                if lost.iter().all(origin::has_ended) =>
            {
                self.report_ended(volume.clone(), lost).await?;
                self.claim(volume, opener, origin).await
            }
            Err(OpenError::Attach(AttachError::NoQuorum)) if self.keyring.is_shut_out() => {
                Err(OpenError::Revoked(self.identity.name.clone()))
            }
            result => result,
        }
    }

    async fn report_ended(&self, volume: String, ended: Origins) -> Result<(), AttachError> {
        let (reply, heard) = oneshot::channel();
        self.roster.first.tell(move |lane, now| lane.report_ended(now, volume, ended, reply));
        answered(heard).await.map(drop)
    }

    async fn claim(
        &self,
        volume: String,
        opener: Opener,
        origin: Option<Origin>,
    ) -> Result<Claim, OpenError> {
        self.await_start().await?;
        let mut ways = self.ways.lock().await;
        let way = match ways.held(&volume) {
            Some(way) => way,
            None => ways.lead(&volume, self.choose(&volume).await?),
        };
        let (name, (reply, opened)) = (volume.clone(), oneshot::channel());
        let (give, place) = oneshot::channel();
        let ((show, grant), (show_move, moved_to)) = (watch::channel(None), watch::channel(None));
        way.clone().tell(move |lane, now| {
            let client = lane.open(now, volume, (opener, origin), reply, (show, show_move));
            let _ = give.send(Place { way, client: Some(client), has_left: false });
        });
        drop(ways);
        let place = place.await.map_err(|_| AttachError::NoQuorum)?;
        let Opened { size, tenure } = answered(opened).await?;
        if opener == Opener::Newcomer {
            self.report_domains(&name, &place).await?;
            // Only a client on another machine outlives a power cut.
            if origin.is_some_and(|it| it.boot.is_none()) && split_token(&name).1.is_none() {
                self.register.await_copy(&name).await;
            }
        }
        // Behind a proxy all clients look alike.
        let notes = self.vhost.as_ref().filter(|_| self.route == Route::Direct);
        let relation =
            notes.and_then(|it| clients::meet(it, &name, origin.map(Origin::without_peer)));
        // A guest that has come through a reload has the rights that it had.
        if let Some(client) = place.client.filter(|_| !matches!(opener, Opener::Resumed(_))) {
            place.way.tell(move |lane, _| match relation {
                Some(Relation::Stranger) => lane.gateway.note_stranger(client),
                Some(Relation::IsIt) => lane.gateway.note_domain(client),
                Some(Relation::MayBeIt) | None => {}
            });
            if let (Some(notes), Some(origin)) = (notes, origin) {
                if let Some(relation @ (Relation::IsIt | Relation::MayBeIt)) = relation {
                    let is_attached = place.way.ask(move |lane, _| {
                        let is_private =
                            lane.gateway.grant_of(client).is_some_and(|it| it.exclusive);
                        let door = lane.gateway.door_of(client).filter(|it| it.token.is_some());
                        // A migration's target is not yet alone with its volume.
                        door.is_some_and(|it| is_private || it.is_target)
                    });
                    if is_attached.await.unwrap_or(false) {
                        clients::supersede(notes, &name, origin.without_peer(), relation);
                    }
                }
                let earlier =
                    place.way.ask(move |lane, _| lane.gateway.earlier_origins(client)).await;
                if plugged::meet(notes, &name, origin, earlier.ok().flatten().as_ref()) {
                    place.way.tell(move |lane, _| lane.gateway.note_reader(client));
                }
            }
        }
        let standing =
            Standing { tenure, is_in_doubt: false, origin, rank: None, undoubted_at: None };
        Ok(Claim { size, standing, grant, moved_to, place })
    }

    /// Tells the monitors which domains a new client of a shared volume may be.
    async fn report_domains(&self, name: &str, place: &Place) -> Result<(), AttachError> {
        let (Some(directory), Some(client)) = (&self.vhost, place.client) else { return Ok(()) };
        let origin = place.way.ask(move |lane, _| lane.gateway.sharers_origin(client));
        let Ok(Some(origin)) = origin.await else { return Ok(()) };
        let domains = clients::candidates(directory, name, origin);
        self.name_sharer(&place.way, (client, name, origin), domains).await
    }

    /// Does the same for clients that came before their volume was shared, or before format 9. It never
    /// returns.
    pub async fn report_earlier_domains(&self) {
        loop {
            sleep(super::access::domains::REPEAT_EVERY).await;
            for lane_handle in self.roster.all().iter().filter(|_| self.vhost.is_some()) {
                let unnamed = lane_handle.ask(|lane, _| lane.gateway.unnamed_sharers()).await;
                for (client, name, origin) in unnamed.unwrap_or_default() {
                    let domain = clients::domain_of(origin).flatten();
                    _ = self.name_sharer(lane_handle, (client, &name, origin), domain).await;
                }
            }
        }
    }

    async fn name_sharer(
        &self,
        lane_handle: &impl Recipient,
        (client, name, origin): (ClientId, &str, Origin),
        domains: impl IntoIterator<Item = String>,
    ) -> Result<(), AttachError> {
        for domain in domains {
            self.domain_step(name, &domain, DomainStep::Connect(origin)).await?;
        }
        lane_handle.tell(move |lane, _| lane.gateway.note_named(client, origin));
        Ok(())
    }

    /// Runs `question` on every lane's thread, and gathers the answers in lane order.
    pub async fn ask_all<T: Send + 'static>(
        &self,
        question: impl FnOnce(&mut Lane, Time) -> T + Clone + Send + 'static,
    ) -> Vec<T> {
        ask_each(&self.roster.all(), question).await
    }

    /// Lets live migrations end before a stop. One that ended between the stop and its guest's return
    /// would leave that guest with stale pages. And a domain cannot write on its target until its departure
    /// has passed through here.
    pub async fn await_migrations(&self) {
        let deadline = Instant::now() + MIGRATION_LIMIT;
        let mut departures = Departures::default();
        let mut is_migrating = async || {
            let guests = self.ask_all(|lane, _| lane.departures()).await.concat();
            self.vhost.as_ref().is_some_and(|it| departures.are_awaited(it, &guests))
                || self.ask_all(|lane, _| lane.has_migrating_guest()).await.contains(&true)
        };
        if is_migrating().await {
            tracing::info!("waiting for a live migration to end");
        }
        while is_migrating().await {
            if Instant::now() >= deadline {
                return tracing::error!(
                    "cutting off a live migration: cancel it, and begin it again"
                );
            }
            sleep(CLOSE_POLL).await;
        }
    }

    /// Lets the lanes drain and detach their volumes, so that the next gateway need not fence them.
    pub async fn stop(&self) {
        let stopping = self.ask_all(|lane, now| {
            let (stopped, wait) = oneshot::channel();
            lane.stop(now, stopped);
            wait
        });
        let all_stopped = async {
            for stopped in stopping.await {
                let _ = stopped.await;
            }
        };
        if timeout(STOP_LIMIT, all_stopped).await.is_err() {
            tracing::warn!("stopping with volumes still attached");
        }
    }

    /// Whether the lanes that it begins with have booted, and have a map.
    pub async fn are_ready(&self) -> bool {
        self.roster.has_booted().await
    }

    /// Waits for that, but not for long.
    pub async fn await_boot(&self) -> Result<(), AttachError> {
        timeout(BOOT_LIMIT, self.booted()).await.map_err(|_| AttachError::NoQuorum)
    }

    /// As that, and for longer while a leader answers, as it does while the whole fleet starts.
    async fn await_start(&self) -> Result<(), AttachError> {
        for _ in 1..BOOT_LIMITS_WHILE_LED {
            let booted = self.await_boot().await;
            if booted.is_ok()
                || !self.ask_all(|lane, _| lane.gateway.has_leader()).await.contains(&true)
            {
                return booted;
            }
        }
        self.await_boot().await
    }

    /// After a restart a volume may still be attached to the previous incarnation of any lane.
    pub async fn booted(&self) {
        self.roster.booted().await;
    }

    /// The lane that holds the volume or its limits, or else the first with room for guests. Where volumes
    /// cannot change lanes yet, it is the one with the fewest.
    async fn choose(&self, volume: &str) -> Result<LaneHandle, OpenError> {
        let (volume, lanes) = (volume.to_owned(), self.roster.all());
        let rank = move |lane: &mut Lane, _| {
            let is_crowded = lane.guest_count() + lane.guests_of(&volume) >= MAX_GUESTS_ON_A_LANE;
            let fixed = if lane.gateway.can_transfer() { 0 } else { lane.gateway.volume_count() };
            (!lane.gateway.holds(&volume), is_crowded, fixed)
        };
        let ranks = ask_each(&lanes, rank).await;
        let best = ranks.into_iter().zip(lanes).min_by_key(|(rank, _)| *rank);
        let ((is_new, is_crowded, fixed), lane) = best.ok_or(OpenError::Crowded)?;
        if is_new
            && (is_crowded || fixed > 0)
            && let Some(lane) = self.roster.grow().await
        {
            return Ok(lane);
        }
        if is_crowded { Err(OpenError::Crowded) } else { Ok(lane) }
    }
}

/// A lane drops a question when it stops, or when the monitors have ended its incarnation.
async fn answered<T>(answer: oneshot::Receiver<Result<T, AttachError>>) -> Result<T, AttachError> {
    answer.await.unwrap_or(Err(AttachError::NoQuorum))
}

impl Claim {
    /// Its volume may have changed lanes since it was opened.
    pub fn present_standing(&self) -> Standing {
        self.standing.after_move(*self.moved_to.borrow())
    }

    /// Which volume the name led to.
    pub fn volume(&self) -> Option<VolumeId> {
        self.grant.borrow().as_ref().map(|grant| grant.volume)
    }

    /// Returns once `command` has ended, however it did. It waits as a guest's would, but not for the limits.
    pub async fn touch(&self, command: Command) {
        let (Some(client), (done, wait)) = (self.place.client, oneshot::channel()) else { return };
        self.place.way.tell(move |lane, now| lane.touch(now, client, command, done));
        _ = wait.await;
    }

    /// See [`Gateway::save_up`].
    pub async fn save_up(&self, owed: Cost) -> Option<(Cost, Duration)> {
        let client = self.place.client?;
        self.place.way.ask(move |lane, now| lane.gateway.save_up(now, client, owed)).await.ok()?
    }

    /// Says whether its client has ended its connection for good. If not, it is lost when this is dropped.
    pub fn set_left(&mut self, has_left: bool) {
        self.place.has_left = has_left;
    }

    /// For the guest that is given this place. Its lane closes that before any later opening.
    pub fn closer(&self) -> Closer {
        Closer { way: self.place.way.clone(), client: self.place.client }
    }

    /// See [`Gateway::note_queue`](ballast_gateway::Gateway::note_queue).
    pub fn note_queue(&self, host: Origin) {
        if let Some(client) = self.place.client {
            self.place.way.tell(move |lane, _| lane.gateway.note_queue(client, host.identity));
        }
    }

    /// Its client only reads.
    pub fn forbid_writes(&self) {
        if let Some(client) = self.place.client {
            self.place.way.tell(move |lane, _| lane.gateway.note_reader(client));
        }
    }

    /// Moves the guest to the volume's lane.
    pub fn seat(self, guest: impl Guest + 'static) {
        Self::seat_all(vec![(self, Box::new(guest))]);
    }

    /// The same for several. None is served before all those of its volume are seated.
    pub fn seat_all(mut guests: Vec<Unseated>) {
        while let Some(handle) = guests.first().map(|(claim, _)| claim.place.way.clone()) {
            let is_own = |(claim, _): &mut Unseated| claim.place.way.is(&handle);
            let own: Vec<_> = guests.extract_if(.., is_own).collect();
            handle.tell(move |lane, now| {
                for (Self { mut place, standing, .. }, guest) in own {
                    let client = place.client.take().expect("a claim has its reservation");
                    lane.seat(now, client, standing, guest);
                }
            });
        }
    }
}

/// Closes a guest on its lane, from the lobby.
pub struct Closer {
    way: Way,
    client: Option<ClientId>,
}

impl Closer {
    /// It does nothing if the guest has gone.
    pub fn close(&self) {
        if let Some(client) = self.client {
            self.way.tell(move |lane, now| lane.close(now, client));
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        if let Some(client) = self.client {
            let parting = if self.has_left { Parting::Closed } else { Parting::Lost };
            self.way.tell(move |lane, now| lane.part(now, client, parting));
        }
    }
}
