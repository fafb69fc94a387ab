//! Signals at random moments, with no wait for the last to take effect, on two gateways with several lanes.

use std::io::Write;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use ballast_verify::cluster::{Cluster, Options};

use crate::blkio::Disk;
use crate::raw::{READ, Raw, WRITE, header};
use crate::reload_storm::{leave, write_and_check, write_and_check_ring};
use crate::{MIB, eventually, noise, nvme, options};

type Client<'a> = Box<dyn FnMut(u64) + Send + 'a>;

fn start() -> (Cluster, Disk) {
    let up_args = vec!["--lanes".into(), "3".into()];
    let cluster = Options { gateways: 2, up_args, ..options() }.start().unwrap();
    cluster.run("volume create plain moving ring --size 1M").unwrap();
    let disk = Disk::open(cluster.run("vhost add ring").unwrap().trim(), 1, 8192).unwrap();
    (cluster, disk)
}

/// `strike` is given a gateway's number, and a random byte. The `disk` is written meanwhile too.
fn storm(mut disk: Disk, clients: Vec<Client>, strikes: u64, strike: impl Fn(usize, u8) + Send) {
    let is_over = &AtomicBool::new(false);
    let rounds = || (0..).take_while(|_| !is_over.load(Ordering::Relaxed));
    thread::scope(|scope| {
        clients.into_iter().for_each(|client| _ = scope.spawn(|| rounds().for_each(client)));
        let storm = scope.spawn(move || {
            for dice in noise(1, 4 * strikes).chunks(4) {
                thread::sleep(Duration::from_millis(u64::from(dice[0]).pow(2) / 100));
                strike(usize::from(dice[1] % 3 == 0), dice[2]);
            }
        });
        scope.spawn(move || {
            let outcome = storm.join();
            is_over.store(true, Ordering::Relaxed);
            outcome.unwrap();
        });
        rounds().for_each(|round| write_and_check_ring(&mut disk, round));
    });
}

#[test]
fn nobody_who_works_migrates_or_backs_up_notices_reloads_and_pauses() {
    let (cluster, disk) = start();
    let (_admin, mut queue) = nvme::export(&cluster, MIB).open().unwrap();
    let open = |gateway, name: &str| Raw::open(&cluster.uri(gateway, name.trim())).unwrap();
    let attach =
        |words: &str| cluster.run(&format!("volume attach moving --holder {words}")).unwrap();
    let (mut plain, mut source) = (open(0, "plain"), open(0, &attach("vm0")));
    write_and_check(&mut source, 0);
    let clients: Vec<Client> = vec![
        Box::new(|round| {
            nvme::write(&mut queue, 0, &noise(round, 4096)).unwrap();
            nvme::assert_holds(&mut queue, 0, &noise(round, 4096));
        }),
        Box::new(|round| {
            let name = attach(&format!("vm{} --migrating", round + 1));
            leave(std::mem::replace(&mut source, open(usize::from(round % 2 == 0), &name)));
            cluster.run(&format!("volume detach moving --holder vm{round}")).unwrap();
            source.assert_holds(0, &noise(round, 4096));
            write_and_check(&mut source, round + 1);
        }),
        Box::new(|round| {
            write_and_check(&mut plain, 2 * round);
            cluster.run(&format!("snapshot create plain@{round}")).unwrap();
            let mut backup = open(1, &format!("plain@{round}"));
            write_and_check(&mut plain, 2 * round + 1);
            backup.assert_holds(0, &noise(2 * round, 4096));
            leave(backup);
        }),
    ];
    storm(disk, clients, 100, |gateway, dice| {
        let name = &format!("gateway-{gateway}");
        if dice % 4 > 0 {
            return cluster.reload(name).unwrap();
        }
        cluster.pause(name).unwrap();
        thread::sleep(Duration::from_millis(dice.into()));
        cluster.resume(name).unwrap();
    });
    assert!(cluster.names("gateway").iter().all(|it| !cluster.log(it).contains("names none of")));
}

#[test]
fn stops_and_crashes_among_reloads_cost_no_write_and_give_no_error() {
    let (cluster, disk) = start();
    let uri = cluster.uri(0, cluster.run("volume attach plain --holder vm").unwrap().trim());
    let mut connection = None;
    // As QEMU does, it connects again and repeats its request.
    let mut ask = |request: &[u8], len: usize| {
        let answer = eventually("an answer", || {
            let mut client: Raw = connection.take().or_else(|| Raw::open(&uri).ok())?;
            client.0.write_all(request).ok()?;
            assert_eq!(client.receive(16).ok()?[4..8], [0; 4]);
            Some((client.receive(len).ok()?, client))
        });
        connection = Some(answer.1);
        answer.0
    };
    let client = Box::new(|round: u64| {
        ask(&[header(WRITE, 0, round % 2 * 4096, 4096), noise(round, 4096)].concat(), 0);
        let last = round.saturating_sub(1);
        assert!(ask(&header(READ, 0, last % 2 * 4096, 4096), 4096) == noise(last, 4096));
    });
    storm(disk, vec![client], 60, |gateway, dice| {
        let name = &format!("gateway-{gateway}");
        match dice % 5 {
            0 => cluster.kill(name).unwrap(),
            1 => cluster.terminate(name).unwrap(),
            _ => return cluster.reload(name).unwrap(),
        }
        cluster.restart(name).unwrap();
        // systemd sends no signal to reload until the gateway listens.
        eventually("the gateway", || Raw::connect(&cluster.uri(gateway, "")).ok());
    });
}
