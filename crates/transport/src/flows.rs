//! Which of the flows between two peers their datagrams take. A bad one is left before anybody is accused.
//!
//! Bonds and ECMP pin a flow to one link, by its addresses and ports. So an endpoint can send from a few
//! spare ports beside its main one, always to the port at which a node listens. The node *follows*: it
//! answers from that port to the new one. Both directions thus change at once, a stateful firewall sees
//! an ordinary exchange, and nobody needs to know which direction had failed.
//!
//! Silence alone moves nothing, since it mostly means a pause. It sends probes over other flows, and one
//! that is answered is taken if the answer shows that the old flow has lost something. A probe is answered
//! the way it came, but not followed: two nodes would lead each other astray for ever. A flow that keeps
//! losing packets is left too. Each port in use costs system calls, so the main one is tried again later.

use std::net::SocketAddr;
use std::time::Duration;

use ballast_map::Time;

/// How many ports an endpoint can send from. With one link of two dead, all of them fail for one pair in a hundred.
pub const FLOWS: u8 = 16;
/// Each round trip that loses something adds this to a debt, of which each packet pays off one.
const PRICE_OF_LOSS: u32 = 32;
/// So a flow is left at the third such loss in about thirty packets. The main one is tried again with this
/// debt, and is left at the first.
const MAX_DEBT: u32 = 2 * PRICE_OF_LOSS;
/// The time away from the main flow, which grows each time that that fails again.
const STAYS: [Duration; 5] = [secs(2), secs(4), secs(16), secs(60), secs(240)];
/// A flow that has carried this many packets was sound, whatever comes next.
const SOUND_AFTER: u32 = 256;
/// The fault is the flow's if another has carried so many times as much, twice in a row.
const CONTRAST: u32 = 8;

const fn secs(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// The two ends of a datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Path {
    /// Which of our ports it uses, below [`FLOWS`]. Zero is the main one.
    pub flow: u8,
    /// The peer's end.
    pub far: SocketAddr,
}

impl From<SocketAddr> for Path {
    fn from(far: SocketAddr) -> Self {
        Self { flow: 0, far }
    }
}

#[derive(Default)]
pub(crate) struct Flows {
    /// Where the peer listens. A gateway can only be followed.
    listed: Option<SocketAddr>,
    /// Where the last packet for our main port came from.
    heard_at: Option<SocketAddr>,
    /// The peer's choice is later than ours.
    follows: bool,
    own: u8,
    /// The spare flow that was last in use, with which the next search begins.
    last_spare: u8,
    /// Probes since the peer last showed that it hears us.
    probes: u8,
    /// How the peer's last probe came, until it is answered.
    asked_by: Option<Path>,
    debt: u32,
    /// Losses count again once the peer has seen this packet of ours.
    judged_from: u64,
    /// In both directions, since the flow in use was taken.
    carried: u32,
    /// What the last spare flow had carried when the main one was tried again.
    carried_away: u32,
    stay: u8,
    return_at: Time,
    /// How often in a row the main flow has done far worse than another.
    contrasts: u8,
    has_news: bool,
}

impl Flows {
    pub fn path(&self) -> Option<Path> {
        match self.listed {
            Some(far) if !self.follows => Some(Path { flow: self.own, far }),
            _ => self.heard_at.map(Path::from),
        }
    }

    pub fn is_following(&self) -> bool {
        self.follows
    }

    /// Whether we have left the main flow.
    pub fn is_away(&self) -> bool {
        self.own != 0
    }

    /// Whether the main flow has just been shown to be worse than others.
    pub fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.has_news)
    }

    /// The map says that the peer listens at `address`.
    pub fn list(&mut self, address: SocketAddr) {
        let has_moved = self.listed.replace(address).is_some_and(|old| old != address);
        self.follows &= !has_moved && self.heard_at != Some(address);
    }

    /// The peer's spare port may be closed by now, or forgotten by a firewall.
    pub fn forget_peers_choice(&mut self) {
        if self.listed.is_some() {
            (self.heard_at, self.follows) = (None, false);
        }
    }

    /// Goes back to the main flow when its time has come.
    pub fn advance(&mut self, now: Time) {
        if self.is_away() && now >= self.return_at {
            self.carried_away = self.carried;
            (self.last_spare, self.own, self.debt, self.carried) = (self.own, 0, MAX_DEBT, 0);
        }
    }

    pub fn count_packet(&mut self) {
        (self.debt, self.carried) = (self.debt.saturating_sub(1), self.carried.saturating_add(1));
    }

    /// The first probe takes the flow in use, and each later one the next.
    pub fn take_probe(&mut self) -> Option<Path> {
        let step = self.probes % FLOWS;
        self.probes = if self.probes < 2 * FLOWS { self.probes + 1 } else { FLOWS + 1 };
        match self.listed {
            Some(far) if step > 0 => Some(Path { flow: self.other(step), far }),
            _ => self.path(),
        }
    }

    /// The peer's probe has come by `path`.
    pub fn handle_probe(&mut self, path: Path) {
        self.asked_by = Some(path);
    }

    /// The way by which a probe must be answered, if that is not the one in use.
    pub fn take_other_way_back(&mut self) -> Option<Path> {
        self.asked_by.take().filter(|path| Some(*path) != self.path())
    }

    /// Any other packet has come by `path`, and is the peer's latest.
    pub fn handle_arrival(&mut self, path: Path, has_data: bool) {
        self.count_packet();
        if path.flow != 0 {
            // If the peer follows us, we must not follow it.
            self.listed = Some(path.far);
            self.follows &= !has_data;
        } else if self.heard_at.replace(path.far) != Some(path.far) {
            (self.follows, self.debt) = (self.listed != Some(path.far), 0);
        }
    }

    /// The peer hears us, and nothing is missing.
    pub fn end_search(&mut self) {
        self.probes = 0;
    }

    /// The peer hears us, and has said by `path` that something is missing.
    pub fn handle_answer(&mut self, now: Time, path: Path, next_number: u64) {
        let has_tried_others = std::mem::take(&mut self.probes) > 1;
        if has_tried_others && self.listed == Some(path.far) && self.path() != Some(path) {
            self.move_to(now, path.flow, next_number);
        }
    }

    /// A packet is missing, in either direction. The peer has seen ours up to `seen`.
    pub fn handle_loss(&mut self, now: Time, seen: u64, next_number: u64) {
        // Numbers start anew with each stream.
        let is_judged = (seen.saturating_add(1)..=next_number).contains(&self.judged_from);
        if is_judged || self.listed.is_none() {
            return;
        }
        (self.debt, self.judged_from) = (self.debt + PRICE_OF_LOSS, next_number);
        if self.debt > MAX_DEBT {
            self.move_to(now, self.other(1), next_number);
        }
    }

    /// What was missing has been found to be late, or too long, so the flow is not to blame.
    pub fn acquit(&mut self) {
        (self.debt, self.contrasts) = (0, 0);
    }

    /// The flow that comes so many places after the one in use.
    fn other(&self, step: u8) -> u8 {
        let before = if self.is_away() { self.own } else { self.last_spare.saturating_sub(1) };
        (before + step - 1) % (FLOWS - 1) + 1
    }

    fn move_to(&mut self, now: Time, flow: u8, next_number: u64) {
        if !self.is_away() && flow != 0 {
            let has_failed_again = self.carried_away > 0 && self.carried < SOUND_AFTER;
            let is_contrast =
                has_failed_again && self.carried_away > CONTRAST * self.carried.max(CONTRAST);
            self.contrasts = if is_contrast { self.contrasts.saturating_add(1) } else { 0 };
            self.has_news |= self.contrasts >= 2;
            self.stay = if has_failed_again { self.stay.saturating_add(1) } else { 0 };
            self.return_at = now + STAYS[usize::from(self.stay).min(STAYS.len() - 1)];
        }
        (self.own, self.follows) = (flow, false);
        // One more loss may come to light that was the last flow's.
        (self.debt, self.carried, self.judged_from) = (PRICE_OF_LOSS, 0, next_number);
    }
}
