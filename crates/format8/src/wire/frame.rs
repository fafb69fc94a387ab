//! How records are encoded.

use serde::Serialize;

use crate::map::Format;

/// A type whose layout depends on the format.
pub trait Encoded: Serialize + Sized {
    /// Appends it to `out`.
    fn write(&self, _format: Format, out: &mut Vec<u8>) {
        serialize(self, out);
    }
}

pub fn serialize(value: &impl Serialize, out: &mut Vec<u8>) {
    *out = postcard::to_extend(value, std::mem::take(out)).expect("our own types serialize");
}
