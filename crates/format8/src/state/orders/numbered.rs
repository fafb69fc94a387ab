//! What an order means as it arrives: which volume or snapshot, and what that is to become.

use std::borrow::Cow;

use crate::admin::{Error, Order, split_number};
use crate::state::State;

impl State {
    pub(crate) fn make_absolute<'a>(&self, given: Cow<'a, Order>) -> Cow<'a, Order> {
        let Order::Volume { name, order } = &*given else { return given };
        let found = self.catalogue.find(split_number(name).0).ok();
        match found.and_then(|(_, volume)| order.made_absolute(volume.size, volume.limits)) {
            Some(order) => Cow::Owned(Order::Volume { name: name.clone(), order }),
            None => given,
        }
    }

    /// The order with a plain name, unless that has passed to something with another number.
    pub(crate) fn check_number<'a>(&self, order: &'a Order) -> Result<Cow<'a, Order>, Error> {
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
