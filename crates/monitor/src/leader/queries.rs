//! Answers to the operator's questions.

use std::collections::BTreeSet;

use ballast_map::{ChunkKey, NodeId, Peer};

use super::{Leader, World};
use crate::admin::{
    Answer, Error, Location, Query, Reply, Settings, StopAdvice, VolumeDetail, VolumeSummary,
};
use crate::durable::seal;
use crate::state::{State, Volume};

impl Leader {
    pub(super) fn answer(&self, world: &World, query: &Query) -> Answer {
        let state = world.state;
        Ok(match query {
            Query::Status => Reply::Status(Box::new(self.status(world))),
            Query::Volumes => {
                Reply::Volumes(state.catalogue.after(None).map(|it| summary(state, it)).collect())
            }
            Query::Volume { name } => {
                let activity = self.tenants.of_volume(world, state.catalogue.find(name)?.0);
                Reply::Volume(VolumeDetail { activity, ..detail(state, name)? })
            }
            Query::Activity => Reply::Activity(self.tenants.activity(world)),
            Query::Locate { name, offset } => Reply::Locate(locate(state, name, *offset)?),
            Query::OkToStop { nodes } => Reply::OkToStop(self.advise_on_stopping(state, nodes)?),
            Query::Explain { name } => {
                let id = state.find_node(name)?;
                let status = self.status(world).nodes.into_iter().find(|node| node.id == id.0);
                let status = status.expect("the status lists every node");
                Reply::Explain(Box::new(self.health.explain(world.now, state, id, status)))
            }
            Query::Settings => Reply::Settings(Settings {
                rebuild_after: state.policy.rebuild_after,
                trust_disks: state.policy.trust_disks,
                isolation: state.map.settings.isolation,
                failure_domain: state.policy.failure_domain,
            }),
            Query::Events { after } => Reply::Events(
                state.events.iter().filter(|it| it.number > *after).cloned().collect(),
            ),
            Query::Certificates => Reply::Certificates(state.certificates()),
            Query::IsRevoked { serial } => Reply::IsRevoked(state.is_revoked(*serial)),
            Query::Backup => Reply::Backup(seal(state)),
        })
    }

    fn advise_on_stopping(&self, state: &State, names: &[String]) -> Result<StopAdvice, Error> {
        let nodes: BTreeSet<NodeId> =
            names.iter().map(|name| state.find_node(name)).collect::<Result<_, _>>()?;
        let at_risk = state.map.all_groups().filter(|(id, group)| {
            let stays = |node: &&NodeId| !nodes.contains(node) && state.map.is_alive(**node);
            let is_safe =
                group.acting.iter().filter(stays).count() >= 2 && self.groups.is_active(*id, group);
            !is_safe && group.acting.iter().any(|node| nodes.contains(node))
        });
        let groups_at_risk = at_risk.count() as u32;
        Ok(StopAdvice { ok: groups_at_risk == 0, groups_at_risk })
    }
}

fn summary(state: &State, volume: &Volume) -> VolumeSummary {
    let open = state.users_of(volume).next().is_some();
    VolumeSummary { name: volume.name.clone(), size: volume.size, shared: volume.is_shared(), open }
}

fn detail(state: &State, name: &str) -> Result<VolumeDetail, Error> {
    let (id, volume) = state.catalogue.find(name)?;
    Ok(VolumeDetail {
        name: volume.name.clone(),
        size: volume.size,
        shared: volume.is_shared(),
        id: id.0,
        limits: volume.limits,
        activity: None,
        granted_to: volume.granted_to.clone(),
        open_on: state
            .users_of(volume)
            .map(|gateway| state.name_of(Peer::Gateway(gateway)))
            .collect(),
    })
}

fn locate(state: &State, name: &str, offset: u64) -> Result<Location, Error> {
    let (volume, &Volume { size, .. }) = state.catalogue.find(name)?;
    if offset >= size {
        return Err(Error::Invalid(format!(
            "offset {offset} is beyond the {size} bytes of {name}"
        )));
    }
    let id = state.map.group_of(ChunkKey::at(volume, offset));
    let unfounded = || Error::Refused("too few nodes have joined for data to have a place".into());
    let group = state.map.group(id).ok_or_else(unfounded)?;
    let name = |node: &NodeId| state.name_of(Peer::Node(*node));
    Ok(Location {
        group: id.0,
        acting: group.acting.iter().map(name).collect(),
        home: group.home.iter().map(name).collect(),
        learners: group.learners.iter().map(|learner| name(&learner.node)).collect(),
        interval: group.interval.0,
    })
}
