//! Every way in which two monitors can lose their disks during two terms, with votes in flight.
//!
//! Monitor 0 goes back and rejoins. One of monitors 3 and 4 may go back too, and after that only
//! reports. Monitors 1 and 2 may both stand in term 1, and 2 again in
//! term 2; a leader writes one entry. Any request that was ever sent may arrive at any later time,
//! and so may any answer: a candidate wins, or a leader commits, with any quorum of the answers sent.
//! What monitor 0 finds when it starts again is a [`Start`].

use ballast_cast::Cast;
use ballast_map::MonitorId;
use rustc_hash::FxHashSet;

use super::{Monitors, Report, floor};

/// Candidate and term.
const BALLOTS: [(usize, u8); 3] = [(1, 1), (2, 1), (2, 2)];

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Rule {
    TrustTheDisk,
    Reports,
    ReportsAndLives,
    /// With lives, and a report says whether its sender is sound.
    SoundReports,
}

/// How monitor 0 starts again.
#[derive(Clone, Copy, PartialEq)]
enum Start {
    /// On an old disk, with nothing to vouch for it.
    Unproved,
    /// On its own disk, as its marker shows.
    Proved,
    /// On an old disk that passes for proved. All that has happened was in a life that the proof
    /// knows nothing of, and that this many of the others have noted.
    Misled { informed: usize },
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Monitor {
    term: u8,
    has_voted: bool,
    /// Bit `t` is the entry of term `t`, so a larger log is a more up-to-date one.
    log: u8,
    is_old: bool,
    /// It can tell a [misled](Start::Misled) monitor 0 of the life that it has forgotten.
    is_informed: bool,
    /// Its term, log and age when it reported to monitor 0, and so learned of that one's new life.
    report: Option<(u8, u8, bool)>,
}

/// Each monitor's answer, if it has sent one: whether it then knew of the new life.
type Answers = [Option<bool>; 5];

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Ballot {
    /// The log with which the candidate stood.
    log: Option<u8>,
    votes: Answers,
    won: bool,
    acknowledgements: Answers,
    committed: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct World {
    monitors: [Monitor; 5],
    ballots: [Ballot; 3],
    has_crashed: bool,
    is_rejoining: bool,
    floor: u8,
}

struct Model {
    size: usize,
    rule: Rule,
    old_disks: usize,
    start: Start,
}

impl World {
    fn knows(&self, at: usize) -> bool {
        self.monitors[at].report.is_some() || at == 0 && self.has_crashed
    }

    fn enter(&mut self, at: usize, term: u8) -> Option<&mut Monitor> {
        let monitor = Some(&mut self.monitors[at]).filter(|it| !it.is_old)?;
        if term > monitor.term {
            (monitor.term, monitor.has_voted) = (term, false);
        }
        (monitor.term == term && !(at == 0 && self.is_rejoining)).then_some(monitor)
    }

    fn vote(mut self, at: usize, ballot: usize) -> Option<Self> {
        let (candidate, term) = BALLOTS[ballot];
        if at == candidate {
            self.ballots[ballot].log = Some(self.monitors[at].log);
        }
        let (log, floor) = (self.ballots[ballot].log?, if at == 0 { self.floor } else { 0 });
        let monitor =
            self.enter(at, term).filter(|it| !it.has_voted && log >= it.log.max(floor))?;
        monitor.has_voted = true;
        let knows = self.knows(at);
        self.ballots[ballot].votes[at].get_or_insert(knows);
        Some(self)
    }

    fn append(mut self, at: usize, ballot: usize) -> Option<Self> {
        let log = self.ballots[ballot].log.filter(|_| self.ballots[ballot].won)?;
        self.enter(at, BALLOTS[ballot].1)?.log = log | 1 << BALLOTS[ballot].1;
        let knows = self.knows(at);
        self.ballots[ballot].acknowledgements[at].get_or_insert(knows);
        Some(self)
    }

    fn report(mut self, at: usize) -> Option<Self> {
        let monitor = &mut self.monitors[at];
        monitor.report.get_or_insert((monitor.term, monitor.log, monitor.is_old));
        (self.is_rejoining && at != 0).then_some(self)
    }

    /// Forgets what can no longer matter, and which of the two last monitors is which.
    fn simplified(mut self, size: usize) -> Self {
        for (ballot, (candidate, term)) in self.ballots.iter_mut().zip(BALLOTS) {
            let is_over = self.monitors[candidate].term > term;
            if ballot.won || is_over {
                ballot.votes = Answers::default();
            }
            if ballot.committed || is_over || term == 2 {
                ballot.acknowledgements = Answers::default();
            }
        }
        if !self.is_rejoining {
            self.monitors.iter_mut().for_each(|it| it.report = it.report.and(Some((0, 0, false))));
        }
        let all_about = |at: usize| {
            (self.monitors[at], self.ballots.map(|it| (it.votes[at], it.acknowledgements[at])))
        };
        if size == 5 && all_about(3) > all_about(4) {
            self.monitors.swap(3, 4);
            for ballot in &mut self.ballots {
                ballot.votes.swap(3, 4);
                ballot.acknowledgements.swap(3, 4);
            }
        }
        self
    }

    fn violation(&self) -> Option<&'static str> {
        let [first, rival, later] = self.ballots;
        if first.won && rival.won {
            return Some("two leaders in one term");
        }
        let is_lost = (first.committed || rival.committed) && later.won && later.log == Some(0);
        is_lost.then_some("a committed entry is lost")
    }
}

impl Model {
    /// With lives, an answer from monitor 0's old life is dropped as soon as the counter, or any
    /// other answer that it counts, knows of the new one.
    fn has_quorum(&self, world: &World, ballot: usize, answers: &Answers) -> bool {
        let (counter, term) = BALLOTS[ballot];
        let count = |counts: fn(&Option<bool>) -> bool, from| {
            answers[from..].iter().filter(|it| counts(it)).count()
        };
        let is_void = self.rule >= Rule::ReportsAndLives && answers[0] == Some(false);
        let with_old_life =
            if world.knows(counter) { 0 } else { count(|it| *it == Some(false), 0) };
        let counted = count(Option::is_some, usize::from(is_void)).max(with_old_life);
        world.monitors[counter].term == term && counted * 2 > self.size
    }

    fn conclude(&self, mut world: World, index: usize) -> World {
        let ballot = world.ballots[index];
        world.ballots[index].won |= self.has_quorum(&world, index, &ballot.votes);
        world.ballots[index].committed |= self.has_quorum(&world, index, &ballot.acknowledgements);
        world.append(BALLOTS[index].0, index).unwrap_or(world)
    }

    fn crash(&self, mut world: World) -> Option<World> {
        if self.start != Start::Proved {
            world.monitors[0] = Monitor::default();
        }
        world.is_rejoining = self.rule != Rule::TrustTheDisk;
        (!std::mem::replace(&mut world.has_crashed, true)).then_some(world)
    }

    /// It matters only for what it then reports, so it may as well happen just before.
    fn crash_another(&self, mut world: World, at: usize) -> Option<World> {
        let is_spent = self.old_disks < 2 || world.monitors.iter().any(|it| it.is_old);
        (!is_spent && world.monitors[at].report.is_none()).then_some(())?;
        world.monitors[at] = Monitor { is_old: true, ..Monitor::default() };
        world.report(at)
    }

    fn rejoin(&self, mut world: World) -> Option<World> {
        world.is_rejoining.then_some(())?;
        let ids = || (0..self.size as u64).map(MonitorId);
        let voters: Monitors = ids().collect();
        let report = |(term, log, is_old): (u8, u8, bool)| Report {
            term: term.into(),
            last: (log.into(), 1),
            voters: voters.clone(),
            is_sound: !is_old || self.rule < Rule::SoundReports,
            ..Report::default()
        };
        let reports =
            ids().zip(world.monitors).filter_map(|(id, it)| Some((id, report(it.report?))));
        let is_told = world.monitors.iter().any(|it| it.is_informed && it.report.is_some());
        let Monitor { term, log, .. } = world.monitors[0];
        let is_sound = self.start != Start::Unproved && !is_told;
        let own = Report { is_sound, ..report((term, log, false)) };
        let floor = floor(MonitorId(0), &own, &reports.collect())?;
        world.monitors[0] =
            Monitor { term: floor.term.exact::<u8>(), has_voted: true, log, ..Monitor::default() };
        (world.is_rejoining, world.floor) = (false, floor.last.0.exact::<u8>());
        Some(world)
    }

    fn successors(&self, world: World) -> Vec<World> {
        let mut next = vec![self.crash(world), self.rejoin(world)];
        next.extend((0..self.size).map(|at| world.report(at)));
        next.extend((3..self.size).map(|at| self.crash_another(world, at)));
        for ballot in 0..BALLOTS.len() {
            next.push(Some(self.conclude(world, ballot)));
            next.extend(
                (0..self.size).flat_map(|at| [world.vote(at, ballot), world.append(at, ballot)]),
            );
        }
        next.into_iter()
            .flatten()
            .map(|next| next.simplified(self.size))
            .filter(|next| *next != world)
            .collect()
    }

    /// One for each choice of the monitors that are informed.
    fn first_worlds(&self) -> Vec<World> {
        let informed = if let Start::Misled { informed } = self.start { informed } else { 0 };
        let choices = (0..1_usize << (self.size - 1)).map(|others| others << 1);
        let worlds = choices.map(|chosen| {
            let is_informed = |at: usize| chosen >> at & 1 == 1;
            let monitor = |at| Monitor { is_informed: is_informed(at), ..Monitor::default() };
            World { monitors: std::array::from_fn(monitor), ..World::default() }
        });
        let count = |world: &World| world.monitors.iter().filter(|it| it.is_informed).count();
        worlds.filter(|world| count(world) == informed).collect()
    }

    /// What can go wrong, in order.
    fn violations(&self) -> Vec<&'static str> {
        let (mut seen, mut stack, mut found) =
            (FxHashSet::default(), self.first_worlds(), Vec::new());
        while let Some(world) = stack.pop().filter(|_| found.len() < 2) {
            match world.violation() {
                Some(violation) if found.contains(&violation) => {}
                Some(violation) => found.push(violation),
                None => {
                    stack.extend(self.successors(world).into_iter().filter(|it| seen.insert(*it)))
                }
            }
        }
        println!("{} monitors: {} states", self.size, seen.len());
        found.sort_unstable();
        found
    }
}

const BOTH: [&str; 2] = ["a committed entry is lost", "two leaders in one term"];

#[test]
fn plain_raft_fails_with_an_old_disk() {
    assert_eq!(
        Model { size: 3, rule: Rule::TrustTheDisk, old_disks: 1, start: Start::Unproved }
            .violations(),
        BOTH
    );
}

#[test]
fn reports_alone_serve_three_monitors_but_not_five() {
    assert!(
        Model { size: 3, rule: Rule::Reports, old_disks: 1, start: Start::Unproved }
            .violations()
            .is_empty()
    );
    assert_eq!(
        Model { size: 5, rule: Rule::Reports, old_disks: 1, start: Start::Unproved }.violations(),
        BOTH
    );
}

#[test]
fn with_two_old_disks_lives_are_not_enough() {
    assert_eq!(
        Model { size: 5, rule: Rule::ReportsAndLives, old_disks: 2, start: Start::Unproved }
            .violations(),
        BOTH
    );
}

#[test]
fn sound_reports_and_lives_are_safe() {
    for size in 3..=5 {
        assert!(
            Model { size, rule: Rule::SoundReports, old_disks: 2, start: Start::Unproved }
                .violations()
                .is_empty()
        );
    }
}

fn after(size: usize, start: Start) -> Vec<&'static str> {
    Model { size, rule: Rule::SoundReports, old_disks: 2, start }.violations()
}

#[test]
fn a_proved_disk_needs_only_a_majority_that_it_is_part_of() {
    for size in 3..=5 {
        assert!(after(size, Start::Proved).is_empty());
    }
}

/// The life on the other host began unproved, so half of the monitors have noted it.
#[test]
fn a_marker_that_was_left_behind_on_another_host_misleads_nobody() {
    for size in 3..=5 {
        assert!(after(size, Start::Misled { informed: size.div_ceil(2) }).is_empty());
    }
}

/// The record of a clean stop would go back with its disk, and the life after it would have begun as proved.
#[test]
fn a_clean_stop_would_not_do_for_a_marker() {
    assert_eq!(after(3, Start::Misled { informed: 1 }), BOTH);
}
