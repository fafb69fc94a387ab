//! Whether a domain that libvirt is about to start is arriving from another host.
//!
//! libvirt does not say. It calls the hook with `migrate`, and for a live migration with `prepare` a
//! moment later. But a migration that is offline, or that fails early, ends with no further call, and
//! the next `prepare` is then an ordinary start, which must not stand beside a guest that runs elsewhere.
//!
//! At `migrate` a hook may edit the definition that has come. So that one gets a ticket, which no
//! definition that the host already had can show.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use ballast_daemon::gateway::handover::Stage;
use roxmltree::Document;

use super::daemon::{Record, definitions};
use super::ticket::{ticket_of, with_ticket};

/// The longest that libvirt is expected to take from one call to the next.
const PREPARE_WITHIN: Duration = Duration::from_secs(30);
const TICKET: &str = "arrival";

/// What is known of a domain's arrival is kept in files, among the gateway's sockets.
pub struct Arrival<'a> {
    name: &'a str,
    announced: PathBuf,
    believed: PathBuf,
}

impl<'a> Arrival<'a> {
    pub fn of(name: &'a str, uuid: &str, directory: &Path) -> Self {
        let note = |kind| directory.join(format!("{}.{kind}", uuid.replace('/', "")));
        Self { name, announced: note("announced"), believed: note("arriving") }
    }

    /// Returns the domain's XML with a new ticket.
    pub fn announce(&self, domain: &Document) -> anyhow::Result<String> {
        self.forget();
        let ticket = format!("{:016x}", rand::random::<u64>());
        File::create_new(&self.announced)
            .and_then(|mut note| note.write_all(ticket.as_bytes()))
            .with_context(|| format!("cannot make {}", self.announced.display()))?;
        with_ticket(domain, TICKET, &ticket).context("libvirt's XML describes no domain")
    }

    pub fn forget(&self) {
        _ = fs::remove_file(&self.announced);
        _ = fs::remove_file(&self.believed);
    }

    /// To be asked as the domain is prepared. A machine with two gateways may have two hooks, and both ask.
    pub fn is_believed(&self, domain: &Document) -> anyhow::Result<bool> {
        let has_ticket_in = |note| {
            fs::read_to_string(note).is_ok_and(|ticket| {
                ticket_of(domain, TICKET).and_then(|it| it.text()) == Some(&ticket)
            })
        };
        if has_ticket_in(&self.believed) {
            return Ok(true);
        }
        let has_ticket = has_ticket_in(&self.announced);
        let modified = |path: &Path| path.metadata().and_then(|it| it.modified()).ok();
        let is_live = modified(&self.announced).is_some_and(|announced| {
            // An offline migration saves the definition. A live one does so only at its end.
            let is_saved = definitions(self.name).iter().any(|it| modified(it) >= Some(announced));
            has_ticket && !is_saved && announced.elapsed().unwrap_or_default() < PREPARE_WITHIN
        });
        if is_live {
            fs::rename(&self.announced, &self.believed)?;
        } else {
            self.forget();
        }
        Ok(is_live)
    }

    /// Once QEMU runs, libvirt's record shows the truth. Returns it if the domain is arriving. On an
    /// error libvirt stops the domain, and releases it.
    pub fn confirm(&self) -> anyhow::Result<Option<Record>> {
        if fs::remove_file(&self.believed).is_err() {
            return Ok(None);
        }
        let record = Record::of(self.name).context(
            "cannot read libvirt's record of the domain, which alone shows whether this migration copies the disk",
        )?;
        ensure!(
            record.stage() == Some(Stage::Absent),
            "a migration of {} to this host has just failed, so it may be running elsewhere; if \
             it is not, start it again",
            self.name
        );
        Ok(Some(record))
    }
}
