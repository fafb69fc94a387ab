//! A queue between two programs, when the gateway [reloads](super::super::reload).
//!
//! Controllers are saved first and restored first. A queue that is lost on the way closes, and its
//! host then replaces the whole controller.

use std::io;
use std::os::fd::OwnedFd;

use anyhow::{Context, bail};
use ballast_nvme::{Connect, Controller, Queue};
use bytes::BytesMut;
use serde::{Deserialize, Serialize};
use socket2::Socket;

use super::super::reload::{SavedGuest, contents_of, file_of};
use super::tether::Tether;

/// An admin queue's name in a [`SavedGuest`].
pub const ADMIN: &str = "nvme-admin";
/// An I/O queue's.
pub const IO: &str = "nvme-io";

/// Beside it go the socket, a file of what has been read from that but not yet taken, one of
/// the commands that await data, and the pipe to the socket's holder if it has one.
#[derive(Serialize, Deserialize)]
pub struct Saved {
    pub connect: Connect,
    pub queue: Queue,
    /// Nothing for an I/O queue.
    pub controller: Option<Controller>,
    /// Whether the gateway required secrets.
    pub is_authenticated: bool,
}

impl Saved {
    /// Nothing if the queue serves no volume.
    pub fn pack(
        self,
        socket: &Socket,
        input: &[u8],
        tether: &Tether,
    ) -> io::Result<Option<SavedGuest>> {
        let Some(volume) = self.connect.volume() else {
            return Ok(None);
        };
        let state = serde_json::to_value(&self)?;
        let transport = if self.controller.is_some() { ADMIN } else { IO }.into();
        let transfers = file_of(&self.queue.save_transfers())?;
        let mut files = vec![socket.try_clone()?.into(), file_of(input)?, transfers];
        files.extend(tether.save());
        Ok(Some(SavedGuest { volume: volume.to_owned(), transport, state, files }))
    }

    /// With the socket, the input and the pipe.
    pub fn unpack(guest: SavedGuest) -> anyhow::Result<(Self, OwnedFd, BytesMut, Option<OwnedFd>)> {
        let mut files = guest.files.into_iter();
        let [Some(socket), Some(input), Some(transfers), pipe] = [(); 4].map(|()| files.next())
        else {
            bail!("files are missing")
        };
        let saved: Self = serde_json::from_value(guest.state)?;
        let queue = saved.queue.with_transfers(&contents_of(transfers)?);
        let queue = queue.context("its unfinished commands are cut short")?;
        Ok((Self { queue, ..saved }, socket, contents_of(input)?[..].into(), pipe))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_saved_nvme_queue_is_pinned() {
        crate::gateway::reload::pin_json::<Saved>("reload-nvme");
    }
}
