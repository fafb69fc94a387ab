//! Restoring the monitors from a backup, as the runbook says.

use ballast_cast::Cast;
use ballast_map::{Lineage, NodeId, Peer, Version};
use ballast_monitor::{Inventory, RestoreError, RestoreOptions, Stored};
use ballast_wire::control::Boot;

use super::{Cluster, Image};

impl Cluster {
    /// Stops whatever runs, restores the first monitor, and starts everything.
    pub fn restore(&mut self, backup: &[u8]) -> Result<(), RestoreError> {
        self.restore_without(backup, &[], RestoreOptions::default())
    }

    /// Likewise, but the nodes that are `left_out` give no inventory, and are not started.
    pub fn restore_without(
        &mut self,
        backup: &[u8],
        left_out: &[NodeId],
        options: RestoreOptions,
    ) -> Result<(), RestoreError> {
        let mut everyone = Vec::from_iter(self.peers());
        everyone.iter().for_each(|peer| self.kill(*peer));
        self.note(format_args!("the monitors are restored"));
        everyone.retain(|peer| !left_out.iter().any(|it| *peer == Peer::Node(*it)));
        let nodes = Vec::from_iter(self.nodes().filter(|it| !left_out.contains(it)));
        let inventories = Inventory::gather(
            nodes.into_iter().map(|it| Ok::<_, RestoreError>(self.inventory(it))),
        )?;
        let monitors = Vec::from_iter(self.monitors());
        let config = self.spec.monitor_config(monitors[0], monitors.len().exact(), &mut self.dice);
        let restored = Stored::restore(backup, &config, &inventories, options)?;
        let mut disk = Some(Image::Monitor(restored.disk));
        for monitor in monitors {
            self.replace_disk(monitor, disk.take());
        }
        self.ledger.note_restore();
        self.ledger.note_left_out(left_out);
        for peer in everyone {
            self.start(peer);
            let process = self.process(peer);
            process.restored_life = process.life;
        }
        Ok(())
    }

    fn inventory(&mut self, node: NodeId) -> Inventory {
        let store = self.recover(node);
        let process = &mut self.processes[Peer::Node(node)];
        if let Some(marker) = process.marker.as_mut().filter(|it| it.mark <= store.mark_found()) {
            *marker = marker.moved_on(store.mark_found(), store.mark());
        }
        let config = process.seat.apply_to(self.spec.node_config(node, 0, &mut self.dice));
        let boot = Boot {
            nonce: config.nonce,
            inquiry: 0,
            name: config.name,
            host: config.host,
            rack: config.rack,
            address: config.address,
            disk: store.label().disk,
            capacity_segments: store.capacity_segments(),
            mark: store.mark(),
            lineage: Lineage(config.nonce),
            behind_marker: false,
            was_clean: false,
            latest_interval: store.latest_interval(),
            damaged: store.was_damaged(),
            version: Version::THIS,
            drive: config.drive.into(),
            machine_addresses: config.machine_addresses,
        };
        Inventory { pool: config.pool, ..ballast_node::inventory(&store, boot, None) }
    }
}
