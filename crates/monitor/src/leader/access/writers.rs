//! Ends the waits for [unheard lanes](ballast_map::Cautions::unheard), and finds when a lane need no
//! longer be awaited for a volume that it has given back.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{Epoch, GatewayId, Time};

use crate::leader::World;
use crate::leader::fleet::marks::Marks;
use crate::state::{Command, WriterCommand};

/// A mark that has been heard is saved within a third of this.
const MARKED_AFTER: Duration = Duration::from_millis(1500);
const REVIEW_EVERY: Duration = Duration::from_secs(2);
/// In a cold start, the next boots would only have every lane awaited again.
const AFTER_BOOTS: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Writers {
    shown: BTreeMap<GatewayId, (Epoch, u8)>,
    /// A time, and how many entries there had been by then.
    noted: Option<(Time, u64)>,
    next_review: Time,
}

impl Writers {
    pub fn hear(&mut self, world: &World, lane: GatewayId, doubted_in: Epoch, lanes: u8) {
        let cautions = &world.state.map.cautions;
        if doubted_in == cautions.doubted_in
            && cautions.answered_for_by(lane, lanes).next().is_some()
        {
            self.shown.insert(lane, (doubted_in, lanes));
        }
    }

    pub fn decide(
        &mut self,
        world: &World,
        marks: &Marks,
        last_boot: Time,
        commands: &mut Vec<Command>,
    ) {
        let (now, state) = (world.now, world.state);
        if now - last_boot >= AFTER_BOOTS {
            for (lane, (doubted_in, lanes)) in std::mem::take(&mut self.shown) {
                commands.push(Command::Writers(WriterCommand::ProofsShown {
                    lane,
                    doubted_in,
                    lanes,
                }));
            }
        }
        if now < self.next_review || !state.has_unmarked_writes() {
            return;
        }
        self.next_review = now + REVIEW_EVERY;
        let (since, entries) = *self.noted.get_or_insert((now, state.progress().1));
        let is_marked = state.map.groups.iter().zip(&state.doubts).all(|(group, doubts)| {
            let mut witnesses = group.acting.iter().filter(|it| !doubts.unproved.contains(it));
            witnesses.any(|node| marks.last_heard(*node) >= since + MARKED_AFTER)
        });
        if is_marked {
            self.noted = None;
            commands.push(Command::Writers(WriterCommand::Marked { entries }));
        }
    }
}
