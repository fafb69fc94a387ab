//! Requests and messages that are well formed but far too long, given to a real monitor.
//!
//! Spoiling a number never makes a string grow, so the other targets cannot find what this one looks
//! for: that a stranger's join is never written down, and that no short name or list of the monitors'
//! can be made long by whoever sends it.

use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{GatewayId, MonitorId, NodeId, Peer, Time};
use ballast_monitor::admin::{
    Enrolment, Join, Key, MonitorInfo, NewVolume, NodeOrder, Order, Query, Request, Role,
    VolumeOrder,
};
use ballast_monitor::{Config, Founding, Monitor};
use ballast_wire::control::{Boot, FromGateway, FromNode, ToNode};
use ballast_wire::{Machine, Message};

use crate::choices::Choices;

/// No entry, and no error, needs more for the few names that one step can put in it.
const MAX_RECORD: usize = 4096;
const STEP: Duration = Duration::from_millis(25);

/// A monitor that is a quorum by itself, on a disk that takes no time.
struct Rig {
    monitor: Monitor,
    now: Time,
    entries_written: usize,
    /// The last that a node was sent, which a boot must echo.
    inquiry: u64,
}

/// Panics if the monitor stores or says more than it should.
pub fn run(input: &[u8]) {
    let (choices, mut rig) = (&mut Choices(input), Rig::new());
    while choices.remain() {
        match choices.below(4) {
            0 => rig.join_as_stranger(choices),
            1 => rig.ask(request(choices)),
            2 => rig.boot_node(choices),
            _ => {
                let from =
                    GatewayId { number: choices.below(2).exact::<u32>(), lane: choices.byte() };
                let boot = FromGateway::Boot {
                    machine_boot: None,
                    nonce: 1,
                    name: text(choices),
                    replaces: None,
                    version: Default::default(),
                };
                rig.deliver(from.into(), Message::FromGateway(boot));
            }
        }
    }
}

/// Of any length up to a megabyte, and not always ASCII.
fn text(choices: &mut Choices) -> String {
    let letter = ["a", "b", ".", "\u{20ac}", "\0"][choices.below(5)];
    letter.repeat(choices.number().min(1 << 20) as usize)
}

fn request(choices: &mut Choices) -> Request {
    let name = text(choices);
    Request::Order(match choices.below(9) {
        0 => return Request::Query(Query::Volume { name }),
        1 => Order::CreateVolumes(vec![NewVolume { name, size: 512, shared: false }]),
        2 => Order::Volume { name, order: VolumeOrder::Grant(Some(vec![text(choices)])) },
        3 => Order::Node { name, order: NodeOrder::Drain },
        4 => Order::RemoveMonitor { name, leave_one: true },
        5 => Order::RevokeHolder { name },
        6 => Order::Enrol(Enrolment { join: None, role: Role::Node, name, serial: 1 }),
        7 => return Request::DeclareMonitorLost(name),
        _ => {
            Order::Volume { name, order: VolumeOrder::AllowHost(format!("nqn.{}", text(choices))) }
        }
    })
}

impl Rig {
    fn new() -> Self {
        let info = MonitorInfo { name: "monitor".into(), address: ([127, 0, 0, 1], 1).into() };
        let config = Config {
            id: MonitorId(1),
            monitors: [(MonitorId(1), info)].into(),
            seed: [1; 32],
            marker: None,
            unix_ms_at_zero: 0,
            founding: Founding { expected_nodes: 100, ..Founding::default() },
        };
        let monitor = Monitor::new(config, Default::default(), Time(0)).expect("an empty disk");
        let mut rig = Self { monitor, now: Time(0), entries_written: 0, inquiry: 0 };
        rig.run(80);
        assert_eq!(rig.monitor.state(), ballast_monitor::admin::MonitorState::Leader);
        rig
    }

    fn run(&mut self, steps: usize) {
        for _ in 0..steps {
            self.now = self.now + STEP;
            self.monitor.advance(self.now);
            if let Some(job) = self.monitor.poll_job(self.now) {
                self.monitor.handle_finished(self.now, job.run());
            }
            if let Some(save) = self.monitor.poll_save(self.now) {
                assert!(save.entries.iter().all(|(_, entry)| entry.len() <= MAX_RECORD));
                self.entries_written += save.entries.len();
                self.monitor.handle_saved(self.now);
            }
            while let Some((_, answer)) = self.monitor.poll_admin() {
                assert!(answer.err().is_none_or(|error| error.to_string().len() <= MAX_RECORD));
            }
            while let Some((_, message)) = self.monitor.poll_transmit() {
                if let Message::ToNode(ToNode::Inquire { inquiry }) = message {
                    self.inquiry = inquiry;
                }
            }
        }
    }

    fn ask(&mut self, request: Request) {
        self.monitor.handle_admin(self.now, Key(self.now.0.into()), request);
        self.run(8);
    }

    fn deliver(&mut self, from: Peer, message: Message) {
        self.monitor.handle_message(self.now, from, message);
        self.run(8);
    }

    fn join_as_stranger(&mut self, choices: &mut Choices) {
        let join = Some(Join { token: [choices.byte(); 32], fingerprint: [0; 32] });
        let enrolment = Enrolment { join, role: Role::Gateway, name: text(choices), serial: 1 };
        let before = self.entries_written;
        self.ask(Request::Order(Order::Enrol(enrolment)));
        // A node that has booted and gone silent causes entries of its own.
        assert!(self.entries_written == before || !self.monitor.map().nodes.is_empty());
    }

    fn boot_node(&mut self, choices: &mut Choices) {
        let from = Peer::Node(NodeId(choices.below(2).exact::<u32>()));
        let boot = Boot {
            version: Default::default(),
            drive: Default::default(),
            nonce: self.now.0,
            inquiry: 0,
            name: text(choices),
            host: text(choices),
            rack: text(choices),
            address: ([127, 0, 0, 2], 1).into(),
            disk: Default::default(),
            capacity_segments: 1,
            mark: Default::default(),
            lineage: Default::default(),
            behind_marker: false,
            was_clean: false,
            latest_interval: Default::default(),
            damaged: false,
            machine_addresses: Vec::new(),
        };
        for _ in 0..2 {
            let boot = Boot { inquiry: self.inquiry, ..boot.clone() };
            self.deliver(from, Message::FromNode(FromNode::Boot(boot)));
        }
    }
}
