//! How the node waits between turns, as its gateways advise.
//!
//! The most hurried tenant decides. The node polls for one that is in lockstep, and gathers its work
//! into fewer turns only while every request says that it would stand in a queue anyway, or
//! while the cluster is overloaded.

use std::time::Duration;

use ballast_map::{GatewayId, Time};
use ballast_wire::Tempo;
use ballast_wire::client::{Haste, Request};

/// How long a tenant that wants prompt turns is expected back.
const PROMPT_LASTS: Duration = Duration::from_millis(500);
/// How long a period stands if no request repeats it.
const PERIOD_LASTS: Duration = Duration::from_millis(20);

/// What recent requests have asked for.
#[derive(Default)]
pub(crate) struct TempoAdvice {
    /// A request that is worth staying awake for, and until when.
    awaited: Option<((GatewayId, u64), Time)>,
    prompt_until: Time,
    overloaded_until: Time,
    period: Duration,
    period_until: Time,
}

impl TempoAdvice {
    pub fn handle_request(&mut self, now: Time, gateway: GatewayId, request: &Request) {
        if request.haste == Haste::Lockstep {
            self.awaited = Some(((gateway, request.number), now + Tempo::MAX_POLL));
        }
        self.hear(now, request.haste);
    }

    pub fn handle_reply(&mut self, gateway: GatewayId, number: u64) {
        self.awaited.take_if(|(awaited, _)| *awaited == (gateway, number));
    }

    pub fn tempo(&self, now: Time) -> Tempo {
        match self.awaited {
            Some((_, until)) if now < until => Tempo::Poll { until },
            _ if now < self.period_until && !self.is_hurried(now) => {
                Tempo::Batch { period: self.period }
            }
            _ => Tempo::Prompt,
        }
    }

    fn is_hurried(&self, now: Time) -> bool {
        (self.overloaded_until..self.prompt_until).contains(&now)
    }

    fn hear(&mut self, now: Time, haste: Haste) {
        let (Haste::Queued { period_us } | Haste::Overloaded { period_us }) = haste else {
            self.prompt_until = now + PROMPT_LASTS;
            return;
        };
        if let Haste::Overloaded { .. } = haste {
            self.overloaded_until = now + PERIOD_LASTS;
        }
        let period = Duration::from_micros(period_us.into()).min(Tempo::MAX_PERIOD);
        if period <= self.period || now >= self.period_until {
            (self.period, self.period_until) = (period, now + PERIOD_LASTS);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_most_hurried_tenant_decides() {
        let at = |millis| Time(0) + Duration::from_millis(millis);
        let batch = |micros| Tempo::Batch { period: Duration::from_micros(micros) };
        let mut advice = TempoAdvice::default();
        let mut hear = |millis, haste| {
            advice.hear(at(millis), haste);
            advice.tempo(at(millis))
        };
        assert_eq!(hear(0, Haste::Queued { period_us: u16::MAX }), batch(1000));
        assert_eq!(hear(1, Haste::Queued { period_us: 300 }), batch(300));
        assert_eq!(hear(2, Haste::Queued { period_us: 600 }), batch(300));
        assert_eq!(hear(3, Haste::Ordinary), Tempo::Prompt);
        assert_eq!(hear(400, Haste::Queued { period_us: 600 }), Tempo::Prompt);
        assert_eq!(hear(600, Haste::Queued { period_us: 600 }), batch(600));
        assert_eq!(advice.tempo(at(700)), Tempo::Prompt);
    }
}
