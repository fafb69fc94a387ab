//! What `ballast backup` asks of the monitors, and is told. All of it needs format 10.

use ballast_wire::control::Limits;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{NewSnapshot, schema};

/// These orders leave no events, since a fleet gives many each night. They touch no snapshot that anybody else has taken.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum BackupOrder {
    /// Takes snapshots of up to 64 volumes at one moment. Reading them gets what tenants leave of a busy disk.
    Begin(Vec<NewSnapshot>),
    /// Says what has become of such snapshots. Those that have gone are passed over.
    End {
        /// A store has all of these.
        saved: Vec<NewSnapshot>,
        /// These are deleted, unless they are in use.
        released: Vec<NewSnapshot>,
    },
}

impl BackupOrder {
    /// Every snapshot that it names.
    pub fn snapshots(&self) -> impl Iterator<Item = &NewSnapshot> {
        let (first, second) = match self {
            Self::Begin(all) => (all, &[][..]),
            Self::End { saved, released } => (saved, &released[..]),
        };
        first.iter().chain(second)
    }
}

/// A volume, as a backup needs to know it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BackupSource {
    /// Its name.
    pub name: String,
    /// Whether several gateways may have it open at once.
    pub shared: bool,
    /// Its limits and its weight.
    #[schema(value_type = schema::Limits)]
    pub limits: Limits,
    /// Its pool, unless that is the default.
    pub pool: Option<String>,
    /// Those that backups have taken, oldest first.
    pub snapshots: Vec<BackupSnapshot>,
}

/// A snapshot that a backup has taken.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BackupSnapshot {
    /// What follows the `@`.
    pub name: String,
    /// No other snapshot or volume of this cluster ever has this number.
    pub id: u64,
    /// The volume's, when it was taken.
    pub size: u64,
    /// When it was taken.
    pub unix_ms: u64,
    /// Whether some gateway has it open.
    pub open: bool,
    /// Whether a backup has said that a store has all of it.
    pub saved: bool,
    /// Writes have been given up since it was taken, or the monitors restored, so it may read differently now.
    pub doubted: bool,
}

/// How recent the backups are.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BackupAges {
    /// How many volumes have a snapshot that was saved.
    pub volumes: u64,
    /// The hundred whose backups are oldest, each with the age in seconds.
    pub oldest: Vec<(String, u64)>,
}
