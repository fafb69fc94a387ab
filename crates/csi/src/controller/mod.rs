//! The calls that the monitors carry out. A volume's id is its name, and a snapshot's is `VOLUME@NAME`.

mod create;
mod names;
mod pages;
mod parameters;
mod pools;
mod snapshots;

use std::path::Path;

use anyhow::ensure;
use ballast::cluster_dir::ClusterDir;
use ballast::nvme_host::host_nqn;
use ballast_cast::Cast;
use ballast_daemon::api::{Client, ClientError, Code};
use ballast_monitor::admin::{
    AttachMode, VolumeDetail, VolumeFilter, VolumeOrder, VolumeSummary, check_name, with_number,
};
use ballast_runtime::trust::{Credential, Role};
use serde::Deserialize;
use tonic::Status;

use self::pages::Page;
use self::parameters::Parameters;
use crate::busy::Busy;
use crate::capability::{Access, Sizes};
use crate::messages::*;
use crate::{EXPORT, HOST_KIND, Result, missing, required};

/// The controller's side of the driver.
pub struct Controller {
    client: Client,
    /// The name in its credential, with which all its volumes' names begin.
    prefix: String,
    busy: Busy,
}

impl Controller {
    /// It does not need the monitors to be up.
    pub fn new(cluster: &Path, credential: &Path) -> anyhow::Result<Self> {
        let credential = Credential::load(credential)?;
        let (role, prefix) = (credential.identity().role, credential.identity().name.clone());
        ensure!(
            role == Role::Driver,
            "this is a credential for the role {role}. Make one with `ballast credential issue driver PREFIX`"
        );
        let most = names::MAX_PREFIX;
        ensure!(prefix.len() <= most, "the name in the credential may have {most} letters at most");
        let client = ClusterDir::new(cluster).client(credential)?;
        Ok(Self { client, prefix, busy: Busy::default() })
    }

    pub(crate) fn capabilities() -> Capabilities {
        const CREATE_DELETE_VOLUME: i32 = 1;
        const PUBLISH_UNPUBLISH_VOLUME: i32 = 2;
        const LIST_VOLUMES: i32 = 3;
        const GET_CAPACITY: i32 = 4;
        const CREATE_DELETE_SNAPSHOT: i32 = 5;
        const LIST_SNAPSHOTS: i32 = 6;
        const CLONE_VOLUME: i32 = 7;
        const EXPAND_VOLUME: i32 = 9;
        const SINGLE_NODE_MULTI_WRITER: i32 = 13;
        const MODIFY_VOLUME: i32 = 14;
        Capabilities::of(&[
            CREATE_DELETE_VOLUME,
            PUBLISH_UNPUBLISH_VOLUME,
            LIST_VOLUMES,
            GET_CAPACITY,
            CREATE_DELETE_SNAPSHOT,
            LIST_SNAPSHOTS,
            CLONE_VOLUME,
            EXPAND_VOLUME,
            SINGLE_NODE_MULTI_WRITER,
            MODIFY_VOLUME,
        ])
    }

    /// Ballast would delete the snapshots too, and Kubernetes expects them to last.
    pub(crate) fn delete_volume(&self, Id { id }: Id) -> Result<Empty> {
        let _turn = self.busy.take(required("volume_id", &id)?)?;
        let Some(volume) = self.find(&id)? else { return Ok(Empty {}) };
        let snapshots = self.snapshots_of(&id)?;
        if let Some(kept) = snapshots.iter().find(|it| !names::is_passing(&it.name)) {
            let why =
                format!("{id} has the snapshot {}, and is kept until that is deleted", kept.name);
            return Err(Status::failed_precondition(why));
        }
        unless_gone(self.order(&volume, &VolumeOrder::Delete))?;
        Ok(Empty {})
    }

    pub(crate) fn publish(
        &self,
        request: ControllerPublishVolumeRequest,
    ) -> Result<ControllerPublishVolumeResponse> {
        #[derive(Deserialize)]
        struct Attached {
            export: String,
        }
        let id = required("volume_id", &request.volume_id)?;
        let node = required("node_id", &request.node_id)?;
        Access::of(request.volume_capability.as_ref(), Status::invalid_argument)?;
        if request.readonly {
            return Err(Status::invalid_argument(
                "a volume is made read-only on its node, and not here",
            ));
        }
        let holder = host_nqn(HOST_KIND, node).map_err(|it| Status::not_found(it.to_string()))?;
        let _turn = self.busy.take(id)?;
        let volume = self.get(id)?;
        if volume.shared {
            let why = format!(
                "{id} is shared, so it could get two writers. Run `ballast volume unshare {id}`"
            );
            return Err(Status::failed_precondition(why));
        }
        let order = VolumeOrder::Attach { holder, mode: AttachMode::Plain };
        let path = ["volumes", &with_number(id, volume.id)];
        let Attached { export } = self.client.post(&path, &order).map_err(status)?;
        Ok(ControllerPublishVolumeResponse { publish_context: [(EXPORT.into(), export)].into() })
    }

    /// The order is given even if no attachment is left, since only its success says that no write can land.
    pub(crate) fn unpublish(&self, request: ControllerUnpublishVolumeRequest) -> Result<Empty> {
        let id = required("volume_id", &request.volume_id)?;
        let _turn = self.busy.take(id)?;
        let node = Some(&request.node_id).filter(|it| !it.is_empty());
        // A name that no node can have holds nothing.
        if let Ok(holder) = node.map(|it| host_nqn(HOST_KIND, it)).transpose()
            && self.could_be_ours(id)
        {
            unless_gone(self.client.order(&["volumes", id], &VolumeOrder::Detach(holder)))?;
        }
        Ok(Empty {})
    }

    pub(crate) fn validate(
        &self,
        request: ValidateVolumeCapabilitiesRequest,
    ) -> Result<ValidateVolumeCapabilitiesResponse> {
        let ValidateVolumeCapabilitiesRequest { volume_id, volume_capabilities } = request;
        let (confirmed, message) = match Access::of_all(&volume_capabilities, Status::unimplemented)
        {
            Ok(_) => (Some(Confirmed { volume_capabilities }), String::new()),
            Err(no) if no.code() == tonic::Code::Unimplemented => (None, no.message().into()),
            Err(malformed) => return Err(malformed),
        };
        self.get(required("volume_id", &volume_id)?)?;
        Ok(ValidateVolumeCapabilitiesResponse { confirmed, message })
    }

    pub(crate) fn list_volumes(&self, request: ListVolumesRequest) -> Result<ListVolumesResponse> {
        let fetch = |after, limit| {
            let prefix = Some(self.prefix.clone());
            let filter = VolumeFilter { prefix, after, limit: Some(limit), ..Default::default() };
            self.client.find::<VolumeSummary>("volumes", &filter).map_err(status)
        };
        let page = Page::new(request.max_entries, &request.starting_token)?;
        let (volumes, next_token) = page.fill(fetch, |it| it.name.clone())?;
        let entry = |it: VolumeSummary| {
            let capacity_bytes = it.size.clamped();
            VolumeEntry {
                volume: Some(Volume { capacity_bytes, volume_id: it.name, content_source: None }),
            }
        };
        Ok(ListVolumesResponse { entries: volumes.into_iter().map(entry).collect(), next_token })
    }

    pub(crate) fn expand(
        &self,
        request: ControllerExpandVolumeRequest,
    ) -> Result<ControllerExpandVolumeResponse> {
        let id = required("volume_id", &request.volume_id)?;
        let sizes =
            Sizes::of(Some(request.capacity_range.ok_or_else(|| missing("capacity_range"))?))?;
        if let Some(capability) = &request.volume_capability {
            Access::of(Some(capability), Status::invalid_argument)?;
        }
        let _turn = self.busy.take(id)?;
        let volume = self.get(id)?;
        let size = if volume.size >= sizes.least { volume.size } else { sizes.choose(0)? };
        // Even at the same size, it is answered only once the gateway knows.
        self.order(&volume, &VolumeOrder::Resize(size)).map_err(status)?;
        Ok(ControllerExpandVolumeResponse {
            capacity_bytes: size.clamped(),
            node_expansion_required: true,
        })
    }

    pub(crate) fn modify(&self, request: ControllerModifyVolumeRequest) -> Result<Empty> {
        let id = required("volume_id", &request.volume_id)?;
        let limits = Parameters::default().with_limits(&request.mutable_parameters)?.limits;
        let _turn = self.busy.take(id)?;
        self.order(&self.get(id)?, &VolumeOrder::ChangeLimits(limits)).map_err(status)?;
        Ok(Empty {})
    }

    fn could_be_ours(&self, id: &str) -> bool {
        id.starts_with(&self.prefix) && check_name(id).is_ok()
    }

    fn find(&self, id: &str) -> Result<Option<VolumeDetail>> {
        if self.could_be_ours(id) {
            unless_gone(self.client.get(&["volumes", id]))
        } else {
            Ok(None)
        }
    }

    fn get(&self, id: &str) -> Result<VolumeDetail> {
        let why =
            || format!("no volume {id:?} is among those whose names begin with {:?}", self.prefix);
        self.find(id)?.ok_or_else(|| Status::not_found(why()))
    }

    /// However late it arrives, it reaches no later volume of that name.
    fn order(&self, volume: &VolumeDetail, order: &VolumeOrder) -> Result<(), ClientError> {
        self.client.order(&["volumes", &with_number(&volume.name, volume.id)], order)
    }
}

fn unless_gone<T>(outcome: Result<T, ClientError>) -> Result<Option<T>> {
    match outcome {
        Err(error) if error.code() == Code::NotFound => Ok(None),
        outcome => outcome.map(Some).map_err(status),
    }
}

/// Kubernetes takes a failure as final unless it is unavailable or aborted. Without a quorum an order may yet
/// take effect, and some that are refused are on record too, so whatever is not surely final is unavailable.
fn status(error: ClientError) -> Status {
    let status = match error.code() {
        Code::Invalid => Status::invalid_argument,
        Code::NotFound => Status::not_found,
        // Another controller has just made it, and the next try finds it.
        Code::Exists => Status::aborted,
        Code::Attached | Code::Open | Code::UpgradeUnfinished => Status::failed_precondition,
        Code::CannotShrink => Status::out_of_range,
        Code::Unauthenticated => Status::unauthenticated,
        Code::Forbidden => Status::permission_denied,
        _ => Status::unavailable,
    };
    status(error.to_string())
}
