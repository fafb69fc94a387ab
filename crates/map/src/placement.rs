//! Where each group's copies belong.

use serde::{Deserialize, Serialize};

/// What no two copies of a group may share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FailureDomain {
    Host,
    Rack,
}
