//! Keeps tenants from filling a group beyond what a home node that is not acting could catch up with.
//!
//! Such a node is not asked for room, and may be down. Its groups have many primaries, so the leading
//! monitor adds up their sizes and gives each primary a *quota* of new segments. A primary that has no
//! answer lets its groups grow to most of their even share of that node's disk, which needs nobody's
//! word. Only beyond that do first writes wait for the monitors. The map says how much of the disk is
//! to be shared, which is less than all if some primaries have taken much more than their part.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{Group, GroupId, Map, NodeId, Time};
use ballast_store::Store;
use ballast_wire::control::{QuotaWanted, unasked_share};

/// A quota that is older, or half spent, is asked for again, and used meanwhile.
const RENEW_AFTER: Duration = Duration::from_secs(1);
/// How long a question may go unanswered before the primary goes by its share, and asks again.
const PATIENCE: Duration = Duration::from_millis(20);
/// How much of its share a primary may spend before the first answer, so that only a flood waits for it.
const ADVANCE: u32 = 32;
/// By then other primaries' heartbeats have told of what was trimmed before the first refusal.
const SURELY_FULL: Duration = Duration::from_millis(300);
/// How long a refusal is passed on without asking again.
const REFUSAL_LASTS: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Quotas {
    all: BTreeMap<NodeId, Quota>,
    to_ask: BTreeSet<NodeId>,
}

#[derive(Default)]
struct Quota {
    left: u32,
    granted: u32,
    told: Time,
    /// When a write last needed it.
    used: Time,
    /// When the last question went, if no answer has come since.
    asked: Option<Time>,
    /// See [`QuotaWanted::spent`].
    spent: u64,
    /// When the first of an unbroken row of refusals came.
    full_since: Option<Time>,
}

impl Quota {
    /// It is half spent, and so is renewed at once.
    fn advance() -> Self {
        Self { left: ADVANCE, granted: 2 * ADVANCE, ..Self::default() }
    }
}

/// From best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Verdict {
    Room,
    Wait,
    Full,
}

impl Quotas {
    /// Whether `group`, which is at home on `node`, may grow. `share` is [`left_of_stored_share`].
    pub fn check(
        &mut self,
        now: Time,
        group: &Group,
        node: NodeId,
        share: impl FnOnce() -> u32,
    ) -> Verdict {
        let quota = self.all.entry(node).or_insert_with(Quota::advance);
        // While it lay unused, the node may have come back, filled up and left again.
        if now - quota.used.max(quota.told) >= RENEW_AFTER {
            (quota.left, quota.asked) = (quota.left.min(ADVANCE).min(share()), None);
        }
        quota.used = now;
        let is_full = quota.full_since.is_some_and(|since| quota.told - since >= SURELY_FULL);
        if is_full && now - quota.told < REFUSAL_LASTS {
            return Verdict::Full;
        }
        let mut is_due = quota.left <= quota.granted / 2 || now - quota.told >= RENEW_AFTER;
        // Most leaves are over long before the advance is spent, and each would draw a hundred questions.
        if is_due && group.out() == Some(node) {
            quota.left = quota.left.min(ADVANCE);
            is_due = quota.left <= ADVANCE / 2;
        }
        if is_due && quota.asked.is_none_or(|asked| now - asked >= PATIENCE) {
            self.to_ask.insert(node);
        }
        if quota.left == 0 { Verdict::Wait } else { Verdict::Room }
    }

    pub fn spend(&mut self, node: NodeId, segments: u32) {
        if let Some(quota) = self.all.get_mut(&node) {
            quota.left = quota.left.saturating_sub(segments);
            quota.spent += u64::from(segments);
        }
    }

    /// The node has caught up with a group, so a refusal from before may no longer hold.
    pub fn note_return(&mut self, node: NodeId) {
        self.all.entry(node).and_modify(|quota| quota.full_since = None);
    }

    pub fn has_questions(&self) -> bool {
        !self.to_ask.is_empty()
    }

    /// They go with the `sizes` of the groups that this node leads.
    pub fn take_questions(
        &mut self,
        now: Time,
        map: &Map,
        sizes: &[(GroupId, u32)],
    ) -> Vec<QuotaWanted> {
        let mut questions = Vec::new();
        for node in std::mem::take(&mut self.to_ask) {
            let Some(quota) = self.all.get_mut(&node) else { continue };
            let is_unanswered = quota.asked.replace(now).is_some();
            if is_unanswered && quota.full_since.is_none() {
                quota.left = quota.left.max(left_of_share(map, node, sizes));
                (quota.granted, quota.told) = (quota.left, now);
            }
            questions.push(QuotaWanted { node, spent: quota.spent });
        }
        questions
    }

    pub fn hear(&mut self, now: Time, question: QuotaWanted, segments: u32) {
        if let Some(quota) = self.all.get_mut(&question.node)
            && let Some(spent_since) = quota.spent.checked_sub(question.spent)
        {
            quota.left = segments.saturating_sub(spent_since.clamped());
            quota.full_since = (segments == 0).then(|| quota.full_since.unwrap_or(now));
            (quota.granted, quota.told, quota.asked) = (segments, now, None);
        }
    }
}

/// As [`left_of_share`], for a `primary` that has no first writes in flight to the groups of `node`.
pub(crate) fn left_of_stored_share(map: &Map, store: &Store, primary: NodeId, node: NodeId) -> u32 {
    let led =
        map.groups_of(primary).iter().filter(|id| map.groups[id.0 as usize].primary() == primary);
    let sizes: Vec<_> = led.map(|&id| (id, store.size_of(id))).collect();
    left_of_share(map, node, &sizes)
}

/// How much the groups with these `sizes` may grow, of those that are at home on `node`.
fn left_of_share(map: &Map, node: NodeId, sizes: &[(GroupId, u32)]) -> u32 {
    let shareable = map.nodes.get(&node).map_or(0, |info| info.shareable_segments);
    let all = map.groups_of(node).iter().filter_map(|id| map.group(*id));
    let all = all.filter(|group| group.home.contains(&node)).count();
    let ours =
        sizes.iter().filter(|(id, _)| map.group(*id).is_some_and(|it| it.home.contains(&node)));
    let share = unasked_share(shareable, ours.clone().count(), all);
    ours.fold(share, |left, (_, size)| left.saturating_sub(*size))
}
