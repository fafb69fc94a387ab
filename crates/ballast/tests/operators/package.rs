//! The Debian package.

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
        done"#
    );
    output_of(Command::new("bash").args(["-ec", &script]).current_dir(&dir)).unwrap();
}
