//! A command that takes several orders.

use anyhow::Context;
use ballast_monitor::admin::abridge;

/// In bytes. A command may name a million volumes.
const MAX_NAMES: usize = 300;

/// Gives an `order` for so many `names` `at_once`. If one fails, the error says which have been `done`.
pub fn in_batches<E: Into<anyhow::Error>>(
    names: &[String],
    at_once: usize,
    done: &str,
    mut order: impl FnMut(&[String]) -> Result<(), E>,
) -> anyhow::Result<()> {
    for (index, batch) in names.chunks(at_once).enumerate() {
        match (order(batch).map_err(Into::into), &names[..index * at_once]) {
            (outcome, []) => outcome?,
            (outcome, earlier) => outcome.with_context(|| {
                let earlier = abridge(&earlier.join(", "), MAX_NAMES);
                format!("only those before {} were {done} ({earlier})", batch[0])
            })?,
        }
    }
    Ok(())
}

/// The same, with one order for each name.
pub fn each<E: Into<anyhow::Error>>(
    names: &[String],
    done: &str,
    mut order: impl FnMut(&str) -> Result<(), E>,
) -> anyhow::Result<()> {
    in_batches(names, 1, done, |one| order(&one[0]))
}
