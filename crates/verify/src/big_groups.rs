//! Groups that hold as much as those of a real cluster, so that a repair takes more than a moment.
//!
//! A big group is made by filling only those chunks of a thin volume that belong to it.

use anyhow::{Context, anyhow, ensure};
use ballast_cast::Cast;
use ballast_history::Stamp;

use crate::bench::CHUNK;
use crate::cluster::Cluster;
use crate::nbd::{Command, Connection};
use crate::pattern::{Content, Pattern};

const COLD: &str = "cold";
const CONNECTIONS: usize = 4;

/// The chunks of one volume that have been filled, for each big group.
#[derive(Default)]
pub struct BigGroups(Vec<Vec<u64>>);

/// The group of a chunk. Stored data depends on this, so it does not change.
fn group_of(volume: u64, chunk: u64, groups: u64) -> u64 {
    let mut x = volume.rotate_left(32) ^ chunk;
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    (x ^ (x >> 31)) % groups
}

impl BigGroups {
    /// Adds so many bytes to each of these groups.
    pub fn fill(cluster: &Cluster, groups: &[u64], bytes: u64) -> anyhow::Result<Self> {
        let (total, chunks) = (cluster.status()?.groups.total, bytes.div_ceil(CHUNK));
        cluster.create_volume(COLD, 4 * (chunks + 16) * total * CHUNK)?;
        let seen = (0..4).map(|chunk| Ok(cluster.locate(COLD, chunk * CHUNK)?.group));
        let seen = seen.collect::<anyhow::Result<Vec<_>>>()?;
        let fits = |number: &u64| (0..4).map(|it| group_of(*number, it, total)).eq(seen.clone());
        let number = (0..100_000).find(fits).context("chunks are not placed as expected")?;
        let chunks_of = |group: &u64| {
            let own = (0..).filter(|it| group_of(number, *it, total) == *group);
            own.take(chunks.exact::<usize>()).collect()
        };
        let big = Self(groups.iter().map(chunks_of).collect());
        big.sweep(cluster, Command::Write).map(|()| big)
    }

    /// Reads and checks every chunk.
    pub fn read_back(&self, cluster: &Cluster) -> anyhow::Result<()> {
        self.sweep(cluster, Command::Read)
    }

    /// How many chunks have been filled in all.
    pub fn chunks(&self) -> usize {
        self.0.iter().map(Vec::len).sum()
    }

    /// The nodes on which each big group belongs.
    pub fn homes(&self, cluster: &Cluster) -> anyhow::Result<Vec<Vec<String>>> {
        self.0.iter().map(|chunks| Ok(cluster.locate(COLD, chunks[0] * CHUNK)?.home)).collect()
    }

    fn sweep(&self, cluster: &Cluster, command: Command) -> anyhow::Result<()> {
        let (uri, chunks) = (cluster.uri(cluster.gateways().len() - 1, COLD), self.0.concat());
        let sweep = |share: &&[u64]| {
            let mut link = Connection::open(&uri)?;
            let (pattern, mut data) = (Pattern::of(COLD), vec![0; CHUNK.exact::<usize>()]);
            for offset in share.iter().map(|chunk| chunk * CHUNK) {
                if command == Command::Write {
                    pattern.fill(offset, Stamp(1), &mut data);
                } else {
                    data.fill(0);
                }
                link.exchange(command, offset, &mut data)?
                    .map_err(|number| anyhow!("error {number} for {command:?} at {offset}"))?;
                let is_right =
                    pattern.identify(offset, &data).all(|it| it == Content::Intact(Stamp(1)));
                ensure!(is_right, "WRONG ANSWER: the chunk at {offset} of {COLD} has changed");
            }
            Ok(())
        };
        let shares = Vec::from_iter(chunks.chunks(chunks.len() / CONNECTIONS + 1));
        crate::in_parallel(&shares, CONNECTIONS, sweep).into_iter().collect()
    }
}
