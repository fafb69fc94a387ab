//! The API's paths. Each turns into one request to the monitor.

use std::sync::Arc;

use axum::Router;
use axum::extract::{Path, Query as Parameters};
use axum::response::IntoResponse;
use ballast_monitor::admin::*;
use serde::{Deserialize, Serialize};
use utoipa::openapi::{self, ContentBuilder, Ref, ResponseBuilder};
use utoipa::{OpenApi, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::body::Json;
use super::error::Problem;
use super::members;
use super::server::Api;
use super::session::{Answer, Session, respond};
use crate::config::Ports;
use crate::diagnosis::{Finding, Health, diagnose_with_pools};

const INTRODUCTION: &str = "Served by every monitor, on the port after its own, over TLS with a \
    client certificate. Any monitor answers any request, and never from stale state. Send \
    `Idempotency-Key: NUMBER@MILLISECONDS` with a change: a random 64-bit number, and the time since \
    1970 of the first try. It then takes effect once however often it is retried, or is refused as \
    too old, as it is after a restore of the monitors. Up to 262,144 keys may be a bare number, but \
    no new one once the monitors have been restored. From then on, a change that has a key must also \
    name the last restore in `Ballast-Restore`, as it was before the first try. To learn that, send \
    the change with `Ballast-Restore: ?`, which is refused with the value in the same header. In a change \
    to a volume or a snapshot, the name `NAME#ID` means only the one that has that id.";

#[derive(OpenApi)]
#[openapi(info(title = "Ballast admin API", version = "1"), components(schemas(Problem)))]
struct Description;

fn all() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::with_openapi(Description::openapi())
        .routes(routes!(status))
        .routes(routes!(list_pools))
        .routes(routes!(pool_volumes))
        .routes(routes!(activity))
        .routes(routes!(events))
        .routes(routes!(find_events))
        .routes(routes!(metrics_targets))
        .routes(routes!(list_volumes, create_volumes))
        .routes(routes!(volume, change_volume))
        .routes(routes!(locate))
        .routes(routes!(find_snapshots, create_snapshots))
        .routes(routes!(list_snapshots))
        .routes(routes!(change_snapshot))
        .routes(routes!(order_backup))
        .routes(routes!(backup_sources))
        .routes(routes!(import))
        .routes(routes!(diff))
        .routes(routes!(usage))
        .routes(routes!(latency))
        .routes(routes!(explain_node, change_node))
        .routes(routes!(change_hosts))
        .routes(routes!(ok_to_stop))
        .routes(routes!(raise_format))
        .routes(routes!(declare_monitor_lost))
        .routes(routes!(settings, set))
        .routes(routes!(scrub))
        .routes(routes!(backup))
        .routes(routes!(outdated_backup))
        .routes(routes!(found))
        .routes(routes!(found_anew))
        .merge(members::routes())
}

pub fn router() -> Router<Arc<Api>> {
    all().into()
}

/// Describes the API, as `docs/reference/openapi.json` does.
pub fn openapi() -> openapi::OpenApi {
    let mut description = all().into_openapi();
    description.info.description = Some(INTRODUCTION.into());
    let problem = ContentBuilder::new().schema(Some(Ref::from_schema_name("Problem"))).build();
    let failure =
        ResponseBuilder::new().description("A failure").content("application/json", problem);
    let failure = failure.build();
    let paths = description.paths.paths.values_mut();
    for operation in
        paths.flat_map(|path| [&mut path.get, &mut path.post, &mut path.delete]).flatten()
    {
        operation.responses.responses.insert("default".into(), failure.clone().into());
    }
    description
}

/// The cluster's status, with a diagnosis.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Report {
    /// The facts that the diagnosis rests on.
    #[serde(flatten)]
    pub status: Status,
    /// Left out unless some node has named a pool.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub pools: Vec<Pool>,
    /// What is wrong, the worst first.
    pub findings: Vec<Finding>,
    /// What the worst of them makes of the cluster.
    pub health: Health,
}

impl Report {
    pub(crate) fn of(status: Status, pools: Vec<Pool>) -> Self {
        let findings = diagnose_with_pools(&status, &pools);
        let health = findings.first().map_or(Health::Healthy, |worst| worst.health);
        Self { status, pools, findings, health }
    }
}

/// The state of the whole cluster
#[utoipa::path(get, path = "/v1/status", responses((status = OK, body = Report)))]
async fn status(session: Session) -> Answer {
    let status = session.status().await?;
    let pools = session.pools(&status).await?;
    Ok(axum::Json(Report::of(status, pools)).into_response())
}

/// The pools, in name order. A cluster that has never named one has just `default`
#[utoipa::path(get, path = "/v1/pools", responses((status = OK, body = Vec<Pool>)))]
async fn list_pools(session: Session) -> Answer {
    let session = session.open_to_drivers();
    let status = session.status().await?;
    let mut pools = session.pools(&status).await?;
    pools.extend(pools.is_empty().then(|| Pool::of_whole(&status)));
    Ok(axum::Json(pools).into_response())
}

/// The volumes of one pool, in name order
#[utoipa::path(get, path = "/v1/pools/{pool}/volumes", responses((status = OK, body = Vec<VolumeSummary>)))]
async fn pool_volumes(session: Session, Path(pool): Path<String>) -> Answer {
    session.check_format_10().await?;
    session.query(Query::VolumesIn { pool }).await
}

/// What tenants see: their latency over the last minutes, and the busiest and slowest volumes
#[utoipa::path(get, path = "/v1/activity", responses((status = OK, body = Activity)))]
async fn activity(session: Session) -> Answer {
    session.query(Query::Activity).await
}

/// Recent verdicts, failovers and orders whose numbers are above `after`, oldest first
#[utoipa::path(get, path = "/v1/events/{after}", responses((status = OK, body = Vec<Event>)))]
async fn events(session: Session, Path(after): Path<u64>) -> Answer {
    session.query(Query::Events { after }).await
}

/// Search all the events that are kept, by time, name or giver; oldest first
#[utoipa::path(get, path = "/v1/events", params(EventFilter), responses((status = OK, body = Vec<Event>)))]
async fn find_events(session: Session, Parameters(filter): Parameters<EventFilter>) -> Answer {
    session.query(Query::FindEvents(filter)).await
}

#[derive(Serialize, ToSchema)]
struct MetricsTargets {
    targets: Vec<String>,
}

/// The monitors' and nodes' usual metrics ports, for Prometheus's HTTP service discovery
#[utoipa::path(get, path = "/v1/metrics-targets", responses((status = OK, body = Vec<MetricsTargets>)))]
async fn metrics_targets(session: Session) -> Answer {
    let Status { monitors, nodes, .. } = session.status().await?;
    let addresses = monitors.iter().map(|it| it.address).chain(nodes.iter().map(|it| it.address));
    let targets = addresses.map(|address| Ports(address).metrics().to_string()).collect();
    Ok(axum::Json([MetricsTargets { targets }]).into_response())
}

/// Volumes, in name order
#[utoipa::path(get, path = "/v1/volumes", params(VolumeFilter), responses((status = OK, body = Vec<VolumeSummary>)))]
async fn list_volumes(session: Session, Parameters(filter): Parameters<VolumeFilter>) -> Answer {
    if filter == VolumeFilter::default() {
        return session.query(Query::Volumes).await;
    }
    session.check_format_10().await?;
    session.query(Query::FindVolumes(filter)).await
}

/// Create thin volumes: all of them, or none
#[utoipa::path(post, path = "/v1/volumes", responses((status = OK)))]
async fn create_volumes(session: Session, Json(volumes): Json<Vec<NewVolume>>) -> Answer {
    session.order(Order::CreateVolumes(volumes)).await
}

/// One volume, and where it is open
#[utoipa::path(get, path = "/v1/volumes/{name}", responses((status = OK, body = VolumeDetail)))]
async fn volume(session: Session, Path(name): Path<String>) -> Answer {
    session.query(Query::Volume { name }).await
}

/// Attach, detach, delete, resize, share, limit, grant, flatten or rename a volume
#[utoipa::path(post, path = "/v1/volumes/{name}", responses((status = OK)))]
async fn change_volume(
    session: Session,
    Path(name): Path<String>,
    Json(order): Json<VolumeOrder>,
) -> Answer {
    session.order(Order::Volume { name, order }).await
}

/// The nodes that hold one byte of a volume
#[utoipa::path(get, path = "/v1/volumes/{name}/{offset}", responses((status = OK, body = Location)))]
async fn locate(session: Session, Path((name, offset)): Path<(String, u64)>) -> Answer {
    session.query(Query::Locate { name, offset }).await
}

/// A volume's snapshots, oldest first
#[utoipa::path(get, path = "/v1/snapshots/{volume}", responses((status = OK, body = Vec<SnapshotSummary>)))]
async fn list_snapshots(session: Session, Path(volume): Path<String>) -> Answer {
    session.query(Query::Snapshots { volume }).await
}

/// Snapshots of any volumes, in the order of `VOLUME@NAME`
#[utoipa::path(get, path = "/v1/snapshots", params(SnapshotFilter), responses((status = OK, body = Vec<FoundSnapshot>)))]
async fn find_snapshots(
    session: Session,
    Parameters(filter): Parameters<SnapshotFilter>,
) -> Answer {
    session.check_format_10().await?;
    session.query(Query::FindSnapshots(filter)).await
}

/// Take snapshots of up to 64 volumes at one moment: all of them, or none
#[utoipa::path(post, path = "/v1/snapshots", responses((status = OK)))]
async fn create_snapshots(session: Session, Json(all): Json<Vec<NewSnapshot>>) -> Answer {
    session.order(Order::CreateSnapshots(all)).await
}

/// Take, delete, roll back to or clone a snapshot
#[utoipa::path(post, path = "/v1/snapshots/{volume}/{name}", responses((status = OK)))]
async fn change_snapshot(
    session: Session,
    Path((volume, name)): Path<(String, String)>,
    Json(order): Json<SnapshotOrder>,
) -> Answer {
    session.order(Order::Snapshot { volume, name, order }).await
}

/// Take a backup's snapshots, or say what has become of them
#[utoipa::path(post, path = "/v1/backups", responses((status = OK)))]
async fn order_backup(session: Session, Json(order): Json<BackupOrder>) -> Answer {
    session.order(Order::Backup(order)).await
}

/// The snapshots that backups keep of these volumes, which are named with commas between them
#[utoipa::path(get, path = "/v1/backups/{volumes}", responses((status = OK, body = Vec<BackupSource>)))]
async fn backup_sources(session: Session, Path(volumes): Path<String>) -> Answer {
    session.check_format_10().await?;
    session.query(Query::Backups { volumes: volumes.split(',').map(String::from).collect() }).await
}

/// Take one step of an import, whose token is a random 64-bit number
#[utoipa::path(post, path = "/v1/imports/{volume}/{token}", responses((status = OK)))]
async fn import(
    session: Session,
    Path((volume, token)): Path<(String, u64)>,
    Json(step): Json<ImportStep>,
) -> Answer {
    session.order(Order::Import { volume, token, step }).await
}

/// Where two snapshots may differ, a page at a time; the first page is from byte zero
#[utoipa::path(get, path = "/v1/diff/{volume}/{old}/{new}/{from}", responses((status = OK, body = Diff)))]
async fn diff(
    session: Session,
    Path((volume, old, new, from)): Path<(String, String, String, u64)>,
) -> Answer {
    session.query(Query::Diff { volume, old, new, from }).await
}

/// The space that a volume and each of its snapshots take
#[utoipa::path(get, path = "/v1/usage/{volume}", responses((status = OK, body = VolumeUsage)))]
async fn usage(session: Session, Path(volume): Path<String>) -> Answer {
    session.query(Query::Usage { volume }).await
}

/// A volume's latency over the last day, with the cause of each slow spell. Every gateway is asked
#[utoipa::path(get, path = "/v1/latency/{volume}", responses((status = OK, body = LatencyHistory)))]
async fn latency(session: Session, Path(volume): Path<String>) -> Answer {
    session.query(Query::Latency { volume }).await
}

/// One node's latency beside its peers', who accused it, its history, and when it may return
#[utoipa::path(get, path = "/v1/nodes/{name}", responses((status = OK, body = Explanation)))]
async fn explain_node(session: Session, Path(name): Path<String>) -> Answer {
    session.query(Query::Explain { name }).await
}

/// Drain, reweight, sideline, remove, salvage or give up on a node
#[utoipa::path(post, path = "/v1/nodes/{name}", responses((status = OK)))]
async fn change_node(
    session: Session,
    Path(name): Path<String>,
    Json(order): Json<NodeOrder>,
) -> Answer {
    session.order(Order::Node { name, order }).await
}

/// Drain, sideline or do maintenance on nodes, hosts or racks, named with commas between them
#[utoipa::path(post, path = "/v1/hosts/{names}", responses((status = OK)))]
async fn change_hosts(
    session: Session,
    Path(names): Path<String>,
    Json(order): Json<HostOrder>,
) -> Answer {
    session.order(Order::Hosts { names: names.split(',').map(String::from).collect(), order }).await
}

/// The last step of an upgrade.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct NewFormat {
    /// Every daemon must know it.
    pub format: u8,
    /// Except these, if they are down.
    #[serde(default)]
    pub without: Vec<String>,
}

/// Begin to use a new format, for good
#[utoipa::path(post, path = "/v1/format", responses((status = OK)))]
async fn raise_format(session: Session, Json(new): Json<NewFormat>) -> Answer {
    let format = ballast_map::Format(new.format);
    session.order(Order::RaiseFormat { format, without: new.without }).await
}

/// Whether these nodes, hosts or racks, named with commas between them, can stop together
///
/// `monitor=NAME`, by itself, asks about one monitor.
#[utoipa::path(get, path = "/v1/ok-to-stop/{names}", responses((status = OK, body = StopAdvice)))]
async fn ok_to_stop(session: Session, Path(names): Path<String>) -> Answer {
    session.query(Query::OkToStop { nodes: names.split(',').map(String::from).collect() }).await
}

/// Have restarted monitors stop waiting for this one. It needs no quorum, and is refused with one
///
/// Only for an admin whose certificate has the number 1, which takes the signing key to make.
#[utoipa::path(post, path = "/v1/monitors/{name}/lost", responses((status = OK)))]
async fn declare_monitor_lost(session: Session, Path(name): Path<String>) -> Answer {
    session.as_key_holder()?;
    session.request(Request::DeclareMonitorLost(name)).await
}

/// The cluster's settings
#[utoipa::path(get, path = "/v1/settings", responses((status = OK, body = Settings)))]
async fn settings(session: Session) -> Answer {
    session.query(Query::Settings).await
}

/// Change one setting
#[utoipa::path(post, path = "/v1/settings", responses((status = OK)))]
async fn set(session: Session, Json(setting): Json<Setting>) -> Answer {
    session.order(Order::Set(setting)).await
}

/// The answer to an order to scrub.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct ScrubRound {
    /// The number under which the status reports its progress.
    pub round: u64,
}

/// Start verifying every copy; `scrub` in the status follows the round
#[utoipa::path(post, path = "/v1/scrub", responses((status = OK, body = ScrubRound)))]
async fn scrub(session: Session) -> Answer {
    session.order(Order::Scrub).await
}

/// The monitors' whole state, secrets included
#[utoipa::path(
    get,
    path = "/v1/backup",
    responses((status = OK, body = Vec<u8>, content_type = "application/octet-stream"))
)]
async fn backup(session: Session) -> Answer {
    session.query(Query::Backup { even_if_outdated: false }).await
}

/// The same, even if the nodes have shown it to be outdated
#[utoipa::path(
    get,
    path = "/v1/backup/outdated",
    responses((status = OK, body = Vec<u8>, content_type = "application/octet-stream"))
)]
async fn outdated_backup(session: Session) -> Answer {
    session.query(Query::Backup { even_if_outdated: true }).await
}

/// Make a new cluster if no monitor has any state, and the first has never had one. Send it to that one
#[utoipa::path(post, path = "/v1/founding", responses((status = OK)))]
async fn found(session: Session) -> Answer {
    let (api, _) = session.holder()?;
    if api.founded.is_on_record() {
        // This asks the leader, so like the order it succeeds only once there is one.
        session.as_admin().await?;
        return Ok(respond(Reply::Done));
    }
    session.request(Request::Found).await
}

/// The same, even if the monitors have had a cluster and lost their state
///
/// Only for an admin whose certificate has the number 1, which takes the signing key to make.
#[utoipa::path(post, path = "/v1/founding/anew", responses((status = OK)))]
async fn found_anew(session: Session) -> Answer {
    session.as_key_holder()?;
    session.request(Request::Found).await
}
