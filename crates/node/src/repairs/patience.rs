//! How long to wait for a source's answer before asking again.
//!
//! Answers are lost only when a link breaks, but a source that is slow, or is sparing its tenants,
//! may queue a question for many seconds. Asking again would only lengthen that queue.

use std::time::Duration;

const MIN_WAIT: Duration = Duration::from_millis(500);
const MAX_WAIT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
pub(crate) struct Patience(Duration);

impl Default for Patience {
    fn default() -> Self {
        Self(MIN_WAIT * 4)
    }
}

impl Patience {
    pub fn limit(self) -> Duration {
        self.0
    }

    pub fn answered(&mut self, took: Duration) {
        self.0 = (self.0 * 15 / 16).max(took * 4).clamp(MIN_WAIT, MAX_WAIT);
    }

    pub fn expired(&mut self) {
        self.0 = (self.0 * 9 / 8).min(MAX_WAIT);
    }
}
