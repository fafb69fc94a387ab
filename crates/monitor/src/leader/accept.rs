//! Carrying out an order to accept old copies of lost blocks, once it is in the log.
//!
//! Only the group's primary can do it, and to do it twice changes nothing. So the state keeps nothing
//! but the event: the order is repeated while the operator waits, by whichever monitor leads.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{NodeId, Time};
use ballast_wire::accept::{Accept, Accepted};
use ballast_wire::control::ToNode;

use super::World;
use crate::admin::{Answer, ByteRange, Error, Key, OldBlocks, Reply};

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
    answer: Option<Accepted>,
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
            UnderWay { order, began: world.now, due: world.now, answer: None }
        });
        match under_way.answer {
            Some(Accepted { accepted, still_lost, .. }) => {
                Some(Ok(Reply::OldBlocks(OldBlocks { accepted, still_lost })))
            }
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
        let is_open = |it: &&mut UnderWay| it.answer.is_none() && now - it.began < PATIENCE;
        for under_way in self.under_way.values_mut().filter(is_open).filter(|it| now >= it.due) {
            under_way.due = now + ASK_AGAIN;
            if let Some(group) = map.group(map.group_of(under_way.order.key)) {
                world.tell_node(group.primary(), ToNode::Accept(under_way.order));
            }
        }
    }

    /// Returns whether an operator was waiting for this.
    pub fn hear(&mut self, world: &World, from: NodeId, answer: Accepted) -> bool {
        let map = &world.state.map;
        let is_member = |order: Accept| {
            map.group(map.group_of(order.key)).is_some_and(|group| group.acting.contains(&from))
        };
        let mut all = self.under_way.values_mut();
        let asked = all.find(|it| it.order.token == answer.token && is_member(it.order));
        asked.map(|it| it.answer.get_or_insert(answer)).is_some()
    }
}
