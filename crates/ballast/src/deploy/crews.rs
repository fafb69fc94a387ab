//! Deals a machine's new nodes into crews.

use std::path::Path;

use anyhow::Context;
use ballast_daemon::config::{self, CrewConfig, NodeConfig};
use ballast_daemon::files;

/// More disks save more processor time, and lengthen the slowest requests. See journal/crews.md.
pub const USUAL_SIZE: usize = 4;

/// The name of the crew that lists this node.
pub fn crew_of(node: &Path) -> Option<String> {
    Some(CrewConfig::listing(node)?.file_stem()?.display().to_string())
}

/// Lists the node `name` in the first crew in `dir` that has fewer than `size`, all of them on its `host`.
pub fn enlist(dir: &Path, name: &str, host: &str, size: usize) -> anyhow::Result<()> {
    let file = |name: &str| dir.join(format!("{name}.toml"));
    let is_neighbour = |other: &String| {
        config::load::<NodeConfig>(&file(other)).is_ok_and(|other| other.host == host)
    };
    let with_room = |number| {
        let crew = format!("{}{number}", CrewConfig::PREFIX);
        let path = file(&crew);
        let mut config =
            if path.exists() { config::load(&path).ok()? } else { CrewConfig::default() };
        config.crew.retain(|other| file(other).exists());
        let has_room = config.crew.len() < size && config.crew.iter().all(is_neighbour);
        (has_room && crew != name).then_some((path, config))
    };
    let (path, mut config) = (1..1000).find_map(with_room).context("no crew has room")?;
    config.crew.push(name.into());
    files::replace(&path, toml::to_string(&config)?)
}
