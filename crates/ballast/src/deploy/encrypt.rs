//! `join --encrypt` and `node erase`: making an encrypted drive, and ending one.

use std::fs::File;
use std::io::{Seek, SeekFrom};
use std::os::unix::fs::{FileTypeExt, OpenOptionsExt};
use std::path::{self, Path, PathBuf};

use anyhow::{Context, bail, ensure};
use ballast_daemon::luks::{self, Key, KeySource, Owner};
use ballast_daemon::units::show_size;
use ballast_runtime::Disk;
use ballast_store::{Contents, Store};
use rustix::fs::{FallocateFlags, fallocate};

use super::Token;
use crate::output::note;

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("key").args(["key_file", "key_command"])))]
pub struct EncryptArgs {
    /// Put LUKS2 on each drive. Its node unlocks it as it starts
    // Off by default, since it needs a key that is kept somewhere, and costs processor time. Turn it on
    // wherever a drive may leave your hands. See journal/encrypted-drives.md.
    #[arg(long, requires = "node", requires = "key")]
    encrypt: bool,
    /// The key: a file of 32 or more random bytes, which must stay where it is
    #[arg(long, value_name = "FILE", requires = "encrypt")]
    key_file: Option<PathBuf>,
    /// A program that is given a node's name, and prints its key
    #[arg(long, value_name = "PROGRAM", requires = "encrypt")]
    key_command: Option<PathBuf>,
}

impl EncryptArgs {
    /// Nothing if the drives are not to be encrypted.
    pub fn source(&self) -> anyhow::Result<Option<KeySource>> {
        Ok(match (&self.key_file, &self.key_command) {
            (Some(file), _) => Some(KeySource::File(path::absolute(file)?)),
            (_, Some(program)) => Some(KeySource::Command(path::absolute(program)?)),
            (None, None) => None,
        })
    }
}

/// The key for a new node, if nothing stands in the way of encrypting its drive.
pub fn prepare(source: &KeySource, name: &str, device: &Path) -> anyhow::Result<Key> {
    let found = device.metadata().with_context(|| format!("cannot use {}", device.display()))?;
    ensure!(
        found.file_type().is_block_device(),
        "{} is no drive, so encrypt the file system that holds it instead",
        device.display()
    );
    luks::check_support()?;
    let key = source.fetch(name)?;
    ensure!(key == source.fetch(name)?, "the key differs each time, so it would unlock nothing");
    Ok(key)
}

/// Makes a drive `owner`'s, unless an interrupted join has, and opens what lies inside.
pub fn open(owner: Owner, device: &Path, key: Key, is_used: bool) -> anyhow::Result<Disk> {
    let is_new = Owner::at(device)? != Some(owner);
    if is_new {
        if is_used {
            overwrite(device).with_context(|| format!("cannot overwrite {}", device.display()))?;
        }
        owner.format(device, &key)?;
    }
    owner.unlock(device, || Ok(key))?;
    let mut disk = Disk::open(&owner.mapping(), false)?;
    // What has never been written reads as noise, but so does a store whose roots have been overwritten.
    if Store::inspect(&mut disk)? == Contents::Foreign {
        ensure!(
            is_new || is_used,
            "{} is encrypted, and holds no store that can be read; --force formats it",
            device.display()
        );
        ballast_daemon::erase(&mut disk)?;
    }
    Ok(disk)
}

/// Tenants' old bytes would otherwise stay readable wherever the new store has yet to write.
fn overwrite(device: &Path) -> std::io::Result<()> {
    let mut drive = File::options().write(true).custom_flags(libc::O_EXCL).open(device)?;
    let size = drive.seek(SeekFrom::End(0))?;
    note(format!("overwriting all {} of {}", show_size(size), device.display()));
    fallocate(&drive, FallocateFlags::ZERO_RANGE | FallocateFlags::KEEP_SIZE, 0, size)?;
    drive.sync_all()
}

/// Whose a drive is whose key may be destroyed.
pub fn retired_owner(token: &Token, device: &Path) -> anyhow::Result<Owner> {
    let path = device.display();
    let found = Owner::at(device).with_context(|| format!("cannot read {path}"))?;
    let Some(owner) = found else { bail!("{path} is no drive that `join --encrypt` has made") };
    ensure!(owner.cluster == token.cluster, "{path} belongs to another cluster than the token");
    let route = ["join", &token.secret, "removed", &owner.node.to_string()];
    ensure!(
        token.client()?.post::<bool>(&route, &())?,
        "{path} is the drive of node number {}, which is still a member. First drain it and remove it",
        owner.node
    );
    Ok(owner)
}
