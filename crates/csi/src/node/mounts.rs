//! What is mounted where. It is read from the kernel's table, since looking at a path can hang with its disk.

use std::ffi::{CString, OsStr};
use std::fs;
use std::io::{self, ErrorKind};
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Context;
use rustix::fs::{major, minor};

use super::run;
use crate::capability::FileSystem;

#[derive(Debug, PartialEq)]
pub struct Mount {
    /// `MAJOR:MINOR`, of its file system.
    device: String,
    /// What it shows of that file system.
    root: PathBuf,
    pub path: PathBuf,
    pub is_read_only: bool,
    pub kind: String,
}

impl Mount {
    fn parse(line: &[u8]) -> Option<Self> {
        let fields = Vec::from_iter(line.split(|it| *it == b' '));
        let [_, _, device, root, path, options, rest @ ..] = &fields[..] else { return None };
        let kind = rest.iter().skip_while(|it| **it != b"-").nth(1)?;
        let [device, kind] = [device, kind].map(|it| String::from_utf8_lossy(it).into_owned());
        let is_read_only = options.starts_with(b"ro");
        Some(Self { device, root: unescape(root), path: unescape(path), is_read_only, kind })
    }

    fn all() -> anyhow::Result<Vec<Self>> {
        let table = fs::read("/proc/self/mountinfo").context("cannot list the mounts")?;
        Ok(table.split(|it| *it == b'\n').filter_map(Self::parse).collect())
    }

    /// The one on top.
    pub fn at(path: &Path) -> anyhow::Result<Option<Self>> {
        let (Some(parent), Some(name)) = (path.parent(), path.file_name()) else { return Ok(None) };
        let path = match parent.canonicalize() {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            parent => parent.with_context(|| format!("cannot find {}", path.display()))?.join(name),
        };
        Ok(Self::all()?.into_iter().rfind(|it| it.path == path))
    }

    /// Those of the file system on `device`, and those of the device itself.
    pub fn all_of(device: &Path) -> anyhow::Result<Vec<Self>> {
        let node =
            fs::metadata(device).with_context(|| format!("cannot find {}", device.display()))?;
        let [own, devices] =
            [node.rdev(), node.dev()].map(|it| format!("{}:{}", major(it), minor(it)));
        let is_of = |it: &Self| {
            it.device == own || it.device == devices && it.root.file_name() == device.file_name()
        };
        Ok(Self::all()?.into_iter().filter(is_of).collect())
    }

    pub fn is_of(&self, device: &Path) -> anyhow::Result<bool> {
        Ok(Self::all_of(device)?.contains(self))
    }

    pub fn file_system(&self) -> Option<FileSystem> {
        [FileSystem::Ext4, FileSystem::Xfs].into_iter().find(|it| it.name() == self.kind)
    }
}

/// The kernel writes a space, and a few other bytes, as a backslash and three octal digits.
fn unescape(field: &[u8]) -> PathBuf {
    let mut parts = field.split(|it| *it == b'\\');
    let mut bytes = parts.next().unwrap_or_default().to_vec();
    for (digits, rest) in parts.filter_map(|part| part.split_at_checked(3)) {
        bytes.push(digits.iter().fold(0, |byte, digit| byte << 3 | digit & 7));
        bytes.extend(rest);
    }
    OsStr::from_bytes(&bytes).into()
}

pub fn mount(
    device: &Path,
    path: &Path,
    file_system: FileSystem,
    flags: &[String],
) -> anyhow::Result<()> {
    // A clone has its parent's UUID, and may be mounted beside it.
    let own = if file_system == FileSystem::Xfs { "nouuid" } else { "defaults" };
    let options = flags.iter().fold(own.to_owned(), |all, flag| all + "," + flag);
    run(Command::new("mount").args(["-t", file_system.name(), "-o", &options]).args([device, path]))
        .with_context(|| {
            format!("the volume is not blank, and cannot be mounted as {}", file_system.name())
        })
}

/// It is made read-only before it appears. A later remount would not reach kubelet's namespace, nor follow a crash.
pub fn bind(source: &Path, target: &Path, is_read_only: bool) -> anyhow::Result<()> {
    let [from, to] = [source, target].map(|it| CString::new(it.as_os_str().as_bytes()));
    let (from, to, here) = (from?, to?, libc::AT_FDCWD);
    let check = |result: libc::c_long| {
        let result =
            RawFd::try_from(result).ok().filter(|it| *it >= 0).ok_or_else(io::Error::last_os_error);
        result.with_context(|| format!("cannot bind {} to {}", source.display(), target.display()))
    };
    let attr_set = if is_read_only { libc::MOUNT_ATTR_RDONLY } else { 0 };
    let attributes = libc::mount_attr { attr_set, attr_clr: 0, propagation: 0, userns_fd: 0 };
    // SAFETY: every pointer is to a value that outlives its call, and `open_tree` returns a new descriptor.
    unsafe {
        let flags = libc::OPEN_TREE_CLONE | libc::OPEN_TREE_CLOEXEC;
        let tree = OwnedFd::from_raw_fd(check(libc::syscall(
            libc::SYS_open_tree,
            here,
            from.as_ptr(),
            flags,
        ))?);
        let (tree, itself, size) = (tree.as_raw_fd(), c"".as_ptr(), size_of_val(&attributes));
        check(libc::syscall(
            libc::SYS_mount_setattr,
            tree,
            itself,
            libc::AT_EMPTY_PATH,
            &raw const attributes,
            size,
        ))?;
        check(libc::syscall(
            libc::SYS_move_mount,
            tree,
            itself,
            here,
            to.as_ptr(),
            libc::MOVE_MOUNT_F_EMPTY_PATH,
        ))?;
    }
    Ok(())
}

/// Does nothing if nothing is mounted there.
pub fn unmount(path: &Path) -> anyhow::Result<()> {
    while let Some(mount) = Mount::at(path)? {
        run(Command::new("umount").arg(mount.path))?;
    }
    Ok(())
}
