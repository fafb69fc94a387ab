//! The monitors are off the I/O path, and do not forget.

use ballast_sim::world::{Cut, gateway, seconds};

use crate::script::{Script, block, the_end};

#[test]
fn an_open_volume_works_with_every_monitor_down() {
    let mut s = Script::exclusive();
    s.monitors().collect::<Vec<_>>().into_iter().for_each(|id| s.kill(id));
    s.run_for(seconds(10));
    s.show(&["Read", "ConfirmedRead"]);
    s.write(block(0, 0));
    s.read(block(0, 0));
    the_end!(s);
}

#[test]
fn an_empty_monitor_and_a_stale_one_make_no_majority() {
    let mut s = Script::exclusive();
    let leader = s.leader().expect("there is one");
    let others: Vec<_> = s.monitors().filter(|id| *id != leader).collect();
    let [stale, emptied] = others[..] else { panic!("there are three") };
    s.isolate(stale, Cut::Drops);
    s.create_volume("new", 1 << 30, false);
    s.kill(leader);
    s.replace_disk(emptied, None);
    s.start(emptied);
    s.mend_all();
    s.run_for(seconds(10));
    assert_eq!(s.leader(), None, "a monitor leads that lacks a committed change");
    s.start(leader);
    s.open(gateway(1), "new");
    the_end!(s);
}
