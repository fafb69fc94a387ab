//! The record of verdicts and orders, and how to search it.

use serde::{Deserialize, Serialize};

/// Something that happened to the cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    /// Rises by one with each event. Old ones are forgotten.
    pub number: u64,
    /// Milliseconds since 1970, by the leading monitor's clock.
    pub unix_ms: u64,
    /// What sort of thing happened.
    pub kind: EventKind,
    /// The name of the volume, node, gateway or monitor that it is about, if any.
    pub subject: String,
    /// What happened and why, in plain words.
    pub detail: String,
    /// The name in the credential of whoever ordered it, if anybody did.
    #[serde(default)]
    pub by: Option<String>,
}

impl Event {
    pub(crate) const DECLARED_LOST: &str = "declared lost";
    pub(crate) const SALVAGED: &str = "groups go on from it";
}

/// The sorts of event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    /// The cluster's first groups were made.
    Founded,
    /// Every group became two.
    Split,
    /// A node started, and was given an incarnation.
    Booted,
    /// A node was found dead, or its disk has failed.
    Down,
    /// A node that was down has been heard from again.
    Up,
    /// A node is stopping in good order.
    Leaving,
    /// A node was taken out of its acting sets as slow or faulty.
    Sidelined,
    /// A sidelined node may act again.
    Readmitted,
    /// Two daemons cannot reach each other, though both reach the monitors.
    Cut,
    /// Primaries have moved, to avoid a path that is slow.
    Detour,
    /// A cut or a detour has ended.
    Healed,
    /// A node has been away for so long that its copies are being rebuilt elsewhere.
    Rebuilding,
    /// A gateway stopped answering, and its volumes were taken from it.
    Takeover,
    /// An operator's order.
    Ordered,
    /// A guest that has been shut out of its volume goes on trying.
    StaleGuest,
    /// A node's host or rack was decided by its address.
    Relabelled,
    /// A disk became full for tenants.
    Full,
}
