//! `CreateVolume`. It takes up to five orders, and a call that is repeated goes on from wherever the last one stopped.

use ballast_cast::Cast;
use ballast_daemon::api::Code;
use ballast_monitor::admin::{
    NewVolume, SnapshotOrder, VolumeDetail, VolumeOrder, with_number, with_pool,
};
use ballast_wire::control::Limits;
use tonic::Status;

use super::{Controller, Parameters, names, status};
use crate::capability::{Access, Sizes};
use crate::messages::{CreateVolumeRequest, CreateVolumeResponse, Id, Volume, VolumeContentSource};
use crate::{Result, missing, required};

#[derive(Clone, Copy)]
enum Source<'a> {
    Nothing,
    Snapshot(&'a str),
    Volume(&'a str),
}

impl<'a> Source<'a> {
    fn of(source: Option<&'a VolumeContentSource>) -> Result<Self> {
        match source.map(|it| (&it.snapshot, &it.volume)) {
            None => Ok(Self::Nothing),
            Some((Some(Id { id }), None)) => Ok(Self::Snapshot(required("snapshot_id", id)?)),
            Some((None, Some(Id { id }))) => Ok(Self::Volume(required("volume_id", id)?)),
            Some(_) => Err(missing("one of snapshot and volume")),
        }
    }

    /// The monitors forget the name of a parent that has been deleted, and a flattened clone has none.
    fn could_have_made(self, volume: &VolumeDetail) -> bool {
        match (self, volume.parent.as_deref()) {
            (Self::Nothing, parent) => parent.is_none(),
            (_, None) => false,
            (_, Some(deleted)) if !deleted.contains('@') => true,
            (Self::Snapshot(id), Some(parent)) => names::is_snapshot(parent, id),
            (Self::Volume(id), Some(parent)) => {
                parent == format!("{id}@{}", names::for_clone(&volume.name))
            }
        }
    }
}

impl Controller {
    pub(crate) fn create_volume(
        &self,
        request: CreateVolumeRequest,
    ) -> Result<CreateVolumeResponse> {
        let name = self.prefix.clone() + &names::part(required("name", &request.name)?);
        let accesses = Access::of_all(&request.volume_capabilities, Status::invalid_argument)?;
        let floor = accesses.iter().map(Access::least_size).max().unwrap_or_default();
        let parameters =
            Parameters::parse(&request.parameters)?.with_limits(&request.mutable_parameters)?;
        let (sizes, source) = (
            Sizes::of(request.capacity_range)?,
            Source::of(request.volume_content_source.as_ref())?,
        );
        sizes.choose(floor)?;

        let pool = parameters.pool.as_deref();
        let _turn = self.busy.take(&name)?;
        let made = match self.find(&name)? {
            Some(volume) => self.check_pool(&volume, pool).map(|()| volume),
            None => {
                let made = self.make(&name, pool, source, sizes, floor);
                // Listing the pools is dear, so only a failure asks whether this one exists.
                let blame = |error| {
                    pool.and_then(|it| self.pool(Some(it)).err())
                        .filter(is_invalid)
                        .unwrap_or(error)
                };
                made.map_err(blame).and_then(|()| self.get(&name))
            }
        };
        // Whether or not the clone has been made, its snapshot is of no more use.
        let tidied = match source {
            Source::Volume(id) => {
                self.remove_snapshot(&format!("{id}@{}", names::for_clone(&name)))
            }
            _ => Ok(()),
        };
        let finished = self.finish(&made?, source, sizes, &parameters);
        let size = tidied.map_err(unfinished).and(finished)?;
        let content_source = request.volume_content_source;
        let volume = Volume { capacity_bytes: size.clamped(), volume_id: name, content_source };
        Ok(CreateVolumeResponse { volume: Some(volume) })
    }

    fn make(
        &self,
        name: &str,
        pool: Option<&str>,
        source: Source,
        sizes: Sizes,
        floor: u64,
    ) -> Result<()> {
        let placed = with_pool(pool, name);
        match source {
            Source::Nothing => {
                let size = sizes.or_usual().choose(floor)?;
                let new = NewVolume { name: placed, size, shared: false };
                self.client.order(&["volumes"], &[new]).map_err(status)
            }
            Source::Snapshot(id) => self.make_clone(&placed, id, sizes),
            Source::Volume(id) => {
                let snapshot = names::for_clone(name);
                self.get(id)?;
                self.take_snapshot(id, &snapshot)?;
                // Another controller may have made the clone and deleted that, so its loss is not final.
                let is_lost = |error: &Status| error.code() == tonic::Code::NotFound;
                let made = self.make_clone(&placed, &format!("{id}@{snapshot}"), sizes);
                made.map_err(|error| if is_lost(&error) { unfinished(error) } else { error })
            }
        }
    }

    fn make_clone(&self, name: &str, of: &str, sizes: Sizes) -> Result<()> {
        let found = self
            .find_snapshot(of)?
            .ok_or_else(|| Status::not_found(format!("no snapshot {of:?}")))?;
        sizes.choose(found.snapshot.size)?;
        let path =
            ["snapshots", &found.volume, &with_number(&found.snapshot.name, found.snapshot.id)];
        match self.client.order(&path, &SnapshotOrder::Clone(vec![name.into()])) {
            // Each restore from a snapshot makes the chain longer, and a user of Kubernetes cannot flatten.
            Err(error) if error.code() == Code::TooDeep => {
                self.client
                    .order(&["volumes", &found.volume], &VolumeOrder::Flatten)
                    .map_err(status)?;
                let why =
                    format!("{} has many ancestors, and is being flattened first", found.volume);
                Err(Status::unavailable(why))
            }
            outcome => outcome.map_err(status),
        }
    }

    /// Gives a volume its size and limits, unless it is plainly another's. Returns that size.
    fn finish(
        &self,
        volume: &VolumeDetail,
        source: Source,
        sizes: Sizes,
        parameters: &Parameters,
    ) -> Result<u64> {
        let other = |what| Status::already_exists(format!("{} exists, with {what}", volume.name));
        let is_unused = volume.uses == 0 && volume.attachments.is_empty();
        let limit = VolumeOrder::ChangeLimits(parameters.limits);
        let has_limits = limit.made_absolute(volume.size, volume.limits)
            == Some(VolumeOrder::Limit(volume.limits));
        let must_limit = parameters.limits != Default::default() && !has_limits;
        let must_grow = !sizes.contains(volume.size);
        if !source.could_have_made(volume) {
            return Err(other("another source"));
        }
        if must_limit && !(is_unused && volume.limits == Limits::default()) {
            return Err(other("other limits"));
        }
        if must_grow && !(is_unused && volume.parent.is_some() && volume.size < sizes.least) {
            return Err(other("another size"));
        }
        let size = if must_grow { sizes.choose(0)? } else { volume.size };
        for order in [must_grow.then_some(VolumeOrder::Resize(size)), must_limit.then_some(limit)]
            .iter()
            .flatten()
        {
            self.order(volume, order).map_err(status).map_err(unfinished)?;
        }
        Ok(size)
    }
}

fn is_invalid(error: &Status) -> bool {
    error.code() == tonic::Code::InvalidArgument
}

/// The volume may exist, so Kubernetes must not take the failure as final, and forget it.
fn unfinished(error: Status) -> Status {
    Status::unavailable(error.message())
}
