//! Answers to the operator's questions.

use ballast_map::{ChunkKey, NodeId, Peer, VolumeId};
use ballast_wire::control::FlattenObstacle;

use super::{Planner, World, lists};
use crate::admin::{
    Answer, Error, Flattening, Location, Query, Reply, Settings, SnapshotSummary, VolumeDetail,
    VolumeSummary,
};
use crate::state::{Snapshot, State, Volume};

impl Planner {
    pub(super) fn answer(&self, world: &World, query: &Query) -> Answer {
        let state = world.state;
        Ok(match query {
            Query::Status => Reply::Status(Box::new(self.status(world))),
            Query::Pools => Reply::Pools(self.pools(world)),
            Query::VolumesIn { pool } => {
                let pool = state.find_pool(pool)?;
                let own = state.catalogue.with_ids().filter(|(id, _)| id.pool() == pool);
                Reply::Volumes(own.map(|(_, it)| summary(state, it)).collect())
            }
            Query::Volumes => {
                Reply::Volumes(state.catalogue.after(None).map(|it| summary(state, it)).collect())
            }
            Query::FindVolumes(filter) => Reply::Volumes(lists::volumes(state, filter)),
            Query::FindSnapshots(filter) => Reply::FindSnapshots(lists::snapshots(state, filter)),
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
            Query::Backups { volumes } => Reply::Backups(
                volumes.iter().map(|it| state.backup_source(it)).collect::<Result<_, _>>()?,
            ),
            Query::BackupAges => Reply::BackupAges(state.backup_ages(world.unix_ms)),
            Query::Activity => Reply::Activity(self.tenants.activity(world)),
            Query::Locate { name, offset } => Reply::Locate(locate(state, name, *offset)?),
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
            Query::FindEvents(filter) => Reply::Events(state.find_events(filter)),
            _ => unreachable!("the sequencer answers it"),
        })
    }

    fn flattening(&self, state: &State, volume: VolumeId) -> Option<Flattening> {
        let export = state.flattening_of(volume)?;
        let obstacle = self.obstacles.get(&export).copied();
        // The gateway may have yet to hear of that order.
        let gives_up_lost = state.forest.giving_up_lost.contains(&export);
        let obstacle = obstacle.filter(|it| !(gives_up_lost && *it == FlattenObstacle::Lost));
        Some(Flattening {
            done: state.forest.flattening[&export],
            total: state.catalogue.get(export)?.size,
            obstacle: obstacle.map(|obstacle| obstacle.to_string()),
        })
    }
}

pub(super) fn summary(state: &State, volume: &Volume) -> VolumeSummary {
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
            .live_holders(volume)
            .filter(|(_, holder)| holder.heeded < volume.revision)
            .map(|(gateway, _)| state.name_of(Peer::Gateway(gateway)))
            .collect(),
        open_on: state
            .users_of(volume)
            .map(|gateway| state.name_of(Peer::Gateway(gateway)))
            .collect(),
    })
}

fn snapshots(state: &State, volume: &str) -> Result<Vec<SnapshotSummary>, Error> {
    let all = state.snapshots_of(state.catalogue.find(volume)?.0);
    Ok(all.map(|(id, name, snapshot)| snapshot_summary(state, id, name, snapshot)).collect())
}

pub(super) fn snapshot_summary(
    state: &State,
    id: VolumeId,
    name: &str,
    snapshot: &Snapshot,
) -> SnapshotSummary {
    SnapshotSummary {
        name: name.to_owned(),
        size: snapshot.size,
        id: id.0,
        unix_ms: snapshot.unix_ms,
        clones: snapshot.clones.len().try_into().unwrap_or(u32::MAX),
        open: state.catalogue.get(id).is_some_and(|it| state.users_of(it).next().is_some()),
    }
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
