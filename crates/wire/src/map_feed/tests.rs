use std::time::Duration;

use ballast_map::{Group, GroupId, Members};

use super::sources::TURN;
use super::subscription::{ADRIFT, RETRY};
use super::*;
use crate::steps::tests::{Author, deletions};

const LEADER: Peer = Peer::Monitor(MonitorId(1));
const PEER: Peer = Peer::Node(NodeId(1));
const LIAR: Peer = Peer::Node(NodeId(2));
const NOW: Time = Time(1);

fn group(interval: Epoch) -> Group {
    let home: Members = [0, 1, 2].map(NodeId).into();
    Group { acting: home.clone(), home, interval, ..Group::default() }
}

fn founded() -> Author {
    let mut author = Author::new();
    let monitors = [1, 2, 3].map(|id| Change::Monitor(MonitorId(id), Some(([0; 4], 1).into())));
    author.write(monitors.into_iter().chain([Change::Found(vec![group(Epoch(0)); 2])]));
    author
}

/// A node's, which has the author's map and has just checked in.
fn follower(author: &Author) -> MapFeed {
    let mut feed = MapFeed::new(author.map.monitors.clone()).of_node(NodeId(0), None);
    let whole = Packed::of(&author.map, &Steps::none(author.signature.clone()));
    deliver(&mut feed, LEADER, MapMessage::Whole(whole));
    asked(&mut feed, NOW);
    answer_poll(&mut feed);
    feed
}

fn answer_poll(feed: &mut MapFeed) -> Outbox {
    deliver(feed, LEADER, MapMessage::Leading { term: 1, epoch: feed.map.epoch })
}

fn deliver(feed: &mut MapFeed, from: Peer, message: MapMessage) -> Outbox {
    let mut out = Outbox::new();
    feed.handle(NOW, from, message, &mut out);
    out
}

fn asked(feed: &mut MapFeed, now: Time) -> Vec<Peer> {
    let mut out = Outbox::new();
    feed.advance(now, &mut out);
    out.into_iter().map(|(to, _)| to).collect()
}

/// Lets the two talk until neither has more to say. Returns how many questions that took.
fn converse(ahead: &mut MapFeed, behind: &mut MapFeed, mut out: Outbox) -> usize {
    let mut questions = 0;
    while let Some((_, Message::Map(message))) = out.pop_front() {
        if matches!(message, MapMessage::Behind { .. }) {
            questions += 1;
            out.extend(deliver(ahead, PEER, message));
        } else {
            deliver(behind, PEER, message);
            behind.advance(NOW, &mut out);
        }
    }
    questions
}

#[test]
fn a_peer_is_told_a_little_unasked_and_asks_for_the_rest_in_batches() {
    for (batches, size, questions) in [(1, 50, 0), (1, 500, 1), (40, 500, 3)] {
        let mut author = founded();
        let (mut ahead, mut behind) = (follower(&author), follower(&author));
        for batch in 0..batches {
            let steps = author.write(deletions(batch * size..(batch + 1) * size));
            deliver(&mut ahead, LEADER, MapMessage::Steps(steps));
        }
        let mut out = Outbox::new();
        (0..3).for_each(|_| ahead.tell(PEER, author.map.epoch, &mut out));
        assert_eq!(out.len(), 1);
        assert_eq!(converse(&mut ahead, &mut behind, out), questions);
        assert_eq!((&behind.map, behind.signature()), (&author.map, &author.signature));
    }
}

#[test]
fn a_watch_is_answered_when_its_own_group_begins_an_interval() {
    let mut author = founded();
    let mut feed = follower(&author);
    let watch = MapMessage::Watch { have: author.map.epoch, group: GroupId(1) };
    assert_eq!(deliver(&mut feed, PEER, watch), []);
    let told = [0, 1, 1].map(|id| {
        let change = Change::Group(GroupId(id), group(author.map.epoch.next()));
        deliver(&mut feed, LEADER, MapMessage::Steps(author.write([change]))).len()
    });
    assert_eq!(told, [0, 1, 0]);
}

#[test]
fn a_forger_is_soon_not_listened_to_and_others_still_are() {
    let mut author = founded();
    let (mut feed, before) = (follower(&author), author.map.clone());
    let bytes = author.clone().write(deletions([9])).bytes;
    let genuine = author.write(deletions([1]));
    let forged = Steps { bytes, ..genuine.clone() };
    for steps in [&forged, &forged, &genuine] {
        deliver(&mut feed, LIAR, MapMessage::Steps(steps.clone()));
    }
    assert_eq!(feed.map, before);
    deliver(&mut feed, PEER, MapMessage::Steps(genuine));
    assert_eq!(feed.map, author.map);
}

#[test]
fn a_flood_of_questions_gets_few_bytes_and_takes_none_from_others() {
    let mut author = founded();
    let (mut feed, have) = (follower(&author), author.map.epoch);
    let steps = author.write(deletions(0..5000));
    let size = steps.bytes.len();
    deliver(&mut feed, LEADER, MapMessage::Steps(steps));
    let mut answers = |from| deliver(&mut feed, from, MapMessage::Behind { have }).len();
    assert!((0..10_000).map(|_| answers(LIAR) * size).sum::<usize>() < 11_000_000);
    assert_eq!(answers(PEER), 1);
}

#[test]
fn a_peer_that_names_epochs_that_it_lacks_holds_up_another_for_one_turn() {
    let mut feed = follower(&founded());
    feed.want(NOW, Epoch(u64::MAX), LIAR);
    assert_eq!(asked(&mut feed, NOW), [LIAR]);
    feed.want(NOW, feed.map.epoch.next(), PEER);
    (0..100).for_each(|_| feed.want(NOW, Epoch(u64::MAX), LIAR));
    assert_eq!(asked(&mut feed, NOW + TURN), [PEER]);
    assert_eq!(asked(&mut feed, NOW + TURN * 2), [LIAR]);
    let another = Peer::Node(NodeId(3));
    feed.want(NOW, feed.map.epoch.next(), another);
    assert_eq!(asked(&mut feed, NOW + TURN * 2), [another]);
}

#[test]
fn an_epoch_that_the_leader_names_while_it_is_being_asked_is_asked_for_next() {
    let mut feed = follower(&founded());
    feed.want(NOW, Epoch(50), LEADER);
    assert_eq!(asked(&mut feed, NOW), [LEADER]);
    feed.want(NOW, Epoch(60), LEADER);
    assert_eq!(asked(&mut feed, NOW), []);
    answer_poll(&mut feed);
    assert_eq!(asked(&mut feed, NOW), [LEADER]);
}

#[test]
fn an_epoch_that_a_peer_does_not_send_is_asked_of_the_leader_and_then_given_up() {
    let mut feed = follower(&founded());
    feed.want(NOW, Epoch(50), LIAR);
    assert_eq!([asked(&mut feed, NOW), asked(&mut feed, NOW + RETRY)], [[LIAR], [LEADER]]);
    answer_poll(&mut feed);
    assert_eq!(asked(&mut feed, NOW + RETRY * 3), []);
}

#[test]
fn a_monitor_whose_quiet_link_has_broken_is_soon_called_again() {
    let mut feed = follower(&founded());
    assert_eq!([answer_poll(&mut feed).len(), answer_poll(&mut feed).len()], [0, 0]);
    feed.handle_disconnect(MonitorId(3).into());
    assert_eq!([answer_poll(&mut feed).len(), answer_poll(&mut feed).len()], [0, 2]);
}

#[test]
fn a_monitor_that_was_not_asked_is_believed_only_if_it_says_that_it_leads_itself() {
    let mut feed = follower(&founded());
    let news = MapMessage::Redirect { leader: Some((MonitorId(3), ([0; 4], 1).into())) };
    for (from, polled) in [(2, vec![]), (3, vec![MonitorId(3).into()])] {
        deliver(&mut feed, MonitorId(from).into(), news.clone());
        assert_eq!(asked(&mut feed, NOW + Duration::from_millis(1)), polled);
    }
}

#[test]
fn the_monitors_of_the_file_are_asked_once_those_of_the_map_have_long_been_silent() {
    let [old, new] = [1, 7].map(|id| BTreeMap::from([(MonitorId(id), ([0; 4], 1).into())]));
    let mut feed = MapFeed::new(old.clone());
    feed.map.monitors = old;
    feed.add_seeds(&new);
    let mut times = (0..1000).map(|step| Time(0) + RETRY * step);
    let found = times.find(|&now| asked(&mut feed, now).contains(&MonitorId(7).into()));
    assert!((ADRIFT..ADRIFT * 2).contains(&(found.unwrap() - Time(0))));
}
