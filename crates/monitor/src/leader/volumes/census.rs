//! Diffs and usage, which only the nodes know. Each group's primary is asked, and the answers added.
//!
//! A primary looks only at the chunks that the layers in question have, and says where the next of
//! them lies. So a diff costs what changed, however large the volume is.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ballast_map::{
    CHUNK_SIZE, ChunkKey, Epoch, GatewayId, GroupId, LayerSet, NodeId, Peer, Time, VolumeId,
};
use ballast_wire::control::{AttachError, ToGateway, ToNode};
use ballast_wire::layers::{CHANGE_GRAIN, Census, CensusAnswer, CensusTopic, GroupCount};

use crate::admin::{
    Diff, Error, Extent, Key, NO_SNAPSHOT, Query, Reply, Usage, VolumeUsage, split_number,
};
use crate::leader::World;
use crate::state::State;

const ASK_AGAIN: Duration = Duration::from_millis(300);
/// Less than a client waits.
const PATIENCE: Duration = Duration::from_secs(6);
/// How many chunks one page of a diff covers, unless some group runs out of time: 256 GiB.
const PAGE_CHUNKS: u32 = 1 << 16;
/// A page ends early once it has this many extents.
const MAX_EXTENTS: usize = 1 << 16;
/// Further queries wait their turn.
const MAX_UNDER_WAY: usize = 8;
/// Gateways repeat their questions, and never have all the places.
const MAX_FOR_GATEWAYS: usize = MAX_UNDER_WAY / 2;

pub struct Censuses {
    last_token: u64,
    /// By the key of the query: one for its volume, and one for each ancestor that it concerns.
    under_way: BTreeMap<Key, Vec<UnderWay>>,
    /// By gateway and token, each with a key of its own.
    for_gateways: BTreeMap<(GatewayId, u64), (Key, Query)>,
}

struct UnderWay {
    /// Its epoch and groups are filled in each time that it is sent.
    question: Census,
    group_bits: u8,
    /// The groups that have answered, and those that have yet to.
    answers: BTreeMap<GroupId, Option<GroupCount>>,
    began: Time,
    due: Time,
}

pub fn too_many() -> Error {
    let why =
        "too many questions are waiting for nodes or gateways; see `ballast status`, and ask again";
    Error::Refused(why.into())
}

impl Censuses {
    pub fn new(term: u64) -> Self {
        Self { last_token: term << 40, under_way: BTreeMap::new(), for_gateways: BTreeMap::new() }
    }

    /// Takes a gateway's question about a snapshot that it may open.
    pub fn accept(
        &mut self,
        world: &mut World,
        (gateway, token): (GatewayId, u64),
        name: &str,
        old: String,
        from: u64,
    ) {
        let asker = world.state.name_of(Peer::Gateway(gateway));
        let export =
            world.state.catalogue.find_export(name).filter(|it| it.1.is_granted_to(&asker));
        let Some((volume, new)) = export.and(name.split_once('@')) else {
            let result = Err(AttachError::Unknown);
            return world.tell_gateway(gateway, ToGateway::Diffed { token, result });
        };
        if self.for_gateways.len() < MAX_FOR_GATEWAYS {
            self.last_token += 1;
            let query = Query::Diff { volume: volume.into(), old, new: new.into(), from };
            self.for_gateways
                .entry((gateway, token))
                .or_insert((Key(self.last_token.into()), query));
        }
    }

    fn serve_gateways(&mut self, world: &mut World) {
        for ((gateway, token), (key, query)) in std::mem::take(&mut self.for_gateways) {
            let result = match self.pursue(world, key, &query) {
                Ok(Some(Reply::Diff(Diff { extents, next }))) => {
                    Ok((extents.iter().map(|it| it.offset..it.offset + it.length).collect(), next))
                }
                Ok(_) => {
                    self.for_gateways.insert((gateway, token), (key, query));
                    continue;
                }
                Err(Error::Refused(_)) => Err(AttachError::NoQuorum),
                Err(_) => Err(AttachError::Unknown),
            };
            world.tell_gateway(gateway, ToGateway::Diffed { token, result });
        }
    }

    /// As [`Censuses::pursue`], for a query that came at `since`. One that gets no turn soon is refused,
    /// since its asker would have given up before the answer.
    pub fn answer_operator(
        &mut self,
        world: &World,
        key: Key,
        query: &Query,
        since: Time,
    ) -> Option<Result<Reply, Error>> {
        let answer = self.pursue(world, key, query).transpose();
        let is_overdue = world.now - since >= PATIENCE / 2 && !self.under_way.contains_key(&key);
        answer.or_else(|| is_overdue.then(|| Err(too_many())))
    }

    /// Nothing until every group has answered. The names are looked up anew each time, so an answer
    /// is given only if the snapshots have outlived the asking. If a flattening ends meanwhile, blocks
    /// have moved between the levels, and all are asked again.
    pub fn pursue(
        &mut self,
        world: &World,
        key: Key,
        query: &Query,
    ) -> Result<Option<Reply>, Error> {
        let (state, earlier) = (world.state, self.under_way.remove(&key));
        let questions = questions_of(state, query)?;
        let is_same = |levels: &Vec<UnderWay>| {
            let asked = levels.iter().map(|it| (&it.question.volume, &it.question.topic));
            asked.eq(questions.iter().map(|(volume, topic)| (volume, topic)))
                && levels
                    .iter()
                    .all(|it| it.group_bits == state.map.group_bits(it.question.volume.pool()))
        };
        let levels = match earlier.filter(is_same) {
            Some(levels) => levels,
            None if self.under_way.len() >= MAX_UNDER_WAY => return Ok(None),
            None => questions.into_iter().map(|(id, topic)| self.begin(world, id, topic)).collect(),
        };
        let answers = levels.iter().flat_map(|level| &level.answers);
        let silent = answers.filter(|(_, answer)| answer.is_none()).map(|(group, _)| group);
        let silent = silent.collect::<BTreeSet<_>>().len();
        if silent == 0 {
            return conclude(state, query, levels).map(Some);
        }
        if world.now - levels[0].began >= PATIENCE {
            let why = format!("{silent} groups of the volume did not answer; see `ballast status`");
            return Err(Error::Refused(why));
        }
        self.under_way.insert(key, levels);
        Ok(None)
    }

    fn begin(&mut self, world: &World, volume: VolumeId, topic: CensusTopic) -> UnderWay {
        let map = &world.state.map;
        let answers = match topic {
            _ if !map.is_founded(volume.pool()) => BTreeMap::new(),
            CensusTopic::Changes { first, last, .. } if last - first + 1 < PAGE_CHUNKS => {
                (first..=last).map(|it| (map.group_of(ChunkKey::new(volume, it)), None)).collect()
            }
            _ => map.groups_in(volume.pool()).map(|(id, _)| (id, None)).collect(),
        };
        self.last_token += 1;
        let (token, groups) = (self.last_token, Vec::new());
        let question = Census { token, epoch: Epoch(0), volume, topic, groups };
        let (began, due) = (world.now, world.now);
        UnderWay { question, group_bits: map.group_bits(volume.pool()), answers, began, due }
    }

    /// Asks the primaries of the groups that have not answered.
    pub fn advance(&mut self, world: &mut World) {
        self.serve_gateways(world);
        let (now, map) = (world.now, &world.state.map);
        self.under_way.retain(|_, levels| now - levels[0].began < 2 * PATIENCE);
        for census in self.under_way.values_mut().flatten().filter(|census| now >= census.due) {
            census.due = now + ASK_AGAIN;
            let mut by_node = BTreeMap::<NodeId, Vec<GroupId>>::new();
            for (&id, _) in census.answers.iter().filter(|(_, answer)| answer.is_none()) {
                by_node.entry(map.groups[id.0 as usize].primary()).or_default().push(id);
            }
            for (node, groups) in by_node {
                let question = Census { epoch: map.epoch, groups, ..census.question.clone() };
                world.tell_node(node, ToNode::Census(question));
            }
        }
    }

    /// Returns whether a query was waiting for this.
    pub fn hear(&mut self, world: &World, from: NodeId, answer: CensusAnswer) -> bool {
        let mut all = self.under_way.values_mut().flatten();
        let asked =
            all.find(|it| (it.question.token, it.group_bits) == (answer.token, answer.group_bits));
        let Some(census) = asked else { return false };
        for count in answer.groups {
            let id = count.group;
            if world.state.map.group(id).is_some_and(|group| group.acting.contains(&from)) {
                census.answers.entry(id).and_modify(|answer| *answer = Some(count));
            }
        }
        true
    }
}

fn questions_of(state: &State, query: &Query) -> Result<Vec<(VolumeId, CensusTopic)>, Error> {
    match query {
        Query::Diff { volume, old, new, from } => {
            let (id, _, new) = state.find_snapshot(volume, new)?;
            let layers = match old.as_str() {
                NO_SNAPSHOT => new.layers.clone(),
                old => {
                    let (name, number) = split_number(old);
                    let (_, id, snapshot) = state.find_snapshot(volume, name)?;
                    if number.is_some_and(|number| number != id.0) {
                        return Err(Error::NotFound(format!(
                            "{old}: that name has since passed to another"
                        )));
                    }
                    snapshot.layers.differing(&new.layers)
                }
            };
            if *from >= new.size || !from.is_multiple_of(CHUNK_SIZE) {
                return Err(Error::Invalid("a page begins at zero, or where the last said".into()));
            }
            let (first, end) = (ChunkKey::at(id, *from), ChunkKey::at(id, new.size - 1));
            let (first, last) = (first.index, end.index.min(first.index + PAGE_CHUNKS - 1));
            // Two snapshots of a clone have the same ancestors.
            let ancestors = state.forest.ancestors(id).filter(|_| old == NO_SNAPSHOT);
            let beneath = ancestors.map(|it| {
                (it.volume, state.forest.trees[&it.volume].snapshots[&it.snapshot].layers.clone())
            });
            let levels = [(id, layers)].into_iter().chain(beneath);
            Ok(levels
                .map(|(id, layers)| (id, CensusTopic::Changes { layers, first, last }))
                .collect())
        }
        Query::Usage { volume } => {
            let (id, _) = state.catalogue.find(volume)?;
            let levels = [id].into_iter().chain(state.forest.ancestors(id).map(|it| it.volume));
            Ok(levels.map(|id| (id, CensusTopic::Usage)).collect())
        }
        _ => unreachable!("no other query needs a census"),
    }
}

fn conclude(state: &State, query: &Query, levels: Vec<UnderWay>) -> Result<Reply, Error> {
    let counts = || levels.iter().flat_map(|level| level.answers.values().flatten());
    let stopped_at = counts().filter_map(|it| it.stopped_at).min();
    let mut found: Vec<_> = counts().flat_map(|it| &it.found).copied().collect();
    let question = &levels[0].question;
    Ok(match (query, &question.topic) {
        (Query::Diff { volume, new, .. }, &CensusTopic::Changes { first, last, .. }) => {
            // Every group looks at one chunk at least, so each page gets further than the last.
            let stopped_at = stopped_at.map(|index| index.max(first + 1));
            let last = stopped_at.map_or(last, |index| last.min(index - 1));
            let later = found.iter().map(|(index, _)| *index).filter(|index| *index > last);
            let next = later.chain(stopped_at).min();
            found.retain(|(index, _)| (first..=last).contains(index));
            found.sort_unstable();
            let merge =
                |same: &[(u32, u64)]| (same[0].0, same.iter().fold(0, |all, it| all | it.1));
            let found: Vec<_> = found.chunk_by(|a, b| a.0 == b.0).map(merge).collect();
            Reply::Diff(diff(&found, next, state.find_snapshot(volume, new)?.2.size))
        }
        _ => Reply::Usage(usage(state, &levels)),
    })
}

/// Joins the changed grains of `chunks`, into extents. The `next` that has changed is on a later page.
fn diff(chunks: &[(u32, u64)], next: Option<u32>, size: u64) -> Diff {
    let mut extents = Vec::<Extent>::new();
    for &(index, grains) in chunks {
        let start = u64::from(index) * CHUNK_SIZE;
        if extents.len() >= MAX_EXTENTS {
            return Diff { extents, next: Some(start) };
        }
        let changed = (0..u64::from(u64::BITS)).filter(|grain| grains >> grain & 1 == 1);
        for offset in changed.map(|grain| start + grain * CHANGE_GRAIN).filter(|it| *it < size) {
            let length = CHANGE_GRAIN.min(size - offset);
            match extents.last_mut() {
                Some(last) if last.offset + last.length == offset => last.length += length,
                _ => extents.push(Extent { offset, length }),
            }
        }
    }
    Diff {
        extents,
        next: next.map(|index| u64::from(index) * CHUNK_SIZE).filter(|next| *next < size),
    }
}

fn usage(state: &State, levels: &[UnderWay]) -> VolumeUsage {
    let found = |level: usize| levels[level].answers.values().flatten().flat_map(|it| &it.found);
    let id = levels[0].question.volume;
    let beneath = state.forest.ancestors(id).zip(1..).flat_map(|(parent, level)| {
        let view = &state.forest.trees[&parent.volume].snapshots[&parent.snapshot].layers;
        found(level).filter(|(layer, _)| view.contains(*layer))
    });
    let inherited = beneath.fold(0u64, |sum, (_, bytes)| sum.saturating_add(*bytes));
    let (volume, tree) =
        (state.catalogue.get(id).expect("just found"), state.forest.trees.get(&id));
    let head = tree.and_then(|tree| tree.head.clone()).unwrap_or(LayerSet::up_to(0));
    let frozen = || tree.into_iter().flat_map(|it| it.snapshots.values()).map(|it| &it.layers);
    // For each layer: its bytes, and how many views read it.
    let mut layers = BTreeMap::<u32, (u64, usize)>::new();
    for &(layer, bytes) in found(0) {
        let readers = || frozen().chain([&head]).filter(|view| view.contains(layer)).count();
        let (total, _) = layers.entry(layer).or_insert_with(|| (0, readers()));
        *total = total.saturating_add(bytes);
    }
    let bytes_where = |is_wanted: &dyn Fn(u32, usize) -> bool| {
        let wanted = layers.iter().filter(|(layer, (_, readers))| is_wanted(**layer, *readers));
        wanted.fold(0u64, |sum, (_, (bytes, _))| sum.saturating_add(*bytes))
    };
    let of = |name: &str, size, view: &LayerSet| Usage {
        name: name.to_owned(),
        size,
        own: bytes_where(&|layer, readers| view.contains(layer) && readers == 1),
        shared: bytes_where(&|layer, readers| view.contains(layer) && readers > 1)
            .saturating_add(inherited),
    };
    VolumeUsage {
        total: bytes_where(&|_, _| true),
        volume: of(&volume.name, volume.size, &head),
        snapshots: state
            .snapshots_of(id)
            .map(|(_, name, it)| of(name, it.size, &it.layers))
            .collect(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn grains_join_across_chunks_and_stop_at_the_end_of_the_volume() {
        let Diff { extents, next } =
            diff(&[(0, 1 | 1 << 63), (1, 0b11)], Some(2), CHUNK_SIZE + 512);
        let across = Extent { offset: CHUNK_SIZE - CHANGE_GRAIN, length: CHANGE_GRAIN + 512 };
        assert_eq!(extents, [Extent { offset: 0, length: CHANGE_GRAIN }, across]);
        assert_eq!(next, None);
    }
}
