//! A gateway that reloads keeps its guests, even clients that cannot reconnect.

use std::io::Write;
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::time::{Duration, Instant};
use std::{fs, thread};

use ballast_verify::cluster::{Cluster, Injector, Options};
use rustix::process::Signal;

use crate::blkio::Disk;
use crate::raw::{self, Raw, header};
use crate::vhost::export;
use crate::{
    LIMIT, MIB, PROGRAM, assert_replicas_agree, config_of, eventually, noise, nvme, options,
    path_of, start, tls,
};

/// Returns once the new program has begun.
pub fn reload(cluster: &Cluster) {
    let starts = || cluster.log("gateway-0").matches("starting").count();
    let before = starts();
    cluster.reload("gateway-0").unwrap();
    eventually("the reload", || (starts() > before).then_some(()));
    // It answers this only once it has taken its guests back.
    cluster.run("vhost list").unwrap();
}

/// Changes these settings in the gateway's file.
pub fn configure(cluster: &Cluster, changes: &str) {
    let path = config_of(cluster, "gateway-0");
    let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    config.extend(changes.parse::<toml::Table>().unwrap());
    fs::write(path, config.to_string()).unwrap();
}

/// Restarts the gateway so that [`between_programs`] can hold up its reloads.
pub fn install_slow_program(cluster: &Cluster) {
    let program = cluster.scratch("ballast");
    let (hold, held) = (cluster.scratch("hold"), cluster.scratch("held"));
    let script = format!(
        "#!/bin/bash\n\
         while [ $# = 3 -a -e {hold:?} ]; do touch {held:?}; sleep 0.02; done\n\
         exec -a \"$0\" {PROGRAM:?} \"$@\"\n"
    );
    fs::write(&program, script).unwrap();
    fs::set_permissions(&program, fs::Permissions::from_mode(0o755)).unwrap();
    cluster.set_program("gateway-0", &program).unwrap();
    cluster.restart("gateway-0").unwrap();
    eventually("the gateway", || cluster.run("vhost list").ok());
}

/// Reloads, and acts once the old program has gone and before the new one begins.
pub fn between_programs(cluster: &Cluster, act: impl FnOnce()) {
    begin_reload_with(cluster, act);
    cluster.run("vhost list").unwrap();
}

/// The same, with no wait for the new program.
pub fn begin_reload_with(cluster: &Cluster, act: impl FnOnce()) {
    _ = fs::remove_file(cluster.scratch("held"));
    fs::write(cluster.scratch("hold"), "").unwrap();
    cluster.reload("gateway-0").unwrap();
    eventually("the old program to go", || cluster.scratch("held").exists().then_some(()));
    act();
    fs::remove_file(cluster.scratch("hold")).unwrap();
}

#[test]
fn a_guest_is_not_given_another_volume_or_an_older_one_by_a_slow_reload() {
    let cluster = start();
    install_slow_program(&cluster);
    let (_admin, renamed_queue) = nvme::export(&cluster, MIB).open().unwrap();
    let mut renamed = Raw::open(&cluster.uri(0, "disk")).unwrap();
    let mut rolled_back = Raw::open(&cluster.create_volume("db", MIB).unwrap()).unwrap();
    cluster.create_volume("other", MIB).unwrap();
    cluster.run(&format!("nvme allow other {}", nvme::HOST)).unwrap();
    cluster.run("snapshot create db@old").unwrap();
    between_programs(&cluster, || {
        for order in [
            "volume forget-guests disk",
            "volume forget-guests db",
            "volume rename disk retired",
            "volume rename other disk",
            "snapshot rollback db@old --yes",
        ] {
            cluster.run(order).unwrap();
        }
    });
    for guest in [&mut renamed, &mut rolled_back] {
        guest.send(&header(raw::READ, 0, 0, 512));
        assert!(guest.receive(16).is_err());
    }
    nvme::assert_closed(renamed_queue);
}

#[test]
fn a_reload_is_refused_for_whatever_the_next_program_could_not_start_on() {
    let cluster = start();
    let mut client = Raw::open(&cluster.create_volume("disk", MIB).unwrap()).unwrap();
    let path = config_of(&cluster, "gateway-0");
    let original = fs::read_to_string(&path).unwrap();
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let mistakes = [
        "nvme = '0.0.0.0:4421'".to_owned(),
        "nvme-secrets = 'missing'".to_owned(),
        "nbd-tls = { certificate = 'no.pem', key = 'no.pem', client-authority = 'no.pem' }"
            .to_owned(),
        "lanes = 0".to_owned(),
        "address = '192.0.2.1'".to_owned(),
        "log = { file = '/missing/log' }".to_owned(),
        "nbd-socket = '/missing/nbd.sock'".to_owned(),
        "monitors = { 1 = '127.0.0.1:1' }".to_owned(),
        format!("metrics = '{}'", taken.local_addr().unwrap()),
        format!("nbd = '{}'", path_of(&cluster, "gateway-0", "nvme")),
    ];
    for (count, mistake) in (1..).zip(mistakes) {
        fs::write(&path, &original).unwrap();
        configure(&cluster, &mistake);
        cluster.reload("gateway-0").unwrap();
        eventually(&mistake, || {
            assert_eq!(client.write(0, b"kept"), 0);
            (cluster.log("gateway-0").matches("not reloading").count() == count).then_some(())
        });
    }
}

#[test]
fn a_reload_widens_an_address_and_outlives_a_wrong_secret_and_a_port_that_is_taken_meanwhile() {
    let cluster = start();
    install_slow_program(&cluster);
    let host = nvme::export(&cluster, MIB);
    let mut client = Raw::open(&cluster.uri(0, "disk")).unwrap();
    let (secrets, port) = (cluster.scratch("secrets"), host.address.rsplit(':').next().unwrap());
    let secret = "DHHC-1:00:AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAACtVQoZ:";
    fs::write(&secrets, format!("{} {secret}\nnqn.2027-01.test:other oops\n", host.nqn)).unwrap();
    let metrics = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    configure(
        &cluster,
        &format!("nvme = '0.0.0.0:{port}'\nnvme-secrets = {secrets:?}\nmetrics = '{metrics}'"),
    );
    let mut taken = None;
    between_programs(&cluster, || taken = Some(TcpListener::bind(metrics).unwrap()));
    assert_eq!(client.write(0, b"kept"), 0);
    assert!(host.connect(0).is_ok());
}

#[test]
fn a_configuration_that_is_spoilt_after_the_last_check_costs_no_guest() {
    let cluster = start();
    install_slow_program(&cluster);
    let mut client = Raw::open(&cluster.create_volume("disk", MIB).unwrap()).unwrap();
    begin_reload_with(&cluster, || fs::write(config_of(&cluster, "gateway-0"), "oops").unwrap());
    let asked = client.0.write_all(&header(raw::READ, 0, 0, 512));
    let is_served = asked.and_then(|()| client.receive(16)).is_ok();
    assert!(is_served, "the next program has died of the file");
}

#[test]
fn nor_does_any_file_that_the_configuration_names() {
    let cluster = start();
    install_slow_program(&cluster);
    let host = nvme::export(&cluster, MIB);
    let (secrets, logs) = (cluster.scratch("secrets"), cluster.scratch("more-logs"));
    let secret = "DHHC-1:00:AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAACtVQoZ:";
    fs::write(&secrets, format!("{} {secret}\n", host.nqn)).unwrap();
    fs::create_dir(&logs).unwrap();
    let mut client = Raw::open(&cluster.uri(0, "disk")).unwrap();
    let log = logs.join("log");
    configure(&cluster, &format!("nvme-secrets = {secrets:?}\nlog = {{ file = {log:?} }}"));
    let config = config_of(&cluster, "gateway-0");
    let settings: toml::Table = fs::read_to_string(&config).unwrap().parse().unwrap();
    let credential = config.with_file_name(settings["credential"].as_str().unwrap());
    let good = fs::read(&secrets).unwrap();
    begin_reload_with(&cluster, || {
        fs::write(&credential, "oops").and(fs::write(&secrets, "oops")).unwrap();
        fs::remove_dir_all(&logs).unwrap();
    });
    assert_eq!(client.write(0, b"kept"), 0);
    fs::write(&secrets, good).unwrap();
    assert!(host.connect(0).is_ok());
}

#[test]
fn an_nbd_client_is_kept_in_the_middle_of_a_request_and_of_a_failed_reload() {
    let cluster = start();
    let mut client = Raw::open(&cluster.create_volume("disk", 64 * MIB).unwrap()).unwrap();
    let data = noise(1, 2 * MIB);
    let request = [header(raw::WRITE, 0, 0, 2 << 20), data.clone()].concat();
    let (first, rest) = request.split_at(1 << 20);
    client.send(first);
    reload(&cluster);
    client.send(rest);
    assert_eq!(client.reply(), 0);

    let path = config_of(&cluster, "gateway-0");
    fs::write(&path, "misspelt = 1\n".to_owned() + &fs::read_to_string(&path).unwrap()).unwrap();
    cluster.reload("gateway-0").unwrap();
    eventually("the refusal", || cluster.log("gateway-0").contains("not reloading").then_some(()));
    client.assert_holds(0, &data);
}

#[test]
fn a_reload_waits_for_a_slow_write_and_serves_others_meanwhile() {
    let cluster = Options { injector: Injector::BuiltIn, ..options() }.start().unwrap();
    let mut slow = Raw::open(&cluster.create_volume("disk", 64 * MIB).unwrap()).unwrap();
    let disks =
        |order| cluster.names("node").iter().for_each(|n| cluster.disk_fault(n, order).unwrap());
    let logged =
        |words| eventually(words, || cluster.log("gateway-0").contains(words).then_some(()));
    let empty_read = header(raw::READ, 0, 0, 0);
    disks("stall");
    slow.send(&[&header(raw::WRITE, 0, 0, 4), &b"kept"[..], &empty_read].concat());
    assert_eq!(slow.reply(), 0);
    cluster.reload("gateway-0").unwrap();
    logged("put off");
    slow.send(&empty_read);
    assert_eq!(slow.reply(), 0);
    disks("heal");
    assert_eq!(slow.reply(), 0);
    logged("reloading guests=1");
    slow.assert_holds(0, b"kept");
}

#[test]
fn a_write_that_cannot_finish_is_cut_off_and_never_lands_on_a_later_one() {
    let cluster = Options { injector: Injector::BuiltIn, ..options() }.start().unwrap();
    let uri = cluster.create_volume("disk", 64 * MIB).unwrap();
    let mut idle = Raw::open(&cluster.create_volume("idle", MIB).unwrap()).unwrap();
    let mut stuck = Raw::open(&uri).unwrap();
    let disks =
        |order| cluster.names("node").iter().for_each(|n| cluster.disk_fault(n, order).unwrap());
    disks("stall");
    // Once the empty read is answered, the write ahead of it has been taken.
    stuck.send(&[&header(raw::WRITE, 0, 0, 3), &b"old"[..], &header(raw::READ, 0, 0, 0)].concat());
    assert_eq!(stuck.reply(), 0);
    reload(&cluster);
    stuck.assert_closed();

    let mut again = Raw::open(&uri).unwrap();
    again.send(&[&header(raw::WRITE, 0, 0, 3), &b"new"[..]].concat());
    disks("heal");
    assert_eq!(again.reply(), 0);
    again.assert_holds(0, b"new");
    idle.assert_holds(0, &[0; 512]);
    assert_replicas_agree(&cluster);
}

#[test]
fn a_busy_vhost_guest_is_kept() {
    const BLOCKS: usize = 32;
    let cluster = start();
    let mut disk = Disk::open(&export(&cluster, 64 * MIB), 2, BLOCKS << 12).unwrap();
    let mut longest = Duration::ZERO;
    thread::scope(|scope| {
        let reloads = scope.spawn(|| (0..5).for_each(|_| reload(&cluster)));
        for round in (0..).take_while(|_| !reloads.is_finished()) {
            let queue = &mut disk.queues[usize::from(round % 2 == 1)];
            let data = noise(round, (BLOCKS << 12) as u64);
            queue.buffer().copy_from_slice(&data);
            for is_read in [false, true] {
                let began = Instant::now();
                for block in 0..BLOCKS {
                    let (offset, at) = (block as u64 * 2 * MIB, block << 12);
                    if is_read {
                        queue.read(offset, at, 4096)
                    } else {
                        queue.write(offset, at, 4096)
                    }
                }
                let mut left = BLOCKS;
                while left > 0 {
                    left -= queue.wait().into_iter().inspect(|(_, ok)| assert!(ok)).count();
                }
                longest = longest.max(began.elapsed());
                assert!(queue.buffer() == data);
                if !is_read {
                    queue.buffer().fill(0);
                }
            }
        }
    });
    println!("the longest wait for {BLOCKS} requests was {longest:.1?}");
}

#[test]
fn a_second_reload_that_comes_between_the_programs_is_done_afterwards() {
    let cluster = start();
    install_slow_program(&cluster);
    let mut client = Raw::open(&cluster.create_volume("disk", MIB).unwrap()).unwrap();
    between_programs(&cluster, || cluster.reload("gateway-0").unwrap());
    let reloads = || cluster.log("gateway-0").matches("reloading guests=1").count();
    eventually("the second reload", || (reloads() == 2).then_some(()));
    assert_eq!(client.write(0, b"kept"), 0);
}

#[test]
fn a_guest_that_only_waits_for_its_limits_is_kept() {
    const WRITES: usize = 100;
    let cluster = start();
    let uri = cluster.create_volume("disk", MIB).unwrap();
    cluster.run("volume limit disk --iops 1").unwrap();
    let mut client = Raw::open(&uri).unwrap();
    client.send(&[&header(raw::WRITE, 0, 0, 4), &b"kept"[..]].concat().repeat(WRITES));
    assert_eq!(client.reply(), 0);
    reload(&cluster);
    (1..WRITES).for_each(|_| assert_eq!(client.reply(), 0));
}

#[test]
fn a_reload_that_requires_proof_keeps_nobody_who_gave_none() {
    let cluster = start();
    let (admin, queue) = nvme::export(&cluster, MIB).open().unwrap();
    let plain = Raw::open(&cluster.uri(0, "disk")).unwrap();
    let secrets = cluster.scratch("secrets");
    fs::write(&secrets, "").unwrap();
    configure(&cluster, &format!("nvme-secrets = {secrets:?}\n{}", tls::settings(&cluster)));
    tls::make_certificates(&cluster, "ours");
    reload(&cluster);
    [admin, queue].into_iter().for_each(nvme::assert_closed);
    plain.assert_closed();
}

#[track_caller]
fn assert_stops_in_good_order(cluster: &Cluster, stops_before: usize) {
    let stops = || cluster.log("gateway-0").matches(": stopping\n").count();
    eventually("an orderly stop", || (stops() > stops_before).then_some(()));
}

#[test]
fn a_stop_that_comes_between_the_programs_is_done_afterwards() {
    for signal in [Signal::TERM, Signal::INT] {
        let cluster = start();
        install_slow_program(&cluster);
        let client = Raw::open(&cluster.create_volume("disk", MIB).unwrap()).unwrap();
        begin_reload_with(&cluster, || cluster.signal("gateway-0", signal).unwrap());
        assert_stops_in_good_order(&cluster, 0);
        client.assert_closed();
    }
}

#[test]
fn a_stop_is_obeyed_at_whatever_moment_of_a_reload_it_comes() {
    const MOMENTS: u32 = 40;
    let cluster = start();
    let uri = cluster.create_volume("disk", MIB).unwrap();
    let began = Instant::now();
    cluster.reload("gateway-0").unwrap();
    while cluster.log("gateway-0").matches("starting").count() < 2 {
        assert!(began.elapsed() < LIMIT);
    }
    let span = began.elapsed();
    for (stops, moment) in (0..MOMENTS).enumerate() {
        let _client = eventually("the gateway", || Raw::open(&uri).ok());
        cluster.reload("gateway-0").unwrap();
        thread::sleep(span * moment / MOMENTS);
        cluster.terminate("gateway-0").unwrap();
        assert_stops_in_good_order(&cluster, stops);
        cluster.restart("gateway-0").unwrap();
    }
}
