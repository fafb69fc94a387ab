//! The events: every verdict, and every order that was carried out, with who gave it.
//!
//! Old orders and old verdicts are forgotten separately, so that a night of snapshots does not push
//! out the evening's incident, nor a storm of verdicts the record of who deleted a volume.

use std::borrow::Cow;
use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use crate::admin::{
    Event, EventFilter, EventKind, ImportStep, Order, SnapshotOrder, VolumeOrder, abridge,
    split_number,
};
use crate::state::{Node, State, push_bounded};

const RECENT_KEPT: usize = 1 << 12;
const OLD_VERDICTS_KEPT: usize = 1 << 12;
const OLD_ORDERS_KEPT: usize = 1 << 16;
/// In bytes. An order may name thousands of members.
const MAX_NAMES: usize = 200;
const REMOVED_FROM: &str = "removed from ";

/// The events that are no longer among the recent ones, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct OldEvents {
    orders: VecDeque<Event>,
    verdicts: VecDeque<Event>,
}

impl OldEvents {
    fn keep(&mut self, event: Event) {
        if event.kind == EventKind::Ordered || event.by.is_some() {
            push_bounded(&mut self.orders, event, OLD_ORDERS_KEPT);
        } else {
            push_bounded(&mut self.verdicts, event, OLD_VERDICTS_KEPT);
        }
    }
}

impl State {
    pub(crate) fn record(&mut self, kind: EventKind, subject: String, detail: impl Into<String>) {
        let (number, unix_ms) = (self.last_event() + 1, self.step.unix_ms);
        let (detail, by) = (detail.into(), self.step.giver.clone());
        if self.events.len() == RECENT_KEPT
            && let Some(oldest) = self.events.pop_front()
        {
            self.old_events.keep(oldest);
        }
        self.events.push_back(Event { number, unix_ms, kind, subject, detail, by });
    }

    /// It names the node's host and rack, by which its events can then still be found.
    pub(crate) fn record_removal(&mut self, Node { name, host, rack, .. }: Node) {
        let detail = format!("{REMOVED_FROM}host={host}, rack={rack}");
        self.record(EventKind::Ordered, name, detail);
    }

    fn last_event(&self) -> u64 {
        self.events.back().map_or(0, |event| event.number)
    }

    /// Puts the `giver`'s name on all that `carry_out` records. If that says that it has carried out
    /// the order, and has recorded nothing, the order is recorded as it was given.
    pub(crate) fn audit(
        &mut self,
        order: &Order,
        giver: Option<String>,
        carry_out: impl FnOnce(&mut Self) -> bool,
    ) {
        let (before, order) = (self.last_event(), self.make_absolute(Cow::Borrowed(order)));
        self.step.giver = giver;
        if carry_out(self)
            && self.last_event() == before
            && let Some((subject, detail)) = describe(&order)
        {
            self.record(EventKind::Ordered, subject, detail);
        }
        self.step.giver = None;
    }

    /// Oldest first.
    pub fn find_events(&self, filter: &EventFilter) -> Vec<Event> {
        let name = filter.name.as_deref();
        let OldEvents { orders, verdicts } = &self.old_events;
        let all = || orders.iter().chain(verdicts).chain(&self.events);
        let is_it = |label: &str| {
            name.is_some_and(|it| it == label || label.split_once('=').unzip().1 == Some(it))
        };
        let present = self.nodes.values().filter(|Node { name, host, rack, .. }| {
            [("node", name), ("host", host), ("rack", rack)]
                .iter()
                .any(|(kind, name)| is_it(&format!("{kind}={name}")))
        });
        let removed = all().filter(|event| {
            event.detail.strip_prefix(REMOVED_FROM).is_some_and(|it| it.split(", ").any(is_it))
        });
        let nodes: BTreeSet<_> =
            present.map(|node| &node.name).chain(removed.map(|event| &event.subject)).collect();
        let times = filter.since_ms.unwrap_or(0)..=filter.until_ms.unwrap_or(u64::MAX);
        let is_wanted = |event: &&Event| {
            event.number > filter.after
                && times.contains(&event.unix_ms)
                && (filter.by.is_none() || event.by == filter.by)
                && name.is_none_or(|name| mentions(event, name) || nodes.contains(&event.subject))
        };
        let mut found: Vec<_> = all().filter(is_wanted).collect();
        found.sort_by_key(|event| event.number);
        let first = filter.last.map_or(0, |last| found.len().saturating_sub(last as usize));
        found.drain(first..).cloned().collect()
    }
}

/// A volume's name stands for its snapshots too.
fn mentions(event: &Event, name: &str) -> bool {
    let is_it = |word: &str| {
        word.strip_prefix(name).is_some_and(|rest| rest.is_empty() || rest.starts_with('@'))
    };
    is_it(&event.subject)
        || event.subject.split(", ").chain(event.detail.split([' ', ',', ':'])).any(is_it)
}

/// The subject and the detail for an order that has left no event of its own. Every variant is named
/// here, so that a new one cannot go unrecorded.
fn describe(order: &Order) -> Option<(String, String)> {
    let plain = |name| split_number(name).0.to_owned();
    let (subject, detail) = match order {
        // Daemons give these by themselves, and a whole fleet at once. `credential list` has them.
        Order::Renew(_) | Order::NoteUse { .. } => return None,
        Order::Volume { name, order } => (plain(name), describe_for_volume(order)),
        Order::Snapshot { volume, name, order } => {
            let detail = match order {
                SnapshotOrder::Create => "snapshot ordered",
                SnapshotOrder::Delete => "snapshot deleted",
                SnapshotOrder::Rollback => "volume rolled back to this snapshot",
                SnapshotOrder::Clone(_) => "snapshot cloned",
            };
            (format!("{volume}@{}", plain(name)), detail.into())
        }
        // A night's backups would push every other order out. They can lose no data.
        Order::Backup(_) => return None,
        Order::CreateSnapshots(all) => {
            let names: Vec<_> = all.iter().map(|it| format!("{}@{}", it.volume, it.name)).collect();
            (names.join(", "), "snapshots ordered together".into())
        }
        Order::Import { volume, step, .. } => (volume.clone(), describe_import(volume, step)),
        Order::Node { name, order } => (name.clone(), unchanged(order)),
        Order::Hosts { names, order } => (list(names), unchanged(order)),
        Order::Scrub => (String::new(), "scrub begun".into()),
        Order::AddToken { role, lifetime, uses, .. } => {
            let (role, seconds) = (role.as_str(), lifetime.as_secs());
            (
                String::new(),
                format!("token made, for {seconds} s, to admit up to {uses} as a {role}"),
            )
        }
        Order::WithdrawTokens => (String::new(), "all tokens withdrawn".into()),
        Order::Enrol(it) if it.join.is_some() => (it.name.clone(), "joined with a token".into()),
        Order::Enrol(it) => (it.name.clone(), format!("{} credential issued", it.role.as_str())),
        Order::Certify(it) | Order::Reissue { certificate: it, .. } => {
            (it.name.clone(), format!("{} credential issued", it.role))
        }
        Order::NameMonitor { name, .. } => (name.clone(), "took its name back".into()),
        Order::RaiseFormat { format, .. } => {
            (String::new(), format!("format {format} was in use already"))
        }
        // These record themselves whenever they do anything.
        Order::CreateVolumes(_)
        | Order::Set(_)
        | Order::AddMonitor { .. }
        | Order::MoveMonitor { .. }
        | Order::RemoveMonitor { .. }
        | Order::Revoke { .. }
        | Order::RevokeHolder { .. }
        | Order::RevokeExcept { .. }
        | Order::RevokeAs { .. }
        | Order::Reinstate { .. }
        | Order::ReinstateAs { .. }
        | Order::DeclareGatewayLost { .. }
        | Order::RenewAll => return None,
    };
    Some((subject, detail))
}

fn describe_for_volume(order: &VolumeOrder) -> String {
    match order {
        VolumeOrder::Share(true) => "volume shared".into(),
        VolumeOrder::Share(false) => "volume no longer shared".into(),
        VolumeOrder::Limit(limits) => {
            let rate = |rate| if rate == 0 { "any number of".into() } else { format!("{rate}") };
            let weight =
                Some(limits.weight.0).filter(|it| *it > 0).map(|it| format!(", weight {it}"));
            format!(
                "volume limited to {} requests and {} bytes a second, burst {:?}{}",
                rate(limits.operations_per_second),
                rate(limits.bytes_per_second),
                limits.burst,
                weight.unwrap_or_default()
            )
        }
        VolumeOrder::Grow(_) | VolumeOrder::ChangeLimits(_) => unreachable!("it has been resolved"),
        VolumeOrder::Grant(None) => "volume granted to every gateway".into(),
        VolumeOrder::Grant(Some(names)) if names.is_empty() => {
            "volume granted to no gateway".into()
        }
        VolumeOrder::Grant(Some(names)) => format!("volume granted only to {}", list(names)),
        VolumeOrder::Flatten => "flattening begun".into(),
        VolumeOrder::FlattenWithoutLostBlocks => "flattening begun, without lost blocks".into(),
        VolumeOrder::AllowHost(host) => format!("NVMe host {host} allowed"),
        VolumeOrder::DisallowHost(host) => format!("NVMe host {host} disallowed"),
        VolumeOrder::Resize(size) => format!("volume resized to {size} bytes"),
        VolumeOrder::Attach { holder, .. } => format!("attached to {holder}"),
        VolumeOrder::Detach(holder) => {
            format!("detached from {}", holder.as_deref().unwrap_or("every holder"))
        }
        VolumeOrder::Vacate => "detached from every holder".into(),
        VolumeOrder::Confirm(holder) => {
            format!("{} confirmed", holder.as_deref().unwrap_or("every holder"))
        }
        VolumeOrder::Delete
        | VolumeOrder::Rename(_)
        | VolumeOrder::Move(_)
        | VolumeOrder::ForgetGuests
        | VolumeOrder::AcceptOld(_) => unchanged(order),
    }
}

fn describe_import(volume: &str, step: &ImportStep) -> String {
    match step {
        ImportStep::Create { .. } | ImportStep::Begin { .. } => "import begun".into(),
        ImportStep::Resize(size) => format!("volume resized to {size} bytes"),
        ImportStep::Snapshot(name) => format!("{volume}@{name} imported"),
        ImportStep::Finish(Some(name)) | ImportStep::FinishDated { snapshot: name, .. } => {
            format!("import finished, as {volume}@{name}")
        }
        ImportStep::Finish(None) => "import finished".into(),
        ImportStep::Date { snapshot, .. } => {
            format!("{volume}@{snapshot} given its original's time")
        }
        ImportStep::Undo => "import undone".into(),
    }
}

fn unchanged(order: &impl std::fmt::Debug) -> String {
    format!("{order:?}, which changed nothing").to_lowercase()
}

fn list(names: &[String]) -> String {
    abridge(&names.join(", "), MAX_NAMES)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn subjects(state: &State, name: &str) -> Vec<String> {
        let filter = EventFilter { name: Some(name.into()), ..EventFilter::default() };
        state.find_events(&filter).into_iter().map(|event| event.subject).collect()
    }

    #[test]
    fn a_flood_of_orders_or_of_verdicts_pushes_out_only_its_own_kind() {
        let kinds = [EventKind::Ordered, EventKind::Down];
        for (rare, common) in [(kinds[0], kinds[1]), (kinds[1], kinds[0])] {
            let mut state = State::default();
            state.record(rare, "rare".into(), "");
            (0..2 * OLD_ORDERS_KEPT).for_each(|_| state.record(common, "common".into(), ""));
            assert_eq!(subjects(&state, "rare"), ["rare"]);
            assert!(subjects(&state, "common").len() <= RECENT_KEPT + OLD_ORDERS_KEPT);
        }
    }

    #[test]
    fn a_volume_s_name_finds_its_snapshots_and_its_renaming_but_no_longer_name() {
        let mut state = State::default();
        for (subject, detail) in [("vm-1@a", ""), ("vm-10", ""), ("old", "volume renamed to vm-1")]
        {
            state.record(EventKind::Ordered, subject.into(), detail);
        }
        assert_eq!(subjects(&state, "vm-1"), ["vm-1@a", "old"]);
    }
}
