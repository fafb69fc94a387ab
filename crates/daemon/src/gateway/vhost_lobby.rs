//! A vhost-user-blk connection in the lobby, until its volume is open.
//!
//! QEMU 7.2 never reconnects if its socket closes during the handshake, and its whole VM waits for
//! each answer. So the handshake is answered at once, and only the rings wait for the volume.
//!
//! A front end that is starting asks for the disk's size, and is refused if the volume will not open.
//! One that is reconnecting does not ask, and waits for as long as the volume exists.
//!
//! If another gateway has had the volume meanwhile, the guest may have migrated there, and the writes
//! in its rings would land on later ones. So they wait until it shows that it still runs here.

use std::future::pending;
use std::io::{self, ErrorKind};
use std::os::fd::AsFd;
use std::time::Duration;

use anyhow::ensure;
use ballast_vhost::{Device, Slots};
use ballast_wire::control::AttachError::{Forbidden, InUse, Unknown};
use tokio::io::Interest;
use tokio::net::UnixStream;
use tokio::task::yield_now;
use tokio::time::timeout;

use super::lanes::{Lanes, OpenError};
use super::vhost::{Connection, handle_message};

const OPEN_RETRY: Duration = Duration::from_millis(500);

/// Moves the guest to its volume's lane, or says why it was dropped.
pub async fn admit(
    socket: UnixStream,
    volume: &str,
    slots: Slots,
    lanes: &Lanes,
) -> anyhow::Result<()> {
    let mut device = Device::unopened(socket.as_fd().try_clone_to_owned()?, volume.into(), slots);
    let (mut has_warned, mut has_been_elsewhere) = (false, false);
    let claim = loop {
        if has_been_elsewhere {
            await_life(&socket, &mut device, volume).await?;
        }
        let opened = tokio::select! {
            opened = lanes.open(volume.to_owned()) => opened,
            error = converse(&socket, &mut device) => return Err(error.into()),
        };
        let refusal = match opened {
            // Its rings have started only just now.
            Ok(_) if has_been_elsewhere && device.may_be_deserted() => continue,
            Ok(claim) => break claim,
            // The next volume of that name is somebody else's.
            Err(refusal @ OpenError::Attach(Unknown)) => return Err(refusal.into()),
            Err(refusal) => refusal,
        };
        has_been_elsewhere |= matches!(refusal, OpenError::Attach(InUse(_) | Forbidden));
        if rest(&socket, &mut device).await? {
            return Err(refusal.into());
        }
        if !std::mem::replace(&mut has_warned, true) {
            tracing::warn!(volume, "a vhost-user-blk guest is waiting for its volume: {refusal}");
        }
    };
    device.resize(claim.size);
    claim.seat(Connection::new(device));
    Ok(())
}

async fn await_life(socket: &UnixStream, device: &mut Device, volume: &str) -> anyhow::Result<()> {
    if device.may_be_deserted() {
        tracing::error!(
            volume,
            "holding back the writes of a vhost-user-blk guest that may have migrated: if it has, \
             end its QEMU here, and if it has not, pause and resume it"
        );
    }
    while device.may_be_deserted() {
        ensure!(!rest(socket, device).await?, "it has asked for the size with writes waiting");
    }
    Ok(())
}

/// Answers the front end until the next attempt is due. Says whether it has asked for the size.
async fn rest(socket: &UnixStream, device: &mut Device) -> io::Result<bool> {
    let asked = timeout(OPEN_RETRY, converse_until_size_is_asked(socket, device)).await;
    Ok(asked.ok().transpose()?.is_some())
}

/// Returns only if the connection fails.
async fn converse(socket: &UnixStream, device: &mut Device) -> io::Error {
    match converse_until_size_is_asked(socket, device).await {
        Ok(()) => pending().await,
        Err(error) => error,
    }
}

async fn converse_until_size_is_asked(socket: &UnixStream, device: &mut Device) -> io::Result<()> {
    while !device.is_asked_for_size() {
        let step = || handle_message(device)?.then_some(()).ok_or(ErrorKind::WouldBlock.into());
        socket.async_io(Interest::READABLE, step).await?;
        yield_now().await;
    }
    Ok(())
}
