//! How long writes wait for a snapshot.
//!
//! The monitors end a pause within milliseconds. If they cannot, the lane resumes by itself. It then
//! neither heeds the volume's changes nor detaches it until that snapshot has been given up, so the
//! snapshot is never published. The deadline bounds a delay, and no answer's truth depends on it.
//!
//! A lane resumes only if the leader has told it that it is the sole holder. Another might not have
//! heard of the new layer, and would then read old data, or write beneath it.

use std::time::Duration;

use ballast_map::Time;
use ballast_wire::layers::View;

/// A little longer than a leader waits, so that one which is there gives the snapshot up first.
const MAX_HOLD: Duration = Duration::from_millis(2500);

#[derive(Clone, Copy, Default)]
pub enum Pause {
    /// No write is waiting for a snapshot with a deadline.
    #[default]
    Unfelt,
    /// Writes wait until then at the latest.
    Until(Time),
    /// The lane has written to this layer without leave.
    Resumed(u32),
}

/// The layer that may not be written yet. Each snapshot has its own.
fn paused_layer(view: Option<&View>) -> Option<u32> {
    view.filter(|view| view.is_paused)?.levels.first()?.stack.layers.top()
}

impl Pause {
    pub fn has_resumed(self) -> bool {
        matches!(self, Self::Resumed(_))
    }

    pub fn deadline(self) -> Time {
        if let Self::Until(deadline) = self { deadline } else { Time::NEVER }
    }

    /// Each change of the view brings the held writes here again.
    pub fn handle_held_write(&mut self, now: Time, view: Option<&View>, may_resume: bool) {
        match self {
            Self::Unfelt if may_resume && paused_layer(view).is_some() => {
                *self = Self::Until(now + MAX_HOLD);
            }
            Self::Until(_) if !may_resume => *self = Self::Unfelt,
            _ => {}
        }
    }

    /// Writes that wait through two snapshots in a row keep their deadline.
    pub fn handle_view(&mut self, view: Option<&View>) {
        match (*self, paused_layer(view)) {
            (Self::Until(_), Some(_)) => {}
            (Self::Resumed(written), Some(layer)) if written == layer => {}
            _ => *self = Self::Unfelt,
        }
    }

    /// Returns whether the writes are to go now.
    pub fn expire(&mut self, now: Time, view: Option<&View>) -> bool {
        let is_over = now >= self.deadline();
        if is_over {
            *self = Self::Resumed(paused_layer(view).expect("only a pause has a deadline"));
        }
        is_over
    }
}
