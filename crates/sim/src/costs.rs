//! What a small request costs a healthy cluster, counted and not timed.
//!
//! The clock is simulated, so timers take the same share however slowly the count runs. The daemons'
//! sockets and disk queues are no part of it.

use std::fmt;

use crate::load::{Load, Profile};
use crate::meter::{self, Bill};
use crate::world::{Cluster, DiskModel, Spec, micros, millis};

const NODES: u32 = 9;
/// That of the target fleet.
const RATE_OF_A_NODE: f64 = 1333.0;

/// What some requests have cost.
pub struct Costs {
    /// How many were answered.
    pub requests: usize,
    /// All the nodes' part.
    pub nodes: Bill,
    /// The gateway's.
    pub gateways: Bill,
}

impl Costs {
    /// Of skewed requests for one block, of which this share are writes. Every answer is checked.
    pub fn count(write_share: f64) -> Self {
        // Each real daemon has a pool of its own.
        ballast_wire::buffer::set_pool_limit(usize::MAX);
        let mut cluster = Cluster::serving(Spec {
            datagrams: Some(8972),
            sector_size: 512,
            disk: DiskModel::around(micros(30)),
            ..Spec::as_shipped(NODES, 1 << 30)
        });
        let profile = Profile {
            chunks_per_volume: 16,
            blocks_per_chunk: 32,
            requests_per_second: RATE_OF_A_NODE * f64::from(NODES),
            write_share,
            ..Profile::default()
        };
        let mut load = Load::attach(&mut cluster, profile);
        load.prefill(&mut cluster);
        cluster.run_for(millis(1000));
        load.run(&mut cluster, millis(300));
        let (samples, [nodes, gateways]) = meter::measure(|| load.run(&mut cluster, millis(500)));
        load.drain(&mut cluster);
        cluster.history.check();
        Self { requests: samples.0.len(), nodes, gateways }
    }

    /// One request's share of a count.
    pub fn each(&self, count: u64) -> f64 {
        count as f64 / self.requests as f64
    }
}

impl fmt::Display for Costs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} requests, and for each:", self.requests)?;
        for (role, bill) in [("nodes", self.nodes), ("gateways", self.gateways)] {
            let [allocations, turns, timers] =
                [bill.allocations, bill.turns, bill.timer_turns].map(|count| self.each(count));
            write!(f, "\n{role}: {allocations:.2} allocations, ")?;
            write!(f, "{turns:.2} turns, of which {timers:.2} only for a timer")?;
        }
        Ok(())
    }
}
