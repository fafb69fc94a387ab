//! Which saved image of a domain's memory may be restored onto a volume.

use ballast_wire::control::{AttachError, DomainStep};
use serde::{Deserialize, Serialize};

use super::attachments::Attachments;

/// Whose saved memory still fits the volume.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Saved {
    /// Format 7 stored it, or an operator has vouched for it.
    #[default]
    Unknown,
    /// Nothing has changed it since this domain was saved, on this gateway's hypervisor. That run of
    /// the domain began at this time, in milliseconds since 1970.
    Current(String, u32, u64),
    Outdated,
}

impl Saved {
    pub(super) fn is_current(&self) -> bool {
        matches!(self, Self::Current(..))
    }

    pub(super) fn outdate(&mut self) {
        *self = Self::Outdated;
    }
}

impl Attachments {
    pub(super) fn check_image(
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
            Saved::Outdated => false,
        }
    }

    /// For a step that is being taken. A domain that has been replaced leaves an image too.
    pub(super) fn track_images(&mut self, step: DomainStep, gateway: u32) {
        match (step, &self.saved) {
            (DomainStep::Save { .. }, _) => self.images.insert(gateway),
            (DomainStep::Restore { .. }, Saved::Current(_, place, _)) => self.images.remove(place),
            (DomainStep::Restore { .. }, _) => self.images.remove(&gateway),
            _ => return,
        };
    }
}
