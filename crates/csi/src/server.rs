//! gRPC on a Unix socket: which path is which call.

use std::convert::Infallible;
use std::fs;
use std::os::unix::fs::FileTypeExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use hyper::body::Incoming;
use hyper::server::conn::http2;
use hyper::{Request, Response};
use hyper_util::rt::{TokioExecutor, TokioIo};
use prost::Message;
use tokio::net::UnixListener;
use tokio::signal::unix::{SignalKind, signal};
use tonic::Status;
use tonic::body::Body;
use tonic::server::Grpc;
use tonic_prost::ProstCodec;

use crate::messages::{
    Capabilities, Capability, Empty, GetPluginInfoResponse, PluginInfo, RegistrationStatus, Type,
};
use crate::{Controller, NAME, Node, Result};

const CONTROLLER_SERVICE: i32 = 1;
const ONLINE_EXPANSION: i32 = 1;

/// What one process serves, besides its identity.
#[derive(Clone)]
pub enum Service {
    /// For the whole cluster.
    Controller(Arc<Controller>),
    /// For one machine. It also answers kubelet's registration.
    Node(Arc<Node>),
}

/// Returns at SIGTERM. Calls that are under way are cut short, and their callers repeat them.
pub async fn serve(socket: &Path, service: &Service) -> anyhow::Result<()> {
    if fs::symlink_metadata(socket).is_ok_and(|it| it.file_type().is_socket()) {
        fs::remove_file(socket)?;
    }
    let listener = UnixListener::bind(socket)
        .with_context(|| format!("cannot listen on {}", socket.display()))?;
    let mut stop = signal(SignalKind::terminate())?;
    loop {
        let (stream, _) = tokio::select! {
            accepted = listener.accept() => accepted?,
            _ = stop.recv() => return Ok(fs::remove_file(socket)?),
        };
        let service = service.clone();
        let answer = hyper::service::service_fn(move |request| {
            let service = service.clone();
            async move { Ok::<_, Infallible>(route(&service, request).await) }
        });
        let http = http2::Builder::new(TokioExecutor::new());
        tokio::spawn(http.serve_connection(TokioIo::new(stream), answer));
    }
}

async fn route(service: &Service, request: Request<Incoming>) -> Response<Body> {
    let path = request.uri().path().to_owned();
    match (path.trim_start_matches('/').split_once('/').unwrap_or_default(), service) {
        (("csi.v1.Identity", "GetPluginInfo"), _) => {
            let vendor_version = env!("CARGO_PKG_VERSION").into();
            fixed(request, GetPluginInfoResponse { name: NAME.into(), vendor_version }).await
        }
        (("csi.v1.Identity", "GetPluginCapabilities"), _) => {
            let mut all = Capabilities::of(&[CONTROLLER_SERVICE]);
            let volume_expansion = Some(Type { r#type: ONLINE_EXPANSION });
            all.capabilities.push(Capability { rpc: None, volume_expansion });
            fixed(request, all).await
        }
        // A restart would mend nothing that can go wrong once it has started.
        (("csi.v1.Identity", "Probe"), _) => fixed(request, Empty {}).await,
        (("csi.v1.Controller", method), Service::Controller(it)) => match method {
            "ControllerGetCapabilities" => fixed(request, Controller::capabilities()).await,
            "CreateVolume" => call(request, it, Controller::create_volume).await,
            "DeleteVolume" => call(request, it, Controller::delete_volume).await,
            "ControllerPublishVolume" => call(request, it, Controller::publish).await,
            "ControllerUnpublishVolume" => call(request, it, Controller::unpublish).await,
            "ValidateVolumeCapabilities" => call(request, it, Controller::validate).await,
            "ListVolumes" => call(request, it, Controller::list_volumes).await,
            "GetCapacity" => call(request, it, Controller::capacity).await,
            "ControllerExpandVolume" => call(request, it, Controller::expand).await,
            "ControllerModifyVolume" => call(request, it, Controller::modify).await,
            "CreateSnapshot" => call(request, it, Controller::create_snapshot).await,
            "DeleteSnapshot" => call(request, it, Controller::delete_snapshot).await,
            "ListSnapshots" => call(request, it, Controller::list_snapshots).await,
            _ => unimplemented(&path),
        },
        (("csi.v1.Node", method), Service::Node(it)) => match method {
            "NodeGetCapabilities" => fixed(request, Node::capabilities()).await,
            "NodeGetInfo" => fixed(request, it.info()).await,
            "NodeStageVolume" => call(request, it, Node::stage).await,
            "NodeUnstageVolume" => call(request, it, Node::unstage).await,
            "NodePublishVolume" => call(request, it, Node::publish).await,
            "NodeUnpublishVolume" => call(request, it, Node::unpublish).await,
            "NodeGetVolumeStats" => call(request, it, Node::statistics).await,
            "NodeExpandVolume" => call(request, it, Node::expand).await,
            _ => unimplemented(&path),
        },
        (("pluginregistration.Registration", "GetInfo"), Service::Node(_)) => {
            let (r#type, supported_versions) = ("CSIPlugin".into(), vec!["1.0.0".into()]);
            fixed(request, PluginInfo { r#type, name: NAME.into(), supported_versions }).await
        }
        // Kubelet tries again by itself after a failure.
        (("pluginregistration.Registration", "NotifyRegistrationStatus"), Service::Node(it)) => {
            let note = |_: &Node, RegistrationStatus { plugin_registered, error }| {
                tracing::info!(plugin_registered, error, "kubelet has answered");
                Ok(Empty {})
            };
            call(request, it, note).await
        }
        _ => unimplemented(&path),
    }
}

fn unimplemented(path: &str) -> Response<Body> {
    Status::unimplemented(format!("{path} is not served here")).into_http()
}

async fn fixed<A: Message + Clone + 'static>(
    request: Request<Incoming>,
    answer: A,
) -> Response<Body> {
    let answer = |_: tonic::Request<Empty>| std::future::ready(Ok(answer.clone().into()));
    Grpc::new(ProstCodec::<A, Empty>::default()).unary(tower::service_fn(answer), request).await
}

/// The handler has a thread of its own, and so runs to its end even if the caller leaves.
async fn call<S, Q, A>(
    request: Request<Incoming>,
    service: &Arc<S>,
    handler: fn(&S, Q) -> Result<A>,
) -> Response<Body>
where
    S: Send + Sync + 'static,
    Q: Message + Default + 'static,
    A: Message + 'static,
{
    let path = request.uri().path().to_owned();
    let answer = |request: tonic::Request<Q>| {
        let (service, path) = (service.clone(), path.clone());
        let work = tokio::task::spawn_blocking(move || {
            handler(&service, request.into_inner()).inspect_err(
                |it| tracing::warn!(call = path, code = ?it.code(), "{}", it.message()),
            )
        });
        async { work.await.map_err(|it| Status::internal(it.to_string()))?.map(Into::into) }
    };
    Grpc::new(ProstCodec::<A, Q>::default()).unary(tower::service_fn(answer), request).await
}
