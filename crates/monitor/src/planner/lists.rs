//! Pages of volumes and snapshots.

use ballast_cast::Cast;
use ballast_map::VolumeId;

use super::queries::{snapshot_summary, summary};
use crate::admin::{FoundSnapshot, SnapshotFilter, VolumeFilter, VolumeSummary};
use crate::state::{State, Volume};

pub fn volumes(state: &State, filter: &VolumeFilter) -> Vec<VolumeSummary> {
    let VolumeFilter { prefix, holder, parent, after, limit } = filter;
    let is_held = |volume: &Volume, holder: &str| {
        volume.attachments.standing.values().any(|it| it.is_held_by(holder))
    };
    let is_clone = |id: VolumeId, of: &str| {
        let is_named = |id| state.catalogue.get(id).is_some_and(|it| it.name == of);
        let parent = state.forest.ancestors(id).next();
        parent.is_some_and(|it| is_named(it.volume) || is_named(it.snapshot))
    };
    let all = state.catalogue.volumes_from(prefix.as_deref().unwrap_or(""), after.as_deref());
    all.filter(|(_, volume)| holder.as_ref().is_none_or(|holder| is_held(volume, holder)))
        .filter(|(id, _)| parent.as_ref().is_none_or(|parent| is_clone(*id, parent)))
        .take(limit.unwrap_or(u32::MAX).clamped())
        .map(|(_, volume)| summary(state, volume))
        .collect()
}

pub fn snapshots(state: &State, filter: &SnapshotFilter) -> Vec<FoundSnapshot> {
    let SnapshotFilter { prefix, name: wanted, after, limit } = filter;
    let all = state.catalogue.exports_from(prefix.as_deref().unwrap_or(""), after.as_deref());
    let found = all.filter_map(|(id, export)| {
        let (volume, name) = export.name.split_once('@')?;
        if wanted.as_ref().is_some_and(|wanted| wanted != name) {
            return None;
        }
        let snapshot = state.forest.trees.get(&export.owner?)?.snapshots.get(&id)?;
        let snapshot = snapshot_summary(state, id, name, snapshot);
        Some(FoundSnapshot { volume: volume.to_owned(), snapshot })
    });
    found.take(limit.unwrap_or(SnapshotFilter::MAX_PAGE).clamped()).collect()
}
