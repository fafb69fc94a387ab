//! Follows the `[monitors]` table of a running monitor's file, so that a lone monitor can be told of
//! a second without a restart. It has a thread of its own, because the file's disk may hang.

use std::path::PathBuf;
use std::time::Duration;
use std::{io, thread};

use ballast_runtime::Sender;

use crate::config::{self, MonitorConfig, Monitors};

const INTERVAL: Duration = Duration::from_millis(500);

/// Sends the table to `changed` whenever it differs from the last that was `known`.
pub fn spawn(path: PathBuf, mut known: Monitors, changed: Sender<Monitors>) -> io::Result<()> {
    let follow = move || {
        loop {
            thread::sleep(INTERVAL);
            // A file that is being edited may not parse. The next start reports a lasting mistake.
            let Ok(MonitorConfig { monitors, .. }) = config::load(&path) else { continue };
            if monitors != known {
                tracing::info!(?monitors, "the configuration names other monitors now");
                known = monitors;
                if changed.send(known.clone()).is_err() {
                    return;
                }
            }
        }
    };
    thread::Builder::new().name("reload".into()).spawn(follow).map(drop)
}
