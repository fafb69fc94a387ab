//! One gateway with one volume open, on a map of one group.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ballast_gateway::{Answer, ClientId, Command, CommandError, Config, Event, Gateway};
use ballast_map::{
    Change, Epoch, Format, Group, GroupId, Incarnation, Map, MonitorId, NodeId, NodeInfo,
    NodeState, Peer, Time, VolumeId,
};
use ballast_wire::client::{Outcome, Reply, Request};
use ballast_wire::control::{FromGateway, Grant, ToGateway};
use ballast_wire::{
    Blocks, Chain, Checksum, ChecksumKey, Machine, MapKey, MapMessage, Message, Packed, Position,
    Reach, Signature, Signer, Steps,
};

pub const BLOCK: usize = ballast_map::BLOCK_SIZE;
pub const INCARNATION: Incarnation = Incarnation(1);
const MONITOR: MonitorId = MonitorId(1);

pub struct Rig {
    pub gateway: Gateway,
    pub now: Time,
    pub client: ClientId,
    requests: Vec<(NodeId, Request)>,
    told: Vec<FromGateway>,
}

pub fn grant() -> Grant {
    Grant {
        watches_source: false,
        hosts: Vec::new(),
        view: None,
        volume: VolumeId(1),
        revision: 1,
        size: 1 << 30,
        serial: Default::default(),
        pass: Default::default(),
        epoch: Epoch(5),
        exclusive: true,
        doors: vec![ballast_wire::control::Door::plain()],
        fence: Epoch(0),
        taken_at: 0,
        limits: Default::default(),
    }
}

/// Answers a read from the start of a chunk with blocks filled with one byte each, or damaged.
pub fn answer(request: &Request, fills: &[Option<u8>]) -> Outcome {
    let sum = |(fill, at): (&Option<u8>, u16)| {
        fill.map_or(Checksum::DAMAGED, |fill| {
            Checksum::of(&checksum_key(), request.key, at, &[fill; BLOCK])
        })
    };
    let data = fills.iter().flatten().flat_map(|fill| [*fill; BLOCK]).collect();
    Outcome::Read(Blocks { first: 0, sums: fills.iter().zip(0..).map(sum).collect(), data })
}

fn group(acting: impl IntoIterator<Item = u32>, interval: Epoch) -> Group {
    Group { acting: acting.into_iter().map(NodeId).collect(), interval, ..Group::default() }
}

impl Rig {
    pub fn open(grant: Grant) -> Self {
        Self::with_nonce(grant, 1)
    }

    pub fn with_nonce(grant: Grant, nonce: u64) -> Self {
        let address = ([127, 0, 0, 1], 1).into();
        let monitors = BTreeMap::from([(MONITOR, address)]);
        let mut gateway = Gateway::new(Config {
            machine_boot: None,
            address: None,
            name: "gateway".into(),
            monitors,
            nonce,
            proofs: Default::default(),
            lanes: 1,
        });
        let now = Time(1_000_000_000);
        let client = gateway.open(now, "volume");
        let mut rig = Self { gateway, now, client, requests: Vec::new(), told: Vec::new() };

        let node = NodeInfo {
            address,
            incarnation: Incarnation(1),
            state: NodeState::Up,
            shareable_segments: 0,
        };
        let nodes = (0..3).map(|id| (NodeId(id), node.clone())).collect();
        let map = Map {
            epoch: Epoch(5),
            nodes,
            groups: vec![group(0..3, Epoch(3))].into(),
            ..Map::default()
        };
        rig.deliver(
            Peer::Monitor(MONITOR),
            Message::Map(MapMessage::Whole(Packed::of(&map, &Steps::none(signature(map.epoch))))),
        );
        rig.monitor_says(ToGateway::Welcome {
            past: Default::default(),
            nonce,
            incarnation: INCARNATION,
            checksum_key: checksum_key(),
        });
        let Some(&FromGateway::Attach { token, .. }) = rig.told.last() else { panic!("no attach") };
        rig.renew();
        rig.monitor_says(ToGateway::Attached {
            incarnation: INCARNATION,
            token,
            result: Ok(grant),
        });
        rig
    }

    pub fn close(&mut self) {
        self.gateway.close(self.now, self.client);
        self.advance();
    }

    pub fn reopen(&mut self) {
        self.client = self.gateway.open(self.now, "volume");
        self.advance();
    }

    pub fn submit(&mut self, command: Command) {
        self.gateway.submit(self.now, self.client, 0, command);
        self.advance();
    }

    /// Lets time pass, with every timer on time.
    pub fn wait(&mut self, millis: u64) {
        let end = self.now + Duration::from_millis(millis);
        while self.gateway.poll_timeout() <= end {
            self.now = self.now.max(self.gateway.poll_timeout());
            self.advance();
        }
        self.now = end;
    }

    /// Lets time pass behind the gateway's back.
    pub fn pause(&mut self, millis: u64) {
        self.now = self.now + Duration::from_millis(millis);
        self.advance();
    }

    pub fn renew(&mut self) {
        let (sent, lease) = (self.now.0, Duration::from_secs(3));
        self.monitor_says(ToGateway::Renewed { incarnation: INCARNATION, sent, lease });
    }

    pub fn monitor_says(&mut self, message: ToGateway) {
        self.deliver(Peer::Monitor(MONITOR), Message::ToGateway(message));
    }

    pub fn change(&mut self, changes: Vec<Change>) {
        let (after, bytes) = (self.gateway.map().epoch, Steps::encode(Format::NEWEST, 0, &changes));
        let steps = Steps { after, signature: signature(after.next()), bytes };
        self.deliver(Peer::Monitor(MONITOR), Message::Map(MapMessage::Steps(steps)));
    }

    pub fn begin_interval(&mut self, acting: impl IntoIterator<Item = u32>) {
        let group = group(acting, self.gateway.map().epoch.next());
        self.change(vec![Change::Group(GroupId(0), group)]);
    }

    pub fn reply(&mut self, from: NodeId, request: &Request, outcome: Outcome) {
        self.reply_with(from, request, outcome, None);
    }

    pub fn reply_with(
        &mut self,
        from: NodeId,
        request: &Request,
        outcome: Outcome,
        committed: Option<(Position, Epoch)>,
    ) {
        let &Request { number, incarnation, epoch, .. } = request;
        let reply = Reply {
            proof: Default::default(),
            committed,
            number,
            incarnation,
            epoch,
            credit: ballast_wire::share::Credit::AMPLE,
            spent_us: 0,
            holdup: None,
            outcome,
        };
        self.deliver(Peer::Node(from), Message::Reply(reply));
    }

    pub fn acknowledge(&mut self, from: NodeId, request: &Request) {
        self.reply(from, request, Outcome::Written(Position { interval: Epoch(3), sequence: 1 }));
    }

    pub fn requests(&mut self) -> Vec<(NodeId, Request)> {
        std::mem::take(&mut self.requests)
    }

    /// The one request that has been sent since the last look.
    #[track_caller]
    pub fn request(&mut self) -> (NodeId, Request) {
        let [only] = self.requests().try_into().expect("exactly one request");
        only
    }

    /// Whether the monitor has been told such a thing since the last look.
    pub fn told(&mut self, wanted: impl Fn(&FromGateway) -> bool) -> bool {
        std::mem::take(&mut self.told).iter().any(wanted)
    }

    pub fn events(&mut self) -> Vec<Event> {
        std::iter::from_fn(|| self.gateway.poll_event()).collect()
    }

    pub fn results(&mut self) -> Vec<Result<Answer, CommandError>> {
        let result = |event| match event {
            Event::Completed { result, .. } => Some(result),
            _ => None,
        };
        self.events().into_iter().filter_map(result).collect()
    }

    fn deliver(&mut self, from: Peer, message: Message) {
        self.gateway.handle_message(self.now, from, message);
        self.advance();
    }

    fn advance(&mut self) {
        self.gateway.advance(self.now);
        while let Some(sent) = self.gateway.poll_transmit() {
            match sent {
                (Peer::Node(node), Message::Request(request)) => {
                    self.requests.push((node, request))
                }
                (_, Message::FromGateway(message)) => self.told.push(message),
                _ => {}
            }
        }
    }
}

fn checksum_key() -> ChecksumKey {
    ChecksumKey::derive(b"a test")
}

fn signature(epoch: Epoch) -> Arc<Signature> {
    Signer::new(MapKey::default())
        .sign(Reach { epoch, ..Reach::default() }, Chain::default())
        .into()
}
