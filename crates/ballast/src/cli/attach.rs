//! `ballast volume attach`.

use ballast_daemon::api::Client;
use ballast_monitor::admin::{
    AttachMode, AttachmentState, AttachmentSummary, EventKind, VolumeOrder,
};
use serde::{Deserialize, Serialize};

use super::Options;
use super::events::events_after;
use crate::output::note;

#[derive(clap::Args)]
pub struct Attach {
    name: String,
    /// Names the one VM or host that is to use it. The same holder gets the same export again
    #[arg(long, value_name = "TEXT")]
    holder: String,
    /// End every other holder's attachment, even if its VM is running
    #[arg(long)]
    force: bool,
    /// Stand beside the present writer, as the target of a live migration
    #[arg(long, conflicts_with = "force")]
    migrating: bool,
}

#[derive(Serialize, Deserialize)]
struct Attached {
    export: String,
}

impl Attach {
    /// Prints only the export's name, so that a script can use it.
    pub fn run(self, options: &Options, client: &Client) -> anyhow::Result<()> {
        let mode = match (self.force, self.migrating) {
            (true, _) => AttachMode::Force,
            (_, true) => AttachMode::Migrating,
            _ => AttachMode::Plain,
        };
        let order = VolumeOrder::Attach { holder: self.holder, mode };
        let last_event = match mode {
            AttachMode::Force => events_after(client, 0)?.last().map(|it| it.number),
            AttachMode::Plain | AttachMode::Migrating | AttachMode::Waiting => None,
        };
        let attached: Attached = client.post(&["volumes", &self.name], &order)?;
        // The attachment stands whether or not these can be had.
        let events = last_event.and_then(|last| events_after(client, last).ok());
        for event in events.into_iter().flatten().filter(|it| it.kind == EventKind::Takeover) {
            note(format!("note: {}: {}", event.subject, event.detail));
        }
        options.show(&attached, |it| it.export.clone())
    }
}

/// Each attachment in a few words.
pub fn holders(attachments: &[AttachmentSummary]) -> Vec<String> {
    let describe = |AttachmentSummary { holder, export, gateway, state }: &_| {
        let place = gateway.as_ref().map_or(String::new(), |it| format!(" on {it}"));
        let state = match state {
            AttachmentState::Writer => "",
            AttachmentState::Migrating => " (a migration's target)",
            AttachmentState::Refused => " (a migration's target that may not write)",
            AttachmentState::Suspended => " (suspended)",
        };
        format!("{holder}{place} as {export}{state}")
    };
    attachments.iter().map(describe).collect()
}
