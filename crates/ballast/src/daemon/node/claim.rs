//! Whose disk is this?

use anyhow::ensure;
use ballast_map::{ClusterId, DiskId, NodeId};
use ballast_runtime::Disk;
use ballast_store::device::Device;
use ballast_store::{Contents, Label, Store};

/// Opens the store on the disk if it is this node's, and otherwise makes one if that harms nothing.
pub fn claim(
    disk: &mut Disk,
    cluster: ClusterId,
    node: NodeId,
    force: bool,
) -> anyhow::Result<Store> {
    let config = ballast_store::Config::for_disk(disk.size());
    let contents = Store::inspect(disk)?;
    let is_ours = matches!(contents, Contents::Store(label) if (label.cluster, label.node) == (cluster, node));
    let holds = match contents {
        Contents::Blank => None,
        Contents::Store(_) if is_ours => None,
        Contents::Store(label) if label.cluster == cluster => Some("another node's data"),
        Contents::Store(_) => Some("another cluster's data"),
        Contents::Foreign => Some("foreign data"),
    };
    if let Some(data) = holds {
        ensure!(force, "it holds {data}; --force erases that and formats it");
    }
    disk.preallocate()?;
    if !is_ours {
        tracing::info!(bytes = disk.size(), "formatting");
        Store::format(disk, Label { cluster, node, disk: DiskId(rand::random()) }, &config)?;
    }
    Ok(Store::open(disk, &config)?)
}
