//! AES-128-GCM, from whichever library is faster on this processor. Both make the same bytes.
//!
//! AWS-LC has vector code only for AVX-512, and with that is twice as fast as `ring` on long datagrams.
//! `ring` has some for AVX2 too. See `journal/profile-guided.md`.

use aws_lc_rs::aead as wide;
use ring::aead as narrow;

pub(crate) type Nonce = [u8; narrow::NONCE_LEN];

#[expect(clippy::large_enum_variant, reason = "a box would cost every datagram a cache miss")]
pub(crate) enum Aes {
    Narrow(narrow::LessSafeKey),
    Wide(wide::LessSafeKey),
}

fn has_wide_vectors() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("avx512vl")
        && is_x86_feature_detected!("vaes")
        && is_x86_feature_detected!("vpclmulqdq");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

impl Aes {
    pub fn new(key: &[u8; 16]) -> Self {
        if has_wide_vectors() { Self::wide(key) } else { Self::narrow(key) }
    }

    fn narrow(key: &[u8; 16]) -> Self {
        let key = narrow::UnboundKey::new(&narrow::AES_128_GCM, key).expect("the key has 128 bits");
        Self::Narrow(narrow::LessSafeKey::new(key))
    }

    fn wide(key: &[u8; 16]) -> Self {
        let key = wide::UnboundKey::new(&wide::AES_128_GCM, key).expect("the key has 128 bits");
        Self::Wide(wide::LessSafeKey::new(key))
    }

    /// Encrypts `body`, and fills in the `tag` over that and what is `clear`.
    pub fn seal(&self, nonce: Nonce, clear: &[u8], body: &mut [u8], tag: &mut [u8]) {
        const FITS: &str = "a datagram is short enough";
        match self {
            Self::Narrow(key) => {
                let nonce = narrow::Nonce::assume_unique_for_key(nonce);
                let made = key.seal_in_place_separate_tag(nonce, narrow::Aad::from(clear), body);
                tag.copy_from_slice(made.expect(FITS).as_ref());
            }
            Self::Wide(key) => {
                let nonce = wide::Nonce::assume_unique_for_key(nonce);
                let made = key.seal_in_place_separate_tag(nonce, wide::Aad::from(clear), body);
                tag.copy_from_slice(made.expect(FITS).as_ref());
            }
        }
    }

    /// Decrypts a body that ends in its tag, unless that is wrong.
    pub fn open<'a>(&self, nonce: Nonce, clear: &[u8], sealed: &'a mut [u8]) -> Option<&'a [u8]> {
        Some(match self {
            Self::Narrow(key) => {
                let nonce = narrow::Nonce::assume_unique_for_key(nonce);
                key.open_in_place(nonce, narrow::Aad::from(clear), sealed).ok()?
            }
            Self::Wide(key) => {
                let nonce = wide::Nonce::assume_unique_for_key(nonce);
                key.open_in_place(nonce, wide::Aad::from(clear), sealed).ok()?
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::packet::TAG_LEN;

    #[test]
    fn each_opens_what_the_other_has_sealed_and_nothing_else() {
        let both = [Aes::narrow(&[7; 16]), Aes::wide(&[7; 16])];
        for (len, [sealer, opener]) in [0, 1, 100, 4300, 65_000]
            .into_iter()
            .flat_map(|len| [(len, [&both[0], &both[1]]), (len, [&both[1], &both[0]])])
        {
            let plain = Vec::from_iter((0..=u8::MAX).cycle().take(len));
            let mut sealed = [&plain[..], &[0; TAG_LEN]].concat();
            let (body, tag) = sealed.split_at_mut(len);
            sealer.seal([1; 12], b"header", body, tag);
            assert_eq!(opener.open([1; 12], b"forged", &mut sealed.clone()), None);
            assert_eq!(opener.open([1; 12], b"header", &mut sealed), Some(&plain[..]));
        }
    }
}
