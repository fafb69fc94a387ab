//! Orders that are repeated, or arrive late.

use ballast_monitor::admin::{
    Answer, Error, Key, Order, Query, Reply, Request, SnapshotOrder, VolumeOrder, with_number,
};

use crate::consensus::volumes;
use crate::harness::Quorum;
use crate::{create, seconds};

fn ask_under(quorum: &mut Quorum, key: Key, request: Request) -> Answer {
    quorum.submit(2, key, request);
    quorum.run(seconds(1));
    quorum.answer(key).unwrap()
}

fn change(name: &str, order: VolumeOrder) -> Request {
    Request::Order(Order::Volume { name: name.into(), order })
}

fn snapshot(volume: &str, name: &str, order: SnapshotOrder) -> Request {
    Request::Order(Order::Snapshot { volume: volume.into(), name: name.into(), order })
}

#[test]
fn a_deletion_that_is_retried_after_many_orders_spares_the_next_volume_of_that_name() {
    let mut quorum = Quorum::new(3, 30);
    for key in [Key(7), Key::dated(1, 7)] {
        let (name, delete) = (format!("vm-{}", key.0), VolumeOrder::Delete);
        quorum.ask(1, create(&name)).unwrap();
        assert_eq!(ask_under(&mut quorum, key, change(&name, delete.clone())), Ok(Reply::Done));
        quorum.ask(1, create(&name)).unwrap();
        for _ in 0..1100 {
            quorum.ask(1, change(&name, VolumeOrder::Share(false))).unwrap();
        }
        assert_eq!(ask_under(&mut quorum, key, change(&name, delete)), Ok(Reply::Done));
        assert!(volumes(&mut quorum, 1).unwrap().contains(&name));
    }
}

#[test]
fn another_order_under_a_known_key_is_refused() {
    let mut quorum = Quorum::new(3, 31);
    assert_eq!(ask_under(&mut quorum, Key(7), create("a")), Ok(Reply::Done));
    assert!(matches!(ask_under(&mut quorum, Key(7), create("b")), Err(Error::Invalid(_))));
    assert_eq!(volumes(&mut quorum, 1).unwrap().len(), 1);
}

#[test]
fn an_order_with_a_number_spares_a_later_holder_of_the_name() {
    let mut quorum = Quorum::new(3, 32);
    let mut late = Vec::new();
    for is_first in [true, false] {
        quorum.ask(1, create("vm")).unwrap();
        quorum.ask(1, snapshot("vm", "s", SnapshotOrder::Create)).unwrap();
        for order in late {
            assert!(matches!(quorum.ask(1, order), Err(Error::NotFound(_))));
        }
        let Ok(Reply::Volume(volume)) =
            quorum.ask(1, Request::Query(Query::Volume { name: "vm".into() }))
        else {
            panic!("{is_first}")
        };
        let numbered = with_number("s", volume.id + 1);
        late = vec![
            snapshot("vm", &numbered, SnapshotOrder::Rollback),
            snapshot("vm", &numbered, SnapshotOrder::Delete),
            change(&with_number("vm", volume.id), VolumeOrder::Delete),
        ];
        late.iter().for_each(|order| assert_eq!(quorum.ask(1, order.clone()), Ok(Reply::Done)));
    }
}

#[test]
fn events_are_dated_by_the_wall_clock_as_it_is_now() {
    let (mut quorum, stepped) = (Quorum::new(1, 33), 1 << 40);
    quorum.seat(1).monitor.as_mut().unwrap().handle_wall_clock(stepped);
    quorum.ask(1, create("a")).unwrap();
    let events = quorum.ask(1, Request::Query(Query::Events { after: 0 }));
    let Ok(Reply::Events(events)) = events else { panic!() };
    assert!(events.last().unwrap().unix_ms > stepped);
}

#[test]
fn a_wall_clock_that_leaps_a_year_and_comes_back_shuts_no_order_out_and_repeats_none() {
    let mut quorum = Quorum::new(1, 34);
    (0..1100).for_each(|number| _ = quorum.ask(1, create(&format!("v{number}"))).unwrap());
    let key = Key::dated(1 + quorum.now.0 / 1_000_000, 1);
    for (step, stepped) in [0, 365 * 24 * 3_600_000, 0].into_iter().enumerate() {
        quorum.seat(1).monitor.as_mut().unwrap().handle_wall_clock(stepped);
        quorum.submit(1, key, create("once"));
        quorum.ask(1, create(&format!("step{step}"))).unwrap();
        assert!(matches!(quorum.answer(key), Some(Ok(_))));
    }
}

#[test]
fn an_import_that_could_not_be_undone_is_refused() {
    use ballast_monitor::admin::ImportStep;
    let mut quorum = Quorum::new(1, 33);
    quorum.ask(1, create("db")).unwrap();
    // The volume has the first number, and each snapshot the next.
    let mut base = 2;
    quorum.ask(1, snapshot("db", "base", SnapshotOrder::Create)).unwrap();
    while quorum.ask(1, snapshot("db", "base", SnapshotOrder::Rollback)).is_ok() {
        for order in [SnapshotOrder::Delete, SnapshotOrder::Create] {
            quorum.ask(1, snapshot("db", "base", order)).unwrap();
        }
        base += 1;
    }
    let step = ImportStep::Begin { base, uses: base - 2 };
    let begun =
        quorum.ask(1, Request::Order(Order::Import { volume: "db".into(), token: 1, step }));
    assert!(begun.unwrap_err().to_string().contains("could not be undone"));
}
