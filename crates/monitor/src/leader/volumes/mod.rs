//! The work on volumes that takes more than one entry, or that needs answers from the fleet.

pub(super) mod census;
pub(super) mod latency;
pub(super) mod layers;
pub(super) mod reminders;

pub(super) struct Volumes {
    pub layers: layers::Layers,
    pub censuses: census::Censuses,
    pub inquiries: latency::Inquiries,
}

impl Volumes {
    pub fn new(term: u64) -> Self {
        Self {
            layers: Default::default(),
            censuses: census::Censuses::new(term),
            inquiries: latency::Inquiries::new(term),
        }
    }
}
