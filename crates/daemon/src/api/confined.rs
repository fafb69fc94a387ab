//! What the credentials of backup jobs and drivers may do. Their name is what their volumes' names must begin with.

use ballast_monitor::admin::{
    AttachMode, Order, Query, Request, SnapshotOrder, VolumeOrder, split_pool,
};
use ballast_runtime::trust::{Identity, Role};

use super::error::ApiError;

pub fn check(caller: &Identity, request: &Request) -> Result<(), ApiError> {
    let volumes = match (caller.role, request) {
        // The client asks these along with its orders.
        (_, Request::Query(Query::LastRestore | Query::Settings)) => Some(Vec::new()),
        (Role::Backup, _) => of_job(request),
        (Role::Driver, Request::Query(query)) => of_drivers_query(query),
        (Role::Driver, Request::OrderBy(_, order)) => of_drivers_order(order),
        _ => None,
    };
    let volumes = volumes.ok_or(ApiError::Forbidden(caller.role.as_str()))?;
    match volumes.into_iter().find(|volume| !volume.starts_with(&caller.name)) {
        None => Ok(()),
        Some(volume) => Err(ApiError::Outside { prefix: caller.name.clone(), name: volume.into() }),
    }
}

/// The volumes that it reaches, unless it is not for a backup job at all.
fn of_job(request: &Request) -> Option<Vec<&str>> {
    Some(match request {
        Request::Query(Query::Backups { volumes }) => volumes.iter().map(String::as_str).collect(),
        Request::Query(Query::Diff { volume, .. }) => vec![volume],
        Request::OrderBy(_, Order::Backup(order)) => {
            order.snapshots().map(|it| it.volume.as_str()).collect()
        }
        _ => return None,
    })
}

fn of_drivers_query(query: &Query) -> Option<Vec<&str>> {
    Some(match query {
        Query::Volume { name: volume } | Query::Snapshots { volume } | Query::Usage { volume } => {
            vec![volume]
        }
        Query::FindVolumes(filter) => vec![filter.prefix.as_deref().unwrap_or("*")],
        Query::FindSnapshots(filter) => vec![filter.prefix.as_deref().unwrap_or("*")],
        _ => return None,
    })
}

/// It can neither force an attachment nor share a volume, so it cannot give one two writers.
fn of_drivers_order(order: &Order) -> Option<Vec<&str>> {
    Some(match order {
        Order::CreateVolumes(all) if all.iter().all(|it| !it.shared) => {
            all.iter().map(|it| split_pool(&it.name).1).collect()
        }
        Order::Volume {
            name,
            order:
                VolumeOrder::Delete
                | VolumeOrder::Resize(_)
                | VolumeOrder::ChangeLimits(_)
                | VolumeOrder::Flatten
                | VolumeOrder::Attach { mode: AttachMode::Plain, .. }
                | VolumeOrder::Detach(_),
        } => vec![name],
        Order::Snapshot {
            volume, order: SnapshotOrder::Create | SnapshotOrder::Delete, ..
        } => {
            vec![volume]
        }
        Order::Snapshot { volume, order: SnapshotOrder::Clone(names), .. } => {
            names.iter().map(|it| split_pool(it).1).chain([volume.as_str()]).collect()
        }
        _ => return None,
    })
}
