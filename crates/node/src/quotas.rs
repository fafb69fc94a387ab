//! Keeps tenants from filling a group beyond what a home node that is not acting could catch up with.
//!
//! Such a node is not asked for room, and may be down. Its groups have many primaries, so the leading
//! monitor adds up their sizes and gives each primary a *quota* of new segments. A primary that has had
//! no answer goes on without one, so that writes never depend on the monitors.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ballast_map::{NodeId, Time};

/// A quota that is older, or half spent, is asked for again, and used meanwhile.
const RENEW_AFTER: Duration = Duration::from_secs(1);
/// How long writes wait for an answer.
const PATIENCE: Duration = Duration::from_millis(250);
/// The same, if the last quota was at least [`AMPLE`]: the node is then far from full.
const BRIEF_PATIENCE: Duration = Duration::from_millis(50);
const AMPLE: u32 = 64;
/// What may be spent before the first answer, so that only a flood waits for it.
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
    /// Nothing while the monitors have not answered.
    left: Option<u32>,
    granted: u32,
    told: Time,
    /// When a write last needed it.
    used: Time,
    /// Since when a question has been unanswered.
    asked: Option<Time>,
    /// Since then. The answer may not allow for it.
    spent: u32,
    /// When the first of an unbroken row of refusals came.
    full_since: Option<Time>,
}

impl Quota {
    /// It is half spent, and so is renewed at once.
    fn advance() -> Self {
        Self { left: Some(ADVANCE), granted: 2 * ADVANCE, ..Self::default() }
    }

    /// While it lay unused, the node may have come back, filled up and left again.
    fn lapse(&mut self) {
        match self.left {
            None => *self = Self::advance(),
            Some(0) => {}
            Some(left) => (self.left, self.asked) = (Some(left.min(ADVANCE)), None),
        }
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
    /// Whether a group of which `node` lacks a copy may grow.
    pub fn check(&mut self, now: Time, node: NodeId) -> Verdict {
        let quota = self.all.entry(node).or_insert_with(Quota::advance);
        if now - quota.used >= RENEW_AFTER {
            quota.lapse();
        }
        quota.used = now;
        let is_full = quota.full_since.is_some_and(|since| quota.told - since >= SURELY_FULL);
        if is_full && now - quota.told < REFUSAL_LASTS {
            return Verdict::Full;
        }
        let is_low = quota.left.is_none_or(|left| left <= quota.granted / 2);
        if is_low || now - quota.told >= RENEW_AFTER {
            let patience = if quota.granted >= AMPLE { BRIEF_PATIENCE } else { PATIENCE };
            match quota.asked {
                Some(asked) if now - asked < patience => {}
                Some(_) => *quota = Quota { used: now, asked: Some(now), ..Quota::default() },
                None => (quota.asked, quota.spent) = (Some(now), 0),
            }
            if quota.asked == Some(now) {
                self.to_ask.insert(node);
            }
        }
        if quota.left == Some(0) { Verdict::Wait } else { Verdict::Room }
    }

    pub fn spend(&mut self, node: NodeId, segments: u32) {
        if let Some(quota) = self.all.get_mut(&node) {
            quota.left = quota.left.map(|left| left.saturating_sub(segments));
            quota.spent = quota.spent.saturating_add(segments);
        }
    }

    pub fn has_questions(&self) -> bool {
        !self.to_ask.is_empty()
    }

    pub fn take_questions(&mut self) -> Vec<NodeId> {
        std::mem::take(&mut self.to_ask).into_iter().collect()
    }

    pub fn hear(&mut self, now: Time, node: NodeId, segments: u32) {
        if let Some(quota) = self.all.get_mut(&node) {
            let full_since = (segments == 0).then(|| quota.full_since.unwrap_or(now));
            *quota = Quota {
                left: Some(segments.saturating_sub(quota.spent)),
                granted: segments,
                told: now,
                used: quota.used,
                asked: None,
                spent: 0,
                full_since,
            };
        }
    }
}
