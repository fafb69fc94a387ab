//! Which saved image of a domain's memory may be restored onto a volume.
//!
//! A restore needs a record that its image is of the domain's last rightful save, and that nothing has
//! changed the volume since. libvirt tells a hook neither the name nor the contents of an image that it
//! has written. So a save is known by when it began and ended, and an image by its file's time. Saves
//! that no longer fit are remembered too: an image that may be one of theirs is refused.

mod runs;

use std::ops::RangeInclusive;

use ballast_map::VolumeId;
use ballast_wire::control::{AttachError, DomainStep, Save};
use serde::{Deserialize, Serialize};

use super::sharers::Sharers;
use crate::admin::Error;
use crate::state::{State, Volume};
use runs::Runs;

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
    Recorded(Vec<Record>, Runs, Sharers),
}

/// One save, or an operator's word.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// An operator's word is for whichever domain is restored next.
    domain: Option<String>,
    /// When its image was written. An operator's word is for any time, until it has been used.
    written_ms: Option<RangeInclusive<u64>>,
    is_word: bool,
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
    /// An operator's word for a shared volume that has been written since.
    FitsSharers,
}

/// One that is about to be restored.
#[derive(Clone, Copy)]
struct Image {
    written_ms: Option<u64>,
    /// Its guest expects others to write the volume.
    is_shareable: bool,
}

impl Image {
    fn of(step: DomainStep) -> Option<Self> {
        let (written_ms, is_shareable) = match step {
            DomainStep::Restore { written_ms } => (written_ms, false),
            DomainStep::RestoreToRead { written_ms } => (Some(written_ms), false),
            DomainStep::RestoreToShare { written_ms } => (Some(written_ms), true),
            DomainStep::BeginOnToken { written_ms: known @ Some(_), is_shareable, .. } => {
                (known, is_shareable)
            }
            _ => return None,
        };
        // The hook says zero if it has not found the file.
        Some(Self { written_ms: written_ms.filter(|it| *it != 0), is_shareable })
    }
}

impl Record {
    const WORD: Self = Self {
        domain: None,
        written_ms: None,
        is_word: true,
        expects_writes: false,
        fit: Fit::Fits,
    };

    fn is_for(&self, domain: &str) -> bool {
        self.domain.as_ref().is_none_or(|it| it == domain)
    }

    fn covers(&self, domain: &str, image: Image) -> bool {
        let is_within =
            |save: &RangeInclusive<u64>| image.written_ms.is_some_and(|it| save.contains(&it));
        self.is_for(domain) && self.written_ms.as_ref().is_none_or(is_within)
    }
}

impl Saved {
    /// Whether a write must wait for [`Saved::note_write`].
    pub(crate) fn minds_write(&self, is_shared: bool) -> bool {
        matches!(self, Self::Current(..)) || self.records().iter().any(|it| minds(it, is_shared))
    }

    /// The volume is about to be written, or has a new owner.
    pub(crate) fn note_write(&mut self, is_shared: bool) {
        let words = self.records_mut().iter_mut().filter(|it| it.is_word && is_shared);
        words.filter(|it| it.fit == Fit::Fits).for_each(|it| it.fit = Fit::FitsSharers);
        self.outdate_where(|it| minds(it, is_shared));
    }

    /// Its name is about to lead to other data, which no guest expects.
    pub(crate) fn outdate(&mut self) {
        self.outdate_where(|_| true);
    }

    pub(crate) fn sharers(&self) -> Option<&Sharers> {
        if let Self::Recorded(.., sharers) = self { Some(sharers) } else { None }
    }

    pub(crate) fn runs_mut(&mut self) -> &mut Runs {
        self.recorded().1
    }

    pub(crate) fn sharers_mut(&mut self) -> &mut Sharers {
        self.recorded().2
    }

    /// Every domain on this gateway has ended.
    pub(crate) fn end_runs_on(&mut self, gateway: u32) {
        if let Self::Recorded(_, runs, sharers) = self {
            runs.end_on(gateway);
            sharers.end_on(gateway);
        }
    }

    /// See [`Runs::is_latest`].
    pub(crate) fn is_latest_run(&self, domain: &str, gateway: u32) -> bool {
        !matches!(self, Self::Recorded(_, runs, _) if !runs.is_latest(domain, gateway))
    }

    fn outdate_where(&mut self, is_chosen: impl Fn(&Record) -> bool) {
        let Self::Recorded(records, ..) = self else { return *self = Self::Outdated };
        records.iter_mut().filter(|it| is_chosen(it)).for_each(|it| it.fit = Fit::Outdated);
        records.retain(|it| it.fit != Fit::Outdated || !it.is_word);
        let outdated = records.iter().filter(|it| it.fit == Fit::Outdated).count();
        let oldest = records.extract_if(.., |it| it.fit == Fit::Outdated);
        oldest.take(outdated.saturating_sub(MAX_OUTDATED)).for_each(drop);
    }

    fn records(&self) -> &[Record] {
        if let Self::Recorded(records, ..) = self { records } else { &[] }
    }

    fn records_mut(&mut self) -> &mut [Record] {
        if let Self::Recorded(records, ..) = self { records } else { &mut [] }
    }

    /// Whatever format 8 has left admits no image, and is dropped.
    fn recorded(&mut self) -> (&mut Vec<Record>, &mut Runs, &mut Sharers) {
        match self {
            Self::Recorded(records, runs, sharers) => (records, runs, sharers),
            _ => {
                *self = Self::Recorded(Vec::new(), Runs::default(), Sharers::default());
                self.recorded()
            }
        }
    }

    fn add(&mut self, record: Record) {
        let (records, ..) = self.recorded();
        records.push(record);
        records.drain(..records.len().saturating_sub(MAX_RECORDS));
    }

    /// The place of the record that admits this image.
    fn find(&self, domain: &str, image: Image) -> Result<usize, AttachError> {
        let records = self.records();
        let covers = |it: &Record| it.covers(domain, image);
        let fits =
            |it: &Record| it.fit == Fit::Fits || it.fit == Fit::FitsSharers && image.is_shareable;
        let is_in_doubt = records.iter().any(|it| covers(it) && !it.is_word && !fits(it));
        let admits = |it: &Record| covers(it) && fits(it) && (it.is_word || !is_in_doubt);
        let is_unchanged = matches!(self, Self::Current(saved, ..) if saved == domain)
            || records.iter().any(|it| it.is_for(domain) && fits(it));
        let refusal = if is_unchanged { AttachError::OldImage } else { AttachError::Changed };
        let admitting = records.iter().enumerate().filter(|(_, it)| admits(it));
        admitting.max_by_key(|(_, it)| it.is_word).map(|(place, _)| place).ok_or(refusal)
    }

    /// The domain runs, or has just run. No earlier image of it fits, and an operator's word is used up.
    fn note_run(&mut self, domain: &str) {
        self.outdate_where(|it| it.is_for(domain));
    }

    fn load(&mut self, gateway: u32, domain: &str, image: Image) {
        if let Ok(place) = self.find(domain, image) {
            let record = self.recorded().0.remove(place);
            self.note_run(domain);
            self.add(Record { domain: Some(domain.into()), fit: Fit::Loaded(gateway), ..record });
        }
    }

    /// A reader outdates no image. An operator's word holds from now on only for the one that it has.
    fn note_reader(&mut self, domain: &str, image: Option<Image>) {
        let is_unused = |it: &Record| it.written_ms.is_none() && it.is_for(domain);
        if !self.records().iter().any(is_unused) {
            return;
        }
        self.outdate_where(is_unused);
        if let Some(written_ms) = image.and_then(|it| it.written_ms) {
            let (domain, written_ms) = (Some(domain.into()), Some(written_ms..=written_ms));
            self.add(Record { domain, written_ms, ..Record::WORD });
        }
    }
}

fn minds(record: &Record, is_shared: bool) -> bool {
    match record.fit {
        Fit::Fits => !(is_shared && record.expects_writes),
        Fit::FitsSharers => !is_shared,
        Fit::Loaded(_) | Fit::Outdated => false,
    }
}

impl State {
    /// Refuses a step that would restore an image which no record admits.
    pub(crate) fn check_image(
        &self,
        volume: &Volume,
        domain: &str,
        step: DomainStep,
    ) -> Result<(), AttachError> {
        let image = Image::of(step);
        image.map_or(Ok(()), |it| volume.attachments.saved.find(domain, it).map(drop))
    }

    /// For a step that is being taken. It makes no image fit, since the domain may have been replaced.
    pub(crate) fn follow_step(
        &mut self,
        id: VolumeId,
        gateway: u32,
        domain: &str,
        step: DomainStep,
    ) {
        let volume = self.volume_mut(id);
        if step.begins_to_read() && volume.attachments.lets_write(step, gateway) {
            return self.begin_on_token(id, gateway, domain, Image::of(step));
        }
        let saved = &mut volume.attachments.saved;
        let is_loaded = |it: &Record| it.is_for(domain) && it.fit == Fit::Loaded(gateway);
        if step.begins_to_write() || !step.begins_to_read() && matches!(saved, Saved::Recorded(..))
        {
            saved.recorded().1.follow(domain, gateway, step);
        }
        match (step, Image::of(step)) {
            (_, image) if step.begins_to_read() => saved.note_reader(domain, image),
            (_, Some(image)) => saved.load(gateway, domain, image),
            (DomainStep::Start | DomainStep::Arrive, _) => saved.note_run(domain),
            (DomainStep::FailRestore { .. } | DomainStep::FailOnToken(_), _) => {}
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
                is_word: false,
                expects_writes: save.is_shareable,
                fit: Fit::Outdated,
            });
        }
        if !step.begins_to_read() {
            self.follow_sharer(id, gateway, domain, step);
        }
    }

    /// It does to images just what a domain does that gets an attachment of its own.
    fn begin_on_token(&mut self, id: VolumeId, gateway: u32, domain: &str, image: Option<Image>) {
        let volume = self.volume_mut(id);
        match image {
            Some(image) => volume.attachments.saved.load(gateway, domain, image),
            None => volume.attachments.saved.note_run(domain),
        }
        if !volume.is_shared() {
            volume.attachments.saved.note_write(false);
            self.revise_doors(id);
        }
    }

    /// Follows [`State::follow_step`] if the domain that has ended had the volume by right.
    pub(crate) fn vouch_for_image(
        &mut self,
        id: VolumeId,
        gateway: u32,
        domain: &str,
        step: DomainStep,
    ) {
        let saved = &mut self.volume_mut(id).attachments.saved;
        let is_meant: &dyn Fn(&Record) -> bool = match step {
            DomainStep::SaveImage(Save { began_ms, ended_ms, is_read_only, .. }) => {
                // A reader's may back an overlay that it has written. An operator's word is left for others.
                saved.outdate_where(|it| {
                    it.is_for(domain) && (!is_read_only || it.domain.is_some())
                });
                &move |it| it.written_ms == Some(began_ms..=ended_ms)
            }
            DomainStep::FailRestore { .. } | DomainStep::FailOnToken(_) => {
                &|it| it.fit == Fit::Loaded(gateway)
            }
            _ => return,
        };
        let meant = saved.records_mut().iter_mut().filter(|it| it.is_for(domain) && is_meant(it));
        meant.for_each(|it| it.fit = Fit::Fits);
        // A lane that has it open must ask before it writes again.
        self.revise_doors(id);
    }

    /// The same as [`State::confirm_image`], for the snapshot with this whole name.
    pub(crate) fn confirm_snapshot(&mut self, name: &str) -> Result<(), Error> {
        let (volume, snapshot) = name.split_once('@').unwrap_or_default();
        self.confirm_image(self.find_snapshot(volume, snapshot)?.1);
        Ok(())
    }

    /// An operator says that the next image to be restored fits the volume as it is now.
    ///
    /// A confirmation that may be meant for an attachment says nothing of images.
    pub(crate) fn confirm_image(&mut self, id: VolumeId) {
        let volume = self.catalogue.get(id).expect("it is in the catalogue");
        let all = &volume.attachments.standing;
        if all
            .values()
            .all(|it| !it.is_suspended && (volume.is_shared() || it.is_owner() && !it.is_domain))
        {
            self.volume_mut(id).attachments.saved.add(Record::WORD);
            self.revise_doors(id);
        }
    }
}

#[cfg(test)]
mod tests;
#[cfg(test)]
const FORMAT: ballast_map::Format = ballast_map::Format::OLDEST;

/// The same tests once more, after `upgrade finish`.
#[cfg(test)]
#[path = "saves"]
#[expect(clippy::duplicate_mod)]
mod in_the_newest_format {
    use super::*;

    mod tests;

    const FORMAT: ballast_map::Format = ballast_map::Format::NEWEST;
}
