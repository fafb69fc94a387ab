use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{GatewayId, Incarnation, Peer, VolumeId};
use ballast_monitor::admin::{
    Answer, Error, ImportStep, Key, Order, Query, Reply, Request, SnapshotOrder, VolumeOrder,
};
use ballast_wire::Message;
use ballast_wire::control::{AttachError, FromGateway, Grant, Tenure, ToGateway};
use ballast_wire::origin::{ClientReport, Origin};

use crate::harness::Quorum;
use crate::{create, seconds};

const MOMENT: Duration = Duration::from_millis(250);

/// Speaks for one incarnation of a gateway, about the volume `v`.
#[derive(Clone, Copy)]
pub struct Gateway(pub GatewayId, pub Incarnation);

pub fn cluster() -> Quorum {
    let mut quorum = Quorum::new(3, 0);
    quorum.ask(1, create("v")).unwrap();
    quorum
}

pub fn order(quorum: &mut Quorum, order: VolumeOrder) -> Answer {
    quorum.ask(1, Request::Order(Order::Volume { name: "v".into(), order }))
}

impl Gateway {
    pub fn boot(quorum: &mut Quorum, number: u32) -> Self {
        Self::boot_lane(quorum, GatewayId { number, lane: 0 })
    }

    pub fn boot_lane(quorum: &mut Quorum, id: GatewayId) -> Self {
        Self::boot_on(quorum, id, None)
    }

    pub fn boot_on(quorum: &mut Quorum, id: GatewayId, machine_boot: Option<u64>) -> Self {
        quorum.sent.clear();
        let gateway = Self(id, Incarnation(0));
        let nonce = quorum.random();
        let boot = |replaces| FromGateway::Boot {
            machine_boot,
            nonce,
            name: format!("g{}", id.number),
            replaces,
            version: Default::default(),
        };
        gateway.say(quorum, boot(None));
        let occupied = gateway.heard(quorum).find(|it| matches!(it, ToGateway::Occupied { .. }));
        if let Some(ToGateway::Occupied { incarnation, .. }) = occupied {
            gateway.say(quorum, boot(Some(incarnation)));
        }
        let Some(ToGateway::Welcome { incarnation, .. }) = gateway.last_heard(quorum) else {
            panic!()
        };
        Self(gateway.0, incarnation)
    }

    pub fn say(self, quorum: &mut Quorum, message: FromGateway) {
        quorum.deliver(
            quorum.leader().unwrap(),
            Peer::Gateway(self.0),
            Message::FromGateway(message),
        );
        quorum.run(MOMENT);
    }

    /// The latest first.
    pub fn heard(self, quorum: &Quorum) -> impl Iterator<Item = ToGateway> {
        quorum.sent.iter().rev().filter_map(move |sent| match sent {
            (to, Message::ToGateway(it)) if *to == Peer::Gateway(self.0) => Some(it.clone()),
            _ => None,
        })
    }

    fn last_heard(self, quorum: &Quorum) -> Option<ToGateway> {
        self.heard(quorum).next()
    }

    pub fn attach(self, quorum: &mut Quorum, token: u64) -> Option<Result<Grant, AttachError>> {
        self.resume(quorum, token, None)
    }

    fn resume(
        self,
        quorum: &mut Quorum,
        token: u64,
        resumes: Option<Tenure>,
    ) -> Option<Result<Grant, AttachError>> {
        self.say(
            quorum,
            FromGateway::Attach { incarnation: self.1, token, name: "v".into(), resumes },
        );
        self.outcome(quorum, token)
    }

    pub fn attach_export(
        self,
        quorum: &mut Quorum,
        token: u64,
        name: &str,
    ) -> Option<Result<Grant, AttachError>> {
        let (incarnation, name) = (self.1, name.into());
        self.say(quorum, FromGateway::Attach { incarnation, token, name, resumes: None });
        self.outcome(quorum, token)
    }

    pub fn detach(self, quorum: &mut Quorum, token: u64, volume: VolumeId) {
        let incarnation = self.1;
        self.say(quorum, FromGateway::Detach { incarnation, token, volume });
    }

    fn tenure(self, quorum: &mut Quorum) -> Option<Tenure> {
        Some(Tenure { volume: self.attach(quorum, 1)?.ok()?.volume, incarnation: self.1 })
    }

    pub fn outcome(self, quorum: &Quorum, asked: u64) -> Option<Result<Grant, AttachError>> {
        self.heard(quorum).find_map(|message| match message {
            ToGateway::Attached { token, result, .. } if token == asked => Some(result),
            _ => None,
        })
    }

    pub fn renew_for(self, quorum: &mut Quorum, duration: Duration) {
        for sent in 0..duration.div_duration_f32(MOMENT).clamped::<u64>() {
            self.say(quorum, FromGateway::Renew { incarnation: self.1, sent });
        }
    }
}

#[test]
fn a_volume_opens_on_one_gateway_at_a_time_but_moves_without_an_error() {
    let quorum = &mut cluster();
    let (first, second) = (Gateway::boot(quorum, 1), Gateway::boot(quorum, 2));
    let grant = first.attach(quorum, 1).unwrap().unwrap();
    assert_eq!(second.attach(quorum, 1), None);
    first.renew_for(quorum, seconds(1));
    assert_eq!(second.outcome(quorum, 1), Some(Err(AttachError::InUse("g1".into()))));

    assert_eq!(second.attach(quorum, 2), None);
    first.say(quorum, FromGateway::Detach { incarnation: first.1, token: 2, volume: grant.volume });
    let moved = second.outcome(quorum, 2).unwrap().unwrap();
    assert!(moved.exclusive && moved.fence == grant.fence);

    second
        .say(quorum, FromGateway::Detach { incarnation: second.1, token: 3, volume: grant.volume });
    quorum.sent.clear();
    assert_eq!(first.attach(quorum, 1), None, "a stray copy of the first attach");
    assert_eq!(order(quorum, VolumeOrder::Delete), Ok(Reply::Done));
}

#[test]
fn a_silent_holder_is_waited_out_afresh_by_a_new_leader_and_then_ended() {
    let quorum = &mut cluster();
    let (first, second) = (Gateway::boot(quorum, 1), Gateway::boot(quorum, 2));
    let grant = first.attach(quorum, 1).unwrap().unwrap();
    quorum.run(seconds(4));
    quorum.kill(quorum.leader().unwrap());
    quorum.run(seconds(1));
    second.attach(quorum, 1);
    quorum.run(seconds(3));
    assert_eq!(second.outcome(quorum, 1), None);
    quorum.run(seconds(3));
    assert!(second.outcome(quorum, 1).unwrap().unwrap().fence > grant.epoch);
    first.renew_for(quorum, MOMENT);
    assert_eq!(first.last_heard(quorum), Some(ToGateway::Ended { incarnation: first.1 }));
}

#[test]
fn a_restarted_gateway_takes_its_volume_back_at_once_but_another_must_wait() {
    let quorum = &mut cluster();
    let grant = Gateway::boot(quorum, 1).attach(quorum, 1).unwrap().unwrap();
    let again = Gateway::boot(quorum, 1).attach(quorum, 1).unwrap().unwrap();
    assert!(again.fence > grant.epoch);

    Gateway::boot(quorum, 1);
    let other = Gateway::boot(quorum, 2);
    assert_eq!(other.attach(quorum, 1), None);
    quorum.run(seconds(5));
    assert!(other.outcome(quorum, 1).unwrap().is_ok());
}

#[test]
fn a_volume_is_shared_only_once_its_lease_has_been_given_up() {
    let quorum = &mut cluster();
    let (first, second) = (Gateway::boot(quorum, 1), Gateway::boot(quorum, 2));
    first.attach(quorum, 1);
    order(quorum, VolumeOrder::Share(true)).unwrap();
    assert_eq!(second.attach(quorum, 1), None);
    let Some(ToGateway::Changed { grant, .. }) = first.last_heard(quorum) else { panic!() };
    let Grant { volume, revision, exclusive: false, .. } = grant else { panic!() };
    first.say(quorum, FromGateway::Heeded { incarnation: first.1, volume, revision });
    assert!(!second.outcome(quorum, 1).unwrap().unwrap().exclusive);
}

#[test]
fn a_gateway_opens_only_what_is_granted_to_it() {
    let quorum = &mut cluster();
    order(quorum, VolumeOrder::Grant(Some(vec!["g2".into()]))).unwrap();
    assert_eq!(Gateway::boot(quorum, 1).attach(quorum, 1), Some(Err(AttachError::Forbidden)));
    assert!(Gateway::boot(quorum, 2).attach(quorum, 1).unwrap().is_ok());
    assert!(matches!(order(quorum, VolumeOrder::Resize(512)), Err(Error::Refused(_))));
}

#[test]
fn a_stray_boot_of_a_dead_gateway_does_not_end_its_successor() {
    let mut quorum = cluster();
    let first = Gateway::boot(&mut quorum, 0);
    let live = Gateway::boot(&mut quorum, 0);
    for replaces in [None, Some(first.1)] {
        live.say(
            &mut quorum,
            FromGateway::Boot {
                machine_boot: None,
                nonce: 1,
                name: "g0".into(),
                replaces,
                version: Default::default(),
            },
        );
        live.say(&mut quorum, FromGateway::Renew { incarnation: live.1, sent: 0 });
        assert!(matches!(live.last_heard(&quorum), Some(ToGateway::Renewed { .. })));
    }
}

#[test]
fn a_detach_that_a_thousand_others_overtook_still_releases_the_volume() {
    let mut quorum = cluster();
    let gateway = Gateway::boot(&mut quorum, 1);
    let volume = gateway.attach(&mut quorum, 1).unwrap().unwrap().volume;
    let detach = |token, volume| FromGateway::Detach { incarnation: gateway.1, token, volume };
    for token in 3..1100 {
        let other = Message::FromGateway(detach(token, VolumeId(token)));
        quorum.deliver(quorum.leader().unwrap(), Peer::Gateway(gateway.0), other);
        quorum.run(Duration::from_millis(10));
    }
    gateway.say(&mut quorum, detach(2, volume));
    assert!(gateway.heard(&quorum).any(|it| matches!(it, ToGateway::Done { token: 2, .. })));
    let Ok(Reply::Status(status)) = quorum.ask(1, Request::Query(Query::Status)) else { panic!() };
    assert_eq!(status.gateways[0].open_volumes, 0);
}

#[test]
fn an_order_that_needs_a_volume_closed_is_refused_though_its_gateway_reloads_meanwhile() {
    for order in [VolumeOrder::Delete, VolumeOrder::Rename("w".into())] {
        let quorum = &mut cluster();
        let tenure = Gateway::boot(quorum, 1).tenure(quorum);
        let key = Key(quorum.random().into());
        quorum.submit(1, key, Request::Order(Order::Volume { name: "v".into(), order }));
        let next = Gateway::boot(quorum, 1);
        assert!(next.resume(quorum, 1, tenure).unwrap().is_ok());
        next.renew_for(quorum, seconds(1));
        assert_eq!(quorum.answer(key), Some(Err(Error::Refused("v is open on g1".into()))));
    }
}

#[test]
fn a_tenure_is_not_resumed_once_another_gateway_has_had_the_volume() {
    let quorum = &mut cluster();
    let tenure = Gateway::boot(quorum, 1).tenure(quorum);
    let (next, other) = (Gateway::boot(quorum, 1), Gateway::boot(quorum, 2));
    other.attach(quorum, 1);
    quorum.run(seconds(5));
    let volume = other.outcome(quorum, 1).unwrap().unwrap().volume;
    other.say(quorum, FromGateway::Detach { incarnation: other.1, token: 2, volume });
    assert_eq!(next.resume(quorum, 1, tenure), Some(Err(AttachError::Lapsed)));
    assert!(next.attach(quorum, 2).unwrap().is_ok());
}

#[test]
fn a_tenure_is_resumed_at_once_from_a_lane_that_the_next_program_lacks() {
    let quorum = &mut cluster();
    let lost = Gateway::boot_lane(quorum, GatewayId { number: 1, lane: 1 });
    let tenure = lost.tenure(quorum);
    let grant = Gateway::boot(quorum, 1).resume(quorum, 1, tenure).unwrap().unwrap();
    assert!(grant.fence.0 > 0);
}

fn import(token: u64, step: ImportStep) -> Request {
    Request::Order(Order::Import { volume: "v".into(), token, step })
}

fn snapshot(quorum: &mut Quorum, name: &str, order: SnapshotOrder) -> Answer {
    quorum.ask(1, Request::Order(Order::Snapshot { volume: "v".into(), name: name.into(), order }))
}

/// The first step of an import that has just checked `v` against its first snapshot.
fn beginning(quorum: &mut Quorum) -> ImportStep {
    let queries = [Query::Volume { name: "v".into() }, Query::Snapshots { volume: "v".into() }];
    match queries.map(|query| quorum.ask(1, Request::Query(query))) {
        [Ok(Reply::Volume(volume)), Ok(Reply::Snapshots(all))] => {
            ImportStep::Begin { base: all[0].id, uses: volume.uses }
        }
        other => panic!("{other:?}"),
    }
}

#[track_caller]
fn assert_refused(answer: Answer, words: &str) {
    assert!(matches!(&answer, Err(Error::Refused(why)) if why.contains(words)), "{answer:?}");
}

#[test]
fn an_import_does_not_begin_if_a_guest_has_come_since_its_check() {
    let quorum = &mut cluster();
    snapshot(quorum, "base", SnapshotOrder::Create).unwrap();
    let (guest, begin) = (Gateway::boot(quorum, 1), beginning(quorum));
    let volume = guest.attach(quorum, 1).unwrap().unwrap().volume;
    let (key, despite_guest) = (Key(quorum.random().into()), beginning(quorum));
    quorum.submit(1, key, import(7, despite_guest));
    guest.renew_for(quorum, seconds(2));
    assert_refused(quorum.answer(key).unwrap(), "v is open on g1");

    guest.say(quorum, FromGateway::Detach { incarnation: guest.1, token: 2, volume });
    assert_refused(quorum.ask(1, import(7, begin)), "was opened or changed");
    assert!(guest.attach(quorum, 3).unwrap().is_ok());
}

#[test]
fn only_its_last_import_opens_a_volume_and_not_once_that_has_finished() {
    let quorum = &mut cluster();
    snapshot(quorum, "base", SnapshotOrder::Create).unwrap();
    let (first, gateway) = (beginning(quorum), Gateway::boot(quorum, 1));
    quorum.ask(1, import(7, first.clone())).unwrap();
    assert_refused(quorum.ask(1, import(8, first)), "`ballast snapshot rollback v@base`");
    snapshot(quorum, "base", SnapshotOrder::Rollback).unwrap();
    let second = beginning(quorum);
    quorum.ask(1, import(8, second)).unwrap();
    use ImportStep::{Finish, Resize, Snapshot, Undo};
    for step in [Resize(1 << 40), Snapshot("s".into()), Finish(None), Undo] {
        assert_refused(quorum.ask(1, import(7, step)), "no longer has v");
    }

    let attach = |quorum: &mut Quorum, token, name: &str| {
        let (incarnation, name) = (gateway.1, name.into());
        gateway.say(quorum, FromGateway::Attach { incarnation, token, name, resumes: None });
        gateway.outcome(quorum, token).unwrap().map(|grant| grant.volume)
    };
    let volume = attach(quorum, 1, "v~8").unwrap();
    assert_eq!(attach(quorum, 2, "v"), Err(AttachError::Importing));
    assert_eq!(attach(quorum, 3, "v~7"), Err(AttachError::NotImporting));
    assert_eq!(attach(quorum, 4, "v~08"), Err(AttachError::NotImporting));

    let key = Key(quorum.random().into());
    quorum.submit(1, key, import(8, Finish(Some("new".into()))));
    gateway.renew_for(quorum, seconds(2));
    assert_refused(quorum.answer(key).unwrap(), "v is open on g1");
    gateway.say(quorum, FromGateway::Detach { incarnation: gateway.1, token: 5, volume });
    assert!(quorum.ask(1, import(8, Finish(Some("base".into())))).is_err());
    assert_eq!(attach(quorum, 6, "v"), Err(AttachError::Importing));
    quorum.ask(1, import(8, Finish(Some("new".into())))).unwrap();
    assert_eq!(attach(quorum, 7, "v~8"), Err(AttachError::NotImporting));
    assert!(attach(quorum, 8, "v").is_ok() && attach(quorum, 9, "v@new").is_ok());
}

#[test]
fn a_gateway_that_died_while_it_waited_for_a_volume_has_not_taken_it() {
    let quorum = &mut cluster();
    let first @ Gateway(_, incarnation) = Gateway::boot(quorum, 1);
    let volume = first.attach(quorum, 1).unwrap().unwrap().volume;
    let report = ClientReport { present: [Origin::default()].into(), ..ClientReport::default() };
    first.say(quorum, FromGateway::Clients { incarnation, token: 2, volume, report });
    assert!(Gateway::boot(quorum, 2).attach(quorum, 1).is_none());
    quorum.run(seconds(30));
    let back = Gateway::boot(quorum, 1);
    back.attach(quorum, 1);
    back.renew_for(quorum, seconds(2));
    let grant = back.outcome(quorum, 1).unwrap().expect("its guest is not shut out");
    assert!(grant.doors[0].may_write);
}

#[test]
fn a_lane_that_boots_under_an_old_leader_is_retired_only_after_a_silence_of_its_own() {
    let quorum = &mut cluster();
    quorum.run(seconds(20));
    for (silence, is_retired) in [(10, false), (20, true)] {
        let gateway = Gateway::boot(quorum, 1);
        quorum.run(seconds(silence));
        gateway.renew_for(quorum, MOMENT);
        let ended = ToGateway::Ended { incarnation: gateway.1 };
        assert_eq!(gateway.last_heard(quorum) == Some(ended), is_retired);
    }
}
