//! Monitors give nothing out until nodes have vouched for their history.

use ballast_map::{Epoch, MonitorId};
use ballast_monitor::admin::{Error, NewVolume, Order, Query, Request};
use ballast_sim::world::{Image, gateway, seconds};

use crate::script::{Script, VOLUME, block};

fn image_monitors(s: &mut Script) -> Vec<(MonitorId, Image)> {
    Vec::from_iter(s.monitors()).into_iter().map(|id| (id, s.image(id))).collect()
}

fn start_monitors_on(s: &mut Script, images: &[(MonitorId, Image)]) {
    images.iter().for_each(|(id, image)| s.replace_disk(*id, Some(image.clone())));
    s.expect_another_history();
    images.iter().for_each(|(id, _)| s.start(*id));
    s.run_for(seconds(5));
}

#[test]
fn old_monitors_that_hear_only_a_node_as_old_give_nothing_out_whoever_leads() {
    let mut s = Script::exclusive();
    let [others @ .., spare] = s.cast;
    s.write(block(0, 0));
    s.power_off(spare);
    let old = image_monitors(&mut s);
    s.create_volume("later", 1 << 30, false);
    s.run_for(seconds(1));
    others.into_iter().for_each(|node| s.power_off(node));
    let current = image_monitors(&mut s);

    start_monitors_on(&mut s, &old);
    s.start(spare);
    s.restart(gateway(1));
    for _ in 0..2 {
        let new = NewVolume { name: "ghost".into(), size: 1 << 30, shared: false };
        for request in [
            Request::Order(Order::CreateVolumes(vec![new])),
            Request::Query(Query::Volumes),
            Request::Query(Query::Backup { even_if_outdated: false }),
        ] {
            let answer = s.ask(request);
            assert!(matches!(answer, Err(Error::Refused(_))), "{answer:?}");
        }
        assert!(s.status().is_some());
        assert_eq!(s.gateway(gateway(1)).expect("it is up").map().epoch, Epoch(0));
        let leader = s.leader().expect("there is one");
        s.restart(leader);
        s.run_for(seconds(3));
    }

    s.replace_disk(spare, None);
    start_monitors_on(&mut s, &current);
    others.into_iter().for_each(|node| s.start(node));
    s.open(gateway(1), "later");
    s.read(block(0, 0));
    s.history.check();
}

#[test]
fn a_gateway_of_a_forgotten_history_serves_nobody_until_it_is_restarted() {
    let mut s = Script::exclusive();
    let old = image_monitors(&mut s);
    s.cast.into_iter().for_each(|node| s.keep_in_the_dark(node));
    s.keep_in_the_dark(gateway(1));
    s.create_volume("forgotten", 1 << 30, false);
    s.open(gateway(0), "forgotten");
    s.run_for(seconds(1));
    start_monitors_on(&mut s, &old);
    assert_eq!(s.live_connections().count(), 0);

    s.restart(gateway(0));
    s.mend_all();
    s.guest = s.open(gateway(0), VOLUME);
    s.write(block(0, 0));
}
