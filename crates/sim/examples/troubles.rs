//! What a fleet sends in each kind of trouble, beyond what it sends when it is calm.
//!
//!     cargo run --profile sim -p ballast-sim --example troubles -- --nodes 150 --gateways 100

use ballast_sim::troubles::{Fleet, Trouble};
use ballast_sim::world::seconds;
use clap::Parser;
use rayon::prelude::*;

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 150)]
    nodes: u32,
    #[arg(long, default_value_t = 100)]
    gateways: u32,
    /// Requests a second, in all
    #[arg(long, default_value_t = 1000.0)]
    rate: f64,
    #[arg(long, default_value_t = 6)]
    seconds: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Only calm, and the troubles whose names contain this
    #[arg(long, default_value = "")]
    trouble: String,
}

fn main() {
    let options = Options::parse();
    let suffer = |trouble: &Trouble| {
        let fleet = Fleet::new(options.seed, options.nodes, options.gateways, options.rate);
        fleet.suffer(*trouble, seconds(options.seconds))
    };
    let mut troubles = Trouble::ALL.to_vec();
    troubles.retain(|it| *it == Trouble::Calm || format!("{it:?}").contains(&options.trouble));
    let outcomes: Vec<_> = troubles.par_iter().map(suffer).collect();
    let calm = &outcomes[0].traffic;
    for (trouble, outcome) in troubles.iter().zip(&outcomes) {
        let (traffic, samples) = (&outcome.traffic, &outcome.samples);
        let [p99, p999, longest] = [0.99, 0.999, 1.0].map(|share| samples.quantile(share));
        println!(
            "{trouble:?}: {} datagrams ({:.2}x), {} leaves; {} requests, p99 {p99:.1?}, p99.9 {p999:.1?}, longest {longest:.1?}",
            traffic.datagrams,
            traffic.datagrams as f64 / calm.datagrams as f64,
            outcome.leaves,
            samples.0.len(),
        );
        let more = traffic.by_kind.iter().map(|(kind, tally)| {
            let usual = calm.by_kind.get(kind).filter(|_| *trouble != Trouble::Calm);
            (tally.messages.saturating_sub(usual.map_or(0, |it| it.messages)), kind)
        });
        let mut more: Vec<_> = more.collect();
        more.sort_by(|one, other| other.cmp(one));
        let most = more.iter().take(14).map(|(count, kind)| format!("{kind} {count}"));
        println!("    {}", most.collect::<Vec<_>>().join(", "));
    }
}
