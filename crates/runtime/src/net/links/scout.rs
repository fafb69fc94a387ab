//! Finds out that a link's flow is dead while its peer can be reached by others, as behind a bad bond.
//!
//! A new link costs a handshake and all that was in flight, which would make a cut or a full path worse.
//! So a link that has stalled first sends a *scout*, which is a bare connect from another port. The link is
//! given up only if that gets through, and a later try of the link's own still does not. A link that was
//! slow already, or has lately come through a stall, is on a full or lossy path, and sends no scouts.

use std::time::Duration;

use ballast_map::Time;
use mio::net::TcpStream;

use super::socket;

const LOOK_EVERY: Duration = Duration::from_millis(200);
const AFTER_RETRANSMISSIONS: u8 = 3;
/// For each stall. A scout may meet the bad link too.
const MAX_SCOUTS: u8 = 4;
const REST_AFTER_STALL: Duration = Duration::from_secs(30);
const SLOW: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Scouting {
    next_look: Time,
    stage: Stage,
}

#[derive(Default)]
enum Stage {
    #[default]
    Flowing,
    /// With the number of scouts so far.
    Scouting(Option<TcpStream>, u8),
    /// A scout got through when the link had been tried so often.
    Passed(u8),
    TriedAgain,
}

impl Scouting {
    /// Call it whenever something is sent on a link that we have dialled.
    pub fn is_dead(&mut self, now: Time, link: &TcpStream) -> bool {
        if now < self.next_look {
            return false;
        }
        self.next_look = now + LOOK_EVERY;
        let (tries, round_trip) = socket::retransmissions(link);
        let send = |count: u8| {
            let ends =
                link.local_addr().ok().zip(link.peer_addr().ok()).filter(|_| count < MAX_SCOUTS);
            let scout = ends.and_then(|(own, peer)| socket::dial(Some(own.ip()), peer).ok());
            Stage::Scouting(scout, count.saturating_add(1))
        };
        self.stage = match std::mem::take(&mut self.stage) {
            Stage::Flowing if tries < AFTER_RETRANSMISSIONS || round_trip > SLOW => Stage::Flowing,
            _ if tries < AFTER_RETRANSMISSIONS => {
                self.next_look = now + REST_AFTER_STALL;
                Stage::Flowing
            }
            Stage::Flowing => send(0),
            Stage::Scouting(Some(scout), _) if scout.peer_addr().is_ok() => Stage::Passed(tries),
            Stage::Scouting(_, count) => send(count),
            Stage::Passed(before) if tries <= before => Stage::Passed(before),
            Stage::Passed(_) => Stage::TriedAgain,
            Stage::TriedAgain => return true,
        };
        false
    }
}
