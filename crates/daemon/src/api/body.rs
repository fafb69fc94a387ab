//! What the API makes of a request's body, and of a request that reaches no handler.

use axum::body::to_bytes;
use axum::extract::{FromRequest, Request};
use axum::http::StatusCode;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use ballast_monitor::admin::abridge;
use serde::de::DeserializeOwned;

use super::Code;
use super::error::{MAX_PROBLEM, Problem};

/// As [`axum::Json`], but it refuses a field that it does not know, since its sender may rely on that.
/// The description of the API finds a request's body by this name.
pub struct Json<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Json<T> {
    type Rejection = Response;

    async fn from_request(request: Request, state: &S) -> Result<Self, Response> {
        let parsed = axum::Json::<serde_json::Value>::from_request(request, state).await;
        let axum::Json(body) = parsed.map_err(IntoResponse::into_response)?;
        let mut unknown = None;
        let value = serde_ignored::deserialize(body, |field| unknown = Some(field.to_string()));
        let why = match (value, unknown) {
            (Ok(value), None) => return Ok(Self(value)),
            (_, Some(field)) => format!("this release does not know the field {field}"),
            (Err(error), None) => format!("the body is not of this request: {error}"),
        };
        Err((StatusCode::UNPROCESSABLE_ENTITY, why).into_response())
    }
}

/// Makes a [`Problem`] of a refusal that is plain text, as those of extractors are.
pub async fn explain_in_json(response: Response) -> Response {
    let kind = response.headers().get(CONTENT_TYPE);
    if response.status().is_success() || kind.is_some_and(|it| it == "application/json") {
        return response;
    }
    let (mut head, body) = response.into_parts();
    let text = to_bytes(body, usize::MAX).await.unwrap_or_default();
    let text = String::from_utf8_lossy(&text);
    let error = if text.is_empty() { head.status.to_string() } else { abridge(&text, MAX_PROBLEM) };
    head.headers.remove(CONTENT_TYPE);
    head.headers.remove(CONTENT_LENGTH);
    let code = Code::of_status(head.status);
    (head, axum::Json(Problem { code, error })).into_response()
}
