//! What gateways and nodes tell each other in order to share disks fairly.

use serde::{Deserialize, Serialize};

use crate::map::VolumeId;

/// A volume's claim on a disk that it contends for, against other volumes'. Zero is the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Weight(pub u16);

/// One of those who have lately used a disk most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskUser {
    /// Nothing stands for repair and scrub.
    pub volume: Option<VolumeId>,
    /// Its part of all the work that the disk was given.
    pub percent: u8,
}
