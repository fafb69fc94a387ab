//! What is said about the map.

use std::net::SocketAddr;
use std::sync::Arc;

use ballast_map::{Change, Delta, Epoch, GroupId, MonitorId};
use serde::{Deserialize, Serialize};

use crate::{Packed, Reach, Signature, Steps};

/// How the map is asked for, and how it travels.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum MapMessage {
    /// To a monitor. The leader answers with [`MapMessage::Leading`] and what follows `have`, and from
    /// then on sends unasked what concerns the subscriber. Another monitor redirects.
    Subscribe {
        /// The epoch of the subscriber's map.
        have: Epoch,
        /// The leader has said that it sent more than that. Only then does it send anything twice:
        /// a subscriber that is merely slow would drown in copies.
        lost: bool,
        /// The latest that the subscriber has, which stops monitors that have forgotten making it.
        seen: Arc<Signature>,
    },
    /// From anybody.
    Steps(Steps),
    /// From a monitor, to a subscriber that is too far behind for steps.
    Whole(Packed),
    /// The sender leads the monitors.
    Leading {
        /// Its Raft term, which tells it from a leader that has been deposed.
        term: u64,
        /// As far as the leader has sent the map to this subscriber.
        epoch: Epoch,
    },
    /// From a monitor that does not lead, in answer to anything meant for the leader. It sends another
    /// when there is a new leader, which may be itself.
    Redirect {
        /// With its address, as it may have been added since the map that the asker holds.
        leader: Option<(MonitorId, SocketAddr)>,
    },
    /// To a monitor that does not lead. It keeps a link open, over which that monitor can say at once
    /// if it is elected.
    Standby,
    /// To a node or a lane, which answers with the next steps if it has them.
    Behind {
        /// The epoch of the asker's map.
        have: Epoch,
    },
    /// As [`MapMessage::Behind`], to a node, which answers again if the group soon begins an interval.
    Watch {
        /// The epoch of the asker's map.
        have: Epoch,
        /// Its primary keeps the asker waiting.
        group: GroupId,
    },
    /// From a leader whose link is full, to a subscriber that needs a whole map. From format 10 on.
    Referral {
        /// It is sent [`MapMessage::Referred`].
        follower: MonitorId,
        /// To be passed on.
        reach: Reach,
    },
    /// To a follower, which answers with [`MapMessage::Whole`]. If it does not, the leader will.
    Referred {
        /// The history of the map must have passed through this.
        reach: Reach,
    },
}

/// What a message has changed in the map.
#[derive(Clone, Debug, PartialEq)]
pub enum MapNews {
    /// Anything may have: a whole map came, or the groups were founded or split.
    Everything,
    /// Only what this names. It has the changes of one step or more, in order.
    Delta(Delta),
}

impl MapNews {
    /// The groups that a delta changed, or nothing if all may have.
    pub fn groups(&self) -> Option<impl Iterator<Item = GroupId>> {
        let Self::Delta(delta) = self else { return None };
        Some(delta.changes.iter().filter_map(|change| match change {
            Change::Group(id, _) => Some(*id),
            _ => None,
        }))
    }
}
