//! The volumes and snapshots that a domain only reads, or has by an operator's attachment.
//!
//! libvirt names a backing store from an image's header at `start`, but neither at `prepare` nor when the
//! domain ends. So a note carries the step forward to `start`, and the whole list to the end.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use anyhow::Context;
use ballast_daemon::gateway::domains::Use;
use ballast_daemon::gateway::notes;
use ballast_wire::control::{DomainStep, Token};
use serde::{Deserialize, Serialize};

use super::{Disk, Domain, image};

const NOTE: &str = "reading";

#[derive(Serialize, Deserialize)]
struct Reading {
    step: DomainStep,
    /// Each that has taken it, with its gateway's directory unless that has the note.
    done: BTreeSet<(Option<PathBuf>, String)>,
}

impl Domain<'_> {
    /// To be called at `prepare`, with the domain's own step.
    pub(super) fn begin_to_read(&self, step: DomainStep) -> anyhow::Result<()> {
        let step = match step {
            DomainStep::Restore { written_ms: Some(written_ms) } => {
                DomainStep::RestoreToRead { written_ms }
            }
            // Another hook has been here.
            DomainStep::Start if self.reading().is_some() => return Ok(()),
            DomainStep::Start => DomainStep::StartToRead,
            step => step,
        };
        self.go_on(Reading { step, done: BTreeSet::new() })
    }

    /// To be called at `start`. There is no note if the hook has seen no disk until now.
    pub(super) fn begin_to_read_the_rest(&self) -> anyhow::Result<()> {
        self.go_on(self.reading().unwrap_or_else(|| {
            let image = image::expected_ms(self.xml, self.uuid, self.directory);
            let restore = image.map(|written_ms| DomainStep::RestoreToRead { written_ms });
            Reading { step: restore.unwrap_or(DomainStep::StartToRead), done: BTreeSet::new() }
        }))
    }

    pub(super) fn is_reading(&self) -> bool {
        self.reading().is_some()
    }

    /// Returns all that it has read, each with its gateway's directory.
    pub(super) fn end_reading(&self) -> Vec<(PathBuf, Use)> {
        let noted = self.reading().into_iter().flat_map(|it| it.done);
        _ = fs::remove_file(self.note(NOTE));
        let named = self.read_disks().map(|it| (Some(it.directory.clone()), it.volume().into()));
        let resolve = |(directory, volume): (Option<PathBuf>, _)| {
            let used = Use { volume, uuid: self.uuid.into(), is_read_only: false };
            (directory.unwrap_or_else(|| self.directory.into()), used)
        };
        noted.chain(named).map(resolve).collect()
    }

    /// The disk through which it writes this volume with an operator's token, and that token.
    pub(super) fn on_token(&self, volume: &str) -> Option<(&Disk<'_>, Token)> {
        self.disks.iter().filter(|it| it.volume() == volume).find_map(|it| Some((it, it.token()?)))
    }

    fn step_for(&self, disk: &Disk, step: DomainStep) -> DomainStep {
        let Some((disk, token)) = self.on_token(disk.volume()) else { return step };
        let written_ms = match step {
            DomainStep::RestoreToRead { written_ms } => Some(written_ms),
            DomainStep::StartToRead => None,
            _ => return step,
        };
        DomainStep::BeginOnToken { token, written_ms, is_shareable: disk.is_shareable() }
    }

    fn reading(&self) -> Option<Reading> {
        serde_json::from_str(&notes::read(&self.note(NOTE))?).ok()
    }

    fn go_on(&self, mut reading: Reading) -> anyhow::Result<()> {
        for disk in self.read_disks() {
            let directory = Some(disk.directory.clone()).filter(|it| it != self.directory);
            // Its operator migrates an attachment.
            let is_due = reading.step.begins_to_read() || disk.export == disk.volume();
            if reading.done.insert((directory, disk.volume().into())) && is_due {
                self.use_of(disk).begin(&disk.directory, self.step_for(disk, reading.step))?;
            }
        }
        notes::write(&self.note(NOTE), &serde_json::to_string(&reading)?)
            .context("has its gateway started?")
    }
}
