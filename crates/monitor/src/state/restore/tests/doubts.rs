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
