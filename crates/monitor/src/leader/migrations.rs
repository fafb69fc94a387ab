//! Sees each live migration to its end, so that no volume is left shared.
//!
//! A gateway asks for the end only once, and a hypervisor that dies never does. Ending one too soon loses
//! no data, and the volume stays shared for as long as two live gateways have it open. But it locks a
//! silent side out, and a source's QEMU cannot hand its guest over until its requests are answered.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ballast_map::{Time, VolumeId};
use ballast_wire::control::Migration;

use super::World;
use super::gateways::Gateways;
use crate::state::Command;

/// How long a target that has died is waited for.
const RETURN_LIMIT: Duration = Duration::from_secs(60);
/// And one that has yet to open the volume, which a large VM does only once it has its memory.
/// A source has as long, since that is the `reconnect-delay` for which its QEMU waits.
const ARRIVAL_LIMIT: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct Migrations {
    /// When each was last seen to be under way.
    seen: BTreeMap<VolumeId, Time>,
    has_searched: bool,
}

impl Migrations {
    pub fn decide(&mut self, world: &World, gateways: &mut Gateways, commands: &mut Vec<Command>) {
        let (now, state) = (world.now, world.state);
        if !std::mem::replace(&mut self.has_searched, true) {
            self.seen.extend(state.migrating_volumes().map(|id| (id, now)));
        }
        self.seen.retain(|&id, seen| {
            let Some(volume) = state.catalogue.get(id).filter(|it| it.migration.is_some()) else {
                gateways.volume_changed(id);
                return false;
            };
            let holders =
                Vec::from_iter(volume.holders.iter().map(|(id, it)| (*id, it.incarnation)));
            let (live, silent): (Vec<_>, Vec<_>) = holders
                .into_iter()
                .partition(|&life| state.is_current(life.0, life.1) && gateways.is_up(now, life));
            if BTreeSet::from_iter(live.iter().map(|(id, _)| id.number)).len() > 1 {
                *seen = now;
            }
            let is_over = volume.migration == Some(Migration::End);
            let is_long_gone = |life: &_| gateways.silence(now, *life) >= RETURN_LIMIT;
            let is_target_silent = !silent.is_empty()
                && silent.iter().all(is_long_gone)
                && silent.iter().all(|(id, _)| !volume.sources.contains(&id.number));
            let limit = if is_target_silent { RETURN_LIMIT } else { ARRIVAL_LIMIT };
            if is_over {
                gateways.contend(now, &silent, now, commands);
            }
            if (is_over || now - *seen >= limit) && volume.can_take(Migration::End) {
                commands.push(Command::Migrate(id, Migration::End));
            }
            true
        });
        for command in commands {
            if let Command::Migrate(id, Migration::Begin) = command {
                self.seen.insert(*id, now);
            }
        }
    }
}
