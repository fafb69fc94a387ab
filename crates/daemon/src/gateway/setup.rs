//! All that a gateway reads before it can start.
//!
//! A reload hands the next program what its [trial](super::reload::trial) read, so that what is started is
//! what was checked, whatever has become of the files since.

use std::path::Path;

use ballast_runtime::Keyring;
use ballast_runtime::trust::{Credential, Role};
use serde::{Deserialize, Serialize};

use crate::config::{self, GatewayConfig, NbdTls};
use crate::{enter_directory_of, files, load_keyring};

pub struct Setup {
    pub config: GatewayConfig,
    pub keyring: Keyring,
    pub texts: Texts,
}

/// The files' contents.
#[derive(Serialize, Deserialize)]
pub struct Texts {
    config: String,
    credential: String,
    pub nbd_tls: Option<TlsTexts>,
}

/// Those of the files in an [`NbdTls`].
#[derive(Serialize, Deserialize)]
pub struct TlsTexts {
    pub certificate: String,
    pub key: String,
    pub client_authority: String,
}

impl Setup {
    /// Also moves to the file's directory, where its relative paths start.
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let text = config::read(path)?;
        let config: GatewayConfig = config::parse(path, &text)?;
        enter_directory_of(path)?;
        let keyring = load_keyring(&config.credential, Role::Gateway)?;
        let nbd_tls = config.nbd_tls.as_ref().map(TlsTexts::read).transpose()?;
        let texts = Texts { config: text, credential: keyring.credential().to_pem(), nbd_tls };
        Ok(Self { config, keyring, texts })
    }

    /// From the [`Texts`] that a trial of the file at `path` has written out.
    pub fn from_trial(path: &Path, output: &str) -> anyhow::Result<Self> {
        let texts: Texts = serde_json::from_str(output)?;
        let config = config::parse(path, &texts.config)?;
        let keyring = Keyring::new(Credential::from_pem(&texts.credential)?)?;
        // If the directory has gone, the last program's will do.
        _ = enter_directory_of(path);
        Ok(Self { config, keyring, texts })
    }
}

impl TlsTexts {
    fn read(paths: &NbdTls) -> anyhow::Result<Self> {
        Ok(Self {
            certificate: files::read(&paths.certificate)?,
            key: files::read(&paths.key)?,
            client_authority: files::read(&paths.client_authority)?,
        })
    }
}
