//! Steps of the map as the monitors have encoded them. Nobody encodes one again, since it is those
//! very bytes that are signed.
//!
//! A step is its length, its format, its epoch's stamp and its changes. Its place tells its epoch.

use std::sync::Arc;

use ballast_map::{Change, Delta, Epoch, Format, Map};
use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};

use crate::frame::{Encoded, serialize};
use crate::{Chain, Signature};

/// Consecutive steps, under the signature of the last. If there are none, it only names an epoch.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Steps {
    /// The epoch that they lead on from.
    pub after: Epoch,
    /// Of the epoch that they lead to.
    pub signature: Arc<Signature>,
    /// What [`Steps::encode`] has made of each.
    #[serde(skip)]
    pub bytes: Bytes,
}

impl Encoded for Change {}

impl Steps {
    /// One step. The stamp makes its chain differ from that of the same changes in another history.
    pub fn encode(format: Format, stamp: u32, changes: &[Change]) -> Bytes {
        let format = format.or_newest();
        let mut body = vec![format.0];
        body.extend(stamp.to_le_bytes());
        changes.iter().for_each(|change| change.write(format, &mut body));
        let mut step = Vec::new();
        serialize(&body.len(), &mut step);
        step.extend_from_slice(&body);
        step.into()
    }

    /// Only says that there is this epoch.
    pub fn none(signature: Arc<Signature>) -> Self {
        Self { after: signature.reach().epoch, signature, bytes: Bytes::new() }
    }

    /// The one that they claim to lead to.
    pub fn epoch(&self) -> Epoch {
        self.signature.reach().epoch
    }

    /// Each step's bytes. Whatever is not a whole step comes as one more.
    pub(crate) fn each(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.bytes[..];
        std::iter::from_fn(move || {
            let beyond = postcard::take_from_bytes::<&[u8]>(rest).map_or(0, |(_, it)| it.len());
            rest.split_off(..rest.len() - beyond).filter(|step| !step.is_empty())
        })
    }

    /// Those that lead on from `have`, unless there is a gap before them.
    pub(crate) fn skip_to(mut self, have: Epoch) -> Option<Self> {
        let known = usize::try_from(have.0.checked_sub(self.after.0)?).ok()?;
        self.bytes.advance(self.each().take(known).map(<[u8]>::len).sum());
        Some(Self { after: have, ..self })
    }

    /// Whether the monitors that signed `map` with `last` went on from it by just these steps.
    pub(crate) fn are_genuine(&self, map: &Map, last: &Signature) -> bool {
        // The signature comes first, since it bounds how many hashes a forger can call for.
        self.signature.is_genuine(map) && self.follow(last)
    }

    /// Whether they carry the chain of `last` on to that of their own signature.
    pub(crate) fn follow(&self, last: &Signature) -> bool {
        let count = usize::try_from(self.epoch().0.saturating_sub(self.after.0)).unwrap_or(0);
        let mut steps = self.each();
        steps.by_ref().take(count).fold(last.chain(), Chain::then) == self.signature.chain()
            && steps.next().is_none()
    }

    /// Nothing if any is malformed, or of a format that this program does not know.
    pub fn decode(&self) -> Option<Vec<Delta>> {
        let mut epoch = self.after;
        let deltas = self.each().map(|step| {
            epoch = Epoch(epoch.0.checked_add(1)?);
            Some(Delta { epoch, changes: decode_changes(step)? })
        });
        deltas.collect::<Option<_>>().filter(|_| epoch == self.epoch())
    }
}

fn decode_changes(step: &[u8]) -> Option<Vec<Change>> {
    let body: &[u8] = postcard::from_bytes(step).ok()?;
    let (&[format, ..], mut rest) = body.split_first_chunk::<{ 1 + size_of::<u32>() }>()?;
    Format(format).check().ok()?;
    let mut changes = Vec::new();
    while !rest.is_empty() {
        let (change, beyond) = Change::read(Format(format), rest).ok()?;
        changes.push(change);
        rest = beyond;
    }
    Some(changes)
}

#[cfg(test)]
pub(crate) mod tests {
    use ballast_map::VolumeId;

    use super::*;
    use crate::{MapKey, Reach, Signer};

    /// Makes and signs steps as the monitors do.
    #[derive(Clone)]
    pub struct Author {
        pub map: Map,
        pub signature: Arc<Signature>,
        pub stamp: u32,
    }

    impl Author {
        pub fn new() -> Self {
            let (key, epoch) = (MapKey::default(), Epoch(1));
            let map = Map { epoch, public_key: Some(key.public()), ..Map::default() };
            let reach = Reach { epoch, ..Reach::default() };
            Self { map, signature: Signer::new(key).sign(reach, Chain::default()).into(), stamp: 0 }
        }

        /// Makes a step of each change.
        pub fn write(&mut self, changes: impl IntoIterator<Item = Change>) -> Steps {
            let (after, mut chain, mut bytes) = (self.map.epoch, self.signature.chain(), vec![]);
            for change in changes {
                let delta = Delta { epoch: self.map.epoch.next(), changes: vec![change] };
                self.map.apply(&delta).unwrap();
                let step = Steps::encode(Format::NEWEST, self.stamp, &delta.changes);
                chain = chain.then(&step);
                bytes.extend(step);
            }
            let reach = Reach { epoch: self.map.epoch, ..Reach::default() };
            self.signature = Signer::new(MapKey::default()).sign(reach, chain).into();
            Steps { after, signature: self.signature.clone(), bytes: bytes.into() }
        }
    }

    pub fn deletions(ids: impl IntoIterator<Item = u64>) -> impl Iterator<Item = Change> {
        ids.into_iter().map(|id| Change::DeleteVolume(VolumeId(id)))
    }

    #[test]
    fn one_signature_covers_all_the_steps_that_a_reader_lacks() {
        let mut author = Author::new();
        let (mut reader, all) = (author.clone(), author.write(deletions(1..6)));
        reader.write(deletions(1..3));
        let rest = all.skip_to(reader.map.epoch).unwrap();
        assert!(rest.are_genuine(&reader.map, &reader.signature));
        rest.decode().unwrap().iter().for_each(|delta| reader.map.apply(delta).unwrap());
        assert_eq!(reader.map, author.map);
        assert_eq!(rest.skip_to(Epoch(2)), None);
    }

    #[test]
    fn steps_that_are_altered_dropped_added_or_reordered_are_not_genuine() {
        let reader = Author::new();
        let genuine = reader.clone().write(deletions([1, 2, 3]));
        let passes = |bytes: Bytes| {
            Steps { bytes, ..genuine.clone() }.are_genuine(&reader.map, &reader.signature)
        };
        assert!(passes(genuine.bytes.clone()));
        for ids in [&[1, 2][..], &[2, 3], &[1, 2, 3, 4], &[2, 1, 3], &[1, 9, 3], &[]] {
            assert!(!passes(reader.clone().write(deletions(ids.to_vec())).bytes), "{ids:?}");
        }
        for bit in 0..genuine.bytes.len() * 8 {
            let mut bytes = genuine.bytes.to_vec();
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert!(!passes(bytes.into()), "bit {bit}");
        }
        let public_key = Some(MapKey::from_seed(&[1; 32]).public());
        assert!(!genuine.are_genuine(&Map { public_key, ..reader.map }, &reader.signature));
    }

    #[test]
    fn steps_do_not_lead_on_from_the_same_changes_in_another_history() {
        let (mut ours, mut theirs) = (Author::new(), Author { stamp: 1, ..Author::new() });
        ours.write(deletions([1]));
        theirs.write(deletions([1]));
        assert!(!theirs.write(deletions([2])).are_genuine(&ours.map, &ours.signature));
    }

    #[test]
    fn every_change_is_pinned() {
        ballast_shape::pin(
            "step",
            |format, change: Change| Steps::encode(format, 7, &[change]).to_vec(),
            |_, step| decode_changes(step).unwrap().remove(0),
        );
    }
}
