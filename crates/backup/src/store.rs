//! Opening a store, and its sealed objects.

use std::time::Duration;

use rayon::{ThreadPool, ThreadPoolBuilder};
use serde::{Deserialize, Serialize};

use crate::objects::Objects;
use crate::{Error, Key, Location, Result};

const HEADER: &str = "ballast-backups.json";
const FORMAT: u32 = 1;
/// Each works on one piece at a time, and mostly waits. This bounds the memory too.
const WORKERS: usize = 32;
const WORKER_STACK: usize = 8 << 20;
/// How long a run may give no sign of life, before a pruning gives it up.
const MAX_SILENCE: Duration = Duration::from_secs(30);

pub(crate) const BACKUPS: &str = "backups";
pub(crate) const DOOMED: &str = "doomed";
pub(crate) const PIECES: &str = "pieces";
pub(crate) const RUNNING: &str = "running";

/// A place for backups, with its key.
pub struct Store {
    pub(crate) objects: Objects,
    pub(crate) key: Key,
    pub(crate) workers: ThreadPool,
    pub(crate) max_silence: Duration,
    header: Header,
}

#[derive(Serialize, Deserialize)]
struct Header {
    format: u32,
    /// Drawn at random.
    id: String,
    key_check: String,
}

impl Header {
    fn to_bytes(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("it is plain data")
    }

    fn read(objects: &Objects) -> Result<Self> {
        let damaged = |_| Error::Damaged(objects.address(HEADER));
        let header: serde_json::Value =
            serde_json::from_slice(&objects.get(HEADER)?).map_err(damaged)?;
        if let Some(format) = header["format"].as_u64().filter(|it| *it > FORMAT.into()) {
            let why =
                format!("{} has format {format}, which needs a later release", objects.location);
            return Err(Error::Refused(why));
        }
        serde_json::from_value(header).map_err(damaged)
    }
}

impl Store {
    /// Opens a store that exists. It writes nothing.
    pub fn open(location: &Location, key: Key) -> Result<Self> {
        let objects = Objects::connect(location)?;
        match Header::read(&objects) {
            Err(Error::Missing(header)) => Err(Error::Refused(format!(
                "{location} is not a store of backups: {header} is missing"
            ))),
            header => Self::over(objects, header?, key),
        }
    }

    /// Opens a store, and first makes it if there is none.
    pub fn open_or_make(location: &Location, key: Key) -> Result<Self> {
        location.make()?;
        let objects = Objects::connect(location)?;
        let header = match Header::read(&objects) {
            Err(Error::Missing(_)) => Self::make(&objects, &key)?,
            header => header?,
        };
        Self::over(objects, header, key)
    }

    /// Of several that do this at once, the first decides.
    fn make(objects: &Objects, key: &Key) -> Result<Header> {
        if objects.scan(BACKUPS).next().transpose()?.is_none() {
            let id = format!("{:032x}", rand::random::<u128>());
            let header = Header { format: FORMAT, id, key_check: key.check.clone() };
            objects.put_new(HEADER, header.to_bytes())?;
            crate::prune::keep_reserve(objects)?;
        }
        Header::read(objects)
    }

    fn over(objects: Objects, header: Header, key: Key) -> Result<Self> {
        if header.key_check != key.check {
            let (location, open) = (&objects.location, Key::none().check);
            return Err(Error::Refused(if header.key_check == open {
                format!("{location} was made without a key, so pass --no-key")
            } else if key.check == open {
                format!("{location} is sealed, so pass --key-file")
            } else {
                format!("wrong key: {location} was sealed with another")
            }));
        }
        let workers =
            ThreadPoolBuilder::new().num_threads(WORKERS).stack_size(WORKER_STACK).build();
        let workers = workers.map_err(anyhow::Error::from)?;
        Ok(Self { objects, key, workers, max_silence: MAX_SILENCE, header })
    }

    /// Some servers take a conditional write for a plain one, and a pruning could then spoil a backup.
    pub(crate) fn check_conditional_writes(&self) -> Result<()> {
        if self.objects.put_new(HEADER, self.header.to_bytes())? {
            let location = &self.objects.location;
            return Err(Error::Refused(format!(
                "the server of {location} ignores conditional writes (If-None-Match), so backups would not be safe there"
            )));
        }
        Ok(())
    }

    pub(crate) fn series(&self, name: &str) -> String {
        self.key.series(&self.header.id, name)
    }

    pub(crate) fn get(&self, path: &str) -> Result<Vec<u8>> {
        self.key.open(path, self.objects.get(path)?).ok_or_else(|| self.damaged(path))
    }

    pub(crate) fn damaged(&self, path: &str) -> Error {
        Error::Damaged(self.objects.address(path))
    }
}
