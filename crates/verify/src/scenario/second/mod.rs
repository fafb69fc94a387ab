//! Scenarios whose tenants are the second client, which shares no code with Ballast.
//!
//! That client is in Python, under `crates/verify/second_client`. It speaks NBD through libnbd and
//! vhost-user-blk through a front end of its own, and judges each answer as it comes against a shadow
//! of every byte. So a mistake that Ballast and the first client have in common is still caught.
//! The cluster and its faults are driven from here, as in every other scenario.

mod attachments;
mod bare_names;
mod big_groups;
mod busy;
mod client;
mod contract;
mod faults;
mod guest;
mod laggards;
mod mistakes;
mod overload;
mod races;
mod rewinds;
mod routine;
mod snapshots;
mod storms;
mod trial;
mod trust;
mod twins;
mod upkeep;

pub use client::is_installed;
pub use trial::Trial;

use super::{Play, Result, Scenario, scenario};

pub const FAMILIES: [&[Scenario]; 16] = [
    big_groups::ALL,
    busy::ALL,
    overload::ALL,
    storms::ALL,
    races::ALL,
    laggards::ALL,
    snapshots::ALL,
    mistakes::ALL,
    rewinds::ALL,
    upkeep::ALL,
    routine::ALL,
    trust::ALL,
    attachments::ALL,
    bare_names::ALL,
    twins::ALL,
    contract::ALL,
];

/// A scenario on the usual cluster, which admits its own tenants.
const fn second(name: &'static str, about: &'static str, play: fn(&Trial) -> Result) -> Scenario {
    let usual = scenario(name, about, |_| Ok(()));
    Scenario { play: Play::Second(play), disk_size: 2 << 30, ..usual }
}
