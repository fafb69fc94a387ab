//! The command line, as a script would use it.

use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::{Cluster, Error, POLL, Result};

/// The part of `ballast status --json` that checks rely on.
#[derive(Clone, Debug, Deserialize)]
pub struct Status {
    /// The map's epoch.
    pub epoch: u64,
    /// How many groups are in each state.
    pub groups: Groups,
    /// How much repair has copied in all.
    pub bytes_copied: u64,
    /// Every monitor.
    pub monitors: Vec<Member>,
    /// Every node.
    pub nodes: Vec<Member>,
    /// How much of the nodes' disks holds data.
    #[serde(default)]
    pub used_bytes: u64,
    /// The nodes from which groups with only old or blank copies could go on.
    #[serde(default)]
    pub salvageable: Vec<String>,
}

/// How many groups are in each state.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Groups {
    /// All of them.
    pub total: u64,
    /// Those with three acting members, all at home.
    pub clean: u64,
    /// Those with fewer than three live members.
    pub degraded: u64,
    /// Those with only one.
    pub one_copy: u64,
    /// Those that take no writes.
    pub stalled: u64,
    /// Those for which data is being copied.
    pub moving: u64,
}

/// A monitor or a node.
#[derive(Clone, Debug, Deserialize)]
pub struct Member {
    /// Its name.
    pub name: String,
    /// Its state, in the command line's word.
    pub state: String,
    /// How often it has been sidelined.
    #[serde(default)]
    pub times_sidelined: u64,
    /// Its copies were rebuilt elsewhere while it was sidelined, so only an operator can take it back.
    #[serde(default)]
    pub replaced: bool,
    /// How often it has been left out for a moment.
    #[serde(default)]
    pub times_lagging: u64,
    /// How many groups have their home on this node.
    #[serde(default)]
    pub homes: u64,
    /// How much of its disk holds data.
    #[serde(default)]
    pub used_bytes: u64,
}

/// What a scrub found, counted in copies of blocks.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Scrub {
    /// How many were verified.
    pub checked: u64,
    /// How many of those were damaged or stale.
    pub corrupt: u64,
    /// How many of those were mended.
    pub repaired: u64,
}

/// Where a byte of a volume is kept.
#[derive(Deserialize)]
pub struct Location {
    /// Its group's number.
    pub group: u64,
    /// The nodes on which that belongs.
    pub home: Vec<String>,
    /// The nodes that serve it, primary first.
    pub acting: Vec<String>,
}

impl Status {
    /// Whether every group is whole, and takes writes.
    pub fn is_clean(&self) -> bool {
        self.groups.clean == self.groups.total && self.groups.stalled == 0
    }

    /// Whether the monitor or node of this name is in this state.
    pub fn is(&self, name: &str, state: &str) -> bool {
        self.monitors.iter().chain(&self.nodes).any(|m| m.name == name && m.state == state)
    }

    /// The name of the monitor that leads.
    pub fn leader(&self) -> Option<&str> {
        self.monitors.iter().find(|m| m.state == "leader").map(|m| m.name.as_str())
    }

    /// Every monitor and node is in service, and every group is clean.
    pub fn is_healthy(&self) -> bool {
        self.is_clean()
            && self.nodes.iter().all(|node| node.state == "up")
            && self.monitors.iter().all(|m| m.state == "leader" || m.state == "follower")
    }
}

impl Cluster {
    /// `ballast --cluster DIR` and then `line`, split at white space.
    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(&self.options.program);
        command.arg("--cluster").arg(&self.dir).args(line.split_whitespace());
        command
    }

    /// Runs a command that must succeed, and returns what it printed.
    pub fn run(&self, line: &str) -> Result<String> {
        output_of(&mut self.command(line))
    }

    /// Runs a command with `--json`.
    pub fn json<T: DeserializeOwned>(&self, line: &str) -> Result<T> {
        Ok(serde_json::from_str(&output_of(self.command(line).arg("--json"))?)?)
    }

    /// Returns the volume's URI on the first gateway.
    pub fn create_volume(&self, name: &str, size: u64) -> Result<String> {
        self.run(&format!("volume create {name} --size {size}"))?;
        Ok(self.uri(0, name))
    }

    /// Runs `ballast status`.
    pub fn status(&self) -> Result<Status> {
        self.json("status")
    }

    /// Runs a scrub to its end.
    pub fn scrub(&self) -> Result<Scrub> {
        self.json("scrub --wait")
    }

    /// The same for one that may leave damage. Also says whether the command succeeded.
    pub fn try_scrub(&self) -> Result<(Scrub, bool)> {
        let output = self.command("scrub --wait --json").output()?;
        Ok((serde_json::from_slice(&output.stdout)?, output.status.success()))
    }

    /// Runs `ballast volume locate`.
    pub fn locate(&self, volume: &str, offset: u64) -> Result<Location> {
        self.json(&format!("volume locate {volume} {offset}"))
    }

    /// The acting set that holds a byte, primary first.
    pub fn acting(&self, volume: &str, offset: u64) -> Result<Vec<String>> {
        Ok(self.locate(volume, offset)?.acting)
    }

    /// Polls `status`, through any spell without a quorum, until `ready` accepts it.
    pub fn wait_until(
        &self,
        what: &str,
        limit: Duration,
        mut ready: impl FnMut(&Status) -> bool,
    ) -> Result<Status> {
        let deadline = Instant::now() + limit;
        loop {
            match self.status() {
                Ok(status) if ready(&status) => return Ok(status),
                last if Instant::now() > deadline => {
                    return Err(Error::Timeout { what: what.into(), last: format!("{last:?}") });
                }
                _ => thread::sleep(POLL),
            }
        }
    }

    /// As [`Self::wait_until`], for one who has ended the faults, and so readmits each node that
    /// waits for an operator's word. A node on probation is left to return by itself.
    pub fn tend_until(
        &self,
        what: &str,
        limit: Duration,
        mut ready: impl FnMut(&Status) -> bool,
    ) -> Result<Status> {
        self.wait_until(what, limit, |status| {
            for node in status.nodes.iter().filter(|node| node.replaced) {
                // If this fails, the next status asks for it again.
                self.run(&format!("node readmit {}", node.name)).ok();
            }
            ready(status)
        })
    }

    /// Waits for at most `limit` until the status [is healthy](Status::is_healthy).
    pub fn wait_healthy(&self, limit: Duration) -> Result<Status> {
        self.wait_until("a healthy cluster", limit, Status::is_healthy)
    }
}

/// Runs any program to its end. It must succeed.
pub fn output_of(command: &mut Command) -> Result<String> {
    let output = command.stdin(Stdio::null()).output();
    let stderr = match output {
        Ok(output) if output.status.success() => {
            return Ok(String::from_utf8_lossy(&output.stdout).into_owned());
        }
        Ok(output) => String::from_utf8_lossy(&output.stderr).trim().to_owned(),
        Err(error) => error.to_string(),
    };
    Err(Error::Command { command: format!("{command:?}").replace('"', ""), stderr })
}
