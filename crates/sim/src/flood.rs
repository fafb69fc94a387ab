//! What floods cost quiet tenants, and what the quiet tenants cost the floods.

use std::fmt;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::BLOCK_SIZE;

use crate::check::Intent;
use crate::load::{Flood, Load, Profile, Samples};
use crate::repair::{DISK_BYTES, Hardware};
use crate::world::{Cluster, Spec, gateway, millis, seconds};

/// How long floods run before they are measured.
const WARM_UP: Duration = millis(500);

/// What each flooding volume does, at a depth of 32.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Kind {
    /// Of 4 KiB, anywhere.
    SmallWrites,
    /// Reads of 4 KiB, anywhere.
    SmallReads,
    /// Of 64 KiB, anywhere.
    MediumWrites,
    /// Of 1 MiB, in order.
    LargeWrites,
    /// Reads of 1 MiB, in order.
    LargeReads,
    /// Of all but one block of a chunk.
    Trims,
}

/// Nine nodes, sixteen quiet volumes, and some that flood from a gateway of their own.
#[derive(Clone, Copy, Debug)]
pub struct Trial {
    /// What the floods do.
    pub kind: Kind,
    /// How many volumes flood.
    pub floods: usize,
    /// What the nodes' disks are like.
    pub hardware: Hardware,
    /// Of the quiet volumes together.
    pub requests_per_second: f64,
    /// How long each part is measured for.
    pub length: Duration,
    /// Decides every chance in the run.
    pub seed: u64,
}

/// What a [`Trial`] found.
pub struct Outcome {
    /// The quiet volumes' p99 with no flood.
    pub healthy: Duration,
    /// Their p99 during the floods, against that.
    pub during: f64,
    /// The floods' requests a second, with no quiet tenants and with them.
    pub alone: f64,
    /// The floods' requests a second beside the quiet tenants.
    pub among_others: f64,
    /// What the least served flood got among others, against the best served.
    pub evenness: f64,
    blocks: u64,
}

impl Kind {
    /// One volume's flood of this kind.
    pub fn flood(self) -> Flood {
        let (intent, blocks, chunks, blocks_per_chunk) = match self {
            Self::SmallWrites => (Intent::Write, 1, 64, 256),
            Self::SmallReads => (Intent::Read, 1, 64, 64),
            Self::MediumWrites => (Intent::Write, 16, 64, 256),
            Self::LargeWrites => (Intent::Write, 256, 24, 1024),
            Self::LargeReads => (Intent::Read, 256, 12, 1024),
            Self::Trims => (Intent::Zero, 1023, 64, 1024),
        };
        Flood { intent, blocks, depth: 32, sequential: blocks == 256, chunks, blocks_per_chunk }
    }
}

impl Trial {
    /// Plays the quiet tenants alone, then with the floods, and then the floods alone.
    pub fn run(self) -> Outcome {
        let (mut cluster, mut load) = self.prepare();
        let quiet = load.profile.volumes;
        load.run(&mut cluster, seconds(1));
        let healthy = load.run(&mut cluster, self.length * 2).quantile(0.99);

        load.start_floods(&mut cluster);
        load.run(&mut cluster, WARM_UP);
        let together = load.run(&mut cluster, self.length);
        let during = together.filter(|it| it.volume < quiet).quantile(0.99);
        let rate = |samples: &Samples, volume| {
            samples.0.iter().filter(|it| it.volume == volume).count() as f64
                / self.length.as_secs_f64()
        };
        let rates = |samples: &Samples| -> Vec<f64> {
            (quiet..quiet + self.floods).map(|volume| rate(samples, volume)).collect()
        };
        let shares = rates(&together);

        load.profile.requests_per_second = 1e-3;
        load.run(&mut cluster, WARM_UP * 3);
        let alone = rates(&load.run(&mut cluster, self.length / 2)).iter().sum::<f64>() * 2.0;
        load.drain(&mut cluster);
        Outcome {
            healthy,
            during: during.div_duration_f64(healthy),
            alone,
            among_others: shares.iter().sum(),
            evenness: shares.iter().copied().fold(f64::MAX, f64::min)
                / shares.iter().copied().fold(0.0, f64::max),
            blocks: self.kind.flood().blocks,
        }
    }

    /// The cluster, with the floods attached and not started.
    pub fn prepare(self) -> (Cluster, Load) {
        let Self { kind, floods, hardware, requests_per_second, seed, .. } = self;
        let store = ballast_store::Config::for_disk(DISK_BYTES);
        let shape = Spec { nodes: 9, gateways: 2, max_copies_per_node: 180, ..Spec::default() };
        let mut cluster = Cluster::serving(Spec { seed, disk_bytes: DISK_BYTES, store, ..shape });
        let profile = Profile { requests_per_second, blocks_per_chunk: 16, ..Profile::default() };
        let mut load = Load::attach(&mut cluster, profile);
        load.prefill(&mut cluster);
        for _ in 0..floods {
            load.add_flood(&mut cluster, gateway(1), kind.flood());
        }
        cluster.run_for(seconds(2));
        for node in cluster.nodes().collect::<Vec<_>>() {
            hardware.install(&mut cluster, node);
        }
        (cluster, load)
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { healthy, during, alone, among_others, evenness, blocks } = self;
        let mib =
            among_others * ((*blocks).exact::<usize>() * BLOCK_SIZE) as f64 / f64::from(1 << 20);
        write!(f, "quiet p99 {healthy:.2?} at first, {during:.2}x during; ")?;
        write!(f, "floods {among_others:.0}/s = {mib:.0} MiB/s, ")?;
        write!(f, "{:.0}% of {alone:.0}/s alone; ", 100.0 * among_others / alone)?;
        write!(f, "least share {evenness:.2} of most")
    }
}
