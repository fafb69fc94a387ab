//! What an incident is made of. The comments here are the reference for `incidents.toml`.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use serde::Deserialize;

use super::Target;
use super::script::Line;
use super::watch::Poll;

const BUILT_IN: &str = include_str!("../../incidents.toml");
/// The keys that `like` does not pass on.
const OWN_KEYS: [&str; 3] = ["name", "about", "core"];

/// One row of the scoreboard.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Incident {
    /// What the scoreboard and its results call it.
    pub name: String,
    /// What happens, in one sentence.
    pub about: String,
    /// Whether it is among the few that are played three times for every release.
    pub core: bool,
    /// An earlier incident, which supplies every key that this one leaves out.
    pub like: Option<String>,
    /// What the nodes' disks are like.
    pub hardware: Hardware,
    /// How many nodes there are.
    pub nodes: usize,
    /// Deals the nodes into so many failure domains, which faults can name as `rack-N`.
    pub racks: Option<usize>,
    /// The size of each of the tenants' volumes, which are filled first.
    pub volume_mib: u64,
    /// How many such volumes there are.
    pub volumes: usize,
    /// Leaves them empty instead, so that most writes are the first to their place.
    pub unfilled: bool,
    /// How many groups are big. A tenant uses the first, whose members faults can name as
    /// `member-0`, its primary, to `member-2`. The rest also have `member-0`, but neither of the others.
    pub big_groups: usize,
    /// How much cold data each of those holds.
    pub big_group_mib: u64,
    /// Uses the injector beneath each store, for a fleet that is too large to have a FUSE server
    /// for each disk. Its faults then do not come from outside, and end only if an action heals them.
    pub built_in_injector: bool,
    /// Gives each node a sparse disk of this size, and writes one block to nearly every chunk that
    /// it has room for. That fills the index, and takes 50 GiB of memory for three disks of 10 TB.
    pub full_disks_gb: Option<u64>,
    /// Puts the monitors' state on disks that take orders, like the nodes'.
    pub monitor_disks: bool,
    /// Orders for the disks of the nodes listed, given before the cluster is founded.
    pub disks: BTreeMap<String, String>,
    /// The time from the onset to the end, or the limit on it if `ends` says otherwise.
    pub seconds: u64,
    /// What ends the run.
    pub ends: Ending,
    /// What the tenants ask for.
    pub load: Load,
    /// What their busy neighbours ask for, if they have any.
    pub flood: Option<Flood>,
    /// Actions that are taken before the healthy window.
    pub before: Vec<String>,
    /// Actions with their times from the onset.
    pub faults: Vec<Line>,
    /// Actions that are taken once the figures are in, so that requests which still wait are answered.
    pub after: Vec<String>,
    /// Short stalls that strike at random from the onset on.
    pub stalls: Option<Stalls>,
    /// The nodes that deserve blame, with commas between.
    pub sick: String,
    /// Unless this is set, requests to groups with two sick members are timed apart from the rest.
    pub count_all_groups: bool,
    /// Besides these, every incident must end with no failed request.
    pub targets: Vec<Target>,
}

/// What the cluster runs on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Hardware {
    /// Disks in memory, and loopback
    #[default]
    Memory,
    /// Disks that take 0.5 ms for every operation
    Ssd,
    /// Disks of 200 MiB/s and 20,000 operations a second
    Limited,
    /// Files on this machine's own disk, in /var/tmp
    RealDisk,
    /// Disks that take 5 ms for every operation
    SlowDisks,
    /// A round trip of 3 ms between any two daemons
    SlowNetwork,
}

/// What ends an incident.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Ending {
    /// Its `seconds` are up.
    #[default]
    OnTime,
    /// Data has been copied, and every group is clean again.
    Repaired,
    /// Data has been copied, and no group has only one copy any more.
    TwoCopies,
    /// The last action has been taken, and every group is clean again.
    Clean,
    /// A scrub that starts at the onset has finished.
    Scrubbed,
}

/// The tenants whose latency is scored: an open loop of 70% writes on skewed volumes.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Load {
    /// Requests a second.
    pub rate: f64,
    /// Takes the place of `rate`: a share of the peak, which is measured first.
    pub peak_share: Option<f64>,
    /// The share of the load that is offered before the onset.
    pub rises_from: f64,
    /// For a tenth of the time, each volume runs at this multiple of its rate when calm.
    pub bursts: f64,
    /// Whether sizes range from a sector to 256 KiB. Otherwise all are 4 KiB.
    pub mixed_sizes: bool,
}

/// Neighbours that start at the onset, and go on alone for a while after the end.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Flood {
    pub volumes: usize,
    pub volume_mib: u64,
    pub requests: Requests,
    pub request_kib: u32,
    /// How many requests each volume keeps in flight.
    pub depth: usize,
    /// Makes it an open loop, at this multiple of the peak that `depth` gives. That lasts for the
    /// first two fifths of the incident, which leaves time to work off its backlog.
    pub peak_share: Option<f64>,
    /// Makes it an open loop, in which each volume gets `depth` writes at once, this often.
    pub bursts_per_second: Option<f64>,
    /// The volumes are clones of one image, and each is gone through from its start.
    pub boots: bool,
    /// The tenants are on gateway 0.
    pub gateway: usize,
}

/// What a flood sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Requests {
    Reads,
    Writes,
    Trims,
    /// The tenants' own mix.
    Mixed,
}

/// Random nodes' disks or processes stall at random times, for 10 to 300 ms.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Stalls {
    pub per_second: f64,
    /// Whether they come at even intervals instead, so that none overlaps the next.
    #[serde(default)]
    pub one_at_a_time: bool,
}

impl Default for Incident {
    fn default() -> Self {
        Self {
            name: String::new(),
            about: String::new(),
            core: false,
            like: None,
            hardware: Hardware::default(),
            nodes: 9,
            racks: None,
            volume_mib: 128,
            volumes: 16,
            unfilled: false,
            big_groups: 0,
            big_group_mib: 2048,
            built_in_injector: false,
            full_disks_gb: None,
            monitor_disks: false,
            disks: BTreeMap::new(),
            seconds: 60,
            ends: Ending::default(),
            load: Load::default(),
            flood: None,
            before: Vec::new(),
            faults: Vec::new(),
            after: Vec::new(),
            stalls: None,
            sick: String::new(),
            count_all_groups: false,
            targets: Vec::new(),
        }
    }
}

impl Default for Load {
    fn default() -> Self {
        Self { rate: 4000.0, peak_share: None, rises_from: 1.0, bursts: 1.0, mixed_sizes: false }
    }
}

impl Default for Flood {
    fn default() -> Self {
        Self {
            volumes: 4,
            volume_mib: 256,
            requests: Requests::Writes,
            request_kib: 4,
            depth: 128,
            peak_share: None,
            bursts_per_second: None,
            boots: false,
            gateway: 0,
        }
    }
}

impl Ending {
    /// Whether the copying that it waits for is done.
    pub(super) fn is_reached(self, poll: &Poll) -> bool {
        match self {
            Self::Repaired | Self::Clean => poll.is_clean(),
            Self::TwoCopies => poll.one_copy == 0.0,
            Self::OnTime | Self::Scrubbed => false,
        }
    }
}

impl Incident {
    /// The time from the onset to the end, at most.
    pub fn duration(&self) -> Duration {
        Duration::from_secs(self.seconds)
    }
}

/// Every incident, in the order of the table.
pub struct Catalogue(Vec<Incident>);

impl Catalogue {
    /// The project's own table.
    pub fn built_in() -> Self {
        Self::parse(BUILT_IN).expect("the built-in incidents are valid")
    }

    /// Reads a table in the form of `incidents.toml`.
    pub fn parse(text: &str) -> anyhow::Result<Self> {
        #[derive(Deserialize)]
        struct File {
            incident: Vec<toml::Table>,
        }
        let mut rows: Vec<(toml::Table, Incident)> = Vec::new();
        for mut table in toml::from_str::<File>(text)?.incident {
            if let Some(like) = table.get("like").and_then(toml::Value::as_str) {
                let found = rows.iter().find(|(_, earlier)| earlier.name == like);
                let (model, _) = found.with_context(|| format!("no earlier incident is {like}"))?;
                for (key, value) in model.iter().filter(|it| !OWN_KEYS.contains(&it.0.as_str())) {
                    table.entry(key).or_insert_with(|| value.clone());
                }
            }
            let name = table.get("name").context("an incident has no name")?;
            let mut incident: Incident =
                table.clone().try_into().with_context(|| format!("in the incident {name}"))?;
            ensure!(rows.iter().all(|it| it.1.name != incident.name), "two incidents are {name}");
            incident.targets.push("failures <= 0".parse()?);
            rows.push((table, incident));
        }
        Ok(Self(rows.into_iter().map(|(_, incident)| incident).collect()))
    }

    /// In the order of the table.
    pub fn incidents(&self) -> &[Incident] {
        &self.0
    }

    /// The incident of exactly this name.
    pub fn get(&self, name: &str) -> Option<&Incident> {
        self.0.iter().find(|incident| incident.name == name)
    }

    /// Those that a word stands for: a name, a prefix and `*`, `core`, `rest` or `all`.
    pub fn select(&self, word: &str) -> anyhow::Result<Vec<&Incident>> {
        let is_meant = |incident: &&Incident| match (word, word.strip_suffix('*')) {
            ("all", _) => true,
            ("core", _) => incident.core,
            ("rest", _) => !incident.core,
            (_, Some(prefix)) => incident.name.starts_with(prefix),
            _ => incident.name == word,
        };
        match Vec::from_iter(self.0.iter().filter(is_meant)) {
            none if none.is_empty() => bail!("there is no incident {word}; see `scoreboard list`"),
            some => Ok(some),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_built_in_target_refers_to_incidents_that_exist() {
        let catalogue = Catalogue::built_in();
        let targets = catalogue.incidents().iter().flat_map(|incident| &incident.targets);
        for name in targets.filter_map(Target::other_incident) {
            assert!(catalogue.get(name).is_some(), "{name}");
        }
    }

    #[test]
    fn an_incident_takes_what_it_leaves_out_from_the_one_that_it_is_like() {
        let text = "[[incident]]\nname = 'a'\ncore = true\nnodes = 24\nseconds = 5\n\
            [[incident]]\nname = 'b'\nlike = 'a'\nseconds = 7";
        let b = Catalogue::parse(text).unwrap().get("b").unwrap().clone();
        assert_eq!((b.nodes, b.seconds, b.core, b.targets.len()), (24, 7, false, 1));
    }
}
