//! Where the register is kept: a file in shared memory for each name, and a copy of that on disk.
//!
//! A lane must not wait for a disk, so a thread of its own makes the copies. They are read only when the
//! shared memory has been lost, as in a reboot, which clients on other machines outlive.

use std::path::{Path, PathBuf};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::Duration;
use std::{fmt, fs, io, thread};

use ballast_runtime::Keepsake;
use ballast_runtime::trust::Identity;
use tokio::sync::oneshot;

use crate::gateway::access::{notes, origin};

const MAX_WAITING: usize = 8192;
/// A disk that is slower than this must not keep guests from their volumes.
const COPY_LIMIT: Duration = Duration::from_secs(1);

/// The suffix of a file to copy, and something to drop afterwards.
type Job = (String, Option<oneshot::Sender<()>>);

/// All of a gateway's. It keeps nothing if the host allows no file in shared memory.
#[derive(Clone, Default)]
pub struct Files(Option<(std::sync::Arc<Keepsake>, SyncSender<Job>)>);

impl Files {
    /// The copies go beside the gateway's `credential`, or where it keeps that once it is renewed.
    pub fn open(gateway: &Identity, config: &Path, credential: &Path) -> Self {
        let copies = crate::renewal::renewed_path(credential)
            .with_file_name(format!("{}-{}.clients-1", gateway.cluster, gateway.name));
        let stem = Keepsake::open(gateway, config, "clients-1");
        stem.and_then(|it| Self::start(it, copies)).inspect_err(complain).unwrap_or_default()
    }

    fn start(stem: Keepsake, copies: PathBuf) -> io::Result<Self> {
        let (stem, (jobs, queue)) = (std::sync::Arc::new(stem), sync_channel::<Job>(MAX_WAITING));
        let is_remembered = stem.read().is_some();
        // The others are drafts.
        for suffix in notes::list(&copies, "").into_iter().filter(|it| !it.contains('.')) {
            if is_remembered {
                _ = jobs.try_send((suffix, None));
            } else {
                let bytes = fs::read(copies.join(&suffix));
                _ = bytes.and_then(|it| stem.sibling(&suffix).write(&it)).inspect_err(complain);
            }
        }
        _ = stem.write(&[]).inspect_err(complain);
        let files = Self(Some((stem.clone(), jobs)));
        let copy = move |(suffix, _done): Job| match stem.sibling(&suffix).read() {
            Some(bytes) => {
                _ = crate::files::replace(&copies.join(suffix), bytes).inspect_err(complain)
            }
            None => _ = fs::remove_file(copies.join(suffix)),
        };
        let thread = thread::Builder::new().name("register".into());
        _ = thread.spawn(move || queue.into_iter().for_each(copy)).inspect_err(complain);
        Ok(files)
    }

    pub fn read(&self, name: &str) -> Option<Vec<u8>> {
        self.0.as_ref()?.0.sibling(&suffix(name)).read()
    }

    /// With no `bytes`, it removes the name's file.
    pub fn write(&self, name: &str, bytes: Option<&[u8]>) {
        let Some((stem, jobs)) = &self.0 else { return };
        let file = stem.sibling(&suffix(name));
        match bytes {
            Some(bytes) => _ = file.write(bytes).inspect_err(complain),
            None => file.remove(),
        }
        _ = jobs.try_send((suffix(name), None)).inspect_err(complain);
    }

    /// Waits until what has been written of this name is on disk.
    pub async fn await_copy(&self, name: &str) {
        let (done, wait) = oneshot::channel();
        if self.0.as_ref().is_some_and(|it| it.1.try_send((suffix(name), Some(done))).is_ok()) {
            _ = tokio::time::timeout(COPY_LIMIT, wait).await;
        }
    }
}

fn suffix(name: &str) -> String {
    format!("{:016x}", origin::hash(name))
}

fn complain(error: &impl fmt::Display) {
    tracing::warn!("cannot keep the register of clients for the next process: {error:#}");
}
