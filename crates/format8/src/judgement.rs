//! How long a node is kept aside.

use std::time::Duration;

/// One offence is forgotten for each such time without another.
const FORGET_AFTER: Duration = Duration::from_secs(6 * 3600);

/// What counts against a node that offends again after `good_for`.
pub fn offences_after(offences: u32, good_for: Duration) -> u32 {
    let forgotten = good_for.as_secs() / FORGET_AFTER.as_secs();
    offences.saturating_sub(u32::try_from(forgotten).unwrap_or(u32::MAX)) + 1
}
