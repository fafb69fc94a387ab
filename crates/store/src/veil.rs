//! Marks of damage that remember what their block held, and take no room for that.
//!
//! A *veil* stands in the place of the block's checksum, and holds a tag and a part of that checksum.
//! No bytes match it, so the block reads as damaged. Only [`Want::Kept`](crate::Want::Kept) lifts it.
//! One true checksum in 2^36 has the tag too, so it is taken for a veil only in a group that has damage.

use ballast_wire::Checksum;

const KEPT_BITS: u32 = 28;
const TAG: u64 = 0x7_e11e_d5a9;
/// Set if the block had bytes. Otherwise all of its checksum is kept.
const HAD_BYTES: u64 = 1 << (KEPT_BITS - 1);

/// The mark for a block that has this checksum. It may be stored from format 9 on.
pub fn veil(sum: Checksum) -> Checksum {
    let kept = if sum.has_bytes() { HAD_BYTES | (sum.0 % HAD_BYTES) } else { sum.0 };
    Checksum(TAG << KEPT_BITS | kept)
}

/// Whether [`veil`] can have made it.
pub fn is_veil(sum: Checksum) -> bool {
    sum.0 >> KEPT_BITS == TAG
}

/// What the block held before `mark`, given the checksum of the bytes that are in its place.
pub(crate) fn lift(mark: Checksum, of_bytes: Option<Checksum>) -> Checksum {
    let mut all = of_bytes.into_iter().chain([Checksum::HOLE, Checksum::ZEROED]);
    all.find(|sum| veil(*sum) == mark).unwrap_or(Checksum::DAMAGED)
}
