//! `ballast monitor`.

use std::path::PathBuf;

use axum::http::Method;
use ballast_monitor::admin::{MonitorStatus, Status};

use super::Options;
use super::output::{table, word};
use crate::cluster_dir::ClusterDir;
use crate::deploy::{self, NewMonitor};
use crate::files;
use crate::units::show_size;

#[derive(clap::Subcommand)]
pub enum Monitor {
    /// List every monitor
    List,
    /// Add a monitor, and write the files that it needs
    Add(NewMonitor),
    /// Remove a monitor, dead or alive
    Remove { name: String },
    /// Save the monitors' state, which holds secrets, to a file
    Backup { file: PathBuf },
}

impl Monitor {
    pub fn run(self, options: &Options) -> anyhow::Result<()> {
        let client = options.client()?;
        match self {
            Self::List => {
                options.show(&client.get::<Status>(&["status"])?.monitors, |all| list(all))
            }
            Self::Add(new) => options.done(deploy::add_monitor(options.cluster()?, &client, &new)?),
            Self::Remove { name } => {
                client.delete(&["monitors", &name])?;
                ClusterDir::new(options.cluster()?).set_monitors(client.monitors()?)?;
                options.done(format!("{name} is removed. Stop it, and revoke its credential."))
            }
            Self::Backup { file } => {
                let backup = client.send(Method::GET, &["backup"], Vec::new())?;
                files::replace_secret(&file, &backup)?;
                options.done(format!(
                    "Saved {} to {}.",
                    show_size(backup.len() as u64),
                    file.display()
                ))
            }
        }
    }
}

fn list(monitors: &[MonitorStatus]) -> String {
    let row = |it: &MonitorStatus| [it.name.clone(), word(it.state), it.address.to_string()];
    table(["NAME", "STATE", "ADDRESS"], monitors.iter().map(row))
}
