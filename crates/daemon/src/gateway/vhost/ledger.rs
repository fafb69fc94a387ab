//! Keeps the [trails](Trail) of a vhost guest's owed writes in the host's memory, for the next process.
//!
//! There is a *ledger* for each guest's use of each volume. It is a file to which the notes of each turn
//! are appended, and which is written afresh once most of it is out of date. A process that dies as it
//! appends leaves part of one note, whose request it has not sent.
//!
//! A container's next gateway may have another `/dev/shm`, but must have the directory in which guests
//! find it. So a second copy is kept there while it matters, which is once the volume is shared.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};

use ballast_gateway::{Fate, Trail};
use ballast_map::VolumeId;
use ballast_runtime::Keepsake;
use ballast_runtime::trust::Identity;
use ballast_vhost::WriteId;
use serde::{Deserialize, Serialize};

/// Its number changes with what a [`Note`] holds. A file with another number is ignored.
const FILE: &str = "owed-1";
/// A file grows by this much, and by as much as it began with, before it is written afresh.
const SLACK: usize = 32 << 10;
/// How many ledgers are remembered whose guests have been disconnected with writes owed.
const MAX_UNUSED: usize = 1024;

/// A volume, and the identity of a guest's memory.
type Name = (VolumeId, (u64, u64));

/// All of a gateway's ledgers. A guest may come back on another lane.
#[derive(Clone)]
pub struct Ledgers(Arc<Mutex<Shelf>>);

struct Shelf {
    /// The others are named after this one. There is none if the host allows none.
    stem: Option<Keepsake>,
    /// The same, among the vhost sockets.
    second_stem: Option<Keepsake>,
    /// Each with the number of connections that use it.
    all: BTreeMap<Name, (Arc<Mutex<Book>>, usize)>,
    /// Those that none uses, oldest first.
    unused: VecDeque<Name>,
}

/// One connection's use of a ledger.
pub struct Ledger {
    shelf: Ledgers,
    name: Name,
    book: Arc<Mutex<Book>>,
}

#[derive(Default)]
struct Book {
    /// By queue and head. A head has one request at a time.
    writes: BTreeMap<(usize, u16), Owed>,
    copies: Vec<Kept>,
    /// The place for the second, until that is among them.
    unused_place: Option<Keepsake>,
    /// How many more bytes may be noted before they are written afresh.
    room: usize,
    unflushed: Vec<u8>,
}

/// One copy of a book.
struct Kept {
    keepsake: Keepsake,
    /// Nothing until it has been written afresh, and after an error.
    file: Option<File>,
    has_failed: bool,
}

struct Owed {
    key: Key,
    /// The end and fate of each, by its start.
    pieces: BTreeMap<u64, (u64, Fate)>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Key {
    place: (usize, u16),
    stamp: u16,
    range: Range<u64>,
}

#[derive(Serialize, Deserialize)]
struct Note {
    key: Key,
    piece: Range<u64>,
    fate: Fate,
}

struct WriteTrail(Arc<Mutex<Book>>, Key);

impl Ledgers {
    /// `config` is the path of the gateway's file, and `sockets` its `vhost` directory.
    pub fn new(gateway: &Identity, config: &Path, sockets: Option<&Path>) -> Self {
        let stem = Keepsake::open(gateway, config, FILE).inspect_err(complain).ok();
        let second_stem = sockets.and_then(|it| Keepsake::at(it.join(FILE), config).ok());
        let (all, unused) = Default::default();
        Self(Arc::new(Mutex::new(Shelf { stem, second_stem, all, unused })))
    }

    pub fn open(&self, name @ (volume, (device, inode)): Name) -> Ledger {
        let Shelf { stem, second_stem, all, unused } = &mut *lock(&self.0);
        let (book, users) = all.entry(name).or_insert_with(|| {
            let own = |stem: &Keepsake| stem.sibling(&format!("{volume}-{device}-{inode}"));
            let book = Book::read(stem.as_ref().map(own), second_stem.as_ref().map(own));
            (Arc::new(Mutex::new(book)), 0)
        });
        *users += 1;
        unused.retain(|other| *other != name);
        Ledger { shelf: self.clone(), name, book: book.clone() }
    }
}

impl Ledger {
    /// The trail of a write to `range`. It is empty unless this very write has been submitted before.
    pub fn trail(&self, id: WriteId, range: Range<u64>) -> Arc<dyn Trail> {
        let key = Key { place: (id.queue, id.head), stamp: id.stamp, range };
        let writes = &mut lock(&self.book).writes;
        if !id.is_repeated || writes.get(&key.place).is_none_or(|owed| owed.key != key) {
            writes.insert(key.place, Owed::new(&key));
        }
        Arc::new(WriteTrail(self.book.clone(), key))
    }

    /// Another client may write the volume, so whatever is noted from now on is kept twice.
    pub fn note_shared(&self) {
        lock(&self.book).keep_twice();
    }

    /// The write is owed no longer.
    pub fn forget(&self, id: WriteId) {
        lock(&self.book).writes.remove(&(id.queue, id.head));
    }
}

impl Drop for Ledger {
    fn drop(&mut self) {
        let Shelf { all, unused, .. } = &mut *lock(&self.shelf.0);
        let (_, users) = all.get_mut(&self.name).expect("it is kept while it is used");
        *users -= 1;
        if *users > 0 {
            return;
        }
        let obsolete = if lock(&self.book).put_away() {
            unused.push_back(self.name);
            let is_full = unused.len() > MAX_UNUSED;
            unused.pop_front_if(|_| is_full)
        } else {
            Some(self.name)
        };
        if let Some((book, _)) = obsolete.and_then(|name| all.remove(&name)) {
            lock(&book).discard();
        }
    }
}

impl Owed {
    fn new(key: &Key) -> Self {
        Self { key: key.clone(), pieces: BTreeMap::new() }
    }

    fn note(&mut self, piece: &Range<u64>, fate: Fate) {
        match fate {
            Fate::Undone => self.pieces.remove(&piece.start),
            Fate::Sent(_) | Fate::Done => self.pieces.insert(piece.start, (piece.end, fate)),
        };
    }
}

impl Book {
    /// The `second` copy is the last process's if it exists. The `first` may be an earlier one's.
    fn read(first: Option<Keepsake>, second: Option<Keepsake>) -> Self {
        let latest = second.as_ref().and_then(Keepsake::read);
        let is_kept_twice = latest.is_some();
        let bytes = latest.or_else(|| first.as_ref()?.read()).unwrap_or_default();
        let (mut writes, mut rest) = (BTreeMap::new(), &bytes[..]);
        while let Ok((Note { key, piece, fate }, later)) = postcard::take_from_bytes(rest) {
            let owed = writes.entry(key.place).or_insert_with(|| Owed::new(&key));
            if owed.key != key {
                *owed = Owed::new(&key);
            }
            owed.note(&piece, fate);
            rest = later;
        }
        let copies = Vec::from_iter(first.map(Kept::new));
        let mut book = Self { writes, copies, unused_place: second, ..Self::default() };
        if is_kept_twice {
            book.keep_twice();
        }
        book
    }

    fn keep_twice(&mut self) {
        if let Some(place) = self.unused_place.take() {
            self.copies.push(Kept::new(place));
            self.room = 0;
        }
    }

    /// Closes its files, and says whether it has anything to remember.
    fn put_away(&mut self) -> bool {
        self.copies.iter_mut().for_each(|copy| copy.file = None);
        self.room = 0;
        !self.writes.is_empty()
    }

    /// Removes its files, and makes no more.
    fn discard(&mut self) {
        self.copies.drain(..).for_each(|copy| copy.keepsake.remove());
    }

    fn flush(&mut self) {
        if self.unflushed.is_empty() {
            return;
        }
        if self.unflushed.len() < self.room {
            self.room -= self.unflushed.len();
            self.copies.iter_mut().for_each(|copy| copy.append(&self.unflushed));
        } else {
            self.rewrite();
        }
        self.unflushed.clear();
    }

    fn rewrite(&mut self) {
        let mut bytes = Vec::new();
        for Owed { key, pieces } in self.writes.values() {
            for (&start, &(end, fate)) in pieces {
                encode(&Note { key: key.clone(), piece: start..end, fate }, &mut bytes);
            }
        }
        self.room = SLACK + bytes.len();
        self.copies.iter_mut().for_each(|copy| copy.replace(&bytes));
    }
}

impl Kept {
    fn new(keepsake: Keepsake) -> Self {
        Self { keepsake, file: None, has_failed: false }
    }

    fn append(&mut self, bytes: &[u8]) {
        if let Some(Err(error)) = self.file.as_mut().map(|file| file.write_all(bytes)) {
            self.give_up(&error);
        }
    }

    fn replace(&mut self, bytes: &[u8]) {
        match self.keepsake.begin(bytes) {
            Ok(file) => self.file = Some(file),
            Err(error) => self.give_up(&error),
        }
    }

    /// It may lack a refusal, and would then have a piece skipped that was never written.
    fn give_up(&mut self, error: &io::Error) {
        self.file = None;
        self.keepsake.remove();
        if !std::mem::replace(&mut self.has_failed, true) {
            complain(error);
        }
    }
}

impl Trail for WriteTrail {
    fn note(&self, piece: Range<u64>, fate: Fate) {
        let (Book { writes, unflushed, .. }, key) = (&mut *lock(&self.0), &self.1);
        if let Some(owed) = writes.get_mut(&key.place).filter(|owed| owed.key == *key) {
            owed.note(&piece, fate);
            encode(&Note { key: key.clone(), piece, fate }, unflushed);
        }
    }

    fn next(&self, offset: u64) -> Option<(Range<u64>, Fate)> {
        let book = lock(&self.0);
        let owed = book.writes.get(&self.1.place).filter(|owed| owed.key == self.1)?;
        owed.pieces.range(offset..).next().map(|(&start, &(end, fate))| (start..end, fate))
    }

    fn flush(&self) {
        lock(&self.0).flush();
    }
}

fn encode(note: &Note, out: &mut Vec<u8>) {
    *out = postcard::to_extend(note, std::mem::take(out)).expect("notes serialize");
}

fn complain(error: &io::Error) {
    tracing::warn!(%error, "cannot note a vhost guest's writes, so a crash may repeat some of them");
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while it is locked")
}

#[cfg(test)]
mod tests {
    use ballast_map::ClusterId;
    use ballast_runtime::trust::Role;

    use super::*;

    const NAME: Name = (VolumeId(1), (2, 3));

    #[test]
    fn the_next_process_finds_the_trail_of_that_very_write_and_of_no_other() {
        let cluster = ClusterId(rand::random());
        let gateway =
            Identity { cluster, role: Role::Gateway, number: 0, name: "gateway".into(), serial: 0 };
        let start = || Ledgers::new(&gateway, Path::new("/"), None).open(NAME);
        let id = |head, stamp, is_repeated| WriteId { queue: 0, head, stamp, is_repeated };
        let first = start();
        let owed = first.trail(id(0, 1, false), 0..8192);
        [(0..4096, Fate::Done), (4096..8192, Fate::Done), (0..4096, Fate::Undone)]
            .into_iter()
            .for_each(|(piece, fate)| owed.note(piece, fate));
        // The file is written afresh several times meanwhile.
        for stamp in 2..20_000 {
            let other = first.trail(id(1, stamp, false), 0..4096);
            other.note(0..4096, Fate::Done);
            other.flush();
            first.forget(id(1, stamp, false));
        }
        let found = |id, range| start().trail(id, range).next(0);
        assert_eq!(found(id(0, 1, true), 0..8192), Some((4096..8192, Fate::Done)));
        assert_eq!(found(id(0, 1, false), 0..8192), None);
        assert_eq!(found(id(0, 2, true), 0..8192), None);
        assert_eq!(found(id(0, 1, true), 0..12288), None);
        assert_eq!(found(id(1, 19_998, true), 0..4096), None);

        first.forget(id(0, 1, false));
        drop(first);
        assert_eq!(found(id(0, 1, true), 0..8192), None);
    }
}
