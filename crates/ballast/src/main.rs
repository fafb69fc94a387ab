//! The `ballast` program.

use std::process::ExitCode;

use ballast::cli::Cli;
use clap::Parser;

fn main() -> ExitCode {
    match Cli::parse().run() {
        Ok(status) => status,
        Err(error) => {
            ballast::output::note(format!("error: {error:#}"));
            ExitCode::FAILURE
        }
    }
}
