//! The proofs against old disks: every rule by which a disk is known not to have gone back in time.
//!
//! A disk may return having forgotten writes that it had called durable, and nothing on it shows
//! that. So a restarted copy is believed only on evidence from elsewhere. The claim is that **a write
//! is never lost unnoticed while one of the disks that acknowledged it has not gone back.**
//!
//! 1. At each start the monitors [judge](judge()) the disk. Its mark can convict it. Only its host's
//!    [`Marker`], or the record of a clean stop, can acquit it.
//! 2. A copy [is a witness](is_witness) if it has held every acknowledged write at some time since
//!    its disk was last in doubt. Peering [settles](suffices) on a witness's word, or on everyone's.
//! 3. "Everyone" must include the disk that has not gone back. So the monitors keep their [`Doubts`]
//!    about each group, drop a member only beside a witness, and remember the [`Former`] member.
//!
//! If every disk has gone back, a gateway's [`Proof`] can still show the write to lie in a log's [`Gaps`].
//!
//! These are pure functions, which the node and the monitor call. `docs/internals/old-disks.md` has
//! the whole argument, and the monitor's `state/model.rs` tries it in every order.

mod doubts;
mod judge;
mod proofs;
mod remnant;

pub use doubts::{Doubts, Former};
pub use judge::{Continuity, LastSeen, judge};
pub use proofs::Proof;
pub use remnant::Remnant;
