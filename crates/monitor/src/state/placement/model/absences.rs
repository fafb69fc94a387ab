//! The model with [absences](crate::state::placement::absence): a death comes with a leave, and a boot may keep one.
//!
//! A rule is left out by putting back what it has changed in the real state.

use ballast_wire::control::Boot;

use super::*;

/// What must never be so.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    /// A primary has settled on a log without the write.
    LostWrite,
    /// A member lacks the write, and the monitors take it for a witness.
    TrustedOldDisk,
    /// A plain group has a member that is down, so a leave could put its only live copy out.
    DeadMember,
    /// The primary waits for a life that has ended, and nothing will end the interval.
    ConsentToTheDead,
}

impl World {
    /// The death and the leave that [goes with it](crate::leader), if the life has not ended meanwhile.
    pub(super) fn find_absent(&mut self, node: NodeId, incarnation: Incarnation) {
        let before = self.state.clone();
        let down = Command::Node(node, incarnation, NodeCommand::Down { reason: "".into() });
        let leave = Command::Leave(node, Leave { incarnation, seen: self.state.map.epoch });
        self.state.apply(Proposal { unix_ms: 0, commands: vec![down, leave] });
        self.state.events.clear();
        let is_second = before.map.groups[0].out().is_some_and(|out| out != node);
        if self.without == Some(Without::PlanningSecondTroubles) && is_second {
            self.put_back(&before);
        }
    }

    pub(super) fn apply_boot(&mut self, node: NodeId, boot: Boot) {
        let before = self.without.is_some().then(|| self.state.clone());
        self.apply(Command::Boot(node, Box::new(boot)));
        let (Some(rule), Some(before)) = (self.without, before) else { return };
        let is_current = self.state.nodes[&node].age == DiskAge::Current;
        let (was_out, is_out) = (before.is_out_of_any(node), self.state.is_out_of_any(node));
        match rule {
            Without::PlanningAtBoot if is_current && before.map.is_lagging(node) => {
                self.put_back(&before)
            }
            Without::VoidingConsents if is_out => self.put_back(&before),
            Without::ProofOrVoiding if is_current && was_out => self.put_back(&before),
            Without::ProofAtBoot if is_current && was_out && !is_out => {
                self.put_back(&before);
                self.apply(Command::Leave(node, Leave::of(&self.state.map, node).unwrap()));
            }
            _ => {}
        }
    }

    /// The group and the leaves are as they were `before`. The nodes' records stay as they are.
    fn put_back(&mut self, before: &State) {
        let map = Arc::make_mut(&mut self.state.map);
        (map.groups, map.leaves) = (before.map.groups.clone(), before.map.leaves.clone());
        self.state.doubts.clone_from(&before.doubts);
        (self.state.fleet, self.state.restless) = Default::default();
    }

    fn has(&self, flaw: Flaw) -> bool {
        let (group, doubts) = (self.group(), &self.state.doubts[0]);
        match flaw {
            Flaw::LostWrite => self.has_lost_write,
            Flaw::TrustedOldDisk => {
                let is_doubted =
                    |node| doubts.unproved.contains(node) || doubts.stale.contains(node);
                let is_old = |node: &&NodeId| self.is_written && !self.host(**node).disk.has_write;
                self.hosts.iter().any(|it| it.is_keeper)
                    && !group.acting.iter().filter(is_old).all(is_doubted)
            }
            Flaw::DeadMember => {
                group.is_plain() && !group.acting.iter().all(|it| self.state.map.is_alive(*it))
            }
            Flaw::ConsentToTheDead => {
                self.consented_in == group.interval
                    && group.out().is_some_and(|node| self.incarnation(node) != self.consented_to)
            }
        }
    }
}

const FLAWS: [Flaw; 4] =
    [Flaw::LostWrite, Flaw::TrustedOldDisk, Flaw::DeadMember, Flaw::ConsentToTheDead];

fn faults(crashes: u8, verdicts: u8, promotions: u8) -> Faults {
    Faults { crashes, verdicts, promotions, stop_at_any_time: false, has_absences: true }
}

fn assert_flawless(faults: Faults, without: Option<Without>) {
    let states =
        search_for(faults, without, |world| FLAWS.iter().any(|it| world.has(*it))).unwrap();
    assert!(states > 10_000, "only {states} states were reached");
}

fn assert_leads_to(flaw: Flaw, faults: Faults, rule: Without) {
    let path = search_for(faults, Some(rule), |world| world.has(flaw));
    println!("without {rule:?}, {flaw:?}: {:?}", path.expect_err("the rule is needed"));
}

#[test]
fn a_write_outlives_two_old_disks_and_an_absence() {
    assert_flawless(Faults { stop_at_any_time: true, ..faults(2, 1, 1) }, None);
}

#[test]
fn a_write_outlives_an_old_disk_and_absences_that_overlap() {
    assert_flawless(faults(1, 2, 1), None);
}

#[test]
fn a_boot_that_changes_no_group_loses_the_write() {
    assert_leads_to(Flaw::TrustedOldDisk, faults(1, 2, 0), Without::PlanningAtBoot);
    assert_leads_to(Flaw::LostWrite, faults(2, 2, 0), Without::PlanningAtBoot);
}

#[test]
fn each_rule_of_an_absence_is_needed() {
    assert_leads_to(Flaw::ConsentToTheDead, faults(1, 1, 0), Without::VoidingConsents);
    assert_leads_to(Flaw::TrustedOldDisk, faults(1, 1, 0), Without::ProofOrVoiding);
    assert_leads_to(Flaw::DeadMember, faults(0, 2, 0), Without::PlanningSecondTroubles);
}

/// So the proof is a second guard.
#[test]
fn voided_consents_make_up_for_an_unproved_disk() {
    assert_flawless(faults(2, 1, 1), Some(Without::ProofAtBoot));
}
