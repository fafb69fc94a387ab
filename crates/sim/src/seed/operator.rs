//! An operator who gives orders in the thick of it, and never waits for the answer.

use ballast_map::NodeId;
use ballast_monitor::admin::{NodeOrder, Order, Request, Setting, VolumeOrder};
use ballast_wire::control::Limits;

use super::Mix;
use super::workload::Workload;
use crate::world::{Cluster, Dice, name_of};

const MAX_NODES: usize = 10;
const MAX_MONITORS: usize = 7;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Chore {
    Drain,
    Undrain,
    Reweight,
    /// Groups split when there are enough nodes.
    AddNode,
    /// Refused unless it holds nothing. It is started again all the same, and must be turned away.
    RemoveNode,
    /// This gives up on data only if another disk is damaged too, so it is never mixed with that.
    DeclareLost,
    /// Adds a monitor, or if there is one to spare, removes one.
    ChangeMonitors,
    Sideline,
    Readmit,
    Scrub,
    Share,
    Unshare,
    /// Holds a volume's requests back in its gateway.
    Limit,
    /// Deletes a volume, and makes another.
    ReplaceVolume,
}

pub(super) struct Operator {
    dice: Dice,
    /// Those that an order may have taken out of service.
    meddled_with: Vec<NodeId>,
}

impl Chore {
    pub const ALL: [Self; 14] = [
        Self::Drain,
        Self::Undrain,
        Self::Reweight,
        Self::AddNode,
        Self::RemoveNode,
        Self::DeclareLost,
        Self::ChangeMonitors,
        Self::Sideline,
        Self::Readmit,
        Self::Scrub,
        Self::Share,
        Self::Unshare,
        Self::Limit,
        Self::ReplaceVolume,
    ];
}

impl Operator {
    pub fn new(cluster: &mut Cluster, mix: &Mix, dice: Dice) -> Self {
        cluster.order(Order::Set(Setting::RebuildAfter(mix.rebuild_after)));
        Self { dice, meddled_with: Vec::new() }
    }

    pub fn perform(&mut self, cluster: &mut Cluster, workload: &mut Workload, chore: Chore) {
        let node = self.dice.pick_from(cluster.nodes()).expect("there are nodes");
        let earlier = self.dice.pick_from(self.meddled_with.iter().copied()).unwrap_or(node);
        let about = |node, order| Order::Node { name: name_of(node), order };
        let share = |name, shared| Order::Volume { name, order: VolumeOrder::Share(shared) };
        let orders = match chore {
            Chore::Drain => vec![about(node, NodeOrder::Drain)],
            Chore::Undrain => vec![about(earlier, NodeOrder::Undrain)],
            Chore::Reweight => vec![about(node, NodeOrder::Reweight(self.dice.pick(&[20, 100])))],
            Chore::Sideline => vec![about(node, NodeOrder::Sideline)],
            Chore::Readmit => vec![about(earlier, NodeOrder::Readmit)],
            Chore::RemoveNode => vec![about(earlier, NodeOrder::Remove)],
            Chore::DeclareLost => {
                let down = cluster.nodes().filter(|node| !cluster.map().is_alive(*node));
                down.take(1).map(|node| about(node, NodeOrder::DeclareLost)).collect()
            }
            Chore::ChangeMonitors => self.change_monitors(cluster).into_iter().collect(),
            Chore::Scrub => vec![Order::Scrub],
            Chore::Share => vec![share(workload.any_volume(), true)],
            Chore::Unshare => vec![share(workload.any_volume(), false)],
            Chore::Limit => {
                let operations_per_second = self.dice.pick(&[0, 100, 1000]);
                let order =
                    VolumeOrder::Limit(Limits { operations_per_second, ..Limits::default() });
                vec![Order::Volume { name: workload.any_volume(), order }]
            }
            Chore::ReplaceVolume => workload.replace_volume(cluster),
            Chore::AddNode => {
                if cluster.nodes().count() < MAX_NODES {
                    cluster.add_node();
                }
                Vec::new()
            }
        };
        if matches!(chore, Chore::Drain | Chore::Sideline) && !self.meddled_with.contains(&node) {
            self.meddled_with.push(node);
        }
        let monitor = self.dice.pick_from(cluster.monitors()).expect("there are monitors");
        for order in orders {
            cluster.send_admin(monitor, Request::Order(order));
        }
    }

    fn change_monitors(&mut self, cluster: &mut Cluster) -> Option<Order> {
        let present = &cluster.map().monitors;
        if present.len() > cluster.spec.monitors as usize {
            // One founder stays, or a node that was away might know the address of none that is left.
            let others = present.keys().filter(|id| id.0 != u64::from(cluster.spec.monitors));
            let name = name_of(*self.dice.pick_from(others)?);
            // Only a cluster that began with one monitor is spared damage to it.
            return Some(Order::RemoveMonitor { name, leave_one: cluster.spec.monitors == 1 });
        }
        (cluster.monitors().count() < MAX_MONITORS).then(|| cluster.add_monitor())
    }
}
