//! The node daemon.

use crate::config::NodeConfig;

pub fn run(_config: &NodeConfig, _force: bool) -> anyhow::Result<()> {
    anyhow::bail!("the node daemon is not built yet")
}
