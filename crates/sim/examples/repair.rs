//! What repair costs tenants, beside what it costs them afterwards to have one node fewer.
//!
//! `cargo run --profile sim -p ballast-sim --example repair -- [--rates 4000,34000]`

use ballast_map::NodeId;
use ballast_monitor::admin::{NodeOrder, Order, Setting};
use ballast_sim::load::{Load, Profile, Samples};
use ballast_sim::world::{Cluster, DiskModel, Spec, millis, seconds};
use clap::Parser;
use rayon::prelude::*;

const VICTIM: NodeId = NodeId(3);

#[derive(Parser)]
struct Options {
    /// Requests a second
    #[arg(long, value_delimiter = ',', default_value = "4000,11500,34000")]
    rates: Vec<f64>,
    /// Of 4 MiB, in each of 16 volumes
    #[arg(long, default_value_t = 12)]
    chunks: u64,
}

#[derive(Clone, Copy, Debug)]
enum Case {
    Rebuild,
    Drain,
}

fn main() {
    let options = Options::parse();
    let cases = [Case::Rebuild, Case::Drain];
    let rows: Vec<_> = options.rates.iter().flat_map(|rate| cases.map(|it| (*rate, it))).collect();
    let lines: Vec<_> =
        rows.par_iter().map(|&(rate, case)| measure(&options, rate, case)).collect();
    println!("{}", lines.join("\n"));
}

fn measure(options: &Options, requests_per_second: f64, case: Case) -> String {
    let (bytes_per_second, operations_per_second) = (Some(200 << 20), Some(20_000));
    let disk = DiskModel { bytes_per_second, operations_per_second, ..DiskModel::default() };
    let (disk_bytes, store) = (4 << 30, ballast_store::Config::for_disk(4 << 30));
    let mut cluster =
        Cluster::serving(Spec { nodes: 9, disk, disk_bytes, store, ..Spec::default() });
    let shape =
        Profile { chunks_per_volume: options.chunks, blocks_per_chunk: 1024, ..Profile::default() };
    let mut load = Load::attach(&mut cluster, Profile { requests_per_second, ..shape });
    load.prefill(&mut cluster);
    load.run(&mut cluster, seconds(2));
    let healthy = load.run(&mut cluster, seconds(3)).quantile(0.99);

    match case {
        Case::Rebuild => {
            cluster.order(Order::Set(Setting::RebuildAfter(millis(100))));
            cluster.kill(VICTIM);
        }
        Case::Drain => cluster.order_node(VICTIM, NodeOrder::Drain),
    }
    // The failover is another matter.
    load.run(&mut cluster, millis(200));
    let (start, mut samples) = (cluster.now(), Samples::default());
    while !cluster.is_clean() {
        samples.0.extend(load.run(&mut cluster, millis(100)).0);
    }
    let (elapsed, during) = (cluster.now() - start, samples.quantile(0.99));
    let after = load.run(&mut cluster, seconds(2)).quantile(0.99);
    load.drain(&mut cluster);
    cluster.history.check();
    let copied = cluster.status().map_or(0, |status| status.bytes_copied) >> 20;
    format!(
        "{case:?} at {requests_per_second}: {copied} MiB in {elapsed:.1?}; p99 {healthy:.2?} at first, {:.2}x during, {:.2}x after",
        during.div_duration_f64(healthy),
        after.div_duration_f64(healthy)
    )
}
