//! Prometheus metrics. The data path keeps plain counters for itself, and they are put into words
//! only when someone scrapes.
//!
//! Cardinality is bounded: a node has a fixed set of series, a gateway a few for each of its busiest
//! volumes, and the leading monitor a few for each node that is in trouble. Only the page of
//! [`usage`] grows with the catalogue.

pub mod gateway;
pub mod monitor;
pub mod node;
pub mod usage;

use std::fmt::{Display, Write};
use std::net::SocketAddr;
use std::sync::atomic::Ordering;
use std::time::{Duration, UNIX_EPOCH};

use aws_lc_rs::digest::{SHA256, digest};
use axum::http::header::CONTENT_TYPE;
use axum::http::{StatusCode, Uri};
use axum::routing::get;
use axum::{Extension, Router};
use ballast_runtime::trust::{Credential, Role};
use ballast_runtime::{Counters, Kinds};
use ballast_wire::Histogram;

use crate::http::{Caller, Server};

const PATH: &str = "/metrics";
/// Bounds that [`Histogram`] has too, so that counts are exact: from 64 µs to 4 s.
const BOUNDS_MICROS: [u64; 12] =
    [64, 128, 256, 512, 1024, 2048, 4096, 16_384, 65_536, 262_144, 1 << 20, 1 << 22];

/// On loopback, to anyone. Beyond it, over TLS and only to an admin or a read-only credential:
/// metrics name tenants' volumes and show their load.
pub fn serve<F: Future<Output = Page> + Send + 'static>(
    server: &Server,
    address: Option<SocketAddr>,
    scrape: impl Fn() -> F + Clone + Send + Sync + 'static,
) -> anyhow::Result<()> {
    serve_pages(server, address, &[], move |_| scrape())
}

/// The same, with `further` paths beside `/metrics`.
pub fn serve_pages<F: Future<Output = Page> + Send + 'static>(
    server: &Server,
    address: Option<SocketAddr>,
    further: &[&str],
    scrape: impl Fn(Uri) -> F + Clone + Send + Sync + 'static,
) -> anyhow::Result<()> {
    let keyring = server.keyring.clone();
    let handler = move |Extension(caller), uri: Uri| async move {
        if let Caller::Tls(chain) = caller {
            let role = keyring.identify(chain.as_deref()).map(|identity| identity.role);
            if !matches!(role, Ok(Role::Admin | Role::ReadOnly)) {
                return Err((StatusCode::FORBIDDEN, "show a read-only credential\n"));
            }
            // Only a map says which credentials have been revoked.
            if keyring.orders().is_none() {
                return Err((
                    StatusCode::SERVICE_UNAVAILABLE,
                    "it has yet to hear from the monitors\n",
                ));
            }
        }
        let is_main = uri.path() == PATH;
        let mut page = scrape(uri).await;
        if is_main {
            describe_daemon(&mut page, &keyring.credential());
        }
        Ok(([(CONTENT_TYPE, "text/plain; version=0.0.4")], page.text))
    };
    let paths = further.iter().chain([&PATH]);
    let router = paths.fold(Router::new(), |router, path| router.route(path, get(handler.clone())));
    match address {
        Some(address) if address.ip().is_loopback() => server.serve_plain(address, router),
        Some(address) => server.serve_tls(address, router),
        None => Ok(()),
    }
}

fn describe_transport<'a>(page: &mut Page, threads: impl Iterator<Item = &'a Counters> + Clone) {
    let mut add = |name, help, count: fn(&Counters) -> u64| {
        page.single(name, help, threads.clone().map(count).sum::<u64>());
    };
    add("datagrams_sent_total", "Datagrams of every kind.", |it| it.sent);
    add("datagrams_resent_total", "Datagrams that replaced lost ones.", |it| it.resent);
    add("probes_total", "Datagrams that asked a late peer what it had received.", |it| it.probes);
    add("messages_dropped_total", "Messages for a peer whose queue was full.", |it| it.dropped);
    add("key_handshakes_total", "Keys asked of a node, for want of a monitor.", |it| it.handshakes);
    add("paths_rerouted", "Paths in use that have left a flow which lost packets.", |it| {
        it.paths.rerouted
    });
    add("paths_with_short_packets", "Paths in use that lose long packets.", |it| it.paths.short);
    add("paths_unsegmented", "Paths in use that lose segmented runs.", |it| it.paths.unsegmented);
    page.family("messages_total", "Messages that it has sent, and that monitors have sent it.");
    for (kind, count) in Kinds::sum(threads.map(|it| &it.kinds)) {
        page.sample(&[("kind", kind)], count);
    }
}

fn describe_daemon(page: &mut Page, credential: &Credential) {
    let identity = credential.identity();
    let fingerprints = credential.authorities().iter().map(|certificate| {
        let hash = digest(&SHA256, certificate);
        hash.as_ref()[..4].iter().map(|byte| format!("{byte:02x}")).collect::<String>()
    });
    let labels = [
        ("role", identity.role.as_str()),
        ("name", &identity.name),
        ("version", env!("CARGO_PKG_VERSION")),
        ("authorities", &fingerprints.collect::<Vec<_>>().join(",")),
    ];
    page.family("daemon_info", "Who this is, and which authorities it trusts.").sample(&labels, 1);
    let dropped = crate::logging::DROPPED.load(Ordering::Relaxed);
    page.single("log_lines_dropped_total", "Lines that its log was too slow to take.", dropped);
    let throttled = crate::quota::throttled_periods();
    page.single("throttled_periods_total", "Times that its processor quota ran out.", throttled);
    let expiry = credential.expiry().duration_since(UNIX_EPOCH).unwrap_or_default();
    page.single(
        "credential_expiry_timestamp_seconds",
        "When its credential ends.",
        expiry.as_secs(),
    );
}

/// One scrape, in Prometheus's text format. Names get the prefix `ballast_`.
#[derive(Default)]
pub struct Page {
    text: String,
    family: &'static str,
}

type Labels<'a> = &'a [(&'a str, &'a str)];

impl Page {
    /// Begins a family. Its type follows from its name, by Prometheus's own conventions.
    fn family(&mut self, name: &'static str, help: &str) -> &mut Self {
        let kind = match name {
            _ if name.ends_with("_total") => "counter",
            _ if name.ends_with("_duration_seconds") => "histogram",
            _ => "gauge",
        };
        _ = writeln!(self.text, "# HELP ballast_{name} {help}\n# TYPE ballast_{name} {kind}");
        self.family = name;
        self
    }

    fn single(&mut self, name: &'static str, help: &str, value: impl Display) {
        self.family(name, help).sample(&[], value);
    }

    fn sample(&mut self, labels: Labels, value: impl Display) -> &mut Self {
        self.line("", labels, value);
        self
    }

    fn histogram(&mut self, labels: Labels, histogram: &Histogram) -> &mut Self {
        for bound in BOUNDS_MICROS.map(Duration::from_micros) {
            let le = bound.as_secs_f64().to_string();
            let below = histogram.buckets().take_while(|(upper, _)| *upper <= bound);
            let within: u64 = below.map(|(_, count)| count).sum();
            self.line("_bucket", &[labels, &[("le", &le)]].concat(), within);
        }
        self.line("_bucket", &[labels, &[("le", "+Inf")]].concat(), histogram.count());
        self.line("_sum", labels, histogram.sum().as_secs_f64());
        self.line("_count", labels, histogram.count());
        self
    }

    fn line(&mut self, suffix: &str, labels: Labels, value: impl Display) {
        let escape =
            |text: &str| text.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n");
        let labels: Vec<_> =
            labels.iter().map(|(key, text)| format!("{key}=\"{}\"", escape(text))).collect();
        let labels =
            if labels.is_empty() { String::new() } else { format!("{{{}}}", labels.join(",")) };
        _ = writeln!(self.text, "ballast_{}{suffix}{labels} {value}", self.family);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buckets_are_cumulative_and_labels_escaped() {
        let mut histogram = Histogram::default();
        [100, 2000, 2100].into_iter().for_each(|it| histogram.record(Duration::from_micros(it)));
        let mut page = Page::default();
        page.family("x_duration_seconds", "X.").histogram(&[("a", "\"\n")], &histogram);
        assert!(page.text.contains("# TYPE ballast_x_duration_seconds histogram\n"));
        assert!(page.text.contains(r#"_bucket{a="\"\n",le="0.002048"} 2"#), "{}", page.text);
        assert!(page.text.contains(r#"_bucket{a="\"\n",le="+Inf"} 3"#));
    }
}
