//! Every scenario of `ballast verify`, as a test of its own.

use ballast_verify::scenario::{Scenario, Setting};
use libtest_mimic::{Arguments, Trial};

fn main() {
    let setting = Setting { program: env!("CARGO_BIN_EXE_ballast").into(), fuse: None, seed: 1 };
    let tests = Scenario::all().map(|scenario| {
        let (obstacle, setting) = (scenario.obstacle(&setting), setting.clone());
        let play = move || scenario.play(&setting).map(drop).map_err(Into::into);
        Trial::test(scenario.name, play).with_ignored_flag(obstacle.is_some())
    });
    let mut arguments = Arguments::from_args();
    arguments.test_threads.get_or_insert(Scenario::at_once());
    libtest_mimic::run(&arguments, tests.collect()).exit()
}
