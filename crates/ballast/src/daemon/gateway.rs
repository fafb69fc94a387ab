//! The gateway daemon.

use crate::config::GatewayConfig;

pub fn run(_config: &GatewayConfig) -> anyhow::Result<()> {
    anyhow::bail!("the gateway daemon is not built yet")
}
