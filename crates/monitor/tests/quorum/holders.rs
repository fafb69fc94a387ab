//! Holders that have ended, or that stand beside another, before an upgrade has finished and after.

use ballast_map::{Format, GatewayId};
use ballast_monitor::admin::{
    AttachMode, Error, Key, Order, Reply, Request, SnapshotOrder, VolumeOrder,
};
use ballast_wire::control::{AttachError, DomainStep, FromGateway, Grant, Writer};
use ballast_wire::origin::{ClientReport, Origin};

use crate::attachments::{attachments, is_attached};
use crate::harness::Quorum;
use crate::leases::{Gateway, cluster, order};
use crate::{create, seconds};

pub fn in_both_formats(test: impl Fn(&mut Quorum)) {
    for format in [Format::OLDEST, Format::NEWEST] {
        println!("in format {format}");
        let mut quorum = Quorum::in_format(format, 3, 0);
        quorum.ask(1, create("v")).unwrap();
        test(&mut quorum);
    }
}

pub fn attach(quorum: &mut Quorum, holder: &str, mode: AttachMode) -> String {
    match order(quorum, VolumeOrder::Attach { holder: holder.into(), mode }) {
        Ok(Reply::Attached { export }) => export,
        other => panic!("{other:?}"),
    }
}

/// The exports of a source and its target.
fn two_sides(quorum: &mut Quorum) -> [String; 2] {
    [attach(quorum, "source", AttachMode::Plain), attach(quorum, "target", AttachMode::Migrating)]
}

/// Gives an order, and does not wait for the holders to heed it.
pub fn begin(quorum: &mut Quorum, order: Order) -> Key {
    let key = Key::dated(1 + quorum.now.0 / 1_000_000, quorum.random());
    quorum.submit(1, key, Request::Order(order));
    quorum.run(seconds(1) / 4);
    key
}

pub fn about_v(order: VolumeOrder) -> Order {
    Order::Volume { name: "v".into(), order }
}

#[test]
fn a_target_that_has_changed_lanes_writes_once_its_source_is_detached() {
    for lanes in [[0, 1], [1, 0]] {
        in_both_formats(|quorum| {
            let [_, export] = two_sides(quorum);
            let [old, new] = lanes.map(|lane| GatewayId { number: 2, lane });
            Gateway::boot_lane(quorum, old).attach_export(quorum, 1, &export).unwrap().unwrap();
            let [_, target] = [old, new].map(|lane| Gateway::boot_lane(quorum, lane));
            let grant = target.attach_export(quorum, 1, &export).unwrap().unwrap();
            begin(quorum, about_v(VolumeOrder::Detach(Some("source".into()))));
            for _ in 0..7 {
                target.renew_for(quorum, seconds(1));
                assert!(!target.heed(quorum).doors.is_empty(), "the guest is cut off");
            }
            target.write(quorum, 2, &grant, Writer::Unknown);
            assert!(target.outcome(quorum, 2).unwrap().unwrap().doors[0].may_write);
        });
    }
}

#[test]
fn a_source_that_connects_after_its_target_on_one_gateway_writes() {
    in_both_formats(|quorum| {
        let ([source, target], gateway) = (two_sides(quorum), Gateway::boot(quorum, 1));
        let grant = gateway.attach_export(quorum, 1, &source).unwrap().unwrap();
        gateway.detach(quorum, 2, grant.volume);
        gateway.attach_export(quorum, 3, &target).unwrap().unwrap();
        gateway.write(quorum, 4, &grant, Writer::Unknown);
        assert!(gateway.outcome(quorum, 4).unwrap().unwrap().doors[0].may_write);
    });
}

#[test]
fn a_volume_is_not_shared_while_its_target_may_be_a_replaced_vms() {
    in_both_formats(|quorum| {
        two_sides(quorum);
        order(quorum, VolumeOrder::Detach(Some("replaced".into()))).unwrap();
        assert!(matches!(order(quorum, VolumeOrder::Share(true)), Err(Error::Refused(_))));
        order(quorum, VolumeOrder::Detach(Some("target".into()))).unwrap();
        order(quorum, VolumeOrder::Share(true)).unwrap();
    });
}

#[test]
fn a_source_writes_no_new_layer_that_its_target_has_yet_to_hear_of() {
    in_both_formats(|quorum| {
        let [source, target] = two_sides(quorum);
        Gateway::boot(quorum, 2).attach_export(quorum, 1, &target).unwrap().unwrap();
        let (volume, name) = ("v".into(), "s".into());
        begin(quorum, Order::Snapshot { volume, name, order: SnapshotOrder::Create });
        let grant = Gateway::boot(quorum, 1).attach_export(quorum, 1, &source);
        assert!(grant.is_none_or(|it| it.unwrap().view.unwrap().is_paused));
    });
}

#[test]
fn a_gateway_that_has_just_restarted_is_not_taken_for_silent() {
    in_both_formats(|quorum| {
        let ((old, _), other) = (Gateway::start_domain(quorum, 1), Gateway::boot(quorum, 2));
        old.renew_for(quorum, seconds(6));
        let new = Gateway::boot(quorum, 1);
        other.step(quorum, 1, DomainStep::Start);
        new.renew_for(quorum, seconds(1));
        assert!(is_attached(other.stepped(quorum, 1)));
        assert_eq!(attachments(quorum), ["g1 Writer"]);
    });
}

#[test]
fn unsharing_bars_a_gateway_that_has_restarted() {
    in_both_formats(|quorum| {
        order(quorum, VolumeOrder::Share(true)).unwrap();
        let old = Gateway::boot(quorum, 1);
        let Grant { volume, .. } = old.attach(quorum, 1).unwrap().unwrap();
        let report = ClientReport { present: [Origin::default()].into(), ..Default::default() };
        old.say(quorum, FromGateway::Clients { incarnation: old.1, token: 2, volume, report });
        let new = Gateway::boot(quorum, 1);
        order(quorum, VolumeOrder::Share(false)).unwrap();
        assert!(matches!(new.attach(quorum, 1), Some(Err(AttachError::Barred(_)))));
    });
}

#[test]
fn an_owner_that_returns_displaces_a_reader_and_waits_until_that_has_let_go() {
    let quorum = &mut cluster();
    let [source, target] = two_sides(quorum);
    let [home, other] = [1, 2].map(|number| Gateway::boot(quorum, number));
    other.attach_export(quorum, 1, &target).unwrap().unwrap();
    let Grant { volume, .. } = other.attach(quorum, 2).unwrap().unwrap();
    home.attach_export(quorum, 1, &source);
    other.renew_for(quorum, seconds(2));
    assert!(other.heed(quorum).doors.is_empty());
    assert_eq!(home.outcome(quorum, 1), None);
    other.detach(quorum, 3, volume);
    assert!(home.outcome(quorum, 1).unwrap().unwrap().exclusive);
    assert!(!other.attach_export(quorum, 4, &target).unwrap().unwrap().exclusive);
}
