//! An NVMe host that holds an attachment connects to a name with its token, and never again once that has ended.

use ballast_verify::cluster::{Cluster, Options};

use crate::initiator::{Entry, Host, WRITE};
use crate::machine::{GUEST, Machine, NETWORK};
use crate::nvme::{HOST, NOT_ALLOWED, assert_closed, assert_holds, export, write};
use crate::nvme_linux::{target, until};
use crate::raw::Raw;
use crate::reload::reload;
use crate::{MIB, eventually, late, noise, options, path_of, start};

const PREFIX: &str = "nqn.2027-01.local.ballast:";
const OTHER: &str = "nqn.2027-01.test:other";

/// [`HOST`], with the name that this holder is given for the volume "disk".
fn attach(cluster: &Cluster, holder: &str) -> Host {
    let export = cluster.run(&format!("volume attach disk --holder {holder}")).unwrap();
    Host::new(&path_of(cluster, "gateway-0", "nvme"), HOST, export.trim())
}

/// The serial number, and the namespace's UUID.
fn identity(host: &Host) -> (Vec<u8>, Vec<u8>) {
    let (mut admin, _queue) = host.open().unwrap();
    let mut identify = |page| admin.ask(Entry::new(0x06, 4096).with(40, &[page]), &[]).unwrap();
    (identify(1)[4..24].to_vec(), identify(3)[4..20].to_vec())
}

#[test]
fn an_attachment_admits_only_its_own_host_and_gives_that_host_no_other_name() {
    let cluster = Options { gateways: 2, ..options() }.start().unwrap();
    cluster.create_volume("disk", MIB).unwrap();
    cluster.run(&format!("nvme allow disk {OTHER}")).unwrap();
    let host = attach(&cluster, HOST);
    let strangers = [
        Host { nqn: OTHER.into(), ..host.clone() },
        Host { volume: "disk".into(), ..host.clone() },
    ];
    let assert_refused = |it: &Host| assert_eq!(it.connect(0).err(), Some(NOT_ALLOWED));
    strangers.iter().for_each(assert_refused);
    let (admin, mut queue) = host.open().unwrap();
    strangers.iter().for_each(assert_refused);
    assert_refused(&Host { address: path_of(&cluster, "gateway-1", "nvme"), ..host.clone() });
    reload(&cluster);
    write(&mut queue, 0, &noise(1, 4096)).unwrap();

    cluster.run(&format!("nvme disallow disk {HOST}")).unwrap();
    [admin, queue].into_iter().for_each(assert_closed);
    assert_refused(&host);

    // Any other holder's is for the hosts that the volume names.
    let host = attach(&cluster, "vm");
    assert_refused(&host);
    let (_admin, mut queue) = Host { nqn: OTHER.into(), ..host }.open().unwrap();
    assert_holds(&mut queue, 0, &noise(1, 4096));
}

#[test]
fn an_ended_token_closes_its_controller_and_is_refused_when_its_host_is_attached_again() {
    let cluster = start();
    export(&cluster, MIB);
    let former = attach(&cluster, HOST);
    let (admin, mut old) = former.open().unwrap();
    old.submit(Entry::io(WRITE, 0, 8192), &noise(1, 8192));
    let rest = old.output.split_off(5000);
    old.flush().unwrap();
    cluster.run(&format!("volume detach disk --holder {HOST}")).unwrap();
    old.output = rest;
    _ = old.flush();
    [admin, old].into_iter().for_each(assert_closed);

    let host = attach(&cluster, HOST);
    cluster.restart("gateway-0").unwrap();
    eventually("the gateway", || cluster.run("vhost list").ok());
    let (_admin, mut queue) = eventually("the volume", || host.open().ok());
    assert_eq!(former.connect(0).err(), Some(NOT_ALLOWED));
    assert_holds(&mut queue, 0, &[0; 8192]);
}

#[test]
fn each_token_has_its_own_uuid_and_the_volumes_serial_number() {
    let cluster = start();
    let (serial, bare) = identity(&export(&cluster, MIB));
    let mut uuids = vec![bare];
    for _ in 0..2 {
        let host = eventually("the volume to close", || {
            cluster
                .run(&format!("volume attach disk --holder {HOST}"))
                .ok()
                .map(|_| attach(&cluster, HOST))
        });
        let (same, uuid) = identity(&host);
        assert!(same == serial && !uuids.contains(&uuid) && identity(&host).1 == uuid);
        uuids.push(uuid);
        cluster.run(&format!("volume detach disk --holder {HOST}")).unwrap();
    }
}

/// Its two controllers are of different subsystems, so the new one does not end the old.
#[test]
fn a_dead_hosts_write_never_lands_on_the_one_that_it_makes_under_another_name() {
    let cluster = start();
    let bare = export(&cluster, 4 * MIB);
    cluster.run("volume share disk").unwrap();
    let reborn = attach(&cluster, HOST);
    // The end of its admin queue is lost on the way, and the second write keeps the hang-up from the first.
    let (_admin, mut old) = bare.open().unwrap();
    write(&mut old, 0, &noise(1, MIB)).unwrap();
    late::slow_down(&old.socket);
    old.submit(Entry::io(WRITE, 0, 256 << 10), &noise(2, 256 << 10));
    old.submit(Entry::io(WRITE, MIB, 256 << 10), &noise(2, 256 << 10));
    old.flush().unwrap();
    let wait_until_closed = late::kill(old.socket);
    let (_admin, mut new) = reborn.open().unwrap();
    write(&mut new, 0, &[3; 512]).unwrap();
    wait_until_closed();
    assert_holds(&mut new, 0, &[3; 512]);
}

/// Linux 6.1 keeps a refused controller and its writes. Linux 6.12 deletes it.
#[test]
fn linux_discovers_its_attachment_and_its_old_write_never_lands_on_a_rolled_back_volume() {
    let cluster = start();
    let uri = cluster.create_volume("disk", MIB).unwrap();
    cluster.create_volume("private", MIB).unwrap();
    cluster.run("snapshot create disk@empty").unwrap();
    let target = target(&cluster);
    for kernel in ["kernel", "kernel-6.12"] {
        let mut machine = Machine::boot(&cluster, &format!("{NETWORK} -kernel {GUEST}/{kernel}"));
        // It sets $disk to the new device.
        let connect = |machine: &mut Machine| {
            let nqn = format!("{PREFIX}{}", attach(&cluster, HOST).volume);
            machine.run(&format!(
                "[ \"$(/sbin/nvme discover {target} | awk '/^subnqn/ {{ print $2 }}')\" = {nqn} ]"
            ));
            machine.run(&format!(
                "/sbin/nvme connect {target} -n {nqn} --reconnect-delay 1 --ctrl-loss-tmo -1 && \
                 own=$(dirname $(grep -l -x {nqn} /sys/class/nvme-subsystem/*/subsysnqn)) && \
                 {} && disk=/dev/$(basename $own/nvme*n1)",
                until("[ -b \"/dev/$(basename $own/nvme*n1)\" ]")
            ));
        };
        connect(&mut machine);
        machine.run("exec 3>$disk");
        cluster.run("snapshot rollback disk@empty --yes --force").unwrap();
        machine.run("(yes | dd bs=4k count=1 iflag=fullblock conv=fsync >&3) &");
        connect(&mut machine);
        machine.run("yes new | dd of=$disk bs=4k seek=1 count=1 iflag=fullblock oflag=direct");
        let refusals = || cluster.log("gateway-0").matches("attachment has ended").count();
        let before = refusals();
        machine.run("sleep 3");
        assert!(kernel != "kernel" || refusals() > before);
        let expected = [vec![0; 4096], b"new\n".repeat(1024)].concat();
        Raw::open(&uri).unwrap().assert_holds(0, &expected);
        cluster.run(&format!("volume detach disk --holder {HOST}")).unwrap();
    }
}

#[test]
fn nvme_connect_all_connects_linux_to_its_attachment() {
    let cluster = start();
    cluster.create_volume("disk", MIB).unwrap();
    let (nqn, target) = (format!("{PREFIX}{}", attach(&cluster, HOST).volume), target(&cluster));
    for kernel in ["kernel", "kernel-6.12"] {
        let mut machine = Machine::boot(&cluster, &format!("{NETWORK} -kernel {GUEST}/{kernel}"));
        machine.run(&format!("/sbin/nvme connect-all {target}"));
        machine.run(&format!("grep -x {nqn} /sys/class/nvme/*/subsysnqn"));
    }
}
