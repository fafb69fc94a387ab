//! A copy that a restore doubts does not go on by itself.

use ballast_wire::control::DiskAge;

use super::*;
use crate::state::NodeCommand;

#[test]
fn disks_that_are_older_than_the_backup_wait_for_a_salvage() {
    let mut backup = cluster();
    let inventories = inventories(&backup);
    for it in &inventories {
        backup.node_mut(it.node).progress.mark = Mark { records: u64::MAX, ..it.boot.mark };
    }
    let (state, _) = restore_from(backup, &inventories, RestoreOptions::default()).unwrap();
    assert_eq!(state.stranded().count(), state.map.groups.len());
    assert!(state.nodes.values().all(|node| node.age != DiskAge::Current));
}

#[test]
fn a_stale_second_member_is_told_so_by_the_map_in_which_it_leads() {
    let (backup, best) = (cluster(), NodeId(0));
    let mut inventories = inventories(&backup);
    inventories[0].format = Format::NINE;
    inventories[0].copies.iter_mut().for_each(|(_, last)| last.sequence += 1);
    let (mut state, _) = restore_from(backup, &inventories, RestoreOptions::default()).unwrap();
    let down = NodeCommand::Down { reason: String::new() };
    let commands = vec![Command::Node(best, state.incarnation_of(best).unwrap(), down)];
    state.apply(Proposal { unix_ms: 0, commands });
    for (id, group) in state.map.all_groups() {
        assert_eq!(state.map.cautions.of(id).behind[..], [group.primary()]);
    }
}

/// Only node 2 has a complete copy of the first group. Says whether that group then waits for a salvage.
fn waits_for_salvage(backup: State, change: impl Fn(&mut Inventory)) -> bool {
    let mut all = inventories(&backup);
    for inventory in &mut all[..2] {
        inventory.copies.retain(|(group, _)| group.0 > 0);
        change(inventory);
    }
    let (state, _) = restore_from(backup, &all, RestoreOptions::default()).unwrap();
    assert!(state.stranded().all(|(id, _)| state.best_remnant(id) == Some(NodeId(2))));
    state.stranded().count() == 1
}

#[test]
fn a_copy_that_the_backup_knows_to_have_been_dropped_waits_for_a_salvage() {
    let mut backup = cluster();
    assert!(!waits_for_salvage(backup.clone(), |_| ()));
    let down = crate::state::NodeCommand::Down { reason: String::new() };
    let down = Command::Node(NodeId(2), backup.incarnation_of(NodeId(2)).unwrap(), down);
    backup.apply(Proposal { unix_ms: 0, commands: vec![down] });
    backup.fleet = Default::default();
    assert!(waits_for_salvage(backup, |_| ()));
}

#[test]
fn so_does_one_that_two_disks_which_are_now_blank_may_have_dropped_since() {
    let blank = |it: &mut Inventory| it.boot.disk = ballast_map::DiskId(7);
    assert!(waits_for_salvage(cluster(), blank));
    assert!(!waits_for_salvage(cluster(), |it| if it.node == NodeId(0) {
        blank(it)
    }));
}

#[test]
fn even_if_those_two_have_joined_since_the_backup() {
    let mut all = inventories(&cluster());
    all[..2].iter_mut().for_each(|it| it.copies.retain(|(group, _)| group.0 > 0));
    for node in [3, 4].map(NodeId) {
        let boot = boot_of(node, Mark::default(), 2);
        all.push(Inventory { node, boot, copies: Vec::new(), ..all[0].clone() });
    }
    let (state, _) = restore_from(cluster(), &all, RestoreOptions::default()).unwrap();
    assert_eq!(state.stranded().count(), 1);
}
