//! Lets a reload wait for the connections that are being admitted, and keeps further ones in the
//! listening sockets, where the next program finds them.

use std::pin::pin;
use std::time::Duration;

use slab::Slab;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// How long after it was accepted a reload may wait for a client. Opening
/// a volume can take five seconds, while a silent gateway's lease runs out.
pub const LONG: Duration = Duration::from_secs(10);
/// The longest that anyone is waited for while others are kept out.
pub const SHORT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Gate {
    is_shut: watch::Sender<bool>,
    /// When each that has a pass was accepted.
    passes: watch::Sender<Slab<Instant>>,
}

/// A connection is being admitted until this is dropped.
pub struct Pass(watch::Sender<Slab<Instant>>, usize);

/// Nobody is accepted until this is dropped.
pub struct Shut(watch::Sender<bool>);

impl Gate {
    /// Runs `accept` only while the gate is open.
    pub async fn admit<T>(&self, accept: impl Future<Output = T>) -> (T, Pass) {
        let (mut is_shut, mut accept) = (self.is_shut.subscribe(), pin!(accept));
        loop {
            let is_open = !*is_shut.borrow_and_update();
            tokio::select! {
                biased;
                _ = is_shut.changed() => {}
                accepted = &mut accept, if is_open => return (accepted, self.issue()),
            }
        }
    }

    /// For an `admission` that can take long, and gives up [when the gate shuts](Self::shutting). A
    /// reload waits only for that.
    pub async fn covering_at_shutting<T>(
        &self,
        pass: Pass,
        admission: impl Future<Output = T>,
    ) -> T {
        drop(pass);
        let mut admission = pin!(admission);
        tokio::select! {
            biased;
            () = self.shutting() => self.issue().covering(admission).await,
            outcome = &mut admission => outcome,
        }
    }

    /// Returns once the gate is shut.
    pub async fn shutting(&self) {
        _ = self.is_shut.subscribe().wait_for(|it| *it).await;
    }

    fn issue(&self) -> Pass {
        let mut key = 0;
        self.passes.send_modify(|all| key = all.insert(Instant::now()));
        Pass(self.passes.clone(), key)
    }

    /// Waits for those that have been accepted so far, but for no longer than `limit`. Says whether
    /// each is in, or has had its time.
    pub async fn await_admissions(&self, limit: Duration) -> bool {
        let (began, mut passes) = (Instant::now(), self.passes.subscribe());
        let deadline = |all: &Slab<Instant>| {
            all.iter().map(|(_, at)| *at).filter(|at| *at <= began).max().map(|at| at + LONG)
        };
        loop {
            let Some(deadline) = deadline(&passes.borrow_and_update()) else { return true };
            if timeout_at(deadline.min(began + limit), passes.changed()).await.is_err() {
                return deadline <= began + limit;
            }
        }
    }

    /// Accepts no more.
    pub async fn shut(&self) -> Shut {
        self.is_shut.send_replace(true);
        let shut = Shut(self.is_shut.clone());
        // Those who give up now take their passes.
        tokio::task::yield_now().await;
        shut
    }
}

impl Pass {
    /// Runs the `admission` that this is for.
    pub async fn covering<T>(self, admission: impl Future<Output = T>) -> T {
        admission.await
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        self.0.send_modify(|all| _ = all.remove(self.1));
    }
}

impl Drop for Shut {
    fn drop(&mut self) {
        self.0.send_replace(false);
    }
}
