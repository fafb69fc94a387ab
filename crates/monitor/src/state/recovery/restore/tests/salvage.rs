//! A salvage passes over no better copy, and no work goes on across it.

use ballast_wire::old_disks::{Former, Remnant};

use super::*;
use crate::state::NodeCommand;

fn tell(state: &mut State, node: u32, command: NodeCommand) {
    let life = state.incarnation_of(NodeId(node)).unwrap();
    state
        .apply(Proposal { unix_ms: 0, commands: vec![Command::Node(NodeId(node), life, command)] });
}

fn written_to(last: Position) -> Remnant {
    Remnant::Whole { last, written: last, chunks: 2 }
}

pub fn order_node(state: &mut State, node: u32, order: NodeOrder) {
    let name = state.name_of(NodeId(node).into());
    give(state, [Order::Node { name, order }]);
}

/// Every member of the first group has been found stale.
pub fn strand_a_group(state: &mut State) {
    let mut group = state.map.groups[0].clone();
    group.pin();
    state.doubts[0].stale = group.acting.clone();
    state.change(Change::Group(GroupId(0), group));
}

#[test]
fn a_better_copy_that_is_away_is_waited_for_until_it_is_declared_lost() {
    let mut state = restore_with_two_remnants(cluster());
    tell(&mut state, 2, NodeCommand::Down { reason: String::new() });
    order_node(&mut state, 0, NodeOrder::Salvage);
    assert_eq!(state.stranded().count(), 2);
    assert!(
        state.groups_to_salvage(NodeId(0)).unwrap_err().to_string().contains("n2 may hold more")
    );
    order_node(&mut state, 2, NodeOrder::DeclareLost);
    order_node(&mut state, 0, NodeOrder::Salvage);
    assert_eq!(state.stranded().count(), 0);
}

#[test]
fn holders_are_ranked_by_what_they_have_though_the_best_is_no_member() {
    let mut state = cluster();
    boot(&mut state, NodeId(3), FOUND);
    let mut group = state.map.groups[0].clone();
    group.former_holders.extend(Some(NodeId(3)).filter(|it| !group.informs(*it)));
    state.change(Change::Group(GroupId(0), group));
    strand_a_group(&mut state);
    for (node, sequence) in [(0, 2), (1, 0), (2, 5), (3, 9)] {
        assert_eq!(state.ranked_for_salvage(), []);
        let remnant = if sequence == 0 { Remnant::Nothing } else { written_to(at(sequence)) };
        tell(&mut state, node, NodeCommand::Remnants(vec![(GroupId(0), remnant)]));
    }
    assert_eq!(state.ranked_for_salvage(), [3, 2, 0, 1].map(NodeId));
    assert!(state.groups_to_salvage(NodeId(1)).is_err());
    order_node(&mut state, 3, NodeOrder::Salvage);
    assert_eq!(state.map.groups[0].primary(), NodeId(3));
}

#[test]
fn a_salvage_begins_each_flattening_again_and_fails_each_import() {
    let mut state = cluster();
    let import = |step| Order::Import { volume: "image".into(), token: 7, step };
    give(&mut state, [snapshot("a", "s", SnapshotOrder::Create)]);
    give(&mut state, [snapshot("a", "s", SnapshotOrder::Clone(vec!["vm".into()]))]);
    give(
        &mut state,
        [change("vm", VolumeOrder::Flatten), import(ImportStep::Create { size: 512 })],
    );
    let export = *state.forest.flattening.keys().next().unwrap();
    let name = state.catalogue.get(export).unwrap().name.clone();
    state.note_flattened(export, 4096);
    let backup = state.clone();
    strand_a_group(&mut state);
    order_node(&mut state, 0, NodeOrder::Salvage);
    assert!(state.catalogue.get(export).is_none() && state.catalogue.find_export(&name).is_none());
    for mut state in [restore(backup, &state).unwrap().0, state] {
        assert!(state.forest.flattening.values().eq(&[0]));
        give(&mut state, [import(ImportStep::Finish(None))]);
        assert!(state.catalogue.find("image").unwrap().1.admits(None).is_err());
    }
}

/// Node 0 has the most of the first group, and node 1 of the second.
fn with_two_best_nodes() -> State {
    let mut state = cluster();
    for at in 0..2 {
        let mut group = state.map.groups[at].clone();
        group.pin();
        state.doubts[at].stale = group.acting.clone();
        state.change(Change::Group(GroupId(at.try_into().unwrap()), group));
    }
    for (node, sequences) in [(0, [9, 5]), (1, [5, 9]), (2, [1, 1])] {
        let remnants = (0..).map(GroupId).zip(sequences.map(|it| written_to(at(it))));
        tell(&mut state, node, NodeCommand::Remnants(remnants.collect()));
    }
    state
}

/// The node that each of the two groups goes on from, once this one has been salvaged.
fn sources_after(state: &mut State, named: u32) -> [Option<u32>; 2] {
    order_node(state, named, NodeOrder::Salvage);
    let goes_on = |id| state.stranded().all(|(other, _)| other.0 != id);
    [0, 1].map(|id| goes_on(id).then(|| state.map.groups[id as usize].primary().0))
}

#[test]
fn a_salvage_goes_on_from_the_node_that_it_names_and_no_other() {
    assert_eq!(sources_after(&mut with_two_best_nodes(), 2), [Some(2), Some(2)]);
}

#[test]
fn that_of_one_of_the_best_nodes_leaves_the_groups_of_which_another_has_more() {
    let mut state = with_two_best_nodes();
    assert_eq!(sources_after(&mut state.clone(), 1), [None, Some(1)]);
    assert_eq!(sources_after(&mut state, 0), [Some(0), None]);
    assert_eq!(state.ranked_for_salvage()[0], NodeId(1));
    assert_eq!(sources_after(&mut state, 1), [Some(0), Some(1)]);
}

#[test]
fn but_not_those_in_which_another_has_only_begun_an_interval() {
    for written in [at(5), at(4)] {
        let mut state = with_two_best_nodes();
        let remnant = Remnant::Whole {
            last: Position { interval: Epoch(9), sequence: 6 },
            written,
            chunks: 2,
        };
        tell(&mut state, 1, NodeCommand::Remnants(vec![(GroupId(1), remnant)]));
        assert_eq!(sources_after(&mut state, 0), [Some(0), Some(0)]);
    }
}

fn tell_remnant(state: &mut State, node: u32, last: Position) {
    let remnants = [0, 1].map(|id| (GroupId(id), written_to(last)));
    tell(state, node, NodeCommand::Remnants(remnants.into()));
}

#[test]
fn old_copies_that_have_led_for_a_moment_do_not_outrank_the_node_that_they_dropped() {
    let mut state = cluster();
    strand_a_group(&mut state);
    let (node, dropped_in) = (NodeId(2), Epoch(1));
    state.doubts[0].former = Some(Former { node, dropped_in, may_be_needed: true });
    let later = Position { interval: Epoch(9), sequence: 3 };
    (0..).zip([later, later, at(7)]).for_each(|(node, last)| tell_remnant(&mut state, node, last));
    assert_eq!(state.ranked_for_salvage()[0], node);
}

#[test]
fn a_disk_that_was_put_back_keeps_no_longer_log_from_being_salvaged() {
    let mut state = restore_with_two_remnants(cluster());
    boot(&mut state, NodeId(0), Mark { incarnation: Incarnation(40), ..FOUND });
    (0..).zip([1, 1, 5]).for_each(|(node, sequence)| tell_remnant(&mut state, node, at(sequence)));
    assert_eq!(state.groups_to_salvage(NodeId(2)).unwrap().len(), 2);
}

#[test]
fn a_member_that_is_down_and_was_never_asked_is_waited_for() {
    let mut state = cluster();
    strand_a_group(&mut state);
    tell(&mut state, 2, NodeCommand::Down { reason: String::new() });
    (0..2).for_each(|node| tell_remnant(&mut state, node, at(5)));
    assert!(state.groups_to_salvage(NodeId(0)).is_err());
}

#[test]
fn a_disk_that_is_put_back_after_a_restore_comes_first_only_if_it_has_a_later_write() {
    for (sequence, best) in [(4, 2), (5, 2), (6, 0)] {
        let mut state = restore_with_two_remnants(cluster());
        boot(&mut state, NodeId(0), Mark { incarnation: Incarnation(40), ..FOUND });
        (0..).zip([sequence, 1]).for_each(|(node, it)| tell_remnant(&mut state, node, at(it)));
        let last = Position { interval: Epoch(9), sequence: 7 };
        let has_led =
            [0, 1].map(|id| (GroupId(id), Remnant::Whole { last, written: at(5), chunks: 2 }));
        tell(&mut state, 2, NodeCommand::Remnants(has_led.into()));
        assert_eq!(state.ranked_for_salvage()[0], NodeId(best), "{sequence}");
    }
}

#[test]
fn a_salvage_leaves_a_group_in_which_another_node_has_later_zeroes() {
    let mut state = with_two_best_nodes();
    let remnant = Remnant::Whole { last: at(9), written: at(5), chunks: 1 };
    tell(&mut state, 1, NodeCommand::Remnants(vec![(GroupId(1), remnant)]));
    assert_eq!(sources_after(&mut state, 0), [Some(0), None]);
}
