//! `scripts/sabotage` takes minutes. This only checks that its patches have kept up with the code.

use std::fs;
use std::path::Path;

#[test]
fn every_patch_still_applies() {
    let sim = Path::new(env!("CARGO_MANIFEST_DIR"));
    let mut stale = Vec::new();
    for entry in fs::read_dir(sim.join("sabotage")).unwrap() {
        let path = entry.unwrap().path();
        let patch = fs::read_to_string(&path).unwrap();
        let applies = patch.split("\n--- a/").skip(1).all(|section| {
            let file = section.lines().next().unwrap();
            let source = fs::read_to_string(sim.join("../..").join(file)).unwrap_or_default();
            section.split("\n@@").skip(1).all(|hunk| source.contains(&before(hunk)))
        });
        stale.extend((!applies).then_some(path));
    }
    assert!(stale.is_empty(), "the code has moved from under {stale:#?}");
}

/// The lines that a hunk expects to find.
fn before(hunk: &str) -> String {
    let kept = hunk.lines().skip(1).filter_map(|line| line.strip_prefix([' ', '-']));
    kept.collect::<Vec<_>>().join("\n")
}
