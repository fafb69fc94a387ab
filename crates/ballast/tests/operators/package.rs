//! The Debian package.

use std::os::unix::net::{UnixDatagram, UnixStream};
use std::process::Command;

use ballast_verify::cluster::output_of;

use crate::{PROGRAM, REPOSITORY};

#[test]
fn the_package_holds_the_program_its_manuals_and_hardened_units() {
    let dir = tempfile::tempdir().unwrap();
    let script = format!(
        r#"dpkg-deb --extract "$({REPOSITORY}/scripts/package {PROGRAM} "$PWD")" root
        root/usr/bin/ballast --version
        zgrep -q 'Move all data off a node' root/usr/share/man/man1/ballast-node-drain.1.gz
        source root/usr/share/bash-completion/completions/ballast
        complete -p ballast
        for role in monitor node gateway; do
            units=root/lib/systemd/system
            cat $units/ballast-$role@.service $units/ballast-$role@.service.d/* |
                sed "s,/usr/bin/ballast,$PWD/root&," > $role.service
            systemd-analyze verify --man=no ./$role.service 2>&1 | (! grep "$role.service" >&2)
            systemd-analyze security --offline=true --threshold=25 ./$role.service >&2
        done
        [ "$(grep -h ^User= *.service | sort -u | wc -l)" = 3 ]
        mkdir backups && cp $units/ballast-backup* backups
        sed -i "s,/usr/bin/ballast,$PWD/root&," backups/*
        systemd-analyze verify --man=no backups/* 2>&1 | (! grep ballast-backup >&2)"#
    );
    output_of(Command::new("bash").args(["-ec", &script]).current_dir(&dir)).unwrap();
}

#[test]
fn a_gateway_tells_systemd_once_its_sockets_listen_though_no_monitor_answers() {
    let cluster = crate::start();
    cluster.strike(&cluster.everyone()).unwrap();
    let [notify, nbd] = ["notify", "twin.sock"].map(|name| cluster.scratch(name));
    let systemd = UnixDatagram::bind(&notify).unwrap();
    systemd.set_read_timeout(Some(crate::LIMIT)).unwrap();
    let mut gateway = crate::twin(&cluster, "gateway-0", &format!("nbd-socket = {nbd:?}"));
    let _gateway = crate::Background::start(gateway.env("NOTIFY_SOCKET", notify));
    let mut word = [0; 7];
    systemd.recv(&mut word).unwrap();
    assert_eq!(&word, b"READY=1");
    UnixStream::connect(nbd).unwrap();
}
