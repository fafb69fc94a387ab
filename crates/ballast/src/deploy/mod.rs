//! A cluster on machines of its own: making one, joining it, and changing its monitors or authority.

mod authority;
mod crews;
mod daemons;
mod encrypt;
mod join;
mod monitors;
mod token;

pub use authority::{Step, replace_authority};
pub use daemons::Daemon;
pub use encrypt::retired_owner;
pub use join::{JoinArgs, join};
pub use monitors::{InitArgs, NewMonitor, add_monitor, init};
pub use token::{Token, TokenCommand};

use std::path::{Path, PathBuf};
use std::thread;

use ballast_daemon::api::{Application, Certified, Client};
use ballast_daemon::units::show_size;
use ballast_map::{ClusterId, NodeId};
use ballast_runtime::Disk;
use ballast_runtime::trust::{Credential, KeyRequest, Role};

use crate::output::note;

/// Makes a key here, and has the monitors sign it at `path`.
pub fn obtain(
    client: &Client,
    path: &[&str],
    role: Role,
    name: &str,
) -> anyhow::Result<Credential> {
    let key = KeyRequest::generate()?;
    let application = application(&key, role, name);
    certify(key, client, path, &application)
}

fn application(key: &KeyRequest, role: Role, name: &str) -> Application {
    let (role, name, public_key) = (role.to_string(), name.into(), key.public_key_pem());
    Application { role, name, public_key, lacks_rack: false }
}

fn certify(
    key: KeyRequest,
    client: &Client,
    path: &[&str],
    application: &Application,
) -> anyhow::Result<Credential> {
    let Certified { certificates } = client.post(path, application)?;
    Ok(key.complete(&certificates)?)
}

/// Refuses each of the disks that is new, and blank only at its ends. A drive takes long, so all are
/// read at once. The operator is told that `option` skips that.
pub fn read_through(
    disks: &[PathBuf],
    is_new: impl Fn(&Path) -> bool + Sync,
    option: &str,
) -> Vec<anyhow::Result<PathBuf>> {
    let check = |disk: &PathBuf| {
        if is_new(disk) {
            check_middle(disk, option)?;
        }
        Ok(disk.clone())
    };
    thread::scope(|scope| {
        let readers = Vec::from_iter(disks.iter().map(|disk| scope.spawn(|| check(disk))));
        readers.into_iter().map(|it| it.join().expect("a reader does not panic")).collect()
    })
}

fn check_middle(path: &Path, option: &str) -> anyhow::Result<()> {
    ballast_daemon::check_middle(path, |size| {
        let (size, path) = (show_size(size), path.display());
        note(format!("reading all {size} of {path}, to see that it is blank; {option} skips that"));
    })
}

/// Opens a disk if it holds the store of a node that has been removed from this cluster.
pub fn open_if_removed(
    path: &Path,
    cluster: ClusterId,
    is_removed: impl FnOnce(NodeId) -> anyhow::Result<bool>,
) -> anyhow::Result<Option<Disk>> {
    let mut disk = Disk::open(path, true)?;
    let Some(node) = ballast_daemon::owner(&mut disk, cluster) else { return Ok(None) };
    Ok(is_removed(node)?.then_some(disk))
}
