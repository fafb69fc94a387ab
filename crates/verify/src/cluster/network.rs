//! A network of the cluster's own, and cuts in it.

use std::fs::File;
use std::process::Command;

use rustix::thread::{UnshareFlags, unshare_unsafe};

use super::commands::output_of;
use super::{Cluster, Error, Result};

const CHAINS: &str = "add table ip cuts
    add chain ip cuts input { type filter hook input priority 0; }
    add chain ip cuts output { type filter hook output priority 0; }";
const BURST_PACKETS: u32 = 500;

/// Where a packet meets a rule. Most act on arrival, since a sender is told of a drop on the way out.
#[derive(Clone, Copy, Debug)]
pub enum Hook {
    /// As it arrives.
    Input,
    /// As it leaves.
    Output,
}

impl Cluster {
    /// Applies one of nftables' verdicts to what the senders send the receivers, until the links heal.
    pub fn filter(
        &self,
        senders: &[String],
        receivers: &[String],
        hook: Hook,
        verdict: &str,
    ) -> Result<()> {
        let chain = match hook {
            Hook::Input => "input",
            Hook::Output => "output",
        };
        let (from, to) = (self.hosts(senders)?.join(", "), self.hosts(receivers)?.join(", "));
        let packets =
            format!("ip saddr {{ {from} }} ip daddr {{ {to} }} meta l4proto {{ tcp, udp }}");
        self.network.require_private()?;
        nft(&format!("add rule ip cuts {chain} {packets} {verdict}"))
    }

    /// Runs any script of nftables in the cluster's network.
    pub fn firewall(&self, script: &str) -> Result<()> {
        self.network.require_private()?;
        output_of(Command::new("nft").arg(script)).map(drop)
    }

    /// Silently drops the packets that `from` sends to `to`. The other direction stays open.
    pub fn cut_one_way(&self, from: &str, to: &str) -> Result<()> {
        self.network.drop_packets(&[(self.process(from)?.host, self.process(to)?.host)], 100)
    }

    /// Silently drops everything between the two sides.
    pub fn cut(&self, side: &[impl AsRef<str>], other: &[impl AsRef<str>]) -> Result<()> {
        self.lose(side, other, 100)
    }

    /// Drops a share of the packets between the two sides, in each direction.
    pub fn lose(
        &self,
        side: &[impl AsRef<str>],
        other: &[impl AsRef<str>],
        percent: u8,
    ) -> Result<()> {
        let mut pairs = Vec::new();
        for one in side {
            for two in other {
                let (a, b) = (self.process(one.as_ref())?.host, self.process(two.as_ref())?.host);
                pairs.extend([(a.clone(), b.clone()), (b, a)]);
            }
        }
        self.network.drop_packets(&pairs, percent)
    }

    /// Drops a share of the packets that the senders send to the receivers.
    pub fn lose_one_way(
        &self,
        senders: &[String],
        receivers: &[String],
        percent: u8,
    ) -> Result<()> {
        let mut pairs = Vec::new();
        for from in senders {
            for to in receivers.iter().filter(|to| *to != from) {
                pairs.push((self.process(from)?.host, self.process(to)?.host));
            }
        }
        self.network.drop_packets(&pairs, percent)
    }

    /// Drops what the other daemons send to a process beyond so many packets a second.
    pub fn police(&self, name: &str, packets: u32) -> Result<()> {
        self.network.require_private()?;
        let to = format!("ip saddr != 127.0.0.1 ip daddr {}", self.process(name)?.host);
        let over = format!("limit rate over {packets}/second burst {BURST_PACKETS} packets");
        nft(&format!("add rule ip cuts input {to} {over} drop"))
    }

    /// The name of every process.
    pub fn everyone(&self) -> Vec<String> {
        self.processes().into_iter().map(|process| process.name).collect()
    }

    /// Every process but this one.
    pub fn others(&self, name: &str) -> Vec<String> {
        self.everyone().into_iter().filter(|other| other != name).collect()
    }

    /// Cuts a process off from all the others. NBD clients still reach an isolated gateway.
    pub fn isolate(&self, name: &str) -> Result<()> {
        self.cut(&[name], &self.others(name))
    }

    /// Ends every cut.
    pub fn heal_links(&self) -> Result<()> {
        self.network.heal()
    }
}

pub enum Network {
    /// Wherever a running cluster was found.
    Borrowed,
    Private,
    /// The machine's own loopback, held by one cluster at a time.
    Shared {
        _turn: File,
    },
}

impl Network {
    pub fn enter() -> Result<Self> {
        if move_to_new_namespace() {
            output_of(Command::new("ip").args(["link", "set", "lo", "up"]))?;
            return Ok(Self::Private);
        }
        let user = rustix::process::getuid().as_raw();
        let turn = File::create(std::env::temp_dir().join(format!("ballast-ports-{user}.lock")))?;
        turn.lock()?;
        Ok(Self::Shared { _turn: turn })
    }

    fn is_private(&self) -> bool {
        matches!(self, Self::Private)
    }

    /// The machine's own network is never tampered with.
    pub fn require_private(&self) -> Result<()> {
        if self.is_private() { Ok(()) } else { Err(Error::Unprivileged) }
    }

    /// All the rules take effect at one instant.
    pub fn drop_packets(&self, pairs: &[(String, String)], percent: u8) -> Result<()> {
        self.require_private()?;
        let pairs: Vec<_> = pairs.iter().map(|(from, to)| format!("{from} . {to}")).collect();
        let pairs = pairs.join(", ");
        let share = match percent {
            100.. => String::new(),
            _ => format!("numgen random mod 100 < {percent}"),
        };
        nft(&format!("add rule ip cuts input ip saddr . ip daddr {{ {pairs} }} {share} drop"))
    }

    pub fn heal(&self) -> Result<()> {
        if self.is_private() { nft("flush table ip cuts") } else { Ok(()) }
    }
}

/// Whether clusters get networks of their own here.
pub fn has_namespaces() -> bool {
    std::thread::spawn(move_to_new_namespace).join().unwrap_or(false)
}

fn move_to_new_namespace() -> bool {
    // SAFETY: only unsharing the descriptor table can invalidate another thread's descriptors.
    unsafe { unshare_unsafe(UnshareFlags::NEWNET) }.is_ok()
}

fn nft(script: &str) -> Result<()> {
    output_of(Command::new("nft").arg(format!("{CHAINS}\n{script}"))).map(drop)
}
