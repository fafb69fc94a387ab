//! Answers to the operator's questions.

use std::collections::BTreeSet;

use ballast_cast::Cast;
use ballast_map::{ChunkKey, NodeId, Peer, VolumeId};
use ballast_wire::control::FlattenObstacle;

use super::{Leader, World};
use crate::admin::{
    Answer, Error, Flattening, Location, MonitorState, Query, Reply, Settings, SnapshotSummary,
    StopAdvice, VolumeDetail, VolumeSummary,
};
use crate::applier::encode_state;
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
                let (id, _) = state.catalogue.find(name)?;
                let (activity, flattening) =
                    (self.tenants.of_volume(world, id), self.flattening(state, id));
                Reply::Volume(Box::new(VolumeDetail {
                    activity,
                    flattening,
                    ..detail(state, name)?
                }))
            }
            Query::Snapshots { volume } => Reply::Snapshots(snapshots(state, volume)?),
            Query::Diff { .. } | Query::Usage { .. } => unreachable!("the nodes are asked for it"),
            Query::Activity => Reply::Activity(self.tenants.activity(world)),
            Query::Locate { name, offset } => Reply::Locate(locate(state, name, *offset)?),
            Query::OkToStop { nodes } => Reply::OkToStop(self.advise_on_stopping(world, nodes)?),
            Query::Explain { name } => {
                let id = state.find_node(name)?;
                let status = self.status(world).nodes.into_iter().find(|node| node.id == id.0);
                let status = status.expect("the status lists every node");
                Reply::Explain(Box::new(self.health.explain(world.now, state, id, status)))
            }
            Query::Settings => Reply::Settings(Settings {
                rebuild_after: state.policy.rebuild_after,
                trust_disks: state.policy.trust_disks,
                keep_room: state.policy.keep_room,
                reserve_percent: state.map.settings.reserve_percent,
                isolation: state.map.settings.isolation,
                failure_domain: state.policy.failure_domain,
            }),
            Query::Events { after } => Reply::Events(
                state.events.iter().filter(|it| it.number > *after).cloned().collect(),
            ),
            Query::Certificates => Reply::Certificates(state.certificates()),
            Query::Tokens => Reply::Tokens(state.tokens(world.unix_ms)),
            Query::IsRemoved { node, token } => {
                token.map_or(Ok(()), |it| state.check_node_token(world.unix_ms, &it))?;
                Reply::IsRemoved(state.is_removed(NodeId(*node)))
            }
            Query::LastRestore => Reply::LastRestore(state.answers.last_restore()),
            Query::IsRevoked { serial } => Reply::IsRevoked(state.is_revoked(*serial)),
            Query::Backup { .. } if world.consensus.is_large() => {
                Reply::BackupDue { index: world.consensus.applied() }
            }
            Query::Backup { .. } => Reply::Backup(encode_state(state)),
        })
    }

    fn flattening(&self, state: &State, volume: VolumeId) -> Option<Flattening> {
        let export = state.flattening_of(volume)?;
        let obstacle = self.layers.progress_of(export).and_then(|progress| progress.obstacle);
        // The gateway may have yet to hear of that order.
        let gives_up_lost = state.forest.giving_up_lost.contains(&export);
        let obstacle = obstacle.filter(|it| !(gives_up_lost && *it == FlattenObstacle::Lost));
        Some(Flattening {
            done: state.forest.flattening[&export],
            total: state.catalogue.get(export)?.size,
            obstacle: obstacle.map(|obstacle| obstacle.to_string()),
        })
    }

    pub(super) fn advise_on_stopping(
        &self,
        world: &World,
        names: &[String],
    ) -> Result<StopAdvice, Error> {
        let (state, nodes) = (world.state, world.state.find_nodes(names)?);
        let at_risk = state.map.all_groups().filter(|(id, group)| {
            // A member that lags is still there only because the group could not drop it.
            let is_prompt = |node| state.map.is_alive(node) && !state.map.is_lagging(node);
            let stays = |node: &&NodeId| !nodes.contains(node) && is_prompt(**node);
            let is_steady = |node: &NodeId| !self.health.is_about_to_lag(world.now, state, *node);
            let rest = || group.acting.iter().filter(stays).copied().filter(is_steady);
            let reaches = |from: NodeId, to| !state.cuts.contains(&(from.into(), to));
            let can_talk = |one, other| reaches(one, other) && reaches(other, one);
            let domain = |node| state.domain_of(&state.nodes[&node]);
            let is_pair = |one, other| domain(one) != domain(other) && can_talk(one, other);
            let has_pair = rest().any(|one| rest().any(|other| is_pair(one, other)));
            let is_safe = has_pair && self.groups.is_active(*id, group);
            // A learner that is wanted may take a laggard's place at any moment.
            let is_wanted = |node: &NodeId| group.learner(*node).is_some_and(|it| it.wanted);
            !is_safe && nodes.iter().any(|node| group.acting.contains(node) || is_wanted(node))
        });
        let groups_at_risk = at_risk.count().clamped::<u32>();
        // A host may bear the name of its one node.
        let is_place =
            |name: &str| state.nodes.values().any(|it| it.host == name || it.rack == name);
        let is_node = |name: &str| {
            name.starts_with("node=") || state.find_node(name).is_ok() && !is_place(name)
        };
        let machines: Vec<_> = names.iter().filter(|name| !is_node(name)).cloned().collect();
        let monitors_needed = monitors_needed(world, &state.find_nodes(&machines)?);
        Ok(StopAdvice {
            ok: groups_at_risk == 0 && monitors_needed.is_empty(),
            groups_at_risk,
            nodes: nodes.iter().map(|node| state.nodes[node].name.clone()).collect(),
            monitors_needed,
        })
    }
}

/// The monitors on these nodes' machines, if the quorum would go with them.
fn monitors_needed(world: &World, nodes: &BTreeSet<NodeId>) -> Vec<String> {
    let state = world.state;
    let machines: BTreeSet<_> = nodes.iter().flat_map(|id| state.addresses_of(*id)).collect();
    let voters = state.monitors.iter().filter(|(id, _)| {
        let condition = world.consensus.state_of(world.real_now, **id);
        matches!(condition, MonitorState::Leader | MonitorState::Follower)
    });
    let (going, staying): (Vec<_>, Vec<_>) =
        voters.map(|(_, it)| it).partition(|it| machines.contains(&it.address.ip()));
    let has_quorum = 2 * staying.len() > state.monitors.len();
    going.into_iter().filter(|_| !has_quorum).map(|it| it.name.clone()).collect()
}

fn summary(state: &State, volume: &Volume) -> VolumeSummary {
    let open = state.users_of(volume).next().is_some();
    VolumeSummary {
        name: volume.name.clone(),
        size: volume.size,
        shared: volume.is_shared(),
        open,
        attachments: state.attachments_of(volume),
    }
}

fn detail(state: &State, name: &str) -> Result<VolumeDetail, Error> {
    let (id, volume) = state.catalogue.find(name)?;
    Ok(VolumeDetail {
        name: volume.name.clone(),
        size: volume.size,
        shared: volume.is_shared(),
        id: id.0,
        uses: volume.uses,
        import_remedy: state.import_remedy(volume),
        limits: volume.limits,
        activity: None,
        flattening: None,
        snapshots: state.snapshots_of(id).count().try_into().unwrap_or(u32::MAX),
        parent: state.forest.ancestors(id).next().map(|parent| {
            let export = state.catalogue.get(parent.snapshot);
            export.map_or("a deleted snapshot".into(), |export| export.name.clone())
        }),
        granted_to: volume.granted_to.clone(),
        attachments: state.attachments_of(volume),
        nvme_hosts: volume.hosts.clone(),
        unaware: state
            .users_of(volume)
            .filter(|gateway| volume.holders[gateway].heeded < volume.revision)
            .map(|gateway| state.name_of(Peer::Gateway(gateway)))
            .collect(),
        open_on: state
            .users_of(volume)
            .map(|gateway| state.name_of(Peer::Gateway(gateway)))
            .collect(),
    })
}

fn snapshots(state: &State, volume: &str) -> Result<Vec<SnapshotSummary>, Error> {
    let all = state.snapshots_of(state.catalogue.find(volume)?.0);
    let summaries = all.map(|(id, name, snapshot)| SnapshotSummary {
        name: name.to_owned(),
        size: snapshot.size,
        id: id.0,
        unix_ms: snapshot.unix_ms,
        clones: snapshot.clones.len().try_into().unwrap_or(u32::MAX),
        open: state.catalogue.get(id).is_some_and(|it| state.users_of(it).next().is_some()),
    });
    Ok(summaries.collect())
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
