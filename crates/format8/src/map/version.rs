//! Which programs can work together.
//!
//! One number, the [`Format`], covers all that outlives a process or passes between two: messages,
//! disks, the monitors' records, and what applying a command does. The map names the format in use,
//! and nobody writes anything that belongs to a later one. It rises only on an operator's order, and
//! only once every member can read the next. Until then any member can go back to the older program.
//! The step from [`Format::FROZEN`] is the exception: a quorum of new monitors takes it by itself.

use std::cmp::Ordering;
use std::fmt;

use serde::{Deserialize, Serialize};

/// The number of one way to encode messages, disks and the monitors' state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Format(pub u8);

impl Format {
    /// What to tell whoever has data in a format before the oldest.
    pub const IF_TOO_OLD: &str = "Run the older program on it, and upgrade one release at a time. \
        No release upgrades a format before 7: copy the volumes to a new cluster";
    /// That of release 0.2. This program opens what was stored in it, and does not speak it.
    pub const FROZEN: Self = Self(7);
    /// The oldest that this program reads and writes. A release keeps its predecessor's newest.
    pub const OLDEST: Self = Self(8);
    /// That of release 0.4. Its rules, messages and records are used only from this format on.
    pub const NINE: Self = Self(9);
    /// The newest that this program reads and writes. A new cluster begins with this one.
    pub const NEWEST: Self = Self::NINE;

    /// The format to write where the map names this one. A program that does not know that is about
    /// to stop, and until then must not pass its bytes off as what they are not.
    pub fn or_newest(self) -> Self {
        self.min(Self::NEWEST)
    }

    /// What to tell whoever runs this program beside one whose newest format is this.
    pub fn advice(self) -> &'static str {
        match self.cmp(&Self::FROZEN) {
            Ordering::Less => Self::IF_TOO_OLD,
            Ordering::Equal => {
                "Release 0.2 cannot work with later ones: stop every daemon, and start them all \
                 with the new release. See \"From release 0.2\" in docs/operating/upgrades.md"
            }
            Ordering::Greater => {
                "Install the release that `ballast upgrade status` shows for the other daemons"
            }
        }
    }
}

/// What is safe to write before the map has said otherwise.
impl Default for Format {
    fn default() -> Self {
        Self::OLDEST
    }
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The cluster uses a format that this program cannot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error(
    "the cluster uses format {0}, which Ballast {release} does not know. {advice}",
    advice = .0.advice(),
    release = Version::THIS.release
)]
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
    /// This program's.
    pub const THIS: Self =
        Self { release: Release([0, 4, 0]), oldest: Format::OLDEST, newest: Format::NEWEST };

    /// Whether the program can read and write `format`.
    pub fn knows(self, format: Format) -> bool {
        (self.oldest..=self.newest).contains(&format)
    }
}

impl Default for Version {
    fn default() -> Self {
        Self::THIS
    }
}
