//! Keeps a host from using up a command's retries while its group is stalled.
//!
//! When a command times out, Linux reconnects and sends it again. Without the kernel's multipath it
//! does so five times, and then fails it. But the time that it spends in reconnecting is not counted.
//! So a host that has given up on a command gets a new controller only once the volume answers there.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use ballast_nvme::{Connect, Status};
use rustc_hash::FxHashMap;
use socket2::Socket;
use tokio::time::sleep;

use super::super::lanes::Claim;
use super::super::stream::{FarEnd, far_end};
use super::controllers::{Names, names};

/// A command that has waited so long when its queue closes is taken to have timed out.
pub const MIN_WAIT: Duration = Duration::from_secs(2);
/// Linux waits a minute for a controller. It counts its attempts too, so each should be long.
const HOLD_LIMIT: Duration = Duration::from_secs(45);
const HANG_UP_POLL: Duration = Duration::from_millis(100);
/// A host that has not tried to connect for so long has gone.
const KEEP: Duration = Duration::from_secs(600);

/// Where each host was waiting when it lost its last controller.
#[derive(Default)]
pub struct Stalls(Mutex<FxHashMap<Names, Stall>>);

struct Stall {
    /// The oldest command's, by the number of its queue.
    ranges: BTreeMap<u16, Range<u64>>,
    heard: Instant,
}

impl Stalls {
    /// The I/O queue has closed, with no answer to a command for `range`.
    pub fn note(&self, connect: &Connect, range: Range<u64>) {
        let (mut all, heard) = (self.all(), Instant::now());
        all.retain(|_, stall| stall.heard.elapsed() < KEEP);
        let stall = all.entry(names(connect)).or_insert(Stall { ranges: BTreeMap::new(), heard });
        stall.ranges.insert(connect.queue, range);
    }

    /// Succeeds once the host at `socket` would be answered where it last waited in vain.
    pub async fn wait_out(
        &self,
        connect: &Connect,
        claim: &Claim,
        socket: &Socket,
    ) -> Result<(), Status> {
        let ranges = self.all().get_mut(&names(connect)).map(|stall| {
            stall.heard = Instant::now();
            stall.ranges.clone()
        });
        let Some(ranges) = ranges else { return Ok(()) };
        // A read or a write is shorter than a chunk, so its two ends cover its groups.
        let ends =
            ranges.into_values().flat_map(|range| [range.start, range.end.saturating_sub(1)]);
        let answered = async {
            for offset in ends {
                claim.touch(offset).await;
            }
        };
        tokio::select! {
            () = answered => drop(self.all().remove(&names(connect))),
            () = sleep(HOLD_LIMIT) => return Err(Status::Busy),
            () = hung_up(socket) => return Err(Status::Busy),
        }
        Ok(())
    }

    fn all(&self) -> MutexGuard<'_, FxHashMap<Names, Stall>> {
        self.0.lock().expect("nothing panics while it is locked")
    }
}

async fn hung_up(socket: &Socket) {
    while far_end(socket) == FarEnd::Open {
        sleep(HANG_UP_POLL).await;
    }
}
