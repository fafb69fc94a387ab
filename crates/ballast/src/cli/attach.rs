//! `ballast volume attach` and `detach`.

use ballast_daemon::api::Client;
use ballast_monitor::admin::{
    AttachMode, AttachmentState, AttachmentSummary, EventKind, VolumeDetail, VolumeOrder,
};
use ballast_nvme::subsystem_nqn;
use ballast_wire::holders::{hash_of_name, unknown_holder};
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
    /// QEMU's option or the NVMe host's command, for a gateway as `join` sets it up.
    #[serde(default)]
    connect: String,
}

#[derive(Serialize)]
struct Detached {
    done: String,
    /// Whether the holder had an attachment.
    ended: bool,
    /// Those that still have one.
    holders: Vec<String>,
}

impl Attach {
    /// Standard output has only the export's name, so that a script can use it.
    pub fn run(self, options: &Options, client: &Client) -> anyhow::Result<()> {
        let mode = match (self.force, self.migrating) {
            (true, _) => AttachMode::Force,
            (_, true) => AttachMode::Migrating,
            _ => AttachMode::Plain,
        };
        let order = VolumeOrder::Attach { holder: self.holder.clone(), mode };
        let last_event = match mode {
            AttachMode::Force => events_after(client, 0)?.last().map(|it| it.number),
            AttachMode::Plain | AttachMode::Migrating | AttachMode::Waiting => None,
        };
        let mut attached: Attached = client.post(&["volumes", &self.name], &order)?;
        // The attachment stands whether or not these can be had.
        let events = last_event.and_then(|last| events_after(client, last).ok());
        for event in events.into_iter().flatten().filter(|it| it.kind == EventKind::Takeover) {
            note(format!("note: {}: {}", event.subject, event.detail));
        }
        attached.connect = how_to_connect(&self.holder, &attached.export);
        options.show(&attached, |it| it.export.clone())?;
        if !options.json {
            note(format!(
                "On a machine that has joined as a gateway, use:\n  {}",
                attached.connect
            ));
        }
        Ok(())
    }
}

/// Without these delays, a restart of the gateway gives the guest errors.
fn how_to_connect(holder: &str, export: &str) -> String {
    if holder.starts_with("nqn.") {
        let nqn = subsystem_nqn(export);
        format!("nvme connect -t tcp -a 127.0.0.1 -n {nqn} --reconnect-delay 1 --ctrl-loss-tmo -1")
    } else {
        format!(
            "-blockdev nbd,node-name=disk,server.type=unix,server.path=/run/ballast/nbd.sock,\
             export={export},reconnect-delay=600,discard=unmap -device virtio-blk-pci,drive=disk,werror=stop"
        )
    }
}

/// It succeeds if there is nothing to end, since one that has failed must be repeated. So it says which it was.
pub fn detach(options: &Options, client: &Client, name: &str, holder: &str) -> anyhow::Result<()> {
    let before: VolumeDetail = client.get(&["volumes", name])?;
    client.order(&["volumes", name], &VolumeOrder::Detach(Some(holder.into())))?;
    let own = [holder.to_owned(), unknown_holder(hash_of_name(holder))];
    let all = before.attachments.into_iter().map(|it| it.holder);
    let (ended, holders): (Vec<_>, Vec<_>) = all.partition(|it| own.contains(it));
    let ended = !ended.is_empty();
    let mut done = if ended {
        format!("Detached {name} from {holder}.")
    } else {
        format!("Nothing was ended: {holder} had no attachment of {name}.")
    };
    if !holders.is_empty() {
        done += &format!(" It is still attached to {}.", holders.join(", "));
    }
    options.show(&Detached { done, ended, holders }, |it| it.done.clone())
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
