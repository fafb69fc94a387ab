//! Going round a link that is slow only between two processes.
//!
//! Neither end is sick, so no witness can see it and nobody is sidelined. The one that complains is
//! asked to ping the node and two controls, and if the node alone is slow the monitor makes a *detour*:
//! groups choose primaries that do not need that path. All three copies stay, so a wrong detour costs
//! only some balance, and one party's word is enough. A party to which everyone is slow gets none, and
//! one that lies gets few.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{NodeId, NodeState, Peer, Time};

use super::detect::Case;
use super::links::Path;
use super::series::{Fading, SPANS};
use super::{Health, PROPOSE_AGAIN, RELAPSE, SUSPECT, most_link_trials, policy};
use crate::state::{Command, State};

const MOST_TRIALS: usize = 4;
/// The seconds of harm that put a path on trial, and the most that count, so that a trial soon ends.
const HARM: (f64, f64) = (0.04, 0.2);
/// For one gateway with all its lanes, or one node.
const MOST_DETOURS_EACH: usize = 2;
/// How long a path's detours count against it.
const MEMORY: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct Paths {
    suspicion: BTreeMap<Path, Fading>,
    pasts: BTreeMap<Path, Past>,
    /// When a detour was last proposed.
    proposed: Option<Time>,
}

struct Past {
    clean_since: Time,
    /// How many detours have ended.
    offences: u32,
}

impl Paths {
    pub fn suspect(&mut self, now: Time, path: Path, harm: f64) {
        let suspicion = self.suspicion.entry(path).or_default();
        suspicion.add(now, SPANS[1], harm.min(HARM.1 - suspicion.get(now, SPANS[1])));
    }

    /// The paths that are to be timed: the detours, and the most suspect of those that could have one.
    pub fn on_trial(&mut self, now: Time, state: &State) -> Vec<Path> {
        let harm = |suspicion: &Fading| suspicion.get(now, SPANS[1]);
        self.suspicion.retain(|path, it| harm(it) > HARM.0 / 8.0 && may_detour(state, *path));
        let mut suspects: Vec<_> =
            self.suspicion.iter().filter(|(_, it)| harm(it) >= HARM.0).collect();
        suspects.sort_by(|(_, a), (_, b)| harm(b).total_cmp(&harm(a)));
        let suspects = suspects.into_iter().map(|(path, _)| path).take(MOST_TRIALS);
        state.detours.iter().chain(suspects).copied().collect()
    }

    /// Returns the detours that are over.
    fn review(&mut self, now: Time, state: &State) -> Vec<Path> {
        self.pasts.retain(|_, past| now - past.clean_since < MEMORY);
        let is_over = |path: &Path| {
            let past = self.pasts.entry(*path).or_insert(Past { clean_since: now, offences: 0 });
            let has_served = now - past.clean_since >= policy::probation(past.offences + 1);
            past.offences += u32::from(has_served);
            has_served || !state.map.settings.isolation || !are_up(state, *path)
        };
        state.detours.iter().copied().filter(is_over).collect()
    }

    fn start_probation(&mut self, now: Time, path: Path) {
        self.pasts.entry(path).or_insert(Past { clean_since: now, offences: 0 }).clean_since = now;
    }
}

impl Health {
    /// A gateway's word that its writes to these primaries are later than those to the rest.
    pub fn handle_late_primaries(&mut self, now: Time, from: Peer, late: &[(NodeId, Duration)]) {
        let late = late.iter().take(MOST_DETOURS_EACH);
        for (node, harm) in late.filter(|(node, _)| self.records.contains_key(node)) {
            self.paths.suspect(now, (from, *node), harm.as_secs_f64());
        }
    }

    pub(super) fn consider_path(&mut self, now: Time, state: &State, path: Path) {
        let controls = self.trials.controls.get(&path.0);
        let Some(controls) = controls.filter(|_| self.trials.paths.contains(&path)) else { return };
        let case = Case { is_probation: state.detours.contains(&path), ..Case::LINK };
        let Some(finding) = self.links.judge(now, path, controls, case) else { return };
        if case.is_probation && finding.strength >= RELAPSE {
            self.paths.start_probation(now, path);
            self.links.forget(|it| it == path);
        } else if !case.is_probation && finding.strength >= SUSPECT {
            self.paths.suspect(now, path, HARM.0);
        }
        // If the node is slow from everywhere, a detour is no cure.
        if !case.is_probation && finding.strength >= RELAPSE {
            self.trials.links.open(now, path.1, most_link_trials(state));
        }
        let is_waiting = self.paths.proposed.is_some_and(|then| now - then < PROPOSE_AGAIN);
        if finding.strength >= 1.0
            && !is_waiting
            && may_detour(state, path)
            && !self.may_be_sidelined(now, state, path)
        {
            self.paths.proposed = Some(now);
            self.paths.start_probation(now, path);
            let reason = Some(format!("pings {}", finding.symptom));
            self.verdicts.push(Command::Detour { from: path.0, to: path.1, reason });
        }
    }

    pub(super) fn review_paths(&mut self, now: Time, state: &State) {
        for (from, to) in self.paths.review(now, state) {
            self.links.forget(|path| path == (from, to));
            self.verdicts.push(Command::Detour { from, to, reason: None });
        }
        self.trials.paths = self.paths.on_trial(now, state);
    }

    /// Whether the witnesses find one end slow too, and there is room to sideline it.
    fn may_be_sidelined(&self, now: Time, state: &State, path: Path) -> bool {
        let charges = ends(path).filter_map(|node| self.charge_links(now, node));
        let is_slow = charges.into_iter().any(|charge| charge.finding.strength >= RELAPSE / 2.0);
        is_slow && self.has_place(now, state)
    }
}

fn ends((from, to): Path) -> impl Iterator<Item = NodeId> {
    let from = if let Peer::Node(from) = from { Some(from) } else { None };
    from.into_iter().chain([to])
}

fn are_up(state: &State, path: Path) -> bool {
    ends(path).all(|node| state.map.state_of(node) == NodeState::Up)
}

/// Whether a detour is allowed, and would change anything.
fn may_detour(state: &State, path: Path) -> bool {
    let (from, to) = path;
    let is_covered = state.detours.iter().any(|detour| match (*detour, from) {
        ((Peer::Gateway(_), node), Peer::Gateway(_)) => node == to,
        (detour, _) => detour == path || Peer::Node(detour.1) == from && detour.0 == to.into(),
    });
    let own = state.detours.iter().filter(|(other, _)| match (*other, from) {
        (Peer::Gateway(other), Peer::Gateway(from)) => other.number == from.number,
        (other, _) => other == from,
    });
    state.map.settings.isolation
        && are_up(state, path)
        && !is_covered
        && own.count() < MOST_DETOURS_EACH
        && state.detours.len() < policy::most_detours(state.nodes.len())
}
