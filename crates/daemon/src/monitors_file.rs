//! Follows the `[monitors]` table of a running daemon's file. That is how a lone monitor is told of a
//! second, and how a daemon finds monitors that have all been replaced while it was away. It has a
//! thread of its own, because the file's disk may hang.

use std::path::PathBuf;
use std::time::Duration;
use std::{io, thread};

use serde::Deserialize;

use crate::config::{self, Monitors};
use crate::farewell::Farewell;

const INTERVAL: Duration = Duration::from_secs(1);

#[derive(Deserialize)]
struct Table {
    monitors: Monitors,
}

/// Calls `changed` with the table whenever it differs from the last that was `known`.
pub fn follow(
    path: PathBuf,
    known: Monitors,
    changed: impl Fn(Monitors) + Send + 'static,
) -> io::Result<()> {
    follow_until(Farewell::default(), path, known, changed)
}

/// The same, until the `farewell`.
pub fn follow_until(
    farewell: Farewell,
    path: PathBuf,
    mut known: Monitors,
    changed: impl Fn(Monitors) + Send + 'static,
) -> io::Result<()> {
    let follow = move || {
        while !farewell.is_said() {
            thread::sleep(INTERVAL);
            // A file that is being edited may not parse. The next start reports a lasting mistake.
            let Ok(Table { monitors }) = config::load(&path) else { continue };
            if monitors != known && !monitors.is_empty() {
                tracing::info!(?monitors, "the configuration names other monitors now");
                known = monitors;
                changed(known.clone());
            }
        }
    };
    thread::Builder::new().name("monitors-file".into()).spawn(follow).map(drop)
}
