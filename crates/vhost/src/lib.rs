//! A virtio block device, served to a virtual machine over vhost-user.
//!
//! The *front end*, such as QEMU, shares the guest's memory and describes its queues over a Unix
//! socket. After that, requests travel through rings in that memory. A [`Device`] never blocks and
//! has no thread: the lane that carries the volume drives both the socket and the rings.
//!
//! The guest is hostile, and may change its memory at any moment. So each descriptor is read once,
//! each address is checked when it is used, and a write's data is copied out *before* it is
//! checksummed: whatever the copy caught is what all three replicas store.

mod block;
mod claim;
mod control;
mod device;
mod dirty;
mod fault;
pub mod front_end;
mod keeper;
mod memory;
mod message;
mod queue;
mod quota;
mod record;
mod ring;
mod saved;
mod used;
mod withheld;

pub use control::{ControlError, Slots};
pub use device::{Device, Offer, Taken, Watch, WriteId};
pub use keeper::Keeper;
pub use saved::Step;
