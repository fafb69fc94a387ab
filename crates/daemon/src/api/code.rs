//! The kinds of error that a program can tell apart.

use axum::http::StatusCode;
use ballast_monitor::admin::Error;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What kind of failure it is. A later release may add more, so take an unknown one as `refused`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    /// The request is malformed, or makes no sense.
    Invalid,
    /// There is no such path, or it does not take this method.
    UnknownRequest,
    /// The credential or token is missing, revoked or not this cluster's.
    Unauthenticated,
    /// The credential may not do this.
    Forbidden,
    /// It names something that does not exist.
    NotFound,
    /// It would make something whose name is taken.
    Exists,
    /// The volume has an attachment that stands in the way.
    Attached,
    /// A client has the volume or snapshot open.
    Open,
    /// A volume can only grow.
    CannotShrink,
    /// A clone would have too many ancestors. Flatten the snapshot's volume first.
    TooDeep,
    /// The attachment has changed, but an earlier write may still land. Give the order again, under a new key.
    Unsettled,
    /// It needs `upgrade finish`.
    UpgradeUnfinished,
    /// The order does not name the monitors' last restore.
    OtherRestore,
    /// The monitors have no quorum. An order may or may not take effect, so repeat it under the same key.
    NoQuorum,
    /// The request makes sense, but not as the cluster stands, for any other reason.
    #[default]
    #[serde(other)]
    Refused,
}

impl Code {
    pub(super) fn of(error: &Error) -> Self {
        match error {
            Error::NoQuorum => Self::NoQuorum,
            Error::NotFound(_) => Self::NotFound,
            Error::Exists(_) => Self::Exists,
            Error::Invalid(_) => Self::Invalid,
            Error::BadToken => Self::Unauthenticated,
            Error::Refused(why) => Self::of_refusal(why),
        }
    }

    /// The monitors store a refusal as words, which the pins of format 9 hold still. Only its beginning is
    /// looked at, where nothing but a volume's name, which has no spaces, comes from a user.
    fn of_refusal(why: &str) -> Self {
        let of_volume = why.split_once(' ').map_or("", |(_name, rest)| rest);
        let size = of_volume.strip_prefix("has ").and_then(|rest| rest.split_once(' '));
        if of_volume.starts_with("is attached to ") {
            Self::Attached
        } else if of_volume.starts_with("is open on ") {
            Self::Open
        } else if size.is_some_and(|(_, rest)| rest == "bytes, and a volume can only grow") {
            Self::CannotShrink
        } else if why.starts_with("clones can be ") {
            Self::TooDeep
        } else if why.starts_with("the change is on record, but an earlier write may still land") {
            Self::Unsettled
        } else {
            Self::Refused
        }
    }

    /// For a request that has reached no handler.
    pub(super) fn of_status(status: StatusCode) -> Self {
        match status {
            StatusCode::NOT_FOUND | StatusCode::METHOD_NOT_ALLOWED => Self::UnknownRequest,
            _ => Self::Invalid,
        }
    }

    pub(super) fn status(self) -> StatusCode {
        match self {
            Self::Invalid | Self::OtherRestore => StatusCode::BAD_REQUEST,
            Self::Unauthenticated => StatusCode::UNAUTHORIZED,
            Self::Forbidden => StatusCode::FORBIDDEN,
            Self::NotFound | Self::UnknownRequest => StatusCode::NOT_FOUND,
            Self::NoQuorum => StatusCode::SERVICE_UNAVAILABLE,
            Self::Exists
            | Self::Attached
            | Self::Open
            | Self::CannotShrink
            | Self::TooDeep
            | Self::Unsettled
            | Self::UpgradeUnfinished
            | Self::Refused => StatusCode::CONFLICT,
        }
    }
}
