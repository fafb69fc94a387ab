//! A gateway that has lost a name's clients is barred from it once the name leads to other data.

use ballast_map::{GatewayId, Incarnation};
use ballast_monitor::admin::{
    Answer, AttachMode, EventKind, Key, Order, Query, Reply, Request, SnapshotOrder, VolumeOrder,
};
use ballast_wire::control::{AttachError, FromGateway, Grant};
use ballast_wire::origin::{ClientReport, Identity, Origin, Origins};

use crate::harness::Quorum;
use crate::leases::{Gateway, cluster, order};
use crate::{create, seconds};

const REMOTE: Origin = Origin { boot: None, identity: None };
const LOCAL: Origin = Origin { boot: Some(1), identity: None };
const PROCESS: Origin =
    Origin { identity: Some(Identity::Process { namespace: 1, pid: 7 }), ..LOCAL };

fn about_snapshot(quorum: &mut Quorum, order: SnapshotOrder) -> Answer {
    quorum.ask(1, Request::Order(Order::Snapshot { volume: "v".into(), name: "s".into(), order }))
}

/// With a snapshot `v@s`.
fn start() -> Quorum {
    let mut quorum = cluster();
    about_snapshot(&mut quorum, SnapshotOrder::Create).unwrap();
    quorum
}

fn roll_back(quorum: &mut Quorum) {
    about_snapshot(quorum, SnapshotOrder::Rollback).unwrap();
}

fn present(origins: &[Origin]) -> ClientReport {
    ClientReport { present: origins.iter().copied().collect(), ..ClientReport::default() }
}

/// One life of gateway 1, and what it has asked for.
struct Lane {
    gateway: Gateway,
    token: u64,
    grant: Option<Grant>,
}

impl Lane {
    fn boot(quorum: &mut Quorum) -> Self {
        Self { gateway: Gateway::boot(quorum, 1), token: 0, grant: None }
    }

    fn serving(quorum: &mut Quorum, name: &str, origin: Origin) -> Self {
        let mut lane = Self::boot(quorum);
        lane.open(quorum, name).unwrap();
        lane.report(quorum, present(&[origin]));
        lane
    }

    fn next(&mut self) -> (Incarnation, u64) {
        self.token += 1;
        (self.gateway.1, self.token)
    }

    fn open(&mut self, quorum: &mut Quorum, name: &str) -> Result<(), AttachError> {
        self.token += 1;
        let outcome = self.gateway.attach_export(quorum, self.token, name);
        outcome.unwrap().map(|grant| self.grant = Some(grant))
    }

    fn report(&mut self, quorum: &mut Quorum, report: ClientReport) {
        let ((incarnation, token), volume) = (self.next(), self.grant.as_ref().unwrap().volume);
        self.gateway.say(quorum, FromGateway::Clients { incarnation, token, volume, report });
    }

    /// Its last clients leave, but for those that are `lost`.
    fn close(&mut self, quorum: &mut Quorum, lost: &[Origin]) {
        self.report(quorum, ClientReport { lost: present(lost).present, ..present(&[]) });
        self.token += 1;
        self.gateway.detach(quorum, self.token, self.grant.take().unwrap().volume);
    }
}

/// The lost clients for whose sake gateway 1 is refused the name, in a new life.
fn bar_on(quorum: &mut Quorum, name: &str) -> Origins {
    let mut lane = Lane::boot(quorum);
    match lane.open(quorum, name) {
        Err(AttachError::Barred(lost)) => return lost,
        result => result.unwrap(),
    }
    lane.close(quorum, &[]);
    Origins::new()
}

#[test]
fn a_dead_gateway_is_barred_by_a_rollback_and_no_time_lifts_that() {
    let quorum = &mut start();
    Lane::serving(quorum, "v", LOCAL);
    quorum.run(seconds(60));
    Gateway::boot(quorum, 1).renew_for(quorum, seconds(120));
    assert_eq!(bar_on(quorum, "v"), [].into(), "nothing has changed yet");
    roll_back(quorum);
    Gateway::boot(quorum, 1).renew_for(quorum, seconds(120));
    assert_eq!(bar_on(quorum, "v"), [LOCAL].into());
    Gateway::boot(quorum, 2).attach(quorum, 1).unwrap().unwrap();
}

#[test]
fn so_is_one_that_lost_a_client_on_another_lane_and_stayed_up() {
    let quorum = &mut start();
    let gateway = Gateway::boot_lane(quorum, GatewayId { number: 1, lane: 1 });
    let mut lane = Lane { gateway, token: 0, grant: None };
    lane.open(quorum, "v").unwrap();
    lane.report(quorum, present(&[LOCAL, REMOTE]));
    lane.close(quorum, &[REMOTE]);
    roll_back(quorum);
    assert_eq!(bar_on(quorum, "v"), [REMOTE].into());
}

#[test]
fn a_gateway_whose_clients_have_left_is_not_barred_though_an_old_report_comes_late() {
    let quorum = &mut start();
    let mut lane = Lane::serving(quorum, "v", REMOTE);
    lane.report(quorum, present(&[]));
    lane.token -= 2;
    lane.report(quorum, present(&[REMOTE]));
    quorum.run(seconds(10));
    roll_back(quorum);
    assert_eq!(bar_on(quorum, "v"), [].into());
}

#[test]
fn a_name_that_is_given_to_anything_else_is_barred_until_its_guests_are_forgotten() {
    let of_w =
        |order| Request::Order(Order::Snapshot { volume: "w".into(), name: "s".into(), order });
    let rename = Order::Volume { name: "w".into(), order: VolumeOrder::Rename("v".into()) };
    for vacate in [VolumeOrder::Delete, VolumeOrder::Rename("old".into())] {
        let clone = of_w(SnapshotOrder::Clone(vec!["v".into()]));
        for reuse in [create("v"), clone, Request::Order(rename.clone())] {
            let quorum = &mut cluster();
            Lane::serving(quorum, "v", REMOTE).close(quorum, &[REMOTE]);
            order(quorum, vacate.clone()).unwrap();
            for request in [create("w"), of_w(SnapshotOrder::Create), reuse] {
                quorum.ask(1, request).unwrap();
            }
            assert_eq!(bar_on(quorum, "v"), [REMOTE].into());
            order(quorum, VolumeOrder::ForgetGuests).unwrap();
            assert_eq!(bar_on(quorum, "v"), [].into());
        }
    }
}

#[test]
fn a_snapshots_reader_is_barred_by_its_deletion_and_forgotten_though_the_volume_is_in_use() {
    let quorum = &mut start();
    Lane::serving(quorum, "v@s", REMOTE).close(quorum, &[REMOTE]);
    roll_back(quorum);
    assert_eq!(bar_on(quorum, "v@s"), [].into());
    about_snapshot(quorum, SnapshotOrder::Delete).unwrap();
    about_snapshot(quorum, SnapshotOrder::Create).unwrap();
    assert_eq!(bar_on(quorum, "v@s"), [REMOTE].into());

    let user = Gateway::boot(quorum, 2);
    user.attach(quorum, 1).unwrap().unwrap();
    let forget = Order::Volume { name: "v".into(), order: VolumeOrder::ForgetGuests };
    let asked = Key(quorum.random().into());
    quorum.submit(1, asked, Request::Order(forget));
    user.renew_for(quorum, seconds(3));
    assert!(matches!(quorum.answer(asked), Some(Ok(_))));
    assert_eq!(bar_on(quorum, "v@s"), [].into());
}

#[test]
fn guests_are_forgotten_at_the_first_try_though_their_dead_gateway_still_holds_the_volume() {
    let quorum = &mut start();
    Lane::serving(quorum, "v", REMOTE);
    order(quorum, VolumeOrder::ForgetGuests).unwrap();
    roll_back(quorum);
    assert_eq!(bar_on(quorum, "v"), [].into());
}

#[test]
fn only_a_client_that_can_be_recognised_undoes_its_loss_by_returning_and_leaving() {
    for (origin, barred) in [(PROCESS, [].into()), (LOCAL, [LOCAL].into())] {
        let quorum = &mut start();
        Lane::serving(quorum, "v", origin);
        Lane::serving(quorum, "v", origin).close(quorum, &[]);
        roll_back(quorum);
        assert_eq!(bar_on(quorum, "v"), barred);
    }
}

#[test]
fn a_reload_that_keeps_every_client_undoes_no_earlier_loss() {
    let quorum = &mut start();
    Lane::serving(quorum, "v", REMOTE);
    let mut old = Lane::serving(quorum, "v", LOCAL);
    old.report(quorum, present(&[LOCAL, REMOTE]));
    let mut new = Lane::serving(quorum, "v", LOCAL);
    new.report(quorum, ClientReport { kept_from: Some(old.gateway.1), ..present(&[LOCAL]) });
    new.close(quorum, &[]);
    roll_back(quorum);
    assert_eq!(bar_on(quorum, "v"), [REMOTE].into());
}

#[test]
fn proof_lifts_a_bar_only_for_the_clients_that_it_names_and_on_its_own_gateway() {
    let quorum = &mut start();
    let mut lane = Lane::serving(quorum, "v", PROCESS);
    lane.report(quorum, present(&[PROCESS, LOCAL]));
    quorum.run(seconds(10));
    roll_back(quorum);
    for (number, ended, left) in [(2, LOCAL, 2), (1, PROCESS, 1), (1, LOCAL, 0)] {
        let proof = FromGateway::ClientsEnded { token: 1, name: "v".into(), ended: [ended].into() };
        Gateway::boot(quorum, number).say(quorum, proof);
        assert_eq!(bar_on(quorum, "v").len(), left);
    }
}

#[test]
fn an_attachment_bars_the_lost_clients_that_it_replaces_before_it_has_written() {
    for mode in [AttachMode::Plain, AttachMode::Force, AttachMode::Migrating] {
        let quorum = &mut cluster();
        Lane::serving(quorum, "v", REMOTE).close(quorum, &[REMOTE]);
        order(quorum, VolumeOrder::Attach { holder: "new".into(), mode }).unwrap();
        assert_eq!(bar_on(quorum, "v").is_empty(), mode == AttachMode::Migrating);
    }
}

#[test]
fn a_volume_that_is_no_longer_shared_is_barred_where_it_has_lost_clients() {
    let quorum = &mut cluster();
    order(quorum, VolumeOrder::Share(true)).unwrap();
    Lane::serving(quorum, "v", REMOTE).close(quorum, &[REMOTE]);
    assert_eq!(bar_on(quorum, "v"), [].into());
    order(quorum, VolumeOrder::Share(false)).unwrap();
    assert_eq!(bar_on(quorum, "v"), [REMOTE].into());
}

#[test]
fn a_guest_that_keeps_trying_is_named_once_in_the_events_and_in_the_status_while_it_tries() {
    let quorum = &mut start();
    let mut lane = Lane::serving(quorum, "v", REMOTE);
    lane.close(quorum, &[REMOTE]);
    roll_back(quorum);
    let named = |quorum: &mut Quorum| match quorum.ask(1, Request::Query(Query::Status)) {
        Ok(Reply::Status(status)) => status.stale_guests.len(),
        other => panic!("{other:?}"),
    };
    lane.open(quorum, "v").unwrap_err();
    assert_eq!(named(quorum), 0);
    for _ in 0..8 {
        lane.gateway.renew_for(quorum, seconds(16));
        lane.open(quorum, "v").unwrap_err();
        assert_eq!(named(quorum), 1);
    }
    quorum.run(seconds(61));
    assert_eq!(named(quorum), 0);
    let Ok(Reply::Events(events)) = quorum.ask(1, Request::Query(Query::Events { after: 0 }))
    else {
        panic!()
    };
    assert_eq!(events.iter().filter(|it| it.kind == EventKind::StaleGuest).count(), 1);
}
