//! What nodes and gateways say of the nodes and groups that keep them waiting.

use std::time::Duration;

use ballast_map::{Epoch, GroupId, Incarnation, NodeId};
use serde::{Deserialize, Serialize};

/// A node or gateway cannot get an answer from a node. Repeated while that lasts.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Complaint {
    /// The node that does not answer.
    pub node: NodeId,
    /// Its life, as the complainer's map has it.
    pub incarnation: Incarnation,
    /// What has gone wrong.
    pub trouble: Trouble,
}

/// A group has made no progress for seconds, and waits for this node. That is no accusation: the
/// fault may lie with whoever says so, or with nobody.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stall {
    /// The group.
    pub group: GroupId,
    /// The interval that this is true of.
    pub interval: Epoch,
    /// A member or a learner. A primary may name itself.
    pub node: NodeId,
}

impl Stall {
    /// How long a wait must last to be reported.
    pub const AFTER: Duration = Duration::from_secs(2);
    /// How often it is reported from then on.
    pub const REPEAT: Duration = Duration::from_millis(500);
    /// How long a wait for a node on leave must last to be [complained of](Trouble::HoldsUp).
    pub const ON_LEAVE: Duration = Duration::from_millis(300);
    /// The leader reads no more of one message.
    pub const MAX_IN_REPORT: usize = 1024;
}

/// A gateway's request that has not been answered.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Wait {
    /// Its group, and the node that has its latest try.
    pub stall: Stall,
    /// Since its first try.
    pub lasted: Duration,
    /// Only the primary can answer it.
    pub is_write: bool,
    /// Nothing at all has come from the node for seconds, not even the answer to a ping.
    pub is_silent: bool,
}

/// What a [`Complaint`] is of.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Trouble {
    /// The link broke or was refused.
    Disconnected,
    /// Nothing at all has come from it for this long, not even the answer to a ping.
    Silent(Duration),
    /// It has no room for an entry of this group.
    Full(GroupId),
    /// It was complained of as silent, and has been heard from after all, after this long.
    Over(Duration),
    /// It is on leave, and this group has stood still for want of it.
    HoldsUp(GroupId),
}
