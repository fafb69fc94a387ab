//! Orders that mean one particular volume or snapshot, and not whatever has its name when they arrive.

use std::borrow::Cow;

use super::State;
use crate::admin::{Error, Order, split_number};

impl State {
    /// The order with a plain name, unless that has passed to something with another number.
    pub(super) fn check_number<'a>(&self, order: &'a Order) -> Result<Cow<'a, Order>, Error> {
        let (Order::Volume { name, .. } | Order::Snapshot { name, .. }) = order else {
            return Ok(Cow::Borrowed(order));
        };
        let (plain, Some(number)) = split_number(name) else { return Ok(Cow::Borrowed(order)) };
        let (id, order) = match order.clone() {
            Order::Volume { order, .. } => {
                (self.catalogue.find(plain)?.0, Order::Volume { name: plain.into(), order })
            }
            Order::Snapshot { volume, order, .. } => {
                let (_, id, _) = self.find_snapshot(&volume, plain)?;
                (id, Order::Snapshot { volume, name: plain.into(), order })
            }
            _ => unreachable!("it has a name"),
        };
        if id.0 != number {
            return Err(Error::NotFound(format!("{name}: that name has since passed to another")));
        }
        Ok(Cow::Owned(order))
    }
}
