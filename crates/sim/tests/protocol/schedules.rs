//! A schedule deletes only its own oldest snapshots, and never costs a guest its disk.

use ballast_map::Peer;
use ballast_monitor::admin::{
    Order, Query, Reply, Request, ScheduleSummary, ScheduleTerms, SnapshotOrder, VolumeOrder,
};
use ballast_sim::world::{gateway, seconds};

use crate::script::{Script, VOLUME, block};

fn schedule(volume: &str, every_seconds: u32, keep: u32) -> Order {
    let terms = ScheduleTerms { volumes: vec![volume.into()], every_seconds, keep };
    Order::Schedule { name: "often".into(), terms: Some(terms) }
}

fn snapshots(s: &mut Script) -> Vec<String> {
    let query = Request::Query(Query::Snapshots { volume: VOLUME.into() });
    let Ok(Reply::Snapshots(all)) = s.ask(query) else { panic!("there is no list") };
    all.into_iter().map(|it| it.name).collect()
}

fn schedules(s: &mut Script) -> Vec<ScheduleSummary> {
    let Ok(Reply::Schedules(all)) = s.ask(Request::Query(Query::Schedules)) else {
        panic!("there is no list")
    };
    all
}

#[test]
fn a_schedule_keeps_its_newest_and_spares_what_is_open_or_not_its_own() {
    let mut s = Script::exclusive();
    let lookalike = "often-19700101T000000Z0";
    s.order(Order::Snapshot {
        volume: VOLUME.into(),
        name: lookalike.into(),
        order: SnapshotOrder::Create,
    });
    s.order(schedule(VOLUME, 2, 2));
    s.run_for(seconds(3));
    let early = snapshots(&mut s);
    assert_eq!(early.len(), 3);
    let reader = s.open(gateway(1), &format!("{VOLUME}@{}", early[1]));
    let leader = s.leader().unwrap();
    s.kill(leader);
    s.run_for(seconds(8));
    let later = snapshots(&mut s);
    assert!(later.len() == 4 && later[..2] == early[..2] && later[2] > early[2], "{later:?}");
    s.hang_up(reader);
    s.run_for(seconds(2));
    s.order(Order::Schedule { name: "often".into(), terms: None });
    s.run_for(seconds(6));
    let last = snapshots(&mut s);
    assert!(last.len() == 3 && last[..2] == [lookalike, &later[3]], "{last:?}");
}

#[test]
fn a_schedule_that_fails_deletes_nothing_and_ends_no_gateway() {
    let mut s = Script::exclusive();
    s.order(schedule(VOLUME, 2, 1));
    s.run_for(seconds(1));
    let before = snapshots(&mut s);
    let monitors: Vec<Peer> = s.monitors().map(Peer::from).collect();
    s.partition(&[gateway(0).into()], &monitors);
    s.run_for(seconds(20));
    assert_eq!(snapshots(&mut s), before);
    assert!(schedules(&mut s)[0].failure.as_ref().unwrap().contains("gateway-0"));
    s.mend_all();
    s.run_for(seconds(8));
    s.write(block(0, 0));
    let after = snapshots(&mut s);
    assert!(after.len() == 1 && after != before && schedules(&mut s)[0].failure.is_none());
    s.end();
}

#[test]
fn setting_a_schedule_again_takes_no_snapshot_and_a_jump_of_the_clock_only_one() {
    let mut s = Script::exclusive();
    for _ in 0..3 {
        s.order(schedule(VOLUME, 600, 5));
        s.run_for(seconds(2));
    }
    assert_eq!(snapshots(&mut s).len(), 1);
    let leader = s.leader().unwrap();
    s.step_wall_clock(leader, seconds(6000));
    s.run_for(seconds(5));
    assert_eq!(snapshots(&mut s).len(), 2);
}

#[test]
fn a_bad_schedule_is_refused_and_a_good_one_does_not_pass_to_a_new_volume_of_the_name() {
    let mut s = Script::exclusive();
    for bad in [
        schedule("none", 1, 1),
        schedule(VOLUME, 0, 1),
        schedule(VOLUME, 1, 0),
        schedule(VOLUME, 1, 1001),
    ] {
        assert!(s.ask(Request::Order(bad)).is_err() && schedules(&mut s).is_empty());
    }
    s.create_volume("brief", 4096, false);
    s.order(schedule("brief", 1, 1));
    s.order(Order::Volume { name: "brief".into(), order: VolumeOrder::Delete });
    s.create_volume("brief", 4096, false);
    s.run_for(seconds(2));
    assert_eq!(schedules(&mut s), []);
}
