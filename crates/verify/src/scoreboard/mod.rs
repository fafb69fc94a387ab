//! Named incidents, played on real processes and scored against their targets.
//!
//! The incidents are data, in `incidents.toml`. Each gets a throwaway cluster of any build of the
//! program. Its faults all come from outside the daemons: FUSE disks, signals and the firewall.
//! A run yields figures, which are what results files keep, and targets are judged from those.

mod destinations;
mod figures;
mod flood;
mod freeze;
mod incident;
mod latency;
mod play;
mod promises;
mod results;
mod scenarios;
mod script;
mod setup;
mod tables;
mod target;
mod watch;

pub use figures::FIGURES;
pub use incident::{Catalogue, Hardware, Incident};
pub use play::{Settings, play};
pub use promises::Promises;
pub use results::{Results, Run};
pub use scenarios::{ScenarioResults, select_scenarios};
pub use tables::stale_files;
pub use target::{Judgement, Target, Verdict};
