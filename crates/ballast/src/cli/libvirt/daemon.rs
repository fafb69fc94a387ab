//! The files of the libvirt daemon that has called the hook. A hook must not call libvirt back.

use std::fs;
use std::os::unix::process::parent_id;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use ballast_daemon::gateway::handover::Stage;
use roxmltree::{Document, Node};
use serde::{Deserialize, Serialize};

use super::disks::child;
use super::image::unix_ms;

/// The flags of a migration with `--copy-storage-all` or `--copy-storage-inc`.
const COPIES_STORAGE: u64 = 0xc0;
/// That of `--copy-storage-synchronous-writes`.
const SYNCHRONOUS_WRITES: u64 = 1 << 18;

/// Where the system's libvirt keeps a domain's XML, and where a user's would.
pub fn definitions(domain: &str) -> Vec<PathBuf> {
    let users = variable("XDG_CONFIG_HOME").or_else(|| Some(variable("HOME")?.join(".config")));
    let roots = [PathBuf::from("/etc")].into_iter().chain(users);
    roots.map(|root| root.join(format!("libvirt/qemu/{domain}.xml"))).collect()
}

/// Where a user's libvirt would keep its records of running domains, and where the system's does.
fn record_directories() -> impl Iterator<Item = PathBuf> {
    let users = variable("XDG_RUNTIME_DIR").or_else(|| variable("XDG_CACHE_HOME"));
    let users = users.or_else(|| Some(variable("HOME")?.join(".cache")));
    users.map(|root| root.join("libvirt/qemu/run")).into_iter().chain(["/run/libvirt/qemu".into()])
}

/// The text of each of those records. It has the domain's XML, with any disks that have been plugged in.
pub fn running_domains() -> Vec<String> {
    let files = record_directories().flat_map(fs::read_dir).flatten().flatten().map(|it| it.path());
    let records = files.filter(|it| it.extension().is_some_and(|it| it == "xml"));
    records.flat_map(fs::read_to_string).collect()
}

/// A hook inherits little of the daemon's environment.
fn variable(name: &str) -> Option<PathBuf> {
    let all = fs::read_to_string(format!("/proc/{}/environ", parent_id())).ok()?;
    all.split('\0').find_map(|it| it.strip_prefix(name)?.strip_prefix('=')).map(PathBuf::from)
}

/// The file in which libvirt records a running domain's state. It does so before each step of a migration.
#[derive(clap::Args)]
pub struct Record {
    pub path: PathBuf,
    /// QEMU's, which tells this run of the domain from the next
    pub pid: String,
}

/// Why a domain has stopped.
#[derive(Clone, Copy, Deserialize, Serialize)]
pub enum Ending {
    /// Its memory is in a file, from which it may go on. The save lasted between these times.
    Saved { began_ms: u64, ended_ms: u64 },
    /// Its guest has gone on to another host.
    Migrated,
    /// Its guest has run, and cannot go on here.
    Final,
}

impl Record {
    pub fn of(domain: &str) -> Option<Self> {
        record_directories().find_map(|directory| {
            let path = directory.join(format!("{domain}.xml"));
            Some(Self { pid: read(&path, |it| it.attribute("pid").map(str::to_owned))?, path })
        })
    }

    /// To be asked as the domain stops. Nothing if it has failed to start.
    pub fn ending(&self, domain: &str) -> Option<Ending> {
        match read(&self.path, ending)? {
            // libvirt 9.0 drops the job from its record early if it migrates peer to peer after a cancellation.
            Ending::Final if is_logged_as_migrated(domain) => Some(Ending::Migrated),
            ending => Some(ending),
        }
    }

    /// Whether the migration that is under way copies any disks. The record does not say which.
    pub fn copies_storage(&self) -> bool {
        self.has_any_flag(COPIES_STORAGE)
    }

    /// Whether the guest's writes wait for that copy.
    pub fn has_synchronous_writes(&self) -> bool {
        self.has_any_flag(SYNCHRONOUS_WRITES)
    }

    fn has_any_flag(&self, wanted: u64) -> bool {
        let flags = read(&self.path, |status| {
            u64::from_str_radix(child(status, "job")?.attribute("flags")?.strip_prefix("0x")?, 16)
                .ok()
        });
        flags.is_some_and(|it| it & wanted != 0)
    }

    /// Nothing once this run of the domain has ended.
    pub fn stage(&self) -> Option<Stage> {
        read(&self.path, |it| (it.attribute("pid") == Some(&self.pid)).then(|| stage(it)))
    }
}

/// Whether libvirt's log of the domain gives that as the reason for the end of its latest run.
fn is_logged_as_migrated(domain: &str) -> bool {
    let users = variable("XDG_CACHE_HOME").or_else(|| Some(variable("HOME")?.join(".cache")));
    let users = users.map(|root| root.join("libvirt/qemu/log"));
    let mut directories = users.into_iter().chain(["/var/log/libvirt/qemu".into()]);
    let log = directories.find_map(|it| fs::read(it.join(format!("{domain}.log"))).ok());
    let is_event = |it: &&str| it.starts_with("starting up") || it.starts_with("shutting down");
    String::from_utf8_lossy(&log.unwrap_or_default())
        .lines()
        .filter_map(|it| Some(it.split_once(": ")?.1))
        .rfind(is_event)
        == Some("shutting down, reason=migrated")
}

fn read<T>(path: &Path, take: impl FnOnce(Node) -> Option<T>) -> Option<T> {
    take(Document::parse(&fs::read_to_string(path).ok()?).ok()?.root_element())
}

fn ending(status: Node) -> Option<Ending> {
    let job = |name| child(status, "job").and_then(|it| it.attribute(name));
    let began_ms = job("asyncStarted").and_then(|it| it.parse().ok());
    // One that dies while it runs on after a live snapshot is newer than that image.
    let has_halted = status.attribute("state") != Some("running");
    match (job("async"), job("phase"), began_ms) {
        (Some("start"), ..) => None,
        (Some("save" | "snapshot"), _, Some(began_ms)) if has_halted => {
            Some(Ending::Saved { began_ms, ended_ms: unix_ms(SystemTime::now()).unwrap_or(0) })
        }
        (Some("migration out"), Some("confirm3" | "confirm_resume"), _) => Some(Ending::Migrated),
        _ => Some(Ending::Final),
    }
}

/// libvirt leaves the phase `prepare` before it lets the guest run, but also before it gives up. Only a
/// domain that has arrived is running, or is paused for another reason than its migration.
fn stage(status: Node) -> Stage {
    let is_held = status.attribute("state") == Some("paused")
        && matches!(status.attribute("reason"), Some("migration" | "starting up"));
    let incoming = child(status, "job").filter(|it| it.attribute("async") == Some("migration in"));
    match (incoming.map(|job| job.attribute("phase")), status.attribute("state")) {
        (Some(Some("prepare")), _) => Stage::Absent,
        (_, Some("running" | "paused")) if !is_held => Stage::Arrived,
        _ => Stage::Deciding,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_migration_that_is_being_given_up_has_not_arrived() {
        for (state, reason, phase, expected) in [
            ("paused", "migration", Some("prepare"), Stage::Absent),
            ("paused", "migration", Some("finish3"), Stage::Deciding),
            ("shutoff", "failed", None, Stage::Deciding),
            ("running", "post-copy", Some("finish3"), Stage::Arrived),
            ("running", "migrated", None, Stage::Arrived),
            ("paused", "user", None, Stage::Arrived),
        ] {
            let job = phase.map(|it| format!("<job async='migration in' phase='{it}'/>"));
            let job = job.unwrap_or_default();
            let xml = format!("<domstatus state='{state}' reason='{reason}'>{job}</domstatus>");
            assert_eq!(stage(Document::parse(&xml).unwrap().root_element()), expected, "{xml}");
        }
    }
}
