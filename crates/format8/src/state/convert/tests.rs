use std::collections::BTreeSet;

use ballast_shape::{Shape, samples};

use super::*;

#[test]
fn every_difference_from_format_7_is_accounted_for() {
    let old = Shape::of::<format7::State>().without_positions();
    let found = BTreeSet::from_iter(old.differences(&Shape::of::<State>().without_positions()));
    let lines = include_str!("differences.txt").lines().filter(|it| !it.starts_with('#'));
    let listed = lines.map(|it| it.split_once(' ').expect("a path, and what becomes of it").0);
    let listed: BTreeSet<_> = listed.map(String::from).collect();
    assert!(
        found == listed,
        "see the top of state/convert/mod.rs. Its differences.txt lacks {:#?}\nand has no use for {:#?}",
        found.difference(&listed).collect::<Vec<_>>(),
        listed.difference(&found).collect::<Vec<_>>(),
    );
}

#[test]
fn every_field_and_variant_of_format_7_has_a_place_in_the_new_state() {
    for mut old in samples::<format7::State>() {
        prepare(&mut old);
        by_name::<State>(&old).expect("see the top of state/convert/mod.rs");
    }
}

#[test]
fn going_by_name_loses_nothing_of_format_7() {
    for old in samples::<format7::State>() {
        let again: format7::State = by_name(&old).unwrap();
        assert_eq!(postcard::to_stdvec(&again), postcard::to_stdvec(&old));
    }
}

#[test]
fn the_volumes_of_format_7_keep_their_serial_numbers() {
    let mut volumes = Vec::new();
    for mut old in samples::<format7::State>() {
        prepare(&mut old);
        volumes.extend(by_name::<State>(&old).unwrap().catalogue.after(None).cloned());
    }
    assert!(!volumes.is_empty() && volumes.iter().all(|it| it.has_cut_serial));
}

/// Only a member of the old acting set is sure to hold every acknowledged write.
#[test]
fn a_conversion_changes_no_group_and_takes_one_epoch() {
    fn take<T: DeserializeOwned>(bytes: &mut &[u8], after: usize) -> T {
        let len = u32::from_le_bytes(bytes.split_off(..4).unwrap().try_into().unwrap());
        postcard::from_bytes(bytes.split_off(..len as usize + after).unwrap()).unwrap()
    }
    let logs = concat!(env!("CARGO_MANIFEST_DIR"), "/../format7/tests/logs");
    for file in std::fs::read_dir(logs).unwrap() {
        let mut log = &std::fs::read(file.unwrap().path()).unwrap()[..];
        let mut old: format7::State = take(&mut log, 0);
        while !log.is_empty() {
            old.apply(take(&mut log, 4));
            let mut new = convert(&old);
            new.complete_conversion(0);
            assert!(new.map.groups == by_name::<Vec<_>>(&old.map.groups).unwrap());
            assert_eq!(new.map.epoch.0, old.map.epoch.0 + 1);
            assert_eq!(new.stamps.kept.iter().nth_back(1), old.stamps.kept.back());
        }
    }
}
