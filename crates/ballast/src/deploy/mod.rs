//! A cluster on machines of its own: making one, joining it, and changing its monitors or authority.

mod authority;
mod join;
mod monitors;
mod token;

pub use authority::{Step, replace_authority};
pub use join::{JoinArgs, join};
pub use monitors::{InitArgs, NewMonitor, add_monitor, init};
pub use token::{Token, TokenCommand};

use ballast_daemon::api::{Application, Certified, Client};
use ballast_runtime::trust::{Credential, KeyRequest, Role};

/// Makes a key here, and has the monitors sign it at `path`.
pub fn obtain(
    client: &Client,
    path: &[&str],
    role: Role,
    name: &str,
) -> anyhow::Result<Credential> {
    let key = KeyRequest::generate()?;
    let application =
        Application { role: role.to_string(), name: name.into(), public_key: key.public_key_pem() };
    let Certified { certificates } = client.post(path, &application)?;
    Ok(key.complete(&certificates)?)
}
