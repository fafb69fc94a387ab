//! Keeps a host that has reconnected clear of the writes of its former self.
//!
//! A host has one controller for each volume, and a new one ends the old. Ending it has its lane
//! close its queues, whatever is still in their sockets or on its way. The lane does that before it opens
//! the volume for a new queue, and keeps the new one behind the writes that they had started.
//!
//! The sockets are left to the [holder](super::holder). To shut them down here would fail the sends
//! of a host that has only been paused.

use std::sync::{Arc, Mutex, MutexGuard, Weak};

use ballast_nvme::{Connect, Status};
use rustc_hash::FxHashMap;
use socket2::Socket;
use tokio::sync::{mpsc, oneshot};

use super::super::lanes::Closer;
use super::super::reload::Kept;
use super::backlog::Terms;
use super::pings::Pings;
use super::waits::Waits;
use crate::gateway::nbd::stream::{FarEnd, far_end};

/// A host's NQN, and a subsystem's.
pub type Names = (String, String);

/// Where a reload gathers the queues.
type Saving = mpsc::UnboundedSender<Kept>;

/// The gateway's controllers. Only the lobby's thread uses it.
#[derive(Default)]
pub struct Controllers(Mutex<Table>);

#[derive(Default)]
struct Table {
    entries: FxHashMap<Names, Entry>,
    last_serial: u64,
    /// No controller may be added, as it could not end the one that it replaces.
    is_reloading: bool,
}

/// One controller. Its task and its I/O queues end when this is dropped.
struct Entry {
    /// Tells it from its successor.
    serial: u64,
    reload: oneshot::Sender<Saving>,
    io: Queues,
    shared: Shared,
    is_ready: bool,
}

/// What a controller's admin queue and its I/O queues share.
#[derive(Clone)]
pub struct Shared {
    pub pings: Arc<Pings>,
    pub waits: Arc<Waits>,
    pub terms: Arc<Terms>,
}

/// By their queues' numbers. They are closed when this is dropped. Their lane owns them.
#[derive(Default)]
struct Queues(FxHashMap<u16, (Weak<Socket>, Closer)>);

/// A controller's place among the others, until it is dropped or the controller is replaced.
pub struct Registration {
    pub connect: Connect,
    /// Says where to save the controller, or closes when it has been replaced.
    pub reload: oneshot::Receiver<Saving>,
    pub shared: Shared,
    controllers: Arc<Controllers>,
    serial: u64,
}

impl Controllers {
    /// Adds a controller, and ends the one that it replaces.
    pub fn register(
        self: &Arc<Self>,
        connect: Connect,
        terms: Terms,
    ) -> Result<Registration, Status> {
        let mut table = self.table();
        if table.is_reloading {
            return Err(Status::Busy);
        }
        table.last_serial += 1;
        let (serial, (sender, reload)) = (table.last_serial, oneshot::channel());
        let shared = Shared { pings: Arc::default(), waits: Arc::default(), terms: terms.into() };
        let io = Queues::default();
        let entry = Entry { serial, reload: sender, io, shared: shared.clone(), is_ready: false };
        if table.entries.insert(names(&connect), entry).is_some() {
            tracing::info!(connect.host, connect.subsystem, "a host has replaced its controller");
        }
        Ok(Registration { connect, reload, shared, controllers: self.clone(), serial })
    }

    /// Whether an I/O queue has a controller to join.
    pub fn check(&self, connect: &Connect) -> Result<(), Status> {
        self.with_ready(connect, |_| ())
    }

    /// Ties an I/O queue's fate to its controller's. Its host must not yet have been told that the
    /// queue is open, so that it cannot hold a write that was meant for an earlier controller. A number
    /// that is in use is refused.
    pub fn adopt(
        &self,
        connect: &Connect,
        socket: &Arc<Socket>,
        closer: Closer,
    ) -> Result<Shared, Status> {
        self.with_ready(connect, |Entry { io: Queues(all), shared, .. }| {
            let former = all.get(&connect.queue).and_then(|(socket, _)| socket.upgrade());
            if former.is_some_and(|former| far_end(&*former) == FarEnd::Open) {
                return Err(Status::InvalidQueue);
            }
            let former = all.insert(connect.queue, (Arc::downgrade(socket), closer));
            former.iter().for_each(|(_, closer)| closer.close());
            Ok(shared.clone())
        })?
    }

    /// Has every controller send itself to `saved`, and leaves its I/O queues to their lanes.
    pub fn save(&self, saved: &Saving) {
        let mut table = self.table();
        table.is_reloading = true;
        for (_, mut entry) in table.entries.drain() {
            entry.io.0.clear();
            let _ = entry.reload.send(saved.clone());
        }
    }

    fn with_ready<T>(
        &self,
        connect: &Connect,
        act: impl FnOnce(&mut Entry) -> T,
    ) -> Result<T, Status> {
        let mut table = self.table();
        let entry = table.entries.get_mut(&names(connect)).filter(|entry| entry.is_ready);
        entry.map(act).ok_or(Status::InvalidQueue)
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.0.lock().expect("nothing panics while it is locked")
    }
}

impl Registration {
    /// A controller that has been reset or shut down loses its I/O queues.
    pub fn set_ready(&self, is_ready: bool) {
        let mut table = self.controllers.table();
        if let Some(entry) = table.entries.get_mut(&names(&self.connect)).filter(|it| self.owns(it))
        {
            entry.is_ready = is_ready;
            if !is_ready {
                entry.io = Queues::default();
            }
        }
    }

    fn owns(&self, entry: &Entry) -> bool {
        entry.serial == self.serial
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        let (mut table, names) = (self.controllers.table(), names(&self.connect));
        if table.entries.get(&names).is_some_and(|entry| self.owns(entry)) {
            table.entries.remove(&names);
        }
    }
}

impl Drop for Queues {
    fn drop(&mut self) {
        self.0.values().for_each(|(_, closer)| closer.close());
    }
}

pub fn names(connect: &Connect) -> Names {
    (connect.host.clone(), connect.subsystem.clone())
}
