//! The step from the last release, there and back and there again, with a fault in every mixture of the two.

use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use ballast_map::Format;
use ballast_verify::cluster::{Cluster, Status};
use ballast_verify::nbd::{Command, Connection};
use ballast_verify::scenario::{Clients, Tolerance};

use super::{HOSTS, Host, format_on_disk, hosts_of, start};
use crate::common::{LIMIT, PROGRAM, eventually};
use crate::earlier;

/// Long enough for a new leader, and for nodes to be found dead.
const ABSENCE: Duration = Duration::from_secs(3);

/// What befalls a host's monitor and nodes. Its gateway is spared, so that no connection may break.
#[derive(Clone, Copy, Debug)]
enum Fault {
    Crash,
    Pause,
    PowerCut,
    Cut,
    /// The nodes lose their disks too, and so get whole copies from the other release.
    BlankDisks,
}

impl Host<'_> {
    fn suffer(&self, fault: Fault, meanwhile: impl FnOnce()) {
        let (cluster, names) =
            (self.cluster, [self.daemons("monitor"), self.daemons("node")].concat());
        for name in &names {
            match fault {
                Fault::Crash | Fault::BlankDisks => cluster.kill(name),
                Fault::Pause => cluster.pause(name),
                Fault::PowerCut => cluster.power_off(name),
                Fault::Cut => cluster.isolate(name),
            }
            .unwrap();
        }
        sleep(ABSENCE);
        meanwhile();
        if matches!(fault, Fault::BlankDisks) {
            self.daemons("node").iter().for_each(|node| cluster.wipe(node).unwrap());
        }
        for name in &names {
            match fault {
                Fault::Pause => cluster.resume(name),
                Fault::Cut => cluster.heal_links(),
                _ => cluster.restart(name),
            }
            .unwrap();
        }
        cluster.tend_until(&format!("health after {fault:?}"), LIMIT, Status::is_healthy).unwrap();
    }
}

/// A VM that is replaced again and again, each time on the other gateway, and is left running.
struct Replaced {
    number: u8,
    disk: Connection<()>,
}

impl Replaced {
    fn start(cluster: &Cluster, number: u8) -> Self {
        let attach = format!("volume attach vm --holder vm-{number} --force");
        let export = eventually(&attach, || cluster.run(&attach).ok());
        let uri = cluster.uri(usize::from(number % 2), export.trim());
        let mut disk = eventually("the successor's disk", || Connection::open(&uri).ok());
        assert_eq!(read(&mut disk), [number - 1; 512]);
        disk.exchange(Command::Write, 0, &mut [number; 512]).unwrap().unwrap();
        Self { number, disk }
    }

    fn again(&mut self, cluster: &Cluster) {
        let mut old = std::mem::replace(self, Self::start(cluster, self.number + 1));
        let late = old.disk.exchange(Command::Write, 0, &mut [old.number; 512]);
        assert!(!matches!(late, Ok(Ok(()))), "a replaced VM has written");
        assert_eq!(read(&mut self.disk), [self.number; 512]);
    }
}

fn read(disk: &mut Connection<()>) -> [u8; 512] {
    let mut sector = [0; 512];
    disk.exchange(Command::Read, 0, &mut sector).unwrap().unwrap();
    sector
}

#[test]
fn the_last_release_is_upgraded_downgraded_and_upgraded_for_good_among_faults() {
    let (old, new) = (earlier::release("0.4"), Path::new(PROGRAM));
    let cluster = start(&old);
    let hosts = hosts_of(&cluster);
    let clients = Clients::start(&cluster, &cluster.gateways(), "", false, 2).unwrap();
    cluster.run("volume create vm --size 1M").unwrap();
    let mut vm = Replaced::start(&cluster, 1);

    let faults = [Fault::Crash, Fault::BlankDisks, Fault::Cut, Fault::Pause, Fault::PowerCut];
    let steps =
        [new, &old, new].into_iter().flat_map(|it| hosts.iter().map(move |host| (host, it)));
    for (step, ((host, program), fault)) in steps.zip(faults.into_iter().cycle()).enumerate() {
        host.change_to(program);
        // By turns, the host that has just changed, and others.
        let victim = &hosts[(host.index + step % 3) % HOSTS];
        let when = format!("in step {step}, at {fault:?} of host-{}", victim.index);
        println!("{when}");
        victim.suffer(fault, || {
            clients.serves(&when).unwrap();
            vm.again(&cluster);
        });
        clients.audit(&when).unwrap();
    }

    // One host sleeps through the step into the new format, and another loses power just after it.
    hosts[HOSTS - 1].suffer(Fault::Crash, || {
        eventually("the new format", || cluster.run("upgrade finish --yes").ok());
    });
    hosts[0].suffer(Fault::PowerCut, || vm.again(&cluster));
    for node in cluster.names("node") {
        let is_new = || format_on_disk(&cluster, &node) == Format::NEWEST.0;
        eventually("each disk's format", || is_new().then_some(()));
    }
    clients.audit("in the new format").unwrap();
    let history = clients.load.finish();
    let summary = Tolerance { disconnects: false, error: None }.judge(&history).unwrap();
    println!("{} reads and {} writes were checked", summary.reads, summary.writes);
    assert_eq!(cluster.scrub().unwrap().corrupt, 0);
    cluster.everyone().iter().for_each(|it| assert!(!cluster.log(it).contains("panicked"), "{it}"));
}
