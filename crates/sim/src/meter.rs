//! Counts what nodes and gateways spend, apart from what the simulator around them does.
//!
//! Allocations are counted if the program's allocator is a [`Counting`] one. Instructions are counted by
//! callgrind, which `bench/instructions` switches on and off by the names of the functions here.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;

use ballast_map::{GatewayId, Peer};

/// What all the processes of one role have spent.
#[derive(Clone, Copy, Debug)]
pub struct Bill {
    /// A reallocation counts too.
    pub allocations: u64,
    /// Each would end a real process's sleep.
    pub turns: u64,
    /// Those that only a timer caused.
    pub timer_turns: u64,
}

#[derive(Clone, Copy)]
enum Payer {
    Nodes,
    Gateways,
}

const NOTHING: Bill = Bill { allocations: 0, turns: 0, timer_turns: 0 };

thread_local! {
    static IS_RUNNING: Cell<bool> = const { Cell::new(false) };
    static HAS_COMMAND: Cell<bool> = const { Cell::new(false) };
    static PAYER: Cell<Option<Payer>> = const { Cell::new(None) };
    static BILLS: [Cell<Bill>; 2] = const { [Cell::new(NOTHING), Cell::new(NOTHING)] };
}

/// Returns what `run` does, and what the nodes and the gateways spent meanwhile.
pub fn measure<T>(run: impl FnOnce() -> T) -> (T, [Bill; 2]) {
    IS_RUNNING.set(true);
    let result = run();
    IS_RUNNING.set(false);
    (result, BILLS.with(|bills| bills.each_ref().map(|bill| bill.replace(NOTHING))))
}

/// Does work that the real `peer` would do too.
pub(crate) fn charge<T>(peer: impl Into<Peer>, work: impl FnOnce() -> T) -> T {
    match payer_of(peer.into()) {
        Some(Payer::Nodes) => through(for_nodes, work),
        Some(Payer::Gateways) => through(for_gateways, work),
        None => work(),
    }
}

/// Gives a guest's command to a gateway, whose next turn is then not for a timer.
pub(crate) fn charge_command<T>(gateway: GatewayId, submit: impl FnOnce() -> T) -> T {
    HAS_COMMAND.set(true);
    charge(gateway, submit)
}

pub(crate) fn count_turn(peer: Peer, inputs: u32) {
    let has_command = matches!(peer, Peer::Gateway(_)) && HAS_COMMAND.take();
    add(payer_of(peer), |bill| {
        bill.turns += 1;
        if inputs == 0 && !has_command {
            bill.timer_turns += 1;
        }
    });
}

fn payer_of(peer: Peer) -> Option<Payer> {
    match peer {
        Peer::Node(_) if IS_RUNNING.get() => Some(Payer::Nodes),
        Peer::Gateway(_) if IS_RUNNING.get() => Some(Payer::Gateways),
        _ => None,
    }
}

fn add(payer: Option<Payer>, change: impl FnOnce(&mut Bill)) {
    let Some(payer) = payer else { return };
    BILLS.with(|bills| {
        let mut bill = bills[payer as usize].get();
        change(&mut bill);
        bills[payer as usize].set(bill);
    });
}

fn through<T>(gate: fn(&mut dyn FnMut()), work: impl FnOnce() -> T) -> T {
    let (mut work, mut result) = (Some(work), None);
    gate(&mut || result = work.take().map(|work| work()));
    result.expect("the gate has done the work")
}

#[inline(never)]
fn for_nodes(work: &mut dyn FnMut()) {
    paid_by(Payer::Nodes, work);
}

#[inline(never)]
fn for_gateways(work: &mut dyn FnMut()) {
    paid_by(Payer::Gateways, work);
}

fn paid_by(payer: Payer, work: &mut dyn FnMut()) {
    assert!(PAYER.replace(Some(payer)).is_none(), "callgrind would stop counting at a second gate");
    work();
    PAYER.set(None);
}

/// Another allocator, with its calls counted.
pub struct Counting<A>(pub A);

// SAFETY: every call is passed on as it is.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Counting<A> {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        add(PAYER.get(), |bill| bill.allocations += 1);
        // SAFETY: as the caller has promised.
        unsafe { self.0.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        add(PAYER.get(), |bill| bill.allocations += 1);
        // SAFETY: as the caller has promised.
        unsafe { self.0.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, memory: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        add(PAYER.get(), |bill| bill.allocations += 1);
        // SAFETY: as the caller has promised.
        unsafe { self.0.realloc(memory, layout, size) }
    }

    unsafe fn dealloc(&self, memory: *mut u8, layout: Layout) {
        // SAFETY: as the caller has promised.
        unsafe { self.0.dealloc(memory, layout) }
    }
}
