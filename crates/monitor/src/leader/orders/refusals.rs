//! An order that the leader has refused is never carried out.
//!
//! A client sends an order to every monitor, so copies of it may reach this leader or a later one at any
//! time, and find the obstacle gone. So a refusal uses up the order's key in the log, and is given only
//! once that has been applied. If a copy was obeyed first, its answer stands instead.

use std::collections::VecDeque;

use crate::admin::{Answer, Error, Key, Order};
use crate::leader::World;
use crate::state::{Command, Fate, refusal_of};

/// The log has no room for the reasons, so a retry that comes after so many others is given none.
const REASONS_KEPT: usize = 1024;

#[derive(Default)]
pub struct Refusals {
    reasons: VecDeque<(Key, Error)>,
}

impl Refusals {
    /// What may be said now of an order to which the leader's `answer` is this.
    pub fn settle(
        &mut self,
        world: &World,
        (key, order): (Key, &Order),
        answer: Answer,
        commands: &mut Vec<Command>,
    ) -> Option<Answer> {
        let (answers, Err(error)) = (&world.state.answers, &answer) else { return Some(answer) };
        let reason = self.reasons.iter().rfind(|(refused, _)| *refused == key);
        if answers.has_refused(key, order) {
            return Some(reason.map_or(answer, |(_, error)| Err(error.clone())));
        }
        if answers.fate_of(world.unix_ms, key, order) != Fate::New || is_unlogged(order) {
            return Some(answer);
        }
        if reason.is_none() {
            if self.reasons.len() == REASONS_KEPT {
                self.reasons.pop_front();
            }
            self.reasons.push_back((key, error.clone()));
        }
        commands.push(Command::Order(key, refusal_of(order), None));
        None
    }
}

/// Any daemon or stranger can give these, and must not be able to fill the log with refusals.
fn is_unlogged(order: &Order) -> bool {
    match order {
        Order::Enrol(enrolment) => enrolment.join.is_some(),
        _ => matches!(order, Order::NoteUse { .. } | Order::Renew(_)),
    }
}
