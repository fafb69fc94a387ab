//! One call at a time for each volume or snapshot.

use std::collections::BTreeSet;
use std::sync::{Mutex, MutexGuard};

use tonic::Status;

use crate::Result;

#[derive(Default)]
pub struct Busy(Mutex<BTreeSet<String>>);

pub struct Turn<'a> {
    busy: &'a Busy,
    name: String,
}

impl Busy {
    /// The caller tries again later, so no thread waits behind a call that hangs.
    pub fn take(&self, name: &str) -> Result<Turn<'_>> {
        if !self.names().insert(name.into()) {
            return Err(Status::aborted(format!("an earlier call for {name} is still under way")));
        }
        Ok(Turn { busy: self, name: name.into() })
    }

    fn names(&self) -> MutexGuard<'_, BTreeSet<String>> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.busy.names().remove(&self.name);
    }
}
