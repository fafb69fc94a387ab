//! Weighing the evidence against one node.

use std::time::Duration;

use ballast_map::{NodeId, Peer, Time};

use super::Health;
use super::detect::{Case, Finding, judge};
use super::record::{KINDS, Kind, Record};
use super::series::{SPANS, Series};
use crate::state::{Node, State};

/// A report that is older than this says nothing about the present.
const FRESH: Duration = Duration::from_millis(60);
/// How long the panel must have been probing before its silence about a fault means anything.
const LEAST_SITTING: Duration = Duration::from_millis(45);

/// The strongest finding against a node, and what it is about.
pub struct Charge {
    pub finding: Finding,
    subject: Subject,
}

enum Subject {
    Disk(Kind),
    /// By these witnesses.
    Links([NodeId; 2]),
}

impl Health {
    /// With `is_final`, it is nothing unless enough of the panel has just been heard from: if they
    /// have all turned slow together, the suspect may merely have been the first to say so.
    pub(super) fn charge_disk(
        &self,
        now: Time,
        state: &State,
        node: NodeId,
        is_final: bool,
    ) -> Option<Charge> {
        // One that is being drained has little to do, and would make all that work look slow.
        let works = |other: &NodeId| state.nodes.get(other).is_some_and(Node::takes_data);
        let others = || self.trials.panel.iter().filter(|other| **other != node && works(other));
        let heard = others().filter_map(|other| self.records.get(other));
        let peers: Vec<&Record> =
            heard.filter(|peer| !is_final || now - peer.heard <= FRESH).collect();
        let has_sat = self.trials.sitting_since.is_some_and(|since| now - since >= LEAST_SITTING);
        if is_final && !(has_sat && peers.len() * 2 > others().count()) {
            return None;
        }
        let (own, case) = (self.records.get(&node)?, self.case(node, false));
        let charges = KINDS.map(|kind| {
            let peers: Vec<&Series> = peers.iter().map(|peer| peer.series(kind)).collect();
            Charge {
                finding: judge(now, own.series(kind), &peers, case),
                subject: Subject::Disk(kind),
            }
        });
        charges.into_iter().max_by(|a, b| a.finding.strength.total_cmp(&b.finding.strength))
    }

    /// The second strongest testimony, so that no one witness convicts.
    pub(super) fn charge_links(&self, now: Time, node: NodeId) -> Option<Charge> {
        let testimony = self.trials.witnesses.iter().filter_map(|&witness| {
            let (path, case) = ((witness.into(), node), self.case(node, true));
            Some((witness, self.links.judge(now, path, &self.trials.controls[&path.0], case)?))
        });
        let mut testimony: Vec<_> = testimony.collect();
        testimony.sort_by(|(_, a), (_, b)| b.strength.total_cmp(&a.strength));
        let &[(first, _), (second, finding)] = testimony.first_chunk()?;
        Some(Charge { finding, subject: Subject::Links([first, second]) })
    }

    fn case(&self, node: NodeId, is_link: bool) -> Case {
        let hiccup = if is_link { Duration::ZERO } else { self.norms.hiccup };
        Case { is_link, is_probation: self.trials.probationers.contains(&node), hiccup }
    }
}

impl Charge {
    /// In plain words.
    pub fn describe(&self, now: Time, record: &Record, state: &State) -> String {
        let (symptom, errors) = (self.finding.symptom, record.errors.get(now, SPANS[2]).round());
        match self.subject {
            Subject::Disk(Kind::Reads) if errors > 1.0 => format!("its disk failed {errors} reads"),
            Subject::Disk(Kind::Reads) => format!("its disk's reads {symptom}"),
            Subject::Disk(Kind::Writes) => format!("its disk's writes {symptom}"),
            Subject::Links(witnesses) => {
                let [first, second] = witnesses.map(|node| state.name_of(Peer::Node(node)));
                format!(
                    "its link or its processor is slow, say {first} and {second}: pings {symptom}"
                )
            }
        }
    }
}
