//! A monitor's credential may have ended while it was off. Its renewed one lies beside its state, and
//! may be lost with that, and the one that it was given may then be of a replaced authority. Without
//! a quorum no command can issue another.

use std::path::Path;
use std::time::SystemTime;

use ballast_runtime::trust::{Authority, Credential, Role};

use crate::config::CREDENTIAL_LIFETIME;
use crate::{files, renewal};

/// Signs the credential in use again, if it has ended, or has lost its renewal and is another
/// authority's. It keeps its serial number, so that a revocation still holds.
pub fn sign_if_useless(given: &Path, renewed: &Path, authority: &Path) -> anyhow::Result<()> {
    let first = Credential::load(given)?;
    let credential = renewal::choose(first.clone(), renewed);
    let (holder, has_ended) = (credential.identity(), credential.expiry() <= SystemTime::now());
    // Beside a renewal of another authority, it is this copy of the signing key that is out of date.
    let has_no_renewal = renewed != given
        && Credential::load(renewed).ok().is_none_or(|it| it.identity() == first.identity());
    if !has_ended && !has_no_renewal {
        return Ok(());
    }
    let authority = Authority::from_pem(&files::read(authority)?)?;
    let is_due = if authority.has_issued(&credential) { has_ended } else { has_no_renewal };
    if !is_due || holder.role != Role::Monitor || holder.cluster != authority.cluster() {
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
    fn a_credential_is_signed_again_only_if_it_is_useless() {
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
            sign_if_useless(&given, &renewed, &key).unwrap();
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

    #[test]
    fn a_renewal_that_has_ended_is_signed_again_wherever_it_is_kept() {
        let dir = tempfile::tempdir().unwrap();
        let [given, apart, key] = ["given", "renewed", "key"].map(|it| dir.path().join(it));
        let [own, other] = [(); 2].map(|()| Authority::generate(ClusterId(1)).unwrap());
        files::replace_secret(&key, own.to_pem()).unwrap();
        let ended =
            |by: &Authority| by.issue(Role::Monitor, 1, "monitor-0", Duration::ZERO).unwrap();
        for renewed in [&apart, &given] {
            for (signer, is_signed) in [(&own, true), (&other, false)] {
                files::replace_secret(&given, ended(&own).to_pem()).unwrap();
                let renewal = ended(signer);
                // A certificate holds throughout its last second.
                std::thread::sleep(Duration::from_millis(1100));
                renewal::save(&given, renewed, &renewal).unwrap();
                sign_if_useless(&given, renewed, &key).unwrap();
                let used = renewal::choose(Credential::load(&given).unwrap(), renewed);
                assert!(used.identity() == renewal.identity());
                assert_eq!(used.expiry() > SystemTime::now(), is_signed);
            }
        }
    }
}
