//! This machine as an NVMe host: an attachment as a local block device.
//!
//! The kernel holds the connections, and `/sys` is the only record of them, so they outlive whoever made them.

use std::fs::{self, OpenOptions};
use std::io::{self, ErrorKind, Write};
use std::net::SocketAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use aws_lc_rs::digest::{SHA256, digest};
use ballast_nvme::subsystem_nqn;

/// Where a machine's own gateway serves NVMe, if it is set up as the manual says.
pub const USUAL_GATEWAY: &str = "127.0.0.1:4420";

const FABRICS: &str = "/dev/nvme-fabrics";
const MAX_NQN: usize = 223;
/// For a disk to appear, or a connection to come back.
const PATIENCE: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(20);

/// The name under which a machine holds attachments. It is not that of `nvme-cli`, whose connections are left alone.
pub fn host_nqn(kind: &str, name: &str) -> anyhow::Result<String> {
    let nqn = format!("nqn.2027-01.local.ballast.{kind}:{name}");
    let is_plain = name.bytes().all(|it| it.is_ascii_alphanumeric() || b"._-".contains(&it));
    ensure!(
        is_plain && !name.is_empty() && nqn.len() <= MAX_NQN,
        "{name:?} cannot name a machine: use up to {} letters, digits, '_', '.' and '-'",
        MAX_NQN + name.len() - nqn.len()
    );
    Ok(nqn)
}

/// This machine under one name, and the gateway through which it connects.
#[derive(Clone)]
pub struct Host {
    /// From [`host_nqn`].
    pub nqn: String,
    /// It must want no secret, as on loopback.
    pub gateway: SocketAddr,
}

/// The kernel's controller for one attachment.
pub struct Connection {
    folder: PathBuf,
    /// `VOLUME~TOKEN`.
    pub export: String,
}

/// Loads the kernel's driver, unless it is there.
pub fn load_driver() -> anyhow::Result<()> {
    if !Path::new("/sys/module/nvme_tcp").exists() {
        let status = Command::new("modprobe").arg("nvme-tcp").status();
        ensure!(
            status.is_ok_and(|it| it.success()),
            "`modprobe nvme-tcp` failed. It needs root, and that module"
        );
    }
    Ok(())
}

impl Host {
    /// Returns the attachment's block device. It is safe to repeat.
    pub fn connect(&self, export: &str) -> anyhow::Result<PathBuf> {
        let is_plain = export.bytes().all(|it| it.is_ascii_alphanumeric() || b"._-~".contains(&it));
        let (volume, _) = export
            .split_once('~')
            .filter(|_| is_plain)
            .context("that is not an attachment's name")?;
        if self.connections(volume)?.iter().all(|it| it.export != export) {
            self.ask_kernel(export)?;
        }
        let deadline = Instant::now() + PATIENCE;
        loop {
            let (own, earlier): (Vec<_>, Vec<_>) =
                self.connections(volume)?.into_iter().partition(|it| it.export == export);
            let own = own.first().with_context(|| format!("the attachment {export} has ended"))?;
            if let Some(device) = own.device()?.filter(|it| it.exists() && own.is_live()) {
                // A holder has one attachment at a time, so these have ended. Old kernels retry them for ever.
                earlier.iter().filter(|it| !it.is_live()).try_for_each(Connection::cut)?;
                return Ok(device);
            }
            ensure!(
                Instant::now() < deadline,
                "{export} has no disk yet. The gateway's log may say why"
            );
            thread::sleep(POLL);
        }
    }

    fn ask_kernel(&self, export: &str) -> anyhow::Result<()> {
        let Self { nqn, gateway } = self;
        // Linux wants each of a host's names to have one identifier, and no other's.
        let hash = digest(&SHA256, nqn.as_bytes());
        let hex: String = hash.as_ref().iter().map(|it| format!("{it:02x}")).collect();
        let id = [0..8, 8..12, 12..16, 16..20, 20..32].map(|part| &hex[part]).join("-");
        // Without the last two, a gateway's restart takes ten seconds more, and a long one fails requests.
        let options = format!(
            "transport=tcp,traddr={},trsvcid={},nqn={},hostnqn={nqn},hostid={id},reconnect_delay=1,ctrl_loss_tmo=-1",
            gateway.ip(),
            gateway.port(),
            subsystem_nqn(export),
        );
        let fabrics = OpenOptions::new().read(true).write(true).open(FABRICS);
        match fabrics
            .with_context(|| format!("cannot open {FABRICS}"))?
            .write_all(options.as_bytes())
        {
            Err(error) if error.kind() == ErrorKind::ConnectionRefused => bail!(
                "no gateway serves NVMe at {gateway}. Put `nvme = \"{gateway}\"` at the top of the file of \
                 this machine's gateway, and reload it"
            ),
            Err(error) if error.raw_os_error() != Some(libc::EALREADY) => {
                bail!("cannot connect to {export} at {gateway}, whose log says why: {error}")
            }
            _ => Ok(()),
        }
    }

    /// To any attachment of this volume, even one that has ended.
    pub fn connections(&self, volume: &str) -> anyhow::Result<Vec<Connection>> {
        let address =
            [format!("traddr={}", self.gateway.ip()), format!("trsvcid={}", self.gateway.port())];
        let own = |folder: PathBuf| {
            let export =
                attribute(&folder, "subsysnqn")?.strip_prefix(&subsystem_nqn(""))?.to_owned();
            let is_own = export.split_once('~')?.0 == volume
                && attribute(&folder, "hostnqn")? == self.nqn
                && attribute(&folder, "address")?.split(',').take(2).eq(&address);
            is_own.then_some(Connection { folder, export })
        };
        Ok(entries("/sys/class/nvme")?.into_iter().filter_map(own).collect())
    }
}

impl Connection {
    /// Otherwise its requests wait.
    pub fn is_live(&self) -> bool {
        attribute(&self.folder, "state").is_some_and(|it| it == "live")
    }

    /// Nothing until the kernel has made it.
    pub fn device(&self) -> anyhow::Result<Option<PathBuf>> {
        let nqn = Some(subsystem_nqn(&self.export));
        // With multipath, each path has a hidden disk too.
        let mut disks = entries("/sys/block")?.into_iter().filter(|disk| {
            attribute(disk, "device/subsysnqn") == nqn
                && attribute(disk, "hidden").is_some_and(|it| it == "0")
        });
        Ok(disks.find_map(|it| Some(Path::new("/dev").join(it.file_name()?))))
    }

    /// Disconnects, once all that has been written is saved. It refuses a disk that is mounted.
    pub fn close(&self) -> anyhow::Result<()> {
        let Some(device) = self.device()? else { return self.cut() };
        let name = device.display();
        ensure!(
            self.is_live(),
            "{name} has lost its gateway or its attachment, and writes may be waiting"
        );
        let file = match OpenOptions::new().read(true).custom_flags(libc::O_EXCL).open(&device) {
            Err(error) if error.kind() == ErrorKind::ResourceBusy => {
                bail!("{name} is mounted, or otherwise in use")
            }
            opened => opened.with_context(|| format!("cannot open {name}"))?,
        };
        file.sync_all().with_context(|| format!("cannot save what was written to {name}"))?;
        self.cut()
    }

    /// Disconnects at once, and fails the requests that wait.
    pub fn cut(&self) -> anyhow::Result<()> {
        // A controller's number is used again as soon as it has gone, but a file that is open stays its own.
        let switch = OpenOptions::new().write(true).open(self.folder.join("delete_controller"));
        if attribute(&self.folder, "subsysnqn") != Some(subsystem_nqn(&self.export)) {
            return Ok(());
        }
        switch
            .and_then(|mut it| it.write_all(b"1"))
            .with_context(|| format!("cannot disconnect {}", self.export))
    }
}

/// Nothing if it has just gone.
fn attribute(folder: &Path, name: &str) -> Option<String> {
    Some(fs::read_to_string(folder.join(name)).ok()?.trim_end().into())
}

fn entries(folder: &str) -> anyhow::Result<Vec<PathBuf>> {
    let all = fs::read_dir(folder)
        .and_then(|all| all.map(|it| Ok(it?.path())).collect::<io::Result<_>>());
    all.with_context(|| format!("cannot list {folder}"))
}
