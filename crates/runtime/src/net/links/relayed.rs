//! What a daemon does beside its links when its host has a relay: see [`crate::relay`].

use std::mem;

use ballast_map::{Peer, Time};
use ballast_wire::{Machine, Message, frame};

use super::{Key, Links, Open};
use crate::Way;
use crate::net::link::LinkError;
use crate::relay::{Kind, Parcel, Shortcut, parcels};

impl Links {
    /// Monitors are always reached directly, so that they can judge a host whose relay is sick.
    pub(super) fn offer_shortcut(&mut self, key: Key) -> Result<(), LinkError> {
        let open = &mut self.open[key];
        let is_wanted = !matches!(open.link.peer, Peer::Monitor(_));
        let Some(postbox) = self.postbox.as_ref().filter(|_| is_wanted) else { return Ok(()) };
        let ((shortcut, offer), mut frames) = (Shortcut::new(postbox, key), Vec::new());
        open.shortcut = Some(Box::new(shortcut));
        frame::encode(Message::Offer(Box::new(offer)), &mut frames);
        open.link.send(&[&frames], &mut self.scratch)
    }

    /// Through the relay if that will have them, and otherwise over the link.
    pub(super) fn send_on(
        &mut self,
        now: Time,
        key: Key,
        frames: &mut Vec<u8>,
    ) -> Result<(), LinkError> {
        if frames.is_empty() {
            return Ok(());
        }
        let open = &mut self.open[key];
        // A parcel must not overtake what is queued on the link.
        let relay =
            open.shortcut.as_mut().zip(self.postbox.as_mut()).filter(|_| open.link.backlog() == 0);
        if relay.is_some_and(|(shortcut, postbox)| shortcut.send(now, postbox, frames)) {
            self.ways.record(Way::Relayed);
            return Ok(());
        }
        self.ways.record(Way::Direct);
        open.send(now, &[frames], &mut self.scratch)
    }

    pub(super) fn read_parcels(&mut self, now: Time, machine: &mut impl Machine) {
        let Some(mut postbox) = self.postbox.take() else { return };
        let mut scratch = mem::take(&mut postbox.scratch);
        for parcel in parcels(postbox.read(now, &mut scratch)) {
            let slot = parcel.label.destination();
            let key = slot.link as Key;
            let shortcut = self.open.get(key).and_then(|open| open.shortcut.as_ref());
            if shortcut.is_none_or(|shortcut| shortcut.slot != slot) {
                postbox.refuse(parcel);
            } else if let Err(error) = self.handle_parcel(now, key, parcel, machine) {
                self.fail(key, &error);
            }
        }
        postbox.scratch = scratch;
        self.postbox = Some(postbox);
    }

    /// A parcel that does not open says nothing about the link: anybody may have made it.
    fn handle_parcel(
        &mut self,
        now: Time,
        key: Key,
        parcel: Parcel,
        machine: &mut impl Machine,
    ) -> Result<(), LinkError> {
        let (kind, Open { link, shortcut, .. }) = (parcel.label.kind(), &mut self.open[key]);
        match shortcut.as_mut().and_then(|shortcut| shortcut.open(now, parcel)) {
            Some(frames) if kind == Kind::Returned => {
                self.ways.record(Way::Returned);
                link.send(&[frames], &mut self.scratch)
            }
            Some(frames) => link.receive_relayed(frames, |message| {
                self.delivered += 1;
                machine.handle_message(now, link.peer, message);
            }),
            None => Ok(()),
        }
    }
}
