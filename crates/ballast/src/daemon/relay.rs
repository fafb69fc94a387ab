//! The relay daemon, which carries small messages between its host's daemons and other hosts.

use std::time::Duration;

use ballast_runtime::{Relay, RelayCounts, StopSignal, now};

use super::patiently;
use crate::config::RelayConfig;

const PRIORITY: i32 = -10;
const LOG_EVERY: Duration = Duration::from_secs(60);

pub fn run(config: &RelayConfig) -> anyhow::Result<()> {
    // Every daemon of the host waits for this one thread. Only a privileged process is granted this.
    rustix::process::setpriority_process(None, PRIORITY).ok();
    let longest_rest = Duration::from_micros(config.longest_rest_us.into());
    let mut relay = patiently(|| Relay::bind(config.listen, longest_rest))?;
    let stop = StopSignal::install(relay.waker())?;
    tracing::info!(listen = %config.listen, "relaying");
    while !stop.is_raised() {
        let log_at = now() + LOG_EVERY;
        while now() < log_at && !stop.is_raised() {
            relay.turn(log_at)?;
        }
        let RelayCounts { passed, returned } = relay.take_counts();
        if passed + returned > 0 {
            tracing::info!(passed, returned, "parcels");
        }
    }
    Ok(())
}
