//! What becomes of a test that needs more than this machine has: it is skipped, but in CI it fails.

use libtest_mimic::{Failed, Trial};

fn is_ci() -> bool {
    std::env::var_os("CI").is_some()
}

/// For a test that is about to return without having checked anything.
#[track_caller]
pub fn skip(why: &str) {
    assert!(!is_ci(), "CI skips no test, and this one cannot run: {why}");
    eprintln!("skipped: {why}");
}

/// A test that runs only if there is no `obstacle`.
pub fn trial(
    name: &str,
    obstacle: Option<&'static str>,
    test: impl FnOnce() -> Result<(), Failed> + Send + 'static,
) -> Trial {
    let Some(why) = obstacle else { return Trial::test(name, test) };
    let complain = move || {
        skip(why);
        Ok(())
    };
    Trial::test(name, complain).with_ignored_flag(!is_ci())
}
