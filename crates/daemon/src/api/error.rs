//! How the API says no.

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use ballast_monitor::admin;
use ballast_runtime::trust::TrustError;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{ASK_ANOTHER_HEADER, RESTORE_HEADER};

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
        "this order does not name the monitors' last restore. If it has been sent before, they cannot \
         tell whether they have carried it out. If it is new, send it with `{RESTORE_HEADER}: {0}`"
    )]
    OtherRestore(u64),
    #[error("this monitor cannot sign: {0:#}")]
    NoAuthority(anyhow::Error),
    #[error(transparent)]
    Trust(#[from] TrustError),
}

/// The body of every answer that is not a success. Only after 503 is it worth trying again.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Problem {
    pub error: String,
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        use admin::Error::*;
        let status = match &self {
            Self::Monitor(NoQuorum) => StatusCode::SERVICE_UNAVAILABLE,
            Self::Monitor(NotFound(_)) => StatusCode::NOT_FOUND,
            Self::Monitor(Exists(_) | Refused(_)) | Self::NoAuthority(_) => StatusCode::CONFLICT,
            Self::Monitor(Invalid(_)) | Self::OtherRestore(_) | Self::Trust(_) => {
                StatusCode::BAD_REQUEST
            }
            Self::Monitor(BadToken) | Self::Unidentified(_) => StatusCode::UNAUTHORIZED,
            Self::Forbidden(_) => StatusCode::FORBIDDEN,
        };
        let problem = Problem { error: admin::abridge(&self.to_string(), MAX_PROBLEM) };
        let mut response = (status, Json(problem)).into_response();
        match self {
            Self::OtherRestore(last) => response.headers_mut().insert(RESTORE_HEADER, last.into()),
            Self::NoAuthority(_) => response.headers_mut().insert(ASK_ANOTHER_HEADER, 1.into()),
            _ => None,
        };
        response
    }
}
