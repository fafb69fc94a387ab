//! Faults of the links between switches, which only datagrams meet. Their chances have a stream of their own.

use std::hash::BuildHasher;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use ballast_map::{Peer, Time};
use rustc_hash::FxBuildHasher;

use super::Dice;
use super::spec::peer_at;

/// What a [`Flaw`] does.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Harm {
    /// Each direction of a flow is hashed to one of some links, of which one is bad.
    BadLink {
        /// How many there are.
        links: u64,
        /// The share of its packets that the bad one loses.
        loss: f64,
    },
    /// Each packet takes up to so much longer, and so they overtake each other.
    Reorders(Duration),
    /// Longer packets vanish.
    Narrow(usize),
}

/// One fault.
#[derive(Clone, Debug)]
pub struct Flaw {
    /// When it is in force.
    pub during: Range<Time>,
    /// It meets only what this process sends and is sent, if one is named.
    pub at: Option<Peer>,
    /// What it does.
    pub harm: Harm,
}

/// All of them.
#[derive(Default)]
pub struct Fabric {
    /// Each with the salt of its hash, and its chances.
    flaws: Vec<(Flaw, u64, Dice)>,
    /// How many datagrams they have lost or delayed.
    pub harmed: u64,
}

impl Fabric {
    /// Adds a fault, whose chances the `dice` decide.
    pub fn add(&mut self, flaw: Flaw, mut dice: Dice) {
        self.flaws.push((flaw, dice.any(), dice));
    }

    /// How much longer a datagram takes, unless it is lost.
    pub(super) fn pass(
        &mut self,
        now: Time,
        ends: [SocketAddr; 2],
        len: usize,
    ) -> Option<Duration> {
        let mut delay = Some(Duration::ZERO);
        for (Flaw { during, at, harm }, salt, dice) in &mut self.flaws {
            if !during.contains(&now) || at.is_some_and(|at| !ends.map(peer_at).contains(&at)) {
                continue;
            }
            delay = match *harm {
                Harm::BadLink { links, loss } => {
                    let link = Dice::new(*salt ^ FxBuildHasher.hash_one(ends)).among(1..=links);
                    delay.filter(|_| link != 1 || !dice.chance(loss))
                }
                Harm::Reorders(most) => delay.map(|delay| delay + dice.up_to(most)),
                Harm::Narrow(longest) => delay.filter(|_| len <= longest),
            };
        }
        self.harmed += u64::from(delay != Some(Duration::ZERO));
        delay
    }
}
