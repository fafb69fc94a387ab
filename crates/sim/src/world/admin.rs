//! The operator's side: requests to the monitors.

use std::time::Duration;

use ballast_map::{FailureDomain, MonitorId, NodeId};
use ballast_monitor::admin::{
    Answer, Error, Key, NewVolume, NodeOrder, Order, Query, Reply, Request, Setting, Status,
    VolumeOrder,
};

use super::process::Input;
use super::{Cluster, millis, name_of, seconds};

/// Longer than a monitor takes to give up.
const PATIENCE: Duration = seconds(10);
/// How long a cluster with no faults may take to become clean.
const SETTLING: Duration = seconds(600);

impl Cluster {
    /// Hands a request to one monitor, without waiting. See [`Cluster::answer`].
    pub fn send_admin(&mut self, monitor: MonitorId, request: Request) -> Key {
        if let Request::Order(order) = &request {
            self.note_order(order);
        }
        // Restored monitors refuse a key that has no date.
        let date = if self.ledger.has_been_restored { 1 } else { 0 };
        let key = Key::dated(date, self.dice.any());
        self.give(monitor, Input::Admin(key, self.spec.scatter(request)));
        key
    }

    /// Hands a request in again, under the key that it was first given.
    pub fn repeat_admin(&mut self, monitor: MonitorId, key: Key, request: Request) {
        self.give(monitor, Input::Admin(key, self.spec.scatter(request)));
    }

    /// Takes the answer to the request with this key, if it has come.
    pub fn answer(&mut self, key: Key) -> Option<Answer> {
        self.answers.remove(&key)
    }

    /// Runs the cluster until a running monitor answers.
    pub fn ask(&mut self, request: Request) -> Answer {
        let candidates = self.leader().into_iter().chain(self.monitors());
        let monitor = candidates.into_iter().find(|id| self.is_running(*id));
        let key = self.send_admin(monitor.ok_or(Error::NoQuorum)?, request);
        let _ = self.run_until(PATIENCE, |cluster| cluster.answers.contains_key(&key));
        self.answer(key).unwrap_or(Err(Error::NoQuorum))
    }

    /// An order that must succeed.
    pub fn order(&mut self, order: Order) -> Reply {
        self.ask(Request::Order(order)).expect("the order is obeyed")
    }

    /// Gives an order that too few nodes can hear of, and a second in which it is not confirmed.
    pub fn order_unconfirmed(&mut self, order: Order) {
        let leader = self.leader().expect("there is a leader");
        let key = self.send_admin(leader, Request::Order(order));
        self.run_for(std::time::Duration::from_secs(1));
        assert!(self.answer(key).is_none(), "it has been answered");
    }

    /// Every monitor has gone back, so their next maps may differ from the earlier ones of those epochs.
    pub fn expect_another_history(&mut self) {
        self.ledger.forget_epochs();
    }

    /// Has only hosts count as failure domains, in the check of maps too. The nodes keep their racks.
    pub fn ignore_racks(&mut self) {
        self.spec.racks = 0;
        self.order(Order::Set(Setting::FailureDomain(FailureDomain::Host)));
    }

    /// Gives an order about a node, and runs until it is done.
    pub fn order_node(&mut self, node: NodeId, order: NodeOrder) {
        self.order(Order::Node { name: name_of(node), order });
    }

    /// Whichever monitor leads has the node lag until further notice; or it comes back, however ill.
    pub fn order_lag(&mut self, node: NodeId, is_lagging: bool) {
        self.ledger.ordered_to_lag.insert(node, is_lagging);
        self.give(node, Input::Lag(node, is_lagging));
        let verb = if is_lagging { "to lag" } else { "back" };
        self.trace.note(self.now, format_args!("order node {node} {verb}"));
        for monitor in self.monitors().collect::<Vec<_>>() {
            self.give(monitor, Input::Lag(node, is_lagging));
        }
    }

    /// Makes a volume, and runs until it exists.
    pub fn create_volume(&mut self, name: &str, size: u64, shared: bool) {
        self.order(Order::CreateVolumes(vec![NewVolume { name: name.into(), size, shared }]));
    }

    /// Makes a volume of 1 GiB, and does not wait for the confirmation, which needs nodes to hear of it.
    pub fn create_unconfirmed(&mut self, name: &str) {
        let new = NewVolume { name: name.into(), size: 1 << 30, shared: false };
        let (leader, before) = (self.leader().expect("there is one"), self.map().epoch);
        self.send_admin(leader, Request::Order(Order::CreateVolumes(vec![new])));
        assert!(self.run_until(PATIENCE, |it| it.map().epoch > before));
    }

    /// Nothing without a quorum.
    pub fn status(&mut self) -> Option<Status> {
        match self.ask(Request::Query(Query::Status)) {
            Ok(Reply::Status(status)) => Some(*status),
            _ => None,
        }
    }

    /// Every group is at home and active on all its members, by their own account.
    pub fn is_clean(&self) -> bool {
        let map = self.map();
        let serves = |node, id, interval| {
            self.node(node).is_some_and(|node| {
                node.is_active(id) && node.map().group(id).is_some_and(|it| it.interval == interval)
            })
        };
        !map.groups.is_empty()
            && map.all_groups().all(|(id, group)| {
                map.is_clean(group)
                    && group.learners.is_empty()
                    && group.acting.iter().all(|node| serves(*node, id, group.interval))
            })
    }

    /// Whether the cluster became clean, and the monitors said so, within `patience`.
    #[must_use]
    pub fn becomes_clean(&mut self, patience: Duration) -> bool {
        let limit = self.now + patience;
        while self.run_until(limit - self.now, Self::is_clean) && self.now < limit {
            let groups = self.status().map(|status| status.groups);
            if groups.is_some_and(|groups| groups.clean == groups.total) && self.is_clean() {
                return true;
            }
            self.run_for(millis(50));
        }
        false
    }

    /// Runs until the cluster is clean, as it must become.
    pub fn settle(&mut self) {
        assert!(
            self.becomes_clean(SETTLING),
            "the cluster never became clean:\n{}",
            self.describe()
        );
    }

    fn note_order(&mut self, order: &Order) {
        self.trace.note(self.now, format_args!("order {order:?}"));
        match order {
            Order::CreateVolumes(volumes) => {
                let shared = volumes.iter().filter(|volume| volume.shared);
                self.history.ever_shared.extend(shared.map(|volume| volume.name.clone()));
            }
            Order::Volume { name, order: VolumeOrder::Share(true) } => {
                self.history.ever_shared.insert(name.clone());
            }
            Order::Node { name, order: NodeOrder::Remove } => {
                self.ledger.removing.insert(name.clone());
            }
            Order::Volume { name, order: VolumeOrder::Move(_) } => {
                self.ledger.moved.entry(name.clone()).or_default();
            }
            Order::Volume { name, order: VolumeOrder::Delete } => {
                self.ledger.deleting.insert(name.clone());
            }
            _ => {}
        }
    }
}
