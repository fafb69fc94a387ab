//! Whether a domain that libvirt is about to start is arriving from another host.
//!
//! libvirt does not say. It calls the hook with `migrate`, and for a live migration with `prepare` a
//! moment later. But a migration that is offline, or that fails early, ends with no further call, and
//! the next `prepare` is then an ordinary start, for which nothing may be shared.

use std::fs::{self, File};
use std::os::unix::process::parent_id;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};

/// The longest that libvirt is expected to take from one call to the next.
const PREPARE_WITHIN: Duration = Duration::from_secs(30);

/// What is known of a domain's arrival is kept in empty files, among the gateway's sockets.
pub struct Arrival<'a> {
    name: &'a str,
    uuid: &'a str,
    announced: PathBuf,
    believed: PathBuf,
}

impl<'a> Arrival<'a> {
    pub fn of(name: &'a str, uuid: &'a str, directory: &Path) -> Self {
        let note = |kind| directory.join(format!("{}.{kind}", uuid.replace('/', "")));
        Self { name, uuid, announced: note("announced"), believed: note("arriving") }
    }

    pub fn announce(&self) -> anyhow::Result<()> {
        self.forget();
        let made = File::create_new(&self.announced);
        made.map(drop).with_context(|| format!("cannot make {}", self.announced.display()))
    }

    pub fn forget(&self) {
        _ = fs::remove_file(&self.announced);
        _ = fs::remove_file(&self.believed);
    }

    /// To be asked once, as the domain is prepared.
    pub fn is_believed(&self) -> anyhow::Result<bool> {
        let modified = |path: &Path| path.metadata().and_then(|it| it.modified()).ok();
        let is_live = modified(&self.announced).is_some_and(|announced| {
            // An offline migration saves the definition. A live one does so only at its end.
            let is_saved = self.definitions().iter().any(|it| modified(it) >= Some(announced));
            !is_saved && announced.elapsed().unwrap_or_default() < PREPARE_WITHIN
        });
        if is_live {
            fs::rename(&self.announced, &self.believed)?;
        } else {
            self.forget();
        }
        Ok(is_live)
    }

    /// Once QEMU runs, its arguments show the truth. On an error libvirt stops it, and releases the domain.
    pub fn confirm(&self) -> anyhow::Result<()> {
        if fs::remove_file(&self.believed).is_err() {
            return Ok(());
        }
        let processes = fs::read_dir("/proc").into_iter().flatten().flatten();
        let mut lines =
            processes.filter_map(|it| fs::read_to_string(it.path().join("cmdline")).ok());
        let qemu = lines.find(|line| line.contains(&format!("\0-uuid\0{}\0", self.uuid)));
        ensure!(
            qemu.is_none_or(|line| line.contains("\0-incoming\0")),
            "a migration of {} to this host has just failed, so it may be running elsewhere; if \
             it is not, start it again",
            self.name
        );
        Ok(())
    }

    /// Where the system's libvirt keeps the domain's XML, and where a user's would.
    fn definitions(&self) -> Vec<PathBuf> {
        // A hook inherits little of the daemon's environment.
        let daemon =
            fs::read_to_string(format!("/proc/{}/environ", parent_id())).unwrap_or_default();
        let variable =
            |name| daemon.split('\0').find_map(|it| it.strip_prefix(name)).map(Path::new);
        let users = variable("XDG_CONFIG_HOME=").map(Path::to_owned);
        let users = users.or_else(|| Some(variable("HOME=")?.join(".config")));
        let roots = [PathBuf::from("/etc")].into_iter().chain(users);
        roots.map(|root| root.join(format!("libvirt/qemu/{}.xml", self.name))).collect()
    }
}
