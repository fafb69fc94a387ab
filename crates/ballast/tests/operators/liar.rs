//! A gateway with a true credential that opens its own volume, and then asks nodes for another's.

use std::net::SocketAddr;
use std::time::Duration;

use ballast_daemon::config::{self, GatewayConfig};
use ballast_gateway::{Command, Event, Gateway};
use ballast_map::{Peer, Time, VolumeId};
use ballast_runtime::trust::Credential;
use ballast_runtime::{Keyring, Reactor, ReactorConfig, now};
use ballast_verify::cluster::Options;
use ballast_wire::client::{Outcome, Refusal};
use ballast_wire::{Machine, Message};

use crate::{LIMIT, MIB, config_of, io, options};

struct Liar {
    gateway: Gateway,
    victim: VolumeId,
    outcomes: Vec<Outcome>,
}

impl Machine for Liar {
    fn poll_transmit(&mut self) -> Option<(Peer, Message)> {
        let (to, mut message) = self.gateway.poll_transmit()?;
        if let Message::Request(request) = &mut message {
            request.key.volume = self.victim;
        }
        Some((to, message))
    }

    fn handle_message(&mut self, now: Time, from: Peer, message: Message) {
        match message {
            Message::Reply(reply) => self.outcomes.push(reply.outcome),
            other => self.gateway.handle_message(now, from, other),
        }
    }

    fn handle_disconnect(&mut self, now: Time, peer: Peer) {
        self.gateway.handle_disconnect(now, peer);
    }

    fn advance(&mut self, now: Time) {
        self.gateway.advance(now);
    }

    fn poll_timeout(&self) -> Time {
        self.gateway.poll_timeout()
    }

    fn address_of(&self, peer: Peer) -> Option<SocketAddr> {
        self.gateway.address_of(peer)
    }
}

#[test]
fn nodes_refuse_a_gateway_that_asks_for_a_volume_it_was_not_granted() {
    let cluster = Options { gateways: 2, ..options() }.start().unwrap();
    let uri = cluster.create_volume("secret", MIB).unwrap();
    cluster.run("volume grant secret gateway-0").unwrap();
    io(&uri, "write -P 9 0 1M");
    cluster.create_volume("own", MIB).unwrap();
    let victim =
        cluster.json::<serde_json::Value>("volume info secret").unwrap()["id"].as_u64().unwrap();

    cluster.kill("gateway-1").unwrap();
    let GatewayConfig { credential, monitors, .. } =
        config::load(&config_of(&cluster, "gateway-1")).unwrap();
    let keyring = Keyring::new(Credential::load(credential).unwrap()).unwrap();
    let mut reactor =
        Reactor::new(ReactorConfig { keyring, source: None, listen: None, lane: 0 }).unwrap();
    let gateway = Gateway::new(ballast_gateway::Config {
        machine_boot: None,
        address: None,
        name: "gateway-1".into(),
        monitors,
        nonce: 1,
        proofs: Default::default(),
        lanes: 1,
    });
    let mut liar = Liar { gateway, victim: VolumeId(victim), outcomes: Vec::new() };

    let client = liar.gateway.open(now(), "own");
    let deadline = now() + LIMIT;
    while liar.outcomes.len() < 2 {
        let now = reactor.wait(&mut liar, now() + Duration::from_millis(10)).unwrap();
        assert!(now < deadline, "no node answered");
        while let Some(event) = liar.gateway.poll_event() {
            if let Event::Opened { .. } = event {
                liar.gateway.submit(now, client, 1, Command::Read { offset: 0, len: 4096 });
                liar.gateway.submit(now, client, 2, Command::Zero { offset: 4096, len: 4096 });
            }
        }
        liar.advance(now);
        reactor.transmit(&mut liar);
    }
    assert!(
        liar.outcomes.iter().all(|it| *it == Outcome::Refused(Refusal::Denied)),
        "{:?}",
        liar.outcomes
    );
    io(&uri, "read -P 9 0 1M");
}
