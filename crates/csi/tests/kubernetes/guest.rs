//! A guest that has Debian's tools for disks and containers, kubelet, and our two programs.

use std::path::Path;

use ballast_verify::cluster::Cluster;

use crate::driver::DRIVER;
use crate::machine::{GUEST, Machine, NETWORK, initrd};
use crate::{HERE, PROGRAM, needs, sh};

/// Made by `scripts/fetch-servers`.
pub const SERVERS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/servers");

pub fn can_run() -> bool {
    if !Path::new(SERVERS).join("node.disk").exists() {
        needs::skip("install micromamba, and then run scripts/install-test-tools");
    } else if !ballast_verify::cluster::has_namespaces() {
        needs::skip("its servers need a network of their own");
    } else {
        return true;
    }
    false
}

/// Makes the disk that guests have at `/own`. `script` puts more in its folder.
pub fn pack(cluster: &Cluster, script: &str) {
    initrd(cluster);
    let programs = format!("strip {PROGRAM} -o ballast; strip {DRIVER} -o ballast-csi");
    let files = format!("cp -r {GUEST}/modules {HERE}/files/* .");
    sh(
        cluster,
        &format!(
            "mkdir own; (cd own; {programs}; {files}; {script}); mke2fs -q -t ext4 -d own own.disk 256M; rm -r own"
        ),
    );
}

/// `options` are QEMU's, and `network` adds to those of its network.
pub fn boot(cluster: &Cluster, name: &str, kernel: &str, network: &str, options: &str) -> Machine {
    let drive = |file: &str| format!("-drive file={file},format=raw,if=virtio,snapshot=on");
    let drives = [&format!("{SERVERS}/node.disk"), "own.disk", &format!("{SERVERS}/postgres.disk")]
        .map(drive);
    let network = NETWORK.replace("id=net", &format!("id=net{network}"));
    let devices = format!("{network} {} -kernel {GUEST}/{kernel} {options}", drives.join(" "));
    let mut machine = Machine::start_with_memory(cluster, name, 1 << 20, &devices);
    machine.await_success();
    // Containers cannot start from an initial file system in memory.
    machine.run("mount /dev/vda /mnt && cp /init /mnt && exec switch_root /mnt /init");
    // Whatever is printed between commands would block, since nobody reads it.
    machine.run("dmesg -n 1; export PATH=/usr/bin:/bin:/own && mount -o ro /dev/vdb /own");
    machine.run("for it in crc32c_generic libcrc32c xfs overlay loop; do it=/own/modules/$(uname -r)/$it.ko; [ ! -e $it ] || insmod $it; done");
    machine
}
