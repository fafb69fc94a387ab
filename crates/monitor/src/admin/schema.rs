//! How types from other crates look in JSON, for the OpenAPI file.

use utoipa::ToSchema;

#[derive(ToSchema)]
pub struct Duration {
    pub secs: u64,
    pub nanos: u32,
}

/// Zero means no limit.
#[derive(ToSchema)]
pub struct Limits {
    pub operations_per_second: u64,
    pub bytes_per_second: u64,
    /// How much unused allowance a volume may save up.
    pub burst: Duration,
    /// Its share of a busy disk, from 1 to 10,000. Zero or absent means 100.
    #[schema(required = false)]
    pub weight: u16,
}

/// What no two copies of a group may share.
#[derive(ToSchema)]
#[schema(rename_all = "snake_case")]
pub enum FailureDomain {
    Host,
    Rack,
}
