//! Holders of a true credential that talk to every monitor, on many connections, as fast as they can.

use std::collections::BTreeMap;
use std::io::{Write, copy, sink};
use std::net::{SocketAddr, TcpStream};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread;
use std::time::Duration;

use ballast_daemon::config::{self, GatewayConfig};
use ballast_map::{Incarnation, MonitorId, Peer, Time, VolumeId};
use ballast_runtime::trust::Credential;
use ballast_runtime::{Keyring, Reactor, ReactorConfig, now};
use ballast_verify::cluster::Options;
use ballast_wire::control::FromGateway;
use ballast_wire::{Machine, Message, Outbox};

use crate::{MIB, config_of, eventually, io, options, path_of, start};

const LANES: u8 = 64;
const BATCH: u32 = 1 << 12;

struct Flooder {
    monitors: BTreeMap<MonitorId, SocketAddr>,
    outbox: Outbox,
}

impl Machine for Flooder {
    fn advance(&mut self, _: Time) {
        for &monitor in self.monitors.keys() {
            let (incarnation, revision) = (Incarnation(1), 1);
            let heeded = |it| FromGateway::Heeded { incarnation, volume: VolumeId(it), revision };
            let batch =
                (0..BATCH).map(|it| (monitor.into(), Message::FromGateway(heeded(it.into()))));
            self.outbox.extend(batch);
        }
    }

    fn poll_transmit(&mut self) -> Option<(Peer, Message)> {
        self.outbox.pop_front()
    }

    fn handle_message(&mut self, _: Time, _: Peer, _: Message) {}

    fn handle_disconnect(&mut self, _: Time, _: Peer) {}

    fn poll_timeout(&self) -> Time {
        Time::NEVER
    }

    fn address_of(&self, peer: Peer) -> Option<SocketAddr> {
        let Peer::Monitor(id) = peer else { return None };
        self.monitors.get(&id).copied()
    }
}

/// Raises a flag however the test ends.
struct Stop<'a>(&'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

#[test]
fn a_gateway_that_floods_the_monitors_holds_up_nobody_and_can_be_revoked() {
    let cluster = Options { gateways: 2, ..options() }.start().unwrap();
    cluster.kill("gateway-1").unwrap();
    let GatewayConfig { credential, monitors, .. } =
        config::load(&config_of(&cluster, "gateway-1")).unwrap();
    let keyring = Keyring::new(Credential::load(credential).unwrap()).unwrap();
    let (stop, rounds) = (AtomicBool::new(false), AtomicUsize::new(0));
    let flood = || {
        let link = |lane| {
            let keyring = keyring.clone();
            Reactor::new(ReactorConfig { keyring, source: None, listen: None, lane })
        };
        let mut lanes: Vec<_> = (0..LANES).map(|lane| link(lane).unwrap()).collect();
        let mut flooder = Flooder { monitors: monitors.clone(), outbox: Outbox::new() };
        while !stop.load(Ordering::Relaxed) {
            for lane in &mut lanes {
                let now = lane.wait(&mut flooder, now() + Duration::from_micros(100)).unwrap();
                flooder.advance(now);
                lane.transmit(&mut flooder);
            }
            rounds.fetch_add(1, Ordering::Relaxed);
        }
    };
    thread::scope(|scope| {
        scope.spawn(flood);
        let _stop = Stop(&stop);
        eventually("the flood", || (rounds.load(Ordering::Relaxed) >= 10).then_some(()));
        io(&cluster.create_volume("honest", MIB).unwrap(), "write -P 1 0 4K");
        cluster.run("status").unwrap();
        cluster.run("credential revoke gateway-1").unwrap();
    });
}

/// The dashboard's port has the rights of a read-only credential.
#[test]
fn a_reader_that_floods_the_monitors_holds_up_no_order_and_no_guest() {
    let cluster = start();
    cluster.run("volume create many --count 20000 --size 4M").unwrap();
    let (stop, asked) = (AtomicBool::new(false), AtomicUsize::new(0));
    let flood = |address: &str| {
        while !stop.load(Ordering::Relaxed) {
            let mut socket = TcpStream::connect(address).unwrap();
            socket.set_read_timeout(Some(Duration::from_secs(2))).unwrap();
            let request = "GET /v1/volumes HTTP/1.0\r\nHost: localhost\r\n\r\n";
            _ = socket.write_all(request.as_bytes()).and_then(|()| copy(&mut socket, &mut sink()));
            asked.fetch_add(1, Ordering::Relaxed);
        }
    };
    let ports = cluster.names("monitor").into_iter().map(|it| path_of(&cluster, &it, "dashboard"));
    let ports: Vec<_> = ports.collect();
    thread::scope(|scope| {
        let _stop = Stop(&stop);
        for port in ports.iter().cycle().take(600) {
            scope.spawn(|| flood(port.trim_start_matches("http://").trim_end_matches('/')));
        }
        eventually("the flood", || (asked.load(Ordering::Relaxed) >= 1200).then_some(()));
        for name in ["first", "second", "third"] {
            io(&cluster.create_volume(name, MIB).unwrap(), "write -P 1 0 4K");
        }
    });
}
