//! Driving snapshots, deletions and flattenings to their ends.
//!
//! What is owed is all in the state, so a new leader takes the work up where the last left it. This
//! only notices when the next step has become safe, and finds gateways for the flattenings.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{Epoch, GatewayId, GroupId, Incarnation, NodeId, Peer, PoolId, Time, VolumeId};
use ballast_wire::control::{FlattenObstacle, FlattenProgress, ToGateway};

use crate::admin::Key;
use crate::leader::World;
use crate::leader::access::gateways::Gateways;
use crate::leader::fleet::groups::Groups;
use crate::leader::fleet::marks::Marks;
use crate::state::{Command, GatewayCommand, LayerCommand, MAX_PLANS, PoolCommand, State, Volume};

/// How long writes stay paused for a holder that does not answer.
const MAX_PAUSE: Duration = Duration::from_secs(2);
/// How long any other snapshot is waited for: enough to end a dead holder, and less than a client waits.
pub const MAX_SNAPSHOT_WAIT: Duration = Duration::from_millis(6500);
/// How long the nodes get to hear of a holder's end, even if that has used up the wait.
const SPREADS_WITHIN: Duration = Duration::from_secs(1);
/// How long a flattening stays with a silent gateway, before it is handed to another.
const MAX_SILENCE: Duration = Duration::from_secs(15);
/// How often flattenings are handed out, and a round of reclaiming that is not over is added to.
const REVIEW_EVERY: Duration = Duration::from_millis(500);

type Life = (GatewayId, Incarnation);

#[derive(Default)]
pub struct Layers {
    /// The latest map that each node is known to have.
    epochs: BTreeMap<NodeId, Epoch>,
    spreading: BTreeMap<PoolId, Spreading>,
    /// When each pending snapshot last waited for a holder, if that was lately.
    last_held_up: BTreeMap<VolumeId, Time>,
    /// An order waits for a map to spread.
    pub wants_spread: bool,
    /// The orders whose snapshots are being taken, and have had all their time since they came.
    pub overdue: BTreeSet<Key>,
    /// For each unsettled volume: its highest layer, and since when it has waited with that.
    waiting: BTreeMap<VolumeId, (u32, Time)>,
    /// The round of reclaiming, when it was first seen, and the groups that have been through it.
    round: (Epoch, Time, BTreeSet<GroupId>),
    /// Those of them that have had to leave something, and in which volumes.
    left: BTreeMap<GroupId, Vec<VolumeId>>,
    /// The last word on each flattening.
    flattenings: BTreeMap<VolumeId, (Life, FlattenProgress)>,
    /// Those that have been handed to a gateway since then.
    offered: BTreeSet<VolumeId>,
    next_review: Time,
}

/// A map that every acting member is to have.
struct Spreading {
    epoch: Epoch,
    group_bits: u8,
    /// Those that are not yet known to.
    groups: Vec<GroupId>,
}

impl Layers {
    pub fn hear_epoch(&mut self, node: NodeId, epoch: Epoch) {
        self.epochs.insert(node, epoch);
    }

    /// Whether some node has had the map of this epoch, or no data is stored at all.
    pub fn is_known(&self, state: &State, epoch: Epoch) -> bool {
        state.map.groups.is_empty() || self.epochs.values().any(|known| *known >= epoch)
    }

    pub fn hear_reclaimed(
        &mut self,
        state: &State,
        from: NodeId,
        round: Epoch,
        groups: Vec<(GroupId, Vec<VolumeId>)>,
    ) {
        if round == self.round.0 {
            let is_own = |id: &GroupId| state.map.group(*id).is_some_and(|it| it.primary() == from);
            for (id, left) in groups.into_iter().filter(|(id, _)| is_own(id)) {
                self.round.2.insert(id);
                self.left.remove(&id);
                self.left.extend((!left.is_empty()).then_some((id, left)));
            }
        }
    }

    pub fn hear_progress(&mut self, state: &State, gateway: GatewayId, progress: FlattenProgress) {
        let FlattenProgress { incarnation, export, .. } = progress;
        if state.may_flatten(gateway, incarnation, export) {
            self.flattenings.insert(export, ((gateway, incarnation), progress));
        }
    }

    /// What holds up the flattening through each export, by the last word from its gateway.
    pub fn obstacles(&self) -> BTreeMap<VolumeId, FlattenObstacle> {
        self.flattenings.iter().filter_map(|(id, (_, it))| Some((*id, it.obstacle?))).collect()
    }

    pub fn decide(
        &mut self,
        world: &mut World,
        gateways: &mut Gateways,
        (groups, marks): (&Groups, &Marks),
        has_ticked: bool,
        commands: &mut Vec<Command>,
    ) {
        let state = world.state;
        if has_ticked {
            self.spread(state, groups, commands);
            commands.extend(self.reclaim(world).map(Command::Layers));
            self.flatten(world, gateways, marks, commands);
        }
        self.waiting.retain(|volume, _| state.forest.unsettled.contains(volume));
        for &volume in &state.forest.unsettled {
            self.settle(world, gateways, volume, commands);
        }
        self.overdue.clear();
    }

    /// A group refuses an ended gateway once each member has the map that ended it, and has left
    /// every earlier interval: until then a primary that was dropped unawares can still add to its log.
    /// That stays so, and therefore the groups need not all be seen so at one moment.
    fn spread(&mut self, state: &State, groups: &Groups, commands: &mut Vec<Command>) {
        let forest = &state.forest;
        let is_wanted = std::mem::take(&mut self.wants_spread) || !forest.trees.is_empty();
        if !is_wanted || forest.last_fence <= forest.spread {
            return;
        }
        if !state.has_pools() {
            let epoch = self.spread_in(state, groups, PoolId::DEFAULT);
            return commands.extend(epoch.map(|it| Command::Layers(LayerCommand::Spread(it))));
        }
        // A pool that is down holds up only its own volumes.
        let pools = || state.map.groups.pools().map(|(pool, _)| pool);
        for pool in pools().filter(|pool| state.spread_in(*pool) < forest.last_fence) {
            let epoch = self.spread_in(state, groups, pool);
            commands.extend(epoch.map(|it| Command::Pool(PoolCommand::Spread(pool, it))));
        }
        let least = pools().map(|pool| state.spread_in(pool)).min();
        let least = least.filter(|least| *least > forest.spread);
        commands.extend(least.map(|it| Command::Layers(LayerCommand::Spread(it))));
    }

    fn spread_in(&mut self, state: &State, groups: &Groups, pool: PoolId) -> Option<Epoch> {
        let (map, group_bits) = (&state.map, state.map.group_bits(pool));
        let is_over =
            |it: &Spreading| it.epoch <= state.spread_in(pool) || it.group_bits != group_bits;
        self.spreading.retain(|of, it| *of != pool || !is_over(it));
        let Spreading { epoch, groups: waiting, .. } =
            self.spreading.entry(pool).or_insert_with(|| {
                let groups = map.groups_in(pool).map(|(id, _)| id).collect();
                Spreading { epoch: state.forest.last_fence, group_bits, groups }
            });
        waiting.retain(|&id| {
            let group = &map.groups[id.0 as usize];
            let entered = groups.reports.active_in(id, group);
            let known = |node| self.epochs.get(&node).copied().unwrap_or_default().max(entered);
            let acting = group.acting.iter().copied();
            // Leaves may begin intervals faster than heartbeats come, but only these ever lead in them.
            let mut lineup = acting.clone().chain(group.out());
            acting.clone().any(|node| known(node) < group.interval.max(*epoch))
                && lineup.any(|node| known(node) < group.planned_interval().max(*epoch))
        });
        waiting.is_empty().then_some(*epoch)
    }

    fn settle(
        &mut self,
        world: &mut World,
        gateways: &mut Gateways,
        volume: VolumeId,
        commands: &mut Vec<Command>,
    ) {
        let (now, state) = (world.now, world.state);
        if state.can_settle(volume) {
            return commands.push(Command::Layers(LayerCommand::Settle(volume)));
        }
        let layer = state.forest.trees[&volume].last_layer;
        let waiting = self.waiting.entry(volume).or_insert((layer, now));
        if waiting.0 != layer {
            *waiting = (layer, now);
        }
        let (waited, pending) = (now - waiting.1, state.pending_of(volume));
        let (exports, holders): (Vec<_>, Vec<_>) = state.unheeding(volume).into_iter().unzip();
        exports.into_iter().for_each(|export| gateways.announce(world, export));
        // To end a holder drops all its guests, which is too much to pay for space.
        let Some(pending) = pending else { return };
        if !state.is_for_backup(pending.key) {
            gateways.contend(now, &holders, now, commands);
        }
        let is_held = |volume: &Volume| state.users_of(volume).next().is_some();
        let holds_writes = pending.is_paused && state.catalogue.get(volume).is_some_and(is_held);
        let limit = if holds_writes { MAX_PAUSE } else { MAX_SNAPSHOT_WAIT };
        if !holders.is_empty() {
            self.last_held_up.insert(volume, now);
        }
        self.last_held_up.retain(|_, at| now - *at < SPREADS_WITHIN);
        let is_spreading = holders.is_empty() && self.last_held_up.contains_key(&volume);
        if waited >= limit && !is_spreading || self.overdue.contains(&pending.key) {
            let all = state.with_companions(volume);
            let reason = match all.into_iter().flat_map(|id| state.unheeding(id)).next() {
                Some((_, (gateway, _))) => {
                    let name = state.name_of(Peer::Gateway(gateway));
                    format!("{name} did not answer, or could not finish the writes under way")
                }
                None if is_spreading => {
                    "one of its gateways was too slow to answer. Try again".into()
                }
                None => UNSPREAD.into(),
            };
            let give_up = LayerCommand::GiveUp { volume, key: pending.key, reason };
            commands.push(Command::Layers(give_up));
        }
    }

    fn reclaim(&mut self, world: &World) -> Option<LayerCommand> {
        let (map, has_more) = (&world.state.map, !world.state.forest.plans.is_empty());
        if self.round.0 != map.reclaim.round {
            self.round = (map.reclaim.round, world.now, BTreeSet::new());
            self.left.clear();
        }
        let (round, since, finished) = &self.round;
        let plans = map.reclaim.plans.len();
        let is_through = |(pool, groups): &(PoolId, &[_])| {
            finished.len() >= groups.len()
                && pool.groups().take(groups.len()).all(|id| finished.contains(&id))
        };
        let through = map.groups.pools().filter(|it| plans > 0 && is_through(it));
        let through = BTreeSet::from_iter(through.map(|(pool, _)| pool));
        if !through.is_empty() {
            // A pool that is down keeps its own plans for the next round.
            let behind = map.reclaim.plans.keys().filter(|it| !through.contains(&it.pool()));
            let left: BTreeSet<_> = self.left.values().flatten().chain(behind).copied().collect();
            // A pool with nothing to do is through at once, and must not end another's round.
            let is_crowded = plans == MAX_PLANS
                && world.now - *since >= REVIEW_EVERY
                && world.state.forest.plans.keys().any(|it| through.contains(&it.pool()));
            if is_crowded || map.reclaim.plans.keys().any(|volume| !left.contains(volume)) {
                return Some(LayerCommand::Reclaim { finished: Some((*round, left)) });
            }
        }
        let has_room = plans == 0 || plans < MAX_PLANS && world.now - *since >= REVIEW_EVERY;
        (has_more && has_room).then_some(LayerCommand::Reclaim { finished: None })
    }

    fn flatten(
        &mut self,
        world: &mut World,
        gateways: &Gateways,
        marks: &Marks,
        commands: &mut Vec<Command>,
    ) {
        let (now, state) = (world.now, world.state);
        let flattening = &state.forest.flattening;
        self.flattenings.retain(|export, ((gateway, _), _)| {
            flattening.contains_key(export) && is_granted(state, *export, *gateway)
        });
        for (&volume, &(life, FlattenProgress { done, .. })) in &self.flattenings {
            let export = state.catalogue.get(volume).expect("a flattening is an export");
            let is_up = |node| marks.is_fresh(world, node);
            let must_wait =
                || export.owner.is_some_and(|clone| state.may_have_lost_writes(clone, is_up));
            let is_news = done > flattening[&volume] && state.is_current(life.0, life.1);
            if is_news && (done < export.size || !must_wait()) {
                let flattened = GatewayCommand::Flattened { volume, done };
                commands.push(Command::Gateway(life.0, life.1, flattened));
            }
        }
        if now >= self.next_review {
            self.next_review = now + REVIEW_EVERY;
            self.offered.clear();
        }
        for (&id, &done) in flattening.iter().filter(|(id, _)| self.offered.insert(**id)) {
            let export = state.catalogue.get(id).expect("a flattening is an export");
            if let Some(gateway) = choose_flattener(world, gateways, id, export) {
                let (name, gives_up_lost) =
                    (export.name.clone(), state.forest.giving_up_lost.contains(&id));
                world.tell_gateway(gateway, ToGateway::Flatten { name, done, gives_up_lost });
            }
        }
    }
}

/// Why an order that waited for a map to spread has failed.
pub const UNSPREAD: &str = "the volume was taken from a gateway, and a node of a group that is \
    stalled has yet to hear of that; see `ballast status`";

/// Why an import may not end.
pub const MAY_HAVE_HOLES: &str = "some group has no current copy on a live node, or has yet to \
    prove one, so the import may have holes; see `ballast status`";

fn is_granted(state: &State, export: VolumeId, gateway: GatewayId) -> bool {
    state.catalogue.get(export).is_some_and(|it| it.is_granted_to(&state.gateways[&gateway].name))
}

/// Whoever is doing it, unless that one has long been silent or lost its grant, or else any that may open the clone.
fn choose_flattener(
    world: &World,
    gateways: &Gateways,
    id: VolumeId,
    export: &Volume,
) -> Option<GatewayId> {
    let state = world.state;
    let silence = |gateway| gateways.silence(world.now, (gateway, state.map.gateways[&gateway]));
    let mut holders = state.users_of(export).filter(|it| is_granted(state, id, *it));
    if let Some(holder) = holders.find(|it| silence(*it) < MAX_SILENCE) {
        return Some(holder);
    }
    let fit = state.map.gateways.iter().filter(|&(&gateway, &incarnation)| {
        gateways.is_up(world.now, (gateway, incarnation)) && is_granted(state, id, gateway)
    });
    let fit: Vec<_> = fit.map(|(gateway, _)| *gateway).collect();
    fit.get(id.0.wrapped::<usize>().checked_rem(fit.len())?).copied()
}
