//! Operations on their way to a disk and back, by whichever engine suits it.

use ballast_map::Time;
use ballast_store::device::{Io, IoId, IoOp, IoResult};

use super::file::{Disk, Medium};
use super::memory::Memory;
use super::pool::Pool;
use super::ring::Ring;
use super::{Engine, interrupts};
use crate::Reactor;
use crate::fault::Injector;

/// A completion ends the reactor's wait, or is announced by [`DiskQueue::poll_timeout`].
pub struct DiskQueue {
    engine: Box<dyn Engine>,
    /// A discard blocks on every medium, so it is left to a thread.
    discards: Pool,
    injector: Option<Injector>,
    in_flight: usize,
}

impl DiskQueue {
    /// Call it on the thread that will drive it, which may be kept off one processor from then on.
    pub fn new(disk: Disk, reactor: &Reactor, injector: Option<Injector>) -> Self {
        let interrupted = interrupts::processor(&disk.file);
        let discards = Pool::new(disk.file.clone(), disk.alignment(), reactor);
        let engine: Box<dyn Engine> = if disk.medium == Medium::Memory {
            Box::new(Memory::new(disk.file))
        } else {
            match Ring::new(&disk, reactor) {
                Ok(ring) => Box::new(ring),
                Err(error) => {
                    tracing::info!(%error, "io_uring is not available, so threads will do");
                    Box::new(Pool::new(disk.file.clone(), disk.alignment(), reactor))
                }
            }
        };
        if let Some(processor) = interrupted {
            interrupts::keep_off(processor);
        }
        Self { engine, discards, injector, in_flight: 0 }
    }

    /// For the log.
    pub fn engine(&self) -> &'static str {
        self.engine.name()
    }

    /// Adds an operation to those that are to start.
    pub fn push(&mut self, now: Time, io: Io) {
        self.in_flight += 1;
        match &mut self.injector {
            Some(injector) => {
                injector.hold(now, io);
                self.release(now);
            }
            None => self.start(io),
        }
    }

    /// Starts what has been pushed. Call it in every turn.
    pub fn kick(&mut self, now: Time) {
        if self.is_idle() {
            return;
        }
        self.release(now);
        self.engine.kick(now);
        self.discards.kick(now);
    }

    /// Takes the next operation that has ended, with its result.
    pub fn poll_completion(&mut self, now: Time) -> Option<(IoId, IoResult)> {
        if self.is_idle() {
            return None;
        }
        let completion = match &mut self.injector {
            None => self.engine.poll_completion(now),
            Some(injector) => injector.poll_failure().or_else(|| {
                let (id, result) = self.engine.poll_completion(now)?;
                Some((id, result.map(|bytes| injector.garble(bytes))))
            }),
        };
        completion.or_else(|| self.discards.poll_completion(now)).inspect(|_| self.in_flight -= 1)
    }

    /// Every operation has completed, and its result has been taken.
    pub fn is_idle(&self) -> bool {
        self.in_flight == 0
    }

    /// When to take another turn, if nothing else causes one.
    pub fn poll_timeout(&self) -> Time {
        let injected = self.injector.as_ref().map_or(Time::NEVER, Injector::poll_timeout);
        self.engine.poll_timeout().min(injected)
    }

    /// For [`Reactor::stay_awake`].
    pub fn awake_until(&self) -> Option<Time> {
        self.engine.awake_until()
    }

    fn release(&mut self, now: Time) {
        while let Some(io) = self.injector.as_mut().and_then(|injector| injector.release(now)) {
            self.start(io);
        }
    }

    fn start(&mut self, io: Io) {
        match io.op {
            IoOp::Discard { .. } => self.discards.push(io),
            _ => self.engine.push(io),
        }
    }
}
