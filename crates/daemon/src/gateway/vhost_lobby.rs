//! A vhost-user-blk connection in the lobby, until its volume is open.
//!
//! QEMU 7.2 never reconnects if its socket closes during the handshake, and its whole VM waits for
//! each answer. So the handshake is answered at once, and only the rings wait for the volume.
//!
//! A front end that is starting asks for the disk's size, and is refused if the volume will not open.
//! One that is reconnecting does not ask, and waits for as long as it takes.

use std::future::pending;
use std::io::{self, ErrorKind};
use std::os::fd::AsFd;
use std::time::Duration;

use ballast_vhost::{Device, Slots};
use tokio::io::Interest;
use tokio::net::UnixStream;
use tokio::task::yield_now;
use tokio::time::sleep;

use super::lanes::Lanes;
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
    let mut has_warned = false;
    let claim = loop {
        let opened = tokio::select! {
            opened = lanes.open(volume.to_owned()) => opened,
            error = converse(&socket, &mut device) => return Err(error.into()),
        };
        let refusal = match opened {
            Ok(claim) => break claim,
            Err(refusal) => refusal,
        };
        tokio::select! {
            () = sleep(OPEN_RETRY) => {}
            asked = converse_until_size_is_asked(&socket, &mut device) => {
                return Err(asked.map_or_else(Into::into, |()| refusal.into()));
            }
        }
        if !std::mem::replace(&mut has_warned, true) {
            tracing::warn!(volume, "a vhost-user-blk guest is waiting for its volume: {refusal}");
        }
    };
    device.resize(claim.size);
    claim.seat(Connection::new(device));
    Ok(())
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
