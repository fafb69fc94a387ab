//! `ballast credential replace-authority`: a new signing key, with no downtime.
//!
//! Each step rewrites the authority's file, and every credential is renewed from it before the
//! next. So two members are never more than one step apart, and each trusts the other's signer.

use std::fs;

use anyhow::{Context, bail, ensure};
use ballast_daemon::config::CREDENTIAL_LIFETIME;
use ballast_daemon::files;
use ballast_runtime::trust::{Authority, Credential, Role};

use crate::cluster_dir::ClusterDir;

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
    let (path, next_path) = (cluster.authority_path(), cluster.credential_path("authority.next"));
    let present = Authority::from_pem(&files::read(&path)?)?;
    let sample = present.issue(Role::ReadOnly, 0, "sample", CREDENTIAL_LIFETIME)?;
    ensure!(
        admin.authorities() == sample.authorities(),
        "the last step is not complete: your own credential has not been renewed since"
    );
    let authority = match (step, sample.authorities().len(), next_path.exists()) {
        (Step::Begin, 1, _) => {
            let next = Authority::generate(present.cluster())?;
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
    files::replace_secret(&path, authority.to_pem())?;
    if let Step::Switch = step {
        fs::remove_file(&next_path).context("cannot remove the spare copy of the new key")?;
    }
    Ok(format!(
        "Now copy {} over each monitor's `authority`, and then renew every credential, yours \
         included. One that misses a step will be shut out by the next.",
        path.display()
    ))
}
