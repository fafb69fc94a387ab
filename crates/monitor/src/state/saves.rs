//! Which saved image of a domain's memory may be restored onto a volume.
//!
//! A restore needs a record that its image is of the domain's last rightful save, and that nothing has
//! changed the volume since. libvirt tells a hook neither the name nor the contents of an image that it
//! has written. So a save is known by when it began and ended, and an image by its file's time. Saves
//! that no longer fit are remembered too: an image that may be one of theirs is refused.

use std::ops::RangeInclusive;

use ballast_map::VolumeId;
use ballast_wire::control::{AttachError, DomainStep, Save};
use serde::{Deserialize, Serialize};

use super::{State, Volume};

/// Many domains may read one volume. Beyond this the oldest image needs a confirmation.
const MAX_RECORDS: usize = 4096;
const MAX_OUTDATED: usize = 16;

/// Whose saved memory still fits the volume. In format 9 only the last variant admits any.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Saved {
    /// Format 7 stored it, or an operator has vouched for it in format 8.
    #[default]
    Unknown,
    /// Nothing has changed it since this domain was saved, on this gateway's hypervisor. Its image was
    /// written after this time, in milliseconds since 1970.
    Current(String, u32, u64),
    Outdated,
    /// Oldest first.
    Recorded(Vec<Record>),
}

/// One save, or an operator's word.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// An operator's word is for whichever domain is restored next.
    domain: Option<String>,
    /// When its image was written. An operator's word is for any time.
    written_ms: Option<RangeInclusive<u64>>,
    /// Its guest expects others to write, for as long as the volume is shared.
    expects_writes: bool,
    fit: Fit,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Fit {
    Fits,
    /// It has been admitted on the gateway with this number, and fits again only if its guest never runs.
    Loaded(u32),
    Outdated,
}

impl Record {
    fn is_for(&self, domain: &str) -> bool {
        self.domain.as_ref().is_none_or(|it| it == domain)
    }

    fn is_word(&self) -> bool {
        self.written_ms.is_none()
    }

    fn covers(&self, domain: &str, written_ms: Option<u64>) -> bool {
        let is_within =
            |save: &RangeInclusive<u64>| written_ms.is_some_and(|it| save.contains(&it));
        self.is_for(domain) && self.written_ms.as_ref().is_none_or(is_within)
    }
}

impl Saved {
    /// Whether a write must wait for [`Saved::note_write`].
    pub(super) fn minds_write(&self, is_shared: bool) -> bool {
        matches!(self, Self::Current(..)) || self.records().iter().any(|it| minds(it, is_shared))
    }

    /// The volume is about to be written, or has a new owner.
    pub(super) fn note_write(&mut self, is_shared: bool) {
        self.outdate_where(|it| minds(it, is_shared));
    }

    /// Its name is about to lead to other data, which no guest expects.
    pub(super) fn outdate(&mut self) {
        self.outdate_where(|_| true);
    }

    fn outdate_where(&mut self, is_chosen: impl Fn(&Record) -> bool) {
        let Self::Recorded(records) = self else { return *self = Self::Outdated };
        records.iter_mut().filter(|it| is_chosen(it)).for_each(|it| it.fit = Fit::Outdated);
        records.retain(|it| it.fit != Fit::Outdated || !it.is_word());
        let outdated = records.iter().filter(|it| it.fit == Fit::Outdated).count();
        let oldest = records.extract_if(.., |it| it.fit == Fit::Outdated);
        oldest.take(outdated.saturating_sub(MAX_OUTDATED)).for_each(drop);
    }

    fn records(&self) -> &[Record] {
        if let Self::Recorded(records) = self { records } else { &[] }
    }

    fn records_mut(&mut self) -> &mut [Record] {
        if let Self::Recorded(records) = self { records } else { &mut [] }
    }

    fn add(&mut self, record: Record) {
        let Self::Recorded(records) = self else { return *self = Self::Recorded(vec![record]) };
        records.push(record);
        records.drain(..records.len().saturating_sub(MAX_RECORDS));
    }

    /// The place of the record that admits this image.
    fn find(&self, domain: &str, written_ms: Option<u64>) -> Result<usize, AttachError> {
        let records = self.records();
        let covers = |it: &Record| it.covers(domain, written_ms);
        let is_in_doubt = records.iter().any(|it| covers(it) && it.fit != Fit::Fits);
        let admits =
            |it: &Record| covers(it) && it.fit == Fit::Fits && (it.is_word() || !is_in_doubt);
        let is_unchanged = matches!(self, Self::Current(saved, ..) if saved == domain)
            || records.iter().any(|it| it.is_for(domain) && it.fit == Fit::Fits);
        let refusal = if is_unchanged { AttachError::OldImage } else { AttachError::Changed };
        let admitting = records.iter().enumerate().filter(|(_, it)| admits(it));
        admitting.max_by_key(|(_, it)| it.is_word()).map(|(place, _)| place).ok_or(refusal)
    }

    /// The domain runs, or has just run. No earlier image of it fits, and an operator's word is used up.
    fn note_run(&mut self, domain: &str) {
        self.outdate_where(|it| it.is_for(domain));
    }

    fn load(&mut self, gateway: u32, domain: &str, written_ms: Option<u64>) {
        let found = self.find(domain, written_ms);
        if let (Ok(place), Self::Recorded(records)) = (found, &mut *self) {
            let record = records.remove(place);
            self.note_run(domain);
            self.add(Record { domain: Some(domain.into()), fit: Fit::Loaded(gateway), ..record });
        }
    }
}

fn minds(record: &Record, is_shared: bool) -> bool {
    record.fit == Fit::Fits && !(is_shared && record.expects_writes)
}

impl State {
    /// Refuses a step that would restore an image which no record admits.
    pub(super) fn check_image(
        &self,
        volume: &Volume,
        domain: &str,
        step: DomainStep,
    ) -> Result<(), AttachError> {
        let written_ms = match step {
            DomainStep::Restore { written_ms } if self.has_format_9() => written_ms,
            DomainStep::RestoreToRead { written_ms } => Some(written_ms),
            _ => return Ok(()),
        };
        volume.attachments.saved.find(domain, written_ms).map(drop)
    }

    /// For a step that is being taken. It makes no image fit, since the domain may have been replaced.
    pub(super) fn follow_step(
        &mut self,
        id: VolumeId,
        gateway: u32,
        domain: &str,
        step: DomainStep,
    ) {
        if !self.has_format_9() {
            return self.volume_mut(id).attachments.track_images_in_format_8(step, gateway);
        }
        let saved = &mut self.volume_mut(id).attachments.saved;
        let is_loaded = |it: &Record| it.is_for(domain) && it.fit == Fit::Loaded(gateway);
        match step {
            DomainStep::Restore { written_ms } => saved.load(gateway, domain, written_ms),
            DomainStep::Start | DomainStep::Arrive => saved.note_run(domain),
            DomainStep::FailRestore { .. } => {}
            _ if saved.records().iter().any(is_loaded) => saved.outdate_where(is_loaded),
            _ => {}
        }
        // A gateway repeats a step whose answer it has missed.
        if let DomainStep::SaveImage(save) = step
            && let written_ms = Some(save.began_ms..=save.ended_ms)
            && !saved.records().iter().any(|it| it.is_for(domain) && it.written_ms == written_ms)
        {
            saved.add(Record {
                domain: Some(domain.into()),
                written_ms,
                expects_writes: save.is_shareable,
                fit: Fit::Outdated,
            });
        }
    }

    /// Follows [`State::follow_step`] if the domain that has ended had the volume by right.
    pub(super) fn vouch_for_image(
        &mut self,
        id: VolumeId,
        gateway: u32,
        domain: &str,
        step: DomainStep,
    ) {
        let saved = &mut self.volume_mut(id).attachments.saved;
        let is_meant: &dyn Fn(&Record) -> bool = match step {
            DomainStep::SaveImage(Save { began_ms, ended_ms, is_read_only, .. }) => {
                if !is_read_only {
                    saved.note_run(domain);
                }
                &move |it| it.written_ms == Some(began_ms..=ended_ms)
            }
            DomainStep::FailRestore { .. } => &|it| it.fit == Fit::Loaded(gateway),
            _ => return,
        };
        let meant = saved.records_mut().iter_mut().filter(|it| it.is_for(domain) && is_meant(it));
        meant.for_each(|it| it.fit = Fit::Fits);
        // A lane that has it open must ask before it writes again.
        self.revise_doors(id);
    }

    /// An operator says that the next image to be restored fits. Those who are using a shared volume just
    /// then would outdate that at once, so their writes are taken to be expected.
    ///
    /// A confirmation that may be meant for an attachment says nothing of images.
    pub(super) fn confirm_image(&mut self, id: VolumeId) {
        let volume = self.catalogue.get(id).expect("it is in the catalogue");
        let all = &volume.attachments.standing;
        if !self.has_format_9() {
            if all.is_empty() {
                self.volume_mut(id).attachments.saved = Saved::Unknown;
            }
        } else if all.values().all(|it| volume.is_shared() && !it.is_suspended) {
            let expects_writes = volume.is_shared() && self.users_of(volume).next().is_some();
            let word = Record { domain: None, written_ms: None, expects_writes, fit: Fit::Fits };
            self.volume_mut(id).attachments.saved.add(word);
            self.revise_doors(id);
        }
    }
}

#[cfg(test)]
mod tests;
