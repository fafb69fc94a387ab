//! Nothing that is asked of the monitors, or answered, can be of any size that the asker likes.
//!
//! Orders go in the log, and their answers stay in the state for a while. So a request is measured
//! before it leaves the monitor that took it, and an error that quotes its input is cut short.

use super::Error;

/// In bytes, for a volume, a member or a person.
pub const MAX_NAME: usize = 128;
/// In bytes, for the name of a host or a rack. No DNS name is longer.
pub const MAX_LOCATION: usize = 253;
const MAX_ERROR: usize = 800;

/// The beginning of `text`, if it has more than `max` bytes.
pub fn abridge(text: &str, max: usize) -> String {
    if text.len() <= max {
        return text.to_owned();
    }
    format!("{}...", &text[..text.floor_char_boundary(max)])
}

/// Names end up in URLs, file names and metrics.
pub fn check_name(name: &str) -> Result<(), Error> {
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
    let fits = (1..=MAX_NAME).contains(&name.len());
    if fits && name.bytes().all(is_plain) && !name.starts_with(['.', '-']) {
        return Ok(());
    }
    Err(Error::Invalid(format!(
        "{:?} is not a valid name: use up to {MAX_NAME} letters, digits, '_', '.' and '-', and do \
         not begin with '.' or '-'",
        abridge(name, MAX_NAME)
    )))
}

impl Error {
    pub(crate) fn key_reused() -> Self {
        Self::Invalid("this idempotency key has been used for another order; draw a new one".into())
    }

    /// The same error, short enough to keep in the state.
    pub(crate) fn abridged(mut self) -> Self {
        if let Self::NotFound(text)
        | Self::Exists(text)
        | Self::Invalid(text)
        | Self::Refused(text) = &mut self
        {
            *text = abridge(text, MAX_ERROR);
        }
        self
    }
}
