//! A monitor's renewed credential lies beside its state, and may be lost with it. The one that it
//! was given may then be of no use, and without a quorum no command can issue another.

use std::path::Path;
use std::time::SystemTime;

use ballast_runtime::trust::{Authority, Credential, Role};

use crate::config::CREDENTIAL_LIFETIME;
use crate::{files, renewal};

/// Signs the `given` credential again, if there is no renewal of it, and it has ended or its
/// authority has been replaced. It keeps its serial number, so that a revocation still holds.
pub fn make_up_for_loss(given: &Path, renewed: &Path, authority: &Path) -> anyhow::Result<()> {
    let credential = Credential::load(renewed).or_else(|_| Credential::load(given))?;
    let holder = credential.identity();
    if renewed == given || holder != Credential::load(given)?.identity() {
        return Ok(());
    }
    let authority = Authority::from_pem(&files::read(authority)?)?;
    let is_good = authority.has_issued(&credential) && credential.expiry() > SystemTime::now();
    if is_good || holder.role != Role::Monitor || holder.cluster != authority.cluster() {
        return Ok(());
    }
    tracing::warn!("the credential has ended, or is another authority's; signing it again");
    renewal::save(given, renewed, &authority.issue_to(holder, CREDENTIAL_LIFETIME)?)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use ballast_map::ClusterId;

    use super::*;

    #[test]
    fn a_credential_is_signed_again_only_if_it_is_useless_and_has_no_renewal() {
        let dir = tempfile::tempdir().unwrap();
        let [given, renewed, key] = ["given", "renewed", "key"].map(|it| dir.path().join(it));
        let [old, new] = [(); 2].map(|()| Authority::generate(ClusterId(1)).unwrap());
        files::replace_secret(&key, new.to_pem()).unwrap();
        let write = |path, signer: &Authority, lifetime| {
            let credential = signer.issue(Role::Monitor, 1, "monitor-0", lifetime).unwrap();
            files::replace_secret(path, credential.to_pem()).unwrap();
            credential.identity().clone()
        };
        let start = || {
            make_up_for_loss(&given, &renewed, &key).unwrap();
            Credential::load(&renewed)
        };
        write(&given, &new, CREDENTIAL_LIFETIME);
        assert!(start().is_err());
        for (signer, lifetime) in [(&old, CREDENTIAL_LIFETIME), (&new, Duration::ZERO)] {
            let holder = write(&given, signer, lifetime);
            let credential = start().unwrap();
            assert!(new.has_issued(&credential) && *credential.identity() == holder);
            std::fs::remove_file(&renewed).unwrap();
        }
        // It is then this monitor's copy of the signing key that is out of date.
        write(&renewed, &old, CREDENTIAL_LIFETIME);
        assert!(old.has_issued(&start().unwrap()));
    }
}
