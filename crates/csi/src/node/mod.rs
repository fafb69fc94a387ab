//! The calls that kubelet makes on each machine.
//!
//! Staging connects the attachment and mounts its file system, and publishing binds that, or the raw device, to a pod's path.

mod format;
mod mounts;
mod refusals;

use std::fs::{self, File};
use std::io::{ErrorKind, Seek, SeekFrom};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, ensure};
use ballast::nvme_host::{Connection, Host, host_nqn, load_driver};
use ballast_cast::Cast;
use tonic::Status;

use self::mounts::Mount;
use crate::busy::Busy;
use crate::capability::{Access, FileSystem, Sizes};
use crate::messages::*;
use crate::{EXPORT, HOST_KIND, Result, missing, required};

/// The node's side of the driver.
pub struct Node {
    name: String,
    host: Host,
    busy: Busy,
}

impl Node {
    /// It does not need the gateway to be up.
    pub fn new(name: String, gateway: SocketAddr) -> anyhow::Result<Self> {
        let host = Host { nqn: host_nqn(HOST_KIND, &name)?, gateway };
        load_driver()?;
        refusals::heed(host.clone())?;
        Ok(Self { name, host, busy: Busy::default() })
    }

    pub(crate) fn capabilities() -> Capabilities {
        const STAGE_UNSTAGE_VOLUME: i32 = 1;
        const GET_VOLUME_STATS: i32 = 2;
        const EXPAND_VOLUME: i32 = 3;
        const VOLUME_CONDITION: i32 = 4;
        const SINGLE_NODE_MULTI_WRITER: i32 = 5;
        Capabilities::of(&[
            STAGE_UNSTAGE_VOLUME,
            GET_VOLUME_STATS,
            EXPAND_VOLUME,
            VOLUME_CONDITION,
            SINGLE_NODE_MULTI_WRITER,
        ])
    }

    pub(crate) fn info(&self) -> NodeGetInfoResponse {
        NodeGetInfoResponse { node_id: self.name.clone() }
    }

    pub(crate) fn stage(&self, request: NodeStageVolumeRequest) -> Result<Empty> {
        let id = required("volume_id", &request.volume_id)?;
        let staging = absolute("staging_target_path", &request.staging_target_path)?;
        let access = Access::of(request.volume_capability.as_ref(), Status::failed_precondition)?;
        let export = export_of(id, &request.publish_context)?;
        let _turn = self.busy.take(id)?;
        let device = self.host.connect(export).map_err(failed)?;
        if let Some(mount) = Mount::at(staging).map_err(failed)? {
            if !mount.is_of(&device).map_err(failed)? {
                let why = format!(
                    "{} has another disk, or an attachment that has ended. Unstage it first",
                    staging.display()
                );
                return Err(Status::failed_precondition(why));
            }
            if Some(mount.kind.as_str()) != access.file_system.map(FileSystem::name) {
                return Err(Status::already_exists(format!("{id} is staged as {}", mount.kind)));
            }
        } else if let Some(file_system) = access.file_system {
            format::if_blank(&device, file_system).map_err(failed)?;
            mounts::mount(&device, staging, file_system, &access.mount_flags).map_err(failed)?;
        }
        // A clone may be larger than its parent.
        grow(&device, staging).map_err(failed)?;
        Ok(Empty {})
    }

    pub(crate) fn unstage(&self, VolumeAtPath { volume_id, path }: VolumeAtPath) -> Result<Empty> {
        let (id, staging) =
            (required("volume_id", &volume_id)?, absolute("staging_target_path", &path)?);
        let _turn = self.busy.take(id)?;
        mounts::unmount(staging).map_err(failed)?;
        for connection in self.host.connections(id).map_err(failed)? {
            if let Some(device) = connection.device().map_err(failed)?
                && let Some(mount) = Mount::all_of(&device).map_err(failed)?.first()
            {
                let why = format!("{id} is still published at {}", mount.path.display());
                return Err(Status::failed_precondition(why));
            }
            connection.close().map_err(failed)?;
        }
        Ok(Empty {})
    }

    pub(crate) fn publish(&self, request: NodePublishVolumeRequest) -> Result<Empty> {
        let id = required("volume_id", &request.volume_id)?;
        let target = absolute("target_path", &request.target_path)?;
        let access = Access::of(request.volume_capability.as_ref(), Status::failed_precondition)?;
        let staging = absolute("staging_target_path", &request.staging_target_path)
            .map_err(|it| Status::failed_precondition(it.message()))?;
        let export = export_of(id, &request.publish_context)?;
        let _turn = self.busy.take(id)?;

        // A pod must never get the empty folder beneath a mount that is missing.
        let unstaged = || Status::failed_precondition(format!("{id} is not staged for this use"));
        let connection =
            self.host.connections(id).map_err(failed)?.into_iter().find(|it| it.export == export);
        let device =
            connection.ok_or_else(unstaged)?.device().map_err(failed)?.ok_or_else(unstaged)?;
        let mut others = Mount::all_of(&device).map_err(failed)?;
        let staged = Mount::at(staging).map_err(failed)?.filter(|it| others.contains(it));
        if staged.as_ref().map(|it| it.kind.as_str()) != access.file_system.map(FileSystem::name) {
            return Err(unstaged());
        }
        let is_read_only = request.readonly || staged.as_ref().is_some_and(|it| it.is_read_only);
        if let Some(mount) = Mount::at(target).map_err(failed)? {
            if !others.contains(&mount) || mount.is_read_only != is_read_only {
                let why =
                    format!("{} has another disk, or has it in another mode", target.display());
                return Err(Status::already_exists(why));
            }
            return Ok(Empty {});
        }

        others.retain(|it| Some(it) != staged.as_ref());
        let is_raw = staged.is_none();
        // A read-only mount does not stop writes to a device, so the device itself has to be one or the other.
        let is_in_the_way =
            |it: &&Mount| !access.is_for_several || is_raw && it.is_read_only != is_read_only;
        if let Some(other) = others.iter().find(is_in_the_way) {
            return Err(Status::failed_precondition(format!(
                "{id} is published at {}",
                other.path.display()
            )));
        }
        let made = if is_raw {
            run(Command::new("blockdev")
                .arg(if is_read_only { "--setro" } else { "--setrw" })
                .arg(&device))
            .map_err(failed)?;
            File::options().append(true).create(true).open(target).map(drop)
        } else {
            fs::create_dir_all(target)
        };
        made.with_context(|| format!("cannot make {}", target.display())).map_err(failed)?;
        mounts::bind(if is_raw { &device } else { staging }, target, is_read_only)
            .map_err(failed)?;
        Ok(Empty {})
    }

    pub(crate) fn unpublish(
        &self,
        VolumeAtPath { volume_id, path }: VolumeAtPath,
    ) -> Result<Empty> {
        let (id, target) = (required("volume_id", &volume_id)?, absolute("target_path", &path)?);
        let _turn = self.busy.take(id)?;
        mounts::unmount(target).map_err(failed)?;
        // Never recursively: whatever is in there is not ours.
        match if target.is_dir() { fs::remove_dir(target) } else { fs::remove_file(target) } {
            Err(error) if error.kind() != ErrorKind::NotFound => {
                Err(Status::internal(format!("cannot remove {}: {error}", target.display())))
            }
            _ => Ok(Empty {}),
        }
    }

    /// It takes no turn, since kubelet asks at any time, and it reads nothing from the disk.
    pub(crate) fn statistics(
        &self,
        VolumeAtPath { volume_id, path }: VolumeAtPath,
    ) -> Result<NodeGetVolumeStatsResponse> {
        let (connection, device, mount) = self.locate(&volume_id, &path)?;
        let usage = |unit, each: u64, [total, free, available]: [u64; 3]| VolumeUsage {
            unit,
            total: (total * each).clamped(),
            used: (total.saturating_sub(free) * each).clamped(),
            available: (available * each).clamped(),
        };
        let usage = match mount {
            Some(mount) => {
                let it = rustix::fs::statvfs(&mount.path)
                    .context("cannot measure it")
                    .map_err(failed)?;
                vec![
                    usage(VolumeUsage::BYTES, it.f_frsize, [it.f_blocks, it.f_bfree, it.f_bavail]),
                    usage(VolumeUsage::INODES, 1, [it.f_files, it.f_ffree, it.f_favail]),
                ]
            }
            None => {
                let total = size_of(&device).map_err(failed)?.clamped();
                vec![VolumeUsage { unit: VolumeUsage::BYTES, total, used: 0, available: 0 }]
            }
        };
        let abnormal = !connection.is_live();
        let message = if abnormal {
            "its requests are waiting for this machine's gateway"
        } else {
            "it is connected"
        };
        Ok(NodeGetVolumeStatsResponse {
            usage,
            volume_condition: Some(VolumeCondition { abnormal, message: message.into() }),
        })
    }

    pub(crate) fn expand(
        &self,
        request: NodeExpandVolumeRequest,
    ) -> Result<NodeExpandVolumeResponse> {
        let wanted = Sizes::of(request.capacity_range)?.least;
        let _turn = self.busy.take(&request.volume_id)?;
        let (_, device, _) = self.locate(&request.volume_id, &request.volume_path)?;
        let size = size_of(&device).map_err(failed)?;
        if size < wanted {
            return Err(Status::unavailable(format!("the disk has only {size} bytes so far")));
        }
        // The path that was given may be read-only.
        let mounts = Mount::all_of(&device).map_err(failed)?;
        if let Some(mount) =
            mounts.iter().filter(|it| it.file_system().is_some()).min_by_key(|it| it.is_read_only)
        {
            if mount.is_read_only {
                return Err(Status::failed_precondition(
                    "a file system that is read-only cannot grow",
                ));
            }
            grow(&device, &mount.path).map_err(failed)?;
        }
        Ok(NodeExpandVolumeResponse { capacity_bytes: size.clamped() })
    }

    /// The volume's connection and device, and its file system's mount at `path` unless it is raw.
    fn locate(&self, id: &str, path: &str) -> Result<(Connection, PathBuf, Option<Mount>)> {
        let (id, path) = (required("volume_id", id)?, Path::new(required("volume_path", path)?));
        let mount = Mount::at(path).map_err(failed)?;
        for connection in self.host.connections(id).map_err(failed)? {
            let Some(device) = connection.device().map_err(failed)? else { continue };
            let own = Mount::all_of(&device).map_err(failed)?;
            // A raw device is staged without a mount.
            let is_raw = own.iter().all(|it| it.file_system().is_none());
            if mount.as_ref().map_or(is_raw && path.is_dir(), |it| own.contains(it)) {
                return Ok((connection, device, mount.filter(|_| !is_raw)));
            }
        }
        Err(Status::not_found(format!("{id} is not at {}", path.display())))
    }
}

fn export_of<'a>(id: &str, context: &'a Texts) -> Result<&'a str> {
    let export = context.get(EXPORT).ok_or_else(|| missing("publish_context"))?;
    if export.split_once('~').is_none_or(|(volume, _)| volume != id) {
        return Err(Status::not_found(format!("{export:?} is no attachment of {id:?}")));
    }
    Ok(export)
}

fn absolute<'a>(field: &str, path: &'a str) -> Result<&'a Path> {
    let path = Path::new(required(field, path)?);
    path.is_absolute().then_some(path).ok_or_else(|| missing(&format!("an absolute {field}")))
}

/// Has the file system at `path`, if there is one that can be written, fill its device.
fn grow(device: &Path, path: &Path) -> anyhow::Result<()> {
    match Mount::at(path)?.filter(|it| !it.is_read_only).and_then(|it| it.file_system()) {
        Some(FileSystem::Ext4) => run(Command::new("resize2fs").arg(device)),
        Some(FileSystem::Xfs) => run(Command::new("xfs_growfs").arg("-d").arg(path)),
        None => Ok(()),
    }
}

fn size_of(device: &Path) -> anyhow::Result<u64> {
    let size = File::open(device).and_then(|mut it| it.seek(SeekFrom::End(0)));
    size.with_context(|| format!("cannot measure {}", device.display()))
}

/// An error leaves the arguments out, since a mount's flags may be secret.
fn run(command: &mut Command) -> anyhow::Result<()> {
    let program = command.get_program().display().to_string();
    let output = command.output().with_context(|| format!("cannot run {program}"))?;
    ensure!(
        output.status.success(),
        "{program} failed: {}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(())
}

/// Kubelet takes an internal error as final, and would then not unstage what the call has left connected.
fn failed(error: anyhow::Error) -> Status {
    Status::unavailable(format!("{error:#}"))
}
