//! Keeps those who can only read from crowding out the cluster's own work.
//!
//! A question may cost the leader tens of milliseconds on the thread that also sends its heartbeats.
//! So each monitor passes on its readers' questions one at a time, and rests after each.

use std::sync::Arc;
use std::time::Duration;

use ballast_monitor::admin::{Answer, Query, Request};
use tokio::sync::{Mutex, oneshot};
use tokio::time::{Instant, sleep};

use super::Ask;

/// The rest is as long as the answer took, up to this. A longer wait was for a quorum, and cost nothing.
const MAX_REST: Duration = Duration::from_millis(250);

/// Questions that wait their turn, first come first served.
#[derive(Default)]
pub struct Line(Arc<Mutex<()>>);

impl Line {
    /// Puts `query` to the monitor once those before it have been answered.
    pub async fn ask(&self, ask: &Ask, query: Query) -> Answer {
        let turn = self.0.clone().lock_owned().await;
        let (began, (reply, answer)) = (Instant::now(), oneshot::channel());
        let asked = ask(super::new_key(), Request::Query(query));
        // In a task of its own, so that a reader who hangs up does not get another turn any sooner.
        tokio::spawn(async move {
            _ = reply.send(asked.await);
            sleep(began.elapsed().min(MAX_REST)).await;
            drop(turn);
        });
        answer.await.expect("a panic ends the process")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn readers_who_hang_up_get_no_second_question_through() {
        let (line, asked) = (Line::default(), Arc::new(AtomicUsize::new(0)));
        let count = asked.clone();
        let ask: Ask = Box::new(move |_, _| {
            count.fetch_add(1, Ordering::Relaxed);
            Box::pin(std::future::pending())
        });
        for _ in 0..10 {
            timeout(Duration::from_millis(1), line.ask(&ask, Query::Volumes)).await.unwrap_err();
        }
        assert_eq!(asked.load(Ordering::Relaxed), 1);
    }
}
