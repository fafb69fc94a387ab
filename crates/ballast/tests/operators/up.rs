//! `ballast up`, and the `cluster.json` that scripts depend on.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use ballast_cast::Cast;
use ballast_verify::cluster::{Process, output_of};
use tempfile::TempDir;

use crate::{Background, LIMIT, MIB, PROGRAM, eventually, io, refused, start, under_load};

/// A cluster on the machine's own loopback, run by a user with no privileges.
struct Local(TempDir);

impl Local {
    fn new() -> Self {
        let home = tempfile::tempdir().unwrap();
        fs::set_permissions(&home, fs::Permissions::from_mode(0o777)).unwrap();
        output_of(Command::new("install").arg(PROGRAM).arg(home.path())).unwrap();
        Self(home)
    }

    fn unprivileged(&self, words: &[impl AsRef<std::ffi::OsStr>]) -> Command {
        use std::os::unix::process::CommandExt;
        let mut command = Command::new(&words[0]);
        command.args(&words[1..]).env_clear().current_dir(self.0.path());
        // The root of a user namespace with no other user is a normal user already.
        let is_alone = fs::read_to_string("/proc/self/uid_map").unwrap().ends_with(" 1\n");
        if crate::is_root() && !is_alone {
            command.uid(65534).gid(65534);
        }
        command
    }

    fn ballast(&self, line: &str) -> Command {
        let mut command = self.unprivileged(&[self.0.path().join("ballast")]);
        command.args(line.split(' '));
        command
    }

    /// For a command that would never end if it were not refused.
    fn ballast_for_a_while(&self, line: &str) -> Command {
        let mut command = self.unprivileged(&["/usr/bin/timeout", &LIMIT.as_secs().to_string()]);
        command.arg(self.0.path().join("ballast")).args(line.split(' '));
        command
    }

    fn up(&self, arguments: &str) -> (Background, Vec<Process>) {
        let path = self.0.path().join("c/cluster.json");
        _ = fs::remove_file(&path);
        let mut up = Background::start(&mut self.ballast(format!("up --dir c {arguments}").trim()));
        let json: serde_json::Value = eventually("cluster.json", || {
            assert!(up.0.try_wait().unwrap().is_none(), "`up` has exited");
            fs::read_to_string(&path).ok().map(|text| text.parse().unwrap())
        });
        (up, serde_json::from_value(json["processes"].clone()).unwrap())
    }

    fn create_volume(&self, processes: &[Process]) -> String {
        output_of(&mut self.ballast("--cluster c volume create disk --size 64M")).unwrap();
        format!("{}/disk", processes.last().unwrap().nbd.as_ref().unwrap())
    }
}

const SMALL: &str = "--any-ports --sparse --disk-size 512M";

fn signal(name: &str, pid: i32) {
    output_of(Command::new("sh").args(["-c", &format!("kill -{name} {pid}")])).unwrap();
}

fn is_running(pid: i32) -> bool {
    fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|line| !line.is_empty())
}

#[test]
fn a_normal_user_gets_clusters_side_by_side_each_as_described() {
    let (one, two) = (Local::new(), Local::new());
    let ((_one, processes), (_two, others)) =
        (one.up(SMALL), two.up(&format!("{SMALL} --gateways 2")));
    let names: Vec<_> = processes.iter().map(|process| process.name.as_str()).collect();
    let expected =
        "monitor-0 monitor-1 monitor-2 node-0 node-1 node-2 node-3 node-4 node-5 gateway-0";
    assert_eq!(names.join(" "), expected);
    assert_eq!(BTreeSet::from_iter(processes.iter().map(|process| &process.host)).len(), 10);
    for Process { name, pid, argv, state, disk, .. } in &processes {
        assert!(is_running(*pid) && Path::new(&argv[0]).is_absolute());
        assert!(state.iter().chain(disk).all(|path| path.is_absolute() && path.exists()));
        assert!(one.0.path().join(format!("c/logs/{name}.log")).exists());
    }

    let (first, second) = (one.create_volume(&processes), two.create_volume(&others));
    io(&first, "write -P 1 0 1M");
    io(&second, "read -P 0 0 1M");
}

#[test]
fn stopping_ends_every_member_even_if_paused_or_restarted_by_hand() {
    let local = Local::new();
    let (mut up, processes) = local.up(SMALL);
    signal("STOP", processes[3].pid);
    signal("KILL", processes[4].pid);
    eventually("a death", || (!is_running(processes[4].pid)).then_some(()));
    let mut restarted = Background::start(&mut local.unprivileged(&processes[4].argv));
    eventually("a start", || is_running(restarted.0.id().exact::<i32>()).then_some(()));
    assert!(up.0.try_wait().unwrap().is_none(), "`up` outlives its children");

    assert!(up.stop());
    assert!(processes.iter().all(|process| !is_running(process.pid)));
    assert!(restarted.0.try_wait().unwrap().is_some());
}

#[test]
fn the_same_cluster_comes_back_whatever_became_of_up_or_of_one_disk() {
    let local = Local::new();
    let (mut up, processes) = local.up(SMALL);
    let uri = local.create_volume(&processes);
    io(&uri, "write -P 7 0 64M");
    up.0.kill().unwrap();

    let (mut up, _) = local.up("");
    io(&uri, "read -P 7 0 64M");
    assert!(up.stop());

    fs::remove_file(processes[3].disk.as_ref().unwrap()).unwrap();
    fs::remove_dir_all(processes[0].state.as_ref().unwrap()).unwrap();
    let (mut up, _) = local.up("");
    io(&uri, "read -P 7 0 64M");
    output_of(&mut local.ballast("--cluster c status --wait")).unwrap();
    assert!(up.stop());

    fs::write(processes[4].disk.as_ref().unwrap(), vec![0xee; 8 * MIB.exact::<usize>()]).unwrap();
    let (_up, listed) = local.up("");
    assert_eq!(listed.len(), processes.len());
    io(&uri, "read -P 7 0 64M");
}

#[test]
fn disks_that_cannot_fit_or_cannot_work_are_refused_and_leave_nothing_in_the_way() {
    let local = Local::new();
    refused(&mut local.ballast("up --dir c --any-ports --disk-size 1000T"), "--sparse");
    refused(&mut local.ballast("up --dir c --any-ports --disk-size 1M"), "no room");
    local.up(SMALL);
}

#[test]
fn a_running_cluster_grows_by_a_node() {
    let cluster = start();
    under_load(&cluster, 5, &["0s ballast node add --disk-size 1G --wait".into()]);
    assert_eq!(cluster.wait_healthy(LIMIT).unwrap().nodes.len(), 5);
    let nodes: serde_json::Value = cluster.json("node list").unwrap();
    assert!(nodes[4]["acting"].as_u64().unwrap() > 0);
    assert!(fs::read_to_string(cluster.dir().join("cluster.json")).unwrap().contains("node-4"));
}

/// Every disk is then behind its marker, which convicts none.
#[test]
fn a_whole_cluster_comes_up_from_a_copy() {
    let cluster = start();
    let uri = cluster.create_volume("kept", 1 << 20).unwrap();
    io(&uri, "write -P 1 0 4k");
    cluster.kill_all().unwrap();
    let stored = [cluster.names("monitor"), cluster.names("node")].concat();
    let copies: Vec<_> = stored.iter().map(|name| cluster.back_up(name).unwrap()).collect();
    cluster.up().unwrap();
    io(&uri, "write -P 2 0 4k");
    cluster.kill_all().unwrap();
    copies.iter().for_each(|copy| copy.restore().unwrap());
    cluster.up().unwrap();
    io(&uri, "read -P 1 0 4k");
}

#[test]
fn the_directory_of_a_deployed_cluster_is_not_taken_over() {
    let local = Local::new();
    output_of(&mut local.ballast("init --dir c --monitor 127.9.0.1")).unwrap();
    let client = || fs::read_to_string(local.0.path().join("c/client.toml")).unwrap();
    let before = client();
    refused(&mut local.ballast_for_a_while(&format!("up --dir c {SMALL}")), "`up` does not run");
    assert_eq!(client(), before);
}

#[test]
fn a_cluster_that_this_release_cannot_run_is_given_up_and_keeps_its_plan() {
    let local = Local::new();
    let (mut up, processes) = local.up(SMALL);
    assert!(up.stop());
    let plan = local.0.path().join("c/plan.toml");
    fs::write(&plan, format!("couriers = 2\n{}", fs::read_to_string(&plan).unwrap())).unwrap();
    for state in processes.iter().filter_map(|process| process.state.as_ref()) {
        fs::remove_dir_all(state).and_then(|()| fs::write(state, "not ours")).unwrap();
    }
    refused(&mut local.ballast_for_a_while("up --dir c"), "error: monitor-");
    assert!(fs::read_to_string(&plan).unwrap().contains("couriers = 2"));
}

#[test]
fn only_its_owner_can_read_a_monitors_state() {
    let local = Local::new();
    let (_up, processes) = local.up(SMALL);
    for file in fs::read_dir(processes[0].state.as_ref().unwrap()).unwrap().flatten() {
        // A backup's draft may have been renamed meanwhile.
        let Ok(found) = file.metadata() else { continue };
        assert_eq!(found.permissions().mode() & 0o077, 0, "{file:?}");
    }
}
