//! No two monitors ever hold different maps for one epoch, and acting sets keep their shape.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, Hash, Hasher};

use ballast_map::{Epoch, Group, GroupId, Map, MonitorId, NodeState};
use rustc_hash::FxBuildHasher;

use super::{Ledger, copies, pairs, returns};
use crate::world::{Cluster, Spec, terse};

/// Called after each turn of a monitor.
pub(crate) fn monitor_map(cluster: &mut Cluster, id: MonitorId) {
    let epoch = cluster.monitor(id).expect("it is up").map().epoch;
    if cluster.ledger.seen.insert(id, epoch) == Some(epoch) {
        return;
    }
    let map = cluster.monitor(id).expect("it is up").map();
    let (own, newer) = (digest(map), (epoch > cluster.map().epoch).then(|| map.clone()));
    let agreed = *cluster.ledger.epochs.entry(epoch).or_insert(own);
    assert!(own == agreed, "monitor {id} has a map of its own for epoch {epoch}");
    if let Some(map) = newer {
        adopt(cluster, map);
    }
}

fn adopt(cluster: &mut Cluster, map: Map) {
    let old = std::mem::replace(&mut cluster.ledger.map, map);
    let Ledger { map, removed, .. } = &mut cluster.ledger;
    removed.extend(old.nodes.keys().filter(|id| !map.nodes.contains_key(id)));
    assert!(removed.iter().all(|id| !map.nodes.contains_key(id)), "a removed node has rejoined");
    let (now, map) = (cluster.now(), &cluster.ledger.map);
    let epoch = map.epoch;
    for (id, node) in map.nodes.iter().filter(|(id, node)| old.nodes.get(id) != Some(node)) {
        let (state, incarnation) = (node.state, node.incarnation);
        cluster
            .trace
            .note(now, format_args!("epoch {epoch}: node {id} is {state:?} as {incarnation}"));
    }
    for node in map.nodes.keys().filter(|node| map.leaves.touched(**node) > old.epoch) {
        let verb = if map.is_lagging(*node) { "lags" } else { "keeps up" };
        cluster.trace.note(now, format_args!("epoch {epoch}: node {node} {verb}"));
    }
    for (id, group) in map.all_groups().filter(|(id, group)| old.group(*id) != Some(group)) {
        let is_only_made_plain =
            |it: &Group| Group { lineup: it.lineup.clone(), ..group.clone() } == *it;
        if !old.group(id).is_some_and(is_only_made_plain) {
            cluster.trace.note(now, format_args!("epoch {epoch}: group {id} is {}", Shown(group)));
        }
        check_shape(id, group, old.group(id));
        check_domains(&cluster.spec, id, group);
        let before = old.group(id).into_iter().flat_map(|it| it.acting.iter().copied());
        let dropped = before.clone().filter(|node| !group.acting.contains(node));
        cluster.ledger.drops.extend(dropped.map(|node| (epoch, map.is_lagging(node))));
        cluster.ledger.acting_changes += u64::from(before.ne(group.acting.iter().copied()));
    }
    map.all_groups().for_each(|(id, group)| check_derivation(map, id, group));
    pairs::after_map(cluster, &old);
    copies::after_map(cluster, &old);
    returns::after_map(cluster, &old);
}

fn check_shape(id: GroupId, group: &Group, before: Option<&Group>) {
    let acting = &group.acting;
    let distinct = acting.iter().enumerate().all(|(at, node)| !acting[..at].contains(node));
    assert!(acting.len() >= 2 && distinct, "group {id} has the acting set {acting:?}");
    assert!(
        before.is_none_or(|it| it.interval < group.interval || it.acting == *acting),
        "group {id} changed its acting set within an interval"
    );
}

/// A fact reaches its groups through an index, and a plain group may lose any member at any moment.
fn check_derivation(map: &Map, id: GroupId, group: &Group) {
    if group.is_plain() && group.nodes().any(|node| map.leaves.touched(node) > Epoch(0)) {
        let mut derived = group.clone();
        derived.derive(&map.leaves);
        assert!(derived == *group, "the roles in group {id} do not follow from the leaves");
        let may_be_down = |node| map.has_format_10() && group.out() == Some(node);
        let is_well = |node| match map.state_of(node) {
            NodeState::Down => may_be_down(node),
            state => state == NodeState::Up,
        };
        assert!(group.nodes().all(is_well), "group {id} is not plain");
    }
}

/// Any two members may be left to acknowledge a write, so one fault must not be able to take both.
fn check_domains(spec: &Spec, id: GroupId, Group { acting, .. }: &Group) {
    let domains: BTreeSet<_> = acting.iter().map(|node| spec.domain_of(*node)).collect();
    assert!(domains.len() == acting.len(), "two members of group {id} share a failure domain");
}

fn digest(map: &Map) -> u64 {
    let mut hasher = FxBuildHasher.build_hasher();
    for group in &map.groups {
        (&group.home, &group.acting, group.interval).hash(&mut hasher);
        group.learners.iter().for_each(|it| (it.node, it.wanted).hash(&mut hasher));
    }
    map.nodes.iter().for_each(|(id, it)| (id, it.incarnation, it.state as u8).hash(&mut hasher));
    map.leaves.hash(&mut hasher);
    map.gateways.hash(&mut hasher);
    hasher.finish()
}

pub(super) struct Shown<'a>(pub &'a Group);

impl std::fmt::Display for Shown<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Group { home, acting, learners, interval, .. } = self.0;
        write!(f, "{} since {interval}, home {}", terse(acting), terse(home))?;
        learners.iter().try_for_each(|learner| {
            let role = if learner.wanted { "learner" } else { "on probation" };
            write!(f, ", {role} {}", learner.node)
        })
    }
}
