//! Whatever lateness causes comes out of a budget. `examples/troubles.rs` prints the counts, for any size.

use ballast_sim::troubles::{Fleet, Outcome, Trouble};
use ballast_sim::world::{millis, seconds};

const GATEWAYS: u32 = 450;
const SECONDS: u64 = 5;

/// Gateways are cheap to simulate, and make the fleet a large one.
fn suffer(trouble: Trouble) -> Outcome {
    let outcome = Fleet::new(1, 45, GATEWAYS, 2000.0).suffer(trouble, seconds(SECONDS));
    let Outcome { traffic, samples, leaves } = &outcome;
    let (requests, longest) = (samples.0.len(), samples.quantile(1.0));
    println!(
        "{trouble:?}: {} datagrams, {leaves} leaves, {requests} requests, {longest:?}",
        traffic.datagrams
    );
    outcome
}

#[test]
fn no_fault_of_a_few_nodes_adds_half_to_the_datagrams() {
    let calm = suffer(Trouble::Calm).traffic.datagrams;
    for trouble in [Trouble::DisksStall, Trouble::SilentRack, Trouble::RestartedRack] {
        let outcome = suffer(trouble);
        assert!(outcome.traffic.datagrams * 2 < calm * 3, "{trouble:?}, against {calm}");
        assert!(outcome.samples.quantile(0.99) < millis(20), "{trouble:?}");
    }
}

#[test]
fn a_starved_fleet_keeps_within_its_budgets() {
    let Outcome { traffic, samples, leaves } = suffer(Trouble::Starvation);
    // Each budget's savings, what time adds, and what the work does.
    let watches = u64::from(GATEWAYS) * (32 + 4 * SECONDS) + samples.0.len() as u64 / 4;
    assert!(traffic.by_kind["Watch"].messages <= watches);
    assert!(leaves <= (24 + 10) + 2 * 5 + 20, "{leaves} leaves");
}
