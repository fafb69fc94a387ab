//! Samples the groups' states from the leading monitor's metrics.
//!
//! A member may be dropped for only tens of milliseconds. The samples come about as often, and at
//! random times, so that their mean is right whatever rhythm the drops have.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use serde::Serialize;

use super::incident::Ending;
use crate::bench::Control;
use crate::cluster::{Cluster, Process};

const MAX_GAP: Duration = Duration::from_millis(50);
/// After this long another monitor is tried.
const TIMEOUT: Duration = Duration::from_millis(250);

/// The cluster at one moment.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Poll {
    /// From the start of the run.
    pub at_s: f64,
    /// The shares of all groups that are clean, on fewer than three copies, and on one.
    pub clean: f64,
    pub degraded: f64,
    pub one_copy: f64,
    pub bytes_copied: f64,
    /// How many nodes are in each state.
    pub sidelined: f64,
    pub down: f64,
}

/// The polls so far, in order.
#[derive(Default)]
pub struct Watch(Mutex<Vec<Poll>>);

impl Watch {
    /// Polls until `over` is set.
    pub fn run(&self, cluster: &Cluster, control: &Control, over: &AtomicBool) {
        let monitors = cluster.processes().into_iter().filter(|it| it.role == "monitor");
        let addresses: Vec<_> =
            monitors.filter_map(|it| address_of(it.field("metrics")?)).collect();
        for address in addresses.iter().cycle().take_while(|_| !over.load(Relaxed)) {
            while !over.load(Relaxed) {
                thread::sleep(MAX_GAP.mul_f64(rand::random()));
                let page = fetch(address).unwrap_or_default();
                let Some(poll) = Poll::read(&page, control.elapsed()) else { break };
                self.0.lock().expect("not poisoned").push(poll);
            }
        }
    }

    /// Whether `ending` has come, after a time since `onset` at which it had not.
    pub fn has_reached(&self, ending: Ending, onset: Duration) -> bool {
        let polls = self.0.lock().expect("not poisoned");
        let polls @ [first, .., last] = since(&polls, onset) else { return false };
        ending.is_reached(last)
            && !polls.iter().all(|poll| ending.is_reached(poll))
            && (ending == Ending::Clean || last.bytes_copied > first.bytes_copied)
    }

    /// Every poll.
    pub fn finish(self) -> Vec<Poll> {
        self.0.into_inner().expect("not poisoned")
    }
}

/// The polls after `time`, and the last one before it.
pub fn since(polls: &[Poll], time: Duration) -> &[Poll] {
    &polls[polls.partition_point(|poll| poll.at_s < time.as_secs_f64()).saturating_sub(1)..]
}

/// The polls from the last one before data was copied after `onset`.
pub fn copying(polls: &[Poll], onset: Duration) -> &[Poll] {
    let polls = since(polls, onset);
    let idle = polls.iter().take_while(|it| it.bytes_copied <= polls[0].bytes_copied).count();
    &polls[idle.saturating_sub(1)..]
}

impl Poll {
    /// Only the leader's page describes the cluster.
    fn read(page: &str, at: Duration) -> Option<Self> {
        let value = |name: &str| value(page, name);
        let count = |family: &str, state: &str| value(&format!("{family}{{state=\"{state}\"}}"));
        let share = |state| Some(count("groups", state)? / count("groups", "all")?);
        Some(Self {
            at_s: at.as_secs_f64(),
            clean: share("clean")?,
            degraded: share("degraded")?,
            one_copy: share("one_copy")?,
            bytes_copied: value("copied_bytes_total")?,
            sidelined: count("nodes", "sidelined")?,
            down: count("nodes", "down")?,
        })
    }

    /// Whether every group is.
    pub fn is_clean(&self) -> bool {
        self.clean >= 1.0
    }
}

/// How many requests the gateways have sent again so far.
pub fn retries(cluster: &Cluster) -> Option<f64> {
    let gateways = cluster.processes().into_iter().filter(|it| it.role == "gateway");
    let page = |gateway: Process| fetch(&address_of(gateway.field("metrics")?)?).ok();
    gateways.map(|gateway| value(&page(gateway)?, "gateway_retries_total")).sum()
}

fn value(page: &str, name: &str) -> Option<f64> {
    let after = |line| str::strip_prefix(line, "ballast_")?.strip_prefix(name);
    page.lines().find_map(|line| after(line)?.strip_prefix(' ')?.parse().ok())
}

fn address_of(url: &str) -> Option<SocketAddr> {
    url.strip_prefix("http://")?.split('/').next()?.parse().ok()
}

fn fetch(address: &SocketAddr) -> io::Result<String> {
    let mut stream = TcpStream::connect_timeout(address, TIMEOUT)?;
    stream.set_read_timeout(Some(TIMEOUT))?;
    stream.write_all(b"GET /metrics HTTP/1.1\r\nHost: ballast\r\nConnection: close\r\n\r\n")?;
    let mut page = String::new();
    stream.read_to_string(&mut page)?;
    Ok(page)
}
