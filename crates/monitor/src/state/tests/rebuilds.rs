//! A rebuild takes no room that tenants need, and does not delay a group's second copy.

use ballast_map::Format;

use super::*;

impl Script {
    fn in_newest_format(mut self) -> Self {
        let order = Order::RaiseFormat { format: Format::NEWEST, without: Vec::new() };
        self.apply([Command::Order(Key(1), order, None)]);
        self
    }

    /// Each host has six disks, which are so full.
    fn of_hosts(hosts: u32, percent: u32) -> Self {
        let mut script =
            Self { state: State::default(), home: [NodeId(0); 3], nonce: 1, has_markers: true };
        let nodes = Vec::from_iter((0..hosts * 6).map(NodeId));
        let boots = nodes.iter().map(|&node| {
            let boot =
                Boot { host: format!("h{}", node.0 / 6), ..boot_of(node, Mark::default(), 1) };
            Command::Boot(node, Box::new(boot))
        });
        script.apply(boots.chain([Command::Found]));
        let progress = Progress { used_segments: percent * 10, ..Progress::default() };
        script.tell(&nodes, NodeCommand::Progress(progress));
        script.in_newest_format()
    }

    /// How many of these nodes are rebuilt, if they die together.
    fn rebuilt_of(&mut self, nodes: impl IntoIterator<Item = u32>) -> usize {
        let dead = Vec::from_iter(nodes.into_iter().map(NodeId));
        self.kill(&dead);
        dead.iter().for_each(|node| self.tell(&[*node], NodeCommand::Rebuild));
        self.state.nodes.values().filter(|node| node.out).count()
    }
}

#[test]
fn a_dead_hosts_disks_are_not_rebuilt_onto_each_other() {
    assert_eq!(Script::of_hosts(3, 10).rebuilt_of(0..6), 0);
    assert_eq!(Script::of_hosts(3, 10).rebuilt_of(0..5), 5);
}

#[test]
fn a_dead_host_is_rebuilt_only_if_all_of_it_fits() {
    assert_eq!(Script::of_hosts(4, 76).rebuilt_of(0..6), 0);
    assert_eq!(Script::of_hosts(4, 60).rebuilt_of(0..6), 6);
}

#[test]
fn data_that_has_yet_to_be_rebuilt_counts_against_the_next_rebuild() {
    assert!(Script::of_hosts(6, 82).rebuilt_of((0..36).step_by(6)) <= 3);
}

#[test]
fn a_group_on_one_copy_keeps_its_substitute_though_either_end_lags() {
    let mut script = Script::new(6).in_newest_format();
    let [a, b, survivor] = script.home;
    script.kill(&[a, b]);
    let learners = script.group().learners.clone();
    for node in [learners[0].node, survivor] {
        script.lag(&[node], &[]);
        script.apply([Command::LongLag(vec![node])]);
        assert_eq!(script.group().learners, learners);
    }
    let stuck = GroupCommand::Slow(learners[0].node);
    script.apply([Command::Group(GROUP, script.group().interval, stuck)]);
    assert_eq!(script.layout(), "cab+x");
    assert_ne!(script.group().learners, learners);
}

#[test]
fn its_new_homes_wait_until_it_has_a_second_copy() {
    for nodes in 6..12 {
        let mut script = Script::new(nodes).in_newest_format();
        let [a, b, _] = script.home;
        script.kill(&[a, b]);
        let learners = script.group().learners.clone();
        script.tell(&[a, b], NodeCommand::Rebuild);
        assert_eq!(script.group().learners, learners);
        script.promote_first();
        assert!(script.group().home.iter().all(|node| script.group().involves(*node)));
    }
}

#[test]
fn data_that_has_been_rebuilt_does_not_count_twice() {
    let mut script = Script::new(5).in_newest_format();
    let fill = |script: &mut Script, nodes: std::ops::Range<u32>| {
        for node in nodes.map(NodeId) {
            let groups = &script.state.map.groups;
            let held = groups.iter().filter(|group| group.acting.contains(&node)).count();
            let used_segments = (850 * held / groups.len()).try_into().unwrap();
            let progress = Progress { used_segments, ..Progress::default() };
            script.tell(&[node], NodeCommand::Progress(progress));
        }
    };
    fill(&mut script, 0..5);
    [0, 1].into_iter().for_each(|node| script.kill(&[NodeId(node)]));
    assert_eq!(script.rebuilt_of([0]), 1);
    for _ in 0..2 {
        let promotions = script.state.map.all_groups().filter_map(|(group, it)| {
            let (interval, learner) = (it.interval, it.learners.first()?.node);
            let incarnation = script.state.incarnation_of(learner)?;
            let promotion = Promotion { group, interval, learner, incarnation, bytes_copied: 0 };
            Some(Command::Group(group, interval, GroupCommand::Promote(promotion)))
        });
        script.apply(Vec::from_iter(promotions));
    }
    fill(&mut script, 2..5);
    assert_eq!(script.rebuilt_of([1]), 2);
}
