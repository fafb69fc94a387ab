//! Keeps the node's groups in step with the map.

use ballast_map::{Change, Delta, GroupId, NodeState};
use ballast_wire::MapNews;
use ballast_wire::old_disks::Reach;

use crate::Node;

impl Node {
    pub(crate) fn begin_serving(&mut self) {
        let store = &self.cx.store;
        self.are_reaches_outdated = true;
        self.cx.reaches.extend(store.groups().filter_map(|group| {
            let position =
                store.log(group).map(|log| log.commit.max(log.reach.unwrap_or_default()))?;
            Some(Reach { group, group_bits: store.group_bits(), position })
        }));
        self.cx.writers.begin_waiting(self.cx.now);
        self.follow_map(&MapNews::Everything);
        let deposited = std::mem::take(&mut self.cx.writers.deposited);
        self.heed_proofs(&deposited);
    }

    pub(crate) fn follow_map(&mut self, news: &MapNews) {
        if self.session.is_ended(&self.cx) {
            self.groups.clear(&mut self.cx);
        }
        if !self.session.is_serving() {
            return;
        }
        self.cx.store.use_format(self.cx.feed.map().settings.format);
        self.cx.store.keep_signature(self.cx.feed.signature());
        self.cx.store.keep_rewrites(&self.cx.feed.map().rewrites);
        self.cx.absences.follow(self.cx.feed.map(), news);
        match news {
            MapNews::Everything => {
                self.cx.store.keep_all_deletions(self.cx.feed.map());
                self.review_everything();
            }
            MapNews::Delta(delta) => {
                crate::spread::pass_on(&mut self.cx, delta);
                self.cx.store.keep_deletions(&delta.deleted(), self.cx.feed.map());
                delta.changes.iter().for_each(|change| self.review(change));
                self.note_trouble(delta);
            }
        }
        self.groups.follow_scrub_round(&mut self.cx);
        self.cx.repairs.reorder();
        for early in self.held.take(self.cx.map().epoch) {
            self.route(early.from, early.message);
        }
    }

    /// Takes note of a lag or a failure among this node's peers.
    fn note_trouble(&mut self, delta: &Delta) {
        let cx = &mut self.cx;
        for change in &delta.changes {
            if let Change::Leave(node) | Change::Back(node) = change
                && self.groups.shared_with(cx.map(), *node).next().is_some()
            {
                cx.scheduler.note_lag(cx.now, matches!(change, Change::Leave(_)));
            }
        }
        let is_ours = |it: &Change| match it {
            Change::Group(_, group) => group.involves(cx.id),
            Change::Leave(node) => self.groups.shared_with(cx.map(), *node).next().is_some(),
            _ => false,
        };
        let is_failure =
            |it: &Change| matches!(it, Change::Node(_, Some(it)) if it.state != NodeState::Up);
        if delta.changes.iter().any(is_failure) && delta.changes.iter().any(is_ours) {
            // Beside the monitor's log, this shows how long the news took to get here.
            tracing::info!(epoch = %delta.epoch, "carrying on without a peer");
        }
    }

    fn review(&mut self, change: &Change) {
        match change {
            Change::Group(id, _) => self.review_group(*id),
            Change::Node(node, _)
            | Change::Leave(node)
            | Change::Back(node)
            | Change::Unsteady(node, _) => self.groups.review_node(&mut self.cx, *node),
            Change::DeleteVolume(_) => self.cx.upkeep.note_deleted(),
            Change::Gateway(..) => self.cx.upkeep.note_gateway(self.cx.now),
            _ => {}
        }
    }

    fn review_everything(&mut self) {
        let cx = &mut self.cx;
        let bits = cx.map().group_bits_on(cx.id);
        if bits > cx.store.group_bits() {
            let parents = cx.store.group_bits();
            cx.store.split(bits);
            self.groups.split(cx, parents);
        }
        cx.upkeep.note_deleted();
        cx.upkeep.note_gateway(cx.now);
        for id in cx.groups_of_pool() {
            self.review_group(id);
        }
    }

    fn review_group(&mut self, id: GroupId) {
        let cx = &mut self.cx;
        // Other catch-ups go on through the change, and would otherwise have a start on this one.
        if cx.layout(id).emergency && cx.layout(id).involves(cx.id) {
            cx.scheduler.expect_emergency(cx.now);
        }
        if let Some(group) = self.groups.stir(id) {
            group.follow_map(cx);
        } else if cx.layout(id).involves(cx.id) || cx.store.log(id).is_some() {
            self.groups.ensure(cx, id);
        }
    }
}
