//! The API's client. Any monitor can answer, and a request takes effect once, so the client does
//! not work out which monitors are well: it asks one, soon asks the next too, and takes the first
//! answer. A monitor that is paused or cut off costs [`STAGGER`].

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::body::Bytes;
use axum::http::header::{CONTENT_TYPE, HOST};
use axum::http::{Method, Request, Response, StatusCode};
use ballast_cast::Cast;
use ballast_map::{Format, MonitorId};
use ballast_monitor::admin::{Event, EventFilter, Status};
use ballast_runtime::trust::ANY_MONITOR;
use http_body_util::{BodyExt, Full};
use hyper_util::rt::TokioIo;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::net::TcpStream;
use tokio::runtime::Runtime;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::{self, ClientConfig};

use super::error::Problem;
use super::{ASK_ANOTHER_HEADER, Code, FORMAT_HEADER, KEY_HEADER, RESTORE_HEADER};
use crate::config::{Monitors, Ports};

const STAGGER: Duration = Duration::from_millis(200);
const RETRY_AFTER: Duration = Duration::from_millis(100);
const GIVE_UP_AFTER: Duration = Duration::from_secs(7);
/// The same, for a [download](Client::download) while the monitors keep their quorum.
const GIVE_UP_DOWNLOAD_AFTER: Duration = Duration::from_secs(3600);
/// The same for an order, whose waits a new leader begins again.
const GIVE_UP_ORDER_AFTER: Duration = Duration::from_secs(30);
/// How long the monitors then have to show that they keep it.
const QUORUM_SHOWS_IN: Duration = Duration::from_secs(2);
const OUTCOME_UNKNOWN: &str = "\nThe order may have been carried out, or may yet be. Once the \
    monitors answer, `ballast events` shows whether it was.";
const CHECK_QUORUM_EVERY: Duration = Duration::from_secs(1);
/// The same, when every monitor turns the connection or the certificate away.
const HOPELESS_AFTER: Duration = Duration::from_secs(3);

/// Why a request to the admin API came to nothing.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// A change may or may not take effect later.
    #[error("no quorum: a majority of the monitors must be up, caught up and in touch{0}")]
    NoQuorum(String),
    /// TLS failed over a certificate, with most monitors or with all that run.
    #[error(
        "the monitors and this credential do not trust each other: it is of another cluster, or \
         it or they have expired, or its signing key has been replaced{0}"
    )]
    Distrusted(String),
    /// The monitor refused it, for this reason.
    #[error("{1}")]
    Refused(Code, String),
    /// The request makes sense, but not as the cluster stands.
    #[error("{1}")]
    Conflict(Code, String),
    /// The answer was not the JSON that was expected.
    #[error(
        "the monitor's answer makes no sense. If it runs an earlier release, use its own `ballast`"
    )]
    Malformed(#[from] serde_json::Error),
}

impl ClientError {
    /// What kind of failure it is.
    pub fn code(&self) -> Code {
        match self {
            Self::NoQuorum(_) => Code::NoQuorum,
            Self::Distrusted(_) => Code::Unauthenticated,
            Self::Refused(code, _) | Self::Conflict(code, _) => *code,
            Self::Malformed(_) => Code::Refused,
        }
    }
}

#[derive(Clone, Debug, thiserror::Error)]
enum Trouble {
    #[error("no answer")]
    Silent,
    #[error("up, but without a quorum")]
    Alone,
    #[error("nothing listens there")]
    Absent,
    #[error("{0}")]
    Distrusted(String),
    #[error("{0}")]
    Failed(String),
}

impl Trouble {
    fn may_pass(&self) -> bool {
        matches!(self, Self::Silent | Self::Alone)
    }
}

/// A blocking client of the admin API, which tries every monitor that it knows.
pub struct Client {
    runtime: Runtime,
    tls: TlsConnector,
    monitors: Vec<SocketAddr>,
    founding: Option<Founding>,
}

/// The order that goes before the first request to a new cluster.
struct Founding {
    is_done: AtomicBool,
    record: Box<dyn Fn() + Send + Sync>,
}

impl Client {
    /// Makes a client that shows the credential in `tls` to these monitors.
    pub fn new(
        tls: Arc<ClientConfig>,
        monitors: impl IntoIterator<Item = SocketAddr>,
    ) -> anyhow::Result<Self> {
        Ok(Self {
            runtime: tokio::runtime::Builder::new_current_thread().enable_all().build()?,
            tls: tls.into(),
            monitors: monitors.into_iter().map(|address| Ports(address).admin()).collect(),
            founding: None,
        })
    }

    /// Has the monitors found the cluster before it asks them anything else, and then calls `record`.
    pub fn founding(self, record: impl Fn() + Send + Sync + 'static) -> Self {
        let founding = Founding { is_done: AtomicBool::new(false), record: Box::new(record) };
        Self { founding: Some(founding), ..self }
    }

    fn found(&self) -> Result<(), ClientError> {
        let due = self.founding.as_ref().filter(|it| !it.is_done.load(Ordering::Relaxed));
        let Some(Founding { is_done, record }) = due else { return Ok(()) };
        match self.request(Method::POST, &["founding"], Vec::new()) {
            Err(error @ (ClientError::NoQuorum(_) | ClientError::Distrusted(_))) => {
                return Err(error);
            }
            // Only an admin may.
            Err(_) => {}
            Ok(_) => record(),
        }
        is_done.store(true, Ordering::Relaxed);
        Ok(())
    }

    /// Reads the resource at `path`.
    pub fn get<T: DeserializeOwned>(&self, path: &[&str]) -> Result<T, ClientError> {
        Ok(serde_json::from_slice(&self.send(Method::GET, path, Vec::new())?)?)
    }

    /// Reads the events that pass `filter`.
    pub fn events(&self, filter: &EventFilter) -> Result<Vec<Event>, ClientError> {
        self.find("events", filter)
    }

    /// Reads what passes `filter` in one of the API's lists.
    pub fn find<T: DeserializeOwned>(
        &self,
        list: &str,
        filter: &impl Serialize,
    ) -> Result<Vec<T>, ClientError> {
        self.found()?;
        let request = with_parameters(request_for(Method::GET, &[list], Vec::new())?, filter)?;
        let answer = self.ask(&request)?;
        Ok(serde_json::from_slice(&outcome_of(answer)?)?)
    }

    /// Posts `body` to `path`, and returns the answer.
    pub fn post<T: DeserializeOwned>(
        &self,
        path: &[&str],
        body: &impl Serialize,
    ) -> Result<T, ClientError> {
        Ok(serde_json::from_slice(&self.send(Method::POST, path, serde_json::to_vec(body)?)?)?)
    }

    /// A `post` that can be repeated at any time under the same idempotency `key`.
    pub fn post_under<T: DeserializeOwned>(
        &self,
        key: u64,
        path: &[&str],
        body: &impl Serialize,
    ) -> Result<T, ClientError> {
        let mut request = request_for(Method::POST, path, serde_json::to_vec(body)?)?;
        request.headers_mut().insert(KEY_HEADER, key.into());
        Ok(serde_json::from_slice(&outcome_of(self.ask(&request)?)?)?)
    }

    /// A `post` whose answer says nothing but that it is done.
    pub fn order(&self, path: &[&str], body: &impl Serialize) -> Result<(), ClientError> {
        self.post::<serde::de::IgnoredAny>(path, body).map(drop)
    }

    /// Posts a question, which changes nothing and so needs no key.
    pub fn post_question(&self, path: &[&str], body: &impl Serialize) -> Result<(), ClientError> {
        let request = request_for(Method::POST, path, serde_json::to_vec(body)?)?;
        outcome_of(self.ask(&request)?).map(drop)
    }

    /// Deletes the resource at `path`.
    pub fn delete(&self, path: &[&str]) -> Result<(), ClientError> {
        self.send(Method::DELETE, path, Vec::new()).map(drop)
    }

    /// Reads the cluster's status.
    pub fn status(&self) -> Result<Status, ClientError> {
        self.get(&["status"])
    }

    /// The monitors as they are now.
    pub fn monitors(&self) -> Result<Monitors, ClientError> {
        let monitors = self.status()?.monitors;
        Ok(monitors.iter().map(|monitor| (MonitorId(monitor.id), monitor.address)).collect())
    }

    /// Sends one request, and returns the body of the first answer that settles it.
    pub fn send(&self, method: Method, path: &[&str], body: Vec<u8>) -> Result<Bytes, ClientError> {
        self.found()?;
        self.request(method, path, body)
    }

    /// Gives an order that has these `parameters` after its path, and no body.
    pub fn order_with(
        &self,
        method: Method,
        path: &[&str],
        parameters: &impl Serialize,
    ) -> Result<(), ClientError> {
        self.found()?;
        self.settle(with_parameters(request_for(method, path, Vec::new())?, parameters)?).map(drop)
    }

    /// Reads a resource that may take long to make or to send. It waits while the monitors have a quorum.
    pub fn download(&self, path: &[&str]) -> Result<Bytes, ClientError> {
        self.found()?;
        let get = |path| request_for(Method::GET, path, Vec::new());
        let (request, probe) = (get(path)?, get(&["settings"])?);
        let loss_of_quorum = async {
            loop {
                self.race(&probe, sleep(GIVE_UP_AFTER)).await?;
                sleep(CHECK_QUORUM_EVERY).await;
            }
        };
        outcome_of(self.runtime.block_on(async {
            tokio::select! {
                answer = self.race(&request, sleep(GIVE_UP_DOWNLOAD_AFTER)) => answer,
                error = loss_of_quorum => error,
            }
        })?)
    }

    fn request(&self, method: Method, path: &[&str], body: Vec<u8>) -> Result<Bytes, ClientError> {
        self.settle(request_for(method, path, body)?)
    }

    fn settle(&self, mut request: Request<Full<Bytes>>) -> Result<Bytes, ClientError> {
        let answer = self.ask(&request)?;
        // An order is refused with the last restore, and is first tried in earnest once it names that.
        let Some(last) = answer.headers().get(RESTORE_HEADER) else { return outcome_of(answer) };
        request.headers_mut().insert(RESTORE_HEADER, last.clone());
        let probe = request_for(Method::GET, &["settings"], Vec::new())?;
        match self.runtime.block_on(self.race(&request, self.patience_for_order(&probe))) {
            Err(ClientError::NoQuorum(why)) => Err(ClientError::NoQuorum(why + OUTCOME_UNKNOWN)),
            Err(ClientError::Distrusted(why)) => {
                Err(ClientError::Distrusted(why + OUTCOME_UNKNOWN))
            }
            answer => outcome_of(answer?),
        }
    }

    fn ask(&self, request: &Request<Full<Bytes>>) -> Result<Response<Bytes>, ClientError> {
        self.runtime.block_on(async { self.race(request, sleep(GIVE_UP_AFTER)).await })
    }

    /// Ends after the usual time, unless the monitors still answer `probe`, and so are at work on the order.
    async fn patience_for_order(&self, probe: &Request<Full<Bytes>>) {
        let limit = Instant::now() + GIVE_UP_ORDER_AFTER;
        sleep(GIVE_UP_AFTER - QUORUM_SHOWS_IN).await;
        while Instant::now() < limit {
            let next = Instant::now() + QUORUM_SHOWS_IN;
            let answer = self.race(probe, sleep_until(next)).await;
            sleep_until(next).await;
            if !answer.is_ok_and(|answer| answer.status() == StatusCode::OK) {
                return;
            }
        }
    }

    async fn race(
        &self,
        request: &Request<Full<Bytes>>,
        patience: impl Future<Output = ()>,
    ) -> Result<Response<Bytes>, ClientError> {
        let (start, mut patience) = (Instant::now(), std::pin::pin!(patience));
        let mut troubles = vec![Trouble::Silent; self.monitors.len()];
        // The refusal of a monitor that cannot sign stands only if no other does better.
        let (mut attempts, mut refusal) = (JoinSet::new(), None);
        let attempt = |index: usize, delay| {
            let exchange = exchange(self.tls.clone(), self.monitors[index], request.clone());
            async move {
                sleep(delay).await;
                (index, exchange.await)
            }
        };
        for index in 0..self.monitors.len() {
            attempts.spawn(attempt(index, STAGGER * index.clamped::<u32>()));
        }
        while !attempts.is_empty() {
            let is_hopeless = !troubles.iter().any(Trouble::may_pass);
            let (index, outcome) = tokio::select! {
                Some(Ok(finished)) = attempts.join_next() => finished,
                () = sleep_until(start + HOPELESS_AFTER), if is_hopeless => break,
                () = &mut patience => break,
            };
            troubles[index] = match outcome {
                Ok(answer) if answer.status() == StatusCode::SERVICE_UNAVAILABLE => Trouble::Alone,
                Ok(answer) if answer.headers().contains_key(ASK_ANOTHER_HEADER) => {
                    let why = self::refusal(answer.status(), answer.body()).to_string();
                    (troubles[index], refusal) = (Trouble::Failed(why), Some(answer));
                    continue;
                }
                Ok(answer) => return Ok(answer),
                Err(error) if is_refused(&error) => Trouble::Absent,
                Err(error) if is_distrust(&error) => Trouble::Distrusted(format!("{error:#}")),
                Err(error) => Trouble::Failed(format!("{error:#}")),
            };
            attempts.spawn(attempt(index, RETRY_AFTER));
        }
        let is_open = troubles.iter().any(Trouble::may_pass);
        if let Some(refusal) = refusal.filter(|_| !is_open) {
            return Ok(refusal);
        }
        let advice = advise(&troubles);
        let distrustful = troubles.iter().filter(|it| matches!(it, Trouble::Distrusted(_))).count();
        let is_distrusted = distrustful * 2 > troubles.len() || distrustful > 0 && !is_open;
        let lines = self.monitors.iter().zip(troubles);
        let lines: String = lines.map(|(at, trouble)| format!("\n  {at}: {trouble}")).collect();
        Err(if is_distrusted {
            ClientError::Distrusted(lines)
        } else {
            ClientError::NoQuorum(lines + advice)
        })
    }
}

fn request_for(
    method: Method,
    path: &[&str],
    body: Vec<u8>,
) -> Result<Request<Full<Bytes>>, ClientError> {
    Request::builder()
        .method(method)
        .uri(uri(path))
        .header(HOST, ANY_MONITOR)
        .header(CONTENT_TYPE, "application/json")
        .header(KEY_HEADER, format!("{}@{}", rand::random::<u64>(), super::unix_ms()))
        .header(RESTORE_HEADER, "?")
        .body(Full::from(body))
        .map_err(|error| ClientError::Refused(Code::Invalid, error.to_string()))
}

fn with_parameters(
    mut request: Request<Full<Bytes>>,
    parameters: &impl Serialize,
) -> Result<Request<Full<Bytes>>, ClientError> {
    let query = serde_urlencoded::to_string(parameters).expect("parameters have only plain fields");
    *request.uri_mut() = format!("{}?{query}", request.uri())
        .parse()
        .map_err(|error| ClientError::Refused(Code::Invalid, format!("{error}")))?;
    Ok(request)
}

fn is_refused(error: &anyhow::Error) -> bool {
    error.downcast_ref().map(std::io::Error::kind) == Some(std::io::ErrorKind::ConnectionRefused)
}

/// Whether either side has rejected the other's certificate.
fn is_distrust(error: &anyhow::Error) -> bool {
    let causes = error.chain().filter_map(|it| it.downcast_ref::<std::io::Error>()?.get_ref());
    causes.filter_map(|it| it.downcast_ref()).any(|cause| {
        matches!(cause, rustls::Error::InvalidCertificate(_) | rustls::Error::AlertReceived(_))
    })
}

/// A majority that is up and still has no quorum is waiting for the rest.
fn advise(troubles: &[Trouble]) -> &'static str {
    if troubles.iter().all(|it| matches!(it, Trouble::Absent)) {
        return "\nNo monitor is running. Start them, or if `up` made the cluster: \
                `ballast up --dir DIR`";
    }
    let up = troubles.iter().filter(|it| matches!(it, Trouble::Alone)).count();
    if up == troubles.len() {
        return "\nTheir logs say what they wait for. If they have all lost their state, see \
                \"Lost quorum\" in the runbook. To give up their cluster and begin a new one: \
                `ballast monitor found`";
    }
    if up * 2 <= troubles.len() {
        return "";
    }
    "\nMonitors that have restarted wait for the others. Start those, or if you cannot: \
     `ballast monitor declare-lost NAME`"
}

async fn exchange(
    tls: TlsConnector,
    monitor: SocketAddr,
    request: Request<Full<Bytes>>,
) -> anyhow::Result<Response<Bytes>> {
    let stream = TcpStream::connect(monitor).await?;
    stream.set_nodelay(true)?;
    let stream = tls.connect(ANY_MONITOR.try_into()?, stream).await?;
    let (mut sender, connection) =
        hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
    let answer = async move {
        let (head, body) = sender.send_request(request).await?.into_parts();
        anyhow::Ok(Response::from_parts(head, body.collect().await?.to_bytes()))
    };
    tokio::join!(answer, connection).0
}

fn outcome_of(answer: Response<Bytes>) -> Result<Bytes, ClientError> {
    if answer.status() == StatusCode::OK {
        return Ok(answer.into_body());
    }
    let format = answer.headers().get(FORMAT_HEADER).and_then(|it| it.to_str().ok()?.parse().ok());
    let refusal = refusal(answer.status(), answer.body());
    if format.map(Format) >= Some(Format::OLDEST) {
        return Err(refusal);
    }
    Err(ClientError::Refused(
        Code::Refused,
        format!(
            "the monitors run a version that is too old for this program, so use their own `ballast`. \
         They answered: {refusal}"
        ),
    ))
}

fn refusal(status: StatusCode, body: &[u8]) -> ClientError {
    let unknown = || {
        let why = "the monitor does not know this request. If it runs an earlier release, first complete the upgrade";
        ClientError::Refused(Code::UnknownRequest, why.into())
    };
    match serde_json::from_slice::<Problem>(body) {
        Ok(Problem { code: Code::UnknownRequest, .. }) => unknown(),
        Ok(problem) if status == StatusCode::CONFLICT => {
            ClientError::Conflict(problem.code, problem.error)
        }
        Ok(problem) => ClientError::Refused(problem.code, problem.error),
        Err(_) if status == StatusCode::NOT_FOUND => unknown(),
        Err(_) => ClientError::Refused(
            Code::of_status(status),
            format!("{status} {}", String::from_utf8_lossy(body)),
        ),
    }
}

/// Each part is escaped, so that no name can reach another path.
fn uri(path: &[&str]) -> String {
    const SPECIAL: AsciiSet = NON_ALPHANUMERIC.remove(b'-');
    path.iter().fold("/v1".to_owned(), |uri, part| {
        format!("{uri}/{}", utf8_percent_encode(part, &SPECIAL))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_by_monitors_that_are_too_old_says_that_they_are() {
        let oldest = u16::from(Format::OLDEST.0);
        for (format, is_too_old) in [(None, true), (Some(oldest - 1), true), (Some(oldest), false)]
        {
            let mut answer = Response::new(Bytes::from(r#"{"error": "must be a 64-bit number"}"#));
            *answer.status_mut() = StatusCode::BAD_REQUEST;
            format.map(|it| answer.headers_mut().insert(FORMAT_HEADER, it.into()));
            let error = outcome_of(answer).unwrap_err().to_string();
            assert!(error.contains("64-bit") && error.contains("too old") == is_too_old, "{error}");
        }
    }
}
