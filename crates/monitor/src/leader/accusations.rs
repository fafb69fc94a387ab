//! Who may have a leave: a node that asks for itself, or one that others find silent.
//!
//! The leader times nobody. It counts what others have timed, and uses its own clock only to forget.
//! One accuser may be sick or lying, and few others may be waiting for the accused. So the first
//! accusation, which may be a gateway's, has two *witnesses* asked to ping it. It takes three accusers,
//! if there are so many, and among them nodes in two failure domains. If the witnesses
//! find nothing wrong, the fault is in one path, and primaries are moved round that.
//!
//! Every leave is paid for from the node's budget and the fleet's. One that is refused only costs time.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{Epoch, NodeId, NodeState, Peer, Time};
use ballast_wire::control::ToNode;
use ballast_wire::leave::Leave;
use ballast_wire::vitals::Accusation;
use ballast_wire::{Budget, Price};
use rustc_hash::FxHashMap;

use super::World;
use super::roll_call::RollCalls;
use crate::health::{Place, detours};
use crate::state::{Command, State};

const OF_NODE: Price = Price::one_in(Duration::from_millis(100), 16);
/// The fleet may have a leave in this long for each node, counting at least so many. A third of them
/// may go at once, which is the largest failure domain that a cluster can lose.
const OF_FLEET: (Duration, u32) = (Duration::from_secs(4), 200);
/// Where every node is late in turn, a leave spares nobody and costs the fleet much.
const OF_STARVED_FLEET: Price = Price::one_in(Duration::from_secs(5), 1);
/// What an accuser pays to have witnesses asked.
const OF_ACCUSER: Price = Price::one_in(Duration::from_millis(20), 64);
/// An accusation is repeated before the silence has doubled. It stands for that long, within these bounds.
const STANDS: (Duration, Duration) = (Duration::from_millis(25), Duration::from_millis(1500));
const MAX_ACCUSERS: usize = 16;
/// Witnesses that have said nothing for this long have heard from the accused.
const UNCONFIRMED: Duration = Duration::from_millis(75);

#[derive(Default)]
pub struct Accusations {
    cases: BTreeMap<NodeId, Case>,
    pub roll_calls: RollCalls,
    /// Many nodes are short of processors, or most groups are peering as in a cold start.
    pub is_starved: bool,
    of_fleet: Budget,
    /// Each with the last fact about the node when it last paid, so that a repeated request is free.
    of_nodes: FxHashMap<NodeId, (Budget, Option<Epoch>)>,
    of_accusers: FxHashMap<Peer, Budget>,
    /// Witnesses take turns.
    turn: usize,
    detour: Option<(Peer, NodeId)>,
    /// When each node last needed a leave, and which.
    stuck: FxHashMap<NodeId, (Time, Leave)>,
}

struct Case {
    opened: Time,
    leave: Leave,
    until: Time,
    /// Each with its place, and until when its word stands.
    accusers: Vec<(Peer, Place, Time)>,
}

impl Accusations {
    /// Whether the budgets allow a leave for which the roll has been called. The fleet's never refuses a
    /// second one, since primaries that have consented to a return would wait out the node's next stall.
    /// Nor does an honest node's own, since that returns less often than it may leave.
    pub fn admit(&mut self, world: &World, node: NodeId, leave: Leave) -> bool {
        let (now, map) = (world.now, &world.state.map);
        let nodes = map.nodes.len().clamped::<u32>().max(OF_FLEET.1);
        let of_fleet = if self.is_starved {
            OF_STARVED_FLEET
        } else {
            Price::one_in(OF_FLEET.0 / nodes, nodes / 3)
        };
        if !leave.stands(map, node) {
            return false;
        }
        self.hear_stuck(world, node);
        let (own, paid) = self.of_nodes.entry(node).or_default();
        let touched = Some(map.leaves.touched(node));
        if *paid != touched
            && now >= own.ready_at(OF_NODE)
            && (map.is_lagging(node) || self.of_fleet.take(now, of_fleet))
        {
            own.spend(now, OF_NODE);
            *paid = touched;
        }
        *paid == touched
    }

    pub fn hear(&mut self, world: &mut World, from: Peer, accusation: Accusation) {
        let (now, state, node) = (world.now, world.state, accusation.node);
        let is_credible = !matches!(from, Peer::Node(it) if it == node || !is_witness(state, it));
        let Some(leave) = Leave::of(&state.map, node) else { return };
        if self.cases.get(&node).is_some_and(|it| !it.stands(now, state, node)) {
            self.cases.remove(&node);
        }
        let may_open = !state.map.is_lagging(node)
            || accusation.has_consented && leads_a_group_of(state, from, node);
        if !(is_credible && state.map.is_alive(node) && leave.stands(&state.map, node))
            || !(may_open || self.cases.contains_key(&node))
        {
            return;
        }
        let until = now + (accusation.silence.get() * 3).clamp(STANDS.0, STANDS.1);
        let fresh = Case { opened: now, leave, until, accusers: Vec::new() };
        let (case, place) = (self.cases.entry(node).or_insert(fresh), Place::of(state, from));
        case.until = case.until.max(until);
        let accuser = from.credential();
        let is_new_word = case.accusers.iter().all(|(other, ..)| *other != accuser);
        case.accusers.retain(|(other, _, stands)| *other != accuser && now <= *stands);
        case.accusers.truncate(MAX_ACCUSERS - 1);
        case.accusers.insert(0, (accuser, place, until));
        self.turn = self.turn.wrapping_add(1);
        let witnesses = witnesses(state, node, from, self.turn);
        let mut domains = case.accusers.iter().map(|it| it.1).filter(|it| *it != Place::Elsewhere);
        let has_two_domains = domains.next().is_some_and(|one| domains.any(|other| other != one));
        if has_two_domains && case.accusers.len() > witnesses.len() {
            self.roll_calls.call(world, node, case.leave, until);
            return self.hear_stuck(world, node);
        }
        if case.accusers.len() > 1 && is_new_word {
            self.roll_calls.prepare(world, node, case.leave, now + STANDS.0);
        }
        if accusation.silence.get().min(now - case.opened) >= UNCONFIRMED && !self.is_starved {
            self.detour = Some((from, node));
        }
        // A witness's own word has no more of them asked.
        if (case.accusers.len() == 1 || !is_new_word)
            && self.of_accusers.entry(accuser).or_default().take(now, OF_ACCUSER)
        {
            witnesses.into_iter().for_each(|it| world.tell_node(it, ToNode::Check(node)));
        }
    }

    pub fn hear_stuck(&mut self, world: &World, node: NodeId) {
        self.stuck.extend(Leave::of(&world.state.map, node).map(|it| (node, (world.now, it))));
    }

    /// Whether the node should be on leave, and the map does not say so yet.
    pub fn is_stuck(&self, world: &World, node: NodeId) -> bool {
        let stands = |(at, leave): &(Time, Leave)| {
            world.now - *at < STANDS.1 && leave.stands(&world.state.map, node)
        };
        self.stuck.get(&node).is_some_and(stands)
    }

    pub fn tick(&mut self, world: &mut World) {
        self.cases.retain(|node, case| case.stands(world.now, world.state, *node));
        self.of_accusers.retain(|_, budget| !budget.is_full(world.now));
        self.roll_calls.repeat(world);
    }

    /// Returns the leaves for which the roll has now been called.
    pub fn decide(&mut self, world: &World, commands: &mut Vec<Command>) -> Vec<(NodeId, Leave)> {
        commands.extend(self.detour.take().and_then(|path| detours::begin(world.state, path)));
        self.roll_calls.take_passed(world)
    }
}

impl Case {
    fn stands(&self, now: Time, state: &State, node: NodeId) -> bool {
        now <= self.until && self.leave.stands(&state.map, node)
    }
}

fn is_witness(state: &State, node: NodeId) -> bool {
    state.map.state_of(node) == NodeState::Up && !state.map.is_lagging(node)
}

fn leads_a_group_of(state: &State, primary: Peer, node: NodeId) -> bool {
    let mut groups = state.map.groups_of(node).iter().filter_map(|id| state.map.group(*id));
    groups.any(|group| primary == group.primary().into())
}

/// Two nodes other than the accuser, from different domains. A stranger to the accused is slow to
/// testify, and is asked only if there would otherwise not be two domains.
fn witnesses(state: &State, accused: NodeId, accuser: Peer, turn: usize) -> Vec<NodeId> {
    let (map, groups) = (&state.map, state.map.groups_of(accused));
    let (before, after) = groups.split_at(turn % groups.len().max(1));
    let mut neighbours =
        after.iter().chain(before).filter_map(|id| map.group(*id)).flat_map(|it| it.nodes());
    let others = map.nodes.range(accused..).chain(map.nodes.range(..accused)).map(|(id, _)| *id);
    let mut chosen: Vec<(NodeId, Place)> = Vec::new();
    let mut add = |candidates: &mut dyn Iterator<Item = NodeId>, most, except| {
        while chosen.len() < most
            && let Some(node) = candidates.next()
        {
            let place = Place::of(state, node.into());
            let is_apart = place != except && chosen.iter().all(|(_, other)| *other != place);
            if node != accused && accuser != node.into() && is_witness(state, node) && is_apart {
                chosen.push((node, place));
            }
        }
        chosen.iter().filter(|(_, place)| *place == Place::of(state, accuser)).count()
    };
    let beside_accuser = add(&mut neighbours, 2, Place::Elsewhere);
    let needed = if matches!(accuser, Peer::Node(_)) { 1 + beside_accuser } else { 2 };
    add(&mut others.take(Accusation::MAX_IN_REPORT), needed, Place::of(state, accuser));
    chosen.into_iter().map(|(node, _)| node).collect()
}
