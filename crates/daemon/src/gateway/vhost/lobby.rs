//! A vhost-user-blk connection in the lobby, until its volume is open.
//!
//! QEMU 7.2 never reconnects if its socket closes during the handshake, and its whole VM waits for
//! each answer. So the handshake is answered at once, and only the rings wait for the volume.
//!
//! A front end that is starting asks for the disk's size, and is refused if the volume will not open.
//! One that is reconnecting does not ask, and waits for as long as the volume exists.
//!
//! A keeper that returns starts only the rings that are running. QEMU, which reconnects if its keeper
//! has been killed, starts even those of a guest that has migrated, whose writes would land on later ones.
//! So if another gateway may have had the volume, such writes wait until the guest shows that it runs here.
//!
//! A guest that has been replaced does still run here. The monitors refuse it, and it goes on waiting,
//! since QEMU would only connect again.

use std::future::pending;
use std::io::{self, ErrorKind};
use std::os::fd::AsFd;
use std::time::Duration;

use anyhow::{bail, ensure};
use ballast_vhost::{Device, Slots};
use ballast_wire::control::AttachError::{Barred, Ended, Forbidden, InUse, Unknown};
use tokio::io::Interest;
use tokio::net::UnixStream;
use tokio::sync::OwnedSemaphorePermit;
use tokio::task::yield_now;
use tokio::time::timeout;

use super::exports::Export;
use super::keeper::{self, Keepers};
use super::note::Note;
use super::{Connection, handle_message};
use crate::gateway::access::bare_names::Doubt;
use crate::gateway::access::origin;
use crate::gateway::access::probe::Route;
use crate::gateway::lanes::{Claim, Lanes, OpenError};

const OPEN_RETRY: Duration = Duration::from_millis(500);

/// Moves the guest to its volume's lane, or says why it was dropped.
///
/// It gives up its `place` when the volume first opens. From then on it waits only for its own front
/// end, which may take for ever, and it is bounded as a seated guest is.
pub async fn admit(
    socket: UnixStream,
    export: &Export,
    keepers: &Keepers,
    slots: Slots,
    lanes: &Lanes,
    place: OwnedSemaphorePermit,
) -> anyhow::Result<()> {
    let volume = &export.volume;
    let (socket, is_kept) = keep(socket, export, keepers, slots).await;
    let mut device = Device::unopened(socket.as_fd().try_clone_to_owned()?, volume.into(), slots);
    if is_kept {
        // What a keeper says first decides what may be opened.
        answer(&socket, &mut device).await?;
    }
    let opened = open(&socket, &mut device, volume, lanes, place).await;
    let claim = opened.inspect_err(|_| device.refuse())?;
    let is_shared = claim.grant.borrow().as_ref().is_some_and(|it| !it.exclusive);
    device.bind_to(lanes.identity.cluster.0, number(&claim), is_shared)?;
    device.resize(claim.size);
    claim.seat(Connection::new(device, lanes)?);
    Ok(())
}

/// Returns the socket on which to serve the front end, and whether a keeper is at its other end.
async fn keep(
    socket: UnixStream,
    export: &Export,
    keepers: &Keepers,
    slots: Slots,
) -> (UnixStream, bool) {
    if keeper::is_returning(&socket) {
        return (socket, true);
    }
    match keepers.start(&socket, export, slots).await {
        Ok(socket) => (socket, true),
        Err(error) => {
            tracing::error!(
                volume = export.volume,
                "a vhost-user-blk guest has no keeper, and may not outlive this gateway unharmed: {error}"
            );
            (socket, false)
        }
    }
}

async fn open(
    socket: &UnixStream,
    device: &mut Device,
    volume: &str,
    lanes: &Lanes,
    place: OwnedSemaphorePermit,
) -> anyhow::Result<Claim> {
    let (mut place, mut logged, mut is_in_doubt) = (Some(place), String::new(), false);
    let origin = origin::of(&device.kept_socket().unwrap_or(socket.as_fd()), Route::Direct);
    let doubt = Doubt::at(&device.kept_socket().unwrap_or(socket.as_fd()));
    let loss = loop {
        if device.bound_in().is_some_and(|it| it != lanes.identity.cluster.0) {
            break "is in another cluster than this gateway";
        }
        if is_in_doubt {
            await_life(socket, device, volume).await?;
        }
        let opened = tokio::select! {
            opened = lanes.open(volume.to_owned(), origin) => opened,
            error = converse(socket, device) => return Err(error.into()),
        };
        place.take_if(|_| opened.is_ok());
        let refusal = match opened {
            Ok(claim) if device.bound_to().is_some_and(|it| it != number(&claim)) => {
                break "has gone, and another has its name";
            }
            Ok(claim) if was_replaced(device, &claim) => break "was taken over by another gateway",
            Ok(claim) if may_have_left(socket, device, &claim, is_in_doubt).await? => {
                is_in_doubt = true;
                continue;
            }
            Ok(mut claim) => {
                let Some(doubt) = lanes.bare_names.objection(volume, origin, doubt) else {
                    return Ok(claim);
                };
                // Its front end may already have been told that the disk can be written.
                claim.set_left(device.bound_to().is_none());
                return Err(doubt.into());
            }
            // The next volume of that name is somebody else's.
            Err(refusal @ OpenError::Attach(Unknown)) if device.bound_to().is_none() => {
                return Err(refusal.into());
            }
            Err(refusal) => refusal,
        };
        is_in_doubt |= matches!(refusal, OpenError::Attach(InUse(_) | Forbidden | Barred(_)));
        if rest(socket, device).await? {
            return Err(refusal.into());
        }
        if std::mem::replace(&mut logged, refusal.to_string()) != logged {
            log_wait(volume, &refusal);
        }
    };
    // If it were dropped, QEMU would connect afresh and get that volume.
    tracing::error!(volume, "a vhost-user-blk guest's volume {loss}: end the VM");
    while !rest(socket, device).await? {}
    bail!("its volume {loss}")
}

fn log_wait(volume: &str, refusal: &OpenError) {
    match refusal {
        OpenError::Attach(Ended | Barred(_)) => {
            tracing::error!(
                volume,
                "a vhost-user-blk guest has lost its volume, so end the VM: {refusal}"
            )
        }
        _ => tracing::warn!(volume, "a vhost-user-blk guest is waiting for its volume: {refusal}"),
    }
}

/// Whether it has been without its volume since release 0.2, and another gateway has taken that.
fn was_replaced(device: &Device, claim: &Claim) -> bool {
    let taken_at = claim.grant.borrow().as_ref().map_or(0, |grant| grant.taken_at);
    device.bound_at().is_some_and(|revision| revision < taken_at)
}

/// Whether the front end has writes waiting that another gateway may have done.
async fn may_have_left(
    socket: &UnixStream,
    device: &mut Device,
    claim: &Claim,
    is_in_doubt: bool,
) -> io::Result<bool> {
    let note = Note::of(device)?;
    if device.bound_to().is_some() {
        return Ok(false);
    }
    // Until then there is no telling one that is starting from one that is reconnecting.
    while !device.is_asked_for_size() && !device.is_running() {
        answer(socket, device).await?;
        yield_now().await;
    }
    let is_vouched_for =
        claim.grant.borrow().as_ref().is_some_and(|it| note.vouches_for(device, it));
    let is_first = !note.exists() && !device.has_a_past();
    Ok((is_in_doubt || !is_vouched_for && !is_first) && device.may_be_deserted())
}

fn number(claim: &Claim) -> u64 {
    claim.standing.tenure.volume.0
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
        answer(socket, device).await?;
        yield_now().await;
    }
    Ok(())
}

/// Waits for one message, and acts on it.
async fn answer(socket: &UnixStream, device: &mut Device) -> io::Result<()> {
    let step = || handle_message(device)?.then_some(()).ok_or(ErrorKind::WouldBlock.into());
    socket.async_io(Interest::READABLE, step).await
}
