//! The paths that admit members and sign their keys. A private key never leaves its holder.

use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::digest::{SHA256, digest};
use axum::extract::{DefaultBodyLimit, Path, Query as Parameters, State};
use axum::response::IntoResponse;
use ballast_map::{FailureDomain, MonitorId};
use ballast_monitor::admin::{
    self, Certificate, Enrolled, Enrolment, Join, MonitorInfo, Order, Query, Renewal, Reply,
    Request, TokenSummary,
};
use ballast_runtime::trust::{
    Anchor, Authority, Demotion, Identity, KEY_HOLDER, Role, random_serial,
};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::body::Json;
use super::error::ApiError;
use super::server::Api;
use super::session::{Answer, Session, respond};
use super::signer::serial_for;
use crate::SwitchSecret;
use crate::config::CREDENTIAL_LIFETIME;

/// Room for a name and any public key.
const MAX_JOIN_BYTES: usize = 16 << 10;

pub fn routes() -> OpenApiRouter<Arc<Api>> {
    let for_strangers = OpenApiRouter::new()
        .routes(routes!(join))
        .routes(routes!(try_join))
        .routes(routes!(is_removed_for_join))
        .routes(routes!(is_shut_out));
    OpenApiRouter::new()
        .merge(for_strangers.layer(DefaultBodyLimit::max(MAX_JOIN_BYTES)))
        .routes(routes!(list_tokens, add_token, withdraw_tokens))
        .routes(routes!(is_removed))
        .routes(routes!(renew, note_use))
        .routes(routes!(renew_all))
        .routes(routes!(retire_authority))
        .routes(routes!(list_credentials, issue))
        .routes(routes!(revoke))
        .routes(routes!(revoke_holder))
        .routes(routes!(revoke_in_role))
        .routes(routes!(reinstate))
        .routes(routes!(reinstate_in_role))
        .routes(routes!(declare_gateway_lost))
        .routes(routes!(add_monitor))
        .routes(routes!(remove_monitor_leaving_one))
        .routes(routes!(remove_monitor))
}

fn hash(text: &str) -> [u8; 32] {
    digest(&SHA256, text.as_bytes()).as_ref().try_into().expect("SHA-256 has 32 bytes")
}

/// A request for a token with which members can join.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct NewToken {
    /// Drawn at random by the caller: 32 characters or more.
    pub secret: String,
    /// What its holders may join as.
    pub role: admin::Role,
    /// How long it is valid for.
    pub seconds: u64,
    /// How many members may join with it.
    pub uses: u32,
}

/// Let nodes or gateways that know a secret join, for a time
#[utoipa::path(post, path = "/v1/tokens", responses((status = OK)))]
async fn add_token(session: Session, Json(token): Json<NewToken>) -> Answer {
    let NewToken { secret, role, seconds, uses } = token;
    if secret.len() < 32 || role == admin::Role::Monitor {
        let why = "a token is for nodes or gateways, and its secret has at least 32 characters";
        return Err(admin::Error::Invalid(why.into()).into());
    }
    session.as_sponsor().await?;
    let lifetime = Duration::from_secs(seconds);
    session.order(Order::AddToken { hash: hash(&secret), role, lifetime, uses }).await
}

/// The tokens that have not expired
#[utoipa::path(get, path = "/v1/tokens", responses((status = OK, body = Vec<TokenSummary>)))]
async fn list_tokens(session: Session) -> Answer {
    session.query(Query::Tokens).await
}

/// End every token. Members that have joined keep their credentials
#[utoipa::path(delete, path = "/v1/tokens", responses((status = OK)))]
async fn withdraw_tokens(session: Session) -> Answer {
    session.order(Order::WithdrawTokens).await
}

/// A request to have a public key signed.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Application {
    /// `monitor`, `node`, `gateway`, `admin`, `read-only` or `backup`.
    pub role: String,
    /// The name that the certificate is to give its holder.
    pub name: String,
    /// As PEM.
    pub public_key: String,
    /// Whether a node that joins has been given no rack.
    #[serde(default)]
    pub lacks_rack: bool,
}

/// The answer to an application.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Certified {
    /// The holder's and the authority's, as PEM. After the private key, they make a credential.
    pub certificates: String,
}

/// Join under a new name, with a token's secret instead of a credential
#[utoipa::path(post, path = "/v1/join/{secret}", responses((status = OK, body = Certified)))]
async fn join(
    State(api): State<Arc<Api>>,
    Path(secret): Path<String>,
    Json(application): Json<Application>,
) -> Answer {
    in_turn(api, move |api| async move {
        let authority = signer_for_join(&api, hash(&secret), &application).await?;
        let sponsor = Sponsor::Token(hash(&secret));
        certify(&api, &authority, sponsor, application, random_serial()).await
    })
    .await
}

/// Be refused as a join would be, once `after` others have used the token. It changes nothing
#[utoipa::path(post, path = "/v1/join/{secret}/trial/{after}", responses((status = OK)))]
async fn try_join(
    State(api): State<Arc<Api>>,
    Path((secret, after)): Path<(String, u32)>,
    Json(application): Json<Application>,
) -> Answer {
    in_turn(api, move |api| async move {
        let token = hash(&secret);
        let authority = signer_for_join(&api, token, &application).await?;
        let query = match order_for(&authority, Sponsor::Token(token), &application, 0)? {
            (_, Order::Enrol(enrolment)) => Query::WouldJoin { enrolment, after },
            _ => Query::IsShutOut { name: application.name, token },
        };
        (api.ask)(super::new_key(), Request::Query(query)).await?;
        Ok(respond(Reply::Done))
    })
    .await
}

async fn signer_for_join(
    api: &Api,
    token: [u8; 32],
    application: &Application,
) -> Result<Authority, ApiError> {
    if application.lacks_rack {
        check_no_rack_is_needed(api, token, &application.name).await?;
    }
    if Role::parse(&application.role).is_some_and(|role| member_role(role).is_none()) {
        return Err(admin::Error::BadToken.into());
    }
    api.signer().await
}

/// A token says what the failure domain was when it was made, which may since have changed.
async fn check_no_rack_is_needed(api: &Api, token: [u8; 32], name: &str) -> Result<(), ApiError> {
    let ask = |query| (api.ask)(super::new_key(), Request::Query(query));
    let settings = ask(Query::Settings).await?;
    if matches!(settings, Reply::Settings(it) if it.failure_domain != FailureDomain::Rack) {
        return Ok(());
    }
    // A stranger is told only that its token is bad.
    ask(Query::IsShutOut { name: name.into(), token }).await?;
    Err(admin::Error::Refused("this cluster keeps copies apart by rack: pass --rack".into()).into())
}

/// Whether a node has been removed for good, so that its disk may be used again
#[utoipa::path(get, path = "/v1/removed/{node}", responses((status = OK, body = bool)))]
async fn is_removed(session: Session, Path(node): Path<u32>) -> Answer {
    session.query(Query::IsRemoved { node, token: None }).await
}

/// Whether a node has been removed, with the secret of a node's token instead of a credential
#[utoipa::path(post, path = "/v1/join/{secret}/removed/{node}", responses((status = OK, body = bool)))]
async fn is_removed_for_join(
    State(api): State<Arc<Api>>,
    Path((secret, node)): Path<(String, u32)>,
) -> Answer {
    let query = Query::IsRemoved { node, token: Some(hash(&secret)) };
    ask_in_turn(api, Request::Query(query)).await.map(respond)
}

/// Whether all of a member's credentials have been revoked, with a token's secret instead of a credential
#[utoipa::path(post, path = "/v1/join/{secret}/revoked/{name}", responses((status = OK, body = bool)))]
async fn is_shut_out(
    State(api): State<Arc<Api>>,
    Path((secret, name)): Path<(String, String)>,
) -> Answer {
    let query = Query::IsShutOut { name, token: hash(&secret) };
    ask_in_turn(api, Request::Query(query)).await.map(respond)
}

/// Sign a key. A member that is known by this name keeps its number, so this also renews
#[utoipa::path(post, path = "/v1/credentials", responses((status = OK, body = Certified)))]
async fn issue(session: Session, Json(application): Json<Application>) -> Answer {
    check_role(&session, &application.role).await?;
    let (authority, (api, caller)) = (session.signer().await?, session.holder()?);
    let serial = serial_for(&authority, &(caller.serial, session.key, &application));
    certify(api, &authority, Sponsor::Admin(caller), application, serial).await
}

/// A monitor of release 0.4 knows neither of these, and could make something else of an order about one.
async fn check_role(session: &Session, role: &str) -> Result<(), ApiError> {
    match Role::parse(role) {
        Some(Role::Backup | Role::Driver) => session.check_format_10().await,
        _ => Ok(()),
    }
}

/// On whose word a key is signed.
#[derive(Clone, Copy)]
enum Sponsor<'a> {
    /// The hash of its secret.
    Token([u8; 32]),
    Admin(&'a Identity),
}

/// Checks an application. Returns its role, and the order that puts its certificate on record.
fn order_for(
    authority: &Authority,
    sponsor: Sponsor<'_>,
    application: &Application,
    serial: u64,
) -> Result<(Role, Order), ApiError> {
    let (token, admin) = match sponsor {
        Sponsor::Token(hash) => (Some(hash), None),
        Sponsor::Admin(admin) => (None, Some(admin)),
    };
    let Application { role, name, public_key, .. } = application;
    let role = Role::parse(role).ok_or(admin::Error::NotFound(format!("role: {role}")))?;
    admin::check_name(name)?;
    Authority::vet(public_key, name)?;

    // Whoever has the old key may have made the token.
    if token.is_some() && authority.is_one_of_two() {
        let why =
            "no token admits anybody while the signing key is being replaced; join afterwards";
        return Err(ApiError::Unidentified(why.into()));
    }

    let order = match member_role(role) {
        Some(role) => {
            let signers = authority.certificates_pem();
            let fingerprint = hash(&format!("{:?}", (name, public_key, signers)));
            let join = token.map(|token| Join { token, fingerprint });
            Order::Enrol(Enrolment { join, role, name: name.clone(), serial })
        }
        None => {
            let is_own = admin.is_some_and(|it| (it.role, &it.name) == (role, name));
            // Whoever has the signing key shows the first admin's name, and need not be that admin.
            let issuer = admin.filter(|it| is_own || it.number != KEY_HOLDER);
            let (role, name) = (role.to_string(), name.clone());
            let certificate = Certificate {
                serial,
                role,
                name,
                revoked: false,
                signed_ms: None,
                used_with: None,
            };
            match issuer {
                Some(old) => Order::Reissue { certificate, old_serial: old.serial, is_own },
                None => Order::Certify(certificate),
            }
        }
    };
    Ok((role, order))
}

/// The certificate is on record before it is signed, so whatever is out there can be revoked by name.
async fn certify(
    api: &Api,
    authority: &Authority,
    sponsor: Sponsor<'_>,
    application: Application,
    serial: u64,
) -> Answer {
    let (role, order) = order_for(authority, sponsor, &application, serial)?;
    let Application { name, public_key, .. } = application;
    let request = match sponsor {
        Sponsor::Admin(admin) => Request::OrderBy(admin.name.clone(), order),
        Sponsor::Token(_) => Request::Order(order),
    };
    // Under a key that nobody else knows, or a stranger could collect the answer to another's order.
    let (number, serial) = match (api.ask)(super::new_key(), request).await? {
        Reply::Enrolled(Enrolled { number, serial }) => (number.into(), serial),
        _ => (api.generation_of(role.as_str(), &name).await?, serial),
    };
    let holder = Identity { cluster: authority.cluster(), role, number, name, serial };
    let certificates = authority.certify(&public_key, &holder, CREDENTIAL_LIFETIME)?;
    Ok(axum::Json(Certified { certificates }).into_response())
}

/// A daemon's request for its next certificate.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct RenewalRequest {
    /// As PEM.
    pub public_key: String,
    /// Needed to move to a new signing key: in hex, the HMAC-SHA256 of the holder's name, a space and
    /// `public_key`, keyed with the line in `switch.secret`.
    #[serde(default)]
    pub proof: String,
}

/// Sign a new key for the monitor, node or gateway that asks
#[utoipa::path(post, path = "/v1/renewal", responses((status = OK, body = Certified)))]
async fn renew(session: Session, Json(request): Json<RenewalRequest>) -> Answer {
    let (api, old) = session.holder()?;
    let role = member_role(old.role).ok_or(ApiError::Forbidden(old.role.as_str()))?;
    Authority::vet(&request.public_key, &old.name)?;
    in_turn(api.clone(), move |_| sign_renewal(session, role, request)).await
}

async fn sign_renewal(session: Session, role: admin::Role, request: RenewalRequest) -> Answer {
    let (api, old) = session.holder()?;
    let authority = api.signer().await?;
    let same_request = (role, &old.name, old.serial, session.key, &request.public_key);
    let new = Identity { serial: serial_for(&authority, &same_request), ..old.clone() };
    let (name, number) = (old.name.clone(), old.number);
    let moves_to = session.predates(&authority).then(|| hash(authority.own_pem()));
    let RenewalRequest { public_key, proof } = request;
    if moves_to.is_some() && !SwitchSecret::of(&authority).accepts(&proof, &name, &public_key) {
        let why = "the signing key is being replaced, and a daemon moves to the new one only if it \
            can read the present `switch.secret` beside its credential; copy that to its machine";
        return Err(admin::Error::Refused(why.into()).into());
    }
    let renewal =
        Renewal { role, name, number, old_serial: old.serial, serial: new.serial, moves_to };
    (api.ask)(super::new_key(), Request::Order(Order::Renew(renewal))).await?;
    let certificates = authority.certify(&public_key, &new, CREDENTIAL_LIFETIME)?;
    Ok(axum::Json(Certified { certificates }).into_response())
}

/// A daemon's word on the credential that it shows.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct CredentialInUse {
    /// A digest of the authorities that it trusts.
    #[serde(default)]
    pub authorities: u64,
}

/// Put on record that the monitor, node or gateway that asks now uses the certificate that it shows
#[utoipa::path(put, path = "/v1/renewal", responses((status = OK)))]
async fn note_use(session: Session, Json(report): Json<CredentialInUse>) -> Answer {
    let (api, holder) = session.holder()?;
    let role = member_role(holder.role).ok_or(ApiError::Forbidden(holder.role.as_str()))?;
    let Identity { name, number, serial, .. } = holder.clone();
    if serial != admin::first_serial(&name) {
        // A restore forgets the certificates that followed its backup, and to revoke the name would miss them.
        let renewal = Renewal { role, name, number, old_serial: serial, serial, moves_to: None };
        ask_in_turn(api.clone(), Request::Order(Order::Renew(renewal))).await?;
    }
    let order = Order::NoteUse { serial, authorities: report.authorities };
    ask_in_turn(api.clone(), Request::Order(order)).await.map(respond)
}

/// Daemons and strangers take turns, so that a whole fleet's requests leave room for admins.
async fn in_turn<F>(api: Arc<Api>, work: impl FnOnce(Arc<Api>) -> F) -> F::Output
where
    F: Future<Output: Send> + Send + 'static,
{
    let turn = api.joins.clone().acquire_owned().await.expect("the semaphore is never closed");
    let work = work(api);
    // In a task of its own, so that a caller who hangs up does not get another turn any sooner.
    tokio::spawn(async move { (work.await, turn).0 }).await.expect("a panic ends the process")
}

async fn ask_in_turn(api: Arc<Api>, request: Request) -> Result<Reply, ApiError> {
    Ok(in_turn(api, |api| (api.ask)(super::new_key(), request)).await?)
}

/// Have every daemon renew its credential now, or as soon as it next runs
#[utoipa::path(post, path = "/v1/renewal/all", responses((status = OK)))]
async fn renew_all(session: Session) -> Answer {
    session.order(Order::RenewAll).await
}

/// Have no daemon trust the old key again
///
/// Only for an admin whose certificate has the number 1, which takes the new signing key to make.
#[utoipa::path(post, path = "/v1/authority/finish", responses((status = OK)))]
async fn retire_authority(session: Session) -> Answer {
    session.as_key_holder()?;
    match session.replaced_authority()? {
        Some(old) => {
            session.order(Order::Revoke { serial: old.serial_for(Demotion::Retired) }).await
        }
        None => Ok(respond(Reply::Done)),
    }
}

fn member_role(role: Role) -> Option<admin::Role> {
    match role {
        Role::Monitor => Some(admin::Role::Monitor),
        Role::Node => Some(admin::Role::Node),
        Role::Gateway => Some(admin::Role::Gateway),
        Role::Admin | Role::ReadOnly | Role::Backup | Role::Driver => None,
    }
}

/// The cluster's certificates, oldest first
#[utoipa::path(get, path = "/v1/credentials", responses((status = OK, body = Vec<Certificate>)))]
async fn list_credentials(session: Session) -> Answer {
    session.query(Query::Certificates).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Spared {
    /// The serial number of a renewal that is to stay good. The caller's own always does.
    keep: Option<u64>,
}

/// Have every daemon refuse a certificate and its holder's renewals from it, and close the links that were made with it
#[utoipa::path(delete, path = "/v1/credentials/{serial}", params(Spared), responses((status = OK)))]
async fn revoke(
    session: Session,
    Path(serial): Path<u64>,
    Parameters(spared): Parameters<Spared>,
) -> Answer {
    if serial >= Anchor::FIRST_SERIAL {
        return Err(admin::Error::NotFound(format!("certificate: {serial}")).into());
    }
    let (_, caller) = session.holder()?;
    let kept = [caller.serial, spared.keep.unwrap_or(caller.serial)];
    session.order(Order::RevokeExcept { serial, kept }).await
}

/// Revoke every certificate that has been signed for a name, and those that an admin of that name has issued to other people
#[utoipa::path(delete, path = "/v1/holders/{name}", responses((status = OK)))]
async fn revoke_holder(session: Session, Path(name): Path<String>) -> Answer {
    let (_, caller) = session.holder()?;
    session.order(Order::RevokeAs { name, role: None, kept: caller.serial }).await
}

/// Revoke a holder whose name is also used in another role
#[utoipa::path(delete, path = "/v1/roles/{role}/holders/{name}", responses((status = OK)))]
async fn revoke_in_role(session: Session, Path((role, name)): Path<(String, String)>) -> Answer {
    check_role(&session, &role).await?;
    let (_, caller) = session.holder()?;
    session.order(Order::RevokeAs { name, role: Some(role), kept: caller.serial }).await
}

/// Take back a node or gateway that has been revoked, by making the certificate that it uses good again
#[utoipa::path(post, path = "/v1/holders/{name}/reinstate", responses((status = OK)))]
async fn reinstate(session: Session, Path(name): Path<String>) -> Answer {
    session.as_sponsor().await?;
    session.order(Order::Reinstate { name }).await
}

/// Take back one of a node and a gateway that have the same name
#[utoipa::path(post, path = "/v1/roles/{role}/holders/{name}/reinstate", responses((status = OK)))]
async fn reinstate_in_role(session: Session, Path((role, name)): Path<(String, String)>) -> Answer {
    session.as_sponsor().await?;
    let unknown = admin::Error::NotFound(format!("role of a member: {role}"));
    let role = Role::parse(&role).and_then(member_role).ok_or(unknown)?;
    session.order(Order::ReinstateAs { name, role }).await
}

/// Have reads stop waiting for a gateway that has not been heard since a power cut
#[utoipa::path(post, path = "/v1/gateways/{name}/lost", responses((status = OK)))]
async fn declare_gateway_lost(session: Session, Path(name): Path<String>) -> Answer {
    session.order(Order::DeclareGatewayLost { name }).await
}

/// A request to add a monitor whose certificate has been signed.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct NewMonitor {
    /// The number in its certificate.
    pub id: u64,
    /// Its name and address.
    #[serde(flatten)]
    pub monitor: MonitorInfo,
}

/// Add a monitor, which votes once it has caught up
#[utoipa::path(post, path = "/v1/monitors", responses((status = OK)))]
async fn add_monitor(session: Session, Json(new): Json<NewMonitor>) -> Answer {
    session.order(Order::AddMonitor { id: MonitorId(new.id), monitor: new.monitor }).await
}

/// Remove a monitor, unless only one would be left
#[utoipa::path(delete, path = "/v1/monitors/{name}", responses((status = OK)))]
async fn remove_monitor(session: Session, Path(name): Path<String>) -> Answer {
    session.order(Order::RemoveMonitor { name, leave_one: false }).await
}

/// Remove a monitor, even if only one is then left
#[utoipa::path(delete, path = "/v1/monitors/{name}/leave-one", responses((status = OK)))]
async fn remove_monitor_leaving_one(session: Session, Path(name): Path<String>) -> Answer {
    session.order(Order::RemoveMonitor { name, leave_one: true }).await
}
