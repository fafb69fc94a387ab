use std::net::Ipv4Addr;

use ballast_wire::Mark;

use super::*;
use crate::applier::tests::by_name;
use crate::state::tests::boot_of;
use crate::state::{Command, NodeCommand, Progress, Proposal};

#[derive(Default)]
struct Fleet {
    state: State,
    nonce: u64,
}

fn address(last: u8) -> IpAddr {
    Ipv4Addr::new(192, 0, 2, last).into()
}

impl Fleet {
    /// Nodes 1 to 3, each on the host and in the rack of its number, at the address of that number.
    fn of_three(failure_domain: FailureDomain) -> Self {
        let mut fleet = Self::default();
        fleet.state.policy.failure_domain = failure_domain;
        (1..=3).for_each(|it| fleet.boot(it.into(), &format!("h{it}"), &format!("r{it}"), [it; 2]));
        fleet.apply(Command::Found);
        fleet
    }

    /// As format 7 left it: node 4 is on the first machine, under another name.
    fn with_crowded_homes() -> Self {
        let boot = |(node, host, at): (u32, &str, u8)| {
            let (host, address) = (host.into(), (address(at), 1).into());
            let mut boot =
                Boot { host, address, ..boot_of(NodeId(node), Mark::default(), u64::MAX) };
            boot.version.oldest.0 = 7;
            Command::Boot(NodeId(node), Box::new(boot))
        };
        let boots = [(1, "h1", 1), (2, "h2", 2), (3, "h3", 3), (4, "renamed", 1)].map(boot);
        let commands = boots.into_iter().chain([Command::Found]).collect();
        let mut old: ballast_format7::State = postcard::from_bytes(&[0; 1024]).unwrap();
        old.policy.max_copies_per_node = 32;
        std::sync::Arc::make_mut(&mut old.map).settings.format.0 = 7;
        old.apply(by_name(&Proposal { unix_ms: 0, commands }));
        let record = crate::durable::encode_as(ballast_map::Format::FROZEN, &old);
        let fleet = Self { state: crate::applier::view_backup(&record).unwrap(), nonce: 0 };
        assert!(fleet.share_a_home(1, 4));
        fleet
    }

    fn apply(&mut self, command: Command) {
        self.state.apply(Proposal { unix_ms: 0, commands: vec![command] });
    }

    fn boot(&mut self, node: u32, host: &str, rack: &str, [listens, other]: [u8; 2]) {
        self.nonce += 1;
        let incarnation = self.state.incarnation_of(NodeId(node)).unwrap_or_default();
        let boot = Boot {
            host: host.into(),
            rack: rack.into(),
            address: (address(listens), 1).into(),
            machine_addresses: vec![address(listens), address(other)],
            ..boot_of(NodeId(node), Mark { incarnation, records: 1 }, self.nonce)
        };
        self.apply(Command::Boot(NodeId(node), Box::new(boot)));
    }

    fn tell(&mut self, node: u32, command: NodeCommand) {
        let incarnation = self.state.incarnation_of(NodeId(node)).unwrap();
        self.apply(Command::Node(NodeId(node), incarnation, command));
    }

    fn kill(&mut self, node: u32) {
        self.tell(node, NodeCommand::Down { reason: String::new() });
    }

    fn found_as(&self, name: &str) -> Vec<u32> {
        self.state.find_nodes(&[name.into()]).unwrap().iter().map(|it| it.0).collect()
    }

    fn share_a_home(&self, one: u32, other: u32) -> bool {
        let mut homes = self.state.map.groups.iter().map(|group| &group.home);
        homes.any(|home| home.contains(&NodeId(one)) && home.contains(&NodeId(other)))
    }

    fn warnings(&self) -> String {
        self.state.domain_warnings().collect()
    }
}

#[test]
fn a_renamed_machine_is_one_host_under_both_names_though_its_nodes_listen_on_different_addresses() {
    for listens in [1, 11] {
        let mut fleet = Fleet::of_three(FailureDomain::Host);
        fleet.boot(4, "h1.example.org", "r1", [listens, 1]);
        assert_eq!([fleet.found_as("h1"), fleet.found_as("h1.example.org")], [[1, 4], [1, 4]]);
        assert!(!fleet.share_a_home(1, 4) && fleet.share_a_home(2, 4));
        assert_eq!(fleet.warnings(), "");
    }
}

#[test]
fn a_renamed_machine_stays_one_host_throughout_a_reboot() {
    let mut fleet = Fleet::of_three(FailureDomain::Host);
    fleet.boot(4, "renamed", "r1", [11, 1]);
    [1, 4].into_iter().for_each(|node| fleet.kill(node));
    for (node, host, listens) in [(4, "renamed", 11), (1, "h1", 1)] {
        assert_eq!(fleet.found_as("h1"), [1, 4]);
        fleet.boot(node, host, "r1", [listens, 1]);
    }
    assert_eq!(fleet.found_as("h1"), [1, 4]);
}

#[test]
fn machines_that_share_only_an_address_on_which_no_node_listens_stay_apart() {
    let mut fleet = Fleet::of_three(FailureDomain::Host);
    (1..=3).for_each(|it| fleet.boot(it.into(), &format!("h{it}"), "r1", [it, 200]));
    assert_eq!(["h1", "h2", "h3"].map(|host| fleet.found_as(host)), [[1], [2], [3]]);
}

#[test]
fn nor_is_a_dead_machine_tied_to_one_that_has_gained_its_address_but_listens_elsewhere() {
    let mut fleet = Fleet::of_three(FailureDomain::Host);
    fleet.kill(1);
    fleet.boot(4, "h4", "r1", [4, 1]);
    assert_eq!((fleet.found_as("h1"), fleet.found_as("h4")), (vec![1], vec![4]));
}

#[test]
fn a_mistyped_rack_is_overruled_and_reported_until_it_is_corrected() {
    for mistake in ["r11", "r2"] {
        let mut fleet = Fleet::of_three(FailureDomain::Rack);
        fleet.boot(4, "h1", mistake, [1, 1]);
        assert_eq!((fleet.found_as("r1"), fleet.found_as("r2")), (vec![1, 4], vec![2]));
        assert!(!fleet.share_a_home(1, 4));
        assert!(fleet.warnings().contains(&format!("n4 gives its rack as {mistake}")));
        fleet.boot(4, "h1", "r1", [1, 1]);
        assert_eq!(fleet.warnings(), "");
    }
}

#[test]
fn clones_that_have_kept_one_name_keep_their_own_racks() {
    let mut fleet = Fleet::of_three(FailureDomain::Rack);
    (1..=3).for_each(|it| fleet.boot(it.into(), "localhost", &format!("r{it}"), [it; 2]));
    assert_eq!(["r1", "r2", "r3"].map(|rack| fleet.found_as(rack)), [[1], [2], [3]]);
}

#[test]
fn a_dead_machine_s_address_does_not_tie_it_to_its_replacement_unless_it_comes_back() {
    let mut fleet = Fleet::of_three(FailureDomain::Host);
    fleet.kill(1);
    fleet.boot(4, "h4", "r1", [1, 1]);
    fleet.boot(5, "h4", "r1", [1, 1]);
    assert_eq!((fleet.found_as("h1"), fleet.found_as("h4")), (vec![1], vec![4, 5]));
    fleet.tell(1, NodeCommand::Up);
    assert_eq!(fleet.found_as("h1"), [1, 4, 5]);
    assert!(!fleet.share_a_home(1, 4));
}

#[test]
fn a_disk_that_moves_to_another_machine_leaves_its_old_one() {
    let mut fleet = Fleet::of_three(FailureDomain::Host);
    fleet.boot(4, "renamed", "r1", [1, 1]);
    fleet.boot(4, "h2", "r2", [2, 2]);
    assert_eq!((fleet.found_as("h1"), fleet.found_as("h2")), (vec![1], vec![2, 4]));
}

#[test]
fn homes_with_two_places_on_one_machine_are_parted_at_the_first_boot_of_any_node() {
    let mut fleet = Fleet::with_crowded_homes();
    fleet.boot(2, "h2", "r2", [2, 2]);
    assert!(!fleet.share_a_home(1, 4));
}

#[test]
fn homes_are_not_parted_until_the_data_would_fit() {
    let mut fleet = Fleet::with_crowded_homes();
    for node in 1..=4 {
        fleet.tell(
            node,
            NodeCommand::Progress(Progress { used_segments: 800, ..Progress::default() }),
        );
    }
    let homes = |it: &Fleet| Vec::from_iter(it.state.map.groups.iter().map(|it| it.home.clone()));
    let before = homes(&fleet);
    fleet.boot(2, "h2", "r2", [2, 2]);
    assert_eq!((homes(&fleet), fleet.found_as("h1")), (before, vec![1, 4]));
    fleet.boot(5, "h5", "r5", [5, 5]);
    assert!(!fleet.share_a_home(1, 4));
}
