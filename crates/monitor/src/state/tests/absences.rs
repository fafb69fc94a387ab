//! What a death and a boot do to a group, when the node has a leave.

use ballast_map::Format;

use super::*;

impl Script {
    fn with_absences() -> Self {
        let mut script = Self::new(6);
        Arc::make_mut(&mut script.state.map).settings.format = Format::TEN;
        script
    }

    fn deaths(&self, nodes: &[NodeId]) -> Vec<Command> {
        let down = NodeCommand::Down { reason: String::new() };
        let down = |&node| Command::Node(node, self.mark_of(node).incarnation, down.clone());
        nodes.iter().map(down).chain(nodes.iter().map(|node| self.leave_of(*node))).collect()
    }

    fn lose(&mut self, nodes: &[NodeId]) {
        self.apply(self.deaths(nodes));
    }

    /// Whether `act` has had any group planned.
    fn plans(&mut self, act: impl FnOnce(&mut Self)) -> bool {
        let planned = |script: &Self| {
            Vec::from_iter(
                script.state.map.groups.iter().map(|it| (it.is_plain(), it.planned_interval())),
            )
        };
        let before = planned(self);
        act(self);
        planned(self) != before
    }
}

#[test]
fn a_death_a_boot_and_a_return_plan_no_group() {
    let mut script = Script::with_absences();
    let [a, ..] = script.home;
    assert!(!script.plans(|it| it.lose(&[a])));
    assert_eq!((script.layout().as_str(), script.state.map.is_alive(a)), ("bc~a", false));
    let interval = script.group().interval;
    assert!(!script.plans(|it| it.restart(a)));
    assert!(script.layout() == "bc~a" && script.group().interval == interval);
    assert!(!script.plans(|it| it.restart(a)));
    assert!(script.layout() == "bc~a" && script.group().interval > interval);
    assert!(!script.plans(|it| it.apply([it.consented(a)])));
    assert_eq!(script.layout(), "abc");
}

#[test]
fn nor_does_a_wrong_verdict() {
    let mut script = Script::with_absences();
    let [a, ..] = script.home;
    assert!(!script.plans(|script| {
        script.lose(&[a]);
        script.tell(&[a], NodeCommand::Up);
        script.apply([script.consented(a)]);
    }));
    assert_eq!(script.layout(), "abc");
}

#[test]
fn before_format_10_or_without_a_leave_a_death_is_planned() {
    let mut script = Script::new(6);
    script.lose(&[script.home[0]]);
    assert_eq!(script.layout(), "bc");
    let mut script = Script::with_absences();
    script.lag(&[script.home[0]], &[]);
    script.kill(&[script.home[0]]);
    assert_eq!(script.layout(), "bc");
}

#[test]
fn a_long_absence_is_planned_and_remembered() {
    let mut script = Script::with_absences();
    let [a, ..] = script.home;
    script.lose(&[a]);
    script.apply([Command::LongLag(vec![a])]);
    assert_eq!(script.layout(), "bc");
    assert_eq!(script.state.doubts[0].former.map(|it| it.node), Some(a));
}

#[test]
fn a_group_that_loses_its_second_copy_recruits_at_once() {
    let troubles: [fn(&mut Script); 2] = [
        |script| script.lose(&[script.home[1]]),
        |script| {
            script.lag(&[script.home[1]], &[]);
            script.apply([Command::LongLag(vec![script.home[1]])]);
        },
    ];
    for trouble in troubles {
        let mut script = Script::with_absences();
        script.lose(&[script.home[0]]);
        trouble(&mut script);
        assert_eq!(script.layout(), "cb+x");
    }
}

#[test]
fn members_that_die_together_both_stay() {
    let mut script = Script::with_absences();
    let [a, b, _] = script.home;
    script.lose(&[a, b]);
    assert_eq!(script.layout(), "cab+x");
}

#[test]
fn a_dead_member_does_not_stay_in_place_of_one_that_only_lags() {
    for (dead, laggard, layout) in [(0, 1, "cb"), (1, 0, "ca")] {
        let mut script = Script::with_absences();
        let mut commands = script.deaths(&[script.home[dead]]);
        commands.push(script.leave_of(script.home[laggard]));
        script.apply(commands);
        assert_eq!(script.layout(), layout);
    }
}

#[test]
fn a_disk_that_is_not_proved_must_be_promoted() {
    let mut script = Script::with_absences();
    let [a, ..] = script.home;
    script.lose(&[a]);
    script.has_markers = false;
    script.restart(a);
    assert!(script.layout() == "bc+a" && !script.state.map.is_lagging(a));
}

#[test]
fn a_node_that_is_down_does_not_come_back_whatever_it_says() {
    let mut script = Script::with_absences();
    let [a, ..] = script.home;
    script.lose(&[a]);
    script.apply([script.consented(a)]);
    assert_eq!(script.layout(), "bc");
}
