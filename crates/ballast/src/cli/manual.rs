//! Shell completions and man pages, made from the command tree.

use std::path::Path;
use std::{fs, io};

use clap::CommandFactory;
use clap_complete::Shell;

use super::Cli;

pub fn completions(shell: Shell) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Cli::command(), "ballast", &mut script);
    Ok(io::Write::write_all(&mut io::stdout(), &script)?)
}

pub fn man_pages(directory: &Path) -> anyhow::Result<()> {
    fs::create_dir_all(directory)?;
    Ok(clap_mangen::generate_to(Cli::command(), directory)?)
}
