//! What leaves do to one group, and what keeps them from doing it.

use super::*;

impl Script {
    /// What `node` would send now, if every group had consented.
    pub(super) fn consented(&self, node: NodeId) -> Command {
        let back = Back::without_consents(&self.state.map, node).unwrap();
        Command::Back(node, Back { except: Vec::new(), ..back })
    }

    pub(super) fn leave_of(&self, node: NodeId) -> Command {
        Command::Leave(node, Leave::of(&self.state.map, node).unwrap())
    }

    fn command_group(&mut self, command: GroupCommand) {
        self.apply([Command::Group(GROUP, self.group().interval, command)]);
    }

    fn changes(&mut self, command: Command) -> Vec<Change> {
        let delta = self.state.apply(Proposal { unix_ms: 0, commands: vec![command] });
        delta.map_or(Vec::new(), |delta| delta.changes)
    }
}

#[test]
fn a_leave_and_a_return_are_one_change_each() {
    let mut script = Script::new(6);
    let [a, ..] = script.home;
    assert_eq!(script.changes(script.leave_of(a)), [Change::Leave(a)]);
    assert_eq!(script.layout(), "bc~a");
    assert_eq!(script.changes(script.consented(a)), [Change::Back(a)]);
    assert_eq!(script.layout(), "abc");
}

#[test]
fn a_map_that_is_stored_or_sent_during_leaves_keeps_its_roles_and_intervals() {
    let mut script = Script::new(6);
    let [a, b, c] = script.home;
    script.drain(c).unwrap();
    script.lag(&[a], &[]);
    script.lag(&[b], &[]);
    let bytes = postcard::to_stdvec(&script.state.map).unwrap();
    assert_eq!(postcard::from_bytes::<Map>(&bytes).unwrap(), *script.state.map);
}

#[test]
fn a_fact_that_changes_no_role_begins_no_interval_unless_it_is_about_the_member_that_is_out() {
    let mut script = Script::new(6);
    let [a, _, c] = script.home;
    script.lag(&[a], &[]);
    let interval = script.group().interval;
    script.lag(&[c], &[]);
    script.apply([script.consented(c)]);
    assert_eq!(script.group().interval, interval);
    script.lag(&[a], &[]);
    assert!(script.group().interval > interval);
}

#[test]
fn a_node_that_has_had_two_leaves_in_a_row_leads_only_after_a_calm() {
    let mut script = Script::new(6);
    let [a, ..] = script.home;
    for layout in ["abc", "bac"] {
        script.lag(&[a], &[]);
        script.apply([script.consented(a), Command::Calm]);
        assert_eq!(script.layout(), layout);
    }
    let calm = script.state.apply(Proposal { unix_ms: 5000, commands: vec![Command::Calm] });
    assert_eq!(calm.unwrap().changes, [Change::Unsteady(a, false)]);
    assert_eq!(script.layout(), "abc");
}

#[test]
fn nobody_goes_out_in_favour_of_a_member_that_is_dead_doubted_or_cut_off() {
    let troubles: [fn(&mut Script); 4] = [
        |script| script.kill(&[script.home[1], script.home[2]]),
        |script| script.command_group(GroupCommand::Stale(script.home[1..].try_into().unwrap())),
        |script| script.cut(script.home[1].into(), script.home[2]),
        |script| {
            script.has_markers = false;
            script.restart(script.home[1]);
        },
    ];
    for trouble in troubles {
        let mut script = Script::new(6);
        let [a, ..] = script.home;
        trouble(&mut script);
        script.lag(&[a], &[]);
        assert!(script.group().acting.contains(&a), "{}", script.layout());
    }
}

#[test]
fn nobody_goes_out_in_favour_of_members_that_the_same_entry_finds_dead() {
    let mut script = Script::new(6);
    let [a, b, c] = script.home;
    let down = |node| {
        Command::Node(
            node,
            script.mark_of(node).incarnation,
            NodeCommand::Down { reason: "".into() },
        )
    };
    script.apply([script.leave_of(a), down(b), down(c)]);
    assert_eq!(script.layout(), "abc+x");
}

#[test]
fn nobody_goes_out_in_favour_of_two_that_new_labels_have_put_on_one_host() {
    let mut script = Script::new(3);
    let [a, b, c] = script.home;
    let boot = Boot { host: format!("n{b}"), ..boot_of(c, script.mark_of(c), 99) };
    script.apply([Command::Boot(c, Box::new(boot))]);
    script.lag(&[a], &[]);
    assert!(script.group().acting.contains(&a), "{}", script.layout());
}

#[test]
fn a_group_whose_doubts_are_lifted_during_a_leave_drops_that_member_in_a_new_interval() {
    let mut script = Script::new(6);
    let [_, b, c] = script.home;
    script.has_markers = false;
    script.restart(b);
    script.lag(&[c], &[]);
    let interval = script.group().interval;
    script.command_group(GroupCommand::Active);
    assert!(script.layout() == "ab~c" && script.group().interval > interval);
}

#[test]
fn of_two_leaves_in_one_entry_the_same_stays_out_whichever_is_renewed() {
    let mut script = Script::new(6);
    let [a, b, _] = script.home;
    script.lag(&[b, a], &[]);
    for node in [a, b, a] {
        script.lag(&[node], &[]);
        assert_eq!(script.group().out(), Some(a.min(b)));
    }
}

#[test]
fn two_that_come_back_in_one_entry_pin_nothing() {
    let mut script = Script::new(6);
    let [a, b, _] = script.home;
    script.lag(&[a, b], &[]);
    script.apply([script.consented(a), script.consented(b)]);
    assert_eq!(script.layout(), "abc");
}

#[test]
fn a_node_that_another_has_put_out_by_coming_back_has_no_consent() {
    let mut script = Script::new(6);
    let [a, b, _] = script.home;
    script.lag(&[a], &[]);
    script.lag(&[b], &[]);
    let early = script.consented(b);
    script.apply([script.consented(a)]);
    script.apply([early]);
    assert_eq!(script.layout(), "ac+b");
}

#[test]
fn a_split_voids_every_consent() {
    let mut script = Script::new(6);
    let ([a, ..], groups) = (script.home, script.state.map.groups.len());
    script.lag(&[a], &[]);
    script.apply([script.consented(a), Command::Split { groups }]);
    assert!(!script.state.map.is_lagging(a));
    assert!(script.state.map.groups.iter().all(|group| !group.acting.contains(&a)));
}

#[test]
fn a_promotion_from_before_a_leave_is_ignored() {
    let mut script = Script::new(4);
    let [_, b, c] = script.home;
    script.drain(c).unwrap();
    let request = script.promotion(script.group().learners[0].node);
    script.lag(&[b], &[]);
    assert_eq!(script.changes(request), []);
}

#[test]
fn leaves_plan_nothing_in_a_group_of_two() {
    let mut script = Script::new(6);
    let [a, _, c] = script.home;
    script.kill(&[c]);
    assert_eq!(script.changes(script.leave_of(a)), [Change::Leave(a)]);
    assert_eq!(script.layout(), "ba");
    script.restart(c);
    assert_eq!(script.changes(script.leave_of(c)), [Change::Leave(c)]);
    assert_eq!(script.layout(), "ba~c");
    assert_eq!(script.changes(script.consented(c)), [Change::Back(c)]);
    assert_eq!(script.layout(), "ba+c");
}

#[test]
fn every_pin_remembers_the_member_that_was_out_and_begins_an_interval() {
    let pins: [fn(&mut Script); 6] = [
        |script| script.restart(script.home[0]),
        |script| script.restart(script.home[2]),
        |script| script.kill(&[script.home[2]]),
        |script| script.sideline(&[script.home[1]]),
        |script| script.apply([Command::LongLag(vec![script.home[2]])]),
        |script| {
            script.apply([Command::Order(Key(1), Order::Set(Setting::Isolation(false)), None)])
        },
    ];
    for pin in pins {
        let mut script = Script::new(6);
        let c = script.home[2];
        script.lag(&[c], &[]);
        let left = script.group().interval;
        pin(&mut script);
        let former = script.state.doubts[0].former.map(|it| (it.node, it.dropped_in));
        assert_eq!((former, script.group().out()), (Some((c, left)), None));
        assert!(script.group().interval > left && !script.group().acting.contains(&c));
    }
}

#[test]
fn a_command_that_changes_nothing_pins_nothing() {
    let mut script = Script::new(6);
    let c = script.home[2];
    script.lag(&[c], &[]);
    for report in [GroupCommand::Active, GroupCommand::HeldUp] {
        assert_eq!(script.changes(Command::Group(GROUP, script.group().interval, report)), []);
    }
    script.restart((0..6).map(NodeId).find(|node| !script.home.contains(node)).unwrap());
    assert_eq!(script.group().out(), Some(c));
}

#[test]
fn a_leave_that_is_late_repeated_or_of_another_life_does_nothing() {
    let mut script = Script::new(6);
    let [a, b, _] = script.home;
    let [of_a, of_b] = [a, b].map(|node| script.leave_of(node));
    script.apply([of_a.clone()]);
    assert_eq!(script.changes(of_a.clone()), []);
    script.apply([script.consented(a)]);
    assert_eq!(script.changes(of_a), []);
    script.restart(b);
    assert_eq!(script.changes(of_b), []);
}

#[test]
fn a_return_names_no_map_to_come_and_pins_no_group_of_others() {
    let mut script = Script::new(6);
    let [a, b, _] = script.home;
    script.lag(&[a], &[]);
    script.lag(&[b], &[]);
    let except = script.state.map.all_groups().map(|(id, _)| id).collect();
    let back = Back { except, ..Back::without_consents(&script.state.map, b).unwrap() };
    let ahead = Back { seen: back.seen.next(), ..back.clone() };
    assert_eq!(script.changes(Command::Back(b, ahead)), []);
    let before = script.state.map.clone();
    for change in script.changes(Command::Back(b, back)) {
        let Change::Group(id, _) = change else { continue };
        assert_eq!(before.group(id).unwrap().out(), Some(b));
    }
    assert_eq!(script.group().out(), Some(a));
}

#[test]
fn a_leave_is_not_undone_when_the_other_two_prove_stale() {
    let mut script = Script::new(6);
    let c = script.home[2];
    script.lag(&[c], &[]);
    script.command_group(GroupCommand::Stale(script.home[..2].try_into().unwrap()));
    assert!(!script.group().acting.contains(&c), "it may lack writes that the two acknowledged");
    assert_eq!(script.state.salvageable(GROUP, script.group()).next(), Some(c));
}
