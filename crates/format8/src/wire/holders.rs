//! Names of which a restore of the monitors knows only a hash.

use sha2::{Digest, Sha256};

const UNKNOWN: &str = "unknown-";

/// What the nodes keep of the name of a volume, a gateway, a host or a holder.
pub fn hash_of_name(name: &str) -> u32 {
    hash_of(&name)
}

/// The same for any value.
pub fn hash_of(value: &impl serde::Serialize) -> u32 {
    let digest = Sha256::digest(postcard::to_stdvec(value).expect("it serializes"));
    u32::from_le_bytes(*digest.first_chunk().expect("a whole hash is longer"))
}

/// What stands for an attachment's holder whose text has been lost.
pub fn unknown_holder(hash: u32) -> String {
    format!("{UNKNOWN}{hash:08x}")
}

/// The reverse of [`unknown_holder`].
pub fn hash_of_unknown(holder: &str) -> Option<u32> {
    u32::from_str_radix(holder.strip_prefix(UNKNOWN)?, 16).ok()
}
