//! Bounds on what front ends make the process hold: address space, mappings and descriptors.
//!
//! A process that runs out of any of them dies, or can serve nobody. So all devices together get only
//! a part of each. Half of that part is set aside in equal allowances, each enough for an ordinary VM.
//! The rest is a pool, of which no volume takes more than it leaves. The limits are those of the
//! process, so there is one ledger.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use rustix::process::{Resource, getrlimit};

/// Half of what a 64-bit process has.
const MAX_BYTES: u64 = 64 << 40;
/// A quarter of Linux's usual `vm.max_map_count`.
const MAX_MAPPINGS: u64 = 16 << 10;
/// So many volumes have an allowance, which under the package's limits is 64 GiB, 16 mappings and
/// 128 descriptors.
const ALLOWANCES: u64 = 512;

static LEDGER: Mutex<Ledger> =
    Mutex::new(Ledger { drawn: Usage::NONE, allowances: 0, volumes: BTreeMap::new() });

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
    /// From the pool.
    drawn: Usage,
    /// How many volumes have one.
    allowances: u64,
    volumes: BTreeMap<String, Account>,
}

#[derive(Clone, Copy)]
struct Account {
    usage: Usage,
    allowance: Option<Usage>,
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

    pub fn at_least(self, other: Self) -> Self {
        self.combine(other, u64::max)
    }

    fn replacing(self, old: Self, new: Self) -> Self {
        self.combine(old, u64::saturating_sub).combine(new, u64::saturating_add)
    }

    fn map(self, each: impl Fn(u64) -> u64) -> Self {
        self.combine(self, |it, _| each(it))
    }

    fn combine(self, other: Self, each: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            bytes: each(self.bytes, other.bytes),
            mappings: each(self.mappings, other.mappings),
            files: each(self.files, other.files),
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
        let volume = name.split_once(['@', '~']).map_or(name, |(volume, _)| volume);
        Self { volume: volume.to_owned(), usage: Usage::NONE }
    }

    /// Counts the device for `usage` from now on. Only growth is ever refused.
    pub fn set(&mut self, usage: Usage) -> Result<(), OverQuota> {
        if usage == self.usage {
            return Ok(());
        }
        ledger().replace(&self.volume, self.usage, usage)?;
        self.usage = usage;
        Ok(())
    }
}

impl Ledger {
    fn replace(&mut self, volume: &str, old: Usage, new: Usage) -> Result<(), OverQuota> {
        let half = Usage::limit().map(|limit| limit / 2);
        let before = self.volumes.get(volume).copied().unwrap_or_else(|| {
            let is_left = self.allowances < ALLOWANCES;
            Account {
                usage: Usage::NONE,
                allowance: is_left.then(|| half.map(|it| it / ALLOWANCES)),
            }
        });
        let after = Account { usage: before.usage.replacing(old, new), ..before };
        let drawn = self.drawn.replacing(before.drawn(), after.drawn());
        let check = |what, of: fn(Usage) -> u64| {
            let fits = of(after.drawn()).saturating_add(of(drawn)) <= of(half);
            if fits || of(drawn) <= of(self.drawn) { Ok(()) } else { Err(OverQuota(what)) }
        };
        check("address space", |usage| usage.bytes)?;
        check("mappings", |usage| usage.mappings)?;
        check("descriptors", |usage| usage.files)?;
        self.drawn = drawn;
        self.allowances = self.allowances - before.allowances() + after.allowances();
        if after.usage == Usage::NONE {
            self.volumes.remove(volume);
        } else {
            self.volumes.insert(volume.to_owned(), after);
        }
        Ok(())
    }
}

impl Account {
    /// What it has from the pool.
    fn drawn(self) -> Usage {
        self.usage.combine(self.allowance.unwrap_or(Usage::NONE), u64::saturating_sub)
    }

    fn allowances(self) -> u64 {
        (self.allowance.is_some() && self.usage != Usage::NONE).into()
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

    /// Holds 32 volumes, each with the largest mapping that it can get.
    fn greedy_tenant() -> Vec<Share> {
        let grab = |volume: u32| {
            let mut share = Share::new(&volume.to_string());
            (12..46).rev().any(|bits| share.set(Usage::NONE.with_mapping(1 << bits)).is_ok());
            share
        };
        Vec::from_iter((0..32).map(grab))
    }

    #[test]
    fn whoever_holds_many_volumes_leaves_a_connected_guest_room_to_migrate() {
        let (mut guest, memory) = (Share::new("guest"), Usage::NONE.with_mapping(4 << 30));
        guest.set(memory).unwrap();
        let _greedy = greedy_tenant();
        let with_log = guest.set(memory.with_mapping(128 << 10));
        assert!(with_log.is_ok(), "the guest is disconnected");
        let newcomer = Share::new("newcomer").set(Usage::NONE.with_mapping(32 << 30));
        assert!(newcomer.is_ok(), "an ordinary guest is kept out");
    }

    #[test]
    fn whoever_holds_many_volumes_leaves_room_for_a_newcomer() {
        let _greedy = greedy_tenant();
        let newcomer = Share::new("newcomer").set(Usage::NONE.with_mapping(32 << 30));
        assert!(newcomer.is_ok(), "an ordinary guest is kept out");
    }
}
