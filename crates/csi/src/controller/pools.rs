//! A storage class's pool, and its room.

use ballast_cast::Cast;
use ballast_map::VolumeId;
use ballast_monitor::admin::{DEFAULT_POOL, Pool, VolumeDetail};
use tonic::Status;

use super::{Controller, Parameters, status};
use crate::Result;
use crate::capability::Access;
use crate::messages::{GetCapacityRequest, GetCapacityResponse, VolumeCapability};

impl Controller {
    /// Volumes are thin, so this is what tenants can still write, whatever has been promised.
    pub(crate) fn capacity(&self, request: GetCapacityRequest) -> Result<GetCapacityResponse> {
        let pool = self.pool(Parameters::parse(&request.parameters)?.pool.as_deref())?;
        // Kubernetes' provisioner sends a capability that names no access mode, which rules nothing out.
        let is_refused = |it: &VolumeCapability| {
            let access = Access::of(Some(it), Status::unimplemented);
            access.is_err_and(|it| it.code() == tonic::Code::Unimplemented)
        };
        let is_served = !request.volume_capabilities.iter().any(is_refused);
        Ok(GetCapacityResponse {
            available_capacity: if is_served { pool.usable_bytes.clamped() } else { 0 },
        })
    }

    /// With no name, it is the one in which the monitors would put a volume.
    pub(super) fn pool(&self, name: Option<&str>) -> Result<Pool> {
        let all: Vec<Pool> = self.client.get(&["pools"]).map_err(status)?;
        let usual = if let [only] = &all[..] { &only.name } else { DEFAULT_POOL };
        let name = name.unwrap_or(usual);
        all.iter().find(|it| it.name == name).cloned().ok_or_else(|| {
            let names = Vec::from_iter(all.iter().map(|it| it.name.as_str())).join(", ");
            Status::invalid_argument(format!(
                "there is no pool {name}. Set the parameter pool to one of {names}"
            ))
        })
    }

    pub(super) fn check_pool(&self, volume: &VolumeDetail, pool: Option<&str>) -> Result<()> {
        if pool.is_some() && self.pool(pool)?.id != VolumeId(volume.id).pool().0 {
            return Err(Status::already_exists(format!("{} exists, in another pool", volume.name)));
        }
        Ok(())
    }
}
