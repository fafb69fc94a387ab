//! The way from the lobby to whichever lane has a volume.
//!
//! All orders about one volume's clients take it, so they keep their order though the volume changes lanes.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use ballast_map::Time;
use ballast_wire::control::split_token;

use super::super::lane::{Lane, Order};
use super::roster::{LaneHandle, Recipient};

#[derive(Clone)]
pub struct Way(Arc<Mutex<Stretch>>);

enum Stretch {
    To(LaneHandle),
    /// The volume is between lanes, and these wait for it to arrive.
    Held(Vec<Order>),
}

/// Those that anybody still has, by the volume's name.
#[derive(Default)]
pub struct Ways(HashMap<String, Weak<Mutex<Stretch>>>);

impl Ways {
    /// The volume's way, which from now on leads to `lane`.
    pub fn lead(&mut self, export: &str, lane: LaneHandle) -> Way {
        if let Some(way) = self.find(export) {
            way.release(lane);
            return way;
        }
        if self.0.len() == self.0.capacity() {
            self.0.retain(|_, way| way.strong_count() > 0);
        }
        let way = Arc::new(Mutex::new(Stretch::To(lane)));
        self.0.insert(split_token(export).0.into(), Arc::downgrade(&way));
        Way(way)
    }

    /// The volume's way, if the volume is between lanes.
    pub fn held(&self, export: &str) -> Option<Way> {
        self.find(export).filter(|way| matches!(*way.stretch(), Stretch::Held(_)))
    }

    fn find(&self, export: &str) -> Option<Way> {
        self.0.get(split_token(export).0)?.upgrade().map(Way)
    }
}

impl Way {
    /// Orders wait until it is [released](Self::release).
    pub fn hold(&self) {
        *self.stretch() = Stretch::Held(Vec::new());
    }

    pub fn release(&self, lane: LaneHandle) {
        let before = std::mem::replace(&mut *self.stretch(), Stretch::To(lane.clone()));
        if let Stretch::Held(orders) = before {
            orders.into_iter().for_each(|order| lane.send(order));
        }
    }

    pub fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    fn stretch(&self) -> MutexGuard<'_, Stretch> {
        self.0.lock().expect("nothing panics while it holds a way")
    }
}

impl Recipient for Way {
    fn tell(&self, order: impl FnOnce(&mut Lane, Time) + Send + 'static) {
        let lane = match &mut *self.stretch() {
            Stretch::To(lane) => lane.clone(),
            Stretch::Held(orders) => return orders.push(Box::new(order)),
        };
        // An order that is dropped may give another.
        lane.tell(order);
    }
}
