//! Lines on their way to a log. Each log has a thread of its own, since its reader may stop or its disk may
//! hang. What does not fit meanwhile is dropped, and counted.

use std::io::{self, Write};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

const MAX_BYTES: usize = 1 << 20;

/// By all the logs of the process.
pub static DROPPED: AtomicU64 = AtomicU64::new(0);

#[derive(Default)]
pub struct Queue {
    waiting: Mutex<Waiting>,
    has_lines: Condvar,
    is_written: Condvar,
}

#[derive(Default)]
struct Waiting {
    lines: Vec<Vec<u8>>,
    /// Those that are being written count too.
    bytes: usize,
    dropped: u64,
    writing_since: Option<Instant>,
}

impl Queue {
    /// `confess` makes the line which says that so many were dropped.
    pub fn start(
        log: impl Write + Send + 'static,
        confess: impl Fn(u64) -> String + Send + 'static,
    ) -> io::Result<Arc<Self>> {
        let queue = Arc::<Self>::default();
        let own = queue.clone();
        crate::spawn_without_signals("log", move || own.write_for_ever(log, confess))?;
        Ok(queue)
    }

    /// Waits until all has been written, or until the log has stalled for so long.
    pub fn drain(&self, patience: Duration) {
        let waiting = self.lock();
        let stalled = waiting.writing_since.map(|since| since.elapsed()).unwrap_or_default();
        let patience = patience.saturating_sub(stalled);
        drop(self.is_written.wait_timeout_while(waiting, patience, |it| it.bytes > 0));
    }

    fn write_for_ever(&self, mut log: impl Write, confess: impl Fn(u64) -> String) {
        loop {
            let waiting = self.has_lines.wait_while(self.lock(), |it| it.lines.is_empty());
            let mut waiting = waiting.unwrap_or_else(PoisonError::into_inner);
            let (lines, dropped) =
                (std::mem::take(&mut waiting.lines), std::mem::take(&mut waiting.dropped));
            waiting.writing_since = Some(Instant::now());
            drop(waiting);
            // One call for each, so that the lines of processes which share a pipe stay whole.
            lines.iter().for_each(|line| _ = log.write_all(line));
            if dropped > 0 {
                _ = log.write_all(confess(dropped).as_bytes());
            }
            let mut waiting = self.lock();
            waiting.bytes -= lines.iter().map(Vec::len).sum::<usize>();
            waiting.writing_since = None;
            self.is_written.notify_all();
        }
    }

    /// A panic is logged too.
    fn lock(&self) -> MutexGuard<'_, Waiting> {
        self.waiting.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Each call brings one whole line.
impl Write for &Queue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut waiting = self.lock();
        if waiting.bytes < MAX_BYTES {
            waiting.bytes += line.len();
            waiting.lines.push(line.to_vec());
        } else {
            waiting.dropped += 1;
            DROPPED.fetch_add(1, Ordering::Relaxed);
            // An empty line has the thread come round to say so.
            if waiting.lines.is_empty() {
                waiting.lines.push(Vec::new());
            }
        }
        drop(waiting);
        self.has_lines.notify_one();
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn a_log_that_nobody_reads_holds_nobody_up_and_later_says_what_it_has_dropped() {
        let (reader, pipe) = io::pipe().unwrap();
        let queue = Queue::start(pipe, |count| format!("dropped {count}\n")).unwrap();
        for number in 0..30_000 {
            (&*queue).write_all(format!("{number:099}\n").as_bytes()).unwrap();
        }
        queue.drain(Duration::from_millis(1));
        let (mut lines, mut written, mut dropped) = (BufReader::new(reader).lines(), 0, 0);
        while written + dropped < 30_000 {
            match lines.next().unwrap().unwrap().strip_prefix("dropped ") {
                Some(count) => dropped += count.parse::<usize>().unwrap(),
                None => written += 1,
            }
        }
        assert!((MAX_BYTES / 100..2 * MAX_BYTES / 100).contains(&written), "{written}");
    }
}
