//! The figures in the documents are those of the committed results.

use std::path::Path;

#[test]
fn no_table_of_figures_is_stale() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let stale = Vec::from_iter(ballast_verify::scoreboard::stale_files(&root).unwrap().into_keys());
    assert!(stale.is_empty(), "run `cargo run --bin scoreboard tables` to renew {stale:?}");
}
