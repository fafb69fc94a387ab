//! Whoever has stolen one node's or one gateway's credential sends what that role has no use for.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use ballast_map::{Change, ChunkKey, Epoch, GroupId, Map, NodeId, Peer, Span, VolumeId};
use ballast_monitor::admin::{NodeOrder, Order, SnapshotOrder, VolumeOrder};
use ballast_sim::check::Intent;
use ballast_sim::world::{Route, gateway, kind_of, micros, millis, name_of, seconds};
use ballast_wire::client::{Action, Outcome, Read, Refusal, Reply, Request, Write};
use ballast_wire::control::{FlattenProgress, FromGateway, FromNode, ToGateway};
use ballast_wire::replica::{Answer, Ask, Body, Envelope, Finding, Question, Urgency};
use ballast_wire::{MapMessage, Message, Packed, Position, Signature, Steps};

use crate::script::{Script, VOLUME, block};

const VICTIM: VolumeId = VolumeId(1);

/// Every message that has been sent since it began, with its receiver.
struct Tap(Rc<RefCell<Vec<(Peer, Message)>>>);

impl Tap {
    fn new(s: &mut Script) -> Self {
        let heard = Rc::<RefCell<Vec<_>>>::default();
        let writer = heard.clone();
        s.forger = Some(Box::new(move |_, to, message| {
            writer.borrow_mut().push((to, message.clone()));
            None
        }));
        Self(heard)
    }

    fn last<T>(&self, pick: impl Fn(Peer, Message) -> Option<T>) -> Option<T> {
        self.0.borrow().iter().rev().find_map(|(to, message)| pick(*to, message.clone()))
    }

    fn last_write(&self) -> Request {
        let write = self.last(|_, message| match message {
            Message::Request(it) if matches!(it.action, Action::Write { .. }) => Some(it),
            _ => None,
        });
        write.expect("there has been a write")
    }

    /// What the primary makes of a trim with the pass of `model`.
    fn trim(&self, s: &mut Script, model: Request) -> Option<Outcome> {
        let (number, primary) = (1 << 60, s.group().primary());
        let action = Action::Write { settled: 0, since: 0, write: Write::Zero(Span::block(0)) };
        s.inject(gateway(0), primary, Message::Request(Request { number, action, ..model }));
        s.run_for(millis(100));
        self.last(|_, message| match message {
            Message::Reply(reply) if reply.number == number => Some(reply.outcome),
            _ => None,
        })
    }
}

fn envelope(s: &Script, body: Body) -> Message {
    Message::Replica(Envelope { group: GroupId(0), interval: s.group().interval, body })
}

/// With the monitors gone, the spare node has a member ask it for the map, and answers with `forge`.
fn offer_map(forge: impl Fn(&Map, Arc<Signature>) -> MapMessage) {
    let mut s = Script::exclusive();
    let ([a, .., liar], tap) = (s.cast, Tap::new(&mut s));
    s.keep_in_the_dark(a);
    s.create_volume("other", 1 << 30, false);
    s.run_for(millis(100));
    let genuine = tap.last(|_, message| match message {
        Message::Map(MapMessage::Steps(steps)) => Some(steps.signature),
        _ => None,
    });
    let forged = forge(s.map(), genuine.expect("the volume began an epoch"));
    s.monitors().collect::<Vec<_>>().into_iter().for_each(|id| s.kill(id));
    let (interval, body) = (s.map().epoch, Body::Confirm { round: 0 });
    s.inject(liar, a, Message::Replica(Envelope { group: GroupId(0), interval, body }));
    for _ in 0..100 {
        s.inject(liar, a, Message::Map(forged.clone()));
        s.run_for(millis(10));
    }
    assert!(s.node(a).unwrap().map().deleted.is_empty(), "a node's word has deleted a volume");
}

#[test]
fn a_node_cannot_forge_a_step_of_the_map() {
    offer_map(|map, signature| {
        let bytes = Steps::encode(map.settings.format, 0, &[Change::DeleteVolume(VICTIM)]);
        MapMessage::Steps(Steps { after: Epoch(map.epoch.0 - 1), signature, bytes })
    });
}

#[test]
fn a_node_cannot_forge_the_whole_map() {
    offer_map(|map, signature| {
        let mut forged = map.clone();
        forged.change(&Change::DeleteVolume(VICTIM));
        MapMessage::Whole(Packed::of(&forged, &Steps::none(signature)))
    });
}

#[test]
fn a_node_cannot_read_a_group_that_is_not_its_own() {
    let mut s = Script::exclusive();
    let ([a, b, .., outsider], tap) = (s.cast, Tap::new(&mut s));
    s.write(block(0, 0));
    let question = Question::Data { key: ChunkKey::new(VICTIM, 0), span: Span::block(0) };
    let ask = Ask { token: 1, since: Position::ZERO, urgency: Urgency::Now, question };
    let answered = [b, outsider].map(|asker| {
        let ask = envelope(&s, Body::Ask(ask.clone()));
        s.inject(asker, a, ask);
        s.run_for(millis(100));
        tap.last(|to, it| (to == asker.into() && kind_of(&it) == "Answer").then_some(())).is_some()
    });
    assert_eq!(answered, [true, false]);
}

/// The liar is a member, so that only the question's address tells against it.
#[test]
fn a_repair_takes_an_answer_only_from_the_node_that_it_asked() {
    let mut s = Script::exclusive();
    let [_, liar, away] = s.down_to_two();
    s.write(block(0, 0));
    let (tap, questions) = (Tap::new(&mut s), s.hold(Route::default().only("AskChunks")));
    s.start(away);
    s.until_sent(questions);
    let token = tap.last(|to, message| match message {
        Message::Replica(Envelope { body: Body::Ask(ask), .. }) if to != liar.into() => {
            Some(ask.token)
        }
        _ => None,
    });
    let finding = Finding::Chunks { versions: Vec::new(), more: false };
    let (token, commit) = (token.unwrap(), Position::ZERO);
    let nothing = Answer { token, commit, finding, usual_tail_us: None, spent_us: 0 };
    let nothing = envelope(&s, Body::Answer(nothing));
    s.inject(liar, away, nothing);
    s.run_for(millis(200));
    assert!(!s.group().acting.contains(&away), "an empty copy has become a member");
    s.mend(questions);
    s.run_for(seconds(2));
    s.end();
}

fn take_snapshot(s: &mut Script) {
    s.order(Order::Snapshot {
        volume: VOLUME.into(),
        name: "s".into(),
        order: SnapshotOrder::Create,
    });
    s.run_for(millis(10));
}

const DENIED: Option<Outcome> = Some(Outcome::Refused(Refusal::Denied));

#[test]
fn a_pass_does_not_alter_a_snapshot_that_was_taken_since() {
    let mut s = Script::exclusive();
    let tap = Tap::new(&mut s);
    s.write(block(0, 0));
    take_snapshot(&mut s);
    assert_eq!(tap.trim(&mut s, tap.last_write()), DENIED);
}

#[test]
fn nor_under_its_readers_while_the_primary_has_yet_to_hear_of_it() {
    let mut s = Script::exclusive();
    let ([a, ..], tap) = (s.cast, Tap::new(&mut s));
    s.write(block(0, 0));
    let old = tap.last_write();
    let news = s.hold(Route::towards(a).only("Steps"));
    s.lose(Route::out_of(a).only("Subscribe"));
    s.lose(Route::towards(a).only("Read"));
    s.lose(Route::towards(a).only("ConfirmedRead"));
    take_snapshot(&mut s);
    let reader = s.open(gateway(1), &format!("{VOLUME}@s"));
    let read = s.attempt(reader, Intent::Read, block(0, 0));
    s.run_for(millis(100));
    let was_read = s.is_answered(read);
    let was_altered = matches!(tap.trim(&mut s, old), Some(Outcome::Written(_)));
    assert!(!(was_read && was_altered), "the snapshot has changed since it was read");
    s.mend(news);
}

#[test]
fn a_backup_applies_no_entry_on_a_gateway_s_bare_word() {
    let mut s = Script::exclusive();
    let ([_, b, c, ..], tap) = (s.cast, Tap::new(&mut s));
    s.hold(Route::towards(c).only("Append"));
    s.begin_write(block(0, 0));
    let log = |s: &Script| s.node(b).unwrap().store().log(GroupId(0)).unwrap().clone();
    let read = Read { span: Span::block(1), sums_only: false, confirm: false, fence: Epoch(0) };
    let (acknowledged, action) = (log(&s).last(), Action::Read(read));
    let guess = Request { number: 1 << 60, acknowledged, action, ..tap.last_write() };
    s.inject(gateway(0), b, Message::Request(guess));
    s.run_for(millis(1));
    assert!(log(&s).commit < acknowledged, "an entry that one member lacks has been applied");
}

#[test]
fn only_its_primary_can_say_that_a_group_has_won_its_space_back() {
    let mut s = Script::exclusive();
    let [a, .., outsider] = s.cast;
    s.lose(Route::default().only("Reclaimed"));
    take_snapshot(&mut s);
    s.order(Order::Snapshot {
        volume: VOLUME.into(),
        name: "s".into(),
        order: SnapshotOrder::Delete,
    });
    s.run_for(seconds(1));
    let is_over = [outsider, a].map(|node| {
        let (round, leader) = (s.map().reclaim.round, s.leader().unwrap());
        let claim = FromNode::Reclaimed { round, groups: vec![(GroupId(0), Vec::new())] };
        s.inject(node, leader, Message::FromNode(claim));
        s.run_for(seconds(1));
        s.map().reclaim.plans.is_empty()
    });
    assert_eq!(is_over, [false, true]);
}

#[test]
fn a_pass_ends_with_its_grant() {
    let mut s = Script::exclusive();
    let (guest, tap) = (s.guest, Tap::new(&mut s));
    s.write(block(0, 0));
    s.hang_up(guest);
    let grant = |s: &mut Script, names| {
        s.run_for(millis(100));
        s.order(Order::Volume { name: VOLUME.into(), order: VolumeOrder::Grant(names) });
        s.run_for(millis(100));
    };
    grant(&mut s, Some(vec![name_of(gateway(1))]));
    assert_eq!(tap.trim(&mut s, tap.last_write()), DENIED);
    grant(&mut s, None);
    s.guest = s.open(gateway(0), VOLUME);
    s.read(block(0, 0));
    s.end();
}

#[test]
fn a_snapshot_s_pass_ends_with_its_grant_too() {
    let mut s = Script::exclusive();
    let ([a, ..], tap) = (s.cast, Tap::new(&mut s));
    s.write(block(0, 0));
    take_snapshot(&mut s);
    let reader = s.open(gateway(1), &format!("{VOLUME}@s"));
    s.perform(reader, Intent::Read, block(0, 0));
    s.hang_up(reader);
    s.run_for(millis(100));
    let order = VolumeOrder::Grant(Some(vec![name_of(gateway(0))]));
    s.order(Order::Volume { name: VOLUME.into(), order });
    s.run_for(millis(100));
    let read = tap.last(|_, it| if let Message::Request(it) = it { Some(it) } else { None });
    s.inject(gateway(1), a, Message::Request(Request { number: 1 << 60, ..read.unwrap() }));
    s.run_for(millis(100));
    let is_served =
        |reply: &Reply| reply.number == 1 << 60 && matches!(reply.outcome, Outcome::Layered { .. });
    let served = tap.last(|_, it| matches!(it, Message::Reply(it) if is_served(&it)).then_some(()));
    assert!(served.is_none(), "the snapshot can still be read");
}

#[test]
fn a_pass_ends_when_another_gateway_opens_the_volume() {
    let mut s = Script::exclusive();
    let (guest, tap) = (s.guest, Tap::new(&mut s));
    s.write(block(0, 0));
    let old = tap.last_write();
    s.hang_up(guest);
    s.run_for(millis(100));
    s.guest = s.open(gateway(1), VOLUME);
    s.write(block(0, 0));
    let outcome = tap.trim(&mut s, old).expect("the primary answers");
    assert!(Some(outcome) == DENIED, "it wrote without attaching");
}

#[test]
fn a_pass_ends_when_the_volume_is_no_longer_shared_and_a_new_one_is_good() {
    let mut s = Script::exclusive();
    let (guest, tap) = (s.guest, Tap::new(&mut s));
    let share = |s: &mut Script, is_shared| {
        s.run_for(millis(100));
        s.order(Order::Volume { name: VOLUME.into(), order: VolumeOrder::Share(is_shared) });
        s.run_for(millis(100));
    };
    s.write(block(0, 0));
    let old = tap.last_write();
    share(&mut s, true);
    let second = s.open(gateway(1), VOLUME);
    s.hang_up(guest);
    share(&mut s, false);
    assert_eq!(tap.trim(&mut s, old), DENIED);

    s.perform(second, Intent::Write, block(0, 0));
    s.hang_up(second);
    s.run_for(millis(100));
    s.guest = s.open(gateway(0), VOLUME);
    s.write(block(0, 0));
    s.end();
}

#[test]
fn the_pass_for_a_parent_ends_with_the_clone_or_its_grant() {
    for order in [VolumeOrder::Delete, VolumeOrder::Grant(Some(Vec::new()))] {
        let mut s = Script::exclusive();
        let ([a, ..], tap) = (s.cast, Tap::new(&mut s));
        s.write(block(0, 0));
        take_snapshot(&mut s);
        let clone = SnapshotOrder::Clone(vec!["clone".into()]);
        s.order(Order::Snapshot { volume: VOLUME.into(), name: "s".into(), order: clone });
        let reader = s.open(gateway(1), "clone");
        s.perform(reader, Intent::Read, block(0, 0));
        s.hang_up(reader);
        s.run_for(millis(100));
        s.order(Order::Volume { name: "clone".into(), order });
        s.run_for(millis(100));
        let read = tap.last(|_, message| match message {
            Message::Request(it) if it.key.volume == VICTIM => Some(it),
            _ => None,
        });
        s.inject(gateway(1), a, Message::Request(Request { number: 1 << 60, ..read.unwrap() }));
        s.run_for(millis(100));
        let outcome = tap.last(|_, message| match message {
            Message::Reply(reply) if reply.number == 1 << 60 => Some(reply.outcome),
            _ => None,
        });
        assert_eq!(outcome, DENIED);
    }
}

/// Gateway 0 is held up in the middle of its copy, and then loses its grant. Returns its write.
fn withdraw_a_flattening(s: &mut Script, tap: &Tap) -> Request {
    s.write(block(0, 0));
    take_snapshot(s);
    let clone = SnapshotOrder::Clone(vec!["clone".into()]);
    s.order(Order::Snapshot { volume: VOLUME.into(), name: "s".into(), order: clone });
    s.lose(Route::out_of(gateway(0)).only("Blocks"));
    grant_clone(s, &[0]);
    s.order(Order::Volume { name: "clone".into(), order: VolumeOrder::Flatten });
    s.run_for(seconds(1));
    let write = tap.last_write();
    assert!(write.stack.as_ref().is_some_and(|it| it.is_for_flattening()));
    s.lose(Route::out_of(gateway(0)).only("Detach"));
    grant_clone(s, &[]);
    write
}

fn grant_clone(s: &mut Script, gateways: &[u32]) {
    let names = gateways.iter().map(|number| name_of(gateway(*number))).collect();
    s.order(Order::Volume { name: "clone".into(), order: VolumeOrder::Grant(Some(names)) });
    s.run_for(millis(100));
}

fn is_flattened(s: &Script, write: &Request) -> bool {
    s.map().deleted.contains(write.stack.as_ref().and_then(|it| it.export).expect("it has one"))
}

#[test]
fn a_flattening_s_pass_ends_with_its_grant_and_whoever_has_one_goes_on() {
    for successor in [0, 1] {
        let mut s = Script::exclusive();
        let tap = Tap::new(&mut s);
        let write = withdraw_a_flattening(&mut s, &tap);
        assert_eq!(tap.trim(&mut s, write.clone()), DENIED);
        s.run_for(seconds(3));
        s.mend_all();
        grant_clone(&mut s, &[successor]);
        s.run_for(seconds(3));
        assert!(is_flattened(&s, &write));
        s.guest = s.open(gateway(successor), "clone");
        s.read(block(0, 0));
    }
}

/// The clone would lose all that had not been copied.
#[test]
fn nor_is_that_gateway_believed_when_it_says_that_it_has_finished() {
    let mut s = Script::exclusive();
    let tap = Tap::new(&mut s);
    let write = withdraw_a_flattening(&mut s, &tap);
    let export = write.stack.as_ref().and_then(|it| it.export).expect("it has one");
    let progress =
        FlattenProgress { incarnation: write.incarnation, export, done: u64::MAX, obstacle: None };
    let leader = s.leader().expect("there is one");
    s.inject(gateway(0), leader, Message::FromGateway(FromGateway::Flattening(progress)));
    s.run_for(seconds(1));
    assert!(!is_flattened(&s, &write));
}

/// A clone has no snapshot, and so only its pass keeps a gateway from the layer beneath it.
#[test]
fn a_grant_with_a_view_has_no_pass_for_the_bottom_layer() {
    let mut s = Script::exclusive();
    take_snapshot(&mut s);
    let order = SnapshotOrder::Clone(vec!["clone".into()]);
    s.order(Order::Snapshot { volume: VOLUME.into(), name: "s".into(), order });
    let tap = Tap::new(&mut s);
    let guest = s.open(gateway(0), "clone");
    s.perform(guest, Intent::Write, block(0, 0));
    let pass = tap.last(|_, message| match message {
        Message::ToGateway(ToGateway::Attached { result: Ok(grant), .. }) => Some(grant.pass),
        _ => None,
    });
    let plain = Request { stack: None, pass: pass.unwrap(), ..tap.last_write() };
    assert_eq!(tap.trim(&mut s, plain), DENIED);
}

#[test]
fn early_messages_of_one_credential_do_not_crowd_out_another_s() {
    let mut s = Script::exclusive();
    let ([a, b, .., liar], tap) = (s.cast, Tap::new(&mut s));
    let news = s.hold(Route::towards(a).only("Steps"));
    s.order_node(b, NodeOrder::Sideline);
    let early = |interval| {
        Message::Replica(Envelope {
            group: GroupId(0),
            interval,
            body: Body::Confirm { round: 77 },
        })
    };
    (0..200_000).for_each(|_| s.inject(liar, a, early(Epoch(u64::MAX))));
    let (honest, question): (NodeId, _) = (s.group().acting[1], early(s.group().interval));
    s.inject(honest, a, question);
    s.run_for(millis(1));
    s.mend(news);
    s.run_for(millis(10));
    let is_answer =
        |it| matches!(it, Message::Replica(Envelope { body: Body::Confirmed { round: 77 }, .. }));
    assert!(tap.last(|_, message| is_answer(message).then_some(())).is_some());
}

#[test]
fn a_gateway_that_never_settles_its_writes_fills_no_disk_with_their_ids() {
    let mut s = Script::exclusive();
    s.create_volume("honest", 1 << 20, false);
    let (honest, tap) = (s.open(gateway(1), "honest"), Tap::new(&mut s));
    s.write(block(0, 0));
    let (model, primary) = (tap.last_write(), s.group().primary());
    for number in (1 << 60..).step_by(2).take(5000) {
        let action = Action::Write { settled: 0, since: number, write: Write::Fence };
        s.inject(
            gateway(0),
            primary,
            Message::Request(Request { number, action, ..model.clone() }),
        );
        s.run_for(micros(20));
    }
    for member in s.group().acting.clone() {
        let items = s.node(member).unwrap().store().log(GroupId(0)).unwrap().requests.items();
        assert!((100..300).contains(&items), "node {member} remembers {items}");
    }
    assert!(s.perform(honest, Intent::Write, block(0, 0)).done().is_some());
}

#[test]
#[should_panic = "known issue k-66"]
fn a_node_cannot_make_a_gateways_pass() {
    let mut s = Script::exclusive();
    let ([.., liar], tap) = (s.cast, Tap::new(&mut s));
    s.restart(liar);
    s.run_for(seconds(2));
    s.write(block(0, 0));
    let key = tap.last(|_, message| match message {
        Message::ToNode(ballast_wire::control::ToNode::Welcome { key, .. }) => Some(key),
        _ => None,
    });
    let model = tap.last_write();
    let pass = key.unwrap().pass(gateway(0).number, model.incarnation, model.key.volume);
    let outcome = tap.trim(&mut s, Request { pass, ..model }).unwrap();
    assert!(outcome == Outcome::Refused(Refusal::Denied), "known issue k-66: {outcome:?}");
}
