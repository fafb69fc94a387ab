//! `ballast credential`.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{bail, ensure};
use ballast_daemon::api::{Client, Method};
use ballast_daemon::files;
use ballast_daemon::renewal::RENEWAL_POLL;
use ballast_daemon::units::count;
use ballast_monitor::admin::{self, CREDENTIAL_LIFETIME, Certificate, TokenSummary};
use ballast_runtime::trust::{self, Authority, Role};
use clap::builder::{PossibleValuesParser, TypedValueParser};

use super::Options;
use super::output::table;
use crate::cluster_dir::ClusterDir;
use crate::deploy::{Daemon, Step, Token, TokenCommand, obtain, replace_authority};
use crate::output::note;

/// How long `renew-daemons` waits for the next daemon, before it names those that are left.
const RENEWAL_PATIENCE: Duration = Duration::from_secs(30);

#[derive(clap::Subcommand)]
pub enum Credential {
    /// List the cluster's credentials
    #[command(visible_alias = "ls")]
    List,
    /// Make a credential for a person, a backup job or a driver, or a new one for a member
    ///
    /// A backup job's or a driver's is only for the volumes whose names begin with NAME.
    Issue {
        #[arg(value_parser = any_role())]
        role: Role,
        name: String,
        #[arg(long, short, value_name = "FILE")]
        output: PathBuf,
    },
    /// Replace a credential in its file; a daemon that uses it changes over by itself
    Renew {
        file: PathBuf,
        /// Then revoke the old one
        #[arg(long)]
        revoke_old: bool,
    },
    /// Have every daemon renew its own credential now, and wait for those that run
    RenewDaemons,
    /// Have every daemon refuse a holder's credentials from now on
    ///
    /// An admin's name also covers the admin and read-only credentials that it has issued. To spare those, use --serial.
    Revoke {
        #[arg(required_unless_present = "serial")]
        name: Option<String>,
        /// Which holder is meant, if several have that name
        #[arg(long, conflicts_with = "serial", value_parser = any_role())]
        role: Option<Role>,
        /// Only the credential with this serial number, and what its holder has renewed from it
        #[arg(long, conflicts_with = "name")]
        serial: Option<u64>,
        /// Spare the renewal that has this serial number
        #[arg(long, value_name = "SERIAL", conflicts_with = "name")]
        keep: Option<u64>,
    },
    /// Take back a node or gateway that was revoked; it reconnects by itself
    ///
    /// The credential that it was using becomes good again. If that may have been stolen, issue a new one instead.
    Reinstate {
        name: String,
        /// Which is meant, if a node and a gateway have that name
        #[arg(long, value_parser = ["node", "gateway"])]
        role: Option<String>,
    },
    /// End every join token; members that have joined keep their credentials
    WithdrawTokens,
    /// Replace the cluster's signing key, in three steps; see docs/operating/deploy.md
    ReplaceAuthority { step: Step },
    /// Replace a lost or expired admin credential, using the signing key in the cluster's directory
    RecoverAdmin,
}

fn any_role() -> impl TypedValueParser<Value = Role> {
    PossibleValuesParser::new(Role::ALL.map(Role::as_str))
        .map(|word| Role::parse(&word).expect("a role"))
}

impl Credential {
    pub fn run(self, options: &Options) -> anyhow::Result<()> {
        let cluster = ClusterDir::new(options.cluster()?);
        match self {
            Self::List => {
                options.show::<Vec<_>>(&options.client()?.get(&["credentials"])?, |all| list(all))
            }
            Self::Issue { role, name, output } => issue(options, role, &name, &output),
            Self::Renew { file, revoke_old } => {
                let old = trust::Credential::load(&file)?.identity().clone();
                issue(options, old.role, &old.name, &file)?;
                if revoke_old {
                    thread::sleep(2 * RENEWAL_POLL);
                    let new = trust::Credential::load(&file)?.identity().serial;
                    revoke_serial(&options.client()?, old.serial, Some(new))?;
                }
                Ok(())
            }
            Self::RenewDaemons => renew_daemons(options),
            Self::Revoke { name: Some(name), role, .. } => revoke_holder(options, &name, role),
            Self::Revoke { serial, keep, .. } => {
                revoke_one(options, serial.expect("it is required without a name"), keep)
            }
            Self::Reinstate { name, role } => {
                let path = [path_of_holder(&name, role.as_deref()), vec!["reinstate"]].concat();
                options.client()?.order(&path, &())?;
                options.done(format!("{name} is a member again, and reconnects by itself."))
            }
            Self::WithdrawTokens => {
                options.client()?.delete(&["tokens"])?;
                options.done("No token admits anybody now.".into())
            }
            Self::ReplaceAuthority { step } => {
                options.done(replace_authority(&cluster, &options.credential()?, step)?)
            }
            Self::RecoverAdmin => {
                let client = cluster.key_holder(&own_authority(&cluster)?)?;
                let admin = obtain(&client, &["credentials"], Role::Admin, "admin")?;
                save(options, &admin, &cluster.credential_path("admin"))
            }
        }
    }
}

fn own_authority(cluster: &ClusterDir) -> anyhow::Result<Authority> {
    Ok(Authority::from_pem(&files::read(&cluster.authority_path())?)?)
}

/// For the orders that take the signing key. Without it, the monitors say where to find it.
pub fn key_holder(options: &Options) -> anyhow::Result<Client> {
    let cluster = ClusterDir::new(options.cluster()?);
    if options.credential()?.identity().role == Role::Admin && cluster.authority_path().exists() {
        return cluster.key_holder(&own_authority(&cluster)?);
    }
    options.client()
}

/// Once a new key signs, the monitors sign nothing for an admin of the old. Having the new one will do.
fn sponsor(options: &Options) -> anyhow::Result<Client> {
    let (cluster, own) = (ClusterDir::new(options.cluster()?), options.credential()?);
    match own_authority(&cluster) {
        Ok(new)
            if own.identity().role == Role::Admin
                && new.is_one_of_two()
                && !own.is_signed_by(&new) =>
        {
            cluster.key_holder(&new)
        }
        _ => options.client(),
    }
}

fn renew_daemons(options: &Options) -> anyhow::Result<()> {
    let client = options.client()?;
    let signed = || client.get::<Vec<Certificate>>(&["credentials"]);
    let before: BTreeSet<_> = signed()?.into_iter().map(|it| it.serial).collect();
    client.order(&["renewal", "all"], &())?;
    let (running, down) = Daemon::all(&client.status()?);
    let mut left = Vec::from_iter(&running);
    let mut deadline = Instant::now() + RENEWAL_PATIENCE;
    while !left.is_empty() {
        if Instant::now() > deadline {
            bail!("these have not renewed; their logs say why: {}", Daemon::list(left));
        }
        thread::sleep(RENEWAL_POLL / 4);
        let (mut new, awaited) = (signed()?, left.len());
        new.retain(|it| !before.contains(&it.serial) && it.used_with.is_some());
        left.retain(|daemon| !new.iter().any(|it| daemon.holds(it)));
        if left.len() < awaited {
            deadline = Instant::now() + RENEWAL_PATIENCE;
        }
    }
    let rest = match &down[..] {
        [] => String::new(),
        _ => format!(" These are down, and will when they start: {}.", Daemon::list(&down)),
    };
    options.done(format!("Renewed: {}.{rest}", count(running.len(), "daemon")))
}

pub fn token(options: &Options, command: &TokenCommand) -> anyhow::Result<()> {
    let client = options.client()?;
    let (role, args) = match command {
        TokenCommand::Node(args) => (admin::Role::Node, args),
        TokenCommand::Gateway(args) => (admin::Role::Gateway, args),
        TokenCommand::List => {
            let row = |it: &TokenSummary| {
                let expires = date(Duration::from_millis(it.expires_ms));
                [it.role.as_str().into(), expires, it.used.to_string(), it.uses_left.to_string()]
            };
            return options.show::<Vec<_>>(&client.get(&["tokens"])?, |all| {
                table(["FOR", "EXPIRES", "USED", "USES LEFT"], all.iter().map(row))
            });
        }
    };
    let token = Token::create(&client, &options.credential()?, role, args)?;
    options.show(&token.to_string(), String::clone)
}

pub fn date(since_1970: Duration) -> String {
    // The library writes no year after 9999.
    const LATEST: Duration = Duration::from_secs(253_402_300_799);
    humantime::format_rfc3339_seconds(UNIX_EPOCH + since_1970.min(LATEST)).to_string()
}

fn issue(options: &Options, role: Role, name: &str, file: &Path) -> anyhow::Result<()> {
    let cluster = options.credential()?.identity().cluster;
    let is_own = |old: trust::Credential| {
        let old = old.identity();
        (old.cluster, old.role, old.name.as_str()) == (cluster, role, name)
    };
    ensure!(
        !file.exists() || trust::Credential::load(file).is_ok_and(is_own),
        "{} exists, and is not a credential of {name} as {} in this cluster; name another file",
        file.display(),
        role.as_str()
    );
    save(options, &obtain(&sponsor(options)?, &["credentials"], role, name)?, file)
}

fn save(options: &Options, credential: &trust::Credential, file: &Path) -> anyhow::Result<()> {
    files::replace_secret(file, credential.to_pem())?;
    let serial = credential.identity().serial;
    let text = format!("Wrote {}, with serial number {serial}.", file.display());
    options.show(&serde_json::json!({ "serial": serial, "file": file }), |_| text)
}

const OWN_CREDENTIAL: &str = "that would revoke the credential in use; use another admin's";

fn revoke_holder(options: &Options, name: &str, role: Option<Role>) -> anyhow::Result<()> {
    let (client, own) = (options.client()?, options.credential()?.identity().clone());
    ensure!(own.name != name || role.is_some_and(|role| role != own.role), OWN_CREDENTIAL);
    let role = role.map(Role::as_str);
    let before = client.get(&["credentials"])?;
    client.delete(&path_of_holder(name, role))?;
    let held = ended_since(&client, before, |it| {
        it.name == name && role.is_none_or(|role| it.role == role)
    });
    if held.is_empty() {
        return options.done(format!(
            "No credential of {name} is on record, so check the name. Any that exists is revoked."
        ));
    }
    report_revocation(options, &held)
}

fn path_of_holder<'a>(name: &'a str, role: Option<&'a str>) -> Vec<&'a str> {
    role.map_or(vec!["holders", name], |role| vec!["roles", role, "holders", name])
}

fn revoke_one(options: &Options, serial: u64, keep: Option<u64>) -> anyhow::Result<()> {
    ensure!(options.credential()?.identity().serial != serial, OWN_CREDENTIAL);
    let client = options.client()?;
    let before: Vec<Certificate> = client.get(&["credentials"])?;
    if before.iter().all(|it| it.serial != serial) {
        note(format!("warning: {serial} is not on record. Check it."));
    }
    revoke_serial(&client, serial, keep)?;
    report_revocation(options, &ended_since(&client, before, |it| it.serial == serial))
}

/// Those that were named, and any others that were still good `before`.
fn ended_since(
    client: &Client,
    before: Vec<Certificate>,
    is_named: impl Fn(&Certificate) -> bool,
) -> Vec<Certificate> {
    let earlier: BTreeSet<_> = before.iter().filter(|it| it.revoked).map(|it| it.serial).collect();
    let mut ended: Vec<Certificate> = client.get(&["credentials"]).unwrap_or(before);
    ended.retain(|it| is_named(it) || it.revoked && !earlier.contains(&it.serial));
    ended
}

fn revoke_serial(client: &Client, serial: u64, keep: Option<u64>) -> anyhow::Result<()> {
    Ok(client.order_with(
        Method::DELETE,
        &["credentials", &serial.to_string()],
        &[("keep", keep)],
    )?)
}

fn report_revocation(options: &Options, ended: &[Certificate]) -> anyhow::Result<()> {
    let mut text = format!("Revoked {}.", count(ended.len().max(1), "credential"));
    if let Some(Certificate { name, .. }) = ended.iter().find(|it| it.role == Role::Admin.as_str())
    {
        let holders = Vec::from_iter(BTreeSet::from_iter(ended.iter().map(|it| it.name.as_str())));
        text += &format!(
            " Holders: {}. Every join token is withdrawn. Whatever else this admin has issued is still \
             good: see `ballast events --by {name}`.",
            holders.join(", ")
        );
    }
    options.done(text)
}

fn list(certificates: &[Certificate]) -> String {
    let row = |it: &Certificate| {
        let state = if it.revoked { "revoked" } else { "" };
        let end = |signed| date(Duration::from_millis(signed) + CREDENTIAL_LIFETIME);
        let expires = it.signed_ms.map_or("5 years after it was made".into(), end);
        [it.name.clone(), it.role.clone(), it.serial.to_string(), expires, state.into()]
    };
    table(["NAME", "ROLE", "SERIAL", "EXPIRES", ""], certificates.iter().map(row))
}
