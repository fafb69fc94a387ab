//! The command line, as a script would use it.

use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::{Cluster, Error, POLL, Result};

#[derive(Clone, Debug, Deserialize)]
pub struct Status {
    pub epoch: u64,
    pub groups: Groups,
    pub bytes_copied: u64,
    pub monitors: Vec<Member>,
    pub nodes: Vec<Member>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Groups {
    pub total: u64,
    pub clean: u64,
    pub degraded: u64,
    pub one_copy: u64,
    pub stalled: u64,
    pub moving: u64,
}

/// A monitor or a node.
#[derive(Clone, Debug, Deserialize)]
pub struct Member {
    pub name: String,
    pub state: String,
    #[serde(default)]
    pub times_sidelined: u64,
    #[serde(default)]
    pub times_lagging: u64,
    /// How many groups have their home on this node.
    #[serde(default)]
    pub homes: u64,
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Scrub {
    pub checked: u64,
    pub corrupt: u64,
    pub repaired: u64,
}

#[derive(Deserialize)]
struct Location {
    acting: Vec<String>,
}

impl Status {
    pub fn is_clean(&self) -> bool {
        self.groups.clean == self.groups.total && self.groups.stalled == 0
    }

    /// Whether the monitor or node of this name is in this state.
    pub fn is(&self, name: &str, state: &str) -> bool {
        self.monitors.iter().chain(&self.nodes).any(|m| m.name == name && m.state == state)
    }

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

    pub fn status(&self) -> Result<Status> {
        self.json("status")
    }

    pub fn scrub(&self) -> Result<Scrub> {
        self.json("scrub --wait")
    }

    /// The acting set that holds a byte, primary first.
    pub fn acting(&self, volume: &str, offset: u64) -> Result<Vec<String>> {
        Ok(self.json::<Location>(&format!("volume locate {volume} {offset}"))?.acting)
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
