//! Keeps a gateway's proofs in the host's memory, where they outlive a reload or a crash.
//!
//! Each lane has a file beside the [markers](crate::MarkerFile). It appends the proofs of each turn
//! before any guest hears of those writes, and writes the file afresh once most of it is out of date.
//! A process that dies as it appends leaves part of one record, which is ignored.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use ballast_map::mix;
use ballast_wire::old_disks::{KeptProof, KeptProofs};
use serde::Serialize;

use crate::marker::{directory, preamble};
use crate::trust::Identity;

const VERSION: &[u8] = b"proofs 1\n";
/// A file grows by this much, and by as much as it began with, before it is written afresh.
const SLACK: usize = 32 << 10;

/// One lane's file.
pub struct ProofFile {
    path: PathBuf,
    header: Vec<u8>,
    /// Those of the last process's further lanes. They go once this file has their proofs.
    obsolete: Vec<PathBuf>,
    /// Nothing until it has been written afresh, and after an error.
    file: Option<File>,
    /// How many more bytes may be appended.
    room: usize,
    pending: Vec<u8>,
    has_failed: bool,
}

/// Where the lanes of one gateway have theirs.
pub struct ProofFiles {
    stem: PathBuf,
    header: Vec<u8>,
}

impl ProofFiles {
    /// Those of the gateway with this `config`.
    pub fn open(owner: &Identity, config: &Path) -> io::Result<Self> {
        let place = config.as_os_str().as_bytes().iter().fold(0, |it, b| mix(it ^ u64::from(*b)));
        let stem = directory(owner)?.join(format!("{}-{}-{place:016x}", owner.cluster, owner.name));
        Ok(Self { stem, header: [&preamble(config)?, VERSION].concat() })
    }

    /// The first lane's file, and what all the lanes of the last process have left.
    pub fn first(&self) -> (ProofFile, KeptProofs) {
        let read = |lane| Some((lane, read(&self.path(lane), &self.header)?));
        let left: BTreeMap<_, _> = (0..=u8::MAX).filter_map(read).collect();
        let proofs = left.values().flat_map(|it| it.proofs.iter().copied()).collect();
        let latest = left.values().map(|it| it.incarnation).max().unwrap_or_default();
        let incarnation = left.get(&0).map_or(latest, |it| it.incarnation);
        let obsolete = left.range(1..).map(|(lane, _)| self.path(*lane)).collect();
        (ProofFile { obsolete, ..self.further(0) }, KeptProofs { incarnation, proofs })
    }

    /// That of a lane which begins after the first has written its own.
    pub fn further(&self, lane: u8) -> ProofFile {
        ProofFile {
            path: self.path(lane),
            header: self.header.clone(),
            obsolete: Vec::new(),
            file: None,
            room: 0,
            pending: Vec::new(),
            has_failed: false,
        }
    }

    fn path(&self, lane: u8) -> PathBuf {
        format!("{}-proofs-{lane}", self.stem.display()).into()
    }
}

impl ProofFile {
    /// It is kept by the next [`flush`](Self::flush).
    pub fn add(&mut self, proof: KeptProof) {
        encode(&proof, &mut self.pending);
    }

    /// Writes out what has been added, or else `all` that there is to keep, if that is known yet.
    pub fn flush(&mut self, all: impl FnOnce() -> Option<KeptProofs>) {
        let result = if self.pending.len() < self.room {
            self.room -= self.pending.len();
            self.file.as_mut().map_or(Ok(()), |file| file.write_all(&self.pending))
        } else {
            all().map_or(Ok(()), |all| self.rewrite(&all))
        };
        self.pending.clear();
        if let Err(error) = result {
            self.file = None;
            if !std::mem::replace(&mut self.has_failed, true) {
                tracing::warn!(%error, "cannot keep the proofs of writes for the next process");
            }
        }
    }

    fn rewrite(&mut self, all: &KeptProofs) -> io::Result<()> {
        let mut bytes = self.header.clone();
        encode(all, &mut bytes);
        self.room = SLACK + bytes.len();
        let draft = self.path.with_added_extension("new");
        let mut file = File::create(&draft)?;
        file.write_all(&bytes)?;
        fs::rename(draft, &self.path)?;
        self.file = Some(file);
        self.obsolete.drain(..).for_each(|path| _ = fs::remove_file(path));
        Ok(())
    }
}

fn encode(record: &impl Serialize, out: &mut Vec<u8>) {
    *out = postcard::to_extend(record, std::mem::take(out)).expect("proofs serialize");
}

/// With each group's last proof, which covers the lane's earlier ones.
fn read(path: &Path, header: &[u8]) -> Option<KeptProofs> {
    let bytes = fs::read(path).ok()?;
    let (KeptProofs { incarnation, mut proofs }, mut rest) =
        postcard::take_from_bytes(bytes.strip_prefix(header)?).ok()?;
    while let Ok((proof, later)) = postcard::take_from_bytes(rest) {
        proofs.push(proof);
        rest = later;
    }
    let last: BTreeMap<_, _> =
        proofs.into_iter().map(|it| ((it.group_bits, it.proof.group), it)).collect();
    Some(KeptProofs { incarnation, proofs: last.into_values().collect() })
}

#[cfg(test)]
mod tests {
    use ballast_map::{Epoch, GroupId, Incarnation};
    use ballast_wire::Position;
    use ballast_wire::client::Pass;
    use ballast_wire::old_disks::Proof;

    use super::*;

    fn proof(group: u32, sequence: u64) -> KeptProof {
        let acknowledged = Position { interval: Epoch(3), sequence };
        let proof = Proof { group: GroupId(group), acknowledged, pass: Pass(sequence) };
        KeptProof { proof, group_bits: 1, given_up: Epoch(0), last_boot: Incarnation(2) }
    }

    fn kept(proofs: &[KeptProof]) -> KeptProofs {
        KeptProofs { incarnation: Incarnation(5), proofs: proofs.to_vec() }
    }

    #[test]
    fn the_last_whole_proof_is_found_and_the_file_stays_small() {
        let dir = tempfile::tempdir().unwrap();
        let stem = dir.path().join("it");
        let open = |header: &[u8]| ProofFiles { stem: stem.clone(), header: header.into() }.first();
        let (mut file, _) = open(b"boot");
        for sequence in 1..=10_000 {
            file.add(proof(0, sequence));
            file.flush(|| Some(kept(&[proof(0, sequence)])));
        }
        assert_eq!(open(b"boot").1, kept(&[proof(0, 10_000)]));
        assert_eq!(open(b"another boot").1, KeptProofs::default());

        let len = fs::metadata(&file.path).unwrap().len();
        assert!(len < 2 * SLACK as u64);
        file.file.unwrap().set_len(len - 1).unwrap();
        assert_eq!(open(b"boot").1, kept(&[proof(0, 9_999)]));
    }

    #[test]
    fn the_first_lane_gets_the_proofs_of_all_and_the_others_keep_theirs_until_then() {
        let dir = tempfile::tempdir().unwrap();
        let files = ProofFiles { stem: dir.path().join("it"), header: b"boot".into() };
        for (group, mut file) in (0..).zip([files.first().0, files.further(1)]) {
            file.flush(|| Some(kept(&[proof(group, 1)])));
        }
        files.first().0.flush(|| None);
        let (mut file, left) = files.first();
        assert_eq!(left, kept(&[proof(0, 1), proof(1, 1)]));
        file.flush(|| Some(kept(&[])));
        assert_eq!(files.first().1, kept(&[]));
    }

    #[test]
    fn proofs_that_format_7_kept_are_read_as_they_were_written() {
        ballast_shape::Shape::assert_pinned::<KeptProofs>(include_str!("proofs.shape"));
        let acknowledged = Position { interval: Epoch(4), sequence: 5 };
        let pass = ballast_wire::client::PassKey([1; 16]).proof_of_commit(
            Epoch(2),
            GroupId(3),
            8,
            acknowledged,
        );
        assert_eq!(pass.0, 14049210909713379842, "an old proof would no longer be believed");
    }
}
