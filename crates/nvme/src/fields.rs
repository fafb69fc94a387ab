//! The specification gives each structure as little-endian fields at fixed offsets, and so do we.

/// Reads fields. The caller has checked the structure's length.
pub(crate) trait Fields {
    fn array_at<const N: usize>(&self, at: usize) -> [u8; N];

    fn u16_at(&self, at: usize) -> u16 {
        u16::from_le_bytes(self.array_at(at))
    }

    fn u32_at(&self, at: usize) -> u32 {
        u32::from_le_bytes(self.array_at(at))
    }

    fn u64_at(&self, at: usize) -> u64 {
        u64::from_le_bytes(self.array_at(at))
    }
}

impl Fields for [u8] {
    fn array_at<const N: usize>(&self, at: usize) -> [u8; N] {
        *self[at..].first_chunk().expect("the structure's length has been checked")
    }
}

/// Writes fields into a structure that starts as zeroes.
pub(crate) trait FieldsMut {
    fn set(&mut self, at: usize, field: impl AsRef<[u8]>);

    /// Text that is cut, or padded with spaces, to `width` bytes.
    fn set_text(&mut self, at: usize, width: usize, text: &str) {
        self.set(at, &format!("{text:width$}").as_bytes()[..width]);
    }
}

impl FieldsMut for [u8] {
    fn set(&mut self, at: usize, field: impl AsRef<[u8]>) {
        self[at..at + field.as_ref().len()].copy_from_slice(field.as_ref());
    }
}
