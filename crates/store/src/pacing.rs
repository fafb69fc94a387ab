//! How hard to press the disk with writes that nobody waits for.
//!
//! The store has no clock. It keeps time by the journal: a checkpoint is spread over the whole
//! of the generation that follows it, so its writes come as evenly as the clients' do.
//! It takes more of the disk's queue only as it falls behind, which is how a slow disk with many
//! channels keeps up, while on a first-come-first-served one clients wait behind very little.

use ballast_cast::Cast;

/// The longest writes to extents, in blocks.
const MAX_DRAIN_BLOCKS: usize = 32;
pub const MAX_DIRECT_BLOCKS: usize = 64;
/// How many direct writes are given out at once. The caller paces those.
pub const DIRECT_DEPTH: usize = 8;

/// The cost of a frame of the image, which is mostly the time that the thread takes to encode it.
pub const IMAGE_FRAME_COST: usize = 32;

/// So many blocks that need no write are as much work as one that does.
const SETTLED_FOR_A_WRITE: usize = 64;

pub const MIN_DEPTH: usize = 2;
const MAX_DEPTH: usize = 256;

#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    /// The checkpoint's work, in blocks and pages, as estimated when it began.
    pub total: u64,
    pub done: u64,
    /// The journal's advance since the checkpoint's generation was closed, and a generation's.
    pub elapsed: u64,
    pub generation: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    Paced,
    /// Somebody asked for the checkpoint, so it goes on without traffic.
    Asked,
    /// Writes are waiting for room in the journal.
    Blocking,
}

/// How much a checkpoint may have in flight, in the units of [`cost`].
pub fn depth(progress: Progress, urgency: Urgency) -> usize {
    let Progress { total, done, elapsed, generation } = progress;
    let due = total * elapsed / generation;
    let lag = due.saturating_sub(done).max(elapsed.saturating_sub(generation));
    let behind = (lag * 32 / generation).min(MAX_DEPTH as u64).exact::<usize>();
    match urgency {
        Urgency::Paced if lag == 0 => 0,
        Urgency::Blocking => MAX_DEPTH,
        // The cube is for a sick disk, which must keep up in case a group needs it back.
        _ => MAX_DEPTH.min(MIN_DEPTH + behind + behind.pow(3) / 64),
    }
}

/// A drain's work. Blocks that are in their extents already, as repair's are, cost only the thread's time.
/// If they counted in full, a checkpoint would seem far behind with the others, and press the disk.
pub fn work(written: usize, settled: usize) -> u64 {
    (written + settled / SETTLED_FOR_A_WRITE) as u64
}

/// Four blocks take about as long to transfer as one operation takes to start.
pub fn cost(blocks: usize) -> usize {
    blocks.div_ceil(4)
}

/// The longest write that a checkpoint of this depth makes. A client may wait for the whole of it.
pub fn drain_blocks(depth: usize) -> usize {
    (depth * 4).min(MAX_DRAIN_BLOCKS)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(done: u64, elapsed: u64) -> Progress {
        Progress { total: 2000, done, elapsed, generation: 2000 }
    }

    #[test]
    fn a_checkpoint_that_is_on_time_rests_unless_asked() {
        assert_eq!(depth(at(100, 100), Urgency::Paced), 0);
        assert_eq!(depth(at(100, 100), Urgency::Asked), MIN_DEPTH);
        assert_eq!(depth(at(100, 101), Urgency::Paced), MIN_DEPTH);
    }

    #[test]
    fn depth_grows_with_lag() {
        let depths = [200, 500, 1000, 3000].map(|elapsed| depth(at(100, elapsed), Urgency::Paced));
        assert_eq!(depths, [3, 11, 58, MAX_DEPTH]);
    }

    #[test]
    fn an_underestimate_still_finishes() {
        assert!(depth(Progress { total: 0, ..at(5000, 2001) }, Urgency::Paced) > 0);
    }
}
