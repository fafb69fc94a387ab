//! `ballast monitor`.

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use ballast_daemon::files;
use ballast_daemon::units::show_size;
use ballast_monitor::admin::{MonitorStatus, StopAdvice};

use super::Options;
use super::credential::key_holder;
use super::output::{confirm, confirm_loss, table, word};
use crate::cluster_dir::ClusterDir;
use crate::deploy::{self, NewMonitor};

/// A file that is this much longer than a backup is not read to its end, since it may be a whole disk.
const MAX_SHRINKAGE: u64 = 1 << 30;

#[derive(clap::Subcommand)]
pub enum Monitor {
    /// List every monitor
    #[command(visible_alias = "ls")]
    List,
    /// Have monitors that are all empty begin a new cluster, though they have had one
    Found {
        /// Do not ask first
        #[arg(long)]
        yes: bool,
    },
    /// Add a monitor, and write the files that it needs
    Add(NewMonitor),
    /// Remove a monitor, dead or alive
    #[command(visible_alias = "rm")]
    Remove {
        name: String,
        /// Go ahead even if a single monitor is left, with the only copy of the cluster's state
        #[arg(long)]
        leave_one: bool,
    },
    /// Have restarted monitors stop waiting for one that is down, at the risk of forgetting changes
    DeclareLost {
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
        /// Do not ask first
        #[arg(long)]
        yes: bool,
    },
    /// Succeed only if stopping this monitor leaves a quorum
    OkToStop { name: String },
    /// Save the monitors' state, which holds secrets, to a file
    Backup {
        file: PathBuf,
        /// Save it even if the nodes have shown it to be outdated, to a file that does not exist yet
        #[arg(long)]
        outdated: bool,
    },
    /// Fill a stopped monitor's empty state directory from a backup
    Restore(Restore),
}

const RISK_OF_LOSS: &str = "The other monitors will go on from the best state among them. That loses \
    nothing, unless all of them that held some change have lost their state or gone back in time: \
    volumes and writes may then be lost for good. If a monitor can be started, start it instead.";

const RISK_OF_FOUNDING: &str = "Monitors that are all empty will begin a new cluster, with no volumes. \
    If they have had a cluster and lost their state, restore a backup instead.";

#[derive(clap::Args)]
pub struct Restore {
    /// The monitor's configuration
    config: PathBuf,
    backup: PathBuf,
    /// From `ballast node inventory`, one for every node that the cluster had at the end
    #[arg(required = true)]
    inventories: Vec<PathBuf>,
    /// Go on without nodes that the backup names. This can lose data, unless they had been removed
    /// or are all in one failure domain
    #[arg(long)]
    forget_missing: bool,
    /// Go on though the nodes cannot say what has been deleted, flattened or rolled back since the
    /// backup. Volumes and snapshots to which that has happened will read wrong bytes
    #[arg(long)]
    risk_wrong_data: bool,
    /// If the nodes cannot say which snapshots have been deleted since the backup, delete them all
    #[arg(long)]
    forget_snapshots: bool,
    /// Go on though no inventory has any copy of some groups. What they held is lost for good, and
    /// reads as zeroes with no error
    #[arg(long)]
    give_up_lost_groups: bool,
}

impl Restore {
    fn run(&self) -> anyhow::Result<ballast_monitor::Restored> {
        let read = |path: &PathBuf| {
            serde_json::from_str(&files::read(path)?)
                .with_context(|| format!("{} is not an inventory", path.display()))
        };
        let inventories = ballast_monitor::Inventory::gather(self.inventories.iter().map(read))?;
        let backup = fs::read(&self.backup).context("cannot read the backup")?;
        let Self { forget_missing, risk_wrong_data, forget_snapshots, give_up_lost_groups, .. } =
            *self;
        let options = ballast_monitor::RestoreOptions {
            forget_missing,
            risk_wrong_data,
            forget_snapshots,
            give_up_lost_groups,
        };
        ballast_daemon::restore(
            &ballast_daemon::load(&self.config)?,
            &backup,
            &inventories,
            options,
        )
    }
}

impl Monitor {
    pub fn run(self, options: &Options) -> anyhow::Result<()> {
        match self {
            Self::Restore(restore) => {
                let ballast_monitor::Restored { renamed, doubts_new_names, .. } = restore.run()?;
                let mut advice =
                    "Restored. Start every monitor, the others with empty state.\n\
                    Any gateway may have lost clients since the backup, so a volume's next change bars \
                    the others from its bare name. Run `ballast volume forget-guests NAME` for each \
                    volume that you know has no old VM.\n\
                    The settings are the backup's, but `trust-disks` is off: check `ballast config show`. \
                    So are the uses of join tokens. A grant that was narrowed since the backup names at most \
                    one gateway. Repeat any revocation, grant or change of sharing that came after the \
                    backup and before `upgrade finish`.".to_owned();
                if doubts_new_names {
                    advice += "\nThe names of some lost volumes are unknown, so any new volume may have one. \
                        Its first write bars the other gateways, and a rollback or an import bars them all. \
                        Once the VMs of all lost volumes have ended, and before you make new ones, run \
                        `ballast volume forget-guests '*'`.";
                }
                if !renamed.is_empty() {
                    advice += &format!(
                        "\nThese volumes were renamed after the backup, and their last names are \
                         unknown. Or, where the name says so, their imports may never have ended. \
                         Check each, and rename it again: {}",
                        renamed.join(", ")
                    );
                }
                options.done(advice)
            }
            Self::List => options.show(&options.client()?.status()?.monitors, |all| list(all)),
            Self::Found { yes } => {
                confirm(yes, RISK_OF_FOUNDING, "new")?;
                key_holder(options)?.order(&["founding", "anew"], &())?;
                options.done("The monitors have a cluster.".into())
            }
            Self::Add(new) => {
                options.done(deploy::add_monitor(options.cluster()?, &options.client()?, &new)?)
            }
            Self::Remove { name, leave_one } => {
                let mut path = vec!["monitors", &name];
                path.extend(leave_one.then_some("leave-one"));
                options.client()?.delete(&path)?;
                ClusterDir::new(options.cluster()?).set_monitors(options.client()?.monitors()?)?;
                options.done(format!("{name} is removed. Stop it, and revoke its credential."))
            }
            Self::DeclareLost { names, yes } => {
                confirm_loss(yes, RISK_OF_LOSS, &names)?;
                let client = key_holder(options)?;
                super::several::each(&names, "declared lost", |name| {
                    client.order(&["monitors", name, "lost"], &())
                })?;
                options.done(format!("No longer awaited: {}.", names.join(", ")))
            }
            Self::OkToStop { name } => ok_to_stop(options, &name),
            Self::Backup { file, outdated } => back_up(options, &file, outdated),
        }
    }
}

fn ok_to_stop(options: &Options, name: &str) -> anyhow::Result<()> {
    let client = options.client()?;
    let all = client.status()?.monitors;
    ensure!(all.iter().any(|it| it.name == name), "no such monitor: {name}");
    let left = all.iter().filter(|it| it.name != name && it.votes()).count();
    ensure!(2 * left > all.len(), "only {left} of {} monitors would be voting", all.len());
    let advice: StopAdvice = client.get(&["ok-to-stop", &format!("monitor={name}")])?;
    ensure!(
        advice.ok,
        "there would be no quorum without {name}: another monitor's disk hangs, its credential is \
             revoked or its host is in maintenance"
    );
    options.done("Yes.".into())
}

fn back_up(options: &Options, file: &Path, outdated: bool) -> anyhow::Result<()> {
    let path: &[_] = if outdated { &["backup", "outdated"] } else { &["backup"] };
    let backup = options.client()?.download(path)?;
    let mut target = file.to_owned();
    if let Ok(present) = file.symlink_metadata() {
        let refusal = || format!("{} is left as it is; name another file", file.display());
        ensure!(!outdated, "an outdated state replaces nothing, so {}", refusal());
        let is_own = [0, rustix::process::geteuid().as_raw()].contains(&present.uid());
        ensure!(is_own || !present.is_symlink(), "it is another user's link, so {}", refusal());
        // To replace a link would leave the file that it names stale.
        target = file.canonicalize().with_context(refusal)?;
        ensure!(target.is_file(), "a backup needs a regular file, so {}", refusal());
        let (mut old, limit) = (Vec::new(), backup.len() as u64 + MAX_SHRINKAGE);
        let read = File::open(&target).and_then(|it| it.take(limit).read_to_end(&mut old));
        read.with_context(refusal)?;
        ballast_monitor::check_replacement(&old, &backup).with_context(refusal)?;
    }
    files::replace_private(&target, &backup)?;
    options.done(format!("Saved {} to {}.", show_size(backup.len() as u64), file.display()))
}

fn list(monitors: &[MonitorStatus]) -> String {
    let row = |it: &MonitorStatus| {
        let version = it.version.as_ref().map_or("-".into(), |it| it.release.clone());
        [it.name.clone(), word(it.state), it.address.to_string(), version]
    };
    table(["NAME", "STATE", "ADDRESS", "VERSION"], monitors.iter().map(row))
}
