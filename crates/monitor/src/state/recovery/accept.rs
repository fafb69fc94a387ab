//! The record of an order to accept old copies of lost blocks. The leader has it carried out.

use ballast_cast::Cast;
use ballast_map::{BLOCK_SIZE, CHUNK_SIZE, ChunkKey, LayerSet, SEGMENT_SIZE, Span, VolumeId};

use crate::admin::{ByteRange, Error, EventKind};
use crate::state::State;

impl State {
    /// The chunk and the blocks that such an order is about.
    pub fn blocks_in(&self, name: &str, range: ByteRange) -> Result<(ChunkKey, Span), Error> {
        let ((id, volume), ByteRange { offset, length }) = (self.catalogue.find(name)?, range);
        let block = BLOCK_SIZE as u64;
        if length == 0 || !offset.is_multiple_of(block) || !length.is_multiple_of(block) {
            return Err(Error::Invalid(
                "the offset and the length must be whole blocks of 4 KiB".into(),
            ));
        }
        if length > SEGMENT_SIZE - offset % SEGMENT_SIZE {
            return Err(Error::Invalid("one order may not cross a multiple of 256 KiB".into()));
        }
        if offset >= volume.size {
            return Err(Error::Invalid(format!("{name} has only {} bytes", volume.size)));
        }
        let span =
            Span { first: (offset % CHUNK_SIZE / block).exact(), count: (length / block).exact() };
        Ok((ChunkKey::at(id, offset), span))
    }

    /// For a clone: its own layers, and then those that it reads of each ancestor.
    pub fn levels_of_clone(&self, volume: VolumeId) -> Vec<(VolumeId, LayerSet)> {
        let (trees, mut ancestors) = (&self.forest.trees, self.forest.ancestors(volume).peekable());
        if ancestors.peek().is_none() {
            return Vec::new();
        }
        let frozen =
            ancestors.map(|it| (it.volume, &trees[&it.volume].snapshots[&it.snapshot].layers));
        let all = trees[&volume].head.iter().map(|head| (volume, head)).chain(frozen);
        all.map(|(volume, layers)| (volume, layers.clone())).collect()
    }

    pub(crate) fn record_acceptance(&mut self, name: &str, range: ByteRange) -> Result<(), Error> {
        self.blocks_in(name, range)?;
        self.doubt_backups_near(self.catalogue.find(name)?.0);
        let ByteRange { offset, length } = range;
        let detail =
            format!("accept old copies of any lost blocks in {length} bytes at offset {offset}");
        self.record(EventKind::Ordered, name.into(), detail);
        Ok(())
    }
}
