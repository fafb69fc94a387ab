//! From a state of format 7 to one of format 8, by pure functions.
//!
//! Whatever still has its name and its type is carried over by that name. `differences.txt` lists
//! the rest.

mod bars;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use ballast_format7 as format7;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{State, Step, short_hash};
use crate::admin::{EventKind, Order};
use crate::map::{Change, Format};

/// The format that a conversion leads to.
const CONVERTED_TO: Format = Format(8);
/// How many epochs a restore skipped in format 7, which counted its restores by that.
const OLD_LEAP: u64 = 1 << 32;

/// Every monitor must make the same of the same state.
pub fn convert(old: &format7::State) -> State {
    let mut prepared = old.clone();
    prepare(&mut prepared);
    let mut new = by_name(&prepared).expect("a test converts every part of the old state");
    carry(old, &mut new);
    new
}

/// Takes out whatever today's types cannot hold.
fn prepare(old: &mut format7::State) {
    Arc::make_mut(&mut old.map).settings.format.0 = CONVERTED_TO.0;
}

/// Fills in whatever has no namesake in the old state.
fn carry(old: &format7::State, new: &mut State) {
    // The tallies on the nodes' disks have this count.
    Arc::make_mut(&mut new.map).settings.restores = old.map.epoch.0 / OLD_LEAP;
    bars::carry(old, new);
    new.adopt_old_labels();
    new.nodes.values_mut().for_each(|node| node.lagged_long = false);
    // Nothing would end a migration's sharing any more.
    for (id, _) in old.catalogue.volumes.iter().filter(|(_, it)| it.migration.is_some()) {
        new.volume_mut(crate::map::VolumeId(id.0)).shared_since = None;
    }
}

/// The value of another type that has the same fields and variants, in whatever order.
pub fn by_name<T: DeserializeOwned>(value: &impl Serialize) -> Result<T, String> {
    let mut bytes = Vec::new();
    ciborium::into_writer(value, &mut bytes).map_err(|error| error.to_string())?;
    ciborium::from_reader(&*bytes).map_err(|error| error.to_string())
}

/// What format 7 remembered of `order`, which may be retried after the conversion.
pub(super) fn old_digest_of(order: &Order) -> Option<[u8; 8]> {
    by_name::<format7::admin::Order>(order).ok().map(|old| short_hash(&old))
}

impl State {
    /// Gives a converted state an epoch of its own, since nodes know another map by the last one.
    pub fn complete_conversion(&mut self, unix_ms: u64) {
        self.step = Step { unix_ms, epoch: self.map.epoch.next(), ..Step::default() };
        self.change(Change::Settings(self.map.settings.clone()));
        self.record(EventKind::Ordered, String::new(), format!("format {CONVERTED_TO} in use"));
        let changes = std::mem::take(&mut self.step.changes);
        self.stamps.push(
            CONVERTED_TO,
            &crate::map::Delta { epoch: self.map.epoch, changes },
            unix_ms,
        );
    }
}
