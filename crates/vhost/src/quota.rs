//! Bounds on what front ends make the process hold: address space, mappings and descriptors.
//!
//! A process that runs out of any of them dies, or can serve nobody. So all devices together get only
//! a part of each, and no volume takes more of that part than it leaves. The limits are those of the
//! process, so there is one ledger.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use rustix::process::{Resource, getrlimit};

/// Half of what a 64-bit process has.
const MAX_BYTES: u64 = 64 << 40;
/// A quarter of Linux's usual `vm.max_map_count`.
const MAX_MAPPINGS: u64 = 16 << 10;

static LEDGER: Mutex<Ledger> = Mutex::new(Ledger { total: Usage::NONE, volumes: BTreeMap::new() });

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Usage {
    pub bytes: u64,
    pub mappings: u64,
    pub files: u64,
}

/// The volume's front ends have their share of something.
#[derive(Debug, thiserror::Error)]
#[error("the volume's front ends would hold more than their share of the gateway's {0}")]
pub struct OverQuota(&'static str);

/// What one device is counted for, until this is dropped.
pub struct Share {
    volume: String,
    usage: Usage,
}

struct Ledger {
    total: Usage,
    volumes: BTreeMap<String, Usage>,
}

impl Usage {
    pub const NONE: Self = Self { bytes: 0, mappings: 0, files: 0 };

    /// With one more mapping, which keeps its file open.
    pub fn with_mapping(self, bytes: u64) -> Self {
        Self {
            bytes: self.bytes.saturating_add(bytes),
            mappings: self.mappings + 1,
            files: self.files + 1,
        }
    }

    fn replacing(self, old: Self, new: Self) -> Self {
        Self {
            bytes: (self.bytes - old.bytes).saturating_add(new.bytes),
            mappings: self.mappings - old.mappings + new.mappings,
            files: self.files - old.files + new.files,
        }
    }

    fn limit() -> Self {
        let most = |resource| getrlimit(resource).current.unwrap_or(u64::MAX);
        // A reload needs a second copy of each descriptor.
        let files = most(Resource::Nofile) / 4;
        Self { bytes: MAX_BYTES.min(most(Resource::As) / 2), mappings: MAX_MAPPINGS, files }
    }
}

impl Share {
    /// A snapshot counts with its volume.
    pub fn new(name: &str) -> Self {
        let volume = name.split_once('@').map_or(name, |(volume, _)| volume);
        Self { volume: volume.to_owned(), usage: Usage::NONE }
    }

    /// Counts the device for `usage` from now on. Only growth is ever refused.
    pub fn set(&mut self, usage: Usage) -> Result<(), OverQuota> {
        if usage == self.usage {
            return Ok(());
        }
        let (mut ledger, limit) = (ledger(), Usage::limit());
        let own = ledger.volumes.get(&self.volume).unwrap_or(&Usage::NONE);
        let own = own.replacing(self.usage, usage);
        let total = ledger.total.replacing(self.usage, usage);
        let check = |what, of: fn(Usage) -> u64| {
            let fits = of(own).saturating_add(of(total)) <= of(limit);
            if fits || of(usage) <= of(self.usage) { Ok(()) } else { Err(OverQuota(what)) }
        };
        check("address space", |usage| usage.bytes)?;
        check("mappings", |usage| usage.mappings)?;
        check("descriptors", |usage| usage.files)?;
        if own == Usage::NONE {
            ledger.volumes.remove(&self.volume);
        } else {
            ledger.volumes.insert(self.volume.clone(), own);
        }
        (ledger.total, self.usage) = (total, usage);
        Ok(())
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.set(Usage::NONE).expect("only growth is refused");
    }
}

fn ledger() -> MutexGuard<'static, Ledger> {
    LEDGER.lock().expect("nothing panics while it holds the ledger")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic = "known issue guests2-3"]
    fn whoever_holds_many_volumes_leaves_a_connected_guest_room_to_migrate() {
        let (mut guest, memory) = (Share::new("guest"), Usage::NONE.with_mapping(4 << 30));
        guest.set(memory).unwrap();
        let grab = |volume: u32| {
            let mut share = Share::new(&volume.to_string());
            (12..46).rev().any(|bits| share.set(Usage::NONE.with_mapping(1 << bits)).is_ok());
            share
        };
        let _greedy = Vec::from_iter((0..32).map(grab));
        let with_log = guest.set(memory.with_mapping(128 << 10));
        assert!(with_log.is_ok(), "known issue guests2-3: the guest is disconnected");
    }
}
