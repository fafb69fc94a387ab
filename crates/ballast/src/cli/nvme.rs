//! `ballast nvme`: which hosts may use a volume over NVMe.

use ballast_monitor::admin::{VolumeDetail, VolumeOrder};
use ballast_nvme::subsystem_nqn;

use super::Options;

/// A change to the hosts of one volume.
#[derive(clap::Subcommand)]
pub enum Nvme {
    /// Let a host connect to a volume and its snapshots, and print the name to connect to
    Allow(Names),
    /// Stop a host from connecting to a volume, disconnect it, and end any attachment that it holds
    Disallow(Names),
}

/// What both commands take.
#[derive(clap::Args)]
pub struct Names {
    volume: String,
    /// What `nvme show-hostnqn` prints on the host
    #[arg(value_name = "HOST_NQN")]
    host: String,
}

impl Nvme {
    /// Gives the order.
    pub fn run(self, options: &Options) -> anyhow::Result<()> {
        let client = options.client()?;
        match self {
            Self::Allow(Names { volume, host }) => {
                client.order(&["volumes", &volume], &VolumeOrder::AllowHost(host))?;
                let nqn = subsystem_nqn(&volume);
                options.show(&serde_json::json!({ "nqn": nqn }), |_| nqn.clone())
            }
            Self::Disallow(Names { volume, host }) => {
                client.order(&["volumes", &volume], &VolumeOrder::DisallowHost(host.clone()))?;
                let detail: VolumeDetail = client.get(&["volumes", &volume])?;
                if detail.attachments.iter().any(|it| it.holder == host) {
                    client
                        .order(&["volumes", &volume], &VolumeOrder::Detach(Some(host.clone())))?;
                }
                options.done(format!("{volume} does not allow {host}."))
            }
        }
    }
}
