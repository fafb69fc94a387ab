//! The node daemon: claims a disk, and runs a node on it.

mod apart;
mod balance;
mod claim;
mod crew;
mod inventory;
mod lodge;
mod permission;
mod removal;
mod revival;
mod shift;
mod signature;
mod stand_in;
mod voice;

use std::io;
use std::net::IpAddr;
use std::path::{self, PathBuf};
use std::process::Command;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, bail, ensure};
use ballast_map::{Epoch, NodeId, Time};
use ballast_node::Node;
use ballast_runtime::fault::Injector;
use ballast_runtime::trust::{Identity, Role};
use ballast_runtime::{
    Disk, DiskQueue, Keyring, Mailbox, MarkerFile, ReachFile, Reactor, ReactorConfig, now,
};
use ballast_store::device::{Device, IoOp};
use ballast_store::{Recovered, Store};
use ballast_wire::control::{MAX_MACHINE_ADDRESSES, Rejection};
use ballast_wire::{Machine, Tempo};
use nix::ifaddrs::getifaddrs;
use nix::sys::socket::SockaddrStorage;
use tokio::sync::oneshot;

use self::claim::Claim;
pub use self::claim::{MayFormat, check_middle, check_size, claim, erase, open_vetted, owner};
use self::crew::Recruit;
pub use self::crew::{run, run_lodge};
pub use self::inventory::inventory;
use self::permission::Answer;
use self::removal::Removal;
use self::revival::{LACKS_RECORDS, Revival};
pub use self::stand_in::StandIn;
use self::voice::Voice;
use super::load_keyring;
use crate::config::{Monitors, NodeConfig};
use crate::farewell::Farewell;
use crate::http::Server;
use crate::luks::{Encryption, Owner};
use crate::metrics::{self, Page, node::Snapshot};

/// How long a node that was told to stop waits to be relieved. There may be nobody to relieve it.
const HAND_OVER_LIMIT: Duration = Duration::from_secs(2);
/// And then for its disk, which may have hung.
const CLEAN_STOP_LIMIT: Duration = Duration::from_secs(1);
const LABEL_WATCH: Duration = Duration::from_secs(1);

/// Reads the files of the nodes that are to share this process.
pub fn recruit(paths: &[PathBuf]) -> anyhow::Result<Vec<Recruit>> {
    let paths: Vec<_> = paths.iter().map(path::absolute).collect::<Result<_, _>>()?;
    let is_crew = paths.len() > 1;
    ensure!(
        paths.iter().all(|it| it.parent() == paths[0].parent()),
        "the files of nodes that share a process must be in one directory"
    );
    ensure!(
        !is_crew || std::env::var_os(crate::renewal::RENEWED).is_none(),
        "{} names one file, so only one node can use it",
        crate::renewal::RENEWED
    );
    let recruit = |path: PathBuf| {
        let config: NodeConfig = crate::load(&path)?;
        let voice = if is_crew { Voice::of(&config, &path)? } else { Voice::default() };
        Ok(Recruit { config, path, voice })
    };
    paths.into_iter().map(recruit).collect()
}

/// A node that has its store, and has yet to be given to its crew's thread.
pub struct Opened {
    config: NodeConfig,
    node_config: ballast_node::Config,
    reactor: Reactor,
    disk: Disk,
    store: Store,
    sizes: ballast_store::Config,
    marker_file: MarkerFile,
    reach_file: Option<ReachFile>,
    keyring: Keyring,
    scrapes: Scrapes,
    configurations: Mailbox<Monitors>,
}

/// How a node is to be opened.
struct Opening {
    /// The file that its configuration was read from.
    path: PathBuf,
    /// A name for its disk by which this process may write to it.
    disk: PathBuf,
    force: bool,
    farewell: Farewell,
}

impl Opening {
    /// For a node that was named on the command line.
    fn new(config: &NodeConfig, path: PathBuf, force: bool) -> Self {
        Self { path, disk: config.disk.clone(), force, farewell: Farewell::default() }
    }
}

/// Blocks for as long as the disk and the monitors take. Nothing if the node has been removed, or is no longer wanted.
fn open(config: &NodeConfig, opening: Opening) -> anyhow::Result<Option<Opened>> {
    let Opening { path, disk, force, farewell } = opening;
    ensure!(
        !config.listen.ip().is_unspecified(),
        "the map sends others to `listen`, so they must be able to dial it: {} will not do",
        config.listen
    );
    let keyring = load_keyring(&config.credential, Role::Node)?;
    let identity = keyring.identity();
    let id = NodeId(identity.number.try_into()?);
    let removal = Removal::of(&identity, &config.credential);
    if removal.is_on_record() {
        removal.record();
        return Ok(None);
    }
    unlock(config, &identity)?;
    let mut disk = Disk::open(&disk, config.sparse)?;
    let format = if force { MayFormat::Foreign } else { may_format(config, &mut disk) };
    let mut reactor = listen(config, &keyring)?;
    let scrapes = serve_metrics(config, &keyring, &reactor, &farewell)?;
    let (reloaded, configurations) = reactor.mailbox();
    let mut monitors = config.monitors.clone();
    let reload = move |it| _ = reloaded.send(it);
    crate::monitors_file::follow_until(farewell.clone(), path, monitors.clone(), reload)?;
    let mut sizes = ballast_store::Config::for_disk(disk.size());
    sizes.checksum_cache_bytes = config.checksum_cache_bytes.unwrap_or(sizes.checksum_cache_bytes);
    let marker_file = MarkerFile::open(&identity, &config.disk);
    let reach_file = marker_file.open_reaches();
    let address = reactor.address().unwrap_or(config.listen);
    let opened = revival::persist(&farewell, || {
        loop {
            let disk = &mut disk.try_clone()?;
            let claim = Claim::examine(disk, identity.cluster, id, &sizes, &format)?;
            let seen = claim.found.as_ref().map_or(Epoch(0), Recovered::seen);
            let lineage = marker_file.read().map(|marker| marker.lineage);
            match permission::ask(
                &mut reactor,
                &keyring,
                permission::Asker { seen, address, lineage, lacks_records: claim.lacks_records() },
                &mut monitors,
                &configurations,
                (&scrapes, &farewell),
            )? {
                Answer::NotYet => tracing::error!("{LACKS_RECORDS}"),
                Answer::Cancelled => return Ok(Err(None)),
                Answer::Rejected(reason) => return Ok(Err(Some(reason))),
                Answer::MayOpen { deleted, founding } => {
                    let own = claim.found.as_ref().and_then(Recovered::founding);
                    if own.is_some() && own != founding {
                        bail!("the monitors will not have this node: {}", Rejection::OtherFounding);
                    }
                    // No later attempt gets it, since this one may move an old disk on.
                    let marker = marker_file.take_unless_ahead_of(claim.mark_found());
                    return Ok(Ok((claim.take_or_shed(disk, &deleted)?, marker)));
                }
            }
        }
    });
    let opened =
        opened.with_context(|| format!("cannot use the disk {}", config.disk.display()))?;
    let (store, marker) = match opened {
        Ok(opened) => opened,
        Err(None) => return Ok(None),
        Err(Some(Rejection::Removed)) => {
            removal.record();
            return Ok(None);
        }
        Err(Some(reason)) => bail!("the monitors will not have this node: {reason}"),
    };
    let max_retained_bytes = ballast_node::retained_bytes_for(disk.size());
    let date = UNIX_EPOCH.elapsed().unwrap_or_default();
    let node_config = ballast_node::Config {
        name: identity.name,
        host: config.host.clone(),
        rack: config.rack.clone(),
        pool: config.pool.clone(),
        drive: crate::drive::describe(&config.disk),
        address,
        machine_addresses: machine_addresses(address.ip()),
        monitors,
        clock_began: date.saturating_sub(ballast_runtime::now() - Time(0)),
        nonce: rand::random(),
        marker,
        reaches: reach_file.iter().flat_map(ReachFile::read).collect(),
        max_retained_bytes,
        always_names_stragglers: false,
    };
    let config = config.clone();
    Ok(Some(Opened {
        config,
        node_config,
        reactor,
        disk,
        store,
        sizes,
        marker_file,
        reach_file,
        keyring,
        scrapes,
        configurations,
    }))
}

/// Makes the node's `disk` appear, if it lies in an encrypted drive. Under systemd root has done so already.
fn unlock(config: &NodeConfig, identity: &Identity) -> anyhow::Result<()> {
    let Some(Encryption { device, key }) = &config.encryption else { return Ok(()) };
    let owner = Owner { cluster: identity.cluster, node: NodeId(identity.number.try_into()?) };
    owner.unlock(device, || key.fetch(&identity.name))
}

/// Makes `user` the owner of the node's disk, but of nothing else that has come to bear its name.
pub fn give_disk(config: &NodeConfig, user: &str) -> anyhow::Result<()> {
    let identity = load_keyring(&config.credential, Role::Node)?.identity();
    if Removal::of(&identity, &config.credential).is_on_record() {
        return Ok(());
    }
    unlock(config, &identity)?;
    let node = Some(NodeId(identity.number.try_into()?));
    let _held = open_vetted(&config.disk, true, identity.cluster, node, &by_identity(config))?;
    let status = Command::new("chown").args(["--", user]).arg(&config.disk).status();
    ensure!(status.context("cannot run chown")?.success(), "cannot give the disk to {user}");
    // `truncate` and the like make a file that everyone may read.
    if config.disk.is_file() {
        let private = std::os::unix::fs::PermissionsExt::from_mode(0o600);
        std::fs::set_permissions(&config.disk, private).context("cannot make the disk private")?;
    }
    Ok(())
}

/// Nodes on loopback addresses only play at being machines, as under `ballast up`, and are left to it.
fn machine_addresses(own: IpAddr) -> Vec<IpAddr> {
    let ip = |it: SockaddrStorage| {
        let v4 = it.as_sockaddr_in().map(|it| IpAddr::V4(it.ip()));
        v4.or(it.as_sockaddr_in6().map(|it| IpAddr::V6(it.ip())))
    };
    let bits = |it: IpAddr| match it {
        IpAddr::V4(it) => it.to_ipv6_mapped().to_bits(),
        IpAddr::V6(it) => it.to_bits(),
    };
    let found = getifaddrs().inspect_err(|error| {
        tracing::warn!("this machine is known only by its name and by `listen`, since its addresses cannot be listed: {error}");
    });
    let found = found.into_iter().flatten().filter_map(|it| ip(it.address?));
    let mut all: Vec<_> = found.filter(|it| !it.is_loopback() && !own.is_loopback()).collect();
    // Of too many, those that are most like its own are the likeliest to have nodes.
    all.sort_unstable_by_key(|it| bits(*it) ^ bits(own));
    all.truncate(MAX_MACHINE_ADDRESSES);
    all
}

fn may_format(config: &NodeConfig, disk: &mut Disk) -> MayFormat {
    let may_stray = config.any_zeroed_drive && !crate::drive::is_volume(&config.disk);
    match by_identity(config) {
        MayFormat::NotThisDrive(_) if may_stray && claim::is_all_zeroes(disk) => MayFormat::Blank,
        verdict => verdict,
    }
}

/// Unlike a file's name, a device's can lead to another drive after a reboot.
fn by_identity(config: &NodeConfig) -> MayFormat {
    let stranger =
        crate::drive::identity(&config.disk).filter(|it| Some(it) != config.drive.as_ref());
    stranger.map_or(MayFormat::Blank, MayFormat::NotThisDrive)
}

fn listen(config: &NodeConfig, keyring: &Keyring) -> anyhow::Result<Reactor> {
    let links = ReactorConfig {
        keyring: keyring.clone(),
        source: Some(config.listen.ip()),
        listen: Some(config.listen),
        lane: 0,
    };
    let mut reactor = Reactor::new(links)?;
    if config.never_poll {
        reactor.never_poll();
    }
    if config.never_segment {
        reactor.never_segment();
    }
    Ok(reactor)
}

type Scrapes = Mailbox<oneshot::Sender<Snapshot>>;

fn serve_metrics(
    config: &NodeConfig,
    keyring: &Keyring,
    reactor: &Reactor,
    farewell: &Farewell,
) -> anyhow::Result<Scrapes> {
    let (ask, scrapes) = reactor.mailbox();
    metrics::serve(
        &Server::start_until(farewell.clone(), keyring, &config.credential, None)?,
        config.metrics,
        move || {
            let (reply, snapshot) = oneshot::channel();
            _ = ask.send(reply);
            async { snapshot.await.map_or_else(|_| Page::default(), Snapshot::describe) }
        },
    )?;
    Ok(scrapes)
}

pub struct NodeDaemon {
    node: Node,
    node_config: ballast_node::Config,
    reactor: Reactor,
    disk: DiskQueue,
    marker_file: MarkerFile,
    reach_file: Option<ReachFile>,
    credential: PathBuf,
    revival: Revival,
    stage: Stage,
    next_label_watch: Time,
    keyring: Keyring,
    scrapes: Scrapes,
    configurations: Mailbox<Monitors>,
}

#[derive(Clone, Copy)]
enum Stage {
    Serving,
    HandingOver {
        until: Time,
    },
    /// Nobody has relieved it, so its groups may have to rely on this disk after the host has rebooted.
    Stopping {
        until: Time,
    },
}

impl NodeDaemon {
    /// Call it on the thread that will run it.
    fn new(opened: Opened) -> anyhow::Result<Self> {
        let Opened {
            config,
            node_config,
            reactor,
            disk,
            store,
            sizes,
            marker_file,
            reach_file,
            keyring,
            scrapes,
            configurations,
        } = opened;
        let injector =
            config.faults.as_ref().map(|socket| Injector::listen(socket, reactor.waker()));
        let injector = injector.transpose().context("cannot start the fault injector")?;
        let revival = Revival::new(disk.try_clone()?, store.label(), sizes, &reactor);
        let disk = DiskQueue::new(disk, &reactor, injector);
        tracing::info!(disk = %config.disk.display(), engine = disk.engine(), "store opened");
        let node = Node::new(node_config.clone(), store);
        marker_file.keep(node.marker());
        Ok(Self {
            node,
            node_config,
            reactor,
            disk,
            marker_file,
            reach_file,
            credential: config.credential,
            revival,
            stage: Stage::Serving,
            next_label_watch: Time(0),
            keyring,
            scrapes,
            configurations,
        })
    }

    /// When it needs its next turn, and how the thread had best wait for that.
    fn due(&self) -> (Time, Tempo) {
        let own = match self.stage {
            Stage::Serving => self.revival.poll_timeout(),
            Stage::HandingOver { until } | Stage::Stopping { until } => until,
        };
        self.reactor.due(&self.node, own.min(self.disk.poll_timeout()))
    }

    /// Says whether the node has ended.
    fn turn(&mut self, now: Time) -> anyhow::Result<bool> {
        self.work(now)?;
        match self.stage {
            Stage::Serving => self.see_to_the_rest(),
            Stage::HandingOver { until } if !self.node.has_left() && now < until => Ok(false),
            Stage::HandingOver { .. } => {
                tracing::info!(relieved = self.node.has_left(), "stopping");
                if self.node.has_left() {
                    return Ok(true);
                }
                self.node.stop_cleanly();
                self.stage = Stage::Stopping { until: now + CLEAN_STOP_LIMIT };
                self.turn(ballast_runtime::now())
            }
            Stage::Stopping { until } => Ok(!self.node.is_stopping() || now >= until),
        }
    }

    fn see_to_the_rest(&mut self) -> anyhow::Result<bool> {
        while let Some(reply) = self.scrapes.take() {
            _ = reply.send(Snapshot::of(&self.node, self.reactor.counters()));
        }
        while let Some(monitors) = self.configurations.take() {
            self.node.handle_configuration(&monitors);
            self.node_config.monitors = monitors;
        }
        if self.node.store().is_faulty() {
            self.revive();
        }
        let dismissal = self.keyring.is_dismissed().then_some(Rejection::Removed);
        match self.node.rejection().or(dismissal) {
            None => Ok(false),
            Some(Rejection::Removed) => {
                Removal::of(&self.keyring.identity(), &self.credential).record();
                Ok(true)
            }
            Some(reason) => bail!("the monitors will not have this node: {reason}"),
        }
    }

    /// The node has been told to stop.
    fn hand_over(&mut self, now: Time) {
        let Stage::Serving = self.stage else { return };
        tracing::info!("handing over");
        self.node.leave(now);
        self.stage = Stage::HandingOver { until: now + HAND_OVER_LIMIT };
    }

    /// Starts the node's next life, as a restart would, once the disk can be recovered afresh.
    fn revive(&mut self) {
        let map = self.node.map();
        if self.node.store().lacks_space() && map.epoch > Epoch(0) {
            self.revival.lacks_space(&map.deleted);
        }
        let can_be_spared =
            || map.epoch > Epoch(0) && map.can_spare(self.node.store().label().node, |_| true);
        if let Some(store) = self.revival.poll_store(now(), self.disk.is_idle(), can_be_spared) {
            // A disk that has failed has proved nothing, but it may have been shown to have gone back.
            let marker = self.node.marker().if_ahead_of(store.mark_found());
            (self.node_config.nonce, self.node_config.marker) = (rand::random(), marker);
            self.node_config.reaches = self.reach_file.iter().flat_map(ReachFile::read).collect();
            self.node = Node::new(self.node_config.clone(), store);
            self.marker_file.keep(self.node.marker());
        }
    }

    fn work(&mut self, mut now: Time) -> io::Result<()> {
        let epoch = self.node.map().epoch;
        self.reactor.take_input(now, &mut self.node)?;
        self.collect(now);
        if now >= self.next_label_watch {
            self.next_label_watch = now + LABEL_WATCH;
            self.node.watch_label();
        }
        loop {
            self.node.advance(now);
            // A lone write goes to the backups first. Under load that would double the sends.
            if self.reactor.is_quiet() {
                self.transmit();
            }
            // The disk is timed from here, since that work was not its own.
            now = ballast_runtime::now();
            let mut has_started = false;
            while let Some(io) = self.node.poll_io(now) {
                if !self.revival.has_the_disk() {
                    self.disk.push(now, io);
                    has_started = true;
                } else if self.node.store().lacks_space() {
                    match io.op {
                        IoOp::Read { .. } => self.revival.hold(io),
                        // Or it would keep its place in the disk's queue from the reads.
                        _ => {
                            self.node.handle_io(now, io.id, Err(io::ErrorKind::StorageFull.into()))
                        }
                    }
                }
            }
            while let Some(io) = self.revival.poll_read() {
                self.disk.push(now, io);
            }
            // What the disk finishes at once is answered in the same turn.
            if has_started {
                now = ballast_runtime::now();
            }
            if !self.collect(now) {
                break;
            }
        }
        self.transmit();
        self.disk.kick(now);
        self.reactor.stay_awake(self.disk.awake_until().filter(|_| self.node.is_awaited()));
        if self.node.map().epoch != epoch {
            self.keyring.follow(self.node.map()).map_err(io::Error::other)?;
        }
        Ok(())
    }

    fn transmit(&mut self) {
        if self.node.poll_reaches_outdated() {
            self.reach_file.iter_mut().for_each(ReachFile::clear);
        }
        while let Some(reach) = self.node.poll_reach() {
            if let Some(Err(error)) = self.reach_file.as_mut().map(|file| file.keep(reach)) {
                tracing::warn!(%error, "no more notes are kept of how far each group has come");
                self.reach_file = None;
            }
        }
        self.reactor.transmit(&mut self.node);
    }

    /// Hands the node what the disk has finished, and says whether there was any.
    fn collect(&mut self, now: Time) -> bool {
        let mut any = false;
        while let Some((id, result)) = self.disk.poll_completion(now) {
            self.node.handle_io(now, id, result);
            any = true;
        }
        // Before any acknowledgement of that can leave.
        self.marker_file.keep(self.node.marker());
        any
    }
}
