//! Whether this monitor may sign with the key in its file.
//!
//! Each monitor has a copy of that file, which may be stale, half written or another cluster's. So the
//! monitors' state says which keys count. The first monitor to use the file of `switch` records there
//! that the old key is displaced, and `finish` that it is retired. No monitor then signs from an earlier file.

use std::path::Path;

use anyhow::{Context, anyhow, ensure};
use aws_lc_rs::hmac;
use ballast_monitor::admin::{Order, Query, Reply, Request, generation_serial, generations};
use ballast_runtime::trust::{Anchor, Authority, Credential, Demotion};

use super::error::ApiError;
use super::server::Api;
use crate::files;

impl Api {
    /// Read anew for each request, so that it can be replaced without a restart. A request must check
    /// its caller against the very authority that it then signs with.
    pub(super) async fn signer(&self) -> Result<Authority, ApiError> {
        let own = self.keyring.credential();
        let authority = read(self.authority.as_deref(), &own).map_err(ApiError::NoAuthority)?;
        let mut is_stale = self.has_demoted(authority.anchor(), Demotion::Displaced).await?;
        for other in &authority.anchors()[1..] {
            is_stale |= self.has_demoted(other, Demotion::Retired).await?;
        }
        if is_stale {
            return Err(ApiError::NoAuthority(anyhow!(
                "the `authority` of {} is from an earlier step of the key's replacement. Give it the \
                 latest",
                own.identity().name
            )));
        }
        // Not until a monitor has the new key, or the loss of the operator's copy would leave none to sign with.
        for old in own.anchors().filter(|it| it.precedes(authority.anchor())) {
            if !self.has_demoted(&old, Demotion::Displaced).await? {
                let order = Order::Revoke { serial: old.serial_for(Demotion::Displaced) };
                (self.ask)(super::new_key(), Request::Order(order)).await?;
            }
        }
        Ok(authority)
    }

    async fn has_demoted(&self, key: &Anchor, how: Demotion) -> Result<bool, ApiError> {
        self.is_revoked(key.serial_for(how)).await
    }

    /// The number for a person's next certificate.
    pub(super) async fn generation_of(&self, role: &str, name: &str) -> Result<u64, ApiError> {
        for number in generations() {
            if !self.is_revoked(generation_serial(role, name, number)).await? {
                return Ok(number);
            }
        }
        unreachable!("there is always another generation")
    }

    /// By the leader's word.
    async fn is_revoked(&self, serial: u64) -> Result<bool, ApiError> {
        let query = Query::IsRevoked { serial };
        Ok((self.ask)(super::new_key(), Request::Query(query)).await? != Reply::IsRevoked(false))
    }
}

/// Only a file whose credentials and the monitor's `own` would trust each other.
fn read(path: Option<&Path>, own: &Credential) -> anyhow::Result<Authority> {
    let path = path.context("its configuration names no `authority`")?;
    let authority = Authority::from_pem(&files::read(path)?)?;
    let (name, path) = (&own.identity().name, path.display());
    ensure!(
        authority.cluster() == own.identity().cluster,
        "{path} on {name} is another cluster's signing key. Put this cluster's back"
    );
    ensure!(
        own.anchors().any(|it| it == *authority.anchor())
            && own.anchors().next().is_some_and(|it| authority.anchors().contains(&it)),
        "{path} on {name} is more than one step of a key's replacement away from that monitor's \
         credential. Give it the file of the present step"
    );
    Ok(authority)
}

/// A client sends a request to several monitors, and may send it again. Each copy gets the same serial
/// number, by which the leader knows it for a repeat. Nobody without the key can aim at another's number.
pub(super) fn serial_for(authority: &Authority, request: &impl serde::Serialize) -> u64 {
    let key = hmac::Key::new(hmac::HMAC_SHA256, authority.key_pem().as_bytes());
    let tag = hmac::sign(&key, &serde_json::to_vec(request).expect("a request has plain fields"));
    let head = tag.as_ref().first_chunk().expect("a hash is longer than a number");
    // 53 bits survive a trip through JSON in any language.
    (u64::from_be_bytes(*head) >> 11).max(1)
}

#[cfg(test)]
mod tests {
    use ballast_map::ClusterId;
    use ballast_runtime::trust::Role;

    use super::*;
    use crate::config::CREDENTIAL_LIFETIME;

    #[test]
    fn a_file_is_used_only_within_one_step_of_the_monitors_credential() {
        let old = Authority::generate(ClusterId(1)).unwrap();
        let new = old.successor().unwrap();
        let pair = |signer: &Authority, other| {
            Authority::from_pem(&signer.to_pem()).unwrap().also_trusting(other)
        };
        let steps =
            [pair(&old, None), pair(&old, Some(&new)), pair(&new, Some(&old)), pair(&new, None)];
        let file = tempfile::NamedTempFile::new().unwrap();
        for (at, step) in steps.iter().enumerate() {
            let own = step.issue(Role::Monitor, 1, "monitor", CREDENTIAL_LIFETIME).unwrap();
            let is_used = |pem: String| {
                std::fs::write(&file, pem).unwrap();
                read(Some(file.path()), &own).is_ok()
            };
            for (other, step) in steps.iter().enumerate() {
                assert_eq!(is_used(step.to_pem()), at.abs_diff(other) <= 1, "{at} and {other}");
            }
            let foreign = Authority::generate(ClusterId(2)).unwrap();
            assert!(!is_used(foreign.to_pem()) && !is_used(String::new()));
            assert!(!is_used(foreign.key_pem() + step.certificates_pem()));
        }
    }
}
