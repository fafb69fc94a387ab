//! A command that fails has done nothing, or says that it cannot tell.

use std::io::Read;
use std::process::Stdio;
use std::thread;
use std::time::Duration;

use ballast_verify::cluster::Options;
use ballast_verify::nbd::Connection;

use crate::{MIB, eventually, io, options, refused};

#[test]
fn an_order_outlasts_a_change_of_leader_or_says_that_its_outcome_is_unknown() {
    for has_quorum in [true, false] {
        let cluster = Options { nodes: 3, ..options() }.start().unwrap();
        let _guest = Connection::<()>::open(&cluster.create_volume("db", MIB).unwrap()).unwrap();
        let leader = cluster.status().unwrap().leader().unwrap().to_owned();
        cluster.pause("gateway-0").unwrap();
        let delete = "volume delete db --yes";
        thread::scope(|scope| {
            // The deletion waits five seconds for the gateway's lease.
            scope.spawn(|| {
                thread::sleep(Duration::from_millis(3500));
                if has_quorum {
                    cluster.restart(&leader).unwrap();
                } else {
                    cluster.names("monitor").iter().for_each(|it| cluster.kill(it).unwrap());
                }
            });
            if has_quorum {
                cluster.run(delete).unwrap();
            } else {
                refused(&mut cluster.command(delete), "may have been carried out");
            }
        });
    }
}

#[test]
fn an_export_fails_if_writes_are_given_up_meanwhile() {
    let cluster = Options { nodes: 3, ..options() }.start().unwrap();
    io(&cluster.create_volume("db", 8 * MIB).unwrap(), "write -P 7 0 8M");
    cluster.run("snapshot create db@s").unwrap();
    let mut export = cluster.command("snapshot export db@s -");
    let mut export = export.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    export.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    cluster.kill("node-2").unwrap();
    eventually("the node's loss", || cluster.run("node declare-lost node-2 --yes").ok());
    let output = export.wait_with_output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains("during the export"), "{said}");
}
