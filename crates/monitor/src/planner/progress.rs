//! The numbers in the nodes' heartbeats: space, copying and scrubbing.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{COPIES, NodeId, SEGMENT_SIZE, Time};
use ballast_wire::control::Heartbeat;
use rustc_hash::FxHashSet;

use super::World;
use super::groups::Groups;
use crate::admin::{GroupCounts, RepairProgress, ScrubProgress};
use crate::state::{self, State};

const SAMPLE_EVERY: Duration = Duration::from_millis(500);
/// The rate of repair is averaged over this many samples.
const SAMPLES: usize = 10;

#[derive(Default)]
pub struct Progress {
    /// Each node's latest, with the highest mark and count that its incarnation has shown.
    heartbeats: BTreeMap<NodeId, Heartbeat>,
    counts: GroupCounts,
    peering: u32,
    /// Of the bytes copied.
    samples: VecDeque<(Time, u64)>,
    copied_when_idle: Option<u64>,
}

impl Progress {
    pub fn hear(&mut self, node: NodeId, mut heartbeat: Heartbeat) {
        let known = self.heartbeats.entry(node).or_default();
        if known.incarnation == heartbeat.incarnation {
            heartbeat.mark = heartbeat.mark.max(known.mark);
            heartbeat.epoch = heartbeat.epoch.max(known.epoch);
            heartbeat.bytes_copied = heartbeat.bytes_copied.max(known.bytes_copied);
        }
        *known = heartbeat;
    }

    pub fn heartbeat(&self, state: &State, node: NodeId) -> Option<&Heartbeat> {
        self.heartbeats.get(&node).filter(|it| state.incarnation_of(node) == Some(it.incarnation))
    }

    /// The name of each live node that has no room to catch up, and in how many groups.
    pub fn roomless<'a>(&'a self, state: &'a State) -> impl Iterator<Item = (&'a str, u32)> {
        let live = state.nodes.iter().filter(|(id, _)| state.map.is_alive(**id));
        live.filter_map(|(id, node)| {
            let groups = self.heartbeat(state, *id)?.roomless_groups;
            (groups > 0).then_some((node.name.as_str(), groups))
        })
    }

    /// The latest known, whether or not it has been saved.
    pub fn of(&self, state: &State, node: NodeId) -> state::Progress {
        let saved = state.nodes.get(&node).map(|node| node.progress).unwrap_or_default();
        self.heartbeat(state, node).map_or(saved, |heartbeat| saved.then(heartbeat.into()))
    }

    pub fn sample(&mut self, world: &World, groups: &Groups) {
        if self.samples.back().is_some_and(|(at, _)| world.now - *at < SAMPLE_EVERY) {
            return;
        }
        let map = &world.state.map;
        self.heartbeats.retain(|node, _| map.nodes.contains_key(node));
        let alive: FxHashSet<NodeId> =
            map.nodes.keys().copied().filter(|it| map.is_alive(*it)).collect();
        let copied = self.bytes_copied(world.state);
        self.counts = groups.count(world.state, &alive);
        self.peering = groups.count_peering(world.state, &alive);
        if self.counts.moving == 0 || self.copied_when_idle.is_none() {
            self.copied_when_idle = Some(copied);
        }
        if self.samples.len() == SAMPLES {
            self.samples.pop_front();
        }
        self.samples.push_back((world.now, copied));
    }

    /// When the last sample was taken, and how many groups were peering.
    pub fn peering(&self) -> (Time, u32) {
        (self.samples.back().map_or(Time(0), |(at, _)| *at), self.peering)
    }

    /// As of the last sample.
    pub fn counts(&self) -> GroupCounts {
        self.counts
    }

    pub fn bytes_copied(&self, state: &State) -> u64 {
        let present = state.nodes.keys().map(|node| self.of(state, *node).bytes_copied);
        present.fold(state.bytes_copied_before, u64::saturating_add)
    }

    /// Nodes know what is left only of the catch-ups that they have begun, so the groups that are
    /// still to be copied are also reckoned at their average size, and the larger figure stands.
    pub fn repair(&self, world: &World, groups: &Groups) -> RepairProgress {
        let state = world.state;
        let copies: usize =
            state.map.all_groups().map(|(id, it)| groups.copiers(state, id, it)).sum();
        if copies == 0 {
            return RepairProgress::default();
        }
        let live = || state.nodes.keys().filter(|node| state.map.is_alive(**node));
        let begun =
            live().filter_map(|node| self.heartbeat(state, *node)).map(|it| it.bytes_to_copy);
        let segments: u64 =
            state.nodes.keys().map(|it| u64::from(self.of(state, *it).used_segments)).sum();
        let average = segments * SEGMENT_SIZE / (state.map.groups.len() * COPIES) as u64;
        let bytes_left = begun.fold(0, u64::saturating_add).max(average * copies as u64);
        let copied = self.bytes_copied(state);
        let (since, then) = self.samples.front().copied().unwrap_or((world.now, copied));
        let millis = (world.now - since).max(SAMPLE_EVERY).as_millis().clamped::<u64>();
        let bytes_per_second = copied.saturating_sub(then).saturating_mul(1000) / millis;
        RepairProgress {
            bytes_done: copied.saturating_sub(self.copied_when_idle.unwrap_or(copied)),
            bytes_left,
            bytes_per_second,
            seconds_left: bytes_left.checked_div(bytes_per_second),
        }
    }

    pub fn scrub(&self, state: &State) -> ScrubProgress {
        let mut total =
            ScrubProgress { round: state.map.settings.scrub_round, ..Default::default() };
        for &node in state.nodes.keys().filter(|_| total.round > 0) {
            let heard = self.heartbeat(state, node).map(|heartbeat| heartbeat.scrub);
            let mut known = heard.into_iter().chain([self.of(state, node).scrubbed]);
            let scrub = known.find(|scrub| scrub.round == total.round).unwrap_or_default();
            if state.map.is_alive(node) && !state.map.is_lagging(node) && !scrub.is_held_up {
                total.nodes_left += u32::from(!scrub.finished);
            } else if !scrub.finished {
                let is_home = state.map.groups.iter().any(|group| group.home.contains(&node));
                total.nodes_skipped += u32::from(is_home);
            }
            total.checked = total.checked.saturating_add(scrub.checked);
            total.corrupt = total.corrupt.saturating_add(scrub.corrupt);
            total.repaired = total.repaired.saturating_add(scrub.repaired);
        }
        total
    }
}
