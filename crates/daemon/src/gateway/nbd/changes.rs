//! The lists of changes that NBD clients have chosen as a context of block status.
//!
//! A list can take megabytes for as long as its connection lasts. So connections with equal lists share
//! one, and those of one volume never take more of the room than they leave.

use std::io;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Mutex, MutexGuard};

use crate::gateway::reload::{contents_of, file_of};

const ROOM: usize = 256 << 20;

/// Where a snapshot may differ from an older one, in order.
pub type Changes = Arc<[Range<u64>]>;

static ALL: Mutex<Lists> = Mutex::new(Lists(Vec::new()));

struct Lists(Vec<List>);

struct List {
    volume: String,
    changes: Changes,
    /// Made by a reload, for all that share the list.
    file: Option<OwnedFd>,
}

#[derive(Debug, thiserror::Error)]
#[error("too many lists of changes are open on this gateway: close some of their connections")]
pub struct Crowded;

impl Lists {
    fn keep(
        &mut self,
        export: &str,
        ranges: Vec<Range<u64>>,
        room: usize,
    ) -> Result<Changes, Crowded> {
        let volume = export.split_once('@').map_or(export, |(volume, _)| volume);
        self.0.retain(|list| Arc::strong_count(&list.changes) > 1);
        let own = || self.0.iter().filter(|list| list.volume == volume);
        if let Some(list) = own().find(|list| *list.changes == ranges) {
            return Ok(list.changes.clone());
        }
        let taken: usize = self.0.iter().chain(own()).map(|list| size_of_val(&*list.changes)).sum();
        if taken + 2 * size_of_val(&*ranges) > room {
            return Err(Crowded);
        }
        let changes = Changes::from(ranges);
        self.0.push(List { volume: volume.into(), changes: changes.clone(), file: None });
        Ok(changes)
    }
}

/// The list for a connection to the snapshot `export`.
pub fn keep(export: &str, ranges: Vec<Range<u64>>) -> Result<Changes, Crowded> {
    all().keep(export, ranges, ROOM)
}

/// A file that [`restore`] can read.
pub fn save(changes: &Changes) -> io::Result<OwnedFd> {
    let mut all = all();
    let list = all.0.iter_mut().find(|list| Arc::ptr_eq(&list.changes, changes));
    match &mut list.expect("a list is kept while it is used").file {
        Some(file) => file.try_clone(),
        place => {
            let bytes = postcard::to_stdvec(&changes[..]).expect("ranges serialize");
            place.insert(file_of(&bytes)?).try_clone()
        }
    }
}

/// The same, from a file that [`save`] has made.
pub fn restore(export: &str, file: OwnedFd) -> anyhow::Result<Changes> {
    let ranges = postcard::from_bytes(&contents_of(file)?)?;
    // It had its room in the last program, and so is not refused.
    Ok(all().keep(export, ranges, usize::MAX).expect("there is no limit"))
}

fn all() -> MutexGuard<'static, Lists> {
    ALL.lock().expect("nothing panics while it is locked")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_lists_take_room_once_and_a_volume_leaves_room_for_others() {
        let mut lists = Lists(Vec::new());
        let mut keep = |export, end| lists.keep(export, vec![0..1, 2..end], 8 * 32).ok();
        let equal = Vec::from_iter((0..100).map(|_| keep("disk@1", 3).unwrap()));
        assert!(Arc::ptr_eq(&equal[0], &equal[99]));
        let others = Vec::from_iter((4..100).map_while(|end| keep("disk@2", end)));
        assert_eq!(others.len(), 3);
        assert!(keep("neighbour@1", 3).is_some());
        drop(equal);
        assert!(keep("disk@2", 100).is_some());
    }
}
