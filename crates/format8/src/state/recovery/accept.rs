//! The record of an order to accept old copies of lost blocks. The leader has it carried out.

use ballast_cast::Cast;

use crate::admin::{ByteRange, Error, EventKind};
use crate::map::{BLOCK_SIZE, CHUNK_SIZE, ChunkKey, SEGMENT_SIZE, Span};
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

    pub(crate) fn record_acceptance(&mut self, name: &str, range: ByteRange) -> Result<(), Error> {
        self.blocks_in(name, range)?;
        let ByteRange { offset, length } = range;
        let detail =
            format!("accept old copies of any lost blocks in {length} bytes at offset {offset}");
        self.record(EventKind::Ordered, name.into(), detail);
        Ok(())
    }
}
