//! A lane's part in a [reload](super::super::reload).

use std::collections::BTreeMap;
use std::mem;

use ballast_map::{Epoch, Incarnation, Time, VolumeId};
use tokio::sync::oneshot;

use super::super::reload::{Kept, Standing};
use super::{ClientId, Lane, Reply, Seat, Stage};

impl Lane {
    /// Takes no requests until [`Lane::resume`]. Every guest stays connected. What has been taken is
    /// little, and does not wait for its volume's limits.
    pub fn pause(&mut self, drained: oneshot::Sender<()>) {
        self.gateway.set_hurried(true);
        self.stage = Stage::Paused(Some(drained));
    }

    pub fn resume(&mut self) {
        self.gateway.set_hurried(false);
        self.stage = Stage::Serving;
        self.clients(|_| true).into_iter().for_each(|client| self.wake(client));
    }

    /// Every client that the volume had in the life `from` is open again. `heard` is dropped once
    /// the monitors know.
    pub fn report_all_kept(
        &mut self,
        now: Time,
        volume: String,
        from: Incarnation,
        heard: oneshot::Sender<()>,
    ) {
        self.gateway.note_all_kept(now, &volume, from);
        self.reports.push((volume, heard));
    }

    pub fn ask_last_arrival(&mut self, now: Time, volume: VolumeId, reply: Reply<Epoch>) {
        let ticket = self.gateway.ask_last_arrival(now, volume);
        self.last_arrivals.extend([(ticket, reply)]);
    }

    /// Tells the lobby of whatever a reload has been waiting for.
    pub(super) fn report_progress(&mut self) {
        self.reports.retain(|(volume, _)| self.gateway.is_reporting_clients(volume));
        // A client that has left would count as lost, unless the monitors hear of it first.
        if let Stage::Paused(waiting @ Some(_)) = &mut self.stage
            && !self.stirred
            && self.seats.values().all(|seat| seat.guest.is_drained())
            && !self.gateway.volumes().any(|(volume, _)| self.gateway.is_reporting_clients(volume))
        {
            waiting.take().into_iter().for_each(|drained| _ = drained.send(()));
        }
    }

    /// The lane's last act. Returns the guests that can go on, and how many clients each volume had.
    pub fn save_guests(&mut self, now: Time) -> (Vec<Kept>, BTreeMap<String, usize>) {
        // Every field is named, so that a new one must be given its fate. See `docs/internals/reload.md`.
        #[rustfmt::skip]
        let Self {
            // Handed over, as far as it concerns guests.
            seats: _, newcomers, gateway: _, stage,
            // The lobby's. It saves NVMe controllers itself, and has waited for its handshakes.
            reservations: _, lists: _, descriptions: _, diffs: _, last_arrivals: _, reports: _, vigils: _,
            // Only guests that cannot be saved have any.
            heralds: _, withholding: _, doubted: _, next_probe: _,
            // A reload waits for it. If that has taken too long, the volume's guests reconnect.
            departure: _,
            // Rebuilt from the configuration.
            reactor: _, witnesses: _, historian: _, writer: _, route: _,
            // Rebuilt as each guest is seated, and given a turn.
            to_pull: _, to_flush: _, starved: _, polled: _, accounts: _, stirred: _,
            next_retry: _, next_review: _, idle_since: _,
            // In shared memory, or rebuilt as the guests are opened again.
            register: _,
        } = self;
        *stage = Stage::Saved;
        // The next program will not know that these are new, so they put the others in doubt now.
        for (newcomer, _) in mem::take(newcomers) {
            self.admit(now, newcomer, now);
        }
        let counts = self.gateway.count_clients();
        let clients = self.clients(|_| true);
        let guests = clients.iter().filter_map(|client| self.save(*client)).collect();
        clients.into_iter().for_each(|client| _ = self.forget(client));
        (guests, counts)
    }

    fn save(&mut self, client: ClientId) -> Option<Kept> {
        // The next program counts its memory again, and gives it a turn. It suspects nobody who has
        // opened already, so a copy passes if the reload falls just between its opening and its first write.
        let Seat {
            guest,
            volume,
            standing,
            holding: _,
            was_refused: _,
            pulled: _,
            dirty: _,
            openers: _,
        } = self.seats.get_mut(&client)?;
        if !guest.is_drained() {
            tracing::warn!(volume, "a guest still has requests in flight, and must reconnect");
            return None;
        }
        // It may be shared only until the next program is back, and have a newcomer meanwhile.
        let is_shared = self.gateway.grant_of(client).is_some_and(|grant| !grant.exclusive);
        let is_in_doubt = is_shared || guest.is_in_doubt();
        let undoubted_at = (!guest.is_in_doubt()).then(|| self.gateway.map().epoch);
        let rank = self.gateway.rank_of(client);
        let standing = Standing { is_in_doubt, undoubted_at, rank, ..*standing };
        let complain = |error: &_| tracing::warn!(volume, "a guest must reconnect: {error:#}");
        Some(Kept { standing, guest: guest.save(volume.clone()).inspect_err(complain).ok()?? })
    }
}
