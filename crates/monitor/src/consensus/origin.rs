//! Which history a log belongs to.
//!
//! Raft compares logs by their terms and indices, which means nothing unless both began with the same
//! entry. A founding and a restore each begin a log afresh. So each draws an [`Origin`], which is on
//! every disk of that history and in every message, and monitors of different origins take nothing
//! from each other. An empty disk has no origin, and follows the latest that it hears of.

use std::time::Duration;

use ballast_map::{Epoch, MonitorId, Time};
use serde::{Deserialize, Serialize};

use super::Consensus;

/// An empty disk gives up on an origin that it has not heard of for this long.
const PATIENCE: Duration = Duration::from_secs(2);

/// The beginning of a history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Origin {
    /// The epoch that a restore leapt to, which is past all that went before. Zero for a founding.
    pub restored_at: Epoch,
    pub nonce: u64,
}

impl Consensus {
    /// That of this monitor's log, if it has one.
    pub(super) fn origin(&self) -> Option<Origin> {
        self.raft.store().promises.origin.filter(|_| self.last_entry() > (0, 0))
    }

    /// Whether to listen to a monitor of this origin.
    pub(super) fn admit(&mut self, now: Time, from: MonitorId, theirs: Option<Origin>) -> bool {
        let followed = self.raft.store().promises.origin;
        if theirs.is_some() && theirs == followed {
            self.origin_heard = now;
        }
        let Some(theirs) = theirs.filter(|theirs| Some(*theirs) != followed) else {
            self.strangers.remove(&from);
            return true;
        };
        match self.origin() {
            Some(own) => self.shun(now, from, own, theirs),
            None if Some(theirs) > followed || now - self.origin_heard >= PATIENCE => {
                self.origin_heard = now;
                self.raft.mut_store().promise(|promises| promises.origin = Some(theirs));
                if followed.is_some() {
                    self.begin_rejoining(now);
                }
                return true;
            }
            None => {}
        }
        false
    }

    /// The history that a restore has replaced must not go on, even if it still has a majority.
    fn shun(&mut self, now: Time, from: MonitorId, own: Origin, theirs: Origin) {
        if theirs.restored_at > own.restored_at && !self.is_superseded {
            tracing::error!(
                "monitor {from} has been restored from a backup since this monitor's state was \
                 written, so this one acts on nothing. Stop it, and move its state directory away. \
                 But if that restore was given up, and the cluster has run on from this state, keep \
                 it: move monitor {from}'s away instead, and restart both"
            );
            self.is_superseded = true;
            self.begin_rejoining(now);
        } else if self.strangers.insert(from) && !self.is_superseded {
            tracing::error!(
                "monitor {from} has the state of another founding or restore, and is ignored. \
                 Stop whichever monitor has the wrong state, and move its state directory away"
            );
        }
    }
}
