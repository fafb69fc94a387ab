//! The keeper holds a vhost guest's socket open, so that QEMU never learns that its gateway has gone.

use std::fs;
use std::io::Read;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::thread;
use std::time::Duration;

use ballast_verify::cluster::{Cluster, has_namespaces};
use ballast_vhost::front_end::{FrontEnd, message, request, tell};
use rustix::process::{Pid, Signal, geteuid, kill_process};

use crate::machine::{AWAIT_REQUEST, Machine, runs_after};
use crate::needs;
use crate::qemu::vhost_device;
use crate::raw::{self, Raw};
use crate::reload::configure;
use crate::restart::{READ, await_log, boot, restart_while_paused};
use crate::vhost::export;
use crate::{LIMIT, MIB, PROGRAM, eventually, options, path_of, sh};

const WRITE: &str = "dd if=/dev/zero of=/dev/vda bs=4k count=1 oflag=direct";

/// Those that the first gateway has started.
fn keepers(cluster: &Cluster) -> Vec<Pid> {
    let directory = path_of(cluster, "gateway-0", "vhost");
    let keeper = |entry: fs::DirEntry| {
        let line = fs::read_to_string(entry.path().join("cmdline")).ok()?;
        let is_ours = line.starts_with("ballast\0daemon\0keeper\0") && line.contains(&directory);
        Pid::from_raw(entry.file_name().to_str().filter(|_| is_ours)?.parse().ok()?)
    };
    fs::read_dir("/proc").unwrap().flatten().filter_map(keeper).collect()
}

pub fn signal_keepers(cluster: &Cluster, signal: Signal) {
    keepers(cluster).into_iter().for_each(|pid| kill_process(pid, signal).unwrap());
}

pub fn await_keepers(cluster: &Cluster, count: usize) {
    eventually("the keepers to end", || (keepers(cluster).len() == count).then_some(()));
}

fn await_no_keeper(cluster: &Cluster) {
    await_keepers(cluster, 0);
}

/// Once their gateway has ended, this is what the end of its container does.
pub fn kill_keepers(cluster: &Cluster) {
    signal_keepers(cluster, Signal::KILL);
    await_no_keeper(cluster);
}

/// Sends a message that has no body, and returns the answer's.
fn ask(mut socket: &UnixStream, kind: u32) -> [u8; 8] {
    tell(socket, kind, &[], None);
    let mut answer = [0; 20];
    socket.read_exact(&mut answer).unwrap();
    answer[12..].try_into().unwrap()
}

/// Returns once the volume is open, as a front end that is starting does.
pub fn ask_for_size(mut socket: &UnixStream) {
    tell(socket, message::GET_CONFIG, &[0, 8, 0, 0, 0].map(u32::to_ne_bytes).concat(), None);
    socket.read_exact(&mut [0; 32]).unwrap();
}

/// Restarts the gateway through a shell, which runs `line` with the gateway's command after it.
fn restart_through(cluster: &Cluster, line: &str) {
    let script = cluster.scratch("wrapper");
    let text = format!("#!/bin/sh\n{line} {PROGRAM} \"$@\"\n");
    fs::write(&script, text).unwrap();
    fs::set_permissions(&script, fs::Permissions::from_mode(0o755)).unwrap();
    cluster.set_program("gateway-0", &script).unwrap();
    cluster.restart("gateway-0").unwrap();
}

fn grow(cluster: &Cluster, machine: &mut Machine, mebibytes: u64) {
    cluster.run(&format!("volume resize disk --size {mebibytes}M")).unwrap();
    let sectors = mebibytes * MIB / 512;
    machine.run(&format!("until [ $(cat /sys/block/vda/size) = {sectors} ]; do sleep 0.1; done"));
}

fn sees_its_disk_grow_and_outlives_a_restart(cluster: &Cluster, machine: &mut Machine) {
    machine.run(READ);
    grow(cluster, machine, 128);
    cluster.restart("gateway-0").unwrap();
    machine.run(READ);
}

#[test]
fn a_guest_that_was_paused_during_a_restart_needs_no_help_afterwards() {
    let (cluster, mut machine) = boot();
    restart_while_paused(&cluster, |_| ());
    sees_its_disk_grow_and_outlives_a_restart(&cluster, &mut machine);
}

/// It is as the target of a migration is, and boots while the gateway is down.
#[test]
fn nor_does_one_that_had_yet_to_run() {
    let cluster = options().start().unwrap();
    let device = vhost_device(&export(&cluster, 64 * MIB));
    let mut machine = Machine::start(&cluster, "first", &format!("{device} -S"));
    let monitor = cluster.scratch("first.monitor");
    eventually("QEMU's monitor", || UnixStream::connect(&monitor).ok());
    assert!(!runs_after(&cluster, "first", ""));
    cluster.kill("gateway-0").unwrap();
    assert!(runs_after(&cluster, "first", "cont"));
    thread::sleep(Duration::from_secs(2));
    cluster.restart("gateway-0").unwrap();
    machine.await_success();
    sees_its_disk_grow_and_outlives_a_restart(&cluster, &mut machine);
}

#[test]
fn a_guest_that_only_waits_for_a_write_goes_on_when_its_volume_has_been_busy() {
    let (cluster, mut machine) = boot();
    cluster.kill("gateway-0").unwrap();
    machine.run(&format!("{WRITE} & {AWAIT_REQUEST}"));
    let tool = eventually("the volume", || Raw::open(&cluster.uri(1, "disk")).ok());
    cluster.restart("gateway-0").unwrap();
    await_log(&cluster, "the volume is open on gateway-1");
    drop(tool);
    machine.run("wait $!");
}

#[test]
fn so_does_one_whose_keeper_is_killed_if_its_volume_has_stayed_here() {
    let (cluster, mut machine) = boot();
    for mebibytes in [128, 256] {
        grow(&cluster, &mut machine, mebibytes);
        machine.run(READ);
        cluster.kill("gateway-0").unwrap();
        kill_keepers(&cluster);
        machine.run(&format!("{WRITE} & {AWAIT_REQUEST}"));
        cluster.restart("gateway-0").unwrap();
        machine.run("wait $!");
    }
}

/// The gateway that dies is played by the test, which takes one message and closes.
#[test]
fn a_guest_goes_on_after_a_gateway_has_died_in_its_handshake() {
    let (cluster, mut machine) = boot();
    let path = cluster.run("vhost add disk").unwrap().trim().to_owned();
    cluster.kill("gateway-0").unwrap();
    machine.run(&format!("{WRITE} & {AWAIT_REQUEST}"));
    fs::remove_file(&path).unwrap();
    let (mut socket, _) = UnixListener::bind(&path).unwrap().accept().unwrap();
    socket.read_exact(&mut [0; 12]).unwrap();
    drop(socket);
    cluster.restart("gateway-0").unwrap();
    machine.run("wait $!");
}

#[test]
fn a_message_that_a_gateway_had_taken_when_it_died_is_answered_and_the_next_gateway_hears_all() {
    let cluster = options().start().unwrap();
    let (guest, socket) =
        (FrontEnd::default(), UnixStream::connect(export(&cluster, MIB)).unwrap());
    let features = ask(&socket, message::GET_FEATURES);
    cluster.signal("gateway-0", Signal::STOP).unwrap();
    guest.introduce(&socket);
    cluster.kill("gateway-0").unwrap();
    assert_eq!(ask(&socket, message::GET_FEATURES), features);
    guest.prepare(0, request::WRITE, 0, 0x1000, 4096);
    guest.offer(0);
    cluster.restart("gateway-0").unwrap();
    assert_eq!(eventually("the write", || guest.status(0)), 0);
}

#[test]
fn a_keeper_ends_when_its_front_end_leaves_or_is_refused() {
    let cluster = options().start().unwrap();
    let path = export(&cluster, MIB);
    let connect = || {
        let socket = UnixStream::connect(&path).unwrap();
        ask(&socket, message::GET_FEATURES);
        assert!(!keepers(&cluster).is_empty());
        socket
    };
    let mut socket = connect();
    tell(&socket, 999, &[], None);
    assert_eq!(socket.read(&mut [0]).unwrap(), 0);
    await_no_keeper(&cluster);

    drop(connect());
    await_no_keeper(&cluster);

    let socket = connect();
    cluster.kill("gateway-0").unwrap();
    drop(socket);
    await_no_keeper(&cluster);
}

#[test]
fn a_slow_keeper_does_not_hide_that_its_front_end_has_been_replaced() {
    let cluster = options().start().unwrap();
    let (guest, socket) =
        (FrontEnd::default(), UnixStream::connect(export(&cluster, MIB)).unwrap());
    guest.introduce(&socket);
    guest.prepare(0, request::FLUSH, 0, 0x1000, 4096);
    guest.offer(0);
    eventually("the flush", || guest.status(0));
    signal_keepers(&cluster, Signal::STOP);
    drop(socket);
    let mut successor = Raw::open(&cluster.uri(0, "disk")).unwrap();
    assert_eq!(successor.write(0, b"new"), 0);
    guest.prepare(0, request::WRITE, 0, 0x1000, 4096);
    guest.offer(0);
    thread::sleep(Duration::from_secs(1));
    signal_keepers(&cluster, Signal::CONT);
    successor.assert_holds(0, b"new");
}

#[test]
fn a_guest_never_gets_another_volume_that_has_taken_the_name_of_its_own() {
    let (cluster, mut machine) = boot();
    cluster.terminate("gateway-0").unwrap();
    machine.run(&format!("{WRITE} & {AWAIT_REQUEST}"));
    cluster.run("volume forget-guests disk").unwrap();
    cluster.run("volume delete disk --yes").unwrap();
    cluster.run("volume create disk --size 64M").unwrap();
    assert_eq!(Raw::open(&cluster.uri(1, "disk")).unwrap().write(0, b"new"), 0);
    cluster.restart("gateway-0").unwrap();
    await_log(&cluster, "another has its name");
    thread::sleep(Duration::from_secs(3));
    eventually("the volume", || Raw::open(&cluster.uri(1, "disk")).ok()).assert_holds(0, b"new");
}

#[test]
fn a_guest_never_gets_another_clusters_volume_of_the_same_name_and_number() {
    let (cluster, mut machine) = boot();
    cluster.everyone().iter().for_each(|name| cluster.kill(name).unwrap());
    machine.run(&format!("{WRITE} & {AWAIT_REQUEST}"));
    let other = options().start().unwrap();
    let uri = other.create_volume("disk", 64 * MIB).unwrap();
    assert_eq!(Raw::open(&uri).unwrap().write(0, b"new"), 0);
    other.terminate("gateway-0").unwrap();
    configure(&other, &format!("vhost = {:?}", path_of(&cluster, "gateway-0", "vhost")));
    other.restart("gateway-0").unwrap();
    await_log(&other, "is in another cluster");
    thread::sleep(Duration::from_secs(3));
    eventually("the volume", || Raw::open(&uri).ok()).assert_holds(0, b"new");
}

#[test]
fn one_socket_has_few_keepers_however_often_it_is_connected_to() {
    let cluster = options().start().unwrap();
    let path = export(&cluster, MIB);
    let connect = || {
        let socket = UnixStream::connect(&path).unwrap();
        ask_for_size(&socket);
        socket
    };
    let sockets = Vec::from_iter((0..30).map(|_| connect()));
    assert_eq!(keepers(&cluster).len(), 8);
    drop(sockets);
    await_no_keeper(&cluster);
    eventually("a keeper", || (connect(), keepers(&cluster)).1.pop());
}

/// So does a paused VM that has reconnected, until it is resumed.
#[test]
fn front_ends_that_stop_after_their_handshake_keep_no_other_from_their_socket() {
    let cluster = options().start().unwrap();
    let path = export(&cluster, MIB);
    let connect = || {
        let socket = UnixStream::connect(&path).unwrap();
        socket.set_read_timeout(Some(LIMIT)).unwrap();
        ask(&socket, message::GET_FEATURES);
        socket
    };
    let _idle = Vec::from_iter((0..12).map(|_| connect()));
    ask_for_size(&connect());
}

#[test]
fn a_keeper_holds_no_lock_that_its_gateway_was_started_with() {
    let cluster = options().start().unwrap();
    let (path, lock) = (export(&cluster, MIB), cluster.scratch("lock"));
    restart_through(&cluster, &format!("exec 9>{}; flock 9; exec", lock.display()));
    let socket = eventually("the gateway", || UnixStream::connect(&path).ok());
    ask_for_size(&socket);
    cluster.kill("gateway-0").unwrap();
    assert_eq!(keepers(&cluster).len(), 1);
    let lock = fs::File::open(lock).unwrap();
    eventually("the lock", || lock.try_lock().ok());
}

/// Restarts the gateway, and lets it start only so many more threads and processes. The limit binds
/// only an ordinary user, so it becomes one that keeps its right to our files.
fn restart_with_spare_processes(cluster: &Cluster, spare: usize) {
    let (user, right) = (1_000_000 + std::process::id(), "+dac_override");
    let as_user = format!("setpriv --reuid {user} --inh-caps {right} --ambient-caps {right}");
    restart_through(cluster, &format!("exec {as_user}"));
    eventually("the gateway", || Raw::open(&cluster.uri(0, "disk")).ok());
    let pid = cluster.process("gateway-0").unwrap().pid;
    let limit = fs::read_dir(format!("/proc/{pid}/task")).unwrap().count() + spare;
    sh(cluster, &format!("{as_user} prlimit --pid {pid} --nproc={limit}"));
    // Nobody else would clear away what it keeps there.
    let _ = fs::remove_dir_all(format!("/dev/shm/ballast-{user}"));
}

fn connect_and_write(path: &str) {
    let (guest, socket) = (FrontEnd::default(), UnixStream::connect(path).unwrap());
    ask_for_size(&socket);
    guest.introduce(&socket);
    guest.prepare(0, request::WRITE, 0, 0x1000, 4096);
    guest.offer(0);
    assert_eq!(eventually("the write", || guest.status(0)), 0);
}

#[test]
fn a_gateway_serves_a_guest_however_few_processes_are_left_for_its_keeper() {
    if !geteuid().is_root() {
        return needs::skip("it runs a gateway as another user");
    }
    let cluster = options().start().unwrap();
    let path = export(&cluster, MIB);
    for spare in 0..3 {
        restart_with_spare_processes(&cluster, spare);
        connect_and_write(&path);
    }
    assert!(cluster.log("gateway-0").contains("has no keeper"), "the limit did not bind");
}

#[test]
fn with_none_left_it_outlives_a_check_of_its_credential_and_a_reload() {
    if !geteuid().is_root() {
        return needs::skip("it runs a gateway as another user");
    }
    let cluster = options().start().unwrap();
    let path = export(&cluster, MIB);
    restart_with_spare_processes(&cluster, 0);
    thread::sleep(Duration::from_secs(3));
    connect_and_write(&path);
    cluster.signal("gateway-0", Signal::USR2).unwrap();
    await_log(&cluster, "not reloading");
    connect_and_write(&path);
}

/// They could not outlive it, and each would be left as a zombie.
#[test]
fn a_gateway_that_is_its_containers_first_process_starts_no_keeper() {
    if !has_namespaces() {
        return needs::skip("it needs a namespace of processes");
    }
    let cluster = options().start().unwrap();
    let path = export(&cluster, MIB);
    configure(&cluster, "trust-bare-names = true");
    restart_through(&cluster, IN_A_CONTAINER);
    let socket = eventually("the gateway", || UnixStream::connect(&path).ok());
    ask_for_size(&socket);
    assert_eq!(keepers(&cluster), []);
}

const IN_A_CONTAINER: &str = "exec unshare --map-root-user --pid --kill-child --mount-proc";

#[test]
fn by_default_it_gives_no_bare_name_to_a_front_end_whose_process_it_cannot_see() {
    if !has_namespaces() {
        return needs::skip("it needs a namespace of processes");
    }
    let cluster = options().start().unwrap();
    let path = export(&cluster, MIB);
    restart_through(&cluster, IN_A_CONTAINER);
    let mut socket = eventually("the gateway", || UnixStream::connect(&path).ok());
    tell(&socket, message::GET_CONFIG, &[0, 8, 0, 0, 0].map(u32::to_ne_bytes).concat(), None);
    assert!(socket.read_exact(&mut [0]).is_err());
    await_log(&cluster, "trust-bare-names");
}

#[test]
fn nor_does_it_let_one_write_a_bare_name_on_a_port_unless_it_trusts_loopback() {
    if !has_namespaces() {
        return needs::skip("it needs a namespace of processes");
    }
    let cluster = options().start().unwrap();
    let uri = cluster.create_volume("disk", MIB).unwrap();
    let write = |uri: &str| eventually("the gateway", || Raw::open(uri).ok()).write(0, b"new");
    let config = crate::config_of(&cluster, "gateway-0");
    let trusting = fs::read_to_string(&config).unwrap();
    fs::write(&config, trusting.replace("trust-loopback = true", "")).unwrap();
    cluster.restart("gateway-0").unwrap();
    assert_eq!(write(&uri), 0, "this process can be seen");

    restart_through(&cluster, IN_A_CONTAINER);
    let [hidden, attached] =
        ["hidden", "attached"].map(|it| cluster.create_volume(it, MIB).unwrap());
    assert_eq!(write(&hidden), raw::EPERM);
    await_log(&cluster, "trust-loopback = true");
    let export = cluster.run("volume attach attached --holder vm").unwrap();
    assert_eq!(write(&attached.replace("attached", export.trim())), 0);

    fs::write(&config, trusting).unwrap();
    restart_through(&cluster, IN_A_CONTAINER);
    assert_eq!(write(&cluster.create_volume("trusted", MIB).unwrap()), 0);
}
