//! Which device serves each ring. Two that served the same one would answer its requests twice.
//!
//! A front end may connect anew without closing its old socket, whose keeper then goes on asking to be
//! served. So a device that starts a ring ends whichever had it, unless it has only come back itself.

use std::collections::BTreeMap;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use rustix::fs::fstat;
use rustix::net::{Shutdown, shutdown};

use crate::memory::Place;

/// A volume's name, and where a used ring is.
type Key = (String, Place);

static HOLDERS: Mutex<BTreeMap<Key, Weak<Holder>>> = Mutex::new(BTreeMap::new());

/// What other devices can see of one.
#[derive(Default)]
pub struct Holder {
    /// The front end's own socket, if a keeper stands between.
    pub kept: Option<OwnedFd>,
    /// Locked while the device changes the guest's memory.
    is_replaced: Mutex<bool>,
}

/// A device has a ring until this is dropped.
pub struct Claim {
    key: Key,
    holder: Weak<Holder>,
}

impl Holder {
    pub fn keeping(socket: OwnedFd) -> Self {
        Self { kept: Some(socket), ..Self::default() }
    }

    /// Runs `work`, unless another device has taken over a ring.
    pub fn unless_replaced<T>(&self, work: impl FnOnce() -> T) -> Option<T> {
        let is_replaced = lock(&self.is_replaced);
        (!*is_replaced).then(work)
    }

    /// Fails if this device has come back, and finds that its front end has made another connection.
    pub fn claim(self: &Arc<Self>, key: Key, has_come_back: bool) -> Option<Claim> {
        let mut holders = lock(&HOLDERS);
        let other = holders.get(&key).and_then(Weak::upgrade);
        if let Some(other) = other.filter(|it| !Arc::ptr_eq(it, self)) {
            let is_same_connection = other.connection() == self.connection();
            if has_come_back && !is_same_connection {
                return None;
            }
            *lock(&other.is_replaced) = true;
            if let Some(socket) = other.kept.as_ref().filter(|_| !is_same_connection) {
                // That ends its keeper, and then the device.
                let _ = shutdown(socket, Shutdown::Both);
            }
        }
        holders.insert(key.clone(), Arc::downgrade(self));
        Some(Claim { key, holder: Arc::downgrade(self) })
    }

    fn connection(&self) -> Option<u64> {
        Some(fstat(self.kept.as_ref()?).ok()?.st_ino)
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let mut holders = lock(&HOLDERS);
        if holders.get(&self.key).is_some_and(|it| it.ptr_eq(&self.holder)) {
            holders.remove(&self.key);
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while it holds this")
}
