//! No block is called lost while a disk holds its latest bytes.

use ballast_map::{ChunkKey, NodeId, Span};
use ballast_store::Want;
use ballast_wire::Checksum;

use super::copies;
use super::disks::RecoveredStore;
use crate::world::Cluster;

impl Cluster {
    /// Whether any member has given up a block.
    pub fn has_lost_blocks(&self) -> bool {
        self.given_up().next().is_some()
    }

    /// A block that a member has given up, and a node whose disk has the bytes that the member lacks.
    /// Where no member has the block's checksum, any bytes that verify count.
    pub fn wrongly_lost(&mut self) -> Option<(ChunkKey, u16, NodeId)> {
        let lost: Vec<_> = self.given_up().collect();
        let nodes: Vec<_> = self.map().nodes.keys().copied().filter(|_| !lost.is_empty()).collect();
        let recover = |node| Some((node, RecoveredStore::try_of(self, node).ok()?));
        let mut disks: Vec<_> = nodes.into_iter().filter_map(recover).collect();
        lost.into_iter().find_map(|(member, key, block)| {
            let span = Span::block(block);
            let wanted =
                [member].into_iter().chain(copies::members(self, key)).find_map(|member| {
                    let (_, disk) = disks.iter_mut().find(|(node, _)| *node == member)?;
                    Some(disk.read(key, span, Want::Sums).sums[0])
                        .filter(|it| *it != Checksum::DAMAGED)
                });
            disks.iter_mut().find_map(|(node, disk)| {
                let found = disk.read(key, span, Want::Verified).sums[0];
                let is_wanted = found.has_bytes() && wanted.is_none_or(|it| it == found);
                is_wanted.then_some((key, block, *node))
            })
        })
    }

    fn given_up(&self) -> impl Iterator<Item = (NodeId, ChunkKey, u16)> {
        let nodes = self.nodes().filter_map(|id| Some((id, self.node(id)?)));
        nodes.flat_map(|(id, node)| node.lost_blocks().map(move |(key, block)| (id, key, block)))
    }
}
