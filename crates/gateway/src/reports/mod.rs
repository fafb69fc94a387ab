//! What a lane measures, for metrics and for `volume explain`.

pub(super) mod blame;
pub(super) mod stats;
