//! No flattening or import ends while a salvage may yet undo some of its writes.

use ballast_map::NodeId;
use ballast_monitor::admin::{ImportStep, NodeOrder, Order, Request, SnapshotOrder, VolumeOrder};
use ballast_sim::check::Intent;
use ballast_sim::world::{Image, Route, seconds};

use crate::script::{Script, VOLUME, block};

fn image_members(s: &mut Script) -> [(NodeId, Image); 3] {
    let [a, b, c, ..] = s.cast;
    s.run_for(seconds(2));
    [a, b, c].map(|node| (node, s.image(node)))
}

/// They are left powered off.
fn put_back(s: &mut Script, images: &[(NodeId, Image); 3]) {
    s.run_for(seconds(2));
    images.iter().for_each(|(node, _)| s.power_off(*node));
    s.give_up_writes();
    images.iter().for_each(|(node, image)| s.replace_disk(*node, Some(image.clone())));
    s.run_for(seconds(3));
}

fn start(s: &mut Script, images: &[(NodeId, Image); 3]) {
    images.iter().for_each(|(node, _)| s.start(*node));
    s.run_for(seconds(3));
}

#[test]
fn a_flattening_does_not_end_while_a_group_has_no_current_copy() {
    for ends_while_they_are_down in [false, true] {
        let mut s = Script::exclusive();
        s.write(block(0, 0));
        let before = s.now();
        for order in [SnapshotOrder::Create, SnapshotOrder::Clone(vec!["clone".into()])] {
            s.order(Order::Snapshot { volume: VOLUME.into(), name: "s".into(), order });
        }
        let taken = before..s.now();
        let images = image_members(&mut s);
        let progress = s.lose(Route::default().only("Flattening"));
        s.order(Order::Volume { name: "clone".into(), order: VolumeOrder::Flatten });
        put_back(&mut s, &images);
        if ends_while_they_are_down {
            s.mend(progress);
            s.run_for(seconds(2));
        }
        start(&mut s, &images);
        s.mend_all();
        s.run_for(seconds(2));
        s.order_node(images[0].0, NodeOrder::Salvage);
        s.run_for(seconds(5));
        let store = s.node(images[0].0).expect("it is up").store();
        assert_eq!(store.chunks(ballast_map::GroupId(0), None).count(), 2, "the clone has a hole");
        s.history.genealogy.note_snapshot(&format!("{VOLUME}@s"), taken);
        let guest = s.open(ballast_sim::world::gateway(0), "clone");
        let read = s.perform(guest, Intent::Read, block(0, 0)).to_string();
        assert!(read.contains("saw 8 of #1"), "{read}");
    }
}

#[test]
fn nor_does_an_import() {
    let mut s = Script::exclusive();
    let import = |step| Order::Import { volume: "image".into(), token: 7, step };
    s.order(import(ImportStep::Create { size: 1 << 20 }));
    let (images, guest) = (image_members(&mut s), s.guest);
    s.perform(guest, Intent::Write, block(0, 0));
    put_back(&mut s, &images);
    start(&mut s, &images);
    let refusal = s.ask(Request::Order(import(ImportStep::Finish(None)))).unwrap_err();
    assert!(refusal.to_string().contains("no current copy"), "{refusal}");
}
