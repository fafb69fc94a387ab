//! Keeps a host from using up a command's retries while its group is stalled, or its volume is limited.
//!
//! When a command times out, Linux reconnects and sends it again. Without the kernel's multipath it
//! does so five times, and then fails it. But the time that it spends in reconnecting is not counted.
//! So a host that has given up on a command gets a new controller only once the volume answers there,
//! and the limits have saved up for its [backlog](super::backlog).
//!
//! By default Linux also gives up after sixty attempts to connect, and a controller resets that count.
//! So a host that seems to have the defaults is let in before then, at the price of one retry.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use ballast_map::Time;
use ballast_nvme::{Connect, Status};
use ballast_runtime::Keepsake;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use socket2::Socket;
use tokio::time::{sleep, sleep_until};

use super::super::lanes::Claim;
use super::backlog::{Backlog, Left, Terms};
use super::controllers::{Names, names};
use super::rehearsal::Rehearsal;
use crate::gateway::nbd::stream::{FarEnd, far_end};
use crate::gateway::reload::gate::Gate;

/// A command that has waited so long when its queue closes is taken to have timed out.
pub const MIN_WAIT: Duration = Duration::from_secs(2);
/// Linux waits a minute for a controller. It counts its attempts too, so each should be long.
const HOLD_LIMIT: Duration = Duration::from_secs(45);
/// Linux's default is 10 s between attempts. A host that is connected as we advise rests for one.
const LONG_REST: Duration = Duration::from_secs(7);
const MAX_LONG_RESTS: u32 = 50;
const HANG_UP_POLL: Duration = Duration::from_millis(100);
/// A crash loses so much of what a host has paid.
const SAVE_EVERY: Duration = Duration::from_secs(1);
/// A host that has not tried to connect for so long has gone.
const KEEP: Duration = Duration::from_secs(600);

/// Where each host was waiting when it lost its last controller.
#[derive(Default)]
pub struct Stalls {
    all: Mutex<FxHashMap<Names, Stall>>,
    /// Has them for the gateway's next program, however this one ends.
    file: OnceLock<Keepsake>,
}

#[derive(Serialize, Deserialize)]
struct Stall {
    /// The oldest command's, by the number of its queue.
    rehearsals: BTreeMap<u16, Vec<Rehearsal>>,
    backlog: Backlog,
    /// When the host's last controller, or its last attempt to get one, ended.
    #[serde(skip, default = "Instant::now")]
    heard: Instant,
    long_rests: u32,
}

impl Stall {
    fn new(now: Instant) -> Self {
        Self { rehearsals: BTreeMap::new(), backlog: Backlog::default(), heard: now, long_rests: 0 }
    }

    /// The host tries to connect. Returns whether it is to be held.
    fn handle_attempt(&mut self, now: Instant) -> bool {
        let rest = now - std::mem::replace(&mut self.heard, now);
        self.long_rests += u32::from(rest >= LONG_REST);
        rest < KEEP && self.long_rests < MAX_LONG_RESTS
    }
}

impl Stalls {
    /// The I/O queue has closed. It may have had a command that `stalled`, and have `left` commands
    /// waiting for the limits.
    pub fn note(&self, connect: &Connect, stalled: Option<Vec<Rehearsal>>, left: Option<Left>) {
        if stalled.is_none() && left.is_none() {
            return;
        }
        let (mut all, heard) = (self.all(), Instant::now());
        all.retain(|_, stall| stall.heard.elapsed() < KEEP);
        let stall = all.entry(names(connect)).or_insert(Stall::new(heard));
        stall.rehearsals.extend(stalled.map(|parts| (connect.queue, parts)));
        left.into_iter().for_each(|left| stall.backlog.note(connect.queue, left));
        drop(all);
        self.save();
    }

    /// Whether the host has left commands waiting.
    pub fn has(&self, connect: &Connect) -> bool {
        self.all().contains_key(&names(connect))
    }

    /// Succeeds once the host at `socket` would be answered where it last waited in vain.
    pub async fn wait_out(
        &self,
        connect: &Connect,
        claim: &Claim,
        socket: &Socket,
        gate: &Gate,
    ) -> Result<Terms, Status> {
        let names = names(connect);
        let is_held =
            self.all().get_mut(&names).is_some_and(|it| it.handle_attempt(Instant::now()));
        let is_ready = async {
            if !is_held {
                return true;
            }
            while self.rehearse_more(&names, claim).await.is_some() {}
            self.save_up(&names, claim).await.is_some()
        };
        let is_ready = tokio::select! {
            biased;
            is_ready = is_ready => is_ready,
            () = sleep(HOLD_LIMIT) => false,
            // Linux tries again after a refusal, but waits a minute for an answer on a closed socket.
            () = gate.shutting() => false,
            () = hung_up(socket) => false,
        };
        if is_ready {
            let Some(stall) = self.all().remove(&names) else { return Ok(Terms::default()) };
            self.save();
            return Ok(stall.backlog.into_terms());
        }
        self.all().entry(names).and_modify(|stall| stall.heard = Instant::now());
        self.save();
        Err(Status::Busy)
    }

    /// Tries one stretch of the host's stalled commands, if any is left. No later attempt repeats it.
    async fn rehearse_more(&self, names: &Names, claim: &Claim) -> Option<()> {
        let next = self.all().get(names)?.rehearsals.values().flatten().next()?.clone();
        let (commands, mut rest) = next.step();
        for command in commands {
            claim.touch(command).await;
        }
        for parts in self.all().get_mut(names)?.rehearsals.values_mut() {
            parts.retain(|part| *part != next);
            parts.extend(rest.take());
        }
        Some(())
    }

    /// Leaves what the gateway's next program needs, to go on holding these hosts.
    pub fn save(&self) {
        let all = self.all();
        let bytes =
            postcard::to_stdvec(&(ballast_runtime::now().0, &*all)).expect("stalls serialize");
        if let Some(Err(error)) = self.file.get().map(|it| it.write(&bytes)) {
            tracing::warn!(%error, "cannot tell the next process which NVMe hosts to hold");
        }
    }

    /// Takes over what the last program has left in `file`, and keeps that up to date.
    pub fn adopt(&self, file: Keepsake) {
        let bytes = self.file.get_or_init(|| file).read().unwrap_or_default();
        if let Ok((left_at, all)) = postcard::from_bytes(&bytes)
            && ballast_runtime::now() - Time(left_at) < KEEP
        {
            *self.all() = all;
        }
    }

    /// Pays for the host's backlog. What has been paid is kept for the next attempt, if this one fails.
    async fn save_up(&self, names: &Names, claim: &Claim) -> Option<()> {
        let mut saved = Instant::now();
        loop {
            if saved.elapsed() >= SAVE_EVERY {
                self.save();
                saved = Instant::now();
            }
            let (owed, due) = self.all().get(names)?.backlog.debt();
            if let Some(due) = due {
                sleep_until(due).await;
            }
            if owed.is_nothing() {
                return Some(());
            }
            let (rest, wait) = claim.save_up(owed).await?;
            self.all().get_mut(names)?.backlog.handle_paid(owed, rest, wait);
        }
    }

    fn all(&self) -> MutexGuard<'_, FxHashMap<Names, Stall>> {
        self.all.lock().expect("nothing panics while it is locked")
    }
}

async fn hung_up(socket: &Socket) {
    while far_end(socket) == FarEnd::Open {
        sleep(HANG_UP_POLL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many attempts are held, of a thousand, if the host rests for so many seconds before each.
    fn held(rest: u64) -> usize {
        let mut stall = Stall::new(Instant::now());
        let attempt = |_: &u32| stall.handle_attempt(stall.heard + Duration::from_secs(rest));
        (0..1000).take_while(attempt).count()
    }

    #[test]
    fn only_a_host_with_the_defaults_is_let_in_and_before_its_attempts_run_out() {
        assert!((40..59).contains(&held(10)));
        assert_eq!(held(1), 1000);
    }

    #[test]
    fn a_host_that_has_long_been_away_is_not_held() {
        assert_eq!(held(KEEP.as_secs()), 0);
    }
}
