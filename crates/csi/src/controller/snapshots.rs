//! The controller's calls about snapshots.

use ballast_cast::Cast;
use ballast_daemon::api::Code;
use ballast_monitor::admin::{
    FoundSnapshot, SnapshotFilter, SnapshotOrder, SnapshotSummary, with_number,
};
use tonic::Status;

use super::parameters::RESERVED;
use super::{Controller, Page, names, status, unless_gone};
use crate::messages::*;
use crate::{Result, required};

impl Controller {
    pub(crate) fn create_snapshot(&self, request: CreateSnapshotRequest) -> Result<SnapshotEntry> {
        let name = names::part(required("name", &request.name)?);
        let volume = required("source_volume_id", &request.source_volume_id)?;
        if let Some(key) = request.parameters.keys().find(|it| !it.starts_with(RESERVED)) {
            return Err(Status::invalid_argument(format!("a snapshot has no parameter {key:?}")));
        }
        let _turns = (self.busy.take(&format!("@{name}"))?, self.busy.take(volume)?);
        let (prefix, name) = (Some(self.prefix.clone()), Some(name));
        let filter = SnapshotFilter { prefix, name: name.clone(), ..Default::default() };
        let (name, all) = (name.unwrap_or_default(), self.search(&filter)?);
        if let Some(found) = all.iter().find(|it| it.volume == volume) {
            return Ok(entry(found));
        }
        if let Some(other) = all.first() {
            return Err(Status::already_exists(format!(
                "{name} is a snapshot of {}",
                other.volume
            )));
        }
        self.get(volume)?;
        self.take_snapshot(volume, &name)?;
        let found = self.find_snapshot(&format!("{volume}@{name}"))?;
        found
            .as_ref()
            .map(entry)
            .ok_or_else(|| Status::aborted("it was deleted as soon as it was taken"))
    }

    pub(crate) fn delete_snapshot(&self, Id { id }: Id) -> Result<Empty> {
        let at = required("snapshot_id", &id)?.find('@').unwrap_or_default();
        let _turn = self.busy.take(&id[at..])?;
        self.remove_snapshot(&id)?;
        Ok(Empty {})
    }

    pub(crate) fn list_snapshots(
        &self,
        request: ListSnapshotsRequest,
    ) -> Result<ListSnapshotsResponse> {
        let ListSnapshotsRequest {
            max_entries,
            starting_token,
            source_volume_id: volume,
            snapshot_id,
        } = request;
        let page = Page::new(max_entries, &starting_token)?;
        let (found, next_token) = if !snapshot_id.is_empty() {
            let found = self
                .find_snapshot(&snapshot_id)?
                .zip(snapshot_id.split_once('@'))
                .map(|(found, (known_as, _))| FoundSnapshot { volume: known_as.into(), ..found })
                .filter(|it| volume.is_empty() || it.volume == volume);
            (Vec::from_iter(found), String::new())
        } else if volume.is_empty() || self.could_be_ours(&volume) {
            let prefix = Some(if volume.is_empty() { self.prefix.clone() } else { volume + "@" });
            let fetch = |after, limit| {
                self.search(&SnapshotFilter {
                    prefix: prefix.clone(),
                    name: None,
                    after,
                    limit: Some(limit),
                })
            };
            page.fill(fetch, id_of)?
        } else {
            Default::default()
        };
        Ok(ListSnapshotsResponse { entries: found.iter().map(entry).collect(), next_token })
    }

    fn search(&self, filter: &SnapshotFilter) -> Result<Vec<FoundSnapshot>> {
        self.client.find("snapshots", filter).map_err(status)
    }

    pub(super) fn snapshots_of(&self, volume: &str) -> Result<Vec<SnapshotSummary>> {
        Ok(unless_gone(self.client.get(&["snapshots", volume]))?.unwrap_or_default())
    }

    pub(super) fn find_snapshot(&self, id: &str) -> Result<Option<FoundSnapshot>> {
        let Some((volume, name)) = id.split_once('@').filter(|it| self.could_be_ours(it.0)) else {
            return Ok(None);
        };
        let found = self.snapshots_of(volume)?.into_iter().find(|it| it.name == name);
        // A namesake must never be taken for it, or a repeated deletion would delete that too.
        if found.is_some() || !names::is_unique(name) {
            return Ok(found.map(|snapshot| FoundSnapshot { volume: volume.into(), snapshot }));
        }
        let (prefix, name) = (Some(names::left_by_move(volume)), Some(name.into()));
        let left = self.search(&SnapshotFilter { prefix, name, ..Default::default() })?;
        Ok(left.into_iter().find(|it| names::is_snapshot(&id_of(it), id)))
    }

    /// One that an earlier try has taken will do.
    pub(super) fn take_snapshot(&self, volume: &str, name: &str) -> Result<()> {
        match self.client.order(&["snapshots", volume, name], &SnapshotOrder::Create) {
            Err(error) if error.code() != Code::Exists => Err(status(error)),
            _ => Ok(()),
        }
    }

    pub(super) fn remove_snapshot(&self, id: &str) -> Result<()> {
        let Some(FoundSnapshot { volume, snapshot }) = self.find_snapshot(id)? else {
            return Ok(());
        };
        let path = ["snapshots", &volume, &with_number(&snapshot.name, snapshot.id)];
        unless_gone(self.client.order(&path, &SnapshotOrder::Delete)).map(drop)
    }
}

fn id_of(found: &FoundSnapshot) -> String {
    format!("{}@{}", found.volume, found.snapshot.name)
}

fn entry(found: &FoundSnapshot) -> SnapshotEntry {
    let SnapshotSummary { size, unix_ms, .. } = found.snapshot;
    let (seconds, nanos) = ((unix_ms / 1000).clamped(), (unix_ms % 1000 * 1_000_000).clamped());
    let snapshot = Snapshot {
        size_bytes: size.clamped(),
        snapshot_id: id_of(found),
        source_volume_id: found.volume.clone(),
        creation_time: Some(Timestamp { seconds, nanos }),
        ready_to_use: true,
    };
    SnapshotEntry { snapshot: Some(snapshot) }
}
