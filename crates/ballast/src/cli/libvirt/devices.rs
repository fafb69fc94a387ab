//! Refuses a volume that a domain would write as a block device of the host, by its bare name.
//!
//! The host holds that volume, and the domain would get no attachment. Nothing would check its saved
//! images or its migrations. Nothing says which server is behind a device of NBD, so those are refused too,
//! unless the disk's alias vouches for them.

use std::fs;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{bail, ensure};
use ballast_nvme::subsystem_nqn;
use roxmltree::{Document, Node};
use rustix::fs::{major, minor};

use super::disks::{child, is_bare_volume, is_metadata, is_writable};

/// How the namespace of Nova's metadata begins.
const NOVA: &str = "http://openstack.org/xmlns/libvirt/nova/";

/// How the alias of such a disk begins, if it is no volume's bare name.
const VOUCHED: &str = "ua-unchecked";

pub fn check(domain: &Document) -> anyhow::Result<()> {
    check_with(domain, |path| {
        let device = fs::metadata(path).ok().filter(|it| it.file_type().is_block_device())?.rdev();
        Some(format!("/sys/dev/block/{}:{}", major(device), minor(device)).into())
    })
}

/// `in_sysfs` finds a block device's directory.
fn check_with(domain: &Document, in_sysfs: impl Fn(&str) -> Option<PathBuf>) -> anyhow::Result<()> {
    let mut namespaces = domain.descendants().filter_map(|it| it.tag_name().namespace());
    // Cinder says which hosts may write, even those that an earlier driver gave a bare name.
    if namespaces.any(|it| it.starts_with(NOVA)) {
        return Ok(());
    }
    let sources = domain.descendants().filter(|it| it.has_tag_name("source") && !is_metadata(*it));
    for source in sources.filter(|it| is_writable(*it)) {
        let Some(path) = source.attribute("dev").or(source.attribute("file")) else { continue };
        let drives = in_sysfs(path).map(|it| drives_beneath(&it)).unwrap_or_default();
        ensure!(
            !drives.iter().any(|it| is_nbd(it)) || is_vouched_for(source),
            "{path} is on a device of NBD, which may be a volume that the hook cannot attach there: give the \
             domain the volume itself. If it is no volume, or has an attachment, add <alias name='{VOUCHED}-1'/> to the disk"
        );
        if let Some(volume) = drives.iter().find_map(|it| bare_volume_of(it)) {
            bail!(
                "{path} is on the volume {volume}, which the hook cannot attach there: give the domain \
                 the volume itself, or connect the host to the name that `ballast volume attach` prints"
            );
        }
    }
    Ok(())
}

/// The `device` may be a partition, or be made of others, as by LVM or LUKS.
fn drives_beneath(device: &Path) -> Vec<PathBuf> {
    let whole = device.join(if device.join("partition").exists() { ".." } else { "." });
    let parts = fs::read_dir(whole.join("slaves")).into_iter().flatten().flatten();
    parts.flat_map(|it| drives_beneath(&it.path())).chain(whole.canonicalize()).collect()
}

fn bare_volume_of(drive: &Path) -> Option<String> {
    let nqn = fs::read_to_string(drive.join("device/subsysnqn")).ok()?;
    nqn.trim().strip_prefix(&subsystem_nqn("")).filter(|it| is_bare_volume(it)).map(str::to_owned)
}

fn is_nbd(drive: &Path) -> bool {
    drive.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(b"nbd"))
}

fn is_vouched_for(source: Node) -> bool {
    let alias = source.parent().and_then(|disk| child(disk, "alias")?.attribute("name"));
    alias.is_some_and(|it| it.starts_with(VOUCHED))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn a_bare_name_is_found_beneath_partitions_and_mapped_devices() {
        let root = tempfile::TempDir::new().unwrap();
        let path = |it: &str| root.path().join(it);
        let nqns = [
            subsystem_nqn("a"),
            subsystem_nqn("a~a1"),
            "nqn.2014-08.other:a".into(),
            String::new(),
        ];
        for (name, nqn) in ["bare", "token", "other", "nbd0"].into_iter().zip(nqns) {
            let mapped = path(&format!("on-{name}/slaves"));
            for directory in [&path(name).join("device"), &path(name).join("p1"), &mapped] {
                fs::create_dir_all(directory).unwrap();
            }
            fs::write(path(name).join("device/subsysnqn"), nqn + "\n").unwrap();
            fs::write(path(name).join("p1/partition"), "1\n").unwrap();
            symlink(path(name).join("p1"), mapped.join("p1")).unwrap();
        }
        let nova = format!("<metadata><n:instance xmlns:n='{NOVA}1.1'/></metadata>");
        for (device, more, is_refused) in [
            ("bare", "", true),
            ("bare/p1", "", true),
            ("on-bare", "", true),
            ("bare", "<readonly/>", false),
            ("bare", &nova, false),
            ("on-token", "", false),
            ("on-other", "", false),
            ("nbd0", "", true),
            ("on-nbd0", "", true),
            ("nbd0", "<readonly/>", false),
            ("nbd0", "<alias name='ua-unchecked-1'/>", false),
            ("bare", "<alias name='ua-unchecked-1'/>", true),
        ] {
            let xml = format!("<domain><disk><source dev='{device}'/>{more}</disk></domain>");
            let outcome = check_with(&Document::parse(&xml).unwrap(), |it| Some(path(it)));
            assert_eq!(outcome.is_err(), is_refused, "{xml}");
        }
    }
}
