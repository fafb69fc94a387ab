//! The reads that the store is carrying out, and who waits for each.

use std::sync::Arc;

use ballast_map::{ChunkKey, Epoch, GroupId, Span};
use ballast_store::{ReadId, Store, Suppliers, Want};
use ballast_wire::layers::Absent;
use ballast_wire::layers::Stack;
use ballast_wire::{Blocks, Position};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::receipt::Receipt;
use crate::repairs::SourceRead;

/// Who is waiting for a read of the store.
pub(crate) enum Reader {
    Gateway {
        receipt: Receipt,
        key: ChunkKey,
        interval: Epoch,
        /// For a layered read: where its stack has nothing.
        absent: Option<Absent>,
    },
    /// The primary, to make a partial block whole.
    Merge { token: u64 },
    /// The same, through a stack of layers.
    StackMerge { token: u64 },
    /// A layered read, of which this is one layer.
    Layer { token: u64, place: usize, key: ChunkKey, is_background: bool },
    /// The primary, to move a segment down a layer. A move that tenants have paid for is part of their load.
    Reclaim { token: u64, is_paid: bool },
    /// The primary, to say where a chunk has changed.
    Census { token: u64, index: u32 },
    /// The primary, on an operator's order to accept old copies.
    Accept { token: u64 },
    /// A flattened clone that has lost the block, in this chunk.
    Original { lost: ChunkKey },
    /// The primary, to compare a lost block's checksum with that of an original, at this version of its chunk.
    OriginalsProof { key: ChunkKey, version: Position, original: Box<Blocks> },
    /// One of our own repairs.
    Repair { token: u64 },
    /// Another node's repair.
    Peer(SourceRead),
}

impl Reader {
    /// Whether no tenant is waiting for it.
    pub fn is_background(&self) -> bool {
        match self {
            Self::Gateway { .. } | Self::Merge { .. } | Self::StackMerge { .. } => false,
            Self::Layer { is_background, .. } => *is_background,
            Self::Reclaim { is_paid, .. } => !is_paid,
            Self::Accept { .. }
            | Self::Original { .. }
            | Self::OriginalsProof { .. }
            | Self::Census { .. }
            | Self::Repair { .. }
            | Self::Peer(_) => true,
        }
    }
}

#[derive(Default)]
pub(crate) struct StoreReads(FxHashMap<ReadId, (GroupId, Reader)>);

impl StoreReads {
    pub fn insert(&mut self, id: ReadId, group: GroupId, reader: Reader) {
        assert!(self.0.insert(id, (group, reader)).is_none(), "no read's id is used twice");
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn poll(&mut self, store: &mut Store) -> Option<(GroupId, Reader, Blocks)> {
        let (id, blocks) = store.poll_read()?;
        let (group, reader) = self.0.remove(&id).expect("each read finishes once");
        Some((group, reader, blocks))
    }
}

/// Highest first.
pub(crate) type Numbers = SmallVec<[u32; 4]>;

/// The layered reads that are under way, by token.
#[derive(Default)]
pub(crate) struct LayeredReads(pub FxHashMap<u64, UnderWay>);

impl LayeredReads {
    /// Forgets a read whose group has gone, and returns who was waiting for it.
    pub fn abandon(&mut self, token: u64) -> Option<Reader> {
        Some(self.0.remove(&token)?.read.reader)
    }
}

/// What is wanted of a chunk, and by whom.
pub(crate) struct LayeredRead {
    pub group: GroupId,
    pub reader: Reader,
    pub key: ChunkKey,
    pub stack: Arc<Stack>,
    pub span: Span,
    pub want: Want,
}

pub(crate) struct UnderWay {
    pub read: LayeredRead,
    pub step: Step,
    /// What has come from each of the layers that this step reads, highest first.
    pub found: SmallVec<[Option<Blocks>; 1]>,
}

/// What the layers that have been searched so far have shown.
pub(crate) struct Search {
    pub sums: Blocks,
    /// For each block: the highest layer that has it.
    pub chosen: Vec<Option<u32>>,
}

pub(crate) enum Step {
    /// Every layer that may have a block is read for what is wanted.
    Only,
    /// These are read for their checksums.
    Choosing(Suppliers, Box<Search>),
    /// Those that were chosen are read for their bytes. For each block: which of them is to supply it.
    Fetching(Vec<Option<usize>>),
}
