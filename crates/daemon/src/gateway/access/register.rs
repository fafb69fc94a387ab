//! The clients of each bare name that have not left.
//!
//! The monitors know them too, but a restore makes them forget.

mod files;

use ballast_gateway::ClientId;
use ballast_map::{Epoch, VolumeId};
use ballast_wire::origin::{MAX_IDENTIFIED, Origin, Registered};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

pub use files::Files;

/// One lane's part. All of a name's clients are on one lane at a time, and each name has its own file.
#[derive(Default)]
pub struct Register {
    files: Files,
    opening: FxHashMap<ClientId, (String, Origin)>,
    served: FxHashMap<ClientId, (String, Origin)>,
    /// How many of those are alike.
    counts: FxHashMap<String, std::collections::BTreeMap<Origin, usize>>,
}

#[derive(Serialize, Deserialize)]
struct Entry {
    client: Registered,
    /// One of several clients that look alike was lost, so it stays though the others leave.
    is_lasting: bool,
}

/// A client on its way to another lane's part.
pub struct Served(ClientId, String, Origin);

impl Register {
    pub fn new(files: Files) -> Self {
        Self { files, ..Self::default() }
    }

    /// Returns the name's earlier clients.
    pub fn begin(&mut self, client: ClientId, name: &str, origin: Origin) -> Vec<Registered> {
        self.opening.insert(client, (name.into(), origin));
        self.read(name).into_iter().map(|entry| entry.client).collect()
    }

    /// To be called before the client hears that it has the `volume`.
    pub fn admit(&mut self, client: ClientId, volume: VolumeId, epoch: Epoch, may_succeed: bool) {
        let Some((name, origin)) = self.opening.remove(&client) else { return };
        let mut entries = self.read(&name);
        let counts = self.counts.entry(name.clone()).or_default();
        for entry in entries.iter_mut().filter(|it| !counts.contains_key(&it.client.origin)) {
            entry.is_lasting = !entry.client.origin.is_one_client();
        }
        *counts.entry(origin).or_default() += 1;
        let own = entries.extract_if(.., |it| it.client.origin == origin).last();
        let is_lasting = own.is_some_and(|it| it.is_lasting && it.client.volume == volume);
        entries
            .push(Entry { client: Registered { origin, volume, epoch, may_succeed }, is_lasting });
        self.write(&name, &entries[entries.len().saturating_sub(MAX_IDENTIFIED)..]);
        self.served.insert(client, (name, origin));
    }

    /// The client's own door has opened, so it has nobody left to replace.
    pub fn clear(&mut self, client: ClientId) {
        let Some((name, origin)) = self.served.get(&client) else { return };
        let mut entries = self.read(name);
        let own = entries.iter_mut().filter(|it| it.client.origin == *origin);
        own.for_each(|it| it.client.may_succeed = false);
        self.write(name, &entries);
    }

    /// The client has gone, and stays in the register unless it `has_left` for good.
    pub fn end(&mut self, client: ClientId, has_left: bool) {
        self.opening.remove(&client);
        let Some((name, origin)) = self.served.remove(&client) else { return };
        let counts = self.counts.get_mut(&name).expect("it has been counted");
        counts.entry(origin).and_modify(|count| *count -= 1);
        counts.retain(|_, count| *count > 0);
        let was_last = !counts.contains_key(&origin);
        if counts.is_empty() {
            self.counts.remove(&name);
        }
        let mut entries = self.read(&name);
        entries.retain_mut(|entry| {
            let is_own = entry.client.origin == origin;
            entry.is_lasting |= is_own && !has_left && !origin.is_one_client();
            !(is_own && has_left && was_last) || entry.is_lasting
        });
        self.write(&name, &entries);
    }

    /// All the name's other clients are to be taken too.
    pub fn take(&mut self, client: ClientId) -> Option<Served> {
        let (name, origin) = self.served.remove(&client)?;
        self.counts.remove(&name);
        Some(Served(client, name, origin))
    }

    pub fn put(&mut self, Served(client, name, origin): Served) {
        *self.counts.entry(name.clone()).or_default().entry(origin).or_default() += 1;
        self.served.insert(client, (name, origin));
    }

    fn read(&self, name: &str) -> Vec<Entry> {
        let bytes = self.files.read(name);
        bytes.and_then(|bytes| postcard::from_bytes(&bytes).ok()).unwrap_or_default()
    }

    fn write(&self, name: &str, entries: &[Entry]) {
        let bytes = postcard::to_stdvec(entries).expect("entries serialize");
        self.files.write(name, (!entries.is_empty()).then_some(&bytes));
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn its_entries_keep_their_shape() {
        ballast_shape::Shape::assert_pinned::<super::Entry>(include_str!("register.shape"));
    }
}
