//! How the API says no.

use axum::Json;
use axum::response::{IntoResponse, Response};
use ballast_monitor::admin;
use ballast_runtime::trust::TrustError;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{ASK_ANOTHER_HEADER, Code, RESTORE_HEADER};

/// In bytes. An error may quote a request of any length.
pub const MAX_PROBLEM: usize = 1000;

#[derive(Debug, thiserror::Error)]
pub enum ApiError {
    #[error(transparent)]
    Monitor(#[from] admin::Error),
    #[error("{0}")]
    Unidentified(String),
    #[error("a {0} credential may not do this")]
    Forbidden(&'static str),
    #[error(
        "this credential is only for volumes whose names begin with {prefix:?}, and {name} is not one"
    )]
    Outside { prefix: String, name: String },
    #[error("this is new in release 0.5, so first run `ballast upgrade finish`")]
    UpgradeUnfinished,
    #[error(
        "this order does not name the monitors' last restore. If it has been sent before, they cannot \
         tell whether they have carried it out. If it is new, send it with `{RESTORE_HEADER}: {0}`"
    )]
    OtherRestore(u64),
    #[error("this monitor cannot sign: {0:#}")]
    NoAuthority(anyhow::Error),
    #[error(transparent)]
    Trust(#[from] TrustError),
}

/// The body of every answer that is not a success.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// For programs.
    #[serde(default)]
    #[schema(required)]
    pub code: Code,
    /// For people. Its words may change.
    pub error: String,
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let code = match &self {
            Self::Monitor(error) => Code::of(error),
            Self::Unidentified(_) => Code::Unauthenticated,
            Self::Forbidden(_) | Self::Outside { .. } => Code::Forbidden,
            Self::UpgradeUnfinished => Code::UpgradeUnfinished,
            Self::OtherRestore(_) => Code::OtherRestore,
            Self::NoAuthority(_) => Code::Refused,
            Self::Trust(_) => Code::Invalid,
        };
        let problem = Problem { code, error: admin::abridge(&self.to_string(), MAX_PROBLEM) };
        let mut response = (code.status(), Json(problem)).into_response();
        match self {
            Self::OtherRestore(last) => response.headers_mut().insert(RESTORE_HEADER, last.into()),
            Self::NoAuthority(_) => response.headers_mut().insert(ASK_ANOTHER_HEADER, 1.into()),
            _ => None,
        };
        response
    }
}
