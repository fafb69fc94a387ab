//! A restore finishes the deletion of a volume that its backup never knew, and of no other.

use super::*;

#[test]
fn a_volume_made_and_deleted_since_the_backup_is_freed_on_the_node_that_still_has_it() {
    let (backup, mut state) = (cluster(), cluster());
    let new = |name: &str| NewVolume { name: name.into(), size: 1 << 20, shared: false };
    give(&mut state, [Order::CreateVolumes(vec![new("brief"), new("forgotten")])]);
    let ids = ["a", "brief", "forgotten"].map(|name| state.catalogue.find(name).unwrap().0);
    let mut behind = inventories(&state).remove(0);
    behind.top_layers.extend(ids.map(|id| (id, 0)));
    give(&mut state, [change("brief", VolumeOrder::Delete)]);
    let mut all = inventories(&state);
    all[0] = behind;
    let (restored, _) = restore_from(backup, &all, RestoreOptions::default()).unwrap();
    assert_eq!(ids.map(|id| restored.map.deleted.contains(id)), [false, true, false]);
}

#[test]
fn a_parent_that_the_restored_catalogue_keeps_is_not_freed() {
    let mut backup = cluster();
    give(&mut backup, [snapshot("a", "s", SnapshotOrder::Create)]);
    give(&mut backup, [snapshot("a", "s", SnapshotOrder::Clone(vec!["vm".into()]))]);
    let parent = backup.catalogue.find("a").unwrap().0;
    give(&mut backup, [change("a", VolumeOrder::Delete)]);
    let mut all = inventories(&backup);
    all[0].top_layers.extend([(parent, 0)]);
    all[1].deleted = VolumeSet::from_iter([parent]).runs().collect();
    let (restored, _) = restore_from(backup, &all, RestoreOptions::default()).unwrap();
    assert!(!restored.map.deleted.contains(parent));
}
