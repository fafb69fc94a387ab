//! Tells the tests where `ballast` is, which Cargo does only for a package's own programs.

fn main() {
    let out = std::path::PathBuf::from(std::env::var_os("OUT_DIR").expect("Cargo sets it"));
    let profile = out.ancestors().nth(3).expect("it is PROFILE/build/PACKAGE/out");
    println!("cargo::rustc-env=CARGO_BIN_EXE_ballast={}", profile.join("ballast").display());
    println!("cargo::rerun-if-changed=build.rs");
}
