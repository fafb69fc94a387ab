//! How commands print: JSON for scripts, or words and tables for people.

use std::io::{self, IsTerminal, Write};

use anyhow::{bail, ensure};
use comfy_table::{Table, presets};
use serde::Serialize;

use super::Options;
use crate::output::{Reader, print};

impl Options {
    /// Prints `value` as JSON if that was asked for, and otherwise in the words that `text` gives.
    pub fn show<T: Serialize>(
        &self,
        value: &T,
        text: impl FnOnce(&T) -> String,
    ) -> anyhow::Result<()> {
        self.show_part(value, text).map(drop)
    }

    /// As [`Options::show`], for a command that goes on printing until nobody reads.
    pub fn show_part<T: Serialize>(
        &self,
        value: &T,
        text: impl FnOnce(&T) -> String,
    ) -> anyhow::Result<Reader> {
        let output = if self.json { serde_json::to_string(value)? } else { text(value) };
        Ok(print(format_args!("{}\n", output.trim_end()))?)
    }

    /// The outcome of a command that has nothing more to tell.
    pub fn done(&self, text: String) -> anyhow::Result<()> {
        self.show(&serde_json::json!({ "done": text }), |_| text.clone())
    }
}

pub fn table<const N: usize>(header: [&str; N], rows: impl Iterator<Item = [String; N]>) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).set_header(header).add_rows(rows);
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt()
}

pub fn fields(fields: &[(&str, String)]) -> String {
    let width = fields.iter().map(|(name, _)| name.len()).max().unwrap_or(0);
    fields.iter().map(|(name, value)| format!("{name:width$}  {value}\n")).collect()
}

/// An enum's variant, as it is spelt in JSON.
pub fn word(variant: impl Serialize) -> String {
    serde_json::to_string(&variant).unwrap_or_default().replace('"', "").replace('_', " ")
}

pub fn names_or(names: &[String], otherwise: &str) -> String {
    if names.is_empty() { otherwise.to_owned() } else { names.join(", ") }
}

/// As [`confirm`], for nodes or monitors that are to be declared lost.
pub fn confirm_loss(yes: bool, risk: &str, names: &[String]) -> anyhow::Result<()> {
    confirm(yes, risk, if let [name] = names { name } else { "lost" })
}

/// Goes on only with `--yes`, or if someone at a terminal reads the risk and types the name.
pub fn confirm(yes: bool, risk: &str, name: &str) -> anyhow::Result<()> {
    if yes {
        return Ok(());
    }
    if !io::stdin().is_terminal() {
        bail!("{risk} Pass --yes to go ahead.");
    }
    write!(io::stderr(), "{risk}\nType `{name}` to go ahead: ")?;
    let mut line = String::new();
    io::stdin().read_line(&mut line)?;
    ensure!(line.trim() == name, "nothing was changed");
    Ok(())
}
