//! The questions that the sequencer answers itself, because they are cheap or an order waits for them.

use std::collections::BTreeSet;

use ballast_cast::Cast;
use ballast_map::NodeId;

use super::quorum;
use crate::admin::{Answer, Error, Key, Query, Reply, StopAdvice};
use crate::leader::{Leader, World};

impl Leader {
    /// Any other goes to the planner, and has no answer until it is asked again.
    pub(crate) fn answer(&mut self, world: &World, key: Key, query: &Query) -> Option<Answer> {
        self.try_answer(world, key, query).transpose()
    }

    fn try_answer(
        &mut self,
        world: &World,
        key: Key,
        query: &Query,
    ) -> Result<Option<Reply>, Error> {
        let state = world.state;
        Ok(Some(match query {
            Query::OkToStop { nodes }
                if let [only] = &nodes[..]
                    && let Some(name) = only.strip_prefix("monitor=") =>
            {
                let monitors_needed = quorum::needed(world, &[state.find_monitor(name)?]);
                let (ok, nodes) = (monitors_needed.is_empty(), Vec::new());
                Reply::OkToStop(StopAdvice { ok, groups_at_risk: 0, nodes, monitors_needed })
            }
            Query::OkToStop { nodes } => Reply::OkToStop(self.advise_on_stopping(world, nodes)?),
            Query::Explain { name } => {
                let id = state.find_node(name)?;
                let Some(Ok(Reply::Status(all))) = self.errands.ask(key, &Query::Status) else {
                    return Ok(None);
                };
                let status = all.nodes.into_iter().find(|node| node.id == id.0);
                let Some(status) = status else { return Ok(None) };
                Reply::Explain(Box::new(
                    self.fleet.health.of(id).explain(world.now, state, id, status),
                ))
            }
            Query::Certificates => Reply::Certificates(state.certificates()),
            Query::Tokens => Reply::Tokens(state.tokens(world.unix_ms)),
            Query::IsRemoved { node, token } => {
                token.map_or(Ok(()), |it| state.check_node_token(world.unix_ms, &it))?;
                Reply::IsRemoved(state.is_removed(NodeId(*node)))
            }
            Query::LastRestore => Reply::LastRestore(state.answers.last_restore()),
            Query::IsShutOut { name, token } => {
                state.check_token(world.unix_ms, token)?;
                Reply::IsRevoked(state.is_shut_out(name, token))
            }
            Query::WouldJoin { enrolment, after } => {
                state.check_join(world.unix_ms, enrolment, *after)?;
                Reply::Done
            }
            Query::IsEitherRevoked(both) => {
                Reply::IsRevoked(both.iter().any(|it| state.is_revoked(*it)))
            }
            Query::IsRevoked { serial } => Reply::IsRevoked(state.is_revoked(*serial)),
            Query::Backup { .. } => Reply::BackupDue { index: world.consensus.applied() },
            _ => return self.errands.ask(key, query).transpose(),
        }))
    }

    pub(crate) fn advise_on_stopping(
        &self,
        world: &World,
        names: &[String],
    ) -> Result<StopAdvice, Error> {
        let (state, nodes) = (world.state, world.state.find_nodes(names)?);
        let ids: BTreeSet<_> = nodes.iter().flat_map(|node| state.groups_of(*node)).collect();
        let groups = ids.into_iter().filter_map(|id| Some((id, state.map.group(id)?)));
        let at_risk = groups.filter(|(id, group)| {
            // A member that lags is still there only because the group could not drop it.
            let is_prompt = |node| state.map.is_alive(node) && !state.map.is_lagging(node);
            let stays = |node: &&NodeId| !nodes.contains(node) && is_prompt(**node);
            let is_steady = |node: &NodeId| {
                !self.fleet.health.of(*node).is_about_to_lag(world.now, state, *node)
            };
            let rest = || group.acting.iter().filter(stays).copied().filter(is_steady);
            let reaches = |from: NodeId, to| !state.cuts.contains(&(from.into(), to));
            let can_talk = |one, other| reaches(one, other) && reaches(other, one);
            let domain = |node| state.domain_of(&state.nodes[&node]);
            let is_pair = |one, other| domain(one) != domain(other) && can_talk(one, other);
            let has_pair = rest().any(|one| rest().any(|other| is_pair(one, other)));
            let is_safe = has_pair && self.fleet.groups.is_active(*id, group);
            // A learner that is wanted may take a laggard's place at any moment.
            let is_wanted = |node: &NodeId| {
                group.out() == Some(*node) || group.learner(*node).is_some_and(|it| it.wanted)
            };
            !is_safe && nodes.iter().any(|node| group.acting.contains(node) || is_wanted(node))
        });
        let groups_at_risk = at_risk.count().clamped::<u32>();
        // A host may bear the name of its one node.
        let is_place =
            |name: &str| state.nodes.values().any(|it| it.host == name || it.rack == name);
        let is_node = |name: &str| {
            name.starts_with("node=") || state.find_node(name).is_ok() && !is_place(name)
        };
        let machines: Vec<_> = names.iter().filter(|name| !is_node(name)).cloned().collect();
        let going = quorum::voters_beside(world, &state.find_nodes(&machines)?);
        let monitors_needed = quorum::needed(world, &going);
        Ok(StopAdvice {
            ok: groups_at_risk == 0 && monitors_needed.is_empty(),
            groups_at_risk,
            nodes: nodes.iter().map(|node| state.nodes[node].name.clone()).collect(),
            monitors_needed,
        })
    }
}
