//! Hearing promptly that a silent primary has been replaced.
//!
//! A live node refuses a request that a later map has overtaken, and sends that map's steps with the
//! refusal. One that is paused or dead sends nothing. So when a write is late, the lane asks another
//! member of its group to watch the group. That member hears of any change at once, and passes it on.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{COPIES, Epoch, GroupId, NodeId, Time};
use ballast_wire::{MapMessage, Message, WATCH_FOR};

use super::InFlight;
use super::questions::{Question, Questions};
use crate::lane::Lane;
use crate::path::piece::{Alarm, Piece};

const RENEW_AFTER: Duration = WATCH_FOR.checked_div(2).expect("two is not zero");

/// A primary leaves all its groups in one step, so one watch serves for all the writes that it owes.
#[derive(Default)]
pub struct Heirs {
    by_primary: BTreeMap<NodeId, Watch>,
}

#[derive(Default)]
struct Watch {
    group: GroupId,
    interval: Epoch,
    renew_at: Time,
    /// The members take turns, since another may be silent too.
    turn: usize,
}

impl Heirs {
    /// Sees to it that somebody watches for the primary of `write`. Returns when to do so again.
    pub fn watch(
        &mut self,
        lane: &mut Lane,
        now: Time,
        write: &Piece,
        questions: &mut Questions,
    ) -> Time {
        let (map, primary) = (lane.feed.map(), write.latest().0);
        let watch = self.by_primary.entry(primary).or_default();
        let stands = map.group(watch.group).is_some_and(|group| group.interval == watch.interval);
        if stands && now < watch.renew_at {
            return watch.renew_at;
        }
        if !questions.may_ask(now, Question::WhoLeads) {
            return now + RENEW_AFTER;
        }
        let (group, layout) = (map.group_of(write.key), write.group(map));
        let is_renewal = stands && write.launched < watch.renew_at;
        let turn = if is_renewal { (watch.turn + 1) % (COPIES - 1) } else { 0 };
        *watch = Watch { group, interval: layout.interval, renew_at: now + RENEW_AFTER, turn };
        if let Some(heir) = layout.acting.iter().filter(|it| **it != primary).cycle().nth(turn) {
            let question = MapMessage::Watch { have: map.epoch, group };
            lane.out.push_back(((*heir).into(), Message::Map(question)));
        }
        watch.renew_at
    }
}

impl InFlight {
    /// The write will be late at `due`.
    pub(super) fn plan_watch(&mut self, due: Time, number: u64, write: &mut Piece) {
        write.alarm = Some(Alarm::Watch(due));
        self.timers.push(Reverse((due, number)));
    }

    pub(super) fn watch(&mut self, lane: &mut Lane, now: Time, number: u64) {
        let mut write = self.pieces.remove(&number).expect("the piece is in flight");
        let due = self.heirs.watch(lane, now, &write, &mut self.questions);
        self.plan_watch(due, number, &mut write);
        self.pieces.insert(number, write);
    }
}
