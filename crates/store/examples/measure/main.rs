//! Measures the store by itself. `cargo run --release -p ballast-store --example measure -- --help`

mod aged;
mod disk;
mod driver;
mod load;

use clap::Parser;

#[derive(Parser)]
enum Command {
    /// Fill a disk, load it, and report latency, disk traffic and CPU for each request.
    Load(load::Options),
    /// Age a store of 10 TB, load it and crash it. Report its writes, latency, memory and recovery.
    Aged(aged::Options),
}

fn main() {
    match Command::parse() {
        Command::Load(options) => load::run(&options),
        Command::Aged(options) => aged::run(&options),
    }
}
