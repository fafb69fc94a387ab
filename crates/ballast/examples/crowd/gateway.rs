//! What a gateway of one lane says to the leader: its boot, its renewals, its volumes and their traffic.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{GatewayId, Incarnation, Version, VolumeId};
use ballast_wire::control::{FromGateway, ToGateway};
use ballast_wire::{Message, Traffic, VolumeTraffic};

use crate::troupe::Stage;

/// One open volume in so many is busy in any second.
const BUSY_ONE_IN: usize = 3;

pub struct Gateway {
    number: u32,
    incarnation: Option<Incarnation>,
    /// They are opened one at a time.
    open: Vec<VolumeId>,
}

pub fn volume_name(gateway: u32, number: u32) -> String {
    format!("volume-{gateway}-{number}")
}

impl Gateway {
    pub fn new(id: GatewayId) -> Self {
        Self { number: id.number, incarnation: None, open: Vec::new() }
    }

    pub fn handle(&mut self, message: ToGateway, stage: &Stage) -> Vec<Message> {
        let (incarnation, grant, next) = match message {
            ToGateway::Welcome { incarnation, .. } if self.incarnation.is_none() => {
                self.incarnation = Some(incarnation);
                stage.welcomed.fetch_add(1, Relaxed);
                return Vec::new();
            }
            ToGateway::Attached { incarnation, token, result: Ok(grant) }
                if token == self.token() =>
            {
                self.open.push(grant.volume);
                stage.attached.fetch_add(1, Relaxed);
                (incarnation, grant, self.attach(stage))
            }
            ToGateway::Changed { incarnation, grant } => (incarnation, grant, None),
            _ => return Vec::new(),
        };
        let (volume, revision) = (grant.volume, grant.revision);
        let heeded = FromGateway::Heeded { incarnation, volume, revision };
        [heeded].into_iter().chain(next).map(Message::FromGateway).collect()
    }

    pub fn beat(&mut self, number: u32, stage: &Stage) -> Vec<Message> {
        if !number.is_multiple_of(2) {
            return Vec::new();
        }
        let Some(incarnation) = self.incarnation else {
            return vec![Message::FromGateway(FromGateway::Boot {
                nonce: 1,
                name: format!("gateway-{}", self.number),
                replaces: None,
                version: Version::THIS,
                machine_boot: None,
            })];
        };
        let renewal = FromGateway::Renew { incarnation, sent: number.into() };
        let traffic = (number.is_multiple_of(4) && !self.open.is_empty()).then(|| self.traffic());
        let all = [renewal].into_iter().chain(self.attach(stage)).chain(traffic);
        all.map(Message::FromGateway).collect()
    }

    fn token(&self) -> u64 {
        1 + self.open.len() as u64
    }

    fn attach(&self, stage: &Stage) -> Option<FromGateway> {
        let (incarnation, next) = (self.incarnation?, self.open.len().exact::<u32>());
        (stage.may_attach.load(Relaxed) && next < stage.volumes_each).then(|| {
            let (token, name) = (self.token(), volume_name(self.number, next));
            FromGateway::Attach { incarnation, token, name, resumes: None }
        })
    }

    fn traffic(&self) -> FromGateway {
        let mut traffic = Traffic::default();
        for &volume in self.open.iter().step_by(BUSY_ONE_IN) {
            traffic.latency.record(Duration::from_micros(rand::random_range(200..2000)));
            let (reads, writes, bytes, p50_us, p99_us) = (30, 70, 1 << 20, 400, 1500);
            traffic.volumes.push(VolumeTraffic {
                volume,
                reads,
                writes,
                bytes,
                p50_us,
                p99_us,
                limited_us: 0,
            });
        }
        FromGateway::Traffic(traffic)
    }
}
