//! The open bugs that only real processes show. Each has a script that is expected to fail.
//!
//! A script exits 1 while its bug is there and 0 once it has gone, and its last line says what it saw.
//! CONTRIBUTING.md says how to add one.

#[path = "../common/needs.rs"]
mod needs;
mod script;

use ballast_verify::cluster::has_namespaces;
use libtest_mimic::{Arguments, Failed};

use crate::Expected::{Always, Sometimes};
use crate::script::Outcome;

/// Each bug's id, its script with any arguments, and how surely that shows it.
const OPEN_BUGS: &[(&str, &str, Expected)] =
    &[("own-10", "bystander.py", Sometimes), ("own-11", "crowded_fleet.py", Sometimes)];

#[derive(Clone, Copy)]
enum Expected {
    /// The script must fail, with these words in its last line.
    #[allow(dead_code, reason = "there is not always an open bug of this kind")]
    Always(&'static str),
    /// It is a race, or depends on the machine's speed. The test only reports what it saw.
    Sometimes,
}

fn main() {
    let obstacle = (!has_namespaces()).then_some("making a network namespace needs root");
    let tests = OPEN_BUGS.iter().map(|&(id, command, expected)| {
        let test = move || judge(id, expected, &script::run(command)?);
        needs::trial(id, obstacle, test)
    });
    let mut arguments = Arguments::from_args();
    arguments.test_threads.get_or_insert(1);
    libtest_mimic::run(&arguments, tests.collect()).exit()
}

fn judge(id: &str, expected: Expected, outcome: &Outcome) -> Result<(), Failed> {
    println!("known issue {id} {outcome}");
    match (expected, outcome) {
        (Sometimes, _) => Ok(()),
        (Always(words), Outcome::Shown(seen)) if seen.contains(words) => Ok(()),
        (Always(_), Outcome::NotShown(_)) => {
            Err("if it is mended, give it an ordinary test and take it off the known issues".into())
        }
        (Always(words), _) => Err(format!("it was expected to fail with {words:?}").into()),
    }
}
