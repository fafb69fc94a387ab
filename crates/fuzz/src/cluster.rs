//! Messages that decode but lie, given to the gateways, nodes and monitors of a simulated cluster.
//!
//! Each lie is a real message with a number changed, or from the wrong sender, so it names groups,
//! epochs and requests that exist. A node that lies can spoil data, and the simulator's checkers may
//! well say so. What must not happen is that the one who is lied to panics, spins or runs out of
//! memory. Monitors' messages are not forged: whoever holds a monitor's key owns the cluster.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::panic;
use std::sync::Once;

use ballast_cast::Cast;
use ballast_map::Format;
use ballast_map::Peer;
use ballast_sim::seed::run_forged;
use ballast_sim::world::kind_of;
use ballast_wire::{Message, frame};

use crate::choices::Choices;

thread_local! {
    static IS_A_CHECKERS_COMPLAINT: Cell<bool> = const { Cell::new(false) };
}

struct Liar {
    script: Vec<u8>,
    used: usize,
    /// How many of each kind have passed. Rare kinds are forged as often as common ones.
    seen: BTreeMap<&'static str, u32>,
    others: Vec<Peer>,
}

/// Forges messages in a running cluster, as `input` dictates. Panics if a daemon does.
pub fn run(input: &[u8]) {
    static HOOK: Once = Once::new();
    HOOK.call_once(overlook_checkers);
    let choices = &mut Choices(input);
    let seed = choices.below(1 << 24) as u64;
    let mut liar =
        Liar { script: choices.0.to_vec(), used: 0, seen: BTreeMap::new(), others: Vec::new() };
    let run =
        move || run_forged(seed, Box::new(move |from, to, message| liar.forge(from, to, message)));
    if let Err(panic) = panic::catch_unwind(run)
        && !IS_A_CHECKERS_COMPLAINT.get()
    {
        panic::resume_unwind(panic);
    }
}

fn overlook_checkers() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        let in_simulator = panic.location().is_some_and(|at| at.file().contains("sim/src"));
        let spins = panic.payload_as_str().is_some_and(|text| text.ends_with("spins"));
        IS_A_CHECKERS_COMPLAINT.set(in_simulator && !spins);
        if !IS_A_CHECKERS_COMPLAINT.get() {
            report(panic);
        }
    }));
}

impl Liar {
    fn forge(&mut self, from: Peer, to: Peer, message: &Message) -> Option<(Peer, Message)> {
        if !matches!(from, Peer::Monitor(_)) && !self.others.contains(&from) {
            self.others.push(from);
        }
        let seen = self.seen.entry(kind_of(message)).or_default();
        *seen += 1;
        let choices = &mut Choices(&self.script[self.used..]);
        if !choices.remain() || seen.isqrt().pow(2) != *seen {
            return None;
        }
        let impostor = self.others.get(choices.below(self.others.len())).copied();
        let from = if matches!(from, Peer::Monitor(_)) || choices.rarely() {
            impostor
        } else {
            Some(from)
        };
        let lie = spoil(message, choices);
        self.used = self.script.len() - choices.0.len();
        from.filter(|from| *from != to).zip(lie)
    }
}

fn spoil(message: &Message, choices: &mut Choices) -> Option<Message> {
    let mut head = Vec::new();
    let mut payload = frame::encode(Format::NEWEST, message.clone(), &mut head);
    head.drain(..frame::PREFIX_LEN);
    choices.spoil(&mut head);
    if choices.rarely() {
        payload.truncate(choices.number().exact::<usize>());
    }
    frame::decode(Format::NEWEST, &head, payload).ok()
}
