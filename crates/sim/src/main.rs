//! Runs the simulator from the command line. See `docs/internals/simulator.md`.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::Instant;

use ballast_sim::costs::Costs;
use ballast_sim::meter::Counting;
use ballast_sim::seed::{self, Failure, Summary};
use ballast_sim::world::Trace;
use clap::Parser;
use mimalloc::MiMalloc;

/// A run allocates a few small things for each event, which took a sixth of its time with the system's.
#[global_allocator]
static ALLOCATOR: Counting<MiMalloc> = Counting(MiMalloc);

#[derive(Parser)]
#[command(about)]
enum Command {
    /// Runs many seeds, and lists those that fail.
    Search {
        #[arg(long, default_value_t = 0)]
        from: u64,
        #[arg(long, default_value_t = 2000)]
        count: u64,
        /// One for each core, unless given.
        #[arg(long)]
        threads: Option<usize>,
        /// Stops after this many failures.
        #[arg(long, default_value_t = 100)]
        max_failures: usize,
        /// Also lists how many seeds reached each fault and each kind of message.
        #[arg(long)]
        reached: bool,
    },
    /// Runs one seed, and prints every fault, message and disk operation.
    Replay { seed: u64 },
    /// Counts the allocations and turns that a small request takes in a healthy cluster.
    Costs {
        /// The percentage of requests that are writes.
        #[arg(long, default_value_t = 70, value_parser = clap::value_parser!(u8).range(..=100))]
        writes: u8,
    },
}

fn main() -> ExitCode {
    match Command::parse() {
        Command::Search { from, count, threads, max_failures, reached } => {
            let cores = || std::thread::available_parallelism().map_or(1, usize::from);
            std::panic::set_hook(Box::new(|_| {}));
            let began = Instant::now();
            let summary =
                seed::search(from..from + count, threads.unwrap_or_else(cores), max_failures);
            print_summary(&summary, reached, began);
            if !summary.failures.is_empty() {
                return ExitCode::FAILURE;
            }
        }
        Command::Costs { writes } => println!("{}", Costs::count(f64::from(writes) / 100.0)),
        Command::Replay { seed } => {
            tracing_subscriber::fmt().without_time().with_max_level(tracing::Level::DEBUG).init();
            let report = seed::run(seed, Trace::printed());
            println!("seed {seed} passed, with digest {:016x}", report.digest);
        }
    }
    ExitCode::SUCCESS
}

fn print_summary(summary: &Summary, reached: bool, began: Instant) {
    for (what, seeds) in summary.reached.iter().filter(|_| reached) {
        println!("{seeds:9} {what}");
    }
    let mut causes: BTreeMap<String, Vec<&Failure>> = BTreeMap::new();
    summary.failures.iter().for_each(|it| causes.entry(it.gist()).or_default().push(it));
    for failures in causes.values() {
        let seeds: Vec<u64> = failures.iter().map(|failure| failure.seed).collect();
        let line = failures[0].message.lines().next().unwrap_or_default();
        println!("FAILED {}: {line}\n  seeds {seeds:?}", seeds.len());
    }
    println!(
        "{} seeds passed and {} failed in {:.1?}: {} requests, {} changes of acting sets, \
         {:.1} simulated hours",
        summary.passed,
        summary.failures.len(),
        began.elapsed(),
        summary.requests,
        summary.acting_changes,
        summary.simulated.as_secs_f64() / 3600.0,
    );
}
