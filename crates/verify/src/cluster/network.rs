//! A network of the cluster's own, and cuts in it.

use std::fs::File;
use std::process::Command;

use rustix::thread::{UnshareFlags, unshare_unsafe};

use super::commands::output_of;
use super::{Error, Result};

/// Packets are dropped as they arrive: a sender would be told of a drop on the way out.
const CHAIN: &str =
    "add table ip cuts; add chain ip cuts input { type filter hook input priority 0; };";

pub enum Network {
    Private,
    /// The machine's own loopback, held by one cluster at a time.
    Shared {
        _turn: File,
    },
}

impl Network {
    pub fn enter() -> Result<Self> {
        // SAFETY: only unsharing the descriptor table can invalidate another thread's descriptors.
        if unsafe { unshare_unsafe(UnshareFlags::NEWNET) }.is_ok() {
            output_of(Command::new("ip").args(["link", "set", "lo", "up"]))?;
            return Ok(Self::Private);
        }
        let user = rustix::process::getuid().as_raw();
        let turn = File::create(std::env::temp_dir().join(format!("ballast-ports-{user}.lock")))?;
        turn.lock()?;
        Ok(Self::Shared { _turn: turn })
    }

    pub fn is_private(&self) -> bool {
        matches!(self, Self::Private)
    }

    /// All the rules take effect at one instant.
    pub fn drop_packets(&self, pairs: &[(String, String)], percent: u8) -> Result<()> {
        if !self.is_private() {
            return Err(Error::Unprivileged);
        }
        let pairs: Vec<_> = pairs.iter().map(|(from, to)| format!("{from} . {to}")).collect();
        let pairs = pairs.join(", ");
        let share = match percent {
            100.. => String::new(),
            _ => format!("numgen random mod 100 < {percent}"),
        };
        nft(&format!("add rule ip cuts input ip saddr . ip daddr {{ {pairs} }} {share} drop"))
    }

    pub fn heal(&self) -> Result<()> {
        if self.is_private() { nft("flush chain ip cuts input") } else { Ok(()) }
    }
}

fn nft(script: &str) -> Result<()> {
    output_of(Command::new("nft").arg(format!("{CHAIN} {script}"))).map(drop)
}
