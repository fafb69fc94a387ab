//! A file gets its name only once it is whole and durable. Until then it is a draft, which its writer
//! keeps locked. So a draft that can be locked was left by an export that was killed.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use anyhow::{Context, ensure};

use crate::output::note;

const PREFIX: &str = "ballast-unfinished-";
const SUFFIX: &str = ".draft";

pub fn write_whole<T>(
    file: &Path,
    write: impl FnOnce(&mut dyn io::Write) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let cannot = || format!("cannot write {}", file.display());
    ensure!(!file.exists(), "{} already exists", file.display());
    let folder = std::path::absolute(file)?.parent().with_context(cannot)?.to_owned();
    remove_abandoned(&folder).with_context(cannot)?;
    let draft = tempfile::Builder::new().prefix(PREFIX).suffix(SUFFIX).tempfile_in(&folder);
    let mut draft = draft.with_context(cannot)?;
    draft.as_file().lock().with_context(cannot)?;
    let outcome = write(&mut draft)?;
    draft.as_file().sync_all().with_context(cannot)?;
    draft.persist_noclobber(file).with_context(cannot)?;
    File::open(folder).and_then(|folder| folder.sync_all()).with_context(cannot)?;
    Ok(outcome)
}

fn remove_abandoned(folder: &Path) -> io::Result<()> {
    let is_draft = |name: &str| name.starts_with(PREFIX) && name.ends_with(SUFFIX);
    // An empty one may be about to be locked.
    let is_abandoned =
        |draft: File| draft.metadata().is_ok_and(|it| it.len() > 0) && draft.try_lock().is_ok();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        // Another user's is left to that user.
        if path.file_name().and_then(|name| name.to_str()).is_some_and(is_draft)
            && File::options().read(true).write(true).open(&path).is_ok_and(is_abandoned)
            && fs::remove_file(&path).is_ok()
        {
            note(format!("Removed {}, which a killed export had left.", path.display()));
        }
    }
    Ok(())
}
