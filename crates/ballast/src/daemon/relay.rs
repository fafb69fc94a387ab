//! The relay daemon, which carries small messages between its host's daemons and other hosts.

use std::time::Duration;

use ballast_map::Time;
use ballast_runtime::{Relay, StopSignal};

use super::patiently;
use crate::config::RelayConfig;

const PRIORITY: i32 = -10;

pub fn run(config: &RelayConfig) -> anyhow::Result<()> {
    // Every daemon of the host waits for this one thread. Only a privileged process is granted this.
    rustix::process::setpriority_process(None, PRIORITY).ok();
    let longest_rest = Duration::from_micros(config.longest_rest_us.into());
    let mut relay = patiently(|| Relay::bind(config.listen, longest_rest))?;
    let stop = StopSignal::install(relay.waker())?;
    tracing::info!(listen = %config.listen, "relaying");
    while !stop.is_raised() {
        relay.turn(Time::NEVER)?;
    }
    Ok(())
}
