//! How the parts of a lane name each other's things.

/// A volume's place among the lane's volumes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct VolumeSlot(pub usize);

/// A command's place among the lane's commands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct JobSlot(pub usize);
