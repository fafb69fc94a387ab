//! The threads that have a monitor's links to nodes and gateways, and the queues to and from them.

use std::{io, thread};

use ballast_map::Time;
use ballast_monitor::{Dispatch, Front, Intake, Sequencer};
use ballast_runtime::{Mailbox, Reactor, Sender};

/// How fast one node or gateway is read. It is more than its share of the monitor's work can use.
const MEMBER_BYTES_PER_SECOND: u64 = 4 << 20;
const CORES_FOR_EACH: usize = 2;
const MAX_FRONTS: usize = 4;

/// How many fronts this machine is to have.
pub fn count() -> usize {
    (thread::available_parallelism().map_or(1, usize::from) / CORES_FOR_EACH).clamp(1, MAX_FRONTS)
}

enum Order {
    Dispatch(Dispatch),
    /// Its reactor is to look at the keyring.
    Wake,
    Stop,
}

/// The sequencer's end. The links close when it is dropped.
pub struct Fronts {
    intakes: Mailbox<(usize, Intake)>,
    orders: Vec<Sender<Order>>,
    threads: Vec<thread::JoinHandle<()>>,
}

impl Fronts {
    /// Each of the `reactors` gets a thread. The sequencer has its `own`.
    pub fn spawn(sequencer: &Sequencer, own: &Reactor, reactors: Vec<Reactor>) -> io::Result<Self> {
        let ((sender, intakes), mut orders, mut threads) = (own.mailbox(), Vec::new(), Vec::new());
        for (index, mut reactor) in reactors.into_iter().enumerate() {
            reactor.ration(MEMBER_BYTES_PER_SECOND);
            let (order, inbox) = reactor.mailbox();
            orders.push(order);
            let (front, sender) = (sequencer.new_front(), sender.clone());
            let pass_on = move |intake| _ = sender.send((index, intake));
            let serve = move || serve(front, reactor, &inbox, pass_on);
            threads.push(thread::Builder::new().name(format!("front-{index}")).spawn(serve)?);
        }
        Ok(Self { intakes, orders, threads })
    }

    /// Only what has come so far, so that busy fronts cannot keep the sequencer from its turn.
    pub fn take_in(&self, now: Time, sequencer: &mut Sequencer) {
        for (front, intake) in Vec::from_iter(std::iter::from_fn(|| self.intakes.take())) {
            sequencer.handle_intake(now, front, intake);
        }
    }

    pub fn dispatch(&self, sequencer: &mut Sequencer) {
        while let Some((front, dispatch)) = sequencer.poll_dispatch() {
            let sent = self.orders[front].send(Order::Dispatch(dispatch));
            assert!(sent.is_ok(), "fronts outlive the sequencer");
        }
    }

    /// Has them close the links of whoever has just been revoked.
    pub fn wake(&self) {
        self.orders.iter().for_each(|it| _ = it.send(Order::Wake));
    }
}

impl Drop for Fronts {
    /// Waits, so that a leader that has handed over tells everyone.
    fn drop(&mut self) {
        self.orders.iter().for_each(|it| _ = it.send(Order::Stop));
        self.threads.drain(..).for_each(|it| _ = it.join());
    }
}

fn serve(mut front: Front, mut reactor: Reactor, inbox: &Mailbox<Order>, pass_on: impl Fn(Intake)) {
    loop {
        let now = reactor.wait(&mut front, Time::NEVER).expect("its own descriptors stay valid");
        let mut is_stopping = false;
        while let Some(order) = inbox.take() {
            match order {
                Order::Dispatch(dispatch) => front.handle_dispatch(now, dispatch),
                Order::Wake => {}
                Order::Stop => is_stopping = true,
            }
        }
        front.poll_intake(now).into_iter().for_each(&pass_on);
        reactor.transmit(&mut front);
        if is_stopping {
            return;
        }
    }
}
