use ballast_cast::Cast;
use proptest::prelude::*;

use super::Outcome::{Done, Failed, Unknown};
use super::*;

fn write(start: u64, sectors: Range<usize>, stamp: u64, outcome: Outcome) -> Op {
    Op { connected: 0, start, sectors, kind: Kind::Write(Stamp(stamp)), outcome }
}

fn read(start: u64, end: u64, seen: [u64; SECTORS]) -> Op {
    Op { connected: 0, start, sectors: 0..8, kind: Kind::Read(seen.map(Stamp)), outcome: Done(end) }
}

#[test]
fn a_stale_read_is_named() {
    let history = [write(0, 0..8, 1, Done(1)), read(2, 3, [0; 8]), read(4, 5, [1; 8])];
    assert_eq!(check_block(&history), Err(Violation::NotLinearizable(1)));
}

#[test]
fn a_torn_block_is_caught() {
    let history = [write(0, 0..8, 1, Done(9)), read(2, 3, [1, 1, 1, 1, 0, 0, 0, 0])];
    assert!(check_block(&history).is_err());
}

#[test]
fn concurrent_partial_writes_must_both_survive() {
    let writes = [write(0, 0..4, 1, Done(5)), write(1, 4..8, 2, Done(6))];
    let with = |seen| check_block(&[&writes[..], &[read(7, 8, seen)]].concat());
    assert!(with([1, 1, 1, 1, 2, 2, 2, 2]).is_ok());
    assert!(with([0, 0, 0, 0, 2, 2, 2, 2]).is_err());
}

#[test]
fn a_write_without_an_answer_may_land_late_unless_failed_or_fenced() {
    let reads = [Op { connected: 3, ..read(4, 5, [0; 8]) }, read(6, 7, [1; 8])];
    let with = |outcome| check_block(&[&reads[..], &[write(0, 0..8, 1, outcome)]].concat());
    assert!(with(Unknown { fenced: u64::MAX }).is_ok());
    assert!(with(Unknown { fenced: 2 }).is_err());
    assert!(with(Failed(2)).is_err());
}

#[test]
fn a_long_stall_on_a_hot_block_is_decided() {
    let mut history: Vec<_> = (1..=500).map(|n| write(n, 0..8, n, Done(2000 - n))).collect();
    history.extend((1..=100).map(|n| read(n, 2000 + n, [n * 5; 8])));
    history.push(read(3000, 3001, [77; 8]));
    assert_eq!(check_block(&history), Ok(()));
}

/// Tries every order, with none of the shortcuts.
fn brute_force(block: [Stamp; SECTORS], left: &[Op]) -> bool {
    let precedes = |a: &Op, b: &Op| match a.outcome {
        Done(end) | Failed(end) => end < b.start,
        Unknown { fenced } => {
            fenced < b.connected && a.sectors.clone().any(|sector| b.sectors.contains(&sector))
        }
    };
    left.is_empty()
        || left.iter().enumerate().any(|(at, op)| {
            let rest = [&left[..at], &left[at + 1..]].concat();
            let mut after = block;
            let fits = match &op.kind {
                Kind::Read(seen) => seen[op.sectors.clone()] == block[op.sectors.clone()],
                Kind::Write(stamp) => {
                    after[op.sectors.clone()].fill(*stamp);
                    true
                }
            };
            !matches!(op.outcome, Done(_)) && brute_force(block, &rest)
                || fits && !rest.iter().any(|it| precedes(it, op)) && brute_force(after, &rest)
        })
}

fn any_op(stamp: u64) -> impl Strategy<Value = Op> {
    let sectors = prop::sample::select(vec![0..1, 1..2, 0..2]);
    (0..12u64, 0..8u64, sectors, 0..8, 0..4u64, 0..4u64).prop_map(
        move |(start, took, sectors, shape, a, b)| {
            let end = start + took;
            let outcome =
                [Done(end), Done(end), Failed(end), Unknown { fenced: end }][a.exact::<usize>()];
            let op = match shape {
                0..3 if stamp < 4 => write(start, sectors, stamp, outcome),
                3 => write(start, sectors, 0, outcome),
                _ => Op { sectors, ..read(start, end, [a, b, 0, 0, 0, 0, 0, 0]) },
            };
            Op { connected: start.saturating_sub(b), ..op }
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 50_000, failure_persistence: None, ..Default::default() })]

    #[test]
    fn agrees_with_brute_force(history in (1..=5).map(any_op).collect::<Vec<_>>()) {
        let expected = brute_force(Default::default(), &history);
        prop_assert_eq!(check_block(&history).is_ok(), expected);
    }
}
