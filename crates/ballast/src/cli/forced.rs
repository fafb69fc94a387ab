//! Orders whose `--force` ends a volume's attachments first.
//!
//! That cannot be undone. So they first look for whatever else would have the order refused, and say
//! what they have done if it is refused all the same.

use ballast_monitor::admin::{SnapshotSummary, VolumeDetail, VolumeOrder, split_number};

use super::volume::patiently;
use ballast_daemon::api::{Client, ClientError, Code};

#[derive(Clone, Copy, PartialEq)]
pub enum NeedsClosed {
    Volume,
    SnapshotsToo,
}

pub fn detach_and(
    client: &Client,
    volume: &str,
    needs: NeedsClosed,
    order: impl Fn() -> Result<(), ClientError>,
) -> Result<(), ClientError> {
    let detail = patiently(|| check_other_clients(client, volume, needs))?;
    // Only the monitors know of a client that shares a holder's gateway.
    let detach = match detail.attachments.is_empty() {
        true => VolumeOrder::Detach(None),
        false => VolumeOrder::Vacate,
    };
    patiently(|| client.order(&["volumes", volume], &detach))?;
    patiently(order).map_err(|error| match error {
        ClientError::Conflict(code, why) if !detail.attachments.is_empty() => {
            ClientError::Conflict(
                code,
                format!("the attachments of {} have been ended, but {why}", detail.name),
            )
        }
        other => other,
    })
}

/// With no attachment at stake it leaves that to the monitors, which also end gateways that are dead.
fn check_other_clients(
    client: &Client,
    volume: &str,
    needs: NeedsClosed,
) -> Result<VolumeDetail, ClientError> {
    let detail: VolumeDetail = client.get(&["volumes", split_number(volume).0])?;
    let VolumeDetail { name, attachments, open_on, .. } = &detail;
    let is_other = |at: &&String| attachments.iter().all(|it| it.gateway.as_ref() != Some(at));
    let mut why = open_on.iter().find(is_other).map(|at| format!("{name} is open on {at}"));
    if needs == NeedsClosed::SnapshotsToo {
        let snapshots: Vec<SnapshotSummary> = client.get(&["snapshots", name])?;
        why = why.or(snapshots
            .iter()
            .find(|it| it.open)
            .map(|it| format!("{name}@{} is open", it.name)));
    }
    match why.filter(|_| !attachments.is_empty()) {
        Some(why) => Err(ClientError::Conflict(
            Code::Open,
            format!(
                "{why}, so nothing has been changed. If that client's gateway is dead, detach {name} first"
            ),
        )),
        None => Ok(detail),
    }
}
