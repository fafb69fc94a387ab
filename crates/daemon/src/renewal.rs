//! A daemon looks after its own credential.
//!
//! It changes over when somebody replaces the file. It asks the monitors for a new one when the old has
//! a year left, or when an operator tells every daemon to. A new credential is on the disk before it is
//! used, and the old one stays good until it ends, so a failure at any step costs only a retry.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};
use std::{env, fs};

use ballast_monitor::admin::CREDENTIAL_LIFETIME;
use ballast_runtime::Keyring;
use ballast_runtime::trust::{Credential, Identity, KeyRequest, TrustError};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::api::{Certified, Client, RenewalRequest};
use crate::files;

/// How soon a daemon notices that its credential's file has been replaced, or is due for renewal.
pub const RENEWAL_POLL: Duration = Duration::from_secs(2);
const RENEW_WITH_LEFT: Duration = Duration::from_secs(365 * 24 * 3600);
const MAX_RETRY: Duration = Duration::from_secs(3600);

/// Where renewed credentials go. The package's units name a file, since `/etc` is read-only to them.
pub(crate) fn renewed_path(given: &Path) -> PathBuf {
    env::var_os("BALLAST_RENEWED_CREDENTIAL").map_or(given.to_owned(), PathBuf::from)
}

/// The credential in `given`, unless the same holder has renewed it since.
pub(crate) fn load(given: &Path) -> Result<Credential, TrustError> {
    let first = Credential::load(given)?;
    let is_later = |other: &Credential| {
        let holder = Identity { serial: first.identity().serial, ..other.identity().clone() };
        holder == *first.identity() && other.expiry() > first.expiry()
    };
    Ok(Credential::load(renewed_path(given)).ok().filter(is_later).unwrap_or(first))
}

/// Never returns.
pub(crate) async fn look_after(keyring: Keyring, path: PathBuf) {
    let (mut modified, mut obeyed) = (None, None);
    let (mut retry_at, mut retry) = (Instant::now(), RENEWAL_POLL);
    loop {
        sleep(RENEWAL_POLL).await;
        let latest = fs::metadata(&path).and_then(|file| file.modified()).ok();
        if std::mem::replace(&mut modified, latest) != latest {
            adopt(&keyring, load(&path));
        }
        let Some(orders) = keyring.orders().filter(|_| Instant::now() >= retry_at) else {
            continue;
        };
        let order = orders.renew_before_ms;
        if !is_due(keyring.credential().expiry(), SystemTime::now(), order, obeyed) {
            obeyed = Some(order);
            continue;
        }
        let (own, path) = (keyring.clone(), renewed_path(&path));
        let outcome = spawn_blocking(move || renew(&own, &orders.monitors, &path)).await;
        match outcome.expect("a panic ends the process") {
            Ok(credential) => {
                adopt(&keyring, Ok(credential));
                (obeyed, retry) = (Some(order), RENEWAL_POLL);
            }
            Err(error) => {
                tracing::warn!("cannot renew the credential: {error:#}");
                (retry_at, retry) = (Instant::now() + retry, MAX_RETRY.min(2 * retry));
            }
        }
    }
}

/// An order that comes while the daemon runs is always obeyed. Only one that it finds at its start is
/// compared with the credential's date, which another machine's clock wrote.
fn is_due(expiry: SystemTime, now: SystemTime, order_ms: u64, obeyed: Option<u64>) -> bool {
    let is_ordered = match obeyed {
        Some(obeyed) => order_ms > obeyed,
        None => {
            order_ms > 0
                && expiry <= UNIX_EPOCH + Duration::from_millis(order_ms) + CREDENTIAL_LIFETIME
        }
    };
    is_ordered || expiry < now + RENEW_WITH_LEFT
}

fn renew(
    keyring: &Keyring,
    monitors: &[std::net::SocketAddr],
    path: &Path,
) -> anyhow::Result<Credential> {
    let client = Client::new(keyring.client_config(), monitors.iter().copied())?;
    let key = KeyRequest::generate()?;
    let request = RenewalRequest { public_key: key.public_key_pem() };
    let Certified { certificates } = client.post(&["renewal"], &request)?;
    let credential = key.complete(&certificates)?;
    files::replace_secret(path, credential.to_pem())?;
    Ok(credential)
}

fn adopt(keyring: &Keyring, credential: Result<Credential, TrustError>) {
    let before = keyring.identity().serial;
    match credential.and_then(|credential| keyring.renew(credential)) {
        Ok(()) if keyring.identity().serial == before => {}
        Ok(()) => tracing::info!(serial = keyring.identity().serial, "credential renewed"),
        Err(error) => tracing::warn!("keeping the old credential: {error}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_credential_is_renewed_in_its_last_year_and_once_for_each_order() {
        let signed = UNIX_EPOCH + Duration::from_secs(1000);
        let expiry = signed + CREDENTIAL_LIFETIME;
        assert!(!is_due(expiry, signed, 0, None));
        assert!(is_due(expiry, expiry - RENEW_WITH_LEFT / 2, 0, None));
        assert!(!is_due(expiry, signed, 999_000, None));
        assert!(is_due(expiry, signed, 1_001_000, None));
        assert!(!is_due(expiry, signed, 1_001_000, Some(1_001_000)));
        assert!(is_due(expiry, signed, 999_000, Some(0)));
    }
}
