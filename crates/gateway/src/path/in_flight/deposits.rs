//! Leaving proofs with the monitors, where they outlive this lane and its host.
//!
//! The leader asks for those of groups whose members have all gone silent. A lane that reaches only
//! other monitors is asked nothing and gets no map, so it offers them all, again and again. One whose
//! boot must wait for the nodes passes on its predecessor's, as they are.

use std::collections::BTreeSet;
use std::time::Duration;

use ballast_map::{GroupId, Incarnation, NodeId, Time};
use ballast_wire::control::FromGateway;
use ballast_wire::old_disks::Deposit;

use super::InFlight;
use super::groups::Groups;
use crate::lane::Lane;

const OFFER_EVERY: Duration = Duration::from_secs(1);
/// The lane's map may be out of date about which of a group's nodes are its members, but there are so many.
const MIN_MEMBERS: usize = 2;

#[derive(Default)]
pub struct Offers {
    /// When the next page is sent, and the group that it begins with. Nothing while a leader answers.
    next: Option<(Time, GroupId)>,
    /// How many pages of its predecessor's proofs it has sent.
    passed_on: usize,
}

impl Offers {
    pub fn poll_timeout(&self) -> Time {
        self.next.map_or(Time::NEVER, |(due, _)| due)
    }

    pub fn send(&mut self, lane: &mut Lane, now: Time, groups: &Groups) {
        let start = || lane.feed.relay().map(|_| (now, GroupId(0)));
        self.next = self.next.or_else(start).filter(|_| lane.feed.term().is_none());
        let Some((_, first)) = self.next.filter(|(due, _)| now >= *due) else { return };
        let deposit = page(lane, groups, first, |_| true);
        self.next = Some((now + OFFER_EVERY, deposit.next.unwrap_or(GroupId(0))));
        if !deposit.proofs.is_empty() {
            lane.tell_monitor(FromGateway::Deposit(deposit));
        }
    }
}

impl InFlight {
    /// A lane that has yet to take over its predecessor's proofs is asked again.
    pub fn deposit(
        &mut self,
        lane: &mut Lane,
        round: u64,
        first: GroupId,
        silent: &BTreeSet<NodeId>,
    ) {
        let may_be_silent = |group| {
            let nodes = lane.feed.map().group(group).into_iter().flat_map(|it| it.informed());
            nodes.filter(|it| silent.contains(it)).collect::<BTreeSet<_>>().len() >= MIN_MEMBERS
        };
        if self.reminders.has_inherited() {
            let page = page(lane, &self.groups, first, may_be_silent);
            lane.tell_monitor(FromGateway::Deposit(Deposit { round: Some(round), ..page }));
        } else {
            self.pass_on(lane, Incarnation(round));
        }
    }

    fn pass_on(&mut self, lane: &mut Lane, latest: Incarnation) {
        let mut pages = self.reminders.left_by(latest).chunks(Deposit::MAX_PROOFS);
        if let Some(page) = pages.nth(self.offers.passed_on % pages.len().max(1)) {
            self.offers.passed_on += 1;
            let deposit = Deposit { round: None, proofs: page.into(), next: None };
            lane.tell_monitor(FromGateway::Deposit(deposit));
        }
    }
}

fn page(
    lane: &Lane,
    groups: &Groups,
    first: GroupId,
    is_wanted: impl Fn(GroupId) -> bool,
) -> Deposit {
    let rest = lane.feed.map().groups.ids_from(first);
    let mut rest =
        rest.filter_map(|it| groups.kept_proof(it)).filter(|it| is_wanted(it.proof.group));
    let proofs = rest.by_ref().take(Deposit::MAX_PROOFS).collect();
    Deposit { round: None, proofs, next: rest.next().map(|kept| kept.proof.group) }
}
