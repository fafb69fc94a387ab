//! An epilogue in which nodes are lost for good.
//!
//! Every other fault ends before the cluster has to converge, which would hide a repair that waits
//! for another's fault. Here some repairs may never finish, and all the rest must.

use std::time::Duration;

use ballast_monitor::admin::{Order, Setting};

use super::damage::rot_everywhere;
use crate::world::{Cluster, Dice, millis, seconds};

const PATIENCE: Duration = seconds(60);

/// Kills two members of one group, perhaps after some of the data has rotted.
pub(super) fn lose_two_nodes(cluster: &mut Cluster, dice: &mut Dice) {
    cluster.note(format_args!("two nodes are lost for good"));
    cluster.order(Order::Set(Setting::RebuildAfter(millis(100))));
    let groups = &cluster.map().groups;
    let members =
        groups.iter().nth(dice.below(groups.len())).expect("there are so many").acting.clone();
    if dice.chance(0.7) {
        // The data must have left the journal.
        cluster.run_for(seconds(2));
        rot_everywhere(cluster, dice);
    }
    members.iter().take(2).for_each(|node| cluster.kill(*node));
    cluster.run_for(seconds(5));
    let is_over = cluster.run_until(PATIENCE, |it| it.stopped_repair().is_none());
    assert!(
        is_over,
        "a repair has stopped: {:?}\n{}",
        cluster.stopped_repair(),
        cluster.describe()
    );
}
