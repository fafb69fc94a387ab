//! A monitor's marker outlasts a start that gets no further than its state.

use crate::{LIMIT, config_of, refused, start, twin};

#[test]
fn a_start_that_is_cut_short_does_not_cost_the_quorum() {
    let cluster = start();
    cluster.wait_healthy(LIMIT).unwrap();
    cluster.kill("monitor-2").unwrap();
    cluster.create_volume("both-are-sound", 1 << 20).unwrap();
    cluster.kill("monitor-0").unwrap();
    let not_a_folder = format!("state = {:?}", config_of(&cluster, "monitor-0"));
    refused(&mut twin(&cluster, "monitor-0", &not_a_folder), "cannot use the state");
    cluster.restart("monitor-0").unwrap();
    crate::eventually("a quorum", || cluster.status().ok());
}
