//! The committed OpenAPI file is the one that the routes describe.

use std::{env, fs};

#[test]
fn the_openapi_file_is_current() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/reference/openapi.json");
    let current = ballast_daemon::api::openapi().to_pretty_json().unwrap() + "\n";
    if env::var_os("UPDATE_OPENAPI").is_some() {
        fs::write(path, &current).unwrap();
    }
    let committed = fs::read_to_string(path).unwrap();
    assert!(
        committed == current,
        "run `UPDATE_OPENAPI=1 cargo test -p ballast --test operators openapi`"
    );
}
