//! The node's calls, and `volume map`, in a guest.

use ballast_csi::messages::*;
use ballast_verify::cluster::{Cluster, Options};
use tonic::Code::{Aborted, AlreadyExists, FailedPrecondition, NotFound, Unavailable};
use tonic::Status;

use crate::driver::*;
use crate::machine::{Machine, NO_ERRORS};
use crate::{MIB, guest, options, path_of, sh, start};

const NODE: &str = "127.0.0.1:9000";

fn start_driver(cluster: &Cluster, machine: &mut Machine) {
    let gateway = path_of(cluster, "gateway-0", "nvme");
    machine.run(&format!(
        "ballast-csi --endpoint unix:///csi.sock node --name one --gateway {gateway} 2>>/log & driver=$!"
    ));
    await_driver(NODE);
}

/// A volume that has been published to the node, and how it is to be used.
#[derive(Clone)]
struct Use {
    id: String,
    context: Texts,
    capability: Option<VolumeCapability>,
}

impl Use {
    fn new(driver: &Controller, request: CreateVolumeRequest, kind: &str) -> Self {
        let id = driver.create(request).unwrap().volume_id;
        Self { context: driver.publish(&id, "one").unwrap(), id, capability: capability(kind, 7) }
    }

    fn with(&self, kind: &str, mode: i32) -> Self {
        Self { capability: capability(kind, mode), ..self.clone() }
    }

    fn staging(&self) -> String {
        format!("/link/{} staged", self.id)
    }

    fn stage(&self) -> Result<Empty, Status> {
        let Self { id: volume_id, context: publish_context, capability: volume_capability } =
            self.clone();
        let request = NodeStageVolumeRequest {
            volume_id,
            publish_context,
            staging_target_path: self.staging(),
            volume_capability,
        };
        call(NODE, "Node/NodeStageVolume", request)
    }

    fn publish(&self, path: &str, readonly: bool) -> Result<Empty, Status> {
        let Self { id: volume_id, context: publish_context, capability: volume_capability } =
            self.clone();
        let (staging_target_path, target_path) = (self.staging(), path.into());
        let request = NodePublishVolumeRequest {
            volume_id,
            publish_context,
            staging_target_path,
            target_path,
            volume_capability,
            readonly,
        };
        call(NODE, "Node/NodePublishVolume", request)
    }

    fn at<A: prost::Message + Default + 'static>(
        &self,
        method: &str,
        path: &str,
    ) -> Result<A, Status> {
        call(
            NODE,
            &format!("Node/{method}"),
            VolumeAtPath { volume_id: self.id.clone(), path: path.into() },
        )
    }

    fn unpublish(&self, path: &str) {
        self.at::<Empty>("NodeUnpublishVolume", path).unwrap();
    }

    fn unstage(&self) -> Result<Empty, Status> {
        self.at("NodeUnstageVolume", &self.staging())
    }

    fn mib_at(&self, path: &str) -> Result<i64, Status> {
        let statistics: NodeGetVolumeStatsResponse = self.at("NodeGetVolumeStats", path)?;
        assert!(!statistics.volume_condition.unwrap().abnormal);
        Ok(statistics.usage[0].total >> 20)
    }

    fn expand(&self, driver: &Controller, path: &str, bytes: u64) {
        driver.expand(&self.id, bytes).unwrap();
        let request = NodeExpandVolumeRequest {
            volume_id: self.id.clone(),
            volume_path: path.into(),
            capacity_range: size(bytes),
            ..Default::default()
        };
        crate::eventually("the new size", || {
            call::<_, Empty>(NODE, "Node/NodeExpandVolume", request.clone()).ok()
        });
    }
}

fn boot(cluster: &Cluster, kernel: &str) -> Machine {
    guest::pack(
        cluster,
        &format!(
            "mkdir credentials; cp {0}/client.toml .; cp {0}/credentials/admin.pem credentials",
            cluster.dir().display()
        ),
    );
    let mut machine =
        guest::boot(cluster, "one", kernel, &format!(",hostfwd=tcp:{NODE}-:9000"), "");
    machine.run("socat TCP-LISTEN:9000,fork UNIX:/csi.sock 2>/dev/null & :");
    machine.run("mkdir /stage /pods && ln -s stage /link && for it in a b c d; do mkdir \"/stage/k-$it staged\"; done");
    start_driver(cluster, &mut machine);
    machine
}

#[test]
fn file_systems_and_raw_devices_are_staged_published_enlarged_and_taken_down() {
    if !guest::can_run() {
        return;
    }
    let cluster = start();
    let (driver, mut machine) = (Controller::start(&cluster), boot(&cluster, "kernel-6.12"));
    for (kind, name, copy) in [("ext4", "a", "b"), ("xfs", "c", "d")] {
        let volume = Use::new(&driver, claim(name, 320 * MIB), kind);
        fails(volume.publish("/pods/1", false), FailedPrecondition, "not staged");
        for _ in 0..2 {
            volume.stage().unwrap();
            volume.publish("/pods/1", false).unwrap();
            volume.publish("/pods/2", true).unwrap();
        }
        fails(volume.with("block", 7).stage(), AlreadyExists, kind);
        fails(volume.with(kind, 5).stage(), FailedPrecondition, "one node");
        fails(volume.publish("/pods/1", true), AlreadyExists, "mode");
        fails(volume.with(kind, 6).publish("/pods/3", false), FailedPrecondition, "/pods/1");
        fails(volume.mib_at("/pods"), NotFound, "not at");
        machine.run("cp /bin/busybox /pods/1/file && sync && ! touch /pods/2/other");

        // A clone is mounted beside its parent, and fills its larger volume.
        let clone = Use::new(&driver, claim_from(&volume.id, copy, 640 * MIB), kind);
        clone.stage().unwrap();
        clone.publish("/pods/3", false).unwrap();
        machine.run("cmp /bin/busybox /pods/3/file");
        assert!(volume.mib_at("/pods/1").unwrap() < 320 && clone.mib_at("/pods/3").unwrap() > 520);

        machine.run("kill -9 $driver; wait $driver; cmp /bin/busybox /pods/2/file");
        start_driver(&cluster, &mut machine);
        volume.expand(&driver, "/pods/2", 640 * MIB);
        assert!(volume.mib_at("/pods/1").unwrap() > 520);
        fails(volume.unstage(), FailedPrecondition, "/pods/1");
        for (volume, path) in
            [(&volume, "/pods/1"), (&volume, "/pods/2"), (&clone, "/pods/3")].repeat(2)
        {
            volume.unpublish(path);
        }
        [&volume, &clone].repeat(2).iter().for_each(|it| _ = it.unstage().unwrap());
    }
    let raw = Use::new(&driver, claim("e", MIB), "block");
    raw.stage().unwrap();
    raw.publish("/pods/1", true).unwrap();
    fails(raw.publish("/pods/2", false), FailedPrecondition, "/pods/1");
    machine.run("[ -b /pods/1 ] && ! echo no >/pods/1");
    raw.unpublish("/pods/1");
    (0..2).for_each(|_| _ = raw.publish("/pods/1", false).unwrap());
    raw.expand(&driver, "/pods/1", 3 * MIB);
    assert_eq!(raw.mib_at("/pods/1").unwrap(), 3);
    machine.run("printf '\\7' | dd of=/pods/1 bs=1M seek=2");
    raw.unpublish("/pods/1");
    raw.unstage().unwrap();
    machine.run(&format!("[ -z \"$(find /pods /sys/class/nvme -mindepth 1)\" ] && {NO_ERRORS}"));
    sh(&cluster, &format!("qemu-io -r -f raw -c 'read -P 7 2M 1' {}", cluster.uri(0, "k-e")));
    sh(
        &cluster,
        &format!(
            "nbdcopy {} a; e2fsck -fn a; nbdcopy {} c; xfs_repair -n c",
            cluster.uri(0, "k-a"),
            cluster.uri(0, "k-c")
        ),
    );
}

#[test]
fn only_what_has_been_read_and_is_blank_is_formatted_and_map_gives_a_disk() {
    if !guest::can_run() {
        return;
    }
    let cluster = Options { nodes: 3, disk_size: 256 * MIB, ..options() }.start().unwrap();
    let (driver, mut machine) = (Controller::start(&cluster), boot(&cluster, "kernel"));
    let io = |export: &str, request: &str| {
        sh(&cluster, &format!("qemu-io -f raw -c '{request}' {}", cluster.uri(0, export)))
    };

    // It holds something that no tool knows, at either end.
    for (name, at) in [("a", "900K"), ("b", "31M")] {
        let volume = Use::new(&driver, claim(name, 32 * MIB), "ext4");
        io(&volume.context["export"], &format!("write -P 5 {at} 4K"));
        fails(volume.stage(), Unavailable, "not blank");
        volume.unstage().unwrap();
        io(&volume.context["export"], "read -P 0 0 900K");
    }

    // Its limit keeps the driver writing the file system until the volume is taken away.
    let parameters = texts(&[("bandwidth", "128K")]);
    let mut volume =
        Use::new(&driver, CreateVolumeRequest { parameters, ..claim("c", 256 << 30) }, "ext4");
    std::thread::scope(|scope| {
        scope.spawn(|| fails(volume.stage(), Unavailable, "cannot write"));
        machine.run("until cat /sys/block/nvme*/stat 2>/dev/null | awk '$7 > 64 { n++ } END { exit !n }'; do sleep 0.1; done");
        crate::eventually("the detach", || driver.unpublish("k-c", "one").ok());
    });
    cluster.run("volume limit k-c --bandwidth 0").unwrap();
    sh(
        &cluster,
        &format!(
            "qemu-img dd -f raw if={} of=first count=1; grep -a 'had not finished' first",
            cluster.uri(0, "k-c")
        ),
    );
    fails(volume.stage(), Unavailable, "cannot connect");
    volume.context = driver.publish("k-c", "one").unwrap();
    volume.stage().unwrap();
    machine.run("echo kept >'/stage/k-c staged/file'");
    volume.unstage().unwrap();

    // Its reads fail, since it is taken away while they wait for the gateway.
    volume.with("block", 7).stage().unwrap();
    cluster.pause("gateway-0").unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| fails(volume.stage(), Unavailable, "cannot read"));
        machine.run("until grep -q '[1-9]' /sys/block/nvme*/inflight; do sleep 0.1; done");
        fails(volume.unstage(), Aborted, "under way");
        crate::eventually("the detach", || driver.unpublish("k-c", "one").ok());
        cluster.restart("gateway-0").unwrap();
    });
    volume.context = driver.publish("k-c", "one").unwrap();
    volume.stage().unwrap();
    machine.run("grep kept '/stage/k-c staged/file'");
    volume.unstage().unwrap();

    cluster.create_volume("vm", 16 * MIB).unwrap();
    let holders = || {
        cluster.json::<serde_json::Value>("volume info vm").unwrap()["attachments"]
            .as_array()
            .unwrap()
            .len()
    };
    machine.run("hostname box; export BALLAST_CLUSTER=/own; ballast volume map vm 2>&1 | grep 'no gateway serves NVMe at 127.0.0.1:4420'");
    assert_eq!(holders(), 0);
    machine.run(&format!("export BALLAST_NVME={}", path_of(&cluster, "gateway-0", "nvme")));
    machine.run("disk=$(ballast volume map vm) && [ $disk = $(ballast volume map vm) ]");
    machine.run("/usr/bin/mke2fs -q -t ext4 $disk && mount $disk /mnt && echo mapped >/mnt/file");
    machine.run("ballast volume unmap vm 2>&1 | grep 'is mounted'");
    machine.run("ballast volume unmap vm --gateway 127.0.0.9:1 2>&1 | grep 'not mapped through'");
    machine.run("umount /mnt && ballast volume unmap vm && ballast volume unmap vm | grep Nothing && [ ! -e $disk ]");
    assert_eq!(holders(), 0);
    cluster.run("volume attach vm --holder elsewhere").unwrap();
    machine.run("! ballast volume map vm && mount $(ballast volume map vm --force) /mnt && grep mapped /mnt/file");
    cluster.run("volume attach vm --holder elsewhere --force").unwrap();
    machine.run("! ballast volume unmap vm && ballast volume unmap vm --force && [ -z \"$(ls /sys/class/nvme)\" ]");
    assert_eq!(holders(), 1);
}
