//! A procedure of docs/operating that is cut short can be taken up again. Each test leaves the files
//! as the command's death would.

use std::fs;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::Path;
use std::process::{Command, Stdio};

use ballast_verify::cluster::{Cluster, Options, output_of};

use crate::needs::skip;
use crate::{PROGRAM, command, is_root, options, refused, sh, start};

#[test]
fn a_switch_that_left_the_spare_key_behind_is_not_asked_for_again() {
    let cluster = start();
    let step = |step| cluster.run(&format!("credential replace-authority {step}")).unwrap();
    let renew = || {
        let admin = cluster.scratch("cluster/credentials/admin.pem");
        cluster.run(&format!("credential renew {}", admin.display())).unwrap();
        cluster.run("credential renew-daemons").unwrap();
    };
    step("begin");
    renew();
    let spare = cluster.scratch("cluster/credentials/authority.next.pem");
    let key = fs::read(&spare).unwrap();
    step("switch");
    fs::write(&spare, key).unwrap();
    renew();
    step("finish");
    assert!(!spare.exists());
}

/// Stops a new cluster and empties a monitor's directory. Returns the command that restores it.
fn lose_the_monitors() -> (Cluster, Command) {
    let cluster = Options { nodes: 3, ..options() }.start().unwrap();
    cluster.run(&format!("monitor backup {}", cluster.scratch("backup").display())).unwrap();
    cluster.down().unwrap();
    let inventory = format!("{PROGRAM} node inventory cluster/config/node-$n.toml > node-$n");
    sh(&cluster, &format!("rm cluster/monitor-1/*; for n in 0 1 2; do {inventory}; done"));
    let restore = format!("{PROGRAM} monitor restore cluster/config/monitor-1.toml backup node-?");
    let restore = command(&cluster, &restore);
    (cluster, restore)
}

#[test]
fn what_root_restores_belongs_to_the_owner_of_the_state_directory() {
    if !is_root() {
        return skip("giving a file away needs root");
    }
    let (cluster, mut restore) = lose_the_monitors();
    let state = cluster.scratch("cluster/monitor-1");
    chown(&state, Some(12), Some(34)).unwrap();
    output_of(&mut restore).unwrap();
    let file = state.join("monitor.redb").metadata().unwrap();
    assert_eq!((file.uid(), file.gid()), (12, 34));
}

#[test]
fn a_restore_that_finds_half_a_file_says_what_to_do() {
    let (cluster, mut restore) = lose_the_monitors();
    fs::write(cluster.scratch("cluster/monitor-1/monitor.redb"), [0; 4096]).unwrap();
    refused(&mut restore, "move it away");
}

#[test]
fn an_init_that_did_not_end_founds_nothing_and_says_what_to_do() {
    let dir = tempfile::tempdir().unwrap();
    let mut init = init_in(dir.path());
    fs::write(dir.path().join("monitors"), "in the way of the folders").unwrap();
    refused(&mut init, "cannot write");
    assert!(!dir.path().join("client.toml").exists());
    refused(&mut init, "delete it and begin again");
}

/// An operator's machine needs only `client.toml` and a credential.
#[test]
fn init_overwrites_nothing_in_a_cluster_s_directory_that_lacks_the_signing_key() {
    let dir = tempfile::tempdir().unwrap();
    let mut init = init_in(dir.path());
    output_of(&mut init).unwrap();
    let key = dir.path().join("credentials/authority.pem");
    fs::remove_file(&key).unwrap();
    refused(&mut init, "already holds a cluster");
    // Its credentials would be kept, though the new key had not signed them.
    fs::remove_file(dir.path().join("client.toml")).unwrap();
    refused(&mut init, "delete it and begin again");
    assert!(!key.exists());
}

fn init_in(dir: &Path) -> Command {
    let mut init = Command::new(PROGRAM);
    init.args(["init", "--monitor", "192.0.2.1", "--dir"]).arg(dir);
    init
}

#[test]
fn nor_where_only_a_monitor_s_folder_is_left() {
    let dir = tempfile::tempdir().unwrap();
    output_of(&mut init_in(dir.path())).unwrap();
    let key = || fs::read(dir.path().join("monitors/monitor-0/authority.pem")).unwrap();
    let first = key();
    fs::remove_dir_all(dir.path().join("credentials")).unwrap();
    fs::remove_file(dir.path().join("client.toml")).unwrap();
    refused(&mut init_in(dir.path()), "may be their last copy");
    assert!(key() == first);
}

#[test]
fn of_several_inits_at_once_only_one_makes_a_cluster() {
    for _ in 0..20 {
        let dir = tempfile::tempdir().unwrap();
        let mut init = init_in(dir.path());
        init.stdout(Stdio::null()).stderr(Stdio::null());
        let outcomes = [(); 4].map(|()| init.spawn()).map(|it| it.unwrap().wait().unwrap());
        assert_eq!(outcomes.iter().filter(|it| it.success()).count(), 1);
    }
}
