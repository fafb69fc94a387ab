//! Pools, as an operator sees them.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{GroupCounts, Space, Status};

/// The pool of each node that has joined without naming one.
pub const DEFAULT_POOL: &str = "default";

/// Where a volume is made, `POOL/NAME` puts it in that pool. From then on its name is just `NAME`.
pub fn with_pool(pool: Option<&str>, name: &str) -> String {
    pool.map_or_else(|| name.to_owned(), |pool| format!("{pool}/{name}"))
}

/// The reverse of [`with_pool`].
pub fn split_pool(name: &str) -> (Option<&str>, &str) {
    name.split_once('/').map_or((None, name), |(pool, name)| (Some(pool), name))
}

/// A set of disks, with groups and room of its own.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Pool {
    /// As its nodes gave it when they joined.
    pub name: String,
    /// The ids of its volumes have this above their lowest 48 bits.
    pub id: u8,
    /// How many nodes it has.
    pub nodes: u64,
    /// Their names.
    pub members: Vec<String>,
    /// How many of its groups are in each state.
    pub groups: GroupCounts,
    /// How many volumes it has.
    pub volumes: u64,
    /// The sum of their sizes.
    pub provisioned_bytes: u64,
    /// Of its disks, so counting every copy.
    pub capacity_bytes: u64,
    /// How much of that capacity holds data.
    pub used_bytes: u64,
    /// What tenants can still write.
    pub usable_bytes: u64,
    /// Where the rest of its room has gone.
    pub space: Space,
}

impl Pool {
    /// The one pool of a cluster that has never named any.
    pub fn of_whole(status: &Status) -> Self {
        Self {
            name: DEFAULT_POOL.into(),
            id: 0,
            nodes: status.nodes.len() as u64,
            members: status.nodes.iter().map(|node| node.name.clone()).collect(),
            groups: status.groups,
            volumes: status.volumes,
            provisioned_bytes: status.provisioned_bytes,
            capacity_bytes: status.capacity_bytes,
            used_bytes: status.used_bytes,
            usable_bytes: status.space.writable_bytes,
            space: status.space.clone(),
        }
    }
}

impl Space {
    /// That of several pools together, with the fullest one's first disk, and the worst of their losses.
    pub(crate) fn of_all(mut each: Vec<Self>) -> Self {
        each.sort_by_key(Self::percent_full);
        let mut all = each.pop().unwrap_or_default();
        for space in each {
            all.stored_bytes += space.stored_bytes;
            all.writable_bytes += space.writable_bytes;
            all.kept_bytes += space.kept_bytes;
            all.stranded_bytes += space.stranded_bytes;
            for (worst, loss) in all.losses.iter_mut().zip(space.losses) {
                if loss.outcome > worst.outcome {
                    *worst = loss;
                }
            }
        }
        all
    }
}
