//! An order has one outcome, and its answer is that outcome.

use ballast_monitor::admin::{Error, Order, Query, Reply, Request, SnapshotOrder, VolumeOrder};
use ballast_sim::world::{Route, gateway, millis, seconds};

use crate::script::{Script, VOLUME, block};

fn change(name: &str, order: VolumeOrder) -> Request {
    Request::Order(Order::Volume { name: name.into(), order })
}

fn exists(s: &mut Script, name: &str) -> bool {
    s.ask(Request::Query(Query::Volume { name: name.into() })).is_ok()
}

#[test]
fn no_late_copy_of_a_refused_order_is_obeyed_by_any_leader() {
    let mut s = Script::exclusive();
    s.create_volume("kept", 1 << 30, false);
    let attach = VolumeOrder::Attach { holder: "vm".into(), mode: Default::default() };
    s.ask(change("kept", attach)).unwrap();
    let (leader, delete) = (s.leader().unwrap(), change("kept", VolumeOrder::Delete));
    let key = s.send_admin(leader, delete.clone());
    s.run_for(seconds(1));
    assert!(s.answer(key).unwrap().unwrap_err().to_string().contains("is attached to vm"));
    s.ask(change("kept", VolumeOrder::Detach(None))).unwrap();
    for _ in 0..2 {
        s.repeat_admin(leader, key, delete.clone());
        s.run_for(seconds(1));
        assert!(matches!(s.answer(key), Some(Err(Error::Refused(_)))));
        assert!(exists(&mut s, "kept"));
        s.restart(leader);
        s.run_for(seconds(3));
    }
}

#[test]
fn snapshots_that_wait_behind_each_other_all_fail_in_time_and_none_is_taken_later() {
    let mut s = Script::exclusive();
    s.cast.into_iter().for_each(|node| _ = s.hold(Route::between(gateway(0), node)));
    s.begin_write(block(0, 0));
    let leader = s.leader().unwrap();
    let keys = ["hourly", "daily", "weekly"].map(|name| {
        s.run_for(millis(50));
        let (volume, name, order) = (VOLUME.into(), name.into(), SnapshotOrder::Create);
        s.send_admin(leader, Request::Order(Order::Snapshot { volume, name, order }))
    });
    s.run_for(millis(6800));
    assert!(keys.into_iter().all(|key| matches!(s.answer(key), Some(Err(Error::Refused(_))))));
    s.mend_all();
    s.run_for(seconds(5));
    let listed = s.ask(Request::Query(Query::Snapshots { volume: VOLUME.into() }));
    assert_eq!(listed, Ok(Reply::Snapshots(Vec::new())));
}

#[test]
fn a_deletion_is_confirmed_only_once_a_node_has_heard_of_it() {
    let mut s = Script::exclusive();
    ["a", "b", "c"].into_iter().for_each(|name| s.create_volume(name, 1 << 30, false));
    let began = s.now();
    s.ask(change("a", VolumeOrder::Delete)).unwrap();
    assert!(s.now() - began < millis(20), "it has waited for a regular heartbeat");
    assert!(s.nodes().any(|id| s.node(id).unwrap().map().rewrites == s.map().rewrites));

    s.cast.into_iter().for_each(|node| s.keep_in_the_dark(node));
    let unheard = s.ask(change("b", VolumeOrder::Delete)).unwrap_err();
    assert!(unheard.to_string().contains("has been carried out, but"), "{unheard}");

    s.cast.into_iter().for_each(|node| s.kill(node));
    s.run_for(seconds(3));
    assert!(matches!(s.ask(change("c", VolumeOrder::Rename("d".into()))), Err(Error::Refused(_))));
    assert!(exists(&mut s, "c"));
}
