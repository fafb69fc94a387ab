//! Admin requests at the leader, once a quorum has confirmed that it leads.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{MonitorId, NodeId, Time};
use postcard::experimental::serialized_size;

use super::quorum;
use crate::admin::{
    Answer, Error, HostOrder, Key, NodeOrder, Order, Query, Reply, Request, VolumeOrder,
};
use crate::forward::AdminMessage;
use crate::leader::recovery::receipts::TOO_FEW_NODES;
use crate::leader::recovery::vouching::VOUCHING_WAIT;
use crate::leader::recovery::{outdated, remnants};
use crate::leader::volumes::layers::{MAX_SNAPSHOT_WAIT, MAY_HAVE_HOLES, UNSPREAD};
use crate::leader::{Leader, World};
use crate::state::{Command, Fate};

/// A new leader waits this long for the primaries' reports, rather than call their groups stalled.
const REPORTS_WAIT: Duration = Duration::from_millis(1200);
/// And so long before it answers anything, if they might show its state to be [`outdated`].
const EVIDENCE_WAIT: Duration = Duration::from_secs(3);
/// Once a proposal has this many bytes of orders, the rest wait for the next.
const MAX_ORDER_BYTES: usize = 1 << 20;
const MAX_WAITING: usize = 512;
const BEHIND_ANOTHER: &str = "an earlier snapshot of the volume is still waiting for writes that are \
    under way; see `ballast status`";

#[derive(Default)]
pub struct Operator {
    /// Of the orders in the proposal that is being made.
    order_bytes: usize,
    /// Each with when it came, and who gave it.
    waiting: BTreeMap<(Key, MonitorId), (Time, Request, Option<String>)>,
    /// Of the request that is being looked at.
    giver: Option<String>,
}

impl Operator {
    pub fn accept(&mut self, world: &mut World, from: MonitorId, key: Key, request: Request) {
        let (request, giver) = match request {
            Request::OrderBy(giver, order) => (Request::Order(order), Some(giver)),
            other => (other, None),
        };
        if let Some((_, waiting, _)) = self.waiting.get(&(key, from)) {
            let reply = if *waiting == request {
                AdminMessage::Working(key)
            } else {
                AdminMessage::Answer(key, Err(Error::key_reused()))
            };
            world.admin_messages.push((from, reply));
        } else if self.waiting.len() >= MAX_WAITING / 2
            && matches!(
                request,
                Request::Query(Query::Diff { .. } | Query::Usage { .. } | Query::Latency { .. })
            )
        {
            // These wait for nodes or gateways, and must leave room for orders and `status`.
            world.admin_messages.push((
                from,
                AdminMessage::Answer(key, Err(crate::leader::volumes::census::too_many())),
            ));
        } else if self.waiting.len() < MAX_WAITING {
            let since = self.first_arrival(key).unwrap_or(world.now);
            self.waiting.insert((key, from), (since, request, giver));
        }
    }

    /// When the request with this key first came, through whichever monitor, if it still waits.
    fn first_arrival(&self, key: Key) -> Option<Time> {
        let mut copies = self.waiting.range((key, MonitorId(0))..=(key, MonitorId(u64::MAX)));
        copies.next().map(|(_, (since, ..))| *since)
    }
}

impl Leader {
    pub(crate) fn serve_operator(&mut self, world: &mut World, commands: &mut Vec<Command>) {
        if world.consensus.leads_unproved() && self.awaits_reports(world, EVIDENCE_WAIT) {
            return;
        }
        self.answer_waiting(world, commands, |leader, world, (key, since, request), commands| {
            match request {
                _ if let Err(error) = leader.recovery.vouching.check(world, request)
                    && !world.state.answers.has_taken(key) =>
                {
                    (world.now - since >= VOUCHING_WAIT).then_some(Err(error))
                }
                Request::Query(Query::Status | Query::OkToStop { .. })
                | Request::Order(Order::Hosts { order: HostOrder::Maintenance(true), .. })
                    if leader.awaits_reports(world, REPORTS_WAIT) =>
                {
                    None
                }
                Request::Query(Query::Latency { volume }) => {
                    leader.gather_latencies(world, key, volume)
                }
                Request::Query(query @ (Query::Diff { .. } | Query::Usage { .. })) => {
                    leader.volumes.censuses.answer_operator(world, key, query, since)
                }
                Request::Query(query) => leader.answer(world, key, query),
                Request::Order(order) | Request::OrderBy(_, order) => {
                    leader.pursue(world, key, order, since, commands)
                }
                Request::Found => Some(Ok(Reply::Done)),
                Request::DeclareMonitorLost(_) => Some(Err(Error::Refused(
                    "the monitors have a quorum, and wait for nobody; use `monitor remove`".into(),
                ))),
            }
        });
    }

    /// An outdated state is good only as a backup to restore from. But what the dissenter has seen may
    /// have been given up on purpose, so it can be revoked. The leader then starts afresh.
    pub(crate) fn turn_operator_away(
        &mut self,
        world: &mut World,
        dissenter: NodeId,
    ) -> Vec<Command> {
        let (mut commands, mut has_revoked) = (Vec::new(), false);
        // Operators hear of it only once it is in the log, which guards the disks that they put back.
        if world.state.outdated_by.is_none() {
            return vec![Command::Outdated(Some(dissenter))];
        }
        self.answer_waiting(
            world,
            &mut commands,
            |leader, world, (key, since, request), commands| match request {
                Request::Query(
                    query @ (Query::Backup { even_if_outdated: true }
                    | Query::Certificates
                    | Query::LastRestore
                    | Query::IsEitherRevoked(_)
                    | Query::IsRevoked { .. }),
                ) => leader.answer(world, key, query),
                Request::Order(order) if order.is_revocation() => leader
                    .pursue(world, key, order, since, commands)
                    .inspect(|answer| has_revoked |= answer.is_ok()),
                _ => Some(Err(outdated::complaint(&world.state.name_of(dissenter.into())))),
            },
        );
        if has_revoked {
            commands.push(Command::Outdated(None));
            self.start_afresh(world);
        }
        commands
    }

    /// A request that gets no answer goes on waiting.
    fn answer_waiting(
        &mut self,
        world: &mut World,
        commands: &mut Vec<Command>,
        mut answer: impl FnMut(
            &mut Self,
            &mut World,
            (Key, Time, &Request),
            &mut Vec<Command>,
        ) -> Option<Answer>,
    ) {
        self.orders.operator.order_bytes = 0;
        let mut waiting = std::mem::take(&mut self.orders.operator.waiting);
        waiting.retain(|&(key, from), (since, request, giver)| {
            self.orders.operator.giver.clone_from(giver);
            let mut answer = answer(self, world, (key, *since, request), commands);
            if let Request::Order(order) = request {
                answer = answer
                    .and_then(|it| self.orders.refusals.settle(world, (key, order), it, commands));
            }
            answer
                .map(|answer| world.admin_messages.push((from, AdminMessage::Answer(key, answer))))
                .is_none()
        });
        self.orders.operator.waiting = waiting;
        self.recovery.receipts.retain(|key| self.orders.operator.first_arrival(key).is_some());
    }

    fn awaits_reports(&self, world: &World, at_most: Duration) -> bool {
        let map = &world.state.map;
        let is_missing =
            |node: &_| map.is_alive(*node) && self.fleet.liveness.is_unheard(world.now, *node);
        let age = world.now - Time(0);
        age < at_most && self.fleet.groups.reports.has_unreported(world.state)
            || age < REPORTS_WAIT && map.nodes.keys().any(is_missing)
    }

    fn pursue(
        &mut self,
        world: &mut World,
        key: Key,
        given: &Order,
        since: Time,
        commands: &mut Vec<Command>,
    ) -> Option<Answer> {
        let (state, checked) = (world.state, world.state.resolve(given));
        let order = checked.as_deref().unwrap_or(given);
        let volume = match order {
            Order::Volume { name, .. }
            | Order::Snapshot { volume: name, .. }
            | Order::Import { volume: name, .. } => {
                state.catalogue.find(name).ok().map(|(id, _)| id)
            }
            _ => None,
        };
        let is_overdue = world.now - since >= MAX_SNAPSHOT_WAIT;
        let fail_if_overdue = |why: &str| is_overdue.then(|| Err(Error::Refused(why.into())));
        let fate = state.answers.fate_of(world.unix_ms, key, given);
        if fate == Fate::UnderWay {
            self.volumes.layers.overdue.extend(is_overdue.then_some(key));
            return None;
        }
        if let Fate::Answered(answer) = fate {
            if let Order::Volume { name, order: VolumeOrder::AcceptOld(range) } = order
                && answer.is_ok()
            {
                return self.recovery.acceptances.pursue(world, key, name, *range);
            }
            // The operator will stop that monitor next, so the quorum must first do without it.
            if matches!(order, Order::RemoveMonitor { .. }) && answer.is_ok() {
                if world.consensus.has_retired_member() {
                    return None;
                }
                if !world.consensus.is_change_known() {
                    // It does nothing the second time, but any entry will do.
                    commands.push(Command::Order(
                        key,
                        given.clone(),
                        self.orders.operator.giver.clone(),
                    ));
                    return None;
                }
            }
            volume.into_iter().for_each(|id| self.access.gateways.volume_changed(id));
            if let (Some(id), Order::Volume { order, .. }) = (volume, order) {
                let snapshots = state.snapshots_changed_by(id, order);
                snapshots.into_iter().for_each(|id| self.access.gateways.volume_changed(id));
            }
            if let (Some(id), Order::Volume { order, .. }, Ok(_)) = (volume, order, &*answer)
                && let Some(delay) = self.delay_of_doors(world, id, order, commands)
            {
                return is_overdue.then_some(Err(delay));
            }
            if let (Some(id), Order::Volume { order: VolumeOrder::Resize(_), .. }, Ok(_)) =
                (volume, order, &*answer)
                && self.access.gateways.awaits_heeding(world, id, since)
            {
                return None;
            }
            if answer.is_ok() {
                return Some(self.await_receipts(world, (key, order), commands)?.and(*answer));
            }
            return Some(*answer);
        }
        if let Err(error) = &checked {
            return Some(Err(error.clone()));
        }
        if let Some(answer) = state.settled_application(world.unix_ms, order) {
            return Some(answer);
        }
        if world.now - since < crate::leader::fleet::groups::LET_GO_WITHIN
            && crate::leader::fleet::groups::awaits_marks(state, order)
        {
            return None;
        }
        if matches!(order, Order::Import { step: crate::admin::ImportStep::Finish(_), .. })
            && volume.is_some_and(|id| {
                state.may_have_lost_writes(id, |it| self.fleet.marks.is_fresh(world, it))
            })
        {
            return fail_if_overdue(MAY_HAVE_HOLES);
        }
        if state.must_wait(order) {
            self.volumes.layers.wants_spread = true;
            let is_pending = state.awaits_snapshot(order);
            return fail_if_overdue(if is_pending { BEHIND_ANOTHER } else { UNSPREAD });
        }
        if let Err(error) = state.check_unattached(order).and(state.check_not_migrating(order)) {
            return Some(Err(error));
        }
        // Nobody's writes pause for a holder that is already silent. It comes back first, or is ended.
        let mut silent = state.holders_to_pause(order);
        silent.retain(|&life| !self.access.gateways.is_up(world.now, life));
        if !silent.is_empty() {
            if !matches!(order, Order::Backup(_)) {
                self.access.gateways.contend(world.now, &silent, world.now, commands);
            }
            return fail_if_overdue("a gateway that holds one of the volumes does not answer");
        }
        let ended = state.ended_readers(order);
        if !ended.is_empty() && !is_overdue {
            self.access.gateways.contend(world.now, &ended, world.now, commands);
            return None;
        }
        // An order that is refused for an open volume first waits to see if it really is open.
        let obstacles = state.obstacles(order);
        if matches!(order, Order::Volume { order: VolumeOrder::Delete, .. }) {
            self.access.gateways.ask_if_deserted(&obstacles);
        }
        let holders: Vec<_> = obstacles.into_iter().map(|(_, life)| life).collect();
        let user = self.access.gateways.contend(world.now, &holders, since, commands);
        let all_answer = holders.iter().all(|&life| self.access.gateways.is_up(world.now, life));
        if !holders.is_empty() && (user.is_none() || !all_answer) {
            return None;
        }
        if matches!(order, Order::Node { order: NodeOrder::Salvage, .. })
            && let Some((node, _)) = remnants::questions(state).pop_first()
        {
            let name = state.name_of(node.into());
            return fail_if_overdue(&format!(
                "{name} has yet to say what it holds; try again, or stop it"
            ));
        }
        if commands.iter().any(|command| must_follow(order, command)) {
            return None;
        }
        if let Err(error) = self.check_order(world, order) {
            let may_pass_soon = quorum::is_affected_by(order)
                && world.now - since < quorum::CHANGE_OVER_WAIT
                && quorum::awaits_change_over(state);
            return (!may_pass_soon).then_some(Err(error));
        }
        if self.lacks_nodes_for(world, order) {
            return fail_if_overdue(TOO_FEW_NODES);
        }
        if self.orders.operator.order_bytes < MAX_ORDER_BYTES {
            self.orders.operator.order_bytes += serialized_size(order).expect("orders serialize");
            commands.extend(self.recovery.vouching.prelude_to(world, order));
            commands.push(Command::Order(key, given.clone(), self.orders.operator.giver.clone()));
            if state.revokes_an_admin(order) {
                // In the same entry, under a key of the same date.
                let (key, giver) =
                    (Key(key.0 ^ u128::from(u64::MAX)), self.orders.operator.giver.clone());
                commands.push(Command::Order(key, Order::WithdrawTokens, giver));
            }
        }
        None
    }

    /// The reasons to refuse an order that only the leader can know.
    fn check_order(&self, world: &World, order: &Order) -> Result<(), Error> {
        match order {
            Order::RemoveMonitor { name, leave_one } => {
                quorum::check_removal(world, name, *leave_one)
            }
            Order::DeclareGatewayLost { name } => world.state.find_unheard(name).map(drop),
            Order::Volume { name, order: VolumeOrder::Detach(Some(holder)) } => {
                self.check_detach(world, name, holder)
            }
            Order::Volume { name, order: VolumeOrder::Share(true) } => {
                self.check_share(world, name)
            }
            Order::Import {
                volume, step: crate::admin::ImportStep::Begin { base, .. }, ..
            } => world.state.check_import_can_be_undone(volume, *base),
            Order::Node { name, order: NodeOrder::Salvage } => {
                world.state.groups_to_salvage(world.state.find_node(name)?).map(drop)
            }
            Order::Reinstate { name } => world.state.to_reinstate(name, None).map(drop),
            _ if order.is_revocation() => {
                quorum::check_revocation(world, &world.state.revoked_by(order)?)
            }
            Order::RaiseFormat { format, without } => self.check_raise(world, *format, without),
            Order::NoteUse { serial, .. } => world.state.find_unused(*serial).map(drop),
            Order::Renew(renewal) => world.state.check_renewal(world.unix_ms, renewal),
            Order::Set(crate::admin::Setting::FailureDomain(ballast_map::FailureDomain::Rack)) => {
                world.state.check_racks().map_err(Error::Refused)
            }
            Order::Hosts { names, order: HostOrder::Maintenance(true) } => {
                let objection = self.advise_on_stopping(world, names)?.objection();
                objection.map_or(Ok(()), |why| Err(Error::Refused(why)))
            }
            _ => Ok(()),
        }
    }
}

/// Whether `order` is to be judged by the state that `command` leaves, and so waits for that.
fn must_follow(order: &Order, command: &Command) -> bool {
    match command {
        Command::Order(_, earlier, _) => {
            let is_copy =
                order.new_serial().is_some() && order.new_serial() == earlier.new_serial();
            is_copy || quorum::is_affected_by(order) && quorum::is_affected_by(earlier)
        }
        Command::Boot(..) | Command::BootGateway { .. } => {
            matches!(order, Order::RaiseFormat { .. })
        }
        _ => false,
    }
}
