//! The dashboard: one page, built into the program, that reads the admin API once a second.

use std::sync::Arc;

use axum::Router;
use axum::http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::routing::get;

use crate::api::{Api, Session};

const FILES: [(&str, &str, &str); 7] = [
    ("/", "text/html; charset=utf-8", include_str!("index.html")),
    ("/style.css", "text/css", include_str!("style.css")),
    ("/pages.js", "text/javascript", include_str!("pages.js")),
    ("/chart.js", "text/javascript", include_str!("chart.js")),
    ("/latency.js", "text/javascript", include_str!("latency.js")),
    ("/lists.js", "text/javascript", include_str!("lists.js")),
    ("/parts.js", "text/javascript", include_str!("parts.js")),
];

/// Nodes choose their own labels, so the page runs no script but its own.
const POLICY: &str = "default-src 'self'; frame-ancestors 'none'";

pub fn router() -> Router<Arc<Api>> {
    FILES.into_iter().fold(Router::new(), |router, (path, kind, text)| {
        let headers = [(CONTENT_TYPE, kind), (CONTENT_SECURITY_POLICY, POLICY)];
        router.route(path, get(async move |_: Session| (headers, text)))
    })
}
