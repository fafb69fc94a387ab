//! The file that `nvme-secrets` names. Each line is `HOST-NQN SECRET [GATEWAY-SECRET]`.
//!
//! It is read for each connection, so that hosts can be added without a restart.

use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use ballast_nvme::{Secrets, Status};

use crate::files;

pub struct SecretsFile(PathBuf);

impl SecretsFile {
    /// Fails if any line is wrong.
    pub fn new(path: &Path) -> anyhow::Result<Self> {
        let file = Self(path.to_owned());
        lines(&files::read(path)?)
            .try_for_each(|(number, line)| file.parse(number, line).map(drop))?;
        Ok(file)
    }

    pub fn find(&self, host: &str) -> anyhow::Result<Secrets> {
        let text = files::read(&self.0)?;
        let line = lines(&text).find(|(_, line)| line.split_whitespace().next() == Some(host));
        let missing = || format!("{} has no secret for the host", self.0.display());
        let (number, line) = line.ok_or(Status::InvalidHost).with_context(missing)?;
        self.parse(number, line)
    }

    fn parse(&self, number: usize, line: &str) -> anyhow::Result<Secrets> {
        let secrets = || match line.split_whitespace().collect::<Vec<_>>()[..] {
            [_, host] => Ok(Secrets { host: host.parse()?, controller: None }),
            [_, host, ours] => Ok(Secrets { host: host.parse()?, controller: Some(ours.parse()?) }),
            _ => bail!("expected a host's NQN, and one secret or two"),
        };
        secrets().with_context(|| format!("{}, line {number}", self.0.display()))
    }
}

/// With their numbers, but for comments and empty ones.
fn lines(text: &str) -> impl Iterator<Item = (usize, &str)> {
    (1..).zip(text.lines().map(str::trim)).filter(|(_, it)| !it.is_empty() && !it.starts_with('#'))
}
