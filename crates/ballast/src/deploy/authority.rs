//! `ballast credential replace-authority`: a new signing key, with no downtime.
//!
//! Each step rewrites the authority's file, and every credential is renewed from it before the
//! next. So two members are never more than one step apart, and each trusts the other's signer.

use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, bail, ensure};
use ballast_daemon::api::Client;
use ballast_daemon::config::CREDENTIAL_LIFETIME;
use ballast_daemon::renewal::{RENEWAL_POLL, authorities_digest};
use ballast_daemon::{SwitchSecret, files};
use ballast_monitor::admin::Certificate;
use ballast_runtime::trust::{Authority, Credential, Role};

use super::Daemon;
use crate::cluster_dir::ClusterDir;

/// For a daemon that has just been given its credential to say so.
const PATIENCE: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Step {
    /// Make a new authority, and trust it beside the old one
    Begin,
    /// Sign with the new one
    Switch,
    /// Stop trusting the old one
    Finish,
}

/// Returns what to tell the operator.
pub fn replace_authority(
    cluster: &ClusterDir,
    admin: &Credential,
    step: Step,
) -> anyhow::Result<String> {
    let _lock = cluster.lock()?;
    let (path, next_path) = (cluster.authority_path(), cluster.credential_path("authority.next"));
    let present = Authority::from_pem(&files::read(&path)?)?;
    discard_if_in_use(&next_path, &present)?;
    let sample = present.issue(Role::ReadOnly, 0, "sample", CREDENTIAL_LIFETIME)?;
    ensure!(
        admin.authorities() == sample.authorities(),
        "the last step is not complete: your own credential has not been renewed since"
    );
    let authority = match (step, sample.authorities().len(), next_path.exists()) {
        (Step::Begin, 1, _) => {
            let next = present.successor()?;
            files::replace_secret(&next_path, next.to_pem())?;
            present.also_trusting(Some(&next))
        }
        (Step::Switch, 2, true) => {
            Authority::from_pem(&files::read(&next_path)?)?.also_trusting(Some(&present))
        }
        (Step::Finish, 2, false) => {
            // The old key's thief can make no more tokens, but those that it has made would soon work.
            cluster.client(admin.clone())?.delete(&["tokens"])?;
            present.also_trusting(None)
        }
        (_, 1, _) => bail!("the next step is `begin`"),
        (_, _, true) => bail!("the next step is `switch`"),
        (_, _, false) => bail!("the next step is `finish`"),
    };
    if !matches!(step, Step::Begin) {
        check_daemons(&cluster.client(admin.clone())?, authorities_digest(&sample))?;
    }
    if let Step::Finish = step {
        // Before the file changes, since a step that has changed it is not given again.
        cluster.key_holder(&authority)?.order(&["authority", "finish"], &())?;
    }
    let (secret_path, mut copies) = (SwitchSecret::path_beside(&path), String::new());
    if let Step::Switch = step {
        SwitchSecret::of(&authority).save(&secret_path)?;
        copies =
            format!(" and {} beside each node's and gateway's credential,", secret_path.display());
    }
    files::replace_secret(&path, authority.to_pem())?;
    match step {
        Step::Begin => {}
        Step::Switch => discard_if_in_use(&next_path, &authority)?,
        // It opens nothing now.
        Step::Finish => _ = fs::remove_file(&secret_path),
    }
    Ok(format!(
        "Now copy {} over each monitor's `authority`,{copies} and then renew every credential, \
         yours included. One that misses a step will be shut out by the next.",
        path.display()
    ))
}

/// A spare key means that `switch` is yet to come, and a `switch` that is cut short can leave it behind.
fn discard_if_in_use(spare: &Path, present: &Authority) -> anyhow::Result<()> {
    if spare.exists() && Authority::from_pem(&files::read(spare)?)?.key_pem() == present.key_pem() {
        fs::remove_file(spare).context("cannot remove the spare copy of the new key")?;
    }
    Ok(())
}

/// Every daemon that runs must use a credential of the step before, or this one would shut it out.
fn check_daemons(client: &Client, authorities: u64) -> anyhow::Result<()> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        let signed: Vec<Certificate> = client.get(&["credentials"])?;
        // They are oldest first.
        let in_use = |daemon: &Daemon| {
            signed.iter().rev().filter(|it| daemon.holds(it)).find_map(|it| it.used_with)
        };
        let (mut behind, _) = Daemon::all(&client.status()?);
        behind.retain(|daemon| in_use(daemon) != Some(authorities));
        if behind.is_empty() {
            return Ok(());
        }
        ensure!(
            Instant::now() < deadline,
            "the last step is not complete for {}. Check that every monitor has the new \
             `authority` and every other daemon any `switch.secret`, and run `ballast credential \
             renew-daemons`. To go on without a daemon, stop it or revoke it",
            Daemon::list(&behind)
        );
        thread::sleep(RENEWAL_POLL / 4);
    }
}
