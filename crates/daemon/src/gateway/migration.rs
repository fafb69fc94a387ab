//! The end of a live migration must reach the monitors, even if they or this gateway are away just then.
//!
//! So whoever asks for it first leaves a note, `VOLUME.ended`, among the vhost sockets. The gateway
//! repeats the request for each note that it finds, and removes the note once it has been heard.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use ballast_wire::control::{AttachError, Migration};

use super::exports::{Order, order};
use super::lanes::Lanes;

pub(super) const REPEAT_EVERY: Duration = Duration::from_secs(1);
const SUFFIX: &str = ".ended";

fn note(directory: &Path, volume: &str) -> anyhow::Result<PathBuf> {
    ensure!(!volume.contains('/'), "{volume:?} cannot be the name of a volume");
    Ok(directory.join(format!("{volume}{SUFFIX}")))
}

/// Has the gateway that serves `directory` share a volume for a migration.
pub fn begin(directory: &Path, volume: &str) -> anyhow::Result<()> {
    order(directory, &Order::Migrate(volume.into(), Migration::Begin)).map(drop)
}

/// Has it undo that: now, or if that fails, as soon as it can.
pub fn end(directory: &Path, volume: &str) -> anyhow::Result<()> {
    let noted = match File::create_new(note(directory, volume)?) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
        _ => Ok(()),
    };
    let ordered = order(directory, &Order::Migrate(volume.into(), Migration::End));
    ordered.map(drop).with_context(|| match noted {
        Ok(()) => "the gateway will try again".into(),
        Err(error) => {
            format!("run `ballast volume unshare {volume}`, as no note can be left ({error})")
        }
    })
}

pub(super) async fn take_step(
    directory: &Path,
    lanes: &Lanes,
    volume: &str,
    step: Migration,
) -> anyhow::Result<()> {
    let outcome = lanes.migrate(volume, step).await;
    if outcome != Err(AttachError::NoQuorum) {
        _ = fs::remove_file(note(directory, volume)?);
    }
    match outcome {
        // The leader has heard, and will finish it.
        Err(AttachError::Migrating) if step == Migration::End => Ok(()),
        outcome => outcome.with_context(|| format!("cannot change the sharing of {volume:?}")),
    }
}

/// One at a time, so that other orders have their turns.
pub(super) async fn repeat_an_end(directory: &Path, lanes: &Lanes) {
    let found = fs::read_dir(directory).into_iter().flatten().flatten();
    let mut names = found.filter_map(|entry| entry.file_name().into_string().ok());
    if let Some(volume) = names.find_map(|name| name.strip_suffix(SUFFIX).map(str::to_owned))
        && let Err(error) = take_step(directory, lanes, &volume, Migration::End).await
    {
        tracing::warn!("{error:#}");
    }
}
