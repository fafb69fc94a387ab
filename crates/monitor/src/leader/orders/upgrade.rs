//! Whether the cluster may begin to use a new [`Format`].
//!
//! A member that cannot read it would be stranded, so each must have said that it can. The check is
//! made against a state with no boot on its way in, and every later boot is judged by the new format.

use std::collections::{BTreeMap, BTreeSet};

use ballast_map::{Format, Version};

use crate::admin::{Error, abridge};
use crate::leader::{Leader, World};

const MAX_NAMES_BYTES: usize = 300;

impl Leader {
    /// Members in `without` may be left behind, if they are not running. So may a gateway that has
    /// stopped and been revoked. Either is turned away until it has been upgraded.
    pub(crate) fn check_raise(
        &self,
        world: &World,
        format: Format,
        without: &[String],
    ) -> Result<(), Error> {
        let (state, now) = (world.state, world.real_now);
        let in_use = state.map.settings.format;
        if format <= in_use {
            let why = || format!("the cluster uses format {in_use}, and a format never goes back");
            return if format == in_use { Ok(()) } else { Err(Error::Refused(why())) };
        }
        let monitors = state.monitors.iter().map(|(&id, monitor)| {
            let version = world.consensus.version_of(now, id);
            (&monitor.name, version, version.is_some())
        });
        let nodes = state.nodes.iter();
        let nodes = nodes.map(|(id, it)| (&it.name, Some(it.version), state.map.is_alive(*id)));
        let gateways = self.gateway_versions(world);
        let gateways = gateways.iter().map(|(name, version, is_up)| (name, Some(*version), *is_up));
        let is_ready = |version: Option<Version>| version.is_some_and(|it| it.knows(format));
        let behind = monitors.chain(nodes).chain(gateways).filter(|&(name, version, is_up)| {
            !is_ready(version) && (is_up || !without.contains(name))
        });
        let names: Vec<_> = behind.map(|(name, ..)| name.as_str()).collect();
        if names.is_empty() {
            return Ok(());
        }
        Err(Error::Refused(format!(
            "{} of the daemons have not shown that they know format {format}: {}. Upgrade and start \
             them. One that is down can be left behind with --without NAME",
            names.len(),
            abridge(&names.join(", "), MAX_NAMES_BYTES)
        )))
    }

    /// Of each gateway that may serve again, with whether it is up. The lane that booted last speaks
    /// for it, since an earlier run may have had more. For one that has stopped, the first lane does.
    fn gateway_versions(&self, world: &World) -> BTreeSet<(String, Version, bool)> {
        let (state, mut gateways) = (world.state, BTreeMap::new());
        let lanes = BTreeSet::from_iter(state.map.gateways.iter().map(|(&id, &life)| (life, id)));
        for (life, id) in lanes {
            let (lane, is_up) =
                (&state.gateways[&id], self.access.gateways.is_up(world.now, (id, life)));
            let is_held = |volume: &_| state.holder(id, life, *volume).is_some();
            if is_up || lane.volumes.iter().any(is_held) {
                let is_up = is_up || matches!(gateways.get(&id.number), Some((_, _, true)));
                gateways.insert(id.number, (lane.name.clone(), lane.version, is_up));
            }
        }
        let revoked = state.revoked_names();
        for (id, lane) in state.gateways.iter().filter(|(_, lane)| !revoked.contains(&lane.name)) {
            gateways.entry(id.number).or_insert_with(|| (lane.name.clone(), lane.version, false));
        }
        gateways.into_values().collect()
    }
}
