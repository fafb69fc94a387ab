//! The file that `nvme-secrets` names. Each line is `HOST-NQN SECRET [GATEWAY-SECRET]`.
//!
//! It is read for each connection, so that hosts can be added without a restart.

use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use ballast_nvme::{Secrets, Status};

use crate::files;

pub struct SecretsFile(PathBuf);

impl SecretsFile {
    pub fn new(path: &Path) -> Self {
        Self(path.to_owned())
    }

    /// A wrong line shuts out only its own host, as it does when it is added later. Fails if there
    /// are no others.
    pub fn check(&self) -> anyhow::Result<()> {
        let text = files::read(&self.0)?;
        let wrong = lines(&text).filter_map(|(number, line)| self.parse(number, line).err());
        let mut wrong: Vec<_> = wrong.collect();
        if !wrong.is_empty() && wrong.len() == lines(&text).count() {
            return Err(wrong.swap_remove(0));
        }
        wrong.iter().for_each(|error| tracing::warn!("a host cannot connect: {error:#}"));
        Ok(())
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
