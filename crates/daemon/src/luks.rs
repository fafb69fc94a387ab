//! Encrypted drives: LUKS2 through `cryptsetup`, with the store inside.
//!
//! The header is in the clear, and its label names the cluster and the node. So a drive says whose it
//! is with no key, and one that is locked is never taken for blank, damaged or foreign.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, bail, ensure};
use ballast_map::{BLOCK_SIZE, ClusterId, NodeId};
use serde::{Deserialize, Serialize};

/// How a drive's label begins, which is also its name in [`MAPPER`] while it is unlocked.
pub(crate) const PREFIX: &str = "ballast-";
const MAPPER: &str = "/dev/mapper";
/// Each copy of the header begins with this, and has its label at [`LABEL`].
const HEADERS: [(u64, &[u8]); 2] = [(0, b"LUKS\xba\xbe\0\x02"), (16 << 10, b"SKUL\xba\xbe\0\x02")];
const LABEL: std::ops::Range<usize> = 24..72;
const KEY_BYTES: std::ops::RangeInclusive<usize> = 32..=8192;
/// What `cryptsetup` exits with if no slot takes the key.
const WRONG_KEY: i32 = 2;

/// Where a node's encrypted drive is, and its key. The node's `disk` leads to the unlocked drive.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "kebab-case")]
pub struct Encryption {
    /// The drive itself.
    pub device: PathBuf,
    /// Where its key comes from.
    pub key: KeySource,
}

/// Where a key comes from. Every byte counts, as it does for `cryptsetup --key-file`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum KeySource {
    /// A file.
    File(PathBuf),
    /// A program that is given the node's name, and prints it.
    Command(PathBuf),
}

/// What unlocks a drive.
#[derive(PartialEq)]
pub struct Key(Vec<u8>);

impl KeySource {
    /// The key of the node with this name.
    pub fn fetch(&self, node: &str) -> anyhow::Result<Key> {
        let (Self::File(path) | Self::Command(path)) = self;
        let fetch = || {
            let key = if let Self::File(_) = self {
                let file = path.metadata()?;
                ensure!(file.is_file(), "it is no regular file");
                ensure!(file.mode() & 0o004 == 0, "every user can read it; run `chmod o-r` on it");
                fs::read(path)?
            } else {
                let mut command = Command::new(path);
                let output = command.arg(node).stderr(Stdio::inherit()).output()?;
                ensure!(output.status.success(), "it has ended with {}", output.status);
                output.stdout
            };
            let (len, least, most) = (key.len(), KEY_BYTES.start(), KEY_BYTES.end());
            ensure!(
                KEY_BYTES.contains(&len),
                "it gives {len} bytes, and a key has {least} to {most}"
            );
            Ok(Key(key))
        };
        fetch().with_context(|| format!("cannot get a key from {}", path.display()))
    }
}

/// The node that an encrypted drive was made for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Owner {
    /// Its cluster.
    pub cluster: ClusterId,
    /// Its number there.
    pub node: NodeId,
}

impl Owner {
    /// Of the drive at `path`, whether or not that is in use. Nothing if `join --encrypt` has not made it.
    pub fn at(path: &Path) -> std::io::Result<Option<Self>> {
        let (drive, mut failure) = (File::open(path)?, None);
        let found = Self::find(|offset| {
            let mut block = vec![0; BLOCK_SIZE];
            failure = drive.read_exact_at(&mut block, offset).err().or(failure.take());
            Some(block)
        });
        failure.filter(|_| found.is_none()).map_or(Ok(found), Err)
    }

    /// `read` gives the block at an offset.
    pub(crate) fn find<B: AsRef<[u8]>>(mut read: impl FnMut(u64) -> Option<B>) -> Option<Self> {
        HEADERS.into_iter().find_map(|(offset, magic)| {
            let block = read(offset).filter(|it| it.as_ref().starts_with(magic))?;
            let label = str::from_utf8(block.as_ref().get(LABEL)?).ok()?.trim_end_matches('\0');
            let (cluster, node) = label.strip_prefix(PREFIX)?.split_once('-')?;
            let cluster = ClusterId(u64::from_str_radix(cluster, 16).ok()?);
            Some(Self { cluster, node: NodeId(node.parse().ok()?) })
        })
    }

    fn label(self) -> String {
        format!("{PREFIX}{:016x}-{}", self.cluster.0, self.node.0)
    }

    /// Where its drive is while that is unlocked.
    pub fn mapping(self) -> PathBuf {
        Path::new(MAPPER).join(self.label())
    }

    /// Gives a drive a new header, and so makes noise of whatever it held under another.
    pub fn format(self, device: &Path, key: &Key) -> anyhow::Result<()> {
        // The key is random, so a slow derivation would only delay each start.
        let options =
            "luksFormat --type luks2 --pbkdf pbkdf2 --pbkdf-force-iterations 1000 --label";
        cryptsetup(options, [self.label().as_ref(), device], Some(key))
    }

    /// Does nothing, and needs no rights, if the drive is unlocked already.
    pub fn unlock(
        self,
        device: &Path,
        key: impl FnOnce() -> anyhow::Result<Key>,
    ) -> anyhow::Result<()> {
        let unlock = || {
            if crate::drive::lies_on(&self.mapping(), device) {
                return Ok(());
            }
            ensure!(
                Self::at(device)? == Some(self),
                "it has no encrypted header of this node's. If the drive has been replaced, remove \
                 the node, and join the new drive"
            );
            // A drive that is pulled and put back leaves a mapping that leads nowhere.
            self.lock()?;
            // The kernel's queues would add two changes of thread to each request.
            let options =
                "open --allow-discards --perf-no_read_workqueue --perf-no_write_workqueue";
            cryptsetup(options, [device, self.label().as_ref()], Some(&key()?))
        };
        unlock().with_context(|| format!("{} stays locked, and is unchanged", device.display()))
    }

    /// Has the kernel forget the key. Fails while the node runs.
    pub fn lock(self) -> anyhow::Result<()> {
        if self.mapping().exists() {
            cryptsetup("close", [self.label().as_ref()], None)
        } else {
            Ok(())
        }
    }

    /// After this no key opens the drive.
    pub fn destroy_key(self, device: &Path) -> anyhow::Result<()> {
        self.lock()?;
        // If it is unlocked under another name, the kernel keeps its key, and somebody uses it.
        drop(ballast_runtime::Disk::open(device, true)?);
        cryptsetup("erase", [device], None)
    }
}

/// Whether a path, as a node reports it, is that of an encrypted drive.
pub fn is_mapping(path: &str) -> bool {
    path.strip_prefix(MAPPER)
        .and_then(|it| it.strip_prefix('/'))
        .is_some_and(|it| it.starts_with(PREFIX))
}

/// Fails unless this machine can encrypt drives.
pub fn check_support() -> anyhow::Result<()> {
    cryptsetup("--version", [], None)
}

fn cryptsetup<const N: usize>(
    words: &str,
    paths: [&Path; N],
    key: Option<&Key>,
) -> anyhow::Result<()> {
    let mut command = Command::new("cryptsetup");
    command
        .arg("--batch-mode")
        .args(key.map(|_| "--key-file=-"))
        .args(words.split(' '))
        .args(paths);
    command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped());
    let mut child = command.spawn().context("cannot run cryptsetup; install cryptsetup-bin")?;
    // If it ends without reading, its own words say why.
    _ = child.stdin.take().zip(key).map(|(mut input, key)| input.write_all(&key.0));
    let output = child.wait_with_output()?;
    match output.status.code() {
        Some(0) => Ok(()),
        Some(WRONG_KEY) if key.is_some() => {
            bail!("the key is not this drive's. Every byte counts, even a newline at its end")
        }
        _ => bail!("cryptsetup has failed: {}", String::from_utf8_lossy(&output.stderr).trim()),
    }
}
