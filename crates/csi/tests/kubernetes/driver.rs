//! A client of the driver.

use std::fmt::Debug;

use ballast_csi::messages::*;
use ballast_verify::cluster::Cluster;
use hyper::client::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo};
use prost::Message;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpStream, UnixStream};
use tonic::{Code, Status};
use tonic_prost::ProstCodec;

use crate::{Background, command, eventually, sh};

pub const DRIVER: &str = concat!(env!("CARGO_BIN_EXE_ballast"), "-csi");

#[track_caller]
pub fn fails<T: Debug>(outcome: Result<T, Status>, code: Code, words: &str) {
    let error = outcome.unwrap_err();
    assert!(error.code() == code && error.message().contains(words), "{error}");
}

/// `kind` is `block`, or a file system.
pub fn capability(kind: &str, mode: i32) -> Option<VolumeCapability> {
    let mount =
        (kind != "block").then(|| MountVolume { fs_type: kind.into(), mount_flags: vec![] });
    let block = mount.is_none().then_some(Empty {});
    Some(VolumeCapability { block, mount, access_mode: Some(AccessMode { mode }) })
}

pub fn size(bytes: u64) -> Option<CapacityRange> {
    Some(CapacityRange { required_bytes: bytes.try_into().unwrap(), limit_bytes: 0 })
}

pub fn texts(pairs: &[(&str, &str)]) -> Texts {
    pairs.iter().map(|(key, value)| (key.to_string(), value.to_string())).collect()
}

pub fn claim(name: &str, bytes: u64) -> CreateVolumeRequest {
    let volume_capabilities = Vec::from_iter(capability("block", 1));
    CreateVolumeRequest {
        name: name.into(),
        capacity_range: size(bytes),
        volume_capabilities,
        ..Default::default()
    }
}

/// `source` is a snapshot if it has an `@`.
pub fn claim_from(source: &str, name: &str, bytes: u64) -> CreateVolumeRequest {
    let id = Some(Id { id: source.into() });
    let (snapshot, volume) = if source.contains('@') { (id, None) } else { (None, id) };
    CreateVolumeRequest {
        volume_content_source: Some(VolumeContentSource { snapshot, volume }),
        ..claim(name, bytes)
    }
}

/// One call on a connection of its own. `place` is a socket's path, or an address.
pub fn call<Q, A>(place: &str, path: &str, request: Q) -> Result<A, Status>
where
    Q: Message + 'static,
    A: Message + Default + 'static,
{
    trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}
    impl<T: AsyncRead + AsyncWrite + Unpin + Send> Stream for T {}
    let absent = |error: std::io::Error| Status::unavailable(error.to_string());
    let exchange = async {
        let stream: Box<dyn Stream> = match place.starts_with('/') {
            true => Box::new(UnixStream::connect(place).await.map_err(absent)?),
            false => Box::new(TcpStream::connect(place).await.map_err(absent)?),
        };
        let greeted = http2::handshake(TokioExecutor::new(), TokioIo::new(stream)).await;
        let (mut sender, connection) = greeted.map_err(|it| Status::unknown(it.to_string()))?;
        tokio::spawn(connection);
        let send = tower::service_fn(move |request| sender.send_request(request));
        let mut client =
            tonic::client::Grpc::with_origin(send, "http://localhost".parse().unwrap());
        let path = format!("/csi.v1.{path}").parse().unwrap();
        Ok(client
            .unary(tonic::Request::new(request), path, ProstCodec::default())
            .await?
            .into_inner())
    };
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(exchange)
}

pub fn await_driver(place: &str) {
    eventually("the driver", || call::<_, Empty>(place, "Identity/Probe", Empty {}).ok());
}

/// The controller's process. Its volumes' names begin with `k-`.
pub struct Controller {
    pub socket: String,
    process: Option<Background>,
}

impl Controller {
    pub fn start(cluster: &Cluster) -> Self {
        let [socket, credential] =
            ["csi.sock", "driver.pem"].map(|it| cluster.scratch(it).display().to_string());
        cluster.run(&format!("credential issue driver k- -o {credential}")).unwrap();
        sh(cluster, &format!("mkdir secret; cp {}/client.toml secret", cluster.dir().display()));
        let mut controller = Self { socket, process: None };
        controller.restart(cluster);
        controller
    }

    pub fn restart(&mut self, cluster: &Cluster) {
        self.process = None;
        let line = format!(
            "CSI_ENDPOINT=unix://{} BALLAST_CLUSTER=secret BALLAST_CREDENTIAL=driver.pem \
             exec setpriv --pdeathsig KILL {DRIVER} controller",
            self.socket
        );
        self.process = Some(Background::start(&mut command(cluster, &line)));
        await_driver(&self.socket);
    }

    pub fn call<A: Message + Default + 'static>(
        &self,
        method: &str,
        request: impl Message + 'static,
    ) -> Result<A, Status> {
        call(&self.socket, &format!("Controller/{method}"), request)
    }

    pub fn create(&self, request: CreateVolumeRequest) -> Result<Volume, Status> {
        self.call("CreateVolume", request).map(|it: CreateVolumeResponse| it.volume.unwrap())
    }

    /// A volume, or a snapshot.
    pub fn delete(&self, id: &str) -> Result<Empty, Status> {
        self.call(
            if id.contains('@') { "DeleteSnapshot" } else { "DeleteVolume" },
            Id { id: id.into() },
        )
    }

    pub fn publish(&self, id: &str, node: &str) -> Result<Texts, Status> {
        let (volume_id, node_id, volume_capability) = (id.into(), node.into(), capability("", 7));
        let request = ControllerPublishVolumeRequest {
            volume_id,
            node_id,
            volume_capability,
            readonly: false,
        };
        self.call("ControllerPublishVolume", request)
            .map(|it: ControllerPublishVolumeResponse| it.publish_context)
    }

    pub fn unpublish(&self, id: &str, node: &str) -> Result<Empty, Status> {
        self.call(
            "ControllerUnpublishVolume",
            ControllerUnpublishVolumeRequest { volume_id: id.into(), node_id: node.into() },
        )
    }

    pub fn snapshot(&self, id: &str, name: &str) -> Result<Snapshot, Status> {
        let request = CreateSnapshotRequest {
            source_volume_id: id.into(),
            name: name.into(),
            ..Default::default()
        };
        self.call("CreateSnapshot", request).map(|it: SnapshotEntry| it.snapshot.unwrap())
    }

    pub fn expand(&self, id: &str, bytes: u64) -> Result<u64, Status> {
        let request = ControllerExpandVolumeRequest {
            volume_id: id.into(),
            capacity_range: size(bytes),
            volume_capability: None,
        };
        let answer: ControllerExpandVolumeResponse =
            self.call("ControllerExpandVolume", request)?;
        Ok(answer.capacity_bytes.try_into().unwrap())
    }
}
