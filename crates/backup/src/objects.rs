//! A store's objects as they are stored, through calls that block.

use std::sync::Arc;
use std::time::SystemTime;

use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use tokio::runtime::{Builder, Runtime};

use crate::{Error, Location, Result};

/// They only move bytes to and from sockets.
const NETWORK_THREADS: usize = 4;
const CLOCK: &str = "clock";

pub struct Objects {
    pub location: Location,
    store: Arc<dyn ObjectStore>,
    runtime: Runtime,
}

pub struct Listed {
    pub path: String,
    pub size: u64,
    /// By the store's clock.
    pub written: SystemTime,
}

impl Objects {
    pub fn connect(location: &Location) -> Result<Self> {
        let store = location.connect(|name| std::env::var(name).ok())?;
        let runtime =
            Builder::new_multi_thread().worker_threads(NETWORK_THREADS).enable_all().build();
        Ok(Self {
            location: location.clone(),
            store,
            runtime: runtime.map_err(anyhow::Error::from)?,
        })
    }

    pub fn address(&self, path: &str) -> String {
        format!("{}/{path}", self.location)
    }

    fn failure(&self, action: &'static str, path: &str, error: object_store::Error) -> Error {
        // The library's own words leave out the innermost cause, such as a refused connection.
        let (mut cause, error) = (error.to_string(), anyhow::Error::from(error));
        let root = error.root_cause().to_string();
        if !cause.contains(&root) {
            cause = format!("{cause}: {root}");
        }
        Error::Store { action, object: self.address(path), cause }
    }

    pub fn get(&self, path: &str) -> Result<Vec<u8>> {
        match self.runtime.block_on(async { self.store.get(&path.into()).await?.bytes().await }) {
            Err(object_store::Error::NotFound { .. }) => Err(Error::Missing(self.address(path))),
            outcome => outcome.map(Vec::from).map_err(|error| self.failure("read", path, error)),
        }
    }

    /// When it was written, if it exists.
    pub fn written(&self, path: &str) -> Result<Option<SystemTime>> {
        match self.runtime.block_on(self.store.head(&path.into())) {
            Ok(meta) => Ok(Some(meta.last_modified.into())),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(self.failure("look for", path, error)),
        }
    }

    /// The object appears whole or not at all, and is durable once this returns.
    pub fn put(&self, path: &str, bytes: Vec<u8>) -> Result<()> {
        let outcome = self.runtime.block_on(self.store.put(&path.into(), bytes.into()));
        outcome.map(drop).map_err(|error| self.failure("write", path, error))
    }

    /// The same, unless it exists. Returns whether it was written.
    pub fn put_new(&self, path: &str, bytes: Vec<u8>) -> Result<bool> {
        let (location, options) = (path.into(), PutMode::Create.into());
        match self.runtime.block_on(self.store.put_opts(&location, bytes.into(), options)) {
            Ok(_) => Ok(true),
            Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
            Err(error) => Err(self.failure("write", path, error)),
        }
    }

    /// Those that have gone already do not matter.
    pub fn delete(&self, paths: impl IntoIterator<Item = String>) -> Result<()> {
        let paths: Vec<_> = paths.into_iter().map(|path| Ok(path.into())).collect();
        self.runtime.block_on(async {
            let mut outcomes = self.store.delete_stream(stream::iter(paths).boxed());
            while let Some(outcome) = outcomes.next().await {
                match outcome {
                    Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                    Err(error) => return Err(self.failure("delete from", "", error)),
                }
            }
            Ok(())
        })
    }

    /// Everything under `folder`, as it comes.
    pub fn scan(&self, folder: &str) -> impl Iterator<Item = Result<Listed>> {
        let mut all = self.runtime.block_on(async { self.store.list(Some(&folder.into())) });
        std::iter::from_fn(move || self.runtime.block_on(all.try_next()).transpose()).map(
            move |found| {
                let meta = found.map_err(|error| self.failure("list", folder, error))?;
                Ok(Listed {
                    path: meta.location.into(),
                    size: meta.size,
                    written: meta.last_modified.into(),
                })
            },
        )
    }

    pub fn list(&self, folder: &str) -> Result<Vec<Listed>> {
        self.scan(folder).collect()
    }

    /// By the store's clock, which is the only one that all its users share.
    pub fn now(&self) -> Result<SystemTime> {
        self.put(CLOCK, Vec::new())?;
        self.written(CLOCK)?.ok_or_else(|| Error::Missing(self.address(CLOCK)))
    }

    /// A writer that is killed leaves a file named `PATH#NUMBER` in a directory, which no listing shows.
    pub fn remove_drafts(&self, folders: &[&str], before: SystemTime) {
        let Location::Directory(root) = &self.location else { return };
        let files = folders.iter().flat_map(|it| walkdir::WalkDir::new(root.join(it))).flatten();
        for file in files {
            let number = file.file_name().to_str().and_then(|name| name.rsplit_once('#'));
            if number.is_some_and(|(_, number)| number.parse::<u32>().is_ok())
                && file.metadata().is_ok_and(|it| it.modified().is_ok_and(|time| time < before))
            {
                // The next pruning tries again.
                let _ = std::fs::remove_file(file.path());
            }
        }
    }
}
