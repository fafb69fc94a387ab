//! What a backup job's credential may do. Its name is what its volumes' names must begin with.

use ballast_monitor::admin::{Error, Order, Query, Request};
use ballast_runtime::trust::Role;

use super::error::ApiError;

pub fn check(prefix: &str, request: &Request) -> Result<(), ApiError> {
    let volumes = match request {
        // The client asks these along with its orders.
        Request::Query(Query::LastRestore | Query::Settings) => Vec::new(),
        Request::Query(Query::Backups { volumes }) => volumes.iter().collect(),
        Request::Query(Query::Diff { volume, .. }) => vec![volume],
        Request::OrderBy(_, Order::Backup(order)) => {
            order.snapshots().map(|it| &it.volume).collect()
        }
        _ => return Err(ApiError::Forbidden(Role::Backup.as_str())),
    };
    match volumes.into_iter().find(|volume| !volume.starts_with(prefix)) {
        None => Ok(()),
        Some(volume) => Err(Error::Refused(format!(
            "this credential is only for volumes whose names begin with {prefix:?}, and {volume} is not one"
        ))
        .into()),
    }
}
