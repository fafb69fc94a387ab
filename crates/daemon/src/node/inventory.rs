//! What a stopped node holds, for a restore of the monitors.

use anyhow::ensure;
use ballast_map::{Lineage, NodeId, Version};
use ballast_monitor::Inventory;
use ballast_runtime::MarkerFile;
use ballast_runtime::trust::Role;
use ballast_store::device::Device;
use ballast_store::{Contents, Store};
use ballast_wire::control::Boot;

use super::{MayFormat, open_vetted};
use crate::config::NodeConfig;
use crate::load_keyring;

/// Opens a stopped node's disk, and lists the copies on it.
pub fn inventory(config: &NodeConfig) -> anyhow::Result<Inventory> {
    let identity = load_keyring(&config.credential, Role::Node)?.identity();
    let (cluster, node) = (identity.cluster, NodeId(identity.number.try_into()?));
    super::unlock(config, &identity)?;
    let mut disk = open_vetted(&config.disk, false, cluster, Some(node), &MayFormat::Blank)?;
    ensure!(Store::inspect(&mut disk)? != Contents::Blank, "{} is blank", config.disk.display());
    let sizes = ballast_store::Config::for_disk(disk.size());
    let marker_file = MarkerFile::open(&identity, &config.disk);
    let (found, opened);
    found = Store::recover(&mut disk, &sizes)?;
    let store = if found.lacks_records() {
        // They may be read yet, and no monitor is there to say that they are not needed.
        found.store()
    } else {
        let marker = marker_file.take_unless_ahead_of(found.store().mark_found());
        opened = found.open(&mut disk)?;
        if let Some(marker) = marker {
            marker_file.keep(marker.moved_on(opened.mark_found(), opened.mark()));
        }
        &opened
    };

    let boot = Boot {
        nonce: rand::random(),
        inquiry: 0,
        name: identity.name,
        host: config.host.clone(),
        rack: config.rack.clone(),
        address: config.listen,
        disk: store.label().disk,
        capacity_segments: store.capacity_segments(),
        mark: store.mark(),
        lineage: Lineage(rand::random()),
        behind_marker: false,
        was_clean: false,
        latest_interval: store.latest_interval(),
        damaged: store.was_damaged(),
        version: Version::THIS,
        drive: crate::drive::describe(&config.disk).into(),
        machine_addresses: super::machine_addresses(config.listen.ip()),
    };
    let inventory = ballast_node::inventory(store, boot, Some(identity.serial));
    Ok(Inventory { pool: config.pool.clone(), ..inventory })
}
