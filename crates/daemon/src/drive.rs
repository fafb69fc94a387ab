//! What Linux says of this machine's drives.

use std::fs;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};

use ballast_wire::control::Drive;

/// What a volume says that it is, when it is attached over NVMe.
const VOLUME_MODEL: &str = "Ballast";
/// In sysfs, a SCSI adapter that reaches its drives over a network has one of these.
const REMOTE_ADAPTERS: [&str; 3] = ["iscsi_host", "fc_host", "srp_host"];

fn in_sysfs(number: u64) -> PathBuf {
    format!("/sys/dev/block/{}:{}", libc::major(number), libc::minor(number)).into()
}

/// Nothing unless `path` leads to a block device.
fn device_number(path: &Path) -> Option<u64> {
    path.metadata().ok().filter(|found| found.file_type().is_block_device()).map(|it| it.rdev())
}

fn attribute(device: &Path, name: &str) -> Option<String> {
    let text = fs::read_to_string(device.join(name)).ok()?.replace(char::is_control, "");
    Some(text.trim().to_owned()).filter(|text| !text.is_empty())
}

fn entries(directory: PathBuf) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let mut paths: Vec<_> = entries.map(|entry| entry.path()).collect();
    paths.sort();
    paths
}

/// The model and serial number are those of the device at `path`, or of the one that holds the file.
pub fn describe(path: &Path) -> Drive {
    let number = device_number(path).or_else(|| Some(path.metadata().ok()?.dev()));
    let drive = number.map(|number| describe_device(&in_sysfs(number))).unwrap_or_default();
    // The kernel's own name for a mapping says nothing, but ours says that the drive is encrypted.
    let name = number.and_then(|number| attribute(&in_sysfs(number), "dm/name"));
    let mapping =
        name.map(|name| format!("/dev/mapper/{name}")).filter(|it| crate::luks::is_mapping(it));
    let path =
        mapping.map_or_else(|| fs::canonicalize(path).unwrap_or(path.to_owned()), PathBuf::from);
    Drive { path: path.display().to_string(), ..drive }
}

/// The serial number of the drive at `path`, unless that is a file, or only a part of a drive.
pub fn own_serial(path: &Path) -> Option<String> {
    let device = Path::new("/sys/block").join(fs::canonicalize(path).ok()?.file_name()?);
    let is_whole = !path.is_file() && device.join("device").exists();
    // The namespaces of one NVMe drive share its number.
    let namespace = fs::read_to_string(device.join("nsid")).unwrap_or_default();
    let is_first = ["", "1"].contains(&namespace.trim());
    Some(describe(path).serial).filter(|serial| is_whole && is_first && !serial.is_empty())
}

/// Looks through a partition, or through a mapping such as LUKS, to the drive beneath.
fn describe_device(device: &Path) -> Drive {
    let beneath = fs::read_dir(device.join("slaves")).into_iter().flatten().flatten().next();
    if let Some(beneath) = beneath {
        return describe_device(&beneath.path());
    }
    if device.join("partition").exists() {
        return describe_device(&device.join(".."));
    }
    let text = |file: &str, header: usize| {
        let bytes = fs::read(device.join(file)).ok()?;
        let text = String::from_utf8_lossy(bytes.get(header..)?).replace(char::is_control, "");
        Some(text.trim().to_owned()).filter(|text| !text.is_empty())
    };
    // NVMe, virtio, and then SCSI and SATA, which give a page with a header.
    let serial = text("device/serial", 0).or(text("serial", 0)).or(text("device/vpd_pg80", 4));
    let model = text("device/model", 0).unwrap_or_default();
    Drive { path: String::new(), model, serial: serial.unwrap_or_default() }
}

/// Tells the block device at `path` from every other, whatever the kernel calls them. Nothing for a file.
pub fn identity(path: &Path) -> Option<String> {
    let number = device_number(path)?;
    // A device that does not say who it is can be told only by its number, and only until a reboot.
    let boot = || attribute("/proc/sys/kernel/random".as_ref(), "boot_id").unwrap_or_default();
    Some(
        identify(&in_sysfs(number))
            .unwrap_or_else(|| format!("device {number} in boot {}", boot())),
    )
}

fn identify(device: &Path) -> Option<String> {
    if let Some(number) = attribute(device, "partition") {
        return Some(format!("{} part {number}", identify(&device.join(".."))?));
    }
    let names = ["wwid", "device/wwid", "dm/uuid", "dm/name", "md/uuid", "loop/backing_file"];
    let serial = || Some(describe_device(device).serial).filter(|serial| !serial.is_empty());
    names.into_iter().find_map(|name| attribute(device, name)).or_else(serial)
}

/// Whether the device at `path` is a Ballast volume that has been attached to this machine, or lies on one.
pub fn is_volume(path: &Path) -> bool {
    device_number(path).is_some() && describe(path).model == VOLUME_MODEL
}

/// Whether the device at `upper` is built directly on the one at `lower`.
pub fn lies_on(upper: &Path, lower: &Path) -> bool {
    let place = |path| fs::canonicalize(in_sysfs(device_number(path)?)).ok();
    let beneath = place(upper).map(|it| entries(it.join("slaves"))).unwrap_or_default();
    beneath.iter().flat_map(fs::canonicalize).any(|it| Some(it) == place(lower))
}

/// Whether any process has the block device at `path` open. QEMU takes no lock that would show it.
pub fn is_open(path: &Path) -> bool {
    let Some(number) = device_number(path) else { return false };
    let files = entries("/proc".into()).into_iter().flat_map(|process| entries(process.join("fd")));
    // Asking after any other file could hang with its file system.
    let mut devices =
        files.filter(|file| fs::read_link(file).is_ok_and(|it| it.starts_with("/dev")));
    devices.any(|file| device_number(&file) == Some(number))
}

/// A name for the drive at `path` that outlasts a reboot, if the machine beneath `root` has one.
pub fn lasting_name(root: &Path, path: &Path) -> Option<PathBuf> {
    let node = fs::canonicalize(path).ok()?;
    let mut links =
        ["dev/disk/by-id", "dev/disk/by-path"].into_iter().flat_map(|it| entries(root.join(it)));
    links.find(|link| fs::canonicalize(link).is_ok_and(|it| it == node))
}

/// Whether a drive is reached over a network, and so may be anybody's.
fn is_remote(device: &Path) -> bool {
    let Ok(parent) = fs::canonicalize(device.join("device")) else { return true };
    // An NVMe drive belongs to its controller, or to a subsystem that has several.
    let mut controllers = [parent.clone()].into_iter().chain(entries(parent.clone()));
    let is_adapter = |it: &Path| REMOTE_ADAPTERS.iter().any(|kind| it.join(kind).exists());
    controllers.any(|it| attribute(&it, "transport").is_some_and(|transport| transport != "pcie"))
        || parent.ancestors().any(|it| is_adapter(it) || it.ends_with("devices/rbd"))
        || describe_device(device).model == VOLUME_MODEL
}

/// The whole, fixed, writable drives in the machine beneath `root` that have no partitions and that
/// nothing but our own encryption is built on. Each is given by a name that outlasts a reboot, if it has one.
pub fn unpartitioned(root: &Path) -> Vec<PathBuf> {
    let is_ours = |holder: &PathBuf| {
        attribute(holder, "dm/name").is_some_and(|name| name.starts_with(crate::luks::PREFIX))
    };
    let is_fit = |device: &PathBuf| {
        let is_zero = |name| attribute(device, name).map(|it| it == "0");
        !is_remote(device)
            && ["removable", "ro", "hidden"].into_iter().all(|flag| is_zero(flag) != Some(false))
            && is_zero("size") == Some(false)
            && entries(device.join("holders")).iter().all(is_ours)
            && entries(device.clone()).iter().all(|child| !child.join("partition").exists())
    };
    let name = |device: PathBuf| {
        let node = fs::canonicalize(root.join("dev").join(device.file_name()?)).ok()?;
        Some(lasting_name(root, &node).unwrap_or(node))
    };
    entries(root.join("sys/block")).into_iter().filter(is_fit).filter_map(name).collect()
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn drives_are_found_and_described() {
        let root = tempfile::tempdir().unwrap();
        let root = root.path().canonicalize().unwrap();
        let put = |path: &str, text: &str| {
            fs::create_dir_all(root.join(path).parent().unwrap()).unwrap();
            fs::write(root.join(path), text).unwrap();
        };
        for name in ["nvme0n1", "sda", "sdb", "sdc", "sdd", "loop0"] {
            put(&format!("dev/{name}"), "");
            put(&format!("sys/block/{name}/size"), "2048\n");
        }
        for name in ["nvme0n1", "sda", "sdb", "sdc", "sdd"] {
            put(&format!("sys/block/{name}/device/model"), "Model 9  \n");
        }
        put("sys/block/nvme0n1/device/serial", " N1 \n");
        put("sys/block/sda/device/vpd_pg80", "\0\x01\0\x20S2");
        put("sys/block/sda/sda1/partition", "1\n");
        put("sys/block/sdb/removable", "1\n");
        put("sys/block/sdc/holders/dm-0/dm/name", "home\n");
        put("sys/block/sdd/holders/dm-1/dm/name", "ballast-0000000000000001-2\n");
        fs::create_dir_all(root.join("dev/disk/by-id")).unwrap();
        symlink("../../nvme0n1", root.join("dev/disk/by-id/nvme-N1")).unwrap();

        let found = [root.join("dev/disk/by-id/nvme-N1"), root.join("dev/sdd")];
        assert_eq!(unpartitioned(&root), found);
        let described = |name| describe_device(&root.join("sys/block").join(name));
        assert_eq!([described("nvme0n1").model, described("nvme0n1").serial], ["Model 9", "N1"]);
        assert_eq!(described("sda/sda1").serial, "S2");
    }

    #[test]
    fn no_drive_that_is_reached_over_a_network_is_found() {
        let root = tempfile::tempdir().unwrap();
        let root = root.path().canonicalize().unwrap();
        let put = |path: &str, text: &str| {
            fs::create_dir_all(root.join(path).parent().unwrap()).unwrap();
            fs::write(root.join(path), text).unwrap();
        };
        let drives = [
            ("nvme0n1", "nvme0", "nvme0/transport", "pcie"),
            ("nvme1n1", "nvme1", "nvme1/transport", "tcp"),
            ("nvme2n1", "subsystem2", "subsystem2/nvme2/transport", "rdma"),
            ("nvme3n1", "subsystem3", "subsystem3/model", "Ballast   "),
            ("sda", "host0/session1/0:0:0:0", "host0/iscsi_host/host0", ""),
            ("sdb", "host1/rport-1/1:0:0:0", "host1/fc_host/host1", ""),
            ("rbd0", "rbd/0", "rbd/0/pool", "vms"),
        ];
        for (name, parent, file, text) in drives {
            put(&format!("dev/{name}"), "");
            put(&format!("sys/block/{name}/size"), "2048\n");
            put(&format!("sys/devices/{parent}/uevent"), "");
            put(&format!("sys/devices/{file}"), text);
            let link = root.join(format!("sys/block/{name}/device"));
            symlink(root.join("sys/devices").join(parent), link).unwrap();
        }
        assert_eq!(unpartitioned(&root), [root.join("dev/nvme0n1")]);
    }
}
