//! Reading backups, to restore them or to verify them. No byte is handed on before its seal has been checked.

use std::collections::HashSet;
use std::sync::Mutex;

use ballast_cast::Cast;
use indicatif::ProgressBar;

use crate::tree::{GRAIN, Part, SLOT, Stop, Walked, bytes_in, grains_of, is_zeroes, offsets};
use crate::{BackupName, Error, Manifest, Result, Store, Tree};

/// A cluster stores whole blocks, and none that was never written.
const BLOCK: usize = 4096;

/// A new volume, which reads as zeroes. It is written from many threads at once.
pub trait Sink: Sync {
    /// Writes each run of bytes at its offset.
    fn write(&self, runs: &[(u64, &[u8])]) -> anyhow::Result<()>;
}

/// What reading every piece has shown.
#[derive(Default)]
pub struct Verdict {
    /// How many backups can be restored.
    pub sound: usize,
    /// The others, each with the first loss that was found in it.
    pub spoilt: Vec<(BackupName, Error)>,
}

impl Store {
    /// Writes every block of the tree that is not all zeroes.
    pub fn restore(&self, tree: &Tree, sink: &dyn Sink, bar: &ProgressBar) -> Result<()> {
        self.walk(tree, None, |stop| {
            let Stop::Slot { offset, parts } = stop else { return Ok(()) };
            let mut bytes = self.slot(parts)?;
            bytes.truncate(tree.size.saturating_sub(offset).min(SLOT as u64).exact());
            let starts = (0..bytes.len()).step_by(BLOCK);
            let end_of = |start: usize| bytes.len().min(start + BLOCK);
            let used =
                Vec::from_iter(starts.filter(|&start| !is_zeroes(&bytes[start..end_of(start)])));
            let runs = used.chunk_by(|a, b| a + BLOCK == *b);
            let runs = runs
                .map(|run| (offset + run[0] as u64, &bytes[run[0]..end_of(run[run.len() - 1])]));
            sink.write(&Vec::from_iter(runs))?;
            bar.inc(bytes_in(grains_of(parts)) as u64);
            Ok(())
        })
    }

    fn slot(&self, parts: &[Part]) -> Result<Vec<u8>> {
        if let [whole] = parts
            && bytes_in(whole.grains) == SLOT
        {
            return self.piece(whole);
        }
        let mut bytes = vec![0; SLOT];
        for part in parts {
            for (offset, grain) in offsets(part.grains).zip(self.piece(part)?.chunks(GRAIN)) {
                bytes[offset..offset + GRAIN].copy_from_slice(grain);
            }
        }
        Ok(bytes)
    }

    /// Reads every piece of these backups, and each only once.
    pub fn verify(&self, backups: &[Manifest], bar: &ProgressBar) -> Result<Verdict> {
        let (walked, sound) = (Walked::default(), Mutex::new(HashSet::new()));
        let sound = || sound.lock().expect("a panic ends the process");
        let check = |part: &Part| {
            if !sound().contains(&part.piece) {
                bar.inc(self.piece(part)?.len() as u64);
                sound().insert(part.piece);
            }
            Ok(())
        };
        let visit = |stop: Stop| match stop {
            Stop::Node(_) => Ok(()),
            Stop::Slot { parts, .. } => parts.iter().try_for_each(check),
        };
        let mut verdict = Verdict::default();
        for Manifest { backup, volumes, .. } in backups {
            match volumes.iter().try_for_each(|it| self.walk(&it.tree, Some(&walked), visit)) {
                Ok(()) => verdict.sound += 1,
                Err(error) if !error.is_loss() => return Err(error),
                // It has been deleted meanwhile.
                Err(_) if self.manifest(&self.label(backup))?.is_none() => {}
                Err(error) => verdict.spoilt.push((backup.clone(), error)),
            }
        }
        Ok(verdict)
    }
}
