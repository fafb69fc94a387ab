//! Who is asking, and whether they may. Every path but the two of `join` begins with a [`Session`].

use std::net::IpAddr;
use std::sync::Arc;

use axum::Json;
use axum::extract::FromRequestParts;
use axum::http::HeaderValue;
use axum::http::header::HOST;
use axum::http::request::Parts;
use axum::http::uri::Authority;
use axum::response::{IntoResponse, Response};
use ballast_monitor::admin::{self, Key, Order, Query, Reply, Request, Status};
use ballast_runtime::trust::{self, Anchor, Demotion, Identity, Role};
use rustls::pki_types::CertificateDer;
use serde_json::json;
use tokio::sync::OnceCell;

use super::error::ApiError;
use super::routes::{Report, ScrubRound};
use super::server::Api;
use super::{KEY_HEADER, RESTORE_HEADER};
use crate::http::Caller;

pub type Answer = Result<Response, ApiError>;

const NEVER_RESTORED: u64 = 0;

/// One request's caller, whose credential has been checked.
pub struct Session {
    api: Arc<Api>,
    role: Role,
    /// Absent on the plain port.
    identity: Option<Identity>,
    certificate: Option<CertificateDer<'static>>,
    /// Set once the leader has said that the credential still holds.
    standing: OnceCell<()>,
    pub(super) key: Key,
    /// The last restore as of the first try. Absent if the caller has given no key, and so cannot retry.
    restore: Option<HeaderValue>,
}

impl FromRequestParts<Arc<Api>> for Session {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, api: &Arc<Api>) -> Result<Self, ApiError> {
        let identity = identify(parts, api)?;
        let role = identity.as_ref().map_or(Role::ReadOnly, |it| it.role);
        let certificate = match parts.extensions.get() {
            Some(Caller::Tls(Some(chain))) => chain.first().cloned(),
            _ => None,
        };
        Ok(Self {
            api: api.clone(),
            role,
            identity,
            certificate,
            standing: OnceCell::new(),
            key: key_of(parts)?,
            restore: restore_of(parts),
        })
    }
}

/// Asked anew for each request, so that a revocation reaches open connections. The plain port is
/// open only on loopback.
fn identify(parts: &Parts, api: &Api) -> Result<Option<Identity>, ApiError> {
    match parts.extensions.get().expect("every connection has a caller") {
        Caller::Tls(chain) => match api.keyring.identify(chain.as_deref()) {
            Ok(identity) => Ok(Some(identity)),
            Err(error) => Err(ApiError::Unidentified(error.to_string())),
        },
        Caller::Plain if names_loopback(parts) => Ok(None),
        Caller::Plain => Err(ApiError::Unidentified("use a loopback address".into())),
    }
}

/// A hostile web page can point its own name at a loopback address, but cannot forge this header.
fn names_loopback(parts: &Parts) -> bool {
    let host = parts.headers.get(HOST).and_then(|host| Authority::try_from(host.as_bytes()).ok());
    host.is_some_and(|host| {
        let address = host.host().trim_matches(['[', ']']).parse::<IpAddr>();
        host.host() == "localhost" || address.is_ok_and(|address| address.is_loopback())
    })
}

fn key_of(parts: &Parts) -> Result<Key, ApiError> {
    let Some(header) = parts.headers.get(KEY_HEADER) else { return Ok(super::new_key()) };
    let key = header.to_str().ok().and_then(|text| {
        let (number, date) = text.split_once('@').unwrap_or((text, "0"));
        Some(Key::dated(date.parse().ok()?, number.parse().ok()?))
    });
    let why = || format!("{KEY_HEADER} must be a 64-bit number, or NUMBER@MILLISECONDS");
    Ok(key.ok_or_else(|| admin::Error::Invalid(why()))?)
}

/// A caller that has a key and names no restore knows of none.
fn restore_of(parts: &Parts) -> Option<HeaderValue> {
    let implied = || parts.headers.contains_key(KEY_HEADER).then(|| NEVER_RESTORED.into());
    parts.headers.get(RESTORE_HEADER).cloned().or_else(implied)
}

impl Session {
    /// For a question that a driver may ask as a reader would, since its answer names no volume.
    pub(super) fn open_to_drivers(self) -> Self {
        Self { role: if self.role == Role::Driver { Role::ReadOnly } else { self.role }, ..self }
    }

    /// Succeeds only for an admin whose credential still holds.
    pub async fn as_admin(&self) -> Result<&Api, ApiError> {
        if self.role != Role::Admin {
            return Err(ApiError::Forbidden(self.role.as_str()));
        }
        self.check_standing().await?;
        Ok(&self.api)
    }

    /// This monitor may have been away during a revocation, so the leader is asked too.
    async fn check_standing(&self) -> Result<(), ApiError> {
        let check = || async {
            for doubt in self.doubts()? {
                if self.pass_on(doubt).await? != Reply::IsRevoked(false) {
                    return Err(ApiError::Unidentified("this credential has been revoked".into()));
                }
            }
            Ok(())
        };
        self.standing.get_or_try_init(check).await.copied()
    }

    /// What the leader must deny for the caller's credential to hold.
    fn doubts(&self) -> Result<Vec<Query>, ApiError> {
        let Some((identity, certificate)) = self.identity.as_ref().zip(self.certificate.as_ref())
        else {
            return Ok(Vec::new());
        };
        let signer = self.signer_of(certificate)?;
        let is_old = self.api.keyring.credential().anchors().any(|other| signer.precedes(&other));
        let retirement =
            is_old.then(|| Query::IsRevoked { serial: signer.serial_for(Demotion::Retired) });
        let Identity { serial, role, name, number, .. } = identity.clone();
        let own = Query::IsEitherRevoked([
            serial,
            admin::generation_serial(role.as_str(), &name, number),
        ]);
        Ok([own].into_iter().chain(retirement).collect())
    }

    /// A connection can outlast the trust in its certificate's signer, and the certificate itself.
    fn signer_of(&self, certificate: &CertificateDer) -> Result<Anchor, ApiError> {
        let signer = self.api.keyring.credential().anchors().find(|it| it.has_signed(certificate));
        signer.ok_or_else(|| {
            ApiError::Unidentified("this credential has ended, or its signing key has".into())
        })
    }

    /// The authority that the caller's own is replacing. Whoever has only the old key finds none.
    pub(super) fn replaced_authority(&self) -> Result<Option<Anchor>, ApiError> {
        let Some(certificate) = &self.certificate else { return Ok(None) };
        let signer = self.signer_of(certificate)?;
        Ok(self.api.keyring.credential().anchors().find(|it| it.precedes(&signer)))
    }

    async fn pass_on(&self, query: Query) -> admin::Answer {
        let is_list = matches!(query, Query::FindVolumes(_) | Query::FindSnapshots(_));
        match self.role {
            Role::Driver if is_list => self.api.jobs.ask(&self.api.ask, query).await,
            Role::Admin | Role::Driver => {
                (self.api.ask)(super::new_key(), Request::Query(query)).await
            }
            // A night's jobs must not keep people waiting.
            Role::Backup => self.api.jobs.ask(&self.api.ask, query).await,
            _ => self.api.readers.ask(&self.api.ask, query).await,
        }
    }

    /// Whether the caller's certificate is of an authority that `present` is replacing. Whoever has
    /// stolen the old key can make any such.
    pub(super) fn predates(&self, present: &trust::Authority) -> bool {
        self.certificate.as_ref().is_none_or(|certificate| !present.has_signed(certificate))
    }

    /// The key to sign with, for an admin who may let others in, which one of the old authority may not.
    pub(super) async fn signer(&self) -> Result<trust::Authority, ApiError> {
        let present = self.as_admin().await?.signer().await?;
        if self.replaced_authority()?.is_some_and(|old| old == *present.anchor()) {
            let why = "its `authority` is from before `switch`. Give each monitor the latest";
            return Err(ApiError::NoAuthority(anyhow::anyhow!(why)));
        }
        if self.predates(&present) {
            let why = "your credential is not signed by this monitor's present key, so it admits nobody. \
                Give each monitor the new `authority`, and renew your credential where that file is";
            return Err(admin::Error::Refused(why.into()).into());
        }
        Ok(present)
    }

    /// The same check, for an order that lets others in and signs nothing.
    pub(super) async fn as_sponsor(&self) -> Result<(), ApiError> {
        // A monitor that trusts one authority has no admins of another.
        if self.api.keyring.credential().authorities().len() == 1 {
            return self.as_admin().await.map(drop);
        }
        self.signer().await.map(drop)
    }

    /// For an order about the signing key, or one that needs no leader, who alone knows every revocation.
    pub(super) fn as_key_holder(&self) -> Result<(), ApiError> {
        match &self.identity {
            Some(Identity { role: Role::Admin, number: trust::KEY_HOLDER, .. }) => {
                self.doubts().map(drop)
            }
            Some(Identity { role: Role::Admin, .. }) => {
                let why = "an admin's credential is not enough for this, which \
                    takes the signing key. Run `ballast` with the cluster's own directory, or \
                    copy a monitor's `authority.pem` into your directory's `credentials/`";
                Err(admin::Error::Refused(why.into()).into())
            }
            _ => Err(ApiError::Forbidden(self.role.as_str())),
        }
    }

    /// Who has shown a credential. The monitors have not been asked whether it is revoked.
    pub(super) fn holder(&self) -> Result<(&Arc<Api>, &Identity), ApiError> {
        Ok((&self.api, self.identity.as_ref().ok_or(ApiError::Forbidden(self.role.as_str()))?))
    }

    async fn ask(&self, key: Key, request: Request) -> Result<Reply, ApiError> {
        let api = match (self.role, &request) {
            (Role::Admin | Role::ReadOnly, Request::Query(query)) if !is_secret(query) => {
                self.check_standing().await?;
                return Ok(self.pass_on(query.clone()).await?);
            }
            (Role::Backup | Role::Driver, request) => {
                super::confined::check(self.holder()?.1, request)?;
                self.check_standing().await?;
                if let Request::Query(query) = request {
                    return Ok(self.pass_on(query.clone()).await?);
                }
                &self.api
            }
            // They are for when there is no leader to ask.
            (Role::Admin, Request::DeclareMonitorLost(_) | Request::Found) => &self.api,
            _ => self.as_admin().await?,
        };
        Ok((api.ask)(key, request).await?)
    }

    /// Under a key of its own: a caller who could name another's key could share in its answer.
    pub async fn query(&self, query: Query) -> Answer {
        self.ask(super::new_key(), Request::Query(query)).await.map(respond)
    }

    /// Asks the leader for the cluster's status.
    pub async fn status(&self) -> Result<Status, ApiError> {
        match self.ask(super::new_key(), Request::Query(Query::Status)).await? {
            Reply::Status(status) => Ok(*status),
            other => unreachable!("the status was answered with {other:?}"),
        }
    }

    /// None unless some node has named one. A leader of release 0.4 could not read the question.
    pub async fn pools(&self, status: &Status) -> Result<Vec<admin::Pool>, ApiError> {
        if status.format < ballast_map::Format::TEN.0 {
            return Ok(Vec::new());
        }
        match self.ask(super::new_key(), Request::Query(Query::Pools)).await? {
            Reply::Pools(pools) => Ok(pools),
            other => unreachable!("the pools were answered with {other:?}"),
        }
    }

    /// The number that names it.
    async fn last_restore(&self) -> Result<u64, ApiError> {
        match self.ask(super::new_key(), Request::Query(Query::LastRestore)).await? {
            Reply::LastRestore(date) => Ok(date.unwrap_or(NEVER_RESTORED)),
            other => unreachable!("the last restore was answered with {other:?}"),
        }
    }

    /// Gives the leader an order, which takes effect once however often the caller sends it.
    pub async fn order(&self, order: Order) -> Answer {
        // A restore forgets keys, and their dates tell that only if the clocks agree.
        if let Some(named) = &self.restore {
            let last = self.last_restore().await?;
            if *named != last.to_string() {
                return Err(ApiError::OtherRestore(last));
            }
        }
        if order.needs_format_10() {
            self.check_format_10().await?;
        }
        self.request(self.sign(order)).await
    }

    /// A leader of release 0.4 could not read what is new.
    pub(super) async fn check_format_10(&self) -> Result<(), ApiError> {
        if !self.api.has_format_10() && self.status().await?.format < ballast_map::Format::TEN.0 {
            return Err(ApiError::UpgradeUnfinished);
        }
        Ok(())
    }

    /// Puts the caller's name to an order.
    fn sign(&self, order: Order) -> Request {
        match &self.identity {
            Some(caller) => Request::OrderBy(caller.name.clone(), order),
            None => Request::Order(order),
        }
    }

    /// Passes a request to the leader, under the caller's idempotency key.
    pub async fn request(&self, request: Request) -> Answer {
        self.ask(self.key, request).await.map(respond)
    }
}

fn is_secret(query: &Query) -> bool {
    matches!(query, Query::Backup { .. })
}

pub(super) fn respond(reply: Reply) -> Response {
    match reply {
        Reply::Done | Reply::Enrolled(_) => Json(json!({})).into_response(),
        Reply::Status(status) => Json(Report::of(*status, Vec::new())).into_response(),
        Reply::Pools(pools) => Json(pools).into_response(),
        Reply::Activity(activity) => Json(activity).into_response(),
        Reply::Certificates(certificates) => Json(certificates).into_response(),
        Reply::Tokens(tokens) => Json(tokens).into_response(),
        Reply::IsRevoked(answer) | Reply::IsRemoved(answer) => Json(answer).into_response(),
        Reply::LastRestore(date) => Json(date).into_response(),
        Reply::Attached { export } => Json(json!({ "export": export })).into_response(),
        Reply::Volumes(volumes) => Json(volumes).into_response(),
        Reply::Volume(volume) => Json(volume).into_response(),
        Reply::Snapshots(snapshots) => Json(snapshots).into_response(),
        Reply::FindSnapshots(snapshots) => Json(snapshots).into_response(),
        Reply::Backups(sources) => Json(sources).into_response(),
        Reply::BackupAges(ages) => Json(ages).into_response(),
        Reply::Diff(diff) => Json(diff).into_response(),
        Reply::OldBlocks(outcome) => Json(outcome).into_response(),
        Reply::Usage(usage) => Json(usage).into_response(),
        Reply::Latency(history) => Json(history).into_response(),
        Reply::Locate(location) => Json(location).into_response(),
        Reply::OkToStop(advice) => Json(advice).into_response(),
        Reply::Explain(explanation) => Json(explanation).into_response(),
        Reply::Settings(settings) => Json(settings).into_response(),
        Reply::Events(events) => Json(events).into_response(),
        Reply::Backup(bytes) => bytes.into_response(),
        Reply::BackupDue { .. } => unreachable!("the monitor answers with the backup itself"),
        Reply::ScrubRound(round) => Json(ScrubRound { round }).into_response(),
    }
}
