//! A fuzzer's input, read as decisions. Once it is used up, every decision is zero.

use ballast_cast::Cast;

pub struct Choices<'a>(pub &'a [u8]);

impl<'a> Choices<'a> {
    pub fn remain(&self) -> bool {
        !self.0.is_empty()
    }

    pub fn bytes(&mut self, most: usize) -> &'a [u8] {
        self.0.split_off(..most.min(self.0.len())).unwrap_or_default()
    }

    pub fn byte(&mut self) -> u8 {
        self.0.split_off_first().copied().unwrap_or(0)
    }

    pub fn below(&mut self, limit: usize) -> usize {
        let width = if limit > 256 { 3 } else { 1 };
        self.bytes(width).iter().fold(0, |sum, &byte| sum << 8 | usize::from(byte)) % limit.max(1)
    }

    pub fn rarely(&mut self) -> bool {
        self.byte() >= 240
    }

    /// Small, or at the edge of a power of two, which is where arithmetic goes wrong.
    pub fn number(&mut self) -> u64 {
        let power = match self.byte() {
            small @ ..128 => return u64::from(small % 8),
            128..176 => self.below(65).exact::<u32>(),
            176..240 => [8, 10, 16, 32, 64][self.below(5)],
            240.. => return self.byte().into(),
        };
        1u64.checked_shl(power).unwrap_or(0).wrapping_add(self.below(4) as u64).wrapping_sub(2)
    }

    /// Usually `right`.
    pub fn near(&mut self, right: u64) -> u64 {
        if self.rarely() { self.number() } else { right }
    }

    /// Makes one change to something serialized. Most replace one number with another.
    pub fn spoil(&mut self, bytes: &mut Vec<u8>) {
        let at = self.below(bytes.len());
        let Some(&old) = bytes.get(at) else { return };
        match self.below(8) {
            0 => bytes[at] = self.byte(),
            1 => bytes[at] = old.wrapping_add(1),
            2 => bytes[at] = old.wrapping_sub(1),
            3 => _ = bytes.drain(at..bytes.len().min(at + self.below(12))),
            _ => {
                let len = bytes[at..].iter().position(|byte| byte & 0x80 == 0).unwrap_or(0) + 1;
                bytes.splice(at..at + len, varint(self.number()));
            }
        }
    }
}

fn varint(mut number: u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    while number >= 0x80 {
        bytes.push(number.wrapped::<u8>() | 0x80);
        number >>= 7;
    }
    bytes.push(number.wrapped::<u8>());
    bytes
}
