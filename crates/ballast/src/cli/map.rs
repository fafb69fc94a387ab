//! `ballast volume map` and `unmap`.

use std::net::SocketAddr;

use anyhow::Context;
use ballast_daemon::api::{Client, Code};
use ballast_monitor::admin::{AttachMode, VolumeDetail, VolumeOrder};
use serde_json::{Value, json};

use super::Options;
use crate::nvme_host::{Host, USUAL_GATEWAY, host_nqn, load_driver};

/// What both commands take.
#[derive(clap::Args)]
pub struct Mapping {
    name: String,
    /// Where this machine's gateway serves NVMe
    #[arg(long, env = "BALLAST_NVME", value_name = "ADDRESS", default_value = USUAL_GATEWAY)]
    gateway: SocketAddr,
}

impl Mapping {
    fn host(&self) -> anyhow::Result<Host> {
        load_driver()?;
        let name = ballast_daemon::files::read("/proc/sys/kernel/hostname".as_ref())?;
        Ok(Host { nqn: host_nqn("host", name.trim())?, gateway: self.gateway })
    }

    pub fn map(&self, options: &Options, client: &Client, force: bool) -> anyhow::Result<()> {
        let (host, path) = (self.host()?, ["volumes", &self.name]);
        let before: VolumeDetail = client.get(&path)?;
        let mode = if force { AttachMode::Force } else { AttachMode::Plain };
        let attached: Value =
            client.post(&path, &VolumeOrder::Attach { holder: host.nqn.clone(), mode })?;
        let export =
            attached["export"].as_str().context("the monitors have named no attachment")?;
        let device = host.connect(export).inspect_err(|_| {
            // Another `map` may have connected meanwhile, and another machine of this name before.
            let is_new = before.attachments.iter().all(|it| it.export != export);
            if is_new
                && host
                    .connections(&self.name)
                    .is_ok_and(|all| all.iter().all(|it| it.export != export))
            {
                _ = client.order(&path, &VolumeOrder::Detach(Some(host.nqn.clone())));
            }
        })?;
        let mapped = json!({ "device": device, "export": export, "holder": host.nqn });
        options.show(&mapped, |_| device.display().to_string())
    }

    pub fn unmap(&self, options: &Options, client: &Client, force: bool) -> anyhow::Result<()> {
        let (host, name) = (self.host()?, &self.name);
        let connections = host.connections(name)?;
        for connection in &connections {
            let advice = |why| {
                anyhow::anyhow!(
                    "{why:#}. To unmap it anyway, and lose what is unwritten, say --force"
                )
            };
            if force { connection.cut()? } else { connection.close().map_err(advice)? }
        }
        let volume = match client.get::<VolumeDetail>(&["volumes", name]) {
            Err(error) if error.code() == Code::NotFound && !connections.is_empty() => {
                return options.done(format!("Unmapped {name}, which had been deleted."));
            }
            found => found?,
        };
        let own = volume.attachments.iter().find(|it| it.holder == host.nqn);
        // It may be mapped at another of this machine's addresses, or on another machine of this name.
        if let Some(own) = own.filter(|_| !force && !volume.open_on.is_empty())
            && connections.iter().all(|it| it.export != own.export)
        {
            anyhow::bail!(
                "{name} is open on {}, and not mapped through {}. Name that gateway with --gateway, or say --force",
                volume.open_on.join(" and "),
                self.gateway
            );
        }
        client.order(&["volumes", name], &VolumeOrder::Detach(Some(host.nqn.clone())))?;
        options.done(match own.is_some() || !connections.is_empty() {
            true => format!("Unmapped {name}."),
            false => format!("Nothing was ended: {name} was not mapped here."),
        })
    }
}
