//! Each monitor backs the cluster's state up into its own directory, unasked.
//!
//! A restore makes good what its backup has missed from the nodes' lists of changes, which are bounded.
//! So the pace follows those lists, and not the clock: a backup is made long before one could overflow.

use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};
use std::{fs, io};

use anyhow::{bail, ensure};
use ballast_map::{Epoch, MAX_ATTACHMENT_CHANGES, Map, ORDERED_DELETIONS, Tally, Time};
use ballast_monitor::admin::{Query, Reply, Request};
use ballast_runtime::Sender;
use tokio::sync::oneshot;

use super::Question;
use super::spare_room::LEFT_FREE;
use crate::{api, files};

const PREFIX: &str = "backup-";
const MAX_CHANGES: usize = MAX_ATTACHMENT_CHANGES / 4;
const MAX_DELETIONS: usize = ORDERED_DELETIONS / 2;
/// A restore loses the volumes and snapshots that were made since its backup.
const MAX_AGE: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_secs(10);
/// The last so many are kept, and the first of each of so many hours.
const KEPT: usize = 3;

pub struct Backups {
    dir: PathBuf,
    asker: Sender<Question>,
    /// When the last one was asked for, and how far the map had come by then.
    last: Option<(Time, Epoch, Tally)>,
    making: Option<std::thread::JoinHandle<anyhow::Result<()>>>,
    next_look: Time,
}

impl Backups {
    pub fn new(dir: &Path, asker: Sender<Question>) -> Self {
        Self { dir: dir.into(), asker, last: None, making: None, next_look: Time(0) }
    }

    /// Begins one if it is due. It is asked for as an operator's is, so an outdated state gives none.
    pub fn advance(&mut self, now: Time, map: &Map) -> io::Result<()> {
        if now < self.next_look || map.groups.is_empty() {
            return Ok(());
        }
        self.next_look = now + LOOK_EVERY;
        if let Some(Ok(Err(error))) = self.making.take_if(|it| it.is_finished()).map(|it| it.join())
        {
            tracing::info!("no backup of the monitors has been made yet: {error:#}");
            (self.last, self.next_look) = (None, now + RETRY_AFTER);
        } else if self.making.is_none() && self.is_due(now, map) {
            self.last = Some((now, map.epoch, map.tally()));
            let (dir, asker) = (self.dir.clone(), self.asker.clone());
            let thread = std::thread::Builder::new().name("backup".into());
            self.making = Some(thread.spawn(move || make(&dir, &asker))?);
        }
        Ok(())
    }

    fn is_due(&self, now: Time, map: &Map) -> bool {
        let Some((at, epoch, tally)) = self.last else { return true };
        map.epoch != epoch
            && (now - at >= MAX_AGE
                || map.rewrites.after(epoch).iter().count() >= MAX_CHANGES
                || map.tally().since(tally).is_none_or(|count| count >= MAX_DELETIONS))
    }
}

fn make(dir: &Path, asker: &Sender<Question>) -> anyhow::Result<()> {
    let (reply, answer) = oneshot::channel();
    let query = Request::Query(Query::Backup { even_if_outdated: false });
    _ = asker.send((api::new_key(), query, reply));
    let Reply::Backup(bytes) = answer.blocking_recv()?? else { bail!("the answer is no backup") };
    let room = || rustix::fs::statvfs(dir).map(|it| it.f_bavail * it.f_frsize);
    save(dir, &bytes, || Ok(room()?))
}

fn save(dir: &Path, bytes: &[u8], room: impl FnOnce() -> io::Result<u64>) -> anyhow::Result<()> {
    // A monitor that was stopped may have left part of one, which would pass for the latest.
    let is_draft = |name: &str| name.starts_with(PREFIX) && name.ends_with(".new");
    for entry in fs::read_dir(dir)?.flatten() {
        if entry.file_name().to_str().is_some_and(is_draft) {
            fs::remove_file(entry.path())?;
        }
    }
    ensure!(room()? >= bytes.len() as u64 + LEFT_FREE, "its file system is nearly full");
    let number = |name: &str| name.strip_prefix(PREFIX)?.parse::<u64>().ok();
    let names = fs::read_dir(dir)?.flatten().filter_map(|it| number(it.file_name().to_str()?));
    let mut all = Vec::from_iter(names);
    all.sort_unstable();
    // Each is named for its second, but a clock that is set back must not make the newest the oldest.
    let second = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let newest = all.last().map_or(second, |last| second.max(last.saturating_add(1)));
    let path = |second| dir.join(format!("{PREFIX}{second}"));
    files::replace_private(&path(newest), bytes)?;
    all.push(newest);
    Ok(surplus(&all).try_for_each(|it| fs::remove_file(path(it)))?)
}

/// Of the backups that were made in these seconds, in order.
fn surplus(all: &[u64]) -> impl Iterator<Item = u64> {
    let hourly = all.chunk_by(|a, b| a / 3600 == b / 3600).map(|hour| hour[0]);
    let hourly = Vec::from_iter(hourly.rev().take(KEPT));
    all.iter().copied().rev().skip(KEPT).filter(move |it| !hourly.contains(it))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backup_clears_drafts_away_and_never_takes_the_last_of_the_room() {
        let dir = tempfile::tempdir().unwrap();
        let count = || fs::read_dir(&dir).unwrap().count();
        fs::write(dir.path().join("backup-7.0badcafe.new"), "part").unwrap();
        save(dir.path(), b"state", || Ok(LEFT_FREE + 4)).unwrap_err();
        assert_eq!(count(), 0);
        save(dir.path(), b"state", || Ok(LEFT_FREE + 5)).unwrap();
        assert_eq!(count(), 1);
    }

    #[test]
    fn a_burst_of_backups_does_not_push_out_those_of_earlier_hours() {
        let all = [0, 3600, 3700, 7200, 10_800, 10_801, 10_802, 10_803, 10_804];
        assert_eq!(Vec::from_iter(surplus(&all)), [10_801, 3700, 0]);
    }
}
