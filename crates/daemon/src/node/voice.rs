//! Which node of a crew a thread is working for: whose log it writes, and whom a crash is blamed on.
//!
//! A failed assertion still ends the whole process, since shared memory is in doubt after it. But it first
//! leaves a note, and from then on that node runs [apart](super::apart).

use std::cell::RefCell;
use std::panic;
use std::path::Path;
use std::sync::Arc;

use ballast_runtime::Keepsake;
use tracing::{Dispatch, Span, dispatcher};

use crate::config::NodeConfig;
use crate::{logging, renewal};

/// That of a node on its own is the process's.
#[derive(Clone, Default)]
pub struct Voice(Option<Arc<Own>>);

struct Own {
    log: Dispatch,
    /// Names the node, if its log is the standard error.
    span: Span,
    crash_note: Option<Keepsake>,
}

thread_local! {
    static SPEAKER: RefCell<Voice> = RefCell::default();
}

impl Voice {
    /// That of the node whose `config` is in the file at `path`.
    pub fn of(config: &NodeConfig, path: &Path) -> anyhow::Result<Self> {
        let log = logging::subscriber(&config.log)?;
        let node = renewal::load(&config.credential)?.identity().clone();
        let name = || tracing::error_span!("node", name = node.name);
        let span = dispatcher::with_default(&log, || match config.log.file {
            Some(_) => Span::none(),
            None => name(),
        });
        let crash_note = Keepsake::open(&node, path, "crashed").ok();
        Ok(Self(Some(Arc::new(Own { log, span, crash_note }))))
    }

    /// For a thread that is being started on a node's behalf.
    pub fn current() -> Self {
        SPEAKER.with_borrow(Self::clone)
    }

    /// Has every panic leave its note. Call it once the log has been started.
    pub fn blame_crashes() {
        let abort = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            _ = Self::current().crash_note().map(|note| note.write(&[]));
            abort(panic);
        }));
    }

    pub fn speak<T>(&self, work: impl FnOnce() -> T) -> T {
        let Some(own) = &self.0 else { return work() };
        let before = SPEAKER.replace(self.clone());
        let outcome = dispatcher::with_default(&own.log, || own.span.in_scope(work));
        SPEAKER.set(before);
        outcome
    }

    /// Says why the node has ended. The process's own last error is logged as it exits.
    pub fn complain(&self, error: &anyhow::Error) {
        if self.0.is_some() {
            self.speak(|| tracing::error!("this node has ended: {error:#}"));
        }
    }

    /// Whether it has brought its crew down since the host booted, and has not been forgiven.
    pub fn has_crashed(&self) -> bool {
        self.crash_note().is_some_and(|note| note.read().is_some())
    }

    pub fn forgive(&self) {
        self.crash_note().into_iter().for_each(Keepsake::remove);
    }

    fn crash_note(&self) -> Option<&Keepsake> {
        self.0.as_ref()?.crash_note.as_ref()
    }
}
