//! Keeps a host that has reconnected clear of the writes of its former self.
//!
//! A host has one controller for each volume, and a new one ends the old. Ending it shuts its
//! sockets down from this side, whatever is still in them or on its way. Before a lane opens the
//! volume for a new queue it closes the queues that have been shut down, and keeps the new one
//! behind the writes that they had started.

use std::net::Shutdown;
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use ballast_nvme::{Connect, Status};
use rustc_hash::FxHashMap;
use socket2::Socket;

/// A host's NQN, and a subsystem's.
type Names = (String, String);

/// The gateway's controllers. Only the lobby's thread uses it.
#[derive(Default)]
pub struct Controllers(Mutex<FxHashMap<Names, Sockets>>);

/// One controller's connections, which are shut down when this is dropped.
struct Sockets {
    admin: Arc<Socket>,
    /// Their lane owns them.
    io: Vec<Weak<Socket>>,
    is_ready: bool,
}

/// A controller's place among the others, until it is dropped or the controller is replaced.
pub struct Registration {
    controllers: Arc<Controllers>,
    names: Names,
    admin: Arc<Socket>,
}

impl Controllers {
    /// Adds a controller, and ends the one that it replaces.
    pub fn register(self: &Arc<Self>, connect: &Connect, admin: Arc<Socket>) -> Registration {
        let sockets = Sockets { admin: admin.clone(), io: Vec::new(), is_ready: false };
        if self.all().insert(names(connect), sockets).is_some() {
            tracing::info!(connect.host, connect.subsystem, "a host has replaced its controller");
        }
        Registration { controllers: self.clone(), names: names(connect), admin }
    }

    /// Whether an I/O queue has a controller to join.
    pub fn check(&self, connect: &Connect) -> Result<(), Status> {
        self.with_ready(connect, |_| ())
    }

    /// Ties an I/O queue's fate to its controller's. Its host must not yet have been told that the
    /// queue is open, so that it cannot hold a write that was meant for an earlier controller.
    pub fn adopt(&self, connect: &Connect, socket: &Arc<Socket>) -> Result<(), Status> {
        self.with_ready(connect, |sockets| {
            sockets.io.retain(|socket| socket.strong_count() > 0);
            sockets.io.push(Arc::downgrade(socket));
        })
    }

    fn with_ready(&self, connect: &Connect, act: impl FnOnce(&mut Sockets)) -> Result<(), Status> {
        let mut all = self.all();
        all.get_mut(&names(connect)).filter(|it| it.is_ready).map(act).ok_or(Status::InvalidQueue)
    }

    fn all(&self) -> MutexGuard<'_, FxHashMap<Names, Sockets>> {
        self.0.lock().expect("nothing panics while it is locked")
    }
}

impl Registration {
    pub fn names(&self) -> &Names {
        &self.names
    }

    /// A controller that has been reset or shut down loses its I/O queues.
    pub fn set_ready(&self, is_ready: bool) {
        if let Some(sockets) =
            self.controllers.all().get_mut(&self.names).filter(|it| self.owns(it))
        {
            sockets.is_ready = is_ready;
            if !is_ready {
                sockets.shut_down_io();
            }
        }
    }

    fn owns(&self, sockets: &Sockets) -> bool {
        Arc::ptr_eq(&sockets.admin, &self.admin)
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        let mut all = self.controllers.all();
        if all.get(&self.names).is_some_and(|sockets| self.owns(sockets)) {
            all.remove(&self.names);
        }
    }
}

impl Sockets {
    fn shut_down_io(&mut self) {
        // It fails only for a connection that has been reset, which the lane sees as well.
        self.io
            .drain(..)
            .filter_map(|it| it.upgrade())
            .for_each(|it| _ = it.shutdown(Shutdown::Both));
    }
}

impl Drop for Sockets {
    fn drop(&mut self) {
        self.shut_down_io();
        let _ = self.admin.shutdown(Shutdown::Both);
    }
}

fn names(connect: &Connect) -> Names {
    (connect.host.clone(), connect.subsystem.clone())
}
