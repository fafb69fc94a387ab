//! Which volumes and snapshots get an error for the blocks that nodes have given up.
//!
//! A node names a layer of a chunk. Every view with that layer reads it, and so do their clones, unless
//! they have written the block since. Only the primaries of their own chunks know that, so those are asked,
//! again and again. Until one has answered, the view is taken to have written nothing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use ballast_map::{CHUNK_SEGMENTS, ChunkKey, LayerSet, NodeId, SEGMENT_BLOCKS, Time, VolumeId};
use ballast_wire::control::{Heartbeat, ToNode};
use ballast_wire::layers::{Census, CensusAnswer, CensusTopic};

use super::World;
use super::progress::Progress;
use crate::admin::LostBlock;
use crate::state::State;

const MAX_LOST_BLOCKS: usize = Heartbeat::MAX_LOST_BLOCKS - 1;
/// In one review, so that a lost block of an image with many clones does not hold the planner up.
const MAX_VIEWS: usize = 4096;
const MAX_QUESTIONS: usize = 64;
const ASK_AGAIN: Duration = Duration::from_secs(1);
/// Far above those of the sequencer's own censuses.
const FIRST_TOKEN: u64 = 1 << 63;

/// A chunk, and the ranges of some of its layers.
type Layers = (ChunkKey, Vec<(u32, u32)>);

#[derive(Default)]
pub struct Lost {
    /// As of the last review.
    pub blocks: Vec<LostBlock>,
    /// The same as the nodes name them.
    pub reported: BTreeMap<ChunkKey, BTreeSet<u16>>,
    is_cut_short: bool,
    covers: BTreeMap<Layers, Cover>,
    questions: u64,
}

/// What is known of some layers that lie above a lost block.
struct Cover {
    layers: LayerSet,
    token: u64,
    asked: Option<Time>,
    is_needed: bool,
    written: [u64; CHUNK_SEGMENTS],
}

pub fn is_about_lost_blocks(answer: &CensusAnswer) -> bool {
    answer.token >= FIRST_TOKEN
}

impl Lost {
    pub fn warning(&self) -> Option<String> {
        let words = "more blocks may be lost than `status` can list. The rest are named as those are written anew";
        self.is_cut_short.then(|| words.into())
    }

    pub fn hear(&mut self, state: &State, from: NodeId, answer: CensusAnswer) {
        let asked = self.covers.iter_mut().find(|(_, cover)| cover.token == answer.token);
        let Some((_, cover)) = asked.filter(|((key, _), _)| is_member(state, from, *key)) else {
            return;
        };
        let found: BTreeMap<_, _> = answer.groups.into_iter().flat_map(|it| it.found).collect();
        for (segment, written) in (0..).zip(&mut cover.written) {
            *written = found.get(&segment).copied().unwrap_or(0);
        }
    }

    /// It goes by the word of members alone, since the last heartbeat of a node that is down never changes.
    pub fn review(&mut self, world: &mut World, progress: &Progress) {
        let (state, mut reported) = (world.state, BTreeMap::<_, BTreeSet<_>>::new());
        self.is_cut_short = false;
        for &node in state.nodes.keys() {
            let Some(Heartbeat { lost_blocks, .. }) = progress.heartbeat(state, node) else {
                continue;
            };
            for &(key, block) in lost_blocks.iter().filter(|it| is_member(state, node, it.0)) {
                self.is_cut_short |= lost_blocks.len() > MAX_LOST_BLOCKS;
                reported.entry(key).or_default().insert(block);
            }
        }
        self.reported.clone_from(&reported);
        let mut all = Vec::new();
        for (name, offsets) in self.readers(state, reported) {
            all.extend(offsets.into_iter().enumerate().map(|(rank, offset)| (rank, name, offset)));
        }
        // Each volume's first block comes before any volume's second.
        all.sort_unstable();
        self.is_cut_short |= all.len() > MAX_LOST_BLOCKS;
        let listed = all.into_iter().take(MAX_LOST_BLOCKS);
        self.blocks =
            listed.map(|(_, name, offset)| LostBlock { volume: name.into(), offset }).collect();
        self.blocks.sort_unstable();
        self.covers.retain(|_, cover| std::mem::take(&mut cover.is_needed));
        self.ask(world);
    }

    fn readers<'a>(
        &mut self,
        state: &'a State,
        reported: BTreeMap<ChunkKey, BTreeSet<u16>>,
    ) -> BTreeMap<&'a str, BTreeSet<u64>> {
        let mut queue: VecDeque<_> =
            reported.into_iter().map(|(key, it)| (key.volume, key, Vec::from_iter(it))).collect();
        let (mut readers, mut seen) = (BTreeMap::<_, BTreeSet<_>>::new(), 0);
        while let Some((volume, lost, blocks)) = queue.pop_front() {
            for (export, layers) in views(state, volume) {
                let above = match volume == lost.volume {
                    true if !layers.contains(lost.layer) => continue,
                    true => layers.without(&LayerSet::up_to(lost.layer)),
                    false => layers,
                };
                seen += 1;
                if seen > MAX_VIEWS || readers.len() > MAX_LOST_BLOCKS {
                    self.is_cut_short = true;
                    return readers;
                }
                let read = self.not_in(ChunkKey::new(volume, lost.index), above, &blocks);
                if read.is_empty() {
                    continue;
                }
                if let Some(export) = state.catalogue.get(export) {
                    let offsets = read.iter().map(|block| lost.offset_of(*block));
                    readers.entry(&*export.name).or_default().extend(offsets);
                }
                let room = (MAX_VIEWS + 1).saturating_sub(queue.len());
                let clones = clones(state, volume, export).take(room);
                queue.extend(clones.map(|clone| (clone, lost, read.clone())));
            }
        }
        readers
    }

    /// Those of `blocks` that these layers of the chunk are not known to have.
    fn not_in(&mut self, key: ChunkKey, layers: LayerSet, blocks: &[u16]) -> Vec<u16> {
        if layers.top().is_none() {
            return blocks.to_vec();
        }
        let cover = self.covers.entry((key, layers.ranges().to_vec())).or_insert_with(|| {
            self.questions += 1;
            let (token, written) = (FIRST_TOKEN + self.questions, Default::default());
            Cover { layers, token, asked: None, is_needed: true, written }
        });
        cover.is_needed = true;
        let is_unwritten = |block: &u16| {
            cover.written[usize::from(block / SEGMENT_BLOCKS)] >> (block % SEGMENT_BLOCKS) & 1 == 0
        };
        blocks.iter().copied().filter(is_unwritten).collect()
    }

    /// Those that have waited longest go first.
    fn ask(&mut self, world: &mut World) {
        let (now, map) = (world.now, &world.state.map);
        let mut due: Vec<_> = self.covers.iter_mut().collect();
        due.retain(|(_, cover)| cover.asked.is_none_or(|at| now - at >= ASK_AGAIN));
        due.sort_by_key(|(_, cover)| cover.asked);
        for (&(key, _), cover) in due.into_iter().take(MAX_QUESTIONS) {
            cover.asked = Some(now);
            let (id, token, volume) = (map.group_of(key), cover.token, key.volume);
            let topic = CensusTopic::Written { layers: cover.layers.clone(), index: key.index };
            let census = Census { token, epoch: map.epoch, volume, topic, groups: vec![id] };
            world.tell_node(map.groups[id.0 as usize].primary(), ToNode::Census(census));
        }
    }
}

fn is_member(state: &State, node: NodeId, key: ChunkKey) -> bool {
    state.map.group(state.map.group_of(key)).is_some_and(|group| group.acting.contains(&node))
}

/// The volume itself and its snapshots, deleted or not, each with its layers.
fn views(state: &State, volume: VolumeId) -> impl Iterator<Item = (VolumeId, LayerSet)> {
    let tree = state.forest.trees.get(&volume);
    let head = tree.map_or(Some(LayerSet::up_to(0)), |tree| tree.head.clone());
    let snapshots = tree.into_iter().flat_map(|tree| &tree.snapshots);
    let frozen = snapshots.map(|(id, snapshot)| (*id, snapshot.layers.clone()));
    head.map(|head| (volume, head)).into_iter().chain(frozen)
}

/// Those that still read through the snapshot.
fn clones(state: &State, volume: VolumeId, snapshot: VolumeId) -> impl Iterator<Item = VolumeId> {
    let snapshot = state.forest.trees.get(&volume).and_then(|tree| tree.snapshots.get(&snapshot));
    let all = snapshot.into_iter().flat_map(|it| &it.clones).copied();
    all.filter(|clone| state.forest.ancestors(*clone).next().is_some())
}
