//! A VM that knows nothing of having been replaced, and the client that has replaced it.

use std::sync::atomic::{AtomicBool, AtomicU8, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use ballast_cast::Cast;

use super::trial::{Background, Trial, USUAL_LIMIT, is_raised, sleep, wait_for};
use super::trust::exchange;
use crate::nbd::{self, Command, Connection};
use crate::pattern::BLOCK;
use crate::scenario::{Error, Result, require};

/// Guests write one block at each multiple of this, so that several groups take part.
const STRIDE: u64 = 1 << 20;
const BLOCKS: u64 = 32;
pub const VOLUME_SIZE: u64 = BLOCKS * STRIDE;

fn offsets() -> impl Iterator<Item = u64> {
    (0..BLOCKS).map(|it| it * STRIDE)
}

/// A byte that no other recent writer has used, and never zero.
fn fresh_byte() -> u8 {
    static NEXT: AtomicU8 = AtomicU8::new(0);
    NEXT.fetch_add(1, SeqCst) % 127 + 1
}

/// Like QEMU, it always has writes in flight, and tries again for ever if it is cut off or refused.
/// It never says goodbye, unless it is shut down.
pub struct Guest {
    seen: Arc<Seen>,
    thread: Background,
}

#[derive(Default)]
struct Seen {
    /// When the latest write that succeeded was sent.
    last_success: Mutex<Option<Instant>>,
    refusals: AtomicUsize,
    /// Errors and broken connections.
    troubles: AtomicUsize,
    /// It sends nothing, and stays connected.
    is_frozen: AtomicBool,
    /// It has been frozen, and has had all its answers.
    is_still: AtomicBool,
}

impl Guest {
    /// Every byte that any guest writes. No other writer uses it.
    pub const BYTE: u8 = 0xee;

    /// Returns once it has written. It tries each of `uris` in turn.
    pub fn start(trial: &Trial, uris: &[String]) -> Result<Self> {
        let (seen, uris) = (Arc::new(Seen::default()), uris.to_vec());
        let own = seen.clone();
        let thread = trial.in_background(move |trial, is_over| {
            for uri in uris.iter().cycle().take_while(|_| !is_raised(is_over)) {
                match Connection::open(uri).and_then(|link| own.work(trial, link, is_over)) {
                    Ok(()) => break,
                    Err(nbd::Error::Refused(_)) => own.refusals.fetch_add(1, SeqCst),
                    Err(_) => own.troubles.fetch_add(1, SeqCst),
                };
                sleep(0.2);
            }
            Ok(())
        });
        let guest = Self { seen, thread };
        guest.writes("at its start").map(|()| guest)
    }

    /// Whether a write that it sent after `moment` has succeeded.
    pub fn has_written_since(&self, moment: Instant) -> bool {
        *self.seen.last_success.lock().expect("not poisoned") > Some(moment)
    }

    /// Waits for a new write to succeed.
    pub fn writes(&self, when: &str) -> Result {
        let now = Instant::now();
        let what = format!("a guest to write {when}");
        wait_for(&what, 60, || Ok(self.has_written_since(now).then_some(())))
    }

    /// Waits until it has been refused a few more times. No write sent after `moment` may succeed.
    pub fn is_kept_out(&self, moment: Instant, when: &str) -> Result {
        let enough = self.seen.refusals.load(SeqCst) + 4;
        wait_for(&format!("a stale guest to be refused {when}"), 60, || {
            let complaint = format!("WRONG ANSWER: a guest that was replaced wrote {when}");
            require(!self.has_written_since(moment), complaint)?;
            Ok((self.seen.refusals.load(SeqCst) >= enough).then_some(()))
        })
    }

    /// How often it has had an error or a refusal, or has lost its connection.
    pub fn troubles(&self) -> usize {
        self.seen.troubles.load(SeqCst) + self.seen.refusals.load(SeqCst)
    }

    /// Stops it as a migration does at its hand-over.
    pub fn freeze(&self) -> Result {
        self.seen.is_frozen.store(true, SeqCst);
        wait_for("a guest's last answers", 60, || Ok(is_raised(&self.seen.is_still).then_some(())))
    }

    pub fn shut_down(self) -> Result {
        self.thread.finish()
    }
}

impl Seen {
    fn work(
        &self,
        trial: &Trial,
        mut link: Connection<Instant>,
        is_over: &AtomicBool,
    ) -> Result<(), nbd::Error> {
        while !is_raised(is_over) {
            let is_frozen = is_raised(&self.is_frozen);
            self.is_still.store(is_frozen && link.in_flight() == 0, SeqCst);
            if !is_frozen && link.in_flight() == 0 {
                sleep(0.002);
                for offset in offsets() {
                    let length = BLOCK.exact::<u32>();
                    link.submit(Command::Write, offset, length, Instant::now()).fill(Guest::BYTE);
                }
            }
            link.send()?;
            link.wait(Duration::from_millis(20))?;
            link.receive(|sent, reply| {
                trial.count(0, 1);
                if reply.is_ok() {
                    let mut last = self.last_success.lock().expect("not poisoned");
                    *last = last.max(Some(sent));
                } else {
                    self.troubles.fetch_add(1, SeqCst);
                }
            })?;
        }
        Ok(())
    }
}

/// Opens a volume, trying again for as long as it is refused or its gateway is away.
pub fn open_soon(uri: &str) -> Result<Connection<()>> {
    wait_for(&format!("{uri} to open"), USUAL_LIMIT, || Ok(Connection::open(uri).ok()))
}

/// Does `work` on a connection of its own, and again if that breaks.
fn visit<T>(uri: &str, work: impl Fn(&mut Connection<()>) -> Result<T>) -> Result<T> {
    wait_for(&format!("{uri} to serve"), USUAL_LIMIT, || match work(&mut open_soon(uri)?) {
        Err(Error::Nbd(_)) => Ok(None),
        done => done.map(Some),
    })
}

/// Writes a new byte to every block that guests use, and returns it.
pub fn overwrite_all(trial: &Trial, uri: &str) -> Result<u8> {
    let byte = fresh_byte();
    visit(uri, |link| {
        offsets().try_for_each(|it| exchange(link, Command::Write, it, &mut [byte; BLOCK]))
    })?;
    trial.count(0, BLOCKS.exact::<usize>());
    Ok(byte)
}

/// Every block that guests use must hold this byte.
pub fn require_all(trial: &Trial, uri: &str, byte: u8, when: &str) -> Result {
    trial.count(BLOCKS.exact::<usize>(), 0);
    visit(uri, |link| {
        offsets().try_for_each(|offset| {
            let mut block = [!byte; BLOCK];
            exchange(link, Command::Read, offset, &mut block)?;
            let writer = if block[0] == Guest::BYTE { "a stale guest's" } else { "other" };
            let complaint = format!("WRONG ANSWER: {uri} holds {writer} bytes at {offset}, {when}");
            require(block == [byte; BLOCK], complaint)
        })
    })
}

/// How a gateway can fall silent with a guest on it, and how that ends.
pub fn silences(gateway: &str) -> [[String; 2]; 3] {
    [
        [format!("kill {gateway}"), format!("restart {gateway}")],
        [format!("pause {gateway}"), format!("resume {gateway}")],
        [format!("cut {gateway} monitor-0,monitor-1,monitor-2"), "heal-links".into()],
    ]
}
