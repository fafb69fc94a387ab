//! An operator who upgrades one process at a time while the faults go on, and does not wait for health.
//!
//! In the first round all but one process are upgraded, and `finish` must then be refused. In the second
//! they go back, all are upgraded, and the upgrade is finished. In the third all restart once more.

use std::collections::VecDeque;
use std::time::Duration;

use ballast_map::{Format, Peer, Time};
use ballast_monitor::admin::{Error, Order, Request};

use super::heal::PATIENCE;
use crate::world::{Cluster, Dice, PREVIOUS_FORMAT, Program, millis};

pub(super) const ROUNDS: u32 = 3;

enum Step {
    Install(Peer, Program),
    /// The answer is not awaited, and is a refusal while any member is away.
    Finish,
}

pub(super) struct Upgrade {
    dice: Dice,
    steps: VecDeque<(Time, Step)>,
    /// It stays on the previous release through the first round.
    last: Option<Peer>,
    /// Which of the rarer things have happened.
    pub reached: Vec<&'static str>,
}

fn finish() -> Request {
    Request::Order(Order::RaiseFormat { format: Format::NEWEST, without: Vec::new() })
}

impl Upgrade {
    pub fn new(dice: Dice) -> Self {
        Self { dice, steps: VecDeque::new(), last: None, reached: Vec::new() }
    }

    pub fn begin_round(&mut self, cluster: &Cluster, round: u32, length: Duration) {
        let mut steps = self.pass(cluster, Program::This);
        if round == 0
            && let Some(Step::Install(last, _)) = steps.pop()
        {
            self.last = Some(last);
        }
        if round == 1 {
            steps.splice(..0, self.pass(cluster, Program::Previous));
            steps.extend(cluster.peers().map(|_| Step::Finish));
        }
        let gap = length / u32::try_from(steps.len() + 1).expect("there are few processes");
        self.steps = (1..).map(|at| cluster.now() + gap * at).zip(steps).collect();
    }

    /// Every process, in any order.
    fn pass(&mut self, cluster: &Cluster, program: Program) -> Vec<Step> {
        let mut peers: Vec<_> = cluster.peers().map(|peer| (self.dice.any(), peer)).collect();
        peers.sort();
        peers.into_iter().map(|(_, peer)| Step::Install(peer, program)).collect()
    }

    pub fn next_due(&self) -> Time {
        self.steps.front().map_or(Time::NEVER, |(due, _)| *due)
    }

    pub fn act(&mut self, cluster: &mut Cluster) {
        while let Some((_, step)) = self.steps.pop_front_if(|(due, _)| *due <= cluster.now()) {
            match step {
                Step::Install(peer, program) => cluster.install(peer, program),
                Step::Finish => {
                    let monitor = self.dice.pick_from(cluster.monitors()).expect("there are some");
                    cluster.send_admin(monitor, finish());
                }
            }
        }
    }

    /// Once the cluster has healed.
    pub fn end_round(&mut self, cluster: &mut Cluster, round: u32) {
        assert!(self.steps.is_empty(), "every step falls within the round");
        if PREVIOUS_FORMAT == Format::NEWEST {
            return;
        }
        let is_member = |peer: &Peer| match peer {
            Peer::Monitor(id) => cluster.map().monitors.contains_key(id),
            Peer::Node(id) => cluster.map().nodes.contains_key(id),
            Peer::Gateway(id) => cluster.map().gateways.contains_key(id),
        };
        if let Some(last) = self.last.take().filter(is_member) {
            let answer = cluster.ask(finish());
            let is_refused = matches!(answer, Err(Error::Refused(_)));
            assert!(is_refused, "{last} runs the previous release, and finish gave {answer:?}");
            self.reached.push("RefusedToFinish");
        }
        if round == 1 {
            let is_finished = cluster.map().settings.format == Format::NEWEST;
            self.reached.push(if is_finished { "FinishedAmongFaults" } else { "FinishedAtRest" });
            let limit = cluster.now() + PATIENCE;
            while let Err(error) = cluster.ask(finish()) {
                assert!(cluster.now() < limit, "the upgrade cannot be finished: {error}");
                cluster.run_for(millis(100));
            }
        }
        let expected = if round == 0 { PREVIOUS_FORMAT } else { Format::NEWEST };
        assert_eq!(cluster.map().settings.format, expected, "the format after round {round}");
    }
}
