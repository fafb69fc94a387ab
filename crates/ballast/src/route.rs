//! Orders go to a cluster's monitors, and data to a gateway. Each is named apart from the other, and
//! a volume's name is often the same in two clusters, so a slip could reach the wrong volume.

use anyhow::{Context, ensure};
use ballast_daemon::api::Client;
use ballast_daemon::gateway::export_description;
use ballast_map::{ClusterId, VolumeId};
use ballast_monitor::admin::{SnapshotSummary, VolumeDetail};
use ballast_verify::nbd::{Connection, export_uri};
use ballast_wire::control::with_token;

/// A cluster, and the gateway through which its volumes are to be read and written.
#[derive(Clone, Copy)]
pub struct Route<'a> {
    pub cluster: ClusterId,
    pub client: &'a Client,
    pub gateway: &'a str,
}

impl Route<'_> {
    /// Opens a volume or a snapshot, and fails unless it is the one that the monitors know by that name.
    pub fn open<T>(&self, export: &str) -> anyhow::Result<Connection<T>> {
        self.open_as(export, export)
    }

    /// The same for a volume that the import with this `token` has.
    pub fn open_for_import<T>(&self, volume: &str, token: u64) -> anyhow::Result<Connection<T>> {
        self.open_as(volume, &with_token(volume, token))
    }

    fn open_as<T>(&self, export: &str, name: &str) -> anyhow::Result<Connection<T>> {
        let connection = Connection::open(&export_uri(self.gateway, name));
        let uri = export_uri(self.gateway, export);
        let connection = connection.with_context(|| format!("cannot open {uri}"))?;
        let expected = self.id_if_open(export)?.map(|id| export_description(self.cluster, id));
        ensure!(
            expected.is_some() && connection.description() == expected.as_deref(),
            "{uri} is not this cluster's {export}: pass --gateway with one of this cluster's gateways"
        );
        Ok(connection)
    }

    /// A cluster that was copied whole has the same numbers, but does not see the other's clients.
    fn id_if_open(&self, export: &str) -> anyhow::Result<Option<VolumeId>> {
        let Some((volume, name)) = export.split_once('@') else {
            let detail: VolumeDetail = self.client.get(&["volumes", export])?;
            return Ok((!detail.open_on.is_empty()).then_some(VolumeId(detail.id)));
        };
        let all: Vec<SnapshotSummary> = self.client.get(&["snapshots", volume])?;
        Ok(all.iter().find(|it| it.name == name && it.open).map(|it| VolumeId(it.id)))
    }
}
