//! The hook attaches and detaches the disks of domains that start, stop and are saved.

use std::io::Write;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::time::Duration;
use std::{fs, thread};

use ballast_daemon::gateway::domains::Use;
use ballast_daemon::gateway::exports::{self, Order};
use ballast_verify::cluster::{Cluster, Options, output_of};
use ballast_wire::control::DomainStep;
use serde_json::Value;

use crate::hypervisor::*;
use crate::machine::AWAIT_REQUEST;
use crate::raw::Raw;
use crate::takeover::pause;
use crate::{LIMIT, MIB, command, eventually, options, path_of, refused, sh};

const CHANGED: &str = "since this domain was saved";

fn one_hypervisor() -> (Cluster, Hypervisor) {
    let cluster = crate::start();
    cluster.create_volume("vm1", 64 * MIB).unwrap();
    let host = Hypervisor::start(&cluster, "gateway-0");
    (cluster, host)
}

fn write(word: &str) -> String {
    format!("echo {word} | dd of=/dev/vda bs=4k conv=sync oflag=direct")
}

#[test]
fn an_nbd_disk_that_libvirt_has_weakened_is_refused_and_the_one_on_the_page_is_not() {
    let (cluster, host) = one_hypervisor();
    let disk = example("protocol='nbd'");
    let weakened = disk
        .replace(" error_policy='stop'", "")
        .replace("</source>", "<reconnect delay='600'/></source>");
    let create = format!("create {}", host.domain(&cluster, &weakened));
    refused(&mut host.virsh(&create), "libvirt before 9.2 drops <reconnect>");

    // The end of a domain undoes no sharing.
    cluster.run("volume share vm1").unwrap();
    output_of(&mut host.create(&cluster, disk)).unwrap();
    host.run("destroy vm1");
    assert_eq!(cluster.json::<Value>("volume info vm1").unwrap()["shared"], true);
}

#[test]
fn a_disk_is_attached_however_its_address_is_spelt() {
    let (cluster, host) = one_hypervisor();
    sh(&cluster, "ln -s gateway-0 link");
    let link = cluster.scratch("link");
    let linked = |words| example(words).replace("/run/ballast", link.to_str().unwrap());
    let port = cluster.uri(0, "").split([':', '/']).nth(4).unwrap().to_owned();
    let socket = "transport='unix' socket='/run/ballast/nbd.sock'";
    let tcp = example("protocol='nbd'").replace(socket, &format!("name='127.0.0.1' port='{port}'"));
    for disk in [linked("vhostuser"), linked("protocol='nbd'"), tcp] {
        output_of(&mut host.create(&cluster, &disk)).unwrap();
        assert_only_on(&cluster, "gateway-0");
        host.run("destroy vm1");
        assert_eq!(attachments(&cluster), [""; 0], "{disk}");
    }
}

#[test]
fn a_volume_that_only_an_images_header_names_is_checked_too() {
    let (cluster, host) = one_hypervisor();
    let backing = format!("nbd+unix:///vm1?socket={}/nbd.sock", host.dir.display());
    sh(&cluster, &format!("qemu-img create -f qcow2 -F raw -b '{backing}' gateway-0/top.qcow2"));
    let disk = "<disk type='file'><driver name='qemu' type='qcow2' error_policy='stop'/>
        <source file='/run/ballast/top.qcow2'/><target dev='vda' bus='virtio'/></disk>";
    refused(
        &mut host.create(&cluster, &disk.replace("'stop'", "'report'")),
        "would give I/O errors",
    );
    output_of(&mut host.create(&cluster, disk)).unwrap();
}

#[test]
fn a_domain_uses_an_operators_attachment_by_the_token_in_its_sockets_path() {
    let (cluster, host) = one_hypervisor();
    let attached: Value = cluster.json("volume attach vm1 --holder operator").unwrap();
    refused(&mut host.create(&cluster, example("vhostuser")), "is attached to operator");

    let disk = example("vhostuser").replace("vm1", attached["export"].as_str().unwrap());
    let mut machine = host.boot(&cluster, &disk);
    machine.run(&format!("[ $(cat /sys/block/vda/serial) = vm1 ] && {}", write("new")));
    cluster.run("volume detach vm1 --holder operator").unwrap();
    machine.run(&format!("{} & {AWAIT_REQUEST}", write("old")));
    eventually("a refusal", || cluster.log("gateway-0").contains("end the VM").then_some(()));
    Raw::open(&cluster.uri(0, "vm1")).unwrap().assert_holds(0, b"new");
}

#[test]
fn a_disk_that_was_unplugged_is_detached_when_its_domain_ends() {
    let (cluster, host) = one_hypervisor();
    let _machine = host.boot(&cluster, example("protocol='nbd'"));
    host.run("detach-disk vm1 vda");
    eventually("the disk to go", || (!host.run("dumpxml vm1").contains("<disk")).then_some(()));
    host.run("destroy vm1");
    assert_eq!(attachments(&cluster), [""; 0]);
}

#[test]
fn the_end_of_a_domain_outlasts_an_absent_gateway_and_absent_monitors() {
    let cluster = crate::start();
    cluster.create_volume("vm1", 64 * MIB).unwrap();
    let hook = hook_without_libvirt(&cluster, "gateway-0", example("vhostuser"));
    for absent in [vec!["gateway-0".into()], cluster.names("monitor")] {
        sh(&cluster, &format!("{} <xml", hook("prepare")));
        assert_eq!(attachments(&cluster), ["gateway-0 writer"]);
        absent.iter().for_each(|name| cluster.kill(name).unwrap());
        output_of(&mut command(&cluster, &format!("{} <xml", hook("release")))).unwrap_err();
        absent.iter().for_each(|name| cluster.restart(name).unwrap());
        cluster.wait_healthy(LIMIT).unwrap();
        eventually("the attachment to end", || attachments(&cluster).is_empty().then_some(()));
    }
}

/// Its first hypervisor is out of touch, and its successor has come and gone by the time that it is back.
fn a_replaced_domain_never_writes_again(
    disk: &str,
    is_refused: impl Fn(&Cluster, &Hypervisor) -> bool,
) {
    let (cluster, [here, there]) = two_hypervisors();
    let mut old = here.boot(&cluster, disk);
    old.run(&write("one"));
    refused(&mut there.create(&cluster, disk), "is attached to domain");

    pause(&cluster);
    old.run(&format!("{} & {AWAIT_REQUEST}", write("old")));
    there.boot(&cluster, disk).run(&write("new"));
    there.run("destroy vm1");
    cluster.resume("gateway-0").unwrap();
    eventually("a refusal", || is_refused(&cluster, &here).then_some(()));
    eventually("the volume", || Raw::open(&cluster.uri(1, "vm1")).ok()).assert_holds(0, b"new");

    // A fresh start on the first hypervisor needs no operator either.
    here.run("destroy vm1");
    here.boot(&cluster, disk).run(&format!("[ $(head -c 3 /dev/vda) = new ] && {}", write("two")));
    assert_only_on(&cluster, "gateway-0");
}

#[test]
fn a_domain_on_vhost_user_blk_that_was_started_elsewhere_never_writes_again() {
    a_replaced_domain_never_writes_again(example("vhostuser"), |cluster, _| {
        cluster.log("gateway-0").contains("end the VM")
    });
}

/// Each resumption has QEMU connect anew, and send its write again.
#[test]
fn a_domain_on_nbd_that_was_started_elsewhere_never_writes_again() {
    a_replaced_domain_never_writes_again(example("protocol='nbd'"), |cluster, host| {
        _ = output_of(&mut host.virsh("resume vm1"));
        cluster.run("status").unwrap().contains("forget-guests")
    });
}

#[test]
fn another_domain_does_not_open_the_way_for_one_that_was_shut_out_on_its_hypervisor() {
    let cluster = crate::start();
    cluster.create_volume("vm1", 64 * MIB).unwrap();
    let hook = hook_without_libvirt(&cluster, "gateway-0", example("protocol='nbd'"));
    sh(&cluster, &format!("sed s/{UUID}/other/ xml >other; {} <xml", hook("prepare")));
    cluster.run(&format!("volume detach vm1 --holder {UUID}")).unwrap();
    let other = |step| command(&cluster, &format!("{} <other", hook(step)));
    refused(&mut other("prepare"), "may still be running");
    output_of(&mut other("release")).unwrap();
    assert!(Raw::open(&cluster.uri(0, "vm1")).is_err());
    sh(&cluster, &format!("{} <xml", hook("release")));
    output_of(&mut other("prepare")).unwrap();
}

/// The operator empties a hypervisor that has come back, and does not notice what runs there.
#[test]
fn a_domain_that_was_started_elsewhere_does_not_get_its_volume_back_by_migrating() {
    let cluster = Options { gateways: 3, ..options() }.start().unwrap();
    cluster.create_volume("vm1", 64 * MIB).unwrap();
    let [first, second, third] =
        [0, 1, 2].map(|it| Hypervisor::start(&cluster, &format!("gateway-{it}")));
    let disk = example("vhostuser");
    let mut old = first.boot(&cluster, disk);
    pause(&cluster);
    old.run(&format!("{} & {AWAIT_REQUEST}", write("old")));
    second.boot(&cluster, disk).run(&write("one"));
    cluster.resume("gateway-0").unwrap();

    // Its successor can still move.
    output_of(&mut second.migrate(&cluster, &third, disk)).unwrap();
    let mut new = third.console();
    new.run(&write("two"));

    output_of(&mut first.migrate(&cluster, &second, disk)).unwrap();
    let time_for_its_write = || thread::sleep(Duration::from_secs(3));
    time_for_its_write();
    assert_eq!(attachments(&cluster), ["gateway-2 writer", "gateway-1 migrating"]);
    new.run(&write("new"));
    refused(&mut second.migrate(&cluster, &first, disk), "is attached to domain");
    third.run("destroy vm1");
    time_for_its_write();
    second.run("destroy vm1");
    Raw::open(&cluster.uri(2, "vm1")).unwrap().assert_holds(0, b"new");
}

#[test]
fn a_saved_domain_is_restored_on_any_hypervisor_unless_its_volume_has_changed() {
    let (cluster, [here, there]) = two_hypervisors();
    let (disk, image) = (example("protocol='nbd'"), cluster.scratch("image").display().to_string());
    let restore = |host: &Hypervisor| {
        host.virsh(&format!("restore {image} --xml {}", host.domain(&cluster, disk)))
    };
    here.boot(&cluster, disk).run(&write("one"));
    cluster.run("snapshot create vm1@early").unwrap();
    let save = format!("save vm1 {image}");
    here.run(&save);
    assert_eq!(attachments(&cluster), [""; 0]);
    Raw::open(&cluster.uri(0, "vm1")).unwrap().assert_holds(0, b"one");
    output_of(&mut restore(&there)).unwrap();
    there.console().run(&write("two"));
    there.run(&save);

    let remake = || {
        cluster.run("volume delete vm1 --yes").unwrap();
        cluster.create_volume("vm1", 64 * MIB).unwrap();
    };
    let changes: [&dyn Fn(); 4] = [
        &|| assert_eq!(Raw::open(&cluster.uri(1, "vm1")).unwrap().write(0, b"tool"), 0),
        &|| drop(cluster.run("snapshot rollback vm1@early --yes").unwrap()),
        &|| {
            there.boot(&cluster, disk).run(&write("afresh"));
            there.run("destroy vm1");
        },
        &remake,
    ];
    for change in changes {
        change();
        // The release that follows a refusal must not make the next attempt pass.
        for host in [&here, &here, &there] {
            refused(&mut restore(host), CHANGED);
        }
        output_of(&mut there.create(&cluster, disk)).unwrap();
        there.run(&save);
    }
}

#[test]
fn only_the_latest_of_a_domains_saved_images_is_restored() {
    let (cluster, host) = one_hypervisor();
    let image = |name| cluster.scratch(name).display().to_string();
    for name in ["first", "second"] {
        host.boot(&cluster, example("protocol='nbd'")).run(&write(name));
        host.run(&format!("save vm1 {}", image(name)));
    }
    for (old, latest) in [("first", "second"), ("second", "third")] {
        for _ in 0..2 {
            refused(
                &mut host.virsh(&format!("restore {}", image(old))),
                "older than the domain's last save",
            );
        }
        host.run(&format!("restore {}", image(latest)));
        host.console().run(&write(latest));
        host.run(&format!("save vm1 {}", image("third")));
    }
}

#[test]
fn a_boot_that_fails_lets_in_no_image_that_was_out_of_date() {
    let (cluster, host) = one_hypervisor();
    let (disk, image) = (example("protocol='nbd'"), cluster.scratch("image").display().to_string());
    output_of(&mut host.create(&cluster, disk)).unwrap();
    host.run(&format!("save vm1 {image}"));
    assert_eq!(Raw::open(&cluster.uri(0, "vm1")).unwrap().write(0, b"tool"), 0);

    let (socket, aside) = (host.dir.join("console"), host.dir.join("aside"));
    _ = fs::remove_file(&socket);
    fs::create_dir(&socket).unwrap();
    output_of(&mut host.create(&cluster, disk)).unwrap_err();
    fs::rename(socket, aside).unwrap();
    refused(&mut host.virsh(&format!("restore {image}")), CHANGED);
}

#[test]
fn a_hypervisor_does_not_resume_its_own_image_of_a_domain_that_was_saved_elsewhere_since() {
    let (cluster, [here, there]) = two_hypervisors();
    for host in [&here, &there] {
        host.run(&format!("define {}", host.domain(&cluster, example("protocol='nbd'"))));
        host.run("start --paused vm1");
        host.run("managedsave vm1");
    }
    for _ in 0..2 {
        refused(&mut here.virsh("start vm1"), CHANGED);
        there.run("start vm1");
        there.run("managedsave vm1");
    }
    here.run("start --force-boot vm1");
}

#[test]
fn a_domain_whose_disk_had_no_attachment_is_saved_and_restored() {
    let (cluster, host) = one_hypervisor();
    let (disk, image) = (example("protocol='nbd'"), cluster.scratch("image").display().to_string());
    output_of(&mut host.create(&cluster, disk)).unwrap();
    host.run("destroy vm1");
    host.without_hook(|| host.boot(&cluster, disk)).run(&write("one"));
    host.run(&format!("save vm1 {image}"));

    // Nor is it spoilt by a restore that fails for another reason.
    let (socket, aside) = (host.dir.join("console"), host.dir.join("aside"));
    fs::create_dir(&socket).unwrap();
    output_of(&mut host.virsh(&format!("restore {image}"))).unwrap_err();
    fs::rename(socket, aside).unwrap();
    host.run(&format!("restore {image}"));
    host.console().run(&write("two"));
    assert_only_on(&cluster, "gateway-0");
}

#[test]
fn a_domain_that_is_started_before_its_cluster_waits_for_it() {
    let (cluster, host) = one_hypervisor();
    for disk in [example("vhostuser"), example("protocol='nbd'")] {
        let mut create = host.create(&cluster, disk);
        cluster.strike(&cluster.everyone()).unwrap();
        cluster.restart("gateway-0").unwrap();
        // systemd starts libvirt once the gateway listens.
        let control = host.dir.join("vhost/control");
        eventually("the gateway", || UnixStream::connect(&control).ok());
        let mut create = create.spawn().unwrap();
        // Longer than any order to the gateway may take.
        thread::sleep(Duration::from_secs(17));
        assert!(create.try_wait().unwrap().is_none(), "libvirt has given the domain up");
        cluster.others("gateway-0").iter().for_each(|name| cluster.restart(name).unwrap());
        assert!(create.wait().unwrap().success());
        assert_only_on(&cluster, "gateway-0");
        host.run("destroy vm1");
    }
}

const NOT_THE_LAST: &str = "older than the domain's last save";

#[test]
fn neither_a_memory_snapshot_nor_an_image_in_a_pipe_passes_for_the_last_save() {
    let (cluster, host) = one_hypervisor();
    let [older, latest, pipe] =
        ["older", "latest", "pipe"].map(|it| cluster.scratch(it).display().to_string());
    output_of(&mut host.create(&cluster, example("protocol='nbd'"))).unwrap();
    host.run("resume vm1");
    let spec = format!("--memspec file={older} --diskspec vda,snapshot=no");
    host.run(&format!("snapshot-create-as vm1 one --no-metadata {spec}"));
    host.run(&format!("save vm1 {latest}"));
    refused(&mut host.virsh(&format!("restore {older}")), NOT_THE_LAST);
    sh(&cluster, &format!("mkfifo {pipe}"));
    let mut feeder = command(&cluster, &format!("cat {older} >{pipe}")).spawn().unwrap();
    refused(&mut host.virsh(&format!("restore {pipe}")), NOT_THE_LAST);
    feeder.wait().unwrap();
    host.run(&format!("restore {latest}"));
}

#[test]
fn a_restore_that_libvirt_refuses_does_not_hinder_the_next_start() {
    let (cluster, host) = one_hypervisor();
    let (disk, image) = (example("protocol='nbd'"), cluster.scratch("image").display().to_string());
    output_of(&mut host.create(&cluster, disk)).unwrap();
    host.run(&format!("save vm1 {image}"));
    host.run(&format!("restore {image}"));
    refused(&mut host.virsh(&format!("restore {image}")), "already active");
    host.run("destroy vm1");
    output_of(&mut host.create(&cluster, disk)).unwrap();
}

/// Returns the command line for each of the hook's operations. The domain's XML is in the file `xml`,
/// and that of a second domain with the same volume in `other`.
fn without_libvirt() -> (Cluster, impl Fn(&str) -> String) {
    let cluster = crate::start();
    cluster.create_volume("vm1", 64 * MIB).unwrap();
    let hook = hook_without_libvirt(&cluster, "gateway-0", example("protocol='nbd'"));
    sh(&cluster, &format!("sed s/{UUID}/other/ xml >other"));
    (cluster, hook)
}

#[test]
fn the_order_of_a_hook_that_has_given_up_attaches_nothing() {
    let (cluster, _) = without_libvirt();
    let directory = PathBuf::from(path_of(&cluster, "gateway-0", "vhost"));
    let wanted = Use { volume: "vm1".into(), uuid: UUID.into(), is_read_only: false };
    let order = serde_json::to_string(&Order::Begin(wanted, DomainStep::Start)).unwrap();
    pause(&cluster);
    writeln!(UnixStream::connect(directory.join("control")).unwrap(), "{order}").unwrap();
    cluster.resume("gateway-0").unwrap();
    // Orders are taken in turn.
    exports::order(&directory, &Order::List).unwrap();
    assert_eq!(attachments(&cluster), [""; 0]);
}

#[test]
fn an_attachment_that_an_earlier_run_has_left_vouches_for_no_image() {
    let (cluster, hook) = without_libvirt();
    sh(&cluster, &format!("{} <xml && {} <xml >marked", hook("prepare"), hook("restore")));
    refused(&mut command(&cluster, &format!("{} <marked", hook("prepare"))), CHANGED);
}

#[test]
fn each_of_two_restores_at_once_is_checked() {
    let (cluster, hook) = without_libvirt();
    sh(&cluster, &format!("{0} <xml >first && {0} <xml >second", hook("restore")));
    for xml in ["first", "second"] {
        // Nor does a plain start take a restore's place.
        sh(&cluster, &format!("{} <xml && {} <xml", hook("prepare"), hook("release")));
        refused(&mut command(&cluster, &format!("{} <{xml}", hook("prepare"))), CHANGED);
        sh(&cluster, &format!("{} <{xml}", hook("release")));
    }
}

#[test]
fn a_domain_is_saved_to_one_file_and_restored_from_it_again_and_again() {
    let (cluster, host) = one_hypervisor();
    let image = cluster.scratch("image").display().to_string();
    output_of(&mut host.create(&cluster, example("protocol='nbd'"))).unwrap();
    for _ in 0..3 {
        host.run(&format!("save vm1 {image}"));
        host.run(&format!("restore --running {image}"));
    }
}

#[test]
fn a_write_that_comes_before_a_late_report_of_a_save_outdates_its_image() {
    let (cluster, host) = one_hypervisor();
    let image = cluster.scratch("image").display().to_string();
    output_of(&mut host.create(&cluster, example("vhostuser"))).unwrap();
    cluster.terminate("gateway-0").unwrap();
    host.run(&format!("save vm1 {image}"));
    cluster.restart("gateway-0").unwrap();
    let mut tool = eventually("the volume", || Raw::open(&cluster.uri(0, "vm1")).ok());
    assert_eq!(tool.write(0, b"tool"), 0);
    drop(tool);
    eventually("the attachment to end", || attachments(&cluster).is_empty().then_some(()));
    refused(&mut host.virsh(&format!("restore {image}")), CHANGED);
}

#[test]
fn no_domain_starts_on_a_private_volume_beside_a_client_of_its_bare_name() {
    let (cluster, hook) = without_libvirt();
    let mut first = Raw::open(&cluster.uri(0, "vm1")).unwrap();
    let start = || command(&cluster, &format!("{} <xml", hook("prepare")));
    refused(&mut start(), "is open on gateway-0");
    assert_eq!(first.write(0, b"mine"), 0);
    drop(first);
    output_of(&mut start()).unwrap();
}

#[test]
fn a_domains_end_leaves_its_neighbour_on_a_shared_volume_connected() {
    let (cluster, hook) = without_libvirt();
    sh(&cluster, &format!("{} <xml", hook("prepare")));
    cluster.run("volume share vm1").unwrap();
    let mut neighbour = Raw::open(&cluster.uri(0, "vm1")).unwrap();
    sh(&cluster, &format!("{} <xml", hook("release")));
    // This returns once the gateway has heeded the release.
    sh(&cluster, &format!("{} <other", hook("prepare")));
    assert_eq!(neighbour.write(0, b"mine"), 0);
}

#[test]
fn a_copy_of_an_older_image_is_refused_though_its_file_is_newer() {
    let (cluster, host) = one_hypervisor();
    let image = |name| cluster.scratch(name).display().to_string();
    for name in ["older", "latest"] {
        output_of(&mut host.create(&cluster, example("protocol='nbd'"))).unwrap();
        host.run(&format!("save vm1 {}", image(name)));
    }
    sh(&cluster, "cp older copy && cp -p latest kept");
    refused(&mut host.virsh(&format!("restore {}", image("copy"))), NOT_THE_LAST);
    host.run(&format!("restore {}", image("kept")));
}

#[test]
fn a_shared_or_read_only_disk_is_restored_only_onto_the_volume_that_it_was_saved_with() {
    let (cluster, host) = one_hypervisor();
    let image = cluster.scratch("image").display().to_string();
    for (setting, order) in [("<shareable/>", "share"), ("<readonly/>", "unshare")] {
        cluster.run(&format!("volume {order} vm1")).unwrap();
        let disk = example("protocol='nbd'").replace("</disk>", &format!("{setting}</disk>"));
        output_of(&mut host.create(&cluster, &disk)).unwrap();
        for line in ["save vm1", "restore --running", "save vm1"] {
            host.run(&format!("{line} {image}"));
        }
        cluster.run("volume delete vm1 --yes").unwrap();
        cluster.create_volume("vm1", 64 * MIB).unwrap();
        refused(&mut host.virsh(&format!("restore {image}")), CHANGED);
    }
}

#[test]
fn no_other_client_writes_through_a_running_domains_attachment() {
    let (cluster, host) = one_hypervisor();
    let mut machine = host.boot(&cluster, example("vhostuser"));
    for word in ["one", "two"] {
        machine.run(&write(word));
        // Each is a process of its own, since one that the gateway has lost is not let in again.
        let (uri, gateway) = (cluster.uri(0, "vm1"), cluster.process("gateway-0").unwrap().pid);
        let tool = format!(
            "import os
h.set_strict_mode(0)
try: h.pwrite(b'tool', 0); os._exit(1)
except nbd.Error: assert h.pread(3, 0) == b'{word}'
os.kill({gateway}, 9)"
        );
        sh(&cluster, &format!("/usr/bin/python3 -m nbd -u {uri} -c \"{tool}\""));
        cluster.restart("gateway-0").unwrap();
    }
}

#[test]
fn another_gateways_volume_needs_a_token_and_any_other_server_is_left_unharmed() {
    let cluster = Options { gateways: 2, ..options() }.start().unwrap();
    cluster.create_volume("vm1", 64 * MIB).unwrap();
    let prepare = |name: &str, address: &str| {
        let socket = "transport='unix' socket='/run/ballast/nbd.sock'";
        let disk = example("protocol='nbd'").replace(socket, address).replace("vm1", name);
        let hook = hook_without_libvirt(&cluster, "gateway-0", &disk);
        command(&cluster, &format!("{} <xml", hook("prepare")))
    };
    let uri = cluster.uri(1, "");
    let parts = Vec::from_iter(uri.split([':', '/']));
    let address = format!("name='{}' port='{}'", parts[3], parts[4]);
    refused(&mut prepare("vm1", &address), "ballast volume attach");
    output_of(&mut prepare("vm1~a1", &address)).unwrap();

    // This server ends with its first client.
    let socket = cluster.scratch("other").display().to_string();
    sh(&cluster, &format!("qemu-nbd --fork -x vm1 -f raw -k {socket} null-co:// >log 2>&1"));
    output_of(&mut prepare("vm1", &format!("transport='unix' socket='{socket}'"))).unwrap();
    sh(&cluster, &format!("nbdinfo --size 'nbd+unix:///vm1?socket={socket}'"));
}

#[test]
fn a_tool_that_connects_while_a_domain_starts_lets_nobody_write() {
    let (cluster, host) = one_hypervisor();
    let mut create = host.create(&cluster, example("protocol='nbd'")).spawn().unwrap();
    let note = host.dir.join(format!("vhost/vm1~{UUID}.held"));
    while !note.is_symlink() {
        assert!(create.try_wait().unwrap().is_none_or(|it| it.success()));
    }
    let early = Raw::open(&cluster.uri(0, "vm1")).unwrap();
    assert!(create.wait().unwrap().success());
    for mut tool in [early, Raw::open(&cluster.uri(0, "vm1")).unwrap()] {
        assert_ne!(tool.write(0, b"tool"), 0);
    }
}

/// Only the header of the domain's own disk names the snapshot.
#[test]
fn an_image_is_restored_only_onto_the_snapshot_that_it_was_saved_with() {
    let (cluster, host) = one_hypervisor();
    let image = cluster.scratch("image").display().to_string();
    cluster.run("snapshot create vm1@base").unwrap();
    let backing = format!("nbd+unix:///vm1@base?socket={}/nbd.sock", host.dir.display());
    sh(&cluster, &format!("qemu-img create -f qcow2 -F raw -b '{backing}' gateway-0/top.qcow2"));
    let disk = "<disk type='file'><driver name='qemu' type='qcow2' error_policy='stop'/>
        <source file='/run/ballast/top.qcow2'/><target dev='vda' bus='virtio'/></disk>";
    output_of(&mut host.create(&cluster, disk)).unwrap();
    for line in ["save vm1", "restore", "save vm1"] {
        host.run(&format!("{line} {image}"));
    }
    cluster.run("snapshot delete vm1@base --yes").unwrap();
    cluster.run("snapshot create vm1@base").unwrap();
    refused(&mut host.virsh(&format!("restore {image}")), CHANGED);
    cluster.run("volume confirm vm1@base").unwrap();
    host.run(&format!("restore {image}"));
}

#[test]
fn a_domain_whose_keeper_was_killed_writes_unaided_though_its_volume_has_been_changed() {
    let (cluster, host) = one_hypervisor();
    let mut machine = host.boot(&cluster, example("vhostuser"));
    machine.run(&write("one"));
    cluster.terminate("gateway-0").unwrap();
    crate::keeper::kill_keepers(&cluster);
    machine.run(&format!("{} & {AWAIT_REQUEST}", write("two")));
    for order in ["snapshot create vm1@one", "volume limit vm1 --iops 9000"] {
        cluster.run(order).unwrap();
    }
    cluster.restart("gateway-0").unwrap();
    machine.run("wait $!");
}

/// As a copy of it has, if that was made during the last save.
#[test]
#[should_panic = "known issue k-60"]
fn an_older_image_is_refused_though_its_file_has_the_time_of_the_last_save() {
    let (cluster, host) = one_hypervisor();
    let image = |name| cluster.scratch(name).display().to_string();
    for name in ["older", "latest"] {
        output_of(&mut host.create(&cluster, example("protocol='nbd'"))).unwrap();
        host.run(&format!("save vm1 {}", image(name)));
    }
    sh(&cluster, "touch -r latest older");
    output_of(&mut host.virsh(&format!("restore {}", image("older"))))
        .expect_err("known issue k-60");
}
