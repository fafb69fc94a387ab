//! Carrying out an order to accept old copies of lost blocks, once it is in the log.
//!
//! Only the group's primary can do it, and to do it twice changes nothing. So the state keeps nothing
//! but the event: the order is repeated while the operator waits, by whichever monitor leads.
//! For a clone it goes on to each ancestor in turn, for the blocks that no nearer layer has.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ballast_map::{LayerSet, NodeId, Time, VolumeId};
use ballast_wire::accept::{Accept, Accepted, Sight};
use ballast_wire::control::ToNode;

use crate::admin::{Answer, ByteRange, Error, Key, OldBlocks, Reply};
use crate::leader::World;

/// The primary takes a step at each repeat.
const ASK_AGAIN: Duration = Duration::from_millis(100);
/// Less than a client waits.
const PATIENCE: Duration = Duration::from_secs(6);

pub struct Acceptances {
    last_token: u64,
    under_way: BTreeMap<Key, UnderWay>,
}

struct UnderWay {
    order: Accept,
    began: Time,
    due: Time,
    /// For a clone: how it reads the order's chunk, and the ancestors that are still to come.
    sight: Option<Sight>,
    ancestors: VecDeque<(VolumeId, LayerSet)>,
    total: OldBlocks,
    is_done: bool,
}

impl Acceptances {
    pub fn new(term: u64) -> Self {
        Self { last_token: term << 40, under_way: BTreeMap::new() }
    }

    /// Nothing until the primary has answered, or has taken too long.
    pub fn pursue(
        &mut self,
        world: &World,
        key: Key,
        name: &str,
        range: ByteRange,
    ) -> Option<Answer> {
        let (chunk, span) = match world.state.blocks_in(name, range) {
            Ok(blocks) => blocks,
            Err(error) => return Some(Err(error)),
        };
        let under_way = self.under_way.entry(key).or_insert_with(|| {
            self.last_token += 1;
            let order = Accept { token: self.last_token, key: chunk, span };
            let mut ancestors = VecDeque::from(world.state.levels_of_clone(chunk.volume));
            self.last_token += ancestors.len() as u64;
            let sight = ancestors.pop_front().map(|(_, layers)| Sight { layers, hidden: None });
            let (began, total) = (world.now, OldBlocks::default());
            UnderWay { order, began, due: began, sight, ancestors, total, is_done: false }
        });
        match under_way.is_done.then_some(under_way.total) {
            Some(total) => Some(Ok(Reply::OldBlocks(total))),
            None if world.now - under_way.began < PATIENCE => None,
            None => Some(Err(Error::Refused(
                "the order did not finish, though some blocks may have been accepted. Their group must \
                 take writes, and every node that has a copy of it must answer or be declared lost. \
                 See `ballast status`, and give the order again"
                    .into(),
            ))),
        }
    }

    pub fn advance(&mut self, world: &mut World) {
        let (now, map) = (world.now, &world.state.map);
        self.under_way.retain(|_, it| now - it.began < 2 * PATIENCE);
        let is_open = |it: &&mut UnderWay| !it.is_done && now - it.began < PATIENCE;
        for under_way in self.under_way.values_mut().filter(is_open).filter(|it| now >= it.due) {
            under_way.due = now + ASK_AGAIN;
            if let Some(group) = map.group(map.group_of(under_way.order.key)) {
                let message = match under_way.sight.clone() {
                    Some(sight) => ToNode::AcceptForClone(under_way.order, sight),
                    None => ToNode::Accept(under_way.order),
                };
                world.tell_node(group.primary(), message);
            }
        }
    }

    /// Returns whether an operator was waiting for this. A clone reads the `written` blocks from that chunk.
    pub fn hear(&mut self, world: &World, from: NodeId, answer: Accepted, written: u64) -> bool {
        let map = &world.state.map;
        let is_member = |order: Accept| {
            map.group(map.group_of(order.key)).is_some_and(|group| group.acting.contains(&from))
        };
        let mut all = self.under_way.values_mut();
        let asked = all.find(|it| it.order.token == answer.token && is_member(it.order));
        asked.filter(|it| !it.is_done).map(|it| it.go_on(answer, written)).is_some()
    }
}

impl UnderWay {
    fn go_on(&mut self, answer: Accepted, written: u64) {
        self.total.accepted = self.total.accepted.saturating_add(answer.accepted);
        self.total.still_lost = self.total.still_lost.saturating_add(answer.still_lost);
        let hidden = written | self.sight.as_ref().and_then(|it| it.hidden).unwrap_or(0);
        let is_any_left = hidden.count_ones() < self.order.span.count.into();
        let Some((volume, layers)) = self.ancestors.pop_front().filter(|_| is_any_left) else {
            return self.is_done = true;
        };
        (self.order.token, self.order.key.volume) = (self.order.token + 1, volume);
        (self.sight, self.due) = (Some(Sight { layers, hidden: Some(hidden) }), self.began);
    }
}
