//! A gateway against scripted nodes and a scripted monitor.

mod order;
mod rig;
mod trails;

use std::time::{Duration, Instant};

use ballast_cast::Cast;
use ballast_gateway::{Answer, Command, CommandError, Event, Extent, Segment, Throttle};
use ballast_map::{Change, ChunkKey, Epoch, NodeId, Peer, Span, VolumeId};
use ballast_wire::client::{Action, Outcome, Refusal, Write};
use ballast_wire::control::{
    Arrival, DoorRequest, FromGateway, Grant, HandOver, Limits, ToGateway, Trouble,
};
use ballast_wire::layers::{Level, View};
use ballast_wire::{Blocks, Checksum, Machine, Position};
use bytes::Bytes;

use rig::{BLOCK, INCARNATION, Rig, answer, grant};

fn write(offset: u64) -> Command {
    Command::Write { offset, data: Bytes::from(vec![7; BLOCK]) }
}

fn read(blocks: u32) -> Command {
    Command::Read { offset: 0, len: blocks * BLOCK.exact::<u32>() }
}

fn is_confirmed(rig: &mut Rig) -> bool {
    rig.submit(read(1));
    let (node, request) = rig.request();
    rig.reply(node, &request, answer(&request, &[Some(1)]));
    matches!(request.action, Action::Read(read) if read.confirm)
}

#[test]
fn a_write_keeps_its_number_and_fails_only_on_its_latest_try() {
    let mut rig = Rig::open(grant());
    rig.submit(write(0));
    let (node, first) = rig.request();
    rig.begin_interval([0, 2]);
    let (_, second) = rig.request();
    assert!(second.number == first.number && second.epoch > first.epoch);

    rig.reply(node, &first, Outcome::Refused(Refusal::NoSpace));
    assert_eq!(rig.results(), []);
    rig.reply(node, &second, Outcome::Refused(Refusal::NoSpace));
    assert_eq!(rig.results(), [Err(CommandError::NoSpace)]);
}

#[test]
fn what_a_read_shows_committed_is_held_against_the_group_unless_it_may_have_been_given_up() {
    let at = |interval| Position { interval: Epoch(interval), sequence: 9 };
    for (position, gives_up, expected) in
        [(at(3), false, at(3)), (at(3), true, Position::ZERO), (at(99), false, Position::ZERO)]
    {
        let mut rig = Rig::open(grant());
        rig.submit(read(1));
        let (node, request) = rig.request();
        if gives_up {
            let mut settings = rig.gateway.map().settings.clone();
            settings.given_up = Epoch(6);
            rig.change(vec![Change::Settings(settings)]);
        }
        rig.reply_with(node, &request, answer(&request, &[Some(1)]), Some((position, Epoch(0))));
        rig.submit(read(1));
        assert_eq!(rig.request().1.acknowledged, expected);
    }
}

#[test]
fn a_failed_write_is_reported_only_when_all_its_pieces_are_answered() {
    let mut rig = Rig::open(grant());
    rig.submit(Command::Write { offset: 4000, data: Bytes::from(vec![7; 200]) });
    let [(node, head), (_, tail)] = rig.requests().try_into().unwrap();
    assert!(matches!(tail.action, Action::Write { settled, .. } if settled == head.number));
    rig.reply(node, &head, Outcome::Refused(Refusal::Unreadable));
    assert_eq!(rig.results(), []);
    rig.acknowledge(node, &tail);
    assert_eq!(rig.results(), [Err(CommandError::Unreadable)]);
}

#[test]
fn reads_are_confirmed_without_a_lease_and_once_shared() {
    let mut rig = Rig::open(grant());
    assert!(!is_confirmed(&mut rig));
    rig.wait(3100);
    assert!(is_confirmed(&mut rig));
    rig.renew();
    assert!(!is_confirmed(&mut rig));

    let grant = Grant { revision: 2, exclusive: false, ..grant() };
    rig.monitor_says(ToGateway::Changed { incarnation: INCARNATION, grant });
    assert!(rig.told(|it| matches!(it, FromGateway::Heeded { revision: 2, .. })));
    assert!(is_confirmed(&mut rig));
}

#[test]
fn a_grant_waits_for_its_map() {
    let mut rig = Rig::open(Grant { epoch: Epoch(6), ..grant() });
    assert_eq!(rig.events(), []);
    rig.change(Vec::new());
    assert!(matches!(rig.events()[..], [Event::Opened { result: Ok(_), .. }]));
}

#[test]
fn an_old_interval_is_fenced_once_before_it_is_read() {
    let mut rig = Rig::open(Grant { fence: Epoch(5), ..grant() });
    rig.submit(read(1));
    let (node, fence) = rig.request();
    assert!(matches!(fence.action, Action::Write { write: Write::Fence, .. }));
    rig.acknowledge(node, &fence);
    assert!(matches!(rig.request().1.action, Action::Read(_)));
    assert!(!is_confirmed(&mut rig));
    assert_eq!(rig.gateway.counters().fences, 1);
}

#[test]
fn damaged_blocks_are_made_good_from_other_members() {
    let mut rig = Rig::open(grant());
    rig.submit(read(2));
    for blocks in [[Some(1), None], [None, Some(2)]] {
        let (node, request) = rig.request();
        rig.reply(node, &request, answer(&request, &blocks));
    }
    let whole = [Segment::Data([[1; BLOCK], [2; BLOCK]].concat().into())];
    assert_eq!(rig.results(), [Ok(Answer::Read(whole.into_iter().collect()))]);
}

#[test]
fn a_block_is_unreadable_only_when_every_member_says_so() {
    let mut rig = Rig::open(grant());
    rig.submit(read(1));
    for _ in 0..3 {
        assert_eq!(rig.results(), []);
        let (node, request) = rig.request();
        let Outcome::Read(blocks) = answer(&request, &[None]) else { unreachable!() };
        rig.reply(node, &request, Outcome::Lost(blocks));
    }
    assert_eq!(rig.results(), [Err(CommandError::Unreadable)]);
}

#[test]
fn a_read_that_has_failed_once_on_every_member_is_not_given_up() {
    let mut rig = Rig::open(grant());
    rig.submit(read(1));
    for _ in 0..3 {
        let (node, request) = rig.request();
        rig.reply(node, &request, answer(&request, &[None]));
    }
    assert_eq!(rig.results(), []);
}

#[test]
fn bytes_that_fail_their_checksum_are_never_served() {
    let mut rig = Rig::open(grant());
    rig.submit(read(1));
    let (node, request) = rig.request();
    let Outcome::Read(mut blocks) = answer(&request, &[Some(1)]) else { unreachable!() };
    blocks.data = vec![2; BLOCK].into();
    rig.reply(node, &request, Outcome::Read(blocks));
    assert_eq!(rig.results(), []);
    assert_ne!(rig.request().0, node);
}

#[test]
fn status_is_clipped_to_what_was_asked() {
    let mut rig = Rig::open(grant());
    rig.submit(Command::Status { offset: 96, len: 9000 });
    let (node, request) = rig.request();
    let sums = [Checksum::HOLE, Checksum(9), Checksum::DAMAGED].into_iter().collect();
    rig.reply(node, &request, Outcome::Read(ballast_wire::Blocks { sums, ..Default::default() }));
    let extents = vec![Extent { len: 4000, is_hole: true }, Extent { len: 5000, is_hole: false }];
    assert_eq!(rig.results(), [Ok(Answer::Status(extents))]);
}

#[test]
fn a_reconnected_client_waits_for_the_writes_that_it_overlaps() {
    let mut rig = Rig::open(grant());
    rig.submit(write(0));
    let (node, old) = rig.request();
    rig.close();
    rig.reopen();
    rig.submit(write(0));
    assert_eq!(rig.requests(), []);
    rig.submit(write(BLOCK as u64));
    rig.request();
    rig.acknowledge(node, &old);
    rig.request();
}

#[test]
fn a_volume_is_drained_before_it_is_detached() {
    let mut rig = Rig::open(grant());
    rig.submit(write(0));
    let (node, request) = rig.request();
    rig.close();
    rig.wait(100);
    assert!(!rig.told(|it| matches!(it, FromGateway::Detach { .. })));
    rig.acknowledge(node, &request);
    assert!(rig.told(|it| matches!(it, FromGateway::Detach { .. })));
}

#[test]
fn an_ended_incarnation_drops_its_clients_and_boots_again() {
    let mut rig = Rig::open(grant());
    rig.submit(write(0));
    let (node, request) = rig.request();
    rig.events();
    rig.reply(node, &request, Outcome::Refused(Refusal::Ended));
    assert!(matches!(rig.events()[..], [Event::Dropped { .. }]));
    assert!(rig.told(|it| matches!(it, FromGateway::Boot { nonce: 2, .. })));
    assert!(rig.gateway.is_idle());
}

#[test]
fn a_silent_node_is_complained_of_and_not_sent_copies() {
    let mut rig = Rig::open(grant());
    let complains = |it: &FromGateway| matches!(it, FromGateway::Complaints(all) if matches!(all[0].trouble, Trouble::Silent(_)));
    rig.submit(write(0));
    rig.request();
    rig.pause(1000);
    rig.requests();
    rig.wait(100);
    assert!(!rig.told(complains), "the pause was its own");
    rig.wait(100);
    assert!(rig.told(complains));
    rig.wait(5000);
    assert_eq!(rig.requests(), []);

    rig.change(vec![Change::Split]);
    rig.request();
}

#[test]
fn a_broken_link_is_complained_of_at_once() {
    let mut rig = Rig::open(grant());
    rig.gateway.handle_disconnect(rig.now, Peer::Node(NodeId(1)));
    rig.wait(0);
    assert!(rig.told(|it| matches!(it, FromGateway::Complaints(_))));
}

#[test]
fn the_answer_to_an_earlier_process_is_not_taken_for_its_own() {
    let [mut old, mut new] = [1, 1 << 40].map(|nonce| Rig::with_nonce(grant(), nonce));
    for (rig, name) in [(&mut old, "a@new"), (&mut new, "b@new")] {
        rig.gateway.diff(rig.now, name.into(), "old".into());
        rig.wait(0);
        rig.events();
    }
    let asked = std::cell::Cell::new(0);
    assert!(old.told(|it| match it {
        FromGateway::Diff { token, .. } => asked.replace(*token) == 0,
        _ => false,
    }));
    new.monitor_says(ToGateway::Diffed { token: asked.get(), result: Ok((Vec::new(), None)) });
    assert_eq!(new.events(), []);
}

/// A volume that may write one block a second.
fn limited() -> Rig {
    let limits = Limits { bytes_per_second: BLOCK as u64, ..Limits::default() };
    Rig::open(Grant { limits, ..grant() })
}

#[test]
fn a_refused_write_counts_against_the_limits() {
    let mut rig = limited();
    rig.submit(write(1 << 40));
    assert_eq!(rig.results(), [Err(CommandError::OutOfRange)]);
    assert_eq!(rig.gateway.throttle(rig.now, rig.client), Throttle::Waiting);
}

#[test]
fn a_limited_volume_is_detached_as_soon_as_its_client_has_gone() {
    let mut rig = limited();
    rig.submit(write(0));
    rig.submit(write(0));
    let (node, request) = rig.request();
    rig.acknowledge(node, &request);
    rig.wait(10);
    rig.close();
    assert!(rig.told(|it| matches!(it, FromGateway::Detach { .. })));
}

/// It takes under a second. Comparing every pair whenever a write ends takes many minutes.
#[test]
fn two_deep_clients_that_overlap_take_turns_without_stopping_the_lane() {
    const DEPTH: usize = 12_000;
    let mut rig = Rig::open(grant());
    let trim = |block| Command::Zero { offset: (block * BLOCK) as u64, len: BLOCK as u64 };
    (0..DEPTH).for_each(|block| rig.submit(trim(block)));
    rig.reopen();
    (0..DEPTH).for_each(|block| rig.submit(trim(block)));
    let (mut done, began) = (0, Instant::now());
    while done < 2 * DEPTH {
        for (node, request) in rig.requests() {
            rig.acknowledge(node, &request);
            assert!(began.elapsed() < Duration::from_secs(60));
        }
        rig.wait(1);
        done += rig.results().len();
    }
}

/// A clone whose reads of so many blocks each have all been found absent from it.
fn clone_reading(counts: &[u16]) -> Rig {
    let clone = Level { volume: VolumeId(1), ..Level::default() };
    let parent = Level { volume: VolumeId(2), snapshot: Some(VolumeId(3)), ..Level::default() };
    let view = View { levels: vec![clone, parent], is_paused: false };
    let mut rig = Rig::open(Grant { view: Some(view.into()), ..grant() });
    counts.iter().for_each(|count| rig.submit(read((*count).into())));
    for ((node, request), &count) in rig.requests().into_iter().zip(counts) {
        let holes = Blocks::filled(Span { first: 0, count }, Checksum::HOLE);
        rig.reply(node, &request, Outcome::Read(holes));
    }
    rig
}

/// Other guests have their turns in between. Nor does the read that asked get ahead of the rest.
#[test]
fn reads_of_a_parent_that_share_one_answer_take_a_turn_each() {
    let mut rig = clone_reading(&[16; 6]);
    let (node, request) = rig.request();
    rig.reply(node, &request, answer(&request, &[Some(1); 16]));
    assert_eq!(rig.results().len(), 1);
    rig.wait(10);
    assert_eq!(rig.results().len(), 5);
}

#[test]
fn the_status_of_a_clone_with_scattered_writes_asks_its_parent_once() {
    let mut rig = clone_reading(&[]);
    rig.submit(Command::Status { offset: 0, len: 300 * BLOCK as u64 });
    let data = Checksum::of(
        &ballast_wire::ChecksumKey::derive(b"any"),
        ChunkKey::new(VolumeId(1), 0),
        0,
        &[1],
    );
    // Of every four blocks, the clone has written one and zeroed one. Its parent has the middle two.
    let (hole, zeroed) = (Checksum::HOLE, Checksum::ZEROED);
    for pattern in [[data, zeroed, hole, hole], [hole, data, data, hole]] {
        let (node, request) = rig.request();
        let sums = pattern.into_iter().cycle().take(300).collect();
        rig.reply(node, &request, Outcome::Read(Blocks { sums, ..Blocks::default() }));
    }
    let extents = (0..300).map(|at| Extent { len: BLOCK as u64, is_hole: at % 2 == 1 });
    assert_eq!(rig.results(), [Ok(Answer::Status(extents.collect()))]);
}

#[test]
fn a_small_read_of_a_parent_does_not_wait_behind_large_ones() {
    let mut rig = clone_reading(&[16; 6]);
    let (node, request) = rig.request();
    rig.reply(node, &request, answer(&request, &[Some(1); 16]));
    rig.submit(read(1));
    let (node, request) = rig.request();
    let hole = Blocks::filled(Span { first: 0, count: 1 }, Checksum::HOLE);
    rig.results();
    rig.reply(node, &request, Outcome::Read(hole));
    assert_eq!(rig.results().len(), 2, "it shares a turn with the third large one");
}

#[test]
fn a_flattening_shares_no_fetch_and_passes_the_cache_by() {
    let mut rig = clone_reading(&[]);
    rig.monitor_says(ToGateway::Flatten { name: "volume".into(), done: 0, gives_up_lost: false });
    // The export stays a flattening's, and the test's reads take the place of its own.
    rig.gateway.stop_flattening(rig.now);
    rig.requests();
    for _ in 0..2 {
        (0..3).for_each(|_| rig.submit(read(1)));
        let holes = Blocks::filled(Span { first: 0, count: 1 }, Checksum::HOLE);
        for (node, request) in rig.requests() {
            rig.reply(node, &request, Outcome::Read(holes.clone()));
        }
        let fetches = rig.requests();
        assert_eq!(fetches.len(), 3, "each asks the parent, however often it has been read");
        for (node, request) in fetches {
            rig.reply(node, &request, answer(&request, &[Some(1)]));
            assert!(matches!(rig.results()[..], [Ok(_)]));
        }
    }
}

#[test]
fn block_status_shows_a_mirror_if_its_client_has_come_alone_and_not_if_it_has_joined_another() {
    for has_joined in [false, true] {
        let mut rig = Rig::open(grant());
        if has_joined {
            rig.reopen();
        }
        rig.submit(Command::Status { offset: 0, len: 4096 });
        // The target was attached before either client came.
        let Grant { volume, revision: since, .. } = grant();
        let target = Arrival { incarnation: INCARNATION, token: 9 };
        let question =
            HandOver { incarnation: INCARNATION, volume, target, since, marks: Vec::new() };
        rig.monitor_says(ToGateway::HandOver(question));
        assert!(rig.told(|it| matches!(it,
            FromGateway::Doors { request: DoorRequest::Source { still_runs, .. }, .. }
                if *still_runs != has_joined)));
    }
}
