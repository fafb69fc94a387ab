//! The bugs that only real processes show. While one is open, its script is expected to fail.
//!
//! A script exits 1 while its bug is there and 0 once it has gone, and its last line says what it saw.
//! `scripts.txt` lists them, and CONTRIBUTING.md says how to add one.

#[path = "../common/earlier.rs"]
mod earlier;
#[path = "../common/needs.rs"]
mod needs;
mod script;

use ballast_verify::cluster::has_namespaces;
use libtest_mimic::{Arguments, Failed, Trial};

use crate::Expected::{Always, Never, Sometimes};
use crate::script::Outcome;

/// How surely a script shows its bug.
#[derive(Clone, Copy)]
enum Expected {
    /// The script must fail, with these words in its last line.
    Always(&'static str),
    /// It is a race, or depends on the machine's speed. The test only reports what it saw.
    Sometimes,
    /// The bug is mended, and the script must pass.
    Never,
}

fn main() {
    let rows = include_str!("scripts.txt").lines();
    let tests = rows.filter(|row| !row.is_empty() && !row.starts_with('#')).map(test_of);
    let mut arguments = Arguments::from_args();
    arguments.test_threads.get_or_insert(1);
    libtest_mimic::run(&arguments, tests.collect()).exit()
}

fn test_of(row: &'static str) -> Trial {
    let (id, command, expected) = match Vec::from_iter(row.split(" | "))[..] {
        [id, command, "always", words] => (id, command, Always(words)),
        [id, command, "sometimes"] => (id, command, Sometimes),
        [id, command, "never"] => (id, command, Never),
        _ => panic!("scripts.txt has a row that makes no sense: {row}"),
    };
    let obstacle = (!has_namespaces()).then_some("making a network namespace needs root");
    let test = move || judge(id, expected, &script::run(command)?);
    needs::trial(&format!("{id}::{}", command.replace(' ', "::")), obstacle, test)
}

fn judge(id: &str, expected: Expected, outcome: &Outcome) -> Result<(), Failed> {
    println!("known issue {id} {outcome}");
    match (expected, outcome) {
        (Sometimes, _) | (Never, Outcome::NotShown(_)) => Ok(()),
        (Always(words), Outcome::Shown(seen)) if seen.contains(words) => Ok(()),
        (Always(_), Outcome::NotShown(_)) => {
            Err("if it is mended, give it an ordinary test and take it off the known issues".into())
        }
        (Always(words), _) => Err(format!("it was expected to fail with {words:?}").into()),
        (Never, _) => Err("it was expected to pass".into()),
    }
}
