//! Gathers a volume's latencies from the gateways, when an operator asks.
//!
//! Every gateway is asked, since the volume may have been on any in the last day, and a record of
//! that would cost the monitors something at every attachment. All but a few answer with nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{GatewayId, NodeId, Time, VolumeId};
use ballast_wire::control::ToGateway;
use ballast_wire::delay::{Blame, Sample};

use crate::admin::{Answer, Cause, Key, LatencyHistory, LatencySample, Reply};
use crate::leader::{Leader, World};
use crate::state::State;

const ASK_AGAIN: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_millis(1500);
/// Further questions wait their turn.
const MAX_UNDER_WAY: usize = 4;
/// Of all gateways together, for one question.
const MAX_SAMPLES: usize = 8 * Sample::MAX_KEPT;

pub struct Inquiries {
    last_token: u64,
    under_way: BTreeMap<Key, Inquiry>,
}

struct Inquiry {
    token: u64,
    began: Time,
    due: Time,
    /// One lane of each gateway that has yet to answer, by the gateway's number.
    awaited: BTreeMap<u32, GatewayId>,
    answers: BTreeMap<u32, (GatewayId, Vec<Sample>)>,
    room: usize,
}

impl Inquiries {
    pub fn new(term: u64) -> Self {
        Self { last_token: term << 40, under_way: BTreeMap::new() }
    }

    /// Returns whether an operator can now be answered.
    pub fn hear(&mut self, from: GatewayId, token: u64, mut samples: Vec<Sample>) -> bool {
        let Some(inquiry) = self.under_way.values_mut().find(|it| it.token == token) else {
            return false;
        };
        if inquiry.awaited.remove(&from.number).is_some() {
            samples.drain(..samples.len().saturating_sub(Sample::MAX_KEPT.min(inquiry.room)));
            inquiry.room -= samples.len();
            inquiry.answers.insert(from.number, (from, samples));
        }
        inquiry.awaited.is_empty()
    }
}

impl Leader {
    /// Nothing until every gateway that is up has answered, or has taken too long.
    pub(crate) fn gather_latencies(
        &mut self,
        world: &mut World,
        key: Key,
        name: &str,
    ) -> Option<Answer> {
        let (now, state) = (world.now, world.state);
        let (id, volume) = match state.catalogue.find(name) {
            Ok(found) => found,
            Err(error) => return Some(Err(error)),
        };
        let Inquiries { last_token, under_way } = &mut self.volumes.inquiries;
        under_way.retain(|_, inquiry| now - inquiry.began < 2 * PATIENCE);
        if under_way.len() >= MAX_UNDER_WAY && !under_way.contains_key(&key) {
            return None;
        }
        let inquiry = under_way.entry(key).or_insert_with(|| {
            *last_token += 1;
            // A new leader has yet to hear from any.
            let is_new = now - Time(0) < 2 * PATIENCE;
            let lanes = state
                .map
                .gateways
                .iter()
                .filter(|(id, life)| is_new || self.access.gateways.is_up(now, (**id, **life)));
            let awaited = lanes.map(|(id, _)| (id.number, *id)).collect();
            Inquiry {
                token: *last_token,
                began: now,
                due: now,
                awaited,
                answers: BTreeMap::new(),
                room: MAX_SAMPLES,
            }
        });
        if !inquiry.awaited.is_empty() && now - inquiry.began < PATIENCE {
            inquiry.ask_if_due(world, id);
            return None;
        }
        let Inquiry { answers, .. } = under_way.remove(&key)?;
        let silent = state.users_of(volume).filter(|lane| !answers.contains_key(&lane.number));
        let silent = silent.map(|lane| state.name_of(lane.into())).collect();
        let samples = answers
            .values()
            .flat_map(|(lane, all)| all.iter().map(|it| describe(state, *lane, it)));
        Some(Ok(Reply::Latency(LatencyHistory::of(samples.collect(), silent))))
    }
}

impl Inquiry {
    fn ask_if_due(&mut self, world: &mut World, volume: VolumeId) {
        if world.now >= self.due {
            self.due = world.now + ASK_AGAIN;
            for lane in self.awaited.values() {
                world.tell_gateway(*lane, ToGateway::AskLatencies { token: self.token, volume });
            }
        }
    }
}

fn describe(state: &State, lane: GatewayId, sample: &Sample) -> LatencySample {
    let node = |id: Option<NodeId>| id.map(|id| state.name_of(id.into()));
    let volume =
        |id| state.catalogue.get(id).map_or("a deleted volume".into(), |it| it.name.clone());
    let (cause, culprit) = sample
        .blame
        .map(|blame| match blame {
            Blame::Limit => (Cause::Limit, None),
            Blame::Node(id) => (Cause::Node, node(id)),
            Blame::Neighbour(id) => (Cause::Neighbour, id.map(volume)),
            Blame::Repair => (Cause::Repair, None),
            Blame::Stalled(id) => (Cause::Stalled, node(id)),
            Blame::Gateway => (Cause::Gateway, None),
            Blame::Throttled => (Cause::Throttled, None),
            Blame::Unknown(id) => (Cause::Unknown, node(id)),
        })
        .unzip();
    let millis = |micros: u32| f64::from(micros) / 1000.0;
    LatencySample {
        unix_ms: 1000 * u64::from(sample.unix_seconds),
        seconds: sample.seconds.into(),
        gateway: state.name_of(lane.into()),
        requests: sample.requests.into(),
        p50_ms: millis(sample.p50_us),
        p99_ms: millis(sample.p99_us),
        max_ms: millis(sample.max_us),
        cause,
        cause_percent: Some(sample.percent),
        culprit: culprit.flatten(),
    }
}
