//! A node that the map has let go may still have the last good copy of a block. Any node can say so.

use ballast_map::{BLOCK_SIZE, ChunkKey, GroupId, NodeId, Peer, VolumeId};
use ballast_monitor::admin::{NodeOrder, Order};
use ballast_sim::world::{Route, seconds};
use ballast_wire::replica::{Body, Envelope, Finding, Follow};
use ballast_wire::{Checksum, Message};

use crate::script::{Script, block};

impl Script {
    /// The third node is down, and the group has done without it. Then a block rots on every member.
    fn with_a_stray(&mut self) -> NodeId {
        let c = self.cast[2];
        self.write(block(0, 0));
        self.run_for(seconds(2));
        self.kill(c);
        self.order_node(c, NodeOrder::Drain);
        self.until("it is let go", |it| !it.map().groups[0].informs(c));
        self.run_for(seconds(2));
        self.group().acting.clone().into_iter().for_each(|node| self.rot(node, 1));
        c
    }

    fn scrub_in_vain(&mut self) {
        self.order(Order::Scrub);
        self.run_for(seconds(2));
        assert!(self.has_lost_blocks());
    }
}

#[test]
fn a_lost_block_is_mended_from_a_node_that_was_let_go_while_it_was_down() {
    for is_clean in [true, false] {
        let mut s = Script::exclusive();
        let stray = s.with_a_stray();
        s.scrub_in_vain();
        if !is_clean {
            s.lag(s.cast[1]);
        }
        s.start(stray);
        s.run_for(seconds(10));
        assert!(!s.has_lost_blocks());
        s.read(block(0, 0));
        s.history.check();
    }
}

#[test]
fn a_stray_that_alters_the_block_is_not_believed_though_it_has_the_checksums_key() {
    let mut s = Script::exclusive();
    let stray = s.with_a_stray();
    s.scrub_in_vain();
    let secret = *s.node(s.cast[0]).expect("it is up").store().checksum_key();
    let key = ChunkKey::new(VolumeId(1), 0);
    s.forger = Some(Box::new(move |from, _, message| {
        let mut message = message.clone();
        let Message::Replica(Envelope { body: Body::Answer(answer), .. }) = &mut message else {
            return None;
        };
        let Finding::Blocks { blocks, .. } = &mut answer.finding else { return None };
        blocks.data = vec![7; BLOCK_SIZE].into();
        blocks.sums[0] = Checksum::of(&secret, key, 0, &blocks.data);
        (from == Peer::Node(stray)).then_some((from, message))
    }));
    s.start(stray);
    s.run_for(seconds(10));
    assert_eq!(s.status().expect("a quorum").lost_blocks.len(), 1);
    s.forger = None;
    s.run_for(seconds(70));
    s.read(block(0, 0));
    s.history.check();
}

#[test]
fn a_stray_that_never_answers_does_not_keep_a_block_from_being_given_up() {
    let mut s = Script::exclusive();
    let liar = s.with_a_stray();
    s.lose(Route::towards(liar).only("AskData"));
    s.lose(Route::towards(liar).only("Release"));
    s.start(liar);
    s.run_for(seconds(2));
    s.order(Order::Scrub);
    for _ in 0..6000 {
        let (interval, body) = (s.group().interval, Body::Follow(Follow::Stray));
        let primary = s.group().primary();
        s.inject(liar, primary, Message::Replica(Envelope { group: GroupId(0), interval, body }));
        s.run_for(seconds(1) / 50);
    }
    let status = s.status().expect("a quorum");
    assert_eq!((status.groups.clean, status.lost_blocks.len()), (1, 1));
}
