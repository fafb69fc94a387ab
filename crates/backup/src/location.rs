//! Where a store is, and how it is reached.

use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, fs};

use object_store::aws::{AmazonS3Builder, AwsCredential};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, ObjectStore, RetryConfig, StaticCredentialProvider};

use crate::{Error, Result};

/// For one try of one request, which shares the line with many others.
const TIMEOUT: Duration = Duration::from_secs(120);

/// A directory, or `s3://BUCKET/PREFIX`.
#[derive(Clone, Debug)]
pub enum Location {
    /// On any file system that has hard links.
    Directory(PathBuf),
    /// On any server that speaks S3 and honours conditional writes.
    Bucket {
        /// The bucket's name.
        name: String,
        /// What the paths of the store's objects begin with.
        prefix: Path,
    },
}

impl FromStr for Location {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let invalid = || Error::Refused("a store is a directory, or s3://BUCKET/PREFIX".into());
        let Some(rest) = text.strip_prefix("s3://") else {
            // A mistyped address must not become a directory on the machine that was to be survived.
            let is_address = text.contains("://") || text.to_lowercase().starts_with("s3:");
            return if is_address || text.is_empty() {
                Err(invalid())
            } else {
                Ok(Self::Directory(text.into()))
            };
        };
        let (name, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
        if name.is_empty() || !name.bytes().all(is_plain) {
            return Err(invalid());
        }
        Ok(Self::Bucket { name: name.into(), prefix: Path::parse(prefix).map_err(|_| invalid())? })
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Directory(path) => write!(f, "{}", path.display()),
            Self::Bucket { name, prefix } if prefix.is_root() => write!(f, "s3://{name}"),
            Self::Bucket { name, prefix } => write!(f, "s3://{name}/{prefix}"),
        }
    }
}

impl Location {
    /// Makes the directory, but not its parent: if that is missing, it may be for want of a mount.
    pub(crate) fn make(&self) -> Result<()> {
        let Self::Directory(path) = self else { return Ok(()) };
        let made = match fs::create_dir(path) {
            Err(error) if error.kind() == std::io::ErrorKind::AlreadyExists => return Ok(()),
            made => made.and_then(|()| fs::File::open(path.join(".."))?.sync_all()),
        };
        made.map_err(|error| Error::Refused(format!("cannot make the directory {self}: {error}")))
    }

    /// `variable` looks into the environment.
    pub(crate) fn connect(
        &self,
        variable: impl Fn(&str) -> Option<String>,
    ) -> Result<Arc<dyn ObjectStore>> {
        let unusable = |error| Error::Refused(format!("cannot use {self}: {error}"));
        match self {
            Self::Directory(path) if !path.is_dir() => {
                Err(Error::Refused(format!("there is no directory {self}")))
            }
            Self::Directory(path) => Ok(Arc::new(
                LocalFileSystem::new_with_prefix(path).map_err(unusable)?.with_fsync(true),
            )),
            Self::Bucket { name, prefix } => {
                let bucket = server(variable)?.with_bucket_name(name).build().map_err(unusable)?;
                Ok(Arc::new(PrefixStore::new(bucket, prefix.clone())))
            }
        }
    }
}

/// The library is always given credentials. Without any it would ask a cloud's metadata address for some.
fn server(variable: impl Fn(&str) -> Option<String>) -> Result<AmazonS3Builder> {
    let first_of = |names: &[&str]| {
        let mut values = names.iter().filter_map(|name| Some(variable(name)?.trim().to_owned()));
        values.find(|value| !value.is_empty())
    };
    let keys = first_of(&["AWS_ACCESS_KEY_ID"]).zip(first_of(&["AWS_SECRET_ACCESS_KEY"]));
    let (key_id, secret_key) = keys.ok_or_else(|| {
        Error::Refused(
            "a bucket needs credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY".into(),
        )
    })?;
    let credential = AwsCredential { key_id, secret_key, token: first_of(&["AWS_SESSION_TOKEN"]) };
    let mut server = AmazonS3Builder::new()
        .with_credentials(Arc::new(StaticCredentialProvider::new(credential)))
        .with_client_options(ClientOptions::new().with_timeout(TIMEOUT))
        .with_retry(RetryConfig { retry_timeout: 2 * TIMEOUT, ..RetryConfig::default() });
    if let Some(region) = first_of(&["AWS_REGION", "AWS_DEFAULT_REGION"]) {
        server = server.with_region(region);
    }
    if let Some(endpoint) = first_of(&["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"]) {
        let is_plain = endpoint.starts_with("http://");
        if !is_plain && !endpoint.starts_with("https://") || endpoint.contains(char::is_whitespace)
        {
            return Err(Error::Refused(format!(
                "the endpoint {endpoint:?} is not https://HOST or http://HOST"
            )));
        }
        server = server.with_allow_http(is_plain).with_endpoint(endpoint);
    }
    Ok(server)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_client_is_made_without_both_halves_of_a_credential() {
        for given in ["AWS_REGION", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"] {
            let variable = |name: &str| Some(if name == given { "x" } else { " " }.to_owned());
            assert!(server(variable).unwrap_err().to_string().contains("needs credentials"));
        }
    }

    #[test]
    fn a_mistyped_address_is_no_directory() {
        for text in
            ["s3:/bucket", "S3://bucket", "s3://", "s3:///a", "gs://bucket", "s3://a/../b", ""]
        {
            assert!(text.parse::<Location>().is_err(), "{text}");
        }
        assert_eq!("s3://a/b/c/".parse::<Location>().unwrap().to_string(), "s3://a/b/c");
    }
}
