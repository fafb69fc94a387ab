//! The program's only way to its standard output and error.
//!
//! A reader that has gone, as in `ballast bench | head -1`, is no failure: the command finishes its
//! work, cleans up, and ends as it would have. `println!` would panic, so a lint forbids it.

use std::fmt::Display;
use std::io::{self, ErrorKind, Write};

/// Whether anybody still reads the standard output. A command that only prints stops once nobody does.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reader {
    /// The text was written.
    Present,
    /// The pipe is closed.
    Gone,
}

/// Writes `text` to the standard output, and adds no newline.
pub fn print(text: impl Display) -> io::Result<Reader> {
    let mut stdout = io::stdout().lock();
    match write!(stdout, "{text}").and_then(|()| stdout.flush()) {
        Ok(()) => Ok(Reader::Present),
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(Reader::Gone),
        Err(error) => Err(error),
    }
}

/// Writes a line to the standard error. If that fails, there is nowhere left to say so.
pub fn note(line: impl Display) {
    _ = writeln!(io::stderr(), "{line}");
}
