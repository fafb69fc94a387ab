//! What a stopped node holds, for a restore of the monitors.

use ballast_store::Store;
use ballast_wire::control::Boot;
use ballast_wire::inventory::{Inventory, TopLayers};
use ballast_wire::{CopyState, Op, Position};

/// Lists the copies in `store`. `serial` is that of the node's certificate.
pub fn inventory(store: &Store, boot: Boot, serial: Option<u64>) -> Inventory {
    let logs = store.groups().filter_map(|group| Some((group, store.log(group)?)));
    let (sound, unsound): (Vec<_>, Vec<_>) =
        logs.partition(|(_, log)| log.state == CopyState::Complete && !store.was_damaged());
    let remnants = unsound.iter().filter(|(_, log)| log.commit > Position::ZERO);
    let remnants = remnants.map(|(group, log)| (*group, log.state, log.commit)).collect();
    let has_blank_copies = unsound.iter().any(|(_, log)| log.state == CopyState::Blank);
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
    Inventory {
        cluster: store.label().cluster,
        founding: store.checksum_key().fingerprint(),
        node: store.label().node,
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
        serial,
        has_blank_copies,
        pool: None,
    }
}
