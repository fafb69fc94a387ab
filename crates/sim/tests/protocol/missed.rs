//! A node that has outstayed the retained entries is told which blocks it missed. It goes by that only
//! for a chunk that its own disk has in just the version that the list starts from.

use ballast_map::{BLOCK_SIZE, NodeId};
use ballast_sim::check::Intent;
use ballast_sim::world::{Route, micros, millis, seconds};

use crate::script::{Script, block};

/// There is room for notes, but for no entry with a block. Eight blocks of two chunks are written.
fn noting() -> Script {
    let mut s = Script::retaining(2048);
    (0..2).for_each(|chunk| s.write(block(chunk, 0).start..block(chunk, 7).end));
    s.run_for(seconds(2));
    s
}

fn ends_right(mut s: Script, [a, b, c]: [NodeId; 3]) {
    s.until_active(&[a, b, c]);
    (0..3).for_each(|chunk| s.read_from(c, block(chunk, 0).start..block(chunk, 7).end));
    s.end();
}

/// The node starts, and applies a write to the first chunk before it has its listing.
fn start_amid_a_write(s: &mut Script, node: NodeId) {
    let questions = s.hold(Route::default().only("AskChunks"));
    s.start(node);
    s.until_sent(questions);
    s.write(block(0, 6));
    s.run_for(millis(50));
    s.mend(questions);
}

#[test]
fn it_fetches_those_blocks_and_compares_nothing() {
    let mut s = noting();
    let cast = s.down_to_two();
    [(0, 3), (0, 5), (0, 3), (2, 1)].into_iter().for_each(|(chunk, at)| s.write(block(chunk, at)));
    s.run_for(millis(100));
    s.lose(Route::default().only("AskSums"));
    s.start(cast[2]);
    s.until_active(&cast);
    s.run_for(seconds(1));
    assert_eq!(s.status().expect("a quorum").bytes_copied, 3 * BLOCK_SIZE as u64);
    ends_right(s, cast);
}

#[test]
fn it_reads_nothing_from_its_own_disk() {
    let reads = [Script::exclusive(), noting()].map(|mut s| {
        (0..16).for_each(|it| {
            (3..7).for_each(|at| s.write(block(at, it * 64).start..block(at, it * 64 + 63).end))
        });
        s.run_for(seconds(2));
        let cast = s.down_to_two();
        (3..7).for_each(|chunk| s.write(block(chunk, 3)));
        s.start(cast[2]);
        s.until("it has started", |it| it.node(cast[2]).is_some());
        let reads = |s: &Script| s.node(cast[2]).expect("it is up").store().stats().reads;
        let before = reads(&s);
        s.until_active(&cast);
        reads(&s) - before
    });
    println!("{reads:?}");
    assert!(reads[0] >= 4 * 8 && reads[1] <= 1, "{reads:?}");
}

#[test]
fn even_in_a_chunk_that_the_live_log_has_left_unsynced() {
    let mut s = noting();
    let cast = s.down_to_two();
    s.write(block(0, 3));
    s.run_for(millis(100));
    s.lose(Route::default().only("AskSums"));
    start_amid_a_write(&mut s, cast[2]);
    ends_right(s, cast);
}

#[test]
fn an_old_disk_is_not_trusted_to_lack_only_those() {
    for is_amid_a_write in [false, true] {
        let mut s = noting();
        let c = s.cast[2];
        let old = s.image(c);
        s.write(block(0, 1));
        s.run_for(seconds(2));
        let cast = s.down_to_two();
        s.write(block(0, 3));
        s.run_for(millis(100));
        s.roll_back(c, old);
        if is_amid_a_write {
            start_amid_a_write(&mut s, c)
        } else {
            s.start(c)
        }
        ends_right(s, cast);
    }
}

#[test]
fn a_trim_among_the_missed_writes_is_not_overlooked() {
    for writes_after in 0..2 {
        let mut s = noting();
        let (cast, guest) = (s.down_to_two(), s.guest);
        s.write(block(0, 3));
        s.perform(guest, Intent::Zero, block(0, 4));
        (0..writes_after).for_each(|_| s.write(block(0, 5)));
        s.run_for(millis(100));
        s.start(cast[2]);
        ends_right(s, cast);
    }
}

#[test]
fn a_missed_block_that_nobody_can_supply_does_not_read_as_its_old_bytes() {
    let mut s = noting();
    let ([a, b, c], guest) = (s.down_to_two(), s.guest);
    s.write(block(0, 3));
    s.write(block(0, 5));
    s.run_for(seconds(2));
    [a, b].into_iter().for_each(|node| s.rot(node, 3));
    s.start(c);
    s.until_active(&[a, b, c]);
    s.read_from(c, block(0, 4).start..block(0, 7).end);
    assert!(s.perform(guest, Intent::Read, block(0, 3)).done().is_none());
    s.write(block(0, 3));
    s.run_for(millis(100));
    s.end();
}

#[test]
fn the_power_may_be_cut_at_any_moment_of_it() {
    for moment in 0..40 {
        let mut s = noting();
        let cast = s.down_to_two();
        [(0, 3), (0, 5), (1, 0), (2, 1)].into_iter().for_each(|(it, at)| s.write(block(it, at)));
        s.run_for(millis(100));
        s.start(cast[2]);
        s.until_sent(Route::default().only("AskData"));
        s.run_for(micros(50) * moment);
        s.power_off(cast[2]);
        s.write(block(0, 1));
        s.start(cast[2]);
        ends_right(s, cast);
    }
}
