//! The serial numbers that Linux sees.

use crate::machine::{Machine, NETWORK};
use crate::nvme::HOST;
use crate::qemu::vhost_device;
use crate::{MIB, path_of, start};

#[test]
fn disks_whose_long_names_differ_only_at_the_end_have_their_own_serial_numbers() {
    let cluster = start();
    let disks = [
        ("billing-postgres-prod-data", "billing+b5uv2heqvjrx"),
        ("billing-postgres-prod-wal", "billing+3k2j7rxkfahs"),
    ];
    let mut devices = NETWORK.to_owned();
    for (number, (volume, _)) in disks.iter().enumerate() {
        cluster.create_volume(volume, MIB).unwrap();
        cluster.run(&format!("nvme allow {volume} {HOST}")).unwrap();
        let socket = cluster.run(&format!("vhost add {volume}")).unwrap();
        devices += " ";
        devices += &vhost_device(socket.trim()).replace("=disk", &format!("=disk{number}"));
    }
    let mut machine = Machine::boot(&cluster, &devices);
    let address = path_of(&cluster, "gateway-0", "nvme").replace(':', " -s ");
    for (number, (letter, (volume, serial))) in ('a'..).zip(disks).enumerate() {
        machine.run(&format!("[ $(cat /sys/block/vd{letter}/serial) = {serial} ]"));
        machine.run(&format!(
            "/sbin/nvme connect -t tcp -a {address} -q {HOST} -n nqn.2027-01.local.ballast:{volume} \
             && [ $(cat /sys/class/nvme/nvme{number}/serial) = {serial} ]"
        ));
    }
}
