//! A round that ends with a restore of the monitors, from a backup that was made as it began.
//!
//! Whatever the backup has must then read as it last did, and no VM that has been replaced may write.

use ballast_monitor::admin::{Order, Query, Reply, Request, VolumeOrder};

use super::dismantle::{insist_on_creating, volumes};
use super::heal::insist;
use super::mix::Mix;
use super::nemesis::Fault;
use super::operator::Chore;
use super::workload::Workload;
use crate::world::{Cluster, Dice, millis};

pub(super) struct Backup {
    bytes: Vec<u8>,
    dice: Dice,
    snapshots: Vec<String>,
}

/// After these a restore would need other options than the usual.
pub(super) fn leave_out_removals(mix: &mut Mix) {
    mix.faults.retain(|(fault, _)| {
        !matches!(
            fault,
            Fault::Chore(Chore::RemoveNode | Chore::ChangeMonitors) | Fault::TwoOldDisks
        )
    });
}

impl Backup {
    pub fn take(cluster: &mut Cluster, workload: &Workload, dice: Dice) -> Self {
        let query = Request::Query(Query::Backup { even_if_outdated: false });
        let Reply::Backup(bytes) = insist(cluster, query) else { panic!("not a backup") };
        Self {
            bytes: bytes.into(),
            dice,
            snapshots: workload.archive.snapshots.iter().cloned().collect(),
        }
    }

    /// Everything stops with writes in flight, and some hosts lose their power.
    pub fn restore(mut self, cluster: &mut Cluster, workload: &mut Workload) {
        workload.vms.iter_mut().for_each(|vms| vms.await_restore(cluster));
        workload.burst(cluster);
        cluster.run_for(self.dice.up_to(millis(3)));
        let share = self.dice.pick(&[0.0, 0.3, 1.0]);
        let cut = Vec::from_iter(cluster.peers().filter(|_| self.dice.chance(share)));
        cut.into_iter().for_each(|peer| cluster.power_off(peer));
        cluster.restore(&self.bytes).expect("the restore is allowed");

        workload.forget_guests();
        cluster.end_lost_guests();
        workload.has_been_restored = true;
        workload.archive.snapshots.retain(|it| self.snapshots.contains(it));
        let kept = volumes(cluster);
        // The restore has barred their other gateways. The VMs' volume keeps its bars.
        for name in kept.iter().filter(|it| !it.starts_with("vm")).cloned() {
            insist(
                cluster,
                Request::Order(Order::Volume { name, order: VolumeOrder::ForgetGuests }),
            );
        }
        for name in workload.names().into_iter().filter(|name| !kept.contains(name)) {
            let orders = workload.replace(cluster, &name).into_iter();
            let new = orders.filter(|order| matches!(order, Order::CreateVolumes(_)));
            new.for_each(|order| insist_on_creating(cluster, order));
        }
    }
}
