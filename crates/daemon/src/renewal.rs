//! A daemon looks after its own credential.
//!
//! It changes over when somebody replaces the file. It asks the monitors for a new one when the old has
//! a year left, or when an operator tells every daemon to. A new credential is on the disk before it is
//! used, and the old one stays good until it ends, so a failure at any step costs only a retry.
//! Its key is on the disk before it asks, so the monitors know a retry for the same request.
//! Last it tells the monitors which one it uses, since a certificate that is signed may never be.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};
use std::{env, fs, thread};

use anyhow::{Context, ensure};
use aws_lc_rs::digest::{SHA256, digest};
use axum::http::Method;
use ballast_monitor::admin::{CREDENTIAL_LIFETIME, first_serial};
use ballast_runtime::Keyring;
use ballast_runtime::trust::{Authority, Credential, Identity, KeyRequest, Orders, TrustError};

use crate::api::{Certified, Client, ClientError, CredentialInUse, RenewalRequest};
use crate::farewell::Farewell;
use crate::{SwitchSecret, files};

/// How soon a daemon notices that its credential's file has been replaced, or is due for renewal.
pub const RENEWAL_POLL: Duration = Duration::from_secs(2);
const RENEW_WITH_LEFT: Duration = Duration::from_secs(365 * 24 * 3600);
/// The credential that a daemon starts with is seldom news, and the whole fleet may be starting. So its report
/// waits for about this long for each node of the cluster. Otherwise the reports crowd out joins and orders.
const FIRST_REPORT_PER_NODE: Duration = Duration::from_millis(100);
const MAX_RETRY: Duration = Duration::from_secs(3600);

pub(crate) const RENEWED: &str = "BALLAST_RENEWED_CREDENTIAL";

/// In a crew each node's own process names the place, in place of this one's environment.
static PLACES: Mutex<BTreeMap<PathBuf, PathBuf>> = Mutex::new(BTreeMap::new());

pub(crate) fn keep_renewed_at(given: &Path, renewed: PathBuf) {
    PLACES.lock().expect("nothing panics while it is locked").insert(given.to_owned(), renewed);
}

/// Where renewed credentials go. The package's units name a file, since `/etc` is read-only to them.
pub(crate) fn renewed_path(given: &Path) -> PathBuf {
    // Unset by default, though the package's units set it. Gain: a daemon can renew a credential
    // that it may not overwrite; there is nothing to measure. Without it the given file is
    // replaced, and no second path is needed. Set it wherever that file is read-only. No journal
    // entry covers the default; journal/bugs/operator2-1-a-new-zeroed-device.md says which file is
    // used.
    let named = PLACES.lock().expect("nothing panics while it is locked").get(given).cloned();
    named.or(env::var_os(RENEWED).map(PathBuf::from)).unwrap_or(given.to_owned())
}

/// The credential in `given`, unless the same holder has renewed it since.
pub(crate) fn load(given: &Path) -> Result<Credential, TrustError> {
    Ok(choose(Credential::load(given)?, &renewed_path(given)))
}

/// Their dates cannot say which is the newer, since different clocks may have written them.
pub(crate) fn choose(given: Credential, renewed: &Path) -> Credential {
    let is_preferred = |other: &Credential| {
        let holder = Identity { serial: given.identity().serial, ..other.identity().clone() };
        let is_its_renewal = other.to_pem().starts_with(&heading(&given));
        holder == *given.identity() && (is_its_renewal || given.expiry() < SystemTime::now())
    };
    Credential::load(renewed).ok().filter(is_preferred).unwrap_or(given)
}

/// The first line of a renewed credential's file. Readers of PEM skip it.
fn heading(given: &Credential) -> String {
    format!("In place of certificate {}.\n", given.identity().serial)
}

/// Keeps `credential` in `renewed`, to be used for as long as `given` holds the one that it does now.
pub(crate) fn save(given: &Path, renewed: &Path, credential: &Credential) -> anyhow::Result<()> {
    let heading = if renewed == given { String::new() } else { heading(&Credential::load(given)?) };
    files::replace_secret(renewed, heading + &credential.to_pem())
}

/// Tells apart the steps of replacing the cluster's signing key.
pub fn authorities_digest(credential: &Credential) -> u64 {
    let all: Vec<u8> = credential.authorities().iter().flat_map(|it| it.to_vec()).collect();
    let hash = digest(&SHA256, &all);
    // Short enough for any reader of JSON.
    hash.as_ref()[..6].iter().fold(0, |number, byte| number << 8 | u64::from(*byte))
}

/// Returns only after the `farewell`. It needs a thread of its own from the start, since none may be had later.
pub(crate) fn look_after(
    keyring: Keyring,
    path: PathBuf,
    authority: Option<PathBuf>,
    farewell: &Farewell,
) {
    // The one that it starts with may have been put there while it was down. A founder's first is on no record.
    let Identity { name, serial, .. } = keyring.identity();
    let reported = (serial == first_serial(&name)).then_some(serial);
    let start = Start { serial, at: Instant::now(), place: rand::random() };
    let mut care = Care { keyring, path, authority, obeyed: None, reported, start };
    let (mut modified, mut retry_at, mut retry) = (None, Instant::now(), RENEWAL_POLL);
    let (mut secret_modified, mut last_order) = (None, 0);
    loop {
        thread::sleep(RENEWAL_POLL);
        if farewell.is_said() {
            return;
        }
        if has_changed(&SwitchSecret::path_beside(&care.path), &mut secret_modified) {
            retry_at = Instant::now();
        }
        if has_changed(&care.path, &mut modified) {
            adopt(&care.keyring, load(&care.path));
            retry_at = Instant::now();
        }
        let Some(orders) = care.keyring.orders() else { continue };
        if std::mem::replace(&mut last_order, orders.renew_before_ms) != last_order {
            (retry_at, retry) = (Instant::now(), RENEWAL_POLL);
        }
        if Instant::now() < retry_at {
            continue;
        }
        match care.take_turn(&orders) {
            Ok(()) => retry = RENEWAL_POLL,
            Err(error) => {
                tracing::warn!("{error:#}");
                (retry_at, retry) = (Instant::now() + retry, MAX_RETRY.min(2 * retry));
            }
        }
    }
}

fn has_changed(path: &Path, modified: &mut Option<SystemTime>) -> bool {
    let latest = fs::metadata(path).and_then(|file| file.modified()).ok();
    std::mem::replace(modified, latest) != latest
}

struct Care {
    keyring: Keyring,
    path: PathBuf,
    authority: Option<PathBuf>,
    obeyed: Option<u64>,
    /// The serial number that the monitors need hear no more of.
    reported: Option<u64>,
    start: Start,
}

struct Start {
    /// That of the credential with which the daemon started.
    serial: u64,
    at: Instant,
    /// In the queue of those who have started together, from 0 to 1.
    place: f64,
}

impl Start {
    fn may_report(&self, serial: u64, now: Instant, nodes: usize) -> bool {
        let wait = FIRST_REPORT_PER_NODE.mul_f64(nodes as f64 * (0.5 + self.place));
        serial != self.serial || now >= self.at + wait
    }
}

impl Care {
    fn take_turn(&mut self, orders: &Orders) -> anyhow::Result<()> {
        let (order, expiry) = (orders.renew_before_ms, self.keyring.credential().expiry());
        if is_due(expiry, SystemTime::now(), order, self.obeyed) {
            self.renew(orders).context("cannot renew the credential")?;
        } else {
            self.obeyed = Some(order);
        }
        self.report(orders).context("cannot tell the monitors of the new credential")
    }

    fn renew(&mut self, orders: &Orders) -> anyhow::Result<()> {
        let renewed = renewed_path(&self.path);
        // A daemon gets only a few certificates in a day, and only one as it moves to a new signing key.
        let key_path = renewed.with_added_extension("next-key");
        let credential = self.apply(orders, next_key(&key_path)?).inspect_err(|error| {
            if let Some(ClientError::Refused(..)) = error.downcast_ref() {
                // The certificate for this key may have been revoked.
                _ = fs::remove_file(&key_path);
            }
        })?;
        save(&self.path, &renewed, &credential)?;
        _ = fs::remove_file(&key_path);
        adopt(&self.keyring, Ok(credential));
        self.obeyed = Some(orders.renew_before_ms);
        Ok(())
    }

    fn apply(&self, orders: &Orders, key: KeyRequest) -> anyhow::Result<Credential> {
        let (Identity { name, serial, .. }, public_key) =
            (self.keyring.identity(), key.public_key_pem());
        // The monitors say so if they need one.
        let proof = self.switch_secret().map(|it| it.proof(&name, &public_key)).unwrap_or_default();
        let request = RenewalRequest { public_key, proof };
        let Certified { certificates } =
            self.client(orders)?.post_under(serial, &["renewal"], &request)?;
        let credential = key.complete(&certificates)?;
        ensure!(
            credential.expiry() > SystemTime::now() + RENEW_WITH_LEFT,
            "the new one would end too soon: this machine's clock is wrong, or a monitor's"
        );
        Ok(credential)
    }

    fn switch_secret(&self) -> anyhow::Result<SwitchSecret> {
        match &self.authority {
            Some(path) => Ok(SwitchSecret::of(&Authority::from_pem(&files::read(path)?)?)),
            None => SwitchSecret::load(&SwitchSecret::path_beside(&self.path)),
        }
    }

    fn report(&mut self, orders: &Orders) -> anyhow::Result<()> {
        let credential = self.keyring.credential();
        let serial = credential.identity().serial;
        if self.reported != Some(serial)
            && self.start.may_report(serial, Instant::now(), orders.nodes)
        {
            let report = CredentialInUse { authorities: authorities_digest(&credential) };
            match self.client(orders)?.send(Method::PUT, &["renewal"], serde_json::to_vec(&report)?)
            {
                Ok(_) | Err(ClientError::Conflict(..)) => self.reported = Some(serial),
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    fn client(&self, orders: &Orders) -> anyhow::Result<Client> {
        Client::new(self.keyring.client_config(), orders.monitors.iter().copied())
    }
}

/// The key of a renewal that was cut short, or else a new one, which is saved first.
fn next_key(path: &Path) -> anyhow::Result<KeyRequest> {
    if !path.try_exists()? {
        files::replace_secret(path, KeyRequest::generate()?.to_pem())?;
    }
    KeyRequest::from_pem(&files::read(path)?)
        .with_context(|| format!("{} is damaged; delete it", path.display()))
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
    use ballast_map::ClusterId;
    use ballast_runtime::trust::Role;

    use super::*;

    #[test]
    fn a_large_fleet_spreads_its_first_reports_over_minutes_and_tells_of_a_renewal_at_once() {
        let at = Instant::now();
        let reporting = |serial, seconds, nodes| {
            let starts = (0..100).map(|it| Start { serial: 1, at, place: f64::from(it) / 100.0 });
            starts
                .filter(|it| it.may_report(serial, at + Duration::from_secs(seconds), nodes))
                .count()
        };
        assert_eq!([60, 150, 240].map(|seconds| reporting(1, seconds, 1500)), [0, 51, 100]);
        assert_eq!(reporting(2, 0, 1500), 100);
        assert_eq!(reporting(1, RENEWAL_POLL.as_secs(), 12), 100);
    }

    #[test]
    fn the_credential_that_came_last_is_used_whatever_its_signers_clock_said() {
        let dir = tempfile::tempdir().unwrap();
        let [given, renewed] = ["given", "renewed"].map(|it| dir.path().join(it));
        let authority = Authority::generate(ClusterId(1)).unwrap();
        let issue = |lifetime| authority.issue(Role::Node, 0, "node-0", lifetime).unwrap();
        let give = |it: &Credential| files::replace_secret(&given, it.to_pem()).unwrap();
        let in_use = || choose(Credential::load(&given).unwrap(), &renewed).identity().clone();
        let day = Duration::from_secs(24 * 3600);

        for lifetime in [CREDENTIAL_LIFETIME + day, CREDENTIAL_LIFETIME - day] {
            let (renewal, replacement) = (issue(lifetime), issue(CREDENTIAL_LIFETIME));
            give(&issue(CREDENTIAL_LIFETIME));
            save(&given, &renewed, &renewal).unwrap();
            assert_eq!(in_use(), *renewal.identity());
            give(&replacement);
            assert_eq!(in_use(), *replacement.identity());
            // One that has ended replaces nothing.
            give(&issue(Duration::ZERO));
            assert_eq!(in_use(), *renewal.identity());
        }
    }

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
