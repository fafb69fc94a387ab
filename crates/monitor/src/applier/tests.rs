use std::fs;

use ballast_format7 as format7;

use super::*;
use crate::admin::{Error, Key, Order};
use crate::durable::encode_as;
use crate::format9_logs::recorded_logs;
use crate::state::Fate;

/// A snapshot and the entries after it, as records.
type Log = (Bytes, Vec<Bytes>);

/// The value of another type that has the same fields and variants, in whatever order.
pub fn by_name<T: serde::de::DeserializeOwned>(value: &impl serde::Serialize) -> T {
    let mut bytes = Vec::new();
    ciborium::into_writer(value, &mut bytes).unwrap();
    ciborium::from_reader(&*bytes).unwrap()
}

/// Those that the test of `crates/format7` describes.
fn logs_of_format_7() -> impl Iterator<Item = Log> {
    fn take(bytes: &mut &[u8], after: usize) -> Bytes {
        let len = u32::from_le_bytes(bytes.split_off(..4).unwrap().try_into().unwrap()) as usize;
        seal(Format::FROZEN, |out| out.extend(&bytes.split_off(..len + after).unwrap()[..len]))
    }
    let files = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../format7/tests/logs"));
    files.unwrap().map(|file| {
        let mut log = &fs::read(file.unwrap().path()).unwrap()[..];
        let snapshot = take(&mut log, 0);
        (snapshot, std::iter::from_fn(|| (!log.is_empty()).then(|| take(&mut log, 4))).collect())
    })
}

fn logs_of_format_8() -> impl Iterator<Item = Log> {
    let logs = recorded_logs("../format8/tests/logs.xz").into_iter();
    logs.map(|log| (log.snapshot, log.entries.into_iter().map(|it| it.0).collect()))
}

fn convert(applier: &mut Applier, state: &mut State) {
    assert!(!applier.is_converted());
    for _ in 7..9 {
        if let Applied::Conversion = applier.apply(state, &applier.next_conversion(1).unwrap()) {
            assert!(applier.is_converted() && state.map.settings.format == Format::NINE);
            return;
        }
    }
    panic!("an entry has not led to the next format");
}

fn converted(snapshot: &[u8], entries: &[Bytes]) -> State {
    let (mut applier, mut state) = (Applier::default(), State::default());
    applier.load(&mut state, snapshot);
    entries.iter().for_each(|entry| _ = applier.apply(&mut state, entry));
    convert(&mut applier, &mut state);
    state
}

/// Monitors fold their logs at different entries, and look at the view at different times.
#[test]
fn a_log_converts_to_one_state_wherever_it_was_folded() {
    for (snapshot, entries) in logs_of_format_7().chain(logs_of_format_8()) {
        let expected = encode_state(&converted(&snapshot, &entries));
        let (mut applier, mut view) = (Applier::default(), State::default());
        applier.load(&mut view, &snapshot);
        for (at, entry) in entries.iter().enumerate() {
            applier.apply(&mut view, entry);
            applier.update_view(&mut view);
            if at % 16 == 0 {
                let folded = applier.encode(&view);
                assert_eq!(format_of(&folded), format_of(&snapshot));
                assert!(encode_state(&converted(&folded, &entries[at + 1..])) == expected);
            }
        }
        convert(&mut applier, &mut view);
        assert!(applier.encode(&view) == expected);
    }
}

#[test]
fn a_log_of_format_7_folds_to_the_frozen_state_after_every_entry() {
    for (snapshot, entries) in logs_of_format_7() {
        let mut old: format7::State = crate::durable::decode_any(&snapshot).unwrap();
        let (mut applier, mut view) = (Applier::default(), State::default());
        applier.load(&mut view, &snapshot);
        for entry in &entries {
            old.apply(crate::durable::decode_any(entry).unwrap());
            applier.apply(&mut view, entry);
            applier.update_view(&mut view);
            assert!(applier.encode(&view) == encode_as(Format::FROZEN, &old));
        }
    }
}

#[test]
fn an_order_that_format_7_took_is_known_again_when_it_is_retried() {
    let mut retried = 0;
    for (snapshot, entries) in logs_of_format_7() {
        let state = converted(&snapshot, &entries);
        let decode = |it: &Bytes| crate::durable::decode_any::<format7::Proposal>(it).unwrap();
        for command in entries.iter().flat_map(|entry| decode(entry).commands) {
            let format7::state::Command::Order(key, order) = command else { continue };
            let fate = state.answers.fate_of(0, Key(key.0), &by_name::<Order>(&order));
            assert_ne!(fate, Fate::Answered(Box::new(Err(Error::key_reused()))), "{order:?}");
            retried += usize::from(fate != Fate::New);
        }
    }
    assert!(retried > 50);
}

#[test]
fn only_a_monitor_that_has_yet_to_convert_shuns_those_that_use_format_8() {
    let (mut applier, mut state) = (Applier::default(), State::default());
    let [old, new] = [EIGHT, Format::NINE].map(|format| encode_as(format, &()));
    applier.load(&mut state, &logs_of_format_8().next().unwrap().0);
    assert!(applier.shuns(&old) && !applier.shuns(&new));
    convert(&mut applier, &mut state);
    assert!(!applier.shuns(&old));
}
