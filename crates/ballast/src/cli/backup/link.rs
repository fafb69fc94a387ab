//! A few NBD connections to one volume, which many threads share, at a rate that can be limited.

use std::sync::{Condvar, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use ballast_backup::{Sink, Source};
use ballast_cast::Cast;
use ballast_daemon::gateway::export_description;
use ballast_daemon::units::parse_size;
use ballast_map::VolumeId;
use ballast_verify::nbd::{Command, Connection, export_uri};

use crate::backup::pump;
use crate::cli::snapshot::Gateway;
use crate::route::Route;

/// Each has up to 1 MiB under way. More would only stand in tenants' way.
const MAX_CONNECTIONS: usize = 8;
/// While a group cannot serve, its requests wait. A job that nobody watches must end some time.
const PATIENCE: Duration = Duration::from_secs(600);
const POISON: &str = "a panic ends the process";

#[derive(clap::Args)]
pub struct Transfer {
    /// The most bytes to read from the cluster, or write to it, in a second
    #[arg(long, value_name = "SIZE", value_parser = parse_rate)]
    bandwidth: Option<u64>,
    #[command(flatten)]
    pub gateway: Gateway,
}

fn parse_rate(text: &str) -> anyhow::Result<u64> {
    Some(parse_size(text)?).filter(|rate| *rate > 0).context("it must be above zero")
}

pub struct Link<'a> {
    uri: String,
    /// What the gateway must say of the volume.
    description: String,
    size: u64,
    transfer: &'a Transfer,
    /// When the bytes so far will have been paid for.
    paid_until: Mutex<Option<Instant>>,
    pool: Mutex<Pool>,
    has_changed: Condvar,
}

#[derive(Default)]
struct Pool {
    idle: Vec<Connection<usize>>,
    lent: usize,
    failure: Option<String>,
}

impl<'a> Link<'a> {
    /// Opens the `export`, which must be the cluster's volume with this number and size.
    pub fn open(
        route: Route,
        export: &str,
        (id, size): (u64, u64),
        transfer: &'a Transfer,
    ) -> anyhow::Result<Self> {
        let (uri, description) =
            (export_uri(route.gateway, export), export_description(route.cluster, VolumeId(id)));
        let (paid_until, pool, has_changed) = Default::default();
        let link = Self { uri, description, size, transfer, paid_until, pool, has_changed };
        link.with_connection(|_| Ok(())).map(|()| link)
    }

    fn connect(&self) -> anyhow::Result<Connection<usize>> {
        let connection = Connection::open(&self.uri)?;
        ensure!(
            (connection.description(), connection.size()) == (Some(&self.description), self.size),
            "it is not this cluster's volume: pass --gateway with one of this cluster's gateways"
        );
        Ok(connection)
    }

    /// A connection that fails is not used again, and then none is opened in its place.
    fn with_connection(
        &self,
        work: impl FnOnce(&mut Connection<usize>) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let is_busy = |pool: &mut Pool| pool.lent == MAX_CONNECTIONS;
        let mut pool =
            self.has_changed.wait_while(self.pool.lock().expect(POISON), is_busy).expect(POISON);
        if let Some(failure) = &pool.failure {
            self.has_changed.notify_one();
            bail!("{failure}");
        }
        pool.lent += 1;
        let idle = pool.idle.pop();
        drop(pool);
        let outcome =
            idle.map_or_else(|| self.connect(), Ok).and_then(|mut it| work(&mut it).map(|()| it));
        let mut pool = self.pool.lock().expect(POISON);
        pool.lent -= 1;
        self.has_changed.notify_one();
        match outcome.with_context(|| format!("cannot use {}", self.uri)) {
            Ok(connection) => pool.idle.push(connection),
            Err(error) => bail!("{}", pool.failure.get_or_insert(format!("{error:#}"))),
        }
        Ok(())
    }

    fn pay_for(&self, bytes: usize) {
        let Some(rate) = self.transfer.bandwidth else { return };
        let (now, mut paid_until) = (Instant::now(), self.paid_until.lock().expect(POISON));
        let due = paid_until.unwrap_or(now).max(now)
            + Duration::from_secs_f64(bytes as f64 / rate as f64);
        *paid_until = Some(due);
        drop(paid_until);
        thread::sleep(due - now);
    }
}

fn finish(
    connection: &mut Connection<usize>,
    mut handle: impl FnMut(usize, &[u8]),
) -> anyhow::Result<()> {
    let deadline = Instant::now() + PATIENCE;
    while connection.in_flight() > 0 {
        ensure!(
            Instant::now() < deadline,
            "a request has waited for ten minutes; see `ballast status`"
        );
        pump(connection, &mut handle)?;
    }
    Ok(())
}

impl Source for Link<'_> {
    fn size(&self) -> u64 {
        self.size
    }

    fn read(&self, buffers: &mut [(u64, &mut [u8])]) -> anyhow::Result<()> {
        self.pay_for(buffers.iter().map(|(_, buffer)| buffer.len()).sum());
        self.with_connection(|connection| {
            for (tag, (offset, buffer)) in buffers.iter().enumerate() {
                connection.submit(Command::Read, *offset, buffer.len().exact(), tag);
            }
            finish(connection, |tag, data| buffers[tag].1.copy_from_slice(data))
        })
    }
}

impl Sink for Link<'_> {
    fn write(&self, runs: &[(u64, &[u8])]) -> anyhow::Result<()> {
        self.pay_for(runs.iter().map(|(_, data)| data.len()).sum());
        self.with_connection(|connection| {
            for (offset, data) in runs {
                connection
                    .submit(Command::Write, *offset, data.len().exact(), 0)
                    .copy_from_slice(data);
            }
            finish(connection, |_, _| {})
        })
    }
}
