//! What the monitors let gateways do with tokens, with domains and with a migration's first write.

use ballast_map::GatewayId;
use ballast_monitor::admin::{AttachMode, Error, Query, Reply, Request, VolumeOrder};
use ballast_wire::control::{
    AttachError, DomainStep, DoorRequest, FromGateway, Grant, ToGateway, Writer,
};

use crate::harness::Quorum;
use crate::leases::{Gateway, cluster, order};
use crate::seconds;

type Outcome = Option<Result<(), AttachError>>;

pub fn attachments(quorum: &mut Quorum) -> Vec<String> {
    let answer = quorum.ask(1, Request::Query(Query::Volume { name: "v".into() }));
    let Ok(Reply::Volume(volume)) = answer else { panic!("{answer:?}") };
    assert!(!volume.shared);
    let all = volume.attachments.into_iter();
    all.map(|it| format!("{} {:?}", it.gateway.unwrap_or(it.holder), it.state)).collect()
}

impl Gateway {
    pub fn tell(self, quorum: &mut Quorum, request: DoorRequest) {
        self.say(quorum, FromGateway::Doors { incarnation: self.1, request });
    }

    pub fn step(self, quorum: &mut Quorum, token: u64, step: DomainStep) -> Outcome {
        self.tell(
            quorum,
            DoorRequest::Domain { token, name: "v".into(), holder: "vm".into(), step },
        );
        self.stepped(quorum, token)
    }

    pub fn stepped(self, quorum: &Quorum, asked: u64) -> Outcome {
        self.heard(quorum).find_map(|message| match message {
            ToGateway::Stepped { token, result, .. } if token == asked => Some(result.map(drop)),
            _ => None,
        })
    }

    /// Acts on the last change that it has been told of.
    pub fn heed(self, quorum: &mut Quorum) -> Grant {
        let changed = self.heard(quorum).find_map(|message| match message {
            ToGateway::Changed { grant, .. } => Some(grant),
            _ => None,
        });
        let grant = changed.unwrap();
        let Grant { volume, revision, .. } = grant;
        self.say(quorum, FromGateway::Heeded { incarnation: self.1, volume, revision });
        grant
    }

    pub fn write(self, quorum: &mut Quorum, token: u64, grant: &Grant, writer: Writer) {
        let (volume, door) = (grant.volume, grant.doors[0].id);
        self.tell(
            quorum,
            DoorRequest::Write {
                token,
                volume,
                door,
                writer,
                only_zeroes: false,
                marks: Vec::new(),
            },
        );
    }

    pub fn start_domain(quorum: &mut Quorum, number: u32) -> (Self, Grant) {
        let gateway = Self::boot(quorum, number);
        assert_eq!(gateway.step(quorum, 1, DomainStep::Start), Some(Ok(())));
        (gateway, gateway.attach(quorum, 2).unwrap().unwrap())
    }
}

/// The source and the target, each with the volume open, and the target's grant.
pub fn migration(quorum: &mut Quorum) -> (Gateway, Gateway, Grant) {
    let ((source, _), target) = (Gateway::start_domain(quorum, 1), Gateway::boot(quorum, 2));
    assert_eq!(target.step(quorum, 1, DomainStep::Arrive), None);
    let kept = source.heed(quorum);
    assert!(kept.exclusive && kept.doors[0].may_write);
    assert_eq!(target.stepped(quorum, 1), Some(Ok(())));
    let grant = target.attach(quorum, 2).unwrap().unwrap();
    assert!(!grant.exclusive && !grant.doors[0].may_write);
    (source, target, grant)
}

pub fn is_attached(outcome: Option<Result<impl Sized, AttachError>>) -> bool {
    matches!(outcome, Some(Err(AttachError::Attached(_))))
}

#[test]
fn a_domain_takes_its_volume_from_a_silent_gateway_and_not_from_a_live_one() {
    let quorum = &mut cluster();
    let ((old, _), new) = (Gateway::start_domain(quorum, 1), Gateway::boot(quorum, 2));
    new.step(quorum, 1, DomainStep::Start);
    old.renew_for(quorum, seconds(1));
    assert!(is_attached(new.stepped(quorum, 1)));
    new.step(quorum, 2, DomainStep::Start);
    new.renew_for(quorum, seconds(4));
    assert_eq!((new.stepped(quorum, 2), attachments(quorum)), (None, vec!["g1 Writer".into()]));
    new.renew_for(quorum, seconds(1));
    assert_eq!(new.stepped(quorum, 2), Some(Ok(())));
    assert_eq!(attachments(quorum), ["g2 Writer"]);
}

#[test]
fn no_gateway_ends_an_attachment_that_an_operator_has_made() {
    let quorum = &mut cluster();
    order(quorum, VolumeOrder::Attach { holder: "vm".into(), mode: AttachMode::Plain }).unwrap();
    let gateway = Gateway::boot(quorum, 1);
    gateway.renew_for(quorum, seconds(10));
    assert!(is_attached(gateway.step(quorum, 1, DomainStep::Start)));
    assert!(is_attached(gateway.step(quorum, 2, DomainStep::Arrive)));
    assert_eq!(gateway.step(quorum, 3, DomainStep::Release), Some(Ok(())));
    let grant = gateway.attach(quorum, 4).unwrap().unwrap();
    gateway.write(quorum, 5, &grant, Writer::Guest);
    assert!(is_attached(gateway.outcome(quorum, 5)));
    assert_eq!(attachments(quorum), ["vm Writer"]);
}

#[test]
fn a_domain_on_a_silent_gateway_keeps_its_volume_from_a_look_and_from_a_write() {
    let quorum = &mut cluster();
    let (_, visitor) = (Gateway::start_domain(quorum, 1), Gateway::boot(quorum, 2));
    visitor.attach(quorum, 1);
    visitor.renew_for(quorum, seconds(6));
    let grant = visitor.outcome(quorum, 1).unwrap().unwrap();
    assert!(!grant.doors[0].may_write);
    assert_eq!(attachments(quorum), ["g1 Writer"]);
    visitor.write(quorum, 2, &grant, Writer::Unknown);
    visitor.renew_for(quorum, seconds(1));
    assert!(is_attached(visitor.outcome(quorum, 2)));
    assert_eq!(attachments(quorum), ["g1 Writer"]);
}

#[test]
fn a_stray_copy_of_a_release_does_not_end_the_domains_next_start() {
    let quorum = &mut cluster();
    let gateway = Gateway::boot(quorum, 1);
    for (token, step) in [(2, DomainStep::Start), (1, DomainStep::Release)] {
        gateway.step(quorum, token, step);
    }
    assert_eq!(attachments(quorum), ["g1 Writer"]);
}

#[test]
fn a_target_that_has_won_waits_for_its_source_to_be_ended_even_across_an_election() {
    let quorum = &mut cluster();
    let (source, target, grant) = migration(quorum);
    target.write(quorum, 3, &grant, Writer::Guest);
    source.step(quorum, 3, DomainStep::Depart { was_attached: true });
    assert!(source.heed(quorum).doors.is_empty());
    let third = Gateway::boot(quorum, 3);
    assert!(!matches!(third.attach(quorum, 1), Some(Ok(_))), "a second start was let in");

    let leader = quorum.leader().unwrap();
    quorum.kill(leader);
    quorum.run(seconds(1));
    quorum.start(leader);
    target.write(quorum, 3, &grant, Writer::Guest);
    target.renew_for(quorum, seconds(2));
    assert_eq!(target.outcome(quorum, 3), None);
    target.renew_for(quorum, seconds(6));
    let grant = target.outcome(quorum, 3).unwrap().unwrap();
    assert!(grant.exclusive && grant.doors[0].may_write && grant.fence.0 > 0);
    assert_eq!(attachments(quorum), ["g2 Writer"]);
}

#[test]
fn a_target_that_passed_its_guest_on_without_writing_is_ended_by_its_departure() {
    let quorum = &mut cluster();
    let ((source, middle, old), last) = (migration(quorum), Gateway::boot(quorum, 3));
    last.step(quorum, 1, DomainStep::Arrive);
    middle.renew_for(quorum, seconds(1));
    assert!(is_attached(last.stepped(quorum, 1)), "two targets stand");
    source.detach(quorum, 3, old.volume);
    source.step(quorum, 4, DomainStep::Depart { was_attached: true });
    last.step(quorum, 2, DomainStep::Arrive);
    middle.heed(quorum);
    middle.step(quorum, 3, DomainStep::Depart { was_attached: true });
    middle.write(quorum, 4, &old, Writer::Guest);
    assert_eq!(attachments(quorum), ["g3 Writer"]);
    assert_eq!(middle.outcome(quorum, 4), Some(Err(AttachError::Ended)));
}

#[test]
fn a_mirrors_write_is_refused_for_good_even_if_its_source_has_been_released() {
    for is_released in [false, true] {
        let quorum = &mut cluster();
        let (source, target, grant) = migration(quorum);
        if is_released {
            source.step(quorum, 3, DomainStep::Release);
        }
        for (token, writer) in [(3, Writer::Mirror), (4, Writer::Guest)] {
            target.write(quorum, token, &grant, writer);
            assert_eq!(target.outcome(quorum, token), Some(Err(AttachError::SourceRuns)));
        }
        assert_eq!(attachments(quorum).len(), if is_released { 1 } else { 2 });
    }
}

#[test]
fn a_migration_waits_for_either_side_however_long_and_however_often_they_restart() {
    let quorum = &mut cluster();
    let (source, target, grant) = migration(quorum);
    target.write(quorum, 3, &grant, Writer::Unknown);
    target.renew_for(quorum, seconds(700));
    assert_eq!(target.outcome(quorum, 3), None);
    Gateway::boot_lane(quorum, target.0);
    quorum.run(seconds(700));
    let source = Gateway::boot_lane(quorum, source.0);
    let grant = source.attach(quorum, 1).unwrap().unwrap();
    assert!(grant.exclusive && grant.doors[0].may_write);
    assert!(Gateway::boot_lane(quorum, target.0).attach(quorum, 1).unwrap().is_ok());
    assert_eq!(attachments(quorum), ["g1 Writer", "g2 Migrating"]);
}

#[test]
fn a_dead_target_keeps_nobody_from_the_next_migration_and_lets_no_third_gateway_in() {
    let quorum = &mut cluster();
    let (source, ..) = migration(quorum);
    let next = Gateway::boot(quorum, 3);
    next.attach(quorum, 1);
    source.renew_for(quorum, seconds(1));
    assert_eq!(next.outcome(quorum, 1), Some(Err(AttachError::InUse("g1".into()))));
    next.step(quorum, 2, DomainStep::Arrive);
    source.heed(quorum);
    for _ in 0..6 {
        [source, next].into_iter().for_each(|side| side.renew_for(quorum, seconds(1) / 2));
    }
    source.heed(quorum);
    assert_eq!(next.stepped(quorum, 2), Some(Ok(())));
    assert!(next.attach(quorum, 3).unwrap().is_ok());
}

#[test]
fn a_target_that_has_yet_to_write_keeps_a_third_gateway_from_writing() {
    let quorum = &mut cluster();
    let [source, target, successor] = [1, 2, 3].map(|number| Gateway::boot(quorum, number));
    source.attach(quorum, 1).unwrap().unwrap();
    target.step(quorum, 1, DomainStep::Arrive);
    assert!(source.heed(quorum).doors[0].may_write, "a source needs no attachment");
    successor.attach(quorum, 1);
    successor.renew_for(quorum, seconds(6));
    let grant = successor.outcome(quorum, 1).unwrap().unwrap();
    assert!(!grant.doors[0].may_write);
    successor.write(quorum, 2, &grant, Writer::Unknown);
    successor.renew_for(quorum, seconds(1));
    assert!(is_attached(successor.outcome(quorum, 2)));
}

#[test]
fn a_holder_is_one_line_of_bounded_text() {
    let quorum = &mut cluster();
    let mut attach = |holder: &str| {
        order(quorum, VolumeOrder::Attach { holder: holder.into(), mode: AttachMode::Migrating })
    };
    for holder in ["", "two\nlines", &"x".repeat(256)] {
        assert!(matches!(attach(holder), Err(Error::Invalid(_))));
    }
    (0..64).for_each(|number| _ = attach(&format!("höst {number}/~")).unwrap());
    assert!(matches!(attach("one more"), Err(Error::Refused(_))));
}

#[test]
fn a_new_boot_of_its_machine_ends_a_domains_attachment_and_a_restart_of_its_gateway_does_not() {
    let quorum = &mut cluster();
    let boot = |quorum: &mut Quorum, lane, machine| {
        Gateway::boot_on(quorum, GatewayId { number: 1, lane }, Some(machine))
    };
    assert_eq!(boot(quorum, 0, 1).step(quorum, 1, DomainStep::Start), Some(Ok(())));
    boot(quorum, 1, 1);
    assert_eq!(attachments(quorum), ["g1 Writer"]);
    quorum.run(seconds(5));
    let first = boot(quorum, 0, 2);
    assert!(attachments(quorum).is_empty());
    assert_eq!(first.step(quorum, 1, DomainStep::Start), Some(Ok(())));
    boot(quorum, 1, 2);
    assert_eq!(attachments(quorum), ["g1 Writer"]);
}

#[test]
fn a_replaced_domain_bars_its_gateway_until_it_is_released_or_a_domain_starts_there() {
    use DomainStep::{Release, Start};
    for (holder, step, is_lifted) in
        [("other", Release, false), ("vm", Release, true), ("vm", Start, true)]
    {
        let quorum = &mut cluster();
        // Its QEMU is yet to connect.
        assert_eq!(Gateway::boot(quorum, 1).step(quorum, 1, Start), Some(Ok(())));
        quorum.run(seconds(6));
        let new = Gateway::boot(quorum, 2);
        new.step(quorum, 1, Start);
        new.renew_for(quorum, seconds(6));
        assert_eq!(new.step(quorum, 2, Release), Some(Ok(())));

        let back = Gateway::boot(quorum, 1);
        assert!(matches!(back.attach(quorum, 1), Some(Err(AttachError::Barred(_)))));
        let (name, holder) = ("v".into(), holder.into());
        back.tell(quorum, DoorRequest::Domain { token: 2, name, holder, step });
        assert_eq!(back.stepped(quorum, 2), Some(Ok(())));
        if step == Start {
            assert_eq!(back.step(quorum, 3, Release), Some(Ok(())));
        }
        assert_eq!(back.attach(quorum, 4).unwrap().is_ok(), is_lifted);
    }
}

#[test]
fn a_target_that_may_be_stale_and_whose_source_has_died_writes_once_it_is_confirmed() {
    let quorum = &mut cluster();
    assert_eq!(Gateway::boot(quorum, 3).step(quorum, 1, DomainStep::Start), Some(Ok(())));
    order(quorum, VolumeOrder::Detach(None)).unwrap();
    let (_, target, grant) = migration(quorum);
    target.write(quorum, 3, &grant, Writer::Guest);
    target.renew_for(quorum, seconds(8));
    assert_eq!(target.outcome(quorum, 3), None);

    order(quorum, VolumeOrder::Confirm(None)).unwrap();
    target.renew_for(quorum, seconds(2));
    assert!(target.outcome(quorum, 3).unwrap().unwrap().doors[0].may_write);
    assert_eq!(attachments(quorum), ["g2 Writer"]);
}
