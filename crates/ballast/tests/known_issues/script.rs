//! Runs a script where it can disturb nothing, and can leave nothing behind.

use std::path::Path;
use std::process::{Command, Output};
use std::{env, fmt, io};

const LIMIT_SECONDS: &str = "300";
const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/known_issues");
const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// The script's network, processes and files all end with it.
const NAMESPACES: [&str; 5] = ["--net", "--pid", "--mount-proc", "--fork", "--kill-child"];
const SET_UP: &str = r#"ip link set lo up && mount -t tmpfs shm /dev/shm &&
    mount -t tmpfs scratch "$TMPDIR" && cd "$TMPDIR" || exit 2; exec "$@""#;

/// What a script saw.
pub enum Outcome {
    /// The bug, as its last line says.
    Shown(String),
    /// No bug, likewise.
    NotShown(String),
    /// It broke, or ran out of time. This is all that it printed.
    Undecided(String),
}

/// `command` is the path of a Python script under this folder, and then its arguments.
pub fn run(command: &str) -> io::Result<Outcome> {
    let scratch = tempfile::tempdir()?;
    let mut words = command.split_whitespace();
    let script = Path::new(FOLDER).join(words.next().unwrap_or_default());
    // A script that is not there is a mistake in the table, however seldom its bug shows.
    let script = script.canonicalize()?;
    let earlier = ["0.2", "0.3", "0.4"].into_iter().find(|it| command.contains(&format!("-{it}-")));
    let output = Command::new("setpriv")
        .args(["--pdeathsig", "KILL", "unshare"])
        .args(NAMESPACES)
        .args(["sh", "-c", SET_UP, "-", "timeout", "--signal", "KILL", LIMIT_SECONDS])
        // Debian's own, which has libnbd.
        .args(["/usr/bin/python3", "-B", "-u"])
        .arg(script)
        .args(words)
        .env("BALLAST", env!("CARGO_BIN_EXE_ballast"))
        .envs(earlier.map(|it| ("OLD_BALLAST", crate::earlier::release(it))))
        .envs(command.contains("-0.4-").then(|| ("BALLAST_0_4", crate::earlier::release("0.4"))))
        .env("PYTHONPATH", FOLDER)
        .env("REPOSITORY", REPOSITORY)
        .env("TMPDIR", scratch.path())
        .env("PATH", env::var("PATH").unwrap_or_default() + ":/usr/sbin")
        .output()?;
    Ok(Outcome::of(&output))
}

impl Outcome {
    fn of(Output { status, stdout, stderr }: &Output) -> Self {
        let [stdout, stderr] = [stdout, stderr].map(|bytes| String::from_utf8_lossy(bytes));
        // Python also exits 1 for an exception that nothing has caught.
        let has_crashed = stderr.contains("Traceback");
        match (status.code(), stdout.lines().last()) {
            (Some(0), Some(last)) => Self::NotShown(last.into()),
            (Some(1), Some(last)) if !has_crashed => Self::Shown(last.into()),
            _ => Self::Undecided(format!("{status}\n{stdout}{stderr}")),
        }
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Shown(seen) => write!(f, "showed: {seen}"),
            Self::NotShown(seen) => write!(f, "did not show: {seen}"),
            Self::Undecided(printed) => {
                write!(f, "was not decided, for its script ended with {printed}")
            }
        }
    }
}
