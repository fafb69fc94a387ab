//! What Linux says of this machine's drives.

use std::fs;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};

use ballast_wire::control::Drive;

/// The model and serial number are those of the device at `path`, or of the one that holds the file.
pub fn describe(path: &Path) -> Drive {
    let number = path.metadata().map(|found| match found.file_type().is_block_device() {
        true => found.rdev(),
        false => found.dev(),
    });
    let in_sysfs = |it| format!("/sys/dev/block/{}:{}", libc::major(it), libc::minor(it));
    let drive = number.map(|number| describe_device(in_sysfs(number).as_ref())).unwrap_or_default();
    let path = fs::canonicalize(path).unwrap_or(path.to_owned());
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

/// The whole, fixed, writable drives beneath `root` that have no partitions and that nothing is built
/// on. Each is given by a name that outlasts a reboot, if it has one.
pub fn unpartitioned(root: &Path) -> Vec<PathBuf> {
    let entries = |path: PathBuf| {
        let entries = fs::read_dir(path).into_iter().flatten().flatten();
        let mut paths: Vec<_> = entries.map(|entry| entry.path()).collect();
        paths.sort();
        paths
    };
    let is_fit = |device: &PathBuf| {
        let is_zero = |file| fs::read_to_string(device.join(file)).map(|it| it.trim() == "0").ok();
        device.join("device").exists()
            && ["removable", "ro", "hidden"].into_iter().all(|flag| is_zero(flag) != Some(false))
            && is_zero("size") == Some(false)
            && entries(device.join("holders")).is_empty()
            && entries(device.clone()).iter().all(|child| !child.join("partition").exists())
    };
    let links = entries(root.join("dev/disk/by-id"));
    let name = |device: PathBuf| {
        let node = fs::canonicalize(root.join("dev").join(device.file_name()?)).ok()?;
        let link = links.iter().find(|link| fs::canonicalize(link).is_ok_and(|it| it == node));
        Some(link.cloned().unwrap_or(node))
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
        put("sys/block/sdc/holders/dm-0", "");
        fs::create_dir_all(root.join("dev/disk/by-id")).unwrap();
        symlink("../../nvme0n1", root.join("dev/disk/by-id/nvme-N1")).unwrap();

        let found = [root.join("dev/disk/by-id/nvme-N1"), root.join("dev/sdd")];
        assert_eq!(unpartitioned(&root), found);
        let described = |name| describe_device(&root.join("sys/block").join(name));
        assert_eq!([described("nvme0n1").model, described("nvme0n1").serial], ["Model 9", "N1"]);
        assert_eq!(described("sda/sda1").serial, "S2");
    }
}
