//! What a revocation covers, and that no order ends the quorum.

use ballast_map::Format;
use ballast_monitor::admin::{
    Answer, Certificate, Enrolment, Error, Key, Order, Query, Renewal, Reply, Request, Role,
    first_serial,
};

use crate::harness::{Hang, Quorum};
use crate::seconds;

fn in_each_format(test: impl Fn(&mut Quorum)) {
    for format in [Format::OLDEST, Format::NEWEST] {
        test(&mut Quorum::in_format(format, 3, 12));
    }
}

fn order(quorum: &mut Quorum, order: Order) -> Answer {
    quorum.ask(1, Request::Order(order))
}

#[track_caller]
fn assert_refused(answer: Answer, words: &str) {
    assert!(matches!(&answer, Err(Error::Refused(why)) if why.contains(words)), "{answer:?}");
}

/// Returns the member's number.
fn issue(quorum: &mut Quorum, role: Role, name: &str, serial: u64) -> u64 {
    let enrolment = Enrolment { join: None, role, name: name.into(), serial };
    let Ok(Reply::Enrolled(enrolled)) = order(quorum, Order::Enrol(enrolment)) else { panic!() };
    enrolled.number.into()
}

fn show(quorum: &mut Quorum, serial: u64) {
    order(quorum, Order::NoteUse { serial, authorities: 0 }).unwrap();
}

fn good(quorum: &mut Quorum, name: &str) -> Vec<u64> {
    let Ok(Reply::Certificates(all)) = quorum.ask(1, Request::Query(Query::Certificates)) else {
        panic!()
    };
    all.iter().filter(|it| it.name == name && !it.revoked).map(|it| it.serial).collect()
}

fn remove(name: &str) -> Order {
    Order::RemoveMonitor { name: name.into(), leave_one: false }
}

fn revoke(name: &str) -> Order {
    Order::RevokeHolder { name: name.into() }
}

fn reinstate(name: &str) -> Order {
    Order::Reinstate { name: name.into() }
}

#[test]
fn of_a_removal_and_a_revocation_that_come_together_one_is_refused() {
    for orders in [[remove("m2"), revoke("m3")], [revoke("m3"), remove("m2")]] {
        in_each_format(|quorum| {
            (0..)
                .zip(orders.clone())
                .for_each(|(key, it)| quorum.submit(1, Key(key), Request::Order(it)));
            quorum.run(seconds(2));
            quorum.answer(Key(0)).unwrap().unwrap();
            assert_refused(quorum.answer(Key(1)).unwrap(), "too few monitors");
        });
    }
}

#[test]
fn a_monitor_whose_disk_hangs_does_not_count() {
    in_each_format(|quorum| {
        quorum.seat(3).hang = Hang::All;
        quorum.run(seconds(2));
        assert_refused(order(quorum, revoke("m2")), "too few monitors");
        assert_refused(order(quorum, remove("m2")), "too few monitors");
        for (name, may_stop) in [("m2", false), ("m3", true)] {
            let query = Query::OkToStop { nodes: vec![format!("monitor={name}")] };
            let answer = quorum.ask(1, Request::Query(query));
            assert!(matches!(answer, Ok(Reply::OkToStop(advice)) if advice.ok == may_stop));
        }
        order(quorum, remove("m3")).unwrap();
    });
}

#[test]
fn a_needed_monitors_earlier_certificate_is_revoked_only_once_it_has_changed_over() {
    in_each_format(|quorum| {
        let earlier = Order::Revoke { serial: first_serial("m2") };
        issue(quorum, Role::Monitor, "m2", 1);
        quorum.kill(3);
        quorum.run(seconds(2));
        assert_refused(order(quorum, earlier.clone()), "too few monitors");
        show(quorum, 1);
        order(quorum, earlier).unwrap();
    });
}

#[test]
fn a_name_that_two_roles_have_is_revoked_only_in_the_role_that_is_given() {
    in_each_format(|quorum| {
        issue(quorum, Role::Gateway, "m3", 1);
        assert_refused(order(quorum, revoke("m3")), "--role gateway");
    });
    let quorum = &mut Quorum::new(3, 12);
    issue(quorum, Role::Gateway, "m3", 1);
    order(quorum, Order::RevokeAs { name: "m3".into(), role: Some("gateway".into()), kept: 0 })
        .unwrap();
    assert_eq!(good(quorum, "m3"), [first_serial("m3")]);
}

#[test]
fn any_revocation_of_an_admin_ends_the_tokens() {
    in_each_format(|quorum| {
        let (role, name) = ("admin".into(), "leaver".into());
        let certificate =
            Certificate { serial: 1, role, name, revoked: false, signed_ms: None, used_with: None };
        order(quorum, Order::Certify(certificate)).unwrap();
        for revocation in [Order::Revoke { serial: 1 }, revoke("leaver")] {
            let token = Order::AddToken {
                hash: [0; 32],
                role: Role::Node,
                lifetime: seconds(600),
                uses: 1,
            };
            order(quorum, token).unwrap();
            order(quorum, revocation).unwrap();
            assert_eq!(quorum.ask(1, Request::Query(Query::Tokens)), Ok(Reply::Tokens(Vec::new())));
        }
    });
}

#[test]
fn reinstating_revives_no_certificate_that_has_gone_astray() {
    let fence = |quorum: &mut Quorum| {
        (1..=2).for_each(|serial| _ = issue(quorum, Role::Gateway, "g", serial));
        show(quorum, 1);
        order(quorum, revoke("g")).unwrap();
        assert_refused(order(quorum, reinstate("g")), "cannot tell");
    };
    in_each_format(fence);
    let quorum = &mut Quorum::new(3, 12);
    fence(quorum);
    for it in [Order::Revoke { serial: 2 }, revoke("g"), reinstate("g")] {
        order(quorum, it).unwrap();
    }
    assert_eq!(good(quorum, "g"), [1]);

    // Nor if a thief has used it.
    issue(quorum, Role::Gateway, "g", 3);
    show(quorum, 3);
    order(quorum, Order::Revoke { serial: 3 }).unwrap();
    order(quorum, revoke("g")).unwrap();
    assert_refused(order(quorum, reinstate("g")), "may have been stolen");
}

#[test]
fn revoking_a_serial_number_covers_its_renewals_but_cuts_no_daemon_off_unasked() {
    let quorum = &mut Quorum::new(3, 12);
    let (role, number) = (Role::Gateway, issue(quorum, Role::Gateway, "g", 1));
    // The daemon goes from 1 through 2 to 5, and a thief from 1 through 3 to 4.
    for (old_serial, serial) in [(1, 2), (1, 3), (3, 4), (2, 5), (4, 6)] {
        let renewal =
            Renewal { role, name: "g".into(), number, old_serial, serial, moves_to: None };
        order(quorum, Order::Renew(renewal)).unwrap();
    }
    show(quorum, 5);
    order(quorum, Order::Revoke { serial: 4 }).unwrap();
    assert_eq!(good(quorum, "g"), [1, 2, 3, 5]);
    assert_refused(order(quorum, Order::Revoke { serial: 1 }), "--keep 5");
    order(quorum, Order::RevokeExcept { serial: 1, kept: [0, 5] }).unwrap();
    assert_eq!(good(quorum, "g"), [5]);
}
