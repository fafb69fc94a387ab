//! The previous release, beside this one in the same cluster.
//!
//! Its monitors and its framing are that release's own code, and only bytes pass to and from them. Its
//! nodes and gateways are this release's machines, which give its version and whose every frame it must
//! read. In this tree both releases are the same. `scripts/build-next-release` builds a simulator in
//! which this tree is the previous release, and a stand-in is the present one.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use ballast_map::{Format, Map, MonitorId, NodeId, Peer, Time, Version};
use ballast_monitor::admin::{Answer, Key, MonitorState, Request};
use ballast_monitor::{Config, Save, Stored};
use ballast_wire::control::{FromGateway, FromNode};
use ballast_wire::{Backlog, Machine, Marker, Message, frame};
use bytes::Bytes;
#[allow(unused_imports, reason = "it is another trait only where the releases differ")]
use old::wire::Machine as _;
use serde::Serialize;
use serde::de::DeserializeOwned;

mod old {
    pub use {ballast_map as map, ballast_monitor as monitor, ballast_wire as wire};
}

/// The newest format that the previous release knows.
pub const PREVIOUS_FORMAT: Format = Format(old::map::Format::NEWEST.0);

/// Gives a node's or a gateway's boot the previous release's version.
pub fn backdate(message: &mut Message) {
    let version: &mut Version = match message {
        Message::FromNode(FromNode::Boot(boot)) => &mut boot.version,
        Message::FromGateway(FromGateway::Boot { version, .. }) => version,
        _ => return,
    };
    *version = recode(&old::map::Version::THIS);
}

/// Panics unless the previous release can read the frame.
pub fn read_frame(front: &[u8], payload: Bytes) -> old::wire::Message {
    use old::wire::frame::{PREFIX_LEN, decode, format_of};
    decode(format_of(front), &front[PREFIX_LEN..], payload)
        .unwrap_or_else(|error| panic!("the previous release cannot read a frame: {error}"))
}

/// One release's value as the other's, for what a daemon passes to its monitor in memory.
fn recode<T: DeserializeOwned>(value: &impl Serialize) -> T {
    let bytes = postcard::to_stdvec(value).expect("it serializes");
    postcard::from_bytes(&bytes).expect("both releases have this type")
}

/// A monitor of the previous release, with the methods of this one's.
pub struct PreviousMonitor {
    monitor: old::monitor::Monitor,
    map: Map,
}

impl PreviousMonitor {
    pub fn new(config: &Config, Stored { promises, snapshot, log }: Stored, now: Time) -> Self {
        let founding = config.founding;
        let config = old::monitor::Config {
            id: recode(&config.id),
            monitors: recode(&config.monitors),
            seed: config.seed,
            marker: config.marker.map(|it| old::wire::Marker {
                lineage: recode(&it.lineage),
                mark: recode(&it.mark),
            }),
            unix_ms_at_zero: config.unix_ms_at_zero,
            founding: old::monitor::Founding {
                awaits_order: founding.awaits_order,
                expected_nodes: founding.expected_nodes,
                failure_domain: recode(&founding.failure_domain),
                max_copies_per_node: founding.max_copies_per_node,
                ..Default::default()
            },
        };
        let stored = old::monitor::Stored { promises, snapshot, log };
        let monitor = old::monitor::Monitor::new(config, stored, old::map::Time(now.0))
            .expect("the previous release opens the monitor's state");
        Self { map: recode(monitor.map()), monitor }
    }

    pub fn map(&self) -> &Map {
        &self.map
    }

    pub fn state(&self) -> MonitorState {
        recode(&self.monitor.state())
    }

    pub fn marker(&self) -> Marker {
        let marker = self.monitor.marker();
        Marker { lineage: recode(&marker.lineage), mark: recode(&marker.mark) }
    }

    pub fn run_job(&mut self, now: Time) {
        let now = old::map::Time(now.0);
        if let Some(job) = self.monitor.poll_job(now) {
            self.monitor.handle_finished(now, job.run());
        }
    }

    pub fn poll_save(&mut self, now: Time) -> Option<Save> {
        let save = self.monitor.poll_save(old::map::Time(now.0))?;
        Some(Save { promises: save.promises, snapshot: save.snapshot, entries: save.entries })
    }

    pub fn handle_saved(&mut self, now: Time) {
        self.monitor.handle_saved(old::map::Time(now.0));
    }

    pub fn handle_admin(&mut self, now: Time, key: Key, request: Request) {
        self.monitor.handle_admin(old::map::Time(now.0), recode(&key), recode(&request));
    }

    pub fn poll_admin(&mut self) -> Option<(Key, Answer)> {
        self.monitor.poll_admin().map(|it| recode(&it))
    }

    pub fn order_lag(&mut self, node: NodeId, is_lagging: bool) {
        self.monitor.order_lag(recode(&node), is_lagging);
    }

    pub fn handle_cpu_time(&mut self, used: Duration) {
        self.monitor.handle_cpu_time(used);
    }

    pub fn handle_wall_clock(&mut self, unix_ms_at_zero: u64) {
        self.monitor.handle_wall_clock(unix_ms_at_zero);
    }

    pub fn handle_configuration(&mut self, monitors: BTreeMap<MonitorId, SocketAddr>) {
        self.monitor.handle_configuration(recode(&monitors));
    }
}

impl Machine for PreviousMonitor {
    fn handle_message(&mut self, now: Time, from: Peer, message: Message) {
        let mut front = Vec::new();
        let payload = frame::encode(PREVIOUS_FORMAT, message, &mut front);
        let message = read_frame(&front, payload);
        self.monitor.handle_message(old::map::Time(now.0), recode(&from), message);
    }

    fn handle_hello(&mut self, peer: Peer, newest: Format) {
        self.monitor.handle_hello(recode(&peer), recode(&newest));
    }

    fn handle_disconnect(&mut self, now: Time, peer: Peer) {
        self.monitor.handle_disconnect(old::map::Time(now.0), recode(&peer));
    }

    fn review_links(&mut self, now: Time, backlog_of: &mut dyn FnMut(Peer) -> Option<Backlog>) {
        self.monitor.review_links(old::map::Time(now.0), &mut |peer| {
            let Backlog { bytes, is_held_by_receiver } = backlog_of(recode(&peer))?;
            Some(old::wire::Backlog { bytes, is_held_by_receiver })
        });
    }

    fn advance(&mut self, now: Time) {
        self.monitor.advance(old::map::Time(now.0));
        if self.monitor.map().epoch.0 != self.map.epoch.0 {
            self.map = recode(self.monitor.map());
            self.map.cautions = recode(&self.monitor.map().cautions);
            self.map.ten = recode(&self.monitor.map().ten);
        }
    }

    fn poll_timeout(&self) -> Time {
        Time(self.monitor.poll_timeout().0)
    }

    fn poll_transmit(&mut self) -> Option<(Peer, Message)> {
        let ((to, message), mut front) = (self.monitor.poll_transmit()?, Vec::new());
        let payload = old::wire::frame::encode(self.monitor.format(), message, &mut front);
        let message = frame::decode(frame::format_of(&front), &front[frame::PREFIX_LEN..], payload);
        Some((recode(&to), message.expect("this release reads the previous one's frames")))
    }

    fn format(&self) -> Format {
        self.map.settings.format
    }

    fn address_of(&self, peer: Peer) -> Option<SocketAddr> {
        self.monitor.address_of(recode(&peer))
    }
}
