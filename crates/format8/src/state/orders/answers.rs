//! What makes an order take effect once, however late it is retried: the monitors either remember
//! its key, or can tell from the key's date that they may have forgotten it.
//!
//! No clock has to be right for that. The horizon is the date of a key that was forgotten, so a
//! wrong clock can only have a new order refused. A key with no date is remembered for good.
//!
//! A restore forgets the keys that were taken after its backup, so it refuses every unknown key that
//! is dated before it, or has no date. A fast clock could get a key past that, so the admin API also
//! has each sender name the last restore that it knew of at its first try.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::admin::{Answer, Error, Key, Order};
use crate::state::convert::old_digest_of;
use crate::state::short_hash;

/// A dated key is kept for a day, but the latest few are kept longer, and no more than so many.
const KEPT_FOR_MS: u64 = 24 * 3600 * 1000;
const MIN_KEPT: usize = 1 << 10;
const MAX_KEPT: usize = 1 << 18;
/// A key that is dated within so long of now is taken to be new, and from a clock that is right.
const NEW_FOR_MS: u64 = 60 * 1000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Answers {
    /// Oldest first.
    dated: BTreeMap<Key, Taken>,
    undated: BTreeMap<Key, Taken>,
    /// No key with a later date has been forgotten.
    pub horizon_ms: u64,
    /// The date of the last restore.
    restored_ms: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Taken {
    /// Of the order.
    digest: [u8; 8],
    answer: Option<Box<Answer>>,
}

impl Taken {
    fn is_of(&self, order: &Order) -> bool {
        self.digest == short_hash(order) || Some(self.digest) == old_digest_of(order)
    }
}

/// Takes the place of an `order` that the leader refuses, and uses up its key. No certificate has this
/// serial number, so by the rules of every format it fails, and changes nothing else.
pub fn refusal_of(order: &Order) -> Order {
    Order::NoteUse { serial: u64::MAX, authorities: u64::from_le_bytes(short_hash(order)) }
}

/// What has become of an order.
#[derive(Debug, PartialEq)]
pub enum Fate {
    New,
    UnderWay,
    Answered(Box<Answer>),
}

impl Answers {
    /// An order that cannot be taken under this key is answered with a refusal.
    pub fn fate_of(&self, now_ms: u64, key: Key, order: &Order) -> Fate {
        let why = match (self.taken(key), key.unix_ms()) {
            _ if self.has_refused(key, order) => {
                let why = "this order has been refused, and will never be carried out. Give it anew \
                           to learn why, or to have it carried out if the cause has gone";
                return Fate::Answered(Box::new(Err(Error::Refused(why.into()))));
            }
            (Some(taken), _) if !taken.is_of(order) => {
                return Fate::Answered(Box::new(Err(Error::key_reused())));
            }
            (Some(Taken { answer: Some(answer), .. }), _) => {
                return Fate::Answered(answer.clone());
            }
            (Some(_), _) => return Fate::UnderWay,
            (None, Some(date)) if date <= self.horizon_ms => {
                "this order is so old that the monitors cannot tell whether they have carried it \
                 out. If it is new, put its sender's clock right"
            }
            (None, Some(date)) if date < self.restored_by(now_ms) => {
                "the monitors have been restored since this order was first sent, and cannot tell \
                 whether they had carried it out. If it is new, put its sender's clock right"
            }
            (None, Some(date)) if self.is_crowded_by(now_ms, date) => {
                "this order is dated in the future, and the monitors have no room for more of \
                 those. Put its sender's clock right, or theirs"
            }
            (None, None) if self.restored_ms.is_some() => {
                "the monitors have been restored, and cannot tell whether they had carried out an \
                 order whose idempotency key has no date. If it is new, send NUMBER@MILLISECONDS, \
                 with the time since 1970"
            }
            (None, None) if self.undated.len() >= MAX_KEPT => {
                "the monitors have no room for another idempotency key without a date; send \
                 NUMBER@MILLISECONDS, with the time since 1970"
            }
            (None, _) => return Fate::New,
        };
        Fate::Answered(Box::new(Err(Error::Invalid(why.into()))))
    }

    /// Whether a leader's [refusal](refusal_of) of `order` has used this key up.
    pub fn has_refused(&self, key: Key, order: &Order) -> bool {
        self.taken(key).is_some_and(|taken| taken.digest == short_hash(&refusal_of(order)))
    }

    fn taken(&self, key: Key) -> Option<&Taken> {
        self.dated.get(&key).or(self.undated.get(&key))
    }

    /// A restore by a fast clock must not shut every order out until its date has come.
    fn restored_by(&self, now_ms: u64) -> u64 {
        match self.restored_ms {
            Some(date) if date > now_ms => now_ms.saturating_sub(NEW_FOR_MS),
            date => date.unwrap_or(0),
        }
    }

    /// Keys from a fast clock are the last to be forgotten. If they could fill the table, they would
    /// push the horizon past everybody else's clock.
    fn is_crowded_by(&self, now_ms: u64, date: u64) -> bool {
        date > now_ms.saturating_add(NEW_FOR_MS) && self.dated.len() >= MAX_KEPT / 2
    }

    /// Its date.
    pub fn last_restore(&self) -> Option<u64> {
        self.restored_ms
    }

    /// Notes that a [new](Fate::New) order is being carried out.
    pub(crate) fn take(&mut self, now_ms: u64, key: Key, order: &Order) {
        while self.dated.len() >= MIN_KEPT
            && let Some(date) = self.dated.keys().next().and_then(|oldest| oldest.unix_ms())
            && (self.dated.len() >= MAX_KEPT || date < now_ms.saturating_sub(KEPT_FOR_MS))
        {
            self.dated.pop_first();
            self.horizon_ms = self.horizon_ms.max(date);
        }
        // Only now, or a key from a slow clock would be forgotten before it had its answer.
        self.table_of(key).insert(key, Taken { digest: short_hash(order), answer: None });
    }

    pub(crate) fn give(&mut self, key: Key, answer: Answer) {
        if let Some(taken) = self.table_of(key).get_mut(&key) {
            taken.answer = Some(Box::new(answer.map_err(Error::abridged)));
        }
    }

    fn table_of(&mut self, key: Key) -> &mut BTreeMap<Key, Taken> {
        if key.unix_ms().is_some() { &mut self.dated } else { &mut self.undated }
    }
}
