//! Format 8's rule for saved images, by which one fits unless something shows that it does not.

use super::attachments::Attachments;
use super::saves::Saved;
use crate::wire::control::{AttachError, DomainStep};

impl Attachments {
    pub(crate) fn check_image_in_format_8(
        &self,
        holder: &str,
        gateway: u32,
        written_ms: Option<u64>,
    ) -> Result<(), AttachError> {
        match (written_ms, &self.saved) {
            _ if !self.fits_image(holder, gateway) => Err(AttachError::Changed),
            (Some(written), Saved::Current(.., began)) if written < *began => {
                Err(AttachError::OldImage)
            }
            _ => Ok(()),
        }
    }

    /// libvirt does not say which image it is restoring. A hypervisor that has kept an older one of its
    /// own would resume that at `virsh start`, so it is not trusted to have fetched the latest.
    fn fits_image(&self, holder: &str, gateway: u32) -> bool {
        match &self.saved {
            Saved::Unknown => true,
            Saved::Current(domain, place, _) => {
                domain == holder && (*place == gateway || !self.images.contains(&gateway))
            }
            Saved::Outdated | Saved::Recorded(..) => false,
        }
    }

    /// For a step that is being taken. A domain that has been replaced leaves an image too.
    pub(crate) fn track_images_in_format_8(&mut self, step: DomainStep, gateway: u32) {
        match (step, &self.saved) {
            (DomainStep::Save { .. }, _) => self.images.insert(gateway),
            (DomainStep::Restore { .. }, Saved::Current(_, place, _)) => self.images.remove(place),
            (DomainStep::Restore { .. }, _) => self.images.remove(&gateway),
            _ => return,
        };
    }
}
