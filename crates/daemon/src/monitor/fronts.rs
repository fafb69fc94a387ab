//! The threads that have a monitor's links to nodes and gateways, and the queues to and from them.

use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;
use std::{io, thread};

use ballast_map::Time;
use ballast_monitor::{Counts, Dispatch, Front, Intake, Sequencer};
use ballast_runtime::{Mailbox, Reactor, Sender};
use ballast_wire::Machine;

/// How fast one node or gateway is read. It is more than its share of the monitor's work can use.
const MEMBER_BYTES_PER_SECOND: u64 = 4 << 20;
const CORES_FOR_EACH: usize = 2;
const MAX_FRONTS: usize = 8;
const SHOW_COUNTS_EVERY: Duration = Duration::from_millis(250);

/// What each front has carried, for the metrics.
pub type Loads = Arc<[Mutex<Counts>]>;

/// How many fronts this process has.
pub fn count() -> usize {
    static CORES: LazyLock<usize> =
        LazyLock::new(|| thread::available_parallelism().map_or(1, usize::from));
    (*CORES / CORES_FOR_EACH).clamp(1, MAX_FRONTS)
}

/// The sequencer's end.
pub struct Fronts {
    intakes: Mailbox<(usize, Intake)>,
    dispatches: Vec<Sender<Dispatch>>,
    pub loads: Loads,
}

impl Fronts {
    pub fn spawn(sequencer: &Reactor, reactors: Vec<Reactor>) -> io::Result<Self> {
        let loads: Loads = reactors.iter().map(|_| Mutex::default()).collect();
        let ((sequencer, intakes), mut dispatches) = (sequencer.mailbox(), Vec::new());
        for (index, mut reactor) in reactors.into_iter().enumerate() {
            reactor.ration(MEMBER_BYTES_PER_SECOND);
            let (sender, inbox) = reactor.mailbox();
            dispatches.push(sender);
            let (sequencer, loads) = (sequencer.clone(), loads.clone());
            let thread = FrontThread { index, reactor, inbox, sequencer, loads };
            let serve = || thread.serve().expect("a front can wait for its links");
            thread::Builder::new().name(format!("front-{index}")).spawn(serve)?;
        }
        Ok(Self { intakes, dispatches, loads })
    }

    /// Only what has come so far, so that busy fronts cannot keep the sequencer from its turn.
    pub fn take_in(&mut self, now: Time, sequencer: &mut Sequencer) {
        for (front, intake) in Vec::from_iter(std::iter::from_fn(|| self.intakes.take())) {
            sequencer.handle_intake(now, front, intake);
        }
    }

    pub fn dispatch(&mut self, sequencer: &mut Sequencer) {
        while let Some((front, dispatch)) = sequencer.poll_dispatch() {
            assert!(self.dispatches[front].send(dispatch).is_ok(), "fronts outlive the sequencer");
        }
    }
}

struct FrontThread {
    index: usize,
    reactor: Reactor,
    inbox: Mailbox<Dispatch>,
    sequencer: Sender<(usize, Intake)>,
    loads: Loads,
}

impl FrontThread {
    fn serve(mut self) -> io::Result<()> {
        let (mut front, mut show_at) = (Front::default(), Time::NEVER);
        loop {
            let now = self.reactor.wait(&mut front, show_at)?;
            while let Some(dispatch) = self.inbox.take() {
                front.handle_dispatch(now, dispatch);
            }
            if let Some(intake) = front.poll_intake(now)
                && self.sequencer.send((self.index, intake)).is_err()
            {
                return Ok(());
            }
            front.advance(now);
            self.reactor.transmit(&mut front);
            if now >= show_at {
                let mut shown = self.loads[self.index].lock().expect("a panic ends the process");
                shown.clone_from(front.counts());
                show_at = Time::NEVER;
            } else {
                show_at = show_at.min(now + SHOW_COUNTS_EVERY);
            }
        }
    }
}
