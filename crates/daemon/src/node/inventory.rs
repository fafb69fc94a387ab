//! What a stopped node holds, for a restore of the monitors.

use anyhow::ensure;
use ballast_map::{Lineage, NodeId, Version};
use ballast_monitor::{Inventory, TopLayers};
use ballast_runtime::MarkerFile;
use ballast_runtime::trust::Role;
use ballast_store::device::Device;
use ballast_store::{Contents, Store};
use ballast_wire::control::Boot;
use ballast_wire::{CopyState, Op, Position};

use super::{MayFormat, open_vetted};
use crate::config::NodeConfig;
use crate::load_keyring;

/// Opens a stopped node's disk, and lists the copies on it.
pub fn inventory(config: &NodeConfig) -> anyhow::Result<Inventory> {
    let identity = load_keyring(&config.credential, Role::Node)?.identity();
    let (cluster, node) = (identity.cluster, NodeId(identity.number.try_into()?));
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

    let logs = store.groups().filter_map(|group| Some((group, store.log(group)?)));
    let (sound, unsound): (Vec<_>, Vec<_>) =
        logs.partition(|(_, log)| log.state == CopyState::Complete && !store.was_damaged());
    let remnants = unsound.iter().filter(|(_, log)| log.commit > Position::ZERO);
    let remnants = remnants.map(|(group, log)| (*group, log.state, log.commit)).collect();
    let has_blank_copies = unsound.iter().any(|(_, log)| log.state == CopyState::Blank);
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
    // A member that has no log begins with an empty one, which holds nothing until it has been active.
    let copies = sound.into_iter().map(|(group, log)| (group, log.last()));
    let copies = copies.filter(|(_, last)| *last > Position::ZERO).collect();
    let (group_bits, rewrites) = (store.group_bits(), store.rewrites().clone());
    let (deleted, recall) = store.deletions();
    let mut top_layers = TopLayers::default();
    let chunks = store.groups().flat_map(|group| store.chunks(group, None));
    // An entry may have been acknowledged, and yet be in no chunk.
    let tails = store.groups().filter_map(|group| store.log(group)).flat_map(|log| &log.tail);
    let keys =
        chunks.map(|(key, _)| key).chain(tails.filter(|it| it.op != Op::Noop).map(|it| it.key));
    top_layers.extend(keys.map(|key| (key.volume, key.layer)));
    Ok(Inventory {
        cluster,
        founding: store.checksum_key().fingerprint(),
        node,
        boot,
        format: store.format_in_use(),
        group_bits,
        copies,
        remnants,
        rewrites,
        deleted: deleted.runs().collect(),
        recall,
        seen: store.signature().map(|it| it.reach().epoch).unwrap_or_default(),
        last_volume: store.signature().map(|it| it.reach().volume).unwrap_or_default(),
        top_layers,
        serial: Some(identity.serial),
        has_blank_copies,
    })
}
