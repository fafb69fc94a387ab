//! A guest on vhost-user-blk migrates under QEMU while the source's gateway dies or restarts.

use std::fs;
use std::io::{Read, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::thread;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_verify::cluster::{Cluster, Options};
use rustix::process::Signal;

use crate::keeper::kill_keepers;
use crate::machine::{AWAIT_REQUEST, Machine, NO_ERRORS, runs_after};
use crate::qemu::vhost_device;
use crate::raw::Raw;
use crate::restart::await_log;
use crate::vhost::export;
use crate::{MIB, eventually, options, path_of};

/// A card full of this byte is sent after the guest's memory. It keeps the migration from ending.
const FILLER: u8 = 0xb7;
const CARD: &str = "-object memory-backend-file,id=card,mem-path=card,size=32M \
    -device ivshmem-plain,memdev=card,master=on";
const COMPARE: &str = "cmp -s -n 1048576 /dev/vda /bin/busybox";
/// Gives the reader three seconds. It needs far less, unless its answers are withheld.
const AWAIT_READER: &str = "for i in $(seq 30); do [ -e /read ] || sleep 0.1; done; [ -e /read ]";

/// A migration that the test carries, so that it goes no further than the test allows.
struct Migration {
    socket: UnixStream,
    sent: Vec<u8>,
    monitor: UnixStream,
}

impl Migration {
    /// Returns when each page has been sent once, and QEMU has yet to look for those that changed.
    fn begin(cluster: &Cluster) -> Self {
        let listener = UnixListener::bind(cluster.scratch("migration")).unwrap();
        let mut monitor = UnixStream::connect(cluster.scratch("first.monitor")).unwrap();
        writeln!(monitor, "migrate_set_parameter downtime-limit 10\nmigrate -d unix:migration")
            .unwrap();
        let mut migration =
            Self { socket: listener.accept().unwrap().0, sent: Vec::new(), monitor };
        migration.carry_until(FILLER);
        migration
    }

    /// Returns when QEMU has looked for changed pages once more. A file of `filler` keeps that pass from ending.
    fn begin_next_pass(&mut self, source: &mut Machine, filler: u8) {
        // The last file stays meanwhile, or this one would get pages that the current pass has yet to send.
        let fill = format!("head -c 8388608 /dev/zero | tr '\\0' '\\{filler:o}'");
        source.run(&format!("rm -f /filler-{} && {fill} >/filler-{filler}", filler - 2));
        // The buffers that it was written through may be among those too, but they are small.
        (0..512).for_each(|_| self.carry_until(filler));
    }

    fn carry_until(&mut self, filler: u8) {
        let mut piece = [0; 2048];
        while piece != [filler; 2048] {
            self.socket.read_exact(&mut piece).unwrap();
            self.sent.extend(piece);
        }
    }

    fn finish(mut self, cluster: &Cluster) -> Machine {
        writeln!(self.monitor, "migrate_set_parameter downtime-limit 100000").unwrap();
        self.socket.read_to_end(&mut self.sent).unwrap();
        fs::write(cluster.scratch("sent"), self.sent).unwrap();
        let there = path_of(cluster, "gateway-1", "vhost");
        let socket = cluster.run(&format!("vhost add disk --dir {there}")).unwrap();
        let devices = format!("{} {CARD} -incoming 'exec:cat sent'", vhost_device(socket.trim()));
        let target = Machine::start(cluster, "second", &devices);
        // What is typed at its console before it runs is lost.
        eventually("the target to run", || runs_after(cluster, "second", "").then_some(()));
        target
    }
}

fn boot() -> (Cluster, Machine) {
    let cluster = Options { gateways: 2, ..options() }.start().unwrap();
    fs::write(cluster.scratch("card"), vec![FILLER; 32 * MIB.exact::<usize>()]).unwrap();
    let device = vhost_device(&export(&cluster, 64 * MIB));
    cluster.run("volume share disk").unwrap();
    let machine = Machine::boot(&cluster, &format!("{device} {CARD}"));
    (cluster, machine)
}

/// Stalled disks would not do, since a node may answer a read without its disk.
fn signal_nodes(cluster: &Cluster, signal: Signal) {
    cluster.names("node").iter().for_each(|node| cluster.signal(node, signal).unwrap());
}

/// Has the gateway fill pages of the guest's cache that a migration has already sent. The reader may
/// still be waiting for them.
fn read_during_a_migration() -> (Cluster, Machine, Migration) {
    let (cluster, mut source) = boot();
    source.run("dd if=/bin/busybox of=/dev/vda bs=1M count=1 oflag=direct && exec 3</dev/vda");
    signal_nodes(&cluster, Signal::STOP);
    source.run(&format!("({COMPARE} && touch /read) & {AWAIT_REQUEST}"));
    let migration = Migration::begin(&cluster);
    signal_nodes(&cluster, Signal::CONT);
    source.succeeds(AWAIT_READER);
    (cluster, source, migration)
}

/// The reader must have seen the right bytes, wherever it ended, and so must the next.
#[track_caller]
fn check_cache(machine: &mut Machine) {
    machine.run(&format!("wait; [ -e /read ] && {COMPARE} && {NO_ERRORS}"));
}

/// Carries as many passes as the reader needs to end on the source.
fn finish_reading(source: &mut Machine, migration: &mut Migration) {
    let mut fillers = FILLER + 1..FILLER + 40;
    while !source.succeeds("sleep 1; [ -e /read ]") {
        migration.begin_next_pass(source, fillers.next().expect("the reader is never answered"));
    }
    check_cache(source);
}

/// Kills the source's gateway with a write in hand, and migrates. Returns the source and the target.
/// The volume is shared only then, since a keeper would otherwise hold the migration.
fn migrate_with_a_write_owed(meanwhile: fn(&Cluster)) -> (Cluster, Machine, Machine) {
    let (cluster, source) = boot();
    cluster.run("volume unshare disk").unwrap();
    let source = crash_with_a_write_owed(&cluster, source, meanwhile);
    eventually("the sharing", || cluster.run("volume share disk").ok());
    let mut target = Migration::begin(&cluster).finish(&cluster);
    target.run("until [ -e /written ]; do sleep 0.1; done");
    (cluster, source, target)
}

#[test]
fn a_sharers_migration_ends_only_once_a_gateway_has_settled_the_write_that_it_owes() {
    let (cluster, source) = boot();
    let _source = crash_with_a_write_owed(&cluster, source, |_| ());
    let mut migration = Migration::begin(&cluster);
    writeln!(migration.monitor, "migrate_set_parameter downtime-limit 100000").unwrap();
    migration.socket.set_read_timeout(Some(Duration::from_secs(5))).unwrap();
    assert!(migration.socket.read_to_end(&mut migration.sent).is_err(), "the guest has left");
    migration.socket.set_read_timeout(None).unwrap();
    cluster.restart("gateway-0").unwrap();
    let mut target = migration.finish(&cluster);
    target.run(&format!("until [ -e /written ]; do sleep 0.1; done; {COMPARE} && {NO_ERRORS}"));
}

fn crash_with_a_write_owed(
    cluster: &Cluster,
    mut source: Machine,
    meanwhile: fn(&Cluster),
) -> Machine {
    signal_nodes(cluster, Signal::STOP);
    let write = "taskset 1 dd if=/bin/busybox of=/dev/vda bs=1M count=1 oflag=direct";
    source.run(&format!("({write} && touch /written) & {AWAIT_REQUEST}"));
    // This overtakes it, on the same queue.
    source.run("taskset 1 cat /sys/block/vda/serial");
    cluster.kill("gateway-0").unwrap();
    meanwhile(cluster);
    signal_nodes(cluster, Signal::CONT);
    source
}

#[test]
fn a_write_that_was_overtaken_when_the_gateway_died_is_done_on_the_target() {
    for meanwhile in [|_: &Cluster| (), kill_keepers] {
        let (_cluster, _source, mut target) = migrate_with_a_write_owed(meanwhile);
        target.run(&format!("{COMPARE} && {NO_ERRORS}"));
    }
}

fn does_that_write_once(meanwhile: fn(&Cluster)) {
    let (cluster, _source, mut target) = migrate_with_a_write_owed(meanwhile);
    target.run("dd if=/dev/zero of=/dev/vda bs=4k count=1 oflag=direct");
    cluster.restart("gateway-0").unwrap();
    let is_zero =
        "dd if=/dev/vda bs=4k count=1 iflag=direct status=none | cmp -s -n 4096 /dev/zero";
    let watch = format!("(for i in $(seq 60); do {is_zero} || exit 1; sleep 1; done)");
    assert!(target.succeeds(&watch), "the old write has landed on a later one");
}

#[test]
fn a_source_that_is_left_running_does_not_repeat_that_write() {
    does_that_write_once(|_| ());
}

/// QEMU then reconnects, and starts the rings even of a guest that has left.
#[test]
fn nor_does_one_whose_keeper_was_killed() {
    does_that_write_once(kill_keepers);
}

#[test]
fn nor_does_it_wait_for_a_private_volume_and_repeat_the_write_when_the_target_has_gone() {
    let (cluster, _source, mut target) = migrate_with_a_write_owed(kill_keepers);
    target.run("dd if=/dev/zero of=/dev/vda bs=4k count=1 oflag=direct");
    cluster.run("volume unshare disk").unwrap();
    cluster.restart("gateway-0").unwrap();
    let is_held = || cluster.log("gateway-0").contains("may have migrated");
    eventually("the source to be held back", || is_held().then_some(()));
    drop(target);
    thread::sleep(Duration::from_secs(3));
    Raw::open(&cluster.uri(1, "disk")).unwrap().assert_holds(0, &[0; 4096]);
}

#[test]
fn nor_does_it_repeat_the_write_if_the_target_has_come_and_gone_however_often_it_reconnects() {
    let (cluster, _source, mut target) = migrate_with_a_write_owed(kill_keepers);
    target.run("dd if=/dev/zero of=/dev/vda bs=4k count=1 oflag=direct");
    cluster.run("volume unshare disk").unwrap();
    drop(target);
    let is_closed = || !cluster.run("volume info disk").unwrap().contains("gateway-1");
    eventually("the target to close", || is_closed().then_some(()));
    for life in 1..=2 {
        cluster.restart("gateway-0").unwrap();
        let holds = || cluster.log("gateway-0").matches("may have migrated").count();
        eventually("the source to be held back", || (holds() >= life).then_some(()));
        cluster.kill("gateway-0").unwrap();
        kill_keepers(&cluster);
    }
    let mut tool = eventually("the volume", || Raw::open(&cluster.uri(1, "disk")).ok());
    tool.assert_holds(0, &[0; 4096]);
}

#[test]
fn pages_that_a_gateway_filled_before_it_restarted_reach_the_target() {
    for meanwhile in [|_: &Cluster| (), kill_keepers] {
        let (cluster, mut source, mut migration) = read_during_a_migration();
        cluster.kill("gateway-0").unwrap();
        meanwhile(&cluster);
        cluster.restart("gateway-0").unwrap();
        finish_reading(&mut source, &mut migration);
        check_cache(&mut migration.finish(&cluster));
    }
}

#[test]
fn a_gateway_that_is_told_to_stop_lets_a_migration_end_first() {
    let (cluster, _source, migration) = read_during_a_migration();
    cluster.signal("gateway-0", Signal::TERM).unwrap();
    let has_heard = |log: String| log.contains("live migration") || log.contains("stopping");
    eventually("the signal", || has_heard(cluster.log("gateway-0")).then_some(()));
    check_cache(&mut migration.finish(&cluster));
    eventually("the stop", || (!cluster.is_alive("gateway-0").unwrap()).then_some(()));
}

#[test]
fn a_reload_during_that_wait_does_not_cancel_the_stop() {
    let (cluster, _source, migration) = read_during_a_migration();
    cluster.signal("gateway-0", Signal::TERM).unwrap();
    eventually("the signal", || cluster.log("gateway-0").contains("live migration").then_some(()));
    cluster.signal("gateway-0", Signal::USR2).unwrap();
    check_cache(&mut migration.finish(&cluster));
    eventually("the stop", || (!cluster.is_alive("gateway-0").unwrap()).then_some(()));
}

#[test]
fn pages_that_a_gateway_filled_before_it_died_for_good_reach_the_target() {
    let (cluster, _source, migration) = read_during_a_migration();
    cluster.kill("gateway-0").unwrap();
    check_cache(&mut migration.finish(&cluster));
}

/// QEMU drops the log of dirty pages unread when the socket closes, and lets the migration end.
#[test]
fn they_reach_it_if_the_keeper_is_killed_too() {
    let (cluster, _source, migration) = read_during_a_migration();
    cluster.kill("gateway-0").unwrap();
    kill_keepers(&cluster);
    check_cache(&mut migration.finish(&cluster));
}

#[test]
fn and_so_do_those_that_the_guest_had_been_given_by_then() {
    let (cluster, mut source, mut migration) = read_during_a_migration();
    finish_reading(&mut source, &mut migration);
    cluster.kill("gateway-0").unwrap();
    kill_keepers(&cluster);
    check_cache(&mut migration.finish(&cluster));
}

#[test]
fn a_reader_goes_on_when_its_migration_is_cancelled() {
    let (cluster, mut source, mut migration) = read_during_a_migration();
    await_log(&cluster, "if the migration stalls, cancel it");
    writeln!(migration.monitor, "migrate_cancel").unwrap();
    check_cache(&mut source);
}

#[test]
fn or_fails() {
    let (_cluster, mut source, migration) = read_during_a_migration();
    drop(migration.socket);
    check_cache(&mut source);
}

#[test]
#[should_panic = "known issue pages-2"]
fn or_stalls() {
    let (_cluster, mut source, _migration) = read_during_a_migration();
    assert!(source.succeeds(AWAIT_READER), "known issue pages-2: the reader waits for the pass");
}

#[test]
fn a_guest_goes_on_writing_while_a_pass_of_its_migration_lasts() {
    let (cluster, mut source) = boot();
    let _migration = Migration::begin(&cluster);
    source.run("dd if=/bin/busybox of=/dev/vda bs=4k count=256 oflag=direct");
}
