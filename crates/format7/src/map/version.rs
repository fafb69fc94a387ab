//! What a daemon said of its program.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The number of one way to encode messages, disks and the monitors' state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Format(pub u8);

impl Format {
    /// The oldest that this program reads and writes. A release keeps its predecessor's newest.
    pub const OLDEST: Self = Self(7);
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The cluster uses a format that this program cannot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnknownFormat(pub Format);

/// A release's major, minor and patch numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Release(pub [u16; 3]);

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [major, minor, patch] = self.0;
        write!(f, "{major}.{minor}.{patch}")
    }
}

/// What a daemon tells the monitors of its program.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version {
    /// It is only shown. The formats decide who can work together.
    pub release: Release,
    /// The first of the formats that it knows.
    pub oldest: Format,
    /// The last of them.
    pub newest: Format,
}

impl Version {
    /// Whether the program can read and write `format`.
    pub(crate) fn knows(self, format: Format) -> bool {
        (self.oldest..=self.newest).contains(&format)
    }
}

impl Default for Version {
    fn default() -> Self {
        Self { release: Release([0, 2, 0]), oldest: Format::OLDEST, newest: Format::OLDEST }
    }
}
