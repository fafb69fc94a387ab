//! How types from other crates look in JSON, for the OpenAPI file.

use utoipa::ToSchema;

/// A length of time.
#[derive(ToSchema)]
pub struct Duration {
    /// The whole seconds.
    pub secs: u64,
    /// The nanoseconds beyond them.
    pub nanos: u32,
}

/// Zero means no limit.
#[derive(ToSchema)]
pub struct Limits {
    /// The most reads and writes that the volume may make in a second.
    pub operations_per_second: u64,
    /// The most bytes that it may read and write in a second.
    pub bytes_per_second: u64,
    /// How much unused allowance a volume may save up.
    pub burst: Duration,
    /// Its share of a busy disk, from 1 to 10,000. Zero or absent means 100.
    #[schema(required = false)]
    pub weight: u16,
}

/// A node's disk, as its machine describes it. What the machine does not say is empty.
#[derive(ToSchema)]
pub struct Drive {
    /// Of the block device or the file.
    pub path: String,
    /// Of the device, or of the one that holds the file.
    pub model: String,
    /// Likewise.
    pub serial: String,
}

/// What no two copies of a group may share.
#[derive(ToSchema)]
#[schema(rename_all = "snake_case")]
pub enum FailureDomain {
    /// Each copy is on a different machine.
    Host,
    /// Each copy is in a different rack.
    Rack,
}
