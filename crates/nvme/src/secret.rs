//! The secrets with which hosts and the gateway prove who they are.

use std::str::FromStr;

use aws_lc_rs::hmac;
use base64::Engine;
use base64::engine::general_purpose::STANDARD;

/// A secret as `nvme gen-dhchap-key` prints it: `DHHC-1:HASH:BASE64:`.
#[derive(Clone)]
pub struct Secret {
    bytes: Vec<u8>,
    /// The hash that binds it to its holder's name, if any does.
    binding: Option<hmac::Algorithm>,
}

/// What the gateway shares with one host.
#[derive(Clone)]
pub struct Secrets {
    /// The host's `--dhchap-secret`.
    pub host: Secret,
    /// Its `--dhchap-ctrl-secret`, if it wants the gateway to prove itself too.
    pub controller: Option<Secret>,
}

/// The text is not a secret, or is one with a mistake in it.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("not a secret as `nvme gen-dhchap-key` prints it")]
pub struct BadSecret;

/// The hash function that the specification gives this number.
pub(crate) fn hash(number: u8) -> Option<hmac::Algorithm> {
    match number {
        1 => Some(hmac::HMAC_SHA256),
        2 => Some(hmac::HMAC_SHA384),
        3 => Some(hmac::HMAC_SHA512),
        _ => None,
    }
}

impl Secret {
    /// The key of whoever holds this secret under the name `nqn`.
    pub(crate) fn key(&self, nqn: &str, algorithm: hmac::Algorithm) -> hmac::Key {
        let Some(binding) = self.binding else { return hmac::Key::new(algorithm, &self.bytes) };
        let message = format!("{nqn}NVMe-over-Fabrics");
        let bound = hmac::sign(&hmac::Key::new(binding, &self.bytes), message.as_bytes());
        hmac::Key::new(algorithm, bound.as_ref())
    }
}

impl FromStr for Secret {
    type Err = BadSecret;

    fn from_str(text: &str) -> Result<Self, BadSecret> {
        let ["DHHC-1", binding, encoded, ""] = text.split(':').collect::<Vec<_>>()[..] else {
            return Err(BadSecret);
        };
        let binding = match binding.parse().map_err(|_| BadSecret)? {
            0 => None,
            number => Some(hash(number).ok_or(BadSecret)?),
        };
        let decoded = STANDARD.decode(encoded).map_err(|_| BadSecret)?;
        let (bytes, sum) = decoded.split_last_chunk().ok_or(BadSecret)?;
        let is_whole = [32, 48, 64].contains(&bytes.len())
            && crc_fast::crc32_iso_hdlc(bytes) == u32::from_le_bytes(*sum);
        is_whole.then(|| Self { bytes: bytes.to_vec(), binding }).ok_or(BadSecret)
    }
}
