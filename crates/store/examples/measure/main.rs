//! Measures the store by itself. `cargo run --release -p ballast-store --example measure -- --help`
//!
//! The bytes go to a real file, and every read is checked. Latency is in simulated time, on a disk
//! that serves one operation at a time, so it is the same on any machine. CPU time is real.

mod disk;
mod driver;
mod full_index;
mod load;

use clap::Parser;

#[derive(Parser)]
enum Command {
    /// Fill a disk, load it, and report latency, disk traffic and CPU for each request.
    Load(load::Options),
    /// Fill a sparse disk's index, crash under load, and report memory and the time to open.
    FullIndex(full_index::Options),
}

fn main() {
    match Command::parse() {
        Command::Load(options) => load::run(&options),
        Command::FullIndex(options) => full_index::run(&options),
    }
}
