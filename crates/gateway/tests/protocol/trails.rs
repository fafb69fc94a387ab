//! A write that is submitted again with its trail writes only what has not taken effect.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use ballast_gateway::{Answer, Command, Fate, Trail};
use ballast_map::{Change, Format, Incarnation};
use ballast_wire::client::{Action, Earlier, Outcome, Refusal, Request, Write};

use crate::rig::{BLOCK, INCARNATION, Rig, grant};

#[derive(Default)]
struct Notes(Mutex<BTreeMap<u64, (Range<u64>, Fate)>>);

impl Trail for Notes {
    fn note(&self, range: Range<u64>, fate: Fate) {
        self.0.lock().unwrap().insert(range.start, (range, fate));
    }

    fn next(&self, offset: u64) -> Option<(Range<u64>, Fate)> {
        let notes = self.0.lock().unwrap();
        notes.range(offset..).map(|(_, it)| it.clone()).find(|(_, fate)| *fate != Fate::Undone)
    }

    fn flush(&self) {}
}

fn block(number: u64) -> Range<u64> {
    number * BLOCK as u64..(number + 1) * BLOCK as u64
}

fn describe(request: &Request) -> String {
    match &request.action {
        Action::Write { write: Write::Inquiry(it), .. } => format!("ask about {}", it.number),
        Action::Write { write: Write::Blocks(it), .. } => {
            format!("write {} from {}", it.sums.len(), it.first)
        }
        other => panic!("{other:?}"),
    }
}

/// Of six blocks, an earlier life has written the second, and sent the third and the fifth.
fn submit_again(format: Format) -> (Rig, Arc<Notes>) {
    let (mut rig, notes) = (Rig::open(grant()), Arc::new(Notes::default()));
    let mut settings = rig.gateway.map().settings.clone();
    settings.format = format;
    rig.change(vec![Change::Settings(settings)]);
    notes.note(block(1), Fate::Done);
    for number in [2, 4] {
        notes.note(block(number), Fate::Sent(Earlier { incarnation: Incarnation(0), number }));
    }
    let write = Command::Write { offset: 0, data: vec![7; 6 * BLOCK].into() };
    rig.gateway.submit_with(rig.now, rig.client, 0, write, Some(notes.clone()));
    rig.wait(1);
    (rig, notes)
}

#[test]
fn only_the_pieces_that_never_took_effect_are_written() {
    let (mut rig, notes) = submit_again(Format::NINE);
    let mut requests = rig.requests();
    let expected =
        ["write 1 from 0", "ask about 2", "write 1 from 3", "ask about 4", "write 1 from 5"];
    assert_eq!(Vec::from_iter(requests.iter().map(|(_, it)| describe(it))), expected);

    let (node, inquiry) = requests.remove(3);
    rig.reply(node, &inquiry, Outcome::Refused(Refusal::NeverWritten));
    let (_, again) = rig.request();
    assert_eq!(describe(&again), "write 1 from 4");
    let sent = Fate::Sent(Earlier { incarnation: INCARNATION, number: again.number });
    assert_eq!(notes.next(block(4).start), Some((block(4), sent)));

    requests.iter().for_each(|(node, request)| rig.acknowledge(*node, request));
    assert_eq!(rig.results(), []);
    rig.acknowledge(node, &again);
    assert_eq!(rig.results(), [Ok(Answer::Done)]);
}

#[test]
fn a_piece_that_is_refused_is_noted_as_undone() {
    let (mut rig, notes) = submit_again(Format::NINE);
    let (node, first) = rig.requests().remove(0);
    while rig.gateway.poll_noted_trail().is_some() {}
    rig.reply(node, &first, Outcome::Refused(Refusal::NoSpace));
    assert_eq!(notes.next(0), Some((block(1), Fate::Done)));
    assert!(rig.gateway.poll_noted_trail().is_some());
}
