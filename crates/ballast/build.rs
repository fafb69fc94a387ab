//! Lays the program out so that its code can lie in huge pages. See `crates/runtime/src/heap.rs`.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size=0x200000,-z,separate-code");
}
