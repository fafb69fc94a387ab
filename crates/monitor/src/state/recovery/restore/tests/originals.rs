//! A restore keeps a flattened clone's parent, as the flattening did.

use super::*;

#[test]
fn a_flattening_that_is_made_again_keeps_the_parent_whatever_the_backup_knows() {
    let mut state = cluster();
    give(&mut state, [snapshot("a", "s", SnapshotOrder::Create)]);
    give(&mut state, [snapshot("a", "s", SnapshotOrder::Clone(vec!["vm".into()]))]);
    let [parent, clone] = ["a", "vm"].map(|name| state.catalogue.find(name).unwrap().0);
    let mut backups = vec![state.clone()];
    // As one of format 8 comes to a restore.
    Arc::make_mut(&mut backups[0].map).settings.format = Format(8);
    let upgrade = Order::RaiseFormat { format: FORMAT, without: Vec::new() };
    for order in [upgrade, change("vm", VolumeOrder::Flatten)] {
        give(&mut state, [order]);
        backups.push(state.clone());
    }
    state.step.epoch = state.map.epoch.next();
    state.note_flattened(state.flattening_of(clone).unwrap(), u64::MAX);
    give(&mut state, [change("a", VolumeOrder::Delete)]);
    backups.push(state.clone());
    for backup in backups {
        let (mut restored, _) = restore(backup, &state).unwrap();
        restored.forest.spread = restored.map.epoch;
        restored.settle(clone);
        assert!(restored.originals_of(clone).map(|(volume, ..)| volume).eq([parent]));
        assert!(!restored.map.deleted.contains(parent));
        restored.release_original(clone);
        assert!(restored.map.deleted.contains(parent));
    }
}
