//! The attachments of libvirt's domains, which the hook asks for through their gateway.
//!
//! A domain's end must reach the monitors, even if they or this gateway are away just then. So the hook
//! first leaves a note, `VOLUME~UUID.ended`. The gateway repeats the step for each such note, and removes
//! the note once it has been heard. That comes before any later step of the domain, and any new client
//! of the bare name.
//!
//! libvirt runs no hook when a disk is unplugged, and then leaves it out of the domain's XML. So another
//! note, `VOLUME~UUID.held`, says what the domain has been given.
//!
//! Orders and notes hold only the oldest kinds of step, as those of release 0.4 do,
//! and a note beside each has the step in full.

pub(crate) mod clients;
pub(crate) mod departures;
pub(crate) mod plugged;

use std::os::fd::BorrowedFd;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, ensure};
use ballast_wire::control::{AttachError, DomainStep, Save, split_token, with_token};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::notes;
use crate::gateway::lanes::Lanes;
use crate::gateway::nbd::stream::{FarEnd, far_end};
use crate::gateway::vhost::exports::{Order, order};

pub(crate) const REPEAT_EVERY: Duration = Duration::from_secs(1);
const HEARD_POLL: Duration = Duration::from_millis(10);
const HEARD_LIMIT: Duration = Duration::from_secs(8);
const ENDED: &str = ".ended";
const BEGIN_IN_FULL: &str = ".begin-in-full";
const END_IN_FULL: &str = ".end-in-full";
const AWAITED: &str = ".awaited";
const STARTING: &str = ".starting";
const CLIENTS: &str = ".clients";
const SECOND: &str = ".second";
const HELD: &str = ".held";
/// What that says if the domain has arrived with a disk that it only read, and so has no attachment.
const TO_READ: &str = "to read";

/// One domain's use of one volume.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Use {
    /// The name of the volume or snapshot.
    pub volume: String,
    /// The domain's.
    pub uuid: String,
    /// The domain cannot write it.
    #[serde(default)]
    pub is_read_only: bool,
}

impl Use {
    /// Those for which the gateway that serves `directory` has attached a volume to this domain.
    pub fn held(directory: &Path, uuid: &str) -> Vec<Self> {
        Self::noted(directory, HELD).filter(|it| it.uuid == uuid).collect()
    }

    /// Whether that gateway has attached the volume for the domain to write.
    pub fn is_attached(&self, directory: &Path) -> bool {
        self.note(directory, HELD)
            .ok()
            .and_then(|it| notes::read(&it))
            .is_some_and(|it| it != TO_READ)
    }

    /// Whether that gateway let the domain only read when it last connected, because another had the volume.
    pub fn is_second(&self, directory: &Path) -> bool {
        self.note(directory, SECOND).is_ok_and(|it| notes::read(&it).is_some())
    }

    /// Has that gateway attach the volume.
    pub fn begin(self, directory: &Path, step: DomainStep) -> anyhow::Result<()> {
        let in_full = self.note(directory, BEGIN_IN_FULL)?;
        let step = abridge(&in_full, step).context("has its gateway started?")?;
        let outcome = order(directory, &Order::Begin(self, step)).map(drop);
        _ = fs::remove_file(in_full);
        outcome
    }

    /// QEMU has connected by now.
    pub fn note_started(&self, directory: &Path) -> anyhow::Result<()> {
        match fs::rename(self.note(directory, STARTING)?, self.note(directory, CLIENTS)?) {
            // Another hook has been here.
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => Ok(outcome?),
        }
    }

    /// Has it undo that: now, or if that fails, as soon as it can.
    pub fn end(self, directory: &Path, step: DomainStep) -> anyhow::Result<()> {
        let (note, Self { volume, uuid, .. }) = (self.note(directory, ENDED)?, &self);
        // If an earlier end is still on its way, the domain has not had the volume since.
        let is_news = notes::read(&note).is_none();
        let _awaited = is_news.then_some(self.note(directory, AWAITED)?).map(notes::Lock::take);
        if is_news {
            let step = abridge(&self.note(directory, END_IN_FULL)?, step);
            step.and_then(|it| notes::write(&note, &serde_json::to_string(&it)?)).with_context(
                || {
                    format!(
                        "run `ballast volume detach {volume} --holder {uuid}`: no note can be left"
                    )
                },
            )?;
        }
        for suffix in [HELD, STARTING, CLIENTS, SECOND] {
            _ = fs::remove_file(self.note(directory, suffix)?);
        }
        order(directory, &Order::End(self)).map(drop).context("the gateway will try again")
    }

    fn noted(directory: &Path, suffix: &str) -> impl Iterator<Item = Self> {
        notes::list(directory, suffix).into_iter().filter_map(|name| {
            let (volume, uuid) = split_token(&name);
            Some(Self { volume: volume.into(), uuid: uuid?.into(), is_read_only: false })
        })
    }

    fn note(&self, directory: &Path, suffix: &str) -> anyhow::Result<PathBuf> {
        let name = with_token(&self.volume, &self.uuid);
        ensure!(!name.contains('/'), "{name:?} names no volume and domain");
        Ok(directory.join(name + suffix))
    }

    /// A hook that has given up is followed by its domain's release, whose note may have been passed on
    /// already. So its order counts only if the hook still waits once that note has gone.
    pub(crate) async fn attach(
        &self,
        directory: &Path,
        lanes: &Lanes,
        step: DomainStep,
        hook: BorrowedFd<'_>,
    ) -> anyhow::Result<()> {
        let step = in_full(&self.note(directory, BEGIN_IN_FULL)?, step);
        self.detach(directory, lanes).await?;
        ensure!(is_waiting(hook), "the hook has given up");
        let is_reader = self.is_read_only && step == DomainStep::Arrive;
        let step = if is_reader { DomainStep::ArriveToRead } else { step };
        let outcome = lanes.domain_step(&self.volume, &self.uuid, step).await;
        // The monitors may have heard, though no answer has come.
        let is_a_check = step == DomainStep::Copy || step.begins_to_read();
        if !is_a_check && matches!(outcome, Ok(()) | Err(AttachError::NoQuorum)) {
            notes::write(&self.note(directory, HELD)?, if is_reader { TO_READ } else { "yes" })?;
            _ = fs::remove_file(self.note(directory, CLIENTS)?);
            notes::write(&self.note(directory, STARTING)?, "[]")?;
        }
        outcome.with_context(|| format!("cannot attach {}", self.volume))
    }

    /// Does nothing unless there is a note of an end. That is late unless the hook that left it
    /// still waits, which it may do behind other orders.
    pub(crate) async fn detach(&self, directory: &Path, lanes: &Lanes) -> anyhow::Result<()> {
        let note = self.note(directory, ENDED)?;
        let Some(text) = notes::read(&note) else { return Ok(()) };
        if let Ok(step) = serde_json::from_str(&text) {
            let is_late = !notes::Lock::is_held(&self.note(directory, AWAITED)?);
            let step = match in_full(&self.note(directory, END_IN_FULL)?, step) {
                DomainStep::SaveImage(save) => DomainStep::SaveImage(Save { is_late, ..save }),
                // Another client may have had the token since.
                DomainStep::FailOnToken(_) if is_late => DomainStep::Release,
                step => step,
            };
            let outcome = lanes.domain_step(&self.volume, &self.uuid, step).await;
            ensure!(
                outcome != Err(AttachError::NoQuorum),
                "cannot detach {}: {}",
                self.volume,
                AttachError::NoQuorum
            );
        }
        _ = fs::remove_file(self.note(directory, END_IN_FULL)?);
        _ = fs::remove_file(note);
        Ok(())
    }
}

/// Leaves the `step` in that `note`, and returns what to say in its place.
fn abridge(note: &Path, step: DomainStep) -> io::Result<DomainStep> {
    notes::write(note, &serde_json::to_string(&step)?).map(|()| step.abridged())
}

/// The reverse of [`abridge`].
fn in_full(note: &Path, said: DomainStep) -> DomainStep {
    let noted = notes::read(note).and_then(|it| serde_json::from_str(&it).ok());
    noted.filter(|it: &DomainStep| it.abridged() == said).unwrap_or(said)
}

fn is_waiting(hook: BorrowedFd) -> bool {
    far_end(hook) != FarEnd::Gone
}

/// Stops at the first failure, so that other orders have their turns.
pub(crate) async fn repeat_ends(directory: &Path, lanes: &Lanes) -> anyhow::Result<()> {
    for ended in Use::noted(directory, ENDED) {
        ended.detach(directory, lanes).await?;
    }
    Ok(())
}

/// Waits until the monitors have heard of every domain that has ended here with this bare name. Until
/// then the name would lead a newcomer to that domain's attachment.
pub(crate) async fn await_ends(directory: &Path, name: &str) -> Result<(), AttachError> {
    let ended = Use::noted(directory, ENDED).filter(|it| it.volume == name);
    let paths = Vec::from_iter(ended.flat_map(|it| it.note(directory, ENDED)));
    let heard = async {
        while paths.iter().any(|it| notes::read(it).is_some()) {
            sleep(HEARD_POLL).await;
        }
    };
    timeout(HEARD_LIMIT, heard).await.map_err(|_| AttachError::NoQuorum)
}
