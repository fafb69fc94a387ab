//! A note, `VOLUME.served`, of which guest last had a volume to itself here.
//!
//! If its keeper has been killed, a QEMU that reconnects starts the rings even of a guest that has
//! migrated. To migrate, the guest must have had its volume shared or taken over, and either raises
//! the volume's revision. So a guest is known to be still here if the revision is as it was noted.
//! So is one of libvirt's domains while it has the same attachment, since its departure ends that.

use std::io;
use std::os::fd::AsFd;
use std::path::PathBuf;

use ballast_vhost::Device;
use ballast_wire::control::Grant;
use socket2::SockRef;

use crate::gateway::access::notes;

pub struct Note {
    path: PathBuf,
    /// The revision that this connection has last noted.
    noted: Option<u64>,
}

impl Note {
    /// The one beside the socket at which the device's front end connected.
    pub fn of(device: &Device) -> io::Result<Self> {
        let address =
            SockRef::from(&device.kept_socket().unwrap_or(device.as_fd())).local_addr()?;
        let socket = address.as_pathname().ok_or(io::ErrorKind::NotFound)?;
        Ok(Self { path: socket.with_extension("served"), noted: None })
    }

    /// Whether any guest has been served at that socket.
    pub fn exists(&self) -> bool {
        self.path.is_symlink()
    }

    /// Whether nobody else can have had the volume since this guest was last served.
    pub fn vouches_for(&self, device: &Device, grant: &Grant) -> bool {
        // Opening the volume again may have raised it by one.
        let revisions = [grant.revision, grant.revision.wrapping_sub(1)];
        let is_noted = |text| revisions.iter().any(|&it| text == describe(device, grant, it));
        let attachment = describe_attachment(device, grant);
        grant.exclusive && notes::read(&self.path).is_some_and(is_noted)
            || attachment.is_some() && notes::read(&self.of_attachment()) == attachment
    }

    /// To be called before requests are taken. A guest whose rings are stopped may have left.
    pub fn update(&mut self, device: &Device, grant: &Grant) -> io::Result<()> {
        if self.noted == Some(grant.revision) || !device.is_running() {
            return Ok(());
        }
        self.noted = Some(grant.revision);
        notes::write(&self.path, &describe(device, grant, grant.revision))?;
        describe_attachment(device, grant)
            .map_or(Ok(()), |it| notes::write(&self.of_attachment(), &it))
    }

    fn of_attachment(&self) -> PathBuf {
        self.path.with_extension("attached")
    }
}

/// Nothing unless the bare name leads to a domain that has the volume to itself.
fn describe_attachment(device: &Device, grant: &Grant) -> Option<String> {
    let door = grant.doors.iter().find(|it| it.is_bare && it.token.is_some() && !it.is_target)?;
    let (volume, memory) = (grant.volume, device.memory_identity()?);
    grant.exclusive.then(|| format!("volume {volume} attachment {} memory {memory:?}", door.id))
}

fn describe(device: &Device, grant: &Grant, revision: u64) -> String {
    let (volume, exclusive, memory) = (grant.volume, grant.exclusive, device.memory_identity());
    format!("volume {volume} revision {revision} exclusive {exclusive} memory {memory:?}")
}
