//! A node is known through changes of its address and its machine's name, and is told from a twin.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use ballast_map::{CHUNK_SIZE, FailureDomain, NodeId, Peer};
use ballast_monitor::admin::{NO_RACK, Order, Query, Reply, Request, Setting};
use ballast_sim::check::{CHUNK_SECTORS, Intent};
use ballast_sim::world::{Cluster, Connection, Cut, Route, Spec, gateway, millis, seconds};
use ballast_wire::Message;
use ballast_wire::control::{Boot, FromNode, Rejection, ToNode};

const NODE: NodeId = NodeId(1);

fn with_a_volume(nodes: u32) -> (Cluster, Connection) {
    let mut cluster = Cluster::serving(Spec { nodes, ..Spec::default() });
    cluster.create_volume("disk", 32 * CHUNK_SIZE, false);
    let guest = cluster.open(gateway(0), "disk");
    write_all(&mut cluster, guest);
    (cluster, guest)
}

fn write_all(cluster: &mut Cluster, guest: Connection) {
    for first in (0..32).map(|chunk| chunk * CHUNK_SECTORS) {
        cluster.perform(guest, Intent::Write, first..first + 8);
    }
}

/// Plays a process that boots as [`NODE`] from another address, and sees all that is sent to that node.
struct Twin(Rc<RefCell<(Boot, Option<Rejection>)>>);

impl Twin {
    fn new(cluster: &mut Cluster) -> Self {
        let boot = Boot {
            nonce: 1,
            inquiry: 0,
            name: "node-1".into(),
            host: "elsewhere".into(),
            rack: String::new(),
            address: ([127, 2, 9, 9], 7000).into(),
            disk: Default::default(),
            capacity_segments: 1000,
            mark: Default::default(),
            lineage: Default::default(),
            behind_marker: false,
            was_clean: false,
            latest_interval: Default::default(),
            damaged: false,
            version: Default::default(),
            drive: Default::default(),
            machine_addresses: Vec::new(),
        };
        let twin = Self(Rc::new(RefCell::new((boot, None))));
        let heard = twin.0.clone();
        cluster.forger = Some(Box::new(move |_, to, message| {
            match message {
                _ if to != NODE.into() => {}
                Message::ToNode(ToNode::Inquire { inquiry }) => {
                    heard.borrow_mut().0.inquiry = *inquiry
                }
                Message::ToNode(ToNode::Rejected { reason, .. }) => {
                    heard.borrow_mut().1 = Some(*reason)
                }
                _ => {}
            }
            None
        }));
        twin
    }

    fn try_for(&self, cluster: &mut Cluster, time: Duration) {
        let end = cluster.now() + time;
        while cluster.now() < end {
            let boot = Message::FromNode(FromNode::Boot(self.0.borrow().0.clone()));
            cluster
                .leader()
                .into_iter()
                .for_each(|leader| cluster.inject(NODE, leader, boot.clone()));
            cluster.run_for(millis(250));
        }
    }
}

#[test]
fn a_twin_is_rejected_and_named_and_ends_no_node_even_during_a_pause_or_an_election() {
    let (mut cluster, guest) = with_a_volume(4);
    let (before, twin) = (cluster.map().nodes[&NODE].clone(), Twin::new(&mut cluster));
    twin.try_for(&mut cluster, seconds(1));
    assert_eq!(twin.0.borrow().1, Some(Rejection::Twin { serving: before.address }));
    let warnings = cluster.status().unwrap().warnings.concat();
    assert!(warnings.contains("started as node-1, at 127.2.9.9:7000"), "{warnings}");

    twin.0.borrow_mut().0.nonce += 1;
    cluster.pause(NODE);
    twin.try_for(&mut cluster, seconds(4));
    assert!(!cluster.map().is_alive(NODE));
    cluster.resume(NODE);
    cluster.kill(cluster.leader().unwrap());
    twin.try_for(&mut cluster, seconds(10));
    write_all(&mut cluster, guest);
    assert_eq!(cluster.map().nodes[&NODE], before);

    cluster.run_for(seconds(31));
    assert_eq!(cluster.status().unwrap().warnings, [""; 0]);
}

#[test]
#[should_panic = "known issue k-85"]
fn nor_during_a_longer_pause() {
    let (mut cluster, _) = with_a_volume(4);
    let (address, twin) = (cluster.map().nodes[&NODE].address, Twin::new(&mut cluster));
    twin.try_for(&mut cluster, seconds(1));
    cluster.pause(NODE);
    twin.try_for(&mut cluster, seconds(8));
    assert!(cluster.map().nodes[&NODE].address == address, "known issue k-85");
}

/// How long the node, which is down, takes to be in the map at a new address.
fn time_to_move(cluster: &mut Cluster) -> Duration {
    cluster.renumber(NODE);
    let (address, began) = (cluster.seat(NODE).address, cluster.now());
    cluster.start(NODE);
    assert!(cluster.run_until(seconds(10), |it| it.map().nodes[&NODE].address == address));
    let took = cluster.now() - began;
    assert!(cluster.becomes_clean(seconds(10)));
    took
}

#[test]
fn a_node_moves_at_once_if_its_last_process_is_known_to_have_ended_and_otherwise_after_a_silence() {
    let (mut cluster, _) = with_a_volume(4);
    cluster.kill(NODE);
    assert!(time_to_move(&mut cluster) < millis(500), "its marker was free");

    cluster.terminate(NODE);
    assert!(cluster.run_until(seconds(2), |it| !it.is_up(NODE)));
    cluster.lose_marker(NODE);
    assert!(time_to_move(&mut cluster) < millis(500), "it had said that it was leaving");

    cluster.power_off(NODE);
    assert!(time_to_move(&mut cluster) < seconds(6));
}

#[test]
fn a_whole_cluster_comes_back_from_a_power_cut_at_new_addresses() {
    let mut cluster = Cluster::serving(Spec { datagrams: Some(1472), ..Spec::default() });
    let all: Vec<_> = cluster.peers().collect();
    all.iter().for_each(|peer| cluster.power_off(*peer));
    cluster.nodes().collect::<Vec<_>>().into_iter().for_each(|node| cluster.renumber(node));
    all.iter().for_each(|peer| cluster.start(*peer));
    assert!(cluster.becomes_clean(seconds(15)));
}

#[test]
fn a_node_that_takes_a_dead_machine_s_address_in_a_cold_start_is_not_taken_to_be_on_it() {
    let (mut cluster, _) = with_a_volume(5);
    let address = cluster.map().nodes[&NodeId(0)].address;
    let all: Vec<_> = cluster.peers().collect();
    all.iter().for_each(|peer| cluster.kill(*peer));
    cluster.seat(NODE).address = (address.ip(), address.port() + 1).into();
    all.iter().filter(|it| **it != NodeId(0).into()).for_each(|peer| cluster.start(*peer));
    cluster.run_for(seconds(15));
    assert_eq!(cluster.map().nodes[&NODE].address.ip(), address.ip());
    assert_eq!(may_stop(&mut cluster, "host-1").1, ["node-1"]);
}

/// Node 1 turns out to be on the machine of node 0, and keeps its own name for that. The monitors
/// are down meanwhile, as for a new format, so that it is dropped from no group.
fn seat_beside_node_0(cluster: &mut Cluster) {
    let neighbour = cluster.map().nodes[&NodeId(0)].address;
    let stopped: Vec<_> = cluster.monitors().map(Peer::from).chain([NODE.into()]).collect();
    stopped.iter().for_each(|peer| cluster.kill(*peer));
    cluster.seat(NODE).address = (neighbour.ip(), neighbour.port() + 1).into();
    stopped.iter().for_each(|peer| cluster.start(*peer));
    cluster.run_for(seconds(5));
}

fn crowded_groups(cluster: &Cluster) -> usize {
    let sets = cluster.map().groups.iter().map(|group| &group.acting);
    sets.filter(|acting| acting.contains(&NodeId(0)) && acting.contains(&NODE)).count()
}

/// It is the only member of some group that is not on the first machine, and is killed for a while.
fn assert_writes_wait_for(cluster: &mut Cluster, guest: Connection, node: NodeId) {
    if cluster.is_up(node) {
        cluster.kill(node);
    }
    for first in (0..32).map(|chunk| chunk * CHUNK_SECTORS) {
        cluster.submit(guest, Intent::Write, first..first + 8);
    }
    let is_idle = |it: &Cluster| it.waiting().next().is_none();
    assert!(!cluster.run_until(seconds(20), is_idle), "one machine has acknowledged a write");
    cluster.start(node);
    cluster.mend_all();
    assert!(cluster.run_until(seconds(30), is_idle));
}

fn may_stop(cluster: &mut Cluster, name: &str) -> (bool, Vec<String>) {
    match cluster.ask(Request::Query(Query::OkToStop { nodes: vec![name.into()] })) {
        Ok(Reply::OkToStop(advice)) => (advice.ok, advice.nodes),
        other => panic!("{other:?}"),
    }
}

#[test]
fn copies_on_one_machine_are_moved_apart_and_their_groups_serve_meanwhile_but_not_from_it_alone() {
    let (mut cluster, guest) = with_a_volume(5);
    // As if the copies took long to move.
    let promotions = Route::default().only("Promote");
    cluster.cut(promotions, Cut::Drops);
    seat_beside_node_0(&mut cluster);
    let warnings = cluster.status().unwrap().warnings.concat();
    assert!(warnings.contains("such as host-0. They are being moved apart"), "{warnings}");
    assert_eq!(may_stop(&mut cluster, "host-1"), (false, vec!["node-0".into(), "node-1".into()]));
    assert!(!may_stop(&mut cluster, "host-2").0, "some group would be left on one machine");
    write_all(&mut cluster, guest);
    assert_writes_wait_for(&mut cluster, guest, NodeId(2));

    assert!(cluster.becomes_clean(seconds(60)));
    assert_eq!((crowded_groups(&cluster), may_stop(&mut cluster, "host-1").0), (0, true));
    assert_eq!(cluster.status().unwrap().warnings, [""; 0]);
    [NodeId(0), NODE].into_iter().for_each(|node| cluster.power_off(node));
    write_all(&mut cluster, guest);
    cluster.history.check();
}

#[test]
fn a_cluster_that_turns_out_to_have_two_machines_says_so_and_serves_until_a_third_mends_it() {
    let (mut cluster, guest) = with_a_volume(3);
    seat_beside_node_0(&mut cluster);
    let warnings = cluster.status().unwrap().warnings.concat();
    assert!(warnings.contains("There is no room to keep them apart"), "{warnings}");
    assert_writes_wait_for(&mut cluster, guest, NodeId(2));
    assert!(cluster.becomes_clean(seconds(30)));
    for node in (0..2).map(NodeId) {
        cluster.kill(node);
        write_all(&mut cluster, guest);
        cluster.start(node);
        assert!(cluster.becomes_clean(seconds(30)));
    }
    cluster.add_node();
    assert!(cluster.run_until(seconds(60), |it| crowded_groups(it) == 0));
    write_all(&mut cluster, guest);
    cluster.history.check();
}

#[test]
fn racks_are_not_made_the_failure_domains_while_a_node_has_none() {
    let mut cluster = Cluster::serving(Spec { nodes: 6, racks: 3, ..Spec::default() });
    cluster.ignore_racks();
    cluster.kill(NODE);
    cluster.seat(NODE).rack = Some(NO_RACK.into());
    cluster.start(NODE);
    cluster.run_for(seconds(5));
    let answer =
        cluster.ask(Request::Order(Order::Set(Setting::FailureDomain(FailureDomain::Rack))));
    assert!(answer.is_err_and(|it| it.to_string().contains("such as node-1, joined with no rack")));
}

#[test]
fn a_group_of_two_that_comes_to_be_on_one_machine_takes_no_writes() {
    let (mut cluster, guest) = with_a_volume(3);
    cluster.kill(NodeId(2));
    write_all(&mut cluster, guest);
    seat_beside_node_0(&mut cluster);
    assert_writes_wait_for(&mut cluster, guest, NodeId(2));
    cluster.history.check();
}
