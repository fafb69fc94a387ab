//! No block is called lost while a disk holds its latest bytes.

use ballast_map::{ChunkKey, NodeId, Span};
use ballast_store::Want;

use super::disks::RecoveredStore;
use crate::world::Cluster;

impl Cluster {
    /// Whether any member has given up a block.
    pub fn has_lost_blocks(&self) -> bool {
        self.given_up().next().is_some()
    }

    /// A block that a member has given up, and a node whose disk has the bytes that the member lacks.
    pub fn wrongly_lost(&mut self) -> Option<(ChunkKey, u16, NodeId)> {
        let lost: Vec<_> = self.given_up().collect();
        let nodes: Vec<_> = self.map().nodes.keys().copied().filter(|_| !lost.is_empty()).collect();
        let recover = |node| Some((node, RecoveredStore::try_of(self, node).ok()?));
        let mut disks: Vec<_> = nodes.into_iter().filter_map(recover).collect();
        lost.into_iter().find_map(|(member, key, block)| {
            let span = Span::block(block);
            let (_, own) = disks.iter_mut().find(|(node, _)| *node == member)?;
            let wanted =
                Some(own.read(key, span, Want::Sums)).filter(|it| it.sums[0].has_bytes())?;
            disks.iter_mut().find_map(|(node, disk)| {
                (disk.read(key, span, Want::Verified) == wanted).then_some((key, block, *node))
            })
        })
    }

    fn given_up(&self) -> impl Iterator<Item = (NodeId, ChunkKey, u16)> {
        let nodes = self.nodes().filter_map(|id| Some((id, self.node(id)?)));
        nodes.flat_map(|(id, node)| node.lost_blocks().map(move |(key, block)| (id, key, block)))
    }
}
