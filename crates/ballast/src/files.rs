//! Files that others may read at any moment, so they change all at once or not at all.

use std::fs::{self, File, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{self, Path};

use anyhow::Context;

pub fn read(path: &Path) -> anyhow::Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

pub fn replace(path: &Path, contents: &str) -> anyhow::Result<()> {
    replace_with_mode(path, contents, 0o644)
}

/// As [`replace`], for the owner's eyes only.
pub fn replace_secret(path: &Path, contents: &str) -> anyhow::Result<()> {
    replace_with_mode(path, contents, 0o600)
}

fn replace_with_mode(path: &Path, contents: &str, mode: u32) -> anyhow::Result<()> {
    if fs::read(path).is_ok_and(|present| present == contents.as_bytes()) {
        return Ok(());
    }
    let write = || {
        let path = path::absolute(path)?;
        let directory = path.parent().unwrap_or(&path);
        let draft = path.with_added_extension(format!("{:08x}.new", rand::random::<u32>()));
        fs::create_dir_all(directory)?;
        let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(&draft)?;
        file.write_all(contents.as_bytes())?;
        file.sync_all()?;
        fs::rename(&draft, &path)?;
        File::open(directory)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
