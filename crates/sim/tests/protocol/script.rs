//! A cluster with a single group and no jitter, and the verbs that the stories use.

use std::cell::RefCell;
use std::ops::{Deref, DerefMut, Range};
use std::rc::Rc;
use std::time::Duration;

use ballast_map::{CHUNK_SIZE, Group, GroupId, NodeId, Peer};
use ballast_sim::check::{BLOCK_SECTORS, CHUNK_SECTORS, Intent, RequestNumber};
use ballast_sim::world::{
    Cluster, Connection, Cpu, Cut, DiskModel, Image, Latency, Line, Route, Spec, Trace, gateway,
    kind_of, micros, millis, name_of, seconds,
};

pub const VOLUME: &str = "disk";

pub struct Script {
    cluster: Cluster,
    /// On gateway 0.
    pub guest: Connection,
    /// The acting set at the start, primary first, and then the other nodes.
    pub cast: [NodeId; 5],
    transcript: Rc<RefCell<Transcript>>,
}

#[derive(Default)]
struct Transcript {
    lines: Vec<String>,
    /// The kinds of message that are shown.
    kinds: &'static [&'static str],
    hides_map: bool,
}

/// Block `block` of chunk `chunk`, in sectors.
pub fn block(chunk: u64, block: u64) -> Range<u64> {
    let first = chunk * CHUNK_SECTORS + block * BLOCK_SECTORS;
    first..first + BLOCK_SECTORS
}

/// Ends a story: the history must be linearizable, and the transcript as it was.
macro_rules! the_end {
    ($script:expr) => {
        insta::assert_snapshot!($script.end())
    };
}
pub(crate) use the_end;

impl Script {
    /// Nothing is retained, so a copy that has missed any entry needs a catch-up.
    pub fn exclusive() -> Self {
        Self::new(false, 0)
    }

    /// Each node retains up to so many bytes of entries for copies that are absent.
    pub fn retaining(bytes: usize) -> Self {
        Self::new(false, bytes)
    }

    /// Each node retains as much as it does by default.
    pub fn fully_retaining() -> Self {
        Self::of(false, Spec::default())
    }

    /// Node 2 has a rack to itself, 0 shares one with 3, and 1 with 4.
    pub fn in_three_racks() -> Self {
        Self::of(false, Spec { racks: 3, ..Spec::default() })
    }

    /// A cluster like the others, but with secrets of its own.
    pub fn elsewhere() -> Self {
        Self::of(false, Spec { seed: 1, ..Spec::default() })
    }

    /// Gateway 0 runs on this node's machine.
    pub fn beside(node: NodeId) -> Self {
        Self::of(false, Spec { first_gateway_on: Some(node), ..Spec::default() })
    }

    pub fn on(date: Duration) -> Self {
        Self::of(false, Spec { date, ..Spec::default() })
    }

    pub fn shared() -> Self {
        Self::new(true, 0)
    }

    fn new(shared: bool, max_retained_bytes: usize) -> Self {
        Self::of(shared, Spec { max_retained_bytes, ..Spec::default() })
    }

    fn of(shared: bool, spec: Spec) -> Self {
        let fixed = |floor| Latency { floor: micros(floor), ..Latency::default() };
        let mut cluster = Cluster::serving(Spec {
            nodes: 5,
            gateways: 2,
            max_copies_per_node: 1,
            store: ballast_store::Config::tiny(),
            disk: DiskModel { read: fixed(100), write: fixed(100), ..DiskModel::default() },
            save: fixed(500),
            link: fixed(50),
            cpu: Cpu { wake: fixed(10), each_input: Duration::ZERO },
            ..spec
        });
        // A story holds messages back to stage a race, and the reflex would cut it short.
        cluster.cut(Route::default().only("ProbeDisk"), Cut::Drops);
        cluster.cut(Route::default().only("Delays"), Cut::Drops);
        cluster.cut(Route::default().only("Stragglers"), Cut::Drops);
        cluster.run_for(millis(10));
        cluster.create_volume(VOLUME, 8 * CHUNK_SIZE, shared);
        let guest = cluster.open(gateway(0), VOLUME);
        cluster.run_for(millis(100));
        let acting = cluster.map().groups[0].acting.clone();
        let others = cluster.nodes().filter(|node| !acting.contains(node));
        let cast: Vec<_> = acting.iter().copied().chain(others).collect();
        let transcript = Rc::<RefCell<Transcript>>::default();
        let writer = transcript.clone();
        cluster.trace = Trace::to(move |_, line| writer.borrow_mut().add(line));
        let mut script = Self { cluster, guest, cast: cast.try_into().expect("five"), transcript };
        script.note(format_args!(
            "group 0 is {:?}",
            acting.iter().map(|it| it.0).collect::<Vec<_>>()
        ));
        script
    }

    /// From now on the transcript shows these messages too.
    pub fn show(&mut self, kinds: &'static [&'static str]) {
        self.transcript.borrow_mut().kinds = kinds;
    }

    pub fn group(&self) -> &Group {
        &self.map().groups[0]
    }

    pub fn write(&mut self, sectors: Range<u64>) {
        let guest = self.guest;
        assert!(self.perform(guest, Intent::Write, sectors).done().is_some());
    }

    pub fn read(&mut self, sectors: Range<u64>) {
        let guest = self.guest;
        assert!(self.perform(guest, Intent::Read, sectors).done().is_some());
    }

    /// Submits a request, and gives it time enough to be answered if nothing is in its way.
    pub fn attempt(
        &mut self,
        guest: Connection,
        intent: Intent,
        sectors: Range<u64>,
    ) -> RequestNumber {
        let number = self.submit(guest, intent, sectors);
        self.run_for(millis(2));
        number
    }

    pub fn begin_write(&mut self, sectors: Range<u64>) -> RequestNumber {
        self.attempt(self.guest, Intent::Write, sectors)
    }

    /// Gives a request of the guest's a while to be answered, if the guest's volume is open yet.
    pub fn try_to(&mut self, intent: Intent, sectors: Range<u64>) {
        if self.has_room(self.guest) {
            self.attempt(self.guest, intent, sectors);
            self.run_for(millis(90));
        }
    }

    pub fn until_open(&mut self) {
        let guest = self.guest;
        self.until("the volume is open", |it| it.has_room(guest));
    }

    pub fn is_answered(&self, number: RequestNumber) -> bool {
        self.history.request(number).answer.is_some()
    }

    pub fn await_answer(&mut self, number: RequestNumber) {
        self.until("the request is answered", |it| it.history.request(number).answer.is_some());
    }

    pub fn until(&mut self, what: &str, done: impl FnMut(&Cluster) -> bool) {
        assert!(
            self.run_until(seconds(30), done),
            "it never comes about that {what}\n{}",
            self.describe()
        );
    }

    /// Until the group takes writes with just these members, in any order.
    pub fn until_active(&mut self, members: &[NodeId]) {
        self.until("the group is active", |cluster| {
            let Group { acting, interval, .. } = &cluster.map().groups[0];
            let serves = |id: &NodeId| {
                let node = cluster.node(*id).filter(|_| acting.contains(id));
                node.is_some_and(|it| {
                    it.is_active(GroupId(0)) && it.map().groups[0].interval == *interval
                })
            };
            acting.len() == members.len() && members.iter().all(serves)
        });
    }

    /// Until a message on `route` has just left.
    pub fn until_sent(&mut self, route: Route) {
        let limit = self.now() + seconds(30);
        self.watch(route);
        let is_it = |notice| matches!(notice, ballast_sim::world::Notice::Sent { .. });
        while !is_it(self.step(limit).unwrap_or_else(|| panic!("nobody sends {route}"))) {}
    }

    /// Messages on the route wait until it is mended.
    pub fn hold(&mut self, route: Route) -> Route {
        self.cut(route, Cut::Holds);
        route
    }

    pub fn lose(&mut self, route: Route) -> Route {
        self.cut(route, Cut::Drops);
        route
    }

    /// Shown as one line, however many cuts it takes.
    pub fn partition(&mut self, near: &[Peer], far: &[Peer]) {
        let names =
            |side: &[Peer]| side.iter().map(|it| name_of(*it)).collect::<Vec<_>>().join(" ");
        self.note(format_args!("partition {} from {}", names(near), names(far)));
        self.quietly(|cluster| {
            for (near, far) in near.iter().flat_map(|near| far.iter().map(move |far| (*near, *far)))
            {
                cluster.cut(Route::between(near, far), Cut::Drops);
                cluster.cut(Route::between(far, near), Cut::Drops);
            }
        });
    }

    /// The map then changes in whatever order the news arrives, and is no longer shown.
    pub fn mend_all(&mut self) {
        self.transcript.borrow_mut().hides_map = true;
        self.note(format_args!("mend every cut"));
        self.quietly(Cluster::mend_all);
    }

    pub fn quietly(&mut self, act: impl FnOnce(&mut Cluster)) {
        let trace = std::mem::take(&mut self.trace);
        act(&mut self.cluster);
        self.trace = trace;
    }

    /// The process hears of no new map.
    pub fn keep_in_the_dark(&mut self, peer: impl Into<Peer> + Copy) {
        for kind in ["Steps", "Whole"] {
            self.lose(Route::towards(peer).only(kind));
        }
    }

    pub fn restart(&mut self, peer: impl Into<Peer> + Copy) {
        self.kill(peer);
        self.start(peer);
    }

    /// The node gets an old disk, and has no marker to tell it so.
    pub fn roll_back(&mut self, node: NodeId, image: Image) {
        self.replace_disk(node, Some(image));
        self.lose_marker(node);
    }

    pub fn end(&mut self) -> String {
        let lines = self.transcript.borrow().lines.join("\n");
        self.trace = Trace::default();
        self.history.check();
        self.nodes().collect::<Vec<_>>().into_iter().for_each(|node| self.audit(node));
        lines
    }
}

impl Transcript {
    fn add(&mut self, line: Line<'_>) {
        let text = match line {
            Line::Note(text) => without_epochs(&text.to_string()),
            Line::Message { from, to, message, arrived: true }
                if self.kinds.contains(&kind_of(message)) =>
            {
                format!("    {} -> {}: {}", name_of(from), name_of(to), kind_of(message))
            }
            Line::Message { .. } | Line::Io(..) => return,
        };
        if self.lines.last() != Some(&text) && !(self.hides_map && text.starts_with("  map")) {
            self.lines.push(text);
        }
    }
}

/// Their numbers depend on all sorts of things that no story is about.
fn without_epochs(note: &str) -> String {
    let Some((_, change)) = note.strip_prefix("epoch ").and_then(|it| it.split_once(": ")) else {
        return note.into();
    };
    let change = change.split(" as ").next().unwrap_or_default();
    let change = change.split_once(" since ").map_or(change.into(), |(acting, rest)| {
        format!("{acting}{}", rest.trim_start_matches(|it: char| it.is_ascii_digit()))
    });
    format!("  map: {change}")
}

impl Deref for Script {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl DerefMut for Script {
    fn deref_mut(&mut self) -> &mut Cluster {
        &mut self.cluster
    }
}
