//! What lets a daemon move from one signing key to the next.
//!
//! Whoever has stolen the old key can show a certificate in any name, and may have enrolled daemons of
//! its own. So nothing that the monitors know tells it from a member. Only the operator can, by putting
//! this secret on the machines that are really the cluster's.

use std::path::{Path, PathBuf};

use aws_lc_rs::{constant_time, hmac};
use ballast_runtime::trust::Authority;

use crate::files;

/// Follows from the new signing key, and tells nothing about that.
pub struct SwitchSecret(String);

fn mac(key: &str, message: &str) -> String {
    let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key.as_bytes()), message.as_bytes());
    tag.as_ref().iter().map(|byte| format!("{byte:02x}")).collect()
}

impl SwitchSecret {
    /// The one for moving to this authority.
    pub fn of(authority: &Authority) -> Self {
        Self(mac(&authority.key_pem(), "the secret for switching to this key"))
    }

    /// Where the holder of this credential looks for it.
    pub fn path_beside(credential: &Path) -> PathBuf {
        credential.with_file_name("switch.secret")
    }

    /// Reads what [`Self::save`] wrote.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        Ok(Self(files::read(path)?.trim().to_owned()))
    }

    /// Writes it for its owner's eyes only.
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        files::replace_secret(path, format!("{}\n", self.0))
    }

    /// The secret itself is never sent, since the thief can also pose as a monitor.
    pub fn proof(&self, name: &str, public_key: &str) -> String {
        mac(&self.0, &format!("{name} {public_key}"))
    }

    pub(crate) fn accepts(&self, proof: &str, name: &str, public_key: &str) -> bool {
        let expected = self.proof(name, public_key);
        constant_time::verify_slices_are_equal(proof.as_bytes(), expected.as_bytes()).is_ok()
    }
}
