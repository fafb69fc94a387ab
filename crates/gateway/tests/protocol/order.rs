//! How commands are divided, and which of them wait for others.

use ballast_gateway::{Answer, Command};
use ballast_map::CHUNK_BLOCKS;
use ballast_wire::client::{Action, Write};
use ballast_wire::control::{Door, Grant, ToGateway};

use crate::rig::{BLOCK, INCARNATION, Rig, grant};
use crate::{read, write};

#[test]
fn each_block_of_a_long_command_is_written_by_one_request() {
    for (offset, len) in [(512, 9 << 20), (3584, (4 << 20) + 512), (0, (8 << 20) + 512)] {
        let data = vec![7; usize::try_from(len).unwrap()].into();
        let commands = [
            Command::Fill { offset, len },
            Command::Zero { offset, len },
            Command::Write { offset, data },
        ];
        for command in commands {
            let (mut rig, mut written) = (Rig::open(grant()), Vec::new());
            rig.submit(command);
            while rig.results().is_empty() {
                for (node, request) in rig.requests() {
                    let (first, count) = match &request.action {
                        Action::Write { write: Write::Blocks(it), .. } => {
                            (it.first, it.span().count)
                        }
                        Action::Write { write: Write::Zero(span), .. } => (span.first, span.count),
                        Action::Write { write: Write::Partial { block, .. }, .. } => (*block, 1),
                        other => panic!("{other:?}"),
                    };
                    assert!(first + count <= CHUNK_BLOCKS);
                    written
                        .extend((first..first + count).map(|block| request.key.offset_of(block)));
                    rig.acknowledge(node, &request);
                }
                rig.wait(1);
            }
            written.sort_unstable();
            assert!(written.into_iter().eq((0..offset + len).step_by(BLOCK)), "{len} at {offset}");
        }
    }
}

/// The bare name is a source's, and `volume~target` its target's.
fn migrating(revision: u64, has_target_won: bool) -> Grant {
    let target = Door {
        id: 1,
        token: Some("target".into()),
        is_bare: false,
        may_write: has_target_won,
        is_target: !has_target_won,
        ..Door::plain()
    };
    Grant { revision, doors: vec![Door::plain(), target], ..grant() }
}

#[test]
fn a_write_that_waits_for_its_door_holds_back_only_the_clients_of_that_door() {
    let mut rig = Rig::open(migrating(1, false));
    let (source, target) = (rig.client, rig.gateway.open(rig.now, "volume~target"));
    rig.pause(0);
    rig.gateway.submit(rig.now, target, 0, write(0));
    rig.client = rig.gateway.open(rig.now, "volume~target");
    rig.pause(0);
    rig.submit(read(1));
    assert_eq!(rig.requests(), []);
    rig.client = source;
    rig.submit(read(1));
    assert!(matches!(rig.request().1.action, Action::Read(_)));
}

#[test]
fn a_knock_is_answered_when_its_door_opens_and_sends_nothing() {
    let mut rig = Rig::open(migrating(1, false));
    rig.client = rig.gateway.open(rig.now, "volume~target");
    rig.pause(0);
    rig.submit(Command::Knock { is_zeroes: true });
    rig.wait(1000);
    assert_eq!(rig.results(), []);
    rig.monitor_says(ToGateway::Changed { incarnation: INCARNATION, grant: migrating(2, true) });
    rig.wait(1);
    assert_eq!((rig.results(), rig.requests()), (vec![Ok(Answer::Done)], vec![]));
}

#[test]
fn a_survey_is_not_taken_for_a_source_that_copies_its_disk() {
    use ballast_wire::control::{DoorRequest, FromGateway, HandOver};
    let (offset, len) = (0, 4096);
    for (command, is_copying) in
        [(Command::Status { offset, len }, true), (Command::Survey { offset, len }, false)]
    {
        let mut rig = Rig::open(grant());
        rig.submit(command);
        let (incarnation, volume) = (INCARNATION, grant().volume);
        rig.monitor_says(ToGateway::HandOver(HandOver {
            incarnation,
            volume,
            target: ballast_wire::control::Arrival { incarnation, token: 9 },
            since: 1,
            marks: Vec::new(),
        }));
        assert!(rig.told(|it| {
            matches!(it, FromGateway::Doors { request: DoorRequest::Source { still_runs, .. }, .. }
                if *still_runs == is_copying)
        }));
    }
}
