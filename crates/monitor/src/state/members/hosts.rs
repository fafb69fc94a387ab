//! Orders for whole hosts and racks. Each is carried out for all the nodes that it names, or none.

use std::collections::BTreeSet;

use ballast_map::NodeId;

use crate::admin::{Error, EventKind, HostOrder, NodeOrder};
use crate::state::{Node, State};

type Label = fn(&Node) -> &String;

/// What a name can stand for. `host=h1` says which, where `h1` alone could be either.
const LABELS: [(&str, Label); 3] =
    [("node", |node| &node.name), ("host", |node| &node.host), ("rack", |node| &node.rack)];

impl State {
    /// The nodes that have any of these as their name, their host or their rack.
    pub fn find_nodes(&self, names: &[String]) -> Result<BTreeSet<NodeId>, Error> {
        let mut all = BTreeSet::new();
        for name in names {
            all.extend(self.nodes_called(name)?);
        }
        Ok(all)
    }

    fn nodes_called(&self, place: &str) -> Result<Vec<NodeId>, Error> {
        let is_kind = |word: &str| LABELS.iter().any(|(kind, _)| *kind == word);
        let qualified = place.split_once('=').filter(|(kind, _)| is_kind(kind));
        let (wanted, name) = qualified.map_or((None, place), |(kind, name)| (Some(kind), name));
        let kinds = LABELS.iter().filter(|(kind, _)| wanted.is_none_or(|it| it == *kind));
        let mut meanings = kinds.filter_map(|(kind, label)| {
            let name = if *kind == "host" { self.host_called(name) } else { name };
            let nodes = self.nodes.iter().filter(|(_, node)| label(node) == name);
            let nodes: Vec<_> = nodes.map(|(id, _)| *id).collect();
            (!nodes.is_empty()).then_some((kind, nodes))
        });
        let missing = || Error::NotFound(format!("node, host or rack: {place}"));
        let (kind, nodes) = meanings.next().ok_or_else(missing)?;
        match meanings.find(|(_, others)| *others != nodes) {
            None => Ok(nodes),
            Some((other, _)) => Err(Error::Invalid(format!(
                "{name} is both a {kind} and a {other}: write {kind}={name} or {other}={name}"
            ))),
        }
    }

    /// A machine answers to each name that a node's file has for it.
    fn host_called<'a>(&'a self, name: &'a str) -> &'a str {
        self.nodes.values().find(|node| node.whereabouts.host == name).map_or(name, |it| &it.host)
    }

    pub(crate) fn order_hosts(&mut self, names: &[String], order: HostOrder) -> Result<(), Error> {
        let nodes = self.find_nodes(names)?;
        let each = match order {
            HostOrder::Drain => {
                let refusal = |why| format!("cannot drain {}: {why}", names.join(", "));
                let stays = |node| !nodes.contains(&node);
                self.check_room_on(stays)
                    .map_err(|why| Error::Refused(refusal(why.to_string())))?;
                nodes.iter().for_each(|&id| self.drain(id));
                return Ok(());
            }
            HostOrder::Maintenance(is_on) => {
                nodes.iter().for_each(|&id| self.set_maintenance(id, is_on));
                return Ok(());
            }
            HostOrder::Undrain => NodeOrder::Undrain,
            HostOrder::Sideline => NodeOrder::Sideline,
            HostOrder::Readmit => {
                nodes.iter().try_for_each(|&id| self.check_readmission(id))?;
                NodeOrder::Readmit
            }
        };
        nodes.into_iter().try_for_each(|id| self.order_node(id, each))
    }

    fn set_maintenance(&mut self, id: NodeId, is_on: bool) {
        if std::mem::replace(&mut self.node_mut(id).in_maintenance, is_on) != is_on {
            let detail = if is_on { "maintenance begins" } else { "maintenance ends" };
            self.touch(id, EventKind::Ordered, detail);
        }
    }
}
