//! The files of the libvirt daemon that has called the hook. A hook must not call libvirt back.

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::process::parent_id;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use ballast_daemon::gateway::handover::Stage;
use roxmltree::{Document, Node};
use serde::{Deserialize, Serialize};

use super::disks::child;

/// How a saved image begins. The domain's XML follows a short header, with its UUID near the top.
const IMAGE_MAGIC: &str = "LibvirtQemudSave";
const IMAGE_HEAD: u64 = 4096;
/// The flags of a migration with `--copy-storage-all` or `--copy-storage-inc`.
const COPIES_STORAGE: u64 = 0xc0;

/// When the image that libvirt is about to restore was written. It does not name that, but has it open,
/// or has a child read it past the cache. Of several, the oldest counts.
pub fn image_written_ms(uuid: &str) -> Option<u64> {
    let list =
        |path: String| fs::read_dir(path).into_iter().flatten().flatten().map(|it| it.path());
    let daemon = parent_id().to_string();
    let threads = list(format!("/proc/{daemon}/task"));
    let children: String = threads.flat_map(|it| fs::read_to_string(it.join("children"))).collect();
    let processes = children.split_whitespace().chain([&*daemon]);
    let is_image = |path: &PathBuf| {
        let mut head = Vec::new();
        _ = File::open(path).and_then(|it| it.take(IMAGE_HEAD).read_to_end(&mut head));
        let head = String::from_utf8_lossy(&head);
        head.starts_with(IMAGE_MAGIC) && head.contains(&format!("<uuid>{uuid}</uuid>"))
    };
    let is_large_file =
        |path: &PathBuf| path.metadata().is_ok_and(|it| it.is_file() && it.len() > IMAGE_HEAD);
    let files = processes.flat_map(|it| list(format!("/proc/{it}/fd"))).filter(is_large_file);
    files.filter(is_image).filter_map(|it| written_ms(&it)).min()
}

fn written_ms(path: &Path) -> Option<u64> {
    let time = path.metadata().and_then(|it| it.modified()).ok()?;
    time.duration_since(UNIX_EPOCH).ok()?.as_millis().try_into().ok()
}

/// Where the system's libvirt keeps a domain's XML, and where a user's would.
pub fn definitions(domain: &str) -> Vec<PathBuf> {
    let users = variable("XDG_CONFIG_HOME").or_else(|| Some(variable("HOME")?.join(".config")));
    let roots = [PathBuf::from("/etc")].into_iter().chain(users);
    roots.map(|root| root.join(format!("libvirt/qemu/{domain}.xml"))).collect()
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
    /// Its memory is in a file, from which it may go on. Its QEMU had begun at this time.
    Saved { began_ms: u64 },
    /// Its guest has gone on to another host.
    Migrated,
    /// Its guest has run, and cannot go on here.
    Final,
}

impl Record {
    pub fn of(domain: &str) -> Option<Self> {
        let users = variable("XDG_RUNTIME_DIR").or_else(|| variable("XDG_CACHE_HOME"));
        let users = users.or_else(|| Some(variable("HOME")?.join(".cache")));
        let users = users.map(|root| root.join("libvirt/qemu/run"));
        users.into_iter().chain(["/run/libvirt/qemu".into()]).find_map(|directory| {
            let path = directory.join(format!("{domain}.xml"));
            Some(Self { pid: read(&path, |it| it.attribute("pid").map(str::to_owned))?, path })
        })
    }

    /// To be asked as the domain stops. Nothing if it has failed to start.
    pub fn ending(&self) -> Option<Ending> {
        read(&self.path, |status| {
            let job = |name| child(status, "job").and_then(|it| it.attribute(name));
            match (job("async"), job("phase")) {
                (Some("start"), _) => None,
                (Some("save" | "snapshot"), _) => Some(Ending::Saved {
                    began_ms: written_ms(&self.path.with_extension("pid")).unwrap_or(0),
                }),
                (Some("migration out"), Some("confirm3" | "confirm_resume")) => {
                    Some(Ending::Migrated)
                }
                _ => Some(Ending::Final),
            }
        })
    }

    /// Whether the migration that is under way copies any disks. The record does not say which.
    pub fn copies_storage(&self) -> bool {
        let flags = read(&self.path, |status| {
            u64::from_str_radix(child(status, "job")?.attribute("flags")?.strip_prefix("0x")?, 16)
                .ok()
        });
        flags.is_some_and(|it| it & COPIES_STORAGE != 0)
    }

    /// Nothing once this run of the domain has ended.
    pub fn stage(&self) -> Option<Stage> {
        read(&self.path, |it| (it.attribute("pid") == Some(&self.pid)).then(|| stage(it)))
    }
}

fn read<T>(path: &Path, take: impl FnOnce(Node) -> Option<T>) -> Option<T> {
    take(Document::parse(&fs::read_to_string(path).ok()?).ok()?.root_element())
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
