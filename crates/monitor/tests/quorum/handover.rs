//! A migration's target gets its volume only by an act of its source or of an operator.

use ballast_map::GatewayId;
use ballast_monitor::admin::{AttachMode, Error, Query, Reply, Request, VolumeOrder};
use ballast_wire::control::{
    Arrival, DomainStep, DoorRequest, FromGateway, Grant, ToGateway, Writer,
};

use crate::attachments::{attachments, is_attached, migration};
use crate::harness::Quorum;
use crate::holders::{about_v, attach, begin, in_both_formats};
use crate::leases::{Gateway, cluster, order};
use crate::seconds;

fn warnings(quorum: &mut Quorum) -> String {
    let Ok(Reply::Status(status)) = quorum.ask(1, Request::Query(Query::Status)) else { panic!() };
    status.warnings.join("\n")
}

fn detach(quorum: &mut Quorum, holder: &str) -> Result<Reply, Error> {
    order(quorum, VolumeOrder::Detach(Some(holder.into())))
}

/// As [`migration`], with the holders `source` and `target`.
fn migration_by_hand(quorum: &mut Quorum) -> (Gateway, Gateway, Grant) {
    let [source, target] = [1, 2].map(|number| Gateway::boot(quorum, number));
    let export = attach(quorum, "source", AttachMode::Plain);
    source.attach_export(quorum, 1, &export).unwrap().unwrap();
    let (holder, mode) = ("target".into(), AttachMode::Migrating);
    begin(quorum, about_v(VolumeOrder::Attach { holder, mode }));
    source.heed(quorum);
    let export = attach(quorum, "target", mode);
    (source, target, target.attach_export(quorum, 1, &export).unwrap().unwrap())
}

#[test]
fn a_domains_target_waits_whatever_it_says_until_its_source_has_departed() {
    in_both_formats(|quorum| {
        let (source, target, grant) = migration(quorum);
        (0..40).for_each(|_| target.write(quorum, 3, &grant, Writer::Guest));
        assert!(warnings(quorum).contains("`ballast volume confirm v --holder vm`"));
        source.detach(quorum, 3, grant.volume);
        assert_eq!(attachments(quorum), ["g1 Writer", "g2 Migrating"]);
        source.step(quorum, 4, DomainStep::Depart { was_attached: true });
        assert!(target.outcome(quorum, 3).unwrap().unwrap().doors[0].may_write);
        assert!(!warnings(quorum).contains("a write"));
    });
}

#[test]
fn a_source_that_is_shut_down_frees_no_target_but_a_confirmation_then_does() {
    in_both_formats(|quorum| {
        let (source, target, grant) = migration(quorum);
        target.write(quorum, 3, &grant, Writer::Guest);
        let early = begin(quorum, about_v(VolumeOrder::Confirm(None)));
        source.renew_for(quorum, seconds(1));
        assert!(matches!(quorum.answer(early), Some(Err(Error::Refused(_)))));
        source.detach(quorum, 3, grant.volume);
        source.step(quorum, 4, DomainStep::Release);
        target.renew_for(quorum, seconds(10));
        assert_eq!(target.outcome(quorum, 3), None);
        order(quorum, VolumeOrder::Confirm(None)).unwrap();
        target.renew_for(quorum, seconds(1));
        assert!(target.outcome(quorum, 3).unwrap().unwrap().doors[0].may_write);
    });
}

#[test]
fn a_source_that_has_only_reconnected_is_not_taken_to_have_written() {
    let quorum = &mut cluster();
    let (source, target, grant) = migration(quorum);
    target.write(quorum, 3, &grant, Writer::Guest);
    for (last_write, state) in
        [(7, "g2 Migrating"), (0, "g2 Migrating"), (7, "g2 Migrating"), (9, "g2 Refused")]
    {
        let target = Arrival { incarnation: target.1, token: 3 };
        source.tell(
            quorum,
            DoorRequest::Source { target, still_runs: false, last_write, has_closed: false },
        );
        assert_eq!(attachments(quorum)[1], state);
    }
}

#[test]
fn a_save_ends_the_target_of_a_migration_that_failed() {
    let quorum = &mut cluster();
    let (source, _, grant) = migration(quorum);
    source.detach(quorum, 3, grant.volume);
    source.step(quorum, 4, DomainStep::Save { was_attached: true, began_ms: 1 });
    assert_eq!(attachments(quorum), [""; 0]);
}

#[test]
fn an_operators_target_writes_once_its_source_has_closed_and_not_if_that_was_lost() {
    for is_lost in [false, true] {
        in_both_formats(|quorum| {
            let (source, target, grant) = migration_by_hand(quorum);
            target.write(quorum, 2, &grant, Writer::Guest);
            source.renew_for(quorum, seconds(2));
            assert_eq!(attachments(quorum), ["g1 Writer", "g2 Migrating"]);
            if is_lost {
                source.tell(quorum, DoorRequest::SourceLost(grant.volume));
            }
            source.detach(quorum, 2, grant.volume);
            assert_eq!(target.outcome(quorum, 2).is_none(), is_lost);
        });
    }
}

#[test]
fn a_source_that_was_away_when_its_target_was_attached_has_not_let_go() {
    in_both_formats(|quorum| {
        attach(quorum, "source", AttachMode::Plain);
        let (export, target) =
            (attach(quorum, "target", AttachMode::Migrating), Gateway::boot(quorum, 2));
        let grant = target.attach_export(quorum, 1, &export).unwrap().unwrap();
        (0..12).for_each(|_| target.write(quorum, 2, &grant, Writer::Unknown));
        assert_eq!(target.outcome(quorum, 2), None);
        assert!(warnings(quorum).contains("`ballast volume detach v --holder source`"));
    });
}

#[test]
fn a_source_that_has_died_is_not_detached_while_a_copy_may_wait_at_its_target() {
    for (writer, only_zeroes) in [(Writer::Unknown, true), (Writer::Bulk, false)] {
        in_both_formats(|quorum| {
            let (source, target, Grant { volume, doors, .. }) = migration_by_hand(quorum);
            let (door, marks) = (doors[0].id, Vec::new());
            target.tell(
                quorum,
                DoorRequest::Write { token: 2, volume, door, writer, only_zeroes, marks },
            );
            source.tell(quorum, DoorRequest::SourceLost(volume));
            source.detach(quorum, 2, volume);
            assert!(detach(quorum, "source").unwrap_err().to_string().contains("--force"));
            assert_eq!(attachments(quorum), ["g1 Writer", "g2 Migrating"]);
        });
    }
}

#[test]
fn of_a_chain_of_targets_only_the_last_gets_the_volume_by_the_others_detaches() {
    for (detached, left) in [
        (["a", "b"], "c Writer"),
        (["b", "a"], "c Writer"),
        (["c", "a"], "b Writer"),
        (["a", "c"], "b Migrating"),
        (["b", "c"], "a Writer"),
        (["c", "b"], "a Writer"),
    ] {
        let quorum = &mut cluster();
        attach(quorum, "a", AttachMode::Plain);
        ["b", "c"].into_iter().for_each(|it| _ = attach(quorum, it, AttachMode::Migrating));
        detached.into_iter().for_each(|it| _ = detach(quorum, it).unwrap());
        assert_eq!(attachments(quorum), [left]);
        order(quorum, VolumeOrder::Confirm(Some(left[..1].into()))).unwrap();
        assert!(attachments(quorum)[0].ends_with("Writer"));
    }
}

#[test]
fn a_replaced_vm_that_is_migrated_by_hand_does_not_inherit_from_its_successor() {
    let quorum = &mut cluster();
    attach(quorum, "old", AttachMode::Plain);
    attach(quorum, "successor", AttachMode::Force);
    attach(quorum, "target", AttachMode::Migrating);
    detach(quorum, "old").unwrap();
    assert!(order(quorum, VolumeOrder::Confirm(Some("target".into()))).is_err());
    attach(quorum, "next", AttachMode::Migrating);
    detach(quorum, "target").unwrap();
    detach(quorum, "successor").unwrap();
    assert_eq!(attachments(quorum), ["next Migrating"]);
}

#[test]
fn domains_that_only_read_a_volume_migrate_beside_its_holder_and_never_write() {
    let quorum = &mut cluster();
    let [source, target] = [1, 2].map(|number| Gateway::boot(quorum, number));
    source.attach(quorum, 1).unwrap().unwrap();
    for (token, holder) in [(1, "one"), (2, "two")] {
        let (name, holder, step) = ("v".into(), holder.into(), DomainStep::ArriveToRead);
        target.tell(quorum, DoorRequest::Domain { token, name, holder, step });
        assert!(source.heed(quorum).doors[0].may_write);
        assert_eq!(target.stepped(quorum, token), Some(Ok(())));
    }
    let grant = target.attach(quorum, 3).unwrap().unwrap();
    source.detach(quorum, 2, grant.volume);
    target.write(quorum, 4, &grant, Writer::Unknown);
    assert!(is_attached(target.outcome(quorum, 4)));
}

#[test]
fn a_domain_with_no_attachment_frees_its_target_by_departing_unless_it_has_been_replaced() {
    for is_forgotten in [true, false] {
        let quorum = &mut cluster();
        let (source, _, grant) = migration(quorum);
        source.detach(quorum, 3, grant.volume);
        detach(quorum, "vm").unwrap();
        if is_forgotten {
            order(quorum, VolumeOrder::ForgetGuests).unwrap();
        }
        Gateway::boot(quorum, 3).step(quorum, 1, DomainStep::Arrive);
        // Two hooks on a machine repeat the step.
        (4..6)
            .for_each(|it| _ = source.step(quorum, it, DomainStep::Depart { was_attached: true }));
        assert_eq!(attachments(quorum), [if is_forgotten { "g3 Writer" } else { "g3 Migrating" }]);
    }
}

#[test]
fn a_target_whose_volume_is_shared_writes_once_its_source_has_heard_that_or_lost_its_lease() {
    for is_heeded in [true, false] {
        let quorum = &mut cluster();
        let (source, target, grant) = migration_by_hand(quorum);
        source.renew_for(quorum, seconds(1));
        order(quorum, VolumeOrder::Share(true)).unwrap();
        target.write(quorum, 2, &grant, Writer::Unknown);
        target.renew_for(quorum, seconds(3));
        assert_eq!(target.outcome(quorum, 2), None);
        match is_heeded {
            true => _ = source.heed(quorum),
            false => target.renew_for(quorum, seconds(3)),
        }
        assert!(target.outcome(quorum, 2).unwrap().unwrap().doors[0].may_write);
    }
}

#[test]
fn a_gateways_twin_on_another_machine_is_kept_out_and_named() {
    let (quorum, id) = (&mut cluster(), GatewayId { number: 1, lane: 0 });
    let real = Gateway::boot_on(quorum, id, Some(1));
    for round in 0..8 {
        real.renew_for(quorum, seconds(1));
        let (name, version) = ("g1".into(), Default::default());
        let boot = FromGateway::Boot {
            nonce: 7,
            name,
            replaces: Some(real.1),
            version,
            machine_boot: Some(2),
        };
        let twin = Gateway(GatewayId { lane: round % 2, ..id }, real.1);
        twin.say(quorum, boot);
        assert!(!twin.heard(quorum).any(|it| matches!(it, ToGateway::Welcome { nonce: 7, .. })));
    }
    assert!(warnings(quorum).contains("a second process has started as g1"));
}

#[test]
fn a_domains_volume_is_not_shared_during_a_migration_but_one_that_is_migrated_by_hand_is() {
    let is_refused = |quorum: &mut Quorum| {
        order(quorum, VolumeOrder::Share(true))
            .is_err_and(|it| it.to_string().contains("being migrated"))
    };
    in_both_formats(|quorum| {
        migration(quorum);
        assert!(is_refused(quorum));
    });
    in_both_formats(|quorum| {
        migration_by_hand(quorum);
        assert!(!is_refused(quorum));
    });
}

#[test]
fn a_waiting_target_of_a_shared_volume_is_freed_only_by_its_confirmation() {
    let quorum = &mut cluster();
    let (source, target, grant) = migration_by_hand(quorum);
    for order in [
        VolumeOrder::Attach { holder: "target".into(), mode: AttachMode::Waiting },
        VolumeOrder::Share(true),
        VolumeOrder::Attach { holder: "neighbour".into(), mode: AttachMode::Plain },
    ] {
        let key = begin(quorum, about_v(order));
        _ = (source.heed(quorum), target.heed(quorum));
        assert!(matches!(quorum.answer(key), Some(Ok(_))));
    }
    target.write(quorum, 2, &grant, Writer::Guest);
    source.detach(quorum, 2, grant.volume);
    begin(quorum, about_v(VolumeOrder::Detach(Some("source".into()))));
    target.heed(quorum);
    (0..12).for_each(|_| target.write(quorum, 2, &grant, Writer::Guest));
    assert_eq!(target.outcome(quorum, 2), None);
    assert!(warnings(quorum).contains("`ballast volume confirm v --holder target`"));
    order(quorum, VolumeOrder::Confirm(Some("target".into()))).unwrap();
    target.renew_for(quorum, seconds(1));
    assert!(target.outcome(quorum, 2).unwrap().unwrap().doors[0].may_write);
}
