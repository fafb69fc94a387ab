//! The monitor daemon.

use crate::config::MonitorConfig;

pub fn run(_config: &MonitorConfig) -> anyhow::Result<()> {
    anyhow::bail!("the monitor daemon is not built yet")
}
