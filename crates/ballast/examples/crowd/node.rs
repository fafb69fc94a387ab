//! What a node says to the leader: its boot, its heartbeats, its groups and its lags.

use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{
    DiskId, Epoch, Group, GroupId, Incarnation, Lineage, Map, NodeId, Time, Version,
};
use ballast_wire::control::{
    Boot, FromNode, GroupStatus, Heartbeat, Promotion, RoomReport, ToNode,
};
use ballast_wire::leave::{Back, Leave};
use ballast_wire::{Mark, Message};

use crate::troupe::Stage;

const NODES_IN_HOST: u32 = 20;
const NODES_IN_RACK: u32 = 80;
const BEATS_FOR_EACH_REPORT: u32 = 12;
const ASK_AGAIN: Duration = Duration::from_millis(20);
/// A lag that has not been recorded by then counts as refused.
const GIVE_UP: Duration = Duration::from_millis(500);

pub struct Node {
    id: NodeId,
    inquiry: u64,
    incarnation: Option<Incarnation>,
    records: u64,
    lag: Lag,
    next_try: Time,
}

#[derive(Clone, Copy, PartialEq)]
enum Lag {
    None,
    AskedSince(Time),
    LastsUntil(Time),
}

impl Node {
    pub fn new(id: NodeId) -> Self {
        Self { id, inquiry: 0, incarnation: None, records: 0, lag: Lag::None, next_try: Time(0) }
    }

    pub fn handle(&mut self, message: ToNode, map: &Map, stage: &Stage) -> Option<Message> {
        match message {
            ToNode::Welcome { incarnation, .. } if self.incarnation.is_none() => {
                self.incarnation = Some(incarnation);
                stage.welcomed.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
                None
            }
            ToNode::Inquire { inquiry } => {
                self.inquiry = inquiry;
                Some(self.sign_of_life(map, None))
            }
            ToNode::ReportGroups => {
                Some(Message::FromNode(FromNode::Groups(self.statuses(map, |_| true))))
            }
            _ => None,
        }
    }

    pub fn beat(&mut self, number: u32, map: &Map) -> Vec<Message> {
        let (mut messages, mut room) = (Vec::new(), None);
        if number.is_multiple_of(BEATS_FOR_EACH_REPORT) {
            let sizes = self.led(map).map(|(id, _)| (id, 1000)).collect();
            room = Some(RoomReport { sizes, quotas_wanted: Vec::new() });
            messages.push(Message::FromNode(FromNode::Groups(self.statuses(map, |_| true))));
        }
        messages.push(self.sign_of_life(map, room));
        let unsettled = self.statuses(map, |group| !group.is_plain());
        if !unsettled.is_empty() {
            messages.push(Message::FromNode(FromNode::Groups(unsettled)));
        }
        let promotions = self.promotions(map);
        if !promotions.is_empty() {
            messages.push(Message::FromNode(FromNode::Promote(promotions)));
        }
        messages
    }

    pub fn stall(&mut self, now: Time) {
        (self.lag, self.next_try) = (Lag::AskedSince(now), now);
    }

    pub fn keeps_up(&self) -> bool {
        self.lag == Lag::None
    }

    /// The leader has sent it the map as far as `have`. Its neighbours would have told it the rest.
    pub fn pursue_lag(
        &mut self,
        now: Time,
        map: &Map,
        have: Epoch,
        stage: &Stage,
    ) -> Option<Message> {
        let (leave, left) = (Leave::of(map, self.id)?, map.leaves.left(self.id));
        let request = match self.lag {
            Lag::AskedSince(since) if left.is_some_and(|epoch| epoch <= have) => {
                let mut tally = stage.tally();
                tally.waits.record(now - since);
                tally.longest = tally.longest.max(now - since);
                let end = now + Duration::from_millis(rand::random_range(10..=100));
                (self.lag, self.next_try) = (Lag::LastsUntil(end), end);
                return None;
            }
            Lag::AskedSince(_) if left.is_some() => return None,
            Lag::AskedSince(since) if now - since >= GIVE_UP => {
                stage.tally().refused += 1;
                // It may yet be recorded.
                self.lag = Lag::LastsUntil(now + GIVE_UP);
                return None;
            }
            Lag::AskedSince(_) => FromNode::Leave(leave),
            Lag::LastsUntil(_) if left.is_some() => {
                let (incarnation, seen) = (leave.incarnation, leave.seen);
                FromNode::Back(Back { incarnation, seen, except: Vec::new() })
            }
            Lag::LastsUntil(end) if now >= end => {
                self.lag = Lag::None;
                return None;
            }
            Lag::LastsUntil(_) | Lag::None => return None,
        };
        (now >= self.next_try).then(|| {
            self.next_try = now + ASK_AGAIN;
            Message::FromNode(request)
        })
    }

    fn led<'a>(&self, map: &'a Map) -> impl Iterator<Item = (GroupId, &'a Group)> {
        let own = map.groups_of(self.id).iter().filter_map(|id| Some((*id, map.group(*id)?)));
        own.filter(|(_, group)| group.primary() == self.id)
    }

    /// Every learner has caught up by the next beat.
    fn promotions(&self, map: &Map) -> Vec<Promotion> {
        let promotion = |(id, group): (_, &Group)| {
            let mut wanted = group.learners.iter().filter(|it| it.wanted).map(|it| it.node);
            let learner = wanted.find(|node| group.out() != Some(*node))?;
            let (interval, incarnation) = (group.interval, map.nodes.get(&learner)?.incarnation);
            Some(Promotion { group: id, interval, learner, incarnation, bytes_copied: 0 })
        };
        self.led(map).filter_map(promotion).collect()
    }

    fn statuses(&self, map: &Map, is_due: fn(&Group) -> bool) -> Vec<GroupStatus> {
        let status = |(id, group): (_, &Group)| GroupStatus {
            group: id,
            interval: group.interval,
            active: true,
            held_up: false,
            wants_interval: false,
            stale: Default::default(),
            sound: Default::default(),
            copying: Default::default(),
            needs_mending: false,
            spare: Vec::new(),
            has_damage: false,
        };
        self.led(map).filter(|(_, group)| is_due(group)).map(status).collect()
    }

    fn sign_of_life(&mut self, map: &Map, room: Option<RoomReport>) -> Message {
        let Some(incarnation) = self.incarnation else {
            return Message::FromNode(FromNode::Boot(self.boot()));
        };
        self.records += 1000;
        Message::FromNode(FromNode::Heartbeat(Heartbeat {
            incarnation,
            inquiry: self.inquiry,
            mark: Mark { incarnation, records: self.records },
            epoch: map.epoch,
            used_segments: 1000 * map.groups_of(self.id).len().exact::<u32>(),
            room: room.map(Box::new),
            ..Heartbeat::default()
        }))
    }

    fn boot(&self) -> Boot {
        let (number, host) = (self.id.0, self.id.0 / NODES_IN_HOST);
        let [.., high, low] = host.to_be_bytes();
        Boot {
            nonce: 1 + u64::from(number),
            inquiry: self.inquiry,
            name: format!("node-{number}"),
            host: format!("host-{host}"),
            rack: format!("rack-{}", number / NODES_IN_RACK),
            address: ([127, 1, high, low], 8000 + (number % NODES_IN_HOST).exact::<u16>()).into(),
            disk: DiskId(1 + u64::from(number)),
            capacity_segments: 1 << 20,
            mark: Mark::default(),
            lineage: Lineage(1),
            behind_marker: false,
            was_clean: false,
            latest_interval: Epoch(0),
            damaged: false,
            version: Version::THIS,
            drive: Box::default(),
            machine_addresses: Vec::new(),
        }
    }
}
