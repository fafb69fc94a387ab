//! Counts the control traffic of each large event, in a cluster of any size.
//!
//!     cargo run --profile sim -p ballast-sim --example scale -- 1500
//!
//! As at the target there are 30 nodes to a rack, two gateways to three nodes and 40 volumes to a
//! node. The load is light, and there only to notice failures; its own messages are not counted.

use std::time::Duration;

use ballast_map::{NodeId, Peer};
use ballast_monitor::admin::{Order, Request, Setting, SnapshotOrder};
use ballast_sim::check::{BLOCK_SECTORS, CHUNK_SECTORS, Intent};
use ballast_sim::load::{Load, Profile};
use ballast_sim::world::{
    Cluster, ConnectionState, Spec, Tally, Trace, Traffic, gateway, micros, millis, seconds,
};

const DATA_PATH: [&str; 8] =
    ["Blocks", "Read", "ConfirmedRead", "Data", "Written", "Append", "Ack", "Commit"];
/// Each event is counted over at least this long, so that its aftermath is included.
const WINDOW: Duration = seconds(5);

struct Fleet {
    cluster: Cluster,
    load: Option<Load>,
}

fn main() {
    let nodes: u32 =
        std::env::args().nth(1).map_or(90, |it| it.parse().expect("a number of nodes"));
    let (racks, gateways, volumes) = ((nodes / 30).max(5), nodes * 2 / 3, nodes as usize * 40);
    let store = ballast_store::Config::tiny();
    let spec = Spec {
        monitors: 5,
        nodes,
        gateways,
        racks,
        max_copies_per_node: 180,
        store,
        ..Spec::default()
    };
    println!(
        "| event | seconds | messages | MB | at the monitors: messages | MB | at the median node: messages | kB | the most bytes |"
    );
    println!("| --- | --- | --- | --- | --- | --- | --- | --- | --- |");

    let mut fleet = Fleet { cluster: Cluster::new(spec, Trace::default()), load: None };
    fleet.measure("found the cluster", |_| {}, Cluster::is_clean);
    let requests_per_second = f64::from(nodes) * 4.0;
    let profile = Profile {
        volumes,
        chunks_per_volume: 1,
        requests_per_second,
        skewed: false,
        ..Profile::default()
    };
    let mut load = None;
    fleet.measure(
        "create and open the volumes",
        |it| load = Some(Load::attach(it, profile)),
        |_| true,
    );
    fleet.measure("idle", |_| {}, |_| true);
    fleet.load = load;
    fleet.measure("steady load", |_| {}, |_| true);

    let mut snapshot = String::new();
    fleet.measure("a snapshot of 1 TiB", |it| snapshot = time_a_snapshot(it), |_| true);
    eprintln!("{snapshot}");

    let node = NodeId(7);
    fleet.measure("a node loses power", |it| it.power_off(node), is_active);
    let rebuild_after =
        |it: &mut Cluster, wait| _ = it.order(Order::Set(Setting::RebuildAfter(wait)));
    fleet.measure("it is rebuilt", |it| rebuild_after(it, seconds(1)), Cluster::is_clean);
    rebuild_after(&mut fleet.cluster, seconds(300));

    let rack = || (0..nodes).step_by(racks as usize).map(NodeId);
    fleet.measure("a rack loses power", |it| rack().for_each(|node| it.power_off(node)), is_active);
    fleet.measure(
        "the rack returns",
        |it| rack().for_each(|node| it.start(node)),
        Cluster::is_clean,
    );

    let leader = fleet.cluster.leader().expect("there is a leader");
    fleet.measure("the leader loses power", |it| it.power_off(leader), |it| it.leader().is_some());

    fleet.load = None;
    let power_cycle = |cluster: &mut Cluster| {
        let peers: Vec<_> = cluster.peers().filter(|peer| *peer != node.into()).collect();
        peers.iter().for_each(|peer| cluster.power_off(*peer));
        peers.iter().for_each(|peer| cluster.start(*peer));
        for (volume, number) in (0..volumes).zip((0..gateways).cycle()) {
            cluster.connect(gateway(number), &format!("load-{volume}"));
        }
    };
    let is_open =
        |it: &Cluster| it.live_connections().all(|c| *it.state_of(c) == ConnectionState::Open);
    fleet.measure("all power is lost and returns", power_cycle, |it| is_active(it) && is_open(it));

    let Fleet { cluster, .. } = fleet;
    cluster.history.check();
    let (groups, open) = (cluster.map().groups.len(), cluster.live_connections().count());
    println!(
        "\n{nodes} nodes, {racks} racks, {groups} groups, {gateways} gateways, {open} of {volumes} volumes open"
    );
}

/// Takes one while a guest writes 10,000 times a second, and says how long that and the writes took.
fn time_a_snapshot(cluster: &mut Cluster) -> String {
    cluster.create_volume("large", 1 << 40, false);
    let guest = cluster.open(gateway(0), "large");
    let (volume, name, order) = ("large".into(), "now".into(), SnapshotOrder::Create);
    let mut request = Some(Request::Order(Order::Snapshot { volume, name, order }));
    let (leader, mut order, mut took) = (cluster.leader().expect("there is one"), None, None);
    let mut writes = Vec::new();
    for step in 0..2000 {
        let first = step % 8 * 32_000 * CHUNK_SECTORS + step / 8 % 16 * BLOCK_SECTORS;
        writes.push((
            cluster.now(),
            cluster.submit(guest, Intent::Write, first..first + BLOCK_SECTORS),
        ));
        if let Some(request) = request.take_if(|_| step == 1000) {
            order = Some((cluster.send_admin(leader, request), cluster.now()));
        }
        cluster.run_for(micros(100));
        if let Some((key, began)) = order
            && let Some(answer) = cluster.answer(key)
        {
            answer.expect("the snapshot is taken");
            (order, took) = (None, Some(cluster.now() - began));
        }
    }
    cluster.run_for(millis(100));
    cluster.hang_up(guest);
    let waits = writes
        .iter()
        .map(|(sent, it)| cluster.history.request(*it).done().expect("answered") - *sent);
    let waits: Vec<_> = waits.collect();
    let [before, after] = [&waits[500..1000], &waits[1000..]].map(|it| it.iter().max().copied());
    format!(
        "the snapshot took {took:?}; the longest write took {after:?}, and before it {before:?}"
    )
}

/// Every group takes writes.
fn is_active(cluster: &Cluster) -> bool {
    cluster.map().all_groups().all(|(id, group)| {
        let primary = cluster.node(group.primary());
        group.acting.iter().all(|node| cluster.is_up(*node))
            && primary.is_some_and(|it| {
                it.is_active(id) && it.map().groups[id.0 as usize].interval == group.interval
            })
    })
}

impl Fleet {
    fn measure(
        &mut self,
        name: &str,
        event: impl FnOnce(&mut Cluster),
        is_over: impl Fn(&Cluster) -> bool,
    ) {
        let began = self.cluster.now();
        self.cluster.traffic = Traffic::default();
        self.cluster.traffic.ignored = DATA_PATH.to_vec();
        event(&mut self.cluster);
        while !is_over(&self.cluster) {
            assert!(self.cluster.now() - began < seconds(120), "{name}: it never ends");
            self.run(millis(20));
        }
        let took = self.cluster.now() - began;
        self.run(WINDOW.saturating_sub(took));
        self.print_row(name, took);
    }

    fn run(&mut self, duration: Duration) {
        match &mut self.load {
            Some(load) => _ = load.run(&mut self.cluster, duration),
            None => self.cluster.run_for(duration),
        }
    }

    fn print_row(&self, name: &str, took: Duration) {
        let (cluster, traffic) = (&self.cluster, &self.cluster.traffic);
        let monitors = cluster.monitors().map(|id| traffic.at(Peer::from(id)));
        let monitors = monitors.fold(Tally::default(), |sum, one| sum + one);
        let mut nodes: Vec<_> = cluster.nodes().map(|id| traffic.at(id.into())).collect();
        nodes.sort_by_key(|tally| tally.bytes);
        let mut kinds: Vec<_> = traffic.by_kind.iter().collect();
        kinds.sort_by_key(|(_, tally)| std::cmp::Reverse(tally.bytes));
        let total = traffic.total();
        let share =
            |(kind, tally): &(_, &Tally)| format!("{kind} {}%", tally.bytes * 100 / total.bytes);
        let cells = |tally: Tally, unit: f64| {
            format!("{} | {:.1}", tally.messages, tally.bytes as f64 / unit)
        };
        println!(
            "| {name} | {:.2} | {} | {} | {} | {} |",
            took.as_secs_f64(),
            cells(total, 1e6),
            cells(monitors, 1e6),
            cells(nodes[nodes.len() / 2], 1e3),
            kinds.iter().take(3).map(share).collect::<Vec<_>>().join(", "),
        );
    }
}
