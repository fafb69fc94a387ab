//! A join token holds all that a newcomer needs: where the monitors are, how to recognise them,
//! and a secret that they will honour for a while.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use ballast_daemon::api::{Client, NewToken};
use ballast_daemon::config::Monitors;
use ballast_map::{ClusterId, FailureDomain};
use ballast_monitor::admin::{Role, Settings};
use ballast_runtime::trust::Credential;
use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use rustls::crypto::aws_lc_rs;
use rustls::{ClientConfig, RootCertStore};
use serde::{Deserialize, Serialize};

const PREFIX: &str = "ballast1.";

#[derive(clap::Subcommand)]
pub enum TokenCommand {
    /// Print a token with which nodes can join
    Node(TokenArgs),
    /// Print a token with which gateways can join
    Gateway(TokenArgs),
    /// List the tokens that have not expired
    #[command(visible_alias = "ls")]
    List,
}

#[derive(clap::Args)]
pub struct TokenArgs {
    /// How long it works
    #[arg(long, value_name = "TIME", default_value = "1h", value_parser = crate::cli::parse_time)]
    expires: Duration,
    /// How many may join with it
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(1..))]
    uses: u32,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Token {
    pub cluster: ClusterId,
    pub role: Role,
    pub secret: String,
    pub monitors: Monitors,
    pub failure_domain: FailureDomain,
    /// The authority's certificate, so that the secret is told to no impostor.
    authority: Vec<u8>,
}

impl Token {
    pub fn create(
        client: &Client,
        admin: &Credential,
        role: Role,
        args: &TokenArgs,
    ) -> anyhow::Result<Self> {
        let secret = format!("{:032x}", rand::random::<u128>());
        let (seconds, uses) = (args.expires.as_secs(), args.uses);
        client.order(&["tokens"], &NewToken { secret: secret.clone(), role, seconds, uses })?;
        Ok(Self {
            cluster: admin.identity().cluster,
            role,
            secret,
            monitors: client.monitors()?,
            failure_domain: client.get::<Settings>(&["settings"])?.failure_domain,
            authority: admin.authorities()[0].to_vec(),
        })
    }

    /// A client with no credential.
    pub fn client(&self) -> anyhow::Result<Client> {
        let mut roots = RootCertStore::empty();
        roots.add(self.authority.as_slice().into())?;
        let tls = ClientConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots)
            .with_no_client_auth();
        Client::new(Arc::new(tls), self.monitors.values().copied())
    }
}

impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{PREFIX}{}", BASE64.encode(postcard::to_stdvec(self).map_err(|_| fmt::Error)?))
    }
}

impl FromStr for Token {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let bytes = text.trim().strip_prefix(PREFIX).and_then(|rest| BASE64.decode(rest).ok());
        let token = bytes.and_then(|bytes| postcard::from_bytes(&bytes).ok());
        token.ok_or("this is not a whole token from `ballast token`")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_of_format_7_is_read_as_it_was_written() {
        ballast_shape::Shape::assert_pinned::<Token>(include_str!("token.shape"));
    }
}
