//! The monitor daemon: runs a monitor on real links and a state directory, beside the admin API.

mod backups;
mod credential;
mod disk;
mod founded;
mod fronts;
mod revival;
mod spare_room;

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::mpsc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, bail, ensure};
use ballast_cast::Cast;
use ballast_map::{MonitorId, Time};
use ballast_monitor::admin::{self, Answer, Key, MonitorInfo, MonitorState, Request};
use ballast_monitor::{
    Config, Finished, Founding, Inventory, Job, Restored, Save, Sequencer, Stored, StoredError,
};
use ballast_runtime::trust::Role;
use ballast_runtime::{
    Keyring, Mailbox, MarkerFile, Reactor, ReactorConfig, Sender, StopSignal, now,
};
use ballast_wire::Machine;
use tokio::sync::oneshot;

use self::disk::StateFile;
use self::fronts::Fronts;
use super::load_keyring;
use crate::api;
use crate::config::{MonitorConfig, Monitors, founder_name};

/// How long a leader that was told to stop waits for another to take over.
const HAND_OVER_LIMIT: Duration = Duration::from_secs(1);

/// A turn that takes a quarter of the silence that leads to an election is worth a line in the log.
const LONG_TURN: Duration = Duration::from_millis(100);

const PRIORITY: i32 = -20;

pub use founded::Founded;

type Question = (Key, Request, oneshot::Sender<Answer>);

/// `path` is the file that `config` was read from.
pub fn run(config: &MonitorConfig, path: PathBuf) -> anyhow::Result<()> {
    // On a machine that it shares with hundreds of nodes, a fair share of the processor is too
    // little to keep a quorum. Only a privileged process is granted this.
    rustix::process::setpriority_process(None, PRIORITY).ok();
    if let Some(authority) = &config.authority {
        let renewed = crate::renewal::renewed_path(&config.credential);
        credential::sign_if_useless(&config.credential, &renewed, authority)?;
    }
    let keyring = load_keyring(&config.credential, Role::Monitor)?;
    let links = ReactorConfig {
        keyring: keyring.clone(),
        source: Some(config.listen.ip()),
        listen: Some(config.listen),
        lane: 0,
    };
    let (reactor, front_reactors) = Reactor::with_fronts(links, fronts::count())?;
    let marker_file = MarkerFile::open(&keyring.identity(), &config.state);
    // Opening does not move a monitor's state on, so the marker stays in case this start is cut short.
    let machine = Config { marker: marker_file.read(), ..machine_config(config, &keyring)? };
    let (monitor, file) =
        revival::persist(|| recover(config, machine.clone(), front_reactors.len()))
            .with_context(|| format!("cannot use the state in {}", config.state.display()))?;
    marker_file.keep(monitor.marker());
    keyring.follow_removals(monitor.removed_nodes());
    keyring.follow(monitor.map())?;
    let (done, saved) = reactor.mailbox();
    let (asker, questions) = reactor.mailbox();
    let (reloaded, configurations) = reactor.mailbox();
    crate::monitors_file::follow(path, config.monitors.clone(), move |it| _ = reloaded.send(it))?;
    let saves = file.spawn(done)?;
    let (done, finished) = reactor.mailbox();
    let jobs = spawn_worker(done)?;
    let backups = backups::Backups::new(&config.state, asker.clone());
    let ask = move |key, request| Box::pin(ask(asker.clone(), key, request)) as _;
    api::serve(config, keyring.clone(), Box::new(ask))?;
    let askers = HashMap::new();
    let fronts = Fronts::spawn(&monitor, &reactor, front_reactors)?;
    MonitorDaemon {
        unrecorded: Some(Founded::of(&keyring.identity(), &config.credential)),
        monitor,
        fronts,
        reactor,
        keyring,
        marker_file,
        saves,
        saved,
        jobs,
        finished,
        questions,
        configurations,
        askers,
        backups,
    }
    .serve()
}

/// Fills the empty state directory of a monitor that is not running from a backup.
pub fn restore(
    config: &MonitorConfig,
    backup: &[u8],
    inventories: &[Inventory],
    options: ballast_monitor::RestoreOptions,
) -> anyhow::Result<Restored> {
    let keyring = load_keyring(&config.credential, Role::Monitor)?;
    if let Some(stray) = inventories.iter().find(|it| it.cluster != keyring.identity().cluster) {
        bail!("{} belongs to another cluster", stray.boot.name);
    }
    let machine =
        Config { unix_ms_at_zero: unix_ms_at(now()), ..machine_config(config, &keyring)? };
    let restored = Stored::restore(backup, &machine, inventories, options);
    let restored = restored.context("cannot restore the backup")?;
    ensure!(
        config.monitors.len() == 1 || !restored.revoked.contains(&keyring.identity().serial),
        "{} has been revoked, so the restored monitors would form no quorum. If they still have their \
         renewed credentials, name this one's in BALLAST_RENEWED_CREDENTIAL, as its unit does. If not, \
         restore with only this monitor under [monitors], give it a credential from `ballast \
         credential issue monitor NAME`, and add the others afterwards",
        config.credential.display()
    );
    let Stored { promises, snapshot, .. } = restored.disk.clone();
    let dir = config.state.display();
    let (file, present) = StateFile::open(&config.state)
        .with_context(|| format!("cannot use {dir}; if anything is in it, move it away first"))?;
    ensure!(
        present.snapshot.is_empty(),
        "{dir} already holds a monitor's state; move it away first"
    );
    StateFile::give_to_owner_of(&config.state).context("cannot give the state to its monitor")?;
    file.write(&Save { promises, snapshot: Some(snapshot), entries: Vec::new() })?;
    Ok(restored)
}

fn machine_config(config: &MonitorConfig, keyring: &Keyring) -> anyhow::Result<Config> {
    let id = MonitorId(keyring.identity().number);
    if let Some(listed) = config.monitors.get(&id).filter(|_| !config.listen.ip().is_unspecified())
    {
        ensure!(
            *listed == config.listen,
            "`listen` is {}, but others would dial {listed}, which is number {id} under [monitors]. \
             Give both the same address, or behind NAT, listen on 0.0.0.0",
            config.listen
        );
    }
    let name = |other| if other == id { keyring.identity().name } else { founder_name(other) };
    let info = |(&id, &address): (&MonitorId, _)| (id, MonitorInfo { name: name(id), address });
    Ok(Config {
        id,
        monitors: config.monitors.iter().map(info).collect(),
        seed: rand::random(),
        marker: None,
        unix_ms_at_zero: unix_ms_at(Time(0)),
        founding: Founding {
            awaits_order: true,
            expected_nodes: config.founding_nodes.try_into()?,
            failure_domain: config.failure_domain.into(),
            ..Founding::default()
        },
    })
}

fn unix_ms_at(time: Time) -> u64 {
    let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    unix.saturating_sub(now() - time).as_millis().clamped::<u64>()
}

/// Damaged state is no worse than none: the monitor catches up before it votes in either case.
fn recover(
    config: &MonitorConfig,
    machine: Config,
    fronts: usize,
) -> anyhow::Result<(Sequencer, StateFile)> {
    StateFile::peek(&config.state).map_or(Ok(()), |stored| stored.check_format())?;
    match StateFile::open(&config.state) {
        Ok((file, stored)) => match Sequencer::new(machine.clone(), stored, fronts, now()) {
            Err(StoredError::Damaged) => {}
            outcome => return Ok((outcome?, file)),
        },
        Err(error) if disk::is_damage(&error) => {}
        Err(error) => return Err(error.into()),
    }
    tracing::error!("the state is damaged; starting empty, to catch up from the other monitors");
    StateFile::set_aside(&config.state)?;
    let (file, stored) = StateFile::open(&config.state)?;
    Ok((Sequencer::new(machine, stored, fronts, now())?, file))
}

/// Runs whatever is sent to the returned end, and gives each outcome to `done`.
fn spawn_worker(done: Sender<Finished>) -> std::io::Result<mpsc::SyncSender<Job>> {
    let (sender, jobs) = mpsc::sync_channel::<Job>(1);
    let run_all = move || jobs.iter().try_for_each(|job| done.send(job.run()).ok());
    std::thread::Builder::new().name("planner".into()).spawn(run_all)?;
    Ok(sender)
}

async fn ask(asker: Sender<Question>, key: Key, request: Request) -> Answer {
    let (reply, answer) = oneshot::channel();
    // A monitor that is stopping drops the question, and the client asks another.
    _ = asker.send((key, request, reply));
    answer.await.unwrap_or(Err(admin::Error::NoQuorum))
}

struct MonitorDaemon {
    monitor: Sequencer,
    fronts: Fronts,
    reactor: Reactor,
    keyring: Keyring,
    marker_file: MarkerFile,
    /// Until there is a leader, the founding could yet be lost in a crash.
    unrecorded: Option<Founded>,
    saves: mpsc::SyncSender<Save>,
    saved: Mailbox<Result<(), redb::Error>>,
    jobs: mpsc::SyncSender<Job>,
    finished: Mailbox<Finished>,
    questions: Mailbox<Question>,
    configurations: Mailbox<Monitors>,
    askers: HashMap<Key, oneshot::Sender<Answer>>,
    backups: backups::Backups,
}

impl MonitorDaemon {
    fn serve(mut self) -> anyhow::Result<()> {
        let stop = StopSignal::install(self.reactor.waker())?;
        while !stop.is_raised() {
            if let Err(error) = self.turn() {
                drop(self);
                return revival::start_again(error, &stop);
            }
        }
        let give_up_at = now() + HAND_OVER_LIMIT;
        while self.monitor.state() == MonitorState::Leader && now() < give_up_at {
            self.monitor.hand_over(now());
            self.turn()?;
        }
        tracing::info!("stopping");
        Ok(())
    }

    fn turn(&mut self) -> anyhow::Result<()> {
        let epoch = self.monitor.map().epoch;
        let now = self.reactor.wait(&mut self.monitor, Time::NEVER)?;
        let worked = self.reactor.working_time();
        self.monitor.handle_cpu_time(worked);
        self.monitor.handle_wall_clock(unix_ms_at(Time(0)));
        while let Some(outcome) = self.saved.take() {
            outcome.context("cannot write the monitor's state")?;
            self.monitor.handle_saved(now);
            self.marker_file.keep(self.monitor.marker());
        }
        self.fronts.take_in(now, &mut self.monitor);
        while let Some(finished) = self.finished.take() {
            self.monitor.handle_finished(now, finished);
        }
        while let Some((key, request, reply)) = self.questions.take() {
            self.askers.insert(key, reply);
            self.monitor.handle_admin(now, key, request);
        }
        while let Some(monitors) = self.configurations.take() {
            self.monitor.handle_configuration(monitors);
        }
        self.monitor.advance(now);
        if let Some(save) = self.monitor.poll_save(ballast_runtime::now()) {
            self.saves.send(save).context("the thread that writes the state has ended")?;
        }
        if let Some(job) = self.monitor.poll_job(now) {
            self.jobs.send(job).ok().context("the planner's thread has ended")?;
        }
        self.fronts.dispatch(&mut self.monitor);
        self.reactor.transmit(&mut self.monitor);
        if let Some(founded) = self.unrecorded.take_if(|_| self.monitor.knows_a_leader()) {
            founded.record();
        }
        while let Some((key, answer)) = self.monitor.poll_admin() {
            // An asker that has hung up needs no answer.
            if let Some(reply) = self.askers.remove(&key) {
                _ = reply.send(answer);
            }
        }
        self.keyring.follow_removals(self.monitor.removed_nodes());
        if self.monitor.map().epoch != epoch {
            let revocations = self.keyring.revocations();
            self.keyring.follow(self.monitor.map())?;
            if self.keyring.revocations() != revocations {
                self.fronts.wake();
            }
        }
        self.backups.advance(now, self.monitor.map())?;
        let took = ballast_runtime::now() - now;
        if took >= LONG_TURN {
            let working_ms = (self.reactor.working_time() - worked).as_millis();
            tracing::warn!(
                ms = took.as_millis(),
                working_ms,
                "a long turn has kept everyone waiting"
            );
        }
        Ok(())
    }
}
