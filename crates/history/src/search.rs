//! A depth-first search for an order, after Wing, Gong and Lowe.
//!
//! Unique stamps keep it close to linear. None of these shortcuts loses an order:
//! - A read that matches the block is placed at once, as it changes nothing.
//! - A stamp that no later read saw is [`SPENT`], so that the orders which led to it are one state.
//! - A write that nobody saw is placed as soon as it would leave no trace.
//! - A write that nobody saw and that need not have happened is left out.
//! - A trim that need not have happened is left out only once it is in the way.
//! - A write has ended by the time that a read which saw it has.
//! - A stamp is not overwritten while a read that saw it has yet to be placed.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::{Kind, Op, Outcome, SECTORS, Stamp, Violation};

/// How many states may be visited beyond a few for each operation.
const SPARE_STATES: usize = 2_000_000;

const SPENT: Stamp = Stamp(u64::MAX);

/// Checks one block's history, in any order, from a start of all zeroes.
pub fn check_block(history: &[Op]) -> Result<(), Violation> {
    let search = Search::new(history);
    // Operations mostly take effect in about the order that they end, so such orders are tried first.
    explore(&search, 4).or_else(|_| explore(&search, 12)).or_else(|_| explore(&search, usize::MAX))
}

/// At each step it tries only the `width` open writes that end first.
fn explore(search: &Search, width: usize) -> Result<(), Violation> {
    let mut stack = vec![State::default()];
    let mut visited = FxHashSet::default();
    let mut furthest = (0, 0);
    while let Some(mut state) = stack.pop() {
        search.place_harmless(&mut state);
        let Some(due) = search.most_urgent(&state) else { return Ok(()) };
        if !visited.insert(state.clone()) {
            continue;
        }
        furthest = furthest.max((state.next - state.open.len(), search.steps[due].index));
        if visited.len() > SPARE_STATES + 4 * search.steps.len() {
            return Err(Violation::Undecided(furthest.1));
        }
        search.branch(&state, width, &mut stack);
    }
    Err(Violation::NotLinearizable(furthest.1))
}

struct Step<'a> {
    index: usize,
    op: &'a Op,
    end: u64,
    fenced: u64,
    /// It may be left out.
    optional: bool,
    /// A write whose stamp no read saw.
    unseen: bool,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct State {
    block: [Stamp; SECTORS],
    /// The first step that cannot come yet, because an open one ended before it started.
    next: usize,
    /// The steps before `next` that have not been placed.
    open: Vec<usize>,
}

struct Search<'a> {
    /// In order of their starts.
    steps: Vec<Step<'a>>,
    /// The last step that saw each stamp in each sector.
    last_reader: FxHashMap<(Stamp, usize), usize>,
}

impl<'a> Step<'a> {
    fn new(index: usize, op: &'a Op, seen: &FxHashMap<Stamp, u64>) -> Option<Self> {
        let (end, fenced, certain) = match op.outcome {
            Outcome::Done(end) => (end, u64::MAX, true),
            Outcome::Failed(end) => (end, u64::MAX, false),
            Outcome::Unknown { fenced } => (u64::MAX, fenced, false),
        };
        let (unseen, is_trim) = match op.kind {
            Kind::Write(stamp) => (!seen.contains_key(&stamp), stamp == Stamp::ZEROES),
            Kind::Read(_) => (false, false),
        };
        let end = match op.kind {
            Kind::Write(stamp) if !is_trim => seen.get(&stamp).map_or(end, |seen| end.min(*seen)),
            _ => end,
        };
        let matters = certain || matches!(op.kind, Kind::Write(_)) && !unseen;
        matters.then_some(Self { index, op, end, fenced, optional: !certain && is_trim, unseen })
    }

    fn saw(&self, sector: usize, stamp: Stamp) -> bool {
        self.op.sectors.contains(&sector)
            && matches!(&self.op.kind, Kind::Read(seen) if seen[sector] == stamp)
    }

    fn fences(&self, later: &Self) -> bool {
        let (own, other) = (&self.op.sectors, &later.op.sectors);
        self.fenced < later.op.connected && own.start < other.end && other.start < own.end
    }
}

fn sightings(op: &Op) -> impl Iterator<Item = (Stamp, usize)> {
    op.sectors.clone().filter_map(|sector| match (&op.kind, op.outcome) {
        (Kind::Read(seen), Outcome::Done(_)) => Some((seen[sector], sector)),
        _ => None,
    })
}

impl<'a> Search<'a> {
    fn new(history: &'a [Op]) -> Self {
        // When the first read that saw each stamp ended.
        let mut seen = FxHashMap::default();
        for op in history {
            let Outcome::Done(end) = op.outcome else { continue };
            for (stamp, _) in sightings(op) {
                seen.entry(stamp).and_modify(|first| *first = end.min(*first)).or_insert(end);
            }
        }
        let steps = history.iter().enumerate().filter_map(|(at, op)| Step::new(at, op, &seen));
        let mut steps: Vec<_> = steps.collect();
        steps.sort_by_key(|step| step.op.start);
        let readers = steps.iter().enumerate();
        let last_reader =
            readers.flat_map(|(at, step)| sightings(step.op).map(move |it| (it, at))).collect();
        Self { steps, last_reader }
    }

    /// The open step that ends first, or nothing if the order is complete.
    fn most_urgent(&self, state: &State) -> Option<usize> {
        let open = state.open.iter().copied();
        let owed = open.filter(|at| !self.steps[*at].optional || state.next < self.steps.len());
        owed.min_by_key(|at| self.steps[*at].end)
    }

    fn place_harmless(&self, state: &mut State) {
        loop {
            self.open_more(state);
            for sector in 0..SECTORS {
                if state.block[sector] != Stamp::ZEROES && !self.is_awaited(state, sector) {
                    state.block[sector] = SPENT;
                }
            }
            let fits = |at: &usize| {
                let step = &self.steps[*at];
                step.op.sectors.clone().all(|sector| {
                    let stamp = state.block[sector];
                    if step.unseen { stamp == SPENT } else { step.saw(sector, stamp) }
                }) && !self.is_fenced(state, *at)
            };
            let left: Vec<_> = state.open.iter().copied().filter(|at| !fits(at)).collect();
            if left.len() == state.open.len() {
                return;
            }
            state.open = left;
        }
    }

    fn open_more(&self, state: &mut State) {
        let mut horizon = state.open.iter().map(|at| self.steps[*at].end).min().unwrap_or(u64::MAX);
        while let Some(step) = self.steps.get(state.next).filter(|step| step.op.start <= horizon) {
            horizon = horizon.min(step.end);
            state.open.push(state.next);
            state.next += 1;
        }
    }

    /// Whether a step must wait until some open write has been placed or left out.
    fn is_fenced(&self, state: &State, at: usize) -> bool {
        state.open.iter().any(|other| *other != at && self.steps[*other].fences(&self.steps[at]))
    }

    /// Pushes each possible next state, the likeliest last.
    fn branch(&self, state: &State, width: usize, stack: &mut Vec<State>) {
        let mut choices = state.open.clone();
        choices.retain(|at| matches!(self.steps[*at].op.kind, Kind::Write(_)));
        choices.sort_by_key(|at| (self.steps[*at].end, *at));
        for at in choices.into_iter().take(width).rev() {
            stack.extend(self.place_write(state, at));
            if self.steps[at].optional && self.holds_up(state, &self.steps[at]) {
                let mut skipped = state.clone();
                skipped.open.retain(|other| *other != at);
                stack.push(skipped);
            }
        }
    }

    fn holds_up(&self, state: &State, step: &Step) -> bool {
        self.steps.get(state.next).is_some_and(|next| step.end < next.op.start)
            || state.open.iter().any(|other| step.fences(&self.steps[*other]))
    }

    fn place_write(&self, state: &State, at: usize) -> Option<State> {
        let step = &self.steps[at];
        let Kind::Write(stamp) = step.op.kind else { return None };
        let mut sectors = step.op.sectors.clone();
        if self.is_fenced(state, at) || sectors.any(|sector| self.is_awaited(state, sector)) {
            return None;
        }
        let is_hidden = |other: usize| {
            let leaves_no_trace = |it| step.op.sectors.contains(&it) || state.block[it] == SPENT;
            self.steps[other].unseen
                && self.steps[other].op.sectors.clone().all(leaves_no_trace)
                && !self.is_fenced(state, other)
        };
        let mut after = state.clone();
        after.block[step.op.sectors.clone()].fill(stamp);
        after.open.retain(|other| *other != at && !is_hidden(*other));
        (!step.optional || after.block != state.block).then_some(after)
    }

    /// Whether a read that has not been placed saw what `sector` holds, which can never return.
    fn is_awaited(&self, state: &State, sector: usize) -> bool {
        let stamp = state.block[sector];
        let Some(last) = self.last_reader.get(&(stamp, sector)) else { return false };
        stamp != Stamp::ZEROES
            && (*last >= state.next
                || state.open.iter().any(|at| self.steps[*at].saw(sector, stamp)))
    }
}
