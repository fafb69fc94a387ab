//! Work for the disk: starting it, handing it out, and taking each completion to the part that asked.

use ballast_map::{ChunkKey, Span};
use ballast_wire::Blocks;
use bytes::Bytes;

use crate::device::{Io, IoClass, IoId, IoResult};
use crate::journal::Outside;
use crate::ops::Purpose;
use crate::read::Request;
use crate::scrub::Scrub;
use crate::{OpenError, ReadId, Scrubbed, Store, Want};

impl Store {
    /// Starts a read of applied data. Each block comes back as it stands now, or marked damaged if
    /// it cannot be verified.
    pub fn read(&mut self, id: ReadId, key: ChunkKey, span: Span, want: Want) {
        self.reads.begin(Request { id, key, span, want, class: IoClass::Read }, &mut self.core);
    }

    /// [`Store::read`] for repair and scrub: its operations are [`IoClass::Background`].
    pub fn read_background(&mut self, id: ReadId, key: ChunkKey, span: Span, want: Want) {
        let class = IoClass::Background;
        self.reads.begin(Request { id, key, span, want, class }, &mut self.core);
    }

    /// Takes the next read that has finished.
    pub fn poll_read(&mut self) -> Option<(ReadId, Blocks)> {
        self.reads.poll()
    }

    /// Verifies the roots and the image on the disk, and rewrites whatever is damaged.
    pub fn scrub_metadata(&mut self) {
        self.scrub = Some(Scrub::new(&self.checkpoints, self.scrub.as_ref()));
        self.is_stirred = true;
    }

    /// What a finished [`Store::scrub_metadata`] found.
    pub fn poll_scrub(&mut self) -> Option<Scrubbed> {
        let found = self.scrub.as_ref()?.result(self.is_faulty)?;
        self.scrub = None;
        Some(found)
    }

    /// Writes everything so far to its place. Checkpoints otherwise advance only as the journal
    /// does, so call this when writes have ceased. It costs nothing if nothing has changed.
    pub fn checkpoint(&mut self) {
        self.is_stirred = true;
        self.checkpoints.ask_through(self.changed, &self.core);
        if self.core.sums.has_flawed() && !self.checkpoints.is_asked(&self.core) {
            self.checkpoints.ask(&self.core);
        }
    }

    /// Says how many operations the disk serves side by side. Records wait for no more appends than that.
    pub fn set_channels(&mut self, channels: usize) {
        self.core.journal.set_channels(channels);
    }

    /// Call until it returns nothing, after a batch of changes: they are journalled together.
    pub fn poll_io(&mut self) -> Option<Io> {
        if self.is_stirred && !self.core.ops.has_ready() {
            self.pump();
            self.is_stirred = self.core.ops.has_ready();
        }
        self.core.ops.poll()
    }

    /// Takes the result of an operation that the store gave out.
    pub fn handle_io(&mut self, id: IoId, result: IoResult) {
        let purpose = self.core.ops.complete(id);
        self.is_stirred = true;
        let bytes = match result {
            _ if matches!(purpose, Purpose::Discard) => return self.handle_discarded(result.err()),
            Ok(bytes) => bytes,
            Err(_) if purpose.is_read() => {
                self.core.ops.stats.read_errors += 1;
                Bytes::new()
            }
            Err(error) => {
                self.lacks_space |= error.kind() == std::io::ErrorKind::StorageFull;
                return self.fail(&error);
            }
        };
        let core = &mut self.core;
        match purpose {
            Purpose::ReadData(read, piece) => self.reads.handle_data(read, piece, bytes, core),
            Purpose::ReadPage(read, offset) => self.reads.handle_page(read, offset, &bytes, core),
            Purpose::ReadLabel(_) | Purpose::WatchLabel => self.handle_label(purpose, &bytes),
            // What the disk says of its writes can no longer be believed.
            _ if self.is_faulty => {}
            Purpose::Journal(position) => self.handle_journalled(position),
            Purpose::Voucher => core.journal.handle_vouched(),
            Purpose::Place(ticket) => self.placing.handle_written(ticket, core),
            Purpose::Direct(first) => self.direct.handle_written(first, core),
            Purpose::Reclaim(thinned) => self.handle_thinned_page(thinned, &bytes),
            Purpose::Scrub => {
                self.scrub.as_mut().expect("it is reading").handle_read(&bytes, &self.checkpoints);
            }
            _ => self.checkpoints.handle_io(purpose, &bytes, core),
        }
    }

    /// The journal goes first: it is what clients wait for.
    fn pump(&mut self) {
        if self.is_faulty {
            return;
        }
        let Self { core, checkpoints, reads, placing, direct, scrub, .. } = self;
        let patch = direct.oldest().map(|patch| patch.ticket);
        let outside = Outside { patch, entry: placing.oldest() };
        if !checkpoints.is_restamping() {
            core.journal.pump(outside, &mut core.ops);
        }
        placing.pump(core);
        direct.pump(core, reads, checkpoints.draining());
        let mut outcome = checkpoints.pump(core, reads, direct);
        if let Some(scrub) = scrub.as_mut().filter(|_| outcome.is_ok()) {
            scrub.pump(core, checkpoints);
            outcome = checkpoints.pump(core, reads, direct);
        }
        // The checkpoint may have made room, or closed a batch.
        if !checkpoints.is_restamping() {
            core.journal.pump(outside, &mut core.ops);
        }
        if outcome.is_err() || core.journal.is_jammed() {
            self.fail(&OpenError::Overflow);
        }
    }

    fn handle_journalled(&mut self, position: u64) {
        self.core.journal.handle_written(position);
        let durable = self.durable();
        while let Some((_, incarnation)) =
            self.next_incarnations.pop_front_if(|(at, _)| *at <= durable)
        {
            (self.incarnation, self.was_damaged) = (incarnation, false);
        }
    }

    pub(crate) fn fail(&mut self, error: &dyn std::error::Error) {
        if !std::mem::replace(&mut self.is_faulty, true) {
            tracing::error!(%error, "the disk is faulty, and nothing more will be written to it");
        }
    }
}
